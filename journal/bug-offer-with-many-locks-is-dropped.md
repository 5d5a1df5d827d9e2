# A snapshot offer with over 256 MB of locks is dropped (open)

**Found by** a model's reading of the code. It has not been reproduced, and has no test.

**Cause.** An offer holds every lock of its region with its values, nothing limits their sum, and a link drops a frame of 256 MiB. That takes
over 32 transactions of the largest size. Locks normally end within seconds. But if the region's majority needs that snapshot, none can end, and the
region waits for its failed voter.

**Not built.** A leader could refuse a lock as `overloaded` above 96 MB, which leaves space for a merge. Only a first test was written, and it
did not reach its situation.
