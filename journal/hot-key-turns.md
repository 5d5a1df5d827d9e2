# Turns at a hot key

## Problem

Nearly all failed requests of the Remora mix were refusals at its hottest accounts, on separate machines and with a frozen store. Such
an account is offered about 60 transfers a second, and serves one for each *turn*: a reserved read, the client's other reads, a
replicated lock and a replicated decision. Each round trip in a turn lowers the key's capacity.

## Changes

- **Handoff.** The leader answers the next reserved read from the resolution itself, at its commit timestamp. That saves a timestamp and
  the resolution's replication. The request must have arrived before the lock was appended, or its snapshot would not be fresh. The
  lock must also be applied: a deposed leader could otherwise append a delayed copy of a lock that was decided long before. The second
  rule comes from reasoning, and has no script.
- **The first snapshot.** A client that has had a conflict reserves both accounts. It used to read the hot one again after the second
  reservation. Now both reservations read, and the first snapshot counts if the second shows a version that is not newer.
- **Stalls.** A queue admits what it expects to serve in time, by a moving average of its turns. One turn of 0.5 s during a failover nearly
  tripled that average. A sample now counts as at most four times the previous one.

## Measurement

These are simulated, with 1 ms between zones, one run each, and with each change added to those above it. A burst has 100 transfers. In
the other columns, 500 transfers arrive at a fixed rate, and one of six stores freezes. The figures are the sums over the six stores.

| Design | Burst, s | Failed at 33/s | At 42/s | At 50/s |
| --- | --- | --- | --- | --- |
| Before | 2.08 | 23 | 216 | 590 |
| Handoff | 1.86 | 8 | 42 | 175 |
| The first snapshot | 1.83 | 6 | 46 | 177 |
| Stalls | 1.83 | 0 | 4 | 113 |

The other accounts were absent in these runs. An absent row has no timestamp, so the first snapshot never counted, and its row shows only that
the additional read costs nothing.

On processes, one binary with a temporary switch ran `workloads/hot-transfers.toml` alternately without and with all changes, including the
[deferred resolutions](deferred-resolutions.md). Everything shared four cores of a busy machine.

| Case | Before | After |
| --- | --- | --- |
| 32 in flight: transfers/s | 384, 415, 410 | 427, 479, 418 |
| One of six stores frozen, 200/s: failed | 0, 0, 0 | 0, 0, 0 |
| The same at 450/s, of which the hottest account gets about 100: failed | 580, 427, 528 | 239, 164, 207 |

A key that is offered more than its capacity still refuses the excess. The Remora mix at 140,000/s with a frozen store, which had
400 to 1,200 failures, needs a whole machine and was not run again (`scripts/measure-performance.sh frozen-store`).

## Options that were not built

| Option | Reason |
| --- | --- |
| A handoff in one region | The value may not be shown before its entry commits, and the read's timestamp and confirmation already run beside that |
| A read of an undecided value | It would show an application a write that can abort |
| A get without a timestamp for the other account | It saves a round trip only while the store's newest timestamp is older than the snapshot, which is rare under load |
