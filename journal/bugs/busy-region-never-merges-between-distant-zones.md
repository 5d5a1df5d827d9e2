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
