# A prefix deletion looped for ever in a cluster that had had a recovery

**Found by** a model's independent test of the day's fixes. It was a regression of [this fix](commit-validates-read-of-lost-write.md), and was never released.

**How it showed.** `delete --prefix` never ended, with 150 to 600 conflicts a second. It took a merge during the deletion, at any time after a `recover --lost`, or a `request_ts` from before the recovery.

**Cause.** A read set from before the end of its region's gap conflicts, although no key has changed.

- A merge did not carry that end, and took the source's newest commit instead. The epoch keeps its count of recoveries, so every later merge moved the end to the present.
  Any open transaction then conflicted, and a resumed import or a restore, whose read timestamps are fixed, would have failed.
- The deletion validated every try at `request_ts`, and assumed that a conflict removes a key from its group.

**Fix.** The source's summary carries the end of its gap, in the bits that the stored state uses and that 0.3.0 ignores. Only if a node of 0.3.0 has dropped them does the newest commit still count.
The deletion validates at the timestamp of the read that has found its keys unchanged since `request_ts`. That proves the same, and each new read passes the gap.

An import or a restore whose own read timestamp precedes a real gap still fails. That is right, since the gap can hide another writer's change.

**Cost.** None.

**Tests.** `merge_after_a_recovery_keeps_the_end_of_the_gap`, `prefix_deletion_whose_request_ts_precedes_a_recovery_ends` and `target_takes_the_gap_end_of_its_source`.
