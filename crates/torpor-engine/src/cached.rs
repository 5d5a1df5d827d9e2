//! The part of an engine that a thread may use if it must not wait for a disk.

use std::sync::Arc;

use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{RecordedOutcome, RetryKey};
use torpor_proto::{Key, KeyRange, Timestamp};

use crate::{CacheMiss, Engine, FlushBacklog, Version, VersionRef, WriteBatch};

/// A worker's only handle of the engine. Each method is that of [`Engine`], and only [`Self::flush_removals`]
/// can wait for the disk.
pub struct CachedEngine(Arc<dyn Engine>);

impl CachedEngine {
    pub fn new(engine: Arc<dyn Engine>) -> Self {
        Self(engine)
    }

    pub fn write_without_waiting(&self, batch: WriteBatch) {
        self.0.write_without_waiting(batch);
    }

    pub fn flush_removals(&self) {
        self.0.flush_removals();
    }

    pub fn get_flush_backlog(&self) -> FlushBacklog {
        self.0.get_flush_backlog()
    }

    pub fn get_cached(&self, key: &[u8], read_ts: Timestamp) -> Result<Option<Version>, CacheMiss> {
        self.0.get_cached(key, read_ts)
    }

    pub fn visit_newest_rows(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, Option<VersionRef>),
    ) {
        self.0.visit_newest_rows(keys, visit);
    }

    pub fn scan_cached(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) -> Result<(), CacheMiss> {
        self.0.scan_cached(range, read_ts, is_reverse, visit)
    }

    pub fn get_cached_outcome(&self, key: &RetryKey) -> Result<Option<RecordedOutcome>, CacheMiss> {
        self.0.get_cached_outcome(key)
    }

    pub fn prefetch_keys(&self, keys: &mut dyn Iterator<Item = &[u8]>) {
        self.0.prefetch_keys(keys);
    }

    pub fn raise_gc_safe_point(&self, point: GcSafePoint) {
        self.0.raise_gc_safe_point(point);
    }

    pub fn raise_range_safe_points(&self, points: &RangeSafePoints) {
        self.0.raise_range_safe_points(points);
    }

    pub fn get_gc_safe_point(&self) -> GcSafePoint {
        self.0.get_gc_safe_point()
    }

    pub fn get_range_safe_points_above(&self, timestamp: Timestamp) -> Option<RangeSafePoints> {
        self.0.get_range_safe_points_above(timestamp)
    }
}

/// What a check for collected history reads, through either handle.
pub trait HistoryBounds {
    /// Returns the GC safe point, and the range safe points unless they are all at or below `timestamp`.
    fn get_history_bounds(&self, timestamp: Timestamp) -> (GcSafePoint, Option<RangeSafePoints>);
}

impl HistoryBounds for dyn Engine + '_ {
    fn get_history_bounds(&self, timestamp: Timestamp) -> (GcSafePoint, Option<RangeSafePoints>) {
        (self.get_gc_safe_point(), self.get_range_safe_points_above(timestamp))
    }
}

impl HistoryBounds for CachedEngine {
    fn get_history_bounds(&self, timestamp: Timestamp) -> (GcSafePoint, Option<RangeSafePoints>) {
        self.0.get_history_bounds(timestamp)
    }
}
