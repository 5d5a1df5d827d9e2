# Baseline

Commit `df86690125e2` (tag `baseline`): the first that runs the main job end to end. Later versions are
measured against it.

Measured on 2027-01-07 on a 32-core AMD EPYC virtual machine that ran nothing else, three runs each, all
shown. Its host was busy: the virtual CPUs waited 30 to 200 CPU-seconds per 55 s run, which inflates the
tail latencies, and with them lowers the capacity. Three stores, fsync on, the feed attached, every answer
checked. No run had an error or a violation, and every read was served in its client's zone.

| Setup | Figure | Runs |
| --- | --- | --- |
| 10,000 regions, the default 5,500 operations/s, 10 s | Read p50 / p99, ms | 1.2 / 4.5, 1.2 / 35, 1.1 / 21 |
| | Transaction p50 / p99, ms | 3.1 / 13, 3.4 / 77, 2.8 / 49 |
| | Worst resolved lag, ms | 305, 236, 305 |
| | Server CPU per operation, µs | 870, 810, 805 |
| The same, `--find-capacity` with 5 s steps | Capacity, operations/s | 14,865, 23,940, 10,511 |
| | Server CPU per operation there, µs | 661, 471, 738 |
| `kill -9` of a store | Worst resolved lag, ms | 901, 860, 811 |
| SIGSTOP of a store for 4 s | Worst resolved lag, ms | 848, 893, 799 |
| Idle with a feed, 1,000 regions | Cores; bytes/s | 0.093, 0.066, 0.084; 14,823, 15,258, 15,084 |
| Idle with a feed, 100,000 regions | Cores; bytes/s | 0.099, 0.085, 0.087; 15,312, 15,125, 15,427 |
| | Per-region messages | 0 in all six |
| Simple mix, 1,000 regions, 4,096 in flight, 8 s | Operations/s | 53,736, 183,470, 133,329 |
| | Server CPU per operation, µs | 159, 90, 108 |

Single runs on a loaded machine: `kill -9` and SIGSTOP of the placement leader gave a worst lag of 483 and
399 ms.

The lag is already where the design predicted. The CPU cost is not: almost all of it is thread wake-ups,
system calls and syncs for batches of one or two operations, spread over too many threads.
