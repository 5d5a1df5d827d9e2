//! Rebuilding the replicas of stores that are down, removed or replaced.

use std::time::Duration;

use torpor_placement::{Counter, Tuning};
use torpor_proto::disaster::RecoveryStep;
use torpor_proto::operator::{OperatorRequest, OperatorResponse, Setting};
use torpor_proto::placement::{DecisionIntent, PlacementResponse, ToPlacement};
use torpor_proto::txn::AttemptId;
use torpor_proto::{Error, NodeId};

use crate::balancing::{assert_balanced, start_loaded_cluster};
use crate::decisions::send_intent;
use crate::mock_stores::MockCluster;
use crate::timestamps::get_timestamp;

fn start_with_down_timeout(stores_per_zone: usize, region_count: u64) -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), stores_per_zone, region_count);
    let setting = Setting::StoreDownTimeout(Duration::from_secs(60));
    mock.send_operator_request(OperatorRequest::UpdateSettings(vec![setting])).unwrap();
    mock
}

fn remove_dead_store(mock: &mut MockCluster, store: u32) -> Duration {
    mock.get_store(store).is_down = true;
    mock.run_for_seconds(3);
    let started_at = mock.cluster.now;
    mock.complete_request(OperatorRequest::Remove(NodeId(store)));
    assert_eq!(mock.count_replicas(store), 0);
    mock.cluster.now - started_at
}

#[test]
fn removed_store_with_1500_small_replicas_is_rebuilt_in_seconds_and_cannot_return() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 3000);
    assert_eq!(mock.count_replicas(4), 1500);
    let duration = remove_dead_store(&mut mock, 4);
    println!("1,500 replicas rebuilt in {duration:?}");
    assert!(duration < Duration::from_secs(6), "{duration:?}");
    assert_eq!(mock.join_store(4, 0, "store-4", None), Ok(PlacementResponse::Removed(NodeId(4))));
    let topology = mock.cluster.get_node(NodeId(1)).member.as_ref().unwrap().get_topology();
    assert!(topology.nodes.iter().all(|node| node.id != NodeId(4)));
    mock.run_until_idle();
    assert_balanced(&mut mock, "5 stores");
}

#[test]
fn stores_leave_a_large_cluster_with_few_new_neighbors() {
    let mut mock = start_loaded_cluster(30, 9000);
    for store in 4..16 {
        let (replica_count, moved_count) =
            (mock.count_replicas(store) as u64, mock.moved_replica_count);
        let duration = remove_dead_store(&mut mock, store);
        mock.run_until_idle();
        let ratio = (mock.moved_replica_count - moved_count) as f64 / replica_count as f64;
        let scenario = format!(
            "{replica_count} replicas rebuilt in {duration:.1?}, {ratio:.2} of the minimum moved"
        );
        assert!(assert_balanced(&mut mock, &scenario) <= 24);
        assert!(ratio <= 1.2, "{scenario}");
    }
}

#[test]
fn neighbor_count_stays_bounded_while_every_store_is_replaced() {
    let mut mock = start_loaded_cluster(20, 4000);
    for store in (4..64).step_by(3) {
        (store..store + 3).for_each(|store| _ = remove_dead_store(&mut mock, store));
        mock.run_until_idle();
        mock.add_stores(1);
        mock.run_until_idle();
        let scenario = format!("{} replacements, {} moves", store - 1, mock.moved_replica_count);
        assert!(assert_balanced(&mut mock, &scenario) <= 24);
    }
}

#[test]
fn down_timeout_counts_only_time_in_which_this_leader_was_listening() {
    let mut mock = start_with_down_timeout(2, 200);
    mock.get_store(4).is_down = true;
    mock.run_for_seconds(50);
    let leader = mock.cluster.get_roles()[0];
    mock.cluster.crash_member(leader);
    mock.run_for_seconds(30);
    mock.cluster.restart_member(leader);
    let members = mock.cluster.get_roles();
    members.into_iter().for_each(|member| mock.cluster.pause_member(member));
    mock.cluster.run_for_ms(600_000);
    members.into_iter().for_each(|member| mock.cluster.resume_member(member));
    mock.run_for_seconds(20);
    assert_eq!(mock.count_replicas(4), 100);
    mock.run_for_seconds(50);
    assert_eq!(mock.count_replicas(4), 0);

    mock.get_store(4).is_down = false;
    mock.run_until_idle();
    assert_balanced(&mut mock, "returned store");
}

#[test]
fn status_of_a_dead_store_counts_the_replicas_that_are_not_rebuilt() {
    let mut mock = start_with_down_timeout(2, 200);
    let report = &mut mock.get_store(4).report;
    (report.replica_count, report.leader_count) = (100, 30);
    for (duration_s, expected) in [(3, (100, 30)), (10, (100, 0)), (70, (0, 0))] {
        mock.run_for_seconds(duration_s);
        let report = crate::directory::get_status(&mut mock.cluster).nodes[3].report.unwrap();
        assert_eq!((report.replica_count, report.leader_count), expected);
        mock.get_store(4).is_down = true;
    }
}

#[test]
fn lost_zone_is_not_rebuilt_even_while_it_returns_gradually() {
    let mut mock = start_with_down_timeout(2, 200);
    [4, 7].into_iter().for_each(|store| mock.get_store(store).is_down = true);
    mock.run_for_seconds(200);
    mock.get_store(4).is_down = false;
    mock.run_for_seconds(40);
    assert_eq!(mock.cluster.sum_counter(Counter::MovesOrdered), 0);
}

#[test]
fn store_with_a_blank_disk_replaces_its_old_identity_among_three_stores() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 500);
    assert!(mock.join_store(100, 1, "elsewhere", Some(NodeId(4))).is_err());
    for (old, new, peer, replaces) in
        [(4, 7, "elsewhere", Some(NodeId(4))), (5, 8, "store-5", None)]
    {
        let old_store = mock.get_store(old);
        old_store.is_down = true;
        let zone_index = old_store.zone_index;
        if replaces.is_none() {
            assert!(mock.join_store(new.into(), zone_index, peer, None).is_err());
            mock.run_for_seconds(4);
        }
        for _ in 0..2 {
            mock.replace_store(new.into(), zone_index, peer, replaces).unwrap();
        }
        mock.run_for_seconds(5);
        assert_eq!([old, new].map(|store| mock.count_replicas(store)), [0, 500]);
        let response = mock.join_store(old.into(), zone_index, "old", None);
        assert_eq!(response, Ok(PlacementResponse::Removed(NodeId(old))));
    }
    assert_eq!(mock.stores.len(), 5);
}

#[test]
fn new_leader_cancels_the_moves_whose_learner_has_died() {
    let mut mock = start_loaded_cluster(2, 300);
    mock.add_stores(1);
    while mock.moves.is_empty() {
        mock.run_for_ms(20);
    }
    mock.run_for_ms(100);
    (10..13).for_each(|store| mock.get_store(store).is_down = true);
    mock.cluster.restart_member(mock.cluster.get_roles()[0]);
    mock.run_for_seconds(10);
    assert!(mock.moves.is_empty() && mock.cluster.sum_counter(Counter::MovesCanceled) > 0);
    assert_eq!([10, 11, 12].map(|store| mock.count_replicas(store)), [0; 3]);
}

#[test]
fn repair_comes_before_a_drain() {
    let mut tuning = Tuning::default();
    tuning.scheduling.max_operations = 20;
    let mut mock = MockCluster::start(1, tuning, 3, 900);
    mock.begin_request(OperatorRequest::Drain(NodeId(4)));
    mock.get_store(5).is_down = true;
    mock.run_for_seconds(3);
    mock.begin_request(OperatorRequest::Remove(NodeId(5)));
    mock.run_for_seconds(1);
    let drained_count = mock.count_replicas(4);
    while mock.count_replicas(5) > 40 {
        mock.run_for_ms(100);
    }
    assert!(drained_count > 0 && mock.count_replicas(4) == drained_count);
    mock.complete_request(OperatorRequest::Drain(NodeId(4)));
}

#[test]
fn region_whose_snapshot_outlasts_the_move_timeout_is_rebuilt_by_a_later_move() {
    let mut tuning = Tuning::default();
    tuning.scheduling.move_timeout = Duration::from_secs(2);
    let mut mock = MockCluster::start(1, tuning, 2, 2);
    let region = mock.find_region(b"").descriptor.clone();
    // The mock transfers 50 MB a second.
    mock.set_statistics(region.id, 300_000_000, 0, None);
    remove_dead_store(&mut mock, region.voters[1].store.0);
    assert_eq!(mock.cluster.sum_counter(Counter::MovesCanceled), 2);
}

#[test]
fn move_that_receives_data_outlasts_the_move_timeout() {
    let mut tuning = Tuning::default();
    tuning.scheduling.move_timeout = Duration::from_secs(2);
    let mut mock = MockCluster::start(1, tuning, 2, 2);
    let region = mock.find_region(b"").descriptor.clone();
    mock.set_statistics(region.id, 300_000_000, 0, None);
    mock.begin_request(OperatorRequest::Remove(region.voters[1].store));
    for _ in 0..8 {
        mock.stores.values_mut().for_each(|store| store.report.snapshot_chunk_count += 1);
        mock.run_for_seconds(1);
    }
    assert_eq!(mock.cluster.sum_counter(Counter::MovesCanceled), 0);
    assert_eq!(mock.count_replicas(region.voters[1].store.0), 0);
}

fn can_retire(mock: &mut MockCluster, node: u32) -> bool {
    let response = mock.send_operator_request(OperatorRequest::CheckRetirement(NodeId(node)));
    response.unwrap() == OperatorResponse::StopCheck(Vec::new())
}

#[test]
fn store_is_neither_replaced_nor_retired_while_it_runs_or_is_needed() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    for down_store in [None, Some(4), Some(5), None, None, None, None] {
        down_store.into_iter().for_each(|store| mock.get_store(store).is_down = true);
        for _ in 0..10 {
            assert!(matches!(mock.join_store(7, 0, "store-4", None), Err(Error::Unavailable(_))));
            assert!(!can_retire(&mut mock, 4));
            mock.run_for_ms(100);
        }
    }
    mock.get_store(5).is_down = false;
    // Its first report arrives within 1 s, and it counts 2 s later.
    mock.run_for_ms(1900);
    assert!(!can_retire(&mut mock, 4));
    mock.run_for_ms(1100);
    assert!(can_retire(&mut mock, 4));
    mock.join_store(7, 0, "store-4", None).unwrap();
}

#[test]
fn store_with_an_empty_disk_waits_while_another_voter_is_behind() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    mock.get_store(4).is_down = true;
    let leader = mock.cluster.get_roles()[0];
    for _ in 0..10 {
        let report = ToPlacement::LaggingStores(vec![NodeId(5)]);
        mock.cluster.send_store_message(NodeId(6), leader, report);
        mock.run_for_seconds(1);
        assert!(matches!(mock.join_store(7, 0, "store-4", None), Err(Error::Unavailable(_))));
    }
    mock.run_for_seconds(1);
    mock.replace_store(7, 0, "store-4", None).unwrap();
}

#[test]
fn recovery_admits_the_stores_that_wait_at_the_lost_addresses() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    [4, 5].into_iter().for_each(|store| mock.get_store(store).is_down = true);
    mock.run_for_seconds(16);
    let (lost, step) = (vec![NodeId(4), NodeId(5)], RecoveryStep::RemoveStores);
    let removal = OperatorRequest::Recover { lost, step };
    let join_stores = |mock: &mut MockCluster| {
        [(7, 0, "store-4"), (8, 1, "store-5")]
            .map(|(token, zone_index, peer)| mock.join_store(token, zone_index, peer, None).is_ok())
    };
    assert!(matches!(mock.send_operator_request(removal.clone()), Err(Error::InvalidArgument(_))));
    assert_eq!(join_stores(&mut mock), [false; 2]);
    assert!(matches!(mock.send_operator_request(removal.clone()), Err(Error::Unavailable(_))));
    assert_eq!(join_stores(&mut mock), [true; 2]);
    mock.run_for_seconds(2);
    mock.send_operator_request(removal).unwrap();
}

#[test]
fn recovery_waits_until_an_attempt_with_a_lease_can_no_longer_commit() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
    let leader = mock.cluster.get_roles()[0];
    let attempt = AttemptId { begin_ts: get_timestamp(&mut mock.cluster, leader), nonce: 1 };
    [5, 6].into_iter().for_each(|store| mock.get_store(store).is_down = true);
    for _ in 0..40 {
        send_intent(&mut mock.cluster, leader, attempt, DecisionIntent::Renew);
        mock.run_for_ms(500);
    }
    let (lost, step) = (vec![NodeId(5), NodeId(6)], RecoveryStep::RemoveStores);
    let removal = OperatorRequest::Recover { lost, step };
    assert!(matches!(mock.send_operator_request(removal.clone()), Err(Error::Unavailable(_))));
    mock.run_for_seconds(3);
    mock.send_operator_request(removal).unwrap();
}

#[test]
fn store_that_reaches_only_a_follower_is_neither_lost_nor_retired() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    mock.get_store(4).is_down = true;
    let (follower, report) = (mock.cluster.get_roles()[1], mock.get_store(4).report);
    for _ in 0..16 {
        mock.cluster.send_store_message(NodeId(4), follower, ToPlacement::Report(report.into()));
        mock.run_for_seconds(1);
    }
    let (lost, step) = (vec![NodeId(4)], RecoveryStep::ListRegions(Default::default()));
    let recovery = OperatorRequest::Recover { lost, step };
    for expected in [false, true] {
        assert_eq!(mock.send_operator_request(recovery.clone()).is_ok(), expected);
        assert_eq!(can_retire(&mut mock, 4), expected);
        mock.run_for_seconds(15);
    }
}

#[test]
fn outage_of_a_neighbor_only_suspends_the_down_timeout_of_a_dead_store() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 60);
    let settings = vec![Setting::StoreDownTimeout(Duration::from_secs(20))];
    mock.send_operator_request(OperatorRequest::UpdateSettings(settings)).unwrap();
    let replica_count = mock.count_replicas(4);
    mock.get_store(4).is_down = true;
    for expected_count in [replica_count, 0] {
        mock.get_store(7).is_down = true;
        mock.run_for_seconds(30);
        mock.get_store(7).is_down = false;
        mock.run_for_seconds(18);
        assert_eq!(mock.count_replicas(4), expected_count);
    }
}
