//! A bounded RocksDB iterator that never mistakes an error for the end of the data.

use std::path::Path;

use rocksdb::{DB, DBRawIterator, ReadOptions};

use crate::error::OrAbort;

/// Sees the data as of its creation.
pub struct Cursor<'a> {
    pub iterator: DBRawIterator<'a>,
    pub directory: &'a Path,
}

impl<'a> Cursor<'a> {
    /// Returns an unpositioned cursor over `[start, end)`.
    pub fn new(db: &'a DB, (start, end): (Vec<u8>, Vec<u8>)) -> Self {
        let mut options = ReadOptions::default();
        options.set_iterate_range(start..end);
        Self { iterator: db.raw_iterator_opt(options), directory: db.path() }
    }

    /// Returns the current key and value, or `None` outside the bounds.
    pub fn get_entry(&self) -> Option<(&[u8], &[u8])> {
        let entry = self.iterator.item();
        if entry.is_none() {
            self.iterator.status().or_abort(self.directory);
        }
        entry
    }
}
