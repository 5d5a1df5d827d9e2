//! The feed consumer: exactness under random faults, and lag under single ones.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use rand::Rng;
use torpor_feed::{
    Checkpoint, Delivery, Feed, FeedClient, FeedEvent, FeedOptions, FeedStart, RegionTable,
};
use torpor_proto::placement::PlacementRequest;
use torpor_proto::request::Request;
use torpor_proto::txn::{Mutation, Txn};
use torpor_proto::{ClusterId, Error, ErrorCode, Key, KeyRange, NodeId, Timestamp, Value};

use crate::mock::{Cluster, MockNode, Model, TIMEOUT, make_commit, make_key, make_put, run_test};

const REGION_COUNT: usize = 24;
const KEY_COUNT: usize = 10 * REGION_COUNT;
const SECOND: Duration = Duration::from_secs(1);
const DELIVERIES: [Delivery; 2] = [Delivery::Ordered, Delivery::PerRegion];

/// Reads a feed, and checks each event against the model's writes.
struct Consumer {
    cluster: Cluster,
    feed: Feed<MockNode>,
    delivery: Delivery,
    ranges: Vec<KeyRange>,
    /// The commit timestamp of each key's latest delivered change.
    delivered: BTreeMap<Key, Timestamp>,
    last_commit_ts: Timestamp,
    /// With `delivered` as it was at that event.
    last_checkpoint: Option<(Checkpoint, BTreeMap<Key, Timestamp>)>,
    table: RegionTable,
    /// The highest resolved timestamp published for each key.
    published: BTreeMap<Key, Timestamp>,
    /// Each key's commit timestamps, from the first `indexed_count` writes of the model.
    history: BTreeMap<Key, BTreeSet<Timestamp>>,
    indexed_count: usize,
}

impl Consumer {
    async fn subscribe(cluster: &Cluster, options: FeedOptions) -> Self {
        let feed = FeedClient::new(&cluster.create_router("a"))
            .subscribe(options.clone(), TIMEOUT)
            .await
            .unwrap();
        let ranges =
            if options.ranges.is_empty() { vec![KeyRange::default()] } else { options.ranges };
        let keys =
            (0..KEY_COUNT).map(make_key).filter(|key| ranges.iter().any(|r| r.contains(key)));
        let delivered: BTreeMap<_, _> = keys.map(|key| (key, feed.get_start_ts())).collect();
        Self {
            cluster: cluster.clone(),
            last_commit_ts: feed.get_start_ts(),
            feed,
            delivery: options.delivery,
            ranges,
            published: delivered.clone(),
            delivered,
            last_checkpoint: None,
            table: RegionTable::default(),
            history: BTreeMap::new(),
            indexed_count: 0,
        }
    }

    /// Reads for at least `duration`, and returns the highest lag of the minimum.
    async fn read_events(&mut self, duration: Duration) -> Duration {
        let (deadline, mut max_lag_ms) = (self.cluster.now() + duration, 0);
        while self.cluster.now() < deadline {
            let resolved_ms = self.feed.get_resolved_ts().physical_ms();
            let events = self.feed.read_events().await.unwrap();
            max_lag_ms = max_lag_ms.max(self.cluster.lock().model.get_unix_ms() - resolved_ms);
            self.index_writes();
            events.iter().for_each(|event| self.check_event(event));
        }
        Duration::from_millis(max_lag_ms)
    }

    fn index_writes(&mut self) {
        for write in &self.cluster.lock().model.writes[self.indexed_count..] {
            for mutation in &write.mutations {
                self.history.entry(mutation.key().clone()).or_default().insert(write.commit_ts);
            }
            self.indexed_count += 1;
        }
    }

    fn find_next_change(&self, key: &Key) -> Option<Timestamp> {
        self.history.get(key)?.range(self.delivered[key].next()..).next().copied()
    }

    fn check_event(&mut self, event: &FeedEvent) {
        self.table.apply(event);
        match event {
            FeedEvent::Txn(write) => {
                for key in write.mutations.iter().map(Mutation::key) {
                    assert_eq!(self.find_next_change(key), Some(write.commit_ts), "{key:?}");
                    self.delivered.insert(key.clone(), write.commit_ts);
                }
                if self.delivery == Delivery::Ordered {
                    let (from, to) = (self.last_commit_ts, write.commit_ts);
                    let model = &self.cluster.lock().model;
                    let expected = model.list_writes(&KeyRange::default(), &self.ranges, from, to);
                    assert_eq!(expected, std::slice::from_ref(write));
                    self.last_commit_ts = to;
                }
            }
            FeedEvent::Resolved(ts) => {
                let checkpoint = self.feed.get_checkpoint(*ts);
                for (key, delivered_ts) in &self.delivered {
                    self.check_complete(key, *ts);
                    let next_ts = self.find_next_change(key).unwrap_or(Timestamp::MAX);
                    assert!(checkpoint.contains_change(key, *delivered_ts), "{key:?} would repeat");
                    assert!(!checkpoint.contains_change(key, next_ts), "{key:?} would be skipped");
                }
                self.last_checkpoint = Some((checkpoint, self.delivered.clone()));
            }
            FeedEvent::Region { .. } | FeedEvent::GroupResolved { .. } => self.check_regions(),
            FeedEvent::Gap { .. } | FeedEvent::RescanPage(_) => panic!("no region was recovered"),
            FeedEvent::TxnPart(_) => panic!("the feed has no max_txn_bytes"),
            FeedEvent::ScanPage { .. } => panic!("the feed has no initial scan"),
        }
    }

    fn check_regions(&mut self) {
        assert_eq!(self.delivery, Delivery::PerRegion);
        let mut advanced = Vec::new();
        for (region, range, ts) in self.table.iter() {
            let keys = self.published.range_mut(range.start.clone()..);
            for (key, published_ts) in keys.take_while(|(key, _)| range.contains(key)) {
                assert!(ts >= *published_ts, "{key:?} of {region:?}: {published_ts:?} to {ts:?}");
                if std::mem::replace(published_ts, ts) < ts {
                    advanced.push((key.clone(), ts));
                }
            }
        }
        advanced.into_iter().for_each(|(key, ts)| self.check_complete(&key, ts));
    }

    fn check_complete(&self, key: &Key, resolved_ts: Timestamp) {
        let next_ts = self.find_next_change(key).unwrap_or(Timestamp::MAX);
        assert!(next_ts > resolved_ts, "{key:?} at {next_ts:?} is missing at {resolved_ts:?}");
    }
}

/// Commits a transaction on random keys. Low keys are hot, so most regions are usually idle.
fn commit_random_txn(model: &mut Model, value: &Value) {
    let key_count = if model.rng.random_bool(0.9) { 40 } else { KEY_COUNT };
    let keys: BTreeSet<_> =
        (0..3).map(|_| make_key(model.rng.random_range(0..key_count))).collect();
    let mutations = keys.into_iter().map(|key| Mutation::Put { key, value: value.clone() });
    let commit_ts = model.issue_timestamp();
    model.apply_txn(Txn { mutations: mutations.collect(), ..Txn::default() }, commit_ts);
}

fn start_writer(cluster: &Cluster) {
    let writer_cluster = cluster.clone();
    cluster.spawn(async move {
        loop {
            writer_cluster.sleep(Duration::from_millis(20)).await;
            commit_random_txn(&mut writer_cluster.lock().model, &"v".into());
        }
    });
}

async fn inject_faults(cluster: Cluster, duration: Duration) {
    let deadline = cluster.now() + duration;
    while cluster.now() < deadline {
        cluster.sleep(Duration::from_millis(70)).await;
        let state = &mut *cluster.lock();
        let (model, faults) = (&mut state.model, &mut state.faults);
        let store = NodeId(model.rng.random_range(1..=6));
        match model.rng.random_range(0..24) {
            0 => faults.frozen = [store].into(),
            1 => faults.killed = [store].into(),
            2 => faults.cut_from_client.extend([store]),
            3 => faults.reply_loss_probability = 0.1,
            4 => *faults = Default::default(),
            5 => model.feed.subscriptions.retain(|key, _| key.0 != store),
            6 | 7 => model.replace_leader(store),
            8..16 => model.publish_routes(),
            _ => model.change_random_region(KEY_COUNT),
        }
    }
    cluster.lock().faults = Default::default();
    cluster.lock().model.publish_routes();
}

#[test]
fn feed_is_exact_and_recovers_under_random_faults_splits_merges_and_moves() {
    for seed in 0..60 {
        println!("seed {seed}");
        run_test(seed, REGION_COUNT, async move |cluster| {
            cluster.lock().model.feed.disorder_probability = [0.0, 0.05, 0.5][seed as usize % 3];
            cluster.lock().model.max_response_rows = [1, 5, 100, 100, 100][seed as usize % 5];
            let bounds = [(3, 6), (8, 37), (20, 25), (55, 170)]
                .map(|(start, end)| KeyRange::new(make_key(start), make_key(end)));
            let ranges = if seed % 4 < 2 { Vec::new() } else { bounds.into() };
            let mut options = FeedOptions {
                ranges,
                delivery: DELIVERIES[seed as usize % 2],
                ..Default::default()
            };
            start_writer(&cluster);
            for _ in 0..2 {
                let mut consumer = Consumer::subscribe(&cluster, options.clone()).await;
                cluster.spawn(inject_faults(cluster.clone(), 8 * SECOND));
                consumer.read_events(4 * SECOND).await;
                cluster.sleep(SECOND * (seed % 7 / 5) as u32).await;
                consumer.read_events(7 * SECOND).await;
                let lag = consumer.read_events(SECOND).await;
                assert!(lag < SECOND / 2, "seed {seed}: the lag is still {lag:?}");
                let resolved_ts = consumer.feed.get_resolved_ts();
                options.start = FeedStart::Checkpoint(consumer.feed.get_checkpoint(resolved_ts));
                cluster.sleep(3 * SECOND).await;
            }
        });
    }
}

/// Returns the stores that were polled during the next second.
async fn list_polled_stores(consumer: &mut Consumer) -> Vec<u32> {
    consumer.cluster.lock().client_calls.clear();
    consumer.read_events(SECOND).await;
    let is_periodic = |request: &Request| matches!(request, Request::Placement(it) if matches!(**it, PlacementRequest::GetTopologyAbove(_) | PlacementRequest::RaiseBound(_)));
    let calls = std::mem::take(&mut consumer.cluster.lock().client_calls);
    let stores = BTreeSet::from_iter(calls.iter().filter(|c| !is_periodic(&c.1)).map(|c| c.0.0));
    stores.into_iter().collect()
}

#[test]
fn lag_stays_low_when_a_store_freezes_and_the_feed_returns_to_its_zone() {
    for (delivery, store) in DELIVERIES.into_iter().flat_map(|d| [(d, NodeId(1)), (d, NodeId(2))]) {
        run_test(0, REGION_COUNT, async move |cluster| {
            start_writer(&cluster);
            let options = FeedOptions { delivery, ..Default::default() };
            let mut consumer = Consumer::subscribe(&cluster, options).await;
            consumer.read_events(SECOND).await;
            assert_eq!(list_polled_stores(&mut consumer).await, [1, 4]);

            let fault_cluster = cluster.clone();
            cluster.spawn(async move {
                fault_cluster.lock().faults.frozen.insert(store);
                fault_cluster.sleep(Duration::from_millis(950)).await;
                fault_cluster.lock().model.replace_leader(store);
            });
            let lag = consumer.read_events(4 * SECOND).await;
            assert!(lag < Duration::from_millis(1250), "{delivery:?}, {store:?}: {lag:?}");

            cluster.lock().faults.frozen.clear();
            let lag = consumer.read_events(3 * SECOND).await;
            assert!(lag < Duration::from_millis(400), "{delivery:?}, {store:?}: {lag:?}");
            assert_eq!(list_polled_stores(&mut consumer).await, [1, 4]);
        });
    }
}

/// Writes 60% of what the slow link carries, and after 2 s a burst that takes it 3 s.
fn start_writer_with_burst(cluster: &Cluster) {
    let writer_cluster = cluster.clone();
    cluster.spawn(async move {
        for step in 0.. {
            writer_cluster.sleep(Duration::from_millis(100)).await;
            let value = "v".repeat(2500).into();
            for _ in 0..if step == 20 { 50 } else { 1 } {
                commit_random_txn(&mut writer_cluster.lock().model, &value);
            }
        }
    });
}

#[test]
fn feed_catches_up_on_its_slow_link_and_still_leaves_a_frozen_store() {
    for delivery in DELIVERIES {
        run_test(0, 1, async move |cluster| {
            cluster.lock().faults.behind_slow_link = (1..=6).map(NodeId).collect();
            let options = FeedOptions { delivery, ..Default::default() };
            let mut consumer = Consumer::subscribe(&cluster, options).await;
            start_writer_with_burst(&cluster);
            consumer.read_events(50 * SECOND).await;
            let lag = consumer.read_events(5 * SECOND).await;
            assert!(lag < SECOND, "{delivery:?}: {lag:?} after the burst");

            cluster.lock().faults.frozen.insert(NodeId(1));
            cluster.lock().model.replace_leader(NodeId(1));
            let lag = consumer.read_events(10 * SECOND).await;
            assert!(lag < 3 * SECOND, "{delivery:?}: {lag:?} after the freeze");
        });
    }
}

#[test]
fn feed_leaves_stores_whose_own_links_are_slow() {
    for slow_stores in [&[1][..], &[1, 4], &[1, 2, 4, 5]] {
        run_test(0, REGION_COUNT, async move |cluster| {
            cluster.lock().faults.behind_slow_link.extend(slow_stores.iter().copied().map(NodeId));
            let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
            start_writer_with_burst(&cluster);
            start_writer_with_burst(&cluster);
            let lag = consumer.read_events(20 * SECOND).await;
            assert!(lag < 2 * SECOND, "{slow_stores:?}: {lag:?}");
        });
    }
}

/// Runs a burst on the consumer's slow link. After `delay` more, only the preferred store's link is
/// slow, and the writes need 120% of it.
fn check_lag_at_slow_store_after_slow_link(delay: Duration) {
    run_test(0, 1, async move |cluster| {
        cluster.lock().faults.behind_slow_link = (1..=6).map(NodeId).collect();
        let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
        start_writer_with_burst(&cluster);
        consumer.read_events(5 * SECOND).await;
        cluster.lock().faults.behind_slow_link.clear();
        consumer.read_events(delay).await;
        let lag = consumer.read_events(SECOND).await;
        assert!(lag < SECOND, "the lag is {lag:?} on fast links");

        cluster.lock().faults.behind_slow_link.insert(NodeId(1));
        let writer_cluster = cluster.clone();
        cluster.spawn(async move {
            loop {
                writer_cluster.sleep(Duration::from_millis(100)).await;
                commit_random_txn(&mut writer_cluster.lock().model, &"v".repeat(2500).into());
            }
        });
        let lag = consumer.read_events(40 * SECOND).await;
        assert!(lag < 2 * SECOND, "the feed stays at the slow store: the lag is {lag:?}");
    });
}

/// An open bug. For a minute, any store's slow frame counts as the consumer's slow link.
#[test]
#[should_panic(expected = "the feed stays at the slow store")]
fn feed_leaves_a_slow_store_soon_after_its_own_link_was_slow() {
    check_lag_at_slow_store_after_slow_link(5 * SECOND);
}

#[test]
fn feed_leaves_a_slow_store_over_a_minute_after_its_own_link_was_slow() {
    check_lag_at_slow_store_after_slow_link(70 * SECOND);
}

#[test]
fn feed_continues_through_a_proxy_when_every_replica_is_cut_from_the_consumer() {
    run_test(0, 1, async |cluster| {
        start_writer(&cluster);
        let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
        consumer.read_events(SECOND).await;
        cluster.lock().faults.cut_from_client.extend([1, 2, 3].map(NodeId));
        let lag = consumer.read_events(10 * SECOND).await;
        assert!(lag < 3 * SECOND, "{lag:?}");
    });
}

#[test]
fn only_reachable_store_is_the_first_proxy() {
    for seed in 0..20 {
        run_test(seed, REGION_COUNT, async |cluster| {
            let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
            consumer.read_events(SECOND).await;
            cluster.lock().faults.cut_from_client.extend([1, 2, 3, 5, 6].map(NodeId));
            let lag = consumer.read_events(5 * SECOND).await;
            assert!(lag < Duration::from_millis(1400), "{lag:?}");
        });
    }
}

#[test]
fn consumer_cut_from_the_placement_service_loads_its_routes_through_a_store() {
    run_test(0, REGION_COUNT, async |cluster| {
        cluster.lock().faults.cut_from_client.extend([7, 8, 9].map(NodeId));
        let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
        let lag = consumer.read_events(SECOND).await;
        assert!(lag < SECOND / 2, "{lag:?}");
    });
}

#[test]
fn routes_are_loaded_through_the_only_reachable_store() {
    for seed in 0..20 {
        run_test(seed, 1, async move |cluster| {
            let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
            consumer.read_events(SECOND).await;
            cluster.lock().faults.cut_from_client.extend([1, 2, 3, 5, 6, 7, 8, 9].map(NodeId));
            cluster.lock().faults.killed.extend([1, 2, 3].map(NodeId));
            cluster.lock().model.evacuate_first_stores();
            let lag = consumer.read_events(5 * SECOND).await;
            assert!(lag < 3 * SECOND, "seed {seed}: {lag:?}");
        });
    }
}

#[test]
fn stalled_region_holds_back_no_other_in_per_region_delivery() {
    run_test(0, REGION_COUNT, async |cluster| {
        start_writer(&cluster);
        cluster.lock().faults.frozen.insert(NodeId(2));
        let options = FeedOptions { delivery: Delivery::PerRegion, ..Default::default() };
        let mut consumer = Consumer::subscribe(&cluster, options).await;
        consumer.read_events(10 * SECOND).await;
        let now_ms = cluster.lock().model.get_unix_ms();
        let regions = consumer.table.iter();
        let stalled = regions.filter(|(.., ts)| now_ms - ts.physical_ms() > 300).map(|r| r.0.0);
        assert_eq!(Vec::from_iter(stalled), [2, 8, 14, 20]);
        assert_eq!(consumer.feed.get_resolved_ts(), consumer.feed.get_start_ts());
    });
}

#[test]
fn per_region_feed_resumes_exactly_from_every_checkpoint_under_random_faults() {
    for seed in 0..20 {
        run_test(seed, REGION_COUNT, async move |cluster| {
            start_writer(&cluster);
            cluster.spawn(inject_faults(cluster.clone(), 30 * SECOND));
            let mut options = FeedOptions { delivery: Delivery::PerRegion, ..Default::default() };
            let (mut consumer, mut span_count) =
                (Consumer::subscribe(&cluster, options.clone()).await, 0);
            let deadline = cluster.now() + 32 * SECOND;
            while cluster.now() < deadline {
                consumer.read_events(Duration::from_micros(1)).await;
                let Some((checkpoint, delivered)) =
                    consumer.last_checkpoint.take().filter(|it| !it.0.delivered_spans.is_empty())
                else {
                    continue;
                };
                span_count += checkpoint.delivered_spans.len();
                options.start = FeedStart::Checkpoint(checkpoint.to_string().parse().unwrap());
                consumer =
                    Consumer { delivered, ..Consumer::subscribe(&cluster, options.clone()).await };
            }
            assert!(span_count > 0, "seed {seed}: no checkpoint followed a stall");
        });
    }
}

#[test]
fn per_region_feed_reaches_until_ts_although_a_region_stalls_above_it() {
    run_test(0, REGION_COUNT, async |cluster| {
        start_writer(&cluster);
        cluster.lock().faults.frozen = [NodeId(2)].into();
        let until_ts = cluster.lock().model.issue_timestamp().saturating_add(SECOND);
        let fault_cluster = cluster.clone();
        cluster.spawn(async move {
            for stores in [&[2, 3][..], &[3]] {
                fault_cluster.sleep(2 * SECOND).await;
                fault_cluster.lock().faults.frozen = stores.iter().copied().map(NodeId).collect();
            }
        });
        let options = FeedOptions {
            delivery: Delivery::PerRegion,
            until_ts: Some(until_ts),
            ..Default::default()
        };
        let mut feed =
            FeedClient::new(&cluster.create_router("a")).subscribe(options, TIMEOUT).await.unwrap();
        let deadline = cluster.now() + 6 * SECOND;
        while feed.get_resolved_ts() < until_ts {
            feed.read_events().await.unwrap();
            assert!(cluster.now() < deadline);
        }
    });
}

#[test]
fn feed_that_catches_up_has_checkpoints_between_its_changes() {
    for delivery in DELIVERIES {
        run_test(0, REGION_COUNT, async move |cluster| {
            let start = FeedStart::After(cluster.lock().model.issue_timestamp());
            for _ in 0..100 {
                cluster.sleep(SECOND).await;
                commit_random_txn(&mut cluster.lock().model, &"v".into());
            }
            let [first_ts, last_ts] = [0, 99].map(|it| cluster.lock().model.writes[it].commit_ts);
            let options = FeedOptions { start, delivery, ..Default::default() };
            let mut consumer = Consumer::subscribe(&cluster, options).await;
            while consumer.feed.get_resolved_ts() < first_ts {
                consumer.read_events(Duration::from_micros(1)).await;
            }
            assert!(consumer.feed.get_resolved_ts() < last_ts, "{delivery:?}");
        });
    }
}

#[test]
fn ceiling_bounds_what_is_buffered_behind_a_stalled_region() {
    run_test(0, REGION_COUNT, async |cluster| {
        let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
        consumer.read_events(2 * SECOND).await;
        let writer_cluster = cluster.clone();
        cluster.spawn(async move {
            writer_cluster.lock().faults.frozen.insert(NodeId(6));
            // 300 MiB a second. The values share one allocation.
            let (value, start_ms) = (vec![0; 1 << 20].into(), writer_cluster.lock().model.get_unix_ms());
            for _ in 0..1000 {
                writer_cluster.sleep(Duration::from_millis(10)).await;
                commit_random_txn(&mut writer_cluster.lock().model, &value);
            }
            let sent_ms = writer_cluster.lock().model.feed.highest_sent_ts.physical_ms() - start_ms;
            assert!((300..700).contains(&sent_ms), "{sent_ms} ms of writes have been sent");
            let is_hedge = |store, call: &Request| {
                matches!(call, Request::PollFeed(poll) if poll.added.iter().any(|a| a.region.0 == 3))
                    && store != NodeId(4)
            };
            assert_eq!(writer_cluster.take_call_count(is_hedge), 0);
            writer_cluster.lock().faults.frozen.clear();
        });
        consumer.read_events(15 * SECOND).await;
        assert!(consumer.read_events(SECOND).await < SECOND / 2);
    });
}

#[test]
fn ordered_feed_catches_up_on_half_an_hour_within_a_second() {
    run_test(0, REGION_COUNT, async |cluster| {
        let start = FeedStart::After(cluster.lock().model.issue_timestamp());
        for _ in 0..1800 {
            cluster.sleep(SECOND).await;
            commit_random_txn(&mut cluster.lock().model, &"v".into());
        }
        let mut consumer =
            Consumer::subscribe(&cluster, FeedOptions { start, ..Default::default() }).await;
        consumer.read_events(SECOND).await;
        assert_eq!(consumer.last_commit_ts, cluster.lock().model.writes[1799].commit_ts);
    });
}

/// Every region has a commit above the ceiling, so no batch and no group shows how far behind the feed is.
#[test]
fn running_feed_of_busy_regions_catches_up_on_ten_minutes_within_a_second() {
    for delivery in DELIVERIES {
        run_test(0, REGION_COUNT, async move |cluster| {
            let options = FeedOptions { delivery, ..Default::default() };
            let mut consumer = Consumer::subscribe(&cluster, options).await;
            consumer.read_events(2 * SECOND).await;
            cluster.sleep(600 * SECOND).await;
            let mutations = (0..KEY_COUNT).map(|index| make_put(index, "v")).collect();
            let commit_ts = cluster.lock().model.issue_timestamp();
            cluster.lock().model.apply_txn(Txn { mutations, ..Txn::default() }, commit_ts);
            cluster.sleep(SECOND).await;
            consumer.read_events(SECOND).await;
            assert!(consumer.feed.get_resolved_ts() >= commit_ts, "{delivery:?}");
        });
    }
}

#[test]
fn regions_that_do_not_fit_in_a_frame_are_added_again_without_a_gap() {
    for delivery in DELIVERIES {
        run_test(0, REGION_COUNT, async move |cluster| {
            let start = FeedStart::After(cluster.lock().model.issue_timestamp());
            let value = Value::from(vec![0; 1 << 20]);
            (0..100).for_each(|_| commit_random_txn(&mut cluster.lock().model, &value));
            let options = FeedOptions { start, delivery, ..Default::default() };
            let mut consumer = Consumer::subscribe(&cluster, options).await;
            consumer.read_events(2 * SECOND).await;
            assert!(consumer.feed.get_resolved_ts() > cluster.lock().model.writes[99].commit_ts);
            let calls = std::mem::take(&mut cluster.lock().client_calls);
            let added_counts = calls.iter().map(|(_, request)| match request {
                Request::PollFeed(poll) => poll.added.len(),
                _ => 0,
            });
            assert!(added_counts.sum::<usize>() > REGION_COUNT, "no frame was limited");
        });
    }
}

#[test]
fn invalid_start_or_range_is_refused_and_a_collected_start_ends_the_feed() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let timestamp = cluster.lock().model.issue_timestamp();
        let foreign = Checkpoint::new(ClusterId(2), timestamp);
        let with_start = |start| FeedOptions { start, ..Default::default() };
        for options in [
            with_start(FeedStart::After(timestamp.saturating_add(SECOND))),
            with_start(FeedStart::Checkpoint(foreign)),
            FeedOptions { ranges: vec![KeyRange::new("b", "a")], ..Default::default() },
        ] {
            let error = FeedClient::new(&router).subscribe(options, TIMEOUT).await.err();
            assert!(matches!(error, Some(Error::InvalidArgument(_))), "{error:?}");
        }
        cluster.lock().model.feed.collection_ts = timestamp;
        let options = with_start(FeedStart::After(timestamp.previous()));
        let mut feed = FeedClient::new(&router).subscribe(options, TIMEOUT).await.unwrap();
        for _ in 0..2 {
            assert!(matches!(feed.read_events().await, Err(Error::TooOld(_))));
        }
    });
}

#[test]
fn feed_follows_regions_away_from_stores_that_are_gone() {
    run_test(0, REGION_COUNT, async |cluster| {
        start_writer(&cluster);
        let mut consumer = Consumer::subscribe(&cluster, FeedOptions::default()).await;
        consumer.read_events(SECOND).await;
        cluster.lock().faults.killed.extend([1, 2, 3].map(NodeId));
        cluster.lock().model.evacuate_first_stores();
        let lag = consumer.read_events(5 * SECOND).await;
        assert!(lag < 3 * SECOND, "{lag:?}");
    });
}

#[test]
fn feed_with_10_000_ranges_starts_within_a_second_at_20_ms_per_call() {
    run_test(0, 20_000, async |cluster| {
        cluster.lock().faults.extra_latency = Duration::from_millis(20);
        cluster.lock().model.max_response_rows = usize::MAX;
        let ranges = (0..10_000).map(|it| KeyRange::new(make_key(20 * it), make_key(20 * it + 1)));
        let options = FeedOptions { ranges: ranges.collect(), ..Default::default() };
        let mut feed =
            FeedClient::new(&cluster.create_router("a")).subscribe(options, TIMEOUT).await.unwrap();
        let (events, duration) = cluster.measure(feed.read_events()).await;
        assert!(matches!(events.unwrap()[..], [FeedEvent::Resolved(_), ..]));
        println!("first resolved timestamp after {duration:?}");
        assert!(duration < SECOND);
    });
}

#[test]
fn feed_fails_only_if_every_store_of_a_region_is_full() {
    for (full_stores, is_refused) in [(&[1, 2][..], false), (&[1, 2, 3], true)] {
        run_test(0, 1, async move |cluster| {
            cluster.lock().model.feed.full_stores =
                full_stores.iter().copied().map(NodeId).collect();
            let mut feed = FeedClient::new(&cluster.create_router("a"))
                .subscribe(FeedOptions::default(), TIMEOUT)
                .await
                .unwrap();
            let timeout = pin!(cluster.sleep(3 * SECOND));
            let Either::Left((result, _)) = select(Box::pin(feed.read_events()), timeout).await
            else {
                panic!("the feed has neither an event nor an error");
            };
            assert_eq!(
                result.err().map(|it| it.get_code()),
                is_refused.then_some(ErrorCode::Overloaded)
            );
        });
    }
}

#[test]
fn paused_feed_blocks_no_route_load_of_its_router() {
    run_test(0, REGION_COUNT, async |cluster| {
        let router = cluster.create_router("a");
        let options = FeedOptions { has_initial_scan: true, ..Default::default() };
        let mut feed = FeedClient::new(&router).subscribe(options, TIMEOUT).await.unwrap();
        // The first page now waits for its route, with the lock of the empty cache.
        assert!(feed.read_events().now_or_never().is_none());
        let get = router.get(make_key(0), Default::default(), SECOND);
        feed.finish_calls_during(get).await.unwrap();
        assert!(matches!(feed.read_events().await.unwrap()[0], FeedEvent::ScanPage { .. }));
    });
}

/// Returns the keys of the pages until the scan's end, or `page_limit` pages, and their last checkpoint.
pub async fn read_scan_pages(
    feed: &mut Feed<MockNode>,
    page_limit: usize,
) -> (Vec<Key>, Checkpoint) {
    let (mut keys, mut page_count) = (Vec::new(), 0);
    loop {
        for event in feed.read_events().await.unwrap() {
            let FeedEvent::ScanPage { rows, checkpoint } = event else { panic!("{event:?}") };
            keys.extend(rows.into_iter().map(|row| row.key));
            page_count += 1;
            if checkpoint.scan_key.is_none() || page_count == page_limit {
                return (keys, *checkpoint);
            }
        }
    }
}

#[test]
fn initial_scan_reads_small_ranges_in_parallel_and_resumes_between_them() {
    // The large values fill several pages.
    for (value_bytes, page_limit) in [(1, usize::MAX), (100_000, 1)] {
        run_test(0, REGION_COUNT, async move |cluster| {
            let router = cluster.create_router("a");
            for index in 0..KEY_COUNT {
                let request = make_commit(&[index], &"x".repeat(value_bytes));
                router.commit(request, TIMEOUT).await.unwrap();
            }
            cluster.lock().faults.extra_latency = Duration::from_millis(50);
            // Some share a region, and some span two.
            let ranges = (0..KEY_COUNT).step_by(3);
            let ranges = ranges.map(|index| KeyRange::new(make_key(index), make_key(index + 2)));
            let mut options = FeedOptions {
                ranges: ranges.collect(),
                has_initial_scan: true,
                ..Default::default()
            };
            let mut keys = Vec::new();
            loop {
                let mut feed =
                    FeedClient::new(&router).subscribe(options.clone(), TIMEOUT).await.unwrap();
                let ((new_keys, checkpoint), duration) =
                    cluster.measure(read_scan_pages(&mut feed, page_limit)).await;
                assert!(duration < SECOND, "the scan took {duration:?}");
                keys.extend(new_keys);
                if checkpoint.scan_key.is_none() {
                    break;
                }
                options.start = FeedStart::Checkpoint(checkpoint);
            }
            assert_eq!(keys, Vec::from_iter((0..KEY_COUNT).filter(|it| it % 3 < 2).map(make_key)));
        });
    }
}

#[test]
fn new_feed_does_not_wait_for_a_store_that_its_router_suspects() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("b");
        cluster.lock().faults.frozen.insert(NodeId(2));
        router.get(make_key(0), Default::default(), TIMEOUT).await.unwrap();
        let mut feed =
            FeedClient::new(&router).subscribe(FeedOptions::default(), TIMEOUT).await.unwrap();
        let (events, duration) = cluster.measure(feed.read_events()).await;
        assert!(matches!(events.unwrap()[..], [FeedEvent::Resolved(_), ..]));
        assert!(duration < SECOND / 4, "the first event took {duration:?}");
    });
}

#[test]
fn feed_that_starts_in_the_past_holds_its_start_before_its_first_event() {
    run_test(0, REGION_COUNT, async move |cluster| {
        let router = cluster.create_router("a");
        let start_ts = router.get_timestamp(TIMEOUT).await.unwrap();
        for (delay, expected_count) in [(Duration::ZERO, 0), (5 * SECOND, 1)] {
            cluster.sleep(delay).await;
            let options = FeedOptions { start: FeedStart::After(start_ts), ..Default::default() };
            FeedClient::new(&router).subscribe(options, TIMEOUT).await.unwrap();
            let hold_count = cluster.take_call_count(|_, request| {
                matches!(request, Request::Placement(it) if matches!(**it, PlacementRequest::RaiseBound(ts) if ts == start_ts))
            });
            assert_eq!(hold_count, expected_count);
        }
    });
}
