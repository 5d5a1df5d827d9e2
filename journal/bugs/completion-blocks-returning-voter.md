# A follower's failure just after its log-only phase blocked the returning voter

**Found by** a model's independent test of the core, on real processes in 2 of 2 runs. It was a regression of the
[rule for uncertified stamps](../uncertified-stamps.md), and was never released.

**Symptom.** A log-only follower completed, and was killed within a round trip. The third voter returned, had missed a collected deletion, and never
dropped its data. The region committed nothing, with two replicas and the placement service running.

**Cause.** The third voter keeps its data until the completion is certified. A certification needs one of the stores that it names to sync the
leader's stamp, and this one named only the dead follower. Any request of another region would have ended the wait.

**Fix.** The request names all of the leader's followers.

**The same kind elsewhere,** by reading. A listed election and a merge also name only the stores that have answered. If that store fails, the
election continues with the other voter, whose acceptance names it, and the merge is rolled back after its timeout.

**A wrong guess.** Keeping the leader's log until the certification was first rejected, since two voters commit nothing without one. The finder then
restarted the leader. It loads the uncertified completion as a log-only follower, which only that follower can end, and had released its log. That outage was
permanent, and two random runs reached it. So one predicate, `find_recorded_follower`, now decides both whether the third voter keeps its data and whether
the leader keeps its log.

**Test.** `returning_voter_replaces_a_follower_that_fails_before_its_completion_is_certified`.
