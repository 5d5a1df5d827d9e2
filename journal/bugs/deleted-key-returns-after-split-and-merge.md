# A key that a merged child had deleted returned after a restart

A model's independent test of restarts got 2 to 5 of 8 deleted keys back. The only record of their range was the parent's, from before
the put. The child had deleted them and merged back, and its record was a tombstone. So no rule about key ranges can work, and
[the chosen one](deleted-key-returns-after-restart.md) uses positions in the log: the tombstone is newer than every item of the child.

The test is `key_that_a_merged_child_deleted_stays_deleted_after_a_restart`.
