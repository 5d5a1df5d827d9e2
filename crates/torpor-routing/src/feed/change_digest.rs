//! Detects an abandoned checkpoint from the last moments before an outage.
//!
//! A copy of running nodes does not know its last timestamp, only a bound. Below that bound, a timestamp
//! is valid after a crash and abandoned after a rollback, and the disks are the same in both cases. So a
//! checkpoint carries a digest of its last changes, and a replay shows whether this history has them.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::feed::FeedFilter;
use torpor_proto::timeline::TimelineStatus;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{KeyRange, Timestamp, codec};

use super::{Checkpoint, FeedEvent};

/// Exceeds the time from a copy to the start of its outage: 250 ms, or 3 s after a recovery of the
/// placement service. The rest is for the commits that were in progress.
pub(super) const DIGEST_INTERVAL: Duration = Duration::from_secs(4);
/// 24 KiB. A busy feed adds about ten totals a second.
const MAX_TOTAL_COUNT: usize = 1024;

/// Describes all changes in `(from_ts, to_ts]` that one feed selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeDigest {
    pub from_ts: Timestamp,
    pub to_ts: Timestamp,
    /// Of the feed's ranges and filter.
    pub selection_hash: u32,
    pub change_hash: u32,
}

impl ChangeDigest {
    /// Returns whether the digest ends just before an outage that ends after `verified_ts`.
    pub(super) fn needs_replay(&self, status: &TimelineStatus, verified_ts: Timestamp) -> bool {
        let interval = self.to_ts..self.to_ts.saturating_add(DIGEST_INTERVAL);
        status.outages.iter().any(|it| it.to_ts > verified_ts && interval.contains(&it.from_ts))
    }
}

/// `ranges` are normalized.
pub(super) fn hash_selection(ranges: &[KeyRange], filter: &FeedFilter) -> u32 {
    let mut filter = FeedFilter { has_old_values: false, ..filter.clone() };
    filter.skipped_origins.sort_unstable();
    crc32fast::hash(&codec::encode(&(ranges, filter)))
}

/// The sum depends neither on the order of the transactions, nor on how they are divided into parts.
pub(super) fn add_change_hash(sum: u32, write: &CommittedWrite) -> u32 {
    let hash = crc32fast::hash(&write.commit_ts.0.to_le_bytes()) | 1;
    sum.wrapping_add(hash.wrapping_mul(write.mutations.len() as u32))
}

/// The sum over a feed's changes up to any timestamp from `first_ts` to `last_ts`.
#[derive(Clone, Copy)]
struct Total {
    first_ts: Timestamp,
    last_ts: Timestamp,
    change_hash: u32,
}

/// Follows the events of one feed. The default records nothing.
#[derive(Default)]
pub(super) struct DigestRecorder {
    selection_hash: u32,
    until_ts: Timestamp,
    change_hash: u32,
    /// Per-region delivery can be ahead of the resolved timestamp, which then has no total.
    newest_commit_ts: Timestamp,
    /// Ascending.
    totals: VecDeque<Total>,
}

impl DigestRecorder {
    /// Continues the digest of `start`, if that is of the same selection.
    pub fn new(selection_hash: u32, start: &Checkpoint, until_ts: Timestamp) -> Self {
        let newest_commit_ts = start.get_history_position().timestamp;
        let mut recorder = Self { selection_hash, until_ts, newest_commit_ts, ..Self::default() };
        // The changes of those spans are not delivered again, so the totals begin after them.
        if !start.delivered_spans.is_empty() {
            return recorder;
        }
        if let Some(digest) = start.get_digest().filter(|it| it.selection_hash == selection_hash) {
            recorder.add_total(digest.from_ts);
            recorder.change_hash = digest.change_hash;
        }
        recorder.add_total(start.timestamp);
        recorder
    }

    pub fn record_event(&mut self, event: &FeedEvent) {
        match event {
            FeedEvent::Txn(write) | FeedEvent::TxnPart(write)
                if write.commit_ts <= self.until_ts =>
            {
                self.change_hash = add_change_hash(self.change_hash, write);
                self.newest_commit_ts = self.newest_commit_ts.max(write.commit_ts);
            }
            FeedEvent::Resolved(ts) if self.newest_commit_ts <= self.until_ts.min(*ts) => {
                self.add_total(self.until_ts.min(*ts));
            }
            _ => {}
        }
    }

    fn add_total(&mut self, timestamp: Timestamp) {
        let change_hash = self.change_hash;
        if let Some(total) = self.totals.back_mut().filter(|it| it.change_hash == change_hash) {
            total.last_ts = timestamp;
            return;
        }
        if self.totals.len() == MAX_TOTAL_COUNT {
            self.totals.pop_front();
        }
        self.totals.push_back(Total { first_ts: timestamp, last_ts: timestamp, change_hash });
    }

    /// Returns `None` if `to_ts` has no total, or no recent change that a rollback could remove.
    pub fn get_digest(&self, to_ts: Timestamp) -> Option<ChangeDigest> {
        let find_total = |timestamp| {
            let index = self.totals.partition_point(|total| total.first_ts <= timestamp);
            self.totals.get(index.saturating_sub(1))
        };
        let end = find_total(to_ts).filter(|it| (it.first_ts..=it.last_ts).contains(&to_ts))?;
        let from_ts = to_ts.saturating_sub(DIGEST_INTERVAL);
        let start = find_total(from_ts)?;
        let change_hash = end.change_hash.wrapping_sub(start.change_hash);
        (change_hash != 0).then(|| ChangeDigest {
            from_ts: from_ts.clamp(start.first_ts, start.last_ts),
            to_ts,
            selection_hash: self.selection_hash,
            change_hash,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_proto::ClusterId;
    use torpor_proto::txn::Mutation;

    use super::*;
    use crate::DeliveredSpan;

    fn create_ts(seconds: u64) -> Timestamp {
        Timestamp::from_physical_ms(1000 * seconds)
    }

    fn create_write(seconds: u64, key_count: usize) -> Arc<CommittedWrite> {
        let mutation = Mutation::Put { key: "a".into(), value: "1".into() };
        Arc::new(CommittedWrite {
            commit_ts: create_ts(seconds),
            header: Default::default(),
            mutations: std::iter::repeat_n(mutation, key_count).collect(),
            old_values: Default::default(),
        })
    }

    fn create_txn(seconds: u64) -> FeedEvent {
        FeedEvent::Txn(create_write(seconds, 1))
    }

    fn create_resolved(seconds: u64) -> FeedEvent {
        FeedEvent::Resolved(create_ts(seconds))
    }

    fn create_checkpoint(seconds: u64) -> Checkpoint {
        Checkpoint::new(ClusterId(1), create_ts(seconds))
    }

    /// Returns the digest at `seconds` of a feed that ends at 20 s.
    fn compute_digest(
        start: &Checkpoint,
        events: &[FeedEvent],
        seconds: u64,
    ) -> Option<ChangeDigest> {
        let mut recorder = DigestRecorder::new(7, start, create_ts(20));
        events.iter().for_each(|event| recorder.record_event(event));
        recorder.get_digest(create_ts(seconds))
    }

    fn create_digest(from_seconds: u64, to_seconds: u64, commits: &[u64]) -> Option<ChangeDigest> {
        let change_hash =
            commits.iter().fold(0, |sum, seconds| add_change_hash(sum, &create_write(*seconds, 1)));
        let (from_ts, to_ts) = (create_ts(from_seconds), create_ts(to_seconds));
        Some(ChangeDigest { from_ts, to_ts, selection_hash: 7, change_hash })
    }

    #[test]
    fn digest_covers_exactly_its_interval() {
        let events = [
            create_txn(2),
            create_resolved(3),
            FeedEvent::TxnPart(create_write(5, 2)),
            create_txn(5),
            create_resolved(8),
            create_resolved(13),
            create_txn(19),
            create_txn(21),
            create_resolved(22),
        ];
        let compute_at = |seconds| compute_digest(&create_checkpoint(1), &events, seconds);
        assert_eq!(compute_at(3), create_digest(1, 3, &[2]));
        assert_eq!(compute_at(8), create_digest(3, 8, &[5, 5, 5]));
        assert_eq!(compute_at(20), create_digest(13, 20, &[19]));
        assert_eq!([0, 1, 6, 13, 22].map(compute_at), [None; 5]);
    }

    #[test]
    fn resumed_feed_continues_only_a_digest_of_its_selection_and_start() {
        let (events, digest) = ([create_txn(4), create_resolved(5)], create_digest(1, 3, &[2]));
        for (digest, expected) in [
            (digest, create_digest(1, 5, &[2, 4])),
            (digest.map(|it| ChangeDigest { selection_hash: 8, ..it }), create_digest(3, 5, &[4])),
            (create_digest(1, 2, &[2]), create_digest(3, 5, &[4])),
        ] {
            let start = Checkpoint { digest, ..create_checkpoint(3) };
            assert_eq!(compute_digest(&start, &events, 5), expected);
        }
    }

    #[test]
    fn digest_has_no_bound_below_a_delivered_change() {
        let events = [
            create_txn(3),
            create_resolved(2),
            create_resolved(3),
            create_txn(4),
            create_resolved(5),
        ];
        let mut start = create_checkpoint(1);
        assert_eq!(compute_digest(&start, &events, 2), None);
        assert_eq!(compute_digest(&start, &events, 5), create_digest(1, 5, &[3, 4]));
        let (first_key, last_key) = ("b".into(), "c".into());
        start.delivered_spans.push(DeliveredSpan { first_key, last_key, timestamp: create_ts(3) });
        assert_eq!(compute_digest(&start, &events, 5), create_digest(3, 5, &[4]));
    }
}
