//! A recorded feed consumer.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::try_join;
use rustc_hash::FxHashMap;
use torpor_feed::{
    CreateFeedOptions, Delivery, Feed, FeedClient, FeedEvent, FeedOptions, FeedStart, NamedShard,
};
use torpor_proto::named_feed::FeedDefinition;
use torpor_proto::{Error, Key, KeyRange, Timestamp};
use torpor_routing::Network;

use super::Session;
use crate::history::{FeedRecord, Recorder, SubscriptionRecord};

/// Of up to this many waiting checkpoints, a consumer acknowledges only the newest.
const MAX_SKIPPED_CHECKPOINTS: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct ConsumerOptions {
    /// Sorted and disjoint. None means all keys.
    pub ranges: Vec<KeyRange>,
    pub is_ordered: bool,
    /// The time that the consumer spends on each batch of events.
    pub processing_duration: Duration,
    /// Where the consumer starts, and keeps its checkpoint.
    pub progress: FeedProgress,
    /// Consumes a named feed, which the first consumer creates. It needs ordered delivery. Each
    /// consumer starts at the stored checkpoint, and `progress` is the last confirmed one.
    pub feed_name: Option<&'static str>,
}

/// The minimum resolved timestamp that a consumer has received. It outlives the consumer, and a
/// consumer that starts without one starts at a fresh timestamp.
#[derive(Clone, Debug, Default)]
pub struct FeedProgress(Rc<Cell<Option<Timestamp>>>);

impl FeedProgress {
    pub fn starting_after(start_ts: Timestamp) -> Self {
        Self(Rc::new(Cell::new(Some(start_ts))))
    }

    /// Makes the next consumer start at a fresh timestamp.
    pub fn reset(&self) {
        self.0.set(None);
    }

    pub fn get_resolved_ts(&self) -> Option<Timestamp> {
        self.0.get()
    }
}

impl<N: Network> Session<N> {
    /// Consumes the feed until its resolved timestamp reaches `end_ts`, or the task is dropped.
    pub async fn consume_feed(
        &self,
        options: ConsumerOptions,
        end_ts: Timestamp,
    ) -> Result<(), Error> {
        let mut feed = self.open_feed(&options).await?;
        let ConsumerOptions { mut ranges, is_ordered, processing_duration, progress, feed_name } =
            options;
        let (start_ts, previous_ts) = (feed.get_start_ts(), progress.get_resolved_ts());
        assert!(
            Some(start_ts) >= previous_ts,
            "the feed starts at {start_ts:?}, below {previous_ts:?}"
        );
        progress.0.set(Some(start_ts));
        if ranges.is_empty() {
            ranges.push(KeyRange::default());
        }
        let mut subscription = Subscription::new(
            &self.recorder,
            SubscriptionRecord {
                node: self.node,
                ranges,
                is_ordered,
                is_named: feed_name.is_some(),
                is_eager: processing_duration.is_zero(),
                started: self.recorder.now.get(),
                ended: None,
                start_ts,
                events: Vec::new(),
                error: None,
            },
        );
        // Acknowledgements need the placement service, so reading does not wait for them.
        let (checkpoint_sender, checkpoints) = mpsc::unbounded();
        let read_feed = async {
            let checkpoint_sender = checkpoint_sender;
            while feed.get_resolved_ts() < end_ts {
                let events = feed
                    .read_events()
                    .await
                    .inspect_err(|error| subscription.record_error(error))?;
                subscription.check_checkpoints(&feed, &events);
                events.into_iter().for_each(|event| subscription.record_event(event));
                let checkpoint = feed.get_checkpoint(feed.get_resolved_ts());
                match feed_name {
                    Some(name) => _ = checkpoint_sender.unbounded_send((name, checkpoint)),
                    None => progress.0.set(Some(checkpoint.timestamp)),
                }
                if !processing_duration.is_zero() {
                    self.sleep(processing_duration).await;
                }
            }
            Ok(())
        };
        let acknowledge_checkpoints = async {
            let mut batches = checkpoints.ready_chunks(MAX_SKIPPED_CHECKPOINTS);
            while let Some((name, checkpoint)) = batches.next().await.and_then(|mut it| it.pop()) {
                FeedClient::new(&self.router)
                    .acknowledge_feed(name, &checkpoint, self.timeout)
                    .await?;
                progress.0.set(Some(checkpoint.timestamp));
            }
            Ok(())
        };
        try_join(read_feed, acknowledge_checkpoints).await.map(drop)
    }

    async fn open_feed(&self, options: &ConsumerOptions) -> Result<Feed<N>, Error> {
        let (ranges, resolved_ts) = (options.ranges.clone(), options.progress.get_resolved_ts());
        let Some(name) = options.feed_name else {
            let feed_options = FeedOptions {
                ranges,
                start: resolved_ts.map_or(FeedStart::Now, FeedStart::After),
                delivery: if options.is_ordered { Delivery::Ordered } else { Delivery::PerRegion },
                ..FeedOptions::default()
            };
            return FeedClient::new(&self.router).subscribe(feed_options, self.timeout).await;
        };
        if resolved_ts.is_none() {
            let definition = FeedDefinition { ranges, ..FeedDefinition::default() };
            let creation = CreateFeedOptions { definition, start_ts: None, allows_existing: true };
            FeedClient::new(&self.router).create_feed(name, creation, None, self.timeout).await?;
        }
        let named = Some(NamedShard { name: name.into(), shard_index: None });
        let feed_options = FeedOptions { named, ..FeedOptions::default() };
        let result = FeedClient::new(&self.router).subscribe(feed_options, self.timeout).await;
        result.inspect_err(|error| assert!(error.is_retryable(), "feed {name} is lost: {error}"))
    }
}

/// Writes one subscription's record, and expands group values into the values of their regions.
struct Subscription<'a> {
    recorder: &'a Recorder,
    record_index: usize,
    group_values: FxHashMap<u64, Timestamp>,
    /// Each group holds from its key to the next one.
    range_groups: BTreeMap<Key, Option<u64>>,
    /// The delivered changes above the latest minimum.
    unresolved_changes: Vec<(Key, Timestamp)>,
}

impl<'a> Subscription<'a> {
    fn new(recorder: &'a Recorder, record: SubscriptionRecord) -> Self {
        let mut history = recorder.history.borrow_mut();
        history.subscriptions.push(record);
        Self {
            recorder,
            record_index: history.subscriptions.len() - 1,
            group_values: FxHashMap::default(),
            range_groups: BTreeMap::from([(Key::new(), None)]),
            unresolved_changes: Vec::new(),
        }
    }

    fn check_checkpoints<N: Network>(&mut self, feed: &Feed<N>, events: &[FeedEvent]) {
        for event in events {
            if let FeedEvent::Txn(write) = event {
                let changes = write.mutations.iter().map(|it| (it.key().clone(), write.commit_ts));
                self.unresolved_changes.extend(changes);
            } else if let FeedEvent::Resolved(resolved_ts) = *event {
                self.unresolved_changes.retain(|(_, commit_ts)| *commit_ts > resolved_ts);
                let checkpoint = feed.get_checkpoint(resolved_ts);
                let repeated = self
                    .unresolved_changes
                    .iter()
                    .find(|it| !checkpoint.contains_change(&it.0, it.1));
                assert_eq!(repeated, None, "resuming from {checkpoint:?} repeats a change");
            }
        }
    }

    fn record_event(&mut self, event: FeedEvent) {
        let moment = self.recorder.take_moment();
        let recorder = self.recorder;
        let history = &mut *recorder.history.borrow_mut();
        let record = match event {
            FeedEvent::Txn(write) => FeedRecord::Write(write),
            FeedEvent::Resolved(resolved_ts) => FeedRecord::Resolved(resolved_ts),
            FeedEvent::Gap { .. } | FeedEvent::RescanPage(_) => panic!("no region was recovered"),
            FeedEvent::TxnPart(_) => panic!("the feed has no max_txn_bytes"),
            FeedEvent::ScanPage { .. } => panic!("the feed has no initial scan"),
            FeedEvent::Region { range, group, .. } => {
                self.assign_group(&range, group);
                let value =
                    self.group_values.get(&group).expect("a group is announced before its regions");
                FeedRecord::RangeResolved(range, *value)
            }
            FeedEvent::GroupResolved { group, ts } => {
                self.group_values.insert(group, ts);
                let ends = self.range_groups.keys().skip(1).cloned().chain([Key::new()]);
                let members =
                    self.range_groups.iter().zip(ends).filter(|((_, id), _)| **id == Some(group));
                let records = members.map(|((start, _), end)| {
                    (moment, FeedRecord::RangeResolved(KeyRange::new(start.clone(), end), ts))
                });
                return history.subscriptions[self.record_index].events.extend(records);
            }
        };
        history.subscriptions[self.record_index].events.push((moment, record));
    }

    fn assign_group(&mut self, range: &KeyRange, group: u64) {
        if !range.end.is_empty() {
            let (_, next_group) = self
                .range_groups
                .range(..=range.end.clone())
                .next_back()
                .expect("the map starts at the empty key");
            self.range_groups.insert(range.end.clone(), *next_group);
        }
        self.range_groups.retain(|start, _| !range.contains(start));
        self.range_groups.insert(range.start.clone(), Some(group));
    }

    fn record_error(&self, error: &Error) {
        self.recorder.history.borrow_mut().subscriptions[self.record_index].error =
            Some(error.clone());
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut history = self.recorder.history.borrow_mut();
        history.subscriptions[self.record_index].ended = Some(self.recorder.now.get());
    }
}
