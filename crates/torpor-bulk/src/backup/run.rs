//! Keeps a run of a restore from overwriting what anyone else has written.
//!
//! A suspended process or a paused store can delay a batch for any time. So each batch has its own
//! key range as its read set, at a timestamp at which no later run had taken the marker, and up to
//! which the feed shows no other writer. It conflicts with every later write to those keys. If it
//! commits before a successor's write, that run has yet to repeat the chunk and all later ones, in
//! order. The [fence](super::fence) stops it if the successor writes other keys.

use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use torpor_client::{
    Client, CommitRequest, CommittedWrite, Error, Feed, FeedEvent, KeyRange, Mutation, Outcome,
    Timestamp,
};
use torpor_proto::TxnId;
use torpor_proto::feed::TxnIdPrefix;
pub(super) use torpor_proto::named_feed::RESTORE_ORIGIN;
use torpor_proto::named_feed::get_feed_poll_interval;
use torpor_proto::txn::{ReadSet, Txn, TxnHeader};

use super::fence::RunFence;
use super::read_feed_events;
use super::restore::read_marker_condition;
use crate::writer::get_key_range;

/// The ID prefixes of all runs of one restore share this many leading bytes.
pub(super) const SHARED_ID_BYTES: usize = 4;
const MAX_PARALLEL_TXNS_PER_BATCH: usize = 128;
/// A run that has not seen its marker for this long reads it before the next batch.
const OWNERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct RestoreRun {
    client: Client,
    id_prefix: TxnIdPrefix,
    fence: RunFence,
    timestamps: Mutex<Timestamps>,
    /// The transactions of other writers above `checked_ts`, until the first error.
    foreign_writes: tokio::sync::Mutex<Result<Feed, Error>>,
}

/// What a store needs to commit batches for a run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FixedRun {
    pub id_prefix: TxnIdPrefix,
    pub read_ts: Timestamp,
    /// By this timestamp, every store has paused expiry.
    pub expiry_pause_ts: Timestamp,
}

impl FixedRun {
    /// Only a restore with deadlines waits.
    pub async fn wait_for_expiry_pause(
        self,
        client: &Client,
        mutations: &[Mutation],
    ) -> Result<(), Error> {
        if self.read_ts < self.expiry_pause_ts
            && mutations.iter().any(|it| it.get_expiry().is_some())
        {
            let now_ms = client.get_timestamp().await?.physical_ms();
            let delay_ms = self.expiry_pause_ts.physical_ms().saturating_sub(now_ms);
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        Ok(())
    }

    /// `mutations` is ascending by key, and not empty. A transaction has one partition hash, so each
    /// distinct one takes its own. Gives `Conflict` after any write to their keys.
    pub async fn commit_batch(
        self,
        client: &Client,
        fence: &RunFence,
        mutations: Vec<Mutation>,
        partition_hashes: &[Option<u32>],
    ) -> Result<usize, Error> {
        self.wait_for_expiry_pause(client, &mutations).await?;
        let row_count = mutations.len();
        let groups = partition_hashes.iter().copied().zip_eq(mutations).into_group_map();
        let is_whole_batch = groups.len() == 1;
        let mut commits = groups.into_iter().map(|(partition_hash, mutations)| {
            self.commit_group(client, fence, mutations, partition_hash, is_whole_batch)
        });
        let mut running =
            FuturesUnordered::from_iter(commits.by_ref().take(MAX_PARALLEL_TXNS_PER_BATCH));
        let mut has_conflict = false;
        // A commit that was abandoned at a conflict would cause the next one.
        while let Some(outcome) = running.next().await {
            has_conflict |= !matches!(outcome?, Outcome::Committed(_));
            running.extend(commits.next().filter(|_| !has_conflict));
        }
        if has_conflict { Err(Error::Conflict) } else { Ok(row_count) }
    }

    async fn commit_group(
        self,
        client: &Client,
        fence: &RunFence,
        mutations: Vec<Mutation>,
        partition_hash: Option<u32>,
        is_whole_batch: bool,
    ) -> Result<Outcome, Error> {
        // The ranges of a batch's groups overlap.
        let spans = match is_whole_batch {
            true => vec![get_key_range(&mutations)],
            false => mutations.iter().map(|it| KeyRange::from_key(it.key())).collect(),
        };
        let read_set = ReadSet { read_ts: self.read_ts, spans };
        let request = CommitRequest { read_set, ..build_request(self.id_prefix, mutations) };
        let mut txn = client.get_router().prepare_dated_txn(request, client.get_timeout()).await?;
        txn.header.partition_hash = partition_hash.unwrap_or(txn.header.partition_hash);
        fence.commit_txn(client, &mut txn).await
    }
}

/// Like [`Client::commit_request`], it starts again with the cluster's time after `Expired`.
pub(super) async fn commit_prepared_txn(client: &Client, txn: &mut Txn) -> Result<Outcome, Error> {
    let (router, timeout) = (client.get_router(), client.get_timeout());
    match router.commit_txn(txn, timeout).await {
        Err(Error::Expired(_)) => txn.first_try_ms = client.get_timestamp().await?.physical_ms(),
        result => return result,
    }
    router.commit_txn(txn, timeout).await
}

pub(super) fn create_txn_id(id_prefix: TxnIdPrefix) -> TxnId {
    let mut id = TxnId(rand::random());
    id.0[..id_prefix.len()].copy_from_slice(&id_prefix);
    id
}

fn build_request(id_prefix: TxnIdPrefix, mutations: Vec<Mutation>) -> CommitRequest {
    let id = Some(create_txn_id(id_prefix));
    CommitRequest { mutations, origin: RESTORE_ORIGIN.into(), id, ..Default::default() }
}

#[derive(Clone, Copy)]
struct Timestamps {
    /// No later run had taken the marker at this timestamp.
    owned_ts: Timestamp,
    /// When the run last sent a read of the marker that has confirmed its ownership.
    confirmation_time: Instant,
    /// No other writer has changed a key up to this timestamp.
    checked_ts: Timestamp,
    /// At most the `checked_ts` of the marker that this run has stored.
    saved_ts: Timestamp,
    expiry_pause_ts: Timestamp,
}

impl RestoreRun {
    pub(super) fn new(client: &Client, id_prefix: TxnIdPrefix, foreign_writes: Feed) -> Self {
        let checked_ts = foreign_writes.get_start_ts();
        Self {
            client: client.clone(),
            id_prefix,
            fence: RunFence::for_cluster(id_prefix),
            timestamps: Timestamps {
                owned_ts: checked_ts,
                confirmation_time: Instant::now(),
                checked_ts,
                saved_ts: checked_ts,
                expiry_pause_ts: Timestamp::ZERO,
            }
            .into(),
            foreign_writes: Ok(foreign_writes).into(),
        }
    }

    /// See [`FixedRun::commit_batch`].
    pub async fn commit_batch(
        &self,
        mutations: Vec<Mutation>,
        partition_hashes: &[Option<u32>],
    ) -> Result<usize, Error> {
        loop {
            self.check_recent_ownership().await?;
            match self
                .fix_read_ts()
                .commit_batch(&self.client, &self.fence, mutations.clone(), partition_hashes)
                .await
            {
                // The batch is repeated only if it has conflicted with this same restore.
                Err(Error::Conflict) => self.raise_read_ts().await?,
                result => return result,
            }
        }
    }

    /// Stops a run that was suspended while its marker was deleted, also if its rows remain.
    pub(super) async fn check_recent_ownership(&self) -> Result<(), Error> {
        if self.timestamps.lock().confirmation_time.elapsed() > OWNERSHIP_CHECK_INTERVAL {
            self.confirm_ownership().await?;
        }
        Ok(())
    }

    pub(super) fn fix_read_ts(&self) -> FixedRun {
        let Timestamps { owned_ts, checked_ts, expiry_pause_ts, .. } = *self.timestamps.lock();
        FixedRun { id_prefix: self.id_prefix, read_ts: owned_ts.min(checked_ts), expiry_pause_ts }
    }

    /// Gives `request` a `request_ts` at which this run had the marker. A later run's requests, and those
    /// of the cluster's users, then override it.
    pub(super) async fn send_fenced_request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: impl Fn(Timestamp) -> F,
    ) -> Result<T, Error> {
        loop {
            match request(self.confirm_ownership().await?).await {
                Err(Error::Superseded(_)) => {}
                result => return result,
            }
        }
    }

    /// Raises it to the present. Fails if another run has taken over, or another writer has changed a key.
    pub(super) async fn raise_read_ts(&self) -> Result<(), Error> {
        let fresh_ts = self.confirm_ownership().await?;
        self.check_foreign_writes(fresh_ts).await.map(drop)
    }

    pub(super) fn build_request(&self, mutations: Vec<Mutation>) -> CommitRequest {
        build_request(self.id_prefix, mutations)
    }

    /// Follows the creation of the run's hold, which the stores find in their next poll. One whose poll is
    /// late pauses expiry by itself.
    pub(super) async fn record_hold(&self) -> Result<(), Error> {
        let delay =
            get_feed_poll_interval(self.client.get_topology().nodes.len()) + Duration::from_secs(1);
        let pause_ts = self.client.get_timestamp().await?.saturating_add(delay);
        self.timestamps.lock().expiry_pause_ts = pause_ts;
        Ok(())
    }

    /// Resuming needs the history above this timestamp.
    pub(super) fn get_saved_ts(&self) -> Timestamp {
        self.timestamps.lock().saved_ts
    }

    pub(super) fn record_marker(&self, commit_ts: Timestamp, saved_ts: Timestamp) {
        self.record_ownership(commit_ts);
        self.timestamps.lock().saved_ts = saved_ts;
    }

    fn record_ownership(&self, timestamp: Timestamp) {
        let mut timestamps = self.timestamps.lock();
        timestamps.owned_ts = timestamp.max(timestamps.owned_ts);
    }

    /// Returns a fresh timestamp, or fails if another run has taken the marker.
    async fn confirm_ownership(&self) -> Result<Timestamp, Error> {
        let (start_time, timestamp) = (Instant::now(), self.client.get_timestamp().await?);
        read_marker_condition(&self.client, self.id_prefix).await?;
        self.record_ownership(timestamp);
        self.timestamps.lock().confirmation_time = start_time;
        Ok(timestamp)
    }

    /// Examines the events that have arrived, and waits for those up to `min_ts`. Returns the
    /// timestamp up to which no other writer has changed a key.
    pub(super) async fn check_foreign_writes(&self, min_ts: Timestamp) -> Result<Timestamp, Error> {
        let mut foreign_writes = self.foreign_writes.lock().await;
        loop {
            let feed = foreign_writes.as_mut().map_err(|error| error.clone())?;
            let checked_ts = self.timestamps.lock().checked_ts;
            let events = match feed.read_events().now_or_never() {
                Some(events) => events,
                None if checked_ts >= min_ts => return Ok(checked_ts),
                None => read_feed_events(&self.client, feed).await,
            };
            if let Err(error) = events.and_then(|events| self.check_events(events)) {
                *foreign_writes = Err(error);
            }
        }
    }

    pub(super) fn check_writer(&self, txn: &CommittedWrite) -> Result<(), Error> {
        if is_from_same_restore(self.id_prefix, &txn.header) {
            return Ok(());
        }
        if let [Mutation::Expire { key }] = &txn.mutations[..] {
            return Err(Error::InvalidArgument(format!(
                "the key \"{}\" has expired during the restore, which pauses expiry only with the admin role",
                key.escape_ascii()
            )));
        }
        Err(Error::InvalidArgument(format!(
            "another writer changed the key \"{}\" during the restore; stop that writer",
            txn.mutations[0].key().escape_ascii()
        )))
    }

    fn check_events(&self, events: Vec<FeedEvent>) -> Result<(), Error> {
        for event in events {
            match event {
                FeedEvent::Resolved(resolved_ts) => self.timestamps.lock().checked_ts = resolved_ts,
                FeedEvent::Txn(txn) => self.check_writer(&txn)?,
                _ => {}
            }
        }
        Ok(())
    }
}

pub(super) fn is_from_same_restore(id_prefix: TxnIdPrefix, header: &TxnHeader) -> bool {
    header.id.0.starts_with(&id_prefix[..SHARED_ID_BYTES])
}

pub(super) fn create_replaced_error() -> Error {
    Error::InvalidArgument("another restore into this cluster has started".into())
}
