# Refusing overload before it starves the checks

[Flow control](flow-control.md) has replaced this mechanism.

**Problem.** With a fixed limit of 8,192 items in a worker's inbox, offering 400,000 operations a second to three
stores made them suspect each other. Elections and snapshots followed, and the resolved lag passed 3 s.

The runs used `torpor bench --workload simple --rate 400000 --duration 8s --timeout 2s`, 4 workers per store and
1,000 regions, on a 32-core machine shared with other work. Variants alternated, three runs each. The lag is the
worst seen by a separate `torpor feed` on three idle key ranges; the benchmark's own consumer shares threads with
its load.

## First guess: the inbox is too long

The limit became the number of items that the worker handles in 20 ms, from its measured cost per item (commit
"Size each worker's request limit by its measured cost per input"). It changed little:

| Load average 20 to 50 | Lag, ms | Suspicions | Elections |
| --- | --- | --- | --- |
| Fixed limit | 2490, 2464, 2330 | 16, 18, 15 | 198, 324, 305 |
| Limit by cost | 2618, 1930, 1979 | 22, 18, 15 | 366, 43, 183 |

Logging slow batches showed why. They held 2,000 to 24,000 items and took 150 to 500 ms, although requests were
being refused. Admitting a request is cheap. Its cost comes later as messages, which cannot be refused, and a
worker allows 16,384 unanswered requests. A round passes through several such batches.

## Choice: a window on unanswered requests

A batch longer than the target shrinks the worker's window, by at most half. Otherwise it grows by 2,048 a second.

| Load average 24 to 26 | Lag, ms | Suspicions | Elections | Served, 1,000/s |
| --- | --- | --- | --- | --- |
| Fixed limit | 1321, 1629, 2445 | 5, 7, 17 | 0, 64, 41 | 321, 290, 190 |
| Window, 25 ms | 394, 449, 414 | 0, 0, 0 | 0, 0, 0 | 209, 188, 206 |

| Load average 53 to 90 | Lag, ms | Suspicions | Elections | Served, 1,000/s |
| --- | --- | --- | --- | --- |
| Fixed limit | 2786, 2937, 7899 | 25, 16, 10 | 263, 814, 737 | 57, 40, 23 |
| Window, 60 ms, at least 512 | 798, 1000, 2374 | 1, 3, 13 | 0, 0, 520 | 113, 67, 16 |
| Window, 25 ms, at least 256 | 597, 550, 732 | 0, 0, 0 | 0, 0, 0 | 41, 51, 28 |

The 25 ms target is the only variant that caused no suspicion, so it is the choice.

**The cost.** In two of the three quieter pairs it served a third less than the fixed limit, whose huge batches
are cheap per operation but take seconds to answer. With 4,096 operations in flight it served 100,000 and 37,000
a second against 117,000 and 52,000, in two pairs with a rising load average. Whether refusals, the client's
retries or the smaller batches cost the most has not been measured.

## The queue was in the client

At twice the saturation rate, requests took 1 to 4 s. The stores refused them within milliseconds, 76,000 a second at
one store, but the router retried each until its timeout, and the load generator spent its time on those retries.

Now a router counts the unfinished requests that each store has refused. From 256 on, it refuses *new* requests for that
store without sending them. Requests that were already sent keep retrying, so a burst still succeeds, and so does a
caller with bounded concurrency such as an import.

| 500,000 operations/s offered, one run each | Served, 1,000/s | Read p50, p99, ms | Transaction p50, p99, ms |
| --- | --- | --- | --- |
| Retry until the timeout | 345 | 954, 3,260 | 1,049, 3,768 |
| Refuse new requests, with the host taking 2.8 cores more | 235 | 72, 285 | 92, 457 |

The second run also refused a sixth of an offered 300,000, while its workers were only 56% busy. The guess was that
single long batches, a round or a page fault, kept the window small. It now shrinks only after two slow batches in a
row. That change was not measured by itself; [performance-of-0.1.0.md](performance-of-0.1.0.md#latency-against-load) has the
result with it.
