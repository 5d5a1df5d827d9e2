//! Loads random backups into RocksDB, with crashes and failures, and compares the result with a model.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_client::{
    CommittedWrite, Expiry, HistoryPosition, Key, KeyRange, Mutation, Timestamp, Value,
};
use torpor_engine::{Engine, LoadLimits, RestoreTarget, WriteBatch};
use torpor_proto::feed::Shard;
use torpor_proto::message::DataSummary;
use torpor_proto::named_feed::get_original_ts;
use torpor_proto::restore::{LoadFailure, RestoreSource};
use torpor_proto::txn::TxnHeader;
use torpor_proto::{RegionId, codec};
use torpor_rocksdb::RocksEngine;

use super::{IngestionPlan, load_replicas};
use crate::RestoreOptions;
use crate::backup::chunk::{Chunk, ChunkName};
use crate::backup::log::ChangeLog;
use crate::backup::manifest::{Layer, Manifest, ManifestFile};
use crate::backup::records::RecordEncoder;
use crate::backup::storage::Storage;
use crate::snapshot::RowEncoder;

const KEY_COUNT: u32 = 60;
const FIRST_MS: u64 = 1_800_000_000_000;

/// The rows after each transaction, the first of which is the snapshot.
type States = BTreeMap<Timestamp, BTreeMap<Key, Mutation>>;

struct RandomBackup {
    rng: SmallRng,
    storage: Storage,
    states: States,
    txns: Vec<CommittedWrite>,
    last_ts: Timestamp,
    /// The backup has every transaction above it.
    first_txn_ts: Timestamp,
}

fn format_key(index: u32) -> Key {
    format!("key\0{index:03}").into()
}

fn add_mutation(encoder: &mut RecordEncoder, mutation: &Mutation) {
    let deadline_ms = mutation.get_expiry().map(|expiry| expiry.deadline_ms);
    encoder.add_row(mutation.key(), mutation.value().map(|it| &it[..]), deadline_ms).unwrap();
}

/// Leaves out what the restore derives.
fn describe_mutation(mutation: &Mutation) -> (Key, Option<Value>, Option<u64>) {
    let deadline_ms = mutation.get_expiry().map(|expiry| expiry.deadline_ms);
    (mutation.key().clone(), mutation.value().cloned(), deadline_ms)
}

impl RandomBackup {
    async fn write(seed: u64, directory: &Path) -> Self {
        let (rng, storage) =
            (SmallRng::seed_from_u64(seed), Storage::open(directory, None).unwrap());
        let last_ts = Timestamp::from_physical_ms(FIRST_MS);
        let (states, txns) = Default::default();
        let mut backup = Self { rng, storage, states, txns, last_ts, first_txn_ts: last_ts };
        let is_format_1 = seed.is_multiple_of(3);
        let mut layers = vec![backup.write_snapshot(is_format_1).await];
        for index in 0..backup.rng.random_range(0..4) {
            layers.push(match backup.rng.random() {
                _ if is_format_1 && index == 0 => backup.write_increment(true).await,
                true => backup.write_increment(false).await,
                false => backup.write_log(directory),
            });
        }
        let manifest =
            Manifest { id: seed.to_string(), cluster_id: "1".into(), layers, ..Default::default() };
        ManifestFile::load(&backup.storage).await.unwrap().0.save(&manifest).await.unwrap();
        backup
    }

    fn generate_put(&mut self, index: u32) -> Mutation {
        // A few values are larger than a block and than a piece of a frame.
        let value_bytes =
            if self.rng.random_ratio(1, 40) { 200_000 } else { self.rng.random_range(0..50) };
        let expiry = (self.rng.random_ratio(1, 8))
            .then(|| Expiry::from_deadline_ms(FIRST_MS + self.rng.random_range(0..1 << 30)));
        Mutation::create_put(format_key(index), vec![self.rng.random(); value_bytes].into(), expiry)
    }

    fn generate_txns(&mut self) -> Vec<CommittedWrite> {
        let first_index = self.txns.len();
        for _ in 0..self.rng.random_range(1..40) {
            let (mut rows, mut mutations) = (self.states[&self.last_ts].clone(), Vec::new());
            for index in 0..KEY_COUNT {
                if self.rng.random_ratio(1, 20) || index == 7 {
                    let mutation = match self.rng.random_ratio(1, 3) {
                        true => Mutation::Delete { key: format_key(index) },
                        false => self.generate_put(index),
                    };
                    rows.insert(format_key(index), mutation.clone());
                    mutations.push(mutation);
                }
            }
            rows.retain(|_, row| row.value().is_some());
            self.last_ts.0 += self.rng.random_range(1..1 << 28);
            let origin = ["", "billing"][self.rng.random_range(0..2)].into();
            let header =
                TxnHeader { origin, partition_hash: self.rng.random(), ..Default::default() };
            self.states.insert(self.last_ts, rows);
            self.txns.push(CommittedWrite::new(self.last_ts, header, mutations));
        }
        self.txns[first_index..].to_vec()
    }

    async fn write_snapshot(&mut self, is_format_1: bool) -> Layer {
        let mut rows = Vec::from_iter((0..KEY_COUNT).map(|index| self.generate_put(index)));
        let kept_count = self.rng.random_range(0..3);
        rows.retain(|_| self.rng.random_ratio(kept_count, 3));
        let mut chunks = Vec::new();
        for part in rows.chunks(self.rng.random_range(1..30)) {
            let mut encoder = RecordEncoder::new().unwrap();
            part.iter().for_each(|row| add_mutation(&mut encoder, row));
            if !is_format_1 {
                part.iter().for_each(|row| encoder.add_partition_hash(row.key()[6].into()));
                encoder.first_key = Some(part[0].key().clone());
            }
            chunks.push(Chunk::write(&self.storage, encoder, ChunkName::Checksum).await.unwrap());
        }
        self.states
            .insert(self.last_ts, rows.into_iter().map(|it| (it.key().clone(), it)).collect());
        Layer { timestamp: self.last_ts, chunks, ..Layer::default() }
    }

    /// With `is_format_1`, a later release has completed the layer.
    async fn write_increment(&mut self, is_format_1: bool) -> Layer {
        let mut chunks = Vec::new();
        for (index, txns) in self.generate_txns().chunks(self.rng.random_range(1..15)).enumerate() {
            let (mut encoder, has_txns) =
                (RecordEncoder::new().unwrap(), !is_format_1 || index > 1);
            if has_txns {
                txns.iter().for_each(|txn| encoder.add_txn(txn).unwrap());
            } else {
                let changes = txns.iter().flat_map(|txn| &txn.mutations);
                let last_changes = BTreeMap::from_iter(changes.map(|it| (it.key(), it)));
                last_changes.values().for_each(|change| add_mutation(&mut encoder, change));
            }
            let end_ts = txns.last().map(|txn| txn.commit_ts).filter(|_| has_txns);
            chunks.push(Chunk {
                end_ts,
                ..Chunk::write(&self.storage, encoder, ChunkName::Checksum).await.unwrap()
            });
        }
        if is_format_1 {
            self.first_txn_ts = self.last_ts;
        }
        Layer { timestamp: self.last_ts, chunks, ..Layer::default() }
    }

    fn write_log(&mut self, directory: &Path) -> Layer {
        let log = ChangeLog::new(self.last_ts, self.rng.random_range(1..4));
        let txns = self.generate_txns();
        for shard_index in 0..log.shard_count {
            let mut from_ts = log.start_ts;
            for txns in txns.chunks(self.rng.random_range(1..15)) {
                let mut encoder = RecordEncoder::new().unwrap();
                let is_own = |txn: &&CommittedWrite| {
                    txn.header.partition_hash % log.shard_count == shard_index
                };
                txns.iter().filter(is_own).for_each(|txn| encoder.add_txn(txn).unwrap());
                let end = HistoryPosition {
                    timestamp: txns[txns.len() - 1].commit_ts,
                    ..Default::default()
                };
                let (name, contents) = log.encode_segment(shard_index, from_ts, end, encoder);
                fs::create_dir_all(directory.join(&name).parent().unwrap()).unwrap();
                fs::write(directory.join(name), contents).unwrap();
                from_ts = end.timestamp;
            }
        }
        Layer { timestamp: self.last_ts, log: Some(log), ..Layer::default() }
    }

    fn choose_timestamp(&mut self, max_ts: Timestamp) -> Timestamp {
        let timestamps =
            Vec::from_iter(self.states.range(self.first_txn_ts..=max_ts).map(|it| *it.0));
        timestamps[self.rng.random_range(0..timestamps.len())]
    }

    /// Returns about two thirds of some regions.
    fn choose_ranges(&mut self) -> Vec<KeyRange> {
        let indexes = (0..KEY_COUNT).filter(|_| self.rng.random_ratio(1, 5));
        let mut bounds = Vec::from_iter([Key::new()].into_iter().chain(indexes.map(format_key)));
        bounds.push(Key::new());
        let ranges = bounds.windows(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone()));
        ranges
            .filter(|range| range.contains(&format_key(7)) || self.rng.random_ratio(2, 3))
            .collect()
    }

    async fn build_source(&mut self, directory: &Path) -> RestoreSource {
        let at_ts = self.choose_timestamp(self.last_ts);
        let options = RestoreOptions { at_ts: Some(at_ts), ..RestoreOptions::default() };
        let plan = IngestionPlan::load(directory, &options, None).await.unwrap();
        // Half of the new clusters are behind the backup.
        let created_ms = FIRST_MS - 1_000_000 + 2_000_000 * self.rng.random_range(0..2);
        let source = plan.build_source(Timestamp::from_physical_ms(created_ms));
        RestoreSource { replay_ts: self.choose_timestamp(at_ts), ..source }
    }
}

struct TestStore {
    engine: RocksEngine,
    limits: LoadLimits,
    /// The ID of a region is its index among all ranges.
    missing_ids: Vec<RegionId>,
    missing_ranges: Vec<KeyRange>,
    /// The process ends at this many checks of the disk.
    remaining_check_count: AtomicI64,
    /// The original contents of damaged files, which the first failure puts back.
    damaged_files: Mutex<Vec<(PathBuf, Vec<u8>)>>,
    failures: Mutex<Vec<String>>,
}

impl TestStore {
    fn open(directory: &Path, ranges: &[KeyRange], rng: &mut SmallRng) -> Self {
        let engine = RocksEngine::open(directory, 8 << 20).unwrap();
        let mut missing = BTreeMap::from_iter((0..).map(RegionId).zip(ranges.iter().cloned()));
        engine.visit_region_records(&mut |id, _| _ = missing.remove(&id));
        let (missing_ids, missing_ranges) = missing.into_iter().unzip();
        let limits = LoadLimits {
            thread_count: rng.random_range(1..4),
            run_bytes: 1 << rng.random_range(8..22),
            table_index_bytes: 1 << rng.random_range(11..16),
        };
        let (remaining_check_count, (damaged_files, failures)) =
            (i64::MAX.into(), Default::default());
        Self {
            engine,
            limits,
            missing_ids,
            missing_ranges,
            remaining_check_count,
            damaged_files,
            failures,
        }
    }
}

impl RestoreTarget for TestStore {
    fn get_engine(&self) -> &dyn Engine {
        &self.engine
    }

    fn get_limits(&self) -> LoadLimits {
        self.limits
    }

    fn list_missing_ranges(&self) -> &[KeyRange] {
        &self.missing_ranges
    }

    /// A crash keeps any subset of the records, so each has its own flush.
    fn create_replicas(&self, first_index: usize, summaries: &[DataSummary]) {
        for (id, summary) in self.missing_ids[first_index..].iter().zip(summaries).rev() {
            let region_records = vec![(*id, codec::encode(summary))];
            self.engine.write(WriteBatch { region_records, ..WriteBatch::default() });
            self.engine.flush();
            self.check_space().unwrap();
        }
    }

    fn create_temporary_file(&self) -> io::Result<File> {
        tempfile::tempfile()
    }

    fn check_space(&self) -> Result<(), String> {
        if self.remaining_check_count.fetch_sub(1, SeqCst) <= 0 {
            panic::resume_unwind(Box::new("crash"));
        }
        Ok(())
    }

    fn add_progress(&self, _: u64, _: u64) {}

    fn repeat_step(&self, step: &mut dyn FnMut() -> Result<(), LoadFailure>) {
        if let Err(failure) = step() {
            assert!(!failure.is_transient, "{failure:?}");
            self.failures.lock().push(failure.cause);
            let mut damaged_files = self.damaged_files.lock();
            damaged_files.drain(..).for_each(|(path, contents)| fs::write(path, contents).unwrap());
            step().unwrap();
        }
    }
}

fn check_store(
    backup: &RandomBackup,
    source: &RestoreSource,
    ranges: &[KeyRange],
    engine: &dyn Engine,
) {
    let is_owned = |key: &[u8]| ranges.iter().any(|range| range.contains(key));
    let (history_ts, end_ts) = (source.get_history_ts(), source.map_timestamp(source.restored_ts));
    assert!(engine.get_gc_safe_point().history_ts == history_ts && end_ts < source.created_ts);
    let read_rows = |read_ts| {
        let mut rows = Vec::new();
        engine.scan_live_rows(&KeyRange::default(), read_ts, false, &mut |key, version| {
            let deadline_ms = version.expiry.map(|expiry| expiry.deadline_ms);
            rows.extend(version.value.map(|value| (key, Some(value), deadline_ms)));
            true
        });
        rows
    };
    for (timestamp, rows) in backup.states.range(source.replay_ts..=source.restored_ts) {
        let expected = rows.values().filter(|row| is_owned(row.key())).map(describe_mutation);
        assert!(
            read_rows(source.map_timestamp(*timestamp)).into_iter().eq(expected),
            "at {timestamp}"
        );
    }
    assert!(read_rows(Timestamp::MAX) == read_rows(end_ts));

    let (mut from_ts, mut writes) = (history_ts, Vec::new());
    while from_ts < source.created_ts {
        let page = engine.read_changes(
            &KeyRange::default(),
            Shard::ALL,
            from_ts,
            source.created_ts,
            1 << 20,
        );
        from_ts = page.to;
        writes.extend(page.writes);
    }
    let describe_txn = |txn: &CommittedWrite, commit_ts, original_ts| {
        let changes = txn.mutations.iter().filter(|it| is_owned(it.key())).map(describe_mutation);
        let TxnHeader { origin, partition_hash, .. } = txn.header.clone();
        (commit_ts, original_ts, origin, partition_hash, Vec::from_iter(changes))
    };
    let actual =
        writes.iter().map(|it| describe_txn(it, it.commit_ts, get_original_ts(it.header.id)));
    let expected = (backup.txns.iter())
        .filter(|txn| source.replay_ts < txn.commit_ts && txn.commit_ts <= source.restored_ts)
        .map(|txn| describe_txn(txn, source.map_timestamp(txn.commit_ts), txn.commit_ts));
    assert!(actual.eq(expected), "the changes differ");

    let mut record_count = 0;
    engine.visit_region_records(&mut |id, record| {
        let (range, summary) =
            (&ranges[id.0 as usize], codec::decode::<DataSummary>(record).unwrap());
        let rows =
            backup.states[&source.restored_ts].values().filter(|it| range.contains(it.key()));
        let live_bytes = rows.clone().map(|row| row.key().len() + row.value().unwrap().len());
        assert_eq!(summary.measured.get_live_bytes(), live_bytes.sum::<usize>() as u64);
        let deadlines = rows.filter_map(|row| Some(row.get_expiry()?.deadline_ms / 1000 * 1000));
        assert_eq!(summary.get_next_expiry_ms(), deadlines.min());
        engine.scan(range, Timestamp::MAX, false, &mut |_, version| {
            assert!(version.commit_ts <= summary.newest_commit_ts);
            assert!(version.value.is_some() || version.commit_ts <= summary.newest_delete_ts);
            true
        });
        record_count += 1;
    });
    assert_eq!(record_count, ranges.len());
}

fn prepare_backup(seed: u64, directory: &Path) -> (RandomBackup, RestoreSource) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut backup = RandomBackup::write(seed, directory).await;
        let source = backup.build_source(directory).await;
        (backup, source)
    })
}

#[test]
fn store_matches_the_model_after_crashes_at_any_step() {
    let mut crash_count = 0;
    for seed in 0..40 {
        println!("seed {seed}");
        let [directory, engine_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut backup, source) = prepare_backup(seed, directory.path());
        let ranges = backup.choose_ranges();
        for attempt in 0.. {
            let store = TestStore::open(engine_directory.path(), &ranges, &mut backup.rng);
            if store.missing_ranges.is_empty() {
                check_store(&backup, &source, &ranges, &store.engine);
                break;
            }
            if attempt < 3 {
                store.remaining_check_count.store(backup.rng.random_range(0..12), SeqCst);
            }
            if let Err(payload) =
                panic::catch_unwind(AssertUnwindSafe(|| load_replicas(&source, &store)))
            {
                assert_eq!(payload.downcast_ref(), Some(&"crash"));
                crash_count += 1;
            }
            assert_eq!(*store.failures.lock(), [""; 0]);
        }
    }
    assert!(crash_count > 40, "{crash_count}");
}

#[test]
fn damaged_or_replaced_files_are_named_and_loaded_only_after_their_repair() {
    fn list_files(directory: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
    }
    let other_directory = tempfile::tempdir().unwrap();
    let mut causes = Vec::new();
    for seed in 0..12 {
        let [directory, engine_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut backup, source) = prepare_backup(seed, directory.path());
        let ranges = [KeyRange::default()];
        let store = TestStore::open(engine_directory.path(), &ranges, &mut backup.rng);
        prepare_backup(100, other_directory.path());
        for path in list_files(directory.path()) {
            let contents = fs::read(&path).unwrap();
            let mut damaged = contents.clone();
            if !path.ends_with("manifest.json") {
                *damaged.last_mut().unwrap() ^= 1;
            } else if seed.is_multiple_of(2) {
                damaged = fs::read(other_directory.path().join("manifest.json")).unwrap();
            }
            fs::write(&path, damaged).unwrap();
            store.damaged_files.lock().push((path, contents));
        }
        load_replicas(&source, &store);
        check_store(&backup, &source, &ranges, &store.engine);
        causes.append(&mut store.failures.lock());
    }
    for expected in ["holds another backup", "chunk-", "log-"] {
        assert!(causes.iter().any(|cause| cause.contains(expected)), "{expected}: {causes:#?}");
    }
}
