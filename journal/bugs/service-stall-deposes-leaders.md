# A brief stall of the placement service deposed the leaders of busy stores

**Found by** the simulator's seeds 605137 and 4006649. **Fixed.**

**How it showed.** The placement leader committed nothing for 0.8 s. A store that waited for a decision called itself unhealthy, and its neighbors took
over all of its regions, the idle ones too.

**Cause.** Such a leader still issues timestamps just below its bound, for up to 1 s. A neighbor without a decision in flight took that for a working service.

**Fix.** A store does not replace a leader that lacks timestamps while the physical time of its own has stood still for 200 ms.

The first version protected every unfit leader. A model's independent test showed that, while each commit of the service took 300 ms or more, nobody
replaced a leader that was stopping or whose engine hung, and writes failed.

**Cost.** After such a standstill, a leader that really lacks timestamps is replaced up to 750 ms later.

**Tests.** `brief_stall_of_the_service_deposes_no_leader_that_waits_for_a_decision` and `stopping_leader_is_replaced_while_the_service_commits_slowly`.
