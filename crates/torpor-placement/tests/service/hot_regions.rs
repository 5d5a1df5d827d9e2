//! The balance of the CPU cost of reads and writes, and the homes of hot regions.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::operator::OperatorRequest;
use torpor_proto::{NodeId, RegionId};

use crate::balancing::{assert_balanced, start_loaded_cluster};
use crate::mock_stores::MockCluster;

/// Returns the cost of each store of one zone, except drained ones.
fn list_store_costs(mock: &MockCluster, zone_index: usize) -> Vec<u32> {
    let stores = mock.stores.iter();
    let stores =
        stores.filter(|(id, it)| it.zone_index == zone_index && mock.count_replicas(id.0) > 0);
    Vec::from_iter(stores.map(|(store, _)| {
        let regions = mock.regions.values().filter(|it| it.descriptor.find_peer(*store).is_some());
        regions.map(|it| it.read_cost_rates[zone_index] + it.get_write_cost_rate()).sum()
    }))
}

/// Returns 18 regions with the same voters.
fn list_crowded_regions(mock: &MockCluster) -> Vec<RegionId> {
    let get_voters = |id| &mock.regions[id].descriptor.voters;
    let regions = mock.regions.keys().filter(|id| get_voters(id) == get_voters(&RegionId(1)));
    Vec::from_iter(regions.copied())[..18].to_vec()
}

#[test]
fn reads_are_spread_in_the_zone_that_serves_them() {
    let mut mock = start_loaded_cluster(2, 900);
    let regions = list_crowded_regions(&mock);
    for id in &regions {
        mock.regions.get_mut(id).unwrap().read_cost_rates = [20_000, 1000, 0];
    }
    mock.run_for_seconds(60);
    assert!(list_store_costs(&mock, 0).into_iter().all(|cost| cost <= 11 * 20_000));
    assert!(list_store_costs(&mock, 1).contains(&18_000), "a light load was moved");
    assert_balanced(&mut mock, "reads");
}

#[test]
fn reads_of_the_same_regions_are_spread_in_every_zone_without_a_cooldown() {
    let mut mock = start_loaded_cluster(2, 900);
    for id in list_crowded_regions(&mock) {
        mock.regions.get_mut(&id).unwrap().read_cost_rates = [20_000; 3];
    }
    mock.run_for_seconds(55);
    for zone_index in 0..3 {
        let costs = list_store_costs(&mock, zone_index);
        assert!(costs.iter().all(|cost| *cost <= 11 * 20_000), "zone {zone_index}: {costs:?}");
    }
}

#[test]
fn few_large_writes_are_spread() {
    let mut mock = start_loaded_cluster(2, 900);
    for id in list_crowded_regions(&mock) {
        mock.regions.get_mut(&id).unwrap().entry_cost = 1000;
        mock.set_statistics(id, 25_000_000, 10, None);
    }
    mock.run_for_seconds(240);
    for zone_index in 0..3 {
        let costs = list_store_costs(&mock, zone_index);
        assert!(costs.iter().all(|cost| *cost <= 11 * 10_000), "{costs:?}");
    }
    assert_balanced(&mut mock, "large writes");
}

/// Gives 30 scattered regions for each store the load and the skew of the Remora mix.
fn start_skewed_cluster(stores_per_zone: usize, load_percent: u32) -> MockCluster {
    let hot_count = 30 * stores_per_zone as u64;
    let mut mock = MockCluster::start(1, Default::default(), stores_per_zone, 17 * hot_count);
    let get_share = |rank: u64, skew: f64| {
        let get_weight = |rank: u64| (rank as f64).powf(-skew);
        let scale = stores_per_zone as f64 * f64::from(load_percent) / 100.0;
        scale * get_weight(rank) / (1..=hot_count).map(get_weight).sum::<f64>()
    };
    for rank in 1..=hot_count {
        let region = mock.regions.get_mut(&RegionId(17 * rank)).unwrap();
        region.write_rate = (1900.0 * get_share(rank, 0.6)) as u32;
        region.read_cost_rates = [(27_000.0 * get_share(rank, 0.99)) as u32; 3];
    }
    mock.run_for_seconds(15);
    mock
}

/// Returns the most neighbors with which a store shares hot regions, and the highest cost over the mean.
fn measure_hot_layout(mock: &mut MockCluster) -> (usize, f64) {
    let duration = mock.run_until_idle();
    let mut neighbors = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for region in mock.regions.values().filter(|region| region.write_rate > 0) {
        let stores = || region.descriptor.voters.iter().map(|voter| voter.store);
        stores().for_each(|store| neighbors.entry(store).or_default().extend(stores()));
    }
    let link_count = neighbors.values().map(|stores| stores.len() - 1).max().unwrap();
    let costs = list_store_costs(mock, 0);
    let mean_cost = f64::from(costs.iter().sum::<u32>()) / costs.len() as f64;
    let cost_ratio = f64::from(*costs.iter().max().unwrap()) / mean_cost;
    let move_count = mock.moved_replica_count;
    println!(
        "{link_count} busy links, cost ratio {cost_ratio:.2}, {move_count} moves, {duration:.0?}"
    );
    (link_count, cost_ratio)
}

fn assert_hot_layout(mock: &mut MockCluster, max_link_count: usize) {
    let (link_count, cost_ratio) = measure_hot_layout(mock);
    assert!(link_count <= max_link_count, "a store has {link_count} busy links");
    assert!(cost_ratio <= 1.25, "the busiest store has {cost_ratio:.2} times the mean cost");
}

#[test]
fn hot_regions_gather_on_four_links_and_stay_there_through_failures() {
    let mut mock = start_skewed_cluster(7, 100);
    assert_hot_layout(&mut mock, 4);
    let move_count = mock.moved_replica_count;
    assert!(move_count <= 2 * 210, "{move_count} moves");
    assert_eq!(assert_balanced(&mut mock, "homes"), 14);

    mock.get_store(4).is_down = true;
    let leader = mock.cluster.get_roles()[0];
    mock.cluster.restart_member(leader);
    mock.run_for_seconds(30);
    mock.get_store(4).is_down = false;
    mock.run_for_seconds(30);
    assert_eq!(mock.moved_replica_count, move_count);
}

#[test]
fn homes_follow_added_and_drained_stores() {
    let mut mock = start_skewed_cluster(4, 100);
    assert_hot_layout(&mut mock, 4);
    mock.add_stores(2);
    mock.run_for_seconds(60);
    assert_hot_layout(&mut mock, 4);
    mock.complete_request(OperatorRequest::Drain(NodeId(4)));
    mock.run_for_seconds(60);
    assert_hot_layout(&mut mock, 8);
}

#[test]
fn light_load_moves_no_region() {
    let mut mock = start_skewed_cluster(4, 10);
    mock.run_for_seconds(30);
    assert_eq!(mock.moved_replica_count, 0);
}

fn get_max_cpu_percent(mock: &MockCluster) -> u8 {
    let stores = mock.stores.values().filter(|store| !store.is_down);
    stores.filter_map(|store| store.report.cpu_percent).max().unwrap()
}

fn set_cpu_speeds(mock: &mut MockCluster, percent_per_cost: f64) {
    mock.stores.values_mut().for_each(|it| it.cpu_percent_per_cost = Some(percent_per_cost));
}

#[test]
fn slow_machines_give_up_the_hottest_region_and_are_not_refilled() {
    let mut mock = start_skewed_cluster(7, 100);
    mock.run_until_idle();
    set_cpu_speeds(&mut mock, 3.5);
    mock.run_for_seconds(20);
    let normal_percent = get_max_cpu_percent(&mock);
    assert!(normal_percent < 75, "{normal_percent}%");
    for voter in mock.regions[&RegionId(17)].descriptor.voters.clone() {
        mock.get_store(voter.store.0).cpu_percent_per_cost = Some(8.0);
    }
    mock.run_for_seconds(3);
    assert!(get_max_cpu_percent(&mock) >= 90, "{}%", get_max_cpu_percent(&mock));
    mock.run_for_seconds(30);
    assert!(get_max_cpu_percent(&mock) <= 75, "{}%", get_max_cpu_percent(&mock));
    mock.run_until_idle();
    let command_count = mock.command_count;
    // This outlasts the cooldowns.
    mock.run_for_seconds(90);
    assert_eq!(mock.command_count, command_count);
    assert!(get_max_cpu_percent(&mock) <= 75, "{}%", get_max_cpu_percent(&mock));
}

#[test]
fn receiver_that_becomes_saturated_passes_the_hottest_region_on() {
    let mut mock = start_skewed_cluster(7, 100);
    mock.run_until_idle();
    set_cpu_speeds(&mut mock, 3.0);
    for _ in 0..2 {
        let voters = mock.regions[&RegionId(17)].descriptor.voters.clone();
        let voter = voters.iter().find(|it| mock.stores[&it.store].zone_index == 0).unwrap();
        mock.get_store(voter.store.0).cpu_percent_per_cost = Some(20.0);
        mock.run_for_seconds(20);
        assert!(mock.regions[&RegionId(17)].descriptor.find_peer(voter.store).is_none());
    }
}

#[test]
fn new_placement_leader_moves_nothing_to_a_busy_machine() {
    let mut mock = start_skewed_cluster(7, 100);
    set_cpu_speeds(&mut mock, 3.5);
    let busy_store = mock.get_store(4);
    (busy_store.cpu_percent_per_cost, busy_store.report.cpu_percent) = (None, Some(90));
    let count_hot_replicas = |mock: &MockCluster| {
        let regions = mock.regions.values().filter(|region| region.write_rate > 0);
        regions.filter(|region| region.descriptor.find_peer(NodeId(4)).is_some()).count()
    };
    mock.run_for_seconds(60);
    assert_eq!(count_hot_replicas(&mock), 0);
    let leader = mock.cluster.get_roles()[0];
    mock.cluster.restart_member(leader);
    for second in 0..40 {
        mock.run_for_seconds(1);
        assert_eq!(count_hot_replicas(&mock), 0, "second {second}");
    }
}

#[test]
fn saturated_stores_of_one_machine_exchange_nothing() {
    let mut mock = start_skewed_cluster(4, 100);
    mock.run_until_idle();
    let command_count = mock.command_count;
    mock.stores.values_mut().for_each(|store| store.report.cpu_percent = Some(95));
    mock.run_for_seconds(30);
    assert_eq!(mock.command_count, command_count);
}

#[test]
fn saturated_store_gives_up_only_leaderships_while_a_zone_is_down() {
    let mut mock = start_skewed_cluster(4, 100);
    mock.run_until_idle();
    let move_count = mock.moved_replica_count;
    // The second voter leads in place of the first.
    let voters = mock.regions[&RegionId(17)].descriptor.voters.clone();
    let zone_index = mock.stores[&voters[0].store].zone_index;
    mock.stores.values_mut().for_each(|store| store.is_down = store.zone_index == zone_index);
    set_cpu_speeds(&mut mock, 1.0);
    mock.get_store(voters[1].store.0).cpu_percent_per_cost = Some(6.0);
    mock.run_for_seconds(3);
    let initial_percent = get_max_cpu_percent(&mock);
    assert!(initial_percent >= 85, "{initial_percent}%");
    mock.run_for_seconds(20);
    assert!(get_max_cpu_percent(&mock) <= initial_percent - 10, "{}%", get_max_cpu_percent(&mock));
    assert_eq!(mock.regions[&RegionId(17)].descriptor.voters[0], voters[2]);
    assert_eq!(mock.moved_replica_count, move_count);
}
