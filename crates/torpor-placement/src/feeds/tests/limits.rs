//! Feeds at their documented limits.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_proto::NodeId;
use torpor_proto::limits::MAX_KEY_BYTES;
use torpor_proto::named_feed::{HOLD_NAME_PREFIX, MAX_SHARDS};

use super::*;

/// The feeds' prefixes alternate, and feed `index` starts at `index` seconds.
fn create_feeds_with_1000_ranges() -> Fixture {
    let mut fixture = Fixture::new();
    for feed_index in 0..MAX_FEEDS {
        let prefixes = (0..1000).map(|index| format!("{:06}/", index * MAX_FEEDS + feed_index));
        let ranges = prefixes.map(|prefix| KeyRange::from_prefix(prefix.as_bytes())).collect();
        let definition = FeedDefinition { ranges, ..Default::default() };
        let create = fixture.build_create(feed_index as u64, definition);
        fixture.apply_named_update(&format!("feed-{feed_index}"), &create).unwrap();
    }
    fixture
}

#[test]
fn replay_of_collections_visits_no_range() {
    let mut fixture = create_feeds_with_1000_ranges();
    for seconds in 0..900 {
        fixture.collect_history(seconds);
        assert_eq!(fixture.state.range_safe_points.count_computed_steps(), 0);
    }
    let points = &fixture.state.range_safe_points;
    let timestamps =
        ["000069/a", "0000690", "063999/"].map(|key| points.get_key_ts(key.as_bytes()));
    assert_eq!(timestamps, [5, 899, 63].map(build_ts));
}

#[test]
fn many_stores_get_many_range_safe_points_in_turns() {
    let mut fixture = create_feeds_with_1000_ranges();
    fixture.collect_history(900);
    let mut unserved_stores = Vec::from_iter((0..300).map(NodeId));
    for round in 0..130 {
        let (points, sent_ms) = (&fixture.state.range_safe_points, round * 3000);
        let served_stores = Vec::from_iter((0..300).map(NodeId).filter(|store| {
            points
                .select_for_store(*store, 300, sent_ms, sent_ms + 3000, GcSafePoint::default())
                .is_some()
        }));
        assert!(served_stores.len() <= 3, "{served_stores:?}");
        unserved_stores.retain(|store| !served_stores.contains(store));
    }
    assert_eq!(unserved_stores, []);
}

#[test]
fn lazy_range_safe_points_equal_the_highest_limit_that_each_key_ever_had() {
    const KEY_COUNT: u8 = 8;
    for seed in 0..500 {
        let mut random = SmallRng::seed_from_u64(seed);
        let definitions = Vec::from_iter((0..5).map(|_| {
            let starts = (0..KEY_COUNT).filter(|_| random.random_bool(0.3));
            let ranges = starts.map(|start| KeyRange::new(vec![start], vec![start + 1])).collect();
            Arc::new(FeedDefinition { ranges, ..Default::default() })
        }));
        let mut points = LazyRangeSafePoints::default();
        let mut expected = [Timestamp::ZERO; KEY_COUNT as usize];
        for step in 0..random.random_range(1..20) {
            let mut holds = Vec::from_iter(definitions.iter().map(|definition| {
                (definition.clone(), Timestamp(step + random.random_range(0..3)))
            }));
            holds.retain(|_| random.random_bool(0.8));
            let history_ts = Timestamp(step + random.random_range(1..5));
            for (key, expected_ts) in (0..).zip(&mut expected) {
                let covers_key =
                    |ranges: Vec<KeyRange>| ranges.iter().any(|it| it.contains(&[key]));
                let key_holds = holds.iter().filter(|hold| covers_key(list_held_ranges(&hold.0)));
                let limit_ts = key_holds.map(|hold| hold.1).fold(history_ts, Timestamp::min);
                *expected_ts = limit_ts.max(*expected_ts);
            }
            points.apply_collection(SpanCollection { history_ts, holds });
        }
        assert!((0..KEY_COUNT).map(|key| points.get_key_ts(&[key])).eq(expected), "seed {seed}");
    }
}

#[test]
fn image_chunk_holds_the_scan_keys_of_one_feed() {
    let mut fixture = Fixture::new();
    let definition = Arc::new(FeedDefinition { shard_count: MAX_SHARDS, ..Default::default() });
    let scan_key = Some(Key::from(vec![b'k'; MAX_KEY_BYTES]));
    for index in 0..MAX_FEEDS {
        let mut feed = new_feed(&format!("feed-{index}"), build_ts(1), &definition, build_ts(1));
        feed.shards.iter_mut().for_each(|shard| shard.acknowledged.scan_key = scan_key.clone());
        fixture.state.feeds.load_feed(feed.into(), FeedUsage::default());
    }
    assert!(fixture.reload_image() < 2 << 20);
    assert_eq!(fixture.state.feeds.list_feeds().count(), MAX_FEEDS);
}

#[test]
fn holds_and_other_feeds_have_separate_limits() {
    let mut fixture = Fixture::new();
    fixture.state.directory.version.active = Version::V6;
    fixture.state.feeds.adopt_recovery(build_ts(100), build_ts(900));
    for prefix in [HOLD_NAME_PREFIX, "feed-"] {
        for index in 0..=MAX_FEEDS {
            let create = fixture.build_create(100, FeedDefinition::default());
            let expected = if index < MAX_FEEDS { Ok(()) } else { Err(ErrorCode::TooLarge) };
            assert_eq!(fixture.apply_named_update(&format!("{prefix}{index}"), &create), expected);
        }
    }
}

/// If every member and every store has restarted, a new leader cannot tell the outage from a step of
/// the clocks, so its point continues from the previous one.
#[test]
#[should_panic(expected = "the shard has not failed")]
fn shard_fails_at_once_after_an_outage_beyond_its_max_hold() {
    let mut fixture = Fixture::new();
    fixture.state.directory.settings.history_retention = Duration::from_secs(500);
    let max_hold = Some(Duration::from_secs(90));
    fixture.create_feed(1000, FeedDefinition { max_hold, ..Default::default() }).unwrap();
    fixture.state.timestamp_bound = build_ts(1123);
    fixture.collect_history(503);
    let shard = &fixture.state.feeds.get_feed(NAME).unwrap().shards[0];
    assert!(shard.failed_ts.is_some(), "the shard has not failed");
}

#[test]
fn entry_of_an_earlier_format_fails_the_same_shard_in_a_replay() {
    let mut fixture = Fixture::new();
    fixture.state.directory.settings.history_retention = Duration::from_secs(500);
    let max_hold = Some(Duration::from_secs(30));
    fixture.create_feed(1000, FeedDefinition { max_hold, ..Default::default() }).unwrap();
    fixture.state.timestamp_bound = build_ts(8200);
    let point = GcSafePoint { history_ts: build_ts(503), first_try_ms: 0 };
    for (command, expected_ts) in [
        (Command::CollectHistory(point), None),
        (Command::CollectSpans(point), Some(build_ts(1063))),
    ] {
        fixture.state.apply_command(command);
        assert_eq!(fixture.state.feeds.get_feed(NAME).unwrap().shards[0].failed_ts, expected_ts);
    }
}
