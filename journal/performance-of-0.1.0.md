# The performance of version 0.1.0

These figures are of version 0.1.0. The two comparisons are with a later version, which still preceded the
[correctness fixes](cost-of-correctness-fixes.md). [journal/performance-of-0.2.0.md](performance-of-0.2.0.md) has the current figures, and defines
*quiet* and *shared*. All runs here used its [machine A](performance-of-0.2.0.md#versions-and-machines), with default
settings, fsync on, the feed attached and every answer checked. No run had a violation.

## Operations per core

The simple mix: 150 one-key writes to 400 fresh one-key reads, on three stores and 1,000 regions, in a closed loop.
Quiet, one run.

| `scripts/measure-performance.sh etcd` | 1,000 operations/s | Server CPU per operation, µs | Work per core, against etcd |
| --- | --- | --- | --- |
| Torpor, Rust client | 611 | 30.7 | 16 |
| Torpor, unary gRPC | 164 | 123 | 4.0 |
| etcd 3.4.16, tuned | 34 | 490 | 1 |

That etcd release is old, and [copies its write buffer for each read](throughput.md#why-etcd-cost-five-times-more).
A separate measurement on a machine of this size gave 177 to 216 µs for etcd 3.5.30, and 117 to 123 µs for TiKV with
follower reads and no feed. Against those, the Rust client gets 6 to 7 times and about 4 times the work from a core.

With only 4,096 operations in flight (`scripts/measure-performance.sh simple`), an operation costs 36.1, 36.3 and
34.8 µs, at 474,000, 472,000 and 495,000 a second. Read p99 is then 24 to 25 ms, and transaction p99 27 to 29 ms.

## Latency against load

The Remora mix on three stores and 2,000,000 regions, so 2,000,000 replicas per store, from 12 clients with full route
caches. Quiet, one run of `scripts/measure-performance.sh many-regions`, 5 s at each rate.

| Offered operations/s | Served | Read p50, ms | Read p99, ms | Transaction p50, ms | Transaction p99, ms | Lag p99, ms | Server CPU per operation, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 50,196 | 2.4 | 6.1 | 5.1 | 15 | 216 | 271 |
| 100,000 | 99,897 | 3.8 | 9.6 | 7.4 | 22 | 317 | 153 |
| 150,000 | 150,051 | 5.7 | 17 | 11 | 34 | 354 | 116 |
| 200,000 | 199,946 | 9.7 | 31 | 18 | 62 | 379 | 94 |
| 300,000 | 298,661 | 42 | 164 | 61 | 315 | 844 | 69 |
| 550,000 | 349,668 | 103 | 365 | 125 | 553 | 2,605 | 56 |

**One machine does not serve the full mix of 550,000 operations/s.** It saturates at 350,000, and 100,000 meets the
[service level](internals/benchmark.md#capacity).

### Three minutes

`scripts/measure-performance.sh sustained` offers 200,000 operations/s for 180 s, which leaves 13 GB of data and includes
compaction. One quiet run served 99.7% of them at 93 µs each. Read p99 was 145 ms, transaction p99 260 ms and lag p99
696 ms. So compaction and the growing data make the tail several times longer than in the table.

### Light load

One get at a time takes 0.49 ms (p50), and a TCP round trip between two threads of the same machine 0.09 ms. **That misses
two round trips plus 150 µs**, which is 0.33 ms. A get wakes five threads, and passes through HTTP/2 at both ends. No
timer delays it.

### Distance to the roofline

| Workload | [Floor](throughput.md#roofline), µs per operation | Measured at saturation, as a multiple |
| --- | --- | --- |
| Simple mix | 12 | 2.6 |
| Remora mix | 27 | 2.1 |

The [profiles](throughput.md#the-remora-mix-at-two-million-regions) are flat, and consist of cache misses and
context switches. A dependent cache miss costs 355 to 520 ns on this machine, four times what the floors assume. At low
rates, wake-ups and syncs for small batches dominate. The load generator takes another 25 µs per operation.

## Failover

`torpor bench scenario failover` on three stores under the Remora mix. A store is stopped with SIGSTOP for 4 s and then
resumed, or it is killed. The two versions ran alternately on a quiet machine, and each figure in a cell is one run.

| Fault | Replicas per store | Operations/s | Version | Worst lag, ms | Failed requests | Transaction p99, ms | Elections, thousands |
| --- | --- | --- | --- | --- | --- | --- | --- |
| SIGSTOP | 20,000 | 40,000 | Later | 811, 807, 799 | 0 | 508, 346, 451 | 13.3 |
| | | | 0.1.0 | 2,408, 2,589, 4,424 | 51,000 to 150,000 | 2,261, 2,130, 5,669 | 27 to 36 |
| SIGKILL | 20,000 | 40,000 | Later | 334, 350, 311 | 0 | 14, 14, 23 | 6.7 |
| | | | 0.1.0 | 823, 995, 885 | 0 | 416, 516, 586 | 6.7 |

The store leads 6,667 of 20,000 regions, so 13,300 elections are one for its failure and one for its return. The host took
much CPU time from the third run of 0.1.0, and from the second of the later version.

## Region count

30 stores with a feed, measured from outside the processes by `REGIONS=N scripts/measure-region-count.sh PART`, one run
each. The shared machine had load averages of 70 to 200, and about 16 for `sweep`. No idle region sends a message.

The parts `idle` and `freeze`, which stops one store. The cores are those of all nodes, and the traffic includes the consumer's.

| Regions | Idle cores | Idle KB/s | Failover lag, ms | Machine |
| --- | --- | --- | --- | --- |
| 20,000 | 0.79 | 335 | 844 | Shared |
| 200,000 | 0.79 | 347 | 1,106 | Shared |
| 2,000,000 | 0.66 | 340 | 1,491 | Quiet |

![Idle cost and failover lag against region count](region-count.png)

On the shared machine, 2,000,000 regions took 1.06 idle cores, and their failover lag was 4.8 s.

The part `sweep`, on random 40-byte split keys. Three figures in a cell are of the new cluster, after every region has been
written, and after every node has been restarted.

| | 200,000 regions, shared | 2,000,000 regions, quiet |
| --- | --- | --- |
| Create the cluster, s | 1.6 | 9.2 |
| Idle cores | 0.92, 0.76, 1.6 | 0.88, 0.71, 0.65 |
| Idle KB/s | 327, 357, 345 | 344, 353, 362 |
| Store memory per replica, everything included, bytes | 2,394, 2,823, 2,623 | 801, 932, 848 |
| Wake-ups from reading every region | 0 | 0 |
| A killed and restarted store serves after, s | 0.3 | 1.2 |
| Every region serves after a restart of every node, s | 3.1 | 18 |
| An ordered consumer: start in s, cores, peak MB | 0.9, 0.15, 101 | 4.0, 0.10, 394 |
| A per-region consumer: the same | 0.8, 0.18, 107 | 4.7, 0.12, 423 |
| The longest time that any region's value stood still, ms | 216 | 203 |
| `torpor status`, s | 0.02 | 0.02 |
| Finally, without load: the worst lag while a store is stopped, and after it resumes, ms | 810, 313 | 1,422, 384 |

An empty store takes about 30 MB, which dominates the smaller cluster's memory. A restart of every node needs one election
per region, and a consumer's start loads every route.

### Faults

Under the Remora mix at 5,500 operations/s. No request failed, and none of 128 watched idle regions that lost only a
follower woke. The p99 is that of [probes](internals/benchmark.md#failover) to regions that keep their leader, before and during the
fault. The timestamp requests are those of the busiest second.

| Part | Replicas per store | Worst lag, ms | Get p99, ms | Put p99, ms | Timestamp requests | The store serves again after, s | Machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `freeze` | 20,000 | 807 | 1.7, 2.4 | 3.8, 4.3 | +0% | 0.1 | Quiet |
| `zone` | 20,000 | 1,204 | 1.4, 54 | 3.3, 49 | +29% | 0.2 | Quiet |
| `freeze` | 200,000 | 1,491 | 1.6, 35 | 3.5, 30 | +6% | 1.2 | Quiet |
| `isolate` | 20,000 | 967 | 41, 63 | 40, 62 | +3% | 0.5 | Shared |
| `restart` | 20,000 | 1,114 | 25, 42 | 34, 56 | -11% | 1.0 | Shared |
| `flap` | 20,000 | 1,057 | 24, 47 | 35, 49 | -10% | 0.0 | Shared |

**Tens of thousands of elections at once raise the other regions' p99 to 30 to 55 ms,** since requests share the workers'
queues with them. When a zone stops, a leader's reads also wait a round or two if they asked the stopped follower. A store that flaps
causes elections only the first time.

### Store count

The part `store-count`, with 1,000 replicas per store, shared. A store has 14 neighbors and runs 10 rounds a second.

| Stores | Packets/s per store | Check messages/s per store | Worst lag, ms |
| --- | --- | --- | --- |
| 60 | 314 | 140 | 314 |
| 300 | 311 | 149 | 367 |

### Data beyond memory

The part `cold`, shared: three stores with `--memory 256MB` and 2,560 MB of data, and 5,000 uniform reads a second beside
the mix. A store's resident memory peaked at 216 MB, the preload included, and the worst lag was 212 ms.

| | Hot get p99, ms | Cold get p50, ms | Cold get p99, ms |
| --- | --- | --- | --- |
| The files are in the kernel's page cache | 9.6 | 1.9 | 12 |
| They are evicted every 100 ms | 12 | 4.5 | 22 |

## Corners

Operations per second, and p50 in ms. Quiet, one run of 1 s each (`scripts/measure-performance.sh corners`).

| Corner | Rust client | Unary gRPC | Command line | Python, p50 only |
| --- | --- | --- | --- | --- |
| One get at a time | 2,025, 0.49 | 1,877, 0.52 | 81, 12 | 0.68 |
| One put at a time | 805, 1.2 | 813, 1.2 | 75, 13 | 1.9 |
| Gets of one hot key | 195,541, 2.5 | 34,642, 14 | | |
| Puts of one hot key | 86,395, 5.8 | 29,269, 17 | | |
| Transactions in 100 regions | 177, 5.5 | 153, 6.4 | 51, 19 | 7.8 |
| Puts of 1 MiB | 327, 19 | 316, 23 | 44, 23 | 14 |
| Gets of 1 MiB | 1,007, 7.8 | 760, 10 | 56, 18 | 1.6 |
| Gets from many small clients | 47,762, 1.7 | 43,505, 2.0 | | |
| Scans of 200,000 rows | 3.4, 292 | 1.6, 787 | 1.3, 793 | |
| The same in reverse | 2.9, 352 | 1.9, 585 | 1.2, 846 | |
| Scans over 200,000 deleted rows | 8.2, 115 | 8.5, 110 | | |
| Scans of 1,000 rows with 200 versions each | 107, 8.9 | 108, 9.2 | | |

The Python column is from [its own benchmark](../clients/python/README.md), with one call at a time on smaller stores.
The Rust client and gRPC keep eight 1 MiB values in flight. A long scan takes 1.5 µs per row, since it reads, encodes,
transfers and decodes one page after another.

## The cost of flow control

This ran alone on a machine whose host took 10 to 29% of its CPU time, with a later version that had flow control.

On the simple mix, in three alternating runs, a get at 1,000 operations/s took 0.66 to 1.1 ms (p50), against 0.73 to 3.3 ms with
version 0.1.0. At 450,000, an operation cost 28 to 31 µs, against 27 to 44 µs. So no cost shows within that noise.
