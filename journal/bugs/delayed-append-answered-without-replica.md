# A store without the replica answered a failed leader's delayed appends

**Found by** simulator seed 37, after the certification of merges had shifted its timing.

**Symptom.** A leader's appends to a new learner were held for seconds. The leader failed, the move was canceled, and the region became idle.
When the appends arrived, the learner's store answered each with `ReplicaMissing`, which broke the region's silence.

**Cause.** Delayed messages are deferred only from a silent neighbor. That store shared no region with the leader, so it had closed their session.

**Fix.** An append for a missing replica also waits until its sender has a working link. A running leader opens that session itself.

**Cost.** The first replica that moves between two stores without a session can start one round later.

**Test.** `store_without_a_replica_does_not_answer_the_delayed_append_of_a_failed_leader`.
