//! A cache of the newest version of each recently read or written key, absent keys included.
//!
//! It is set-associative: a key's hash picks a small set, with its own lock and byte limit.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use smallvec::SmallVec;
use torpor_engine::Version;
use torpor_proto::expiry::Expiry;
use torpor_proto::txn::Mutation;
use torpor_proto::{Timestamp, Value, cpu_cache};

const SET_BYTES: usize = 4 << 10;
const MAX_ROW_BYTES: usize = SET_BYTES / 2;
/// A row's element in its set, with spare capacity, and the allocator's overhead.
const ROW_OVERHEAD_BYTES: usize = 2 * size_of::<Row>();
const MAX_PREFETCHED_ROWS: usize = 2 * cpu_cache::BATCH_LENGTH;

pub struct RowCache {
    sets: Vec<Mutex<Set>>,
    hasher: RandomState,
}

#[derive(Default)]
struct Set {
    write_count: u64,
    /// No key of this set has a version above it.
    max_commit_ts: Timestamp,
    /// The least recently used first.
    rows: Vec<Row>,
}

struct Row {
    tag: u32,
    key_bytes: u16,
    has_value: bool,
    /// It then follows the value.
    has_expiry: bool,
    /// Zero if the key has no version.
    commit_ts: Timestamp,
    key_and_value: Box<[u8]>,
}

#[derive(Clone, Copy)]
pub struct RowHash(u64);

/// Permits [`RowCache::fill_row`] while no key of the set has been written.
pub struct FillPermit {
    write_count: u64,
}

impl Row {
    /// Returns `None` if the row is too large to cache.
    fn new(
        tag: u32,
        key: &[u8],
        commit_ts: Timestamp,
        value: Option<&Value>,
        expiry: Option<Expiry>,
    ) -> Option<Self> {
        let expiry = expiry.map(Expiry::to_bytes);
        let value_bytes = value.map_or(&[][..], |value| value);
        (key.len() + value_bytes.len() <= MAX_ROW_BYTES).then(|| Self {
            tag,
            key_bytes: key.len() as u16,
            has_value: value.is_some(),
            has_expiry: expiry.is_some(),
            commit_ts,
            key_and_value: [key, value_bytes, expiry.as_slice().as_flattened()].concat().into(),
        })
    }

    fn copy_version(&self) -> Option<Version> {
        let value = &self.key_and_value[self.key_bytes.into()..];
        let (value, expiry) = match value.split_last_chunk() {
            Some((value, expiry)) if self.has_expiry => (value, Some(Expiry::from_bytes(*expiry))),
            _ => (value, None),
        };
        let value = self.has_value.then(|| Value::copy_from_slice(value));
        (self.commit_ts > Timestamp::ZERO).then_some(Version {
            commit_ts: self.commit_ts,
            value,
            expiry,
        })
    }
}

impl Set {
    fn find_row(&self, tag: u32, key: &[u8]) -> Option<usize> {
        let is_match =
            |row: &Row| row.tag == tag && row.key_and_value[..row.key_bytes.into()] == *key;
        self.rows.iter().rposition(is_match)
    }

    /// A new row enters in the middle, so rows that are used only once displace at most half of a set.
    fn get_entry_index(&self) -> usize {
        self.rows.len() - self.rows.len() / 2
    }

    fn insert_row(&mut self, index: usize, row: Row) {
        self.rows.insert(index, row);
        let mut set_bytes = 0;
        let is_over_limit = |row: &Row| {
            set_bytes += ROW_OVERHEAD_BYTES + row.key_and_value.len();
            set_bytes > SET_BYTES
        };
        if let Some(last_evicted) = self.rows.iter().rposition(is_over_limit) {
            self.rows.drain(..=last_evicted);
        }
    }
}

impl RowCache {
    /// `max_commit_ts` is the highest in the engine.
    pub fn new(memory_bytes: usize, max_commit_ts: Timestamp) -> Self {
        let create_set = |_| Mutex::new(Set { max_commit_ts, ..Set::default() });
        let sets = (0..memory_bytes.div_ceil(SET_BYTES)).map(create_set).collect();
        Self { sets, hasher: RandomState::default() }
    }

    pub fn hash_key(&self, key: &[u8]) -> RowHash {
        RowHash(self.hasher.hash_one(key))
    }

    fn find_set(&self, key: &[u8]) -> (&Mutex<Set>, u32) {
        self.get_set(self.hash_key(key))
    }

    /// Also returns the row's tag.
    fn get_set(&self, RowHash(hash): RowHash) -> (&Mutex<Set>, u32) {
        (&self.sets[(hash >> 32) as usize % self.sets.len()], hash as u32)
    }

    /// Loads the rows of the first few `keys` into the CPU's cache.
    pub fn prefetch_rows<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let sets = keys.take(MAX_PREFETCHED_ROWS).map(|key| self.find_set(key));
        let sets = SmallVec::<[_; MAX_PREFETCHED_ROWS]>::from_iter(sets);
        if sets.len() < 2 {
            return;
        }
        sets.iter().for_each(|(set, _)| cpu_cache::prefetch(*set));
        sets.iter().for_each(|(set, _)| cpu_cache::prefetch(&*set.lock().rows));
        for (set, tag) in sets {
            if let Some(row) = set.lock().rows.iter().rfind(|row| row.tag == tag) {
                cpu_cache::prefetch(&*row.key_and_value);
            }
        }
    }

    pub fn get_newest(&self, key: &[u8]) -> Result<Option<Version>, FillPermit> {
        let (set, tag) = self.find_set(key);
        let set = &mut *set.lock();
        let index = set.find_row(tag, key).ok_or(FillPermit { write_count: set.write_count })?;
        let version = set.rows[index].copy_version();
        set.rows[index..].rotate_left(1);
        Ok(version)
    }

    /// Caches `newest`, which was read after `permit` was issued.
    ///
    /// A write that the read has missed calls [`Self::record_write`] after the permit was issued.
    /// That call either comes first and voids the permit, or comes later and updates the row.
    pub fn fill_row(&self, permit: FillPermit, key: &[u8], newest: Option<&Version>) {
        let (set, tag) = self.find_set(key);
        let commit_ts = newest.map_or(Timestamp::ZERO, |version| version.commit_ts);
        let value = newest.and_then(|version| version.value.as_ref());
        let Some(row) = Row::new(tag, key, commit_ts, value, newest.and_then(|it| it.expiry))
        else {
            return;
        };
        let set = &mut *set.lock();
        if set.write_count == permit.write_count && set.find_row(tag, key).is_none() {
            set.insert_row(set.get_entry_index(), row);
        }
    }

    pub fn remove_row(&self, key: &[u8]) {
        let (set, tag) = self.find_set(key);
        let set = &mut *set.lock();
        set.write_count += 1;
        if let Some(index) = set.find_row(tag, key) {
            set.rows.remove(index);
        }
    }

    /// Must be called after rows with versions up to `max_commit_ts` have become visible without a write.
    pub fn record_ingestion(&self, row_hashes: &[RowHash], max_commit_ts: Timestamp) {
        for (set, tag) in row_hashes.iter().map(|&hash| self.get_set(hash)) {
            let set = &mut *set.lock();
            set.write_count += 1;
            set.max_commit_ts = set.max_commit_ts.max(max_commit_ts);
            set.rows.retain(|row| row.tag != tag);
        }
    }

    /// Must be called after the version has become visible to reads that miss this cache.
    /// With `is_bulk`, a new row takes only free space.
    pub fn record_write(&self, mutation: &Mutation, commit_ts: Timestamp, is_bulk: bool) {
        let (key, value) = (mutation.key(), mutation.value());
        let (set, tag) = self.find_set(key);
        let set = &mut *set.lock();
        set.write_count += 1;
        // Versions arrive in any order, so this one may not be the newest.
        let is_newest = commit_ts > set.max_commit_ts;
        set.max_commit_ts = set.max_commit_ts.max(commit_ts);
        let index = match set.find_row(tag, key) {
            Some(index) if set.rows[index].commit_ts < commit_ts => {
                set.rows.remove(index);
                index
            }
            None if is_newest && is_bulk => 0,
            None if is_newest => set.get_entry_index(),
            _ => return,
        };
        if let Some(row) = Row::new(tag, key, commit_ts, value, mutation.get_expiry()) {
            set.insert_row(index, row);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_between_miss_and_fill_prevents_the_fill() {
        let cache = RowCache::new(SET_BYTES, Timestamp(1));
        let permit = cache.get_newest(b"a").unwrap_err();
        cache.record_write(&Mutation::Delete { key: "a".into() }, Timestamp(1), false);
        cache.fill_row(permit, b"a", None);
        let permit = cache.get_newest(b"a").unwrap_err();
        let version = Version { commit_ts: Timestamp(1), value: None, expiry: None };
        cache.fill_row(permit, b"a", Some(&version));
        assert_eq!(cache.get_newest(b"a").ok(), Some(Some(version)));
    }

    #[test]
    fn bulk_write_updates_a_cached_row_and_evicts_none() {
        let cache = RowCache::new(SET_BYTES, Timestamp(1));
        cache.fill_row(cache.get_newest(b"a").unwrap_err(), b"a", None);
        for (key, commit_ts) in [("a", 2), ("b", 3)] {
            cache.record_write(&Mutation::Delete { key: key.into() }, Timestamp(commit_ts), true);
        }
        assert!(cache.get_newest(b"b").is_ok());
        for index in 4..SET_BYTES as u64 {
            let key = index.to_string().into();
            cache.record_write(&Mutation::Delete { key }, Timestamp(index), true);
        }
        let version = Version { commit_ts: Timestamp(2), value: None, expiry: None };
        assert_eq!(cache.get_newest(b"a").ok(), Some(Some(version)));
    }

    #[test]
    fn rows_read_once_do_not_evict_a_row_read_twice() {
        let cache = RowCache::new(SET_BYTES, Timestamp(1));
        let read_key = |key: &[u8]| {
            cache.get_newest(key).map_err(|permit| cache.fill_row(permit, key, None)).is_ok()
        };
        assert!(!read_key(b"hot"));
        (0..8_u32).for_each(|index| assert!(!read_key(&index.to_be_bytes())));
        assert!(read_key(b"hot"));
        (8..1000_u32).for_each(|index| assert!(!read_key(&index.to_be_bytes())));
        assert!(read_key(b"hot"));
        assert!(cache.sets[0].lock().rows.len() <= SET_BYTES / ROW_OVERHEAD_BYTES);
    }
}
