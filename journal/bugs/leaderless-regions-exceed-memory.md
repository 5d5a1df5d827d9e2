# Feeds of regions without a leader exceeded a store's memory

**Found by** a model, while it [fixed the same for idle regions](feed-shards-exceed-memory-and-stall-failover.md).

**How it showed.** One of three stores with 40,000 regions returned alone, and 50 consumers subscribed to it. It took 211 MiB.

Killing one or two running stores did not show it. Their regions stay in their groups until an election, and then move to the next one at once.

**Cause.** A region that follows no group has a cursor in each subscription's tree, of about 80 bytes.

**Fix.** The trees of a worker's subscriptions together take as much as half of its queue. The other cursors are packed: those with the same timestamp, epoch and
former group share a compressed bitmap, at up to 2 bytes for a region. A frame visits them in place. The store now takes 94 MiB.

**Rejected.** Dropping the regions beyond a budget with `Overloaded`. That would stall a feed's shards in just the failover that needs them.

**Cost.** A packed cursor is visited only when a frame is finished, and not during the round. A few feeds never reach the limit.

## Open

A frame has a batch of 48 bytes for each awake region that has advanced, in every subscription. Removing those needs groups for awake regions, which is another protocol.
The expected failure `feeds_of_many_awake_regions.py` shows it: 200 feeds took a store with 18,000 awake regions from 227 to 273 MiB, and one feed added nothing. Saturated cores
limited that, since 300 feeds of 15,000 regions also added only 40 MiB.
And cursors that nearly all differ stay in the tree, since a bitmap for each would be larger.

**Tests.** `tests/processes/limits/feeds_of_leaderless_regions.py`, and the unit tests of `feed/cursors.rs`. The simulator's small queues pack most cursors.
