//! Lookups and cursors.

use rocksdb::{DBPinnableSlice, ReadOptions, ReadTier};
use torpor_engine::{CacheMiss, Version};

use super::{Database, Family};
use crate::cursor::Cursor;
use crate::error::OrAbort;
use crate::format::{append_timestamp, decode_version, get_commit_ts, get_row_prefix};

/// A cursor without disk I/O misses rather than step over more of RocksDB's tombstones.
const MAX_INLINE_TOMBSTONES: u64 = 1024;

/// How a cursor uses the block cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CacheUse {
    Fill,
    /// Adds no block.
    Bypass,
    /// Reads no file. See [`Cursor::has_missed`].
    Only,
}

impl CacheUse {
    fn get_tier(self) -> ReadTier {
        if self == Self::Only { ReadTier::BlockCache } else { ReadTier::All }
    }
}

fn create_bypass_options() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}

impl Database {
    /// Adds nothing to the block cache.
    pub fn read_value<T>(
        &self,
        family: Family,
        key: &[u8],
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let value =
            self.db.get_pinned_cf_opt(self.get_handle(family), key, &create_bypass_options());
        Some(decode(&value.or_abort(self.get_directory())?))
    }

    /// Yields the decoded version of each of `keys`, in order. Keys in one block share its lookup, which
    /// adds nothing to the block cache.
    pub fn read_versions<'a, T>(
        &'a self,
        keys: Vec<&'a [u8]>,
        decode: impl Fn(&[u8], &[u8]) -> T + 'a,
    ) -> impl Iterator<Item = Option<T>> + 'a {
        let handle = self.get_handle(Family::Versions);
        let values = self.db.batched_multi_get_cf_opt(
            handle,
            keys.iter().copied(),
            false,
            &create_bypass_options(),
        );
        let decode_value = move |(key, value): (_, Result<Option<DBPinnableSlice>, _>)| {
            Some(decode(key, &value.or_abort(self.get_directory())?))
        };
        keys.into_iter().zip(values).map(decode_value)
    }

    /// Returns an unpositioned cursor over `[start, end)`.
    pub fn open_cursor(&self, family: Family, start: &[u8], end: &[u8]) -> Cursor<'_> {
        // Region records are read once, at the start.
        let cache_use = if family == Family::Metadata { CacheUse::Bypass } else { CacheUse::Fill };
        self.create_cursor(family, start, end, cache_use)
    }

    /// Is [`Self::open_cursor`] for data that is read once. It adds nothing to the block cache.
    pub fn open_bulk_cursor(&self, family: Family, start: &[u8], end: &[u8]) -> Cursor<'_> {
        self.create_cursor(family, start, end, CacheUse::Bypass)
    }

    pub fn create_cursor(
        &self,
        family: Family,
        start: &[u8],
        end: &[u8],
        cache_use: CacheUse,
    ) -> Cursor<'_> {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.fill_cache(cache_use != CacheUse::Bypass);
        if cache_use == CacheUse::Only {
            options.set_read_tier(ReadTier::BlockCache);
            options.set_max_skippable_internal_keys(MAX_INLINE_TOMBSTONES);
        }
        options.set_iterate_range(start..end);
        let iterator = self.db.raw_iterator_cf_opt(self.get_handle(family), options);
        Cursor::new(iterator, self.get_directory(), cache_use.get_tier())
    }

    /// Returns the first version at or above `version_key`, if it is of the same row.
    /// It opens `cursor` if that is `None`. Calls with the same `cache_use` can share it.
    pub fn find_version<'a>(
        &'a self,
        version_key: &[u8],
        cache_use: CacheUse,
        cursor: &mut Option<Cursor<'a>>,
    ) -> Result<Option<Version>, CacheMiss> {
        if cache_use == CacheUse::Only && !self.get_hit_rate.should_search() {
            return Err(CacheMiss);
        }
        let cursor = cursor.get_or_insert_with(|| self.open_row_cursor(cache_use));
        cursor.iterator.seek(version_key);
        let version = cursor.get_version(get_row_prefix(version_key), decode_version);
        if cache_use == CacheUse::Only {
            self.get_hit_rate.record_search(cursor.has_missed());
        }
        if cursor.has_missed() { Err(CacheMiss) } else { Ok(version) }
    }

    /// Returns the entry of the row's next older version. It opens `cursor` if that is `None`.
    pub fn find_previous_version<'a, 'b>(
        &'a self,
        version_key: &[u8],
        cursor: &'b mut Option<Cursor<'a>>,
    ) -> Option<(&'b [u8], &'b [u8])> {
        let cursor = cursor.get_or_insert_with(|| self.open_row_cursor(CacheUse::Bypass));
        let row_prefix = get_row_prefix(version_key);
        cursor.iterator.seek(append_timestamp(row_prefix, get_commit_ts(version_key).previous()));
        cursor.get_entry().filter(|(key, _)| key.starts_with(row_prefix))
    }

    /// Returns a cursor that is valid only within the row of its latest seek, which uses the filters.
    fn open_row_cursor(&self, cache_use: CacheUse) -> Cursor<'_> {
        let (mut options, tier) = (ReadOptions::default(), cache_use.get_tier());
        options.set_read_tier(tier);
        options.fill_cache(cache_use != CacheUse::Bypass);
        options.set_prefix_same_as_start(true);
        Cursor::new(self.db.raw_iterator_opt(options), self.get_directory(), tier)
    }

    pub fn has_version(&self, version_key: &[u8]) -> bool {
        self.read_value(Family::Versions, version_key, |_| ()).is_some()
    }
}
