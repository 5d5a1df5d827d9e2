# Operations per core

## Problem

The [baseline](baseline.md) spent 800 µs of server CPU per operation at the default rate, and 90 to 160 µs
at saturation on the simple mix. The goal is about 22 µs on the simple mix (eight times etcd), and 40 µs
on the Remora mix.

## Roofline

From the inputs in [dependencies.md](dependencies.md), with every message and sync shared by a large batch:

| Per operation | Work | Floor |
| --- | --- | --- |
| Fresh get | Four small encodings and decodings, three worker visits, one cache lookup: about 12 dependent cache misses | 2 µs |
| One-key write | Raft on three replicas (5.5 µs), three log appends, three engine writes with flush and compaction (10 µs each), one feed event | 38 µs |
| Simple mix | 150 writes to 400 gets | 12 µs |
| Remora mix | 2.1 versions per transaction, 10% across regions, 5% of reads are scans at 15 µs or more | 27 µs |

A dependent cache miss measured 355 to 520 ns on this virtual machine with 4 KiB pages, four times what the
floor assumes. Every profile was flat, and made of such misses and of `finish_task_switch`.

## Attempts

All on the simple mix, three stores, 4,096 operations in flight, 8 s, one run each. The machine was shared
with other builds (load average in brackets), so only large steps mean anything. The quiet figures are in
[docs/performance.md](../docs/performance.md).

| Change | Server µs per operation |
| --- | --- |
| Write buffer, row cache, packed change index and retry records ([state-engine.md](state-engine.md)) | 65 (77), 73 (72), 60 (52) |
| The same with huge pages, by itself | 57 (66) |
| Also: rows enter the cache when written; local stores no longer capped at 1 GB; paced workers | 45 (117), 34 (19) |
| Also: write buffer sorted lazily, exact-size encoding, no copies at apply; with 8,192 in flight | 31 (84) |

- **Rows enter the cache when written.** Half of all gets were going to the blocking pool for a RocksDB seek
  of 25 to 35 µs (36,600 tasks a second for 75,700 reads). Afterwards 1% did. A version may enter only if it
  is surely its key's newest, which one timestamp per cache set decides.
- **Pacing.** A worker that is busy for more than 15% of its time starts a batch at most every 700 µs, and
  sleeps in between without being woken. The trigger is utilization, not rate or queue length: one client in
  a closed loop makes as many batches as a thousand, and must not wait. Its gain was not measured by itself.
- **Lazy sorting** aimed at `WriteBuffer::insert_batch`, 9.9% of the inclusive profile, and exact-size
  encoding at `realloc`, 3.6%. Neither was measured by itself.

## The total against the baseline

Commit 1582a17 against the tag `baseline`, alternately on a machine that ran nothing else, three runs each.

| Server µs per operation (1,000 operations/s) | Baseline | Now |
| --- | --- | --- |
| Simple mix, 4,096 in flight | 88 (219), 87 (220), 90 (210) | 32.6 (546), 29.8 (599), 31.1 (561) |
| The same without huge pages | | 33.7 (546), 32.6 (561), 33.9 (532) |
| Remora mix at 20,000 a second | 455, 451, 463 | 434, 431, 445 |

So the gain is 2.8 times at saturation, and 4% at a low rate, where wake-ups and syncs still dominate. Huge pages give
3 to 9%. Transaction p99 at saturation was 44 to 46 ms and is 38 to 79 ms.

`--find-capacity` reported 14,364 operations/s on 20,000 regions, but a new cluster then served twice that within the
service level. Its first step, on a cold cluster, had failed for a cause that was not recorded, and the search never
looks above a failed step.

## Failures

- **Huge pages through a compiled-in `malloc_conf`** made every command take 50 ms, since jemalloc touched
  huge pages before `main` could turn them off. The corner scenario found it. A store with 2 GiB or more now
  executes itself again with the variable set. `torpor get` went from 41 to 8 ms of CPU.
- **The Remora mix on 10,000 regions is not a throughput test.** It has 30 hot ranges and three of accounts.
  At 100,000 operations/s the hottest account is locked all the time: 104,000 conflicts in 8 s, and a
  transaction p99 of 3.4 s. Optimistic transactions on one row cannot exceed one per read-to-commit time.
- **Two million replicas per store** stalled rounds at the start: a first session, and every change of
  liveness, visited 400,000 replicas per worker in one step. The stores suspected each other, and then spent
  minutes moving leadership back. The first visit was unnecessary, and the second now takes 32,768 per round.

## What remains

Inclusive shares of one store's CPU on the simple mix, before the last row of the table: engine writes 14%,
gRPC threads 14%, Raft and apply 13%, peer reads 7%, the log 6%, peer writes 5%, cache lookups 5%. The Remora
mix costs more than twice the simple one. Its transactions write twice as many versions, and at two million
regions every uniform read and warm write misses the cache on its replica, its route and its row. The next
steps would be to ingest flushed buffers as files instead of passing them through a memtable, to prefetch the
replicas of a batch, and to give each worker its own sockets.

## A stopped store at high load

The [figures](../docs/performance.md#failover) miss 1.5 s on three stores, and were not profiled. In the Remora run on
three stores, transaction p99 per second was 930, 1,139, 21 and 15 ms during the stop, and 721, 1,860, 2,474 and
9,896 ms after the resume, with 180 transactions that ended in a conflict. That fits the simulator's lock convoy on the
hottest accounts, but no trace confirms it. The same scenario with 2,000,000 replicas per store, at 35,000
operations/s, was interrupted after 70 s. A second run finished, with a lag of 13.3 s, 481,000 elections and
1.7 million wake-ups.
