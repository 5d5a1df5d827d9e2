//! Keeps an import that has been killed or suspended from overwriting what was written meanwhile.
//!
//! Each batch has its keys as its read set, at a timestamp that the running process has just fetched.
//! So a batch that a partition or a paused store delays conflicts with every later write, and only a
//! process that still runs repeats it. A process that has been suspended may have been replaced, so
//! it fails at a key that has changed during that pause.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use torpor_api::pause::PauseDetector;
use torpor_client::{
    Client, CommitRequest, Condition, Error, Expected, Freshness, KeyRange, Mutation, Outcome,
    ReadOptions, Timestamp,
};
use torpor_proto::txn::ReadSet;
use torpor_routing::ReservedWriter;

use super::IMPORT_ORIGIN;
use crate::writer::get_key_range;

/// An import that has run for this long since a pause is an ordinary concurrent writer again.
const PAUSE_RECORD_RETENTION: Duration = Duration::from_secs(600);

pub(crate) struct ImportRun {
    client: Client,
    is_if_absent: bool,
    pause_detector: Arc<PauseDetector>,
    state: Mutex<RunState>,
}

#[derive(Default)]
struct RunState {
    /// The latest timestamp that the process has fetched, and the end of the last pause before it.
    latest_ts: Timestamp,
    resume_time: Option<Instant>,
    /// The oldest first.
    pauses: Vec<Pause>,
    /// This run's commits that lie in a pause, or above `latest_ts` and so possibly in the next one.
    own_commits: Vec<Timestamp>,
}

struct Pause {
    start_ts: Timestamp,
    end_ts: Timestamp,
}

/// The stored version of an imported key.
struct StoredVersion {
    commit_ts: Timestamp,
    has_imported_value: bool,
}

impl Pause {
    fn contains_ts(&self, timestamp: Timestamp) -> bool {
        self.start_ts < timestamp && timestamp <= self.end_ts
    }
}

impl ImportRun {
    pub async fn start(client: &Client, is_if_absent: bool) -> Result<Self, Error> {
        let pause_detector = PauseDetector::start();
        let state = RunState { latest_ts: client.get_timestamp().await?, ..RunState::default() };
        Ok(Self { client: client.clone(), is_if_absent, pause_detector, state: state.into() })
    }

    /// Returns how many of `mutations`, which are ascending by key, were committed.
    pub async fn commit_batch(&self, mutations: Vec<Mutation>) -> Result<usize, Error> {
        let (mut parts, mut is_retry, mut written_count) = (vec![mutations], false, 0);
        while let Some(part) = parts.pop() {
            let resume_time = self.pause_detector.get_resume_time();
            let (request, follows_pause) = self.build_request(part, is_retry).await?;
            if request.mutations.is_empty() {
                continue;
            }
            let txn = self.client.prepare_txn(request)?;
            match self.client.commit_txn(&txn).await {
                Ok(Outcome::Committed(commit_ts)) => {
                    self.state.lock().own_commits.push(commit_ts);
                    written_count += txn.mutations.len();
                }
                // A key that has just been created conflicts too, and the next try examines it.
                Ok(Outcome::Conflict)
                    if follows_pause && self.are_absent(&txn.read_set).await? =>
                {
                    return Err(create_pause_error(&get_key_range(&txn.mutations)));
                }
                // The first try's range can include keys between the prefixes of a certificate.
                Ok(_) | Err(Error::PermissionDenied(_)) if !is_retry => parts.push(txn.mutations),
                // Another key may have been deleted during the pause, and halving isolates it.
                Ok(Outcome::Conflict) if follows_pause && txn.mutations.len() > 1 => parts
                    .extend(txn.mutations.chunks(txn.mutations.len().div_ceil(2)).map(Vec::from)),
                Ok(_) => {
                    let put_count = self.put_with_reservations(&txn.mutations, resume_time).await?;
                    written_count += put_count;
                    parts.extend(
                        Some(txn.mutations[put_count..].to_vec()).filter(|it| !it.is_empty()),
                    );
                }
                Err(error) => return Err(error),
            }
            is_retry = true;
        }
        Ok(written_count)
    }

    /// Returns how many of the first `mutations` it has written. They were examined after the pause that
    /// ended at `resume_time`, and the others must be examined again.
    async fn put_with_reservations(
        &self,
        mutations: &[Mutation],
        resume_time: Option<Instant>,
    ) -> Result<usize, Error> {
        let mut writer = ReservedWriter::new(self.client.get_router(), self.client.get_timeout());
        let mut remaining = mutations;
        while !remaining.is_empty() {
            let reservation = writer.reserve_group(remaining).await?;
            if self.pause_detector.get_resume_time() != resume_time {
                writer.release_group(reservation).await;
                break;
            }
            let (group, rest) = remaining.split_at(reservation.key_count);
            let request = CommitRequest {
                conditions: group.iter().filter_map(|put| self.build_condition(put)).collect(),
                mutations: group.to_vec(),
                origin: IMPORT_ORIGIN.into(),
                ..Default::default()
            };
            match writer.commit_group(reservation, request).await? {
                Some(Outcome::Committed(commit_ts)) => {
                    self.state.lock().own_commits.push(commit_ts);
                    remaining = rest;
                }
                Some(_) => break,
                None => {}
            }
        }
        Ok(mutations.len() - remaining.len())
    }

    fn build_condition(&self, put: &Mutation) -> Option<Condition> {
        self.is_if_absent.then(|| Condition { key: put.key().clone(), expected: Expected::Absent })
    }

    /// Also returns whether the request's read set is at the start of a pause.
    async fn build_request(
        &self,
        mutations: Vec<Mutation>,
        is_retry: bool,
    ) -> Result<(CommitRequest, bool), Error> {
        let mut request = CommitRequest { origin: IMPORT_ORIGIN.into(), ..Default::default() };
        let (fresh_ts, pause_start_ts) = self.fetch_timestamp().await?;
        request.read_set.read_ts = pause_start_ts.unwrap_or(fresh_ts);
        // A first try assumes that nobody else writes, which saves a read and a lookup for each key.
        let is_optimistic = !is_retry && pause_start_ts.is_none();
        request.read_set.spans.extend(is_optimistic.then(|| get_key_range(&mutations)));
        let needs_versions = pause_start_ts.is_some() || is_retry && self.is_if_absent;
        let examined_mutations = if needs_versions { &mutations[..] } else { &[] };
        let mut versions = self.read_versions(examined_mutations, fresh_ts).await?.into_iter();
        for mutation in mutations {
            let key = mutation.key().clone();
            match versions.next().flatten() {
                None => {
                    request
                        .read_set
                        .spans
                        .extend((!is_optimistic).then(|| KeyRange::from_key(&key)));
                    request.conditions.extend(self.build_condition(&mutation));
                }
                Some(_) if self.is_if_absent => continue,
                Some(version) if self.is_changed_during_pause(&version) => {
                    return Err(create_pause_error(&KeyRange::from_key(&key)));
                }
                Some(StoredVersion { commit_ts, .. }) => {
                    request
                        .conditions
                        .push(Condition { key, expected: Expected::CommitTs(commit_ts) });
                }
            }
            request.mutations.push(mutation);
        }
        Ok((request, pause_start_ts.is_some()))
    }

    /// Returns a fresh timestamp, and the start of the oldest recorded pause before it.
    async fn fetch_timestamp(&self) -> Result<(Timestamp, Option<Timestamp>), Error> {
        loop {
            let resume_time = self.pause_detector.get_resume_time();
            let fresh_ts = self.client.get_timestamp().await?;
            let state = &mut *self.state.lock();
            if self.pause_detector.get_resume_time() != resume_time {
                continue;
            }
            if std::mem::replace(&mut state.resume_time, resume_time) != resume_time {
                state.pauses.push(Pause { start_ts: state.latest_ts, end_ts: fresh_ts });
            }
            state.latest_ts = state.latest_ts.max(fresh_ts);
            let RunState { latest_ts, pauses, own_commits, .. } = state;
            pauses.retain(|pause| pause.end_ts.saturating_add(PAUSE_RECORD_RETENTION) > fresh_ts);
            own_commits.retain(|ts| ts > latest_ts || pauses.iter().any(|it| it.contains_ts(*ts)));
            return Ok((fresh_ts, pauses.first().map(|pause| pause.start_ts)));
        }
    }

    fn is_changed_during_pause(&self, version: &StoredVersion) -> bool {
        let state = self.state.lock();
        !version.has_imported_value
            && state.pauses.iter().any(|pause| pause.contains_ts(version.commit_ts))
            && !state.own_commits.contains(&version.commit_ts)
    }

    async fn are_absent(&self, read_set: &ReadSet) -> Result<bool, Error> {
        let keys = read_set.spans.iter().map(|span| Mutation::Delete { key: span.start.clone() });
        let (deletes, read_ts) = (Vec::from_iter(keys), self.client.get_timestamp().await?);
        Ok(self.read_versions(&deletes, read_ts).await?.iter().all(Option::is_none))
    }

    async fn read_versions(
        &self,
        mutations: &[Mutation],
        read_ts: Timestamp,
    ) -> Result<Vec<Option<StoredVersion>>, Error> {
        let keys = Vec::from_iter(mutations.iter().map(|mutation| mutation.key().clone()));
        let options = ReadOptions { freshness: Freshness::At(read_ts), store: None };
        let mut versions = Vec::new();
        let mut keys_per_read = keys.len();
        while versions.len() < keys.len() {
            let indexes = versions.len()..keys.len().min(versions.len() + keys_per_read);
            let results = match self.client.get_many(&keys[indexes.clone()], options).await {
                // The stored values can be far larger than the ones in the batch.
                Err(Error::TooLarge(_)) if keys_per_read > 1 => {
                    keys_per_read = keys_per_read.div_ceil(8);
                    continue;
                }
                response => response?.results,
            };
            for (result, mutation) in results.into_iter().zip(&mutations[indexes]) {
                versions.push(result.row.map(|row| StoredVersion {
                    commit_ts: row.commit_ts,
                    has_imported_value: mutation.value() == Some(&row.value),
                }));
            }
        }
        Ok(versions)
    }
}

fn create_pause_error(range: &KeyRange) -> Error {
    Error::Superseded(format!(
        "the import was suspended, and another writer may have changed a key in {range:?} meanwhile"
    ))
}
