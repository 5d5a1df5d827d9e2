//! The write buffer, which holds the writes since the last flush.
//!
//! It is cut by user key into partitions with a lock each, so that workers rarely meet, and a scan
//! still reads one sorted structure. The boundaries never change: they are quantiles of the previous
//! buffer's keys. They affect only speed.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use foldhash::fast::RandomState;
use parking_lot::{Mutex, RwLock};
use torpor_engine::WriteBatch;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{KeyRange, RegionId, Timestamp, codec, cpu_cache};

use crate::boundaries::Boundaries;
use crate::buffered_tables::BufferedTables;
use crate::database::Summary;
use crate::format::{
    Bounds, EngineKey, RETRY_SPACE, VERSION_SPACE, encode_retry_key, encode_retry_value,
    encode_version_key, encode_version_start, get_row_prefix,
};
use crate::log_pages::BufferedLogPages;
use crate::partition::{FilterBits, Partition, read_sorted};

const VERSIONS_PER_PARTITION: usize = 512;
const VERSIONS_PER_LOCK: usize = 2048;
const REGION_ENTRY_BYTES: usize = size_of::<(RegionId, Vec<u8>)>() * 2;

pub struct WriteBuffer {
    /// The number of the flush that will take this buffer.
    pub flush_number: u64,
    /// The first row prefix of each partition but the first, without the space byte.
    boundaries: Boundaries,
    partitions: Vec<RwLock<Partition>>,
    region_records: Mutex<BTreeMap<RegionId, Vec<u8>>>,
    pub log_pages: BufferedLogPages,
    /// They do not count in `memory_bytes`.
    pub tables: BufferedTables,
    hasher: RandomState,
    memory_bytes: AtomicUsize,
    min_commit_ts: AtomicU64,
    max_commit_ts: AtomicU64,
    min_deletion_ts: AtomicU64,
    max_first_try_ms: AtomicU64,
}

impl WriteBuffer {
    pub fn new(flush_number: u64, boundaries: Boundaries) -> Self {
        Self {
            flush_number,
            partitions: (0..=boundaries.count_keys()).map(|_| RwLock::default()).collect(),
            boundaries,
            region_records: Mutex::default(),
            log_pages: BufferedLogPages::default(),
            tables: BufferedTables::default(),
            hasher: RandomState::default(),
            memory_bytes: AtomicUsize::new(0),
            min_commit_ts: AtomicU64::new(u64::MAX),
            max_commit_ts: AtomicU64::new(0),
            min_deletion_ts: AtomicU64::new(u64::MAX),
            max_first_try_ms: AtomicU64::new(0),
        }
    }

    /// Returns an empty buffer whose partitions suit writes like those in this one.
    pub fn create_successor(&self) -> Self {
        let mut boundaries = Vec::new();
        let mut version_count = 0;
        let all_versions = Bounds::from_range(VERSION_SPACE, &KeyRange::default());
        self.visit_versions(&all_versions, |key, _| {
            version_count += 1;
            if version_count % VERSIONS_PER_PARTITION == 0 {
                boundaries.push(EngineKey::from_slice(&get_row_prefix(key)[1..]));
            }
        });
        boundaries.dedup();
        // A buffer that was flushed early says too little about the keys to come.
        let is_small = boundaries.len() < self.boundaries.count_keys() / 2;
        Self::new(
            self.flush_number + 1,
            if is_small { self.boundaries.clone() } else { Boundaries::new(boundaries) },
        )
    }

    /// Returns `flushed` as it will be after the flush of this buffer, which takes no more writes.
    pub fn extend_summary(&self, flushed: Summary) -> Summary {
        Summary {
            flush_number: self.flush_number,
            max_commit_ts: flushed.max_commit_ts.max(Timestamp(self.max_commit_ts.load(Relaxed))),
            max_first_try_ms: flushed.max_first_try_ms.max(self.max_first_try_ms.load(Relaxed)),
        }
    }

    pub fn get_min_deletion_ts(&self) -> Timestamp {
        Timestamp(self.min_deletion_ts.load(Relaxed))
    }

    /// Returns whether a batch whose insertion has ended can have a version in `(from, to]`.
    pub fn may_have_versions(&self, from: Timestamp, to: Timestamp) -> bool {
        from.0 < self.max_commit_ts.load(Relaxed) && self.min_commit_ts.load(Relaxed) <= to.0
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    fn find_partition(&self, key: &[u8]) -> usize {
        self.boundaries.find_partition(&key[1..])
    }

    fn get_partitions(&self, bounds: &Bounds) -> &[RwLock<Partition>] {
        let is_unbounded = bounds.end[0] > bounds.start[0];
        let last = if is_unbounded {
            self.boundaries.count_keys()
        } else {
            self.find_partition(&bounds.end)
        };
        &self.partitions[self.find_partition(&bounds.start)..=last]
    }

    pub fn insert_batch(&self, batch: &mut WriteBatch) {
        let mut added_bytes = 0;
        let mut encoded = Vec::new();
        let mutations = batch
            .writes
            .iter()
            .flat_map(|write| write.mutations.iter().map(move |mutation| (&**write, mutation)));
        for mutations in Vec::from_iter(mutations).chunks(cpu_cache::BATCH_LENGTH) {
            self.insert_versions(mutations, &mut encoded, &mut added_bytes);
        }
        for record in &batch.retry_records {
            encoded.clear();
            encode_retry_value(record, &mut encoded);
            let key = encode_retry_key(&record.key);
            let mut partition = self.partitions[self.find_partition(&key)].write();
            partition.insert_retry_record(
                self.hasher.hash_one(&*key),
                &key,
                &encoded,
                &mut added_bytes,
            );
        }
        for (region, record) in batch.region_records.drain(..) {
            added_bytes += REGION_ENTRY_BYTES + record.capacity();
            self.region_records.lock().insert(region, record);
        }
        for table in batch.tables.drain(..) {
            self.max_commit_ts.fetch_max(table.get_last_ts().0, Relaxed);
            self.tables.insert_table(table);
        }
        added_bytes += self.log_pages.insert_pages(batch.log_pages.drain(..));
        self.memory_bytes.fetch_add(added_bytes, Relaxed);
        let commit_timestamps = batch.writes.iter().map(|write| write.commit_ts.0);
        self.min_commit_ts.fetch_min(commit_timestamps.clone().min().unwrap_or(u64::MAX), Relaxed);
        self.max_commit_ts.fetch_max(commit_timestamps.max().unwrap_or(0), Relaxed);
        let first_tries_ms = batch.retry_records.iter().map(|record| record.key.first_try_ms);
        self.max_first_try_ms.fetch_max(first_tries_ms.max().unwrap_or(0), Relaxed);
    }

    /// `header` is a scratch buffer.
    fn insert_versions(
        &self,
        mutations: &[(&CommittedWrite, &Mutation)],
        header: &mut Vec<u8>,
        added_bytes: &mut usize,
    ) {
        let locate = |(write, mutation): &(&CommittedWrite, &Mutation)| {
            let key = encode_version_key(mutation.key(), write.commit_ts);
            let partition = &self.partitions[self.find_partition(&key)];
            cpu_cache::prefetch(partition);
            (FilterBits::new(&key), key, partition)
        };
        let targets = Vec::from_iter(mutations.iter().map(locate));
        targets.iter().for_each(|(bits, _, partition)| partition.read().prefetch_ends(*bits));
        for ((write, mutation), (bits, key, partition)) in mutations.iter().zip(targets) {
            if mutation.value().is_none() {
                self.min_deletion_ts.fetch_min(write.commit_ts.0, Relaxed);
            }
            header.clear();
            codec::encode_into(&write.header, header);
            header.extend(mutation.get_expiry().into_iter().flat_map(|expiry| expiry.to_bytes()));
            let start = encode_version_start(self.flush_number, header, mutation);
            let parts = [&start[..], header, mutation.value().map_or(&[], |value| value)];
            partition.write().insert_version(key, bits, &parts, added_bytes);
        }
    }

    /// Passes the first version at or above `version_key` to `decode`, if it is of the same row.
    pub fn find_version<T>(
        &self,
        version_key: &[u8],
        decode: impl FnOnce(&[u8], &[u8]) -> T,
    ) -> Option<T> {
        let partition = &self.partitions[self.find_partition(version_key)];
        if !partition.read().may_have_row(FilterBits::new(version_key)) {
            return None;
        }
        let bounds = Bounds::from_version(version_key);
        let partition = read_sorted(partition, &bounds);
        partition.iterate_versions(&bounds).next().map(|(key, version)| decode(key, version))
    }

    /// Sorts the whole partition of `version_key`, so that later reads do not search its unsorted versions.
    pub fn sort_partition(&self, version_key: &[u8]) {
        let all_versions = Bounds::from_range(VERSION_SPACE, &KeyRange::default());
        drop(read_sorted(&self.partitions[self.find_partition(version_key)], &all_versions));
    }

    /// Returns the first version key in `bounds`. It sorts whole partitions, so that a caller that
    /// steps through them does not search their unsorted versions at each step.
    pub fn find_first_key(&self, bounds: &Bounds) -> Option<EngineKey> {
        let all_versions = Bounds::from_range(VERSION_SPACE, &KeyRange::default());
        self.get_partitions(bounds).iter().find_map(|partition| {
            let partition = read_sorted(partition, &all_versions);
            partition.iterate_versions(bounds).next().map(|(key, _)| EngineKey::from_slice(key))
        })
    }

    /// Is [`Partition::take_rows`] for the whole buffer.
    pub fn take_rows(
        &self,
        remaining: &mut Bounds,
        read_ts: Timestamp,
        is_reverse: bool,
        mut visit: impl FnMut(Option<(&[u8], &[u8])>) -> bool,
    ) {
        let (mut partitions, mut is_continuing) = (self.get_partitions(remaining).iter(), true);
        while is_continuing
            && let Some(partition) =
                if is_reverse { partitions.next_back() } else { partitions.next() }
        {
            read_sorted(partition, remaining).take_rows(remaining, read_ts, is_reverse, |row| {
                is_continuing = visit(row);
                is_continuing
            });
        }
    }

    /// Visits the versions in `bounds`, in key order. A new hot range makes one partition very large,
    /// so its lock is released at intervals, for the workers that write there.
    pub fn visit_versions(&self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8])) {
        for partition in self.get_partitions(bounds) {
            let mut remaining = bounds.clone();
            loop {
                let partition = read_sorted(partition, &remaining);
                let mut versions = partition.iterate_versions(&remaining);
                versions
                    .by_ref()
                    .take(VERSIONS_PER_LOCK)
                    .for_each(|(key, version)| visit(key, version));
                let Some((next_key, _)) = versions.next() else { break };
                remaining.start = next_key.into();
            }
        }
    }

    pub fn find_retry_record<T>(&self, key: &[u8], decode: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let partition = self.partitions[self.find_partition(key)].read();
        partition.find_retry_record(self.hasher.hash_one(key), key).map(decode)
    }

    /// Visits the retry records in `bounds`, in any order.
    pub fn visit_retry_records(&self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8])) {
        for partition in self.get_partitions(bounds) {
            partition
                .read()
                .iterate_retry_records(bounds)
                .for_each(|(key, value)| visit(key, value));
        }
    }

    /// Visits every version and retry record, each kind in key order.
    pub fn visit_entries(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        let [all_versions, all_retry_records] = [VERSION_SPACE, RETRY_SPACE]
            .map(|space| Bounds::from_range(space, &KeyRange::default()));
        for partition in &self.partitions {
            let partition = read_sorted(partition, &all_versions);
            partition
                .iterate_versions(&all_versions)
                .for_each(|(key, version)| visit(key, version));
            let mut records: Vec<_> = partition.iterate_retry_records(&all_retry_records).collect();
            records.sort_unstable_by_key(|(key, _)| *key);
            records.into_iter().for_each(|(key, value)| visit(key, value));
        }
    }

    pub fn copy_region_records(&self) -> BTreeMap<RegionId, Vec<u8>> {
        self.region_records.lock().clone()
    }
}
