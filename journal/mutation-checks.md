# Mutation checks and hazard scripts

## Problem

Passing seeds show nothing about a rule that no seed needs. Each rule was therefore removed, to see
whether anything fails.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Switches in the product's source | None at run time, with a feature | Rejected: 145 conditionals in the code that must be read for safety |
| One build per mutation | 20 to 80 s each on a loaded machine: over an hour | Rejected |
| Replacements in a copy, all behind one run-time switch | One build, and a table that can rot | Chosen. A 0.1 s test checks that the table applies; it caught 3 reworded lines in the first half hour |

An edit wraps one expression in `if switch { replacement } else { original }`. It only inserts text, so
edits nest and line numbers stay.

## Hazards

The 40 scenarios and the worst modelled case are 50 scripts. None found a product bug: each first failure
was a script that had not reached its situation. All 50 also passed with 12 other seeds for the delays.

A zone that held both leaders was lost, and only one survivor got timestamps (30 regions, 4 seeds, both
survivors). The worst lag was 1.24 to 1.25 s with 1 ms disks, and 1.50 to 2.04 s with up to 150 ms per disk
operation, which stands for a large election batch. The model had given 3.9 s.

## What the first run showed

With the hazard scripts and 20 seeds each, 41 of 146 mutations survived. No checker was weak: once a script
reached the schedule and a client saw a wrong answer, a checker failed. The random schedules were, because
most survivors need three or four timed faults. 30 scripts in `counterexamples/` and one placement test
followed. One mutation removed no rule and was dropped: a hibernated leader may read the received watermark,
since a round without a revocation is a confirmation too.

Mistakes on the way:

- **A fragile test detects everything.** One script failed on any shift of the schedule, and was credited with
  five mutations. It now asserts its cause. A result of the kind "test" can still be incidental, as that of
  `node_serves_without_waiting_for_neighbors` is, and so can that of a seed while any seed fails unmutated.
- **The setup hid a stale read.** The write that deposed a paused leader also waited in its socket, so the
  leader appended it on resuming, and its reads then waited for that entry.
- **A P5 report hid the script's own failure**, since only the first violation was printed.
- **A leader reads only two accepting links**, so a counted learner mattered only after a voter's session reset.

## Results

145 mutations, with 25 seeds each; 13 were run again after their scripts changed, with 8 or 25 seeds. A checker
detected 101 (80 in a script, 21 in a seed), a test's assertion 30, and only an assertion in the product
or the driver 4. 7 are redundant by the argument given, which is reasoning and not proof; the rules stay, as
each costs one comparison. The default of 300 seeds was not run. 3 survive, and make the command fail:

- `checkpoint_precedes_handoff` needs a power loss between a parent's checkpoint and its child's first sync,
  and loses data only if that happens on every store. Scripts cannot start a checkpoint yet.
- `claim_has_indexes_before_first_commit` needs a leader that commits nothing, the re-election of its
  predecessor, and a replica that applies the old entries in parts with a round between them.
  `leader_that_commits_nothing_resolves_nothing` reaches the first two, and shows no wrong answer.
- `consumer_accepts_gap` may be redundant: a subscription starts at the span's resolved timestamp, and frames
  are numbered. That is not shown for a span that splits or merges with a frame in flight.

### Splits, merges and moves

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `read_ignores_range_change` | P2 fresh reads | `read_that_waited_through_a_split_does_not_miss_the_lock_that_moved` |
| `write_ignores_range` | P1 durability | `delayed_split_leaves_no_replica_of_a_child_that_has_voted_and_moved_away` |
| `leader_appends_behind_change` | P1 durability | `delayed_split_leaves_no_replica_of_a_child_that_has_voted_and_moved_away` |
| `request_survives_epoch` | strict serializability | seed 11 |
| `command_ignores_epoch` | recovery | `duplicate_split_command_does_not_reuse_the_id_of_a_merged_child` |
| `split_drops_locks_of_child` | P1 durability | `read_that_waited_through_a_split_does_not_miss_the_lock_that_moved` |
| `split_forgets_newest_commit` | P1 durability | `split_or_merge_during_catch_up_leaves_no_gap` |
| `resolve_ignores_range_change` | test | `resolve_by_a_route_from_before_a_split_does_not_finalize_the_attempt` |
| `lock_ignores_range_change` | test | `lock_by_a_route_from_before_a_split_is_refused` |
| `feed_ignores_range_change` | P3 resolved timestamp safety | `lock_by_a_route_from_before_a_split_is_refused` |
| `split_replaces_existing_child` | redundant | The parent and then the handoff hold the child's range, so no snapshot can create the child first, and recovery applies a logged split by itself. |
| `checkpoint_precedes_handoff` | **survived** |  |
| `source_freezes_with_lock` | strict serializability | `merge_of_a_locked_region_or_with_an_absent_store_rolls_back_and_stalls_nothing` |
| `frozen_source_takes_writes` | P1 durability | `frozen_source_resolves_nothing_while_the_target_takes_its_keys` |
| `frozen_source_confirms` | P3 resolved timestamp safety | `frozen_source_resolves_nothing_while_the_target_takes_its_keys` |
| `merge_commits_without_all_stores` | test | `crash_at_each_step_of_a_snapshot_after_a_merge_recovers_under_another_leader` |
| `merge_ignores_source_epoch` | P1 durability | `slow_peer_does_not_take_an_abandoned_merge_for_the_next_one` |
| `merge_forgets_newest_commit` | P1 durability | `merge_of_a_locked_region_or_with_an_absent_store_rolls_back_and_stalls_nothing` |
| `merge_keeps_recent_writes` | P1 durability | `source_leader_that_has_not_applied_a_merge_serves_none_of_its_keys` |
| `joint_leader_confirms_with_one_follower` | P2 fresh reads | `incoming_and_outgoing_voter_are_no_majority_of_a_joint_configuration` |
| `learner_confirms_read` | P2 fresh reads | `demoted_voter_confirms_no_read_of_a_deposed_leader` |
| `learner_confirms_timestamp` | P3 resolved timestamp safety | `learner_confirms_no_round_of_a_deposed_leader` |
| `snapshot_overlaps_other_replica` | P1 durability | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `snapshot_ignores_tombstone` | test | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `removal_deletes_shared_range` | P1 durability | `duplicate_split_command_does_not_reuse_the_id_of_a_merged_child` |

### Hibernation and elections, which protect P4 and P5

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `one_suspicion_starts_election` | P5 silence | `demoted_voter_confirms_no_read_of_a_deposed_leader` |
| `store_without_timestamps_campaigns` | P5 silence | `restart_of_the_placement_service_wakes_no_region` |
| `store_never_suspects_its_timestamps` | P4 resolved timestamp freshness | `feed_continues_when_the_leader_is_cut_only_from_the_timestamp_service` |
| `store_never_suspects_its_disk` | test | `leader_with_a_hung_disk_is_replaced_at_each_stage_of_hibernation` |
| `dead_follower_keeps_leader_awake` | P5 silence | `dead_follower_keeps_no_leader_awake` |
| `returning_follower_wakes_no_leader` | P5 silence | `crash_at_each_step_of_a_snapshot_after_a_merge_recovers_under_another_leader` |
| `leader_never_asks_about_locks` | recovery | `duplicate_lock_of_a_resolved_attempt_commits_nothing` |
| `merge_never_times_out` | P4 resolved timestamp freshness | seed 6 |

### The change feed

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `frame_passes_resolved_timestamp` | P3 resolved timestamp safety | `incremental_snapshot_includes_the_commit_of_a_lock_below_the_newest_write` |
| `region_joins_group_with_unsent_changes` | P1 durability | `candidate_does_not_hibernate_while_its_vote_is_unsynced` |
| `departure_from_group_is_not_sent` | P3 resolved timestamp safety | `write_stalled_in_one_region_holds_back_no_other_region_of_its_worker` |
| `feed_reads_trimmed_recent_writes` | P1 durability | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `partial_page_covers_whole_interval` | P1 durability | `disconnect_during_catch_up_leaves_no_gap` |
| `feed_starts_below_collection_point` | P3 resolved timestamp safety | `feed_that_starts_below_the_collection_point_fails` |
| `consumer_accepts_gap` | **survived** |  |
| `consumer_repeats_overlap` | feed completeness and order | `learner_confirms_no_round_of_a_deposed_leader` |
| `consumer_follows_group_that_is_behind` | P3 resolved timestamp safety | `demoted_voter_confirms_no_read_of_a_deposed_leader` |
| `ordered_delivery_passes_minimum` | P1 durability | `incoming_and_outgoing_voter_are_no_majority_of_a_joint_configuration` |

### Barriers, claims and resolved timestamps

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `write_uses_timestamp_below_round` | redundant | The control passes every timestamp to its worker before any round with a later one, and the worker uses or drops it in that step. |
| `write_uses_timestamp_below_newest_commit` | test | `write_commits_above_a_lock_that_was_resolved_while_its_timestamp_was_in_transit` |
| `write_uses_timestamp_of_earlier_request` | strict serializability | `timestamp_of_a_failed_request_is_not_given_to_the_next_one` |
| `claim_omits_uncommitted_entries` | P3 resolved timestamp safety | `incoming_and_outgoing_voter_are_no_majority_of_a_joint_configuration` |
| `claim_has_indexes_before_first_commit` | **survived** |  |
| `follower_accepts_claim_of_lower_term` | assertion | `demoted_voter_confirms_no_read_of_a_deposed_leader` |
| `follower_keeps_claim_after_vote` | assertion | `demoted_voter_confirms_no_read_of_a_deposed_leader` |
| `revocation_is_not_sent` | strict serializability | `follower_that_voted_stops_confirming_rounds_although_its_session_continues` |
| `leader_keeps_claims_after_step_down` | P3 resolved timestamp safety | seed 10 |
| `changed_claim_is_not_sent` | P3 resolved timestamp safety | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `leader_advances_unconfirmed` | P3 resolved timestamp safety | `learner_confirms_no_round_of_a_deposed_leader` |
| `leader_counts_rejecting_follower` | strict serializability | `new_session_confirms_no_claim_that_it_has_not_carried_yet` |
| `leader_counts_acceptance_of_other_term` | redundant | An acknowledged round either carried this term's claim, and brings its verdict, or its timestamp was issued before this leader's election. |
| `round_is_acknowledged_before_examination` | strict serializability | `round_that_arrived_after_a_vote_is_not_acknowledged_without_the_revocation` |
| `follower_attaches_before_apply` | P3 resolved timestamp safety | `follower_that_lacks_a_write_without_locks_neither_serves_nor_publishes_past_it` |
| `barrier_counts_before_apply` | P3 resolved timestamp safety | `read_index_from_before_a_restart_confirms_no_later_read` |
| `resolved_timestamp_passes_locks` | P3 resolved timestamp safety | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `resolved_timestamp_reaches_lock` | redundant | The service allocates as_of before each batch's commit timestamps, so a commit is at least one above any min_commit_ts. |
| `replica_hibernates_with_lock` | P1 durability | `read_that_waited_through_a_split_does_not_miss_the_lock_that_moved` |
| `follower_stays_attached_at_claim_change` | P3 resolved timestamp safety | `follower_that_lacks_a_write_without_locks_neither_serves_nor_publishes_past_it` |
| `leader_stays_attached_at_verdict_change` | P3 resolved timestamp safety | `lock_by_a_route_from_before_a_split_is_refused` |
| `replica_stays_attached_at_wakeup` | P3 resolved timestamp safety | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `session_ignores_gap` | P3 resolved timestamp safety | seed 1 |
| `session_reset_keeps_claims` | P3 resolved timestamp safety | `write_that_only_one_follower_has_synced_is_not_acknowledged` |
| `session_reset_keeps_verdicts` | strict serializability | `new_session_confirms_no_claim_that_it_has_not_carried_yet` |

### Reads

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `read_ignores_follower_term` | P2 fresh reads | `leader_that_has_not_applied_a_split_serves_no_key_of_the_child` |
| `leader_reads_unconfirmed` | P2 fresh reads | `new_leader_gives_no_read_index_before_its_first_commit` |
| `confirmation_matches_any_read` | P2 fresh reads | `delayed_confirmation_of_a_retried_read_does_not_confirm_a_later_read` |
| `read_ids_repeat_after_restart` | P2 fresh reads | `read_index_from_before_a_restart_confirms_no_later_read` |
| `leader_reads_before_first_commit` | P2 fresh reads | `new_leader_gives_no_read_index_before_its_first_commit` |
| `follower_reads_before_apply` | P2 fresh reads | `read_index_from_before_a_restart_confirms_no_later_read` |
| `get_ignores_writes_in_flight` | strict serializability | seed 0 |
| `snapshot_read_ignores_writes_in_flight` | strict serializability | `snapshot_read_is_repeatable_although_it_first_went_to_the_old_leader` |
| `snapshot_read_ignores_timestamp_requests` | strict serializability | seed 1 |
| `read_accepts_future_timestamp` | strict serializability | `read_at_a_future_timestamp_is_refused` |
| `past_read_ignores_resolved_timestamp` | P1 durability | `delayed_snapshot_offer_does_not_bring_back_a_removed_replica` |
| `read_ignores_locks` | P2 fresh reads | `read_that_waited_through_a_split_does_not_miss_the_lock_that_moved` |
| `read_uses_late_lock` | redundant | The duplicate holds a version that is already in the engine, and a read takes the newer of the two, unless a later deletion has been collected while the decision is still kept. |
| `read_skips_expired_lock` | test | `read_does_not_take_an_expired_attempt_for_an_aborted_one` |
| `read_ignores_collection_point` | strict serializability | seed 4 |
| `multi_get_mixes_snapshots` | strict serializability | seed 1 |

### The log, recovery, snapshots and old disks

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `store_acknowledges_before_sync` | P1 durability | `write_that_only_one_replica_has_synced_is_not_acknowledged` |
| `leader_counts_unsynced_entries` | P1 durability | `write_that_only_one_replica_has_synced_is_not_acknowledged` |
| `vote_is_not_logged` | test | `vote_survives_a_power_loss` |
| `follower_commits_entry_of_other_term` | P1 durability | `write_that_only_one_follower_has_synced_is_not_acknowledged` |
| `restarted_store_resumes_leadership` | P1 durability | `write_that_only_one_follower_has_synced_is_not_acknowledged` |
| `checkpoint_drops_unapplied_entries` | assertion | seed 8 |
| `checkpoint_skips_replica_that_stayed_awake` | assertion | seed 0 |
| `snapshot_is_installed_without_data` | P1 durability | `incoming_and_outgoing_voter_are_no_majority_of_a_joint_configuration` |
| `snapshot_skips_versions_below_locks` | P1 durability | `incremental_snapshot_includes_the_commit_of_a_lock_below_the_newest_write` |
| `snapshot_data_is_not_logged` | P1 durability | `crash_at_each_step_of_a_snapshot_after_a_merge_recovers_under_another_leader` |
| `snapshot_source_is_behind_its_offer` | P1 durability | `sender_that_restarts_behind_its_offer_gives_no_incomplete_snapshot` |
| `snapshot_misses_collected_deletion` | P1 durability | `replica_that_missed_a_collected_deletion_is_rebuilt` |
| `log_skips_sync` | test | `torpor-log crashes_at_any_operation_keep_all_synced_records` |
| `log_recovery_skips_sync` | test | `torpor-log crashes_at_any_operation_keep_all_synced_records` |
| `log_ignores_checksum` | test | `torpor-log arbitrary_bytes_never_become_records` |
| `log_cuts_off_corruption` | test | `torpor-log every_flipped_bit_in_synced_data_is_reported` |
| `log_accepts_short_segment` | test | `torpor-log arbitrary_bytes_never_become_records` |
| `log_continues_after_failed_sync` | test | `torpor-log failed_sync_is_never_retried` |
| `old_disk_serves` | P1 durability | seed 18 |
| `witness_ignores_position` | test | `old_disk_forms_no_majority_with_a_replica_that_missed_the_same_write` |
| `node_accepts_unknown_incarnation` | P1 durability | seed 18 |
| `witness_admits_unverified_incarnation` | test | `torpor-witness node_without_greeting_is_verified_in_one_round_trip` |
| `witness_forgets_at_restart` | test | `torpor-witness dead_zone_delays_a_restart_by_leader_timeout` |
| `node_serves_without_required_answer` | test | `torpor-witness answer_of_the_uninformed_replica_is_not_enough` |
| `node_serves_without_waiting_for_neighbors` | test | `write_commits_above_a_lock_that_was_resolved_while_its_timestamp_was_in_transit` |

### The timestamp service

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `successor_ignores_timestamp_bound` | P1 durability | seed 18 |
| `timestamps_exceed_bound` | test | `torpor-placement leader_that_cannot_renew_its_bound_stops_at_it` |
| `member_answers_before_first_entry` | test | `torpor-placement reelected_leader_continues_above_its_successor` |
| `member_answers_unconfirmed` | P2 fresh reads | `deposed_placement_leader_issues_no_timestamp` |
| `member_confirms_by_earlier_heartbeat` | test | `torpor-placement blank_member_replaces_a_lost_one_and_counts_only_once_it_is_a_voter` |
| `member_counts_heartbeat_of_other_term` | test | `torpor-placement acknowledgement_from_an_earlier_term_confirms_nothing` |
| `member_ignores_sender_term` | test | `torpor-placement timestamps_and_decisions_are_consistent_under_random_faults` |
| `request_joins_sent_batch` | test | `torpor-placement follower_merges_the_requests_of_many_stores` |
| `member_acknowledges_before_sync` | test | `torpor-placement appended_decision_delays_its_query_but_no_timestamp_or_other_query` |
| `store_accepts_timestamps_of_other_batch` | P2 fresh reads | `duplicate_answer_gives_no_timestamp_to_a_later_batch` |
| `member_trusts_own_clock` | feed completeness and order | seed 2 |

### Transactions

| Mutation | Detected by | Scenario or argument |
| --- | --- | --- |
| `commit_skips_read_validation` | strict serializability | `snapshot_below_the_collection_point_conflicts_with_a_collected_deletion` |
| `validation_ignores_unapplied_keys` | strict serializability | seed 0 |
| `validation_ignores_unapplied_spans` | strict serializability | seed 4 |
| `validation_ignores_collection_point` | strict serializability | `snapshot_below_the_collection_point_conflicts_with_a_collected_deletion` |
| `write_is_acknowledged_before_commit` | P1 durability | `write_that_only_one_follower_has_synced_is_not_acknowledged` |
| `lock_does_not_cover_read_spans` | strict serializability | seed 4 |
| `lock_does_not_block_readers` | strict serializability | seed 4 |
| `lock_floor_ignores_barriers` | redundant | The commit timestamp is requested after the lock is appended, so it exceeds every earlier barrier. A lower floor only stalls the resolved timestamp. |
| `lock_floor_ignores_newest_commit` | feed completeness and order | `duplicate_lock_of_a_resolved_attempt_commits_nothing` |
| `lock_precedes_timestamp_of_term` | redundant | As for lock_floor_ignores_barriers. The region's newest commit, which the floor includes, is enough to expose a duplicate lock. |
| `late_lock_commits` | feed completeness and order | `duplicate_lock_of_a_resolved_attempt_commits_nothing` |
| `lock_is_pushed_beyond_answer` | P1 durability | `commit_of_a_pushed_lock_is_strictly_above_the_published_value` |
| `wounded_lock_is_removed_undecided` | P1 durability | seed 0 |
| `retry_executes_again` | P1 durability | `subscription_during_retried_locks_of_large_values_reproduces_the_store` |
| `retry_ignores_unapplied_record` | strict serializability | `frozen_source_resolves_nothing_while_the_target_takes_its_keys` |
| `retry_executes_after_collection` | P1 durability | `retry_after_its_record_is_collected_executes_nothing` |
| `failure_is_not_recorded` | strict serializability | seed 4 |
| `query_overtakes_appended_decision` | P2 fresh reads | seed 4 |
| `later_decision_wins` | P1 durability | seed 1 |
| `expired_attempt_commits` | test | `read_does_not_take_an_expired_attempt_for_an_aborted_one` |
| `unfinalized_commit_is_collected` | test | `torpor-placement only_unfinalized_commits_outlive_the_collection_point` |
| `coordinator_finalizes_before_resolving` | P1 durability | `decision_outlives_its_retention_while_a_lock_is_unresolved` |
| `coordinator_releases_undecided_locks` | test | `torpor-routing locks_are_kept_while_the_decision_is_unknown` |
| `coordinator_reports_unrecorded_refusal` | strict serializability | seed 4 |
| `client_reports_unknown_outcome_as_failure` | test | `torpor-routing outcome_is_unknown_only_if_a_try_can_have_had_an_effect` |
