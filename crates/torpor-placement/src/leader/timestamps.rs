//! Issues timestamps below a replicated bound.

use std::time::Duration;

use torpor_proto::Timestamp;
pub(crate) use torpor_proto::timeline::BOUND_LEAD;
use torpor_proto::timeline::{Timeline, TimelineId};

use super::physical_time::PhysicalTime;
use crate::clock::ClockReading;

/// The bound is renewed when the clock is this close to it, so that no request waits for a sync.
const RENEWAL_LEAD: Duration = Duration::from_millis(150);
/// The space that is kept above the last timestamp, which is ahead of the clock after a quick leader
/// change. It is small, so that repeated leader changes do not push timestamps further ahead.
const MIN_HEADROOM: Duration = Duration::from_millis(4);
/// While a renewal is late, timestamps stay just below the bound, up to this far behind the clock.
const MAX_LAG: Duration = Duration::from_secs(1);

/// Lives for one term, so nothing from an earlier leadership of this process can leak into it.
pub(crate) struct TimestampAllocator {
    last_issued: Timestamp,
    committed_bound: Timestamp,
    proposed_bound: Timestamp,
    physical_time: PhysicalTime,
    /// The smallest timestamp of the current physical millisecond.
    clock: Timestamp,
    has_timeline: bool,
}

impl TimestampAllocator {
    /// `bound` reflects every entry of earlier terms, so no earlier leader issued anything above it.
    pub fn new(bound: Timestamp, reading: ClockReading) -> Self {
        // A new leader cannot tell a step from an outage, so it follows a median that is ahead. The
        // minimum is below its predecessor's time, so that leader changes do not add up to a lead.
        let min_ms = bound.saturating_sub(2 * BOUND_LEAD).physical_ms();
        Self {
            physical_time: PhysicalTime::new(reading.monotonic, reading.median_ms.max(min_ms)),
            last_issued: bound,
            committed_bound: bound,
            proposed_bound: bound,
            clock: Timestamp::ZERO,
            has_timeline: false,
        }
    }

    pub fn update(&mut self, reading: ClockReading, committed_bound: Timestamp) {
        let physical_ms = self.physical_time.advance_time(reading.monotonic, reading.median_ms);
        self.clock = Timestamp::from_physical_ms(physical_ms);
        self.committed_bound = committed_bound;
    }

    pub fn get_last_issued(&self) -> Timestamp {
        self.last_issued
    }

    /// Returns the last issued timestamp without its lead over the clock. That lead follows a leader
    /// change, and is no elapsed time.
    pub fn get_elapsed_ts(&self) -> Timestamp {
        self.last_issued.min(self.clock)
    }

    /// Unlike the last issued timestamp, it also advances while nobody asks for one.
    pub fn get_current_ts(&self) -> Timestamp {
        self.last_issued.max(self.clock)
    }

    /// Returns the first of `count` consecutive timestamps, or `None` until the bound is renewed.
    pub fn allocate_timestamps(&mut self, count: u64) -> Option<Timestamp> {
        if self.clock > self.committed_bound.saturating_add(MAX_LAG) {
            return None;
        }
        let floor = self.clock.min(self.committed_bound.saturating_sub(MIN_HEADROOM));
        let first = self.last_issued.max(floor).next();
        let last = Timestamp(first.0 + count - 1);
        (last <= self.committed_bound).then(|| {
            self.last_issued = last;
            first
        })
    }

    /// Returns the timeline to replicate at the start of the term, and after the leader has stalled.
    /// No later timestamp is at or below its ID, whose counter comes from `random`.
    pub fn take_timeline(&mut self, random: u64) -> Option<Timeline> {
        let previous_end_ts = self.proposed_bound;
        if self.has_timeline && self.clock <= previous_end_ts.saturating_add(MAX_LAG) {
            return None;
        }
        let base_ts =
            previous_end_ts.next().max(self.clock.saturating_sub(Duration::from_millis(1)));
        let start_ts = Timestamp(base_ts.0 + random % (1 << Timestamp::COUNTER_BITS));
        (self.has_timeline, self.last_issued, self.proposed_bound) = (true, start_ts, start_ts);
        Some(Timeline { id: TimelineId(start_ts), previous_end_ts, is_contiguous: true })
    }

    pub fn get_proposed_bound(&self) -> Timestamp {
        self.proposed_bound
    }

    /// Returns the next bound to replicate, when one is due or the last is below `min_bound`.
    pub fn take_renewal(&mut self, min_bound: Timestamp) -> Option<Timestamp> {
        let get_bound = |lead, headroom| {
            self.clock
                .saturating_add(lead)
                .max(self.last_issued.saturating_add(headroom))
                .max(min_bound)
        };
        if self.proposed_bound >= get_bound(RENEWAL_LEAD, MIN_HEADROOM) {
            return None;
        }
        self.proposed_bound = get_bound(BOUND_LEAD, 2 * MIN_HEADROOM);
        Some(self.proposed_bound)
    }
}
