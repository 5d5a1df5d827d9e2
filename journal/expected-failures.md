# The expected failure of each open bug

Each row of the [known issues](../docs/known-issues.md) should have a test that is expected to fail, so that a fix is noticed and the row is removed. A model's review found
rows without one, and this table is the result. A name with a slash is a script in [open_bugs.toml](../tests/processes/open_bugs.toml). The others are `should_panic` tests of the simulator, unless a crate is named.

| Known issue | Expected failure |
| --- | --- |
| A twin's checkpoint before the finalization | `feeds/feed_of_old_release_accepts_checkpoint_of_twin` |
| A snapshot of a store's last moments | `region_keeps_a_majority_if_both_peers_saw_a_lost_stamp` |
| A member is restored twice | `placement_service_keeps_a_majority_if_one_member_is_restored_twice` |
| A lagging member saw a lost stamp of a new one | `member_that_saw_a_lost_stamp_of_a_successor_stops_although_its_topology_lacks_it`, in `torpor-witness` |
| A canceled learner starts from an old snapshot | `placement_service_keeps_a_majority_if_a_canceled_learner_is_restored` |
| A member waits for its witnesses | `operations/member_restart_beside_failed_zone_and_store` |
| Polls of feeds with thousands of shards | `list_of_large_feeds_stays_out_of_the_interactive_lane`, in `torpor-placement`, for the size and the lane only |
| A reservation ends before its commit | `transaction_passes_the_writers_of_its_keys_at_a_round_trip_of_200_ms`, `distant_zones/transaction_never_gets_its_turn` |
| A store retires during a recovery | **None** |
| A store fails under 256 shards | `hundreds_of_feeds_stay_fresh_if_a_store_with_one_worker_fails` |
| A store fails without a placement majority | `get_succeeds_without_placement_after_its_leader_has_failed` |
| A pending write without a placement majority | `get_succeeds_without_placement_if_a_write_is_pending_and_a_voter_is_down` |
| A bounded scan beside a region without a majority | `operations/bounded_scan_stalls_at_later_page` |
| A bounded scan with a limit takes its timeout | `operations/bounded_scan_spends_timeout_on_replacement` |
| A store starts without a placement majority | `store_starts_without_placement_while_another_store_is_down` |
| The only witness of a zone fails | `feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_as_a_store_returns` |
| The only witness fails beside a draining store | `feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_beside_a_draining_store` |
| A member and the stores of two zones are down | `dead_member_is_replaced_while_the_stores_of_two_zones_are_down` |
| Two clocks are corrected | `commit_that_a_correct_clock_dates_succeeds_after_a_corrected_clock_step` |
| Another program fills a full disk | `limits/other_program_takes_released_reserve` |
| A transaction in 10,000 regions | `large_attempt_commits_although_its_pushes_saturate_the_processors` |
| A voter fails during a split or a move | `feed_stays_fresh_if_only_a_log_only_replica_can_commit_an_inherited_split` |
| Overlapping faults | `feed_stays_fresh_after_a_session_reset_with_hundreds_of_rounds_of_claims`, for one of [their causes](bugs/failing-seeds.md) |
| Thousands of clients connect | **None** |
| A zone fails under a hot region | `stress/hot_region_collapses_without_zone` |
| A new cluster has a million replicas for each worker | **None** |
| A store with 2,000,000 replicas fails | `feed_stays_fresh_during_a_failover_with_hundreds_of_batches_of_campaigns` |
| A store is cut off as another returns | `feed_stays_fresh_if_a_store_is_isolated_as_another_returns_that_has_missed_writes`, `replica_that_missed_two_elections_votes_without_waking` |
| A cut from the members between distant zones | `feed_stays_fresh_if_a_store_is_cut_from_the_members_at_a_round_trip_of_200_ms` |
| A failure at round trips near 200 ms | `feed_stays_fresh_if_a_zone_fails_at_round_trips_near_200_ms_with_ordinary_disks` |
| Deletes and failed conditions on a full store | `failed_condition_returns_a_large_value_on_a_full_disk`, for the condition only |
| Slow links between stores | `limits/large_transaction_on_slow_peer_link` |
| A full store lacks a replica of a leader of 0.3.0 | **None** |
| An unread `Feed` call is ended | `limits/unread_feed_call_of_many_regions_is_ended` |
| A `Watch` call is ended early | `watches/paused_watch_is_ended_early`, for `overloaded` only |
| A backup lacks the record of the feeds | `change_log/restore_refuses_timestamp_of_backup` |
| A log's writer is replaced late | `change_log/log_leaves_cut_store_late`, for the cut only |
| A suspended import | `bulk/import_suspended_beyond_retention` |
| A distant import meets a hot key | `distant_deletion_delays_no_writer_beyond_an_ordinary_reservation`, `long_reservation_ends_with_its_deletion` |
| A transaction in over 256 regions | `lock_of_a_live_large_attempt_ends_within_2_s` |
| A replica waits for a flush | `blocked_snapshot_does_not_wait_for_a_late_worker`, `idle_child_stays_silent_while_its_range_waits_for_a_flush_of_5_seconds` |
| A busy region moves or splits slowly | `region_with_cross_region_transactions_moves_promptly_between_distant_zones`, `region_with_many_cross_region_transactions_splits_promptly_between_distant_zones` |
| Many operator commands at once | `directory_requests_of_hundreds_of_operators_are_answered`, in `torpor-placement` |
| An idle region sends messages | `query_of_a_follower_that_arrives_long_after_the_repair_of_its_link_gets_no_answer`, `leadership_does_not_return_to_a_store_whose_syncs_take_60_ms`, `target_stays_silent_when_its_source_learns_of_a_rollback_late`, `region_stays_silent_when_the_members_release_a_change_that_has_waited_for_seconds` |
| A store fails beside saturated ones | `saturated_stores_keep_half_of_their_rate_during_a_failover` |
| An export lacks the role for a hold | `bulk/export_without_role_holds_no_history` |
| A filter's top-level index is damaged | `verification_finds_a_flipped_bit_in_the_top_level_index_of_a_filter`, in `torpor-rocksdb` |
| Stores reach no member | `leadership_moves_to_a_store_that_reaches_no_member` |
| Repeated stalls | `leadership_returns_soon_after_the_repair_of_repeated_stalls` |
| A leader stalls under congestion | `stalled_leader_steps_down_promptly_while_the_stores_are_congested` |
| The retention ends late | `shard_fails_at_once_after_an_outage_beyond_its_max_hold`, in `torpor-placement` |
| An interrupted full backup | **None**. `interrupted_full_backup_holds_its_snapshot_for_keep_history` asserts the longer hold, and so fails if that changes |
| Slow consumers of different large transactions | `limits/slow_rust_feeds_of_distinct_transactions` |
| Feeds on a slow link get copies | `limits/replays_on_slow_link_get_copies` |
| A feed stays at a slow store | `feed_leaves_a_slow_store_soon_after_its_own_link_was_slow`, in `torpor-routing`, for a lag above 2 s only |
| Paused replays delay others | `limits/paused_replays_of_many_regions_delay_a_replay` |
| A slow consumer on a saturated store | **None** |
| A backup beside other traffic | **None** |
| Hundreds of feeds over awake regions | `limits/feeds_of_many_awake_regions` |
| A successor feed of 0.3.0 | `feeds/successor_of_old_release_refuses_checkpoint` |
| A recovery revives a stopped log | `change_log/unfinalized_recovery_revives_stopped_log` |
| A slow prefix restore beside updates | `operations/prefix_restore_fails_beside_updates` |
| A prefix restore's resumption is refused | **None** |

## What was tried for rows without one

- **A new cluster's stall.** With 3,000 regions, processors 700 times slower stall a simulated cluster, and 500 times slower do not. But a cluster that has
  completed its start stalls as well, so that is mere starvation, and the test was not kept.
- **Thousands of connections,** and **a backup beside traffic.** Their cost is in HTTP/2, compression and the disk, which the simulator lacks. On processes they need saturated
  cores and a threshold of latency, so such a test would mostly measure its machine. [The first](cold-clients.md#measurements) and [the second](../docs/performance.md#backups-and-repair) have benchmarks.
- **A slow consumer on a saturated store.** In the simulator, with processors 32 and 128 times slower and values of 2 to 50 KB, one consumer that pauses for 0.3 to 2 s cost at most 5% of the
  commits, a hung one none, and a prompt one 8 to 15%. The measured loss comes from reading old values, which the simulator's consumer does not request. On processes it is a
  ratio of two rates on saturated cores, for which `many-keys` with `--consumer-pause` is [the benchmark](recorded-lags.md).
- **A store's retirement during a recovery** must fall [between one check and the fences](bugs/member-retires-during-recovery.md#a-store-retires), and no test forces that interval.
- **A full store beside a leader of 0.3.0** needs that release's binary, while the simulator runs only the current code. It was not tried.
- **A [refused resumption](bugs/prefix-resume-refuses-updated-row.md#open-resumptions-that-are-refused)** of a prefix restore needs a process test, and none was written.

Writing the tests also led to [one fix](bugs/stopped-feed-keeps-other-sizes.md), and corrected the lag [between distant zones](bugs/zone-loss-with-zone-delay.md#open) from 3.6 s to 3.1 s.
