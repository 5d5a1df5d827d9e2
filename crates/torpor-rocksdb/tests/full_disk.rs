//! Table files that get ENOSPC while RocksDB stalls writes, and imports on a full disk.

use std::mem;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::Env;
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::Timestamp;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_rocksdb::{MemoryBudget, RocksEngine, read_flush_number};

const MEMORY_BYTES: usize = 8 << 20;
const VALUE_BYTES: usize = 64 << 10;

/// All engines of a process share RocksDB's thread pools, and opening one enlarges them.
static THREAD_POOL_LOCK: Mutex<()> = Mutex::new(());

fn set_thread_counts(flush_thread_count: i32, compaction_thread_count: i32) {
    let mut environment = Env::new().unwrap();
    environment.set_high_priority_background_threads(flush_thread_count);
    environment.set_low_priority_background_threads(compaction_thread_count);
}

fn create_batch(indexes: Range<u64>, commit_ts: u64) -> WriteBatch {
    let create_put = |index: u64| Mutation::Put {
        key: format!("{index:04}").into(),
        value: vec![1; VALUE_BYTES].into(),
    };
    let mutations = indexes.map(create_put).collect();
    let write = CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations);
    WriteBatch { writes: vec![write.into()], ..WriteBatch::default() }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 60 s");
        thread::sleep(Duration::from_millis(5));
    }
}

fn has_log_line(directory: &Path, text: &str) -> bool {
    std::fs::read_to_string(directory.join("LOG")).unwrap().contains(text)
}

/// Gives ENOSPC to the next table files. RocksDB removes the links after a failed job.
fn fail_new_table_files(directory: &Path) {
    for file_number in 1..300 {
        // An existing file stays.
        let _ = symlink("/dev/full", directory.join(format!("{file_number:06}.sst")));
    }
}

/// The thread keeps a reference, so that a failed test does not wait in the drop of a blocked engine.
fn start_flush(engine: &Arc<RocksEngine>) -> JoinHandle<()> {
    let engine = engine.clone();
    thread::spawn(move || engine.flush())
}

/// Fails the queued jobs, and checks that `flush` waits for space and then stores `row_count` rows.
fn check_recovery(
    engine: Arc<RocksEngine>,
    directory: &Path,
    flush: JoinHandle<()>,
    row_count: u64,
) {
    // The flush reaches its wait within this time, unless the machine is overloaded.
    thread::sleep(Duration::from_millis(300));
    assert!(!engine.get_space_use().is_waiting_for_space, "a stall alone is no lack of space");
    let flush_number = read_flush_number(directory).unwrap();
    fail_new_table_files(directory);
    set_thread_counts(1, 1);
    // RocksDB repeats a failed job after 1 s at the earliest.
    let mut is_reported = false;
    wait_until(|| {
        let current_number = read_flush_number(directory).unwrap();
        if engine.get_space_use().is_waiting_for_space && !mem::replace(&mut is_reported, true) {
            assert_eq!(current_number, flush_number, "the waiting flush counts as durable");
        }
        flush.is_finished()
    });
    flush.join().unwrap();
    assert!(is_reported, "is_waiting_for_space was never set");
    assert!(!engine.get_space_use().is_waiting_for_space);
    drop(engine);
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    for index in 0..row_count {
        assert!(engine.get(format!("{index:04}").as_bytes(), Timestamp::MAX).is_some(), "{index}");
    }
}

#[test]
fn flush_resumes_after_enospc_during_a_write_stall() {
    let _guard = THREAD_POOL_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let engine = Arc::new(RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap());
    set_thread_counts(0, 0);
    // This buffer fills more than two memtables.
    engine.write(create_batch(0..100, 1));
    let flush = start_flush(&engine);
    wait_until(|| has_log_line(directory.path(), "Stopping writes"));
    check_recovery(engine, directory.path(), flush, 100);
}

#[test]
fn flush_behind_compactions_without_space_is_reported_as_waiting_for_space() {
    check_flush_behind_compactions(MemoryBudget::new(MEMORY_BYTES));
}

#[test]
fn ingesting_flush_behind_compactions_without_space_is_reported_as_waiting_for_space() {
    let mut budget = MemoryBudget::new(MEMORY_BYTES);
    budget.min_ingested_bytes = 2 * VALUE_BYTES;
    check_flush_behind_compactions(budget);
}

fn check_flush_behind_compactions(budget: MemoryBudget) {
    /// With this many files in level 0, a flush waits for a compaction.
    const FILE_COUNT: u64 = 19;
    let _guard = THREAD_POOL_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let engine = Arc::new(RocksEngine::open_with_budget(directory.path(), budget).unwrap());
    set_thread_counts(1, 0);
    for commit_ts in 1..=FILE_COUNT {
        engine.write(create_batch(0..1, commit_ts));
        engine.flush();
    }
    engine.write(create_batch(0..2, FILE_COUNT + 1));
    let flush = start_flush(&engine);
    check_recovery(engine, directory.path(), flush, 2);
}

#[test]
fn imported_chunk_must_fit_with_its_log_copy() {
    let _guard = THREAD_POOL_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    engine.limit_imports(Some(10 * VALUE_BYTES as u64));
    for (row_count, is_expected) in [(5, false), (4, true)] {
        let batch = create_batch(0..row_count, 1);
        assert_eq!(
            engine.write_unless_collected(batch, Timestamp::MAX, &Default::default()),
            is_expected
        );
        assert_eq!(engine.get(b"0000", Timestamp::MAX).is_some(), is_expected);
    }
}
