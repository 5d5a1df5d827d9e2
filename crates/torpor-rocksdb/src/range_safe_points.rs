//! The engine's copies of the [`RangeSafePoints`].

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::RwLock;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{KeyRange, Timestamp};

use crate::format::{Bounds, EngineKey, VERSION_SPACE};

#[derive(Default)]
pub struct SharedRangeSafePoints {
    points: RwLock<RangeSafePoints>,
    /// Of any key. It spares every recent read the lock.
    max_ts: AtomicU64,
}

impl SharedRangeSafePoints {
    pub fn get_points(&self) -> RangeSafePoints {
        self.points.read().clone()
    }

    pub fn get_max_ts(&self) -> Timestamp {
        Timestamp(self.max_ts.load(SeqCst))
    }

    pub fn raise_to(&self, points: &RangeSafePoints) {
        // This comes first, so that it covers whatever `get_points` has returned.
        self.max_ts.fetch_max(points.get_max_ts().0, SeqCst);
        let mut current = self.points.write();
        *current = current.merge(points);
    }
}

/// The GC safe point of each version key, which a compaction finds without decoding the key.
#[derive(Clone, Default)]
pub struct VersionPoints {
    pub history_ts: Timestamp,
    /// Each timestamp is at least `history_ts`, and applies up to the next key.
    steps: Vec<(EngineKey, Timestamp)>,
    pub max_ts: Timestamp,
}

impl VersionPoints {
    pub fn new(history_ts: Timestamp, points: &RangeSafePoints) -> Self {
        let steps = points.list_steps().iter().map(|(key, timestamp)| {
            let bounds = Bounds::from_range(VERSION_SPACE, &KeyRange::new(key.clone(), ""));
            (bounds.start, history_ts.max(*timestamp))
        });
        Self { history_ts, steps: steps.collect(), max_ts: history_ts.max(points.get_max_ts()) }
    }

    /// Returns the earlier and the current point of each stretch of keys.
    pub fn compare_with(&self, earlier: &Self) -> Vec<(Timestamp, Timestamp)> {
        let starts = self.steps.iter().chain(&earlier.steps).map(|(start, _)| start);
        starts.map(|start| (earlier.get_point(start), self.get_point(start))).collect()
    }

    pub fn get_point(&self, version_key: &[u8]) -> Timestamp {
        let step_count = self.steps.partition_point(|(start, _)| **start <= *version_key);
        step_count.checked_sub(1).map_or(self.history_ts, |index| self.steps[index].1)
    }
}
