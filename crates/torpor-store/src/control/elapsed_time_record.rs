//! Keeps the placement service's record of elapsed time current, for the deadlines of keys.
//!
//! A store cannot date by itself what was committed while it saw no timestamps.

use std::sync::Arc;
use std::time::Duration;

use torpor_proto::elapsed_time::ElapsedTime;
use torpor_proto::{MonotonicTime, Timestamp};

/// A longer step of either time between two rounds outdates the record.
const MAX_STEP: Duration = Duration::from_millis(500);
/// A worker keeps a limited number of its own observations, so even a steady store needs a new record.
const MAX_RECORD_AGE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct ElapsedTimeRecord {
    /// With its arrival.
    record: Option<(Arc<ElapsedTime>, MonotonicTime)>,
    /// The latest round timestamp, and when it was first seen.
    round: (Timestamp, MonotonicTime),
}

impl ElapsedTimeRecord {
    /// Returns `None` while a new record is needed.
    pub fn get_record(&self) -> Option<Arc<ElapsedTime>> {
        self.record.as_ref().map(|(record, _)| record.clone())
    }

    pub fn set_record(&mut self, record: Arc<ElapsedTime>, now: MonotonicTime) {
        self.record = Some((record, now));
    }

    pub fn observe_round(&mut self, round_ts: Timestamp, now: MonotonicTime) {
        let (previous_ts, previous_time) = self.round;
        if round_ts > previous_ts {
            self.round = (round_ts, now);
            let has_step =
                now - previous_time > MAX_STEP || round_ts.saturating_sub(MAX_STEP) > previous_ts;
            self.record.take_if(|(_, arrival)| has_step || now - *arrival > MAX_RECORD_AGE);
        }
    }
}
