# Overload at the edge

## The problem

`flow-control.md` bounds the work inside a worker. Before a request reached one, feed polls still shared the client threads
with thousands of unary calls (22 s of lag), and nothing bounded responses (3 GB on a store of 1 GB).

All runs are `torpor bench scenario overload`, on a machine at load averages of 10 to 30 with a shared disk. Rates
drift by 30% within minutes, and most figures are single runs.

## First step

Feed threads, paced socket reads, the memory budget and response costs were measured only together. Lag was then below
0.9 s in 13 of 14 cases and 1.04 s in `large-txns`, with no election and at most 770 MB. Unary calls are left unread
because refusing one costs nearly as much as serving it. Ten seconds hid two defects, and the light client showed another.

## Further steps

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| `greedy-client`: 507 of 2,000 light operations failed, p50 610 ms | The worker's inbox is FIFO, ahead of the fair windows | A separate queue | 93 failed, p50 124 ms |
| Those 93, and 33 in `large-values` | A full write buffer closed the window for every client | Throttle before closing | 0 in every run of 10 or 15 s. 123 in a run of 30 s with a clock step, unexplained |
| `large-txns` for 30 to 45 s: 366 to 711 elections | Consecutive large syncs, one of 22 MB, exceeded 750 ms | Twice the time for a large sync | Only with the next two |
| The log thread used 17% of the core to clear pages | Large folios come from memory that the host has unmapped | Writes of 64 KiB, and eviction | See below |
| Eight transactions received and refused for each commit | Shedding lasted 100 ms, whatever the size | A limit on bulk cost in flight | Refusals at the stores in 30 s: 1,312, then 333 |

The last three together, alternating for 15 s: 3.4 and 6.6 s of lag with 2,130 and 2,392 elections before, and 1.1 and
1.8 s with none after. Allowing for a frame's transfer time then gave 0.87 s, and 2.0 s with two suspicions, against 1.8 s
between them, so its gain is not shown. Charging scans for deleted keys was not measured alone.

The stall timeout has since risen from 750 to 1,150 ms, and the factor for large syncs is deleted. Without it, 30 s of
`large-txns` had no election, and the longest sync took 180 ms.

CPU time to write and sync 8 MiB, two runs each:

| One write | With eviction | Writes of 512 KiB | Of 64 KiB | Both | `O_DIRECT` |
| --- | --- | --- | --- | --- | --- |
| 38, 105 ms | 12, 10 ms | 4, 28 ms | 5, 7 ms | 6, 7 ms | 1.1, 1.4 ms |

`O_DIRECT` is best, but needs aligned batches in the log's format.

## Wrong guesses

- That retries caused the wasted transfers. Charging the retry budget by size left the refusals as they were: they were first tries.
- That deleted table files stalled the syncs. The time was in `write`, not in `fdatasync`.
- That eviction alone would fix the log. Its only run was the worst: 400 ms for a write of 7 MB, and 2,952 elections.
- A lag of 23 s looked like a stuck feed. The run also took 22 s too long by the wall clock, so the machine's clock had stepped.

## Reservations

2,000 callers on one gRPC connection commit 215 increments of one key a second, and 1,000 callers 291 (five shared cores).
A commit that waited for a stream would allow two a second. Plain writes that wait for a reserved key can still take every stream.

## An independent review

Load averages were 21 to 42, on five cores unless stated. Each figure is one run. The new loads were temporary variants
of `many-keys`, with other key counts, value sizes, read sets and consumers.

| Load | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| `ManyKeys` for 10 s, 64 MB stores | 6.9 s and rising | Recent writes were dropped before a feed could have them, and the engine's change index is slower than the writes | Keep unsent writes, and report a lagging live feed as congestion (not measured apart) | 0.82, 0.66 s |
| `LargeTxns`, 64 MB stores | 2.2 s and 22 elections, in one of two runs | Probably the write buffer, which blocked the worker at 2 MB | Block at 40 MiB at least | 0.52, 0.50 s, no election |
| `large-txns` | Up to 280 ms to send | Two copies for each follower | Frames share the entry | At most 50 ms |
| 10,000 read ranges, up to 30 s old, in a busy region | 3,654 elections | Each range searched all history since the read, on the worker | Scan short ranges instead | None, 0.58 s |
| 150 keys each, one consumer of old values | 4.7 s with the first rule | A get for each key is several times slower than the writes | Throttle all writes for feeds | 3.2, 3.2, 4.3 s |
| 10 keys each, 31 consumers | 13.4 s with the first rule | The feed thread is saturated | The same | 8.0 s; on ten cores 3.4, 4.9 s |
| The last two | | Reacting at 500 ms of lag is too late | React to 100 ms of full frames | 2.9 s; on ten cores 2.8 s |

These stayed under 1 s with no election: 1,000 puts of 90 KB, transactions of 8 MB in 8 regions, of 10,000 tiny keys, and of 7 MB
in 1,000 regions. `greedy-client` with old values had 1.5 s. A restore beside a deleting client had 0.9 s instead of 2.5 and
2.8 s; the old figure was not reproduced first, so its cause remains unknown. `expand --add 1` had a transaction p99 of 48 ms
before and 37 ms during, so the earlier 508 ms did not recur, although nothing was changed for it.

The age of the message queue alone did not help the simulator's two consumers: the follower still fell 660 ms behind. The throttled
rate was a constant, which a core that is 64 times slower never reaches. It now follows the admission window.

The simple mix in a closed loop, three runs each, side by side with commit 79211f5. Every other change since then counts too.

| | 79211f5 | With flow control |
| --- | --- | --- |
| One operation at a time: read p50, ms | 0.38, 0.41, 0.60 | 0.45, 0.54, 0.60 |
| 4,096 in flight: 1,000 operations/s | 51, 52, 67 | 48, 52, 64 |
| 4,096 in flight: failed requests | 0, 1,286, 15,203 | 0, 0, 0 |

## Costly feeds

Four consumers of old values lagged by 8.9 s, and the late reaction was blamed. A profile showed another cause: 37% of the
stores' CPU time went to searching up to 1,024 unsorted versions of a write buffer's partition. Each get sorted only its own
row, so the next key searched them again. Guessing before that profile, at iterators and repeated reads, had only reached 4.3 s.

Worst lag of any consumer in seconds. Each figure is one run of 8 s, at load averages of 17 to 29.

| Changes | `old-values` | `many-feeds` |
| --- | --- | --- |
| None | 9.9 | 6.3 |
| All but sorting the whole partition | 4.4, 4.2 | 2.8, 2.7 |
| Only sorting, and one iterator for each write | 3.3 | |
| All but sharing old values between consumers | 1.8 | |
| All but the falling throttled rate | 2.5 | 4.8, also unsorted |
| All but keeping frames small on a saturated thread | | 5.6, also unsorted |
| All | 1.2 | 2.5 |

Keeping a live feed's writes for 6 s instead of 3 came last, with sorting for reads of the change index. Sixteen consumers of
old values had 5.4 and 6.9 s before those two, and 5.0 s after.

By the code, a replaying consumer could cause throttling in its last 3 s, and a slow ordered one between its pauses. Both
rules were changed, but `late-feeds` had no congested round with either version. `slow-feeds` had none with the new rules.

## A signal of the store's own delay

The rule above compared the store's time with the consumer's, so a slow consumer could throttle writers. And `many-feeds` still
had 5.5 and 6.2 s. Counters every 0.35 s, and a trace of each frame, showed three causes:

- The throttle alternated between an eighth of its rate and half a second at full speed.
- Throttled regions hibernated, which dropped their recent writes. Each consumer then read the engine, and shared nothing.
- A consumer that is 1 s behind asks the other replicas too, so all three stores did that.

Two designs without a write limit were rejected unbuilt. A lower priority for workers would also delay rounds, and let replaying
consumers starve writers. Encoding on the worker slows one replica, which the windows do not follow.

A live feed's task now reads the whole frame instead of 512 KiB, so one poll's wait shows whether the engine keeps up. Worst
lag in seconds, one run for each figure, at load averages of 22 to 55:

| Step | `many-feeds` | `many-old-values` |
| --- | --- | --- |
| The new signal, 32 MiB of frames for all busy feeds, and a limit that halves and then grows by 20% a round | 2.2 | 2.5 |
| Growth of 5% near the previous congestion | 12.9, 2.8 | 6.1, 12.8 |
| No hibernation under a backlog, 60% of a thread instead of all, pauses of 1 s instead of 0.5 s, and a corrected count of busy feeds (not measured apart) | 2.7, 2.0, 6.5, 2.5, 2.1 | 2.6, 1.2, 2.0, 1.7, 2.5 |

The first row was luck: the second has the same defects. Its 12.8 s were engine reads, and its 12.9 s had only six congested rounds and
were not traced. Slow growth removed the later peaks, which stayed at 0.4 s in the trace. It costs throughput: `many-feeds` serves 2,000
to 2,900 a second, against 1,800 and 3,600 before. The run with 6.5 s shared its cores with a compiler.

## A whole machine at twice its capacity

A copy on seven cores reproduced the read p99, but not the lag. So the cause of the lag is inferred, not shown.

| Finding | Change |
| --- | --- |
| The benchmark's consumer took about 8 µs for a transaction, and decoded, ordered and checked on one thread | Three threads, and prefetching |
| A saturated load thread held 65,536 operations, which is seconds of its work | The excess counts as `not_sent` |
| By the code, a queue at twice the capacity holds 500 ms before its first waiter is 250 ms old. The inbox was full too | Refuse by the expected wait, and take 2,048 requests in a batch instead of 512 |
| A twentieth of the reads are scans of ten rows, which could wait 1.5 s as bulk work | They wait 500 ms |

With separate cores for the load, read p99 was 1.75 s. The larger batch, with a first rule for the expected wait that never took effect, gave
1.94 s. The limit for short scans gave 0.68 s, with three cores for the stores instead of two.

On 32 cores, all changes together gave a worst lag of 1.4, 1.4 and 1.3 s, and a read p99 of 0.61 to 0.68 s. The earlier runs had 28.8, 1.4
and 14.0 s, a p99 of 2.6 to 3.5 s, and served 303,000 to 371,000 a second instead of 318,000 to 331,000. They did not alternate with these.
The feed's store counted 57 to 118 congested rounds over its workers, so the write limit may account for some of the gain.

## Liveness by pauses alone

Single runs of 4 to 10 s at load averages of 14 to 37. Rates drifted by 40% between runs of one binary.

**The lost throughput.** The rule for the expected wait never counted a departure, so a queue refused everything from its second
period until it was empty. Its test had only an upper bound for the wait. The fix was not measured alone. With it, `greedy-client`
served 47,900 and 44,800 a second with batches of 2,048, and 58,700 and 53,000 with 512, which also refused a fifth as many.
Commit 32c0966 served 71,000 and 48,800. So the limit is 512 again. The whole machine was not measured again.

**Large transactions.** Blaming frames of 16 MiB was a wrong guess: frames that start at 2 MiB gave 1.87 s of lag. With the first changes
below the runs had 0.72 to 0.97 s, and 32c0966 had 0.80 to 1.04 s between them. The final code had 1.13 s, and the code before 1.11 to 1.20 s.
So neither a regression nor a gain is shown. The 702 elections did not recur with any version, and their cause is unknown.

**Liveness.** A lag of 3 s no longer ends it, and a pause of four rounds does, instead of 1 s. Counting rounds keeps a stalled worker's time
out of the pause. Unsent writes were also dropped after 2.5 s while their budget was half to fully used. With five busy loops on the
store's core, `many-feeds` reached 3.8 s and ended at 0.17 s. Another run reached 4.6 s. The old code peaked at 3.3 s early in its one such run, so
its failure to recover was not reproduced.

Transactions a second, and congested rounds, beside one more consumer of old values (`--consumer-pause`):

| Load | No such consumer | Pauses of 1 ms | 150 ms | 500 ms |
| --- | --- | --- | --- | --- |
| `many-keys`, which saturates | 131, 158; 0 | 90; 12 | 81; 11 | 105, 103; 0 |
| `late-feeds --scale 2`, which offers 400 | 382; 0 | | 358; 0 | 351; 1 |

So a consumer with short pauses limits writes as a prompt one does. A slower one costs only CPU time. The old rule was not measured
with it. `slow_or_hung_consumer_slows_no_writer` fails if every full frame counts as congestion. It passes without the liveness
rule, since its engine is faster than a round, so only unit tests cover that. A script with a slower engine passed that mutation too, for
an unknown reason, and was not kept.

**The first peak.** A trace of `many-feeds` showed 92 MB in the first frames instead of 32, because no feed counted as busy yet. None was
full, so the signal came 500 ms later. Encoding and sending took only 18% of the core over a run, so sharing encoded writes was not built.

| Worst lag, s | `many-feeds` | `many-old-values` |
| --- | --- | --- |
| Before | 2.4, 2.9, 4.3 | 1.6, 2.1 |
| Overdue polls count as a backlog (not kept, as one more rule) | 1.9 | 1.3 |
| And the limit falls to a quarter in each round (not kept) | 1.8 | 0.8 |
| Instead: the first frames share the budget, saturation is sampled at the round, and only the first step is a quarter (not measured apart) | 2.0, 2.1, 2.8 | 1.4, 1.3 |

**Slow start.** Writes ran at full speed for about four rounds before the congestion reached the leaders, and the lag peaked at that time
multiplied by the ratio of the write rate to the feeds'. A store with twelve live feeds now says so in advance, and the limit stays within
twice the admitted rate. By itself that took `many-feeds` to 0.96 and 0.99 s, and `many-old-values` to 0.81 s, at the same rates. These runs had a
higher priority than the machine's other work. The run beside busy loops was not repeated. Consumers that divide the keys by ranges count in full.

## Open

- A feed whose poll times out subscribes again, and is not live until it has caught up.
- A feed that is not live still takes CPU time from saturated writers.
- Each consumer's frame is encoded separately.
- The simulator has no feed threads, so it does not run the rule for their saturation.
- The write limit has not run on a large cluster.

## Loads that an independent user found

Three one-core stores, on a shared machine. Each load was reproduced at least twice before its fix, and run once or twice after it.

| Load | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 200 transactions commit 16 ranges of a busy region, 1 s after reading them | Each range was compared with every write since | Scan the range, unless it has more rows than that search would cost | 4.8 s, 3,674 elections | 0.4 s |
| Six feeds with 10,000 ranges in that region | Each write was compared with every range | A binary search for each key | 8.5 s, 2,185 elections | 0.4 s |
| 64 commits with 500 conditions on values of 1 MB | The values were copied, on 16 threads and again on the worker | Fewer threads, and a budget for costly validations | 4.1 s, 5,390 elections | 0.8 s |
| A deletion of 500 such values, beside 100 `Feed` calls with old values | Each call read 24 MB at a time | Smaller reads gave 1,172 MB. The calls now also wait for the memory budget | 1,286 MB | 868 MB |
| One greedy gRPC connection | The gateway shed every connection's requests for its refusals | Shed only for the refused ones | 40 to 52% of a light client's requests failed | None |
| 400 loops that open and cancel feeds | An abandoned subscription kept its slot for 10 s | 1 s, if the slot is needed | A new consumer waited 7 to 8 s | 0.7 s |
| A second user: 1,000 commits whose condition fails on a value of 290 KB | The outcome is replicated and stored with that value | The validation budget counts it | 16 s, 1,229 MB | 0.3 s, 237 MB |
| Commits of 9,999 keys beside 600 range locks | Every pair of a key and a lock was listed | One search for each lock | 2.1 s, 3,310 elections | 0.9 s |
| 1,000 commits of an old read range of 300,000 rows | Each searched the change index, and was charged only for its age | A charge of 4 ms | 2.2 s, 3,356 elections | 0.3 s |

The first validation budget let no such transaction commit: its first part spent the budget, and its others were refused. The
transaction that spends it now keeps it. Competing ones can still each hold one store's, so 64 of them committed only once in 10 s.
Each `Feed` call still holds some old values outside the budget, so their number is now limited. Each of the two searches found new
loads within 15 minutes, so a third would probably find more.

The user's three criticisms stand in part. Admission does not know the stored data that a request reads. One long batch of a worker
still causes elections in all its regions. The gateway's retry budget is shared by its connections.

With the shorter waits and retries, 155 of the light client's 2,173 requests failed in `queue-head`. A skipped key was charged a tenth
of its time, so too many scans were admitted. At four times that charge, 1 and 51 failed.
