//! A merge during a fault causes no lasting traffic.

use torpor_proto::region::RegionAction;
use torpor_sim::{Fault, NodeSet, filters};

use crate::fixture::*;
use crate::region_changes::CHILD;

/// The other replicas are gone, so none rejects its claim.
#[test]
fn leader_whose_region_was_absorbed_during_its_pause_becomes_silent() {
    run_script_with_config(create_config(6, 12), |script| {
        let leader = script.leader;
        script.start_split();
        script.advance(MAX_LAG);
        assert_eq!(script.find_leader(CHILD), Some(leader));
        // The unfinished move keeps `leader` awake.
        script.hold_messages(leader, NodeSet::ALL, filters::SNAPSHOT_OFFERS);
        let to = script.start_move(CHILD, leader);
        script.advance(100 * MILLISECOND);
        let cut = script.cut_links(leader, NodeSet::ALL);
        let pause = script.inject(Fault::PauseProcess(leader));
        script.advance(MAX_LAG);
        script.start_move(REGION, leader);
        for region in [REGION, CHILD] {
            script.wait_for_move(region, to);
        }
        script.advance(3 * MAX_LAG);
        let source = Box::new(script.get_descriptor(CHILD));
        script.send_action(REGION, RegionAction::Merge { source });
        script.wait_for_count("merges", SECOND);
        script.advance(MAX_LAG);
        script.repair(cut);
        script.repair(pause);

        script.advance(FAILOVER_TIMEOUT);
        let start = script.get_time();
        script.advance(MAX_LAG);
        assert_eq!(script.count_raft_messages(CHILD, start), 0);
    });
}

/// The rollback needs the third voter or two members.
#[test]
fn follower_stops_its_merge_reports_while_the_rollback_is_held() {
    run_script(|script| {
        let (leader, [_, absent]) = script.get_roles();
        script.hold_messages(absent, leader, filters::MERGE_REPORTS);
        script.start_merge();
        script.expect_message(filters::MERGE_REPORTS);
        script.advance(20 * MILLISECOND);
        script.cut_links(script.get_members() | absent, script.get_stores());

        script.advance(MAX_LAG);
        let report = script.wait_for_message(filters::MERGE_REPORTS, MAX_LAG);
        assert!(report.is_none(), "a follower still reports");
    });
}
