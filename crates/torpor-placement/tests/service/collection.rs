//! The GC safe point after an outage.

use std::time::Duration;

use torpor_placement::{MEMBER_IDS, Tuning};
use torpor_proto::named_feed::{FeedDefinition, FeedRequest, FeedResponse, FeedUpdate};
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{Error, KeyRange, Timestamp};

use crate::mock_stores::MockCluster;
use crate::timestamps::get_timestamp;

/// The feed has a `max_hold` of 90 s.
fn create_feed(mock: &mut MockCluster, start_ts: Timestamp) -> Result<PlacementResponse, Error> {
    let max_hold = Some(Duration::from_secs(90));
    create_defined_feed(mock, FeedDefinition { max_hold, ..Default::default() }, start_ts)
}

fn create_defined_feed(
    mock: &mut MockCluster,
    definition: FeedDefinition,
    start_ts: Timestamp,
) -> Result<PlacementResponse, Error> {
    let (request_ts, definition) =
        (get_timestamp(&mut mock.cluster, MEMBER_IDS[0]), definition.into());
    let update = FeedUpdate::Create { request_ts, definition, start_ts, allows_existing: false };
    let request = FeedRequest::Update {
        name: "billing".into(),
        update,
        readable_ranges: None,
        source: Default::default(),
    };
    mock.send_request(PlacementRequest::Feed(request))
}

fn start_cluster_with_feed() -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let start_ts = get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
    create_feed(&mut mock, start_ts).unwrap();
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

fn assert_shard_fails_at_its_max_hold(clock_step_ms: i64) {
    let mut mock = start_cluster_with_feed();
    MEMBER_IDS.into_iter().for_each(|member| mock.cluster.crash_member(member));
    for member in MEMBER_IDS {
        mock.cluster.get_node(member).clock_offset_ms = clock_step_ms;
        mock.cluster.restart_member(member);
    }
    mock.run_for_seconds(80);
    assert!(!has_shard_failed(&mut mock), "the shard has failed before its max_hold");
    mock.run_for_seconds(10);
    assert!(has_shard_failed(&mut mock), "the shard has not failed after its max_hold");
}

#[test]
fn shard_fails_at_its_max_hold_while_a_clock_step_is_ignored() {
    assert_shard_fails_at_its_max_hold(7_200_000);
}

#[test]
fn shard_fails_at_its_max_hold_after_a_clock_step_below_a_minute() {
    assert_shard_fails_at_its_max_hold(30_000);
}

#[test]
fn history_within_the_retention_and_max_hold_outlasts_clock_steps_of_any_size() {
    for step_ms in [5_000, 59_000, 7_200_000] {
        let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
        let changes = vec![Setting::HistoryRetention(Duration::from_secs(40))];
        mock.send_operator_request(OperatorRequest::UpdateSettings(changes)).unwrap();
        let start_ts = get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
        for _ in 0..4 {
            for member in MEMBER_IDS {
                mock.cluster.get_node(member).clock_offset_ms += step_ms;
                mock.cluster.restart_member(member);
            }
            for _ in 0..8 {
                mock.run_for_seconds(1);
                get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
            }
        }
        let result = create_feed(&mut mock, start_ts);
        assert!(result.is_ok(), "after steps of {step_ms} ms: {result:?}");
    }
}

/// A new leader's timestamps start at its predecessor's bound, which is ahead of the clocks.
#[test]
fn election_collects_no_history_within_the_retention() {
    const RETENTION_MS: u64 = 10_000;
    let tuning = Tuning { collection_interval: Duration::from_millis(10), ..Tuning::default() };
    let mut mock = MockCluster::start(1, tuning, 1, 10);
    let changes = vec![Setting::HistoryRetention(Duration::from_millis(RETENTION_MS))];
    mock.send_operator_request(OperatorRequest::UpdateSettings(changes)).unwrap();
    mock.run_for_ms(2 * RETENTION_MS);
    // A slow disk causes a transfer, which takes less time than the lead of the bound.
    let [leader, follower, _] = mock.cluster.get_roles();
    mock.cluster.get_node(leader).sync_latency = Duration::from_millis(400);
    let are_timestamps_ahead = (0..6000).any(|_| {
        mock.cluster.run_for_ms(10);
        let issued_ms = get_timestamp(&mut mock.cluster, follower).physical_ms();
        issued_ms > mock.cluster.get_true_unix_ms() + 100
    });
    assert!(are_timestamps_ahead, "no timestamp was 100 ms ahead of the clocks");
    mock.cluster.run_for_ms(20);
    let start_ms = mock.cluster.get_true_unix_ms() - RETENTION_MS + 50;
    let result = create_feed(&mut mock, Timestamp::from_physical_ms(start_ms));
    assert!(result.is_ok(), "history within the retention is collected: {result:?}");
}

#[test]
fn retry_records_last_for_the_retry_window_across_a_clock_step_and_its_correction() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let changes = vec![Setting::RetryWindow(Duration::from_secs(5))];
    mock.send_operator_request(OperatorRequest::UpdateSettings(changes)).unwrap();
    let mut first_tries_ms = Vec::new();
    // The timestamps follow the step after 120 s.
    for (offset_ms, duration_s) in [(0, 20), (7_200_000, 160), (0, 60)] {
        MEMBER_IDS.into_iter().for_each(|id| mock.cluster.get_node(id).clock_offset_ms = offset_ms);
        for _ in 0..duration_s {
            first_tries_ms.push(get_timestamp(&mut mock.cluster, MEMBER_IDS[0]).physical_ms());
            mock.run_for_seconds(1);
            let point_ms = mock.get_store(4).gc_safe_point.first_try_ms;
            let kept_count = first_tries_ms.iter().filter(|it| **it >= point_ms).count();
            let min_count = first_tries_ms.len().min(4);
            assert!((min_count..15).contains(&kept_count), "{kept_count} s at {offset_ms} ms");
        }
    }
}

#[test]
fn keys_outside_a_stalled_feed_are_collected_after_the_retry_window_is_raised() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let start_ts = get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
    let ranges = vec![KeyRange::new("a", "b")];
    create_defined_feed(&mut mock, FeedDefinition { ranges, ..Default::default() }, start_ts)
        .unwrap();
    for setting in [
        Setting::HistoryRetention(Duration::from_secs(2)),
        Setting::RetryWindow(Duration::from_secs(7 * 24 * 3600)),
    ] {
        mock.send_operator_request(OperatorRequest::UpdateSettings(vec![setting])).unwrap();
        for _ in 0..20 {
            get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
            mock.run_for_seconds(1);
        }
        let (now_ms, store) = (mock.cluster.get_true_unix_ms(), mock.get_store(4));
        let age_ms = now_ms - store.range_safe_points.get_key_ts(b"c").physical_ms();
        assert!((2000..8000).contains(&age_ms), "{age_ms} ms of history after {setting:?}");
        assert!(
            store.range_safe_points.get_key_ts(b"a").max(store.gc_safe_point.history_ts)
                <= start_ts
        );
    }
}

/// The members run through each outage. The report of the first would cover later ones that are shorter.
#[test]
fn shard_fails_once_several_outages_add_up_to_its_max_hold() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let start_ts = get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
    create_feed(&mut mock, start_ts).unwrap();
    for (outage_s, expected) in [(20, false), (25, false), (30, true)] {
        mock.run_for_seconds(3);
        MEMBER_IDS.into_iter().for_each(|member| mock.cluster.isolate_member(member));
        mock.cluster.run_for_ms(1000 * outage_s);
        mock.cluster.cut_links.clear();
        assert_eq!(has_shard_failed(&mut mock), expected, "after the outage of {outage_s} s");
    }
}
