//! The live consumer, the replay, and the digest that compares them.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use torpor_client::{
    Client, CommittedWrite, CreateFeedOptions, Feed, FeedEvent, FeedOptions, FeedStart, NamedShard,
    Timestamp,
};

const FEED_NAME: &str = "bench";

/// Summarizes a set of transactions. The digests of disjoint sets add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub txn_count: u64,
    byte_count: u64,
    checksum: u64,
}

/// Digests the transactions of one stream up to `end_ts`, and checks their order.
pub struct DigestBuilder {
    pub digest: Digest,
    last_commit_ts: Timestamp,
    end_ts: Timestamp,
}

impl Digest {
    pub fn merge(self, other: Self) -> Self {
        Self {
            txn_count: self.txn_count + other.txn_count,
            byte_count: self.byte_count + other.byte_count,
            checksum: self.checksum.wrapping_add(other.checksum),
        }
    }
}

impl DigestBuilder {
    pub fn new(end_ts: Timestamp) -> Self {
        Self { digest: Digest::default(), last_commit_ts: Timestamp::ZERO, end_ts }
    }

    pub fn add_txn<'a>(
        &mut self,
        commit_ts: Timestamp,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<()> {
        let previous_ts = std::mem::replace(&mut self.last_commit_ts, commit_ts);
        ensure!(commit_ts > previous_ts, "the commit at {commit_ts} follows one at {previous_ts}");
        if commit_ts > self.end_ts {
            return Ok(());
        }
        let (mut hasher, mut byte_count) = (crc32fast::Hasher::new(), 0);
        hasher.update(&commit_ts.0.to_le_bytes());
        for (key, value) in changes {
            hasher.update(key);
            hasher.update(value.unwrap_or(b"deleted"));
            byte_count += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        }
        let checksum = hasher.finalize().into();
        self.digest = self.digest.merge(Digest { txn_count: 1, byte_count, checksum });
        Ok(())
    }

    fn add_write(&mut self, write: &CommittedWrite) -> Result<()> {
        let changes =
            write.mutations.iter().map(|it| (&it.key()[..], it.value().map(|it| &it[..])));
        self.add_txn(write.commit_ts, changes)
    }
}

/// What the live consumer has received in `(start_ts, end_ts]`.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub start_ts: Timestamp,
    pub end_ts: Timestamp,
    pub digest: Digest,
}

#[derive(Debug, Serialize)]
pub struct ReplayFigures {
    pub duration_s: f64,
    pub txn_per_s: f64,
    pub mb_per_s: f64,
}

impl Backlog {
    /// Fails unless a replay that began at `start_time` has received the same transactions.
    pub fn check_replay(&self, digest: Digest, start_time: Instant) -> Result<ReplayFigures> {
        let duration_s = start_time.elapsed().as_secs_f64();
        ensure!(digest == self.digest, "the replay gave {digest:?}, expected {:?}", self.digest);
        let (txn_count, megabytes) = (digest.txn_count as f64, digest.byte_count as f64 / 1e6);
        Ok(ReplayFigures {
            duration_s,
            txn_per_s: txn_count / duration_s,
            mb_per_s: megabytes / duration_s,
        })
    }

    /// Reads the named feed with one consumer of the Rust client.
    pub async fn replay_feed(&self, client: &Client) -> Result<ReplayFigures> {
        let (start_time, end_ts) = (Instant::now(), self.end_ts);
        let named = Some(NamedShard { name: FEED_NAME.into(), shard_index: None });
        let feed = client.subscribe(FeedOptions { named, ..FeedOptions::default() }).await?;
        let (_, digest) = tokio::spawn(digest_feed(feed, end_ts, move |ts| ts >= end_ts)).await??;
        self.check_replay(digest, start_time)
    }
}

/// Reads `feed` until `is_end` holds for a resolved timestamp, which it returns.
async fn digest_feed(
    mut feed: Feed,
    end_ts: Timestamp,
    mut is_end: impl FnMut(Timestamp) -> bool,
) -> Result<(Timestamp, Digest)> {
    let mut builder = DigestBuilder::new(end_ts);
    loop {
        for event in feed.read_events().await? {
            match event {
                FeedEvent::Txn(write) => builder.add_write(&write)?,
                FeedEvent::Resolved(ts) if is_end(ts) => return Ok((ts, builder.digest)),
                _ => {}
            }
        }
    }
}

/// A named feed without a consumer, and an unnamed one from the same timestamp that is read live.
pub struct Outage {
    start_ts: Timestamp,
    /// Takes the timestamp that the live consumer must reach.
    end_sender: oneshot::Sender<Timestamp>,
    live_consumer: JoinHandle<Result<(Timestamp, Digest)>>,
}

impl Outage {
    pub async fn start(client: &Client) -> Result<Self> {
        let start_ts =
            client.create_feed(FEED_NAME, CreateFeedOptions::default()).await?.created_ts;
        let options = FeedOptions { start: FeedStart::After(start_ts), ..FeedOptions::default() };
        let feed = client.subscribe(options).await?;
        let (end_sender, mut end_receiver) = oneshot::channel();
        let mut min_end_ts = Timestamp::MAX;
        let is_end = move |resolved_ts| {
            min_end_ts = end_receiver.try_recv().unwrap_or(min_end_ts);
            resolved_ts >= min_end_ts
        };
        let live_consumer = tokio::spawn(digest_feed(feed, Timestamp::MAX, is_end));
        Ok(Self { start_ts, end_sender, live_consumer })
    }

    /// The backlog has every write that was acknowledged before this call.
    pub async fn finish(self, client: &Client) -> Result<Backlog> {
        // If the consumer has failed, awaiting it gives the cause.
        let _ = self.end_sender.send(client.get_timestamp().await?);
        let (end_ts, digest) = self.live_consumer.await??;
        Ok(Backlog { start_ts: self.start_ts, end_ts, digest })
    }

    pub async fn measure_retained_bytes(client: &Client) -> Result<u64> {
        Ok(client.get_feed_status(FEED_NAME).await?.retained_bytes[0])
    }
}
