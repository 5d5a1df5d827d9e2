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
[caused false conflicts](delete-prefix-loops-after-recovery.md). A replica on release 0.3.0 forgets the time [until its upgrade](#the-same-after-an-upgrade-from-030).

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

**Cost.** A store keeps the gaps in memory, and does not start if `losses` is damaged. A store of release 0.3.0
makes no such check. A read from before a rollback of every node remains a plain timestamp of the abandoned history, which the assumptions exclude.

**Tests.** `operations/restored_write_fails_its_reader`, which also moves the region to a later store, and `gap_changes_the_reads_of_its_spans_within_its_interval`.

## The same after an upgrade from 0.3.0

**Found by** a model's independent test of the fixes above, in 2 of 2 runs. The second case came from this file's own list of costs.

**Symptom.** `recover --lost` rebuilds replicas on stores of 0.3.0. After their upgrade, the reader of a lost write got `conflict` at the survivor, and committed at the other leaders.

**Cause.** Release 0.3.0 drops the end of the gap from a region's state, and nothing restored it. Likewise, a store that had joined under 0.3.0 after a recovery of the placement service never got its file `losses`.

**Fix.** A recovery raises the region's newest commit to the end of the gap, also in 0.3.0. So a decoded state with the epoch of a recovery and without an end takes its newest commit as the end, as a merge
already did. That covers records, the log and snapshots. This version encodes at least 1 in such an epoch, so the bound is taken once.

A store of a recovered cluster that lacks `losses` tries for 2 s to download the gaps when it starts. If that fails, it assumes one gap of all keys up to its start, in memory only, and tries again at its next start.
That gap first ended at the later of the saved timestamp and the clock. A model's independent test showed that a clock that was an hour ahead then made all 20 of 20 transactions conflict, so the clock now
counts only if the file `timestamp` is missing or damaged. `operations/assumed_gap_follows_store_clock` shows it by deleting the file.

That download at first replaced the file without the lock that a recovery's write takes. By reading, this needed a restart of the store between the recovery's inventory and its first write, and lost
only that write: a copy of the other stores' records, which the recovery writes again after its fence. A fenced store downloads nothing. The download now merges under the lock. No test forces that race.

| Option | Result |
| --- | --- |
| Take a region's exact end from the placement service | Not built: a start would need the members, and a snapshot from 0.3.0 can arrive at any later time |
| Wait for the download of `losses` without a timeout | Not built: the members may need this store as a witness, and their recovery needs its replicas |

**Cost.** In a region that was ever recovered, a read set from before its last commit under 0.3.0 conflicts, although nothing was lost. An ordinary transaction tries again, but an import or a restore that spans
the upgrade of such a store can fail with `conflict`. A leader that still runs 0.3.0 makes no check.

**Tests.** `state_that_release_0_3_0_has_encoded_keeps_a_bound_of_its_gap_end`, and `operations/restored_write_fails_its_reader`, which deletes a store's file.
