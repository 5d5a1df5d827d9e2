//! Compares the engine with `MemoryEngine` under seeded writes, reads, deletions, flushes and crashes.

mod comparison;
mod generator;
mod moves;
mod replacements;
mod tables;

use rand::Rng;
use torpor_engine::{Engine, MemoryEngine};
use torpor_proto::{KeyRange, Timestamp};
use torpor_rocksdb::{MemoryBudget, RocksEngine};

use crate::comparison::{collect_region_records, compare_bulk_reads, compare_point_reads};
use crate::generator::Generator;

const MEMORY_BYTES: usize = 1 << 20;

/// The environment variable `TORPOR_SEED_COUNT` replaces `default_count`.
fn list_seeds(default_count: u64) -> impl Iterator<Item = u64> {
    let seed_count =
        std::env::var("TORPOR_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    (0..seed_count).inspect(|seed| println!("seed {seed}"))
}

fn run_seed(seed: u64) {
    let directory = tempfile::tempdir().unwrap();
    let mut generator = Generator::new(seed, [1, 2, 3, 5][seed as usize % 4]);
    let mut budget = MemoryBudget::new(MEMORY_BYTES);
    // Flushes then take both ways into RocksDB.
    budget.min_ingested_bytes = 64 << 10;
    let mut engine = RocksEngine::open_with_budget(directory.path(), budget).unwrap();
    let mut model = MemoryEngine::new();
    let mut batches = Vec::new();
    let (mut flushed_count, mut flushed_point) = (0, generator.point);
    for _ in 0..300 {
        let batch = generator.generate_batch(batches.len() + 1);
        batch.write_to(&engine);
        batch.write_to(&model);
        batches.push(batch);
        match generator.rng.random_range(0..100) {
            0..5 => {
                engine.flush();
                (flushed_count, flushed_point) = (batches.len(), generator.point);
            }
            5..7 => {
                drop(engine);
                engine = RocksEngine::open_with_budget(directory.path(), budget).unwrap();
                let kept_count = collect_region_records(&engine)
                    .pop()
                    .map_or(0, |(_, count)| usize::from_be_bytes(count.try_into().unwrap()));
                assert!(kept_count >= flushed_count, "{kept_count} of {flushed_count} were kept");
                let kept_point = engine.get_gc_safe_point();
                assert_eq!(kept_point.merge(flushed_point), kept_point);
                batches.truncate(kept_count);
                model = MemoryEngine::new();
                batches.iter().for_each(|batch| batch.write_to(&model));
            }
            7..17 => compare_bulk_reads(&mut generator, &engine, &model),
            17..25 if !seed.is_multiple_of(3) => generator.raise_point(33),
            _ => {}
        }
        engine.raise_gc_safe_point(generator.point);
        model.raise_gc_safe_point(generator.point);
        compare_point_reads(&mut generator, &engine, &model);
    }
    assert_eq!(
        engine.export_chunk(&KeyRange::default(), Timestamp::ZERO, Timestamp::MAX, &"?".into(), 1),
        None
    );
}

#[test]
fn engine_matches_model() {
    list_seeds(16).for_each(run_seed);
}
