//! The GC safe points that a member may give to stores.
//!
//! A collection cannot be undone. If an old disk lost its entry, the service would promise history that is gone.

use torpor_proto::LogIndex;
use torpor_proto::placement::GcSafePoint;

use crate::feeds::LazyRangeSafePoints;
use crate::state::State;

#[derive(Default)]
struct Points {
    gc_safe_point: GcSafePoint,
    /// They also rise while `gc_safe_point` is constant: a feed can hold its history, and a raised
    /// retry window its first try.
    range_safe_points: LazyRangeSafePoints,
    /// The bound of the timestamps when these points were read.
    time_ms: u64,
}

#[derive(Default)]
pub(super) struct SafePoints {
    safe_index: LogIndex,
    points: Points,
    /// Later points, with the index at which they were applied.
    unsafe_points: Option<(LogIndex, Points)>,
}

impl SafePoints {
    pub fn record_safe_index(&mut self, index: LogIndex) {
        self.safe_index = self.safe_index.max(index);
    }

    pub fn advance_points(&mut self, applied_index: LogIndex, state: &State) {
        let has_changed = state.store_gc_safe_point != self.points.gc_safe_point
            || !state.range_safe_points.is_clone_of(&self.points.range_safe_points);
        if self.unsafe_points.is_none() && has_changed {
            let points = Points {
                gc_safe_point: state.store_gc_safe_point,
                range_safe_points: state.range_safe_points.clone(),
                time_ms: state.timestamp_bound.physical_ms(),
            };
            self.unsafe_points = Some((applied_index, points));
        }
        if let Some((_, points)) = self.unsafe_points.take_if(|it| it.0 <= self.safe_index) {
            self.points = points;
        }
    }

    pub fn get_gc_safe_point(&self) -> GcSafePoint {
        self.points.gc_safe_point
    }

    pub fn get_time_ms(&self) -> u64 {
        self.points.time_ms
    }

    pub fn get_range_safe_points(&self) -> &LazyRangeSafePoints {
        &self.points.range_safe_points
    }
}
