# The billing example fell behind on a slow disk

**Found by.** A model's independent test of the connectors.

**How it showed.** With syncs of 40 ms and 20 charges a second, its lag was 23 to 36 s after 40 s.

**Cause.** It committed each of ten batches a second that had a change. The rewrite for the Rust binding had dropped an earlier fix.

**Fix.** After a commit and its acknowledgement, it collects batches for as long as those took, and commits them together.

**Test.** `test_slow_commits_join_the_batches_that_have_arrived_meanwhile`.
