//! The state of one region's pull, and the rules for changing its source.

use bytes::Bytes;
use torpor_engine::Replacement;
use torpor_proto::message::QueryId;
use torpor_proto::placement::{PULL_REPORT_INTERVAL, RegionReport};
use torpor_proto::raft::LogPosition;
use torpor_proto::{MonotonicTime, Timestamp};

use super::chunk_size::ChunkSize;
use super::import::ImportPermit;
use super::local_source::LocalSource;
use super::pruning::Pruning;
use super::rate_limit::Urgency;
use super::transfer_check::TransferCheck;
use super::{FIRST_CHUNK_DIVISOR, Offer, PendingTable};
use crate::liveness::Liveness;
use crate::region::RegionState;
use crate::worker::Environment;

/// A chunk is late after this many rounds. Its source is then probed, and may be replaced.
pub(super) const CHUNK_TIMEOUT_ROUNDS: u32 = 4;

pub(super) struct Pull {
    pub offer: Offer,
    pub local_source: Option<LocalSource>,
    /// `None` if the range has no rows, or `replacement` or `pruning` removes those that the source lacks.
    pub since: Option<Timestamp>,
    /// The pull creates the replica or its data, and holds its range meanwhile.
    pub is_creation: bool,
    pub replacement: Option<Replacement>,
    /// Present if the pull only frees space in the retained copies, and then releases the range.
    pub pruning: Option<Pruning>,
    /// When the engine refused a chunk, unless it has taken one since.
    pub refused_at: Option<MonotonicTime>,
    /// A pull that removes versions requests nothing until the fence with this sequence has ended.
    pub fence: Option<u64>,
    pub cursor: Bytes,
    pub started_at: MonotonicTime,
    /// The latest round in which the source's store answered.
    pub source_heard_at: MonotonicTime,
    /// `None` while the pull waits for its turn or for `import`.
    pub request: Option<ChunkRequest>,
    /// The request whose chunk a task is writing to the engine.
    pub import: Option<QueryId>,
    pub permit: ImportPermit,
    pub table: Option<PendingTable>,
    pub has_table_failed: bool,
    /// Covers the chunks before `cursor`.
    pub check: TransferCheck,
    /// What the latest request took from the rate limit.
    pub reserved_cost: i64,
    /// Rises with each change of the source, so that two slow ones cannot replace each other for ever.
    pub timeout_doublings: u32,
    pub first_request_at: Option<MonotonicTime>,
    pub last_request_at: MonotonicTime,
    pub chunk_size: ChunkSize,
    /// The region commits nothing until this pull ends.
    pub is_blocking: bool,
    /// A chunk has been imported since the latest report.
    pub has_new_chunk: bool,
    pub next_report_at: MonotonicTime,
    /// Present after the source's last chunk. `import` then names the running task.
    pub replay: Option<Replay>,
}

/// A log-only replica applies its stored entries to the offered state, as if the source had offered a
/// later one. So the engine gets the chunks first, and the entries in their order.
pub(super) enum Replay {
    Reading,
    /// The offer takes on this position and state once the engine has their versions.
    Importing(LogPosition, Box<RegionState>),
}

pub(super) struct ChunkRequest {
    pub id: QueryId,
    pub sent_at: MonotonicTime,
    pub probe_at: MonotonicTime,
    /// It counts in `in_flight_count`, until its source is silent.
    pub is_counted: bool,
    /// It is for the pull's local source, and not for the source of the offer.
    pub is_local: bool,
}

impl Pull {
    pub fn new(offer: Offer, since: Option<Timestamp>, started_at: MonotonicTime) -> Self {
        Self {
            offer,
            local_source: None,
            since,
            is_creation: since.is_none(),
            replacement: None,
            pruning: None,
            refused_at: None,
            fence: None,
            cursor: Bytes::new(),
            started_at,
            source_heard_at: started_at,
            first_request_at: None,
            last_request_at: started_at,
            chunk_size: ChunkSize::default(),
            is_blocking: false,
            has_new_chunk: false,
            next_report_at: started_at + PULL_REPORT_INTERVAL,
            replay: None,
            request: None,
            import: None,
            permit: ImportPermit::default(),
            table: None,
            has_table_failed: false,
            check: TransferCheck::new(since.is_none()),
            reserved_cost: 0,
            timeout_doublings: 0,
        }
    }

    /// Returns whether the range can have rows that the pull has not written.
    pub fn has_local_rows(&self) -> bool {
        self.since.is_some() || self.replacement.is_some() || self.pruning.is_some()
    }

    pub fn is_pruning_for_deferral(&self) -> bool {
        self.pruning.as_ref().is_some_and(|it| it.is_creation_deferred)
    }

    pub fn get_urgency(&self, liveness: &Liveness) -> Urgency {
        if self.is_blocking { Urgency::Blocking } else { self.offer.get_urgency(liveness) }
    }

    pub fn get_chunk_divisor(&self) -> usize {
        if self.cursor.is_empty() && self.offer.is_for_voter() { FIRST_CHUNK_DIVISOR } else { 1 }
    }

    /// Returns the report that is due from a learner's pull, unless that only waits for its source.
    pub fn take_report(&mut self, now: MonotonicTime) -> Option<RegionReport> {
        let is_advancing = self.has_new_chunk || self.request.is_none();
        if now < self.next_report_at || !is_advancing || self.offer.is_for_voter() {
            return None;
        }
        (self.has_new_chunk, self.next_report_at) = (false, now + PULL_REPORT_INTERVAL);
        Some(RegionReport {
            descriptor: self.offer.state.descriptor.clone(),
            replica: self.offer.recipient,
            statistics: None,
            load: None,
            is_retained: false,
        })
    }

    pub fn has_received_data(&self) -> bool {
        !self.cursor.is_empty() || self.import.is_some()
    }

    /// A pull that waits for its fence follows the latest offer, since a new one would need another fence.
    pub fn can_restart_from(&self, offer: &Offer) -> bool {
        self.fence.is_some()
            && offer.recipient == self.offer.recipient
            && offer.applied.index >= self.offer.applied.index
            && offer.get_range() == self.offer.get_range()
    }

    /// A creation that has received nothing has nothing to lose by a change of its source.
    pub fn should_change_source(&self, offer: &Offer, env: &Environment) -> bool {
        let timeout = env.get_rounds(CHUNK_TIMEOUT_ROUNDS << self.timeout_doublings);
        self.is_creation
            && !self.has_received_data()
            && self.offer.recipient == offer.recipient
            && self.offer.source != offer.source
            && env.liveness.can_replicate_to(offer.source.store)
            && (self.first_request_at.is_some_and(|time| env.now - time >= timeout)
                || !env.liveness.can_replicate_to(self.offer.source.store))
    }

    /// The cursor stays valid at another source.
    pub fn can_continue_from(&self, offer: &Offer) -> bool {
        self.has_received_data()
            && offer.recipient == self.offer.recipient
            && offer.applied.index >= self.offer.applied.index
            && offer.state.descriptor.epoch == self.offer.state.descriptor.epoch
            && self.offer.is_exported_alike()
    }

    /// A new source becomes a neighbor only with its first check message.
    pub fn is_source_silent(&self, env: &Environment) -> bool {
        self.replay.is_none()
            && self.fence.is_none()
            && env.now - self.started_at >= env.config.tuning.get_response_timeout()
            && !env.liveness.can_replicate_to(self.offer.source.store)
    }
}
