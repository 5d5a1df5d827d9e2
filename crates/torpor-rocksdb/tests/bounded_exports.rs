//! A snapshot's chunk is bounded by its work, also if it finds nothing.

use std::sync::Arc;

use bytes::Bytes;
use torpor_engine::{Engine, WriteBatch};
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::txn::{
    CommittedWrite, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord,
};
use torpor_proto::{KeyRange, Timestamp, TxnId};
use torpor_rocksdb::RocksEngine;

const ITEM_COUNT: u64 = 200;
static VALUE: [u8; 100_000] = [1; _];

/// Writes `ITEM_COUNT` items at timestamp 1, flushes a few more at 2, and buffers a few at 3. Returns
/// the chunks with the items after timestamp 1.
fn export_recent_items(
    history_ts: u64,
    add_item: fn(&mut WriteBatch, u64, Timestamp),
) -> Vec<DataChunk> {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 256 << 20).unwrap();
    for (timestamp, step) in [(1, 1), (2, 50), (3, 10)] {
        engine.flush();
        let mut batch = WriteBatch::default();
        (0..ITEM_COUNT).step_by(step).for_each(|it| add_item(&mut batch, it, Timestamp(timestamp)));
        engine.write(batch);
    }
    engine.raise_gc_safe_point(GcSafePoint { history_ts: Timestamp(history_ts), first_try_ms: 0 });
    let export_chunk = |cursor: &Bytes| {
        engine
            .export_chunk(&KeyRange::default(), Timestamp(1), Timestamp(3), cursor, 3 << 20)
            .unwrap()
    };
    let get_next = |chunk: &DataChunk| chunk.next_cursor.as_ref().map(export_chunk);
    Vec::from_iter(std::iter::successors(Some(export_chunk(&Bytes::new())), get_next))
}

fn add_version(batch: &mut WriteBatch, index: u64, timestamp: Timestamp) {
    let put = Mutation::Put { key: format!("{index:03}").into(), value: VALUE.to_vec().into() };
    batch.writes.push(Arc::new(CommittedWrite::new(timestamp, Default::default(), vec![put])));
}

#[test]
fn export_above_the_gc_safe_point_reads_no_old_version() {
    let chunks = export_recent_items(0, add_version);
    assert_eq!(Vec::from_iter(chunks.iter().map(|chunk| chunk.writes.len())), [4 + 20]);
}

#[test]
fn export_from_the_change_index_continues_after_each_pass() {
    let chunks = export_recent_items(0, |batch, index, timestamp| {
        let put =
            |row| Mutation::Put { key: format!("{index:03}{row:04}").into(), value: "".into() };
        let mutations = (0..if timestamp.0 == 2 { 3000 } else { 1 }).map(put).collect();
        batch.writes.push(Arc::new(CommittedWrite::new(timestamp, Default::default(), mutations)));
    });
    assert_eq!(chunks.iter().map(|chunk| chunk.writes.len()).sum::<usize>(), 4 * 3000 + 20);
}

#[test]
fn export_through_old_versions_takes_several_chunks_and_misses_nothing() {
    let chunks = export_recent_items(1, add_version);
    assert!(chunks.len() >= 4, "{} chunks have read 20 MB", chunks.len());
    assert_eq!(chunks.iter().map(|chunk| chunk.writes.len()).sum::<usize>(), 4 + 20);
}

#[test]
fn export_through_old_retry_records_takes_several_chunks_and_misses_nothing() {
    let chunks = export_recent_items(0, |batch, index, recorded_ts| {
        let id = TxnId([recorded_ts.0 as u8; _]);
        let key = RetryKey { anchor_key: "\0".into(), id, first_try_ms: index << 10 };
        let actual = Some((VALUE.to_vec().into(), recorded_ts));
        let outcome =
            RecordedOutcome::new(Outcome::ConditionFailed { condition_index: 0, actual }, None);
        batch.retry_records.push(RetryRecord { key, recorded_ts, outcome });
    });
    assert!(chunks.len() >= 4, "{} chunks have read 20 MB", chunks.len());
    assert_eq!(chunks.iter().map(|chunk| chunk.retry_records.len()).sum::<usize>(), 4 + 20);
}

#[test]
fn chunk_ends_within_the_buckets_of_another_range() {
    const BUCKET_COUNT: u64 = 30_000;
    const BUCKET_MS: u64 = 4096;
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 256 << 20).unwrap();
    let create_record = |index| {
        let anchor_key = if index % 10_000 == 0 { "exported" } else { "other" }.into();
        RetryRecord {
            key: RetryKey { anchor_key, id: TxnId::default(), first_try_ms: index * BUCKET_MS },
            recorded_ts: Timestamp(1),
            outcome: RecordedOutcome::new(Outcome::Committed(Timestamp(1)), None),
        }
    };
    let retry_records = (1..=BUCKET_COUNT).map(create_record).collect();
    engine.write(WriteBatch { retry_records, ..WriteBatch::default() });
    engine.flush();

    let (range, mut position) = (KeyRange::from_key(b"exported"), Some(Bytes::new()));
    let (mut chunk_count, mut record_count) = (0, 0);
    while let Some(cursor) = position {
        let chunk =
            engine.export_chunk(&range, Timestamp::ZERO, Timestamp::MAX, &cursor, 1000).unwrap();
        (chunk_count, position) = (chunk_count + 1, chunk.next_cursor);
        record_count += chunk.retry_records.len();
    }
    assert_eq!((chunk_count, record_count), (4, 3));
}
