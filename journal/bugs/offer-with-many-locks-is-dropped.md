# A snapshot offer with over 256 MB of locks was dropped

**Found by** a model's reading of the code. The simulator reproduces the oversized offer. It has not been reproduced on processes.

**Cause.** An offer holds every lock of its region with its values, nothing limits their sum, and a link drops a frame of 256 MiB. That takes
over 32 transactions of the largest size. Locks normally end within seconds. But if the region's majority needs that snapshot, none can end, and the
region waits for its failed voter.

**First options.** A leader could refuse a lock as `overloaded` above 96 MB, which leaves space for a merge. It would have to count
the locks that are not applied yet, and two merges would still exceed the frame. Offers in several frames would remove the limit.

**Test.** `snapshot_offer_of_a_region_with_many_large_locks_fits_a_frame` passes since 0b67e440. It holds back the decisions of 37 transactions of 7 MiB.
With the default window it reached only 3 locks, since a store with two workers coordinates no more at once. So the bug needs many coordinators, or many workers.
