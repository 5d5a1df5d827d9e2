# Hot rows

## The problem

Under 1% of the Remora mix's transactions, on a few rows, took a whole cluster down. On 30 separate stores the mix was
73% served with 14.9 s of lag and no fault. Without its transfers it was 99.8% served with 0.9 s. On three local stores,
300 transfers a second kept their rate over uniform rows, and fell to 0 to 10 when one row got 65 of them
(`workloads/hot-transfers.toml`, commit 79211f5).

Five mechanisms fed each other. Each release scanned all waiters against all waiters. A waiter was answered `Locked`
within 150 ms, and resent its payload at once. Each old lock cost five log entries a second. Three retry loops were
nested. And a waiter kept its locks in other regions, so the queue spread to cold keys.

## The design

`docs/architecture.md` describes it: a queue for each key, one parked request for each waiter, wait-die for a transaction
that holds other keys, early refusal of the excess, and reservations that turn a conflicting read-modify-write into a
turn. Wound-wait went, because a wound is a decision at the timestamp service that then has to reach a coordinator. A
transaction that dies learns it from its own request's answer.

## The floors

**Hold time.** From one grant to the next, a read-modify-write across regions needs a snapshot read, the way to the client
and on to the coordinator, one replicated lock and one replicated decision. An uncontended transaction does the same in a
row, so one client's rate is about the most that a row can commit: 1 / 3.8 ms for two regions, and 1 / 2.0 ms for one.

| Row | Floor | Measured time for each commit |
| --- | --- | --- |
| A counter in one region | 2.0 ms | 1.8 to 2.2 ms |
| One of eight accounts, two for each transfer | 3.8 ms | 8.6 ms, with the wait for the other account |
| The hottest row of the hot transfers, three regions | over 3.8 ms | 7.5 to 8.9 ms |

Eight accounts allow four transfers at a time, so 4 / 3.8 ms = 1,050 a second with a perfect schedule. The goal of 1,200
is above that. It needs a successor to read a value before its commit is decided, with cascading aborts, or an atomic add
that needs no read. Neither was built here.

**Messages.** A transaction costs 8 Raft messages in each region: an append to two followers and their answers, for the
lock and for its resolve. The floor is 4, if every resolve rides on another append. Transfers in two regions measure 16.1
alone and 16.3 under contention, against 49 without reservations. So contention adds almost nothing now, but an uncontended
transfer in three regions still has its 47 messages.

## Alternatives

Commit 1e69d57 has a switch for each, and 63d3e02 removes them. Each ran by itself, three times, with `torpor bench
scenario contention --regions 1000 --duration 2s`. Six clusters ran at once, each with its load on five cores of one
32-core machine, so the highest loads were short of CPU. The figures are commits a second.

| Design | Counter, 64 clients | Transfers, 32 clients | Hottest row: closed loop | At 3 times that | At 10 times | Other keys' p99 at 10 times, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Reservations with wait-die, each of which reads | 436-469 | 362-371 | 84-92 | 53-62 | 30 | 16-19 |
| **Only the last reservation reads** | 409-462 | 378-399 | 92-99 | 58-60 | 30-36 | 16-20 |
| No reservations: queues and backoff | 316-341 | 260-273 | 68-76 | 23-28 | 6 | 37-411 |
| Reservations in key order | 438-466 | 346-350 | 4-49 | 12-29 | 12-48 | 6-21 |
| Coordinator at the hottest key's leader | 433-488 | 369-385 | 86-94 | 50-63 | 26-28 | 16-19 |

- **Only the last reservation reads** gains 6%, and removed the leader's test of whether an earlier snapshot is still
  current. It was kept.
- **No reservations** takes 3.8 attempts for each transfer and 7 for each increment, and its p99 is about four to six times as long.
- **Key order** needs no restarts, but a transaction waits in a long queue while it holds its first key. Its capacity
  was so low that its last three columns are at far lower loads than the others'.
- **The hottest key's leader** gains about 3%, within the noise, and needs a count for each key in the client. With three
  stores a third of the coordinators are there anyway.
- **An uncontended resolve that waits for the next append or round** first showed no effect at all, because a local cluster
  removes `TORPOR_` variables from its nodes' environment. With the variable renamed, three alternating runs on four busy
  cores gave 9.8 to 12.6 Raft messages for one client's transfer instead of 16.2, and 16.8 to 17.6 instead of 17.0 to 17.9
  under contention. The worst lag rose from 0.23 to 0.33 s, and the rates were within the noise. A read of such a key also
  has to ask for the decision. It does nothing for a hot row and was removed. A full version is measured below.
- **Never waiting while a key is held**, for a transaction's first one or two restarts, ran only in the simulator. At
  3,000 transfers a second the hottest row fell from 113 to 98 and 78.

Blind writes across regions first locked the contended region and then the others, which held the hot key for three
replicated entries. No run above recovered from the burst within 5 s. The coordinator now waits for a reservation in
memory, and then locks all parts at once. Recovery takes 3.2 to 4.3 s, but on 32 cores, so that change's own gain is unknown.

## Results

`journal/performance-of-0.2.0.md` has the figures. Two goals are missed.

- Contended transfers reach 465 a second, not 1,200.
- At 3 and 10 times its capacity the hottest row keeps 63 to 80% and 39 to 54% of its rate, not 80%. The simulator, in which
  work takes no CPU time, gives 122 a second at 900 transfers and 113 at 3,000. So the queueing itself loses little. The
  workload's other rows commit five times as much at the highest load, which doubles the p99 of other keys, and probably
  lengthens each step of the hold as well.

### Against 79211f5

Six stores and 40,000 regions, three alternating runs of each commit on a machine that ran nothing else, without a warm-up.
The host took much CPU time from the second run of a6990c2.

| Operations/s | Commit | Read p99, ms | Transaction p99, ms | Worst lag, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 79211f5 | 60, 34, 28 | 70, 46, 45 | 305, 313, 328 | 0 |
| | a6990c2 | 142, 50, 52 | 154, 58, 62 | 313, 324, 315 | 0 |
| 150,000 | 79211f5 | 45, 29, 38 | 117, 89, 135 | 365, 338, 346 | 87, 26, 88 conflicts |
| | a6990c2 | 51, 241, 48 | 140, 856, 114 | 354, 465, 434 | 1,123, 6,488, 541 refusals |

So on this machine the old code did not collapse, and the new code has the longer tail and refuses more. The cause was not
examined. An earlier comparison, on a noisier host, did show the collapse at 150,000: 79211f5 had 3.10, 1.65 and 3.08 s of lag and
17,000 to 29,000 elections, and 58a4695 had 0.46 s and one.

### On a busy machine

Three later runs had ten cores of a machine with a load average of 15 to 22 and a shared disk, and lasted 5, 3 and 3 s.

| Case | Result | Bottleneck |
| --- | --- | --- |
| Transfers, 32 Rust clients | 168, 402, 355 a second; one client: 83, 172, 140 | The hold time: see the floor above |
| Hottest row, closed loop | 51, 77, 49 a second | |
| At 1 time that | 51, 76, 47; other keys' p99 24, 16, 49 ms | |
| At 3 times | 51, 55, 60; 23, 19, 18 ms | |
| At 10 times | 34, 32, 36; 32, 26, 53 ms | Probably each step's latency under the other rows' load |
| The burst | Not measurable: p99 was 0.6 to 0.9 s before it, also with the older binary | 200 writes a second were at the key's capacity |

At 10 times, the cores were 61% busy. `perf` puts half of that in the kernel, and 25% in `_raw_spin_unlock_irqrestore` and
`finish_task_switch`, which are wake-ups. No function of Torpor has over 1%. Transfers over uniform rows, without
contention, slow down too: from a median of 5 to 6 ms at 100 a second to 19 to 25 ms at 1,500 on five cores, and from 11 ms
to 16 ms at 2,000 on ten.

## Starvation

One key's queue admits 2 s of work, at most about 1,000 increments. A refused client kept no priority, so some of 1,000
committed nothing.

**A full queue now admits by age.** An older request takes the index of the youngest reservation, which is refused. The age
is `reserve_for.first_try_ms`, which the runners keep across refusals. In the table's test the queue holds a fifth of 1,000
clients, and each gets 9 to 13 of 10,000 turns. In 12 s on five busy cores, with about three turns for each of 1,000
clients, the least was 1 by Rust and by gRPC. With 2,000 it was 0 and 1, at little more than one turn each. There is no such
run of the old code. Three options were rejected on paper:

- A queue *sorted* by age. A gRPC caller whose clock is ahead would starve behind any queue, also one that is not full.
- Replacing blind writes too. Their callers keep no age, so they would always lose.
- Resending a refusal inside the runner. The excess would be refused after 10 s, and not early.

**Python's collapse** to 17 a second was in the client. A trace of 1,000 threads showed the time from a grant to its commit's
answer rising from 0.03 to 1.15 s, with the process at over one core. The holder competes for the interpreter lock with the
other threads, so reservations expired, the queue admitted fewer, and more refused threads ran. Now at most 32 threads call for
the same keys, and the others sleep in order. The old client fell from 235 a second with one thread to 122 and 61 with
1,000, half of which committed nothing. The new one rose in all four runs, from 93-137 to 113-273, and every thread committed.
That limit was for each `Client`, so 400 threads with 25 of them still fell from 140 to 45 a second, and 20 threads committed
nothing in 10 s. With one limit for the process it was 146 a second, and every thread committed (one run each, busy).

**A dead client's reservations** were granted in turn, and each expired after 0.5 s. A leader is not told of a closed
connection. So at an expiry it answers `Busy` to that connection's queued reservations, and live callers resend them. After
`kill -9` of a gRPC client with 30 waiters, the next caller commits after 0.52 to 0.60 s. Before, it was refused after 3.1 s.
A paused gRPC client keeps its connection, so its store resends for it, and other callers wait 0.5 s for each turn.

## Deferred resolves, built in full

In commit 305191f a resolve waits for its region's next entry, or until the middle of the round. Bulk transactions and
busy keys do not wait. 6e1519a removes it. These are three simultaneous pairs of runs on five busy cores each, with
three-region transfers over uniform rows. The counts are for one transfer, and the segments include background traffic.

| Transfers/s | Resolve | Raft messages | TCP segments | Median lag, ms |
| --- | --- | --- | --- | --- |
| 100 | **At once** | 23.7-23.8 | 69-70 | 155-160 |
| 100 | Deferred | 20.2-20.6 | 64-65 | 170-193 |
| 1,500 | **At once** | 14.3-15.9 | 22.0-23.5 | 162-215 |
| 1,500 | Deferred | 13.0-13.5 | 22.9-23.1 | 163-186 |

So the 47 messages became about 44. Under load, entries already share appends and messages share packets, and no packet was
saved. The guess that it helps where packets are the limit was wrong for three stores; many stores were not measured.

A first version waited for three quarters of the round, and for busy keys too. It reached 18.5 Raft messages. But one client's
transfers among eight accounts fell by 14 to 32%, probably because each read met a lock and asked for its decision.

## Faults that review and simulation found

- A queue admitted a request whose expected wait was its caller's whole timeout. When it was full, each caller would leave
  just after its grant, and the key would idle until the reservation expired. It now admits two thirds.
- A coordinator could wait 3 s in each of several queues. It then reached its own timeout, and its caller had to report a
  later refusal as an unknown outcome. The simulator's burst without faults found it.
- A reservation's age counted from its request. After long waits the commit took a new identity, and queued behind its own
  reservation.
- The error of a 4 KiB binary key was larger than gRPC clients allow trailers to be.
