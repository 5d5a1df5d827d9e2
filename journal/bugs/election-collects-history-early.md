# A placement election collected history up to 250 ms early

**Found by** the simulator's feed checker, with seeds 9304495 and 9309023.

**Symptom.** With a retention of 1 s, a feed that was 0.96 s behind ended with `too_old`.

**Cause.** A new leader's timestamps start at its predecessor's bound, which is up to 250 ms ahead of the clocks. The collection point was
the last issued timestamp less the retention. In 9309023, the point at 23.650 s was the start of a new timeline, 23.761 s, less 1 s.

**Fix.** The point follows the lower of that timestamp and the leader's physical time.

**What failed.** A first test crashed the leader. That election outlasts the lead of the bound, so the test needs a transfer.

**Test.** `election_collects_no_history_within_the_retention`.
