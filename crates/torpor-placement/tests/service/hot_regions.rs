//! The balance of the CPU cost of reads and writes.

use torpor_proto::RegionId;

use crate::balancing::{assert_balanced, start_loaded_cluster};
use crate::mock_stores::MockCluster;

/// Returns the cost of each live store of one zone.
fn list_store_costs(mock: &MockCluster, zone_index: usize) -> Vec<u32> {
    let stores = mock.stores.iter().filter(|(_, it)| it.zone_index == zone_index && !it.is_down);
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
