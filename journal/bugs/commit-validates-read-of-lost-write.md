# A transaction that had read a lost write committed after the gap

**Found by** a model's independent test of the operator's tools, in 2 of 2 runs.

**Symptom.** A transaction reads the result of a transfer, `recover --lost` reverts that transfer, and the transaction commits above the gap. The sum of the balances doubles.

**Cause.** Validation looked only for versions above `read_ts`. A recovery changes a key by removing a version below it.

**Fix.** A recovered region keeps the end of its gap, through snapshots and splits, and a read set from before that conflicts. A resent commit that the region
has kept still returns its first outcome. The time is in seconds, in bits of the stored summary that release 0.3.0 ignores, so it needs no finalization.

| Option | Result |
| --- | --- |
| The gateway asks for the gaps | Rejected: only the region knows whether a resent commit has committed |
| Raise the range's GC safe point | Rejected: it would refuse the feeds and the reads before the gap |
| A field of `DataSummary` | Built. A hibernated replica then exceeded 256 bytes, and a packed struct broke nine comparisons |
| A field of `RegionState`, which had four bytes of padding | Chosen |

**Cost.** Every transaction that spans a recovery conflicts in its regions, also if its keys lost nothing. A merge at first counted the source's newest commit as the gap's end, which
[caused false conflicts](delete-prefix-loops-after-recovery.md). A replica on release 0.3.0 forgets the time.

**Test.** `transaction_that_has_read_a_lost_write_conflicts`.

## The same after `recover --placement` and `--restored`

**Found by** a model's reading of the first fix, and then reproduced on processes.

**Symptom.** A transaction reads a write, `recover --restored` loses that write, and the transaction commits. After `recover --placement`, a read set
that overlapped a rolled-back transaction, with a timestamp in its gap, was accepted too. A read shows such a write once it has asked for the decision. We forced that
read set, but not the read itself.

**Cause.** Neither recovery gives a region the end of its gap. One changes no region, and the other rolls them back before that timestamp is chosen.

**Fix.** Both restart every store, and write the gaps to its file `losses` before a new member starts. The store now loads that file once a member has
confirmed it, and a read set that overlaps a gap conflicts. A store that joins later downloads the gaps before its first start. The file also keeps
the gaps below the retained history, since a read of a present key can be older.

| Option | Result |
| --- | --- |
| The region records the gap when it drops the lock | Rejected: the entry does not say why the attempt ended, and version 5 cannot add that |
| The placement service sends the newest gap with its timestamps | Rejected: it would protect only finalized clusters |
| Every read from before a store's join conflicts there | Rejected: it would fail imports after a move, in each cluster that was ever recovered |

**Cost.** A store keeps the gaps in memory, and does not start if `losses` is damaged. A store of release 0.3.0, or one that joined a recovered cluster under
that release, makes no such check. A read from before a rollback of every node remains a plain timestamp of the abandoned history, which the assumptions exclude.

**Tests.** `operations/restored_write_fails_its_reader`, which also moves the region to a later store, and `gap_changes_the_reads_of_its_spans_within_its_interval`.
