//! Turns sorted runs of a backup's versions into the versions and the summaries of replicas. It has no I/O.

use std::cmp::{Ordering, Reverse};

use anyhow::{Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use torpor_client::{CommittedWrite, Key, KeyRange, Mutation, Timestamp};
use torpor_proto::TxnId;
use torpor_proto::measured_size::{MeasuredSize, saturate_to_u32};
use torpor_proto::message::DataSummary;
use torpor_proto::named_feed::{RESTORE_ORIGIN, set_original_ts};
use torpor_proto::restore::RestoreSource;
use torpor_proto::txn::TxnHeader;

/// Above the largest chunk. A larger region counts as unmeasured, so that its leader splits it.
const MAX_MEASURED_BYTES: u64 = 64 << 20;

/// One row or change of a backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// A timestamp of the backup.
    pub commit_ts: Timestamp,
    /// Of two versions of a key at one timestamp, the higher one counts.
    pub sequence: u64,
    pub partition_hash: u32,
    pub origin: Bytes,
    pub mutation: Mutation,
}

impl Version {
    /// A row without a partition hash gets that of a plain put.
    pub fn from_row(commit_ts: Timestamp, mutation: Mutation, partition_hash: Option<u32>) -> Self {
        let partition_hash = partition_hash.unwrap_or_else(|| crc32fast::hash(mutation.key()));
        Self { commit_ts, sequence: 0, partition_hash, origin: Bytes::new(), mutation }
    }

    pub fn from_change(commit_ts: Timestamp, header: &TxnHeader, mutation: Mutation) -> Self {
        let (partition_hash, origin) = (header.partition_hash, header.origin.clone());
        Self { commit_ts, sequence: 0, partition_hash, origin, mutation }
    }

    /// A run ascends by key, and has each key's newest version first.
    pub fn get_sort_key(&self) -> (&[u8], Reverse<(Timestamp, u64)>) {
        (self.mutation.key(), Reverse((self.commit_ts, self.sequence)))
    }
}

/// Returns whether a key's version at `commit_ts` is needed beside its next one, which is at `newer_ts`.
pub(super) fn is_needed(commit_ts: Timestamp, newer_ts: Timestamp, replay_ts: Timestamp) -> bool {
    commit_ts < newer_ts && replay_ts < newer_ts
}

/// An error precedes every version that its run could still have had.
fn precedes(left: &Result<Version>, right: &Result<Version>) -> bool {
    left.as_ref().ok().map(Version::get_sort_key) < right.as_ref().ok().map(Version::get_sort_key)
}

/// The snapshot has most versions, so it stays out of the heap of the other runs.
pub(super) fn merge_runs(
    snapshot: impl Iterator<Item = Result<Version>>,
    runs: impl Iterator<Item = impl Iterator<Item = Result<Version>>>,
) -> impl Iterator<Item = Result<Version>> {
    snapshot.merge_by(runs.kmerge_by(precedes), precedes)
}

/// Takes versions in the order of a run, and keeps those that replicas of `ranges` need.
pub(super) struct VersionFilter<'a> {
    source: &'a RestoreSource,
    ranges: &'a [KeyRange],
    sizes: Vec<RangeSize>,
    /// Of the first range that ends after the previous key.
    range_index: usize,
    previous_key: Key,
    previous_ts: Timestamp,
    /// Its last 8 bytes are replaced by a transaction's original timestamp.
    txn_id: TxnId,
}

#[derive(Clone, Default)]
struct RangeSize {
    summary: DataSummary,
    live_bytes: u64,
    history_bytes: u64,
    history_end_ts: Timestamp,
}

impl<'a> VersionFilter<'a> {
    pub fn new(source: &'a RestoreSource, ranges: &'a [KeyRange]) -> Self {
        let mut txn_id = TxnId::default();
        txn_id.0.iter_mut().zip(source.backup_hash.bytes()).for_each(|(byte, it)| *byte = it);
        Self {
            source,
            ranges,
            sizes: vec![RangeSize::default(); ranges.len()],
            range_index: 0,
            previous_key: Key::new(),
            previous_ts: Timestamp::ZERO,
            txn_id,
        }
    }

    /// Returns whether the previous key was beyond the last range.
    pub fn is_finished(&self) -> bool {
        self.range_index == self.ranges.len()
    }

    /// Returns the version as the new cluster stores it, if that needs it.
    pub fn convert_version(&mut self, version: Version) -> Result<Option<CommittedWrite>> {
        let Version { commit_ts: original_ts, partition_hash, origin, mut mutation, .. } = version;
        let (key, replay_ts) = (mutation.key(), self.source.replay_ts);
        let order = self.previous_key.cmp(key);
        ensure!(
            order.is_le(),
            "the backup is damaged: key \"{}\" is out of order",
            key.escape_ascii()
        );
        let newer_ts = (order == Ordering::Equal).then_some(self.previous_ts);
        (self.previous_key, self.previous_ts) = (key.clone(), original_ts);
        while self.ranges.get(self.range_index).is_some_and(|range| !range.ends_after(key)) {
            self.range_index += 1;
        }
        if self.ranges.get(self.range_index).is_none_or(|range| *key < range.start)
            || newer_ts.is_some_and(|newer_ts| !is_needed(original_ts, newer_ts, replay_ts))
            || original_ts <= replay_ts && mutation.value().is_none()
        {
            return Ok(None);
        }
        if let Mutation::ExpiringPut { expiry, .. } = &mut mutation {
            *expiry = expiry.start_at(self.source.created_ts);
        }
        let commit_ts = self.source.map_timestamp(original_ts);
        let newer_ts = newer_ts.map(|newer_ts| self.source.map_timestamp(newer_ts));
        self.sizes[self.range_index].add_version(&mutation, commit_ts, newer_ts);
        let header = if original_ts > replay_ts {
            set_original_ts(&mut self.txn_id, original_ts);
            TxnHeader { id: self.txn_id, origin, partition_hash }
        } else {
            TxnHeader { id: TxnId::default(), origin: RESTORE_ORIGIN.into(), partition_hash }
        };
        Ok(Some(CommittedWrite::new(commit_ts, header, vec![mutation])))
    }

    /// Returns one summary for each range.
    pub fn into_summaries(self) -> Vec<DataSummary> {
        self.sizes.into_iter().map(RangeSize::into_summary).collect()
    }
}

impl RangeSize {
    fn add_version(
        &mut self,
        mutation: &Mutation,
        commit_ts: Timestamp,
        newer_ts: Option<Timestamp>,
    ) {
        let (summary, value) = (&mut self.summary, mutation.value());
        let version_bytes = (mutation.key().len() + value.map_or(0, Bytes::len)) as u64;
        summary.newest_commit_ts = summary.newest_commit_ts.max(commit_ts);
        if value.is_none() {
            summary.newest_delete_ts = summary.newest_delete_ts.max(commit_ts);
        }
        match newer_ts.or(value.is_none().then_some(commit_ts)) {
            Some(end_ts) => {
                self.history_bytes += version_bytes;
                self.history_end_ts = self.history_end_ts.max(end_ts);
            }
            None => {
                self.live_bytes += version_bytes;
                mutation.get_expiry().inspect(|expiry| summary.add_deadline(expiry.deadline_ms));
            }
        }
    }

    fn into_summary(self) -> DataSummary {
        let Self { summary, live_bytes, history_bytes, history_end_ts } = self;
        if live_bytes + history_bytes > MAX_MEASURED_BYTES {
            let written_bytes = saturate_to_u32(live_bytes + history_bytes);
            return DataSummary { written_bytes, ..summary };
        }
        let measured = MeasuredSize::new(live_bytes, history_bytes, history_end_ts);
        DataSummary { measured, ..summary }
    }
}
