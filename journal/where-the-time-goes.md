# Where the time goes

This is one run of `scripts/measure-time-breakdown.py` with the code of 46fb6a5a. **It is not the full size**, which is 300 machines and 40 TB. It ran on one otherwise
idle virtual machine with 32 AMD EPYC cores and one disk: nine stores of two workers, three members, and the load generator with its feed consumer. The cluster had the
full 2,000,000 regions, but only the rows that the load wrote. So it shows no real network, and little compaction. No answer was wrong.

| | Creating 2,000,000 regions | Remora mix, 100,000/s offered | 550,000/s offered | Restart |
| --- | --- | --- | --- | --- |
| Result | 7.3 s | 100,000/s, at 182 µs of server CPU time each | 321,000/s, at 71 µs | 6.0 s |
| Limit | Not computed | 27 µs | 27 µs, or 865,000/s | Not computed |
| Distance from the limit | | 6.7 times | 2.6 times | |
| Half, 90% and all of the stores are ready, s | 6.18, 6.24, 6.24 | | | 2.59, 2.75, 2.75 |
| Read: median, p99, ms | | 3.7, 34 | 134, 938 | |
| Transaction: median, p99, ms | | 10, 57 | 189, 1,180 | |
| Resolved lag: median, p99, ms | | 276, 344 | 428, 733 | |
| Failed requests | | 0 | 3,357,000 not sent, 52,088 `overloaded`, 550 others | |
| A worker runs | | 68% | 82% | |
| It is runnable, and waits for a core | | 23% | 16% | |
| It waits for input | | 9% | 2% | |
| It waits for the disk | | 0% | 0% | |
| The log thread runs, waits for a core, waits for the disk | | 16%, 19%, 55% | 11%, 24%, 40% | |
| The stores' CPU time: computing | | 64% | 83% | |
| Sending and receiving, in the kernel | | 20% | 7% | |
| The file system and the disk, in the kernel | | 7% | 6% | |
| Sleeping and waking threads | | 8% | 4% | |
| Cores of the least and the most busy store | | 1.70, 1.81 | 2.12, 2.34 | |

## Method

Each load was measured for 15 s, after 4 s of warm-up. Times on a core and in its queue are from the threads' `schedstat`. Waits for the disk are the share of samples, about
ten a second, in which a thread was in uninterruptible sleep. The shares of CPU time are from `perf` stacks, classified by their kernel functions. With nine stores, 90% is the last one.

The limit of 27 µs is the [roofline](throughput.md#roofline) of this mix. The rate of 865,000/s is 32 cores divided by that and by 10 µs for the load generator, which is
its target. It took 17 µs at saturation. The roofline assumes cache misses that are four times faster than this machine's.

## Why the last ones were last

- **The stores have no long tail.** They were ready within 0.3 s of each other, which is little more than the polling interval, and their CPU time differed by at most 10%.
- **After a restart, most of the time follows their readiness.** Every region served 3.2 s later. Each needs an election then, but that phase was not profiled.
- **At saturation the workers compute.** They were runnable 98% of the time, so requests waited in queues. Most failures are operations that the load generator did not send.
- **At 100,000/s the batches are small.** An operation costs 2.6 times its CPU time at saturation, and 28% of that goes to the network and to wake-ups. The workers then wait for a
  core about a quarter of the time, since the processes share 32. We infer that this and the shared disk's syncs make the slowest 1%. No single request was traced.

So the machines were busy, and the next gain is less work for each operation in the workers. No speed work followed this measurement.
