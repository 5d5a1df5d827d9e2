# Batches between workers, and gets without allocations

## Problem

A cached get cost 10 to 13 µs of CPU time on all nodes in the Remora mix. A prototype with arrays and fixed headers needed 0.5, and
the budget was 2.5. No function had more than 4% of the samples except `memmove` and the kernel. A get was decoded into
allocations, moved through three lists, entered a token table and three hash maps, and caused two messages that were each an
action and an inbox item.

**The budget was missed: gets alone fell from 8.4–8.9 to 7.3–8.5 µs on 32 cores, and from 8.1–8.7 to 4.6–5.5 on four.** The allocations are gone, but they were not
the larger part of the cost there.

## Design

| Part | Now | Options that lost |
| --- | --- | --- |
| Messages between workers | Each is encoded at once into one buffer for its store. The batch is one inbox item, decoded 32 messages at a time. Before version 7 the same bytes travel without the header | Separate packed lists for ReadIndex, with their own handlers: the gate and the deferral of messages would exist twice, and all encoding and decoding now has 6% of the samples. Sharing the read buffer: one batch would keep all of it alive |
| A client's gets | They stay in their wire format, in one allocation for each message and worker. A get's token is the list's token and its offset | A new wire format: borrowed types with the same encoding need no change in any client. A connection to each worker: seven times the packets under load, and [shared loops](active-loops.md) remove the hand-off at a light load |
| Pending reads | A slab. An ID is the slot and the number of its uses. A get's key is inline | One serial number for all slots: 44 bits last 200 days at a million reads a second |
| Admission | All gets of a worker share one permit. One that misses the row cache splits its part off | |
| Gets of one key | A table of 512 recent IDs, and a linked list of tokens | |
| Replies | Encoded under the row cache's lock, 32 keys at a time, and copied to the connection's buffer | |

Every get takes this path in the store, also one from gRPC. A lock on its key, a miss in the row cache, a row above 2 KiB or a
refusal converts it to the general form. `crates/torpor-server/tests/allocations.rs` counts **112 allocations for 1,000 gets** of absent keys
in a whole cluster, the client's included.

## Measurements

Three stores with 2,000,000 regions and the load generator on 32 otherwise idle cores, in alternating runs of 3 or 4 s. Hot ranges had
100 rows. The base is 50f406e6. The lists were switched off in the running cluster. Each cell has the server's µs per operation.

| Load | Base | Batches and slab | Also lists |
| --- | --- | --- | --- |
| Hot gets only, closed loop, 1.8 to 2.0 million/s | 8.8, 8.9, 8.4 | 8.6, 8.9 | 7.3, 8.5 |
| The mix at 100,000/s | 197, 196, 199 | | 183, 193 |
| The mix, closed loop | 85, 75, 75 | | 82, 85, 79 |

The host withheld the cores during a third run of the first two rows. **The last row shows no gain, and may show a loss.** It is not a fair
pair, since the new build had first run seven other phases on the same data, and the base two.

The load generator limited the first row. The 21 loops were two thirds busy, and they still polled their sockets when idle, which can double
a loop's CPU time. That polling has since been removed, and the row was not measured again.

On four cores of a shared, busy machine, with two workers a store and 200,000 regions, nothing polls. These are incremental builds, except 0.4.0:

| Load | 0.4.0 | Batches | Also the slab, the lists and the row cache's rings |
| --- | --- | --- | --- |
| Hot gets only | 10.0, 9.5 | 9.3, 9.2 | |
| The same, one later pair | | 9.0 | 6.2 |
| The same, only 300,000 written rows, with shared loops and the round's other changes | 8.7, 8.1, 8.5 | | 5.5, 4.6, 5.4 |
| The mix, closed loop | 68, 52 | 79, 83 | |
| The same, later, at a steadier load of the machine | 65, 62, 57 | 64, 63, 57 | 63, 65, 63 |

So the mix shows no effect that these runs can resolve. Beside the third row, one run of the prototype with a ReadIndex for each read took 0.44 µs.
In that row, about 0.6 µs went to the threads that serve cache misses, so some gets were not cached.

## What stands in the way

These are the shares of the samples in that run of 6.2 µs:

| Share, % | Part | The prototype |
| --- | --- | --- |
| 35 | The kernel, Tokio and HTTP/2, at 0.06 segments a get | Also had few segments, but one loop without a runtime, and no hand-off between threads |
| 14 | The row cache, and RocksDB for the keys that were read for the first time | One bucket and one row |
| 15 | The read protocol and the worker's dispatch | One probe for each link |
| 7 | Prefetching replicas, at both ends. A read touches 256 bytes, the range's two keys and the links | 64 bytes, at one end |
| 6 | Encoding and decoding. A get is decoded twice | Fixed headers |
| 23 | The server's queues, copies, the allocator, rounds | |

So the get's own steps are under half of the cost. The rest follows the number of iterations, and a loop iterates as often as it can.

Unary gRPC was profiled, and not changed. The simple mix took 122 µs a call on those four cores: 22% in the kernel, 14% in RocksDB, 11% in the
store, 8% in HTTP/2, 6% in Tokio and 4% in the router. No function of Torpor had over 1%.

## Wrong guesses and findings

- **That batches would gain by themselves.** They gained about 0.5 µs a get.
- **That hash maps and allocations were most of the cost.** They were about a third on four cores, and less on 32.
- Grouping messages by store changes the simulator's random delays, and two scripts then failed. One assumed an order of two events, and failed for 13 of
  30 other seeds without batches; it now waits for both. The other is
  [a bug](bugs/busy-region-never-merges-between-distant-zones.md#a-store-fails-during-the-merge): the leader of a frozen source failed, and the lag reached 3.0 to 3.2 s at a round trip of 150 ms. That
  happened with 1 of 20 seeds in the old order, and 3 of 20 in the new one. Scripts at first used batches of one message, which hid it. They now use the default size, and random scenarios draw 1, 3 or 256.
