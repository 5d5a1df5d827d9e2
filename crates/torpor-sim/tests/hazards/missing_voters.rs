//! Regions whose only connected majority includes a voter that has no replica.

use std::time::Duration;

use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::raft::RaftBody;
use torpor_proto::region::{MovePhase, RegionAction};
use torpor_proto::{LogIndex, NodeId, Value};
use torpor_sim::{ClusterConfig, Fault, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

/// Cuts the two voters that have applied the split apart, and restarts the leader. Only `missing`
/// could then tell that `CHILD` has no leader, and it has no replica of `CHILD`.
fn restart_leader_behind_cut(script: &mut Script, missing: NodeId, other: NodeId) {
    script.cut_links(script.leader, other);
    // Otherwise `other` finds the leader down during the restart, and creates the replica by a campaign.
    let cut = script.cut_links(missing, other);
    script.restart_node(script.leader);
    script.repair(cut);
    assert!(script.inspect_replica(CHILD, missing).is_none());
    assert_eq!(script.find_leader(CHILD), None);
}

#[test]
fn voter_that_missed_a_split_is_created_when_the_two_others_are_cut_apart() {
    run_script(|script| {
        let [missing, other] = script.followers;
        script.split_without(missing);
        restart_leader_behind_cut(script, missing, other);

        script.wait_until(2 * MAX_LAG, |script| script.find_leader(CHILD).is_some());
        assert!(script.inspect_replica(CHILD, missing).is_some());
    });
}

#[test]
fn parent_without_a_leader_vacates_the_range_of_a_child_that_needs_the_voter() {
    run_script(|script| {
        let [missing, other] = script.followers;
        script.split_without(missing);
        let parent_messages = script.hold_all_messages(MESSAGES_OF_REGION);
        restart_leader_behind_cut(script, missing, other);

        // The store can vote for the child before it has vacated the range.
        script.wait_until(MAX_LAG, |script| {
            script.find_leader(CHILD).is_some() && script.inspect_replica(REGION, missing).is_none()
        });
        assert_eq!(script.find_leader(REGION), None);

        script.repair(parent_messages);
        script.wait_until(MAX_LAG, |script| script.find_leader(REGION).is_some());
        assert_eq!(script.get(&get_key(REGION, 0), missing).unwrap().unwrap(), "old");
    });
}

#[test]
fn discarded_replica_is_created_by_a_source_that_has_not_applied_its_floor() {
    run_script(|script| {
        let (leader, [discarded, source]) = script.get_roles();
        let decision = script.merge_without_telling(discarded);
        let cut = script.make_snapshot_necessary(discarded);
        script.repair(decision);
        script.hold_messages(leader, source, filters::CHECKS);
        script.hold_messages(leader, source, filters::COMMIT_NOTICES);
        script.put_value("floor");
        script.repair(cut);
        script.wait_for_count("replicas_discarded", SECOND);
        assert!(script.is_behind(source));

        script.cut_power(leader);
        assert_eq!(script.wait_for_new_leader(2 * MAX_LAG), source);
        assert_eq!(script.get(&get_key(REGION, 0), discarded).unwrap().unwrap(), "floor");
    });
}

/// The leader is the only store that has applied the split, and it fails after the discard.
#[test]
fn parent_elects_a_leader_after_a_vacancy_although_no_survivor_has_applied_the_split() {
    run_script(|script| {
        let (leader, [missing, other]) = script.get_roles();
        script.hold_messages(leader, missing, MESSAGES_OF_REGION);
        script.hold_messages(leader, other, filters::COMMIT_NOTICES);
        script.start_split();
        script.expect_message(filters::APPEND_ACCEPTANCES);
        // The second acceptance is for the split's confirmation.
        script.expect_message(filters::APPEND_ACCEPTANCES);
        script.hold_messages(leader, other, filters::ALL);
        script.wait_for_count("splits", SECOND);
        script.cut_links(leader, other);
        script.start_put("new");
        script.wait_until(MAX_LAG, |script| {
            script.inspect_replica(CHILD, missing).is_some()
                && script.inspect_replica(REGION, missing).is_none()
        });
        assert!(script.inspect_replica(CHILD, other).is_none());

        script.cut_power(leader);
        script.wait_for_new_leader(2 * MAX_LAG);
    });
}

/// The replaced voter has dropped its replica, so the cut one campaigns after the change has ended.
#[test]
fn voter_that_is_cut_from_its_leader_and_misses_a_move_becomes_silent() {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [cut_voter, replaced]) = script.get_roles();
        script.cut_links(leader, cut_voter);
        script.restart_node(cut_voter);
        let destination = script.start_move(REGION, replaced);
        script.wait_for_move(REGION, destination);
        script.advance(10 * SECOND);
    });
}

#[test]
fn waiting_request_does_not_repeat_the_campaign_of_an_outdated_voter() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [cut_voter, replaced]) = script.get_roles();
        script.cut_links(leader, cut_voter);
        let destination = script.start_move(REGION, replaced);
        script.wait_for_move(REGION, destination);
        script.advance(10 * SECOND);

        let (start_time, key) = (script.get_time(), script.key.clone());
        script.start_get(&key, cut_voter);
        script.advance(SECOND);
        let message_count = script.count_raft_messages(REGION, start_time);
        assert!(message_count <= 40, "the region sent {message_count} Raft messages in 1 s");
    });
}

#[test]
fn parent_that_is_cut_from_its_leader_vacates_the_range_of_a_child_with_another_leader() {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [missing, other]) = script.get_roles();
        script.cut_links(leader, missing);
        let cut = script.cut_links(other, missing);
        script.start_split();
        script.advance(SECOND);
        script.send_action(CHILD, RegionAction::PreferLeader(other));
        script.advance(SECOND);
        let to = script.start_move(CHILD, leader);
        script.wait_for_move(CHILD, to);

        script.repair(cut);
        script.wait_until(4 * SECOND, |script| script.inspect_replica(CHILD, missing).is_some());
    });
}

/// The first follower is cut from the leader during `change`, and then is the only store with timestamps.
/// It receives no chunk at first, so the bound holds for a region of any size.
fn check_lag_after_missed_change(store_count: usize, change: impl Fn(&mut Script)) {
    run_script_with_config(create_config(store_count, 1), |script| {
        let (leader, [outdated, other]) = script.get_roles();
        script.cut_links(outdated, script.get_stores() - other);
        script.advance(SECOND);
        script.put_value("missed");
        change(script);
        script.advance(10 * SECOND);
        assert_eq!(script.find_leader(REGION), Some(leader));

        script.hold_messages(NodeSet::ALL, outdated, filters::SNAPSHOT_CHUNKS);
        script.cut_links(script.get_stores() - outdated, NodeSet::MEMBERS);
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the lag is {lag:?}");
        script.put_value("new");
    });
}

#[test]
fn region_advances_if_its_only_voter_with_timestamps_has_missed_a_split() {
    check_lag_after_missed_change(3, Script::start_split);
}

#[test]
fn region_advances_if_its_only_voter_with_timestamps_has_missed_a_move() {
    check_lag_after_missed_change(6, |script| {
        let (leader, [outdated, other]) = script.get_roles();
        // The second follower's replica leaves its store and returns, with another ID.
        let spare = script.start_move(REGION, other);
        let cut = script.cut_links(outdated, other);
        script.wait_for_move(REGION, spare);
        script.advance(SECOND);
        script.start_move(REGION, spare);
        script.wait_for_move(REGION, other);
        script.repair(cut);
        assert_eq!(script.find_leader(REGION), Some(leader));
    });
}

/// The parent's replica holds the leader's claim, and waits in vain for the split.
#[test]
fn parent_whose_leader_has_stalled_vacates_the_range_of_a_child_that_needs_the_voter() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, followers) = script.get_roles();
        script.split_without(followers[0]);
        script.hold_messages(leader, followers, filters::REGION_MESSAGES);
        script.advance(SECOND);
        script.start_commit(&[get_key(REGION, SPLIT_KEY_INDEX)], "new");

        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the lag is {lag:?}");
    });
}

/// The fitter voter has a slow disk, and its refusal would wait for a sync.
#[test]
fn listed_candidate_waits_one_turn_after_the_refusal_of_a_missing_voter() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [missing, other]) = script.get_roles();
        script.split_without(missing);
        script.hold_messages(other, NodeSet::ALL, filters::REGION_MESSAGES);
        script.restart_node(leader);
        while script.expect_message(filters::CAMPAIGN_STARTS).from != leader {}

        script.wait_until(SECOND / 2, |script| !script.get_status(CHILD, leader).is_hibernated);
    });
}

#[test]
fn leader_that_was_removed_during_a_pause_steps_down_without_the_directory() {
    run_script_with_config(create_config(6, 12), |script| {
        let leader = script.leader;
        let cut = script.cut_links(leader, NodeSet::ALL);
        let pause = script.inject(Fault::PauseProcess(leader));
        script.advance(MAX_LAG);
        let to = script.start_move(REGION, leader);
        script.wait_for_move(REGION, to);
        script.advance(MAX_LAG);
        script.hold_messages(leader, NodeSet::ALL, filters::REGION_REPORTS);
        script.repair(cut);
        script.repair(pause);

        script.wait_until(SECOND, |it| it.get_status(REGION, leader).leader != Some(leader));
    });
}

#[test]
fn voter_that_is_cut_from_its_leader_with_the_exit_in_its_log_becomes_silent() {
    run_script_with_config(create_config(6, 12), |script| {
        let (leader, [cut_voter, replaced]) = script.get_roles();
        let destination = script.start_move(REGION, replaced);
        let is_joint = |script: &Script| script.get_move_phase(cut_voter) == Some(MovePhase::Joint);
        script.wait_until(MAX_LAG, is_joint);
        let exit_index = LogIndex(script.get_status(REGION, cut_voter).applied_index.0 + 2);
        loop {
            let (sent, message) =
                script.capture_message(filters::APPEND_ACCEPTANCES, SECOND).unwrap();
            if let NodeMessage::Region(RegionMessage { body: RegionBody::Raft(message), .. }) =
                message
                && (sent.from, message.body)
                    == (cut_voter, RaftBody::AppendAccepted { index: exit_index })
            {
                break;
            }
        }
        script.cut_links(leader, cut_voter);
        script.break_connections(leader, cut_voter);
        script.wait_for_move(REGION, destination);
        script.advance(2 * MAX_LAG);

        let start_time = script.get_time();
        script.advance(MAX_LAG);
        assert!(is_joint(script));
        assert_eq!(script.count_raft_messages(REGION, start_time), 0);
    });
}

#[test]
fn parent_that_missed_the_rollback_of_a_merge_vacates_the_range_of_a_child() {
    run_script(|script| {
        let (leader, (other, missing)) = (script.leader, script.get_next_region_roles());
        script.hold_messages(missing, leader, filters::MERGE_REPORTS);
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != missing {}
        script.cut_links(leader, missing);
        script.wait_for_count("merge_rollbacks", MAX_LAG);
        script.advance(SECOND);
        script.start_split();
        script.advance(SECOND);
        script.send_action(CHILD, RegionAction::PreferLeader(other));
        script.wait_until(3 * MAX_LAG, |script| script.find_leader(CHILD) == Some(other));

        script.wait_until(MAX_LAG, |script| script.inspect_replica(CHILD, missing).is_some());
    });
}

/// The stalled leader has the longest log, and the other candidate must first create the third voter.
#[test]
fn stalled_leader_leaves_its_successor_the_time_to_create_a_voter() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [missing, other]) = script.get_roles();
        script.split_without(missing);
        script.hold_messages(leader, [missing, other], filters::APPENDS);
        let offers = script.hold_messages(NodeSet::ALL, missing, filters::SNAPSHOT_OFFERS);
        script.start_commit(&[get_key(REGION, SPLIT_KEY_INDEX)], "new");
        script.wait_for_count("stalled_leaders", MAX_LAG);
        script.advance(300 * MILLISECOND);
        script.repair(offers);

        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the lag is {lag:?}");
    });
}

/// After a collected deletion, the parent's rows are replaced. That follows a checkpoint, whose flush can take
/// seconds.
pub fn check_child_during_flush(
    is_leader_lost: bool,
    has_writes: bool,
    has_collected_deletion: bool,
    flush_duration: Duration,
) {
    let config = ClusterConfig { region_count: 1, ..create_collection_config() };
    run_script_with_config(config, |script| {
        let (leader, [missing, other]) = script.get_roles();
        let isolation = script.cut_links(missing, script.get_stores());
        // Without writes, the child offers the first state of the split, and inherits the deletion.
        if has_collected_deletion && !has_writes {
            script.collect_deletion();
        }
        script.start_split();
        script.advance(SECOND);
        if has_collected_deletion && has_writes {
            script.collect_deletion();
        }
        if has_writes {
            script.start_writer(get_key(REGION, SPLIT_KEY_INDEX));
        }
        script.advance(MAX_LAG);

        script.start_skewed_checkpoint(missing, 0, flush_duration);
        script.cut_power(if is_leader_lost { leader } else { other });
        script.repair(isolation);
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?}");
        assert_eq!(script.get_count("replacing_pulls") > 0, has_collected_deletion);
    });
}

/// An idle child with a collected deletion and a flush of 5 s is an expected failure in `known_gaps.rs`.
#[test]
fn child_that_needs_a_returning_voter_does_not_wait_for_its_checkpoint() {
    for is_leader_lost in [false, true] {
        check_child_during_flush(is_leader_lost, true, true, 5 * SECOND);
        check_child_during_flush(is_leader_lost, false, true, 3100 * MILLISECOND);
        for has_writes in [false, true] {
            check_child_during_flush(is_leader_lost, has_writes, false, 5 * SECOND);
        }
    }
}

/// A full store replaces the parent's rows after a checkpoint, and the idle child offers the first state of the split.
#[test]
fn child_that_needs_a_full_store_does_not_wait_for_the_replacement_of_its_rows() {
    for is_leader_lost in [false, true] {
        let config = ClusterConfig { region_count: 1, ..create_collection_config() };
        run_script_with_config(config, |script| {
            let (leader, [missing, other]) = script.get_roles();
            let isolation = script.cut_links(missing, script.get_stores());
            script.inject(Fault::FillDisk(missing));
            script.collect_deletion();
            script.start_split();
            script.advance(SECOND + MAX_LAG);

            script.start_skewed_checkpoint(missing, 0, 3100 * MILLISECOND);
            script.cut_power(if is_leader_lost { leader } else { other });
            script.repair(isolation);
            let lag = script.measure_max_lag(2 * MAX_LAG);
            assert!(lag < MAX_LAG, "the feed has stalled for {lag:?}");
            assert!(script.get_count("replacing_pulls") > 0);
        });
    }
}

#[test]
fn log_only_child_gets_all_rows_after_a_power_loss_before_the_replacement_of_its_rows() {
    check_power_loss_of_log_only_child(false);
}

#[test]
fn log_only_child_on_a_full_disk_gets_all_rows_after_a_power_loss() {
    check_power_loss_of_log_only_child(true);
}

/// A slow checkpoint delays the replacement. So the restart finds the parent's rows in the child's range.
fn check_power_loss_of_log_only_child(is_disk_full: bool) {
    for crash_delay in [Duration::ZERO, 20 * MILLISECOND, SECOND] {
        let config = ClusterConfig { region_count: 1, ..create_collection_config() };
        run_script_with_config(config, |script| {
            let [missing, other] = script.followers;
            let keys = [0, 1, 2, 3].map(|offset| get_key(REGION, SPLIT_KEY_INDEX + offset));
            let [unchanged_key, overwritten_key, deleted_key, logged_key] = &keys;
            for key in [unchanged_key, overwritten_key, deleted_key] {
                script.put(key, "parent").unwrap();
            }
            script.advance(SECOND);
            script.flush_engine(missing);
            let isolation = script.cut_links(missing, script.get_stores());
            script.start_split();
            script.advance(SECOND);
            script.put(overwritten_key, "child").unwrap();
            script.delete_key(deleted_key.clone());
            script.collect_deletion();

            let full_disk = is_disk_full.then(|| script.inject(Fault::FillDisk(missing)));
            script.start_skewed_checkpoint(missing, 0, 2 * MAX_LAG);
            script.cut_power(other);
            let commit = script.start_commit(std::slice::from_ref(logged_key), "logged");
            if let Some(full_disk) = full_disk {
                // The leader admits the commit before it learns of the full disk.
                script.advance(50 * MILLISECOND);
                script.repair(isolation);
                script.wait_for_count("replacing_pulls", MAX_LAG);
                script.repair(full_disk);
            } else {
                script.repair(isolation);
            }
            script.wait_until(MAX_LAG, |it| it.inspect_replica(CHILD, missing).is_some());
            script.advance(crash_delay);
            assert!(script.get_count("log_only_starts") > 0);
            assert_eq!(script.get_count("snapshot_chunks"), 0, "the checkpoint has ended");
            assert_eq!(script.get_count("ranges_deleted"), 0, "the checkpoint has ended");
            script.restart_node(missing);

            script.wait_for_commit(commit);
            script.advance(MAX_LAG);
            let values = keys.each_ref().map(|key| script.get(key, missing).unwrap());
            let expected = [Some("parent"), Some("child"), None, Some("logged")];
            assert_eq!(values, expected.map(|value| value.map(Value::from)));
        });
    }
}

/// The former leader has missed a split, and reaches none of the parent's present voters. The child
/// then needs its vote. Returns the child's lag after `2 * MAX_LAG`.
fn measure_child_lag_behind_moved_parent(
    script: &mut Script,
    has_uncommitted_change: bool,
    has_child_changed: bool,
) -> Duration {
    let (missing, followers) = script.get_roles();
    let isolation = script.cut_links(missing, script.get_stores());
    if has_uncommitted_change {
        script.send_action(REGION, RegionAction::PreferLeader(followers[0]));
    }
    script.advance(MAX_LAG);
    script.start_split();
    script.advance(SECOND);
    if has_child_changed {
        script.send_action(CHILD, RegionAction::PreferLeader(followers[0]));
    }
    for from in followers {
        let to = script.start_move(REGION, from);
        script.wait_for_move(REGION, to);
        script.cut_links(missing, to);
        script.advance(SECOND);
    }
    script.repair(isolation);
    script.cut_power(followers[0]);
    script.advance(2 * MAX_LAG);
    script.get_age(script.get_max_resolved_ts(CHILD))
}

#[test]
fn parent_whose_voters_have_moved_out_of_reach_vacates_the_range_of_a_child() {
    run_script_with_config(create_config(6, 1), |script| {
        assert!(measure_child_lag_behind_moved_parent(script, false, false) < SECOND);
    });
}

#[test]
fn parent_whose_uncommitted_change_lost_to_the_split_vacates_the_range_of_a_child() {
    run_script_with_config(create_config(6, 1), |script| {
        assert!(measure_child_lag_behind_moved_parent(script, true, false) < SECOND);
    });
}

/// The child's epoch no longer shows that the parent's change has lost.
#[test]
fn changed_child_advances_behind_a_parent_with_an_uncommitted_change() {
    run_script_with_config(create_config(6, 1), |script| {
        assert!(measure_child_lag_behind_moved_parent(script, true, true) < SECOND);
        let missing = script.leader;
        assert_eq!(script.get(&get_key(REGION, SPLIT_KEY_INDEX), missing), Ok(None));
    });
}

/// The stores notice the start and the end of the outage in different rounds.
#[test]
fn outage_of_the_service_wakes_no_region_whose_outdated_voter_is_cut_from_the_leader() {
    for seed in 0..48 {
        let config = ClusterConfig { seed, ..create_config(3, 1) };
        run_script_with_config(config, |script| {
            let (leader, [outdated, _]) = script.get_roles();
            script.cut_links(leader, outdated);
            script.advance(SECOND);
            script.send_action(REGION, RegionAction::PreferLeader(outdated));
            script.advance(2 * MAX_LAG + 2 * seed as u32 * MILLISECOND);

            let members = NodeSet::MEMBERS.iter().skip(1);
            let crashes = Vec::from_iter(members.map(|member| script.cut_power(member)));
            let start = script.get_time();
            script.advance(MAX_LAG);
            crashes.into_iter().for_each(|crash| script.repair(crash));
            script.advance(MAX_LAG);
            assert_eq!(script.count_raft_messages(REGION, start), 0, "with seed {seed}");
        });
    }
}
