# `status` did not name a member whose disk hung

**Found by** a model's independent test of failures.

**Symptom.** For the 39 s observed, `status` said either `healthy`, or that all three members' clocks were 37 s ahead.

**Cause.** Only stores had a disk state. The stalled member compared the clocks with the last timestamp bound that it had applied.

**Fix.** The members already exchange the age of their unsynced writes. From 2.5 s on, that member is `disk_stalled`, and reports no
clock offsets.

**Test.** `member_with_a_hung_disk_is_stalled_and_blames_no_clock`.
