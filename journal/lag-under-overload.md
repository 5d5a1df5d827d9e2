# The resolved lag under overload

## Problem

With 550,000 operations/s offered to one machine that serves half of that, the lag reached 5.9 to 7.4 s, where 0.2.0 had 1.3 to 4.8 s.
The suspect was the step from five to seven workers for each store.

All runs below had three stores, 2 million regions and 12 load threads on a 32-core virtual machine. The binaries were incremental builds. The host took 0
to 25% of the CPU time, so **only figures from one table compare**, and those from single runs only roughly.

## Cause

The lag followed the time that a worker waited for a core, and not the number of workers. One run each, of 10 s:

| Workers | Stolen time, % | Served, 1,000/s | Rounds/s | Worst lag at a store, s | At the consumer |
| --- | --- | --- | --- | --- | --- |
| 3 | 0 | 233 | 10 | 0.6 | 0.8 |
| 5 | 1 | 293 | 9.5 | 0.8 | 1.4 |
| 7 | 0 | 311 | 8.6 | 1.1 | 1.7 |
| 7 | 11 | 233 | 7.4 | 1.1 | 4.1 |

The admission windows fix the work in a saturated worker's batch, so the batch lengthens as the thread gets less CPU time. Then:

1. A round takes three batches of the slowest worker, and comes late.
2. Locks outlive a round, so each needs a query and an entry that raises it: up to 10,000 a second.
3. The consumer sees no progress for half a second, and subscribes at the other two replicas too. Those read their engines, and it decodes
   three times as much. This step was inferred from the counts of frames and catch-up batches, and was not traced.

Twelve busy loops beside the cluster reproduced it, with a lag of 11 s that was still rising.

## Changes

**A late poll is answered at once.** A consumer has one poll at a time, and each waited for the next round. If the frames take 80% of the
consumer's time, a cycle of five rounds is as stable as one of one round, so every disturbance left its lag behind. In the simulator, the lag
after a delay fell from 1.0 to 0.45 s. **By itself this did not end the collapse.**

**Windows shrink while a worker's inputs wait.** If messages and rounds have waited over 20 ms for half of a round, the windows for reads and
writes shrink by a quarter, down to half of their size. All runs on this page allowed a quarter. The queue thus moves in front of the admission, where only new requests wait.

One run each of 12 s, beside twelve busy loops. The limit was still 8 ms:

| Build | Stolen time, % | Served, 1,000/s | Rounds/s | Raised locks/s | Worst lag, s |
| --- | --- | --- | --- | --- | --- |
| Neither change | 25 | 115 | 4.3 | 6,600 | 11.3 |
| Late polls | 19 | 130 | 5.0 | 7,000 | 14.5 |
| Both | 6 | 162 | 9.2 | 1,100 | 1.2 |
| Both, without the busy loops | 25 | 201 | 9.2 | 850 | 1.2 |

Small batches cost throughput. These limits alternated every 6 s within one run of 95 s, with 2% stolen time:

| Limit, ms | Served, 1,000/s | Server µs per operation | Median of each second's worst lag, s | Worst lag, s |
| --- | --- | --- | --- | --- |
| 8 | 246 | 78 | 0.89 | 1.1 |
| 12 | 254 | 77 | 0.92 | 1.2 |
| 18 | 283 | 69 | 0.98 | 1.2 |
| 28 | 278 | 71 | 1.03 | 2.5 |

The first limit, 8 ms, also harmed two-core machines in a run with 300 stores. Their batches were 10 ms apart because of their packets, and a quarter of a window
over 100 ms of latency held the hottest leader at 1,800 commits a second. So the limit is 20 ms. The rule still cannot tell whether a smaller window would shorten the batches,
so it now stops at half. [The final figures](performance-of-0.3.0.md) have both values.

In a run that switched the rule off for 4 s at a time, the lag once reached 7 s, and took over 10 s to recover with the rule on.
**So the third step above still sustains itself once it has begun.**

## Not kept

| Change | Result |
| --- | --- |
| A fixed window of 256 gets | A lag of 0.9 s instead of 1.5 s beside eight busy loops, at 216,000/s instead of 263,000. It would also limit distant zones |
| Time slices of 200 µs for the log, peer and feed threads | Their waits for a core stayed, and the lag was 1.5 s |
| An admission queue of 50 ms instead of 250 | Read p50 fell from 360 to 200 ms, and the rate by 6% |
| 64 scans in each batch instead of 8 | No change. Scans leave the worker because a new table file is not cached |
| A checkpoint after 640 MiB of log instead of 256 | At 200,000/s, compactions took 4.7 µs per operation instead of 6.2. The total did not fall, and a restart would replay more |

## Latency and CPU time below saturation

The read p99 of 23 to 139 ms at 100,000/s had been measured with four load threads, and the 12 ms of 0.2.0 with twelve. An operation costs the load generator
about 40 µs at that rate, so four threads were probably near saturation. With twelve threads and little stolen time, 0.3.0 had 12 to 16 ms.

These settings alternated every 2 s within one run, without stolen time:

| Event loop | At 100,000/s: read p50, p99, ms | Server µs per operation | One request at a time: get p50, ms | 64 in flight: 1,000/s |
| --- | --- | --- | --- | --- |
| Polls its sockets for up to 200 µs | 2.5, 10.8 | 191 | 0.46 | 53 |
| Does not poll | 2.5, 11.6 | 183 | 0.32 | 48 |
| And twice the tick | 2.7, 11.4 | 175 | 0.33 | 41 |
| And four times the tick | 3.4, 10.5 | 155 | 0.32 | 34 |

Polling gained only with 64 in flight, and was removed; commit 6e460c05 still has it. The tick stays.

Two stalls remain. A fault on a huge page took a worker 20 to 80 ms on a machine whose kernel first had to compact memory. And near a store's first flush under load,
all its workers waited 25 ms without using CPU time, in three of five runs. The lock was not identified, and later flushes did not show it.
