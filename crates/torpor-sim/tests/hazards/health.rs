//! A cluster is healthy only while every voter has its data, and stays healthy through ordinary work.

use std::time::Duration;

use torpor_admin::ClusterOverview;
use torpor_proto::operator::OperatorRequest;
use torpor_proto::{NodeId, RegionId};
use torpor_sim::{filters, get_key};

use crate::fixture::*;
use crate::log_only::recover_from_first_follower;
use crate::operator_commands::can_stop;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

fn sample_overviews(script: &mut Script, duration: Duration) -> Vec<ClusterOverview> {
    let (client, sample_count) =
        (script.get_clients()[0], duration.div_duration_f32(SAMPLE_INTERVAL));
    let take_sample = |_| {
        script.advance(SAMPLE_INTERVAL);
        script
            .execute(client, async |it| it.get_admin_client().get_overview(MAX_LAG).await.unwrap())
    };
    (0..sample_count as usize).map(take_sample).collect()
}

fn assert_stays_healthy(script: &mut Script, duration: Duration) {
    for overview in sample_overviews(script, duration) {
        assert_eq!(overview.list_problems(), []);
    }
}

fn assert_keeps_catching_up(script: &mut Script, store: NodeId) {
    for (index, overview) in sample_overviews(script, 6 * SECOND).into_iter().enumerate() {
        let node = overview.status.nodes.iter().find(|node| node.info.id == store).unwrap();
        assert_ne!(node.describe_state(), "up", "sample {index}");
        assert_ne!(overview.status.regions.under_replicated, 0, "sample {index}");
        assert_ne!(overview.get_health(), "healthy", "sample {index}");
    }
}

#[test]
fn restarted_store_is_catching_up_until_it_has_the_child_of_a_missed_split() {
    for filter in [filters::SNAPSHOT_OFFERS, filters::SNAPSHOT_CHUNKS] {
        run_script(|script| {
            let [missing, other] = script.followers;
            let hold = script.hold_all_messages(filter);
            script.split_without(missing);
            script.restart_node(missing);
            script.advance(SECOND);
            assert_keeps_catching_up(script, missing);
            assert!(!can_stop(script, other));

            script.repair(hold);
            script.advance(10 * SECOND);
            assert!(script.inspect_replica(CHILD, missing).is_some());
            assert_stays_healthy(script, SECOND);
            assert!(can_stop(script, other));
        });
    }
}

/// The checkers do not model a recovery.
#[test]
fn voters_that_a_recovery_adds_count_only_once_they_have_their_data() {
    for filter in [filters::SNAPSHOT_OFFERS, filters::SNAPSHOT_CHUNKS] {
        let script = &mut Script::new(create_config(6, 1));
        let hold = script.hold_all_messages(filter);
        recover_from_first_follower(script);
        let new_voter = script.find_region(&get_key(REGION, 0)).voters[1];
        assert_keeps_catching_up(script, new_voter.store);

        script.repair(hold);
        script.advance(10 * SECOND);
        assert_stays_healthy(script, SECOND);
    }
}

#[test]
fn cluster_stays_healthy_through_writes_splits_moves_and_leader_transfers() {
    run_script_with_config(create_config(6, 60), |script| {
        for index in 0..8 {
            script.start_writer(get_key(RegionId(REGION.0 + index), 0));
        }
        for index in 4..12 {
            let key = get_key(RegionId(REGION.0 + index), SPLIT_KEY_INDEX);
            script.start_operation(OperatorRequest::Split(key), MAX_LAG);
            assert_stays_healthy(script, SECOND / 2);
        }
        let store = script.followers[0];
        script.start_operation(OperatorRequest::Drain(store), 20 * SECOND);
        assert_stays_healthy(script, 20 * SECOND);
        assert!(!script.get_replica_stores(REGION).contains(store));
    });
}
