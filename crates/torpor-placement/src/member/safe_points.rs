//! The GC safe points that a member may give to stores, and the node IDs that it may show.
//!
//! A collection cannot be undone. If an old disk lost its entry, the service would promise history that is gone.

use std::collections::VecDeque;

use torpor_proto::placement::GcSafePoint;
use torpor_proto::{LogIndex, NodeId};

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
    /// No old disk can lose the join of a node up to this one.
    safe_node_id: NodeId,
    /// The later IDs, with the indexes at which they were applied.
    unsafe_node_ids: VecDeque<(LogIndex, NodeId)>,
}

impl SafePoints {
    pub fn record_safe_index(&mut self, index: LogIndex) {
        self.safe_index = self.safe_index.max(index);
    }

    pub fn observe_nodes(&mut self, applied_index: LogIndex, state: &State) {
        let last_id = state.directory.get_last_node_id();
        if last_id > self.unsafe_node_ids.back().map_or(self.safe_node_id, |(_, id)| *id) {
            self.unsafe_node_ids.push_back((applied_index, last_id));
        }
        while let Some((_, id)) = self.unsafe_node_ids.pop_front_if(|it| it.0 <= self.safe_index) {
            self.safe_node_id = id;
        }
    }

    /// The witness sets give a lower bound after a restart. Nothing certifies a join before the regions exist.
    pub fn get_safe_node_id(&self, state: &State) -> NodeId {
        match state.directory.count_regions() {
            0 => state.directory.get_last_node_id(),
            _ => self.safe_node_id.max(state.witnesses.get_safe_node_id()),
        }
    }

    pub fn advance_points(&mut self, applied_index: LogIndex, state: &State) {
        self.observe_nodes(applied_index, state);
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
