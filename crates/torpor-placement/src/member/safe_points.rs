//! The GC safe points that a member may give to stores.
//!
//! A collection cannot be undone. If an old disk lost its entry, the service would promise history that is gone.

use torpor_proto::LogIndex;
use torpor_proto::placement::GcSafePoint;

use crate::feeds::LazyRangeSafePoints;
use crate::state::State;

#[derive(Default)]
pub(super) struct SafePoints {
    safe_index: LogIndex,
    points: (GcSafePoint, LazyRangeSafePoints),
    /// Later points, with the index at which they were applied.
    unsafe_points: Option<(LogIndex, (GcSafePoint, LazyRangeSafePoints))>,
}

impl SafePoints {
    pub fn record_safe_index(&mut self, index: LogIndex) {
        self.safe_index = self.safe_index.max(index);
    }

    pub fn advance_points(&mut self, applied_index: LogIndex, state: &State) {
        if self.unsafe_points.is_none() && state.store_gc_safe_point != self.points.0 {
            let points = (state.store_gc_safe_point, state.range_safe_points.clone());
            self.unsafe_points = Some((applied_index, points));
        }
        if let Some((_, points)) = self.unsafe_points.take_if(|it| it.0 <= self.safe_index) {
            self.points = points;
        }
    }

    pub fn get_gc_safe_point(&self) -> GcSafePoint {
        self.points.0
    }

    pub fn get_range_safe_points(&self) -> &LazyRangeSafePoints {
        &self.points.1
    }
}
