//! The watchdog notices every read that waits for the disk.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use torpor_engine::{Engine, LogPageId, WriteBatch};
use torpor_proto::feed::Shard;
use torpor_proto::txn::{
    CommittedWrite, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord,
};
use torpor_proto::{KeyRange, Timestamp};
use torpor_rocksdb::RocksEngine;

const MEMORY_BYTES: usize = 8 << 20;
const TIMEOUT: Duration = Duration::from_secs(30);
const COMMIT_TS: Timestamp = Timestamp(1);

fn create_retry_key() -> RetryKey {
    RetryKey { anchor_key: "a".into(), id: Default::default(), first_try_ms: 1 }
}

fn create_engine(directory: &Path) {
    let put = Mutation::Put { key: "a".into(), value: "1".into() };
    let outcome = RecordedOutcome::new(Outcome::Committed(COMMIT_TS), None);
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    engine.write(WriteBatch {
        writes: vec![CommittedWrite::new(COMMIT_TS, Default::default(), vec![put]).into()],
        retry_records: vec![RetryRecord {
            key: create_retry_key(),
            recorded_ts: COMMIT_TS,
            outcome,
        }],
        log_pages: vec![(LogPageId(1), Some("page".into()))],
        ..WriteBatch::default()
    });
    engine.flush();
}

/// Each read gets a new engine, whose caches are empty.
fn check_read<T>(directory: &Path, name: &str, read: impl FnOnce(&RocksEngine) -> T + Send) {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    let (flag_path, deadline) = (env::var("FAULT_FLAG_PATH").unwrap(), Instant::now() + TIMEOUT);
    fs::write(&flag_path, "").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| drop(read(&engine)));
        while engine.check_read_progress() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        fs::remove_file(flag_path).unwrap();
    });
    assert!(Instant::now() < deadline, "{name} was not reported");
    assert!(engine.check_read_progress());
}

pub fn check_each_read(directory: &Path) {
    create_engine(directory);
    let (range, since, until) = (&KeyRange::default(), Timestamp::ZERO, Timestamp::MAX);
    check_read(directory, "get", |it| it.get(b"a", until));
    check_read(directory, "scan", |it| it.scan(range, until, false, &mut |_, _| true));
    check_read(directory, "get_outcome", |it| it.get_outcome(&create_retry_key()));
    check_read(directory, "get_partition_hash", |it| it.get_partition_hash(b"a", COMMIT_TS));
    check_read(directory, "open_history_reader", |it| it.open_history_reader(COMMIT_TS)(b"a"));
    check_read(directory, "read_changes", |it| it.read_changes(range, Shard::ALL, since, until, 1));
    check_read(directory, "export_chunk", |it| {
        it.export_chunk(range, since, until, &Bytes::new(), 1)
    });
    check_read(directory, "has_data", |it| it.has_data(range));
    check_read(directory, "read_log_page", |it| it.read_log_page(LogPageId(1)));
}
