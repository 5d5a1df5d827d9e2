# Wrong clocks

## Problem

Two placement members ran 2 hours ahead for a few seconds. Every write then failed with "check the client's clock".
Reading the code showed five faults behind that one:

1. A region refused a `first_try_ms` more than 10 minutes from the timestamps, and clients took it from their wall clock.
2. The retry collection point jumped by 2 hours, and never moves back.
3. So did the history collection point, which dropped all history and failed every feed with a `max_hold`.
4. After the correction the physical part of timestamps stood still, and with it retention and the resolved lag.
5. A `max_staleness` read took its bound from the reader's clock, so it accepted a snapshot that was 2 hours old.

## Options

These were compared by reasoning. None has a measurable cost.

| Option | Verdict |
| --- | --- |
| On a refusal, the client dates the transaction again and resends it | Rejected. `first_try_ms` is part of the retry record's key, and a caller of `commit_txn` keeps the old value. Its next resend could execute a second time. |
| Never follow a step | Rejected. A new leader cannot tell a step from an outage, and a suspended machine's clock steps legitimately. |
| The Rust client calls `GetTimestamp` when it connects | Rejected. `prepare_txn` is synchronous, so `connect` would have to wait, also for `status` during an outage. |
| Every `Direct` reply carries the cluster's time | Chosen: 7 bytes a batch, and no round trip. Python calls `GetTimestamp` at most every 10 s. |
| Timestamps stand still while they are ahead | The old behavior. It converges fastest, but causes fault 4. |
| They advance at 90% | Chosen. At 50% a staleness bound would have to be halved, and at 99% a lead of 2 hours lasts 8 days. |
| Collection may advance at twice real time after a step | Rejected: that halves the retention meanwhile. |
| Collection ignores a step for one retention period | Chosen. After an outage the disk holds up to two periods of history once. |
| Collect retry records by the timestamps alone | Rejected. Existing gRPC programs use their own clock, and would fail for the 20 hours. |
| Collect them by the members' clock alone | Rejected. After a step of years they would never be collected. The lead counts up to a day. |

The upper limit on `first_try_ms` protected only disk space, and is gone. Safety rests on one rule, as before: a region
executes nothing below its collection point.

## What remains

A gRPC program that dates its identities by its own clock is refused if that clock is 10 minutes behind, or after two
members were ahead for [longer than the history retention](bugs/corrected-clock-step-refuses-writes.md). Its record may then have been collected, so it needs `GetTimestamp`.

## Checks

Six real processes, with a preloaded library that offsets `CLOCK_REALTIME`. (Nodes did not start under libfaketime.)

| Case | 0.1.0 | Now |
| --- | --- | --- |
| Two members 2 h ahead for 5 s, and then corrected | `outcome_unknown`; a 10 s old snapshot is `too_old` | Writes and the snapshot work; timestamps stay on time |
| All members restarted with two 2 h ahead, and again corrected | The same | Writes and the snapshot work; `status` reports the lead |
| A client one day behind, or ahead, of that cluster | `outcome_unknown` | Writes work |

The simulator had limited a majority's clock error to 20 s, and its recovery check waited for the clocks. Without both,
1 of 1,500 seeds failed, because simulated clients still used their wall clock. They now run `ClusterClock` too,
and all 1,500 pass.
