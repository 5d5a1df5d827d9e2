//! The proof that a feed's position has survived a [restart](torpor_proto::timeline::Restart).
//!
//! A bound that is committed after some changes were received is only on disks that have those changes.
//! A feed requests such bounds in the background, so that no event waits for one. A hash covers the
//! changes since then, and a replay shows whether this history has the same.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::feed::FeedFilter;
use torpor_proto::named_feed::ChangeTotal;
use torpor_proto::timeline::Restart;
use torpor_proto::{KeyRange, Timestamp, codec};

/// The stores save a timestamp once a second. Only those show how far the disks had come if the members
/// are lost, so a digest uses a bound once the stores have passed it by this much.
const MIN_BOUND_AGE: Duration = Duration::from_millis(1250);
/// No further interval starts while a feed with this many has stalled.
const MAX_INTERVAL_COUNT: usize = 6;
/// The table keeps this many digests before the latest one that was requested.
const KEPT_DIGEST_COUNT: usize = 1024;
/// 3 MiB, for a consumer that is far behind its feed or requests no checkpoint.
const MAX_DIGEST_COUNT: usize = 1 << 16;

/// Describes the changes that a feed has delivered above `from_ts`, when its checkpoint is at `to_ts`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeDigest {
    pub from_ts: Timestamp,
    pub to_ts: Timestamp,
    /// A bound that was requested after everything up to `from_ts` had been received. Zero if nothing was.
    pub bound_ts: Timestamp,
    /// Of the feed's ranges and filter.
    pub selection_hash: u32,
    pub change_hash: u32,
    /// See [`ChangeTotal`]. Release 0.2.0 wrote none.
    pub total_hash: Option<u32>,
}

impl ChangeDigest {
    /// Starts a chain of checkpoints. Its total begins at a value that tells it from other chains.
    pub(crate) fn new(start_ts: Timestamp, bound_ts: Timestamp, selection_hash: u32) -> Self {
        let total_hash = Some(hash_changes(start_ts, 1).reverse_bits() ^ selection_hash);
        Self {
            from_ts: start_ts,
            to_ts: start_ts,
            bound_ts,
            selection_hash,
            change_hash: 0,
            total_hash,
        }
    }

    /// Lists the timestamps above which the sum is known, each with that sum. Any one proves the position.
    pub(crate) fn list_expected_hashes(
        self,
        acknowledged: Option<ChangeTotal>,
    ) -> Vec<(Timestamp, u32)> {
        let acknowledged =
            acknowledged.filter(|it| self.from_ts < it.timestamp && it.timestamp <= self.to_ts);
        let since_acknowledgement =
            (acknowledged.zip(self.total_hash)).map(|(start, total_hash)| {
                (start.timestamp, total_hash.wrapping_sub(start.total_hash))
            });
        since_acknowledgement.into_iter().chain([(self.from_ts, self.change_hash)]).collect()
    }
}

/// `ranges` are normalized.
pub(crate) fn hash_selection(ranges: &[KeyRange], filter: &FeedFilter) -> u32 {
    let mut filter = FeedFilter { has_old_values: false, ..filter.clone() };
    filter.skipped_origins.sort_unstable();
    codec::compute_checksum(&(ranges, filter))
}

/// A sum of these depends neither on the order of the transactions, nor on how they are divided.
pub(crate) fn hash_changes(commit_ts: Timestamp, change_count: usize) -> u32 {
    (crc32fast::hash(&commit_ts.0.to_le_bytes()) | 1).wrapping_mul(change_count as u32)
}

/// The sums over the changes above `from_ts`.
#[derive(Default)]
struct Interval {
    from_ts: Timestamp,
    bound_ts: Option<Timestamp>,
    received_hash: u32,
    delivered_hash: u32,
}

/// Follows the changes of one feed.
pub(crate) struct DigestRecorder {
    selection_hash: u32,
    received_total_hash: u32,
    delivered_total_hash: u32,
    /// No change above this timestamp has been counted.
    newest_ts: Timestamp,
    /// Ascending. The digests use the first, which has a bound.
    intervals: VecDeque<Interval>,
}

impl DigestRecorder {
    /// `digest` covers no change above `newest_ts`.
    pub fn new(digest: ChangeDigest, newest_ts: Timestamp) -> Self {
        let ChangeDigest { from_ts, bound_ts, selection_hash, change_hash, .. } = digest;
        let interval = Interval {
            from_ts,
            bound_ts: Some(bound_ts),
            received_hash: change_hash,
            delivered_hash: change_hash,
        };
        let total_hash = digest.total_hash.unwrap_or_default();
        Self {
            selection_hash,
            received_total_hash: total_hash,
            delivered_total_hash: total_hash,
            newest_ts,
            intervals: [interval].into(),
        }
    }

    pub fn record_receipt(&mut self, commit_ts: Timestamp, change_count: usize) {
        let hash = hash_changes(commit_ts, change_count);
        self.newest_ts = self.newest_ts.max(commit_ts);
        self.received_total_hash = self.received_total_hash.wrapping_add(hash);
        for interval in self.intervals.iter_mut().take_while(|it| it.from_ts < commit_ts) {
            interval.received_hash = interval.received_hash.wrapping_add(hash);
        }
    }

    pub fn record_delivery(&mut self, commit_ts: Timestamp, change_count: usize) {
        let hash = hash_changes(commit_ts, change_count);
        self.delivered_total_hash = self.delivered_total_hash.wrapping_add(hash);
        for interval in self.intervals.iter_mut().take_while(|it| it.from_ts < commit_ts) {
            interval.delivered_hash = interval.delivered_hash.wrapping_add(hash);
        }
    }

    /// Starts an interval at the feed's `minimum`, or above it if changes beyond it have been counted.
    pub fn start_interval(&mut self, minimum: Timestamp) {
        let from_ts = minimum.max(self.newest_ts);
        if self.intervals.len() < MAX_INTERVAL_COUNT
            && self.intervals.iter().all(|it| it.from_ts < from_ts)
        {
            self.intervals.push_back(Interval { from_ts, ..Interval::default() });
        }
    }

    /// Returns the start of the shortest digest that a bound for `minimum` allows.
    pub fn find_provable_ts(&self, minimum: Timestamp) -> Timestamp {
        self.intervals
            .iter()
            .rfind(|it| it.from_ts <= minimum)
            .unwrap_or(&self.intervals[0])
            .from_ts
    }

    /// `bound_ts` was requested when the feed had received everything up to `minimum`.
    pub fn record_bound(&mut self, minimum: Timestamp, bound_ts: Timestamp) {
        for interval in self.intervals.iter_mut().take_while(|it| it.from_ts <= minimum) {
            interval.bound_ts.get_or_insert(bound_ts);
        }
    }

    /// `bound_ts` was requested after a page of the initial scan.
    pub fn record_scan_bound(&mut self, bound_ts: Timestamp) {
        self.intervals[0].bound_ts = Some(bound_ts);
    }

    /// Shortens the digests, now that a store has resolved `resolved_ts`.
    pub fn drop_proven_intervals(&mut self, resolved_ts: Timestamp) {
        let is_saved = |bound_ts: Timestamp| bound_ts.saturating_add(MIN_BOUND_AGE) <= resolved_ts;
        while self.intervals.get(1).is_some_and(|it| it.bound_ts.is_some_and(is_saved)) {
            self.intervals.pop_front();
        }
    }

    pub fn get_delivered_digest(&self, to_ts: Timestamp) -> ChangeDigest {
        self.build_digest(&self.intervals[0], to_ts)
    }

    /// Also covers the changes that the feed holds. It is the shortest one that `restart` allows.
    pub fn get_received_digest(&self, to_ts: Timestamp, restart: Restart) -> ChangeDigest {
        let is_reached = |it: &&Interval| it.bound_ts.is_some_and(|ts| restart.has_reached(ts));
        let interval = self.intervals.iter().rfind(is_reached).unwrap_or(&self.intervals[0]);
        let (change_hash, total_hash) = (interval.received_hash, Some(self.received_total_hash));
        ChangeDigest { change_hash, total_hash, ..self.build_digest(interval, to_ts) }
    }

    fn build_digest(&self, interval: &Interval, to_ts: Timestamp) -> ChangeDigest {
        let Interval { from_ts, bound_ts, delivered_hash: change_hash, .. } = *interval;
        let bound_ts = bound_ts.expect("the interval has a bound");
        let (selection_hash, total_hash) = (self.selection_hash, Some(self.delivered_total_hash));
        ChangeDigest { from_ts, to_ts, bound_ts, selection_hash, change_hash, total_hash }
    }
}

/// The digests of a feed's recent checkpoints.
#[derive(Default)]
pub(crate) struct DigestTable {
    /// Ascending. Each digest is valid from its timestamp here up to its `to_ts`.
    entries: VecDeque<(Timestamp, ChangeDigest)>,
}

impl DigestTable {
    pub fn add_digest(&mut self, digest: ChangeDigest) {
        match self.entries.back_mut() {
            Some((_, last)) if ChangeDigest { to_ts: digest.to_ts, ..*last } == digest => {
                *last = digest
            }
            _ => {
                if self.entries.len() == MAX_DIGEST_COUNT {
                    self.entries.pop_front();
                }
                self.entries.push_back((digest.to_ts, digest));
            }
        }
    }

    pub fn get_digest(&mut self, to_ts: Timestamp) -> Option<ChangeDigest> {
        let index =
            self.entries.partition_point(|(first_ts, _)| *first_ts <= to_ts).checked_sub(1)?;
        let (_, digest) = self.entries[index];
        self.entries.drain(..index.saturating_sub(KEPT_DIGEST_COUNT));
        (to_ts <= digest.to_ts).then_some(ChangeDigest { to_ts, ..digest })
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::timeline::TimelineId;

    use super::*;

    const EARLY_RESTART: Restart = Restart { id: TimelineId::UNKNOWN, reached_ts: Timestamp::ZERO };

    fn create_ts(seconds: u64) -> Timestamp {
        Timestamp::from_physical_ms(1000 * seconds)
    }

    /// Has received changes at 2, 4 and 6 s, with the start of an interval between the last two.
    fn create_recorder() -> DigestRecorder {
        let digest = ChangeDigest::new(create_ts(1), Timestamp::ZERO, 7);
        let mut recorder = DigestRecorder::new(digest, create_ts(1));
        recorder.record_receipt(create_ts(2), 1);
        recorder.record_receipt(create_ts(4), 3);
        recorder.start_interval(create_ts(3));
        recorder.record_receipt(create_ts(6), 1);
        recorder
    }

    #[test]
    fn digest_is_shortened_only_by_a_saved_bound_that_follows_its_changes() {
        for (minimum, resolved, expected) in [(3, 20, (1, 0)), (4, 11, (1, 0)), (4, 12, (4, 10))] {
            let mut recorder = create_recorder();
            recorder.record_bound(create_ts(minimum), create_ts(10));
            recorder.drop_proven_intervals(create_ts(resolved));
            let digest = recorder.get_received_digest(create_ts(5), EARLY_RESTART);
            assert_eq!(
                (digest.from_ts, digest.bound_ts),
                (create_ts(expected.0), create_ts(expected.1))
            );
            assert_eq!(digest.change_hash == hash_changes(create_ts(6), 1), expected.0 == 4);
        }
    }

    #[test]
    fn digests_agree_once_every_part_is_delivered() {
        let (mut recorder, to_ts) = (create_recorder(), create_ts(6));
        for (seconds, change_count) in [(2, 1), (6, 1), (4, 2), (4, 1)] {
            assert_ne!(
                recorder.get_delivered_digest(to_ts),
                recorder.get_received_digest(to_ts, EARLY_RESTART)
            );
            recorder.record_delivery(create_ts(seconds), change_count);
        }
        assert_eq!(
            recorder.get_delivered_digest(to_ts),
            recorder.get_received_digest(to_ts, EARLY_RESTART)
        );
    }

    #[test]
    fn table_has_digests_only_between_equal_ones_and_for_a_late_consumer() {
        let (mut table, start) =
            (DigestTable::default(), ChangeDigest::new(create_ts(1), Timestamp::ZERO, 7));
        for index in 2..5000 {
            table.add_digest(ChangeDigest {
                to_ts: create_ts(10 * index),
                change_hash: index as u32 / 2,
                ..start
            });
        }
        let hashes =
            [19, 20, 25, 35, 40].map(|it| table.get_digest(create_ts(it)).map(|it| it.change_hash));
        assert_eq!(hashes, [None, Some(1), Some(1), None, Some(2)]);
    }
}
