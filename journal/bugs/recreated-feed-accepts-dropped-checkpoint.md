# A recreated feed accepted the checkpoint of the dropped one

**Found by** a model's independent test of the placement service, and of the billing example.

**Symptom.** After a drop and a create, a consumer resumed from its stored checkpoint and never got the new feed's initial scan or its earlier
changes. The billing example used an unsharded database as shard 0, and counted 14,800 instead of 10,000.

**Cause.** A checkpoint names no feed, and the attachment compared only the shard.

**Fix.** `continuity.rs` checks a checkpoint before the attachment. It is the feed's own if its session lies between the feed's creation and its
latest consumer, and its digest has the feed's keys and shard. Another one must not pass anything that the feed owes: it is at the stored position, or
before it with no scan to skip, or its consumer has itself delivered the same keys since that position. A restored feed compares the keys of an old
checkpoint too.

**Options.** A feed ID in the checkpoint would be exact, but would protect no stored checkpoint, and 0.3.0 could not parse it during an upgrade.
Refusing every foreign checkpoint would break a changed definition and a recovery. The check cannot run in the placement leader, since the request of
version 5 has no field for the session.

**What remains.** Concurrent feeds needed [a further fix](twin-feeds-accept-each-others-checkpoints.md). Before the finalization, a certificate that is limited to prefixes cannot read its feed, so it is not checked.

**Cost.** Two more requests to the placement service when a named consumer starts from a checkpoint.

**Test.** `recreated_feed_refuses_the_old_checkpoint_until_a_seek_to_it` and the tests of `continuity.rs`.
