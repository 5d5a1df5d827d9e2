//! Runs the same reads on an engine and on the model.
//!
//! The model collects at once and the engine later, so the comparison ignores collectable data.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use torpor_engine::{Engine, Version};
use torpor_proto::feed::Shard;
use torpor_proto::txn::{CommittedWrite, Mutation, RetryKey, RetryRecord, TxnHeader};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp};

use crate::generator::Generator;

fn is_needed(engine: &dyn Engine, key: &[u8], commit_ts: Timestamp, is_put: bool) -> bool {
    let range_safe_points = engine.get_range_safe_points_above(Timestamp::ZERO).unwrap_or_default();
    is_put
        || commit_ts > engine.get_gc_safe_point().history_ts.max(range_safe_points.get_key_ts(key))
}

fn keep_needed(engine: &dyn Engine, key: &[u8], version: Option<Version>) -> Option<Version> {
    version.filter(|version| is_needed(engine, key, version.commit_ts, version.value.is_some()))
}

fn collect_rows(
    engine: &dyn Engine,
    (range, read_ts, is_reverse, row_limit): &(KeyRange, Timestamp, bool, usize),
) -> Vec<(Key, Version)> {
    let mut rows = Vec::new();
    engine.scan(range, *read_ts, *is_reverse, &mut |key, version| {
        rows.extend(keep_needed(engine, &key, Some(version)).map(|version| (key, version)));
        rows.len() < *row_limit
    });
    rows
}

fn collect_snapshot(
    engine: &dyn Engine,
    (range, read_ts, is_reverse, row_limit): &(KeyRange, Timestamp, bool, usize),
) -> Vec<(Key, Version, u32)> {
    let mut rows = Vec::new();
    engine.scan_snapshot(range, *read_ts, *is_reverse, &mut |key, version, partition_hash| {
        rows.extend(version.value.is_some().then_some((key, version, partition_hash)));
        rows.len() < *row_limit
    });
    rows
}

fn collect_changes(
    engine: &dyn Engine,
    (range, from, to, byte_limit): &(KeyRange, Timestamp, Timestamp, usize),
) -> Vec<Arc<CommittedWrite>> {
    let (mut writes, mut from) = (Vec::new(), *from);
    while from < *to {
        let page = engine.read_changes(range, Shard::ALL, from, *to, *byte_limit);
        assert!(from < page.to && page.to <= *to, "page.to is {:?}", page.to);
        assert!(page.writes.iter().all(|write| write.commit_ts <= page.to));
        let sizes = page.writes.iter().rev().skip(1).map(|write| write.count_bytes());
        assert!(sizes.sum::<usize>() <= *byte_limit, "the page continues past byte_limit");
        writes.extend(page.writes);
        from = page.to;
    }
    writes
}

type ExportedVersions = BTreeMap<(Key, Timestamp), (TxnHeader, Mutation)>;

fn collect_export(
    engine: &dyn Engine,
    (range, since, until, byte_limit): &(KeyRange, Timestamp, Timestamp, usize),
) -> (ExportedVersions, BTreeMap<RetryKey, RetryRecord>) {
    let (mut versions, mut retry_records) = (BTreeMap::new(), BTreeMap::new());
    let (mut last_timestamps, mut deletion_timestamps) = (BTreeMap::new(), BTreeMap::new());
    let mut next_cursor = Some(Bytes::new());
    while let Some(cursor) = next_cursor {
        let chunk = engine.export_chunk(range, *since, *until, &cursor, *byte_limit).unwrap();
        for (index, write) in chunk.writes.into_iter().enumerate() {
            let CommittedWrite { commit_ts, header, mutations, .. } = write;
            for mutation in mutations {
                let key = mutation.key().clone();
                if let Some(deletion_ts) = deletion_timestamps.get(&key).filter(|_| index == 0) {
                    assert_eq!(commit_ts, *deletion_ts, "the deletion of {key:?} is not repeated");
                    continue;
                }
                deletion_timestamps
                    .extend(mutation.value().is_none().then(|| (key.clone(), commit_ts)));
                let previous_ts = last_timestamps.insert(key.clone(), commit_ts);
                assert!(previous_ts.is_none_or(|it| it > commit_ts), "{key:?} is not newest first");
                if is_needed(engine, &key, commit_ts, mutation.value().is_some()) {
                    versions.insert((key, commit_ts), (header.clone(), mutation));
                }
            }
        }
        let records = chunk.retry_records.into_iter();
        retry_records.extend(records.map(|record| (record.key.clone(), record)));
        next_cursor = chunk.next_cursor;
    }
    (versions, retry_records)
}

pub fn collect_region_records(engine: &dyn Engine) -> Vec<(RegionId, Vec<u8>)> {
    let mut records = Vec::new();
    engine.visit_region_records(&mut |region, record| records.push((region, record.to_vec())));
    records
}

pub fn compare_point_reads(generator: &mut Generator, engine: &dyn Engine, model: &dyn Engine) {
    let read_ts = generator.generate_read_ts();
    let mut get_version = engine.open_history_reader(read_ts);
    for _ in 0..8 {
        let key = generator.generate_key();
        let expected = model.get(&key, read_ts);
        assert_eq!(
            keep_needed(engine, &key, get_version(&key)),
            expected,
            "history of {key:?} at {read_ts:?}"
        );
    }
    drop(get_version);
    for _ in 0..8 {
        let (key, read_ts) = (generator.generate_key(), generator.generate_read_ts());
        let expected = model.get(&key, read_ts);
        if let Ok(cached) = engine.get_cached(&key, read_ts) {
            assert_eq!(
                keep_needed(engine, &key, cached),
                expected,
                "get_cached {key:?} at {read_ts:?}"
            );
        }
        assert_eq!(
            keep_needed(engine, &key, engine.get(&key, read_ts)),
            expected,
            "get {key:?} at {read_ts:?}"
        );
        if let Some(RetryRecord { key, .. }) = generator.retry_records.choose(&mut generator.rng)
            && key.first_try_ms >= generator.point.first_try_ms
            && key.anchor_key.starts_with(generator.key_prefix)
        {
            assert_eq!(engine.get_outcome(key), model.get_outcome(key), "get_outcome {key:?}");
        }
    }
    let rng = &mut generator.rng;
    let (is_reverse, row_limit) = (rng.random(), 1 << rng.random_range(0..10));
    let scan = (generator.generate_range(), generator.generate_read_ts(), is_reverse, row_limit);
    assert_eq!(collect_rows(engine, &scan), collect_rows(model, &scan), "scan {scan:?}");
    assert_eq!(
        collect_snapshot(engine, &scan),
        collect_snapshot(model, &scan),
        "snapshot {scan:?}"
    );
}

pub fn compare_bulk_reads(generator: &mut Generator, engine: &dyn Engine, model: &dyn Engine) {
    let byte_limit = (1 << generator.rng.random_range(0..24)) - 1;
    let (first_ts, second_ts) = (generator.generate_read_ts(), generator.generate_read_ts());
    let (from, to) = (first_ts.min(second_ts), first_ts.max(second_ts));
    let query = (generator.generate_range(), from, to, byte_limit);
    assert!(collect_changes(engine, &query) == collect_changes(model, &query), "changes {query:?}");
    let query = (generator.generate_range(), from, to, byte_limit);
    assert!(collect_export(engine, &query) == collect_export(model, &query), "export {query:?}");
    let range = generator.generate_range();
    assert!(engine.has_data(&range) || !model.has_data(&range), "has_data {range:?}");
    assert!(collect_region_records(engine) == collect_region_records(model));
}
