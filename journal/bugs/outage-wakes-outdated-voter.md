# An outage of the timestamp service broke an idle region's silence

**Found by** the simulator's seed 9100251 at 743192d. **Fixed.**

**How it showed.** A voter was cut from the leader, and had missed a change. When the service failed, it reported its replica as missing, and got an offer.

**Cause.** It noticed the outage a round later than the leader, and so looked like [the only voter with timestamps](missed-split-stall.md).

**Fix.** The third voter asks only once the health of both has lasted 400 ms. A region that really needs that voter waits up to 400 ms longer.

**Test.** `outage_of_the_service_wakes_no_region_whose_outdated_voter_is_cut_from_the_leader`, which fails without the fix.
