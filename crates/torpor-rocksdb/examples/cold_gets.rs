//! Loads rows, overwrites some so that every level has files, evicts the files from the page cache, and
//! prints what a uniform get reads.

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, fadvise};
use rustix::process::{Resource, getrlimit, setrlimit};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Key, Timestamp, Value};
use torpor_rocksdb::RocksEngine;

const ROWS_PER_WRITE: u64 = 1000;
const GET_COUNT: u64 = 20_000;

#[derive(Parser)]
struct Arguments {
    /// Each row has 288 bytes, and compresses 2:1.
    #[arg(long, default_value_t = 5_000_000)]
    row_count: u64,
    /// The default is the engine's share of `--memory 256MB`.
    #[arg(long, default_value_t = 66)]
    memory_mib: usize,
}

fn format_key(index: u64) -> Key {
    format!("shipment/{index:016}/status").into()
}

fn generate_value(index: u64) -> Value {
    SmallRng::seed_from_u64(index).random::<[u8; 128]>().repeat(2).into()
}

fn load_rows(engine: &RocksEngine, row_count: u64, rng: &mut SmallRng) {
    let write_count = row_count / ROWS_PER_WRITE;
    for write_index in 0..write_count + write_count / 20 {
        let mut indexes = Vec::from_iter((0..ROWS_PER_WRITE).map(|offset| {
            let index = write_index * ROWS_PER_WRITE + offset;
            if index < row_count { index } else { rng.random_range(0..row_count) }
        }));
        indexes.sort_unstable();
        indexes.dedup();
        let create_put =
            |index| Mutation::Put { key: format_key(index), value: generate_value(index) };
        let mutations = indexes.into_iter().map(create_put).collect();
        let write = CommittedWrite::new(Timestamp(1 + write_index), Default::default(), mutations);
        engine.wait_for_capacity();
        engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
    }
    engine.flush();
    while engine.get_space_use().is_writing {
        thread::sleep(Duration::from_millis(100));
    }
}

fn evict_files(directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        if let Ok(file) = File::open(entry.unwrap().path()) {
            fadvise(file, 0, None, Advice::DontNeed).unwrap();
        }
    }
}

/// Returns this thread's requested bytes, its read calls, and the bytes that those fetched from the disk.
fn read_io_counters() -> [u64; 3] {
    let text = fs::read_to_string("/proc/thread-self/io").unwrap();
    ["rchar: ", "syscr: ", "read_bytes: "]
        .map(|label| text.lines().find_map(|line| line.strip_prefix(label)?.parse().ok()).unwrap())
}

fn main() {
    let Arguments { row_count, memory_mib } = Arguments::parse();
    let row_count = row_count.next_multiple_of(ROWS_PER_WRITE);
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), memory_mib << 20).unwrap();
    let mut rng = SmallRng::seed_from_u64(0);
    load_rows(&engine, row_count, &mut rng);
    println!("{} MB of table files", engine.get_space_use().table_bytes / 1_000_000);
    drop(engine);
    let engine = RocksEngine::open(directory.path(), memory_mib << 20).unwrap();
    // The first round also opens the files.
    for _ in 0..3 {
        evict_files(directory.path());
        let (start, initial_counters) = (Instant::now(), read_io_counters());
        for index in (0..GET_COUNT).map(|_| rng.random_range(0..row_count)) {
            let version = engine.get(&format_key(index), Timestamp::MAX).unwrap();
            assert_eq!(version.value, Some(generate_value(index)));
        }
        let counters = read_io_counters();
        let [requested_bytes, call_count, disk_bytes] = [0, 1, 2]
            .map(|index| (counters[index] - initial_counters[index]) as f64 / GET_COUNT as f64);
        println!(
            "per get: {requested_bytes:.0} bytes in {call_count:.1} calls, {disk_bytes:.0} bytes from \
             the disk, {:.0?}",
            start.elapsed() / GET_COUNT as u32
        );
    }
}
