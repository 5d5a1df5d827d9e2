use torpor_proto::ErrorCode;

use super::*;
use crate::state::{Command, State};

mod catalog_history;
mod late_requests;
mod limits;
mod stored_positions;

const NAME: &str = "billing";

fn build_ts(seconds: u64) -> Timestamp {
    Timestamp::from_physical_ms(seconds * 1000)
}

/// A state whose current timestamp is 1,000 s.
struct Fixture {
    state: State,
    last_request_ts: Timestamp,
}

impl Fixture {
    fn new() -> Self {
        let state = State { timestamp_bound: build_ts(1000), ..State::default() };
        Self { state, last_request_ts: build_ts(999) }
    }

    fn issue_request_ts(&mut self) -> Timestamp {
        self.last_request_ts = self.last_request_ts.next();
        self.last_request_ts
    }

    /// Applies `update` as a log entry, and returns what the leader then answers.
    fn apply_update(&mut self, update: &FeedUpdate) -> Result<(), ErrorCode> {
        self.apply_named_update(NAME, update)
    }

    fn apply_named_update(&mut self, name: &str, update: &FeedUpdate) -> Result<(), ErrorCode> {
        let received_ts = self.last_request_ts;
        let command =
            Command::UpdateFeedInOrder { name: name.into(), update: update.clone(), received_ts };
        self.state.apply_command(command);
        let result = self.state.feeds.is_update_pending(name, update, &self.state.get_history());
        result.map(|is_pending| assert!(!is_pending)).map_err(|error| error.get_code())
    }

    /// Replaces the state by its image, and returns the size of the largest chunk.
    fn reload_image(&mut self) -> usize {
        let chunks = std::mem::take(&mut self.state).take_image(1024).encode_chunks();
        let loaded_chunks = chunks.inspect(|chunk| self.state.load_chunk(chunk).unwrap());
        loaded_chunks.map(|chunk| chunk.len()).max().unwrap()
    }

    fn build_create(&mut self, start_s: u64, definition: FeedDefinition) -> FeedUpdate {
        let (request_ts, start_ts) = (self.issue_request_ts(), build_ts(start_s));
        let definition = Arc::new(definition);
        FeedUpdate::Create { request_ts, definition, start_ts, allows_existing: false }
    }

    fn create_feed(&mut self, start_s: u64, definition: FeedDefinition) -> Result<(), ErrorCode> {
        let update = self.build_create(start_s, definition);
        self.apply_update(&update)
    }

    fn attach_consumer(
        &mut self,
        shard: Shard,
        start_s: Option<u64>,
    ) -> Result<ConsumerId, ErrorCode> {
        let request_ts = self.issue_request_ts();
        let (shard_index, start) = (Some(shard.index), start_s.map(build_target));
        self.apply_update(&FeedUpdate::Attach { request_ts, shard_index, start })?;
        Ok(ConsumerId { shard, session: request_ts })
    }

    fn acknowledge_ts(&mut self, consumer: ConsumerId, seconds: u64) -> Result<(), ErrorCode> {
        self.apply_update(&FeedUpdate::Acknowledge { consumer, position: build_ts(seconds).into() })
    }

    fn build_seek(&mut self, seconds: u64) -> FeedUpdate {
        let (request_ts, target) = (self.issue_request_ts(), build_target(seconds));
        FeedUpdate::Seek { request_ts, shard_index: None, target }
    }

    fn seek_feed(&mut self, seconds: u64) -> Result<(), ErrorCode> {
        let update = self.build_seek(seconds);
        self.apply_update(&update)
    }

    /// Applies a GC safe point, and returns the one that stores get, both in seconds.
    fn collect_history(&mut self, seconds: u64) -> u64 {
        let point = GcSafePoint { history_ts: build_ts(seconds), first_try_ms: 0 };
        self.state.apply_command(Command::CollectHistory(point));
        self.state.store_gc_safe_point.history_ts.physical_ms() / 1000
    }

    fn get_acknowledged_ts(&self) -> Timestamp {
        self.state.feeds.get_feed(NAME).unwrap().shards[0].acknowledged.timestamp
    }
}

fn build_target(seconds: u64) -> FeedTarget {
    FeedTarget { position: build_ts(seconds).into(), shard: None }
}

#[test]
fn either_order_of_a_create_and_a_collection_keeps_the_history_or_refuses_the_feed() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.create_feed(100, FeedDefinition::default()), Ok(()));
    assert_eq!(fixture.collect_history(500), 100);

    let mut fixture = Fixture::new();
    assert_eq!(fixture.collect_history(500), 500);
    assert_eq!(fixture.create_feed(100, FeedDefinition::default()), Err(ErrorCode::TooOld));
    assert_eq!(fixture.state.feeds.list_feeds().count(), 0);
}

#[test]
fn slowest_shard_and_retain_hold_the_point_and_bound_a_seek() {
    let mut fixture = Fixture::new();
    let retain = Duration::from_secs(50);
    fixture
        .create_feed(100, FeedDefinition { shard_count: 2, retain, ..Default::default() })
        .unwrap();
    let [first, second] = [0, 1].map(|index| {
        fixture.attach_consumer(Shard { index, count: 2, ..Shard::ALL }, None).unwrap()
    });
    fixture.acknowledge_ts(first, 400).unwrap();
    assert_eq!(fixture.collect_history(900), 100);
    fixture.acknowledge_ts(second, 300).unwrap();
    assert_eq!(fixture.collect_history(900), 250);
    assert_eq!(fixture.seek_feed(249), Err(ErrorCode::TooOld));
    assert_eq!(fixture.seek_feed(260), Ok(()));
    assert_eq!(fixture.collect_history(900), 250);
    assert_eq!(fixture.seek_feed(800), Ok(()));
    assert_eq!(fixture.collect_history(900), 750);
}

#[test]
fn consumer_that_starts_below_the_checkpoint_holds_its_history_without_moving_the_checkpoint() {
    let mut fixture = Fixture::new();
    fixture.create_feed(500, FeedDefinition::default()).unwrap();
    let consumer = fixture.attach_consumer(Shard::ALL, Some(200)).unwrap();
    assert_eq!(fixture.collect_history(900), 200);
    assert_eq!(fixture.attach_consumer(Shard::ALL, Some(199)), Err(ErrorCode::TooOld));
    fixture.acknowledge_ts(consumer, 300).unwrap();
    assert_eq!(fixture.collect_history(900), 300);
    assert_eq!(fixture.get_acknowledged_ts(), build_ts(500));
}

#[test]
fn later_consumer_and_seek_fence_acknowledgements_and_delayed_requests_change_nothing() {
    let mut fixture = Fixture::new();
    let create = fixture.build_create(100, FeedDefinition::default());
    fixture.apply_update(&create).unwrap();
    let [first, second] = [(); 2].map(|()| fixture.attach_consumer(Shard::ALL, None).unwrap());
    let delayed = FeedUpdate::Attach { request_ts: first.session, shard_index: None, start: None };
    assert_eq!(fixture.apply_update(&delayed), Err(ErrorCode::Fenced));
    assert_eq!(fixture.acknowledge_ts(first, 200), Err(ErrorCode::Fenced));
    assert_eq!(fixture.acknowledge_ts(second, 2000), Err(ErrorCode::InvalidArgument));
    assert_eq!(fixture.acknowledge_ts(second, 300), Ok(()));

    let seek = fixture.build_seek(150);
    fixture.apply_update(&seek).unwrap();
    assert_eq!(fixture.acknowledge_ts(second, 300), Err(ErrorCode::Fenced));
    let third = fixture.attach_consumer(Shard::ALL, None).unwrap();
    fixture.acknowledge_ts(third, 400).unwrap();
    for delayed in [&seek, &create] {
        assert_eq!(fixture.apply_update(delayed), Ok(()));
    }
    assert_eq!(fixture.acknowledge_ts(third, 350), Ok(()));
    assert_eq!(fixture.get_acknowledged_ts(), build_ts(400));

    let drop = FeedUpdate::Drop { request_ts: fixture.issue_request_ts() };
    fixture.apply_update(&drop).unwrap();
    assert_eq!(fixture.apply_update(&create), Err(ErrorCode::InvalidArgument));
    fixture.create_feed(600, FeedDefinition::default()).unwrap();
    assert_eq!(fixture.apply_update(&drop), Ok(()));
    assert_eq!(fixture.acknowledge_ts(third, 700), Err(ErrorCode::Fenced));
    assert_eq!(fixture.collect_history(900), 600);
}

#[test]
fn shard_fails_in_the_step_that_releases_its_history_and_only_a_seek_restores_it() {
    let mut fixture = Fixture::new();
    let max_hold = Some(Duration::from_secs(100));
    fixture.create_feed(950, FeedDefinition { max_hold, ..Default::default() }).unwrap();
    let consumer = fixture.attach_consumer(Shard::ALL, None).unwrap();
    assert_eq!(fixture.collect_history(990), 950);
    fixture.state.timestamp_bound = build_ts(1051);
    assert_eq!(fixture.collect_history(990), 990);
    assert_eq!(fixture.acknowledge_ts(consumer, 1000), Err(ErrorCode::TooOld));
    assert_eq!(fixture.attach_consumer(Shard::ALL, Some(1000)), Err(ErrorCode::TooOld));
    assert_eq!(fixture.seek_feed(995), Ok(()));
    assert_eq!(fixture.collect_history(1040), 995);
    assert!(fixture.attach_consumer(Shard::ALL, None).is_ok());
}

#[test]
fn image_keeps_the_feeds() {
    let mut fixture = Fixture::new();
    fixture.create_feed(100, FeedDefinition::default()).unwrap();
    fixture.reload_image();
    assert_eq!(fixture.collect_history(500), 100);
}

#[test]
fn feed_holds_only_its_own_keys() {
    let define_feed = |prefix: &[u8]| FeedDefinition {
        ranges: vec![KeyRange::from_prefix(prefix)],
        ..FeedDefinition::default()
    };
    let mut fixture = Fixture::new();
    fixture.create_feed(100, define_feed(b"b")).unwrap();
    assert_eq!(fixture.collect_history(500), 100);
    let points = [b"a", b"b", b"c"].map(|key| fixture.state.range_safe_points.get_key_ts(key));
    assert_eq!(points, [500, 100, 500].map(build_ts));

    let request_ts = fixture.issue_request_ts();
    fixture.apply_update(&FeedUpdate::Drop { request_ts }).unwrap();
    assert_eq!(fixture.create_feed(499, define_feed(b"a")), Err(ErrorCode::TooOld));
    assert_eq!(fixture.create_feed(499, FeedDefinition::default()), Err(ErrorCode::TooOld));
    assert_eq!(fixture.create_feed(100, define_feed(b"b1")), Ok(()));
}

fn admit_consumer(fixture: &Fixture, request: &ConsumeRequest) -> Result<(), ErrorCode> {
    let result = fixture.state.feeds.admit_consumer(NAME, request, &fixture.state.get_history());
    result.map_err(|error| error.get_code())
}

fn build_consume_request(session: Timestamp, is_resumed: bool) -> ConsumeRequest {
    ConsumeRequest {
        expected_shard_count: None,
        needs_full_scan: false,
        session,
        is_resumed,
        shard_index: None,
        start: None,
        until_ts: None,
        readable_ranges: None,
    }
}

#[test]
fn only_the_current_session_is_resumed() {
    let mut fixture = Fixture::new();
    fixture.create_feed(100, FeedDefinition::default()).unwrap();
    let [first, second] = [(); 2].map(|()| fixture.attach_consumer(Shard::ALL, None).unwrap());
    let [first, second, unattached] = [first.session, second.session, fixture.issue_request_ts()]
        .map(|session| build_consume_request(session, true));
    assert_eq!(admit_consumer(&fixture, &first), Err(ErrorCode::Fenced));
    assert_eq!(admit_consumer(&fixture, &unattached), Err(ErrorCode::Fenced));
    assert_eq!(admit_consumer(&fixture, &second), Ok(()));
    fixture.seek_feed(200).unwrap();
    assert_eq!(admit_consumer(&fixture, &second), Err(ErrorCode::Fenced));
    let future = build_consume_request(Timestamp::MAX, false);
    assert_eq!(admit_consumer(&fixture, &future), Err(ErrorCode::InvalidArgument));
}

#[test]
fn resumed_session_refuses_the_checkpoint_of_another_shard() {
    let mut fixture = Fixture::new();
    let definition = FeedDefinition { shard_count: 2, ..Default::default() };
    fixture.create_feed(100, definition.clone()).unwrap();
    let request_ts = fixture.attach_consumer(definition.get_shard(0), None).unwrap().session;
    for (index, expected) in [(0, Ok(())), (1, Err(ErrorCode::InvalidArgument))] {
        let start = FeedTarget { shard: Some(definition.get_shard(index)), ..build_target(200) };
        let update = FeedUpdate::Attach { request_ts, shard_index: Some(0), start: Some(start) };
        assert_eq!(fixture.apply_update(&update), expected);
    }
}

#[test]
fn consumer_must_be_able_to_read_every_key_of_its_feed() {
    let mut fixture = Fixture::new();
    let ranges = vec![KeyRange::new("a", "b"), KeyRange::new("c", "d")];
    fixture.create_feed(100, FeedDefinition { ranges, ..Default::default() }).unwrap();
    let mut request = build_consume_request(fixture.issue_request_ts(), false);
    for (end, expected) in [("d", Ok(())), ("c5", Err(ErrorCode::PermissionDenied))] {
        request.readable_ranges = Some(vec![KeyRange::new("a", end)]);
        assert_eq!(admit_consumer(&fixture, &request), expected);
    }
}

/// Returns a table with the feed `placement-recovery`, created at 60 s.
fn create_table_with_recovery_name(max_hold_ms: Option<u64>, start_ms: u64) -> FeedTable {
    let max_hold = max_hold_ms.map(Duration::from_millis);
    let definition = Arc::new(FeedDefinition { max_hold, ..Default::default() });
    let [created_ts, start_ts] = [60_000, start_ms].map(Timestamp::from_physical_ms);
    let feed = new_feed("placement-recovery", created_ts, &definition, start_ts);
    let mut table = FeedTable::default();
    table.load_feed(feed.into(), FeedUsage::default());
    table
}

fn list_recovery_holds(table: &FeedTable) -> Vec<&str> {
    table.list_feeds().filter(|it| is_recovery_hold(it)).map(|it| it.name.as_str()).collect()
}

const WEEK_MS: u64 = 7 * 24 * 3_600_000;

#[test]
fn recoveries_keep_a_feed_of_a_user_with_the_name_of_their_hold() {
    for (max_hold_ms, start_ms) in
        [(None, 60_000), (Some(WEEK_MS), 60_000), (Some(2 * WEEK_MS), 50_000)]
    {
        let mut table = create_table_with_recovery_name(max_hold_ms, start_ms);
        let mut expected = table.get_feed("placement-recovery").unwrap().clone();
        assert!(!is_recovery_hold(&expected));
        for recovery_ts in [70_000, 80_000].map(Timestamp::from_physical_ms) {
            table.adopt_recovery(Timestamp(1), recovery_ts);
            expected.shards[0].session = recovery_ts;
            assert_eq!(*table.get_feed("placement-recovery").unwrap(), expected);
            assert_eq!(list_recovery_holds(&table), ["placement-recovery-2"]);
        }
    }
}

#[test]
fn recovery_hold_of_an_earlier_version_is_recognized_and_replaced() {
    let mut table = create_table_with_recovery_name(Some(WEEK_MS + 10_000), 50_000);
    assert_eq!(list_recovery_holds(&table), ["placement-recovery"]);
    let recovery_ts = Timestamp::from_physical_ms(70_000);
    table.adopt_recovery(Timestamp(1), recovery_ts);
    assert_eq!(Vec::from_iter(table.list_feeds().map(|it| it.created_ts)), [recovery_ts]);
}
