//! The consumer of a named feed. It keeps no checkpoint of its own, reads every shard with old
//! values, and records their transactions merged in commit order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use torpor_client::{
    self as api, Checkpoint, Client, CommittedWrite, CreateFeedOptions, Error, FeedDefinition,
    FeedOptions, NamedShard,
};

use super::consumer::Consumer;
use super::keys::{decode_text, encode_span};
use super::{CALL_TIMEOUT, Recording, connect_client};
use crate::history::{Event, FeedEvent, Timestamp};

pub const NAMED_CONSUMER: &str = "named";
const SHARD_COUNT: u32 = 2;
/// Bounds the history that the feed of an interrupted recording holds.
const MAX_HOLD: Duration = Duration::from_secs(3600);
const ACKNOWLEDGEMENT_PROBABILITY: f64 = 0.2;

impl Recording {
    pub(super) fn get_feed_name(&self) -> String {
        format!("faults-{}", self.start_ts)
    }

    pub(super) async fn create_named_feed(&self) -> Result<()> {
        let definition = FeedDefinition {
            ranges: vec![encode_span(&self.key_space.build_whole_span())],
            shard_count: SHARD_COUNT,
            shard_by: Some(api::ShardBy::Transaction),
            max_hold: Some(MAX_HOLD),
            ..FeedDefinition::default()
        };
        let start_ts = Some(self.start_ts);
        let options = CreateFeedOptions { definition, start_ts, allows_existing: false };
        self.clients[0].create_feed(&self.get_feed_name(), options).await?;
        self.record_named_event(FeedEvent::Acknowledging(self.start_ts));
        self.record_named_event(FeedEvent::Acknowledged(self.start_ts));
        Ok(())
    }

    fn record_named_event(&self, event: FeedEvent) {
        self.history.append(Event::Feed { consumer: NAMED_CONSUMER.into(), event });
    }
}

impl Consumer {
    pub(super) async fn consume_named_feed(&mut self) -> Result<()> {
        let recording = self.recording.clone();
        let client = connect_client(&recording.endpoints, None).await?.with_timeout(CALL_TIMEOUT);
        let subscriptions = (0..SHARD_COUNT).map(|index| {
            let named =
                Some(NamedShard { name: recording.get_feed_name(), shard_index: Some(index) });
            client.subscribe(FeedOptions { named, has_old_values: true, ..FeedOptions::default() })
        });
        let feeds = try_join_all(subscriptions).await?;
        let starts = Vec::from_iter(feeds.iter().map(|it| it.get_checkpoint(it.get_start_ts())));
        let mut resolved = Vec::from_iter(starts.iter().map(|start| start.timestamp));
        resolved.iter().for_each(|ts| recording.record_named_event(FeedEvent::Attached(*ts)));
        // An acknowledgement can have reached only some of the shards.
        let mut merged_ts = *resolved.iter().max().context("the feed has no shard")?;
        recording.record_named_event(FeedEvent::Subscribe { from_ts: merged_ts, is_ordered: true });
        if let Some(previous) = self.checkpoint.replace(starts[0].to_string()) {
            self.check_fencing(&client, &previous.parse()?).await;
        }

        let (from_ts, mut pending_writes) = (merged_ts, BTreeMap::new());
        let shards =
            feeds.into_iter().enumerate().map(|(index, feed)| feed.map(move |it| (index, it)));
        let mut events = stream::select_all(shards);
        while let Some((index, event)) = events.next().await {
            match event? {
                // A duplicate is kept, for the checker to find.
                api::FeedEvent::Txn(write) if write.commit_ts > from_ts => {
                    pending_writes.entry(write.commit_ts).or_insert_with(Vec::new).push(write);
                }
                api::FeedEvent::Resolved(ts) => resolved[index] = ts,
                _ => {}
            }
            let Some(&ts) = resolved.iter().min().filter(|ts| **ts > merged_ts) else { continue };
            merged_ts = ts;
            let later_writes = pending_writes.split_off(&ts.next());
            let writes = std::mem::replace(&mut pending_writes, later_writes);
            writes.into_values().flatten().for_each(|write| self.record_write(write));
            recording.record_named_event(FeedEvent::Resolved(ts));
            if rand::random_bool(ACKNOWLEDGEMENT_PROBABILITY) {
                self.acknowledge_shards(&client, &starts, ts).await?;
            }
        }
        bail!("the feed has ended")
    }

    fn record_write(&self, write: Arc<CommittedWrite>) {
        let changes = write.mutations.iter().map(|mutation| (mutation.key(), mutation.value()));
        let event = self.convert_txn(&write.header.id.0, write.commit_ts, changes);
        let FeedEvent::Txn { changes, .. } = &event else { unreachable!("it converts a write") };
        let old_values = Vec::from_iter(changes.iter().map(|(key, _)| {
            (key.clone(), write.get_old_value(key.as_bytes()).map(|value| decode_text(value)))
        }));
        if !event.is_foreign_txn() {
            self.recording.record_named_event(event);
            self.recording.record_named_event(FeedEvent::OldValues(old_values));
        }
    }

    async fn acknowledge_shards(
        &self,
        client: &Client,
        starts: &[Checkpoint],
        ts: Timestamp,
    ) -> Result<()> {
        let name = self.recording.get_feed_name();
        self.recording.record_named_event(FeedEvent::Acknowledging(ts));
        for start in starts {
            client.acknowledge_feed(&name, &Checkpoint { timestamp: ts, ..start.clone() }).await?;
        }
        self.recording.record_named_event(FeedEvent::Acknowledged(ts));
        // The next subscription starts here at the earliest.
        self.progress.lock().resolved_ts = ts;
        Ok(())
    }

    /// Sends an acknowledgement of the previous consumer.
    async fn check_fencing(&self, client: &Client, previous: &Checkpoint) {
        let is_fenced =
            match client.acknowledge_feed(&self.recording.get_feed_name(), previous).await {
                Err(error) if error.is_retryable() => return,
                result => matches!(result, Err(Error::Fenced(_))),
            };
        self.recording.record_named_event(FeedEvent::StaleAcknowledgement { is_fenced });
    }
}
