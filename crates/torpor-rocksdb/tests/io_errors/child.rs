//! The steps that run in a process of their own, because an error may stop it.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;
use std::{env, fs, thread};

use rocksdb::Env;
use rustix::process::{Resource, Rlimit, setrlimit};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::message::DataChunk;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Key, KeyRange, Timestamp};
use torpor_rocksdb::{MemoryBudget, RocksEngine};

const MEMORY_BYTES: usize = 8 << 20;
const ROWS_PER_TABLE: u64 = 4;
/// The operation writes the rows that follow these.
const OLD_ROW_COUNT: u64 = 64 * ROWS_PER_TABLE;
const NEW_ROWS: Range<u64> = OLD_ROW_COUNT..OLD_ROW_COUNT + ROWS_PER_TABLE;
/// RocksDB compacts level 0 when it has this many files.
const COMPACTION_FILE_COUNT: u64 = 4;
/// Exists once the operation has returned.
const CONFIRMATION_FILE: &str = "confirmed";

fn format_key(index: u64) -> Key {
    format!("{index:04}").into()
}

fn create_chunk(rows: Range<u64>, commit_ts: u64) -> DataChunk {
    let create_put = |index| Mutation::Put { key: format_key(index), value: format_key(index) };
    let mutations = rows.map(create_put).collect();
    let write = CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations);
    DataChunk { writes: vec![write], ..DataChunk::default() }
}

fn flush_rows(engine: &RocksEngine, rows: Range<u64>, commit_ts: u64) {
    engine.write(WriteBatch::from_chunk(create_chunk(rows, commit_ts)));
    engine.flush();
}

fn ingest_rows(engine: &RocksEngine, rows: Range<u64>, commit_ts: u64) -> bool {
    let mut table = engine.create_table();
    table.add_chunk(create_chunk(rows, commit_ts)) && table.ingest(engine).is_some()
}

fn count_rows(engine: &RocksEngine, rows: Range<u64>) -> u64 {
    let (range, mut row_count) = (KeyRange::new(format_key(rows.start), format_key(rows.end)), 0);
    engine.scan(&range, Timestamp::MAX, false, &mut |key, version| {
        assert_eq!(version.value, Some(key));
        row_count += 1;
        true
    });
    row_count
}

fn wait_for_compactions(engine: &RocksEngine) {
    while engine.get_space_use().is_writing {
        thread::sleep(Duration::from_millis(5));
    }
}

/// A start opens at most 16 tables, so it notices a missing one always with one table, and rarely with 64.
pub fn create_engine(directory: &Path, table_count: u64) {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    let row_count = OLD_ROW_COUNT / table_count;
    for start in (0..OLD_ROW_COUNT).step_by(row_count as usize) {
        assert!(ingest_rows(&engine, start..start + row_count, 1));
    }
    wait_for_compactions(&engine);
}

fn run_operation(engine: &RocksEngine, operation: &str, directory: &Path) {
    let set_compaction_thread_count =
        |count| Env::new().unwrap().set_low_priority_background_threads(count);
    if operation == "compaction" {
        set_compaction_thread_count(0);
        (0..COMPACTION_FILE_COUNT).for_each(|index| flush_rows(engine, NEW_ROWS, 2 + index));
        fs::write(directory.join(CONFIRMATION_FILE), "").unwrap();
    }
    let flag_path = env::var_os("FAULT_FLAG_PATH").unwrap();
    fs::write(&flag_path, "").unwrap();
    match operation {
        "flush" | "ingesting flush" => flush_rows(engine, NEW_ROWS, 2),
        "ingestion" => {
            while !ingest_rows(engine, NEW_ROWS, 2) {
                assert_eq!(count_rows(engine, NEW_ROWS), 0, "a refused table is visible");
                thread::sleep(Duration::from_millis(50));
            }
        }
        _ => {
            set_compaction_thread_count(1);
            // After EIO the compaction stays due, and only the next update stops the process.
            while engine.get_space_use().is_writing && !has_failed_job(directory) {
                thread::sleep(Duration::from_millis(5));
            }
        }
    }
    fs::write(directory.join(CONFIRMATION_FILE), "").unwrap();
    if env::var("FAULT_IS_PERMANENT").unwrap() == "0" {
        fs::remove_file(flag_path).unwrap();
    }
}

fn has_failed_job(directory: &Path) -> bool {
    fs::read_to_string(directory.join("engine/LOG")).unwrap().contains("Input/output error")
}

fn check_rows(engine: &RocksEngine, directory: &Path) {
    assert_eq!(count_rows(engine, 0..OLD_ROW_COUNT), OLD_ROW_COUNT);
    let new_row_count = count_rows(engine, NEW_ROWS);
    assert!(new_row_count == ROWS_PER_TABLE || !directory.join(CONFIRMATION_FILE).exists());
}

#[test]
#[ignore = "the other tests run it as their child process"]
fn run_step() {
    let Ok(step) = env::var("FAULT_STEP") else { return };
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    let directory = env::current_dir().unwrap();
    if step == "hung reads" {
        return crate::hung_reads::check_each_read(&directory.join("reads"));
    }
    let mut budget = MemoryBudget::new(MEMORY_BYTES);
    if step == "ingesting flush" {
        budget.min_ingested_bytes = 0;
    }
    let engine = RocksEngine::open_with_budget(&directory.join("engine"), budget).unwrap();
    if step != "restart" {
        run_operation(&engine, &step, &directory);
    }
    check_rows(&engine, &directory);
    flush_rows(&engine, 0..1, 100);
}
