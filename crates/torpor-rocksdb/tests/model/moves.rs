//! Regions move between two engines, as stores move them, while the model holds all of them.
//!
//! Each step is one that a store can take between any two others: a commit, the export or the import of
//! a chunk, a flush, a collection, a checkpoint, or a crash with the replay of the log. Gets with
//! outdated routes reach both engines, also from another thread while data is being removed.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Barrier};
use std::thread;

use bytes::Bytes;
use rand::Rng;
use tempfile::TempDir;
use torpor_engine::{Engine, MemoryEngine, WriteBatch};
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{Key, KeyRange, Timestamp};
use torpor_rocksdb::RocksEngine;

use crate::comparison::{compare_bulk_reads, compare_point_reads};
use crate::generator::{Batch, Generator};
use crate::{MEMORY_BYTES, list_seeds};

const REGION_PREFIXES: [&[u8]; 2] = [b"\x00", b"\x01"];
const STEP_COUNT: usize = 600;

struct Store {
    engine: RocksEngine,
    directory: TempDir,
    /// What has been written since the last checkpoint.
    log: Vec<Batch>,
}

#[derive(Default)]
struct Region {
    store_index: usize,
    transfer: Option<Transfer>,
}

#[derive(Default)]
struct Transfer {
    cursor: Bytes,
    /// Exported with those points, and not imported yet.
    chunk: Option<(DataChunk, GcSafePoint, RangeSafePoints)>,
    /// The commits since the start, which the receiver applies after the last chunk.
    later_batches: Vec<Batch>,
}

struct Cluster {
    generator: Generator,
    model: MemoryEngine,
    stores: Vec<Store>,
    regions: [Region; REGION_PREFIXES.len()],
    move_count: usize,
}

fn get_range_safe_points(engine: &dyn Engine) -> RangeSafePoints {
    engine.get_range_safe_points_above(Timestamp::ZERO).unwrap_or_default()
}

impl Store {
    fn open(directory: TempDir, log: Vec<Batch>) -> Self {
        let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
        log.iter().for_each(|batch| batch.write_to(&engine));
        Self { engine, directory, log }
    }

    fn write_batch(&mut self, batch: Batch) {
        batch.write_to(&self.engine);
        self.log.push(batch);
    }

    fn run_checkpoint(&mut self) {
        self.engine.flush();
        self.log.clear();
    }

    fn run_during_gets(&self, keys: &[Key], operation: impl FnOnce(&RocksEngine)) {
        let (start, is_finished) = (Barrier::new(2), AtomicBool::new(false));
        thread::scope(|scope| {
            scope.spawn(|| {
                start.wait();
                for key in keys.iter().cycle().take_while(|_| !is_finished.load(SeqCst)) {
                    self.engine.get(key, Timestamp::MAX);
                }
            });
            start.wait();
            operation(&self.engine);
            is_finished.store(true, SeqCst);
        });
    }
}

impl Cluster {
    fn commit_txn(&mut self, region_index: usize) {
        let batch = self.generator.generate_commit();
        batch.write_to(&self.model);
        let region = &mut self.regions[region_index];
        if let Some(transfer) = &mut region.transfer {
            transfer.later_batches.push(batch.clone());
        }
        self.stores[region.store_index].write_batch(batch);
    }

    fn advance_move(&mut self, region_index: usize) {
        let region = &mut self.regions[region_index];
        let indexes = [region.store_index, 1 - region.store_index];
        let [source, target] = self.stores.get_disjoint_mut(indexes).unwrap();
        let (transfer, range) =
            (region.transfer.get_or_insert_default(), self.generator.get_scope());
        let Some((mut chunk, point, range_safe_points)) = transfer.chunk.take() else {
            source.engine.raise_gc_safe_point(target.engine.get_gc_safe_point());
            source.engine.raise_range_safe_points(
                &get_range_safe_points(&target.engine).restrict_to(&range),
            );
            // Most chunks end within a key's history.
            let max_bits = if self.generator.rng.random_ratio(1, 8) { 18 } else { 9 };
            let byte_limit = 1 << self.generator.rng.random_range(4..max_bits);
            let chunk = source.engine.export_chunk(
                &range,
                Timestamp::ZERO,
                Timestamp::MAX,
                &transfer.cursor,
                byte_limit,
            );
            let range_safe_points = get_range_safe_points(&source.engine).restrict_to(&range);
            transfer.chunk =
                Some((chunk.unwrap(), source.engine.get_gc_safe_point(), range_safe_points));
            return;
        };
        let next_cursor = chunk.next_cursor.take();
        target.engine.raise_gc_safe_point(point);
        target.engine.raise_range_safe_points(&range_safe_points);
        if !target.engine.write_unless_collected(
            WriteBatch::from_chunk(chunk.clone()),
            point.history_ts,
            &range_safe_points,
        ) {
            return;
        }
        let writes = chunk.writes.into_iter().map(Arc::new).collect();
        target.log.push(Batch { writes, retry_records: chunk.retry_records, ..Batch::default() });
        if let Some(cursor) = next_cursor {
            transfer.cursor = cursor;
            if self.generator.rng.random_ratio(1, 2) {
                target.run_checkpoint();
            }
            return;
        }
        transfer.later_batches.drain(..).for_each(|batch| target.write_batch(batch));
        *region = Region { store_index: indexes[1], transfer: None };
        source.run_checkpoint();
        source.run_during_gets(&self.generator.list_written_keys(), |it| it.delete_range(&range));
        source.engine.flush();
        assert!(!source.engine.has_data(&range), "{range:?} has data after its deletion");
        for key in self.generator.list_written_keys() {
            assert_eq!(source.engine.get(&key, Timestamp::MAX), None, "{key:?} after its removal");
        }
        self.move_count += 1;
    }

    fn raise_range_safe_points(&mut self, store_index: usize) {
        let (held_range, span_ts) =
            (KeyRange::from_prefix(&self.generator.generate_key()), self.generator.raise_span_ts());
        let points = RangeSafePoints::from_ranges(&[held_range], Timestamp::ZERO, span_ts);
        self.stores[store_index].engine.raise_range_safe_points(&points);
        self.model.raise_range_safe_points(&points);
    }

    fn collect_garbage(&mut self, store_index: usize) {
        let store = &self.stores[store_index];
        if self.generator.rng.random_ratio(3, 4) {
            self.generator.raise_point(0);
            store.engine.flush();
        }
        store.engine.set_full_disk(self.generator.rng.random::<bool>().then_some(u64::MAX));
        store.engine.raise_gc_safe_point(self.generator.point);
        store.run_during_gets(&self.generator.list_written_keys(), RocksEngine::collect_garbage);
    }

    fn restart_store(&mut self, store_index: usize) {
        let Store { engine, directory, log } = self.stores.remove(store_index);
        drop(engine);
        self.stores.insert(store_index, Store::open(directory, log));
    }

    fn compare_region(&mut self, region_index: usize) {
        let (generator, model) = (&mut self.generator, &self.model);
        let engine = &self.stores[self.regions[region_index].store_index].engine;
        engine.raise_gc_safe_point(generator.point);
        model.raise_gc_safe_point(generator.point);
        engine.raise_range_safe_points(&get_range_safe_points(model));
        for key in generator.list_written_keys() {
            let get_value = |engine: &dyn Engine| engine.get(&key, Timestamp::MAX)?.value;
            assert_eq!(get_value(engine), get_value(model), "the newest value of {key:?}");
        }
        compare_point_reads(generator, engine, model);
        compare_bulk_reads(generator, engine, model);
    }

    fn run_step(&mut self) {
        let rng = &mut self.generator.rng;
        let region_index = rng.random_range(0..self.regions.len());
        let store_index = rng.random_range(0..self.stores.len());
        self.generator.key_prefix = REGION_PREFIXES[region_index];
        let source_index = self.regions[region_index].store_index;
        match rng.random_range(0..100) {
            // Commits come in bursts, since a steady stream would overwrite a wrong row unnoticed.
            0..8 => (0..rng.random_range(1..16)).for_each(|_| self.commit_txn(region_index)),
            8..80 => self.advance_move(region_index),
            80..82 => self.generator.raise_point(29),
            82..83 => self.raise_range_safe_points(store_index),
            83..84 => self.collect_garbage(source_index),
            84..89 => self.collect_garbage(1 - source_index),
            89..90 => self.stores[store_index].engine.flush(),
            90..91 => self.stores[store_index].run_checkpoint(),
            91..92 => self.restart_store(store_index),
            _ => self.compare_region(region_index),
        }
        if self.regions[region_index].store_index != source_index {
            self.compare_region(region_index);
            if self.generator.rng.random() {
                self.collect_garbage(1 - source_index);
                self.restart_store(1 - source_index);
                self.compare_region(region_index);
            }
        }
    }
}

#[test]
fn moved_regions_match_model() {
    for seed in list_seeds(8) {
        let open_store = |_| Store::open(tempfile::tempdir().unwrap(), Vec::new());
        let mut cluster = Cluster {
            generator: Generator::new(seed, [1, 1, 1, 2][seed as usize % 4]),
            model: MemoryEngine::new(),
            stores: (0..2).map(open_store).collect(),
            regions: Default::default(),
            move_count: 0,
        };
        (0..STEP_COUNT).for_each(|_| cluster.run_step());
        assert!(cluster.move_count > cluster.regions.len(), "no region has moved back");
    }
}
