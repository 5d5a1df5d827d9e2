//! Key ranges are copied through table files, and then written, deleted and copied again.

use bytes::Bytes;
use rand::Rng;
use torpor_engine::{Engine, ItemCounts, MemoryEngine, TableWriter};
use torpor_proto::message::DataChunk;
use torpor_proto::txn::{Outcome, RecordedOutcome, RetryKey, RetryRecord};
use torpor_proto::{KeyRange, Timestamp};
use torpor_rocksdb::RocksEngine;

use crate::comparison::{compare_bulk_reads, compare_point_reads};
use crate::generator::Generator;
use crate::{MEMORY_BYTES, list_seeds};

const PREFIXES: [&[u8]; 2] = [b"\x00", b"\x01"];

fn build_table(
    source: &dyn Engine,
    target: &RocksEngine,
    range: &KeyRange,
    byte_limit: usize,
) -> (Box<dyn TableWriter>, ItemCounts) {
    let mut counts = ItemCounts::default();
    let (mut table, mut position) = (target.create_table(), Some(Bytes::new()));
    while let Some(cursor) = position {
        let chunk =
            source.export_chunk(range, Timestamp::ZERO, Timestamp::MAX, &cursor, byte_limit);
        position = chunk.as_ref().unwrap().next_cursor.clone();
        counts += ItemCounts::from_chunk(chunk.as_ref().unwrap());
        assert!(table.add_chunk(chunk.unwrap()));
    }
    (table, counts)
}

pub fn compare_range(generator: &mut Generator, engine: &dyn Engine, model: &dyn Engine) {
    for key in generator.list_written_keys() {
        let get_value = |engine: &dyn Engine| engine.get(&key, Timestamp::MAX)?.value;
        assert_eq!(get_value(engine), get_value(model), "the newest value of {key:?}");
    }
    for _ in 0..8 {
        compare_point_reads(generator, engine, model);
        compare_bulk_reads(generator, engine, model);
    }
}

fn run_seed(seed: u64) {
    let (directory, model) = (tempfile::tempdir().unwrap(), MemoryEngine::new());
    let mut engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let mut generator = Generator::new(seed, 1 + seed as usize % 3);
    for round in 0..6 {
        generator.key_prefix = PREFIXES[round % 2];
        let range = generator.get_scope();
        engine.delete_range(&range);
        engine.flush();
        let batches = Vec::from_iter((0..200).map(|_| generator.generate_commit()));
        batches.iter().for_each(|batch| batch.write_to(&model));
        generator.raise_point(33);
        model.raise_gc_safe_point(generator.point);
        engine.raise_gc_safe_point(generator.point);
        let (table, counts) =
            build_table(&model, &engine, &range, 1 << generator.rng.random_range(6..16));
        // The row cache learns that the keys are absent.
        assert!(
            generator
                .list_written_keys()
                .iter()
                .all(|key| engine.get(key, Timestamp::MAX).is_none())
        );
        assert_eq!(table.ingest(&engine), Some(counts));
        if round % 3 == 2 {
            drop(engine);
            engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
            assert_eq!(engine.get_gc_safe_point(), generator.point);
        }
        // A replica applies entries whose versions the table already has.
        let is_retained = |batch: &&crate::generator::Batch| {
            batch.writes[0].commit_ts > generator.point.history_ts && batch.retry_records.is_empty()
        };
        batches.iter().filter(is_retained).take(5).for_each(|batch| batch.write_to(&engine));
        compare_range(&mut generator, &engine, &model);
        for batch in Vec::from_iter((0..20).map(|_| generator.generate_commit())) {
            batch.write_to(&model);
            batch.write_to(&engine);
        }
        engine.flush();
        engine.collect_garbage();
        compare_range(&mut generator, &engine, &model);
    }
}

#[test]
fn ingested_ranges_match_model() {
    list_seeds(3).for_each(run_seed);
}

#[test]
fn unfinished_or_unordered_table_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("TORPOR-TABLE-crashed"), "content").unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let (model, range, mut generator) =
        (MemoryEngine::new(), KeyRange::default(), Generator::new(0, 3));
    (0..20).for_each(|_| generator.generate_commit().write_to(&model));
    drop(build_table(&model, &engine, &range, 1 << 20));
    let (mut table, _) = build_table(&model, &engine, &range, 1 << 20);
    let chunk = model.export_chunk(&range, Timestamp::ZERO, Timestamp::MAX, &Bytes::new(), 1);
    assert!(!table.add_chunk(chunk.unwrap()));
    assert!(table.ingest(&engine).is_none() && !engine.has_data(&range));
    let mut names = std::fs::read_dir(directory.path()).unwrap().map(|it| it.unwrap().file_name());
    assert!(!names.any(|name| name.to_string_lossy().starts_with("TORPOR-TABLE")));
}

#[test]
fn unfinished_tables_share_a_limit_for_their_retry_records() {
    /// The limit of an engine with little memory.
    const LIMIT_BYTES: usize = 8 << 20;
    const KEY_BYTES: usize = 2000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let create_chunk = |index: usize| {
        let key = RetryKey {
            anchor_key: format!("{index:0KEY_BYTES$}").into(),
            id: Default::default(),
            first_try_ms: 1,
        };
        let outcome = RecordedOutcome::new(Outcome::Committed(Timestamp(1)), None);
        let record = RetryRecord { key, recorded_ts: Timestamp(1), outcome };
        DataChunk { retry_records: vec![record], ..DataChunk::default() }
    };
    let fill_table = |table: &mut Box<dyn TableWriter>, record_count| {
        (0..record_count).take_while(|index| table.add_chunk(create_chunk(*index))).count()
    };
    let max_count = LIMIT_BYTES / KEY_BYTES;
    let [mut first, mut second, mut third] = [(); 3].map(|()| engine.create_table());
    assert_eq!(fill_table(&mut first, max_count / 2), max_count / 2);
    assert!(fill_table(&mut second, max_count) < max_count / 2);
    drop(second);
    assert!(first.ingest(&engine).is_some());
    assert!((max_count / 4 * 3..max_count).contains(&fill_table(&mut third, 2 * max_count)));
}
