# A store that caught up after a split deleted its old rows first

Fixed for a missed split, and for most missed merges. **Open after a collected deletion.**

**Found by** a model's independent test of the disaster recovery, on real processes in 3 of 3 runs, and in 3 of 5 random rounds with two lost stores.

**Symptom.** A store is down while its region splits. It returns, and pulls the child's snapshot. The two other stores lose their disks meanwhile.
`recover --lost` then reports that the child needs a restore, although all three stores had most of its rows. Had the store stayed down, only a gap would
have been lost. In the random rounds that affected up to 22 of 25 regions.

**Cause.** A snapshot created a replica only [in an empty range](../range-ownership.md), so `release_offered_keys` gave up the retained copy when the offer
arrived. A replica that had missed a merge dropped its data in the same way.

## Fix

If retained copies hold all offered keys, the pull asks only for the versions after their lowest `complete_ts`. The copies keep their hold until the new
replica is durable, so a recovery finds them at every moment. A replica that has missed a merge now becomes such a copy too. No encoding changes, and a
source of 0.3.0 serves the pull like that of any follower.

| Rule | Why |
| --- | --- |
| The pull checks for a collected deletion at its start and at each chunk, as a follower's does | The old version would return |
| It starts only after the sync of the record in which the last replica left the keys | Another worker's record can overtake that one, and a restart would then lack the rows |
| A copy is released for a new replica only after that replica's sync | A crash would leave neither |
| The copy has as many disaster recoveries in its epoch as the offer | It can hold commits that a recovery has dropped |
| A new copy with the same region and start key narrows the old one | Replacing it would release the keys of the children |
| A recovery from a copy drops the log-only replica beside it, and its record follows that log | The handoff would otherwise take that replica for the recovered one |

The first version decided whether a copy is usable only after the eviction of its replica was synced. By reading, that delayed a rebuild by two rounds. The
request to release a range now carries what the offer needs of a copy, so an unusable one is released in the same step as before. That delay was wrongly
blamed for a failure of `child_that_needs_a_returning_voter_does_not_wait_for_its_checkpoint`. A deletion that was added before the split had made the idle
parent wait for the flush of 5 s too, which is a [known gap](snapshot-waits-for-late-worker.md).

**Cost.** The pull writes chunks through the log, and ingests no table. It transfers only what was missed, and waits for no checkpoint. Neither effect was
measured. Five scripts reached a deleted range through a missed split or merge alone, and now miss a collected deletion too.

## What remains

In these cases the rows are still deleted before the pull. Only the first was run.

| Case | Why |
| --- | --- |
| The store has missed a deletion that is collected, so it was behind for longer than the history retention | The source cannot name the deleted keys |
| The keys, or a region that they were merged with, have been through a disaster recovery since | The rows may have diverged |
| A part of the offered range has no copy | A pull has one lower bound. That includes a merge's source whose copy was released because the prepared target held its keys, which takes 3 s |
| A log-only replica has missed a merge | An older offer could then be blocked by the copy |
| The disk is full, and the majority does not need the voter | No deletion would reach the rows |

| Option | State |
| --- | --- |
| Pull into a table file first, and release the copy just before the ingestion | Untried. The deletion needs a checkpoint, and the ingestion must survive a restart in between. It needs space for both |
| Pull everything over the copy, and remove each local key that a chunk's interval lacks | Untried. It needs a new engine operation and log item |

## Tests

`operations/catch_up_deletes_last_copy` on processes, and `retained_copies.rs` in the simulator. The expected failure for the first open case is
`region_is_recovered_from_a_store_that_was_pulling_after_a_collected_deletion` in `known_gaps.rs`.

## A second test

A model's independent test of this fix found no regression in 62 directed runs, four runs against a model, and one recorded run. Four directed runs went unchecked
through an error of its own. It showed one more remainder, in 3 of 5 runs: after a missed merge, one half has been idle since before a collected deletion in the other.
That half's `complete_ts` is then below the merged region's newest deletion, so its copy counts as unusable. One more run with a missed merge, two splits and a second
failure lost two regions, and was not reproduced. Neither has a test.
