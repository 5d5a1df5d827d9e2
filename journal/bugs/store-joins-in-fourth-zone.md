# A store could join in a fourth zone, and an early request kept the leader busy

**Found by** a model's reading of the placement service. The test of that fix found the second bug, because it never ended.

**Symptom.** After a store with a mistyped zone was removed before `init`, another store could join in that zone. It got no replica, but the witnesses
then had four zones. Separately, after an operator's request before the regions existed, the leader asked to be flushed at once, without end.

**Cause.** `check_zone` counted removed stores. The request marked a pass of the scheduler as needed, and no pass runs without regions, so the deadline
stayed in the past.

**Fix.** A removed store counts only while a region names it. Without regions, a needed pass is deferred to the scheduler's first retry.

**Test.** `zone_of_a_store_that_was_removed_before_the_creation_admits_no_store`, for both.
