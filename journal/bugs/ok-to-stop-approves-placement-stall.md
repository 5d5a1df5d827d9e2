# `ok-to-stop` approved a member whose stop stalled the placement service

**Found by.** A model's independent test of faults.

**How it showed.** With the stores of two zones down, a member was approved. After its stop, `feed list` and `recover --lost` timed out.

**Cause.** Since [the fix for a member's last write](snapshot-of-last-placement-write.md), two members need stores of two zones. The check did not know that.

**Fix.** Unless all members keep running, two zones must keep as many running stores as `count_certifying_stores` demands. That also applies to a store's stop
while a member is down. An `unavailable` plan of `recover --lost` says to start or replace a missing member first, if only one zone has stores.

**Test.** `member_may_not_stop_while_only_one_zone_has_running_stores`.

## Two gaps of that fix

A model's independent review found both, and the simulator reproduced them.

| It approved | Now | Test |
| --- | --- | --- |
| A member that was the only one that a necessary witness reached | A store counts only if it has reported to a remaining member | `only_member_that_the_second_zone_of_witnesses_reaches_may_not_stop` |
| A necessary witness, just after a member had failed and still counted as up | A member counts only if it has synced an entry since the request | `last_witness_of_the_second_zone_may_not_stop_from_the_moment_that_a_member_fails` |
