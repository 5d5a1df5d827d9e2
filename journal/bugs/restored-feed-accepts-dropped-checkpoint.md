# A restored feed accepted the checkpoint of a dropped one

**Found by** a model's second test of the checkpoint fixes, as a variant of [this bug](recreated-feed-accepts-dropped-checkpoint.md).

**Symptom.** The source refused the checkpoint. After a restore, the same feed accepted it, and delivered neither its initial scan nor its earlier
changes. Without a restore, a feed that was created with an initial scan at the checkpoint's own timestamp skipped that scan.

**Cause.** A checkpoint of the source bypassed `check_continuity`, since the restored feed did not know when it had been created there. That check also
accepted an equal timestamp without comparing the scans.

**Fix.** A restore stores the feed's creation in the source, and one rule judges both kinds of checkpoint. While a feed owes its initial scan, it
accepts only its own checkpoints, and those of a scan of the same snapshot. A seek still skips on purpose.

**Options.** A new variant of `FeedPurpose` would need version 6. So the timestamp is one more entry of `shard_starts`, which 0.3.0 does not read. The
session of the source's latest consumer is no upper bound, since a consumer can start after the backup.

**What remains.** A feed that 0.3.0 has restored lacks the entry, and accepts the checkpoint of a dropped feed with its name and keys. Those of other
names are [refused](twin-feeds-accept-each-others-checkpoints.md).

**Test.** `restored_feed_refuses_the_checkpoint_of_a_dropped_one_until_a_seek_to_it` and the tests of `continuity.rs`.
