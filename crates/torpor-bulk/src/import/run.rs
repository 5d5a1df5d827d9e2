//! Keeps an import that has been killed or suspended from overwriting what was written meanwhile.
//!
//! Each batch has its keys as its read set, at a timestamp that the running process has just fetched.
//! So a batch that a partition or a paused store delays conflicts with every later write, and only a
//! process that still runs repeats it. A process that has been suspended may have been replaced, so
//! it fails at a key that has changed during that pause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use torpor_api::pause::PauseDetector;
use torpor_client::{
    Client, CommitRequest, Condition, Error, Expected, Freshness, KeyRange, Mutation, Outcome,
    ReadOptions, Timestamp,
};
use torpor_proto::txn::ReadSet;
use torpor_routing::ReservedWriter;

use super::IMPORT_ORIGIN;
use super::pauses::Pauses;
use crate::Progress;
use crate::hold::BackgroundHold;
use crate::writer::get_key_range;

pub(crate) struct ImportRun {
    client: Client,
    is_if_absent: bool,
    progress: Progress,
    pause_detector: Arc<PauseDetector>,
    state: Mutex<RunState>,
}

struct RunState {
    /// The end of the last pause in `pauses`.
    resume_time: Option<Instant>,
    pauses: Pauses,
    /// Without the history since the first pause, every absent key may have been deleted in it.
    hold: Option<BackgroundHold>,
}

/// The stored version of an imported key.
#[derive(Clone, Copy)]
struct StoredVersion {
    commit_ts: Timestamp,
    has_imported_value: bool,
}

impl ImportRun {
    pub async fn start(
        client: &Client,
        is_if_absent: bool,
        progress: &Progress,
    ) -> Result<Self, Error> {
        let pause_detector = PauseDetector::start();
        let pauses = Pauses::new(client.get_timestamp().await?);
        let state = RunState { resume_time: None, pauses, hold: None }.into();
        let (client, progress) = (client.clone(), progress.clone());
        Ok(Self { client, is_if_absent, progress, pause_detector, state })
    }

    pub async fn release_history(&self) {
        let hold = self.state.lock().hold.take();
        if let Some(hold) = hold {
            hold.release_history().await;
        }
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
            match self.client.commit_request(request.clone()).await {
                Ok(Outcome::Committed(commit_ts)) => {
                    self.state.lock().pauses.record_own_commit(commit_ts);
                    written_count += request.mutations.len();
                }
                // A key that has just been created conflicts too, and the next try examines it.
                Ok(Outcome::Conflict)
                    if follows_pause && self.are_absent(&request.read_set).await? =>
                {
                    return Err(create_pause_error(&get_key_range(&request.mutations)));
                }
                // The first try's range can include keys between the prefixes of a certificate.
                Ok(_) | Err(Error::PermissionDenied(_)) if !is_retry => {
                    parts.push(request.mutations)
                }
                // Another key may have been deleted during the pause, and halving isolates it.
                Ok(Outcome::Conflict) if follows_pause && request.mutations.len() > 1 => parts
                    .extend(
                        request
                            .mutations
                            .chunks(request.mutations.len().div_ceil(2))
                            .map(Vec::from),
                    ),
                Ok(_) => {
                    let put_count =
                        self.put_with_reservations(&request.mutations, resume_time).await?;
                    written_count += put_count;
                    parts.extend(
                        Some(request.mutations[put_count..].to_vec()).filter(|it| !it.is_empty()),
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
                    self.state.lock().pauses.record_own_commit(commit_ts);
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
        let versions = self.read_versions(examined_mutations, fresh_ts).await?;
        if !self.is_if_absent {
            self.check_pauses(examined_mutations, &versions).await?;
        }
        let mut versions = versions.into_iter();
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

    /// Returns a fresh timestamp, and the start of the first pause before it.
    async fn fetch_timestamp(&self) -> Result<(Timestamp, Option<Timestamp>), Error> {
        loop {
            let resume_time = self.pause_detector.get_resume_time();
            let fresh_ts = self.client.get_timestamp().await?;
            let state = &mut *self.state.lock();
            if self.pause_detector.get_resume_time() != resume_time {
                continue;
            }
            let follows_pause =
                std::mem::replace(&mut state.resume_time, resume_time) != resume_time;
            state.pauses.record_timestamp(fresh_ts, follows_pause);
            let pause_start_ts = state.pauses.get_first_start_ts();
            if let Some(held_ts) = pause_start_ts.filter(|_| state.hold.is_none()) {
                state.hold =
                    Some(BackgroundHold::spawn(&self.client, "import", held_ts, &self.progress));
            }
            return Ok((fresh_ts, pause_start_ts));
        }
    }

    /// Fails if another writer has given one of the keys another value during a pause. `versions` are
    /// the newest of `mutations`. One that follows a pause can hide such a change.
    async fn check_pauses(
        &self,
        mutations: &[Mutation],
        versions: &[Option<StoredVersion>],
    ) -> Result<(), Error> {
        let (mut mutations, mut versions) = (mutations.to_vec(), versions.to_vec());
        let mut reads: BTreeMap<Timestamp, Vec<Mutation>> = BTreeMap::new();
        loop {
            for (mutation, version) in mutations.into_iter().zip(versions) {
                let Some(version) = version.filter(|it| !it.has_imported_value) else { continue };
                let pauses = &self.state.lock().pauses;
                if pauses.contains_foreign_commit(version.commit_ts) {
                    return Err(create_pause_error(&KeyRange::from_key(mutation.key())));
                }
                if let Some(end_ts) = pauses.find_previous_end_ts(version.commit_ts) {
                    reads.entry(end_ts).or_default().push(mutation);
                }
            }
            let Some((read_ts, remaining)) = reads.pop_last() else { return Ok(()) };
            versions = match self.read_versions(&remaining, read_ts).await {
                Err(Error::TooOld(_)) => Err(create_pause_error(&get_key_range(&remaining))),
                result => result,
            }?;
            mutations = remaining;
        }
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
