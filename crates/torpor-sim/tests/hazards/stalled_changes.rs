//! A merge or a move that a fault keeps from finishing stalls no region, and repeats no election.

use torpor_proto::message::NodeMessage;
use torpor_proto::placement::ToPlacement;
use torpor_proto::region::{MovePhase, RegionAction};
use torpor_proto::{NodeId, RegionId};
use torpor_sim::{Fault, MessageFilter, NodeSet, filters, get_key};

use crate::fixture::*;

#[test]
fn frozen_leader_that_misses_the_rollback_steps_down() {
    run_script(|script| {
        let source_leader = script.get_next_region_roles().0;
        let reports = script.hold_all_messages(filters::MERGE_REPORTS);
        script.start_merge();
        script.expect_message(filters::MERGE_REPORTS);
        script.advance(20 * MILLISECOND);
        script.hold_messages(NodeSet::ALL, source_leader, filters::REGION_MESSAGES);
        script.hold_messages(source_leader, NodeSet::ALL, filters::REGION_MESSAGES);
        script.repair(reports);
        let lag = script.measure_max_lag(5 * SECOND);
        assert!(lag < MAX_LAG, "the lag is {lag:?}");
    });
}

/// Without a voter, each of the two entries takes three round trips to commit.
#[test]
fn frozen_source_resolves_between_the_rollback_and_the_commit_of_its_unfreeze() {
    run_script(|script| {
        let source_leader = script.get_next_region_roles().0;
        let get_source_lag = |it: &Script| it.get_age(it.get_max_resolved_ts(NEXT_REGION));
        let get_epoch =
            |it: &Script| it.inspect_replica(NEXT_REGION, source_leader).unwrap().0.epoch;
        let frozen_epoch = get_epoch(script);
        script.hold_all_messages(filters::MERGE_REPORTS);
        script.start_merge();
        script.expect_message(filters::MERGE_REPORTS);
        let rollback = script.hold_messages(script.leader, NodeSet::ALL, filters::APPENDS);
        script.hold_messages(source_leader, NodeSet::ALL, filters::APPENDS);
        script.wait_for_count("merge_rollbacks", SECOND);
        script.advance(150 * MILLISECOND);
        assert!(get_source_lag(script) > 600 * MILLISECOND, "the rollback has not committed");

        script.repair(rollback);
        script.wait_until(250 * MILLISECOND, |it| get_source_lag(it) < 400 * MILLISECOND);
        assert_eq!(get_epoch(script), frozen_epoch);
        let published_ts = script.get_max_resolved_ts(NEXT_REGION);
        let put = script.start_commit(&[get_key(NEXT_REGION, 0)], "new");
        script.repair_all();
        assert!(script.wait_for_commit(put) > published_ts);
    });
}

/// The entry that raises the epoch blocks the log until it has committed.
#[test]
fn new_leader_of_a_source_with_locks_postpones_its_unfreeze_for_a_limited_time() {
    run_script(|script| {
        let (source_leader, follower) = script.get_next_region_roles();
        let get_epoch = |it: &Script| it.inspect_replica(NEXT_REGION, follower).unwrap().0.epoch;
        let first_epoch = get_epoch(script);
        script.hold_all_messages(filters::DECISION_REPLIES);
        let keys = [NEXT_REGION, RegionId(3)].map(|region| get_key(region, 0));
        let _commit = script.start_commit(&keys, "new");
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        script.advance(600 * MILLISECOND);
        script.start_merge();
        script.advance(50 * MILLISECOND);
        script.inject(Fault::PauseProcess(source_leader));
        script.wait_for_count("merge_rollbacks", SECOND);
        script.advance(FAILOVER_TIMEOUT);
        assert_eq!(get_epoch(script), first_epoch);
        script.wait_until(FAILOVER_TIMEOUT, |it| get_epoch(it) > first_epoch);
    });
}

#[test]
fn source_with_a_log_only_follower_does_not_freeze() {
    run_script_with_config(create_snapshot_config(), |script| {
        let (source_leader, follower) = script.get_next_region_roles();
        let cut = script.cut_links(follower, script.get_stores());
        for key_index in 0..8 {
            script.put(&get_key(NEXT_REGION, key_index), "new").unwrap();
        }
        script.advance(MAX_LAG);
        script.hold_messages(NodeSet::ALL, follower, filters::SNAPSHOT_CHUNKS);
        let absence = script.cut_links(source_leader, script.leader);
        script.repair(cut);
        script.wait_for_count("log_only_starts", MAX_LAG);
        script.repair(absence);
        script.advance(SECOND);

        script.start_merge();
        script.wait_for_count("merge_rollbacks", MAX_LAG);
        let lag = script.get_age(script.get_max_resolved_ts(NEXT_REGION));
        assert!(lag < 400 * MILLISECOND, "the source lags by {lag:?}");
    });
}

#[test]
fn joint_voters_without_timestamps_do_not_depose_each_other() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [_, outgoing]) = script.get_roles();
        let incoming = script.start_move(REGION, outgoing);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        script.cut_links(script.get_members() | outgoing | incoming, script.get_stores());
        let first_term = script.get_status(REGION, leader).term;
        script.advance(5 * SECOND);
        assert_eq!(script.get_move_phase(leader), Some(MovePhase::Joint));
        assert_eq!(script.get_status(REGION, leader).term, first_term);
    });
}

const LEARNER_REPORTS: MessageFilter = MessageFilter {
    name: "LEARNER_REPORTS",
    matches: |message| {
        matches!(message, NodeMessage::ToPlacement(ToPlacement::Regions { reports, .. })
            if reports.iter().any(|it| !it.descriptor.has_voter(it.replica)))
    },
};

/// Runs `steps` with the learner's store, when that has begun a pull of about 20 s.
fn run_script_with_slow_move(steps: impl Fn(&mut Script, NodeId)) {
    let mut config = create_config(6, 1);
    (config.store_tuning.snapshot_chunk_bytes, config.store_tuning.rebalance_bytes_per_second) =
        (1000, 4000);
    let value: &str = "v".repeat(1000).leak();
    run_script_with_config(config, |script| {
        (1..80).for_each(|key_index| _ = script.put(&get_key(REGION, key_index), value).unwrap());
        let learner = script.start_move(REGION, script.followers[0]);
        script.expect_message(filters::SNAPSHOT_CHUNKS);
        steps(script, learner);
    });
}

#[test]
fn learner_of_a_canceled_move_stops_its_pull() {
    run_script_with_slow_move(|script, learner| {
        script.send_action(REGION, RegionAction::CancelMove);
        script.advance(SECOND);
        assert_eq!(script.get_move_phase(script.leader), None);
        let chunk_count = script.get_count("snapshot_chunks");
        script.advance(MAX_LAG);
        assert_eq!(script.get_count("snapshot_chunks"), chunk_count);
        assert!(script.inspect_replica(REGION, learner).is_none());
    });
}

#[test]
fn learner_reports_its_pull_only_while_that_advances() {
    run_script_with_slow_move(|script, learner| {
        for _ in 0..3 {
            assert_eq!(script.expect_message(LEARNER_REPORTS).from, learner);
            script.advance(SECOND);
        }
        let hold = script.hold_messages(NodeSet::ALL, learner, filters::SNAPSHOT_CHUNKS);
        script.advance(MAX_LAG);
        assert!(script.wait_for_message(LEARNER_REPORTS, 2 * MAX_LAG).is_none());
        script.repair(hold);
        script.wait_until(30 * SECOND, |it| it.inspect_replica(REGION, learner).is_some());
    });
}
