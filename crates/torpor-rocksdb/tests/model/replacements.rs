//! A pull of all versions replaces rows that have missed collected deletions, or have diverged.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::Rng;
use torpor_engine::{
    DeletedRowRemover, Engine, MemoryEngine, Replacement, WriteBatch, retain_shrinking_writes,
};
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{CommittedWrite, Mutation, Outcome, RecordedOutcome};
use torpor_proto::{Key, KeyRange, Timestamp, Value};
use torpor_rocksdb::RocksEngine;

use crate::generator::{Batch, Generator};
use crate::tables::compare_range;
use crate::{MEMORY_BYTES, list_seeds};

const REPLACED_PREFIX: &[u8] = b"\x01";
const NEIGHBOR_PREFIXES: [&[u8]; 2] = [b"\x00", b"\x02"];

fn write_commits(generator: &mut Generator, count: usize, engines: &[&dyn Engine]) -> Vec<Batch> {
    let batches = Vec::from_iter((0..count).map(|_| generator.generate_commit()));
    for engine in engines {
        batches.iter().for_each(|batch| batch.write_to(*engine));
    }
    batches
}

fn raise_points(generator: &mut Generator, engines: &[&dyn Engine]) {
    let max_age_bits = generator.rng.random_range(26..34);
    generator.raise_point(max_age_bits);
    engines.iter().for_each(|engine| engine.raise_gc_safe_point(generator.point));
    if generator.rng.random_ratio(1, 4) {
        let (held_ranges, span_ts) = ([generator.generate_range()], generator.raise_span_ts());
        let held_ranges = Vec::from_iter(held_ranges.into_iter().filter(|it| !it.is_empty()));
        let points = RangeSafePoints::from_ranges(&held_ranges, Timestamp::ZERO, span_ts);
        engines.iter().for_each(|engine| engine.raise_range_safe_points(&points));
    }
}

fn get_value(engine: &dyn Engine, key: &[u8]) -> Option<Value> {
    engine.get(key, Timestamp::MAX)?.value
}

/// Returns the chunk at `cursor`, and the points by which it was filtered. `target` takes those on.
fn pull_chunk(
    (source, target): (&dyn Engine, &dyn Engine),
    range: &KeyRange,
    cursor: &Bytes,
    byte_limit: usize,
) -> (DataChunk, impl Fn(&[u8]) -> Timestamp + use<>) {
    let chunk = source.export_chunk(range, Timestamp::ZERO, Timestamp::MAX, cursor, byte_limit);
    let point = source.get_gc_safe_point();
    let points = source.get_range_safe_points_above(Timestamp::ZERO).unwrap_or_default();
    target.raise_gc_safe_point(point);
    target.raise_range_safe_points(&points);
    (chunk.unwrap(), move |key: &[u8]| point.history_ts.max(points.get_key_ts(key)))
}

#[derive(Default)]
struct ItemCounts {
    pruned_count: usize,
    removed_count: usize,
    skipped_count: usize,
}

/// Returns the next cursor.
fn copy_chunk(
    (source, target): (&dyn Engine, &dyn Engine),
    (replacement, range): (&Replacement, &KeyRange),
    cursor: &Bytes,
    byte_limit: usize,
    counts: &mut ItemCounts,
) -> Option<Bytes> {
    let (mut chunk, get_point) = pull_chunk((source, target), range, cursor, byte_limit);
    let next_cursor = chunk.next_cursor.clone();
    let step =
        replacement.prepare_chunk(&mut chunk, next_cursor.is_none(), get_point, target, |items| {
            counts.removed_count += items.versions.len() + items.retry_keys.len();
            target.remove_items(items)
        });
    let step = step.unwrap();
    counts.skipped_count += step.skipped_count;
    target.write(WriteBatch::from_chunk(chunk));
    replacement.finish_step(step);
    next_cursor
}

/// Returns the number of removed versions.
fn prune_range(
    generator: &mut Generator,
    (source, target): (&dyn Engine, &dyn Engine),
    engines: &[&dyn Engine],
    byte_limit: usize,
) -> usize {
    let range = generator.get_scope();
    let mut remover = DeletedRowRemover::new(range.clone(), 300);
    let (mut next_cursor, mut removed_count) = (Some(Bytes::new()), 0);
    target.flush();
    while let Some(cursor) = next_cursor {
        let (mut chunk, get_point) = pull_chunk((source, target), &range, &cursor, byte_limit);
        next_cursor = chunk.next_cursor.clone();
        assert!(remover.remove_rows(&chunk, next_cursor.is_none(), get_point, target, |items| {
            removed_count += items.versions.len();
            target.remove_items_without_flush(items)
        }));
        retain_shrinking_writes(&mut chunk, target);
        target.write(WriteBatch::from_chunk(chunk));
        if generator.rng.random_ratio(1, 30) {
            raise_points(generator, engines);
        }
    }
    removed_count
}

fn run_seed(seed: u64) -> ItemCounts {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_engine = |index: usize| RocksEngine::open(directories[index].path(), MEMORY_BYTES);
    let (mut target, source) = (open_engine(0).unwrap(), open_engine(1).unwrap());
    let (model, mut generator) = (MemoryEngine::new(), Generator::new(seed, 1 + seed as usize % 3));
    for prefix in NEIGHBOR_PREFIXES.into_iter().chain([REPLACED_PREFIX]) {
        generator.key_prefix = prefix;
        write_commits(&mut generator, 80, &[&target, &source, &model]);
    }
    let range = generator.get_scope();
    let dropped = write_commits(&mut generator, [0, 60][seed as usize % 2], &[&target]);
    let dropped_records = Vec::from_iter(dropped.iter().flat_map(|it| it.retry_records.clone()));
    // The retry of a dropped commit has had another outcome.
    let mut retries = Batch::default();
    retries.retry_records.extend(dropped_records.first().cloned());
    for record in &mut retries.retry_records {
        record.outcome = RecordedOutcome::new(Outcome::Committed(Timestamp(7)), None);
    }
    [&source as &dyn Engine, &model].into_iter().for_each(|engine| retries.write_to(engine));
    let missed = write_commits(&mut generator, 60, &[&source, &model]);
    let keys = generator.list_written_keys().into_iter();
    let mut unchanged_rows: BTreeMap<Key, _> =
        keys.map(|key| (key.clone(), get_value(&model, &key))).collect();
    for write in dropped.iter().chain(&missed).flat_map(|batch| &batch.writes) {
        write.mutations.iter().for_each(|mutation| drop(unchanged_rows.remove(mutation.key())));
    }
    raise_points(&mut generator, &[&source, &model]);
    source.flush();
    source.collect_garbage();

    let (mut counts, byte_limit) = (ItemCounts::default(), 1 << generator.rng.random_range(4..14));
    let pulled: &dyn Engine = if seed.is_multiple_of(5) { &model } else { &source };
    if seed % 4 >= 2 {
        let keys = generator.list_written_keys();
        let old_values = Vec::from_iter(keys.iter().map(|key| get_value(&target, key)));
        let engines: [&dyn Engine; 3] = [&target, &source, &model];
        counts.pruned_count = prune_range(&mut generator, (pulled, &target), &engines, byte_limit);
        for (key, old) in keys.iter().zip(old_values) {
            let (actual, current) = (get_value(&target, key), get_value(&model, key));
            let find_size = |value: &Option<Value>| value.as_ref().map(Value::len);
            assert!(actual == old || !unchanged_rows.contains_key(key), "{key:?} has changed");
            let writes = missed.iter().flat_map(|batch| &batch.writes);
            let is_missed_state = (writes.flat_map(|write| &write.mutations))
                .any(|it| it.key() == key && it.value() == actual.as_ref());
            let is_dropped = !dropped.is_empty() && actual.is_none();
            assert!(actual == old || is_missed_state || is_dropped, "{key:?}");
            if dropped.is_empty() {
                assert!(find_size(&actual) <= find_size(&old).min(find_size(&current)), "{key:?}");
            }
        }
    }
    for chunk_limit in [generator.rng.random_range(0..20), usize::MAX] {
        target.flush();
        let diverged_ranges = Vec::from_iter((!dropped.is_empty()).then(|| range.clone()));
        let batch_bytes = [0, 300, usize::MAX][seed as usize / 2 % 3];
        let replacement = Replacement::new(range.clone(), diverged_ranges, batch_bytes);
        let mut next_cursor = Some(Bytes::new());
        for _ in 0..chunk_limit {
            let Some(cursor) = next_cursor else { break };
            let pull = (&replacement, &range);
            next_cursor = copy_chunk((pulled, &target), pull, &cursor, byte_limit, &mut counts);
            match generator.rng.random_range(0..30) {
                0 => raise_points(&mut generator, &[&target, &source, &model]),
                1 => (target.flush(), target.collect_garbage()).0,
                2 => source.collect_garbage(),
                _ => {}
            }
            for (key, expected) in &unchanged_rows {
                assert_eq!(get_value(&target, key), *expected, "{key:?} during the pull");
            }
        }
        if chunk_limit < usize::MAX {
            drop(target);
            target = open_engine(0).unwrap();
            target.raise_gc_safe_point(generator.point);
        }
    }

    for is_restarted in [false, true] {
        if is_restarted {
            target.flush();
            target.collect_garbage();
            drop(target);
            target = open_engine(0).unwrap();
        }
        for prefix in NEIGHBOR_PREFIXES.into_iter().chain([REPLACED_PREFIX]) {
            generator.key_prefix = prefix;
            compare_range(&mut generator, &target, &model);
        }
        for key in dropped_records.iter().map(|record| &record.key) {
            let is_expired = key.first_try_ms < generator.point.first_try_ms;
            assert!(is_expired || target.get_outcome(key) == model.get_outcome(key), "{key:?}");
        }
    }
    counts
}

#[test]
fn replaced_range_matches_its_source_and_keeps_the_unchanged_rows_meanwhile() {
    let counts = Vec::from_iter(list_seeds(20).map(run_seed));
    // The even seeds have no dropped commit.
    let list_counts = || counts.iter().step_by(2);
    assert!(list_counts().any(|it| it.removed_count > 0));
    assert!(list_counts().any(|it| it.pruned_count > 0));
    for first_seed in [0, 1] {
        let mut counts = counts.iter().skip(first_seed).step_by(2);
        assert!(counts.any(|it| it.skipped_count > 0), "every equal row was written again");
    }
}

/// The first chunk ends before the key "b", whose only version is overwritten and collected before the second.
#[test]
fn key_that_is_overwritten_at_the_cursor_keeps_a_value() {
    let put = |engine: &dyn Engine, key: &'static str, value: &'static str, commit_ts| {
        let mutations = vec![Mutation::Put { key: key.into(), value: value.into() }];
        let write = CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations);
        engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
        engine.flush();
    };
    let check_pull = |source: &dyn Engine, is_pruning: bool| {
        let (target, range) = (&MemoryEngine::new(), KeyRange::default());
        for (key, commit_ts) in [("a", 1), ("b", 2), ("c", 3)] {
            [source, target].into_iter().for_each(|engine| put(engine, key, "old", commit_ts));
        }
        let raise_point = |ts| {
            source.raise_gc_safe_point(GcSafePoint { history_ts: Timestamp(ts), first_try_ms: 0 })
        };
        raise_point(3);
        let mut remover = DeletedRowRemover::new(range.clone(), 300);
        let replacement = Replacement::new(range.clone(), Vec::new(), 300);
        let mut next_cursor = Some(Bytes::new());
        while let Some(cursor) = next_cursor {
            if is_pruning {
                let (chunk, get_point) = pull_chunk((source, target), &range, &cursor, 1);
                next_cursor = chunk.next_cursor.clone();
                let remove_items = |items: &_| target.remove_items(items);
                remover.remove_rows(&chunk, next_cursor.is_none(), get_point, target, remove_items);
            } else {
                let (pull, counts) = ((&replacement, &range), &mut ItemCounts::default());
                next_cursor = copy_chunk((source, target), pull, &cursor, 1, counts);
            }
            if cursor.is_empty() {
                put(source, "b", "new", 4);
                raise_point(4);
            }
        }
        get_value(target, b"b")
    };
    let values = [true, false].map(|is_pruning| {
        let directory = tempfile::tempdir().unwrap();
        let source = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
        [check_pull(&source, is_pruning), check_pull(&MemoryEngine::new(), is_pruning)]
    });
    assert_eq!(values, [["old"; 2], ["new"; 2]].map(|row| row.map(|it| Some(Value::from(it)))));
}
