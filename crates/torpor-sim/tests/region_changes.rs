//! Scripted splits, merges, moves and replacements.

use std::time::Duration;

use torpor_proto::RegionId;
use torpor_proto::operator::OperatorRequest;
use torpor_sim::{Cluster, ClusterConfig, ConsumerOptions, Fault, Links, NodeSet, get_key};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a cluster of six stores, with a consumer of all keys in each zone.
fn create_cluster() -> Cluster {
    let mut cluster =
        Cluster::new(ClusterConfig { worker_counts: vec![2; 6], ..ClusterConfig::default() });
    for client in &cluster.get_clients()[3..] {
        cluster.start_consumer(*client, ConsumerOptions::default());
    }
    cluster.advance(SECOND);
    cluster
}

#[test]
fn feed_holds_the_writes_of_both_sides_through_a_split_and_a_merge() {
    let mut cluster = create_cluster();
    let keys = [get_key(RegionId(2), 1), get_key(RegionId(2), 2)];
    for (request, region_count) in
        [(OperatorRequest::Split(keys[1].clone()), 4), (OperatorRequest::Merge(keys[1].clone()), 3)]
    {
        cluster.operate(request).unwrap();
        assert_eq!(cluster.get_regions().len(), region_count);
        for key in &keys {
            cluster.put(key, "value").unwrap();
        }
        cluster.advance(SECOND);
    }
    cluster.verify();
}

#[test]
fn feed_follows_a_split_although_its_nearest_member_has_stale_routes() {
    let mut cluster = create_cluster();
    let isolated = (NodeSet::MEMBERS - cluster.get_placement_leader().unwrap()).to_vec()[0];
    cluster.inject(Fault::CutLinks(Links::between(isolated, NodeSet::MEMBERS)));
    cluster.operate(OperatorRequest::Split(get_key(RegionId(2), 1))).unwrap();
    cluster.put(&get_key(RegionId(2), 2), "value").unwrap();
    cluster.advance(5 * SECOND);
    cluster.verify();
}

#[test]
fn store_with_an_empty_disk_is_rebuilt_under_a_new_identity() {
    let mut cluster = create_cluster();
    let key = get_key(RegionId(1), 0);
    cluster.put(&key, "value").unwrap();
    cluster.advance(3 * SECOND);
    let (lost, disk) = (cluster.get_leader(RegionId(1)), cluster.create_empty_disk());
    cluster.replace_disk(lost, disk);
    let joining = cluster.start_join(lost, true);
    cluster.finish_join(joining);
    cluster.advance(5 * SECOND);

    let stores = cluster.get_replica_stores(RegionId(1));
    assert!(!stores.contains(lost));
    for store in stores.iter() {
        assert_eq!(cluster.get(&key, store).unwrap().unwrap(), "value");
    }
    cluster.verify();
}
