//! An engine that notes which transactions reach it, and the CPU time of its keys.
//!
//! Only committed writes do. With a short retention the audit's feed lacks the old ones, so this
//! tells the checkers which of the transactions without an outcome have committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_engine::{
    CacheMiss, ChangePage, Engine, FlushBacklog, LogPageId, MemoryEngine, StaleItems, Version,
    WriteBatch,
};
use torpor_proto::feed::Shard;
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{RecordedOutcome, RetryKey};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp};

use super::cpu::CpuTime;

/// The commit timestamp and the origin tag of every write that any store has applied.
pub(crate) type AppliedWrites = Arc<Mutex<BTreeSet<(Timestamp, Bytes)>>>;
/// For each key, the commit timestamps that any store has applied, each with whether it is a deletion.
pub(crate) type AppliedVersions = Arc<Mutex<BTreeMap<Key, BTreeMap<Timestamp, bool>>>>;

pub(super) struct RecordingEngine {
    pub inner: Arc<MemoryEngine>,
    pub applied_writes: AppliedWrites,
    pub applied_versions: AppliedVersions,
    pub cpu_time: Mutex<CpuTime>,
}

impl RecordingEngine {
    /// Returns the CPU time of the calls since the previous call of this.
    pub fn take_cpu_time(&self) -> CpuTime {
        std::mem::take(&mut self.cpu_time.lock())
    }

    fn record_writes(&self, batch: &mut WriteBatch) {
        batch.decode_commits();
        let writes =
            batch.writes.iter().map(|write| (write.commit_ts, write.header.origin.clone()));
        self.applied_writes.lock().extend(writes);
        let mut versions = self.applied_versions.lock();
        for write in &batch.writes {
            for mutation in &write.mutations {
                let history = versions.entry(mutation.key().clone()).or_default();
                history.insert(write.commit_ts, mutation.value().is_none());
            }
            self.cpu_time.lock().add_keys(write.mutations.len(), write.count_bytes());
        }
    }
}

impl Engine for RecordingEngine {
    fn write(&self, mut batch: WriteBatch) {
        self.record_writes(&mut batch);
        self.inner.write(batch);
    }

    fn write_unless_collected(
        &self,
        mut batch: WriteBatch,
        history_ts: Timestamp,
        range_safe_points: &RangeSafePoints,
    ) -> bool {
        self.record_writes(&mut batch);
        self.inner.write_unless_collected(batch, history_ts, range_safe_points)
    }

    fn get_flush_backlog(&self) -> FlushBacklog {
        self.inner.get_flush_backlog()
    }

    fn flush(&self) {
        self.inner.flush();
    }

    fn get(&self, key: &[u8], read_ts: Timestamp) -> Option<Version> {
        self.cpu_time.lock().add_keys(1, 0);
        self.inner.get(key, read_ts)
    }

    fn get_cached(&self, key: &[u8], read_ts: Timestamp) -> Result<Option<Version>, CacheMiss> {
        self.cpu_time.lock().add_keys(1, 0);
        self.inner.get_cached(key, read_ts)
    }

    fn scan(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.inner.scan(range, read_ts, is_reverse, &mut |key, version| {
            self.cpu_time.lock().add_keys(1, 0);
            visit(key, version)
        });
    }

    fn scan_live_rows(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.inner.scan_live_rows(range, read_ts, is_reverse, &mut |key, version| {
            self.cpu_time.lock().add_keys(1, 0);
            visit(key, version)
        });
    }

    fn scan_cached(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) -> Result<(), CacheMiss> {
        self.inner.scan_cached(range, read_ts, is_reverse, &mut |key, version| {
            self.cpu_time.lock().add_keys(1, 0);
            visit(key, version)
        })
    }

    fn get_partition_hash(&self, key: &[u8], commit_ts: Timestamp) -> Option<u32> {
        self.inner.get_partition_hash(key, commit_ts)
    }

    fn visit_history_sizes(&self, from: Timestamp, visit: &mut dyn FnMut(Timestamp, u64)) {
        self.inner.visit_history_sizes(from, visit);
    }

    fn read_changes(
        &self,
        range: &KeyRange,
        shard: Shard,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        let mut page = self.inner.read_changes(range, shard, from, to, byte_limit);
        // `inner` keeps each key's newest change below its range safe point, and RocksDB need not.
        if let Some(points) = self.inner.get_range_safe_points_above(from) {
            page.writes.retain_mut(|write| {
                let commit_ts = write.commit_ts;
                let mutations = &mut Arc::make_mut(write).mutations;
                mutations.retain(|mutation| commit_ts > points.get_key_ts(mutation.key()));
                !mutations.is_empty()
            });
        }
        page
    }

    fn get_outcome(&self, key: &RetryKey) -> Option<RecordedOutcome> {
        self.inner.get_outcome(key)
    }

    fn get_cached_outcome(&self, key: &RetryKey) -> Result<Option<RecordedOutcome>, CacheMiss> {
        self.inner.get_cached_outcome(key)
    }

    fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        cursor: &Bytes,
        byte_limit: usize,
    ) -> Option<DataChunk> {
        self.inner.export_chunk(range, since, until, cursor, byte_limit)
    }

    fn get_gc_safe_point(&self) -> GcSafePoint {
        self.inner.get_gc_safe_point()
    }

    fn raise_gc_safe_point(&self, point: GcSafePoint) {
        self.inner.raise_gc_safe_point(point);
    }

    fn get_range_safe_points_above(&self, timestamp: Timestamp) -> Option<RangeSafePoints> {
        self.inner.get_range_safe_points_above(timestamp)
    }

    fn raise_range_safe_points(&self, points: &RangeSafePoints) {
        self.inner.raise_range_safe_points(points);
    }

    fn has_data(&self, range: &KeyRange) -> bool {
        self.inner.has_data(range)
    }

    fn delete_range(&self, range: &KeyRange) {
        self.inner.delete_range(range);
    }

    fn remove_items(&self, items: &StaleItems) -> bool {
        self.inner.remove_items(items)
    }

    fn remove_items_without_flush(&self, items: &StaleItems) -> bool {
        self.inner.remove_items_without_flush(items)
    }

    fn flush_removals(&self) {
        self.inner.flush_removals();
    }

    fn read_log_page(&self, id: LogPageId) -> Option<Bytes> {
        self.inner.read_log_page(id)
    }

    fn retain_log_pages(&self, kept_ids: &BTreeSet<LogPageId>) {
        self.inner.retain_log_pages(kept_ids);
    }

    fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8])) {
        self.inner.visit_region_records(visit);
    }
}
