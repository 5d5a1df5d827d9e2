# A held commit blocked gets during a placement outage

**Found by** a model's independent test of 8d8dbf9, on real processes. [Other gaps](commit-hold-bypassed.md) of that change are closed.

**How it showed.** With the placement majority down and one link between stores broken, gets of the keys in flight timed out, although all three stores ran.

**Cause.** The entry needs every voter or two members, and the leader stayed although another voter reached both others.

| Option | Result |
| --- | --- |
| Let the hold expire | It reopens [the loss](snapshot-loses-write-that-was-read.md) |
| Answer the get with the applied value | That is linearizable for the key, but the write already has its timestamp. The get would precede later commits that ended before it began |
| Cancel the write by a later entry | One old disk could lose that entry and keep the write, so it would be held too |
| Hand over to the voter that reaches both others | Chosen |

**Fix.** A leader that has had no timestamp for the stall timeout, has an unsafe entry, and cannot replicate to one voter, asks the other voter to campaign. That one
must have its whole log, lack timestamps too, and reach both. The new leader's first entry then reaches every voter. This is an ordinary transfer, so no rule
of the certification changes, and the models stay as they are.

**Cost.** One election in such a region. Gets wait for about 1.2 s of the outage.

**Test.** `get_succeeds_without_placement_if_a_write_is_pending_behind_a_broken_link`.

## While the third store is down

That wait [is necessary](../registration-and-witness-sets.md#waits-that-safety-needs). Its expected failure is
`get_succeeds_without_placement_if_a_write_is_pending_and_a_voter_is_down`.
