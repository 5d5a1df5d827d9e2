# Pipelined timestamps, and queries beside the log

At full size a timestamp took 35 ms, and a store had one batch in flight. So a commit waited one and a half cycles, 52 ms. A store also put its
queries about locks into the batches of its commits, so that each waited for an entry of the placement log.

**Timestamps.** A store now starts a batch every 8 ms, or every quarter of the latest latency, with up to four in flight. The wait falls from
half a cycle to an eighth, which is 13 ms by that arithmetic. It has not been measured on separate machines.

A later batch can hold lower timestamps, if it has taken another path. The proposer would discard them, but then its safety would rest on a
further rule. Instead, the store serves the batches in order, and requests again if one is not above its predecessor. So workers see
ascending timestamps, as before.

The first version made the failover of a paused leader take 406 ms instead of 300 ms, and a store never left a member behind a slow link.
Both had one cause: a batch that had left on the old path held up the answered ones behind it, or moved the store back. Now no batch
starts while the oldest one probes for a path, and all follow when the path changes.

A late answer on the old path could still move the store back, so the batches that were in flight at a change choose no path.

**Queries** have their own batches, which a member already answered without an entry. The fixed 25 ms between late batches of decisions is now 8 to 24 ms,
by the age of the oldest.

Together with the [bounds on traffic](bounded-traffic.md), a simulated overload of cross-region puts served 2,371 instead of 1,638 of 10,000.
