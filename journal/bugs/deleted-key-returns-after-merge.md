# A key that was deleted after a merge returned after a restart

A model's independent test of restarts got 4 of 4 deleted keys back. The source's record preceded the put, and the target's followed
the collected deletion. [The rule for splits](deleted-key-returns-after-restart.md) covers it: the target's record is newer than
the deletion's entry, which follows the source's last applied entry in the log.

The test is `key_that_was_deleted_after_a_merge_stays_deleted_after_a_restart`.
