# A neighbor's short stall restarted a dead store's down timeout

**Found by.** A model's independent test of the fixes of repairs, before their release.

**How it showed.** With one stall of 4 s at the zone's other store in each timeout, a dead store kept all of its replicas, so their
regions stayed at two copies.

**Cause.** The fix for stores that hang counted a zone as lost whenever none of its stores was working, which restarts the timeout.

**Fix.** A dead store's timeout runs while any store of its zone is up, as before. Only that of a store which hangs or is cut off needs
a working one.

**Test.** `stall_of_a_neighbor_does_not_restart_the_down_timeout_of_a_dead_store`.

**A variant.** A model's independent test of the core paused the zone's only other store for 4 s in every 14 s. Each pause still restarted the timeout,
and the dead store kept its replicas. While no other store of the zone is better, the timeout is now suspended instead
(`outage_of_a_neighbor_only_suspends_the_down_timeout_of_a_dead_store`).
