//! Prints the CPU time that the engine spends on imports, large values, scans and replays, with its background work.

use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::feed::Shard;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Key, KeyRange, Timestamp};
use torpor_rocksdb::RocksEngine;

/// The allocator of the `torpor` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The engine's share of `--memory 2GiB`.
const MEMORY_BYTES: usize = 1200 << 20;
const ROW_BYTES: usize = 256;
/// They fit into one write buffer.
const ROW_COUNT: u64 = 300_000;
/// About 20 MB.
const ROWS_PER_REGION: u64 = 75_000;
const LARGE_VALUE_BYTES: usize = 256 << 10;
const SHORT_SCAN_COUNT: u64 = 50_000;
const PAGE_BYTES: usize = 512 << 10;

fn format_key(index: u64) -> Key {
    format!("table/{index:012}").into()
}

fn create_range(start: u64, row_count: u64) -> KeyRange {
    KeyRange::new(format_key(start), format_key(start + row_count))
}

/// Writes transactions of `keys_per_txn` rows, ten in each millisecond. The values compress 2:1.
fn write_rows(engine: &RocksEngine, indexes: &[u64], keys_per_txn: usize, value_bytes: usize) {
    let mut rng = SmallRng::seed_from_u64(0);
    for (number, indexes) in (10..).zip(indexes.chunks(keys_per_txn)) {
        let create_put = |&index| {
            let mut value = vec![b'.'; value_bytes];
            rng.fill(&mut value[..value_bytes / 2]);
            Mutation::Put { key: format_key(index), value: value.into() }
        };
        let commit_ts = Timestamp(Timestamp::from_physical_ms(number / 10).0 + number % 10);
        let mutations = indexes.iter().map(create_put).collect();
        let writes = vec![CommittedWrite::new(commit_ts, Default::default(), mutations).into()];
        engine.write(WriteBatch { writes, ..WriteBatch::default() });
    }
}

fn flush_and_wait(engine: &RocksEngine) {
    engine.flush();
    while engine.get_space_use().is_writing {
        thread::sleep(Duration::from_millis(10));
    }
}

/// `run` returns its number of items.
fn measure_cpu_time(name: &str, run: impl FnOnce() -> u64) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let start = read_clock();
    let item_count = run();
    println!("{name:26}{:8.2} µs", (read_clock() - start).as_secs_f64() * 1e6 / item_count as f64);
}

fn measure_load(name: &str, indexes: &[u64], keys_per_txn: usize, value_bytes: usize) {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    measure_cpu_time(name, || {
        write_rows(&engine, indexes, keys_per_txn, value_bytes);
        flush_and_wait(&engine);
        indexes.len() as u64
    });
}

fn count_rows(engine: &RocksEngine, range: &KeyRange, is_reverse: bool, row_limit: u64) -> u64 {
    let mut row_count = 0;
    engine.scan_live_rows(range, Timestamp::MAX, is_reverse, &mut |_, _| {
        row_count += 1;
        row_count < row_limit
    });
    row_count
}

fn replay_region(engine: &RocksEngine, start: u64) -> u64 {
    let (range, to) =
        (create_range(start, ROWS_PER_REGION), Timestamp::from_physical_ms(ROW_COUNT));
    let (mut from, mut write_count) = (Timestamp::ZERO, 0);
    while from < to {
        let page = engine.read_changes(&range, Shard::ALL, from, to, PAGE_BYTES);
        (from, write_count) = (page.to, write_count + page.writes.len() as u64);
    }
    assert_eq!(write_count, ROWS_PER_REGION);
    write_count
}

fn measure_reads(engine: &RocksEngine, layer: &str) {
    measure_cpu_time(&format!("{layer} scan of 10"), || {
        for index in 0..SHORT_SCAN_COUNT {
            let range = create_range(index * 7919 % (ROW_COUNT - 100), 100);
            assert_eq!(count_rows(engine, &range, index % 2 == 0, 10), 10);
        }
        SHORT_SCAN_COUNT
    });
    measure_cpu_time(&format!("{layer} row of a scan"), || {
        let starts = (0..ROW_COUNT).step_by(5000);
        starts.map(|start| count_rows(engine, &create_range(start, ROW_COUNT), false, 5000)).sum()
    });
    measure_cpu_time(&format!("{layer} replayed change"), || {
        (0..ROW_COUNT).step_by(ROWS_PER_REGION as usize).map(|it| replay_region(engine, it)).sum()
    });
}

fn main() {
    let scatter_rows = |count: u64| Vec::from_iter((0..count).map(|it| it * 1_299_709 % count));
    measure_load("imported row", &Vec::from_iter(0..10 * ROW_COUNT), 500, ROW_BYTES);
    measure_load("large value", &scatter_rows(4000), 1, LARGE_VALUE_BYTES);
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    write_rows(&engine, &scatter_rows(ROW_COUNT), 1, ROW_BYTES);
    measure_reads(&engine, "buffered");
    flush_and_wait(&engine);
    measure_reads(&engine, "flushed");
}
