//! Time-ordered indexes with many entries under each RocksDB key. They hold the change index and
//! the retry records, which are written for every transaction and rarely read.
//!
//! A *group* is the entries of one time bucket that one flush wrote, sorted by key and cut into
//! *packs*. A pack's key is the bucket, the flush number and the key of its last entry. So one seek
//! finds a key range in a group, and new groups sort after old ones and need almost no compaction.
//! A group of the change index starts with a record that has no entry key, and holds the size of its
//! versions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use bytes::{Buf, BufMut};
use torpor_proto::placement::GcSafePoint;

use crate::cursor::Cursor;
use crate::database::{Database, Family, Updater};
use crate::error::OrAbort;
use crate::format::{Bounds, FormatError};

const PACK_BYTES: usize = 4 << 10;
/// A pack's key repeats that of its last entry, so the pack is at least this many times as long.
const MIN_PACK_KEY_RATIO: usize = 4;

/// A bucket spans 4,096 ms.
pub fn get_bucket(time_ms: u64) -> u64 {
    time_ms >> 12
}

pub fn get_bucket_end_ms(bucket: u64) -> u64 {
    (bucket + 1) << 12
}

/// Returns the first bucket of an index that `point` still needs.
pub fn get_first_live_bucket(family: Family, point: GcSafePoint) -> u64 {
    let is_changes = family == Family::Changes;
    get_bucket(if is_changes { point.history_ts.physical_ms() } else { point.first_try_ms })
}

pub fn encode_pack_key(bucket: u64, flush_number: u64, entry_key: &[u8]) -> Vec<u8> {
    [&bucket.to_be_bytes(), &flush_number.to_be_bytes(), entry_key].concat()
}

/// Each entry is: the length of the prefix that its key shares with the previous key, the length of
/// the rest, the value's length, the rest of the key, the value.
#[derive(Default)]
pub struct Pack {
    entries: Vec<u8>,
    last_key: Vec<u8>,
}

impl Pack {
    #[cfg(test)]
    pub fn get_entries(&self) -> &[u8] {
        &self.entries
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.len()
    }

    pub fn visit_entries(&self, directory: &Path, visit: impl FnMut(&[u8], &[u8])) {
        visit_entries(&self.entries, directory, visit);
    }

    pub fn append_entry(&mut self, key: &[u8], value: &[u8]) {
        let shared_bytes = count_shared_bytes(&self.last_key, key);
        let rest = &key[shared_bytes..];
        self.entries.put_u16(shared_bytes as u16);
        self.entries.put_u16(rest.len().try_into().expect("MAX_KEY_BYTES bounds the key"));
        self.entries.put_u32(value.len() as u32);
        self.entries.put_slice(rest);
        self.entries.put_slice(value);
        self.last_key.truncate(shared_bytes);
        self.last_key.put_slice(rest);
    }
}

fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    start + left[start..].iter().zip(&right[start..]).take_while(|(a, b)| a == b).count()
}

/// Consumes one entry of `entries`, replaces `key` with its key, and returns its value.
fn take_entry<'a>(entries: &mut &'a [u8], key: &mut Vec<u8>) -> Option<&'a [u8]> {
    key.truncate(entries.try_get_u16().ok()?.into());
    let (rest_bytes, value_bytes) = (entries.try_get_u16().ok()?, entries.try_get_u32().ok()?);
    key.put_slice(entries.split_off(..rest_bytes.into())?);
    entries.split_off(..value_bytes as usize)
}

/// Builds the groups of one flush.
pub struct PackWriter {
    family: Family,
    flush_number: u64,
    open_packs: BTreeMap<u64, Pack>,
    group_sizes: BTreeMap<u64, u64>,
}

impl PackWriter {
    pub fn new(family: Family, flush_number: u64) -> Self {
        Self { family, flush_number, open_packs: BTreeMap::new(), group_sizes: BTreeMap::new() }
    }

    pub fn add_group_size(&mut self, time_ms: u64, byte_count: usize) {
        *self.group_sizes.entry(get_bucket(time_ms)).or_default() += byte_count as u64;
    }

    /// Takes keys in ascending order.
    pub fn add_entry(&mut self, updater: &mut Updater, time_ms: u64, key: &[u8], value: &[u8]) {
        let bucket = get_bucket(time_ms);
        let pack = self.open_packs.entry(bucket).or_default();
        pack.append_entry(key, value);
        if pack.entries.len() >= PACK_BYTES.max(MIN_PACK_KEY_RATIO * key.len()) {
            let pack_key = encode_pack_key(bucket, self.flush_number, key);
            updater.put_value(self.family, &pack_key, &pack.entries);
            self.open_packs.remove(&bucket);
        }
    }

    pub fn finish_packs(self, updater: &mut Updater) {
        for (bucket, byte_count) in self.group_sizes {
            let size_key = encode_pack_key(bucket, self.flush_number, &[]);
            updater.put_value(self.family, &size_key, &byte_count.to_be_bytes());
        }
        for (bucket, pack) in self.open_packs {
            let pack_key = encode_pack_key(bucket, self.flush_number, &pack.last_key);
            updater.put_value(self.family, &pack_key, &pack.entries);
        }
    }
}

/// Steps through the groups of some buckets, in order.
pub struct PackReader<'a> {
    cursor: Cursor<'a>,
}

impl<'a> PackReader<'a> {
    pub fn new(database: &'a Database, family: Family, buckets: RangeInclusive<u64>) -> Self {
        let [start, end] = [*buckets.start(), buckets.end() + 1].map(u64::to_be_bytes);
        let mut cursor = database.open_cursor(family, &start, &end);
        cursor.iterator.seek_to_first();
        Self { cursor }
    }

    /// Returns the bucket and the flush number of the current group.
    pub fn get_group(&self) -> Option<(u64, u64)> {
        let (mut key, _) = self.cursor.get_entry()?;
        Some((key.get_u64(), key.get_u64()))
    }

    /// Returns the current group's bucket and size, and moves to the next group. A crash during a
    /// flush can leave a group without a size, which counts as 0.
    pub fn read_group_size(&mut self) -> Option<(u64, u64)> {
        let (bucket, flush_number) = self.get_group()?;
        let (key, mut value) = self.cursor.get_entry()?;
        let has_size = key == encode_pack_key(bucket, flush_number, &[]);
        let byte_count = value.try_get_u64().ok().filter(|_| has_size).unwrap_or(0);
        self.cursor.iterator.seek(encode_pack_key(bucket, flush_number + 1, &[]));
        Some((bucket, byte_count))
    }

    /// Visits the current group's entries in `bounds`, and moves to the next group.
    pub fn read_group(&mut self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8])) {
        self.read_group_while(bounds, |key, value| {
            visit(key, value);
            true
        });
    }

    /// Is [`Self::read_group`], but reads no further pack once `visit` has returned `false`.
    pub fn read_group_while(
        &mut self,
        bounds: &Bounds,
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) {
        let directory = self.cursor.directory;
        self.visit_packs(bounds, |_, entries| {
            let mut should_continue = true;
            visit_entries(entries, directory, |key, value| {
                should_continue &= !bounds.contains(key) || visit(key, value);
            });
            should_continue
        });
    }

    /// Visits the keys in `bounds` of the first pack of `group` that can hold one. Returns an upper bound of
    /// that pack's keys, unless no later pack can overlap `bounds`.
    pub fn read_first_pack(
        &mut self,
        group @ (bucket, flush_number): (u64, u64),
        bounds: &Bounds,
        mut visit: impl FnMut(&[u8]),
    ) -> Option<Vec<u8>> {
        self.cursor.iterator.seek(encode_pack_key(bucket, flush_number, &bounds.start));
        let (pack_key, entries) =
            self.cursor.get_entry().filter(|_| self.get_group() == Some(group))?;
        visit_entries(entries, self.cursor.directory, |key, _| {
            if bounds.contains(key) {
                visit(key);
            }
        });
        let last_key = &pack_key[2 * size_of::<u64>()..];
        (*last_key < *bounds.end).then(|| last_key.to_vec())
    }

    /// Moves to the group after this one.
    pub fn skip_group(&mut self, (bucket, flush_number): (u64, u64)) {
        self.cursor.iterator.seek(encode_pack_key(bucket, flush_number + 1, &[]));
    }

    /// Visits the current group's packs that can overlap `bounds` while `visit` returns `true`, and
    /// moves to the next group.
    fn visit_packs(&mut self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8]) -> bool) {
        let Some(group @ (bucket, flush_number)) = self.get_group() else { return };
        let end = encode_pack_key(bucket, flush_number, &bounds.end);
        self.cursor.iterator.seek(encode_pack_key(bucket, flush_number, &bounds.start));
        while self.get_group() == Some(group) {
            let (pack_key, entries) = self.cursor.get_entry().expect("the cursor is in the group");
            if !visit(pack_key, entries) || *pack_key >= *end {
                return self.skip_group(group);
            }
            self.cursor.iterator.next();
        }
    }
}

fn visit_entries(mut entries: &[u8], directory: &Path, mut visit: impl FnMut(&[u8], &[u8])) {
    let mut key = Vec::new();
    while !entries.is_empty() {
        let value = take_entry(&mut entries, &mut key).ok_or(FormatError("index pack"));
        visit(&key, value.or_abort(directory));
    }
}

/// Returns whether this is a well-formed pack, not a group's size, whose keys all pass `is_match`.
pub fn is_every_key(pack_key: &[u8], mut entries: &[u8], is_match: impl Fn(&[u8]) -> bool) -> bool {
    let mut key = Vec::new();
    let mut is_every_match = pack_key.len() > 2 * size_of::<u64>();
    while is_every_match && !entries.is_empty() {
        is_every_match = take_entry(&mut entries, &mut key).is_some() && is_match(&key);
    }
    is_every_match
}

/// Removes the selected entries in `bounds` from `first_bucket` on. A shortened pack keeps its key, which is
/// still at or above its own entries and below those of the next pack.
pub fn remove_entries(
    database: &Database,
    updater: &mut Updater,
    family: Family,
    first_bucket: u64,
    bounds: &Bounds,
    is_selected: impl Fn(&[u8]) -> bool,
) {
    let mut reader = PackReader::new(database, family, first_bucket..=get_bucket(u64::MAX));
    while reader.get_group().is_some() {
        reader.visit_packs(bounds, |pack_key, entries| {
            let (mut kept, mut is_changed) = (Pack::default(), false);
            visit_entries(entries, database.get_directory(), |key, value| {
                if bounds.contains(key) && is_selected(key) {
                    is_changed = true;
                } else {
                    kept.append_entry(key, value);
                }
            });
            if kept.entries.is_empty() {
                updater.delete_key(family, pack_key);
            } else if is_changed {
                updater.put_value(family, pack_key, &kept.entries);
            }
            true
        });
    }
}
