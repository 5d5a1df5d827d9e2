# Saturated stores deposed each other, and the lag exceeded 3 s

**Found by.** A model's independent stress test, on nine cores.

**How it showed.** Overload alone gave up to 11.5 s of lag, a zone's failure 8.6 s, its return 9.8 s, and transactions of 8 MB on disks
of 125 MB/s 9.4 s. Without a zone, a hot region's survivors fell to 40% of their rate.

## Causes

A temporary trace of each worker's batches, queues and step-downs showed these.

1. **The windows were sized for a whole core.** A worker with a quarter of one had 2,000 requests in progress and ran 7 batches in 500 ms. A read's
   confirmation took up to 1 s and a commit as long, so leaders counted as late, and their followers as faster, since no inbox had a backlog.
2. **Repetitions bypassed admission.** A leader asked both followers again in every round, for up to 20 messages a served read. A read that
   timed out was `unavailable`, which a client repeats until its deadline. So was every write after one unknown outcome.
3. **The campaign budget also held back listed campaigns**, to four for each batch, while 14,000 regions waited.
4. **Timeouts took a shared delay for one store's fault.** With syncs of 0.6 to 1.2 s at all three stores, one called its disk stalled. The
   followers of a split's child campaigned after 250 ms, while its leader still waited for the sync that creates it.
5. **Leaderships moved to saturated stores**, and each transfer stalled its region for several of their syncs.

The guess that returned stores count as a faster majority for lack of the log needed no rule of its own: the other survivor is saturated.

## Fix

- A worker's [windows shrink](../../crates/torpor-flow/src/window_scale.rs) while its batches are long, and at once while it has a backlog of elections.
- Stores judge from the speeds in their checks which of them are [saturated](../internals/elections.md#saturated-stores). Such a store is no
  faster successor and gets no leadership, and the timeouts beside it grow.
- Large log records behind a slow sync count as congestion, which holds back bulk writes.
- [Repetitions](../internals/flow-control.md#retries) are spaced, shed and charged to the retry budget. Listed campaigns need no budget.

No encoding changed. The window rule began as the one of the commit a20891d3, which was never released.

## Measurements

The worst lag of each run, on nine cores beside compilers on the others. "Before" is 69b4a36e, and then 1f50f569 with the trace.

| Script in `tests/processes/stress` | Before, s | After, s |
| --- | --- | --- |
| `overload_leaves_region_without_leader` | 30.4, 40.8 | 1.4, 1.5 |
| `zone_failure_on_busy_stores_lags` | 8.5, 7.6 | 2.2, 1.9, 1.9, 2.2, 1.9 |
| `zone_return_deposes_busy_store` | 13.5, 10.6 | 1.8, 1.8, 1.7; 2.7 while leaderships still returned to saturated stores |
| `large_transactions_stall_limited_disk` | 4.9, 5.7 | 1.6, 1.5; 2.3 likewise |
| `hot_region_collapses_without_zone` | 2.3, 2.8, at 19 and 24% of the first rate | 2.8, 2.2, 2.3, 2.2, **3.2**, at 68, 61, 63, 67 and 54% |

The Remora mix on 2,000,000 regions, with three stores and the load on the same nine cores. One figure for each run of 10 s.

| Workers | Offered, 1,000/s | Served before | Served after | Worst lag before, s | Worst lag after, s |
| --- | --- | --- | --- | --- | --- |
| Default | 100 | 86 | 99, 87 | 1.0 | 0.5, 0.9 |
| Default | 200 | 73 | 109, 63 | 1.5 | 0.9, 0.9 |
| 7 | 100 | 100 | 94, 92, 86 | 0.9 | 1.1, 1.3, 1.1 |
| 7 | 200 | 124 | 93, 87, 82 | 5.7 | 5.5, 1.5, 2.4 |

A compiler shared the cores in the default runs before, and in each last run after. The run with 5.5 s was not traced. In the one with 1.5 s,
no store lagged by more than 0.9 s, and the consumer ran in the saturated load generator. With 100,000 regions and seven workers, one
binary served 121,000 with a lag of 1.9 s when its windows were fixed, and 116,000 with 1.1 s when they shrank.

## What was tried

One run each, so differences below a second or a third are noise.

| Windows shrink by | Zone failure, s of lag | Hot region, operations/s at the end |
| --- | --- | --- |
| Nothing | 7.6 to 8.5 | 4,300 to 5,500 |
| The age of the oldest queued input, above 20 ms, by 30% a round | 5.3 and 7.0 | 3,000 |
| The same above 45 ms, to a quarter at most | | 8,400 |
| The same above 40 ms, and to a sixty-fourth during elections | 4.4 | |
| The same above 15 ms, by half a round | 1.7 | |
| The duration of the loop's iteration, without the refusals' share | 1.4 | 3,200 |
| **The duration of the worker's batch, without the refusals' share** | 2.4 | 6,000 |
| And failed tries charged to the retry budget | 1.9 and 2.2 | 6,500 to 13,800 in six runs |
| And repetitions of writes with an unknown outcome displace four new ones | | 12,000 and 15,800 |
| The same with sixteen | | 8,700 and 12,400 |
| Those writes end early in `outcome_unknown` instead | | 8,900 and 15,000 |

- The age of an input misses the backlog in the sockets, and one store never shrank.
- With 720 connections, packets and refusals fill an iteration, and a smaller window only serves less: 3,000 operations a second beside 50,000 refusals.
  This probably also explains why the stores of a20891d3 served 84% instead of 95% to 300 clients. That case was not run again.
- Giving the socket tasks as much time as the batch, or 30 ms, lengthened every hop: 2,200 operations a second, and 4.5 to 5.0 s of lag.
- Refusing at arrival while the request queue is 300 ms old gave 7,500. Shedding for 1 s with a tenth of the retry budget gave 15,500 in one run,
  but would fail more requests in a brief overload. Not forwarding to a store that has just refused gave 8,500.
- A full window for the parts of transactions, and shrinking only above 0.7 s of lag, each served no more and lagged longer.
- RocksDB's `strict_bytes_per_sync` would bound the write-back that a log sync waits for. The script's disk model ignores its flags, so it was not built.

## Regressions of the first fix

A model's independent retest hung one store's log disk under a moderate load: 3.2 to 3.5 s of lag instead of 1.7 to 1.9 s, and 800 requests
failed as `overloaded`. The faulty store counted as saturated, and a region's delay was the maximum over its voters. It is now that of the
fastest majority, and a store reports its log's backlog only beside saturated disks.

Then `service_continues_while_each_node_is_paused` failed once in CI on a busy machine: other programs made the stores look saturated, and
a light client's late read got `overloaded`. That error now also requires that the worker has just refused a request.

## Still open

After that fix, the hot region's survivors still lost a third to a half of their rate, and the lag was 3.2 s in one of five runs, which was not traced.
The simulator's seed 94008730 also served too little in one second of an overload, which is open.

The script then counted what the stores served, and hid how little reaches the callers: 300 transactions and 3,000 reads a second after 25 s, of 36,000 offered.
A temporary count of the clients' tries, and the sockets' queues, showed why.

1. **The excess waits in front of the admission.** Each store has a quarter of a core for 720 connections, and about one request in each packet. Its sockets held 3 to 13 MB
   unread. So it refuses little at first, the clients shed nothing, and the replies take 1.3 s, and later 3.7 s.
2. **The tries then time out, and are repeated** at the followers and through proxies, with 11,000 forwarded pings a second. The stores received 72,000 requests a second. A request's
   timeout starts when it is read, so they also serve callers that have left.
3. **The load generator saturates its four cores** with those repetitions, about 9 s after the pause.

| Tried, one run each unless stated | Served by the stores, a second | Reads that reach the callers | Transactions |
| --- | --- | --- | --- |
| Nothing | 11,900 to 13,300 in three runs | 3,000 | 280 |
| No proxies while the client's silence timeout exceeds 500 ms | 18,100 | 9,600 | 380 |
| And that timeout halves after 12 s instead of 3 s | 23,400 | 11,300 | 480 |
| No proxies for 8 s after a node's last reply, and a client refuses a share of its new requests while all replies take over 1 s | 14,900 to 16,600 in three runs | 4,600 and 6,700 | 410 and 710 |

None was kept. Each would probably pass the script, while the writes still collapse. The silence timeout also exceeded 500 ms in a nearly idle client beside that load,
so the rule for proxies would delay a real failover. The last option probably stops shedding once no reply arrives within the timeout.

**A fix that was reverted (f708b7c4).** An event loop measures how long a connection's input waits for its turn. From 300 ms on, and until that has stayed below 50 ms for a second, its replies
report a backlog. A client then refuses new requests to that store while an earlier one has been unread for 100 ms,
which a reply to it or to a later one ends. So each connection sends only as fast as it is read. The client also sends nothing through that store as a proxy, and allows
it 1 s of silence. The three rules were not measured separately. A share or a rate in the replies was not built: a share refuses light clients too, and both need a controller.

The script now counts the transactions and the reads that succeed at the clients. Its capacity is still that of the stores in the same run, which the refusals lowered.

| One run in each row, beside other load on the machine | Transactions a second | Reads a second | p99 of transactions, s | Worst lag, s |
| --- | --- | --- | --- | --- |
| Before | 277 | 3,325 | 20 | 2.5 |
| After | 2,453 | 12,183 | 2.4 | 1.4 |
| After | 2,322 | 11,368 | 2.8 | 1.3 |
| After | 2,357 | 12,270 | 3.2 | 1.4 |

The stores serve about 15,000 operations a second throughout. Before, they served 22,000 for the first seconds, while their sockets filled.

A model's independent test then showed that it refuses requests at stores **below** their capacity, which is the more common case. Each cell is one run, with three stores of one core and 1,000 clients.

| Load | Errors of the benchmark, before and after | Errors of a light client, before and after |
| --- | --- | --- |
| 18,000 a second, and single stores pause for 0.35 to 0.8 s | 404, 4,962 | 0 of 2,149, 251 of 2,130 |
| 30,000 a second, and all stores pause once for 0.35 s | 981, 30,507, which continued 8 s later | 0 of 2,111, 491 of 2,087 |
| 90,000 a second, with 1,500 clients | | 7%, 69% |

By reading, a pause of the process counts as a backlog, which 50 ms then renews. An ordinary commit of over 100 ms counts as unread, and the client's own refusal makes it shed four more tries.
The revert has its own cost: at 45,000 a second with 1,500 clients, 52 of 60 puts of 200 KB had succeeded with it, and 1 without.

**Waiting instead of refusing, also not kept.** With the same signal, a blocked request backs off as at a full send queue, without the shedder, and fails after 500 ms. In a second
variant, a backlog begins only once every read has waited 200 ms for 2 s, so that a pause should not count. One figure for each run, on nine cores of a machine with a load average near 90.

| | Before | Waiting | Waiting, after 2 s of delay |
| --- | --- | --- | --- |
| Hot region: transactions a second | 99, 20 | 2,979, 3,717 | 2,213, 2,819, 1,879 |
| Hot region: reads a second | 1,345, 453 | 12,677, 16,072 | 11,157, 12,847, 10,458 |
| Hot region: worst lag, s | 2.1, 2.4 | 1.7, 1.8 | 2.2, 2.1, 1.9 |
| 18,000 a second with pauses of 0.5 s: refusals of a light client's 2,900 requests | 0, 0 | 16, 59 | 18, 71, 0 |
| Those within 500 ms | 0, 0 | 0, 0 | 0, 4, 0 |
| The benchmark's errors in those runs | 461, 12,108 | 2,504, 4,456 | 1,930, 5,226, 537 |

Both end the collapse. The first refuses 0.5 to 2% of the light client's requests, where the reverted fix refused 12% under similar pauses. But all of those succeed today, and the stores are below their
capacity, so it still trades one failure for another. The second variant's result suggests that the stores need over 2 s to drain after repeated pauses, which we did not trace.
Untried: fail a blocked request only if its own client has many waiting, which would spare a light one. The first variant on an idle machine was not measured either.

## Cost

- Far more workers than cores serve up to a quarter less beyond saturation, as in the table above.
- While survivors are saturated, they serve about a tenth of their rate until their elections have ended, for about a second.
- A stalled leader among saturated stores is replaced after 2.3 s instead of 1.15 s, and a hung disk [after up to that long](hung-disk-beside-slow-disks.md).
- A transfer of leadership to a saturated store waits until its load falls.

**Tests.** `crates/torpor-sim/tests/hazards/saturated_stores.rs`, the last two of `crates/torpor-routing/tests/routing/retries.rs`, and the
unit tests of `window_scale.rs`, `timers.rs`, `speed_meter.rs` and `failure_detector.rs`. `make stress-test` runs the five scripts.
