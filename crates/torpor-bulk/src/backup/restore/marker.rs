//! The progress of a restore. It is kept in the cluster, so the backup can be read-only.
//!
//! The progress is valid only while nothing else writes to the cluster. A feed that skips the
//! restore's own transactions proves that, both during a run and between two runs. Any writer can
//! choose an origin, so each run recognizes its transactions by a random prefix of their IDs.

use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use torpor_client::{
    Client, Condition, Error, Expected, Feed, FeedEvent, FeedOptions, FeedStart, Freshness, Key,
    KeyRange, Mutation, ReadOptions, ScanOptions, Timestamp,
};
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::txn::{ReadSet, TxnHeader};

use super::plan::RestorePlan;
use crate::backup::chunk::{Chunk, compute_sha256};
use crate::backup::manifest::ManifestFile;
use crate::backup::run::{
    RESTORE_ORIGIN, RestoreRun, SHARED_ID_BYTES, create_replaced_error, is_from_same_restore,
};
use crate::backup::snapshots::read_pruned_ts;
use crate::backup::{RESTORE_MARKER_KEY, read_feed_events};
use crate::invalid_argument;
use crate::writer::try_commit;

pub(super) struct Marker {
    /// [`Self::save_progress`] stores them.
    pub stages: Stages,
    client: Client,
    state: MarkerState,
    run: Arc<RestoreRun>,
    /// The version that this process last read or wrote.
    commit_ts: Option<Timestamp>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Stages {
    /// The first chunks of the snapshot that are restored.
    pub chunk_count: usize,
    /// Zero, or the timestamp of the backup up to which the snapshot and the changes are restored.
    pub changes_ts: Timestamp,
    /// The timestamp of this cluster at which the [replay](super::replay) began.
    pub replay_start_ts: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
struct MarkerState {
    backup_id: String,
    timestamp: String,
    /// See [`RestorePlan::get_replay_ts`]. `None` in a marker of an earlier release.
    replay_ts: Option<Timestamp>,
    /// `None` in a marker of an earlier release, which began at the first layer.
    snapshot_ts: Option<Timestamp>,
    #[serde(flatten)]
    stages: Stages,
    /// Two copies of an interrupted backup can divide the same rows into different chunks. `None` in
    /// a marker of an earlier release.
    chunks_sha256: Option<String>,
    /// Up to this timestamp, no other writer has changed a restored row or added one. Zero in a
    /// marker of release 0.1.0.
    #[serde(default)]
    checked_ts: Timestamp,
    /// Of the run that wrote the marker. `None` in a marker of release 0.1.0.
    id_prefix: Option<TxnIdPrefix>,
}

/// What other writers did while a restore was interrupted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ForeignWrites {
    None,
    /// Only expiries, which start again once the marker is gone.
    Expiries,
    /// Writing every chunk again undoes these.
    Deletes,
    /// The cluster may hold rows that a restore would overwrite or leave behind.
    Arbitrary,
}

impl Marker {
    /// Refuses a cluster that may hold any row which is not from this same restore. `chunks` are those of
    /// the snapshot, in the order of their writes.
    pub async fn read(client: &Client, plan: &RestorePlan, chunks: &[Chunk]) -> Result<Self> {
        let manifest = &plan.manifest;
        if client.get_topology().cluster.to_string() == manifest.cluster_id {
            return Err(invalid_argument(
                "the backup was taken from this cluster; restore it into a new, empty cluster",
            ));
        }
        let row = client.get(RESTORE_MARKER_KEY).await?;
        let checksums = String::from_iter(chunks.iter().map(|chunk| chunk.sha256.as_str()));
        let mut state = MarkerState {
            backup_id: manifest.id.clone(),
            timestamp: plan.timestamp.to_string(),
            replay_ts: Some(plan.get_replay_ts()),
            snapshot_ts: Some(plan.get_snapshot().timestamp),
            stages: Stages::default(),
            chunks_sha256: Some(compute_sha256(checksums.as_bytes())),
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
            let Stages { changes_ts, replay_start_ts, .. } = previous.stages;
            match writes {
                ForeignWrites::None
                    if changes_ts > Timestamp::ZERO || replay_start_ts.is_some() =>
                {
                    state.stages = Stages { chunk_count: chunks.len(), ..previous.stages };
                }
                // Other chunks hold the same rows, so all of them are written.
                ForeignWrites::None if previous.chunks_sha256 == state.chunks_sha256 => {
                    state.stages = previous.stages;
                }
                // Starting over would not remove the rows that the replay has added.
                ForeignWrites::Expiries | ForeignWrites::Deletes if replay_start_ts.is_some() => {
                    writes = ForeignWrites::Arbitrary
                }
                _ => {}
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
        let run = Arc::new(RestoreRun::new(client, id_prefix, foreign_writes));
        Ok(Self { stages: state.stages, client: client.clone(), state, run, commit_ts })
    }

    pub fn is_stored(&self) -> bool {
        self.commit_ts.is_some()
    }

    /// Holds until this run saves its progress again, or another one takes over.
    pub fn build_condition(&self) -> Condition {
        let expected = self.commit_ts.map_or(Expected::Absent, Expected::CommitTs);
        Condition { key: RESTORE_MARKER_KEY.into(), expected }
    }

    pub fn get_run(&self) -> Arc<RestoreRun> {
        self.run.clone()
    }

    /// It does not wait for the feed.
    pub async fn save_progress(&mut self) -> Result<()> {
        self.state.stages = self.stages;
        self.state.checked_ts = self.run.check_foreign_writes(Timestamp::ZERO).await?;
        let value = serde_json::to_vec(&self.state)?.into();
        let put = Mutation::Put { key: RESTORE_MARKER_KEY.into(), value };
        let commit_ts = self.commit_mutation(put).await?;
        self.commit_ts = Some(commit_ts);
        let replay_start_ts = self.stages.replay_start_ts.unwrap_or(Timestamp::MAX);
        self.run.record_marker(commit_ts, self.state.checked_ts.min(replay_start_ts));
        Ok(())
    }

    /// Deletes the marker, once the feed has passed the last saved progress.
    pub async fn complete_restore(self) -> Result<()> {
        self.run.check_foreign_writes(self.commit_ts.unwrap_or_default()).await?;
        self.commit_mutation(Mutation::Delete { key: RESTORE_MARKER_KEY.into() }).await.map(drop)
    }

    async fn commit_mutation(&self, mutation: Mutation) -> Result<Timestamp> {
        let mut request = self.run.build_request(vec![mutation]);
        request.conditions = vec![self.build_condition()];
        if self.commit_ts.is_none() {
            // The marker is absent again once another run has completed.
            let spans = vec![KeyRange::from_key(RESTORE_MARKER_KEY)];
            request.read_set = ReadSet { read_ts: self.state.checked_ts, spans };
        }
        Ok(try_commit(&self.client, request).await?.ok_or_else(create_replaced_error)?)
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
                 --at {0}",
                previous.timestamp, self.timestamp
            )));
        }
        if previous.replay_ts.is_some() && previous.replay_ts != self.replay_ts {
            return Err(invalid_argument(
                "the cluster holds an incomplete restore that differs in --rows-only; resume it as it began",
            ));
        }
        if previous.snapshot_ts.is_some() && previous.snapshot_ts != self.snapshot_ts {
            return Err(create_replaced_error().into());
        }
        Ok(previous)
    }

    /// A late write of an earlier run is [harmless](crate::backup::run).
    fn is_from_same_restore(&self, header: &TxnHeader) -> bool {
        self.id_prefix.is_some_and(|id_prefix| is_from_same_restore(id_prefix, header))
    }

    async fn subscribe_to_foreign_writes(
        &self,
        client: &Client,
        from_ts: Timestamp,
    ) -> Result<Feed, Error> {
        let options = FeedOptions {
            uses_reserved_capacity: true,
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
                    FeedEvent::Txn(txn)
                        if matches!(txn.mutations[..], [Mutation::Expire { .. }]) =>
                    {
                        writes = writes.max(ForeignWrites::Expiries);
                    }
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

/// Returns the snapshot with which an interrupted restore of the same rows has begun, unless `plan` has it too.
pub(super) async fn find_other_snapshot_ts(
    client: &Client,
    plan: &RestorePlan,
) -> Result<Option<Timestamp>> {
    if !plan.manifest.has_generations {
        return Ok(None);
    }
    let row = client.get(RESTORE_MARKER_KEY).await?;
    let state = row.and_then(|row| serde_json::from_slice::<MarkerState>(&row.value).ok());
    let state = state.filter(|it| {
        it.backup_id == plan.manifest.id
            && it.timestamp == plan.timestamp.to_string()
            && it.replay_ts.is_none_or(|replay_ts| replay_ts == plan.get_replay_ts())
    });
    let Some(state) = state else { return Ok(None) };
    let snapshot_ts = match state.snapshot_ts {
        Some(snapshot_ts) => snapshot_ts,
        None if read_pruned_ts(&plan.storage).await? > Timestamp::ZERO => Timestamp::ZERO,
        None => ManifestFile::load_existing(&plan.storage).await?.layers[0].timestamp,
    };
    Ok(Some(snapshot_ts).filter(|it| *it != plan.get_snapshot().timestamp))
}

/// Returns whether the restore that was running at `running_ts` has restored `plan` completely, and
/// nothing else has written since.
pub(super) async fn is_restore_complete(
    client: &Client,
    plan: &RestorePlan,
    running_ts: Timestamp,
) -> Result<bool> {
    let options = ReadOptions { freshness: Freshness::At(running_ts), store: None };
    let mut snapshot = client.get_many(&[RESTORE_MARKER_KEY.into()], options).await?;
    let (Some(row), None) = (snapshot.results.remove(0).row, client.get(RESTORE_MARKER_KEY).await?)
    else {
        return Ok(false);
    };
    let state: MarkerState = serde_json::from_slice(&row.value)?;
    let writes =
        state.classify_foreign_writes(client, state.checked_ts, client.get_timestamp().await?);
    Ok(state.backup_id == plan.manifest.id
        && state.timestamp == plan.timestamp.to_string()
        && writes.await? <= ForeignWrites::Expiries)
}

/// Returns a condition on the marker's current version, or fails unless the run with `id_prefix` has written it.
pub async fn read_marker_condition(
    client: &Client,
    id_prefix: TxnIdPrefix,
) -> Result<Condition, Error> {
    let row = client.get(RESTORE_MARKER_KEY).await?.filter(|row| {
        serde_json::from_slice(&row.value)
            .is_ok_and(|it: MarkerState| it.id_prefix == Some(id_prefix))
    });
    let expected = Expected::CommitTs(row.ok_or_else(create_replaced_error)?.commit_ts);
    Ok(Condition { key: RESTORE_MARKER_KEY.into(), expected })
}

/// Returns a key other than the marker's.
async fn find_any_key(client: &Client) -> Result<Option<Key>, Error> {
    let options = ScanOptions { limit: Some(2), ..ScanOptions::default() };
    let rows = client.scan(KeyRange::default(), options).await?;
    Ok(rows.into_iter().map(|row| row.key).find(|key| key != RESTORE_MARKER_KEY))
}
