//! Merges that must not start, and changes that must wait for a merge.

use torpor_proto::region::{MovePhase, RegionAction};
use torpor_sim::{filters, get_key};

use crate::fixture::*;
use crate::region_changes::CHILD;

#[test]
fn source_stays_frozen_while_the_target_has_not_committed_its_decision() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        let (source_leader, follower) = script.get_next_region_roles();
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != follower {}
        let appends = script.hold_messages(leader, followers, filters::APPENDS);
        // This store would miss a write of the source, and still merge.
        script.hold_messages(source_leader, follower, filters::APPENDS);
        let put = script.start_commit(&[get_key(NEXT_REGION, 0)], "new");
        script.advance(SECOND);

        let is_acknowledged = put.has_ended();
        script.repair(appends);
        script.wait_until(SECOND, |script| script.get_count("merges") == 3);
        script.repair_all();
        script.wait_for_commit(put);
        assert!(!is_acknowledged);
    });
}

#[test]
fn regions_of_a_merge_refuse_other_changes() {
    for region in [REGION, NEXT_REGION] {
        run_script(|script| {
            let reports = script.hold_all_messages(filters::MERGE_REPORTS);
            script.start_merge();
            script.expect_message(filters::MERGE_REPORTS);
            script.start_split_of(region);
            script.advance(100 * MILLISECOND);
            script.repair(reports);
            script.advance(SECOND);
            assert_eq!((script.get_count("splits"), script.get_count("merges")), (0, 3));
        });
    }
}

#[test]
fn source_that_is_moving_or_on_other_stores_is_not_merged() {
    run_script_with_config(create_config(6, 3), |script| {
        let follower = script.followers[0];
        let request_merge = |script: &mut Script| {
            let source = Box::new(script.get_descriptor(CHILD));
            script.send_action(REGION, RegionAction::Merge { source });
            script.advance(SECOND);
            assert_eq!((script.get_count("merges"), script.get_count("merge_rollbacks")), (0, 0));
        };
        script.start_split();
        script.advance(SECOND);
        let chunks = script.hold_all_messages(filters::SNAPSHOT_CHUNKS);
        let learner = script.start_move(CHILD, follower);
        script.advance(100 * MILLISECOND);
        assert_eq!(script.get_descriptor(CHILD).replica_move.unwrap().phase, MovePhase::Learning);
        request_merge(script);

        script.repair(chunks);
        script.wait_for_move(CHILD, learner);
        request_merge(script);
    });
}

#[test]
fn merge_waits_for_a_store_that_lacks_a_write_of_the_source() {
    run_script(|script| {
        let (source_leader, lagging) = script.get_next_region_roles();
        script.hold_messages(source_leader, lagging, MESSAGES_OF_NEXT_REGION);
        script.put(&get_key(NEXT_REGION, 0), "source").unwrap();
        script.start_merge();
        script.advance(SECOND);
        assert_eq!((script.get_count("merges"), script.get_count("merge_rollbacks")), (0, 1));
    });
}
