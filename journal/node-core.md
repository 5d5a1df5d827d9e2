# One node core for the server and the simulator

## Problem

The layer between sockets and protocol logic existed twice, and the copies had diverged. The simulator had three worker
queues instead of four, never dropped a message, sent every region request through the gateway, and had no pacing. So no seed
tested the server's handling of an overload, and new batching logic would have been written twice or never simulated.

## Proving that a move changes nothing

The digest hashed only the time and node of each event. It now includes every packet, the records of every log batch, the
clients' results and the coverage counters. It is computed only on request, since it encodes every message.

| Change | Seeds of 0..100 with another digest |
| --- | --- |
| Control inputs before messages in a batch, as a test of the comparison | 99 |
| `WorkerQueue` and `QueueLimits` | 0 |
| `route_message` and `route_request` | 0 |
| `CheckpointProgress` and `CheckpointPhase` | 0 |
| `FlushPolicy`, `WorkerPacer` and `SendInterval` | 0 |

No checker failed with the swapped queues, so passing seeds alone would have proven little. The last row proves nothing about
pacing, and the third nothing about `route_request`, because the simulator did not call them yet. Unit tests and the end-to-end tests cover
the server's side. Its pacers now compute in microseconds instead of nanoseconds.

The types share no state, because one `Node` object would need a node-wide lock in the server. `FlushPolicy` has not absorbed
the two pacers, and a busy worker still sleeps twice per batch: merging them changes latencies, and needs benchmarks. The engine
interface moved to `torpor-engine`, so that `torpor-rocksdb` no longer depends on the store.

## The server's limits in the simulator

Seeds 1000..2500 passed before and after the change, in 470 and 468 s on three cores. That run had queues of a fixed 16 MiB.

| Branch | Hits | Seeds of 1,500 |
| --- | --- | --- |
| A request joins the bulk queue | 951,755 | 181 |
| A full queue refuses a request | 86,423 | 135 |
| A full queue drops a message | 16 | 8 |
| A worker sleeps after a batch | 885,448 | 183 |
| A log batch is deferred | 32,927 | 152 |
| A link defers a write | 211,164 | 161 |

Drops are rare, so a script forces them. We expected the limits to expose bugs, and these seeds found none.

The fixed size, the least that a server uses, was a mistake. One script raises `max_queued_cost` 16-fold to lock 259 MiB at
once, and its setup timed out. A server derives that cost from its queue size, so the combination cannot occur. The simulator now
derives the size from the cost. With that, seeds 2500..7000 passed at commit f81ab59f. At the earlier rate of 11 failures in 29,000,
about two of all 6,000 would have failed, so these runs show no change in that rate.

The simulator computes the utilization for `FlushPolicy` from the CPU time that it charges, with one core per worker.

## Group commit and frame admission

The simulator took the witness's snapshot at another point than the server, deleted segments before the batch's write, and skipped
`Witness::admit` for witness messages. Sharing the code changes its crash points, so equal digests could prove only the first
step: moving `GroupCommit` and `PeerAdmission` out of the server left those of seeds 0..40 equal. The simulator then adopted both in a
commit of its own, and every script and 200 new seeds passed.

[The event loop](event-loop.md) has since replaced the pacers above.

## What still differs

| Behavior | Server | Simulator |
| --- | --- | --- |
| Client replies and coordinator calls wait for the tick | Yes | No |
| One connection for each worker | Yes | One for all, which faults reorder |
| The gateway's two memory budgets | Yes | No |
| Fencing of removed nodes | Yes | The same code, but no scenario recovers the placement service, so it fences nobody |
