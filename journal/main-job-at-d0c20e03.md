# The main job after credit, the Raft core, in-place gets and the new write buffer

Commit d0c20e03 against 0.4.0, in three alternating runs on one otherwise idle virtual machine with 32 cores, which also ran the load.

## Three stores

`scripts/measure-main-job.py BINARY --saturation-duration 60s`: 2,000,000 regions on a disk, and a preload of 2 GB. No run had a violation. The host took 10% of the
CPU time in the first run of 0.4.0, and at most about 3% in the others.

| Load | Figure | 0.4.0 | d0c20e03 | Required |
| --- | --- | --- | --- | --- |
| Saturated, 16,384 in flight | 1,000 operations/s | 186, 185, 195 | 224, 232, 249 | 550 |
| | Server µs per operation | 127, 127, 123 | 98, 96, 88 | 35 |
| | Client µs per operation | 19.9, 20.3, 19.0 | 19.4, 18.9, 17.8 | 6 |
| | Served, % | 99.69, 98.76, 99.50 | 99.99 each | 99.9 |
| | Transaction p99, ms | 508, 614, 627 | **918, 1,081, 836** | |
| | Lag p99, ms | 868, 2,605, 1,393 | 778, 2,490, 840 | 1,000 |
| 100,000/s | Server µs per operation | 222, 227, 223 | 210, 212, 207 | |
| | Read p50, ms | 5.0, 3.6, 3.2 | 2.9, 2.7, 2.7 | 1.2 |
| | Read p99, ms | 72, 104, 120 | 24, 83, 29 | 6 |
| | Transaction p50, ms | 12.7, 10.0, 9.2 | 8.3, 7.8, 7.5 | 3 |
| 5,500/s | Server µs per operation | 1,366, 1,310, 1,207 | 693, 721, 663 | 400 |
| | Read p50, ms | 1.0, 1.0, 0.9 | 0.9, 0.9, 0.8 | No higher |
| | Read p99, ms | 2.7, 2.7, 2.3 | 2.5, 2.5, 2.3 | No higher |

The cost fell by a quarter at saturation, and by half at the light load. It is still seven times the 13.5 µs of the prototype, which had no preload. The saturated
transactions' p99 rose by half; 0.4.0 refused 0.3 to 1.2% of the operations there, and those have no latency. 0.4.0 itself costs more here than the 68 to 79 µs of
earlier runs, which were shorter, had no preload, and ran on other machines.

**Where the time goes** was measured for each slice, on other machines and loads, and not for these runs. So the rows do not add up to the total.

| Slice, µs | Prototype | Budget | Now | What stands in the way |
| --- | --- | --- | --- | --- |
| A cached get | 0.5 | 2.5 | 4.6 to 8.5 | [The cost of each iteration of a loop](get-path.md#what-stands-in-the-way) |
| A write in one region | 5.5 | 16 | About 39 | [Copies into the engine, sockets, and replicas' cache misses](write-path.md) |
| A transfer | 44 | 130 | About 285, in one run | It has not been rewritten |
| The engine | 9 | 11 | 17.4 to 21.6 | [RocksDB's seeks, flushes and compactions](engine-costs.md) |
| The client and the load generator | 1.4 | 6 | 18 to 19 here | [A future and a channel for each call](load-generator-cost.md) |

## Thirty limited stores: both builds collapse

This was the first run of [the model](limited-machines.md) with 30 stores: `stress/faults_at_peak_load.py`, at 9,000 operations a second from 360 cold clients. The build of 0.4.0
had its threshold for relays lowered to the same four stores.

**d0c20e03 served 4.7, 4.2 and 7.1%, and its resolved timestamp never advanced in the 110 s.** 0.4.0 gave no report: two runs exceeded 240 s, and one failed while merging its results.
The collapse began with the cold start, before any fault. With three stores, at the same rate for each, a build close to 0.4.0 had served 100% with a worst lag of 1.3 s.

| In the 15 s after the cold start, before any fault | Three runs |
| --- | --- |
| Served a second | 729, 644, 1,411 |
| The median store's use of its quota, % | 90, 93, 90 |
| Packets that it sent a second | 2,561, 2,621, 2,672 |
| Its dials a second | 33, 33, 24 |
| Packets that the median member sent a second | 3,204, 3,026, 3,768 |

The cause has not been traced. The counts suggest one:

- A store sent 2,600 packets a second for the 300 operations that it was offered, and still 2,700 when none was served. If it received as many, they took 0.29 of its 0.5 cores.
- So the packets follow the connections, the retries and the dials, and not the work. Credit limits one connection's unanswered requests, and each of these 360 clients has about one.
- The stores dialed each other without a fault, so they probably took each other's delays for silence.

**The rate was never calibrated.** The model gives a store a quarter of the real machines' CPU time with the same cost for each packet, so its fixed traffic alone may be near the quota. That would not excuse
the lag, which no overload may raise, but it would make the model harsher than the rehearsal. The next runs should lower `--load-factor`, then `--packet-cost-us`, and then start the clients warm, to find which of them ends the collapse.
