# A store in a long round deposed leaders during an outage of the service

**Found by** the simulator's seed 131001083, with the code of cbc6c861.

**How it showed.** The placement leader crashed, and one worker of a store was paused. When a neighbor reported that it had no timestamps, that store elected
itself for the neighbor's idle regions, although it had none either.

**Cause.** A store compared its own wait for timestamps only at the start of a round. During a long round it thus counted as stable until it was unhealthy itself.

**Fix.** Whenever its own wait exceeds 550 ms, a store leaves leaders without timestamps alone for the next 750 ms, as after [a standstill](service-stall-deposes-leaders.md).
The seed passes with this change alone.

Moving the existing comparison, at 375 ms, out of the round was rejected. A store with rounds of that length would then never replace a stopping or slow leader.

**Cost.** A store whose rounds take over 550 ms replaces a leader that really lacks timestamps up to 750 ms later.

**Test.** `outage_of_the_service_deposes_no_leader_during_a_long_round_of_its_follower`. Its first version cut all stores from the members at once, and passed without the fix.
The follower's last timestamp must be later than the leader's.
