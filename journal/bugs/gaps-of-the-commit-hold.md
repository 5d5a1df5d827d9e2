# Open: a held commit blocks gets during a placement outage

**Found by** a model's independent test of 8d8dbf9, on real processes. [Other gaps](commit-hold-bypassed.md) of that change are closed.

**How it shows.** With the placement majority down and one link between stores broken, gets of the keys in flight time out, although all three stores run.

**Cause.** The entry needs every voter or two members, and the leader stays although another voter reaches both others.

**Options.** None was built.

| Option | Obstacle |
| --- | --- |
| Let the hold expire | It reopens [the loss](snapshot-loses-write-that-was-read.md) |
| Answer the get with the applied value | That is linearizable for the key, but the write already has its timestamp. The get would precede later commits that ended before it began |
| Cancel the write by a later entry | One old disk could lose that entry and keep the write, so it would be held too |
| Hand over to the voter that reaches both others | It needs a new rule for elections without timestamps, and does not help while a store is down |

**Test.** `get_succeeds_without_placement_if_a_write_is_pending_behind_a_broken_link`, an expected failure.
