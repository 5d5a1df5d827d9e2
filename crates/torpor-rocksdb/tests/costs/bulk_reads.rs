//! Data that is read once does not enter the block cache.

use bytes::Bytes;
use torpor_proto::KeyRange;
use torpor_proto::feed::Shard;

use super::*;

/// Five times the block cache.
const ROW_COUNT: u64 = 20_000;
const ROWS_PER_WRITE: u64 = 100;

fn create_engine(directory: &Path) -> RocksEngine {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    for start in 0..ROW_COUNT / ROWS_PER_WRITE {
        // Each transaction's keys are spread over all blocks.
        let indexes = (start..ROW_COUNT).step_by((ROW_COUNT / ROWS_PER_WRITE) as usize);
        write_rows(&engine, indexes, 1 + start, Some(1000));
    }
    flush_and_wait(&engine);
    engine
}

/// Divides the rows as small regions, or the pages of a scan, would.
fn list_ranges(rows_per_range: u64) -> impl Iterator<Item = KeyRange> {
    let starts = (0..ROW_COUNT).step_by(rows_per_range as usize);
    starts.map(move |start| KeyRange::new(format_key(start), format_key(start + rows_per_range)))
}

fn replay_changes(engine: &RocksEngine, range: &KeyRange) {
    let (mut from, to) = (Timestamp::ZERO, to_timestamp(1000));
    while from < to {
        from = engine.read_changes(range, Shard::ALL, from, to, 512 << 10).to;
    }
}

#[test]
fn no_kind_of_bulk_read_evicts_the_working_set() {
    type BulkRead = fn(&RocksEngine, &KeyRange);
    let reads: [(_, BulkRead); 6] = [
        ("scan", |engine, range| engine.scan(range, Timestamp::MAX, false, &mut |_, _| true)),
        ("snapshot", |engine, range| {
            engine.scan_snapshot(range, Timestamp::MAX, false, &mut |_, _, _| true)
        }),
        ("replay", replay_changes),
        ("old values", |engine, range| {
            let mut get_version = engine.open_history_reader(Timestamp::MAX);
            engine.scan(range, Timestamp::MAX, false, &mut |key, _| get_version(&key).is_some());
        }),
        ("partition hashes", |engine, range| {
            engine.scan(range, Timestamp::MAX, false, &mut |key, version| {
                engine.get_partition_hash(&key, version.commit_ts).is_some()
            });
        }),
        ("export", |engine, range| {
            engine.export_chunk(range, Timestamp::ZERO, Timestamp::MAX, &Bytes::new(), usize::MAX);
        }),
    ];
    let directory = tempfile::tempdir().unwrap();
    let engine = create_engine(directory.path());
    let measure_working_set = || {
        measure_read_bytes(|| {
            for range in list_ranges(10).step_by(50) {
                engine.scan_live_rows(&range, Timestamp::MAX, false, &mut |_, _| true);
            }
        })
    };
    let cold_bytes = measure_working_set();
    for rows_per_range in [50, 2000] {
        for (name, read) in reads {
            list_ranges(rows_per_range).for_each(|range| read(&engine, &range));
            let read_bytes = measure_working_set();
            assert!(read_bytes < cold_bytes / 10, "{name}, {rows_per_range} rows: {read_bytes}");
        }
    }
}

#[test]
fn repeated_short_snapshot_scan_is_cached() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_engine(directory.path());
    let scan_ranges = || {
        for range in list_ranges(20).step_by(50) {
            engine.scan_snapshot(&range, Timestamp::MAX, false, &mut |_, _, _| true);
        }
    };
    let [first_bytes, _, third_bytes] = [(); 3].map(|()| measure_read_bytes(scan_ranges));
    assert!(third_bytes < first_bytes / 4, "{first_bytes} and then {third_bytes} bytes");
}

#[test]
fn replay_reads_the_versions_of_a_block_together() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    (0..1000).for_each(|index| {
        write_rows(&engine, [index * 387 % 1000].into_iter(), 1 + index, Some(200))
    });
    flush_and_wait(&engine);
    let read_bytes = measure_read_bytes(|| replay_changes(&engine, &KeyRange::default()));
    assert!(read_bytes < 4 * 1000 * 250, "read_bytes is {read_bytes}");
}
