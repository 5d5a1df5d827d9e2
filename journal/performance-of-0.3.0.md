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

The three-minute run was not made.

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
