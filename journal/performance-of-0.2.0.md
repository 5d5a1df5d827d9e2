# The performance of version 0.2.0

One machine ran every node and the load generator, with default settings, fsync on, the feed attached and
[every answer checked](internals/benchmark.md#what-is-checked). No run had a violation. Most runs last seconds and include little compaction.

**The full load of Remora, 300 machines with this version, and 40 TB have not been shown.**

[Splits, repairs and restarts](#changes-under-load), [feeds](#feeds), [bulk data](#bulk-data),
[TLS](#tls) and [runs on separate machines](large-clusters.md) have their own sections.

## Versions and machines

| Sections | Version | Machine |
| --- | --- | --- |
| [Operations per core](#operations-per-core), [latency](#latency-against-load), the first table of [failover](#failover) | ef7d62e, with the correctness fixes | B, quiet |
| [Corners](#corners), and one row of operations per core | fe358fe, with a few more | C, quiet |
| [Heavier failovers](#heavier-loads-and-larger-clusters), [contended keys](#contended-keys), [overload](#overload) | **Before the correctness fixes** | A |

All are 32-core AMD EPYC virtual machines with a virtual disk. Their speeds differ, so do not compare figures across them.
[The journal](cost-of-correctness-fixes.md) compares the versions in alternating runs, and lists every run.
*Quiet* means that the machine ran nothing else. *Shared* means single runs beside builds and tests, which inflates every time.

## Operations per core

The simple mix: 150 one-key writes to 400 fresh one-key reads, on three stores and 1,000 regions, in a closed loop.
The ranges of three runs, in which no request failed.

| Interface | Machine | In flight | 1,000 operations/s | Server CPU per operation, µs | Read p99, ms | Transaction p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Rust client | B | 4,096 | 518-565 | 31-35 | 12-13 | 19-21 |
| Rust client | C | 4,096 | 361-483 | 38-41 | 14-19 | 30-56 |
| Unary gRPC | B | 256 | 53-55 | 236-253 | 7.7-7.8 | 17 |

The Rust client's rows are `scripts/measure-performance.sh simple`, and the last is
`torpor bench --workload simple --driver unary --closed-loop 256 --threads 6 --duration 5s`. Neither is a search for the highest rate.
Whether the machine or the later commit made the second row slower is [not known](cost-of-correctness-fixes.md#the-simple-mix-again).

`scripts/measure-performance.sh etcd` compares both interfaces with etcd. Its figures are
[of version 0.1.0](performance-of-0.1.0.md#operations-per-core).

## Latency against load

The Remora mix on three stores and 2,000,000 regions, so 2,000,000 replicas per store, from 12 clients with full route
caches. The medians of three runs of `scripts/measure-performance.sh many-regions`, 5 s at each rate.
`scripts/plot-performance.py` draws the plot from the table.

| Offered operations/s | Served | Read p50, ms | Read p99, ms | Transaction p50, ms | Transaction p99, ms | Lag p99, ms | Server CPU per operation, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 50,204 | 3.6 | 8.7 | 8.6 | 24 | 216 | 244 |
| 100,000 | 99,898 | 4.4 | 11 | 9.7 | 27 | 251 | 147 |
| 150,000 | 150,043 | 5.9 | 16 | 13 | 37 | 241 | 112 |
| 200,000 | 200,039 | 8.9 | 34 | 18 | 65 | 281 | 85 |
| 300,000 | 297,376 | 48 | 358 | 77 | 522 | 762 | 65 |
| 550,000 | 348,998 | 226 | 803 | 375 | 1,417 | 1,012 | 57 |

![Latency against load](latency-load.png)

**One machine does not serve the full mix of 550,000 operations/s.** The three runs saturated at 308,000 to 385,000. No request failed up to
200,000, and some did in every run at 300,000.

`scripts/measure-performance.sh sustained` runs for three minutes, and includes compaction.
[With version 0.1.0](performance-of-0.1.0.md#three-minutes), that made the tail several times longer.

### Light load

One get at a time takes 0.32 to 0.36 ms (p50), and one put 1.2 to 1.4 ms. These are three runs of
`torpor bench --workload FILE --closed-loop 1 --threads 1 --duration 2s` on three stores and 1,000 regions, where `FILE` is
`workloads/simple.toml` with the weight of the transactions or of the reads set to 0.

## Failover

`torpor bench scenario failover --stores 3 --regions 20000 --rate 40000`, under the Remora mix. A store with 20,000 replicas is stopped
with SIGSTOP for 4 s and then resumed, or it is killed. Each figure in a cell is one run.

| Options | Worst lag, ms | Failed requests | Transaction p50, ms | Transaction p99, ms | Elections, thousands |
| --- | --- | --- | --- | --- | --- |
| `--fault pause` | 680, 549, 696 | 496, 0, 0 | 6.1, 6.5, 6.3 | 279, 206, 115 | 13.3 |
| `--fault pause --threads 2` | 455, 465, 549 | 0 | 5.8, 6.9, 6.3 | 122, 182, 245 | 13.3 |
| `--fault kill` | 311, 313, 410 | 0 | 6.3, 6.7, 6.2 | 64, 66, 60 | 6.7 |

The 496 requests were `not_sent`: one load thread is at its limit at this rate. The store leads a third of the regions, so 13,300
elections are one for its failure and one for its return.

### Heavier loads and larger clusters

Three quiet runs each with SIGSTOP, before the correctness fixes:

| Stores | Replicas per store | Operations/s | Stopped | Worst lag, s | Served |
| --- | --- | --- | --- | --- | --- |
| 3 | 20,000 | 200,000 | A store | 1.15, 1.78, 1.20 | 99.4% |
| 6 | 20,000 | 140,000 | A store | 1.59, 1.75, 1.56 | 97.3% |
| 30 | 20,000 | 40,000 | A store | 0.49, 0.49, 0.49 | 99.7%, all, 82% |
| 30 | 20,000 | 40,000 | A zone | 0.89, 0.95, 0.99 | 99.7%, all, all |
| 3 | 2,000,000 | 35,000 | A store outside the consumer's zone | 1.93, 1.99, 1.98 | All |
| 3 | 2,000,000 | 35,000 | The store that serves the consumer | **3.46, 3.42, 3.75** | All |

**Near capacity, a failover misses the goals of 0.7 s and no failed request.** The 30 stores share one disk, and their
transaction p99 was 2 to 11 s. **The last row breaks the bound of 3 s:** beside 667,000 elections, the consumer's one thread
moves all 2,000,000 regions to the other stores. [The journal](election-views.md#two-million-replicas) has the profile.

[The rehearsal](large-clusters.md#the-rehearsal) measures more kinds of fault, on separate machines.

## Region count

`REGIONS=N scripts/measure-region-count.sh PART` measures idle cost, memory, faults and restarts on 30 stores, from outside the processes.
Its figures, for up to 2,000,000 regions, are [of version 0.1.0](performance-of-0.1.0.md#region-count).

## Corners

Operations per second, and p50 in ms. The medians of three runs of `scripts/measure-performance.sh corners`, 1 s for each cell.

| Corner | Rust client | Unary gRPC | Command line |
| --- | --- | --- | --- |
| One get at a time | 1,822, 0.54 | 1,567, 0.62 | 73.9, 13.3 |
| One put at a time | 632, 1.54 | 657, 1.48 | 64.9, 15.1 |
| Gets of one hot key | 215,080, 2.28 | 31,930, 15.5 | |
| Puts of one hot key | 74,455, 6.71 | 27,323, 18.1 | |
| Contended transfers | 403, 63.6 | 445, 44.8 | |
| Transactions in 100 regions | 144, 6.82 | 147, 6.74 | 44.7, 21.7 |
| Puts of 1 MiB | 306, 20 | 302, 20.5 | 40, 25 |
| Gets of 1 MiB | 727, 10.7 | 713, 11.2 | 50.2, 20 |
| Gets from many small clients | 51,322, 1.75 | 42,139, 2.05 | |
| Scans of 200,000 rows | 2.6, 340 | 2.7, 368 | 1.3, 877 |
| The same in reverse | 2.4, 413 | 2.2, 453 | 1.1, 979 |
| Scans over 200,000 deleted rows | 9.1, 104 | 9, 103 | |
| Scans of 1,000 rows with 200 versions each | 104, 8.75 | 83.7, 11.4 | |

The Rust client and gRPC keep eight 1 MiB values in flight. Python has [its own benchmark](../clients/python/README.md#performance).

## Contended keys

Quiet, the ranges of three runs of `torpor bench scenario contention --regions 1000 --duration 3s`, and of the
[Python benchmark](../clients/python/README.md#performance) with `--counter-only`. The gRPC caller reserves only after a conflict.

| Load | Interface | Clients | Commits/s | Attempts per commit | Least commits of a client |
| --- | --- | --- | --- | --- | --- |
| One counter | Rust | 1 | 499-527 | 1.0 | |
| | | 64 | 449-502 | 1.0 | 21-24 |
| | gRPC | 1 | 389-475 | 1.0 | |
| | | 64 | 474-537 | 2.0 | 22-25 |
| | Python threads | 1 | 337-392 | 1.0 | |
| | | 64 | 371-539 | 1.0 | 24-34 |
| Transfers among eight accounts | Rust | 32 | 456-470 | 1.0 | 30-39 |
| | gRPC | 32 | 408-497 | 2.0 | 27-38 |

1,000 clients fill the counter's [queue](../docs/limits.md#contended-keys). These three runs had five or ten cores of a busy machine,
whose speed varied threefold. A minimum of 0 is from a run that was too short for much more than one turn for each client.

| Interface | One client, commits/s | 1,000 clients, commits/s | Least commits of a client |
| --- | --- | --- | --- |
| Rust | 294, 219, 142 | 469, 406, 151 | 2, 1, 0 |
| gRPC | 285, 246, 139 | 126, 374, 170 | 0, 1, 0 |
| Python threads | 125, 93, 125 | 133, 113, 273 | 1, 1, 2 |

The rest is from the quiet runs. A key that gets 200 writes a second across regions is back to its normal latency 3.2 to
4.3 s after a burst of 1,000.

| `workloads/hot-transfers.toml`, in multiples of the hottest row's capacity | That row's commits/s | All commits/s | Other keys' p99, ms |
| --- | --- | --- | --- |
| Closed loop, which defines the capacity | 113-134 | 581-681 | 5.8-7.5 |
| 0.25 | 32-34 | 138-143 | 3.6-5.1 |
| 1 | 108-141 | 508-625 | 5.3-5.8 |
| 3 | 85-95 | 1,261-1,406 | 6.5-7.7 |
| 10 | 52-60 | 2,508-2,776 | 11-14 |

The resolved lag stayed below 0.3 s. The hottest row commits one transaction at a time, so its rate falls as the other rows'
load raises the latency.

Six stores with 40,000 regions served 60,000 operations/s of the Remora mix with a read p99 of 23 ms, a transaction p99 of 32 ms and
a worst lag of 0.31 s, in one run of 20 s on a machine whose host was busy.

## Overload

`torpor bench scenario overload --regions 1000`: three stores of one core and `--memory 1GB`, 5 s for each
[load](internals/benchmark.md#overload) unless stated. Shared, at load averages of 26 to 45, which lowers the rates. Each figure is one run.
The light client sends 200 pairs of a put and a read a second. Its p99 was 7 to 27 ms before each load,
and 5 to 48 ms from 3 s after it.

| `--case` | Served a second | Worst lag, ms | Peak store, MB | Light client's p99, ms |
| --- | --- | --- | --- | --- |
| `unary` | 7,600 | 312 | 134 | 270 |
| `batch` | 31,400 | 344 | 238 | 456 |
| `greedy-client` | 57,500 | 373 | 269 | 342 |
| `large-values` | 52 | **1,136** | 559 | 439 |
| `unary-large-values` | 39 | 671 | 595 | 459 |
| `large-burst` | 52 | 717 | 403 | 362 |
| `large-txns`, 10 s | 4.7 | **1,131** | 552 | 791 |
| `many-keys` | 158 | 572 | 414 | 387 |
| `many-regions` | 10 | 459 | 111 | 143 |
| `scan-burst` | 109 | 221 | 144 | 343 |
| `queue-head`, 10 s | 14, 18 | 311, 312 | 148 | **1 and 51 of about 2,200 failed** |
| `import`, `imports` | Finish in 36 and 37 s | 485, 465 | 518 | 388, 256 |
| `restore`, at commit 0e27cc3 | Finishes in 27 s | 380 | 500 | 106 |
| `multi-gets` | 6.2 | 267 | 318 | 294 |
| `slow-feeds`, `late-feeds --scale 2`: no write was limited | | 954, 346 | 351, 244 | 904, 54 |
| `old-values` (4 consumers), 10 s | 438 | 995 | 394 | 322 |
| `many-old-values` (16), 10 s | 301 | 810 | 353 | 108 |
| `many-feeds` (31), 10 s | 1,990, 2,420 | 958, 989 | 214 | 196, 72 |

No run had an election. **Large values miss a lag of 1 s.** The rates were not compared with the capacity below overload. The [journal](overload-edge.md#liveness-by-pauses-alone) has the other runs, and those
beside a pausing consumer.

### A whole machine

Three stores with 2,000,000 regions were offered 600,000 operations/s of the Remora mix for 45 s, by 15 load threads. Quiet,
three runs. The load threads were saturated, and did not send 13% of the operations. The lag is that of the load generator's own consumer.

| Served, 1,000 a second | Read p99, ms | Transaction p99, ms | Worst lag, ms |
| --- | --- | --- | --- |
| 318, 331, 321 | 680, 614, 664 | 1,212, 1,171, 1,204 | **1,393, 1,401, 1,311** |

### Ten minutes

Six stores with 200,000 regions were offered 150,000 operations/s for ten minutes, and served 99.4% with a worst lag of 0.72 s. No store
suspected another. There were four elections, beside five leadership transfers and 67 splits. They ran alone on a machine whose host
took 10 to 29% of its CPU time.

## Changes under load

Each row is `torpor bench scenario` with these arguments, under the Remora mix at 5,500 operations a second. All nodes
share one 32-core virtual machine and its disk. *Busy* means that other work kept its load average at 50 to 200, so
latencies there say little. Each figure is one run, and no run had a violation.

| Arguments | Machine | Result |
| --- | --- | --- |
| `grow` (5 GB in key order, 6 stores) | quiet | The offered 50 MB/s, 230 regions, balanced 5 s after the last insert, bytes within 3.3% and leaders within 4.3%; no failed request, lag at most 0.56 s, transaction p99 30 ms against 5.7 ms before |
| `remove` (6 stores, 3,000 regions, hot rows only) | busy | 1,500 replicas rebuilt in 3.3 s from the kill; no failed request |
| `remove --preload 10GB --warm-up 4s --threads 8` | quiet | 6.4 GB rebuilt on one store in 31.8 s from the kill, which is 200.5 MB/s; no failed request, lag at most 0.8 s |
| `restart` (3 stores, 10,000 regions) | busy | No failed request, lag at most 0.42 s. A store stops in 0.6 to 1.1 s, and serves again after 0.2 to 0.3 s |
| `overwrite --retention 2m --memory 256MB` (30 minutes) | busy | Peaks by quarter. The three stores: 459, 573, 612 and 544 MB of memory, and 317, 325, 335 and 333 MB of disk. The three members: 127, 125, 131 and 131 MB, and 19, 35, 20 and 38 MB. 878 requests failed, 769 of them on conflicts, and the lag reached 6.5 s |

Growing from 6 to 9 stores is `expand --threads 4`, on the quiet machine. Its host took CPU time from it in the first
two runs.

| `--preload` | Balanced after | Bytes, leaders from the mean | Moved, against the minimum | Transaction p99 before, during | Read p99 before, during |
| --- | --- | --- | --- | --- | --- |
| 1GB | 11.6 s | 4.6%, 4.0% | 1.08 | 19.7, 27.4 ms | 5.9, 9.7 ms |
| 1GB | 11.9 s | 4.7%, 4.9% | 1.08 | 10.4, 27.8 ms | 3.2, 9.2 ms |
| 3GB | 28.4 s | 4.2%, 4.0% | 1.08 | 7.3, 32.5 ms | 2.1, 5.3 ms |

The p99 does not stay within twice its normal value. In the 3 GB run, the median second's transaction p99 is 1.5 times
the normal one, and a few slow seconds make up the rest. [The journal](operating-a-cluster.md#growing-from-6-to-9-stores)
has the evidence that the shared disk causes them.

With `--preload 1GB --threads 4 --warm-up 8s`, in two runs on a machine whose host took 11 and 23% of its CPU time:

| Scenario | Transaction p99 before and during, ms | Read p99 before and during, ms | Worst lag, s |
| --- | --- | --- | --- |
| `drain` | 26, 44; 38, 70 | 9.3, 18; 14, 30 | 0.52 |
| `remove` | 71, 117; 31, 76 | 30, 54; 11, 33 | 0.54 |
| `expand` | 7.6, 18; 27, **194** | 2.2, 6.3; 9.9, **92** | 0.55 |

## Feeds

Each scenario creates a named feed without a consumer, and fails unless its replay has the same transactions, in order, as a
consumer that was attached throughout. [benchmark.md](internals/benchmark.md#scenarios) has the common flags and fields.

| `torpor bench scenario` | What it does by default | Target |
| --- | --- | --- |
| `feed-throughput` | Writes 30,000 transactions/s for 60 s, and replays them through the Rust client, and through `Feed` calls on 4 shards | 150,000 transactions/s each |
| `feed-outage` | Writes 8 GB of history to 100 rows, half of it to one. It times requests for that row before and after, moves its replica, and replays in that replica's zone. | The same speed, a completed move and an exact replay |
| `feed-resume` | Resumes after 5 minutes at 30,000 transactions/s, beside 10 GB, while the load continues | 3 times the live rate, in 512 MiB, at twice the normal p99 at most |

The figures are single runs on a 32-core AMD EPYC virtual machine. Every replay was exact.

| Command | Machine | Result |
| --- | --- | --- |
| `feed-throughput --threads 2` | Quiet | 1.56 million transactions of 550 bytes. **Rust client: 289,000/s**, at 2.3 µs of consumer CPU and 14 µs of cluster CPU each. **`Feed` calls: 684,000/s**, at 1.1 and 14 µs. |
| `feed-resume --threads 2` | Quiet | 5.75 million transactions in 32 s: **181,000/s**, which is 6 times 30,000/s. The consumer's process grew by 222 MB, and the three stores by 448 MB in total. |
| `feed-resume --warm-up 45s --preload 1GB` | Quiet | 665,000 transactions in 15 s: **45,000/s**. The consumer's process grew by 235 MB. |
| `feed-outage --history 2GB --rate 1100 --warm-up 3s --memory 2GB`, with `split_bytes = "20MB"` | Load average 80 | Median without and with the history: get 0.54 and 0.44 ms, put 2.7 and 4.6 ms, a scan of the 100 rows 3.0 and 11.5 ms. The move took 54 s, and the replay 52 s. |

- **The resume's target is not shown, because the cluster does not sustain that scenario's load.** With two load threads it served
  19,000 of the 30,000 transactions/s, and with the default six 14,400, before the catch-up as well as during it. So p99
  measures a queue: it went from 9.2 to 9.8 s, and from 4.1 to 8.0 s. With six threads, stores refused requests as `overloaded`,
  the lag reached 3.3 s before the catch-up, and the catch-up ran at only 1.5 times 30,000/s.
- **A scan is three to four times slower over rows with long histories,** because it seeks once for each of them.
- A move copies the held history too, at `rebalance_bytes_per_second`. `feed-outage` has not been run to its end at 8 GB.

## Bulk data

`torpor bench scenario bulk --size 1GB` runs every command on a temporary cluster of three stores, with rows of 256
bytes that compress 2:1. It restores into a second cluster, and checks the exports of both against the input. It
prints each command's rate in MB of keys and values, its peak memory, and the CPU time.

The goal is 100 MB/s each, in memory that does not depend on the size. These are single runs with `--skip-delete` on a quiet
32-core AMD EPYC virtual machine, whose one disk holds all three stores and the files. The input is CSV in key order.
The restore figures do not include the cost of following the feed, nor those of import and deletion that of their read sets.
An incremental backup first reads every existing file,
so its duration grows with the directory; it is not measured here.

| MB/s (the command's peak memory in MB) | Import | Export | Backup | Restore |
| --- | --- | --- | --- | --- |
| `--size 1GB` | 76 (514) | 267 (572) | 305 (270) | 118 (513) |
| `--size 10GB` | 91 (566) | 341 (570) | 346 (288) | 105 (531) |

**Import misses the goal by 9% at 10 GB.** The stores spend 85 CPU-seconds on each GB, mostly on flushes, compactions and
the first touch of fresh memory. `delete --prefix` ran at 43 MB/s (170,000 keys/s) at 1 GB, with a load average of 41 to 82
from other work.

Memory does not grow with the data, except for the route cache and a backup's list of chunks.

## TLS

Server CPU per operation of the Remora mix, in four alternating runs of 8 s: `torpor bench` against `torpor cluster up
--regions 1000 --memory 512MB --workers 2`, with and without `--tls`. The 32-core machine was shared, at a load average
of 84 to 103, so the first difference is within the noise.

| Load | Without TLS | With TLS | Difference of the means |
| --- | --- | --- | --- |
| `--rate 5500` | 294 to 350 µs | 277 to 381 µs | +4% |
| `--closed-loop 512` | 118 to 137 µs | 128 to 142 µs | +8.5% |

## Verification

With `torpor verify --rate 1GB`, 2,000,000 empty regions took 49 s on four cores, which all nodes and the command shared.
