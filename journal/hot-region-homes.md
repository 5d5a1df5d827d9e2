# Hot regions: balancing by cost, and gathering them on few links

## CPU cost

Only leaders reported a load, in log entries. With 16 regions busy with reads, one store used 25 times the CPU time of the
other in its zone. Now every replica with a 256th of its worker's admission cost reports that cost, also while hibernated.
Measured CPU time was not tried: it cannot be attributed to regions, and depends on batching.

## Homes

A store writes to each busy link once per send interval, so its 14 neighbors set its peer packets. A prototype whose initial
layout favored one copyset halved them on loopback, and changed nothing on separate machines. The scheduler now moves the hot
regions to *homes* instead, since no layout knows which regions will be hot.

21 local stores served a sixteenth of Remora's load, with the reported costs scaled up to match. One run each:

| Homes | Send interval | Interactive writes/s to stores |
| --- | --- | --- |
| None | 24 ms | 356 |
| One | 24 ms | 141 |
| One | None | 415 |

**Question for separate machines:** do one or two homes lower the packets, the CPU time or the latency where packets are
expensive, and what do they cost while a store is cut off?

21 two-core stores, 140,000 regions, the Remora mix at 38,500/s from 360 clients. The build had the event loop, but not yet its
adaptive tick. Figures are the median store's, after the moves. The round trip was 3.5 to 4.7 ms. Runs are in their order.

| Homes | Byte share of the two busiest links | Interactive writes/s to stores | Packets/s | CPU, % | Read p50, p99, ms | Transaction p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| One | 0.90 | 900 | 4,530 | 63 | 31, 286 | 65, 842 |
| Version 0.2.0 | | | 5,520 | 71 | 49, 245 | 99, 655 |
| None | 0.35 | 1,490 | 5,170 | 70 | 48, 276 | 117, 774 |
| Two | 0.58 | 1,030 | 4,520 | 67 | 33, 190 | 70, 395 |
| One | | 920 | 5,000 | 67 | 42, 360 | 110, 887 |
| Two | | 1,000 | 5,290 | 68 | 64, 427 | 156, 1,061 |

The last two runs were slower from their start, for an unknown reason. They and the first also had
[false verdicts of slowness](slow-stores.md). So only the fall of the writes repeated, and the gain in latency did not.

In those two runs, a store was then cut off for 12 s. With one home the read and transaction p99 rose to 774 and 1,937 ms, and the
busiest store sent 8,150 packets/s. With two they were 406 and 1,212 ms, and 5,970. **Two homes were chosen.** Commit 037b5cd8 has one.

**Why homes gain less there.** Those machines already space a link's writes by 8 ms, so peers get only 38% of a store's
writes, and clients 52%. Uniform gets and coordinators also keep the other links busy: with one home, they carried 10% of the
bytes in 75% of the writes to stores. The prototype was not run again, so this does not prove why it gained nothing at all.

**Cost.** 210 hot regions take about 300 moves, for 30 s. The read p50 rose by a fifth meanwhile. Among 300 mock stores, 3,000
hot regions took 4,343 moves, and no store ended with more than 17 neighbors.

**Second question for separate machines:** with the adaptive tick and two homes, does a store stay under 4,500 packets/s and 55%
CPU, at half of the median latencies of 0.2.0, and without a false verdict of slowness?

## The answer (commit e6243816)

No: all three targets were missed. No store was found slow. The builds alternated in one new cluster, with the same load. The
figures cover seconds 35 to 55 of the new build, after its moves, and 20 s of 0.2.0. Latencies are medians over the seconds.

| Build | Round trip p50, ms | Store's packets/s | CPU, % | Member's packets/s | Read p50, p99, ms | Transaction p50, p99 | Worst lag of the run, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| New | 1.8 | 5,070 | 58 | 3,700 | 13, 63 | 36, 146 | 0.7 |
| 0.2.0 | 1.7 | 5,330 | 63 | 6,220 | 21, 140 | 55, 312 | 0.5 |
| New | 2.1 | 5,200 | 56 | 4,960 | 14, 77 | 42, 184 | 0.6 |
| 0.2.0 | 2.2 | 5,420 | 66 | 7,080 | 26, 167 | 59, 396 | 0.6 |
| New | 2.7 | 5,330 | 62 | 5,060 | 19, 162 | 48, 429 | 0.9 |
| 0.2.0 | 2.7 | 5,450 | 65 | 7,290 | 31, 216 | 68, 457 | 0.7 |

Every run served 99.99% without a violation. A load machine sent 8,100 to 8,500 packets/s. A new store wrote about 2,070 times a
second to clients and 1,600 times to stores. Its tick was 3 to 4 ms, whereas the earlier interval of 8 ms had given 1,000 such writes.

## Reads spread slowly

With real processes, 16 regions that were busy with reads were divided 10 to 6, 13 to 3 and 16 to 0 in the three zones after 52 s.
The mock stores' test loaded one zone, and missed this.

| Change | Division |
| --- | --- |
| The next pass waits for no report. This was the first guess | 9 to 7, 9 to 7, 14 to 2 |
| Also: the cooldown of 60 s binds only the store that received the load, and the busiest store of all zones goes first | 9 to 7 in each zone |

The counts gave the cause away: both failing runs had made at most 16 moves, one for each region.
