//! Balancing and repair among stores whose disks differ.

use torpor_proto::NodeId;
use torpor_proto::operator::OperatorRequest;

use crate::balancing::{get_loads, start_loaded_cluster};
use crate::mock_stores::MockCluster;

const GB: u64 = 1_000_000_000;

/// Also checks that nothing more is scheduled.
fn assert_used_fraction(mock: &mut MockCluster, store: u32, expected: f64) {
    mock.run_until_idle();
    let command_count = mock.command_count;
    mock.run_for_seconds(30);
    assert_eq!(mock.command_count, command_count, "a balanced cluster got commands");
    let size_bytes = get_loads(mock)[&NodeId(store)].size_bytes;
    let fraction = size_bytes as f64 / mock.get_store(store).capacity_bytes.unwrap() as f64;
    assert!((fraction / expected - 1.0).abs() <= 0.08, "store {store} uses {fraction:.3}");
}

/// Each zone holds 16.5 GB. Stores 4, 7 and 10 are in one zone.
fn start_cluster(stores_per_zone: usize) -> MockCluster {
    let mut mock = start_loaded_cluster(stores_per_zone, 600);
    mock.stores.values_mut().for_each(|store| store.capacity_bytes = Some(1000 * GB));
    mock
}

#[test]
fn added_small_store_is_filled_to_half_of_its_capacity() {
    let mut mock = start_cluster(1);
    mock.add_stores(1);
    mock.get_store(7).capacity_bytes = Some(2 * GB);
    assert_used_fraction(&mut mock, 7, 0.5);
}

#[test]
fn disks_of_a_zone_that_is_over_half_full_have_equal_used_fractions() {
    let mut mock = start_cluster(3);
    for (store, capacity_gb) in [(4, 6), (7, 7), (10, 11)] {
        mock.get_store(store).capacity_bytes = Some(capacity_gb * GB);
    }
    for store in [4, 7, 10] {
        assert_used_fraction(&mut mock, store, 16.5 / 24.0);
    }
}

#[test]
fn replicas_leave_a_disk_that_another_program_fills_and_return_afterward() {
    let mut mock = start_cluster(2);
    for capacity_bytes in (20..=200).rev().map(|step| step * GB / 10) {
        mock.get_store(4).capacity_bytes = Some(capacity_bytes);
        mock.run_for_seconds(1);
    }
    assert_used_fraction(&mut mock, 4, 0.5);
    mock.get_store(4).capacity_bytes = Some(100 * GB);
    assert_used_fraction(&mut mock, 4, 16.5 / 2.0 / 100.0);
}

#[test]
fn drain_does_not_fill_a_small_store() {
    for (stores_per_zone, expected_fraction) in [(3, 0.5), (2, 0.95)] {
        let mut mock = start_cluster(stores_per_zone);
        mock.get_store(7).capacity_bytes = Some(14 * GB);
        mock.run_until_idle();
        mock.begin_request(OperatorRequest::Drain(NodeId(4)));
        assert_used_fraction(&mut mock, 7, expected_fraction);
        assert_eq!(mock.count_replicas(4) == 0, stores_per_zone == 3);
    }
}
