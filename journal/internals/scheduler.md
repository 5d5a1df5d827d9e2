# The scheduler

The [scheduler](../../crates/torpor-placement/src/scheduler/mod.rs) runs on the leader of the
[placement service](placement.md). It orders splits, merges, replica moves and changes of the preferred
leader. A command applies only in the epoch that it names, so repeating one, or getting one from a deposed leader,
is safe. The scheduler keeps nothing durable: a new leader adopts the moves that the directory shows.

## Passes

A *pass* runs after an event (a report, a change in a store's condition, an operator's request), at most every
50 ms. It plans against the totals of each copyset, projected to the end of the operations in progress, and
finds regions through an index by copyset. Its work is bounded, and it continues 5 ms later if more is left.
[Passes are spaced](../../crates/torpor-placement/src/scheduler/pass_timer.rs) by at least five times their measured duration (counted up to 80 ms),
because timestamps wait during a pass. While something is left undone, it also runs once a second. A balanced cluster gets no command.

| Priority | Planner | Acts when |
| --- | --- | --- |
| At once | Split | A region's leader asks, with a key |
| 1 | [Evacuation](../../crates/torpor-placement/src/scheduler/evacuation.rs) | A store is removed, draining, or down for the timeout. Regions that have lost a voter go first |
| 2 | [Merge](../../crates/torpor-placement/src/scheduler/merges.rs) | Two neighbors total at most a quarter of the split size, and for 5 minutes neither has split or written 50 entries a second |
| 3 | [Replicas and bytes](../../crates/torpor-placement/src/scheduler/balance.rs) | A store has been over 8% from its zone's mean for 3 s, until it is within 4% |
| 4 | [Leaders](../../crates/torpor-placement/src/scheduler/leaders.rs) | The same, against the mean of all stores |
| 5 | [Write load](../../crates/torpor-placement/src/scheduler/hot_regions.rs) | A store has over 1.25 times the mean, and over 2,000 entries a second |

- Balancing ignores bytes while 1,000 or more sizes change per second, since the totals are then out of date.
- For write load, a store moves one replica at a time, never its hottest, and none while it lags by over 500 ms.
- A replica stays in its zone. A store that is full, unhealthy or leaving is the target of no move. A full store still
  restores a voter that it lacks, if the region's majority needs it.
- No automatic merge removes a pre-split or manual boundary. The right region first moves to the left one's stores.
- The down timeout (30 minutes) counts only while this leader runs and hears another store of the zone. So it
  starts again after a failover, and a lost zone is not rebuilt.
- A move prefers stores that are neighbors already. Past 14, a new neighbor costs more the more both stores have,
  and a store gives away its smallest copyset first. That is a preference, not a limit.

## Limits and timeouts

| | Default |
| --- | --- |
| Moves that one store takes part in, for a repair or drain | 256, or 256 MiB |
| The same for balancing and merging | 48, or 96 MiB |
| Operations in the cluster | 2,048, and as many again for splits; 64 merges |
| A command is repeated, and dropped if it has not started | Every 0.5 s for 3 s; after 5 s. A store ignores a copy that is over 1 s old |
| A move is canceled | When its learner is full, leaving or silent for 4.5 s, or has not caught up in 10 minutes. That timeout doubles for each further move of the region. It is a [known issue](../../docs/known-issues.md) that any transfer to the learner's store postpones it |

A region's size is an estimate. A region that goes idle subtracts its large deleted rows, and is measured once its writes amount
to a quarter of its size. Until then an overwritten value still counts, also for balancing and automatic merges.

Balancing ignores read load, and assumes that the stores of a zone have equal capacity. A region without a
majority needs a [disaster recovery](../../docs/disaster-recovery.md).

## Operator requests

Each [request](../../crates/torpor-proto/src/operator.rs) is idempotent and answers at once with what remains, so a client
repeats it to follow the progress. Balancing leaves a manually placed region alone for 10 minutes, or until a failover.

A paused node or a partition can deliver a request late, so each carries the timestamp at which its command began, and a deadline.
The leader [refuses](../../crates/torpor-placement/src/scheduler/request_order.rs) it after that deadline, or once a later command has asked
for another state of the same store, boundary, replica, leader or setting. A command that is still running then fails with `a later
request has superseded this one`.

Before a store may [stop or leave](../../docs/operations.md#when-a-store-may-stop-or-leave), the leader requests an *audit* from its neighbors: the
replica count and the lowest resolved timestamp of each copyset, and a sync of each disk. It visits every replica, wakes none, and is
repeated twice a second during a long wait.

The followers [relay](../../crates/torpor-placement/src/member/relays.rs) reports, audits and commands, so a store that reaches any member counts as up.

| Request | Refused when |
| --- | --- |
| Drain | The zone has no other active store, none can take the replicas, or one of the regions has no majority |
| Remove | The same, or a region would have no majority without the store |
| Stop check | A region or the placement service has not shown that it keeps its majority |
| Split | The region has no majority |
| Move, transfer | The same, or the target is down, unhealthy or leaving, or cannot hold that role |
| Merge | A store of either region is down, unhealthy or leaving |

## Measurements

`cargo test --release -p torpor-placement -- --show-output` prints these. They are in simulated time, with
[mock stores](../../crates/torpor-placement/tests/service/mock_stores.rs) whose moves take 0.4 s plus 1 s per 50 MB.
*Moved* is relative to the minimum for an exactly equal spread.

| Scenario | Time | Moved | Largest deviation of bytes, leaders | Most neighbors |
| --- | --- | --- | --- | --- |
| 6 stores, remove one with 1,500 empty replicas | 3.0 s | | 0%, 3.8% | 4 |
| 6 to 9 stores, 3,000 regions, 11.7 GB | 50 s | 0.96 | 3.9%, 4.0% | 6 |
| 6 to 90 stores in 10 steps, 9,000 regions | | 0.96 to 1.03 | 4.0%, 7.7% | 18 |
| 300 to 303, then to 333 stores, 20,000 regions | 68 s, 59 s | 0.96, 1.00 | 7.0%, 7.6% | 16 |
| 90 stores, remove 12 in turn, about 9 GB each | 5 to 11 s | 1.00 to 1.08 | 6.3%, 8.0% | 19 |
| 60 stores, replace each | | 0.99 | 8.0%, 8.0% | 19 |
| 60 stores, 2,000 splits in key order from one region | | 1.03 | 7.0%, 7.9% | 20 |

`cargo run --release -p torpor-placement --example measure_scheduler` measures wall time with 999 mock stores and
6 million regions. These are three simultaneous runs on a 32-core virtual machine at a load average of 40 to 85,
so the longest steps include preemption. A step is the time for which timestamps wait.

| | Longest step of the leader |
| --- | --- |
| 1 million reports for random regions, which change every page for the first time | 52 to 71 ms |
| The 10 s after a failover | 4 to 5 ms |
| Rebuild a store with 18,000 replicas (27.5 simulated seconds) | 10 to 15 ms |
| Fill 3 new stores | 7 to 8 ms |
| A node list (3 ms on average) | 4 to 5 ms |
