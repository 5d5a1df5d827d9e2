//! Repairs beside stores that report to the placement service, but cannot take or keep a replica.

use std::time::Duration;

use torpor_placement::{Counter, Tuning};
use torpor_proto::NodeId;
use torpor_proto::check::Health;
use torpor_proto::operator::{OperatorRequest, OperatorResponse, Setting};
use torpor_proto::placement::PlacementResponse;

use crate::mock_stores::{MockCluster, make_key};

/// Stores 4 and 7 are in the first zone, 5 and 8 in the second, and 6 and 9 in the third.
const STORES: [u32; 6] = [4, 5, 6, 7, 8, 9];
const NEW_STORE: u32 = 10;

fn start_cluster(is_balancing: bool, region_bytes: u64) -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 60);
    let settings =
        vec![Setting::StoreDownTimeout(Duration::from_secs(20)), Setting::Balancing(is_balancing)];
    mock.send_operator_request(OperatorRequest::UpdateSettings(settings)).unwrap();
    for id in Vec::from_iter(mock.regions.keys().copied()) {
        mock.set_statistics(id, region_bytes, 0, None);
    }
    mock
}

/// Adds a store to the first zone. Unless `is_cut`, no report shows that it cannot take a replica.
fn add_unusable_store(mock: &mut MockCluster, is_cut: bool) {
    let response = mock.join_store(NEW_STORE.into(), 0, "new", None);
    assert!(matches!(response, Ok(PlacementResponse::Joined { store: NodeId(NEW_STORE), .. })));
    match is_cut {
        true => mock.cut_store(NEW_STORE, &STORES),
        false => mock.get_store(NEW_STORE).ignores_snapshots = true,
    }
}

fn run_with_incoming_chunks(mock: &mut MockCluster, store: u32, seconds: u64) {
    for _ in 0..seconds {
        mock.get_store(store).report.snapshot_chunk_count += 1;
        mock.run_for_seconds(1);
    }
}

#[test]
fn repair_chooses_another_store_when_its_moves_stall() {
    // Seven of the larger regions reach `repair_limit`.
    for (is_cut, region_bytes) in [(true, 0), (false, 0), (true, 40_000_000), (false, 40_000_000)] {
        for is_balancing in [false, true] {
            let mut mock = start_cluster(is_balancing, region_bytes);
            add_unusable_store(&mut mock, is_cut);
            mock.get_store(4).is_down = true;
            mock.run_for_seconds(60);
            assert_eq!(mock.count_replicas(4), 0, "{is_cut} {region_bytes} {is_balancing}");
        }
    }
}

#[test]
fn repair_cancels_a_move_that_adds_no_copy() {
    for is_cut in [false, true] {
        let mut mock = start_cluster(true, 0);
        add_unusable_store(&mut mock, is_cut);
        mock.run_for_seconds(10);
        assert!(
            mock.moves.keys().any(|id| mock.regions[id].descriptor.find_peer(NodeId(5)).is_some())
        );
        mock.get_store(5).is_down = true;
        run_with_incoming_chunks(&mut mock, NEW_STORE, 30);
        assert_eq!(mock.count_replicas(5), 0, "is_cut {is_cut}");
    }
}

#[test]
fn drain_cancels_a_stalled_move_of_another_replica() {
    let mut mock = start_cluster(true, 0);
    add_unusable_store(&mut mock, true);
    mock.run_for_seconds(10);
    mock.begin_request(OperatorRequest::Drain(NodeId(5)));
    mock.run_for_seconds(20);
    assert_eq!(mock.count_replicas(5), 0);
}

#[test]
fn split_cancels_a_stalled_move() {
    let mut mock = start_cluster(false, 0);
    add_unusable_store(&mut mock, true);
    mock.run_for_seconds(2);
    let started_at = mock.cluster.now;
    mock.send_operator_request(OperatorRequest::Move {
        key: make_key(1500),
        to: NodeId(NEW_STORE),
    })
    .unwrap();
    mock.complete_request(OperatorRequest::Split(make_key(1500)));
    assert!((10..15).contains(&(mock.cluster.now - started_at).as_secs()));
}

#[test]
fn stalled_repair_without_another_target_leaves_the_sources_to_other_repairs() {
    let mut mock = start_cluster(false, 40_000_000);
    mock.get_store(7).ignores_snapshots = true;
    mock.get_store(4).is_down = true;
    mock.run_for_seconds(40);
    assert_eq!(mock.cluster.sum_counter(Counter::MovesCanceled), 0);
    let shared_count = |mock: &MockCluster, store| {
        let descriptors = mock.regions.values().map(|region| &region.descriptor);
        descriptors
            .filter(|it| it.find_peer(NodeId(4)).is_none() && it.find_peer(NodeId(store)).is_some())
            .count()
    };
    assert!(shared_count(&mock, 5) > 0);
    mock.get_store(5).is_down = true;
    mock.run_for_seconds(40);
    assert_eq!(shared_count(&mock, 5), 0);
}

#[test]
fn move_over_a_broken_link_times_out_while_its_target_receives_other_regions() {
    let mut mock = start_cluster(false, 0);
    add_unusable_store(&mut mock, true);
    mock.run_for_seconds(2);
    let request = OperatorRequest::Move { key: make_key(1500), to: NodeId(NEW_STORE) };
    mock.send_operator_request(request.clone()).unwrap();
    run_with_incoming_chunks(&mut mock, NEW_STORE, 5);
    let Ok(OperatorResponse::Progress(progress)) = mock.send_operator_request(request) else {
        panic!("expected the progress of the move")
    };
    assert!(progress.blocker.is_some_and(|reason| reason.contains("check its link to store")));
    run_with_incoming_chunks(&mut mock, NEW_STORE, 600);
    assert!(mock.moves.is_empty());
}

#[test]
fn store_that_hangs_or_is_cut_off_is_rebuilt_after_the_down_timeout() {
    for health in
        [Health::DiskStalled, Health::EngineStalled, Health::WorkerStalled, Health::Healthy]
    {
        let mut mock = start_cluster(true, 0);
        mock.get_store(4).report.health = health;
        if health == Health::Healthy {
            mock.cut_store(4, &STORES[1..]);
        }
        mock.run_for_seconds(19);
        assert_eq!(mock.cluster.sum_counter(Counter::MovesOrdered), 0, "{health:?}");
        mock.run_for_seconds(10);
        let mut voters = mock.regions.values().flat_map(|region| &region.descriptor.voters);
        assert!(voters.all(|voter| voter.store != NodeId(4)), "{health:?}");
    }
}

#[test]
fn one_broken_link_or_a_zone_that_is_cut_off_starts_no_rebuild() {
    for (stores, others) in [(&[4][..], &[5][..]), (&[4, 7], &[5, 6, 8, 9])] {
        let mut mock = start_cluster(true, 0);
        stores.iter().for_each(|store| mock.cut_store(*store, others));
        mock.run_for_seconds(60);
        assert_eq!(mock.cluster.sum_counter(Counter::MovesOrdered), 0, "{stores:?}");
    }
}

#[test]
fn stall_of_a_neighbor_does_not_restart_the_down_timeout_of_a_dead_store() {
    let mut mock = start_cluster(false, 0);
    mock.get_store(4).is_down = true;
    for _ in 0..3 {
        mock.get_store(7).report.health = Health::DiskStalled;
        mock.run_for_seconds(4);
        mock.get_store(7).report.health = Health::Healthy;
        mock.run_for_seconds(11);
    }
    assert_eq!(mock.count_replicas(4), 0);
}

fn find_move_blocker(mock: &mut MockCluster, to: u32) -> Option<String> {
    match mock.send_operator_request(OperatorRequest::Move { key: make_key(1500), to: NodeId(to) })
    {
        Ok(OperatorResponse::Progress(progress)) => progress.blocker,
        response => panic!("expected the progress of the move, got {response:?}"),
    }
}

#[test]
fn move_without_a_broken_link_times_out_while_its_target_receives_other_regions() {
    let mut mock = start_cluster(false, 0);
    add_unusable_store(&mut mock, false);
    mock.run_for_seconds(2);
    find_move_blocker(&mut mock, NEW_STORE);
    run_with_incoming_chunks(&mut mock, NEW_STORE, 8);
    let blocker = find_move_blocker(&mut mock, NEW_STORE);
    assert!(blocker.is_some_and(|reason| reason.contains("receives no snapshot data")));
    run_with_incoming_chunks(&mut mock, NEW_STORE, 600);
    assert!(mock.moves.is_empty());
}

#[test]
fn long_transfer_has_no_blocker() {
    let mut mock = start_cluster(false, 2_000_000_000);
    add_unusable_store(&mut mock, false);
    mock.get_store(NEW_STORE).ignores_snapshots = false;
    mock.run_for_seconds(2);
    find_move_blocker(&mut mock, NEW_STORE);
    run_with_incoming_chunks(&mut mock, NEW_STORE, 30);
    assert_eq!(mock.moves.len(), 1);
    assert_eq!(find_move_blocker(&mut mock, NEW_STORE), None);
}

#[test]
fn balancing_sends_one_replica_to_a_store_that_was_cut_off_until_that_arrives() {
    let mut mock = start_cluster(true, 0);
    mock.cut_store(4, &STORES[1..]);
    mock.run_for_seconds(30);
    // This outlasts the timeout of the first move.
    for _ in 0..70 {
        mock.run_for_seconds(10);
        assert!(mock.count_replicas(4) <= 1, "{} learners", mock.count_replicas(4));
    }
    mock.cut_links.clear();
    mock.run_for_seconds(5);
    assert!(mock.count_replicas(4) >= 28, "{} replicas", mock.count_replicas(4));
}
