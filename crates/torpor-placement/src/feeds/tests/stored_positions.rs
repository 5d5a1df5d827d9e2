//! What a position needs is held as long as that position is.

use torpor_proto::codec::count_encoded_bytes;
use torpor_proto::named_feed::ChangeTotal;
use torpor_proto::timeline::{Timeline, TimelineId};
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
fn limit_of_a_digest_hold_does_not_count_an_outage() {
    for (version, held_s, expected_s) in
        [(Version::V6, 495, 495), (Version::V6, 100, 500 - 65), (Version::FIRST, 495, 990 - 15)]
    {
        let mut fixture = Fixture::new();
        fixture.state.directory.version = ClusterVersion::new_finalized(version);
        fixture.state.directory.settings.history_retention = Duration::from_secs(60);
        let (id, previous_end_ts) = (TimelineId(build_ts(980)), build_ts(500));
        fixture.state.start_timeline(Timeline { id, previous_end_ts, is_contiguous: true });
        fixture.state.apply_command(Command::HoldDigest(build_ts(held_s)));
        assert_eq!(fixture.collect_history(990), expected_s);
        assert_eq!(fixture.collect_history(1003), 1003);
    }
}

#[test]
fn digest_holds_of_a_long_retention_stay_small_and_end_only_slightly_later() {
    const END_S: u64 = 1_000_000;
    let mut fixture = Fixture::new();
    fixture.state.directory.version = ClusterVersion::new_finalized(Version::V6);
    fixture.state.directory.settings.history_retention = Duration::from_secs(END_S);
    for time_s in 1000..END_S {
        fixture.state.timestamp_bound = build_ts(time_s);
        fixture.state.apply_command(Command::HoldDigest(build_ts(time_s - 5)));
    }
    let byte_count = count_encoded_bytes(&fixture.state.digest_holds);
    assert!(byte_count < 100_000, "the holds take {byte_count} bytes");
    for history_s in (10_000..END_S).step_by(99_991) {
        let held_s = fixture.collect_history(history_s);
        assert!((history_s - END_S / 1000..=history_s - 6).contains(&held_s), "{held_s} s");
    }
}
