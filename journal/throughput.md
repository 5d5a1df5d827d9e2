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
[performance-of-0.1.0.md](performance-of-0.1.0.md).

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

## The Remora mix at two million regions

The mix saturated at 260,000 operations/s and 100 µs each. A profile of one store, on the shared machine at 52,000
operations/s, in inclusive shares of its CPU:

| Share | Work |
| --- | --- |
| 22% | gRPC threads: socket writes and wake-ups, the coordinator, feed frames, reads that miss the cache |
| 13% | Check rounds: claims, the visit of each awake replica, freeing old writes, feed frames |
| 12% | Raft and apply |
| 9% | Engine writes: write buffer and row cache |
| 7% | Flushes, half of it first touches of huge pages |
| 6%, 3% | Peer threads; the log thread |
| 4% | Gets in the workers |
| 1% | Waking replicas |

**Wrong guess:** that waking and hibernating warm regions dominates. It is under 2%. No function had more than 4% by
itself, and the leaves were cache misses, page faults and context switches. The load generator mattered as much as the
stores: it had 24 clients with 72 connections and a cold route cache each, so a gRPC message carried about 7 requests
even under overload.

### Attempts

| Change | Result |
| --- | --- |
| One client per load thread, and routes loaded before the measurement | The unchanged stores went from 260,000 to 345,000 operations/s, and from 100 to 71 µs. **This is a change of the benchmark, and the largest gain** |
| Coalescing on `Direct` streams | Request messages per store fell from 17,400 to 9,100 a second at 100,000 operations/s, and from 19,600 to 7,900 at 200,000. The gRPC threads went from 4.6 to 4.0 cores. Read p50 rose from 3.3 to 4.0 ms, so the interval was cut from 500 to 350 µs |
| [Prefetching](../crates/torpor-store/src/worker/prefetch.rs) the replicas, partitions and cached rows of a batch; freeing old writes between rounds; sorting only the buffered versions that a read needs | Together, the workers went from 8.1 to 7.3 cores at 200,000 operations/s |
| Freed pages kept resident, in 4 arenas | 78.6 to 71.1 µs at 200,000, and the worst lag from 395 to 315 ms. Kept, with a decay of two minutes and 8 arenas |
| Reads of an idle worker run on the delivering thread | Three of a get's eight thread wake-ups are gone. See the [light-load figures](performance-of-0.1.0.md#light-load) |
| No huge pages | 79.7 against 78.6 µs, and read p99 of 82 against 42 ms. Not kept |
| Thin LTO with 4 code generation units | 79.2 against 78.6 µs. Not kept |
| 8 workers instead of 5 | 85.1 against 78.6 µs, and read p99 of 70 against 42 ms. Not kept |
| Table files written back every MiB | Not measured by itself |

Each figure is one run on a machine that ran nothing else. Its host took 0.2 cores from the first run, which had the
unchanged stores, and 2 to 4 from the others. So differences under 10%, and most latencies, are within the noise.

### The total

Against the commit before these changes, with the new load generator on both sides, alternately on a quiet machine. The
later commit also has other work of the same hours.

| | Before | After |
| --- | --- | --- |
| Remora mix at 100,000: read and transaction p99, ms (one run) | 14, 27 | 9.6, 22 |
| At 200,000 | 97, 190 | 31, 62 |
| At 550,000: served, µs each, read p99 and lag p99 in ms | 344,000, 72, 3,293, 1,311 | 350,000, 56, 365, 2,605 |
| Simple mix, µs (three runs) | 32.2, 30.1, 32.8 | **38.0, 38.4, 39.7** |
| Simple mix, transaction p99, ms | 61, 72, 53 | 23, 26, 26 |
| One get, ms | 0.49 | 0.49 |
| Scan of 200,000 rows by Rust and by gRPC, ms | 405, 391 | 292, **787** |
| Puts of 1 MiB per second, Rust | 455 | **327** |

The bold figures are regressions. Up to 200,000 operations/s the Remora mix costs the same CPU time as before, so the
gain there is in the tail. Running reads on the delivering thread did not show in the latency of one get. Comparing the
changes one by one on the shared machine failed: the cost followed the machine's load, from 100 to 162 µs.

On the shared machine the simple mix cost 48 and 46 µs with coalescing and prefetching, and 66 to 69 µs at a later commit,
with either allocator setting (load average about 68). The unverified suspect is that large transactions now bypass the row
cache: the preload then leaves it cold, and this measurement has no warm-up.

**A regression on the way.** With partial sorting, an export searched a partition's unsorted versions again for each
version that it read. A profile of a starved cluster showed it, and an export now sorts whole partitions.

**Rejected by a count of misses, not built:** a row cache as a ring with a hash index. A write would cost one miss
instead of four, but overwritten rows would occupy the ring, and the additional misses of gets would cancel the gain.

## Why etcd cost five times more

With default settings, etcd 3.4.16 took 941 µs per operation on the shared machine, and 58% of its profile was Go's
garbage collector. Each read copies the writes since the last backend commit (`txReadBuffer.unsafeCopy`, another 17%),
and by default that commit comes every 100 ms or 10,000 writes. `--backend-batch-limit 100` with 1,024 requests in
flight gave 389 µs. `GOGC=800` then doubled the throughput at the same cost, a third of which was first touches of the
growing heap, so the comparison now has a warm-up. Neither Debian nor conda-forge offered a release newer than 3.4.

## What remains

The goal of 40 µs needs about half of every row of the profile to go. The next steps would be to batch the
coordinator's calls, which cost a socket write each; to give each worker its own sockets, which removes the peer and gRPC
threads from the path; and to split a round into slices, since its length sets the p99 of reads.

## A stopped store at high load

The [figures](performance-of-0.2.0.md#failover) miss 1.5 s on three stores, and were not profiled. In the Remora run on
three stores, transaction p99 per second was 930, 1,139, 21 and 15 ms during the stop, and 721, 1,860, 2,474 and
9,896 ms after the resume, with 180 transactions that ended in a conflict. That fits the simulator's lock convoy on the
hottest accounts, but no trace confirms it. The same scenario with 2,000,000 replicas per store, at 35,000
operations/s, was interrupted after 70 s. A second run finished, with a lag of 13.3 s, 481,000 elections and
1.7 million wake-ups.
