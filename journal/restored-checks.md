# Restoring the checks of P4 and P5

## The problem

The silence checker had gained an exception for each failing seed. A review asked it once a second about a made-up
message from every idle region with connected voters, and it accepted 32%. The main holes:

- A change excused everything until all former stores were connected, which a dead one prevented forever.
- One bad link between two placement members excused every region.
- A displaced leader could send any number of messages, for any time.
- A follower's catch-up was timed from the last message, so each message excused the next.

A link with 2% loss or 21 ms of delay counted as cut for P4 and P5, and named feeds were exempt from P4.

## Budgets

Only an event outside the region's protocol grants messages: a request, a command, a new epoch, a fault or its repair.
The counts are the steps of Raft that the event needs, each twice. The times are those of the design: 2 s to hibernate,
after a second to detect a fault and one to react. Unfinished work may retry, so a budget earns one exchange per round
while a fault keeps it from finishing. [The simulator's page](internals/simulator.md#message-budgets) has the table.

Two kinds of message do start a clock, and both are counted. A handover spends one of two permitted transfers, and a snapshot
chunk spends a part of the region's size.

| Version | Seeds | Made-up messages accepted |
| --- | --- | --- |
| The old checker, as the review measured it | 1,000 | 32% |
| Budgets; any message may draw on a return of leadership | 300 | 5.5% |
| Mild links count as connected; a return stays permitted through later faults | 1,000 | 13% |
| Only a handover or a vote request starts a transfer | 2,000 | **2.2%** of appends, 14% of election requests |

In the third row, 85% of the acceptances were permitted transfers. The probes of the last two rows also cover regions with mild
faults, which the review left out.

### What the first derivation missed

These were added after the product had failed on them, so they deserve the most suspicion.

| Addition | Why it is no exception |
| --- | --- |
| A second for the work itself, after a fault or a return | The first times had only detection and hibernation. A removed replica campaigns for about 3 s before it is dropped |
| A write has two steps, not one | A leader that wakes may have to probe a follower |
| A reservation's read can start 3 s late | That is the documented lock wait |
| A change stays open while its move lasts | It gains no message |
| A full disk impairs a change or a return | The replica answers but cannot be created, like one with a hung disk |
| Any fault restarts the time for a return of leadership, which allows a second try | The design limits only the rate of returns. It gains no try |
| After another fault among the voters, an isolated store has 750 ms | Its leader really is lost. The old checker had no limit there. [Since withdrawn](failing-seeds.md#changes-to-checkers) |

Still loose: a lock earns retries for 4 s even after it was resolved, a busy region accumulates unused messages, and every
repeated command is a new cause.

## Mild links

A failover takes about a second to begin, and five round trips. So 200 ms each way is the most that fits into 3 s. The
simulator loses whole messages, and at 2% the ten of a failover all arrive in four of five tries. At its next level, 20%, they
do in one of nine. Reordering is mild up to half a round. A worse link is impaired, not cut: it allows retries at a bounded
rate, and only for work that exists.

## What the checks found

| Finding | Result |
| --- | --- |
| A replica that was cut from its leader during a merge sent a report in every round | Fixed |
| Extra rounds pushed an undecided lock every 12 ms | Fixed |
| Extra rounds repeated a read's query every 10 ms | Fixed |
| Leadership returned 50 ms after a stuck worker resumed | Fixed |
| Two candidates deposed each other for over 3 s across a link with up to 200 ms of delay | Fixed |
| A listed leader handed over to a dead store, or woke to probe a current follower | Fixed |
| A voter that is cut from its leader and misses a move campaigns after the change has ended | Fixed; the script is in `missing_voters.rs` |
| Two consumers at one follower lag by 1.0 to 1.1 s under large puts; one lags by 0.3 s | Open, in `known_gaps.rs` |
| Extra rounds repeated a merge's reports | Slower extra rounds after a gap left 49 messages in 10 rounds, of 60. Now only one round in each interval retries, for reads and merges |
| A paused store sent a burst of merge reports, which had queued behind its log sync | Fixed: a follower relays at most one in half a round |
| A cross-region write timed out although both regions had leaders. A cut had lost a greeting, so the coordinator's witness dropped two lock replies, and the pings that followed succeeded | Fixed: a dropped reply fails its call. A dropped request still waits for its deadline. TCP cannot lose a greeting alone |
| Under large puts, a leader's commit index trails its followers' acceptances, and the lag reaches 3.5 s | Open; one seed in 2,000, without a script |
| With chunks of 300 bytes, a new replica is still pulling when the recovery check reads it | [The check now waits](failing-seeds.md#changes-to-checkers) up to 30 s. A longer pull is in `known_gaps.rs` |

Named feeds needed only a test consumer that acknowledges beside its reads.

## Mutations that had lost their scripts

| Mutation | Why its script missed it |
| --- | --- |
| `snapshot_read_ignores_writes_in_flight` | Gets passed without the barrier's wait. The script now also scans |
| `replica_hibernates_with_lock` | The script ended before any replica hibernated. It has its own now |
| `snapshot_source_is_behind_its_offer` | Unknown: its script detects it again, unchanged |
| `write_uses_timestamp_below_newest_commit` | It survived every script and 100 seeds, since the lock table orders conflicting writes. A lock can still overtake a write whose *condition* it meets |
| `released_read_span_records_no_timestamp` | The lock table makes it redundant. Without both, serializability fails |
| `survivor_answers_replaced_replica` | It survived. The script now delivers a delayed append to the survivor |

## Unused seeds at 190c305

Of the seeds 300,000 to 303,999, seven fail. [Failing seeds](failing-seeds.md) has their causes, and the later runs.

| Checker | Seeds |
| --- | --- |
| P5 | 300135, 300608, 301019, 303514 |
| P4 | 301456, with 3.13 s |
| Recovery | 301792 (a read), 302956 (throughput in an overload) |
