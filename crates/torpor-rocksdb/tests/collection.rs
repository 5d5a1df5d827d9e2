//! Garbage collection frees the disk, and concurrent work never changes an answer.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::feed::Shard;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::txn::{
    CommittedWrite, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord, TxnHeader,
};
use torpor_proto::{Key, KeyRange, Timestamp, TxnId};
use torpor_rocksdb::RocksEngine;

const MEMORY_BYTES: usize = 8 << 20;
const ROW_COUNT: u64 = 500;
const VALUE_BYTES: u64 = 1000;
const TIMEOUT: Duration = Duration::from_secs(120);

fn format_key(index: u64) -> Key {
    format!("key-{index:06}").into()
}

fn to_timestamp(second: u64) -> Timestamp {
    Timestamp::from_physical_ms(second * 1000)
}

/// Writes or deletes `rows` in one transaction. The values do not compress.
fn write_rows(engine: &RocksEngine, rows: Range<u64>, second: u64, is_deletion: bool) {
    let mut rng = SmallRng::seed_from_u64(second);
    let (commit_ts, id) = (to_timestamp(second), TxnId(rng.random()));
    let key = RetryKey { anchor_key: format_key(rows.start), id, first_try_ms: second * 1000 };
    let record = RetryRecord {
        key,
        recorded_ts: commit_ts,
        outcome: RecordedOutcome::new(Outcome::Committed(commit_ts), None),
    };
    let mutations = rows.map(format_key).map(|key| match is_deletion {
        true => Mutation::Delete { key },
        false => {
            Mutation::Put { key, value: (0..VALUE_BYTES).map(|_| rng.random::<u8>()).collect() }
        }
    });
    let header = TxnHeader { id, ..TxnHeader::default() };
    let writes = vec![Arc::new(CommittedWrite::new(commit_ts, header, mutations.collect()))];
    engine.write(WriteBatch { writes, retry_records: vec![record], ..WriteBatch::default() });
}

fn raise_point(engine: &RocksEngine, second: u64) {
    let (history_ts, first_try_ms) = (to_timestamp(second), second * 1000);
    engine.raise_gc_safe_point(GcSafePoint { history_ts, first_try_ms });
}

fn count_table_bytes(directory: &Path) -> u64 {
    list_table_sizes(directory).sum()
}

fn list_table_sizes(directory: &Path) -> impl Iterator<Item = u64> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let tables = entries.filter(|entry| entry.path().extension().is_some_and(|it| it == "sst"));
    tables.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len())
}

/// Keeps raising the point, as a store does, until the table files have at most `max_bytes`.
fn wait_until_collected(engine: &RocksEngine, directory: &Path, max_bytes: u64) {
    let start = Instant::now();
    while let actual_bytes = count_table_bytes(directory)
        && actual_bytes > max_bytes
    {
        assert!(start.elapsed() < TIMEOUT, "{actual_bytes} bytes remain, expected {max_bytes}");
        raise_point(engine, engine.get_gc_safe_point().first_try_ms / 1000 + 10);
        thread::sleep(Duration::from_millis(10));
    }
}

fn create_history(directory: &Path, round_count: u64) -> RocksEngine {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    (1..=round_count).for_each(|second| write_rows(&engine, 0..ROW_COUNT, second, false));
    engine.flush();
    assert!(count_table_bytes(directory) > round_count * ROW_COUNT * VALUE_BYTES);
    engine
}

#[test]
fn idle_engine_drops_overwritten_versions() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_history(directory.path(), 20);
    raise_point(&engine, 20);
    wait_until_collected(&engine, directory.path(), 2 * ROW_COUNT * VALUE_BYTES);
    drop(engine);
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    assert!(engine.get_gc_safe_point().history_ts >= to_timestamp(20));
    for key in (0..ROW_COUNT).map(format_key) {
        assert_eq!(engine.get(&key, Timestamp::MAX).unwrap().commit_ts, to_timestamp(20));
    }
}

#[test]
fn range_safe_points_drop_the_history_of_other_keys_and_survive_a_restart() {
    // The history is one file.
    check_range_safe_points(32 * MEMORY_BYTES, |_| 0);
}

/// A row that spans two files can keep one old version, which is too small for a sample.
#[test]
fn range_safe_points_leave_at_most_one_old_version_for_each_file() {
    check_range_safe_points(MEMORY_BYTES, |file_count| {
        assert!(file_count > 1, "the history has {file_count} files");
        file_count
    });
}

/// `get_max_survivor_count` maps the number of table files to that of the old versions that may remain.
fn check_range_safe_points(memory_bytes: usize, get_max_survivor_count: fn(usize) -> usize) {
    const HELD_ROW_COUNT: u64 = 10;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), memory_bytes).unwrap();
    (1..=20).for_each(|second| write_rows(&engine, 0..ROW_COUNT, second, false));
    engine.flush();
    assert!(count_table_bytes(directory.path()) > 20 * ROW_COUNT * VALUE_BYTES);
    let max_survivor_count = get_max_survivor_count(list_table_sizes(directory.path()).count());
    let held_range = KeyRange::new(format_key(200), format_key(200 + HELD_ROW_COUNT));
    let held_ranges = std::slice::from_ref(&held_range);
    let points = RangeSafePoints::from_ranges(held_ranges, Timestamp::ZERO, to_timestamp(30));
    engine.raise_range_safe_points(&points);
    let max_bytes = (ROW_COUNT + 20 * HELD_ROW_COUNT) * VALUE_BYTES * 5 / 4;
    let (start, mut point) = (Instant::now(), GcSafePoint::default());
    while count_table_bytes(directory.path()) > max_bytes {
        assert!(start.elapsed() < TIMEOUT, "the table files exceed {max_bytes} bytes");
        point.first_try_ms += 10_000;
        engine.raise_gc_safe_point(point);
        thread::sleep(Duration::from_millis(10));
    }
    drop(engine);

    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    assert_eq!(engine.get_range_safe_points_above(to_timestamp(29)), Some(points));
    assert_eq!(engine.get_range_safe_points_above(to_timestamp(30)), None);
    let mut survivor_count = 0;
    for key in (0..ROW_COUNT).map(format_key) {
        assert_eq!(engine.get(&key, Timestamp::MAX).unwrap().commit_ts, to_timestamp(20));
        let has_first_version = engine.get(&key, to_timestamp(1)).is_some();
        assert!(has_first_version || !held_range.contains(&key), "{key:?} has lost its history");
        survivor_count += usize::from(has_first_version && !held_range.contains(&key));
    }
    assert!(survivor_count <= max_survivor_count, "{survivor_count} old versions remain");
    // A region can have both kinds of keys, and index entries whose versions are gone.
    let (range, end_ts) = (KeyRange::default(), to_timestamp(20));
    let page = engine.read_changes(&range, Shard::ALL, Timestamp::ZERO, end_ts, 1 << 30);
    let count_held = |write: &Arc<CommittedWrite>| {
        write.mutations.iter().filter(|mutation| held_range.contains(mutation.key())).count() as u64
    };
    assert_eq!(Vec::from_iter(page.writes.iter().map(count_held)), [HELD_ROW_COUNT; 20]);
}

#[test]
fn deletions_are_dropped_with_older_versions_that_arrived_later() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_history(directory.path(), 3);
    write_rows(&engine, 0..ROW_COUNT, 10, true);
    engine.flush();
    write_rows(&engine, 0..1, 5, false);
    raise_point(&engine, 20);
    wait_until_collected(&engine, directory.path(), 20_000);
    let deletion = engine.get(&format_key(0), Timestamp::MAX).unwrap();
    assert_eq!((deletion.commit_ts, deletion.value), (to_timestamp(10), None));
    assert_eq!(engine.get(&format_key(1), Timestamp::MAX), None);

    engine.flush();
    let start = Instant::now();
    while engine.has_data(&KeyRange::default()) {
        assert!(start.elapsed() < TIMEOUT, "the last deletion remains");
        raise_point(&engine, engine.get_gc_safe_point().first_try_ms / 1000 + 10);
        thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(engine.get(&format_key(0), Timestamp::MAX), None);
}

#[test]
fn deleted_range_frees_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_history(directory.path(), 1);
    engine.delete_range(&KeyRange::new(format_key(1), ""));
    engine.flush();
    wait_until_collected(&engine, directory.path(), 20_000);
    assert!(engine.get(&format_key(0), Timestamp::MAX).is_some());
}

#[test]
fn deleted_range_frees_the_disk_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_history(directory.path(), 1);
    engine.delete_range(&KeyRange::default());
    engine.flush();
    drop(engine);
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    engine.collect_garbage();
    assert!(count_table_bytes(directory.path()) < ROW_COUNT * VALUE_BYTES / 10);
}

#[test]
fn gets_during_a_range_deletion_leave_no_removed_row_in_the_cache() {
    const REMOVED_ROW_COUNT: u64 = 20_000;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..REMOVED_ROW_COUNT, 1, false);
    thread::scope(|scope| {
        let deletion = scope.spawn(|| engine.delete_range(&KeyRange::default()));
        while !deletion.is_finished() {
            engine.get(&format_key(0), Timestamp::MAX);
        }
    });
    assert_eq!(engine.get(&format_key(0), Timestamp::MAX), None);
}

#[test]
fn deletions_that_nothing_flushes_free_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_history(directory.path(), 1);
    write_rows(&engine, 0..ROW_COUNT, 2, true);
    wait_until_collected(&engine, directory.path(), 20_000);
}

/// Returns an engine whose first `ROW_COUNT` rows are 7% of its data, and which has no garbage.
fn create_compacted_rows(directory: &Path) -> RocksEngine {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..14 * ROW_COUNT, 1, false);
    engine.flush();
    raise_point(&engine, 10);
    engine.collect_garbage();
    engine
}

#[test]
fn full_disk_regains_the_space_of_a_small_share_of_the_rows() {
    let delete_rows = |engine: &RocksEngine| write_rows(engine, 0..ROW_COUNT, 11, true);
    let overwrite_rows = |engine: &RocksEngine| write_rows(engine, 0..ROW_COUNT, 11, false);
    let delete_range =
        |engine: &RocksEngine| engine.delete_range(&KeyRange::new("", format_key(ROW_COUNT)));
    for create_garbage in [delete_rows, overwrite_rows, delete_range] {
        for is_restarted in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let mut engine = create_compacted_rows(directory.path());
            create_garbage(&engine);
            engine.flush();
            if is_restarted {
                drop(engine);
                engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
            }
            engine.set_full_disk(Some(u64::MAX));
            let mut row_count = 0;
            engine.scan(&KeyRange::default(), Timestamp::MAX, false, &mut |_, version| {
                row_count += u64::from(version.value.is_some());
                true
            });
            wait_until_collected(&engine, directory.path(), row_count * VALUE_BYTES * 108 / 100);
        }
    }
}

#[test]
fn full_disk_starts_no_compaction_that_exceeds_its_available_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let engine = create_compacted_rows(directory.path());
    write_rows(&engine, 0..ROW_COUNT, 11, true);
    engine.set_full_disk(Some(VALUE_BYTES));
    raise_point(&engine, 20);
    engine.collect_garbage();
    assert!(count_table_bytes(directory.path()) > 14 * ROW_COUNT * VALUE_BYTES);
}

#[test]
fn conditional_write_is_refused_once_the_point_has_risen() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    raise_point(&engine, 3);
    for (second, is_expected) in [(2, false), (3, true)] {
        let put = Mutation::Put { key: format_key(0), value: "1".into() };
        let write = CommittedWrite::new(to_timestamp(1), TxnHeader::default(), vec![put]);
        let batch = WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() };
        assert_eq!(
            engine.write_unless_collected(batch, to_timestamp(second), &RangeSafePoints::default()),
            is_expected
        );
        assert_eq!(engine.has_data(&KeyRange::default()), is_expected);
    }
}

#[test]
fn export_omits_versions_that_the_point_passed_between_chunks() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..1, 1, false);
    write_rows(&engine, 0..1, 2, true);
    let export_chunk = |cursor: &Bytes| {
        engine
            .export_chunk(&KeyRange::default(), Timestamp::ZERO, Timestamp::MAX, cursor, 0)
            .unwrap()
    };
    let mut chunk = export_chunk(&Bytes::new());
    while chunk.writes.is_empty() {
        chunk = export_chunk(&chunk.next_cursor.unwrap());
    }
    assert_eq!(chunk.writes[0].commit_ts, to_timestamp(2));
    raise_point(&engine, 2);
    assert_eq!(export_chunk(&chunk.next_cursor.unwrap()).writes, []);
}

#[test]
fn reads_see_every_finished_write_during_flushes_and_collection() {
    const LAST_SECOND: u64 = 1500;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 1 << 20).unwrap();
    let written_seconds = [0, 1].map(|_| AtomicU64::new(0));
    let get_rows = |writer: usize| writer as u64 * 10..writer as u64 * 10 + 10;
    let check_reads = |writer: usize| {
        let expected_ts = to_timestamp(written_seconds[writer].load(SeqCst));
        for key in get_rows(writer).map(format_key) {
            let version = engine.get(&key, Timestamp::MAX);
            assert!(version.map_or(Timestamp::ZERO, |it| it.commit_ts) >= expected_ts, "{key:?}");
        }
        let range =
            KeyRange::new(format_key(get_rows(writer).start), format_key(get_rows(writer).end));
        let mut fresh_count = 0;
        engine.scan(&range, Timestamp::MAX, writer == 0, &mut |_, version| {
            fresh_count += usize::from(version.commit_ts >= expected_ts);
            true
        });
        assert!(fresh_count == 10 || expected_ts == Timestamp::ZERO, "{fresh_count} fresh rows");
    };
    thread::scope(|scope| {
        let (engine, written_seconds) = (&engine, &written_seconds);
        let writers = [0, 1].map(|writer| {
            scope.spawn(move || {
                for second in 1..=LAST_SECOND {
                    write_rows(engine, get_rows(writer), second, false);
                    written_seconds[writer].store(second, SeqCst);
                    raise_point(engine, written_seconds[1 - writer].load(SeqCst).min(second));
                }
            })
        });
        while !writers.iter().all(|writer| writer.is_finished()) {
            (0..2).for_each(check_reads);
        }
    });
    engine.flush();
    wait_until_collected(&engine, directory.path(), 100 * VALUE_BYTES);
    (0..2).for_each(check_reads);
}
