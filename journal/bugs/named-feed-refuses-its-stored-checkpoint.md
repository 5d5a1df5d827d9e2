# A named feed refused the checkpoint that it was created at

**Found by** a model's independent test of the placement service.

**Symptom.** After the retention and a restart of every node, the consumer of a feed that was created at or moved to its checkpoint got `too_old`.

**Cause.** Only an acknowledgement stored the checkpoint's total, so the verification replayed from below the feed's hold.

**Fix.** A create and a seek store the total too. A checkpoint with the stored timestamp and total needs no replay, so it is also accepted from a feed
with other keys. A member of 0.3.0 stores no such total, which only leaves the old refusal.

**Test.** `feed_resumes_from_the_checkpoint_of_its_creation_without_earlier_history` and `create_and_seek_at_a_checkpoint_store_its_total`.
