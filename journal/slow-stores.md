# Telling a slow store from a busy one

**Problem.** With syncs of 5 s on one of three stores, the read p99 stayed at 500 ms instead of 10. The store had given up its
leaderships, but each read there waited four rounds for entries that it could not apply. Routers demoted a store only for
[late pings](slow-nodes.md#clients), which wait for no disk. Syncs under 1.15 s, slow disk reads and a lack of CPU time
moved no read, and `status` showed none of them.

| Who decides | Result |
| --- | --- |
| Each router, from its latencies | Not built. It cannot see the load, so it would move reads off a busy store, and spread an overload |
| The scheduler, from the stores' reports | Not built. It adds a second or more, and fails with the placement service |
| **The store, from its neighbors' checks** | Chosen. A check carries three delays and a cost rate, about 10 bytes |

- **A delay is the age of the oldest unfinished work at each round**, so work that never ends counts too. The protocol core
  measures it, and the simulator runs the same code. The CPU delay is a round's duration plus the lateness of its timer.
- **Percentiles over 2 s** replace the minimum that links use, since a throttled process has some prompt rounds. The first
  version compared medians, and misfired when all disks became slow together: one store's median jumps a round before the
  others'. Now a store compares its 40th percentile with its neighbors' 85th, and the result must hold for 500 ms.
- **One cost rate serves all three delays.** With a rate for each resource, a store that is busy with reads would see late
  syncs at the same log rate as its neighbors, and call itself slow.
- **Two faster neighbors must have the same load.** One sufficed at first. On 21 machines, a store then redirected 730 reads/s
  while another was cut off, and the busiest served 3,620/s against a median of 1,600. That version also gave verdicts without
  any fault in three of five runs, on machines that were up to 90% busy.
- **A verdict outlasts its evidence** by 4 to 64 s, since a store without reads has no slow reads.
- **Leaderships leave by the existing rule for slow links**, which needs a fast link between the other two voters. A new
  `Health` value would have made the store suspect itself, and blocked `ok-to-stop` and repairs.
- **Only a read's first try is refused**, and only if the router chose the replica. So a slow store still serves a client that
  reaches no other. The refusal restarts the router's ramp for that store, and is thereby its probe. A flag in an ordinary
  reply would have made each probe a slow read.

With real processes and syncs of 5 s, the read p99 went from 9.2 to 10.2 ms (one run). In the simulator, a store has no read
and no leadership 3 to 4 s after each of five faults.

**Not detected:** a store that is several times slower but stays under the least delays, and the two stores with the highest load
among their neighbors, unless that load is light. A stall still counts there.

## A verdict that outlasts its evidence

Late verdicts were the commonest cause of elections without a budget in the random seeds (61002690, 71001333, and earlier 8800014
and 53000558). A leader was replaced seconds after its disk had recovered, once the other two voters were fit again. And on 21 machines,
a slow store whose verdict had just ended won 7,000 to 9,000 elections when a zone was cut off, which took 5.5 s.

| Age of the evidence | Effect on leaderships |
| --- | --- |
| Under 2 s | The store loses them |
| Until the verdict ends, or while a zone is missing | It is handed none, and ranks like a store on probation |
| Until a further verdict would no longer be a relapse | It ranks last among equally fit candidates |

Only a round that is itself slow renews a verdict, and one for syncs does not double, since a follower measures syncs too.
Publishing the old verdict only once the zone was missing came too late: the elections had been ranked a round earlier.
