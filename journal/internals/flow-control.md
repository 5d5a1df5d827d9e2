# Flow control

A store that is offered more than it can serve keeps serving at its capacity, makes the rest wait in its clients, and
keeps the feed fresh. No setting controls this. The rules are in [`torpor-flow`](../../crates/torpor-flow), which has no
I/O, so the simulator runs them too.

## Credit

A store [states](../../crates/torpor-flow/src/credit/issuer.rs) its queue delay and a credit in every reply to a Rust client, whose
[connection](../../crates/torpor-flow/src/credit/call_queue/mod.rs) holds back the rest. [Credit](../credit.md) has the reasons.

| Situation | What happens |
| --- | --- |
| Always | A connection has at most the cost of 16,384 gets (40 MB) unanswered, for each of reads, writes, transactions that read, and bulk work |
| Messages wait over 10 ms in the store's sockets | The next message leaves when the previous one has had a reply. Waiting gets of one key merge |
| They wait 200 to 800 ms, or requests wait 200 ms at the workers | The credit falls until that delay is met |
| They wait over 5 ms, and clients of both priorities are active | The credit of those of low priority falls |
| The store reports over 40 ms | The client waits longer before it takes the store for silent, and uses no proxy for it |
| A store refuses a request | The router [infers a credit](../../crates/torpor-flow/src/throttle.rs) for that client, class and store. This also covers gateways and coordinators |
| A request waits | It gets `overloaded` shortly before its deadline, or after 200 ms and two queue delays in a [lasting overload](../../crates/torpor-flow/src/backlog.rs) |

## Admission

A request has a [cost](../../crates/torpor-flow/src/cost.rs): 20, plus 5 for each key, 1 for each 100 bytes, and 80 for each
region of a transaction across regions. A request above 1,000 is *bulk* work. A read also costs the moving average of its
client's responses: 1 for each 400 bytes, and 1 for each 4 deleted keys that a scan passes.

Each worker has one [window](../../crates/torpor-flow/src/window.rs) for each class below, which bounds the cost in
progress to that of 1,024 gets. A store's coordinators have two more windows. Work starts only when earlier work ends, so
a window follows the slowest step on the path of the fastest majority.

| Class | Requests | Longest wait | Also closed while |
| --- | --- | --- | --- |
| Read | Gets | 500 ms | |
| Bulk read | Scans, large gets, checksums | 1.5 s | |
| Write | Commits, reservations | 500 ms | The engine's write buffer is nearly full. From two thirds on they are *throttled*, to the cost of about 2,000 small writes a second |
| Lock | Parts of an admitted transaction | 500 ms | The same |
| Bulk write (twice the window) | Large commits and parts | 1.5 s | This store or a neighbor is [congested](#congestion) |

- A worker whose batches of over 20 ms take half of a round [shrinks its windows](../../crates/torpor-flow/src/window_scale.rs), down to a
  sixteenth. The time for refusals does not count. While it also has 1,024 elections to hold, they shrink to a sixty-fourth at once.
- Waiting clients share a window evenly, by cost, and one of low priority gets an eighth of a share. A client whose queue would take half the limit to drain gets its
  next requests refused at once. A short scan waits only 500 ms.
- Requests of 100 KB, and those of a Rust client with 512 unanswered, reach the windows through a separate queue.
- A request that waits for a key or a leader leaves its window. Resolutions and releases need no admission. A lock that its abort has overtaken is refused.
- Validations that read much stored data, or fail on a large value, get [a fifth of a worker's time](../../crates/torpor-store/src/txn/validation_budget.rs).
  Beyond it, their transactions get `overloaded`, for at most 2 s after the last costly one. A validation reads each key once.
  The budgets of all workers return at common times, so that a transaction across regions finds them available together.
- A read whose caller has left is dropped before a read thread runs it.
- Up to 32 gets of one key in one batch share a read index and a lookup.

## Congestion

A window does not follow the third replica or the feeds. So each store reports its congestion in its checks, and its neighbors
react as it does itself.

| A store is congested while | Besides bulk writes, which wait |
| --- | --- |
| It has 12 MiB queued, 1 MiB of its log has waited 200 ms for a sync while half of its neighbors' disks are saturated, a batch leaves a message that is 50 ms old, or its flush is behind | Writes above 7 KB or a dozen keys are throttled |
| It delays its live feeds: a poll has waited 100 ms for the engine, or a feed thread is 60% busy, mostly with their full frames | All writes get a [rate limit](../../crates/torpor-flow/src/rate_limit.rs). It starts at a quarter of their rate, halves in each further such round, and then grows again |

At a store with twelve live feeds and at its neighbors, writes also *start slowly*: above about 5,000 small ones a second for
each worker, their rate can double at once, and then grows by 5% in each round. A shard counts as its share of a feed.

A feed becomes *live* when its consumer has had every change and waits for more. It stays live, however far behind it falls,
until the consumer pauses for four rounds (300 to 400 ms). Congested rounds do not count toward a pause, nor does up to 1 s of a busy
feed thread. So a consumer that is slow, hangs or replays history is not live. A shorter pause enlarges the next frames, and is
added to the 100 ms. `torpor_feed_congested_rounds_total` counts the congested rounds.

A worker keeps the writes that a feed still needs, for 3 s, or 10 s if it is live: their regions stay in memory but send nothing, and they can take the size of one
queue beyond its budget for recent writes. Consumers of whole writes [share their old values](../../crates/torpor-store/src/feed/old_values.rs),
in up to a quarter of that budget.

## Retries

| Situation | What happens |
| --- | --- |
| A region is changing its leader | The store [keeps the request](../../crates/torpor-store/src/worker/leader_wait.rs) for up to 1 s |
| A reply is late | The client pings the store, and sends the request again only after silence, or after 5 s |
| A read times out at [saturated](elections.md#saturated-stores) stores, and its worker has refused a request within 1 s | It gets `overloaded` instead of `unavailable`. Before that, a leader repeats its request to the followers at doubling intervals |
| Every replica is unavailable, and the [budget](../../crates/torpor-flow/src/retry_budget.rs) of 20 retries a second and one for ten successes is spent | A write backs off for up to 128 ms, and a read for up to 1 s |

## Plain gRPC

Each connection counts as one client. These rules are in [the server](../../crates/torpor-server/src/grpc), outside the simulator.

| Situation | What happens |
| --- | --- |
| A client thread has 256 runnable tasks | Busy connections are read in turn, 4 KiB each. Further calls stay in their sockets |
| A `Batch` stream has 512 operations in progress, or its connection has no memory | The stream is not read, and the connection's other calls continue. An operation stops counting after 1 s |
| Large commits | 12 MiB for each client thread are in progress, up to 48 MiB. Others wait for 1.5 s |
| 1,024 calls of a connection wait for a reservation | Further ones get `overloaded`, so they leave 256 streams to the other calls, such as the holder's commit |

## Memory

Plain gRPC calls and the Rust clients' unsent replies share [one budget](../../crates/torpor-flow/src/memory/mod.rs): an eighth of
`--memory`, and at least 80 MiB. A connection has separate shares for its unary calls, its acknowledgements and its `Batch`
operations. Each may hold as much as is still free, and always 128 KiB. Beyond that, a request or a read's
response gets `overloaded`, and a `Batch` stream waits. For one stream, the others of its connection count only half. A request counts at its decoded size, and a response with every
repetition of a row.

Streams have the further limits below. All of them are leaves of [one hierarchy](../../crates/torpor-server/src/memory.rs), whose total is what the
caches leave of `--memory`, and at least 156 MiB.

| Memory | Limit | Beyond it |
| --- | --- | --- |
| Events that `Feed` calls have not sent | A quarter of `--memory`, and at least 80 MiB | Initial scans, and feeds that are over 3 s behind, read 32 KiB at a time. Their reads shrink from a third of it on. A [frame above its reservation](../../crates/torpor-server/src/api/frame_memory.rs) is dropped, and its call waits for room or a permit, for up to 60 s |
| Snapshots and changes that `Watch` calls have not sent | The same budget, and a reserve of 16 MiB for changes | A snapshot's pages shrink, and then wait. A call whose changes are a second late gets `overloaded` |
| Large values while they are sent | Two fifths of that | A call whose client is slow drops them after 50 ms, and reads them again |
| The order buffers of `Feed` calls that are over 1 s behind | Half of the first budget | They read a shorter interval at a time |
| The key ranges of `Feed` calls, and watches | As much as that budget | A `Feed` call that needs over 128 KiB gets `overloaded` after 500 ms, and so does a watch once its connection holds that much |
| `Batch` and `Watch` messages whose operations have not all started | Half of that budget, and at least 80 MiB | The stream waits, for up to 60 s if other connections hold the memory |
| Incomplete messages of `Direct` and reflection streams | The same | The stream waits for up to 10 s |
| Calls that stay open, at 16 KiB each, apart from `Feed` calls | As much as that budget | A connection's ninth gets `overloaded` |
| Unread bytes of `Batch` and `Watch` streams | Half of that budget | The windows of the connection's streams shrink |

A `Feed` call keeps only [placeholders](../../crates/torpor-routing/src/feed/placeholders.rs) for large old values, and for the values of a row or
transaction that exceeds its reads. It reads them as it sends them, so a response of 63 MiB takes a few MiB. While that
budget is scarce, a call that takes no chunk for 400 ms also [releases](../../crates/torpor-server/src/api/unsent_txns.rs) the rest of its large transactions, and
the frames that have arrived since. It reads them again when its client reads on.

A client that stops reading holds [only this memory](../../crates/torpor-server/src/grpc/response.rs). After 10 s, its call ends with
`unavailable` if it holds more than 128 KiB, and three quarters of its budget are in use or another client lacks that memory. For
a `Batch` stream, the unanswered writes may have committed. A connection that transfers nothing at all is then closed within 20 s.

## Packets

On a small machine a packet costs more CPU time than the request in it. So do a log sync and a thread's wake-up. A busy node
therefore [spaces out](../event-loop.md) those that are frequent.

| Spaced | By up to | While the machine's CPU use exceeds | And their rate for each core exceeds |
| --- | --- | --- | --- |
| A worker's batches | 2 ms | 40% | 250/s |
| Log syncs | 6 ms | 40% | 60/s |
| The packets of a link between nodes | 8 ms | 40% | 450/s |
| The packets of a Rust client, which learns the interval from the replies | 100 ms | 65% | 900/s |

A quieter connection never waits, and neither does a store whose requests come one at a time. A client does not delay feed
polls, or requests that hold or need a contended key.

## What does not wait for client work

- Checks and timestamps have their own connection between two nodes.
- Feed polls and `Feed` calls have their own threads. The Rust client polls on a separate connection. Give a `Feed` call its
  own channel too, since a connection runs on the threads of its latest call.
- The engine reads of live feeds and of replays have separate threads.
- A worker's batch takes a bounded part of its request and message queues, and all of its rounds and feed polls.
- A neighbor's round counts for liveness when it arrives, before the workers have examined it.
- A feed keeps its subscription at a slow store that answers pings. A store keeps up to 10 s of recent writes in
  memory, so a late consumer rarely reads the engine.

Flushes and compactions run at a lower priority (nice 5) than the workers.

## A store's return

- An awake leader keeps the entries that an absent follower misses, in up to a thirty-second of `--memory`. So the
  busiest regions need no snapshot after a short outage.
- It sends them over 8 s, unless a commit waits for that follower.
- Other regions that were written meanwhile are brought up to date at 1,000 a second for each worker of the returning
  store, however many neighbors it has. Up to 256 small snapshots are in progress.
- Idle regions [do not wake](elections.md#hibernated-regions). Leaderships [return](../../docs/configuration.md) later, and only to a
  replica that is current.
