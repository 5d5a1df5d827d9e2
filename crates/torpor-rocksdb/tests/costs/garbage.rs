//! The collector rewrites the files with garbage, and only those.

use rocksdb::{DB, Options};
use torpor_proto::KeyRange;
use torpor_proto::range_safe_points::RangeSafePoints;

use super::*;

const VALUE_BYTES: usize = 1000;
const ROWS_PER_FILE: u64 = 1500;
const FILE_COUNT: u64 = 12;
const ROW_COUNT: u64 = FILE_COUNT * ROWS_PER_FILE;
const FILE_BYTES: u64 = ROWS_PER_FILE * VALUE_BYTES as u64;

fn load_rows(directory: &Path) -> RocksEngine {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    for index in 0..FILE_COUNT {
        let indexes = index * ROWS_PER_FILE..(index + 1) * ROWS_PER_FILE;
        write_rows(&engine, indexes, 1 + index, Some(VALUE_BYTES));
        flush_and_wait(&engine);
    }
    engine
}

fn sum_table_bytes(directory: &Path) -> u64 {
    list_table_sizes(directory).values().sum()
}

fn sum_replaced_bytes(initial_sizes: &BTreeMap<PathBuf, u64>) -> u64 {
    initial_sizes.iter().filter(|(path, _)| !path.exists()).map(|(_, size)| size).sum()
}

#[track_caller]
fn collect_down_to(engine: &RocksEngine, directory: &Path, max_bytes: u64) {
    wait_until(|| {
        collect_until(engine, 100);
        sum_table_bytes(directory) <= max_bytes
    });
}

/// Leaves the engine as version 0.2.0 has written it.
fn erase_ledger(directory: &Path) {
    let options = Options::default();
    let db = DB::open_cf(&options, directory, DB::list_cf(&options, directory).unwrap()).unwrap();
    let metadata = db.cf_handle("metadata").unwrap();
    for space in *b"glqu" {
        db.delete_range_cf(metadata, [space], [space + 1]).unwrap();
    }
    db.flush_cf(metadata).unwrap();
}

#[test]
fn rows_without_garbage_are_not_rewritten() {
    let directory = tempfile::tempdir().unwrap();
    let engine = load_rows(directory.path());
    let initial_sizes = list_table_sizes(directory.path());
    collect_until(&engine, 100);
    // The change index expires.
    let replaced_bytes = sum_replaced_bytes(&initial_sizes);
    assert!(replaced_bytes < FILE_BYTES / 2, "replaced_bytes is {replaced_bytes}");
}

#[test]
fn garbage_of_one_file_is_released_without_rewriting_the_others() {
    let indexes = 4 * ROWS_PER_FILE..5 * ROWS_PER_FILE;
    for (value_bytes, is_idle) in [(Some(VALUE_BYTES), false), (Some(1), false), (None, true)] {
        let directory = tempfile::tempdir().unwrap();
        let engine = load_rows(directory.path());
        let initial_sizes = list_table_sizes(directory.path());
        write_rows(&engine, indexes.clone(), 50, value_bytes);
        if !is_idle {
            write_rows(&engine, indexes.clone().take(1), 200, value_bytes);
        }
        flush_and_wait(&engine);
        collect_down_to(&engine, directory.path(), sum_table_bytes(directory.path()) - FILE_BYTES);
        let replaced_bytes = sum_replaced_bytes(&initial_sizes);
        assert!(replaced_bytes < 2 * FILE_BYTES, "{replaced_bytes} bytes for {value_bytes:?}");
    }
}

#[test]
fn range_that_is_still_written_is_compacted_only_once_the_store_has_much_garbage() {
    let directory = tempfile::tempdir().unwrap();
    let engine = load_rows(directory.path());
    let initial_sizes = list_table_sizes(directory.path());
    let overwrite_files = |file_count: u64, second: u64| {
        let indexes = 4 * ROWS_PER_FILE..(4 + file_count) * ROWS_PER_FILE;
        write_rows(&engine, indexes.clone(), second, Some(VALUE_BYTES));
        flush_and_wait(&engine);
        // These stay in the write buffer, and above the GC safe point.
        write_rows(&engine, indexes.step_by(20), 200 + second, Some(1));
    };
    overwrite_files(1, 50);
    collect_until(&engine, 55);
    let replaced_bytes = sum_replaced_bytes(&initial_sizes);
    assert!(replaced_bytes < FILE_BYTES / 2, "replaced_bytes is {replaced_bytes}");
    overwrite_files(6, 60);
    collect_down_to(&engine, directory.path(), FILE_COUNT * FILE_BYTES * 7 / 5);
}

#[test]
fn scattered_garbage_is_released_once_the_store_is_idle() {
    let directory = tempfile::tempdir().unwrap();
    let engine = load_rows(directory.path());
    write_rows(&engine, (0..ROW_COUNT).step_by(12), 50, Some(VALUE_BYTES));
    write_rows(&engine, 1..2, 90, Some(VALUE_BYTES));
    flush_and_wait(&engine);
    let initial_sizes = list_table_sizes(directory.path());
    collect_until(&engine, 60);
    assert!(sum_replaced_bytes(&initial_sizes) < 2 * FILE_BYTES);
    let max_bytes = sum_table_bytes(directory.path()) - FILE_BYTES * 2 / 3;
    collect_down_to(&engine, directory.path(), max_bytes);
}

#[test]
fn garbage_from_before_a_restart_is_released() {
    // At the restart, the engine has probes, samples, or neither.
    for (is_sampled, is_erased) in [(false, false), (true, false), (true, true)] {
        let directory = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
        (1..=8).for_each(|second| write_rows(&engine, 0..ROWS_PER_FILE, second, Some(VALUE_BYTES)));
        engine.flush();
        if is_sampled {
            engine.collect_garbage();
        }
        flush_and_wait(&engine);
        drop(engine);
        if is_erased {
            erase_ledger(directory.path());
        }
        assert!(sum_table_bytes(directory.path()) > 8 * FILE_BYTES);
        let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
        collect_down_to(&engine, directory.path(), FILE_BYTES * 5 / 4);
        assert_eq!(engine.get(&format_key(0), Timestamp::MAX).unwrap().commit_ts, to_timestamp(8));
    }
}

#[test]
fn history_of_one_row_that_spans_files_is_released() {
    const LARGE_VALUE_BYTES: usize = 200_000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    (1..=60).for_each(|second| write_rows(&engine, 0..1, second, Some(LARGE_VALUE_BYTES)));
    flush_and_wait(&engine);
    collect_down_to(&engine, directory.path(), LARGE_VALUE_BYTES as u64 * 3 / 2);
}

#[test]
fn stopped_feed_keeps_only_the_deletions_of_its_own_keys() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let collect_rows = |held_seconds: [u64; 2]| {
        let holds = Vec::from_iter((0..).zip(held_seconds).map(|(index, second)| {
            let range = KeyRange::new(format_key(10 * index), format_key(10 * index + 10));
            (vec![range], to_timestamp(second))
        }));
        engine.raise_range_safe_points(
            &RangeSafePoints::default().raise_to_holds(&holds, to_timestamp(50)),
        );
        engine.collect_garbage();
        (0..100).filter(|&index| engine.get(&format_key(index), Timestamp::MAX).is_some()).count()
    };
    write_rows(&engine, 0..100, 1, Some(8));
    write_rows(&engine, 0..60, 10, None);
    assert_eq!(collect_rows([0, 5]), 60);
    // The second feed advances, and then expired deletions arrive, as in a snapshot.
    assert_eq!(collect_rows([0, 10]), 50);
    write_rows(&engine, 60..100, 20, None);
    assert_eq!(collect_rows([0, 10]), 10);
}

#[test]
fn garbage_of_one_oversized_flush_is_released() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 1 << 20).unwrap();
    let mut rng = SmallRng::seed_from_u64(0);
    let create_write = |index: u64| {
        let value = rng.random::<[u8; VALUE_BYTES]>().to_vec().into();
        let put = Mutation::Put { key: format_key(index % 20), value };
        CommittedWrite::new(Timestamp(1 + index), Default::default(), vec![put]).into()
    };
    engine.write(WriteBatch {
        writes: (0..60_000).map(create_write).collect(),
        ..Default::default()
    });
    engine.flush();
    collect_down_to(&engine, directory.path(), 150 * VALUE_BYTES as u64);
}
