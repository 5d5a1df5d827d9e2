//! The compaction filters, which drop what the durable GC safe points make unnecessary.

use std::ffi::CStr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use torpor_proto::Timestamp;
use torpor_proto::placement::GcSafePoint;

use crate::database::Family;
use crate::format::{get_commit_ts, get_flush_number, get_row_prefix};
use crate::pack::{get_bucket, get_first_live_bucket, is_every_key};
use crate::range_safe_points::{SharedRangeSafePoints, VersionPoints};
use crate::statistics::Counters;

#[derive(Default)]
pub struct AtomicGcSafePoint {
    history_ts: AtomicU64,
    first_try_ms: AtomicU64,
}

impl AtomicGcSafePoint {
    pub fn get_point(&self) -> GcSafePoint {
        let history_ts = Timestamp(self.history_ts.load(SeqCst));
        GcSafePoint { history_ts, first_try_ms: self.first_try_ms.load(SeqCst) }
    }

    /// Returns the previous point.
    pub fn raise_to(&self, point: GcSafePoint) -> GcSafePoint {
        let history_ts = Timestamp(self.history_ts.fetch_max(point.history_ts.0, SeqCst));
        let first_try_ms = self.first_try_ms.fetch_max(point.first_try_ms, SeqCst);
        GcSafePoint { history_ts, first_try_ms }
    }
}

#[derive(Default)]
pub struct FilterState {
    pub durable_point: AtomicGcSafePoint,
    pub durable_range_safe_points: SharedRangeSafePoints,
    pub counters: Counters,
}

impl FilterState {
    pub fn get_version_points(&self) -> VersionPoints {
        let history_ts = self.durable_point.get_point().history_ts;
        VersionPoints::new(history_ts, &self.durable_range_safe_points.get_points())
    }
}

pub struct FilterFactory {
    pub family: Family,
    pub state: Arc<FilterState>,
}

/// Sees the keys of one compaction, in order.
pub struct Filter {
    family: Family,
    state: Arc<FilterState>,
    read_bytes: u64,
    point: GcSafePoint,
    version_points: VersionPoints,
    /// The prefix of the last row that had a version at or below its point.
    complete_row: Vec<u8>,
    /// The latest flush among those versions of `complete_row`.
    flush_number: u64,
}

impl CompactionFilterFactory for FilterFactory {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        Filter {
            family: self.family,
            state: self.state.clone(),
            read_bytes: 0,
            point: self.state.durable_point.get_point(),
            version_points: self.state.get_version_points(),
            complete_row: Vec::new(),
            flush_number: 0,
        }
    }

    fn name(&self) -> &CStr {
        c"collection"
    }
}

impl Filter {
    fn is_below_point(&self, version_key: &[u8]) -> bool {
        let commit_ts = get_commit_ts(version_key);
        commit_ts <= self.version_points.max_ts
            && commit_ts <= self.version_points.get_point(version_key)
    }

    /// A pack of the change index also expires once the range safe points have passed all of its entries.
    fn is_pack_obsolete(&self, key: &[u8], entries: &[u8]) -> bool {
        let is_before = |bucket: u64| *key < bucket.to_be_bytes()[..];
        is_before(get_first_live_bucket(self.family, self.point))
            || (self.family == Family::Changes
                && is_before(get_bucket(self.version_points.max_ts.physical_ms()))
                && is_every_key(key, entries, |version_key| self.is_below_point(version_key)))
    }

    /// A row's newest version at or below the point stays even if it is a deletion, because files
    /// outside this compaction can hold older versions. The collector removes deletions.
    ///
    /// A filter also sees versions that a range deletion has removed, and the range can have been
    /// filled again since. So a version replaces only those that were flushed no later than itself:
    /// if it has been removed, so have they.
    fn is_version_obsolete(&mut self, key: &[u8], version: &[u8]) -> bool {
        let is_below_point = self.is_below_point(key);
        let Some(flush_number) = get_flush_number(version).filter(|_| is_below_point) else {
            return false;
        };
        if get_row_prefix(key) == self.complete_row && flush_number <= self.flush_number {
            return true;
        }
        get_row_prefix(key).clone_into(&mut self.complete_row);
        self.flush_number = flush_number;
        false
    }
}

impl Drop for Filter {
    fn drop(&mut self) {
        self.state.counters.compacted_bytes.fetch_add(self.read_bytes, SeqCst);
    }
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.read_bytes += (key.len() + value.len()) as u64;
        let is_obsolete = match self.family {
            Family::Versions => self.is_version_obsolete(key, value),
            _ => self.is_pack_obsolete(key, value),
        };
        if is_obsolete { Decision::Remove } else { Decision::Keep }
    }

    fn name(&self) -> &CStr {
        c"collection"
    }
}
