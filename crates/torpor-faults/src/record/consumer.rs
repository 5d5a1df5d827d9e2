//! Feed consumers. Most are killed at random, and resume from their last checkpoint.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use torpor_api::v1::{self, Delivery, feed_event, feed_request};
use torpor_client::{self as api, FeedOptions, FeedStart};

use super::keys::{decode_span, decode_text, encode_span};
use super::named_consumer::NAMED_CONSUMER;
use super::{Recording, connect_client};
use crate::frontier::KeyFrontier;
use crate::history::{Event, FeedEvent, Timestamp};

/// The names of the consumers that are never killed begin with this. They measure the lag.
pub const MONITOR_PREFIX: &str = "monitor-";
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct ConsumerOptions {
    pub name: String,
    pub is_grpc: bool,
    pub delivery: Delivery,
    pub zone: Option<String>,
}

/// What a consumer has received so far.
pub struct ConsumerProgress {
    pub name: String,
    pub resolved_ts: Timestamp,
    /// Indexed like the keys. It advances only in per-region delivery.
    pub key_resolved_ts: Vec<Timestamp>,
    pub last_error: Option<String>,
}

pub struct Consumer {
    pub(super) recording: Arc<Recording>,
    options: ConsumerOptions,
    pub(super) checkpoint: Option<String>,
    pub progress: Arc<Mutex<ConsumerProgress>>,
}

impl Consumer {
    pub fn new(recording: Arc<Recording>, options: ConsumerOptions) -> Self {
        let progress = ConsumerProgress {
            name: options.name.clone(),
            resolved_ts: recording.start_ts,
            key_resolved_ts: vec![recording.start_ts; recording.key_space.keys.len()],
            last_error: None,
        };
        Self { recording, options, checkpoint: None, progress: Arc::new(Mutex::new(progress)) }
    }

    pub async fn run(mut self) {
        loop {
            let lifetime = match self.options.name.starts_with(MONITOR_PREFIX) {
                true => Duration::MAX,
                false if self.recording.is_load_stopped.load(Relaxed) => Duration::from_secs(20),
                false => Duration::from_millis(rand::random_range(50..6000)),
            };
            // The timeout drops the subscription and its connections, as the end of a process does.
            if let Ok(Err(error)) = tokio::time::timeout(lifetime, self.consume_feed()).await {
                self.progress.lock().last_error = Some(format!("{error:#}"));
            }
            tokio::time::sleep(RESUBSCRIBE_DELAY.mul_f64(rand::random_range(0.1..4.0))).await;
        }
    }

    async fn consume_feed(&mut self) -> Result<()> {
        if self.options.name == NAMED_CONSUMER {
            return self.consume_named_feed().await;
        }
        let recording = self.recording.clone();
        let mut frontier = KeyFrontier::new(&recording.key_space.keys);
        let from_ts = self.progress.lock().resolved_ts;
        let is_ordered = self.options.delivery == Delivery::Ordered;
        self.record_event(&mut frontier, FeedEvent::Subscribe { from_ts, is_ordered });
        match self.options.is_grpc {
            true => self.consume_grpc_feed(&mut frontier).await,
            false => self.consume_rust_feed(&mut frontier).await,
        }
    }

    async fn consume_rust_feed(&mut self, frontier: &mut KeyFrontier<'_>) -> Result<()> {
        let client = connect_client(&self.recording.endpoints, self.options.zone.clone()).await?;
        let start = match &self.checkpoint {
            Some(checkpoint) => FeedStart::Checkpoint(checkpoint.parse()?),
            None => FeedStart::After(self.recording.start_ts),
        };
        let delivery = match self.options.delivery {
            Delivery::Ordered => api::Delivery::Ordered,
            _ => api::Delivery::PerRegion,
        };
        let ranges = vec![encode_span(&self.recording.key_space.build_whole_span())];
        let mut feed = client
            .subscribe(FeedOptions { ranges, start, delivery, ..FeedOptions::default() })
            .await?;
        loop {
            for event in feed.read_events().await? {
                let event = match event {
                    api::FeedEvent::Txn(write) => {
                        let changes = write.mutations.iter().map(|m| (m.key(), m.value()));
                        self.convert_txn(&write.header.id.0, write.commit_ts, changes)
                    }
                    api::FeedEvent::Resolved(ts) => {
                        self.checkpoint = Some(feed.get_checkpoint(ts).to_string());
                        FeedEvent::Resolved(ts)
                    }
                    api::FeedEvent::Gap { .. } | api::FeedEvent::RescanPage(_) => {
                        bail!("no region was recovered")
                    }
                    api::FeedEvent::TxnPart(_) => bail!("the feed has no max_txn_bytes"),
                    api::FeedEvent::ScanPage { .. } => bail!("the feed has no initial scan"),
                    api::FeedEvent::Region { range, group, .. } => {
                        FeedEvent::SpanGroup { span: decode_span(&range), group }
                    }
                    api::FeedEvent::GroupResolved { group, ts } => {
                        FeedEvent::GroupResolved { group, ts }
                    }
                };
                self.record_event(frontier, event);
            }
        }
    }

    async fn consume_grpc_feed(&mut self, frontier: &mut KeyFrontier<'_>) -> Result<()> {
        let from = match self.checkpoint.clone() {
            Some(checkpoint) => feed_request::From::FromCheckpoint(checkpoint),
            None => feed_request::From::FromTs(self.recording.start_ts.0),
        };
        let request = v1::FeedRequest {
            ranges: vec![encode_span(&self.recording.key_space.build_whole_span()).into()],
            from: Some(from),
            delivery: self.options.delivery.into(),
            ..v1::FeedRequest::default()
        };
        let stubs = &self.recording.stubs;
        let mut stub = stubs[rand::random_range(0..stubs.len())].clone();
        let mut stream = stub.feed(request).await?.into_inner();
        let convert_range =
            |range: Option<v1::KeyRange>| decode_span(&range.unwrap_or_default().into());
        loop {
            for event in stream.message().await?.context("the stream has ended")?.events {
                let event = match event.event.context("a feed event has no kind")? {
                    feed_event::Event::Txn(txn) => {
                        let changes = txn.changes.iter().map(|c| (&c.key, c.value.as_ref()));
                        self.convert_txn(&txn.id, Timestamp(txn.commit_ts), changes)
                    }
                    feed_event::Event::Resolved(resolved) => {
                        self.checkpoint = Some(resolved.checkpoint);
                        FeedEvent::Resolved(Timestamp(resolved.ts))
                    }
                    feed_event::Event::RegionResolved(v1::RegionResolved { range, ts, .. }) => {
                        FeedEvent::SpanResolved { span: convert_range(range), ts: Timestamp(ts) }
                    }
                    feed_event::Event::Row(_) | feed_event::Event::ScanProgress(_) => {
                        bail!("the feed has no initial scan")
                    }
                    feed_event::Event::Region(v1::RegionMembership { range, group, .. }) => {
                        FeedEvent::SpanGroup { span: convert_range(range), group }
                    }
                    feed_event::Event::Gap(_) => bail!("no region was recovered"),
                    feed_event::Event::GroupResolved(v1::GroupResolved { group, ts }) => {
                        FeedEvent::GroupResolved { group, ts: Timestamp(ts) }
                    }
                };
                self.record_event(frontier, event);
            }
        }
    }

    pub(super) fn convert_txn<'a>(
        &self,
        id: &[u8],
        commit_ts: Timestamp,
        changes: impl Iterator<Item = (&'a Bytes, Option<&'a Bytes>)>,
    ) -> FeedEvent {
        let key_space = &self.recording.key_space;
        let changes = changes
            .map(|(key, value)| (decode_text(key), value.map(|value| decode_text(value))))
            .filter(|(key, _)| key_space.is_own_key(key));
        FeedEvent::Txn { txn: key_space.decode_txn_id(id), commit_ts, changes: changes.collect() }
    }

    fn record_event(&self, frontier: &mut KeyFrontier<'_>, event: FeedEvent) {
        if event.is_foreign_txn() {
            return;
        }
        let mut progress = self.progress.lock();
        for (index, ts) in frontier.apply_event(&event) {
            progress.key_resolved_ts[index] = ts;
        }
        if let FeedEvent::Resolved(ts) = event {
            progress.resolved_ts = ts;
        }
        self.recording.history.append(Event::Feed { consumer: self.options.name.clone(), event });
    }
}
