# Routing, coordination and the feed consumer

[`torpor-routing`](../../crates/torpor-routing/src/lib.rs) holds all client-side logic. The Rust client,
every store and the simulator run the same code. It is async and free of I/O: calls, time and
randomness come through the [`Network`](../../crates/torpor-routing/src/network.rs) trait, and a store
adds its workers through [`Host`](../../crates/torpor-routing/src/gateway/mod.rs).

## Router

Routes and health are hints. A store checks the region, range and leadership of every request, so a
wrong hint costs a try and never an answer.

| Mechanism | Behavior |
| --- | --- |
| [Route cache](../../crates/torpor-routing/src/router/cache.rs) | A miss loads up to 47 regions, or 256 in a scan, from [a store's cache](../cold-clients.md). `StaleRoute` removes one region, and `NotLeader` updates its leader. Nothing is evicted |
| [Routes from stores](../../crates/torpor-routing/src/router/store_routes.rs) | If the directory gives no route for 1 s, or only a stale one, every store is asked for its replica of the key. A store does that for its clients, with at most 250 requests a second |
| [Addresses](../../crates/torpor-routing/src/router/cluster.rs) | While a node is unreachable, the topology is loaded again every 500 ms, or up to every 5 s by a client of a large cluster |
| [Dropped requests](../../crates/torpor-server/src/node.rs) | A node that is starting, or has not verified the sender's disk, answers `Unavailable`. Any other request without an answer from a live store is sent again after 5 s |
| [Health](../../crates/torpor-routing/src/router/health.rs) | A node that answers nothing for 250 ms is skipped, and one request a second probes it. A slow node's timeout is four times its average latency, up to 2 s |
| [Paths](../../crates/torpor-routing/src/router/retry.rs) | Healthy direct paths, then forwarding through another store, then a suspected path for one request every 250 ms. Reads start at the nearest replica, commits at the leader |
| [Slow nodes](../../crates/torpor-routing/src/router/preference.rs) | A store that has answered nothing within 90 ms for 2 s, not even a ping, is tried last while another replica answers within 45 ms. A busy store answers pings, and keeps its load. A slow placement member gets one request a second |
| [Return](../../crates/torpor-routing/src/router/preference.rs) | After an outage of 500 ms or more, a store's share of reads and coordination grows for as long as the outage lasted, up to 3.5 s. Each read that it refuses, or delays by 250 ms, sets that back by 200 ms |
| [Election](../../crates/torpor-routing/src/router/call.rs) | A write that waits at a suspected leader asks a follower every 75 ms, and leaves when there is a new leader |
| [Slow links](../../crates/torpor-routing/src/router/slow_links.rs) | After a try has timed out while a message was moving, later tries wait for as long as bytes move, within the caller's timeout. If that happens at two nodes, a client's first tries wait too for a minute. A store never waits through a proxy or while it holds locks. A feed's polls, pages and route loads always wait |
| [Backoff](../../crates/torpor-routing/src/router/call.rs) | 2 to 128 ms, and [longer](flow-control.md#retries) once the retry budget is spent |
| [Overload](../../crates/torpor-routing/src/router/call.rs) | A refused request is retried within a [budget](flow-control.md#retries) |
| [Multi-key get](../../crates/torpor-routing/src/router/read.rs) | The first region's `read_ts` is the snapshot of the others, 64 at a time. At most 32 MiB |
| [Scan](../../crates/torpor-routing/src/router/scan.rs) | Reads 1, 4, 16, then 64 regions at a time while they hold few rows. A page ends at its row limit, at 2 MiB or after a quarter of the timeout. A feed's initial scan reads its ranges in the same way |
| [Commit](../../crates/torpor-routing/src/router/commit.rs) | Resent unchanged. An error becomes `OutcomeUnknown` once any try ended without a reply or with `Unavailable` |

## Transaction runner

The [runner](../../crates/torpor-routing/src/transaction/runner.rs) is optimistic at first. After a conflict it
[reserves](../../crates/torpor-routing/src/router/reserve.rs) the keys that were both read and written, and after
another also those that were only read. The router remembers about 1,000 such keys for a minute, and later
transactions reserve them at their first read. A transaction that only reads a key makes the router forget it.

Regions are reserved one after another, and the last one reads the snapshot. After `Busy`, the runner releases the
others and starts at that region. A scanned range cannot be reserved, so its conflicts are retried with backoff.

## Coordinator

The [coordinator](../../crates/torpor-routing/src/gateway/coordinator.rs) of a transaction across regions
runs in the background of a store, so it outlasts its caller. A retry at the same store joins it. It
needs [admission](flow-control.md#admission), and a transaction spans at most 20,000
regions.

It locks all parts in parallel under a new attempt ID. Only this coordinator can ask to commit that
attempt, so it may release the locks freely until it has asked, and afterwards only by the decision.

| Result | Next step |
| --- | --- |
| All locked, decision `Committed` | Reply, resolve every lock, then finalize the decision |
| Decision `Aborted` or `Expired` | Release, and start a new attempt. If an unanswered request did commit, that attempt finds the retry record |
| No decision for 60 s | Reply `Unavailable` and keep the locks. The leaders finish them |
| The anchor region has the retry record | Release, and return its outcome |
| A part is refused | Release, record the outcome at the anchor, and return what is recorded there. The refusal may come from the transaction's own earlier commit |
| A part answers `Busy`: an older transaction uses its keys | Release. The next attempt waits there for a reservation, and then locks all parts. These waits share a limit of 3 s |
| A part answers `Contended` or `Overloaded` | Release, and return that error |
| A part fails otherwise | Release at once, and start a new attempt |

`Resolve` names the route's epoch, and is refused if the range has changed since. So the coordinator learns
of a child that holds a part of the lock, and does not finalize early.

## Feed consumer

[`Feed`](../../crates/torpor-routing/src/feed/mod.rs) keeps one poll in progress at each store that it
needs, and the synchronous [frontier](../../crates/torpor-routing/src/feed/frontier/mod.rs) holds the
state. An idle region follows a group, so a frame costs one update for each group and each region
that changed.

**No gap and no duplicate.**

- A subscription starts at the region's resolved timestamp, and all of its frames are applied in
  order. After any failed poll it is abandoned, since a frame may be lost.
- Only writes above the resolved timestamp are emitted, so two replicas may overlap. A batch that
  starts above it is ignored, and the region is subscribed again.
- A region follows a group only once the group has reached its timestamp, so no value decreases.
- Keys without a route hold the minimum. When [routes change](../../crates/torpor-routing/src/feed/frontier/routes.rs),
  each new region starts at the lowest timestamp of its keys. A merged region filters each part's
  writes by that part's timestamp, and is published once it has reached them all.

**[Failover](../../crates/torpor-routing/src/feed/frontier/failover.rs).** A region stalls when it has not
advanced for 500 ms, or stays more than 1 s behind the other regions or 1.75 s behind the cluster's time. It is then also subscribed at its
other replicas, and the first that advances is kept. The nearest replica stays subscribed, and takes over
when it is within 300 ms. Waiting for the ceiling is not a stall, and neither is a pause of the consumer.
The groups of a store with more than 32,768 subscribed regions wait 25 ms longer for each 32,768, up to 2 s.
While its store's frames are full, a region waits 1.5 s for its turn, or 5 s if it is over 3 s behind.
A region that replaces one more than 1 s behind is subscribed at all of its replicas at once, and so is one whose store the router already suspects.
A region that lags by over 1 s does not [wait for an election](elections.md).

**Routes** are loaded again when a store calls one stale, when a store is down, and when a region has
not advanced for 750 ms (at most 96 regions a second, in turn). One load covers up to 256 ranges, and four run at a time. A load without an answer is
[hedged](../../crates/torpor-routing/src/router/hedge.rs): every 150 ms it is also sent to another placement
member, or to one of twelve stores that relay it. A member whose state is not [current](placement.md) refuses it, and
its routes are accepted only after 1 s. If the directory is 500 ms late with a changed region, the feed takes the route from the stores.
Such a search visits every replica, so a router leaves 1 ms for each node, or 10 µs for each replica of a store, between two.
Each search also carries up to 1,023 keys for which other requests wait.
A store hedges the start and the acknowledgements of a named feed's consumer too, after 400 ms.

A [poll](../../crates/torpor-routing/src/feed/connection.rs) times out after 1 s plus 5 µs for each
subscribed region, or a second later if the store answers pings. The next subscription then goes through a store that answers, until a probe of the
direct path succeeds. A store that fails the probe is not chosen as a proxy by the router.

**[Ordered delivery](../../crates/torpor-routing/src/feed/order.rs)** buffers writes until the minimum
passes them. The ceiling is the minimum plus a window, which doubles while the buffer is small and the minimum passes it quickly, and
shrinks at once to the part that holds 128 MiB. Frames that were already requested can exceed that.

**Sizes.** A worker fills a frame to 2 MiB, and ends at a whole transaction. While the frames of a feed that
is less than 3 s behind are full, and it polls again within 250 ms plus the frame's transfer at 16 MB/s, that limit doubles, up to 16 MiB for all workers together.
[Live feeds](flow-control.md#congestion) have that limit at once, and the busy ones share 32 MiB. The store's
[frame](../../crates/torpor-proto/src/feed.rs) keeps the regions that are furthest behind, up to 32 MiB, and the consumer adds the
others again. A write carries about 4 MiB of old values. The [assembler](../../crates/torpor-routing/src/feed/assembler.rs) reads
the rest at the timestamp before the commit, and polling pauses meanwhile. A node replaces any reply above 60 MiB with `too_large`.

## Costs

`cargo run --release -p torpor-routing --example measure_costs -- requests|ordered|per-region [REGION_COUNT]`
runs against 300 synthetic stores in the same process, without encoding or transport. These are the
ranges of three runs on a 32-core virtual machine that was fully loaded by other work.

| Measurement | Result |
| --- | --- |
| One get or one-region commit, 10,000 regions | 0.5 to 0.8 µs |
| The same, 3,000 hot regions among 2 million | 1.7 to 2.7 µs |
| The same in each of 8 threads that share a router | 3.0 to 4.6 µs |
| Route cache, 2 million regions | 88 MiB |
| Feed of 2 million regions: first resolved timestamp | 3.1 to 5.6 s, 284 MiB |
| The same, idle | 0.002 to 0.003 cores |
| The same, 150,000 transactions/s | 0.15 to 0.41 cores ordered, 0.11 to 0.28 per region |
