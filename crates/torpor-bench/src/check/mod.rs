//! The answer checks. They run during the load, in memory that does not grow with its duration.
//!
//! - Each row has a *floor*: the newest version that is known to be committed. A read takes the
//!   floor before it is sent, and must not return less (`reads`).
//! - Each write is in a ledger from before it is sent until it is both acknowledged and delivered by
//!   the feed (`ledger`, `feed`).
//! - A version that a read returns above the floor must appear in the feed (`history`). The feed
//!   holds no failed write, so no read returns one.
//!
//! A write with an unknown outcome raises no floor and need not be delivered. Once a read or the
//! feed shows it, it counts as committed.

mod feed;
mod history;
mod ledger;
mod reads;
mod row_state;
#[cfg(test)]
mod tests;
mod violation;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use smallvec::SmallVec;
use torpor_proto::{Timestamp, cpu_cache};

pub use self::feed::FeedChecker;
use self::history::History;
pub use self::ledger::WriteOutcome;
use self::ledger::{Digest, Ledger, Mismatch};
use self::row_state::{RowState, Version};
pub use self::violation::{Findings, ViolationKind};
use crate::key_partition::KeyPartition;
use crate::key_space::{EventId, KeySpace, RowIndex, Target};
use crate::value::{Checksum, WriteId};

/// The balance of every account after the preload.
pub const INITIAL_BALANCE: i64 = 1_000_000;

pub type WriteSet = SmallVec<[(Target, Checksum); 3]>;

/// A write that has been registered and can be sent.
pub struct PendingWrite {
    id: WriteId,
    write_set: WriteSet,
    prior_commit_ts: Timestamp,
}

/// Shared by the threads of one process.
pub struct Checker {
    key_space: Arc<KeySpace>,
    /// The feed covers only these rows.
    partition: KeyPartition,
    process_index: u16,
    rows: Box<[Mutex<RowState>]>,
    /// By shard index.
    ledgers: Box<[CachePadded<Mutex<Ledger>>]>,
    /// Padded, like the other fields that each transaction writes, since every operation reads the rest.
    history: CachePadded<Mutex<History>>,
    /// Every write of this run at or below this timestamp is either in the preload or in `rows`.
    resolved_ts: AtomicU64,
    highest_acknowledged_ts: CachePadded<AtomicU64>,
    findings: Mutex<Findings>,
}

impl Checker {
    pub fn new(key_space: Arc<KeySpace>, process_index: u16, shard_count: usize) -> Self {
        Self {
            process_index,
            rows: (0..key_space.count_rows()).map(|_| Mutex::default()).collect(),
            ledgers: (0..shard_count).map(|_| CachePadded::default()).collect(),
            history: CachePadded::default(),
            resolved_ts: AtomicU64::new(0),
            highest_acknowledged_ts: CachePadded::default(),
            findings: Mutex::default(),
            partition: KeyPartition::cover_all(key_space.clone()),
            key_space,
        }
    }

    pub fn with_partition(self, partition: KeyPartition) -> Self {
        Self { partition, ..self }
    }

    pub fn get_partition(&self) -> &KeyPartition {
        &self.partition
    }

    /// Returns whether this process's feed delivers the writes of `row`.
    pub fn is_followed(&self, row: RowIndex) -> bool {
        self.partition.contains_row(row)
    }

    pub fn get_resolved_ts(&self) -> Timestamp {
        Timestamp(self.resolved_ts.load(Ordering::Acquire))
    }

    pub fn get_findings(&self) -> Findings {
        let reads_not_compared_with_feed = self.history.lock().dropped_count;
        Findings { reads_not_compared_with_feed, ..self.findings.lock().clone() }
    }

    /// Returns an ID for a new event of `row`, above every event that this process knows.
    pub fn allocate_event(&self, row: RowIndex) -> EventId {
        let mut state = self.get_row(row).lock();
        state.next_event_number += 1;
        EventId { number: state.next_event_number - 1, process_index: self.process_index }
    }

    /// Returns `None`, and the write must not be sent, if too many writes await the feed.
    pub fn begin_write(&self, id: WriteId, write_set: WriteSet) -> Option<PendingWrite> {
        let mut digest = Digest::default();
        let followed = write_set.iter().filter(|(target, _)| self.is_followed(target.get_row()));
        followed.for_each(|(_, checksum)| digest.add(*checksum));
        let prior_commit_ts = Timestamp(self.highest_acknowledged_ts.load(Ordering::Acquire));
        let is_added =
            self.ledgers[usize::from(id.shard_index)].lock().try_add(id.sequence, digest);
        is_added.then_some(PendingWrite { id, write_set, prior_commit_ts })
    }

    pub fn finish_write(&self, write: PendingWrite, outcome: WriteOutcome) {
        let PendingWrite { id, write_set, prior_commit_ts } = write;
        if let WriteOutcome::Committed(commit_ts) = outcome {
            self.highest_acknowledged_ts.fetch_max(commit_ts.0, Ordering::AcqRel);
            for (target, checksum) in write_set {
                self.record_committed(target, commit_ts, checksum);
            }
            if commit_ts <= prior_commit_ts {
                let description = format!(
                    "committed at {commit_ts}, but began after the commit at {prior_commit_ts}"
                );
                self.report_mismatch(id, (ViolationKind::RealTimeOrder, description));
            }
        }
        let ledger = &self.ledgers[usize::from(id.shard_index)];
        let result = ledger.lock().record_outcome(id.sequence, outcome);
        result.unwrap_or_else(|mismatch| self.report_mismatch(id, mismatch));
    }

    /// Raises the floor of `target` to a version that is known to be committed.
    pub fn record_committed(&self, target: Target, commit_ts: Timestamp, checksum: Checksum) {
        match target {
            Target::Row(row) => {
                let mut state = self.get_row(row).lock();
                if commit_ts > state.newest.commit_ts {
                    state.newest = Version { commit_ts, checksum };
                }
            }
            Target::Event(row, event) => {
                let mut state = self.get_row(row).lock();
                state.next_event_number =
                    state.next_event_number.max(event.number.saturating_add(1));
                if event.process_index == self.process_index {
                    state.events.insert(event.number);
                }
            }
        }
    }

    /// Checks what still awaits the feed. Call it after every operation has finished, and the
    /// resolved timestamp has then passed a fresh timestamp.
    pub fn check_remaining(&self) {
        self.check_delivered_through(Timestamp::MAX);
    }

    fn check_delivered_through(&self, resolved_ts: Timestamp) {
        for (shard_index, ledger) in (0..).zip(&self.ledgers) {
            let missing = ledger.lock().take_missing(resolved_ts);
            for (sequence, commit_ts) in missing {
                let id = WriteId { process_index: self.process_index, shard_index, sequence };
                let description = format!("was acknowledged at {commit_ts}, but not delivered");
                self.report_mismatch(id, (ViolationKind::FeedMissing, description));
            }
        }
        let undelivered = self.history.lock().take_undelivered(resolved_ts);
        for version in undelivered {
            let description = format_args!("a read returned {version:?}, which the feed lacks");
            self.report(ViolationKind::UncommittedRead, description);
        }
    }

    pub fn prefetch_row(&self, row: RowIndex) {
        cpu_cache::prefetch(self.get_row(row));
    }

    fn get_row(&self, row: RowIndex) -> &Mutex<RowState> {
        &self.rows[row.0 as usize]
    }

    fn report_mismatch(&self, id: WriteId, (kind, description): Mismatch) {
        self.report(kind, format_args!("{id:?} {description}"));
    }

    #[cold]
    fn report(&self, kind: ViolationKind, description: std::fmt::Arguments<'_>) {
        self.findings.lock().add_violation(kind, description);
    }
}
