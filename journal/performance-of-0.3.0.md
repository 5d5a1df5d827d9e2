# The performance of version 0.3.0

## Question

Does 0.3.0 serve 550,000 operations/s of the Remora mix at 35 µs on one machine, with a read p50 of 1 ms at 100,000? And does
profile-guided optimization (PGO) help? A prototype had gained 11 to 16% from it, so `make dist` now trains and rebuilds the binary.

## Runs

`scripts/measure-performance.sh many-regions simple` ran three times for each build, in turn, on one 32-core EPYC virtual machine. Each
build had its own load generator. 0.2.0 is 08ea5bf with five workers per store, and 0.3.0 is 63de00d2 with seven. Each cell lists the
three runs in order. No answer was wrong.

| Measure | 0.2.0 | 0.3.0 | 0.3.0 with PGO |
| --- | --- | --- | --- |
| **CPU time stolen by the host, %** | 20, 26, 15 | 8, 24, 15 | 25, 16, 24 |
| At 100,000: read p50, ms | 5.5, 123, 138 | 3.4, 40, 2.6 | 2.7, 7.0, 18 |
| Read p99, ms | 19, 426, 489 | 16, 168, 17 | 13, 35, 94 |
| Transaction p50, ms | 14, 224, 249 | 11, 98, 7.5 | 9.3, 23, 52 |
| Server µs per operation | 142, 106, 123 | 172, 116, 182 | 155, 136, 113 |
| At 300,000: served, thousands | 260, 143, 183 | 280, 198, 208 | 111, 276, 244 |
| Server µs per operation | 74, 92, 95 | 72, 78, 85 | 89, 69, 68 |
| Load generator µs per operation | 29, 44, 41 | 21, 29, 29 | 41, 21, 21 |
| At 550,000: served, thousands | 198, 156, 206 | 251, 180, 214 | 177, 251, 179 |
| Server µs per operation | 76, 82, 86 | 79, 96, 89 | 70, 77, 80 |
| Lag p99, s | 2.8, 4.8, 1.3 | 5.9, 6.6, 7.4 | 6.1, 1.8, 6.2 |
| Simple mix: served, thousands | 236, 185, 372 | 297, 193, 243 | 519, 216, 231 |
| Server µs per operation | 47, 57, 39 | 48, 56, 52 | 32, 52, 48 |

## Conclusions

- **The targets for rate, CPU time and latency were all missed, and no gain in CPU time over 0.2.0 is shown.** The host took so much time that
  0.2.0 served half of its [earlier rate](performance-of-0.2.0.md#latency-against-load). The runs rank the builds only roughly.
- The latency at 100,000 is lower than that of 0.2.0. It costs more CPU time there.
- **Under overload, the lag is worse than with 0.2.0.** The cause was not isolated. Seven workers are a suspect: single runs of an earlier
  build had 1.9 to 2.7 s with seven, and 1.2 s with five, but also more stolen time.
- PGO took 9 to 20% less CPU time at 550,000 in each round, and had mixed results elsewhere. Its two builds and the training took 17 minutes,
  beside other builds. The training uses the same two workloads, so others may gain less.
- Unary gRPC served 168,000 calls/s against etcd's 32,000, in one run of `scripts/compare-with-etcd.sh`. An earlier build gave 177,000 against 45,000.
  That is etcd 3.4. Version 3.5 took [177 to 216 µs](performance-of-0.1.0.md#operations-per-core) in an earlier measurement, about twice the 99 µs here.

The three-minute run was not made. [The final build](#the-final-build) was measured again.

## Polling and workers

One run each of 0.3.0 at 100,000 operations/s, with four load threads:

| Workers | Polling | Stolen time, % | Read p50, p99, ms | Transaction p50, ms | Server µs per operation | Failed requests |
| --- | --- | --- | --- | --- | --- | --- |
| 7 | No | 0 | 1.7, 23 | 5.3 | 190 | 0 |
| 7 | Yes | 21 | 4.2, 18 | 15 | 155 | 0 |
| 5 | No | 0 | 1.4, 72 | 4.5 | 172 | 0 |
| 5 | Yes | 0 | 1.4, 139 | 4.8 | 176 | 1,591 |

**[Polling](event-loop.md#where-the-time-goes) gained nothing in the only undisturbed pair.** It saved a third of the loops' context switches,
but the writes to sockets, which remain, cost more than those. In every undisturbed run, the stores answered 99% of the reads within 10 ms.
So the tail arose before a request was read or after its reply, possibly in the load generator. That, and the failures, were not examined.

## The final build

After [the work on overload](lag-under-overload.md), 08ea5bf and 5e86c954 alternated on one 32-core machine, with
`scripts/measure-performance.sh many-regions simple frozen-store transfers`. Each had a release build and its own load generator. Each cell lists three runs in order. No answer was wrong.

| Measure | 0.2.0 | 0.3.0 | Target |
| --- | --- | --- | --- |
| Stolen time during `many-regions`; during the rest, % | 4, 0, 5; 1, 0, 4 | 1, 1, 3; 0, 4, 1 | |
| At 550,000: served, thousands | 261, 328, 275 | 283, 315, 330 | 550: missed |
| Lag p99, s | 1.22, 1.16, 1.28 | 1.17, 1.07, 1.14 | 1: missed |
| Server µs per operation | 79, 66, 71 | 90, 72, 74 | 35: missed |
| Load generator µs per operation | 33, 27, 31 | 27, 24, 22 | 10: missed |
| At 300,000: served, thousands | 249, 298, 269 | 297, 295, 287 | |
| Server µs per operation | 74, 67, 72 | 71, 71, 69 | |
| At 100,000: read p50, ms | 6.0, 4.2, 6.4 | 3.4, 2.1, 3.6 | 1: missed |
| Read p99, ms | 23, 11, 21 | 17, 11, 22 | 5: missed |
| Transaction p50, ms | 15, 9.3, 16 | 9.8, 6.1, 11 | 3: missed |
| Server µs per operation | 149, 149, 143 | 180, 193, 168 | |
| At 50,000: read p50, ms | 3.8, 3.6, 4.0 | 1.5, 1.2, 1.8 | |
| Server µs per operation | 244, 238, 238 | 319, 338, 302 | |
| Simple mix: served, thousands | 391, 509, 391 | 524, 452, 547 | |
| Server µs per operation | 42, 36, 41 | 39, 42, 37 | 20: missed |
| Failed requests | 1,965, 0, 0 | 0, 0, 0 | |
| A frozen store: worst lag, s | 0.62, 0.51, 0.75 | 0.59, 0.91, 0.73 | 0.55: missed |
| Failed requests, all `overloaded` | 1,801, 478, 1,996 | 285, 1,354, 251 | 0: missed |
| Transfers a second, thousands | 16.8, 18.8, 14.7 | 18.9, 17.2, 20.7 | |
| Server µs for each | 922, 878, 1,012 | 983, 1,003, 910 | |
| Transfers a second at one hot account | 618, 709, 631 | 848, 777, 862 | |

**The lag under overload is no longer worse than with 0.2.0. Median latencies are lower, but no gain in CPU time is shown, and a light load costs a fifth to a third more.**

These had one run each:

- Beside twelve busy loops, with 550,000 offered, the worst lag was 3.1 s with 0.2.0 and 1.6 s with 0.3.0, at 180,000 and 187,000 a second.
- Of the corners, gets, hot keys and puts in 100 regions were 10 to 40% faster. The median single put was slower (2.0 against 1.65 ms), and so were
  the scans of 200 versions (16 against 9.7 ms) and of deleted rows (135 against 118 ms; 202 against 114 through gRPC). The cause was not examined.

`cold-clients` served 99.999, 99.7 and 99.999% of 38,500 operations/s, with worst lags of 0.86, 0.92 and 0.95 s. The median read over its 15 s took 0.4, 1.3 and 0.4 s,
and no run reported a time to its full rate.

A build from shortly before, whose windows shrank from 16 ms and to a quarter, ran on another such machine:

| Measure | The baseline, df86690 | That build |
| --- | --- | --- |
| Simple mix: served, thousands | 185, 222, 212 | 390, 616, 628 |
| Server µs per operation | 99, 87, 90 | 47, 35, 34 |
| Failed requests | 0, 0, 0 | 395, 0, 0 |
| The Remora mix at 20,000/s: read p50, ms | 1.2, 1.0, 1.1 | 1.4, 1.0, 1.0 |
| Read p99, ms | 3.6, 2.9, 3.0 | 9.8, 4.3, 7.6 |
| Unary gRPC, one run | | 239,000/s at 88 µs, and etcd 3.4 54,000/s at 288 µs |
| 550,000/s offered for three minutes, one run | | 275,000/s at 76 µs, with a lag p99 of 1.15 s and a worst lag of 1.9 s |

## Figures of earlier builds

One counter commits 370 to 540 read-modify-writes a second for 64 concurrent callers, in Rust, gRPC and Python alike
(`torpor bench scenario contention --regions 1000 --duration 3s`, and the Python benchmark). This was measured on a build before 0.2.0.

These are single runs of `torpor bench scenario`, also on builds before 0.2.0.

| Arguments | Result |
| --- | --- |
| `feed-throughput --threads 2` | A replay delivers 289,000 transactions a second to one Rust consumer, and 684,000 to four gRPC shards |
| `bulk --size 10GB --skip-delete` | Import runs at 91 MB/s and export at 341, each in under 600 MB of memory |
| `remove --preload 10GB --warm-up 4s --threads 8` | With six stores, a lost store is rebuilt at 200 MB/s, with no failed request |
