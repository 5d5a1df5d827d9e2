//! A deterministic engine in memory, for the simulator and as the model of the production engine.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use torpor_proto::feed::Shard;
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{
    CommittedWrite, Mutation, RecordedOutcome, RetryKey, RetryRecord, slice_mutations,
};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, TxnId, codec};

use super::{
    CacheMiss, ChangePage, Engine, FlushBacklog, LogPageId, StaleItems, Version, WriteBatch,
};

pub struct MemoryEngine {
    state: RwLock<State>,
    miss_percent: u32,
    miss_rng: Mutex<SmallRng>,
    flush_backlog: Mutex<FlushBacklog>,
    refuses_imports: Mutex<bool>,
}

/// `visible` is `durable` with `unflushed` applied.
#[derive(Clone, Default)]
struct State {
    visible: Tables,
    durable: Tables,
    unflushed: Vec<Arc<Update>>,
}

enum Update {
    Write(WriteBatch),
    DeleteRange(KeyRange),
    Remove(StaleItems),
    /// Collects at once, which is the least that a caller may rely on.
    Collect(GcSafePoint),
    CollectSpans(RangeSafePoints),
}

#[derive(Clone, Default)]
struct Tables {
    versions: BTreeMap<Key, BTreeMap<Timestamp, Mutation>>,
    /// The same versions as `versions`, grouped by transaction.
    writes: BTreeMap<Timestamp, Arc<CommittedWrite>>,
    retry_records: BTreeMap<RetryKey, RetryRecord>,
    region_records: BTreeMap<RegionId, Vec<u8>>,
    log_pages: BTreeMap<LogPageId, Bytes>,
    gc_safe_point: GcSafePoint,
    range_safe_points: RangeSafePoints,
}

/// The first item that an export has not returned. Versions come before retry records.
#[derive(Serialize, Deserialize)]
enum ExportCursor {
    Version(Key, Timestamp),
    RetryRecord(RetryKey),
}

impl State {
    fn add_update(&mut self, mut update: Update) {
        if let Update::Write(batch) = &mut update {
            batch.decode_commits();
        }
        self.visible.apply_update(&update);
        self.unflushed.push(Arc::new(update));
    }
}

impl MemoryEngine {
    fn draw_cache_hit(&self) -> Result<(), CacheMiss> {
        if self.miss_rng.lock().random_ratio(self.miss_percent, 100) {
            Err(CacheMiss)
        } else {
            Ok(())
        }
    }

    /// Returns an empty engine whose [`Engine::get_cached`] never misses.
    pub fn new() -> Self {
        Self::with_cache_misses(0, 0)
    }

    /// Returns an empty engine in which `miss_percent` of the [`Engine::get_cached`] calls miss.
    pub fn with_cache_misses(seed: u64, miss_percent: u32) -> Self {
        assert!(miss_percent <= 100, "miss_percent is {miss_percent}, above 100");
        let miss_rng = Mutex::new(SmallRng::seed_from_u64(seed));
        Self {
            state: RwLock::default(),
            miss_percent,
            miss_rng,
            flush_backlog: Mutex::default(),
            refuses_imports: Mutex::default(),
        }
    }

    /// Makes [`Engine::write_unless_collected`] fail, as on a disk without space for a chunk.
    pub fn refuse_imports(&self, is_refusing: bool) {
        *self.refuses_imports.lock() = is_refusing;
    }

    pub fn set_flush_backlog(&self, backlog: FlushBacklog) {
        *self.flush_backlog.lock() = backlog;
    }

    /// Returns the engine that a restart finds after a crash: everything flushed, and a prefix of
    /// the later batches, with all or some of its region records. `seed` determines both.
    pub fn simulate_crash(&self, seed: u64) -> Self {
        let (state, mut rng) = (self.state.read(), SmallRng::seed_from_u64(seed));
        let kept_count = rng.random_range(0..=state.unflushed.len());
        let mut durable = state.durable.clone();
        state.unflushed[..kept_count].iter().for_each(|update| durable.apply_update(update));
        if rng.random() {
            let flushed_records = state.durable.region_records.clone();
            let records = std::mem::replace(&mut durable.region_records, flushed_records);
            durable.region_records.extend(records.into_iter().filter(|_| rng.random()));
        }
        self.copy_with_state(State { visible: durable.clone(), durable, unflushed: Vec::new() })
    }

    pub fn count_log_pages(&self) -> usize {
        self.state.read().visible.log_pages.len()
    }

    fn copy_with_state(&self, state: State) -> Self {
        let miss_rng = Mutex::new(self.miss_rng.lock().clone());
        Self {
            state: RwLock::new(state),
            miss_percent: self.miss_percent,
            miss_rng,
            flush_backlog: Mutex::default(),
            refuses_imports: Mutex::default(),
        }
    }
}

impl Default for MemoryEngine {
    fn default() -> Self {
        Self::new()
    }
}

impl Clone for MemoryEngine {
    /// Copies the indexes, unflushed writes included, and shares the keys and values.
    fn clone(&self) -> Self {
        self.copy_with_state(self.state.read().clone())
    }
}

impl Tables {
    fn apply_update(&mut self, update: &Update) {
        match update {
            Update::Write(batch) => self.apply_batch(batch),
            Update::DeleteRange(range) => {
                self.versions.retain(|key, _| !range.contains(key));
                self.retry_records.retain(|key, _| !range.contains(&key.anchor_key));
                self.writes.retain(|_, write| {
                    if !slice_mutations(&write.mutations, range).is_empty() {
                        Arc::make_mut(write).mutations.retain(|it| !range.contains(it.key()));
                    }
                    !write.mutations.is_empty()
                });
            }
            Update::Remove(items) => self.remove_items(items),
            Update::Collect(point) => self.collect(*point),
            Update::CollectSpans(points) => self.collect_spans(points),
        }
    }

    fn remove_items(&mut self, items: &StaleItems) {
        for (key, commit_ts) in &items.versions {
            self.versions.get_mut(key).and_then(|history| history.remove(commit_ts));
            if let Some(write) = self.writes.get_mut(commit_ts) {
                Arc::make_mut(write).mutations.retain(|mutation| mutation.key() != key);
            }
        }
        self.versions.retain(|_, history| !history.is_empty());
        self.writes.retain(|_, write| !write.mutations.is_empty());
        items.retry_keys.iter().for_each(|key| drop(self.retry_records.remove(key)));
    }

    fn collect(&mut self, point: GcSafePoint) {
        self.gc_safe_point = point;
        self.retry_records.retain(|key, _| key.first_try_ms >= point.first_try_ms);
        let mut needed_timestamps = BTreeSet::new();
        self.versions.retain(|_, history| {
            if let Some(Version { commit_ts, value, .. }) = find_version(history, point.history_ts)
            {
                *history =
                    history.split_off(&if value.is_some() { commit_ts } else { commit_ts.next() });
                needed_timestamps.insert(commit_ts);
            }
            !history.is_empty()
        });
        self.writes.retain(|ts, _| *ts > point.history_ts || needed_timestamps.contains(ts));
    }

    fn collect_spans(&mut self, points: &RangeSafePoints) {
        self.range_safe_points = points.clone();
        for (key, history) in &mut self.versions {
            let Some(newest) = find_version(history, points.get_key_ts(key)) else { continue };
            let Version { commit_ts, value, .. } = newest;
            let needed =
                history.split_off(&if value.is_some() { commit_ts } else { commit_ts.next() });
            for commit_ts in std::mem::replace(history, needed).into_keys() {
                let write = self.writes.get_mut(&commit_ts).expect("each version has a write");
                Arc::make_mut(write).mutations.retain(|mutation| mutation.key() != key);
            }
        }
        self.versions.retain(|_, history| !history.is_empty());
        self.writes.retain(|_, write| !write.mutations.is_empty());
    }

    fn apply_batch(&mut self, batch: &WriteBatch) {
        batch.writes.iter().for_each(|write| self.insert_write(write));
        let retry_records = batch.retry_records.iter().cloned();
        self.retry_records.extend(retry_records.map(|record| (record.key.clone(), record)));
        self.region_records.extend(batch.region_records.iter().cloned());
        for (id, page) in &batch.log_pages {
            match page {
                Some(page) => self.log_pages.insert(*id, page.clone()),
                None => self.log_pages.remove(id),
            };
        }
    }

    /// Panics if `write` contradicts an earlier one, which only a protocol bug can cause.
    fn insert_write(&mut self, write: &Arc<CommittedWrite>) {
        let commit_ts = write.commit_ts;
        let stored = self.writes.entry(commit_ts).or_insert_with(|| write.clone());
        assert_eq!(stored.header, write.header, "two transactions have commit_ts {commit_ts:?}");
        for mutation in &write.mutations {
            let key = mutation.key();
            match stored.mutations.binary_search_by_key(&key, Mutation::key) {
                Ok(index) => assert_eq!(
                    stored.mutations[index], *mutation,
                    "the version at commit_ts {commit_ts:?} changed"
                ),
                Err(index) => Arc::make_mut(stored).mutations.insert(index, mutation.clone()),
            }
            let history = self.versions.entry(key.clone()).or_default();
            history.insert(commit_ts, mutation.clone());
        }
    }

    fn iterate_histories(
        &self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&Key, &BTreeMap<Timestamp, Mutation>)> {
        let end = if range.end.is_empty() {
            Unbounded
        } else {
            Excluded((&range.end).max(&range.start).clone())
        };
        self.versions.range((Included(range.start.clone()), end))
    }

    /// Exports versions from `start` on, and returns the cursor if `remaining_bytes` runs out.
    fn export_versions(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        start: (Key, Timestamp),
        remaining_bytes: &mut usize,
        writes: &mut Vec<CommittedWrite>,
    ) -> Option<ExportCursor> {
        /// Above every commit, and encoded in as many bytes as one.
        const ROW_START_TS: Timestamp = Timestamp(u64::MAX >> 1);
        let range = KeyRange::new((&start.0).max(&range.start).clone(), range.end.clone());
        for (key, history) in self.iterate_histories(&range) {
            let point_ts =
                self.gc_safe_point.history_ts.max(self.range_safe_points.get_key_ts(key));
            let oldest_needed = find_version(history, point_ts);
            let floor_ts = oldest_needed.map_or(since, |it| since.max(it.commit_ts.previous()));
            let is_returned = |commit_ts| *key == start.0 && commit_ts > start.1;
            let repeated_deletion =
                history.iter().find(|it| is_returned(*it.0) && it.1.is_deletion());
            for (&commit_ts, mutation) in history.range((Excluded(floor_ts), Unbounded)).rev() {
                let is_repeated = repeated_deletion.is_some_and(|it| *it.0 == commit_ts);
                if commit_ts > until || (is_returned(commit_ts) && !is_repeated) {
                    continue;
                }
                if *remaining_bytes == 0 {
                    // A later version of the key can hide this one before the next chunk is read.
                    let is_started = writes.last().is_some_and(|it| it.mutations[0].key() == key);
                    let start_ts = if is_started { commit_ts } else { commit_ts.max(ROW_START_TS) };
                    return Some(ExportCursor::Version(key.clone(), start_ts));
                }
                let header = self.writes[&commit_ts].header.clone();
                let write = CommittedWrite::new(commit_ts, header, vec![mutation.clone()]);
                if !is_repeated {
                    *remaining_bytes = remaining_bytes.saturating_sub(write.count_bytes());
                }
                writes.push(write);
            }
        }
        None
    }

    /// Exports retry records from `start` on, and returns the cursor if `remaining_bytes` runs out.
    fn export_retry_records(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        start: Option<RetryKey>,
        mut remaining_bytes: usize,
        retry_records: &mut Vec<RetryRecord>,
    ) -> Option<ExportCursor> {
        let anchor_key = range.start.clone();
        let range_start = RetryKey { anchor_key, id: TxnId::default(), first_try_ms: 0 };
        let start = start.filter(|start| *start > range_start).unwrap_or(range_start);
        let records = self.retry_records.range(start..).map(|(_, record)| record);
        let records = records.take_while(|record| range.ends_after(&record.key.anchor_key));
        for record in
            records.filter(|record| record.recorded_ts > since && record.recorded_ts <= until)
        {
            if remaining_bytes == 0 {
                return Some(ExportCursor::RetryRecord(record.key.clone()));
            }
            remaining_bytes = remaining_bytes.saturating_sub(codec::encode(record).len());
            retry_records.push(record.clone());
        }
        None
    }
}

fn find_version(history: &BTreeMap<Timestamp, Mutation>, read_ts: Timestamp) -> Option<Version> {
    let (&commit_ts, mutation) = history.range(..=read_ts).next_back()?;
    Some(Version::from_mutation(mutation, commit_ts))
}

impl Engine for MemoryEngine {
    fn write(&self, batch: WriteBatch) {
        self.state.write().add_update(Update::Write(batch));
    }

    fn write_unless_collected(
        &self,
        batch: WriteBatch,
        history_ts: Timestamp,
        range_safe_points: &RangeSafePoints,
    ) -> bool {
        if *self.refuses_imports.lock() {
            return false;
        }
        let mut state = self.state.write();
        let is_current = state.visible.gc_safe_point.history_ts <= history_ts
            && !batch.has_higher_range_safe_point(
                &state.visible.range_safe_points,
                history_ts,
                range_safe_points,
            );
        if is_current {
            state.add_update(Update::Write(batch));
        }
        is_current
    }

    fn get_gc_safe_point(&self) -> GcSafePoint {
        self.state.read().visible.gc_safe_point
    }

    fn raise_gc_safe_point(&self, point: GcSafePoint) {
        let mut state = self.state.write();
        let point = point.merge(state.visible.gc_safe_point);
        if point != state.visible.gc_safe_point {
            state.add_update(Update::Collect(point));
        }
    }

    fn get_range_safe_points_above(&self, timestamp: Timestamp) -> Option<RangeSafePoints> {
        let points = &self.state.read().visible.range_safe_points;
        (points.get_max_ts() > timestamp).then(|| points.clone())
    }

    fn raise_range_safe_points(&self, points: &RangeSafePoints) {
        let mut state = self.state.write();
        let points = points.merge(&state.visible.range_safe_points);
        if points != state.visible.range_safe_points {
            state.add_update(Update::CollectSpans(points));
        }
    }

    fn has_data(&self, range: &KeyRange) -> bool {
        let tables = &self.state.read().visible;
        tables.iterate_histories(range).next().is_some()
            || tables.retry_records.keys().any(|key| range.contains(&key.anchor_key))
    }

    fn delete_range(&self, range: &KeyRange) {
        self.state.write().add_update(Update::DeleteRange(range.clone()));
    }

    fn remove_items(&self, items: &StaleItems) -> bool {
        self.remove_items_without_flush(items);
        self.flush();
        true
    }

    fn remove_items_without_flush(&self, items: &StaleItems) -> bool {
        self.state.write().add_update(Update::Remove(items.clone()));
        true
    }

    fn flush_removals(&self) {
        if self.state.read().unflushed.iter().any(|it| matches!(**it, Update::Remove(_))) {
            self.flush();
        }
    }

    fn get_flush_backlog(&self) -> FlushBacklog {
        *self.flush_backlog.lock()
    }

    fn flush(&self) {
        let State { durable, unflushed, .. } = &mut *self.state.write();
        unflushed.drain(..).for_each(|update| durable.apply_update(&update));
    }

    fn get(&self, key: &[u8], read_ts: Timestamp) -> Option<Version> {
        find_version(self.state.read().visible.versions.get(key)?, read_ts)
    }

    fn get_cached(&self, key: &[u8], read_ts: Timestamp) -> Result<Option<Version>, CacheMiss> {
        self.draw_cache_hit().map(|()| self.get(key, read_ts))
    }

    fn scan(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        let state = self.state.read();
        let histories = state.visible.iterate_histories(range);
        let mut rows = histories
            .filter_map(|(key, history)| Some((key.clone(), find_version(history, read_ts)?)));
        while let Some((key, version)) = if is_reverse { rows.next_back() } else { rows.next() } {
            if !visit(key, version) {
                return;
            }
        }
    }

    /// Omits about half of the deletions, since a caller may rely on neither.
    fn scan_live_rows(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        self.scan(range, read_ts, is_reverse, &mut |key, version| {
            (version.value.is_none() && key.last().is_some_and(|byte| byte % 2 == 0))
                || visit(key, version)
        });
    }

    fn scan_cached(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) -> Result<(), CacheMiss> {
        if self.miss_rng.lock().random_ratio(self.miss_percent, 100) {
            return Err(CacheMiss);
        }
        self.scan_live_rows(range, read_ts, is_reverse, visit);
        Ok(())
    }

    fn get_partition_hash(&self, _key: &[u8], commit_ts: Timestamp) -> Option<u32> {
        Some(self.state.read().visible.writes.get(&commit_ts)?.header.partition_hash)
    }

    fn visit_history_sizes(&self, from: Timestamp, visit: &mut dyn FnMut(Timestamp, u64)) {
        for (commit_ts, write) in self.state.read().visible.writes.range(from.next()..) {
            visit(*commit_ts, write.count_bytes() as u64);
        }
    }

    fn read_changes(
        &self,
        range: &KeyRange,
        shard: Shard,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        let state = self.state.read();
        let mut writes = Vec::new();
        let mut page_bytes = 0;
        for (&commit_ts, write) in state.visible.writes.range((Excluded(from), Included(to))) {
            let mut mutations = slice_mutations(&write.mutations, range).to_vec();
            mutations
                .retain(|it| shard.contains_change(|| it.key(), || write.header.partition_hash));
            // The real change index can lack these entries, even that of a key's newest version.
            mutations.retain(|it| commit_ts > state.visible.range_safe_points.get_key_ts(it.key()));
            if mutations.is_empty() {
                continue;
            }
            let write = CommittedWrite::new(commit_ts, write.header.clone(), mutations);
            page_bytes += write.count_bytes();
            writes.push(Arc::new(write));
            if page_bytes > byte_limit {
                return ChangePage { writes, to: commit_ts, step_count: 0 };
            }
        }
        ChangePage { writes, to, step_count: 0 }
    }

    fn get_outcome(&self, key: &RetryKey) -> Option<RecordedOutcome> {
        self.state.read().visible.retry_records.get(key).map(|record| record.outcome.clone())
    }

    fn get_cached_outcome(&self, key: &RetryKey) -> Result<Option<RecordedOutcome>, CacheMiss> {
        self.draw_cache_hit().map(|()| self.get_outcome(key))
    }

    fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        cursor: &Bytes,
        byte_limit: usize,
    ) -> Option<DataChunk> {
        let cursor = if cursor.is_empty() {
            ExportCursor::Version(Key::new(), Timestamp::MAX)
        } else {
            codec::decode(cursor).ok()?
        };
        let tables = &self.state.read().visible;
        let (mut writes, mut retry_records) = (Vec::new(), Vec::new());
        let mut remaining_bytes = byte_limit.max(1);
        let (next_cursor, retry_start) = match cursor {
            ExportCursor::Version(key, commit_ts) => {
                let start = (key, commit_ts);
                (
                    tables.export_versions(
                        range,
                        since,
                        until,
                        start,
                        &mut remaining_bytes,
                        &mut writes,
                    ),
                    None,
                )
            }
            ExportCursor::RetryRecord(key) => (None, Some(key)),
        };
        let next_cursor = next_cursor.or_else(|| {
            let records = &mut retry_records;
            tables.export_retry_records(range, since, until, retry_start, remaining_bytes, records)
        });
        let next_cursor = next_cursor.map(|cursor| codec::encode(&cursor).into());
        Some(DataChunk { writes, retry_records, next_cursor })
    }

    fn read_log_page(&self, id: LogPageId) -> Option<Bytes> {
        self.state.read().visible.log_pages.get(&id).cloned()
    }

    fn retain_log_pages(&self, kept_ids: &BTreeSet<LogPageId>) {
        let mut state = self.state.write();
        let ids = state.durable.log_pages.keys().filter(|id| !kept_ids.contains(id));
        let log_pages = Vec::from_iter(ids.map(|id| (*id, None)));
        if !log_pages.is_empty() {
            state.add_update(Update::Write(WriteBatch { log_pages, ..WriteBatch::default() }));
        }
    }

    fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8])) {
        for (&region, record) in &self.state.read().visible.region_records {
            visit(region, record);
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::txn::TxnHeader;

    use super::*;

    fn write_version(engine: &MemoryEngine, commit_ts: u64) {
        let mutations = vec![Mutation::Put { key: "a".into(), value: "1".into() }];
        let header = TxnHeader::default();
        let write = CommittedWrite::new(Timestamp(commit_ts), header, mutations);
        engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
    }

    #[test]
    fn export_returns_a_key_that_is_overwritten_at_its_cursor() {
        let (engine, range) = (MemoryEngine::new(), KeyRange::default());
        let put_second_key = |commit_ts| {
            let mutations = vec![Mutation::Put { key: "b".into(), value: "1".into() }];
            let write = CommittedWrite::new(Timestamp(commit_ts), TxnHeader::default(), mutations);
            engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
        };
        let export_chunk =
            |cursor| engine.export_chunk(&range, Timestamp::ZERO, Timestamp::MAX, &cursor, 1);
        write_version(&engine, 1);
        put_second_key(2);
        let cursor = export_chunk(Bytes::new()).unwrap().next_cursor.unwrap();
        put_second_key(3);
        engine.raise_gc_safe_point(GcSafePoint { history_ts: Timestamp(3), first_try_ms: 0 });
        let writes = export_chunk(cursor).unwrap().writes;
        assert_eq!(Vec::from_iter(writes.iter().map(|it| it.commit_ts)), [Timestamp(3)]);
    }

    #[test]
    fn crash_keeps_flushed_writes_and_a_prefix_of_later_ones() {
        let engine = MemoryEngine::new();
        write_version(&engine, 1);
        engine.flush();
        write_version(&engine, 2);
        write_version(&engine, 3);
        let mut kept_counts = BTreeSet::new();
        for seed in 0..64 {
            let restarted = engine.simulate_crash(seed);
            let page = restarted.read_changes(
                &KeyRange::default(),
                Shard::ALL,
                Timestamp(0),
                Timestamp(9),
                1 << 20,
            );
            let kept: Vec<_> = page.writes.iter().map(|write| write.commit_ts.0).collect();
            assert_eq!(kept, [1, 2, 3][..kept.len()]);
            kept_counts.insert(kept.len());
        }
        assert_eq!(kept_counts, BTreeSet::from([1, 2, 3]));
    }

    #[test]
    fn cache_misses_follow_the_seed() {
        let collect_misses = |seed| -> Vec<_> {
            let engine = MemoryEngine::with_cache_misses(seed, 50);
            (0..64).map(|_| engine.get_cached(b"a", Timestamp::MAX).is_err()).collect()
        };
        assert_eq!(collect_misses(1), collect_misses(1));
        assert_ne!(collect_misses(1), collect_misses(2));
    }
}
