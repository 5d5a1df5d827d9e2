# Open: a held commit blocks gets during a placement outage

**Found by** a model's independent test of 8d8dbf9, on real processes. [Other gaps](bug-commit-hold-bypassed.md) of that change are closed.

**How it shows.** With the placement majority down and one link between stores broken, gets of the keys in flight time out, although all three stores run.

**Cause.** The entry needs every voter or two members, and the leader stays although another voter reaches both others.

**Options.** Neither was built.

| Option | Obstacle |
| --- | --- |
| Let the hold expire | It reopens [the loss](bug-snapshot-loses-write-that-was-read.md) |
| Hand over to the voter that reaches both others | It needs a new rule for elections without timestamps, and does not help while a store is down |

**Test.** `get_succeeds_without_placement_if_a_write_is_pending_behind_a_broken_link`, an expected failure.
