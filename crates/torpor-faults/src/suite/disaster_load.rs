//! The writers and the feed consumer of the disaster scenario.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use rand::Rng;
use torpor_client::{
    Client, CreateFeedOptions, FeedEvent, FeedOptions, FeedStart, Gap, Key, Mutation, NamedShard,
    Row,
};

use crate::check::disaster::{DisasterEvent, ReportedGap, Versions};
use crate::history::{HistoryWriter, Span, Timestamp};

pub const SPLIT_PREFIX: &str = "faults/";
pub const REGION_COUNT: u64 = 16;
const FEED_NAME: &str = "disasters";
pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Load {
    pub client: Client,
    pub history: HistoryWriter<DisasterEvent>,
    pub is_stopped: AtomicBool,
    pub commit_count: AtomicU64,
    /// The consumer's checkpoint, which it keeps by itself.
    pub resolved_ts: AtomicU64,
    pub txn_count: AtomicU64,
}

impl Load {
    /// Writes new keys in one to three regions. The client resends a commit throughout an outage.
    pub async fn run_writer(self: Arc<Self>) {
        while !self.is_stopped.load(Relaxed) {
            let txn = self.txn_count.fetch_add(1, Relaxed);
            let keys = Vec::from_iter((0..=txn % 3).map(|index| {
                let region = rand::rng().random_range(0..REGION_COUNT);
                format!("{SPLIT_PREFIX}{region:010}/{txn}/{index}")
            }));
            let create_put =
                |key: &String| Mutation::Put { key: key.clone().into(), value: "v".into() };
            let mutations = keys.iter().map(create_put).collect();
            self.history.append(DisasterEvent::Begin { txn, keys });
            match self.client.write(mutations).await {
                Ok(commit_ts) => {
                    self.history.append(DisasterEvent::Acknowledged { txn, commit_ts });
                    self.commit_count.fetch_add(1, Relaxed);
                }
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    /// Acts as an operator would: accepts each gap at which the feed stops, and creates the feed again
    /// at the consumer's checkpoint if it is lost.
    pub async fn run_consumer(self: Arc<Self>) {
        let mut accepted_gaps = Vec::new();
        loop {
            if let Err(error) = self.consume_feed(&mut accepted_gaps).await {
                println!("disasters: the feed has ended: {error}");
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn consume_feed(&self, accepted_gaps: &mut Vec<Timestamp>) -> Result<()> {
        let start_ts = Timestamp(self.resolved_ts.load(Relaxed));
        let (start, start_ts) = (FeedStart::After(start_ts), Some(start_ts));
        let creation = CreateFeedOptions { start_ts, allows_existing: true, ..Default::default() };
        self.client.create_feed(FEED_NAME, creation).await?;
        let named = Some(NamedShard { name: FEED_NAME.into(), shard_index: None });
        let options = FeedOptions {
            start,
            named,
            accepted_gaps: accepted_gaps.clone(),
            ..Default::default()
        };
        let mut feed = self.client.subscribe(options).await?;
        self.history.append(DisasterEvent::Subscribed);
        while let Some(event) = feed.try_next().await? {
            match event {
                FeedEvent::Txn(write) => self.history.append(DisasterEvent::FeedTxn {
                    commit_ts: write.commit_ts,
                    keys: write.mutations.iter().map(|it| decode_key(it.key())).collect(),
                }),
                FeedEvent::Resolved(ts) => {
                    self.history.append(DisasterEvent::FeedResolved(ts));
                    self.resolved_ts.store(ts.0, Relaxed);
                }
                FeedEvent::Gap { gap, is_accepted: false } => accepted_gaps.push(gap.to_ts),
                FeedEvent::Gap { gap, .. } => {
                    self.history.append(DisasterEvent::FeedGap(convert_gap(&gap)))
                }
                FeedEvent::RescanPage(rows) => {
                    self.history.append(DisasterEvent::FeedRows(list_versions(rows)))
                }
                event => bail!("unexpected event {event:?}"),
            }
        }
        Ok(())
    }
}

pub fn list_versions(rows: Vec<Row>) -> Versions {
    rows.into_iter().map(|row| (decode_key(&row.key), row.commit_ts)).collect()
}

fn decode_key(key: &Key) -> String {
    String::from_utf8_lossy(key).into()
}

fn convert_gap(gap: &Gap) -> ReportedGap {
    let spans = gap.spans.iter().map(|span| {
        let (start, end) = (decode_key(&span.range.start), decode_key(&span.range.end));
        (Span { start, end }, span.from_ts)
    });
    ReportedGap { spans: spans.collect(), to_ts: gap.to_ts }
}
