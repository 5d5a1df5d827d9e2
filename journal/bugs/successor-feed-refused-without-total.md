# A feed without a stored total refused its predecessor's later checkpoint

**Found by** a model's independent test of [the fix for twin feeds](twin-feeds-accept-each-others-checkpoints.md).

**Symptom.** While the members ran 0.3.0, a new client refused a later checkpoint of the feed from which a second one had been created. So did a restored feed.

**Cause.** The proof needs the total of the create or the seek. A member of 0.3.0 does not store it, and a backup lacks it.

**Fix.** Until the upgrade is finalized, such a feed accepts a checkpoint whose consumer has received the changes from below the stored position on. That is the rule of
0.3.0, except that a consumer which started exactly there is refused, since it can be a twin's.

**What remains.** After the finalization, and in a restored feed, the checkpoint is refused until a `feed seek` to it. Without a total, a feed that was created at a
timestamp looks the same, and accepting there would skip changes. `feeds/restored_successor_feed_refuses_checkpoint` is expected to fail.

**Test.** `check_successor_feed` in `tests/upgrade/run.py`.
