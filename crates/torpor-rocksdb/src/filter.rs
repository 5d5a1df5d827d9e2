//! The compaction filters, which drop what the durable collection point makes unnecessary.

use std::ffi::CStr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use torpor_proto::Timestamp;
use torpor_proto::placement::CollectionPoint;

use crate::database::Family;
use crate::format::{get_commit_ts, get_flush_number, get_row_prefix};
use crate::pack::get_first_live_bucket;

#[derive(Default)]
pub struct AtomicCollectionPoint {
    history_ts: AtomicU64,
    first_try_ms: AtomicU64,
}

impl AtomicCollectionPoint {
    pub fn get_point(&self) -> CollectionPoint {
        let history_ts = Timestamp(self.history_ts.load(SeqCst));
        CollectionPoint { history_ts, first_try_ms: self.first_try_ms.load(SeqCst) }
    }

    /// Returns the previous point.
    pub fn raise_to(&self, point: CollectionPoint) -> CollectionPoint {
        let history_ts = Timestamp(self.history_ts.fetch_max(point.history_ts.0, SeqCst));
        let first_try_ms = self.first_try_ms.fetch_max(point.first_try_ms, SeqCst);
        CollectionPoint { history_ts, first_try_ms }
    }
}

#[derive(Default)]
pub struct FilterState {
    pub durable_point: AtomicCollectionPoint,
    /// The versions dropped since the collector last took this count.
    pub dropped_count: AtomicU64,
}

pub struct FilterFactory {
    pub family: Family,
    pub state: Arc<FilterState>,
}

/// Sees the keys of one compaction, in order.
pub struct Filter {
    family: Family,
    state: Arc<FilterState>,
    point: CollectionPoint,
    /// The prefix of the last row that had a version at or below the point.
    complete_row: Vec<u8>,
    /// The latest flush among those versions of `complete_row`.
    flush_number: u64,
}

impl CompactionFilterFactory for FilterFactory {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        let point = self.state.durable_point.get_point();
        Filter {
            family: self.family,
            state: self.state.clone(),
            point,
            complete_row: Vec::new(),
            flush_number: 0,
        }
    }

    fn name(&self) -> &CStr {
        c"collection"
    }
}

impl Filter {
    /// A row's newest version at or below the point stays even if it is a deletion, because files
    /// outside this compaction can hold older versions. The collector removes deletions.
    ///
    /// A filter also sees versions that a range deletion has removed, and the range can have been
    /// filled again since. So a version replaces only those that were flushed no later than itself:
    /// if it has been removed, so have they.
    fn is_version_obsolete(&mut self, key: &[u8], version: &[u8]) -> bool {
        let is_below_point = get_commit_ts(key) <= self.point.history_ts;
        let Some(flush_number) = get_flush_number(version).filter(|_| is_below_point) else {
            return false;
        };
        if get_row_prefix(key) == self.complete_row && flush_number <= self.flush_number {
            self.state.dropped_count.fetch_add(1, Relaxed);
            return true;
        }
        get_row_prefix(key).clone_into(&mut self.complete_row);
        self.flush_number = flush_number;
        false
    }
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        let is_obsolete = match self.family {
            Family::Versions => self.is_version_obsolete(key, value),
            family => *key < get_first_live_bucket(family, self.point).to_be_bytes()[..],
        };
        if is_obsolete { Decision::Remove } else { Decision::Keep }
    }

    fn name(&self) -> &CStr {
        c"collection"
    }
}
