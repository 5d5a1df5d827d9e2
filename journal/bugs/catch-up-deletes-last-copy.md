# Open: a store that catches up after a split deletes its old rows first

**Found by** a model's independent test of the disaster recovery, on real processes in 3 of 3 runs, and in 3 of 5 random rounds with two lost stores.

**Symptom.** A store is down while its region splits. It returns, and pulls the child's snapshot. The two other stores lose their disks meanwhile.
`recover --lost` then reports that the child needs a restore, although all three stores had most of its rows. Had the store stayed down, only a gap would
have been lost. In the random rounds that affected up to 22 of 25 regions.

**Cause,** by reading. A snapshot is [pulled into an empty range](../range-ownership.md), so `release_offered_keys` gives up the retained copy when the offer
arrives. A replica that has missed a merge or a collected deletion drops its data in the same way.

**Fix.** None has been built.

| Option | State |
| --- | --- |
| Create the child from the retained copy, which has a `complete_ts`, and pull only the later versions | Untried. It does not help after a collected deletion |
| Pull into a table file first, and release the copy just before the ingestion | Untried. The deletion needs a checkpoint, and the ingestion must survive a restart in between |

**Test.** `operations/catch_up_deletes_last_copy`, which is expected to fail.
