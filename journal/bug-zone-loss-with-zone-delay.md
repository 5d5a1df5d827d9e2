# The loss of a distant zone exceeded the lag bound

**Found by** a model's independent check of clients' histories. It is reduced, and **still open**.

**How it showed.** With 190 ms between zones and 12 cross-region writers, a pause of the placement leader's zone gave 3.1 to 4.7 s of lag.

**Causes.** A script in the simulator, with six writers, gave up to 6.2 s and showed two.

- The surviving members start their pre-votes 100 ms apart, which is about one trip. Each granted the other's, both became
  candidates, and they split the vote. Their random retries differ by less than a trip, so one run split six votes in a row.
- A batch of timestamps moved the store's current member at each retry, after 150 ms, although its answer was on the way. Decisions
  then went to the failed member first.

**Fix.** A pre-candidate ignores the pre-vote of a member with a higher ID and an equal log. The current member changes only after a whole cycle
without an answer. Letting the higher ID abandon its own pre-vote instead would let a member that cannot hear delay all others.

| Version | Load, round trip | Runs above 3 s | Largest lag |
| --- | --- | --- | --- |
| Before | 6 writers, 190 ms | 4 of 8 | 6.0 s |
| No split vote | The same | 4 of 24 | 3.35 s |
| Both | The same | 1 of 24 | 3.04 s |
| Both | 12 writers, 196 ms | About a third of 100 | 3.61 s |
| Also up to 8 batches of decisions while all are late, not kept | The same | 31 of 100 | 3.46 s |
| Also late decisions to every member, not kept | The same | 69 of 100 | 3.67 s |

On processes, with five clusters on five cores, 3 of 14 losses exceeded the bound, with at most 3.29 s. The others took 2.74 to 3.0 s.

**What remains** is a sum of round trips. Locks keep a region 0.6 to 1 s late before the fault. The first timestamp follows the fault by
1.17 s: the timeout, the pre-vote, the vote, and two more round trips. Each lock then needs a decision, which takes up to two round trips
through a follower, a commit, and a check. Saving a round trip in the new placement leader would touch the rule that keeps timestamps unique, and was not tried.

**Tests.** `crossing_pre_votes_of_members_split_no_vote` and `late_timestamps_change_the_current_member_only_after_a_whole_cycle`.
`feed_stays_fresh_if_a_distant_zone_fails_under_cross_region_transactions` is an expected failure.
