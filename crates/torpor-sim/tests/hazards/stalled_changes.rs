//! A merge or a move that a fault keeps from finishing stalls no region, and repeats no election.

use torpor_proto::region::MovePhase;
use torpor_sim::{NodeSet, filters, get_key};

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
