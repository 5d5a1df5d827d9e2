# A restart refused a checkpoint within the retention

**Found by** a model's independent check of recorded requests.

**Symptom.** A periodic consumer's checkpoint, 21 s old at a retention of 30 s, got `too_old` after a restart of every node.

**Cause.** The digest of a short call begins at the previous call's position. Such a call requested no hold, and a hold reached only 15 s beyond the
retention.

**Fix.** An unnamed feed that starts more than 2 s back holds its start at once. From cluster version 6 on, a hold reaches one more retention. Members
apply that limit, so it cannot change earlier. Shortening the digest instead would make each checkpoint of a feed that catches up wait for a commit of
the placement service.

**Cost.** Such a start takes one more commit of the placement service, and the stores can keep up to twice the retention.

**Test.** `digest_of_a_feed_that_has_caught_up_is_held_for_up_to_one_more_retention` and `feed_that_starts_in_the_past_holds_its_start_before_its_first_event`.
