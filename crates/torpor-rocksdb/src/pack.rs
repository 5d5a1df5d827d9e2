//! Time-ordered indexes with many entries under each RocksDB key. They hold the change index and
//! the retry records, which are written for every transaction and rarely read.
//!
//! A *group* is the entries of one time bucket that one flush wrote, sorted by key and cut into
//! *packs*. A pack's key is the bucket, the flush number and the key of its last entry. So one seek
//! finds a key range in a group, and new groups sort after old ones and need almost no compaction.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};

use crate::cursor::Cursor;
use crate::database::{Database, Family};
use crate::error::OrAbort;
use crate::format::{Bounds, FormatError};

const PACK_BYTES: usize = 4 << 10;

/// A bucket spans 4,096 ms.
pub fn get_bucket(time_ms: u64) -> u64 {
    time_ms >> 12
}

fn encode_pack_key(bucket: u64, flush_number: u64, entry_key: &[u8]) -> Vec<u8> {
    [&bucket.to_be_bytes(), &flush_number.to_be_bytes(), entry_key].concat()
}

/// Each entry is: the length of the prefix that its key shares with the previous key, the length of
/// the rest, the value's length, the rest of the key, the value.
#[derive(Default)]
struct Pack {
    entries: Vec<u8>,
    last_key: Vec<u8>,
}

impl Pack {
    fn append_entry(&mut self, key: &[u8], value: &[u8]) {
        let shared_bytes = self.last_key.iter().zip(key).take_while(|(a, b)| a == b).count();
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

/// Consumes one entry of `entries`, replaces `key` with its key, and returns its value.
fn take_entry<'a>(entries: &mut &'a [u8], key: &mut Vec<u8>) -> Option<&'a [u8]> {
    key.truncate(entries.try_get_u16().ok()?.into());
    let (rest_bytes, value_bytes) = (entries.try_get_u16().ok()?, entries.try_get_u32().ok()?);
    key.put_slice(entries.split_off(..rest_bytes.into())?);
    entries.split_off(..value_bytes as usize)
}

/// Builds the groups of one flush.
pub struct PackWriter {
    flush_number: u64,
    open_packs: BTreeMap<u64, Pack>,
}

impl PackWriter {
    pub fn new(flush_number: u64) -> Self {
        Self { flush_number, open_packs: BTreeMap::new() }
    }

    /// Takes keys in ascending order. Returns the key and value of a pack that has become full.
    pub fn add_entry(
        &mut self,
        time_ms: u64,
        key: &[u8],
        value: &[u8],
    ) -> Option<(Vec<u8>, Vec<u8>)> {
        let bucket = get_bucket(time_ms);
        let pack = self.open_packs.entry(bucket).or_default();
        pack.append_entry(key, value);
        (pack.entries.len() >= PACK_BYTES).then(|| {
            let pack = self.open_packs.remove(&bucket).expect("the pack is open");
            (encode_pack_key(bucket, self.flush_number, key), pack.entries)
        })
    }

    /// Returns the keys and values of the remaining packs.
    pub fn finish(self) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.open_packs.into_iter().map(move |(bucket, pack)| {
            (encode_pack_key(bucket, self.flush_number, &pack.last_key), pack.entries)
        })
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

    /// Visits the current group's entries in `bounds`, and moves to the next group.
    pub fn read_group(&mut self, bounds: &Bounds, mut visit: impl FnMut(&[u8], &[u8])) {
        let Some(group @ (bucket, flush_number)) = self.get_group() else { return };
        self.cursor.iterator.seek(encode_pack_key(bucket, flush_number, &bounds.start));
        let mut key = Vec::new();
        while self.get_group() == Some(group) {
            let (_, mut entries) = self.cursor.get_entry().expect("the cursor is in the group");
            while !entries.is_empty() {
                let value = take_entry(&mut entries, &mut key).ok_or(FormatError("index pack"));
                let value = value.or_abort(self.cursor.directory);
                if *key >= *bounds.end {
                    return self.cursor.iterator.seek(encode_pack_key(
                        bucket,
                        flush_number + 1,
                        &[],
                    ));
                } else if *key >= *bounds.start {
                    visit(&key, value);
                }
            }
            self.cursor.iterator.next();
        }
    }
}
