//! The bytes that the engine reads and writes follow the request or the change, and not the stored data.

mod allocations;
mod bulk_reads;
mod exports;
mod garbage;
mod long_keys;
mod reads;
mod scrubbing;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::placement::GcSafePoint;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Key, Timestamp};
use torpor_rocksdb::RocksEngine;

/// Gives table files of 2 MiB.
const MEMORY_BYTES: usize = 16 << 20;

fn format_key(index: u64) -> Key {
    format!("row/{index:010}").into()
}

fn to_timestamp(second: u64) -> Timestamp {
    Timestamp::from_physical_ms(second * 1000)
}

/// Writes values that do not compress, or deletions if `value_bytes` is `None`.
fn write_rows(
    engine: &RocksEngine,
    indexes: impl Iterator<Item = u64>,
    second: u64,
    value_bytes: Option<usize>,
) {
    let mut rng = SmallRng::seed_from_u64(second);
    let mutations = indexes.map(format_key).map(|key| {
        let Some(mut value) = value_bytes.map(|length| vec![0; length]) else {
            return Mutation::Delete { key };
        };
        rng.fill(&mut value[..]);
        Mutation::Put { key, value: value.into() }
    });
    let write = CommittedWrite::new(to_timestamp(second), Default::default(), mutations.collect());
    engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 120 s");
        thread::sleep(Duration::from_millis(5));
    }
}

fn flush_and_wait(engine: &RocksEngine) {
    engine.flush();
    wait_until(|| !engine.get_space_use().is_writing);
}

fn collect_until(engine: &RocksEngine, second: u64) {
    let (history_ts, first_try_ms) = (to_timestamp(second), second * 1000);
    engine.raise_gc_safe_point(GcSafePoint { history_ts, first_try_ms });
    engine.collect_garbage();
}

fn list_table_sizes(directory: &Path) -> BTreeMap<PathBuf, u64> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let tables = paths.filter(|path| path.extension().is_some_and(|it| it == "sst"));
    tables.filter_map(|path| Some((path.clone(), path.metadata().ok()?.len()))).collect()
}

/// Returns the bytes that `read` has requested from files.
fn measure_read_bytes(read: impl FnOnce()) -> u64 {
    let read_counter = || -> u64 {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
    };
    let initial_bytes = read_counter();
    read();
    read_counter() - initial_bytes
}
