//! A RocksDB iterator that never mistakes an error for the end of the data, and its walks over rows.

use std::cell::Cell;
use std::path::Path;

use rocksdb::{DBRawIterator, ErrorKind, ReadTier};
use torpor_proto::Timestamp;

use crate::error::OrAbort;
use crate::format::{
    EngineKey, FormatError, append_timestamp, get_commit_ts, get_row_end, get_row_prefix,
};
use crate::options::BLOCK_BYTES;

/// After this many steps within one row, a seek is cheaper than further steps.
const MAX_STEPS: usize = 16;

/// Takes a version's key and value.
pub type Decoder<T> = fn(&[u8], &[u8]) -> Result<T, FormatError>;

/// Sees the data as of its creation.
pub struct Cursor<'a> {
    pub iterator: DBRawIterator<'a>,
    pub directory: &'a Path,
    /// For a cursor without disk I/O: whether it has taken a cache miss for the end of the data.
    has_missed: Option<Cell<bool>>,
}

impl<'a> Cursor<'a> {
    pub fn new(iterator: DBRawIterator<'a>, directory: &'a Path, tier: ReadTier) -> Self {
        Self { iterator, directory, has_missed: (tier != ReadTier::All).then(Cell::default) }
    }

    /// Returns the current key and value, or `None` outside the bounds.
    pub fn get_entry(&self) -> Option<(&[u8], &[u8])> {
        let entry = self.iterator.item();
        if entry.is_none() {
            match (self.iterator.status(), &self.has_missed) {
                (Err(error), Some(flag)) if error.kind() == ErrorKind::Incomplete => flag.set(true),
                (status, _) => status.or_abort(self.directory),
            }
        }
        entry
    }

    /// Returns whether any result so far may be wrong.
    pub fn has_missed(&self) -> bool {
        self.has_missed.as_ref().is_some_and(Cell::get)
    }

    pub fn seek_to_start(&mut self, is_reverse: bool) {
        if is_reverse { self.iterator.seek_to_last() } else { self.iterator.seek_to_first() }
    }

    /// Decodes the current version, if it is of the row with `row_prefix`.
    pub fn get_version<T>(&self, row_prefix: &[u8], decode: Decoder<T>) -> Option<T> {
        let (key, version) = self.get_entry().filter(|(key, _)| key.starts_with(row_prefix))?;
        Some(decode(key, version).or_abort(self.directory))
    }

    /// Moves forward to the first entry at or above `target`, and returns about how many bytes it has read.
    pub fn advance_to(&mut self, target: &[u8]) -> usize {
        let mut read_bytes = 0;
        for _ in 0..MAX_STEPS {
            match self.get_entry() {
                Some((key, value)) if key < target => read_bytes += key.len() + value.len(),
                _ => return read_bytes,
            }
            self.iterator.next();
        }
        self.iterator.seek(target);
        read_bytes + BLOCK_BYTES
    }

    /// Moves past the current row. Returns its prefix and its newest version at or below `read_ts`.
    pub fn take_row<T>(
        &mut self,
        read_ts: Timestamp,
        is_reverse: bool,
        decode: Decoder<T>,
    ) -> Option<(EngineKey, Option<T>)> {
        let row_prefix = EngineKey::from_slice(get_row_prefix(self.get_entry()?.0));
        let version = if is_reverse {
            self.retreat_past(&row_prefix, read_ts, decode)
        } else {
            self.advance_past(&row_prefix, read_ts, decode)
        };
        Some((row_prefix, version))
    }

    fn advance_past<T>(
        &mut self,
        row_prefix: &[u8],
        read_ts: Timestamp,
        decode: Decoder<T>,
    ) -> Option<T> {
        let mut newest = None;
        for _ in 0..MAX_STEPS {
            match self.get_entry().filter(|(key, _)| key.starts_with(row_prefix)) {
                None => return newest,
                Some((key, version)) if newest.is_none() && get_commit_ts(key) <= read_ts => {
                    newest = Some(decode(key, version).or_abort(self.directory));
                }
                Some(_) => {}
            }
            self.iterator.next();
        }
        if newest.is_none() {
            self.iterator.seek(append_timestamp(row_prefix, read_ts));
            newest = self.get_version(row_prefix, decode);
        }
        self.iterator.seek(get_row_end(row_prefix));
        newest
    }

    fn retreat_past<T>(
        &mut self,
        row_prefix: &[u8],
        read_ts: Timestamp,
        decode: Decoder<T>,
    ) -> Option<T> {
        let mut newest = None;
        for _ in 0..MAX_STEPS {
            match self.get_entry().filter(|(key, _)| key.starts_with(row_prefix)) {
                None => return newest,
                Some((key, _)) if get_commit_ts(key) > read_ts => {}
                Some(_) => newest = self.get_version(row_prefix, decode),
            }
            self.iterator.prev();
        }
        self.iterator.seek(append_timestamp(row_prefix, read_ts));
        newest = self.get_version(row_prefix, decode);
        self.iterator.seek_for_prev(row_prefix);
        newest
    }
}
