//! What a position needs is held as long as that position is.

use torpor_proto::named_feed::ChangeTotal;
use torpor_proto::version::ClusterVersion;

use super::*;

#[test]
fn create_and_seek_at_a_checkpoint_store_its_total() {
    let mut fixture = Fixture::new();
    let create = fixture.build_create(100, FeedDefinition { shard_count: 2, ..Default::default() });
    let (request_ts, target) = (fixture.issue_request_ts(), build_target(200));
    let seek = FeedUpdate::Seek { request_ts, shard_index: Some(1), target };
    for (update, total_hash) in [(create, 7), (seek, 8)] {
        let (name, received_ts) = (NAME.into(), request_ts);
        fixture.state.apply_command(Command::AcknowledgeFeed {
            name,
            update,
            received_ts,
            total_hash,
        });
    }
    let expected = [(100, 7), (200, 8)].map(|(seconds, total_hash)| {
        Some(ChangeTotal { timestamp: build_ts(seconds), total_hash })
    });
    assert_eq!([0, 1].map(|index| fixture.state.feeds.find_total(NAME, index)), expected);
}

#[test]
fn digest_of_a_feed_that_has_caught_up_is_held_for_up_to_one_more_retention() {
    for (held_s, expected_s) in [(940, 940), (100, 990 - 60 - 15)] {
        let mut fixture = Fixture::new();
        fixture.state.directory.version = ClusterVersion::new_finalized(Version::V6);
        fixture.state.directory.settings.history_retention = Duration::from_secs(60);
        fixture.state.apply_command(Command::HoldDigest(build_ts(held_s)));
        assert_eq!(fixture.collect_history(990), expected_s);
        assert_eq!(fixture.collect_history(1003), 1003);
    }
}

#[test]
fn recovery_raises_a_stale_position_unless_its_shard_may_have_failed() {
    for (max_hold_s, expected_s) in [(None, 500), (Some(950), 500), (Some(901), 100)] {
        let mut fixture = Fixture::new();
        let max_hold = max_hold_s.map(Duration::from_secs);
        let definition = FeedDefinition { max_hold, has_initial_scan: true, ..Default::default() };
        fixture.create_feed(100, definition).unwrap();
        fixture.state.store_gc_safe_point.history_ts = build_ts(500);
        let history = History { current_ts: build_ts(1010), ..fixture.state.get_history() };
        fixture.state.feeds.raise_stale_positions(&history);
        let shard = &fixture.state.feeds.get_feed(NAME).unwrap().shards[0];
        assert_eq!([shard.acknowledged.timestamp, shard.retained_ts], [build_ts(expected_s); 2]);
        assert_eq!(shard.acknowledged.scan_key.is_some(), expected_s == 100);
    }
}
