# A store that reached no member failed commits across regions

**Found by.** A model's lead, reproduced on real processes. 26897c9 behaves the same.

**How it showed.** One store was cut from all three members. Twenty seconds later, about a third of the cross-region commits
with a timeout of 3 s still ended with `outcome_unknown`, at every store.

**Cause.** A router sends such a commit to the cached leader of its first key. The cut store had given up its leaderships, but any store
can coordinate, so nothing corrected the cache. It repeated its request for a timestamp for 4 s before it answered.

**Fix.** A coordinator that has had no timestamp for 2 s answers at once, before it has taken a lock, and the router tries the next replica.

**A regression.** The first version did not wait for those 2 s, and so also redirected commits during a placement election. After the loss of a
zone with round trips of 196 ms, the lag then exceeded 3 s in 2 of 600 seeds, and before in none.

**Cost.** Each such commit still waits for that answer, for up to a round.

**Test.** `commit_passes_a_coordinator_that_reaches_no_member`.
