# The billing example fell behind an idle feed

**Found by.** A model's independent test of the billing example.

**How it showed.** At a round trip of 150 ms, its lag grew by 0.37 s each second.

**Cause.** It committed and acknowledged each of ten checkpoints a second.

**Fix.** After a commit it skips checkpoints for as long as that commit took, and carries their changes into the next
one. The Python client's example acknowledges every tenth batch.

**Other options.** An asynchronous acknowledgement would not cover a slow disk.

**Test.** `test_slow_acknowledgements_skip_the_checkpoints_that_arrive_meanwhile`.
