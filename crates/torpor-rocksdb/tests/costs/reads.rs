//! Gets and scans of data that exceeds the caches.

use std::collections::BTreeSet;

use torpor_engine::Version;
use torpor_proto::KeyRange;

use super::*;

#[test]
fn cold_get_reads_a_few_blocks_of_a_large_file() {
    const GET_COUNT: u64 = 500;
    const ROWS_PER_FILE: u64 = 100_000;
    const FILE_COUNT: u64 = 6;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 256 << 20).unwrap();
    for index in 0..FILE_COUNT {
        write_rows(&engine, index * ROWS_PER_FILE..(index + 1) * ROWS_PER_FILE, 1 + index, Some(8));
        flush_and_wait(&engine);
    }
    drop(engine);
    // The block cache has a third of the size of the filters.
    let engine = RocksEngine::open(directory.path(), 1 << 20).unwrap();
    let mut rng = SmallRng::seed_from_u64(0);
    let mut get_rows = || {
        for _ in 0..GET_COUNT {
            let key = format_key(rng.random_range(0..FILE_COUNT * ROWS_PER_FILE));
            assert!(engine.get(&key, Timestamp::MAX).is_some());
        }
    };
    // This opens the files.
    get_rows();
    let bytes_per_get = measure_read_bytes(get_rows) / GET_COUNT;
    assert!(bytes_per_get < 16_000, "bytes_per_get is {bytes_per_get}");
}

fn list_live_keys(engine: &RocksEngine, second: u64, is_reverse: bool) -> (Vec<Key>, usize) {
    let (mut keys, mut deletion_count) = (Vec::new(), 0);
    let read_ts = to_timestamp(second);
    engine.scan_live_rows(&KeyRange::default(), read_ts, is_reverse, &mut |key, version| {
        deletion_count += usize::from(version.value.is_none());
        keys.extend(version.value.map(|_| key));
        true
    });
    if is_reverse {
        keys.reverse();
    }
    (keys, deletion_count)
}

/// Waits until scans in both directions visit almost no deletion. Each must find the rows of `indexes`.
#[track_caller]
fn wait_until_deletions_are_skipped(engine: &RocksEngine, indexes: &[u64]) {
    for is_reverse in [false, true] {
        wait_until(|| {
            let (keys, deletion_count) = list_live_keys(engine, 100, is_reverse);
            assert_eq!(keys, Vec::from_iter(indexes.iter().copied().map(format_key)));
            deletion_count < 10
        });
    }
}

#[test]
fn scan_skips_deleted_rows_and_finds_those_written_among_them() {
    const ROW_COUNT: u64 = 20_000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..=ROW_COUNT, 1, Some(8));
    for (second, start) in (10..).zip((1..ROW_COUNT).step_by(3000)) {
        write_rows(&engine, start..ROW_COUNT.min(start + 3000), second, None);
        engine.flush();
    }
    wait_until_deletions_are_skipped(&engine, &[0, ROW_COUNT]);
    for is_reverse in [false, true] {
        assert_eq!(list_live_keys(&engine, 10, is_reverse).0.len() as u64, ROW_COUNT + 1 - 3000);
    }

    // One version is older than its row's deletion, as after a replay of the log.
    write_rows(&engine, 500..501, 2, Some(8));
    write_rows(&engine, [5000, 9000].into_iter(), 20, Some(8));
    let live_indexes = [0, 5000, 9000, ROW_COUNT];
    wait_until_deletions_are_skipped(&engine, &live_indexes);
    engine.flush();
    wait_until_deletions_are_skipped(&engine, &live_indexes);
    drop(engine);
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    wait_until_deletions_are_skipped(&engine, &live_indexes);
}

#[test]
fn scans_match_a_model_while_runs_of_rows_are_deleted_and_written() {
    const ROW_COUNT: u64 = 4000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let (mut rng, mut states) = (SmallRng::seed_from_u64(0), vec![BTreeSet::new()]);
    let mut cached_count = 0;
    for second in 1..100 {
        let (start, is_put) = (rng.random_range(0..ROW_COUNT), rng.random_ratio(1, 2));
        let step = if is_put { 1 << rng.random_range(0..10) } else { 1 };
        let indexes = (start..start + rng.random_range(1..1500)).step_by(step);
        write_rows(&engine, indexes.clone(), second, is_put.then_some(1));
        let (state, keys) =
            (&states[states.len() - 1], BTreeSet::from_iter(indexes.map(format_key)));
        states.push(if is_put { state | &keys } else { state - &keys });
        if rng.random_ratio(1, 3) {
            engine.flush();
        }
        for is_reverse in [false, true].repeat(4) {
            let read_second = second.saturating_sub([0, 0, 1, 5][rng.random_range(0..4)]);
            let start = rng.random_range(0..ROW_COUNT);
            let range = KeyRange::new(
                format_key(start),
                format_key(start + (1 << rng.random_range(4..12))),
            );
            let mut expected = Vec::from_iter(
                states[read_second as usize].range(range.start.clone()..range.end.clone()),
            );
            if is_reverse {
                expected.reverse();
            }
            for is_cached in [false, true] {
                let (mut keys, read_ts) = (Vec::new(), to_timestamp(read_second));
                let mut visit = |key, version: Version| {
                    keys.extend(version.value.map(|_| key));
                    true
                };
                if !is_cached {
                    engine.scan_live_rows(&range, read_ts, is_reverse, &mut visit);
                } else if engine.scan_cached(&range, read_ts, is_reverse, &mut visit).is_err() {
                    continue;
                }
                cached_count += usize::from(is_cached);
                assert!(keys.iter().eq(expected.iter().copied()), "{range:?} at {read_second}");
            }
        }
    }
    assert!(cached_count > 100, "cached_count is {cached_count}");
}

#[test]
fn bulk_scan_evicts_no_block_and_a_cached_scan_reads_no_file() {
    const ROW_COUNT: u64 = 30_000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..ROW_COUNT, 1, Some(1000));
    flush_and_wait(&engine);
    let range = KeyRange::new(format_key(100), format_key(200));
    let scan_cached = |range| engine.scan_cached(range, Timestamp::MAX, false, &mut |_, _| true);
    let read_bytes = measure_read_bytes(|| assert!(scan_cached(&range).is_err()));
    assert!(read_bytes < 1000, "read_bytes is {read_bytes}");
    for range in [&range, &KeyRange::default()] {
        engine.scan_live_rows(range, Timestamp::MAX, false, &mut |_, _| true);
    }
    assert!(scan_cached(&range).is_ok());
}
