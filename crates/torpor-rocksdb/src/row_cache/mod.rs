//! A cache of the newest version of each recently read or written key, absent keys included.
//!
//! A key's hash picks a shard, with a lock of its own, and a bucket of one cache line. The bucket's slots
//! point into two [`Ring`]s, so no row is allocated or freed. A row that is read for the first time enters
//! the small ring. One that is written for the first time gets only a slot, since the write buffer has it.
//! A key that already has a slot enters the main ring. So rows that are used once evict no others.

mod ring;

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use torpor_engine::{Version, VersionRef};
use torpor_proto::{Timestamp, cpu_cache};

use self::ring::{MAX_POSITION, Ring, Row};

const MIN_SHARD_BYTES: usize = 256 << 10;
const MAX_SHARD_COUNT: usize = 128;
/// A shard has one bucket for this much of its memory.
const BYTES_PER_BUCKET: usize = 1 << 10;
/// The small ring takes this fraction of a shard.
const PROBATION_DIVISOR: usize = 8;
const SLOTS_PER_BUCKET: usize = 7;
const POSITION_BITS: u32 = MAX_POSITION.count_ones();
const TAG_MASK: u64 = !0 << (POSITION_BITS + 2);

/// The slots, most recently used first, and then an upper bound of the commit timestamps of the bucket's keys.
/// An array of integers occupies no memory until its first use.
type Bucket = [u64; SLOTS_PER_BUCKET + 1];
type HashBatch = SmallVec<[RowHash; cpu_cache::BATCH_LENGTH]>;

pub struct RowCache {
    shards: Vec<AlignedShard>,
    hasher: RandomState,
}

#[repr(align(64))]
struct AlignedShard(Mutex<Shard>);

/// Invariants: a bucket has at most one slot with each tag. If a slot's row is still in its ring, that row is the
/// newest version of its key.
struct Shard {
    /// Counts the changes of keys that have not raised their bucket's bound.
    change_count: u64,
    /// The bound of every key at the start.
    initial_max_ts: Timestamp,
    buckets: Vec<Bucket>,
    /// By [`Tier`].
    rings: [Ring; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tier {
    Main = 0,
    Probation = 1,
}

#[derive(Clone, Copy)]
pub struct RowHash(u64);

/// Permits [`RowCache::fill_row`] while no key of the bucket has changed.
#[derive(Debug, PartialEq, Eq)]
pub struct FillPermit {
    change_count: u64,
    max_commit_ts: Timestamp,
}

/// The argument of [`RowCache::record_writes`].
#[derive(Clone, Copy)]
pub struct WrittenRow<'a> {
    pub key: &'a [u8],
    pub version: VersionRef<'a>,
    /// A new row then takes only free space.
    pub is_bulk: bool,
}

impl RowHash {
    /// Is never zero, which is an empty slot. A slot with nothing but a tag has no row.
    fn get_tag(self) -> u64 {
        (self.0 | 1 << 63) & TAG_MASK
    }
}

fn encode_slot(hash: RowHash, tier: Tier, position: u64) -> u64 {
    hash.get_tag() | (tier as u64 + 1) << POSITION_BITS | position
}

impl Shard {
    fn new(memory_bytes: usize, initial_max_ts: Timestamp) -> Self {
        let buckets = vec![Bucket::default(); memory_bytes.div_ceil(BYTES_PER_BUCKET)];
        let probation_bytes = memory_bytes / PROBATION_DIVISOR;
        let main_bytes = memory_bytes - probation_bytes - size_of_val(&buckets[..]);
        let rings = [main_bytes, probation_bytes].map(Ring::new);
        Self { change_count: 0, initial_max_ts, buckets, rings }
    }

    fn get_bucket_index(&self, hash: RowHash) -> usize {
        (((hash.0 >> 8) as u32 as u64 * self.buckets.len() as u64) >> 32) as usize
    }

    fn get_bucket(&self, hash: RowHash) -> &Bucket {
        &self.buckets[self.get_bucket_index(hash)]
    }

    fn get_bucket_mut(&mut self, hash: RowHash) -> &mut Bucket {
        let index = self.get_bucket_index(hash);
        &mut self.buckets[index]
    }

    fn get_max_ts(&self, hash: RowHash) -> Timestamp {
        Timestamp(self.get_bucket(hash)[SLOTS_PER_BUCKET]).max(self.initial_max_ts)
    }

    fn raise_max_ts(&mut self, hash: RowHash, commit_ts: Timestamp) {
        let max_ts = &mut self.get_bucket_mut(hash)[SLOTS_PER_BUCKET];
        *max_ts = commit_ts.0.max(*max_ts);
    }

    fn issue_permit(&self, hash: RowHash) -> FillPermit {
        FillPermit { change_count: self.change_count, max_commit_ts: self.get_max_ts(hash) }
    }

    fn find_slot(&self, hash: RowHash) -> Option<usize> {
        let slots = &self.get_bucket(hash)[..SLOTS_PER_BUCKET];
        slots.iter().position(|slot| slot & TAG_MASK == hash.get_tag())
    }

    /// Returns the position of the slot's row, if a ring still holds one.
    fn decode_slot(&self, slot: u64) -> Option<(Tier, u64)> {
        let tier = match slot >> POSITION_BITS & 3 {
            0 => return None,
            1 => Tier::Main,
            _ => Tier::Probation,
        };
        let position = slot & MAX_POSITION;
        self.rings[tier as usize].contains(position).then_some((tier, position))
    }

    /// The row can be that of another key with the same tag.
    fn locate_row(&self, hash: RowHash) -> Option<(Tier, u64)> {
        self.decode_slot(self.get_bucket(hash)[self.find_slot(hash)?])
    }

    fn find_row(&self, hash: RowHash, key: &[u8]) -> Option<Row<'_>> {
        let (tier, position) = self.locate_row(hash)?;
        Some(self.rings[tier as usize].get_row(position)).filter(|row| row.key == key)
    }

    /// Returns the least recently used slot without a row.
    fn find_unused_slot(&self, hash: RowHash) -> Option<usize> {
        let slots = &self.get_bucket(hash)[..SLOTS_PER_BUCKET];
        slots.iter().rposition(|&slot| self.decode_slot(slot).is_none())
    }

    /// Makes `slot` the bucket's first, in place of the one with its tag or of the least useful one.
    fn put_slot(&mut self, hash: RowHash, slot: u64) {
        let index = self.find_slot(hash).or_else(|| self.find_unused_slot(hash));
        let bucket = self.get_bucket_mut(hash);
        for index in (0..index.unwrap_or(SLOTS_PER_BUCKET - 1)).rev() {
            bucket[index + 1] = bucket[index];
        }
        bucket[0] = slot;
    }

    /// A row that is too large keeps only its tag.
    fn put_row(&mut self, hash: RowHash, tier: Tier, row: Row) {
        if self.rings[tier as usize].is_exhausted() {
            self.buckets.iter_mut().for_each(|bucket| bucket[..SLOTS_PER_BUCKET].fill(0));
            self.rings.iter_mut().for_each(Ring::clear);
        }
        let position = self.rings[tier as usize].append_row(row);
        self.put_slot(hash, position.map_or(hash.get_tag(), |it| encode_slot(hash, tier, it)));
    }

    /// Reuses the space of the previous row if it can, so that overwrites hardly turn the ring.
    fn put_written_row(&mut self, hash: RowHash, row: Row) {
        if let Some((Tier::Main, position)) = self.locate_row(hash)
            && let ring = &mut self.rings[Tier::Main as usize]
            && !ring.is_expiring(position)
            && ring.overwrite_row(position, row)
        {
            self.put_slot(hash, encode_slot(hash, Tier::Main, position));
        } else {
            self.put_row(hash, Tier::Main, row);
        }
    }

    /// Passes the newest version of `key` to `read`, if it is cached.
    fn read_row<T>(
        &mut self,
        hash: RowHash,
        key: &[u8],
        read: impl FnOnce(Option<VersionRef>) -> T,
    ) -> Option<T> {
        let (tier, position) = self.locate_row(hash)?;
        let ring = &self.rings[tier as usize];
        let row = Some(ring.get_row(position)).filter(|row| row.key == key)?;
        let result = read(row.version);
        if tier == Tier::Probation || ring.is_expiring(position) {
            self.renew_row(hash, tier, position);
        } else {
            self.put_slot(hash, encode_slot(hash, tier, position));
        }
        Some(result)
    }

    /// Copies a row to the end of the main ring.
    #[inline(never)]
    fn renew_row(&mut self, hash: RowHash, tier: Tier, position: u64) {
        let copy = self.rings[tier as usize].copy_row(position);
        self.put_row(hash, Tier::Main, Row::decode(&copy));
    }

    fn remove_row(&mut self, hash: RowHash) {
        self.change_count += 1;
        if let Some(index) = self.find_slot(hash) {
            self.get_bucket_mut(hash)[index] = 0;
        }
    }

    fn record_write(&mut self, hash: RowHash, WrittenRow { key, version, is_bulk }: WrittenRow) {
        let row = Row { key, version: Some(version) };
        // Versions arrive in any order, so this one may not be the newest.
        if version.commit_ts <= self.get_max_ts(hash) {
            self.change_count += 1;
            let is_older = |row: Row| row.version.is_none_or(|it| it.commit_ts < version.commit_ts);
            if self.find_row(hash, key).is_some_and(is_older) {
                self.put_written_row(hash, row);
            }
            return;
        }
        self.raise_max_ts(hash, version.commit_ts);
        let is_known =
            if is_bulk { self.locate_row(hash).is_some() } else { self.find_slot(hash).is_some() };
        let has_free_space = || {
            self.rings[Tier::Main as usize].has_free_space()
                && self.find_unused_slot(hash).is_some()
        };
        if is_known || has_free_space() {
            self.put_written_row(hash, row);
        } else if !is_bulk {
            self.put_slot(hash, hash.get_tag());
        }
    }
}

impl RowCache {
    /// `max_commit_ts` is the highest in the engine.
    pub fn new(memory_bytes: usize, max_commit_ts: Timestamp) -> Self {
        let shard_count = 1 << (memory_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2();
        let create_shard = |_| Mutex::new(Shard::new(memory_bytes / shard_count, max_commit_ts));
        let shards = (0..shard_count).map(create_shard).map(AlignedShard).collect();
        Self { shards, hasher: RandomState::default() }
    }

    pub fn hash_key(&self, key: &[u8]) -> RowHash {
        RowHash(self.hasher.hash_one(key))
    }

    fn get_shard(&self, hash: RowHash) -> &Mutex<Shard> {
        &self.shards[hash.0 as usize & (self.shards.len() - 1)].0
    }

    fn lock_shard(&self, hash: RowHash) -> MutexGuard<'_, Shard> {
        self.get_shard(hash).lock()
    }

    /// Loads the rows of the first batch of `keys` into the CPU's cache, and returns their hashes.
    pub fn prefetch_rows<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> HashBatch {
        let hashes =
            HashBatch::from_iter(keys.take(cpu_cache::BATCH_LENGTH).map(|it| self.hash_key(it)));
        if hashes.len() > 1 {
            hashes.iter().for_each(|&it| cpu_cache::prefetch(self.get_shard(it)));
            hashes.iter().for_each(|&it| cpu_cache::prefetch(self.lock_shard(it).get_bucket(it)));
            for &hash in &hashes {
                let shard = self.lock_shard(hash);
                if let Some((tier, position)) = shard.locate_row(hash) {
                    shard.rings[tier as usize].prefetch_row(position);
                }
            }
        }
        hashes
    }

    /// Is [`Engine::visit_newest_rows`](torpor_engine::Engine::visit_newest_rows).
    pub fn visit_rows(&self, keys: &[&[u8]], visit: &mut dyn FnMut(usize, Option<VersionRef>)) {
        let mut index = 0;
        for keys in keys.chunks(cpu_cache::BATCH_LENGTH) {
            for (key, hash) in keys.iter().zip(self.prefetch_rows(keys.iter().copied())) {
                self.lock_shard(hash).read_row(hash, key, |version| visit(index, version));
                index += 1;
            }
        }
    }

    pub fn get_newest(&self, key: &[u8]) -> Result<Option<Version>, FillPermit> {
        let hash = self.hash_key(key);
        let mut shard = self.lock_shard(hash);
        let version = shard.read_row(hash, key, |version| version.map(VersionRef::to_version));
        version.ok_or_else(|| shard.issue_permit(hash))
    }

    /// Caches `newest`, which was read after `permit` was issued.
    ///
    /// A write that the read has missed calls [`Self::record_writes`] after the permit was issued.
    /// That call either comes first and voids the permit, or comes later and updates the row.
    pub fn fill_row(&self, permit: FillPermit, key: &[u8], newest: Option<&Version>) {
        let hash = self.hash_key(key);
        let mut shard = self.lock_shard(hash);
        if shard.issue_permit(hash) == permit && shard.find_row(hash, key).is_none() {
            let is_admitted = shard.find_slot(hash).is_some()
                || shard.rings[Tier::Main as usize].has_free_space();
            let tier = if is_admitted { Tier::Main } else { Tier::Probation };
            shard.put_row(hash, tier, Row { key, version: newest.map(Version::as_ref) });
        }
    }

    pub fn remove_row(&self, key: &[u8]) {
        let hash = self.hash_key(key);
        self.lock_shard(hash).remove_row(hash);
    }

    /// Must be called after rows with versions up to `max_commit_ts` have become visible without a write.
    pub fn record_ingestion(&self, row_hashes: &[RowHash], max_commit_ts: Timestamp) {
        for &hash in row_hashes {
            let mut shard = self.lock_shard(hash);
            shard.raise_max_ts(hash, max_commit_ts);
            shard.remove_row(hash);
        }
    }

    /// Must be called after the versions have become visible to reads that miss this cache.
    pub fn record_writes<'a>(&self, mut rows: impl Iterator<Item = WrittenRow<'a>>) {
        let mut batch = SmallVec::<[WrittenRow; cpu_cache::BATCH_LENGTH]>::new();
        loop {
            batch.extend(rows.by_ref().take(cpu_cache::BATCH_LENGTH));
            if batch.is_empty() {
                return;
            }
            let hashes = self.prefetch_rows(batch.iter().map(|row| row.key));
            for (row, hash) in batch.drain(..).zip(hashes) {
                self.lock_shard(hash).record_write(hash, row);
            }
        }
    }
}

#[cfg(test)]
mod tests;
