# Seeds that failed for lag, silence or recovery

**Found by** the simulator's long runs: 15 of the seeds 2,000,000 to 2,019,999 at 26897c9, [earlier ones](../failing-seeds.md), and new seeds during
this work. None violated safety. The goal of no failure in 50,000 seeds is **not reached**, and no run of that length was made.

| Version | Seeds | Failed |
| --- | --- | --- |
| 26897c9 | 2,000,000 to 2,019,999 | 15 |
| d62e3a2 | 3,400,000 to 3,407,999 | 3 |
| 8c33e59 | 3,500,000 to 3,504,999 | 1 |
| 53428db | 4,000,000 to 4,019,999 | 6 |
| Before d6638dc, with the disk probe | 4,100,000 to 4,103,999 | 2 |
| The same with a new leader's early bound, without the campaign budget | 4,200,000 to 4,209,999 | 1 |
| 0877faf with the fixes of elections and snapshots up to 08fbbb4 | 9,100,000 to 9,109,999 | 0 |
| Just before 08fbbb4 | 9,200,000 to 9,206,999 | 2 |
| Just before 018047b, with its fixes | 9,300,000 to 9,310,999 | 5 |
| Shortly after a2619112, with the fixes for 172 and 1107 of this range | 0 to 3,999 | 1 |
| aed7e6e, in a run of 50,000 that was stopped early | 9,700,000 to 9,728,999 | 11 |
| 71c55373, in a run that stopped at its limit of failures | 16,957 seeds from 94,000,000 | 22 |

Those for lag and silence are [traced below](#seeds-from-94000000). None lost a write or gave a wrong row. The simulator runs cluster version 5, so it lacks the fixes that need 6.

| Check | Seeds, above 94,000,000 |
| --- | --- |
| Silence | 131, 905, 2198, 3398, 4658, 8200, 8509, 12757, 13611, 16963 |
| Freshness | 3441, 3658, 3920, 4737, 5963, 15376 |
| Service during or after an overload | 7872, 8730, 10310, 13982, 14520 |
| [A feed ended with `too_old` after a restart](second-restart-ends-feed.md) | 12141 |

## Fixed

Each script fails without its fix. A seed replays only at its own commit, so the link between a seed and a script is read from traces.
For the two oldest causes, the script was written from their recorded description.

| Seeds | How it showed, and the cause | Fix | Script |
| --- | --- | --- | --- |
| 620649, 637059 | A child had no majority. The store that lacked it kept the parent, whose leader claimed it but sent no entries | A holder that waits for a stalled store is dropped like one without a leader | `parent_whose_leader_has_stalled_vacates_the_range_of_a_child_that_needs_the_voter` |
| 3101772 | The same with a parent that had missed a merge's rollback | Only a frozen holder is kept | `parent_that_missed_the_rollback_of_a_merge_vacates_the_range_of_a_child` |
| 643652 | A log-only voter could extend a candidate's log, but not replace its uncommitted end | It may, where that equals a delayed append | `former_leader_replaces_its_uncommitted_entry_with_those_of_the_log_only_replica` |
| 2008385 | A replica within one merge was offered a later one, and would neither become log-only nor drop its data | The rule compares the two merges | `replica_with_an_earlier_merge_becomes_log_only` |
| 2012250 | A listed candidate waited 750 ms for a voter with a slow disk, while the other lacked its replica | After any refusal it waits one turn | `listed_candidate_waits_one_turn_after_the_refusal_of_a_missing_voter` |
| 3000800 | Nobody answered a removed leader, which sent appends for 3 s | Its claim is rejected | `leader_that_was_removed_during_a_pause_steps_down_without_the_directory` |
| 3001117, 3004254 | A candidate waited for the objection of an outgoing voter that it never asked | It counts the voters that it asks | `voter_that_is_cut_from_its_leader_with_the_exit_in_its_log_becomes_silent` |
| 2008873 | A vote request was answered seconds after its election | It is dropped | `delayed_vote_request_of_a_handover_gets_no_answer` |
| 2003411 | The same for the pre-vote of a silent store | It is dropped | `isolated_store_does_not_answer_the_delayed_pre_votes_of_an_outdated_candidate` |
| 4011251 | The same for a removed replica | It does not answer | `removed_replica_does_not_answer_the_delayed_pre_vote_of_a_silent_store` |
| 3404319 | A move's outgoing leader handed over to the store that had just stalled | Among equal logs it prefers a store without probation | `outgoing_leader_does_not_hand_over_to_the_store_that_has_just_stalled` |
| 4009306 | A stalled leader won again with its longer log, while its successor still created the third voter | It abstains for 1.15 s if the other two are a faster majority | `stalled_leader_leaves_its_successor_the_time_to_create_a_voter` |
| 3503743 | A client suspected every store, and all members that it knew had been replaced. It never tried a store again | Without a healthy node, half of its topology requests go to a suspected store | `client_that_suspects_every_store_reaches_the_successors_of_all_members` |
| A script | A feed's search at the stores held a range back for up to 32 searches in a row, and lagged by 1.58 s | It ends after 250 ms | `feed_in_a_reconnected_store_catches_up_during_splits_and_moves` |
| 2018645 | [A slow pull](slow-pull.md) | | |
| 3303472, 3402684 | [A member misses a replacement](member-misses-replacement.md) | | |
| 2002665, 3004034, 4003604 | [An idle store's disk](idle-store-hung-disk.md) | | |
| 4006649 | [A stall of the service](service-stall-deposes-leaders.md) | | |
| 4005451 | [Stores miss a new member](stores-miss-new-member.md) | | |
| 4101400, 1107 | [Answers to delayed messages](answers-to-delayed-messages.md) | | |
| 201591, 3405054 | [A resuming member](resuming-member-deposes-leaders.md) | | |
| 9101060 | [A slow former leader wins again](slow-former-leader-wins-again.md) | | |
| 9100251 | [An outage wakes an outdated voter](outage-wakes-outdated-voter.md) | | |
| 9203181 | [A late placement leader](late-placement-leader.md) | | |
| 619231 | [An isolated store campaigns](isolated-store-campaigns.md) | | |
| 172 | [An absorbed leader keeps probing](absorbed-leader-keeps-probing.md) | | |
| 9400045 | [Merge reports during a held rollback](merge-reports-during-held-rollback.md) | | |
| 9308515 | [Unbounded extra rounds](unbounded-extra-rounds.md) | | |

The first rejection of a removed leader also told the new term to replicas that a recovery had replaced, which could then have elected a leader.
An existing script caught that before it was committed.

Five of 3,000 seeds failed because the simulated operator's drain began after the recovery check had found the regions settled. Its requests now end with the load.

## Open

| Seeds | Cause | What was tried |
| --- | --- | --- |
| 607076 | Only a log-only replica can commit an inherited or confirmed split | [Reduced to one transfer](blocking-pull-waits-for-backlog.md). Expected failure |
| 9201094 | 3.8 s of lag. With a limit of one campaign, a region waited for two others. Its winner was a move's outgoing voter, so a second election followed, over links of up to 150 ms | No script |
| 9304495 | With a retention of 1 s, a feed that was 0.96 s behind ended with `too_old`. After a placement election the timestamps were 0.2 s ahead, and the collection point follows them | [Fixed](election-collects-history-early.md). 9309023 has the same cause |
| 9308468 | A leader woke and probed a follower 0.14 s after a listed return, as the budget of an earlier fault ended | The wake-up is not traced. No script |
| 4006806, 9301076 | The recovery check sends 40 cross-region writes at once to limits that are scaled down, and one is refused as overloaded | The check was left as it is |
| 2015860, 2017494, 2018899, 4103825 | Needed work exceeds a budget: an election with a log-only catch-up, a pull's chunks, a catch-up that a transfer made possible, and one of the only voter with timestamps | The checker was left as it is |
| 3052 | A read repeated its query in each round over a link that delayed it by up to 2.5 s. The last answer followed the read's budget | It resembles 612350 below. The checker was left as it is |
| 4207280 | The scheduler begins moves after the recovery check has found the regions settled, and the audit asks a former voter | Not traced further |
| 3003908 | [A parent with an uncommitted change keeps the range of its child](parent-with-uncommitted-change-blocks-child.md) | Fixed |
| 3304724 | During faults among the members, a leader is replaced that the checker counts as having timestamps | Not traced. It resembles 3405054 and 4006649 |
| 3103761 | A removed replica in a joint configuration sends one round of pre-votes 6 s after its restart | Not traced further |
| 9707484, 9719108 | A consumer lags by over 3 s | Not traced. No script |
| 9701357, 9711179, 9729045 | A store sends over 160 checks to one neighbor in 4 s, despite the bound on extra rounds | Not traced. No script |
| 9701665, 9708710, 9711592, 9716452, 9717660, 9721571 | A region sends a message without a budget | Not traced. No script |

9201094, 9301076 and 9308468 pass at da9036c and at af0a09f5. Their schedules have changed, so that shows no fix.

## Recorded cases that break no promise

| Case | Why | Script |
| --- | --- | --- |
| A joint configuration is cut in halves | Two of four voters are no majority | `joint_configuration_that_is_cut_in_halves_commits_nothing_until_the_repair` |
| 612350: a read's query is answered late | That is the read's one round trip | `delayed_query_of_a_read_gets_one_answer_and_wakes_nothing` |
| 6472: a region wakes just before its store's isolation | It may stay awake, but no longer sends | `region_that_wakes_just_before_an_isolation_becomes_silent` |
| Large puts gave 3.5 s of lag | No longer seen: in none of 562 seeds with that overload, and at most 0.32 s in 100 runs of it alone | `overload.rs` |
| `requests_complete_soon_after_the_election_that_follows_a_freeze` failed at other seeds | It passes at the seeds 1 to 8 | |

## Recorded lags, run again

Each is one run on five cores of a busy machine, at d62e3a2.

| Run | Largest lag | Elections |
| --- | --- | --- |
| `overload`: `large-txns`, `large-values`, `batch` | 0.73, 0.95, 0.34 s | 0 |
| `overload`: `many-feeds`, `many-keys`, `many-regions` | 0.64, 0.65, 0.31 s | 0 |
| `failover --fault pause --regions 200000` | 1.43 s, and 1.04 s at 26897c9 | 68,388 |

With `--regions 2000000`, five cores are too few for the bound, and the runs suggest a **regression** that is not diagnosed. 26897c9 lagged by 9.4 s and served 95%.
a474743 with most of the fixes above lagged by 8.0 s and served 98%. fa0d4b7 did not finish in twice that run's time. d62e3a2 held no election, lagged by 19.8 s and served 7%.

The independent audit ran on the same cores, which it kept over 90% busy. With region changes under random cuts, no stall lasted until the end of a partition any more.
Without the benchmark's load, no running feed exceeded the bound in two runs, and three starting ordered feeds took 3.0 to 3.3 s, one of them without a fault. With that
load, one stall reached 3.25 s and two starts 5.3 s. Under limited bandwidth, one start took 5.1 s. None of these is diagnosed.

`feed-resume`, `overwrite` and a large cluster were not run again.

## Seeds from 31000000 and 41000000

Of 10,000 seeds from 31000000, 11 failed at 4a30ae9b. Seed 31006954 was [a wrong resolved timestamp](../uncertified-terms.md#the-gate-must-withdraw-a-claim).
Of 5,000 from 41000000, 9 failed at 45c49103. The other ten replay there too. Each fix has a mutation that its test detects.

| Seed | Cause | Fix |
| --- | --- | --- |
| 31002361 | Two joint voters without timestamps deposed each other, up to every 40 ms. The seed's lag has the first open cause below | Such a voter does not replace an unfit leader |
| 31002863 | A restarted placement leader won again before any store had reported, and recorded a restart. A feed then needed collected history | Its voters tell it that they have kept running |
| 31006579 | A member had abandoned its snapshot, and ignored the next chunks until the leader's timeout of 3 s | It answers them with `SnapshotAbandoned` |
| 41000232 | A frozen leader got checks but no region messages, so it missed the rollback | On fast links it steps down after 1.15 s, once for each freeze |
| 41001747 | A store had seen a stamp that a restored member lost. Only peers of one role stop for that, so the store never verified the member again, whose next start waited for ever | The member tells it that its registration has excluded the stamp |
| 41001774 | A member had missed one replacement, and did not ask the unknown leader to witness its vote. The gate stayed closed | It asks its leader |
| 41002825 | A source froze although a log-only follower could not report that | It does not freeze |
| 41001171, on a later build | The announcement of a restored member's lineage was lost, and later frames arrived. The diverged member kept voting, until an assertion stopped it | The transport closes a connection that drops frames after an announcement, and the simulator greets again. It has a transport test, and no mutation |
| 51001995 | A slow verdict outlasted the return delay of 1 s, so leadership returned after the checker's budget | The checker allows for the verdict |
| 41000147 | A store took a removed member for a store, and stopped for its old disk | [Each message names its sender's role](../registration-and-witness-sets.md#roles) |
| 31001296, 31006778 | The two members reached only a store outside the witness set, and did not ask it to relay | They do. The seeds no longer replay, so this is read from their traces |
| 31009358 | The first store of a returning zone to report became its only witness, and then failed | A failed witness stays for 1 s after another store of its zone runs. Also read from the trace |

These remain open.

| Seeds | Cause |
| --- | --- |
| 31002361, 31005656, 51002164 | A store returns, and within 0.4 s the only witness of its zone fails, and another zone too. See [the witness sets](../registration-and-witness-sets.md#a-running-store-that-is-no-witness) |
| 31002899, 31005995, 54000867 | After a zone's restore, one of its stores serves and supersedes a store of another zone, while another of its stores is refused. A region of those two [loses its majority](../registration-and-witness-sets.md#what-remains) |
| 41004585 | 3.04 s of lag: a new leader inherits a joint configuration, over links of 170 ms |
| 51000914 | 3.15 s of lag: two elections of the placement leader over a link of up to 200 ms, and then a region's |
| 52002489 | 3.15 s of lag with a limit of two campaigns. The only voter that could win campaigned 2.5 s after it had refused the other. We infer that it waited for that limit |
| 8800014, 53000558 | A leader was still rated slow 5 s after a stall, and was replaced once its followers were fit. A budget for that passed the second seed, but made the checker accept 21% of its made-up elections instead of 18%, so it was not kept |
| 52002432, 53000862, 53000657, 54000140 | A put across regions is up to 70 ms too slow after an overload, or too few requests succeed during one. Not traced |
| 53000652, 53000797 | An election without a budget, while partial cuts keep timestamps from some voters. Not traced further |
| 53001411 | 3.15 s of lag. Not traced |
| 54000651 | After the refusal of a restored zone, a new store's join times out. Not traced |
| 54001117 | An election without a budget. Not traced |
| 31008681 | Late answers to a read's repeated query, as in 3052 |
| 41003739 | An election without a budget after a partial cut. Not traced further |

A later build with these fixes failed 8 of 4,000 seeds from 42000000. None is traced: 42000867, 42002652 and 42003525 (recovery), 42003019 (lag), and 42000970, 42001437, 42002092 and 42002475 (elections without a budget).

Of 2,500 seeds from 51000000, 4 failed at 6d6ff110. Of 2,500 from 52000000, 2 failed with the changes to the witness sets.
Of 2,500 from 53000000, 6 failed at ff7dd3ce, and of 1,600 from 54000000, 4 failed at 99087ba9. No failure of these 9,100 seeds was a loss or a wrong answer.

## Seeds from 94000000

These were traced at 1f50f569, where 905, 8509 and 13611 pass, so their causes are unknown. The seeds from 100000 on failed in about 4,000 further
ones at that commit, and those from 200000 on a build with the fixes of this table. A seed replays only at its own commit, so each link to a script is read from its trace.

| Seeds, above 94,000,000 | Cause | Fix |
| --- | --- | --- |
| 15376 | Campaigns of regions without a majority took the two campaigns that the limit allowed | [They no longer start](hopeless-campaigns-delay-elections.md) |
| 2198, 12757, 103526 | A store was rated slow after its stall had ended, so leadership returned late | [Fixed](slow-verdict-after-stall.md) |
| 4658 | Leadership returned to a store that was rated slow, and left again | The same entry |
| 3398, 103060, 201268 | All voters were cut from the members, but one had timestamps through its zone's relay, and replaced the leader. By their descriptions, 41003739, 53000652 and 53000797 resemble these | The election is needed, and the checker did not know relays. It now grants one election there. `voter_that_has_timestamps_only_from_its_relay_replaces_a_leader_without_any` |

These remain open. The expected failures are in `known_gaps.rs`, unless the table names another file.

| Seeds, above 94,000,000 | Cause | What was considered | Expected failure |
| --- | --- | --- | --- |
| 3441 | A zone was down and a store had just returned, when the last other store of its zone crashed. The two members then committed nothing | It matches [a running store that is no witness](../registration-and-witness-sets.md#a-running-store-that-is-no-witness) | `feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_as_a_store_returns` |
| 4737 | After a session reset, a leader sent one claim in each round, for 2.8 s. The limit was drawn for 8 regions, which had since split many times | Larger chunks would pass the seed, but on processes the time is that of the visits | `feed_stays_fresh_after_a_session_reset_with_hundreds_of_rounds_of_claims` |
| 3658 | Likewise with a limit of two campaigns. The region's turn then fell into a placement election, and a store with a slow disk won | A limit that grows with the backlog is what saturates large stores | `feed_stays_fresh_during_a_failover_with_hundreds_of_batches_of_campaigns` |
| 5963 | Over links of up to 163 ms, a leader without followers stepped down just after one had returned. An election, its inherited split and the child's election took 3.4 s | A child that campaigns at once would save 0.25 s, which is too little, and race with its voters' syncs | None |
| 3920 | A leader's syncs took up to 0.85 s while the third voter was down. After that one's return, the verdict took 2.7 s, and commits with a log-only follower wait for the leader's sync | The region that held the feed back was not identified | None |
| 131 | A read's repeated queries were delayed by up to 2.5 s, and answered after the repair, as in 3052 | A query has no time, so its receiver cannot tell its age. [Partly fixed](late-answer-to-read-query.md) | `query_of_a_follower_that_arrives_long_after_the_repair_of_its_link_gets_no_answer` |
| 201248 | An isolated leader had a follower's read waiting for a commit, and answered it after its return 3 s later | | None |
| 16963 | Leadership returned to a store whose syncs took up to 60 ms. The checker counts that as down, and the disk probe as healthy | Either threshold would move the gap | `leadership_does_not_return_to_a_store_whose_syncs_take_60_ms` |
| 8200 | A fault kept a merge's source from ending its epoch for 6 s. The target then finished its rollback, after its own budget | The target must wait, and the checker knows no obstacle in another region | `target_stays_silent_when_its_source_learns_of_a_rollback_late` |
| 103790 | After a paused worker, a store was rated slow for 8 s, as after a relapse. Leadership returned after the budget | Only leading shows that a store has recovered, so an earlier return stalls its regions again | `leadership_returns_soon_after_the_repair_of_repeated_stalls`, in `late_leaders.rs` |
| 101659 | A restored disk undid an election, and the old leader went on in its term. The checker kept the undone leader, and so refused the return of leadership | [Corrected](#seeds-from-96000000) once that leader sends an append | None |

## Seeds from 95000000

With those fixes, 6 of 4,000 seeds failed: five for lag and one for silence. None lost a write or gave a wrong row. The goal of 2 in 20,000 is **not reached**.
Leaders postponed a change in 1,103 of the seeds. None of these causes is fixed, and only the first has a script.

| Seeds, above 95,000,000 | Cause |
| --- | --- |
| 585 | A joint configuration was cut in halves for 11 s, which [breaks no promise](#recorded-cases-that-break-no-promise) |
| 1529, 1726 | One member and stores of two zones were unreachable, and for 5 and 7 s nothing was certified. We infer that the two members waited for their witnesses, as in 94003441. Both pass at 1f50f569, with another schedule |
| 1548, 2965 | Two members were left, with a link of 156 or 186 ms. The leader resigned, abstained, and won again, since only it had the whole log. In 1548 its follower then needed a snapshot. Ending the abstention early would save about 0.5 s of the 2.4 and 0.7 s in excess. Both fail at 1f50f569 too |
| 472 | A hold released three old pre-votes together with their sender's checks, so that store was no longer silent, and each got an answer |

## Seeds from 96000000

These replay at 70d16637.

| Seed | Cause |
| --- | --- |
| 96001595 | A router knew only replaced members, and [kept a dead proxy](client-keeps-dead-proxy.md). Fixed |
| 96006599 | A neighbor prepared a merge over a range that a pull was importing, and rolled it back. The pull was then abandoned without data. That released the range, but `cancel_import` dropped the release, so no deletion followed and every later offer was blocked. [Fixed](canceled-import-never-deletes-range.md). Our first guess, a late worker in a checkpoint, was wrong |
| 96002315, 96006715 | The checker was wrong, as for 94101659. The preferred leader won term 4 with a store that was cut off, and its restored disk undid that. Another voter then led in term 4 or 3, which the checker ignored, so it took the later return of leadership for a needless election. After the restore of the leader's disk, it now accepts a leader of any term. No budget has changed. `leader_of_a_lower_term_counts_only_after_the_old_disk_of_the_previous_one` |

With the router's fix, 1 of 500 seeds from 96200000 failed. In 96200483 a join timed out because all six nodes that the simulator's operator knew had been replaced, refused or
superseded. A real process would be given current endpoints, so that is a limit of the simulator, which was left as it is.

With the fix for [late read queries](late-answer-to-read-query.md), 1 of 500 seeds from 96300000 failed. In 96300177 the lag was 3.4 s, with dense splits, after one store
had been cut from the members and another's acceptances were held. Its limits were one campaign and one claim in each round, as in 94003658 and 94004737. It was not traced further.

## Seeds from 96000000 and 97000000

| Seeds | Cause |
| --- | --- |
| 96000579, 96002468 | [An abort overtook its queued lock](abort-overtakes-queued-lock.md). Fixed |
| 96006329 | [Refused campaigns counted toward a limit of one](hopeless-campaigns-delay-elections.md#campaigns-that-the-only-voter-has-refused). Fixed |
| 97100819 | A restored store was refused and its partner superseded, so three regions had no majority, and a replacement's join timed out. It resembles 31002899 and 54000651. Open |

With those fixes, none of 1,900 seeds failed, and one of 600 further ones of the profile `restores`.

## Seeds from 98000000

None of 1,500 seeds failed at f1ce9f57. With the first changes for [late expiries](late-expiry-during-drain.md), 1 of 500 from 98100000 failed. In 98100228, a feed ended with
`too_old` after two restarts within 2 s. It resembles [94012141](second-restart-ends-feed.md), and was not traced.

With all of those changes, 1 of 500 from 98200000 failed. In 98200091, the leader of an idle region sent commit notices without a budget, just as the members returned. See [below](#seeds-from-110000000).

## Seeds from 99000000

A run at c9348769 was stopped after 88 CPU-minutes, so its count of seeds is unknown. Two had failed. Both are [traced below](#seeds-from-110000000).

| Seed | Failure |
| --- | --- |
| 99000651 | A new store cannot join, because two regions have no majority without two unavailable stores |
| 99001756 | A put across regions takes 321 ms after an overload, where the limit is 295 ms. Seed 302 fails likewise at 9230c215 |

## Seeds from 110000000

None of these runs lost a write or gave a wrong row. The goal of 2 in 20,000 is **not reached**. A run that was stopped has only a lower bound for its count.

| Code | Seeds | Failed |
| --- | --- | --- |
| 74f187dc | 10,000 from 110000000 | 7 |
| 74f187dc | At least 346 from 127000000 | 2 |
| With the first two fixes below | At least 4,052 from 129000000, and 1,700 from 131000000 | 6 |
| With the first four | At least 455 from 132000000 | 2 |
| With all five | 1,000 from 133000000 | 0 |
| cc8ccde6 | 1,200 from 134000000 | 1 |
| With e1321bde, the reverted fix for 134000083 | 500 from 135000000, and 188 of the profile `restores` from 135001000 | 0 |

Seeds 243, 302, 656, 1202, 96200483, 96300177 and 98100228 pass at 74f187dc. Their schedules have changed, so that shows no fix.

| Seeds | Fixed cause |
| --- | --- |
| 99001756, 127000346, and probably 110007762 | [An abort overtook a lock during its prefetch](abort-overtakes-queued-lock.md). With it fixed, none of 8,000 seeds failed that were patched to overload with wide puts, of which about 15% have an overload |
| 110000361 | [An awake follower ignored a hand-over](awake-follower-ignores-hand-over.md) |
| 131001083 | [A long round hid an outage of the service](long-round-hides-service-outage.md) |
| 129004052 | [One stall counted as a relapse](slow-verdict-after-stall.md#one-stall-counted-as-a-relapse) |
| 110005840 | [A session reset started campaigns](session-reset-starts-campaigns.md) |

These remain open. The expected failures are in `known_gaps.rs`.

| Seeds | Cause | Why it stays | Expected failure |
| --- | --- | --- | --- |
| 110001363, 110008187, 110008715, 129001915, and by their errors 97100819 and 99000651 | In a restored zone, one store serves and supersedes a peer, and another is refused. This is now the most frequent cause | [Its repair lost data](superseded-store-leaves-region-to-operator.md) | `region_keeps_a_majority_if_both_peers_saw_a_lost_stamp` |
| 131000718, 131001389 | A link that reorders delivered a read's query 2.3 to 2.5 s late, and it got an answer | [The query needs a time](late-answer-to-read-query.md#open) | `query_of_a_follower_that_arrives_long_after_the_repair_of_its_link_gets_no_answer` |
| 127000250, and probably 110009868 | 3.05 s of lag: with a limit of two campaigns, a region waited 1.9 s for its turn. In the second seed, with four and without members, a campaign came 3.8 s late | The default limit is 8,192. One that grows would give up the bound on campaigns | `feed_stays_fresh_during_a_failover_with_hundreds_of_batches_of_campaigns` |
| 132000258 | 3.02 s of lag. Leadership returned to a store whose appends alone were held. It won twice and stepped down, and its released appends postponed the next campaign by 750 ms | A follower cannot tell those appends from a live leader's. No fix was tried | `feed_stays_fresh_if_leadership_returns_to_a_store_whose_appends_are_held` |
| 98200091 | Without the third voter and the members, a merge's rollback could not commit for 6 s. Its commit notices followed the budget | The messages are needed. The checker was left as it is | `region_stays_silent_when_the_members_release_a_change_that_has_waited_for_seconds` |
| 132000455 | A pull began 5.2 s after its offer. We infer that [its range waited for a checkpoint](snapshot-waits-for-late-worker.md) | | `idle_child_stays_silent_while_its_range_waits_for_a_flush_of_5_seconds` |
| 131001700 | A slow feed had just caught up when every node restarted again. Its digest began 25 s earlier, [beyond the hold of version 5](second-restart-ends-feed.md#open-before-the-finalization) | Members of 0.3.0 apply the same limit | `slow_feed_that_has_just_passed_an_outage_survives_a_second_restart` |
| 134000083 | A lagging member ignores a lost stamp of a new member, and stops only when the service needs it | [Its fix stopped two current members](lagging-member-ignores-lost-stamp.md#a-failed-attempt), and was reverted | `member_that_saw_a_lost_stamp_of_a_successor_stops_although_its_topology_lacks_it`, in `torpor-witness` |
| The end of 134000083 | A member's first old disk supersedes another member, and its second one is refused before that one is replaced | [The superseded member may have diverged](lagging-member-ignores-lost-stamp.md#open) | `placement_service_keeps_a_majority_if_one_member_is_restored_twice` |

## Seeds from 140000000

Release 0.4.0 failed 18 of these 20,000 seeds, and none for safety. This is the baseline of the rewrites of 0.5.0: no seed may fail for
safety, and at most 18 for anything else. Only the counts of that run were kept, and one seed's number. The causes are not diagnosed.

| Seeds | Failed check |
| --- | --- |
| 8 | Silence |
| 4 | Lag |
| 5 | A recovery or a join |
| 140014517 | A feed ended with `too_old` after a restart of every node, since the changes that would verify its position had been collected |

The last one still replays at a39ce6df. The simulator ran cluster version 5 then, although every new cluster had version 6. So it may have the cause
of 131001700, which version 6 does not have. From 0.5.0 on it runs version 7, and version 6 for a quarter of the seeds, so each seed is another run.
