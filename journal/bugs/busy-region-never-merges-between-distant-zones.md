# A region with steady transactions across regions did not merge between distant zones

**Found by** a model's independent test on real processes. Release 0.3.0 has it too.

**How it showed.** At a round trip of 150 ms and 20 such transactions a second, `merge` timed out after about 20 rollbacks. At 195 ms, a `move` took 5 to 28 s,
and once timed out with an error that blamed the target's links. Writes committed, and the lag stayed below 2.3 s.

**Cause.** The source must resolve every lock and freeze within the merge's timeout, of which the reports take 3.5 round trips. And a leader
begins no change while its resolved timestamp is over 750 ms late, as it mostly is with a lock at such distances. The source did not even stop granting locks then.

**Fix**, only at round trips of 100 ms or more. The source refuses locks from the target's first query on, also while it is late, and freezes once it has caught up.
The timeout exists to bound the freeze, so the time before it no longer counts. The target's leader has a replica of the source on its own store. While that hears from its leader and has no freeze in its log, and no
voter has reported one, the timeout ends no sooner than 0.6 s later. That lasts for 2 s at most. The message is local, so no encoding changes.

In the simulator, all 72 merges at 120, 150 and 196 ms then took 1.5 to 2.5 s, without a rollback or a failed transaction. In half of them the target was busy too.

**Cost.** Transactions across regions wait for that merge. And such a region now freezes at all, so a store can fail during that. The table has 126 such failures, at 14 moments:

| Round trip | Merge | Lags above 3 s | Worst lag |
| --- | --- | --- | --- |
| 196 ms | None, in a busy region | 2 | 3.2 s |
| 196 ms | Of an idle region | 9 | 3.4 s |
| 196 ms | Of a busy region | 11 | 3.8 s |
| 120 ms | Of a busy region | 0 | 2.3 s |

| Option | Result |
| --- | --- |
| Freeze only once the last resolution is applied | Built. 17 lags above 3 s instead of 11 |
| Double the timeout with each rollback | Not built: a voter's failure then keeps the source frozen for that long |
| Raise the 750 ms by some round trips | Not built: the change's own round trips, and an election, would follow a longer lag |
| Refuse locks until the next try | Not built: the source would take no transaction across regions for seconds |

**Tests.** `region_with_cross_region_transactions_merges_between_distant_zones` and `feed_stays_fresh_if_a_store_fails_while_a_busy_region_merges_between_distant_zones`.

## A store fails during the merge

When messages were first batched, the second of those tests failed with 3 of 20 seeds, at up to 3.2 s. At first the scripts were given batches of one message, which hid that.
Batching was not the cause: a delayed link carries each message by itself, so only the schedule had changed. After the timestamps were pipelined, the worst of 40 seeds was 2.92 s.

**Cause.** While a voter is down, a change commits only after its certification, in three round trips. The feed waited for the detection, an election, the rollback and the unfreeze in series.
A source that never froze also appends an unfreeze, which blocked the resolution of the locks that its new leader had inherited.

**Fix.** The source confirms timestamps and reads once it has appended its unfreeze, and its claims omit that entry. The rollback is final by then, which the unfreeze itself relies on.
And in its first 2 s, a leader of the source postpones the unfreeze while it has locks and is late.

The table has that test's load in the simulator, with 40 seeds and each store paused at 8 moments (150 ms) or 10 (196 ms).

| Round trip | Variant | Median | 99th percentile | Worst | Lags above 3 s |
| --- | --- | --- | --- | --- | --- |
| 150 ms | Before | 1.96 s | 2.65 s | 2.92 s | 0 of 960 |
| 150 ms | The first change, or both | 1.91 s | 2.43 s | 2.55 s | 0 |
| 196 ms | Before | 2.45 s | 3.27 s | 3.83 s | 89 of 1,200 |
| 196 ms | The first change | 2.35 s | 3.21 s | 3.83 s | 40 |
| 196 ms | Both | 2.34 s | 3.04 s | 3.30 s | 25 |
| 196 ms | No merge | 2.47 s | 2.96 s | 3.13 s | 6 |

A new leader of the target could roll back at once instead of in its next round. That was built and dropped: it saved about 10 ms at the median, and nothing in the tail.

**Open.** At 196 ms the bound is still exceeded if the target's leader fails near the merge's commit. In the worst case it had just appended that entry. Its successor applied it 1.5 s after the failure,
and the consumer took another 0.6 s, in which it reloaded the routes. In one trace without any fault but the delay, a store also went on probation after a stall. That cause was not found.

**Tests.** `frozen_source_resolves_between_the_rollback_and_the_commit_of_its_unfreeze` and `new_leader_of_a_source_with_locks_postpones_its_unfreeze_for_a_limited_time`.

## Open: moves

A move has three steps that each wait for a moment at which the resolved timestamp is not late. In the simulator, 12 moves took 3 to 21.5 s at 150 ms, and 3.5 to 8 s at 196 ms. Refusing locks before each step
would end that, but every move of the balancer would then stop a busy region's transactions three times for about a second. It was not built.

`region_with_cross_region_transactions_moves_promptly_between_distant_zones` is an expected failure.

## Open: splits

In a model's independent test, one of 38 splits of a busy region that had just merged timed out after 30 s, at round trips of 195 to 200 ms.

In the simulator the merge seemed not to matter: all 218 splits of a just-merged region ended within 3 s. But at 200 ms, with 120 clients whose transactions span four regions, 8 of 40 splits of another
of those regions took over 10 s, and 3 had not ended after 60 s. With 60 clients, 1 of 50 took over 10 s.

The cause there is that of the moves. Without the condition on the resolved timestamp in `can_begin_change`, all 60 seeds of the test below split within 10 s. That is no fix, since the condition bounds the feed's lag.
Refusing locks before a split, as a merge's source does, was not built. The scheduler's own splits pass the same condition.

`region_with_many_cross_region_transactions_splits_promptly_between_distant_zones` is an expected failure.
