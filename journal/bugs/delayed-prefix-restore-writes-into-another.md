# A delayed transaction of a prefix restore committed into another restore

**Found by** a model's independent test of [the fence of prefix restores](prefix-restore-fence-refuses-plain-use.md).

**Symptom.** A proxy held the first transaction of one restore, while a second one filled the prefix and succeeded. The transaction then added its row.

**Cause.** A run that knows no row has no version to require, and read only its own region.

**Fix.** Such a transaction can conflict with another restore's arbitrary keys only by reading the whole prefix, or a key that every restore writes. Failing that, it needs a deadline.

- The first transaction in an empty prefix of one region reads the whole prefix, as before.
- Otherwise the run commits one row alone. Its `first_try_ms` is the resolved timestamp of a feed that has shown no other restore, and a store gives this kind of transaction a retry
  window of 5 s (`Txn::is_unfenced_row`). One key has one region, so the leader compares the commit timestamp itself. The rest of the batch requires that row.
- Every restore of a prefix follows that feed until 5 s after its last write. So a delayed row either commits in that time, and fails both restores, or never.

**Options.**

| Option | Why not |
| --- | --- |
| Always read the whole prefix | It fails above 20,000 regions, and conflicts with every write of an application |
| Each restore deletes one agreed key | Feeds would deliver that deletion, and nested prefixes have no common key |
| Date `first_try_ms` back to the end of the ordinary window | A `read-write` role cannot read that setting, and it can change |
| A deadline as a new condition | It needs version 6, and a transaction across regions gets its timestamp after its conditions are checked |
| Wait before the first write instead | Two restores can wait at the same time, and then both write |

**Cost.** A prefix restore takes 5 s longer, and a row that misses its deadline [reads the whole prefix instead](prefix-restore-fails-on-slow-link.md). An application that deletes each row before the next batch arrives
slows the restore to one row for each try. A store of 0.3.0 ignores the deadline. No encoding has changed.

**Test.** `bulk/delayed_prefix_restore_writes_into_another`, which releases the transaction both after the second restore and within its 5 s. `unfenced_row_of_a_restore_expires_after_5_s` checks the store.
