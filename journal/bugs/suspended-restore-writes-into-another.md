# A suspended restore wrote into the restore of another backup

**Found by** a model's review of [the fix for replaced restores](replaced-restore-replays-again.md).

**Symptom.** An operator emptied the cluster of a suspended restore, and restored another backup. When the first process continued, its started batches added rows.

**Cause.** Only its read set fenced a batch. That stops it at a successor that writes the same keys, but another backup can lack them.

**Fix.** Each transaction of a restore into an empty cluster has a condition on a version that emptying the cluster deletes (`fence.rs`). The first one requires
its run's marker. Every later one requires a row that the run has written, if possible in its own region. A restore starts only in an empty cluster, so by
induction no earlier run can commit after that check. If the condition fails, because the run itself has changed the row, the marker decides again.

The restore of a prefix had the same bug: 3,105 of 4,000 rows followed the second restore. It has no marker, so
[the history of the prefix decides](prefix-restore-fence-refuses-plain-use.md) whenever it knows no row.

**Options.**

- A condition on the marker in every batch would make each a transaction across regions, with thousands of shared locks on one key. Each saved progress
  would also fail all batches in flight.
- A second reserved key that only a new restore writes has the same locks, and does not stop a run whose cluster is merely emptied.
- A deadline for each batch would need a new field in every transaction, and a wait in each restore.

**Cost.** In three alternating runs on a busy machine, 100 MB took 4.4 to 4.7 s instead of 4.2 to 4.9 s, and 30,000 rows with their own partition hashes 1.3 to 1.6 s
instead of 1.2 to 1.4 s. The first transaction of a run commits alone, and the first ones in each region cross regions. Before the upgrade is finalized, the command loads every
chunk itself, since a store of 0.3.0 has no fence.

**Tests.** `bulk/suspended_restore_writes_into_another` and `bulk/suspended_prefix_restore_writes_into_another`.
