//! The collection point that tells stores which history they may drop.

use std::time::Duration;

use torpor_proto::placement::CollectionPoint;
use torpor_proto::{MonotonicTime, Timestamp};
use torpor_raft::RaftGroup;

use super::Leadership;
use crate::clock::ClockReading;
use crate::config::Tuning;
use crate::state::{Command, MAX_COLLECTION_STEP, State};

/// While timestamps are ahead of the median clock by at most this much, retry records are collected
/// by that clock, so that a gRPC client which takes `first_try_ms` from its own clock can write.
const MAX_RETRY_EXTENSION: Duration = Duration::from_secs(24 * 3600);

/// Tells elapsed time from a step of the timestamps, which would otherwise collect recent history
/// and the retry records of transactions in flight.
#[derive(Default)]
pub(super) struct CollectionClock {
    /// The latest timestamp that no unconfirmed step precedes, and when it was observed.
    confirmed: Option<(Timestamp, MonotonicTime)>,
}

impl CollectionClock {
    /// Is bounded by an issued timestamp, so it never passes a fresh read. The named feeds lower it
    /// when it is applied.
    fn compute_point(
        &mut self,
        state: &State,
        last_issued: Timestamp,
        reading: ClockReading,
    ) -> CollectionPoint {
        let (settings, now) = (&state.directory.settings, reading.monotonic);
        let (confirmed_ts, confirmed_time) = *self.confirmed.get_or_insert_with(|| {
            (find_previous_collection_ts(state).unwrap_or(last_issued), now)
        });
        let elapsed = now - confirmed_time;
        let expected_ts = confirmed_ts.saturating_add(elapsed);
        let is_step = last_issued > expected_ts.saturating_add(MAX_COLLECTION_STEP);
        // Once `retention` has elapsed since the step, everything before the step is old enough.
        let get_current_ts =
            |retention| if is_step && elapsed < retention { expected_ts } else { last_issued };
        let history_ts = get_current_ts(settings.history_retention);
        let retry_ts = get_current_ts(settings.retry_window);
        if history_ts.min(retry_ts) == last_issued {
            self.confirmed = Some((last_issued, now));
        }
        let retry_ts = Timestamp::from_physical_ms(reading.median_ms)
            .clamp(retry_ts.saturating_sub(MAX_RETRY_EXTENSION), retry_ts);
        CollectionPoint {
            history_ts: history_ts.saturating_sub(settings.history_retention),
            first_try_ms: retry_ts.saturating_sub(settings.retry_window).physical_ms(),
        }
    }
}

/// Returns the time from which an earlier leader computed the stored point, if there is one. So a
/// step stays unconfirmed across leader changes.
fn find_previous_collection_ts(state: &State) -> Option<Timestamp> {
    let (point, settings) = (state.store_collection_point, &state.directory.settings);
    let retry_ts = Timestamp::from_physical_ms(point.first_try_ms);
    (point.first_try_ms > 0).then(|| {
        let history_ts = point.history_ts.saturating_add(settings.history_retention);
        history_ts.max(retry_ts.saturating_add(settings.retry_window))
    })
}

impl Leadership {
    /// Waits for a directory entry in flight, which may be a setting that retains more.
    pub(super) fn advance_collection_point(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        last_issued: Timestamp,
        reading: ClockReading,
        tuning: &Tuning,
    ) {
        if last_issued == Timestamp::ZERO {
            return;
        }
        let current = self.proposed_collection_point.merge(state.store_collection_point);
        let point = self.collection_clock.compute_point(state, last_issued, reading);
        let interval = tuning.collection_interval;
        let delayed = CollectionPoint {
            history_ts: point.history_ts.saturating_sub(interval),
            first_try_ms: point.first_try_ms.saturating_sub(interval.as_millis() as u64),
        };
        if current.merge(delayed) != current && raft.get_applied().index >= self.directory_index {
            self.proposed_collection_point = point;
            raft.propose(Command::CollectSpans(self.proposed_collection_point).encode());
        }
    }
}
