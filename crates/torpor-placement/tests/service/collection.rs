//! The collection point after an outage.

use std::time::Duration;

use torpor_placement::{MEMBER_IDS, Tuning};
use torpor_proto::named_feed::{FeedDefinition, FeedRequest, FeedResponse, FeedUpdate};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};

use crate::mock_stores::MockCluster;
use crate::timestamps::get_timestamp;

/// Its feed has a `max_hold` of 90 s.
fn start_cluster_with_feed() -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let start_ts = get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
    let max_hold = Some(Duration::from_secs(90));
    let definition = FeedDefinition { max_hold, ..Default::default() }.into();
    let update =
        FeedUpdate::Create { request_ts: start_ts, definition, start_ts, allows_existing: false };
    let request = FeedRequest::Update { name: "billing".into(), update, readable_ranges: None };
    mock.send_request(PlacementRequest::Feed(request)).unwrap();
    mock.run_for_seconds(1);
    mock
}

fn has_shard_failed(mock: &mut MockCluster) -> bool {
    mock.run_for_seconds(3);
    get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
    mock.run_for_seconds(1);
    let response = mock.send_request(PlacementRequest::Feed(FeedRequest::List));
    let Ok(PlacementResponse::Feed(FeedResponse::Feeds(feeds))) = response else {
        panic!("{response:?}")
    };
    feeds[0].shards[0].failed_ts.is_some()
}

#[test]
fn shard_fails_at_once_after_a_partition_beyond_its_max_hold() {
    let mut mock = start_cluster_with_feed();
    MEMBER_IDS.into_iter().for_each(|member| mock.cluster.isolate_member(member));
    mock.cluster.run_for_ms(120_000);
    mock.cluster.cut_links.clear();
    assert!(has_shard_failed(&mut mock));
}

/// The isolated member misses entries, so one of the restarted members leads afterwards.
#[test]
fn shard_fails_at_once_after_an_outage_that_only_a_follower_has_run_through() {
    let mut mock = start_cluster_with_feed();
    let [first, second, survivor] = mock.cluster.get_roles();
    mock.cluster.isolate_member(survivor);
    mock.cluster.run_for_ms(500);
    [first, second].into_iter().for_each(|member| mock.cluster.crash_member(member));
    mock.cluster.run_for_ms(120_000);
    mock.cluster.cut_links.clear();
    [first, second].into_iter().for_each(|member| mock.cluster.restart_member(member));
    assert!(has_shard_failed(&mut mock));
    assert_ne!(mock.cluster.get_roles()[0], survivor);
}
