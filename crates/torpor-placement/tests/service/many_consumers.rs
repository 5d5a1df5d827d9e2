//! The requests of a feed's 256 consumers, or of many stores, all at one member, between distant zones.

use std::time::Duration;

use torpor_placement::{Counter, MEMBER_IDS, Token, Tuning};
use torpor_proto::feed::ShardBy;
use torpor_proto::named_feed::{
    ConsumeRequest, ConsumerId, FeedDefinition, FeedRequest, FeedUpdate, MAX_SHARDS,
};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::timeline::HistoryPosition;
use torpor_proto::{Error, KeyRange, NodeId, Timestamp};

use crate::cluster::Cluster;
use crate::directory::{create_regions, join_stores, make_split_keys};
use crate::timestamps::get_timestamp;

const FEED_NAME: &str = "billing";
const ROUND_TRIP: Duration = Duration::from_millis(100);

fn start_cluster(region_count: usize) -> Cluster {
    let mut cluster = Cluster::start(1, Tuning::default());
    join_stores(&mut cluster, [1, 1, 1]);
    create_regions(&mut cluster, &make_split_keys(region_count - 1));
    cluster
}

fn start_distant_cluster() -> Cluster {
    let mut cluster = start_cluster(1);
    cluster.send_delays = MEMBER_IDS.map(|id| (id, ROUND_TRIP / 2)).into();
    cluster.run_for_ms(3000);
    cluster
}

fn build_update(update: FeedUpdate) -> PlacementRequest {
    let (name, source) = (FEED_NAME.into(), Default::default());
    PlacementRequest::Feed(FeedRequest::Update { name, update, readable_ranges: None, source })
}

/// Sends `requests` together, and returns the time until all have succeeded.
fn measure_requests(
    cluster: &mut Cluster,
    member: NodeId,
    requests: impl Iterator<Item = PlacementRequest>,
) -> Duration {
    let start_time = cluster.now;
    let tokens = Vec::from_iter(requests.map(|request| cluster.start_request(member, request)));
    cluster.run_until(5000, |cluster| cluster.replies.len() == tokens.len());
    for token in tokens {
        cluster.replies.remove(&token).expect("a member replies to every token").unwrap();
    }
    cluster.now - start_time
}

/// Returns the consumers of a new feed's shards, which have started together.
fn start_consumers(cluster: &mut Cluster, member: NodeId) -> Vec<ConsumerId> {
    let (shard_count, shard_by) = (MAX_SHARDS, Some(ShardBy::Key));
    let definition = FeedDefinition { shard_count, shard_by, ..Default::default() };
    let request_ts = get_timestamp(cluster, member);
    let creation = FeedUpdate::Create {
        request_ts,
        definition: definition.clone().into(),
        start_ts: request_ts,
        allows_existing: false,
    };
    cluster.send_request(member, build_update(creation)).unwrap();
    let session = get_timestamp(cluster, member);
    let requests = (0..shard_count).map(|index| {
        let request = Box::new(ConsumeRequest {
            session,
            is_resumed: false,
            shard_index: Some(index),
            start: None,
            until_ts: None,
            expected_shard_count: None,
            needs_full_scan: false,
            readable_ranges: None,
        });
        PlacementRequest::Feed(FeedRequest::Consume { name: FEED_NAME.into(), request })
    });
    let duration = measure_requests(cluster, member, requests);
    assert!(duration < 4 * ROUND_TRIP, "the consumers have started after {duration:?}");
    (0..shard_count)
        .map(|index| ConsumerId { shard: definition.get_shard(index), session })
        .collect()
}

#[test]
fn consumers_of_all_shards_are_served_at_a_round_trip_of_100_ms() {
    let mut cluster = start_distant_cluster();
    let [_, member, _] = cluster.get_roles();
    let consumers = start_consumers(&mut cluster, member);
    let (mut send_times, mut max_latency) = (Vec::<(Token, _)>::new(), Duration::ZERO);
    // Each consumer reports twice a second, acknowledges as often, and raises the bound once.
    for time_ms in 0..7000 {
        if let Some(&consumer) = consumers.get(time_ms % 500).filter(|_| time_ms < 5000) {
            let sent_ts = consumer.session.saturating_add(Duration::from_millis(time_ms as u64));
            let name = FEED_NAME.into();
            let report = FeedRequest::Report { name, consumer, sent_ts, readable_ranges: None };
            let mut requests = vec![
                PlacementRequest::Feed(report),
                build_update(FeedUpdate::Acknowledge { consumer, position: sent_ts.into() }),
            ];
            if (time_ms / 500 + consumer.shard.index as usize).is_multiple_of(2) {
                requests.push(PlacementRequest::RaiseBound(Timestamp::MAX));
            }
            for request in requests {
                send_times.push((cluster.start_request(member, request), cluster.now));
            }
        }
        cluster.run_for_ms(1);
        send_times.retain(|(token, send_time)| {
            max_latency = max_latency.max(cluster.now - *send_time);
            cluster.replies.remove(token).map(Result::unwrap).is_none()
        });
    }
    assert!(max_latency < 4 * ROUND_TRIP, "a request has taken {max_latency:?}");
    assert_eq!(cluster.sum_counter(Counter::RequestsExpired), 0);
}

#[test]
fn history_checks_of_1024_feeds_take_one_round_trip_after_a_failover() {
    let mut cluster = start_distant_cluster();
    let [leader, first, second] = cluster.get_roles();
    cluster.pause_member(leader);
    cluster.run_for_ms(3000);
    for member in [first, second] {
        let check = PlacementRequest::CheckHistory(HistoryPosition::default());
        let duration = measure_requests(&mut cluster, member, std::iter::repeat_n(check, 1024));
        assert!(duration < 2 * ROUND_TRIP, "the checks at member {member} have taken {duration:?}");
    }
}

fn build_creation(request_ts: Timestamp) -> PlacementRequest {
    let (definition, start_ts) = (FeedDefinition::default().into(), request_ts);
    build_update(FeedUpdate::Create { request_ts, definition, start_ts, allows_existing: true })
}

/// Sends a request every `interval_ms` for 5 s, and expects each to succeed within five round trips.
fn check_steady_requests(
    cluster: &mut Cluster,
    member: NodeId,
    interval_ms: u64,
    build_request: impl Fn(u64) -> PlacementRequest,
) {
    let mut send_times = Vec::new();
    for time_ms in 0..6000 {
        if time_ms < 5000 && time_ms % interval_ms == 0 {
            let request = build_request(time_ms / interval_ms);
            send_times.push((cluster.start_request(member, request), cluster.now));
        }
        cluster.run_for_ms(1);
        send_times.retain(|(token, send_time)| {
            let latency = cluster.now - *send_time;
            assert!(latency < 5 * ROUND_TRIP, "a request at {member} has waited for {latency:?}");
            cluster.replies.remove(token).map(Result::unwrap).is_none()
        });
    }
}

/// A store whose poll fails pauses expiry, and repeats the poll on several paths.
#[test]
fn polls_of_hundreds_of_stores_are_answered_and_delay_no_update() {
    let mut cluster = start_distant_cluster();
    let [leader, follower, _] = cluster.get_roles();
    let creation = build_creation(get_timestamp(&mut cluster, leader));
    for member in [leader, follower] {
        check_steady_requests(&mut cluster, member, 1, |index| match index % 1000 {
            999 => creation.clone(),
            _ => PlacementRequest::Feed(FeedRequest::List),
        });
    }
}

#[test]
fn repeated_updates_of_dozens_of_operators_are_answered() {
    let mut cluster = start_distant_cluster();
    let [leader, follower, _] = cluster.get_roles();
    let creation = build_creation(get_timestamp(&mut cluster, leader));
    for member in [leader, follower] {
        check_steady_requests(&mut cluster, member, 5, |_| creation.clone());
    }
}

#[test]
fn directory_requests_of_dozens_of_operators_are_answered() {
    check_directory_requests(10);
}

/// An open bug: the queue has a fixed window, and merges no requests.
#[test]
#[should_panic(expected = "has waited for")]
fn directory_requests_of_hundreds_of_operators_are_answered() {
    check_directory_requests(2);
}

fn check_directory_requests(interval_ms: u64) {
    let mut cluster = start_distant_cluster();
    let [leader, follower, _] = cluster.get_roles();
    for member in [leader, follower] {
        check_steady_requests(&mut cluster, member, interval_ms, |index| {
            PlacementRequest::Operate(match index % 2 {
                0 => OperatorRequest::ListNodes,
                _ => OperatorRequest::Locate(index.to_be_bytes().to_vec().into()),
            })
        });
    }
}

/// An open bug: every store polls this list, and a slow link then delays timestamps and votes.
#[test]
#[should_panic(expected = "in the interactive lane")]
fn list_of_large_feeds_stays_out_of_the_interactive_lane() {
    let mut cluster = start_cluster(1);
    let [leader, follower, _] = cluster.get_roles();
    let (shard_count, shard_by) = (MAX_SHARDS, Some(ShardBy::Key));
    let definition = FeedDefinition { shard_count, shard_by, ..Default::default() };
    for index in 0..64 {
        let request_ts = get_timestamp(&mut cluster, leader);
        let (definition, start_ts) = (definition.clone().into(), request_ts);
        let update =
            FeedUpdate::Create { request_ts, definition, start_ts, allows_existing: false };
        let (name, source) = (format!("feed-{index}"), Default::default());
        let request = FeedRequest::Update { name, update, readable_ranges: None, source };
        cluster.send_request(leader, PlacementRequest::Feed(request)).unwrap();
    }
    cluster.run_for_ms(100);
    cluster.max_interactive_message_bytes = 0;
    cluster.send_request(follower, PlacementRequest::Feed(FeedRequest::List)).unwrap();
    let byte_count = cluster.max_interactive_message_bytes;
    assert!(byte_count <= 64 << 10, "a list has put {byte_count} bytes in the interactive lane");
}

fn build_route_request() -> PlacementRequest {
    PlacementRequest::GetRoutes { range: KeyRange::default(), limit: 8192 }
}

#[test]
fn member_without_a_leader_leaves_long_reads_of_routes_to_the_driver() {
    let mut cluster = start_cluster(3000);
    let [leader, member, other] = cluster.get_roles();
    cluster.crash_member(leader);
    // The peer answers, but its state is not current either.
    cluster.can_certify = false;
    cluster.get_node(other).sync_latency = Duration::from_secs(60);
    cluster.run_for_ms(2000);
    cluster.send_request(member, build_route_request()).unwrap();
    assert_eq!(cluster.deferred_read_count, 1);
    cluster.isolate_member(member);
    cluster.run_for_ms(2000);
    cluster.send_request(member, build_route_request()).unwrap();
    assert_eq!(cluster.deferred_read_count, 2);
}

#[test]
fn member_that_is_cut_from_the_leader_relays_few_long_reads_at_once() {
    let mut cluster = start_cluster(3000);
    let [leader, member, _] = cluster.get_roles();
    cluster.cut_links.extend([(leader, member), (member, leader)]);
    cluster.run_for_ms(2000);
    measure_requests(&mut cluster, member, std::iter::repeat_n(build_route_request(), 200));
    assert_eq!(cluster.deferred_read_count, 200 - 8);
}

#[test]
fn only_long_reads_wait_for_the_capacity_of_the_driver() {
    let mut cluster = start_cluster(3000);
    let [leader, ..] = cluster.get_roles();
    cluster.get_node(leader).member.as_mut().unwrap().set_route_capacity(4000);
    let results = [(); 3].map(|()| cluster.send_request(leader, build_route_request()));
    assert!(matches!(results, [Ok(_), Ok(_), Err(Error::Overloaded(_))]));
    assert_eq!(cluster.deferred_read_count, 2);
    let range = KeyRange::from_key(b"key");
    cluster.send_request(leader, PlacementRequest::GetRoutes { range, limit: 8192 }).unwrap();

    let token = cluster.start_request(leader, build_route_request());
    cluster.run_for_ms(100);
    assert!(!cluster.replies.contains_key(&token), "the read has not waited for capacity");
    cluster.get_node(leader).member.as_mut().unwrap().set_route_capacity(1);
    cluster.step_member(leader, Vec::new());
    assert!(cluster.replies[&token].is_ok());
}
