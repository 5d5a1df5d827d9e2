//! The collection point that tells stores which history they may drop.

use std::time::Duration;

use torpor_proto::placement::CollectionPoint;
use torpor_proto::{MonotonicTime, Timestamp};
use torpor_raft::RaftGroup;

use super::Leadership;
use crate::clock::ClockReading;
use crate::config::Tuning;
use crate::point_age::PointObservations;
use crate::state::{Command, MAX_COLLECTION_STEP, State};

/// While timestamps are ahead of the median clock by at most this much, retry records are collected
/// by that clock, so that a gRPC client which takes `first_try_ms` from its own clock can write.
const MAX_RETRY_EXTENSION: Duration = Duration::from_secs(24 * 3600);
/// For this long, a new leader accepts evidence of the length of the outage before its term.
const OUTAGE_EVIDENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Tells elapsed time from a step of the timestamps, which would otherwise collect recent history
/// and the retry records of transactions in flight.
#[derive(Default)]
pub(super) struct CollectionClock {
    history: StepFilter,
    retry_records: StepFilter,
    inherited: Option<InheritedPoint>,
    observations: PointObservations,
}

/// What the earlier leaders had reached when this one first computed a point.
struct InheritedPoint {
    point: CollectionPoint,
    history_ts: Option<Timestamp>,
    retry_ts: Option<Timestamp>,
    time: MonotonicTime,
    /// The proven age of `point` at `time`.
    age: Duration,
}

/// Ignores each step for at least one retention period, after which everything before it is old enough.
#[derive(Default)]
struct StepFilter {
    /// The previous timestamp, and when it was observed.
    previous: Option<(Timestamp, MonotonicTime)>,
    /// The timestamp that was expected at each step that is still ignored, the oldest first.
    steps: Vec<(Timestamp, MonotonicTime)>,
}

impl StepFilter {
    /// `inherited_ts` is the point that an earlier leader would have by now, so that a step stays ignored
    /// across leader changes.
    fn remove_steps(
        &mut self,
        (elapsed_ts, now): (Timestamp, MonotonicTime),
        retention: Duration,
        ignored_duration: Duration,
        inherited_ts: Option<Timestamp>,
    ) -> Timestamp {
        let (previous_ts, previous_time) = *self.previous.get_or_insert((
            inherited_ts.map_or(elapsed_ts, |ts| ts.saturating_add(retention)),
            now,
        ));
        let expected_ts = previous_ts.saturating_add(now - previous_time);
        if elapsed_ts > expected_ts.saturating_add(MAX_COLLECTION_STEP) {
            self.steps.push((expected_ts, now));
        }
        // A pause between two timestamps is no step.
        if elapsed_ts != previous_ts {
            self.previous = Some((elapsed_ts, now));
        }
        self.steps.retain(|(_, time)| now - *time < ignored_duration);
        let oldest_step = self.steps.first();
        oldest_step.map_or(elapsed_ts, |(ts, time)| elapsed_ts.min(ts.saturating_add(now - *time)))
    }
}

impl CollectionClock {
    /// Returns the points of the history and of the retry records. The filters start again from them if
    /// another node has just shown that the outage was longer.
    fn extrapolate_inherited_point(
        &mut self,
        state: &State,
        now: MonotonicTime,
    ) -> [Option<Timestamp>; 2] {
        let inherited = self.inherited.get_or_insert_with(|| InheritedPoint {
            point: state.store_collection_point,
            history_ts: find_history_point(state),
            retry_ts: find_retry_point(state),
            time: now,
            age: Duration::ZERO,
        });
        let elapsed = now - inherited.time;
        let age = self.observations.get_age(inherited.point, now).saturating_sub(elapsed);
        if age > inherited.age && elapsed < OUTAGE_EVIDENCE_TIMEOUT {
            inherited.age = age;
            (self.history, self.retry_records) = Default::default();
        }
        [inherited.history_ts, inherited.retry_ts]
            .map(|ts| Some(ts?.saturating_add(inherited.age + elapsed)))
    }

    /// Is bounded by an issued timestamp, so it never passes a fresh read. The named feeds lower it
    /// when it is applied.
    fn compute_point(
        &mut self,
        state: &State,
        elapsed_ts: Timestamp,
        reading: ClockReading,
    ) -> CollectionPoint {
        let (settings, current) = (&state.directory.settings, (elapsed_ts, reading.monotonic));
        let [history_ts, retry_ts] = self.extrapolate_inherited_point(state, reading.monotonic);
        let (retention, window) = (settings.history_retention, settings.retry_window);
        let history_ts = self.history.remove_steps(current, retention, retention, history_ts);
        // Once this point has followed a wrong step, it refuses every write that a correct clock has dated.
        let retry_ts =
            self.retry_records.remove_steps(current, window, window.max(retention), retry_ts);
        let retry_ts = Timestamp::from_physical_ms(reading.median_ms)
            .clamp(retry_ts.saturating_sub(MAX_RETRY_EXTENSION), retry_ts);
        CollectionPoint {
            history_ts: history_ts.saturating_sub(settings.history_retention),
            first_try_ms: retry_ts.saturating_sub(settings.retry_window).physical_ms(),
        }
    }
}

fn find_retry_point(state: &State) -> Option<Timestamp> {
    let first_try_ms = state.store_collection_point.first_try_ms;
    (first_try_ms > 0).then(|| Timestamp::from_physical_ms(first_try_ms))
}

fn find_history_point(state: &State) -> Option<Timestamp> {
    let (retry_point, settings) = (find_retry_point(state)?, &state.directory.settings);
    let point = state.store_collection_point.history_ts.max(state.span_points.get_max_ts());
    let mut highest_points = state.span_points.clone();
    highest_points.apply_collection(state.feeds.limit_span_points(Timestamp::MAX));
    if point < highest_points.get_max_ts() {
        return Some(point);
    }
    // Named feeds hold every key, so the stored point does not show the earlier leader's time.
    let current_ts = retry_point.saturating_add(settings.retry_window);
    Some(point.max(current_ts.saturating_sub(settings.history_retention)))
}

impl Leadership {
    pub fn set_point_observations(&mut self, observations: PointObservations) {
        self.collection_clock.observations = observations;
    }

    /// Waits for a directory entry in flight, which may be a setting that retains more.
    pub(super) fn advance_collection_point(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        elapsed_ts: Timestamp,
        reading: ClockReading,
        tuning: &Tuning,
    ) {
        if elapsed_ts == Timestamp::ZERO {
            return;
        }
        let current = self.proposed_collection_point.merge(state.store_collection_point);
        let point = self.collection_clock.compute_point(state, elapsed_ts, reading);
        let interval = tuning.collection_interval;
        let delayed = CollectionPoint {
            history_ts: point.history_ts.saturating_sub(interval),
            first_try_ms: point.first_try_ms.saturating_sub(interval.as_millis() as u64),
        };
        if current.merge(delayed) != current && raft.get_applied().index >= self.directory_index {
            self.proposed_collection_point = point;
            raft.propose(Command::CollectHistory(self.proposed_collection_point).encode());
        }
    }
}
