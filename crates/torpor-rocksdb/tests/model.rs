//! Compares the engine with `MemoryEngine` under seeded writes, reads, deletions, flushes and crashes.
//!
//! The model collects at once and the engine later, so the comparison ignores collectable data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use torpor_proto::feed::Shard;
use torpor_proto::placement::CollectionPoint;
use torpor_proto::txn::{
    CommittedWrite, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord, TxnHeader,
    slice_mutations,
};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp, TxnId};
use torpor_rocksdb::RocksEngine;
use torpor_store::engine::{Engine, MemoryEngine, Version, WriteBatch};

const MEMORY_BYTES: usize = 1 << 20;
/// The record of this region holds the number of batches written so far.
const COUNTER_REGION: RegionId = RegionId(u64::MAX);

#[derive(Clone, Default)]
struct Batch {
    writes: Vec<Arc<CommittedWrite>>,
    retry_records: Vec<RetryRecord>,
    region_records: Vec<(RegionId, Vec<u8>)>,
    /// Is deleted and flushed after the writes.
    deleted_range: Option<KeyRange>,
}

impl Batch {
    fn write_to(&self, engine: &dyn Engine) {
        let Self { writes, retry_records, region_records, deleted_range } = self.clone();
        engine.write(WriteBatch { writes, retry_records, region_records });
        if let Some(range) = deleted_range {
            engine.delete_range(&range);
            engine.flush();
            assert!(!engine.has_data(&range), "{range:?} has data after its deletion");
        }
    }
}

struct Generator {
    rng: SmallRng,
    /// Short keys give long histories, and long keys give many rows.
    max_key_bytes: usize,
    now: Timestamp,
    /// No write or read is below it.
    point: CollectionPoint,
    used_timestamps: BTreeSet<Timestamp>,
    writes: Vec<CommittedWrite>,
    retry_records: Vec<RetryRecord>,
}

impl Generator {
    fn new(seed: u64) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            max_key_bytes: [1, 2, 3, 5][seed as usize % 4],
            now: Timestamp::from_physical_ms(1_800_000_000_000),
            point: CollectionPoint::default(),
            used_timestamps: BTreeSet::new(),
            writes: Vec::new(),
            retry_records: Vec::new(),
        }
    }

    /// The alphabet holds the bytes that the key encoding treats specially.
    fn generate_key(&mut self) -> Key {
        let length = self.rng.random_range(1..=self.max_key_bytes);
        (0..length).map(|_| *[0, 1, b'a', b'/', 0xff].choose(&mut self.rng).unwrap()).collect()
    }

    fn generate_range(&mut self) -> KeyRange {
        let (start, end) = (self.generate_key(), self.generate_key());
        match self.rng.random_range(0..8) {
            0 => KeyRange::default(),
            1 => KeyRange::new(start, ""),
            2 => KeyRange::new("", end),
            3 => KeyRange::from_key(&start),
            4 => KeyRange::from_prefix(&start),
            5 => KeyRange::new(start, end),
            _ => KeyRange::new(start.clone().min(end.clone()), start.max(end)),
        }
    }

    fn generate_value(&mut self) -> Bytes {
        let max_bytes = if self.rng.random_ratio(1, 50) { 40_000 } else { 100 };
        let length = self.rng.random_range(0..max_bytes);
        (0..length).map(|_| self.rng.random::<u8>()).collect()
    }

    /// One timestamp in five is far in the past, as in a snapshot.
    fn generate_commit_ts(&mut self) -> Timestamp {
        loop {
            let step_bits = self.rng.random_range(0..29);
            self.now.0 += self.rng.random_range(1..=1 << step_bits);
            let age =
                if self.rng.random_ratio(1, 5) { self.rng.random_range(0..1 << 34) } else { 0 };
            let commit_ts = Timestamp(self.now.0 - age);
            if commit_ts > self.point.history_ts && self.used_timestamps.insert(commit_ts) {
                return commit_ts;
            }
        }
    }

    fn generate_read_ts(&mut self) -> Timestamp {
        let commit_ts = self.writes.choose(&mut self.rng).map_or(self.now, |write| write.commit_ts);
        let choices = [Timestamp::ZERO, Timestamp::MAX, self.now, commit_ts, commit_ts.previous()];
        self.point.history_ts.max(*choices.choose(&mut self.rng).unwrap())
    }

    fn raise_point(&mut self) {
        let history_ts = Timestamp(self.now.0 - self.rng.random_range(0..1 << 33));
        let first_try_ms = self.now.physical_ms() - self.rng.random_range(0..30_000);
        self.point = self.point.merge(CollectionPoint { history_ts, first_try_ms });
    }

    fn generate_txn(&mut self) {
        let commit_ts = self.generate_commit_ts();
        let id = TxnId(self.rng.random());
        let origin = Bytes::from_static(&b"origin"[..self.rng.random_range(0..=6)]);
        let header = TxnHeader { id, origin, partition_hash: self.rng.random() };
        let keys: BTreeSet<_> =
            (0..self.rng.random_range(1..=4)).map(|_| self.generate_key()).collect();
        let anchor_key = keys.first().unwrap().clone();
        let mutations = keys.into_iter().map(|key| match self.rng.random_ratio(1, 5) {
            true => Mutation::Delete { key },
            false => Mutation::Put { key, value: self.generate_value() },
        });
        let mutations = mutations.collect();
        self.writes.push(CommittedWrite::new(commit_ts, header, mutations));
        let outcome = match self.rng.random_range(0..8) {
            0 => Outcome::Conflict,
            1 => {
                let actual = Some((self.generate_value(), commit_ts.previous()));
                Outcome::ConditionFailed { condition_index: 3, actual }
            }
            _ => Outcome::Committed(commit_ts),
        };
        let first_try_ms = commit_ts.physical_ms() + 5000 - self.rng.random_range(0..20_000);
        let key = RetryKey { anchor_key, id, first_try_ms };
        self.retry_records.push(RetryRecord {
            key,
            recorded_ts: commit_ts,
            outcome: RecordedOutcome::new(outcome, Some(Default::default())),
        });
    }

    /// Mixes new transactions with repeated ones, each whole or cut to a key range.
    fn generate_batch(&mut self, batch_count: usize) -> Batch {
        let mut batch = Batch::default();
        for _ in 0..self.rng.random_range(0..12) {
            self.generate_txn();
            let last_index = self.writes.len() - 1;
            let is_repeat = self.rng.random_ratio(1, 4);
            let index = if is_repeat { self.rng.random_range(0..=last_index) } else { last_index };
            let mut write = self.writes[index].clone();
            if self.rng.random_ratio(1, 3) {
                write.mutations =
                    slice_mutations(&write.mutations, &self.generate_range()).to_vec();
            }
            if write.commit_ts > self.point.history_ts {
                batch.writes.push(Arc::new(write));
            }
            let record = &self.retry_records[index];
            if record.key.first_try_ms >= self.point.first_try_ms && self.rng.random_ratio(3, 4) {
                batch.retry_records.push(record.clone());
            }
        }
        let region = RegionId(1 << self.rng.random_range(0..20));
        batch.region_records.push((region, self.generate_value().to_vec()));
        batch.region_records.push((COUNTER_REGION, batch_count.to_be_bytes().to_vec()));
        batch.deleted_range = self.rng.random_ratio(1, 60).then(|| self.generate_range());
        batch
    }
}

fn is_needed(engine: &dyn Engine, commit_ts: Timestamp, is_put: bool) -> bool {
    is_put || commit_ts > engine.get_collection_point().history_ts
}

fn keep_needed(engine: &dyn Engine, version: Option<Version>) -> Option<Version> {
    version.filter(|version| is_needed(engine, version.commit_ts, version.value.is_some()))
}

fn collect_rows(
    engine: &dyn Engine,
    (range, read_ts, is_reverse, row_limit): &(KeyRange, Timestamp, bool, usize),
) -> Vec<(Key, Version)> {
    let mut rows = Vec::new();
    engine.scan(range, *read_ts, *is_reverse, &mut |key, version| {
        rows.extend(keep_needed(engine, Some(version)).map(|version| (key, version)));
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
    (range, since, byte_limit): &(KeyRange, Timestamp, usize),
) -> (ExportedVersions, BTreeMap<RetryKey, RetryRecord>) {
    let (mut versions, mut retry_records) = (BTreeMap::new(), BTreeMap::new());
    let mut last_timestamps = BTreeMap::new();
    let mut next_cursor = Some(Bytes::new());
    while let Some(cursor) = next_cursor {
        let chunk = engine.export_chunk(range, *since, &cursor, *byte_limit).unwrap();
        for CommittedWrite { commit_ts, header, mutations, .. } in chunk.writes {
            for mutation in mutations {
                let key = mutation.key().clone();
                let previous_ts = last_timestamps.insert(key.clone(), commit_ts);
                assert!(previous_ts.is_none_or(|it| it > commit_ts), "{key:?} is not newest first");
                if is_needed(engine, commit_ts, mutation.value().is_some()) {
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

fn collect_region_records(engine: &dyn Engine) -> Vec<(RegionId, Vec<u8>)> {
    let mut records = Vec::new();
    engine.visit_region_records(&mut |region, record| records.push((region, record.to_vec())));
    records
}

fn compare_point_reads(generator: &mut Generator, engine: &dyn Engine, model: &dyn Engine) {
    for _ in 0..8 {
        let (key, read_ts) = (generator.generate_key(), generator.generate_read_ts());
        let expected = model.get(&key, read_ts);
        if let Ok(cached) = engine.get_cached(&key, read_ts) {
            assert_eq!(keep_needed(engine, cached), expected, "get_cached {key:?} at {read_ts:?}");
        }
        assert_eq!(
            keep_needed(engine, engine.get(&key, read_ts)),
            expected,
            "get {key:?} at {read_ts:?}"
        );
        if let Some(RetryRecord { key, .. }) = generator.retry_records.choose(&mut generator.rng)
            && key.first_try_ms >= generator.point.first_try_ms
        {
            assert_eq!(engine.get_outcome(key), model.get_outcome(key), "get_outcome {key:?}");
        }
    }
    let rng = &mut generator.rng;
    let (is_reverse, row_limit) = (rng.random(), 1 << rng.random_range(0..10));
    let scan = (generator.generate_range(), generator.generate_read_ts(), is_reverse, row_limit);
    assert_eq!(collect_rows(engine, &scan), collect_rows(model, &scan), "scan {scan:?}");
}

fn compare_bulk_reads(generator: &mut Generator, engine: &dyn Engine, model: &dyn Engine) {
    let byte_limit = (1 << generator.rng.random_range(0..24)) - 1;
    let (first_ts, second_ts) = (generator.generate_read_ts(), generator.generate_read_ts());
    let (from, to) = (first_ts.min(second_ts), first_ts.max(second_ts));
    let query = (generator.generate_range(), from, to, byte_limit);
    assert!(collect_changes(engine, &query) == collect_changes(model, &query), "changes {query:?}");
    let query = (generator.generate_range(), from, byte_limit);
    assert!(collect_export(engine, &query) == collect_export(model, &query), "export {query:?}");
    let range = generator.generate_range();
    assert!(engine.has_data(&range) || !model.has_data(&range), "has_data {range:?}");
    assert!(collect_region_records(engine) == collect_region_records(model));
}

fn run_seed(seed: u64) {
    println!("seed {seed}");
    let directory = tempfile::tempdir().unwrap();
    let mut generator = Generator::new(seed);
    let mut engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let mut model = MemoryEngine::new();
    let mut batches = Vec::new();
    let (mut flushed_count, mut flushed_point) = (0, generator.point);
    for _ in 0..300 {
        let batch = generator.generate_batch(batches.len() + 1);
        batch.write_to(&engine);
        batch.write_to(&model);
        batches.push(batch);
        match generator.rng.random_range(0..100) {
            0..5 => {
                engine.flush();
                (flushed_count, flushed_point) = (batches.len(), generator.point);
            }
            5..7 => {
                drop(engine);
                engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
                let kept_count = collect_region_records(&engine)
                    .pop()
                    .map_or(0, |(_, count)| usize::from_be_bytes(count.try_into().unwrap()));
                assert!(kept_count >= flushed_count, "{kept_count} of {flushed_count} were kept");
                let kept_point = engine.get_collection_point();
                assert_eq!(kept_point.merge(flushed_point), kept_point);
                batches.truncate(kept_count);
                model = MemoryEngine::new();
                batches.iter().for_each(|batch| batch.write_to(&model));
            }
            7..17 => compare_bulk_reads(&mut generator, &engine, &model),
            17..25 if !seed.is_multiple_of(3) => generator.raise_point(),
            _ => {}
        }
        engine.raise_collection_point(generator.point);
        model.raise_collection_point(generator.point);
        compare_point_reads(&mut generator, &engine, &model);
    }
    assert_eq!(engine.export_chunk(&KeyRange::default(), Timestamp::ZERO, &"?".into(), 1), None);
}

#[test]
fn engine_matches_model() {
    let seed_count = std::env::var("TORPOR_SEED_COUNT").map_or(16, |count| count.parse().unwrap());
    (0..seed_count).for_each(run_seed);
}
