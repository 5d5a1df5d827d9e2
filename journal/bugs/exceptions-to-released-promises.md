# Open: fixes that break a released promise

**Found by** a model's comparison of the fixes with the released promises. The manual had described the first three as ordinary behavior, and the fourth is fixed.

| Promise | Breach | Why it stays | Expected failure |
| --- | --- | --- | --- |
| A lock without a decision is aborted after 2 s | A live attempt in over 256 regions holds its locks for up to a minute | It cannot decide before its last lock. With the abort, [it never commits](transaction-over-many-regions.md) | `lock_of_a_live_large_attempt_ends_within_2_s` |
| Writers wait for a reservation for at most 0.5 s | They wait for a distant bulk command's round trip | With 0.5 s, [the command never ends](import-never-ends-above-500ms.md) | `distant_deletion_delays_no_writer_beyond_an_ordinary_reservation` |
| A `Feed` call ends if its store fails | A store that lacks memory ends a call that is unread for 10 s | Otherwise paused calls block other replays without a limit. A half-sent transaction is now [read again](paused-call-keeps-large-transaction.md), but an order buffer is not | `limits/unread_feed_call_of_many_regions_is_ended.py` |
| A region with a majority lags by at most 3 s | Two members issue no timestamps with one store left in a large zone | With fewer witnesses, a member would need every store of a zone to start, or could start from an old disk | None: `feed_stays_fresh_with_two_members_and_one_store_of_a_large_zone` passes since the [witness sets](../registration-and-witness-sets.md) |

A further breach was fixed: [a store without replicas](store-without-replicas-refuses-feed.md). The fix for [a dead bulk command](dead-bulk-command-stalls-key.md) was undone.
