//! The production [`Engine`]: one RocksDB instance without a write-ahead log of its own.
//!
//! The store's Raft log makes writes durable until the next flush. Memtables reach the disk in
//! order, so a crash keeps a prefix of the batches.

mod changes;
mod cursor;
mod error;
mod export;
mod format;
mod marker;
mod options;
mod scan;

use std::path::Path;

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{DB, ErrorKind, ReadOptions, ReadTier};
use torpor_proto::message::DataChunk;
use torpor_proto::txn::{Outcome, RetryKey};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp};
use torpor_store::engine::{CacheMiss, ChangePage, Engine, Version, WriteBatch};

use crate::cursor::Cursor;
pub use crate::error::OpenError;
use crate::error::OrAbort;
use crate::format::{REGION_SPACE, VERSION_SPACE};
use crate::marker::{read_marker, write_marker};

/// Dropping it flushes nothing, and so has the effect of a crash.
pub struct RocksEngine {
    db: DB,
    /// The RocksDB sequence number in the marker file.
    flushed_sequence: Mutex<u64>,
}

impl RocksEngine {
    /// Opens or creates the engine in `directory`. Memtables and caches share `memory_bytes`.
    pub fn open(directory: &Path, memory_bytes: usize) -> Result<Self, OpenError> {
        let path = directory.to_owned();
        let marker = read_marker(directory)?;
        let flushed_sequence = marker.unwrap_or(0);
        std::fs::create_dir_all(directory)
            .map_err(|source| OpenError::Io { path: path.clone(), source })?;
        let mut options = options::build_options(memory_bytes);
        options.create_if_missing(marker.is_none());
        let db = DB::open(&options, directory)
            .map_err(|source| OpenError::RocksDb { path: path.clone(), source })?;
        let sequence = db.latest_sequence_number();
        if sequence < flushed_sequence {
            let cause = format!(
                "its MANIFEST ends at sequence {sequence}, but {flushed_sequence} was flushed"
            );
            return Err(OpenError::Corrupt { path, cause });
        }
        if marker.is_none() {
            write_marker(directory, sequence)?;
        }
        Ok(Self { db, flushed_sequence: Mutex::new(flushed_sequence) })
    }

    fn read_version(
        &self,
        key: &[u8],
        read_ts: Timestamp,
        tier: ReadTier,
    ) -> Result<Option<Version>, CacheMiss> {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        options.set_iterate_upper_bound(format::encode_history_end(key));
        let mut iterator = self.db.raw_iterator_opt(options);
        iterator.seek(format::encode_version_key(key, read_ts));
        match iterator.status() {
            Err(error) if tier != ReadTier::All && error.kind() == ErrorKind::Incomplete => {
                Err(CacheMiss)
            }
            _ => Ok(Cursor { iterator, directory: self.db.path() }.get_version(key)),
        }
    }
}

impl Engine for RocksEngine {
    fn write(&self, batch: WriteBatch) {
        let mut puts = rocksdb::WriteBatch::default();
        for write in &batch.writes {
            for mutation in &write.mutations {
                let version = format::encode_version(&write.header, mutation.value());
                puts.put(format::encode_version_key(mutation.key(), write.commit_ts), version);
                puts.put(format::encode_change_key(mutation.key(), write.commit_ts), []);
            }
        }
        for record in &batch.retry_records {
            puts.put(format::encode_retry_key(&record.key), format::encode_retry_value(record));
        }
        for (region, record) in &batch.region_records {
            puts.put(format::encode_region_key(*region), record);
        }
        self.db.write_without_wal(puts).or_abort(self.db.path());
    }

    fn flush(&self) {
        let mut flushed_sequence = self.flushed_sequence.lock();
        let sequence = self.db.latest_sequence_number();
        if sequence > *flushed_sequence {
            self.db.flush().or_abort(self.db.path());
            write_marker(self.db.path(), sequence).or_abort(self.db.path());
            *flushed_sequence = sequence;
        }
    }

    fn get(&self, key: &[u8], read_ts: Timestamp) -> Option<Version> {
        self.read_version(key, read_ts, ReadTier::All).expect("only a cached read can miss")
    }

    fn get_cached(&self, key: &[u8], read_ts: Timestamp) -> Result<Option<Version>, CacheMiss> {
        self.read_version(key, read_ts, ReadTier::BlockCache)
    }

    fn scan(
        &self,
        range: &KeyRange,
        read_ts: Timestamp,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) {
        let mut cursor = Cursor::new(&self.db, format::encode_bounds(&[VERSION_SPACE], range));
        if is_reverse {
            cursor.scan_reverse(read_ts, visit);
        } else {
            cursor.scan_forward(read_ts, visit);
        }
    }

    fn read_changes(
        &self,
        range: &KeyRange,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        changes::read_changes(&self.db, range, from, to, byte_limit)
    }

    fn get_outcome(&self, key: &RetryKey) -> Option<Outcome> {
        let key = format::encode_retry_key(key);
        let value = self.db.get_pinned(&key).or_abort(self.db.path())?;
        Some(format::decode_retry_record(&key, &value).or_abort(self.db.path()).outcome)
    }

    fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        cursor: &Bytes,
        byte_limit: usize,
    ) -> Option<DataChunk> {
        export::export_chunk(&self.db, range, since, cursor, byte_limit)
    }

    fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8])) {
        let mut cursor = Cursor::new(&self.db, (vec![REGION_SPACE], vec![REGION_SPACE + 1]));
        cursor.iterator.seek_to_first();
        while let Some((key, record)) = cursor.get_entry() {
            visit(format::decode_region_key(key).or_abort(self.db.path()), record);
            cursor.iterator.next();
        }
    }
}
