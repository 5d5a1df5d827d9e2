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

**Cost.** Every transaction that spans a recovery conflicts in its regions, also if its keys lost nothing. A merge carries only the summary, so a source that was ever recovered
counts its newest commit as the gap's end. A replica on release 0.3.0 forgets the time.

**Not tried.** `recover --placement` can roll back a transaction in doubt without recovering its regions, so a read of that is not noticed. A read from before `--restored` is
a plain timestamp of the abandoned history, which the assumptions exclude.

**Test.** `transaction_that_has_read_a_lost_write_conflicts`.
