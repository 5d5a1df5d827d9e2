# A store lost its leaderships while a resumed member refused it

**Found by** the simulator's seeds 201591 and 3405054. **Fixed.**

**How it showed.** Two members resumed after 12 s. A store that reached only those had no timestamps for 1 s more than its neighbors, which elected all its regions.

**Cause.** That refusal protects a disaster recovery, and it was silent.

**Fix.** A resuming member that has a leader says why it refuses. The store repeats that in its status for 400 ms, and its neighbors leave its regions alone meanwhile.

**Option.** The member could end its refusal on contact with a member that was not paused. That would weaken the protection for the sake of one election.

**Cost.** If that member fails again, the store's leaders are replaced up to 1.4 s after its resumption.

**Test.** `members_that_resume_after_a_long_pause_cause_no_election`, which was an expected failure.
