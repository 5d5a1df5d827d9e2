//! Growth, and the balance of bytes, replicas, leaders and write load.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use torpor_placement::Tuning;
use torpor_proto::{NodeId, RegionId};

use crate::mock_stores::{MockCluster, make_key};

const MB: u64 = 1_000_000;

/// What one store holds, by the stores' own state.
#[derive(Clone, Default)]
pub struct Load {
    pub replica_count: u64,
    pub size_bytes: u64,
    pub leader_count: u64,
    pub write_rate: u64,
    pub leader_write_rate: u64,
    pub neighbors: BTreeSet<NodeId>,
}

/// Has an entry for every live store.
pub fn get_loads(mock: &MockCluster) -> BTreeMap<NodeId, Load> {
    let mut loads = BTreeMap::from_iter(mock.stores.keys().map(|id| (*id, Load::default())));
    for region in mock.regions.values() {
        let stores = Vec::from_iter(region.descriptor.voters.iter().map(|voter| voter.store));
        for (index, store) in stores.iter().enumerate() {
            let load = loads.get_mut(store).unwrap();
            load.replica_count += 1;
            load.size_bytes += region.size_bytes;
            load.write_rate += u64::from(region.write_rate);
            load.leader_count += u64::from(index == 0);
            load.leader_write_rate += u64::from(index == 0) * u64::from(region.write_rate);
            load.neighbors.extend(stores.iter().filter(|other| *other != store));
        }
    }
    loads.retain(|id, _| !mock.stores[id].is_down);
    loads
}

/// Returns the largest distance from the mean, as a fraction of it.
fn get_max_deviation(values: impl Iterator<Item = u64> + Clone) -> f64 {
    let mean = values.clone().sum::<u64>() as f64 / values.clone().count() as f64;
    values.map(|value| (value as f64 - mean).abs() / mean.max(1.0)).fold(0.0, f64::max)
}

/// Also checks that nothing more is scheduled. Returns the largest neighbor count.
pub fn assert_balanced(mock: &mut MockCluster, scenario: &str) -> usize {
    let loads = get_loads(mock);
    let get_zone_deviation = |get_value: fn(&Load) -> u64| {
        let in_zone = |zone| {
            loads
                .iter()
                .filter(|(id, _)| mock.stores[id].zone_index == zone)
                .map(|it| get_value(it.1))
                .collect::<Vec<_>>()
        };
        (0..3).map(|zone| get_max_deviation(in_zone(zone).into_iter())).fold(0.0, f64::max)
    };
    let deviations = [
        get_zone_deviation(|load| load.replica_count),
        get_zone_deviation(|load| load.size_bytes),
        get_max_deviation(loads.values().map(|load| load.leader_count)),
    ];
    let neighbor_counts = loads.values().map(|load| load.neighbors.len());
    let mean_count = neighbor_counts.clone().sum::<usize>() as f64 / loads.len() as f64;
    let max_count = neighbor_counts.max().unwrap();
    println!(
        "{scenario}: deviations of replicas, bytes, leaders {deviations:.3?}; neighbors: mean {mean_count:.1}, max {max_count}"
    );
    assert!(deviations.iter().all(|deviation| *deviation <= 0.1), "{scenario}: {deviations:?}");
    mock.assert_directory_is_current();
    let command_count = mock.command_count;
    mock.run_for_seconds(30);
    assert_eq!(mock.command_count, command_count, "{scenario}: a balanced cluster got commands");
    max_count
}

/// Gives every region a size between 15 and 40 MB.
pub fn start_loaded_cluster(stores_per_zone: usize, region_count: u64) -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), stores_per_zone, region_count);
    for id in (1..=region_count).map(RegionId) {
        let size_bytes = mock.cluster.rng.random_range(15 * MB..40 * MB);
        mock.set_statistics(id, size_bytes, 0, None);
    }
    mock.run_until_idle();
    mock
}

/// Adds stores, and checks the bytes moved against what the new stores need to reach the mean.
fn grow_cluster(mock: &mut MockCluster, count_per_zone: usize) -> usize {
    let (old_count, moved_bytes) = (mock.stores.len(), mock.moved_bytes);
    mock.add_stores(count_per_zone);
    let duration = mock.run_until_idle();
    let new_count = mock.stores.len();
    let total_bytes: u64 = mock.regions.values().map(|region| 3 * region.size_bytes).sum();
    let min_bytes = total_bytes as f64 * (new_count - old_count) as f64 / new_count as f64;
    let ratio = (mock.moved_bytes - moved_bytes) as f64 / min_bytes;
    let scenario = format!(
        "{old_count} to {new_count} stores in {duration:.0?}, {ratio:.2} of the minimum moved"
    );
    let neighbor_count = assert_balanced(mock, &scenario);
    assert!(ratio <= 1.2, "{scenario}");
    neighbor_count
}

#[test]
fn growth_from_6_to_9_stores_uses_the_sizes_that_an_earlier_leader_learned() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 3000);
    for id in (1..=3000).map(RegionId) {
        // The first tenth of the keys holds three quarters of the data.
        mock.set_statistics(id, if id.0 <= 300 { 30 * MB } else { MB }, 0, None);
    }
    mock.run_until_idle();
    mock.cluster.get_roles().into_iter().for_each(|member| mock.cluster.restart_member(member));
    mock.run_for_seconds(3);
    grow_cluster(&mut mock, 1);
}

#[test]
fn neighbor_count_stays_bounded_through_repeated_growth() {
    let mut mock = start_loaded_cluster(2, 9000);
    for count_per_zone in [1, 3, 4, 1, 1, 1, 1, 2, 4, 10] {
        assert!(grow_cluster(&mut mock, count_per_zone) <= 24);
    }
}

#[test]
fn cluster_of_300_stores_grows_with_few_neighbors() {
    let mut mock = start_loaded_cluster(100, 20_000);
    assert!(assert_balanced(&mut mock, "300 stores") <= 18);
    for count_per_zone in [1, 10] {
        assert!(grow_cluster(&mut mock, count_per_zone) <= 24);
    }
}

#[test]
fn one_region_that_grows_in_key_order_spreads_over_all_stores() {
    for (stores_per_zone, split_count) in [(2, 250), (20, 2000)] {
        let mut mock = MockCluster::start(1, Tuning::default(), stores_per_zone, 1);
        for index in 1..=split_count {
            let last_region = mock.find_region(b"z").descriptor.id;
            while mock.regions.len() as u64 == index {
                mock.set_statistics(last_region, 41 * MB, 0, Some(make_key(index)));
                mock.run_for_ms(400);
            }
        }
        let duration = mock.run_until_idle();
        let moved_count = mock.moved_replica_count;
        let scenario =
            format!("{split_count} splits, idle {duration:.0?} later, {moved_count} moves");
        assert!(assert_balanced(&mut mock, &scenario) <= 24);
        assert!(moved_count <= 3 * split_count * 12 / 10);
    }
}

#[test]
fn hot_regions_on_one_copyset_are_spread() {
    let mut mock = start_loaded_cluster(3, 900);
    let get_stores = |mock: &MockCluster, id| mock.regions[id].descriptor.voters.clone();
    let crowded =
        mock.regions.keys().filter(|id| get_stores(&mock, id) == get_stores(&mock, &RegionId(1)));
    let hot_regions = Vec::from_iter(crowded.copied().take(18));
    assert_eq!(hot_regions.len(), 18);
    hot_regions.into_iter().for_each(|id| mock.set_statistics(id, 25 * MB, 3000, None));
    mock.run_for_seconds(300);
    for load in get_loads(&mock).values() {
        assert!(load.write_rate <= 7 * 3000, "{} entries per second", load.write_rate);
        assert!(
            load.leader_write_rate <= 3 * 3000,
            "{} entries per second",
            load.leader_write_rate
        );
    }
    assert_balanced(&mut mock, "hot regions");
}

#[test]
fn full_or_unhealthy_store_receives_nothing() {
    let mut mock = start_loaded_cluster(2, 600);
    mock.add_stores(1);
    mock.get_store(10).report.is_disk_full = true;
    mock.get_store(11).report.health = torpor_proto::check::Health::DiskStalled;
    mock.run_until_idle();
    assert_eq!([10, 11].map(|store| mock.count_replicas(store)), [0, 0]);
    assert!(mock.count_replicas(12) >= 180);
    [10, 11].into_iter().for_each(|store| mock.get_store(store).report = Default::default());
    mock.run_until_idle();
    assert_balanced(&mut mock, "recovered stores");
}

#[test]
fn added_store_takes_every_replica_of_a_store_that_stays_full() {
    let mut mock = start_loaded_cluster(1, 60);
    mock.get_store(4).report.is_disk_full = true;
    mock.add_stores(1);
    mock.run_until_idle();
    assert_eq!(mock.count_replicas(4), 0);
}
