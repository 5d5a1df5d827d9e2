//! The progress of a restore. It is kept in the cluster, so the backup can be read-only.
//!
//! The progress is valid only while nothing else writes to the cluster. A feed that skips the
//! restore's own transactions proves that, both during a run and between two runs. Any writer can
//! choose an origin, so each run recognizes its transactions by a random prefix of their IDs.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use torpor_client::{
    Client, CommitRequest, Condition, Error, Expected, Feed, FeedEvent, FeedOptions, FeedStart,
    Key, KeyRange, Mutation, Outcome, ScanOptions, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::txn::TxnHeader;

use super::manifest::Manifest;
use super::run::{RestoreRun, create_replaced_error};
use super::{RESTORE_MARKER_KEY, read_feed_events};
use crate::invalid_argument;

pub(super) const RESTORE_ORIGIN: &str = "restore";
/// The ID prefixes of all runs of one restore share this many leading bytes.
const SHARED_ID_BYTES: usize = 4;

pub(super) struct Marker {
    client: Client,
    state: MarkerState,
    run: Arc<RestoreRun>,
    /// The version that this process last read or wrote.
    commit_ts: Option<Timestamp>,
    /// The transactions of other writers above `state.checked_ts`.
    foreign_writes: Feed,
}

#[derive(Serialize, Deserialize)]
struct MarkerState {
    backup_id: String,
    timestamp: String,
    /// The chunks with lower numbers are restored.
    chunk_count: u64,
    /// Up to this timestamp, no other writer has changed a restored row or added one. Zero in a
    /// marker of release 0.1.0.
    #[serde(default)]
    checked_ts: Timestamp,
    /// Of the run that wrote the marker. `None` in a marker of release 0.1.0.
    id_prefix: Option<TxnIdPrefix>,
}

/// What other writers did while a restore was interrupted.
#[derive(PartialEq)]
enum ForeignWrites {
    None,
    /// Writing every chunk again undoes these.
    Deletes,
    /// The cluster may hold rows that a restore would overwrite or leave behind.
    Arbitrary,
}

impl Marker {
    /// Refuses a cluster that may hold any row which is not from this same restore.
    pub async fn read(client: &Client, manifest: &Manifest) -> Result<Self> {
        if client.get_topology().cluster.to_string() == manifest.cluster_id {
            return Err(invalid_argument(
                "the backup was taken from this cluster; restore it into a new, empty cluster",
            ));
        }
        let row = client.get(RESTORE_MARKER_KEY).await?;
        let mut state = MarkerState {
            backup_id: manifest.id.clone(),
            timestamp: manifest.get_last_layer().timestamp.to_string(),
            chunk_count: 0,
            checked_ts: client.get_timestamp().await?,
            id_prefix: None,
        };
        let mut id_prefix: TxnIdPrefix = rand::random();
        let mut writes = ForeignWrites::Arbitrary;
        if let Some(row) = &row {
            let previous = state.parse_previous(&row.value)?;
            let from_ts = match previous.checked_ts {
                Timestamp::ZERO => row.commit_ts,
                checked_ts => checked_ts,
            };
            writes = previous.classify_foreign_writes(client, from_ts, state.checked_ts).await?;
            if writes == ForeignWrites::None {
                state.chunk_count = previous.chunk_count;
            }
            if let Some(previous_prefix) = previous.id_prefix {
                id_prefix[..SHARED_ID_BYTES].copy_from_slice(&previous_prefix[..SHARED_ID_BYTES]);
            }
        }
        state.id_prefix = Some(id_prefix);
        if writes == ForeignWrites::Arbitrary
            && let Some(key) = find_any_key(client).await?
        {
            let cause = match row {
                Some(_) => {
                    "the restore cannot resume, since another writer may have added rows, and "
                }
                None => "",
            };
            return Err(invalid_argument(format!(
                "{cause}the cluster is not empty: it has the key \"{}\"; restore into a new cluster",
                key.escape_ascii()
            )));
        }
        let foreign_writes = state.subscribe_to_foreign_writes(client, state.checked_ts).await?;
        let commit_ts = row.map(|row| row.commit_ts);
        let run = Arc::new(RestoreRun::new(id_prefix));
        Ok(Self { client: client.clone(), state, run, commit_ts, foreign_writes })
    }

    pub fn is_stored(&self) -> bool {
        self.commit_ts.is_some()
    }

    pub fn get_chunk_count(&self) -> u64 {
        self.state.chunk_count
    }

    pub fn get_run(&self) -> Arc<RestoreRun> {
        self.run.clone()
    }

    /// Resuming needs the history above this timestamp.
    pub fn get_checked_ts(&self) -> Timestamp {
        self.state.checked_ts
    }

    /// Records that the chunks below `chunk_count` are restored. It does not wait for the feed.
    pub async fn save_progress(&mut self, chunk_count: u64) -> Result<()> {
        self.state.chunk_count = chunk_count;
        while let Some(events) = self.foreign_writes.read_events().now_or_never() {
            self.check_events(events?)?;
        }
        let value = serde_json::to_vec(&self.state)?.into();
        self.commit_mutation(Mutation::Put { key: RESTORE_MARKER_KEY.into(), value }).await
    }

    /// Deletes the marker, once the feed has passed the last saved progress.
    pub async fn complete_restore(mut self) -> Result<()> {
        while Some(self.state.checked_ts) < self.commit_ts {
            let events = read_feed_events(&self.client, &mut self.foreign_writes).await?;
            self.check_events(events)?;
        }
        self.commit_mutation(Mutation::Delete { key: RESTORE_MARKER_KEY.into() }).await
    }

    fn check_events(&mut self, events: Vec<FeedEvent>) -> Result<()> {
        for event in events {
            match event {
                FeedEvent::Resolved(resolved_ts) => self.state.checked_ts = resolved_ts,
                FeedEvent::Txn(txn) if self.state.is_from_same_restore(&txn.header) => {}
                FeedEvent::Txn(txn) => {
                    return Err(invalid_argument(format!(
                        "another writer changed the key \"{}\" during the restore; stop that writer",
                        txn.mutations[0].key().escape_ascii()
                    )));
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn commit_mutation(&mut self, mutation: Mutation) -> Result<()> {
        let expected = self.commit_ts.map_or(Expected::Absent, Expected::CommitTs);
        let request = CommitRequest {
            conditions: vec![Condition { key: mutation.key().clone(), expected }],
            mutations: vec![mutation],
            origin: RESTORE_ORIGIN.into(),
            id: Some(self.run.generate_txn_id()),
            ..CommitRequest::default()
        };
        let txn = self.client.prepare_txn(request)?;
        let Outcome::Committed(commit_ts) = self.client.commit_txn(&txn).await? else {
            return Err(create_replaced_error().into());
        };
        self.commit_ts = Some(commit_ts);
        self.run.record_ownership(commit_ts);
        Ok(())
    }
}

impl MarkerState {
    /// Refuses the stored marker of another restore.
    fn parse_previous(&self, value: &[u8]) -> Result<Self> {
        let previous: Self =
            serde_json::from_slice(value).context("the cluster's restore marker is malformed")?;
        if previous.backup_id != self.backup_id {
            return Err(invalid_argument(
                "the cluster holds an incomplete restore of another backup; restore into a new cluster",
            ));
        }
        if previous.timestamp != self.timestamp {
            return Err(invalid_argument(format!(
                "the cluster holds an incomplete restore of timestamp {0}, not {1}; resume it with \
                 --until {0}",
                previous.timestamp, self.timestamp
            )));
        }
        Ok(previous)
    }

    /// A late write of an earlier run is [harmless](super::run).
    fn is_from_same_restore(&self, header: &TxnHeader) -> bool {
        header.origin == RESTORE_ORIGIN
            && self.id_prefix.is_some_and(|it| header.id.0.starts_with(&it[..SHARED_ID_BYTES]))
    }

    async fn subscribe_to_foreign_writes(
        &self,
        client: &Client,
        from_ts: Timestamp,
    ) -> Result<Feed, Error> {
        let options = FeedOptions {
            start: FeedStart::After(from_ts),
            skipped_id_prefix: self.id_prefix,
            skipped_origins: Vec::from_iter(
                self.id_prefix.is_none().then(|| RESTORE_ORIGIN.into()),
            ),
            ..FeedOptions::default()
        };
        client.subscribe(options).await
    }

    /// Examines at least the transactions in `(from_ts, to_ts]`.
    async fn classify_foreign_writes(
        &self,
        client: &Client,
        from_ts: Timestamp,
        to_ts: Timestamp,
    ) -> Result<ForeignWrites, Error> {
        let mut feed = self.subscribe_to_foreign_writes(client, from_ts).await?;
        let mut writes = ForeignWrites::None;
        loop {
            let events = match read_feed_events(client, &mut feed).await {
                Err(Error::TooOld(_) | Error::Gap(_)) => return Ok(ForeignWrites::Arbitrary),
                result => result?,
            };
            for event in events {
                match event {
                    FeedEvent::Txn(txn) if self.is_from_same_restore(&txn.header) => {}
                    FeedEvent::Txn(txn) if txn.mutations.iter().all(|it| it.value().is_none()) => {
                        writes = ForeignWrites::Deletes;
                    }
                    FeedEvent::Txn(_) => return Ok(ForeignWrites::Arbitrary),
                    FeedEvent::Resolved(resolved_ts) if resolved_ts >= to_ts => return Ok(writes),
                    _ => {}
                }
            }
        }
    }
}

/// Returns the ID prefix of the run that holds the marker.
pub(super) async fn read_marker_owner(client: &Client) -> Result<Option<TxnIdPrefix>, Error> {
    let row = client.get(RESTORE_MARKER_KEY).await?;
    Ok(row.and_then(|row| serde_json::from_slice::<MarkerState>(&row.value).ok()?.id_prefix))
}

/// Returns a key other than the marker's.
async fn find_any_key(client: &Client) -> Result<Option<Key>, Error> {
    let options = ScanOptions { limit: Some(2), ..ScanOptions::default() };
    let rows = client.scan(KeyRange::default(), options).await?;
    Ok(rows.into_iter().map(|row| row.key).find(|key| key != RESTORE_MARKER_KEY))
}
