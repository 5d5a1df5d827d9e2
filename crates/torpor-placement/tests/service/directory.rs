use torpor_placement::{Counter, MEMBER_IDS, Tuning};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::{
    ClusterStatus, NodeAddresses, PlacementRequest, PlacementResponse, RegionCounts, StoreReport,
    ToPlacement, hash_split_keys,
};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::route_page::{Position, RoutePage};
use torpor_proto::route_request::RouteQuery;
use torpor_proto::version::VersionRange;
use torpor_proto::{Error, ErrorCode, Key, KeyRange, NodeId};

use crate::cluster::Cluster;

const MEMBER: NodeId = MEMBER_IDS[1];

fn join_store(cluster: &mut Cluster, token: u64, zone: &str, peer: &str) -> Result<NodeId, Error> {
    let addresses = NodeAddresses { peer: peer.into(), ..Default::default() };
    match cluster.send_request(
        MEMBER,
        PlacementRequest::Join {
            token,
            zone: zone.into(),
            addresses,
            replaces: None,
            versions: VersionRange::SUPPORTED,
        },
    )? {
        PlacementResponse::Joined { store, .. } => Ok(store),
        other => panic!("unexpected response {other:?}"),
    }
}

pub fn join_stores(cluster: &mut Cluster, zone_sizes: [usize; 3]) -> Vec<NodeId> {
    let zones =
        ["a", "b", "c"].into_iter().zip(zone_sizes).flat_map(|(zone, size)| vec![zone; size]);
    (0..).zip(zones).map(|(token, zone)| join_store(cluster, token, zone, "").unwrap()).collect()
}

pub fn make_split_keys(count: usize) -> Vec<Key> {
    (1..=count).map(|index| format!("key/{index:06}").into()).collect()
}

fn stage_keys(
    cluster: &mut Cluster,
    offset: usize,
    keys: &[Key],
) -> Result<PlacementResponse, Error> {
    let request = PlacementRequest::StageSplitKeys { offset: offset as u64, keys: keys.to_vec() };
    cluster.send_request(MEMBER, request)
}

fn request_creation(cluster: &mut Cluster, keys: &[Key]) -> Result<PlacementResponse, Error> {
    let (split_key_count, split_key_hash) = (keys.len() as u64, hash_split_keys(keys));
    cluster
        .send_request(MEMBER, PlacementRequest::CreateRegions { split_key_count, split_key_hash })
}

pub fn create_regions(cluster: &mut Cluster, keys: &[Key]) {
    for (index, page) in keys.chunks(256).enumerate() {
        stage_keys(cluster, index * 256, page).unwrap();
    }
    request_creation(cluster, keys).unwrap();
}

fn get_regions(
    cluster: &mut Cluster,
    to: NodeId,
    request: PlacementRequest,
) -> Vec<RegionDescriptor> {
    match cluster.send_request(to, request) {
        Ok(PlacementResponse::Regions(regions)) => regions,
        other => panic!("unexpected response {other:?}"),
    }
}

pub fn list_routes(cluster: &mut Cluster, to: NodeId) -> Vec<RegionDescriptor> {
    get_regions(
        cluster,
        to,
        PlacementRequest::GetRoutes { range: KeyRange::default(), limit: u32::MAX },
    )
}

pub fn get_status(cluster: &mut Cluster) -> ClusterStatus {
    match cluster.send_request(MEMBER, PlacementRequest::GetStatus) {
        Ok(PlacementResponse::Status(status)) => status,
        other => panic!("unexpected response {other:?}"),
    }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, Error>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(!error.is_retryable() && error.to_string().contains(expected_text), "{error:?}");
}

#[test]
fn join_is_idempotent_and_updates_addresses() {
    let mut cluster = Cluster::start(1, Tuning::default());
    assert_eq!(join_store(&mut cluster, 10, "a", "old:1"), Ok(NodeId(4)));
    assert_eq!(join_store(&mut cluster, 11, "b", "other:1"), Ok(NodeId(5)));
    assert_eq!(join_store(&mut cluster, 10, "a", "new:1"), Ok(NodeId(4)));
    assert_refused(join_store(&mut cluster, 10, "b", "new:1"), "cannot move to zone \"b\"");
    assert_refused(join_store(&mut cluster, 12, "", ""), "zone is empty");
    let nodes = cluster.get_node(MEMBER).member.as_ref().unwrap().get_topology().nodes;
    assert_eq!((nodes.len(), nodes[3].addresses.peer.as_str()), (5, "new:1"));
}

#[test]
fn zone_of_a_store_that_was_removed_before_the_creation_admits_no_store() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let store = join_store(&mut cluster, 10, "d", "").unwrap();
    cluster
        .send_request(MEMBER, PlacementRequest::Operate(OperatorRequest::Remove(store)))
        .unwrap();
    join_stores(&mut cluster, [1, 1, 1]);
    create_regions(&mut cluster, &[]);
    assert_refused(join_store(&mut cluster, 11, "d", ""), "not one of the cluster's zones");
}

#[test]
fn creation_needs_three_zones_and_happens_once() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let request = PlacementRequest::GetInitialRegions { store: NodeId(4), offset: 0, limit: 1 };
    assert_eq!(
        cluster.send_request(MEMBER, request).unwrap_err().get_code(),
        ErrorCode::Unavailable
    );
    join_stores(&mut cluster, [1, 1, 0]);
    assert_refused(request_creation(&mut cluster, &[]), "in 2 zones [\"a\", \"b\"]");
    join_stores(&mut cluster, [1, 1, 1]);
    assert_refused(request_creation(&mut cluster, &make_split_keys(1)), "only 0 keys are staged");

    let keys = make_split_keys(600);
    create_regions(&mut cluster, &keys);
    let routes = list_routes(&mut cluster, MEMBER);
    create_regions(&mut cluster, &keys);
    assert_refused(request_creation(&mut cluster, &keys[..599]), "already been created");
    assert_refused(stage_keys(&mut cluster, 0, &keys[1..2]), "already been created");
    assert_eq!(list_routes(&mut cluster, MEMBER), routes);
}

#[test]
fn creation_never_takes_the_keys_that_a_concurrent_run_has_staged() {
    let mut cluster = Cluster::start(1, Tuning::default());
    join_stores(&mut cluster, [1, 1, 1]);
    let keys = make_split_keys(20);
    let (first_keys, second_keys) = keys.split_at(10);
    stage_keys(&mut cluster, 0, first_keys).unwrap();
    stage_keys(&mut cluster, 5, &second_keys[5..]).unwrap();
    assert_refused(request_creation(&mut cluster, first_keys), "other split keys");
    assert_refused(request_creation(&mut cluster, second_keys), "other split keys");
    create_regions(&mut cluster, second_keys);
    assert_refused(request_creation(&mut cluster, first_keys), "already been created");
}

#[test]
fn cluster_without_split_keys_has_one_region() {
    let mut cluster = Cluster::start(1, Tuning::default());
    join_stores(&mut cluster, [1, 1, 1]);
    create_regions(&mut cluster, &[]);
    let routes = list_routes(&mut cluster, MEMBER);
    assert_eq!((routes.len(), &routes[0].range), (1, &KeyRange::default()));
}

#[test]
fn staging_validates_keys_ignores_duplicates_and_can_start_over() {
    let mut cluster = Cluster::start(1, Tuning { chunk_bytes: 64, ..Tuning::default() });
    join_stores(&mut cluster, [1, 1, 1]);
    let keys = make_split_keys(100);
    stage_keys(&mut cluster, 0, &["a".into(), "z".into()]).unwrap();
    stage_keys(&mut cluster, 0, &keys[..50]).unwrap();
    stage_keys(&mut cluster, 50, &keys[50..]).unwrap();
    stage_keys(&mut cluster, 0, &keys[..50]).unwrap();
    assert_refused(stage_keys(&mut cluster, 101, &["z".into()]), "only 100 keys are staged");
    assert_refused(stage_keys(&mut cluster, 100, &keys[99..]), "strictly ascending");
    assert_refused(stage_keys(&mut cluster, 100, &["z".into(), "y".into()]), "strictly ascending");
    assert_refused(stage_keys(&mut cluster, 0, &[Key::new()]), "key is empty");
    assert_refused(stage_keys(&mut cluster, 0, &make_split_keys(70_000)), "above the limit");
    request_creation(&mut cluster, &keys[..90]).unwrap();
    let starts = list_routes(&mut cluster, MEMBER).into_iter().map(|region| region.range.start);
    assert_eq!(starts.skip(1).collect::<Vec<_>>(), keys[..90]);
}

#[test]
fn only_long_reads_of_routes_are_left_to_the_driver() {
    let mut cluster = Cluster::start(1, Tuning::default());
    join_stores(&mut cluster, [1, 1, 1]);
    create_regions(&mut cluster, &make_split_keys(3000));
    for (limit, expected_count) in [(1, 0), (100, 0), (1000, 1)] {
        let request = PlacementRequest::GetRoutes { range: KeyRange::default(), limit };
        assert_eq!(get_regions(&mut cluster, MEMBER, request).len(), limit as usize);
        assert_eq!(cluster.deferred_read_count, expected_count);
    }
}

#[test]
fn route_pages_and_initial_regions_match_a_full_listing() {
    let mut cluster = Cluster::start(1, Tuning { chunk_bytes: 100, ..Tuning::default() });
    let stores = join_stores(&mut cluster, [2, 3, 2]);
    let keys = make_split_keys(40);
    create_regions(&mut cluster, &keys);
    let all = list_routes(&mut cluster, MEMBER);
    assert!(all.windows(2).all(|pair| pair[0].range.end == pair[1].range.start));

    let mut bounds = vec![Key::new(), "a".into(), "key/000010x".into(), "z".into()];
    bounds.extend(keys);
    for (start, end) in bounds.iter().flat_map(|start| bounds.iter().map(move |end| (start, end))) {
        let (range, limit) = (KeyRange::new(start.clone(), end.clone()), 5);
        let expected: Vec<_> =
            all.iter().filter(|region| region.range.overlaps(&range)).cloned().collect();
        let request = PlacementRequest::GetRoutes { range: range.clone(), limit };
        assert_eq!(get_regions(&mut cluster, MEMBER, request), expected[..expected.len().min(5)]);
        let query = RouteQuery::new(Position::Before(end), range, 4);
        let page = RoutePage::from_descriptors(&expected[expected.len().saturating_sub(5)..]);
        assert_eq!(
            cluster.send_request(MEMBER, PlacementRequest::GetRoutesAround(query)).ok(),
            page.ok().map(PlacementResponse::Routes)
        );
    }
    let ranges = [2, 2, 3, 9, 30].map(|index| all[index].range.clone()).into();
    let request = PlacementRequest::GetRoutesOfRanges { ranges, limit: 3 };
    assert_eq!(
        get_regions(&mut cluster, MEMBER, request),
        [2, 3, 9].map(|index| all[index].clone())
    );
    for store in stores {
        let pages = (0..11).map(|page| PlacementRequest::GetInitialRegions {
            store,
            offset: page * 4,
            limit: 4,
        });
        let listed: Vec<_> =
            pages.flat_map(|request| get_regions(&mut cluster, MEMBER, request)).collect();
        assert!(listed.iter().eq(all.iter().filter(|region| region.find_peer(store).is_some())));
    }
}

#[test]
fn member_that_is_behind_gets_a_snapshot_and_recovers_from_it() {
    let tuning = Tuning { log_tail_bytes: 1024, chunk_bytes: 1024, ..Tuning::default() };
    let mut cluster = Cluster::start(1, tuning);
    let lagging = MEMBER_IDS[2];
    cluster.crash_member(lagging);
    cluster.run_for_ms(1000);
    join_stores(&mut cluster, [2, 2, 2]);
    create_regions(&mut cluster, &make_split_keys(5000));
    let expected = list_routes(&mut cluster, MEMBER);
    cluster.restart_member(lagging);
    cluster.run_for_ms(1000);
    assert_eq!(cluster.sum_counter(Counter::SnapshotsInstalled), 1);
    cluster.restart_member(lagging);
    assert_eq!(list_routes(&mut cluster, lagging), expected);
}

#[test]
fn member_that_restarts_during_its_snapshot_gets_another_without_a_timeout() {
    let tuning = Tuning { log_tail_bytes: 1024, chunk_bytes: 1024, ..Tuning::default() };
    let mut cluster = Cluster::start(1, tuning);
    let lagging = MEMBER_IDS[2];
    cluster.crash_member(lagging);
    cluster.run_for_ms(1000);
    join_stores(&mut cluster, [2, 2, 2]);
    create_regions(&mut cluster, &make_split_keys(5000));
    cluster.restart_member(lagging);
    let has_chunks = (0..1000).any(|_| {
        cluster.run_for_ms(1);
        cluster.get_node(lagging).records.concat().len() > 10 * 1024
    });
    assert!(has_chunks && cluster.sum_counter(Counter::SnapshotsInstalled) == 0);
    cluster.restart_member(lagging);
    cluster.run_for_ms(1500);
    assert_eq!(cluster.sum_counter(Counter::SnapshotsInstalled), 1);
}

#[test]
fn checkpoints_bound_the_log() {
    let mut cluster = Cluster::start(1, Tuning { checkpoint_log_bytes: 2048, ..Tuning::default() });
    cluster.run_for_ms(100_000);
    for member in MEMBER_IDS {
        assert!(cluster.get_node(member).records.concat().len() < 4096);
    }
}

#[test]
fn status_shows_silent_nodes_as_down_also_without_a_leader() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let stores = join_stores(&mut cluster, [2, 2, 2]);
    create_regions(&mut cluster, &make_split_keys(599));
    let report_for_3_seconds = |cluster: &mut Cluster, stores: &[NodeId]| {
        let report = StoreReport {
            voter_count: 300,
            leader_count: 100,
            awake_leader_count: 10,
            ..Default::default()
        };
        for _ in 0..3 {
            stores.iter().for_each(|store| {
                cluster.send_store_message(*store, MEMBER, ToPlacement::Report(report.into()))
            });
            cluster.run_for_ms(1000);
        }
        get_status(cluster)
    };
    let status = report_for_3_seconds(&mut cluster, &stores);
    assert!(status.placement_leader.is_some() && status.nodes.iter().all(|node| node.is_up));
    assert_eq!(
        status.regions,
        RegionCounts { total: 600, active: 60, hibernated: 540, ..RegionCounts::default() }
    );

    cluster.isolate_member(MEMBER);
    let status = report_for_3_seconds(&mut cluster, &stores[1..]);
    let down = status.nodes.iter().filter(|node| !node.is_up).map(|node| node.info.id.0);
    assert_eq!((status.placement_leader, down.collect()), (None, vec![1, 3, 4]));
    assert_eq!(
        status.regions,
        RegionCounts {
            total: 600,
            active: 50,
            hibernated: 450,
            under_replicated: 300,
            without_majority: 0,
            leaderless: 100
        }
    );
}
