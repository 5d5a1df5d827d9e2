# The loss of a distant zone exceeded the lag bound

**Found by** a model's independent check of clients' histories. Its script now passes, but at the limit of 200 ms **no margin is left**.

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

**Further causes** were waits for a free slot, each of which took a round trip.

| Letter | Cause | Change |
| --- | --- | --- |
| A | Each retry of a store was queued again at the member, and batches expired just before their answers arrived | A retry only renews its batch |
| B | A store's decisions expired just before their answers | A longer timeout |
| C | A store had two batches of decisions in flight | More, 25 ms apart |
| M | A member had four | More, after 25 ms |
| E | A new placement leader proposed its bound after its first entry had committed | It takes the inherited bound from its log, and proposes both at once |
| F | Each surviving voter first learned of its own lack of timestamps, and left the first turn to the other | An awake replica that has become first campaigns at once |
| H | A leader repeats its queries only when all have been answered | Not kept: that rule bounds the load |

Prototypes with 12 writers and 196 ms, in which C and M had no delay:

| Changes | Runs above 3 s | Median | Largest lag |
| --- | --- | --- | --- |
| None | 42 of 100 | 2.95 s | 3.53 s |
| A | 26 of 100 | 2.85 s | 3.76 s |
| M | 21 of 100 | 2.81 s | 3.31 s |
| E | 13 of 100 | 2.81 s | 3.26 s |
| A, B | 19 of 100 | 2.85 s | 3.37 s |
| C, M | 2 of 100 | 2.69 s | 3.16 s |
| A, B, C, M | 2 of 300 | 2.66 s | 3.20 s |
| Also F | 2 of 300 | 2.60 s | 3.16 s |
| Also E | 0 of 300 | 2.48 s | 2.93 s |
| Also H | 0 of 300 | 2.40 s | 2.88 s |

With the delays, 2 of 200 runs still failed. A feed holds its frames back for a check of its history, which half of the time began at a random
store. It now begins at the nearest member. The result is 0 of 400, with a median of 2.55 s and at most 2.96 s.

On processes, with two cores for each cluster, 24 losses took 2.31 to 2.83 s. With one core for each, 4 of 28 exceeded the bound, with 3.02 to 5.68 s. All
four were the third loss of the same round, during which simulator runs shared those cores.

**What this left.** If the consumer runs in the zone whose store and placement leader fail, 90 of 150 runs exceed 3 s, with a mean of 3.05 s and at most 3.55 s.
Locks keep a region about 1.3 s late before the fault, and the election, a decision and a commit bring the stores to 2.47 s on average. The timestamps have jumped by
then, so the consumer checks its history, first at the failed member, and polls again only afterwards. Sending that check to all members at once left 59 of 150
runs above 3 s, and was not kept. The stores alone reached 3.04 s once, so no change to the consumer closes the gap.
`feed_stays_fresh_if_the_nodes_of_its_own_distant_zone_fail` was an expected failure until 78ffb3e2.

**Cost.** While answers take over 25 ms, a store has up to 16 batches of decisions in flight, and a member 20.

**Tests.** `crossing_pre_votes_of_members_split_no_vote`, `late_timestamps_change_the_current_member_only_after_a_whole_cycle`,
`feed_stays_fresh_if_a_distant_zone_fails_under_cross_region_transactions` and `successor_continues_above_a_bound_that_it_has_not_applied`.

## Open

A later run of that scenario, with the consumer in the failed zone, still exceeded the bound now and then. The last row has a consumer elsewhere.

| Added round trip | Syncs | Seeds above 3 s | Median | Largest |
| --- | --- | --- | --- | --- |
| 196 ms | Fast | 2 of 300 | 2.63 s | 3.03 s |
| 200 ms | Fast | 4 of 200 | 2.70 s | 3.13 s |
| 196 ms | Up to 40 ms | 3 of 40 | 2.79 s | 3.10 s |

No further fix was tried. `feed_stays_fresh_if_a_zone_fails_at_round_trips_near_200_ms_with_ordinary_disks` is expected to fail.

A pause of the placement leader alone reached 3.19 s in 1 of 60 seeds, at 200 ms with 12 writers and syncs of up to 30 ms.
A store's [cut from the members](placement-cut-lags-between-distant-zones.md) lags for longer, and has another cause.
