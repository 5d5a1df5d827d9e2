# Deferred resolutions

## Problem

A transfer over three regions cost about 930 µs of server CPU time, against an estimated floor of 70. It has three locks and three
resolutions, and each of the six had its own appends, acceptances and log sync.

## Change

A leader whose proposals are at most 50 ms apart on average holds a committed lock's resolution until it appends anything else. A
request for a locked key ends the wait at once. So does the round, before its barrier, so no resolved timestamp waits. The
coordinator's reply still follows the entry, so it finalizes no earlier than before.

Appending at once and only delaying the messages was not built: every snapshot read of the region would wait for that entry, and a
transfer begins with two such reads.

## Measurement

Transfers alone at 2,500/s over 120 hot regions, three stores with one worker each, one binary with a temporary switch, in
alternating runs of 6 s. All processes shared four cores of a machine that was heavily loaded by other work, so the counts are
more reliable than the times. Slower runs batch more.

| For each transfer | At once | Deferred |
| --- | --- | --- |
| Raft messages | 19.3, 18.1, 14.8 | 12.4, 10.6, 10.0 |
| Server CPU time, µs | 1,160, 1,186, 1,096 | 1,172, 1,016, 1,015 |
| Entries | 6.1 | 6.2 |
| Median resolved lag, ms | 214, 178, 237 | 184, 240, 268 |

Messages fell by 37%, and CPU time by about 7%, which is within the noise. The guess that they dominate the cost was wrong at
this rate. The profile is flat: 37% in the worker, 26% in the threads that run coordinators, 25% in the peer threads and 10% in
the log's. Only `memmove`, with 7%, exceeds 3%.

With the event loop, the same method gave these figures for `workloads/transfers.toml` at 2,500/s, and for the Remora mix at 12,000/s,
on 3,000 regions. The first column also splits each part again for its resolution, as the coordinator did before.

| | Split again | At once | Deferred |
| --- | --- | --- | --- |
| Transfers: thousands of Raft messages | 347, 322, 342 | 359, 320, 349 | 289, 278, 292 |
| Server CPU time, µs | 1,042, 1,029, 1,013 | 1,031, 999, 1,037 | 1,043, 1,006, 1,097 |
| Mix: thousands of Raft messages | | 140, 129, 142 | 116, 118, 123 |
| Server CPU time, µs | | 180, 159, 185 | 168, 173, 184 |

So deferral saves 13 to 16% of the messages, and **neither change has a measurable effect on CPU time** on three stores, where messages
share packets anyway. It is kept for larger clusters, whose links carry few messages in each packet. That gain is not measured. Its
cost is that more reads meet a lock and ask for its decision: 306 instead of 170 in the first pair of runs of the mix.

At saturation on the same cores, a transfer took 706, 747 and 705 µs without deferral, and 714, 728 and 721 µs with it.

## What remains

A transfer still has six entries. The goal of 300 µs is missed. No part of the profile dominates:

| Share of the server's CPU time, by the innermost function | % |
| --- | --- |
| Kernel | 15 |
| `memmove`, of which no caller has 0.5% | 8 |
| RocksDB and the engine | 9 |
| Allocator, and the reference counts of `Bytes` | 11 |
| Tokio and `futures` | 10 |
| Encoding and decoding | 6 |
| Raft | 4 |
| Router and coordinator | 3 |
| Locks and validation | 2 |

One entry for a resolution and the next command was not built. Deferred entries already share their messages and their sync, so it
would save only a part of the Raft and encoding rows.
