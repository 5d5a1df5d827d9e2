# Credit: excess load waits in the client

## The problem

Release 0.4.0 collapsed under many clients. Requests waited in the stores' sockets, one per packet, where no admission rule saw them.
Stores then worked for callers that had left, clients repeated those requests, and slowness counted as failure. Three one-core stores
that paid 60 µs for each packet served 3,000 of 80,000 offered operations a second, against 15,500 at their peak.
[Flow control](flow-control.md) had rejected credit, because one request from each of 360 clients is already many. That missed the gain: a
client that waits for a reply sends larger messages.

A prototype served 50,000 of those 80,000. Without its one message in flight it served 24,500, and without its limit on cost 43,800 at
four times the delay. With the old timeouts and proxies, a hot region lost a third of its transactions. On 30 machines at twice
Remora's load it served 98% instead of 90%. Serving the newest request first, and shifting reads to other replicas, gained nothing, and
were dropped. [The rules](internals/flow-control.md#credit) are its successor.

**The figures below are single runs on eight cores of a shared machine, at load averages of 60 to 130.** Repeats differ by about 15%.

## What changed from the prototype

| Problem | Change | Effect |
| --- | --- | --- |
| The p99 rose below capacity | Messages are paced from 10 ms of standing socket delay, not from 2 ms of any | See the results |
| A failover at a busy store was slower | Timeouts grow only with the delay above 40 ms, and a long silence ends the ban on proxies | Unchanged timers below that |
| A path that became longer looked like a queue for minutes | A delay cannot exceed the time since the event loop last had no input | Unit test only |
| Gateways, coordinators, bulk work and old stores had no credit | A router infers one from refusals | It replaces `Shedder`, `RecentRefusals`, displacement and the limit of 900 ms |
| Light connections lowered the first limit | It follows the rate of the connection that a random unit of cost comes from | Unit test only |
| A request failed after 2 s | It waits until shortly before its deadline | 100,000 concurrent Python puts |

## Waiting until the deadline

The first version did only that. Every simulated overload then failed its checker: a backlog of one whole timeout outlasts the 3 s
within which latency must be normal. Both promises hold if a burst can be told from a lasting overload.

- Serving the newest first, or the backlog at low priority, was rejected by argument. Both starve a closed loop of many callers, which
  first-in first-out serves without an error.
- A queue that had grown for a quarter of the timeout, and needed half to drain, counted as overloaded. That passed the simulator, but
  refused 39% of 100,000 Python puts on a busy machine, where starting them took that long.
- It must now have grown for half the timeout. So a burst that the store can serve within one timeout is never refused. In a lasting
  overload the waits before all tries add up. Their limit was 1 s at first. A contended transaction can then wait 3 s more at the store,
  which failed 2 of 160 seeds. With 200 ms and two queue delays, 1 of 260 failed. So such a request also states only the rest of half
  its timeout to the store, which fixed that seed.

`burst_leaves_no_backlog.py` offers 8 s of overload with a timeout of 10 s. By this rule that is mostly a burst, whose backlog is served
instead of dropped, so it misses its 3 s.

## Tuning

The Remora mix at 80,000 a second, in thousands served, of which transactions:

| A message is full at | Read credit for each write credit | A commit that has read waits | Worker target, gain | Served |
| --- | --- | --- | --- | --- |
| 16 gets | 1 | Not at all | 100 ms, 0.5 | 26, 12 |
| 64 | 4 | Not at all | The same | 31, 13 |
| 64 | 4 | A quarter of the send delay | The same | 32, 13 |
| 64 | 4 | All of it | The same | 42, 11 |
| 64 | 1 | A quarter | The same | 39, 13 |
| 16 | 4 | A quarter | The same | 39, 10 |
| 128 | 2 | Half | 200 ms, 0.5 | 43, 11 |
| 128 | 4 | All | 200 ms, 0.5 | 46, 10 |
| 128 | 4 | Half | 300 ms, 0.25 | 49, 12 |

In the first row the controller cut the credit to a dozen gets, although the packets caused the delay, and most messages were commits
that skipped the pacing. The choice is 128, 2, half, 200 ms and 0.25.

In `hot_region_collapses_without_zone.py`, transactions then fell to 1,500 to 1,800 a second. The share of the reads was a wrong guess.
Commits that had read, and their reruns, came first and took all write credit, although they mostly conflict. With a queue of their
own it served 3,700. Ordering by arrival instead of by deadline gave 1,800 again.

The inferred credit first grew only by a sixteenth in each round trip. The simulator's cross-region puts fell from 1,625 to 1,102, since the
requests that precede a throttle drive it to its minimum. It now doubles until its next refusal.

## Priorities and groups

A client states both in the headers of its stream or call, which release 0.4.0 ignores, so a request carries no further byte. Between
stores, a request with another class than the default has a wrapper of version 7. Low priority has an eighth of a share in the workers'
windows, and its own controller. The group has no effect yet. Gets with either take the general path, not that of the lists.

`Batch` states a cumulative limit on operations, as QUIC does for streams. A limit on the unanswered ones would let 512 waiting
reservations keep out the commit for which they wait. The store raises it for operations that wait for keys, so clients need no such rule.

## Results

Thousands served a second, by the scripts in `tests/processes/stress`. The build also has this release's cheaper gets and writes. The
figures of 0.4.0 are from the prototype's review, on a quiet machine, so neither column shows credit alone.

| Load | Offered | 0.4.0 | Now | Worst lag, s |
| --- | --- | --- | --- | --- |
| Remora mix | 8, 16, 32, 80 | 8, 15.5, 14.7, 3.0 | 8, 15.7, 30.8, 42.7 | 0.6 |
| Hot key | 12, 24, 48, 120 | 12, 24, 31.1, 14.5 | 12, 24, 48, 120 | 0.3 |
| Hot range | 3, 6, 12, 30 | 3, 6, 6.6, 3.9 | 3, 5.8, 10.7, 12.5 | 0.5 |
| One slow store | 6, 12, 24, 60 | 6, 11.4, 9.7, 1.2 | 6, 12, 22.7, 36.2 | 0.6 |
| 2,000 clients | 6, 12, 24, 60 | 6, 2.8, aborted | 6, 13.4, 19.8, 50.2 | 0.4 |
| 4 clients | 50, 100, 300 | 50, 80, 88 | 50, 82, 115 | 0.6 |

Below capacity, in three alternating runs at 8,000 a second, 0.4.0 had a read p99 of 24, 27 and 23 ms and this build 19, 19 and 25.
Transactions had 53, 67 and 52 against 43, 46 and 57. No request failed. Beside an import, which now has low priority, the gets' p99 was
53 ms. The import took 18 s. 100,000 concurrent Python puts took 4.5 s without an error, in one run.

## Open

- **`burst_leaves_no_backlog.py` recovers in 11 s.** In one of three runs its light client also had two errors.
- **2 of 300 simulator seeds miss the 3 s of recovery** (69 and 124 at the time). In both, one queue was never found to be in a lasting
  overload. Each queue judges by itself, and starts again when it is briefly empty. One judgment for each client and store is untried.
- **`hot_region_collapses_without_zone.py` passes one run in four**, with 1,100 to 3,100 transactions a second. The failing run that was
  read had thousands of refusals a second, so a worker target of 100 ms may help. One run with it and three other changes served 3,700.
- **Reads that every replica refuses make 45 calls each in 10 s.** The deleted shedding rule held them under two once the region had reported an
  overload, and its test was deleted with it. The test is back as an expected failure. One probe for each stalled region, for which the other reads wait, is untried.
- After short pauses, 172 of 342,000 operations failed, presumably at contended keys.
- `AdaptiveTimeout` and `WindowScale` remain. Their removal was not tested.
- The delay of plain gRPC streams in the sockets is not measured, so only Rust clients make low priority yield credit.
