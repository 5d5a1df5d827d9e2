# Keys expired late during a drain

**Found by** the independent audit's scenario `collection`, in two of two runs on seven cores that were 87 and 92% busy.

**How it showed.** While a store was drained and refilled, beside splits, merges and moves, one and two keys were deleted 2.03 to 2.15 s after their deadlines.
The bound without a fault is 2 s.

## Cause

The drain was a wrong guess. 340 simulated runs with drains and dense region changes gave at most 1.54 s. One of three audits with a temporary trace
of the deletions gave 2.32 s. There, three keys were blocked for 2.07 s in a region that did not change, and whose other keys took writes. The block began with a transaction
of adds to exactly those keys, which had a timeout of 5 ms.

We infer that its coordinator timed out, and that its release passed its request for the lock. A coordinator recorded an abort only if some request had not
*ended*, and one that had timed out counted as ended. So the late lock lasted for the lock timeout of 2 s. The script below forces that order.

The trace and the code showed three smaller delays, of up to 500 ms each.

1. A deletion that a transfer or a change had refused or dropped waited for its repetition.
2. The region's replicated bound held the time of that repetition, so a later term or epoch could also wait for it.
3. One late round enlarged the error of a worker's clock until its period ended, which can be never.

## Fix

- A failed attempt records its abort whenever a try of a request for a lock had no definite answer. The leader then removes a late lock at its first query.
- A leader that cannot append proposes no deletion, and repeats the dropped ones in the first round in which it can. The bound counts those in progress as due.
- A worker also keeps 512 periods with an error of at most 200 ms. Both lists give lower bounds of an age, so the higher one deletes no key early.

**Cost.** One entry in the placement log for each such attempt, and up to 20 KB for each worker. No encoding changed.

**Tests.** `lock_that_arrives_after_its_timeout_and_its_release_delays_no_expiry`, `deletions_resume_as_soon_as_a_transfer_has_failed` and
`late_round_delays_no_later_key`. The replicated bound has no test of its own.

## Not traced

- In the trace on four saturated cores, one scan of deadlines took 0.9 s. Each new term or epoch starts one.
- Another tester once saw expiries 6 to 8 s late under rotating kills on saturated cores. That was not reproduced.

**A second test.** A model's independent test timed 49,083 expiries beside clock steps, pauses, kills and region changes, and none was early. Without pauses or kills, the latest
took 0.89 s. Under partitions single ones took 2.5 to 4.7 s, as before the fix, which was not traced. No outcome of 427,000 requests was wrong, a quarter of them with timeouts of 1 to 15 ms.
