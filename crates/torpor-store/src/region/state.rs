//! A region's replicated state machine.
//!
//! The leader validates, so applying a command never reads the engine. That makes it repeatable:
//! the state is stored only at checkpoints, and recovery applies the log again from there.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;
use torpor_engine::WriteBatch;
use torpor_proto::measured_size::{MeasuredSize, saturate_to_u32};
use torpor_proto::message::DataSummary;
use torpor_proto::raft::EntryData;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::txn::{
    AttemptId, CommittedWrite, ContentHash, Mutation, Outcome, RecordedOutcome, RetryKey,
    RetryRecord, find_mutation,
};
use torpor_proto::write_view::EncodedCommit;
use torpor_proto::{Epoch, LogIndex, Timestamp, codec};

use super::{AdminCommand, Change, Lock, MergeState, SharedWrite};

/// The content of a log entry, after the epoch in which it was proposed. The order of the variants is
/// part of the stored format.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// `Write` as release 0.1.0 logged it.
    UnhashedWrite {
        write: Arc<CommittedWrite>,
        first_try_ms: u64,
    },
    /// Records the outcome of a transaction that writes nothing.
    Record(RetryRecord),
    Lock(Lock),
    /// Turns the attempt's lock into versions at `commit_ts`, or removes it.
    Resolve {
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
    },
    /// `Push` as release 0.1.0 logged it.
    SinglePush {
        attempt: AttemptId,
        min_commit_ts: Timestamp,
    },
    Measure(Measurement),
    Admin(Box<AdminCommand>),
    /// Commits a one-region transaction that has mutations, with its retry record.
    Write {
        write: Arc<CommittedWrite>,
        first_try_ms: u64,
        content_hash: ContentHash,
    },
    /// Raises `min_commit_ts` of each attempt, which had no decision as of the timestamp before it.
    Push(Vec<(AttemptId, Timestamp)>),
    /// Commits a lock that has adds. `results` has the put of each, in order.
    ResolveAdds {
        attempt: AttemptId,
        commit_ts: Timestamp,
        results: Vec<Mutation>,
    },
    /// Deletes an expired key, and replaces the time before which no key of the region expires.
    Expire {
        write: Arc<CommittedWrite>,
        next_expiry_ms: Option<u64>,
    },
    /// Replaces `Write`, whose encoding it holds after a marker. It stays the last variant.
    #[cfg(feature = "test-next-version")]
    NextVersionWrite(String, bytes::Bytes),
}

/// The variants of [`Command`] in the same order, so that only its tag is decoded.
#[derive(PartialEq, Serialize, Deserialize)]
enum CommandKind {
    UnhashedWrite,
    Record,
    Lock,
    Resolve,
    SinglePush,
    Measure,
    Admin,
    Write,
    Push,
    ResolveAdds,
    Expire,
}

impl Command {
    /// Returns the entry of a [`Command::Write`].
    pub fn encode_write(
        epoch: Epoch,
        write: &CommittedWrite,
        first_try_ms: u64,
        content_hash: ContentHash,
    ) -> EntryData {
        EntryData::encode(&(epoch, CommandKind::Write, write, first_try_ms, content_hash))
    }

    /// Returns the epoch and the content of a [`Command::Write`] that can be read in place.
    pub fn parse_write(data: &EntryData) -> Option<(Epoch, EncodedCommit)> {
        let prefix: (Epoch, CommandKind) = codec::decode_prefix(data).ok()?;
        let offset =
            (prefix.1 == CommandKind::Write).then(|| codec::count_encoded_bytes(&prefix))?;
        Some((prefix.0, EncodedCommit::parse(data, offset)?))
    }

    /// Returns whether the loss of the applied entry with this `data` could change an answer. A lock
    /// counts only after its reply, and its end follows from a decision that outlasts that reply.
    pub fn is_irreplaceable(data: &[u8]) -> bool {
        use CommandKind::{Lock, Measure, Push, Record, Resolve, ResolveAdds, SinglePush};
        !data.is_empty()
            && !matches!(
                codec::decode_prefix::<(Epoch, CommandKind)>(data),
                Ok((_, Record | Lock | Resolve | SinglePush | Measure | Push | ResolveAdds))
            )
    }
}

/// The size of a region's versions, and the changes that were counted when the scan began.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Measurement {
    pub measured: MeasuredSize,
    pub written_bytes: u64,
    pub deleted_key_count: u64,
}

/// What a command does outside the region's state.
#[derive(Default)]
pub(crate) struct Effects {
    /// Also set by a lock that only read, so that later writers commit above it.
    pub commit_ts: Option<Timestamp>,
    pub write: Option<SharedWrite>,
    /// Is `None` if `write` is encoded, since that includes its record.
    pub record: Option<Box<RetryRecord>>,
    pub change: Option<Box<Change>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(from = "super::stored_state::StoredState")]
pub(crate) struct RegionState {
    pub descriptor: RegionDescriptor,
    /// The epoch in which the range last changed.
    pub range_epoch: Epoch,
    /// The Unix time at which the latest gap of these keys has ended, or 0. It is in seconds, so that a
    /// hibernated replica stays small.
    pub gap_end_secs: u32,
    /// Every later `Write`, `Record` and `Lock` in the log is above its `newest_commit_ts`.
    pub summary: DataSummary,
    pub merge: Option<Box<MergeState>>,
    /// One word, since most replicas have no lock.
    pub locks: ThinVec<Lock>,
}

impl Effects {
    /// Returns the effects of a one-region transaction that has mutations.
    pub fn for_write(
        write: Arc<CommittedWrite>,
        first_try_ms: u64,
        content_hash: Option<ContentHash>,
    ) -> Self {
        let (commit_ts, anchor_key) = (write.commit_ts, write.mutations[0].key().clone());
        let key = RetryKey { anchor_key, id: write.header.id, first_try_ms };
        let outcome = RecordedOutcome::new(Outcome::Committed(commit_ts), content_hash);
        let record = RetryRecord { key, recorded_ts: commit_ts, outcome };
        Self::for_commit(commit_ts, Some(write), Some(record))
    }

    pub fn for_commit(
        commit_ts: Timestamp,
        write: Option<Arc<CommittedWrite>>,
        record: Option<RetryRecord>,
    ) -> Self {
        let (write, record) = (write.map(SharedWrite::from), record.map(Box::new));
        Self { commit_ts: Some(commit_ts), write, record, change: None }
    }

    pub fn for_encoded_commit(commit: EncodedCommit) -> Self {
        let write = SharedWrite::from(commit);
        Self {
            commit_ts: Some(write.get_view().get_commit_ts()),
            write: Some(write),
            ..Self::default()
        }
    }

    /// Moves the write and the retry record to `batch`.
    pub fn move_to_batch(&mut self, batch: &mut WriteBatch) {
        match self.write.take().map(SharedWrite::into_encoded) {
            Some(Ok(commit)) => batch.commits.push(commit),
            Some(Err(write)) => batch.writes.push(write),
            None => {}
        }
        batch.retry_records.extend(self.record.take().map(|record| *record));
    }
}

impl RegionState {
    pub fn new(descriptor: RegionDescriptor) -> Self {
        let (range_epoch, summary) = (descriptor.epoch, DataSummary::default());
        Self {
            descriptor,
            range_epoch,
            gap_end_secs: 0,
            summary,
            merge: None,
            locks: ThinVec::new(),
        }
    }

    pub fn raise_gap_end(&mut self, gap_ts: Timestamp) {
        self.gap_end_secs = self.gap_end_secs.max(saturate_to_u32(gap_ts.physical_ms() / 1000));
    }

    /// Returns whether a recovery may have removed a version that was read at `read_ts`. The lost stores had
    /// stopped many seconds before the end of the gap, so its rounding hides no such read.
    pub fn precedes_gap_end(&self, read_ts: Timestamp) -> bool {
        read_ts.physical_ms() / 1000 < self.gap_end_secs.into()
    }

    /// Includes the history that the GC safe point `history_ts` retains.
    pub fn get_estimated_bytes(&self, history_ts: Timestamp) -> u64 {
        let DataSummary { measured, written_bytes, .. } = self.summary;
        measured.get_live_bytes()
            + measured.get_history_bytes(history_ts)
            + u64::from(written_bytes)
    }

    /// Lowers `timestamp` below everything at which a present lock can commit.
    pub fn clamp_below_locks(&self, timestamp: Timestamp) -> Timestamp {
        self.locks.iter().map(|lock| lock.min_commit_ts.previous()).fold(timestamp, Timestamp::min)
    }

    /// Returns a timestamp such that no later entry writes anything at or below it.
    pub fn get_complete_ts(&self) -> Timestamp {
        self.clamp_below_locks(self.summary.newest_commit_ts)
    }

    /// Returns whether no later entry can write `key` at `commit_ts`.
    pub fn covers_version(&self, key: &[u8], commit_ts: Timestamp) -> bool {
        let can_write = |lock: &Lock| {
            lock.min_commit_ts <= commit_ts && find_mutation(&lock.content.mutations, key).is_some()
        };
        commit_ts <= self.summary.newest_commit_ts && !self.locks.iter().any(can_write)
    }

    /// Applies the data of a log entry. A new leader's entry is empty, and has no effect.
    pub fn apply_entry(&mut self, index: LogIndex, data: &EntryData) -> Effects {
        if data.is_empty() {
            return Effects::default();
        }
        let region = self.descriptor.id;
        let check_epoch = |epoch| {
            assert_eq!(epoch, self.descriptor.epoch, "epoch of entry {index} of region {region}")
        };
        let effects = if let Some((epoch, commit)) = Command::parse_write(data) {
            check_epoch(epoch);
            Effects::for_encoded_commit(commit)
        } else {
            let (epoch, command): (Epoch, Command) = data.decode_shared().unwrap_or_else(|error| {
                panic!("entry {index} of region {region} is corrupt: {error}")
            });
            check_epoch(epoch);
            self.apply(command)
        };
        self.summarize(&effects);
        effects
    }

    fn apply(&mut self, command: Command) -> Effects {
        match command {
            Command::UnhashedWrite { write, first_try_ms } => {
                Effects::for_write(write, first_try_ms, None)
            }
            Command::Write { write, first_try_ms, content_hash } => {
                Effects::for_write(write, first_try_ms, Some(content_hash))
            }
            #[cfg(feature = "test-next-version")]
            Command::NextVersionWrite(_, write) => {
                self.apply(codec::decode_shared(&write).expect("it encodes a command"))
            }
            Command::Record(record) => Effects::for_commit(record.recorded_ts, None, Some(record)),
            Command::Expire { write, next_expiry_ms } => {
                self.summary.next_expiry_secs = None;
                next_expiry_ms.into_iter().for_each(|it| self.summary.add_deadline(it));
                Effects::for_commit(write.commit_ts, Some(write), None)
            }
            Command::Lock(lock) => {
                self.locks.push(lock);
                Effects::default()
            }
            Command::Resolve { attempt, commit_ts } => self.resolve_lock(attempt, commit_ts, &[]),
            Command::ResolveAdds { attempt, commit_ts, results } => {
                self.resolve_lock(attempt, Some(commit_ts), &results)
            }
            Command::SinglePush { attempt, min_commit_ts } => {
                self.push_locks([(attempt, min_commit_ts)].into())
            }
            Command::Push(pushes) => self.push_locks(pushes.into_iter().collect()),
            Command::Measure(measurement) => {
                let summary = &mut self.summary;
                summary.measured = measurement.measured;
                summary.written_bytes = summary
                    .written_bytes
                    .saturating_sub(saturate_to_u32(measurement.written_bytes));
                summary.deleted_key_count = summary
                    .deleted_key_count
                    .saturating_sub(saturate_to_u32(measurement.deleted_key_count));
                Effects::default()
            }
            Command::Admin(command) => {
                Effects { change: Some(Box::new(self.apply_admin(*command))), ..Effects::default() }
            }
        }
    }

    fn resolve_lock(
        &mut self,
        attempt: AttemptId,
        commit_ts: Option<Timestamp>,
        results: &[Mutation],
    ) -> Effects {
        let index = self.locks.iter().position(|lock| lock.attempt == attempt);
        let commit = index.map(|index| self.locks.remove(index)).zip(commit_ts);
        commit.and_then(|(lock, ts)| lock.get_commit_effects(ts, results)).unwrap_or_default()
    }

    fn push_locks(&mut self, pushes: BTreeMap<AttemptId, Timestamp>) -> Effects {
        for lock in &mut self.locks {
            let pushed_ts = pushes.get(&lock.attempt).copied().unwrap_or_default();
            lock.min_commit_ts = lock.min_commit_ts.max(pushed_ts);
        }
        Effects::default()
    }

    fn summarize(&mut self, effects: &Effects) {
        let Some(commit_ts) = effects.commit_ts else { return };
        let summary = &mut self.summary;
        summary.newest_commit_ts = summary.newest_commit_ts.max(commit_ts);
        for mutation in effects.write.iter().flat_map(|write| write.get_view().list_mutations()) {
            if let Some(expiry) = mutation.get_expiry() {
                summary.add_deadline(expiry.deadline_ms);
            }
            if mutation.value().is_some() {
                summary.written_bytes =
                    summary.written_bytes.saturating_add(mutation.count_bytes() as u32);
            } else {
                summary.deleted_key_count = summary.deleted_key_count.saturating_add(1);
                summary.newest_delete_ts = summary.newest_delete_ts.max(commit_ts);
            }
        }
    }
}
