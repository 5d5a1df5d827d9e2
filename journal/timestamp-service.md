# Timestamp service: batching, the bound and elections

**Problem.** Stores suspect themselves after 750 ms without a timestamp, so the service must fail over in
about half that, without elections on a busy machine, and a timestamp may cost one round trip. All times
below are simulated (1 ms round trip, 1 ms syncs). Options without numbers were rejected by reasoning.

## Choices

- **4 batches in flight.** With 1, a request that just misses a batch waits two round trips. Without a
  limit, the leader's message rate follows the store count. 1,000 simultaneous requests make 5 batches.
- **Confirm through one follower**, the one that answered the last heartbeat first: 2 messages per batch
  instead of 4. If it dies, the next broadcast confirms within 50 ms.
- **Renew the bound even when idle.** Stores ask every 100 ms anyway, and an idle mode would make the first
  request wait for a sync. The whole idle service costs 116 messages/s and 544 log bytes/s.
- **The bound leads the clock, not the last timestamp.** Otherwise each quick leader change adds 250 ms of
  lead. After 50 restarts in a row the lead is still at most 250 ms.
- **Issue just below the bound when a renewal is late.** If only the present clock could be issued, syncs
  slower than 250 ms would make every bound expire before it commits, and the service would stop for good.
- **Timeouts run on a clock that counts at most 80 ms per call**, and the member asks for a call every
  60 ms. Comparing the wake-up with the deadline would miss a pause that ends just at the deadline.
- **Resign for a slow disk only if both followers are 4 times faster.** An absolute threshold would cause
  elections, which need syncs, just when a shared disk stalls. With 400 ms syncs everywhere there is none.
- **Extend election retries by the measured sync latency**, not by exponential backoff, which would still
  be long when a partition heals.

Failover takes at most 356 ms over 20 heartbeat phases, and 566 ms if the leader can send but not receive.

## Failures

- Random retry delays had nanosecond fractions, and `MonotonicTime` has microseconds. `poll_timeout` rounded
  down, so a simulated driver spun forever just before the deadline. It now rounds up.
- Seven safety rules were removed one at a time to test the checker. 100 random seeds caught five: no
  confirmation, no bound, no wait for an appended decision, no sync before an acknowledgement, and dropping
  unfinalized commits. They missed two: answering before an entry of the own term is applied, and accepting
  an acknowledgement from an earlier term. Each of those now has a scripted test that fails without the rule.
  3,000 seeds passed with all rules, and 1,000 after the changes below.
- The cluster simulator found that a leader whose links lose 60% or delay by 0 to 1.7 s kept its leadership: enough
  heartbeats arrived to prevent elections, but timestamps took seconds. Longest time to another leader over 50 seeds:

  | Change, cumulative | Delay | Loss |
  | --- | --- | --- |
  | Resign unless a follower acknowledged 4 of the last second's 20 heartbeats; ignore heartbeats after a resignation | over 2 s | not run |
  | Followers relay the resignation to each other | 1.57 s | the same leader in one seed |
  | Require 8 of 20 | 1.95 s | the same leader in one seed |
  | The old leader waits 900 ms before it campaigns (it had been winning again) | 1.93 s | 1.24 s |
  | It repeats the resignation on a timer, not in reply to late acknowledgements | 1.27 s | 1.22 s |

  The price is that no leader is stable if every round trip between members exceeds about 500 ms.

## A flood of size reports

**Problem.** On 300 two-core stores with 2,000,000 regions, a bulk load took every region past 64 KiB, and each reported
its size. One leader examined 12.4 million reports for 316,000 updates. For 6 minutes stores had no timestamps 5,380 times,
and one member resigned 11 times. It ended when balancing was switched off. The code shows three causes:

- The stores' resends were the first suspect, but a member already ignored a copy of a batch that it held. The copies
  reached the leader because the member's queue was first in, first out with a timeout of 1 s by age, and 100 stores
  with 512 reports each are 3 s of work. A batch was forwarded just before it expired, the leader examined it, the member
  discarded the answer, and the store sent it again. Each expiry also freed a slot, so the limit of 4 in flight did not hold.
- The sizes that had arrived made some stores look larger, which started 41,000 moves.
- The 5 ms between two passes counted from the start of the first, so passes of 5 ms or more ran back to back.

**Changes.** Statistics have their own queue at stores, members and the leader, the bulk lane, and a backoff at stores. A report
queue expires only without progress. Balancing ignores bytes during a burst of size updates. Passes are spaced by their duration.
The work of a report round was already bounded at 512 reports, and is unchanged.

Measured with the flood test at 300 stores and 153,600 sizes, in simulated time with 10 ms syncs, one deterministic run each:

| At members and the leader | All answered after | Reports examined | Most examined during one timestamp request | Longest wait of a descriptor |
| --- | --- | --- | --- | --- |
| Neither change | 42.8 s | 205,323 | 4,096 | 5 s, where the test stops waiting |
| Only expiry without progress | 14.3 s | 153,603 | 128 | the same |
| Only separate queues | 15.6 s | 157,236 | 512 | 31.5 ms |
| Both | 15.3 s | 153,651 | 128 | 31.5 ms |

The test's stores resend nothing while it waits for a descriptor, so the first row understates the duplicates.
When one of 12 stores' sizes arrive first, balancing ordered 113 needless moves, and now orders none.

Six real stores with 5,000 regions and a preload of 600 MB are too few for a backlog: the leader examined 1,994 reports for 1,994
updates, and none expired. The read p99 was 1,065, 33, 7 and 23 ms with the changes (the first during a compilation), and 10, 66 and 37 ms with a slightly
older build, on a shared machine with load averages of 60 to 98. That shows only that sizes arrive over the bulk lane.

**Rejected without a run.** A backoff between members: one batch is in flight, and the leader drops a copy of it. A backoff for
descriptors: feeds wait for them. A smaller pass budget: building the view is not counted in it, and the right value depends on the machine.

**Not measured.** The flood was not repeated on real processes, so the effect on timestamp latency, the gain of the bulk lane and of
the stores' backoff, and the scheduler's real share of time are unknown. Unit tests check the two schedules. One pass still
holds the member's mutex for its whole duration. Write rates share the statistics queue, so they are late during a flood.
