# A feed without a stored total refused its predecessor's later checkpoint

**Found by** a model's independent test of [the fix for twin feeds](twin-feeds-accept-each-others-checkpoints.md).

**Symptom.** While the members ran 0.3.0, a new client refused a later checkpoint of the feed from which a second one had been created. So did a restored feed.

**Cause.** The proof needs the total of the create or the seek. A member of 0.3.0 does not store it, and a backup lacks it.

**Fix.** Until the upgrade is finalized, such a feed accepts a checkpoint whose consumer has received the changes from below the stored position on. That is the rule of
0.3.0, except that a consumer which started exactly there is refused, since it can be a twin's.

**Restored feeds.** A backup now has the total of each shard that has not acknowledged beyond its create or seek, and the restore's seek stores it again. The proof then sums the repeated
transactions by their original timestamps, which their IDs hold. A field in the feed's definition would have needed version 6. Each catalog takes one more request for each such shard.

**What remains.** After the finalization, a feed that 0.3.0 has created, or that began at a checkpoint of 0.3.0, refuses the checkpoint until a `feed seek` to it. Without a total, a feed that was
created at a timestamp looks the same, and accepting there would skip changes. A restored feed lacks its total too if it was dropped or moved between the restored timestamp and the next catalog.

**Tests.** `check_successor_feed` in `tests/upgrade/run.py`, `feeds/restored_successor_feed_refuses_checkpoint` and `feeds/restored_successor_feed_accepts_no_twin`.
`feeds/successor_of_old_release_refuses_checkpoint` is expected to fail.
