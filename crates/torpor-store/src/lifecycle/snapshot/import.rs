//! Writes one chunk of a snapshot to the engine. It runs as a task, since a chunk holds thousands of
//! versions and a full write buffer blocks, and the worker's other regions must wait for neither.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_proto::message::{DataChunk, QueryId};
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{RegionId, Timestamp, codec};

use super::PendingTable;
use super::pruning::Pruning;
use super::transfer_check::TransferCheck;
use crate::region::LogItem;
use torpor_engine::{
    DeletedRowRemover, Engine, ItemCounts, Replacement, StaleItems, WriteBatch,
    retain_shrinking_writes,
};

/// Lets the tasks of one pull write to the engine, until that pull is abandoned.
#[derive(Clone, Default)]
pub(crate) struct ImportPermit {
    is_revoked: Arc<Mutex<bool>>,
}

impl ImportPermit {
    /// Waits for a write in progress, so no chunk is written after this call.
    pub fn revoke(&self) {
        *self.is_revoked.lock() = true;
    }
}

pub(crate) struct Import {
    pub region: RegionId,
    pub id: QueryId,
    pub chunk: Box<DataChunk>,
    /// The point by which the sender filtered the chunk. It is at least the request's.
    pub gc_safe_point: GcSafePoint,
    /// The chunk can also lack what is collected at or below these.
    pub range_safe_points: Option<RangeSafePoints>,
    /// Up to this timestamp, each deletion in the engine that hides a version of the chunk is in the chunk.
    pub complete_ts: Timestamp,
    pub permit: ImportPermit,
    /// Takes the chunk instead of the log and the write buffer.
    pub table: Option<PendingTable>,
    pub replacement: Option<Replacement>,
    pub pruning: Option<Pruning>,
    pub check: TransferCheck,
}

#[derive(Debug)]
pub(crate) struct ImportResult {
    pub region: RegionId,
    pub id: QueryId,
    /// `None` if nothing was written, and the chunk must be requested again.
    pub imported: Option<ImportedChunk>,
    /// Set if the engine lacks a part of the pull after its last chunk.
    pub mismatch: Option<String>,
}

#[derive(Debug)]
pub(crate) struct ImportedChunk {
    /// An encoded [`LogItem::Import`], after the encoded range safe points, if there are any. A table has none.
    pub log_items: Vec<Vec<u8>>,
    pub byte_count: usize,
    pub next_cursor: Option<Bytes>,
}

impl Import {
    pub fn is_ingestion(&self) -> bool {
        self.table.is_some() && self.chunk.next_cursor.is_none()
    }

    /// Returns whether this is the last chunk of a pull that has changed the engine without log items.
    pub fn bypasses_log(&self) -> bool {
        (self.table.is_some() || self.replacement.is_some()) && self.chunk.next_cursor.is_none()
    }

    pub fn run(mut self, engine: &dyn Engine) -> ImportResult {
        let (check, summary) = (self.check.clone(), self.check.summarize_chunk(&self.chunk));
        let (region, id, next_cursor) = (self.region, self.id, self.chunk.next_cursor.take());
        let byte_count = codec::count_encoded_bytes(&self.chunk);
        engine.wait_for_capacity();
        engine.raise_gc_safe_point(self.gc_safe_point);
        self.range_safe_points.iter().for_each(|points| engine.raise_range_safe_points(points));
        // A table needs no permit. Its pull holds the range, or has released it to a deletion that waits for
        // this task. And no deletion in it can be collected before the older versions have arrived.
        let is_last = next_cursor.is_none();
        let is_pruning = self.pruning.is_some();
        let written = match self.table.take() {
            Some(table) => table.add_chunk(*self.chunk, is_last, engine).zip(Some(Vec::new())),
            None => self.write_chunk(is_last, engine),
        };
        let Some((stored, log_items)) = written else {
            return ImportResult { region, id, imported: None, mismatch: None };
        };
        check.record_chunk(summary, stored);
        let mismatch = if is_last && !is_pruning { check.find_mismatch(engine) } else { None };
        let imported = Some(ImportedChunk { log_items, byte_count, next_cursor });
        ImportResult { region, id, imported, mismatch }
    }

    /// Returns what the engine has taken and the log items, unless it has refused the chunk.
    fn write_chunk(self, is_last: bool, engine: &dyn Engine) -> Option<(ItemCounts, Vec<Vec<u8>>)> {
        let Self {
            region, mut chunk, gc_safe_point, range_safe_points, complete_ts, permit, ..
        } = self;
        let get_point = |key: &[u8]| {
            let key_points = range_safe_points.iter().map(|points| points.get_key_ts(key));
            key_points.fold(gc_safe_point.history_ts, Timestamp::max)
        };
        let remove_items = |items: &StaleItems| {
            let is_revoked = permit.is_revoked.lock();
            !*is_revoked && engine.remove_items(items)
        };
        // The removal is first, since the collection of a stale version would take the chunk's older ones with it.
        let step = match &self.replacement {
            Some(it) => {
                Some(it.prepare_chunk(&mut chunk, is_last, get_point, engine, remove_items)?)
            }
            None => None,
        };
        if let Some(Pruning { remover, .. }) = &self.pruning {
            // One flush for each of thousands of regions would take minutes. A replica relies on the removal
            // only after a fence or a recovery, which flush it.
            let remove_items = |items: &StaleItems| {
                let is_revoked = permit.is_revoked.lock();
                !*is_revoked && engine.remove_items_without_flush(items)
            };
            let remove_rows = |remover: &Arc<Mutex<DeletedRowRemover>>| {
                remover.lock().remove_rows(&chunk, is_last, get_point, engine, remove_items)
            };
            if !remover.iter().all(remove_rows) {
                return None;
            }
            retain_shrinking_writes(&mut chunk, engine);
            if chunk.writes.is_empty() {
                return Some(Default::default());
            }
        }
        let item = LogItem::Import { region, chunk, gc_safe_point };
        let log_item = codec::encode(&item);
        let LogItem::Import { chunk, .. } = item else { unreachable!("the item was just built") };
        let mut log_items = Vec::new();
        if let Some(points) = range_safe_points.clone() {
            log_items.push(codec::encode(&LogItem::RangeSafePoints(points)));
        }
        log_items.push(log_item);
        let mut counts = ItemCounts::from_chunk(&chunk);
        counts.version_count += step.as_ref().map_or(0, |it| it.skipped_count);
        let is_revoked = permit.is_revoked.lock();
        let is_written = !*is_revoked
            // A higher point may have collected a deletion whose older version is in the chunk.
            && engine.write_unless_collected(
                WriteBatch::from_chunk(*chunk),
                gc_safe_point.history_ts.max(complete_ts),
                &range_safe_points.unwrap_or_default(),
            );
        if let Some((replacement, step)) = self.replacement.zip(step).filter(|_| is_written) {
            replacement.finish_step(step);
        }
        // The later chunks can free space without a write.
        if let Some(pruning) = self.pruning.filter(|_| !is_written) {
            pruning.has_refused_write.store(true, Relaxed);
            return Some(Default::default());
        }
        is_written.then_some((counts, log_items))
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::KeyRange;
    use torpor_proto::txn::{CommittedWrite, Mutation, TxnHeader};

    use super::*;
    use crate::Recovery;
    use torpor_engine::MemoryEngine;

    const PAST_DELETION: GcSafePoint = GcSafePoint { history_ts: Timestamp(2), first_try_ms: 0 };

    /// Returns the two chunks of a key that was written at timestamp 1, and deleted at timestamp 2.
    fn export_deleted_key() -> [Import; 2] {
        let source = MemoryEngine::new();
        let put = Mutation::Put { key: "a".into(), value: "1".into() };
        for (commit_ts, mutation) in [(1, put), (2, Mutation::Delete { key: "a".into() })] {
            let write =
                CommittedWrite::new(Timestamp(commit_ts), TxnHeader::default(), vec![mutation]);
            source.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
        }
        let mut cursor = Some(Bytes::new());
        std::array::from_fn(|_| {
            let (range, position) = (KeyRange::default(), cursor.take().unwrap());
            let chunk = Box::new(
                source.export_chunk(&range, Timestamp::ZERO, Timestamp::MAX, &position, 1).unwrap(),
            );
            cursor.clone_from(&chunk.next_cursor);
            let (region, gc_safe_point) = Default::default();
            let id = QueryId { incarnation: 0, sequence: 0 };
            Import {
                region,
                id,
                chunk,
                gc_safe_point,
                range_safe_points: None,
                complete_ts: Timestamp::ZERO,
                permit: ImportPermit::default(),
                table: None,
                replacement: None,
                pruning: None,
                check: TransferCheck::default(),
            }
        })
    }

    #[test]
    fn chunk_that_the_gc_safe_point_has_passed_is_not_written() {
        let (engine, [first, second]) = (MemoryEngine::new(), export_deleted_key());
        assert!(first.run(&engine).imported.is_some());
        engine.raise_gc_safe_point(PAST_DELETION);
        assert!(second.run(&engine).imported.is_none());
        assert!(!engine.has_data(&KeyRange::default()));
    }

    #[test]
    fn chunk_that_the_range_safe_point_of_its_key_has_passed_is_not_written() {
        for (held_key, is_expected) in [(b"a", true), (b"b", false)] {
            let (engine, [first, second]) = (MemoryEngine::new(), export_deleted_key());
            assert!(first.run(&engine).imported.is_some());
            let held_ranges = [KeyRange::from_key(held_key)];
            engine.raise_range_safe_points(&RangeSafePoints::from_ranges(
                &held_ranges,
                Timestamp::ZERO,
                Timestamp(2),
            ));
            assert_eq!(second.run(&engine).imported.is_some(), is_expected);
            assert_eq!(engine.has_data(&KeyRange::default()), is_expected);
        }
    }

    #[test]
    fn chunk_that_is_complete_at_the_gc_safe_point_is_written_with_its_deletion() {
        let (engine, [first, second]) = (MemoryEngine::new(), export_deleted_key());
        first.run(&engine);
        engine.raise_gc_safe_point(PAST_DELETION);
        assert!(Import { complete_ts: Timestamp(2), ..second }.run(&engine).imported.is_some());
        assert_eq!(engine.get(b"a", Timestamp::MAX).and_then(|version| version.value), None);
    }

    #[test]
    fn pull_that_leaves_a_table_without_ingestion_is_a_mismatch() {
        for uses_table in [[false, false], [true, true], [true, false]] {
            let (engine, table, check) = <(MemoryEngine, PendingTable, TransferCheck)>::default();
            let imports = export_deleted_key().into_iter().zip(uses_table);
            let results = Vec::from_iter(imports.map(|(import, uses_table)| {
                let (table, check) = (uses_table.then(|| table.clone()), check.clone());
                Import { table, check, ..import }.run(&engine).mismatch.is_some()
            }));
            assert_eq!(results, [false, uses_table == [true, false]]);
        }
    }

    #[test]
    fn chunk_of_an_abandoned_pull_is_not_written() {
        let (engine, [_, import]) = (MemoryEngine::new(), export_deleted_key());
        import.permit.revoke();
        assert!(import.run(&engine).imported.is_none());
        assert!(!engine.has_data(&KeyRange::default()));
    }

    #[test]
    fn chunk_that_is_replayed_after_a_collection_brings_back_no_deleted_key() {
        let (engine, [first, second]) = (Arc::new(MemoryEngine::new()), export_deleted_key());
        // A checkpoint removes the first chunk from the log.
        first.run(&*engine);
        let log_items = second.run(&*engine).imported.unwrap().log_items;
        let items =
            Vec::from_iter(log_items.iter().map(|it| codec::decode::<LogItem>(it).unwrap()));
        engine.raise_gc_safe_point(PAST_DELETION);
        let mut recovery = Recovery::new(engine.clone()).unwrap();
        recovery.replay_log(|visit| visit(&codec::encode(&items))).unwrap();
        assert_eq!(engine.get(b"a", Timestamp::MAX).and_then(|version| version.value), None);
    }
}
