# `status` and the status page said false things

A model's independent test of the monitoring saw each of these repeatedly. Most had one cause: a missing value was shown as a default.

| What it showed | Cause | Now | Test |
| --- | --- | --- | --- |
| After a member's restart or pause, live stores were down, and no region had a majority | Not heard yet counted as down | A node is `unknown` until the member has listened for 2.5 s. `status` then asks the other members | `stores_are_unknown_and_not_down_after_a_member_restarts_or_resumes` |
| A restarted store gave its uptime as its lag | That is only a lower bound | It is `catching_up`, and its lag is null or NaN. An alert of its own covers that | `lag_of_a_restarted_store_is_unknown_until_every_replica_has_a_resolved_timestamp` |
| `healthy` beside 1,003 leaderless regions | Reports of different ages made the count unreliable, so the verdict ignored it | The count is a lower bound over each store's last three reports, and is a problem | `transfers_are_not_counted_as_leaderless_but_a_lost_leader_is` |
| `healthy` for 2 s while no store answered | Members wait for their timeout | One of five stores must answer the caller. Asking all would cost 1,000 connections, and blame the cluster for one bad link of the caller | `cluster_is_not_healthy_from_the_moment_that_no_store_answers` |
| Throughput dipped and then rose by 70% around a silent store | The sample was dated after the wait for that store | Each answer has its own time, and an incomplete sum is unknown | `rates_are_right_or_unknown_around_a_silent_store` |
| A region that had just woken had a rate of 0 | It had no earlier index | Unknown | The same |
| Unconfirmed data looked live for 10 s, and keys lost repeated spaces | No timer; CSS | Dimmed after 2.5 s; kept | `test_unconfirmed_data_is_dimmed_when_it_is_old_and_keys_keep_their_spaces` |

By reading, two more were fixed. `without_majority` ignored the new voters of a joint configuration. And the error for a region that had not reported yet
named its boundaries, which a client that is limited to a prefix may not see; it now names the region's ID.
