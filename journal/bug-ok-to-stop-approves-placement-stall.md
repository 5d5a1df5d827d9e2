# `ok-to-stop` approved a member whose stop stalled the placement service

**Found by.** A model's independent test of faults.

**How it showed.** With the stores of two zones down, a member was approved. After its stop, `feed list` and `recover --lost` timed out.

**Cause.** Since [the fix for a member's last write](bug-snapshot-of-last-placement-write.md), two members need stores of two zones. The check did not know that.

**Fix.** Unless all members keep running, two zones must keep as many running stores as `count_certifying_stores` demands. That also applies to a store's stop
while a member is down. An `unavailable` plan of `recover --lost` says to start or replace a missing member first, if only one zone has stores.

**Test.** `member_may_not_stop_while_only_one_zone_has_running_stores`.
