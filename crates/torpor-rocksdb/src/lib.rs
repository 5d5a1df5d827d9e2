//! The production [`Engine`]: a row cache and a write buffer in front of RocksDB.
//!
//! A write goes only to the buffer, since the store's Raft log makes it durable. A flush hands the
//! buffer to RocksDB in key order, and derives the change index on the way.

mod buffer;
mod changes;
mod cursor;
mod database;
mod error;
mod export;
mod first_entries;
mod format;
mod marker;
mod options;
mod pack;
mod row_cache;
mod storage;
mod view;

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use rocksdb::ReadTier;
use torpor_proto::message::DataChunk;
use torpor_proto::txn::{Outcome, RetryKey};
use torpor_proto::{Key, KeyRange, RegionId, Timestamp};
use torpor_store::engine::{CacheMiss, ChangePage, Engine, Version, WriteBatch};

pub use crate::error::OpenError;
use crate::format::{Bounds, VERSION_SPACE, encode_retry_key, encode_version_key};
use crate::options::MemoryBudget;
use crate::row_cache::RowCache;
use crate::storage::Storage;

/// Dropping it discards the write buffer, and so has the effect of a crash.
pub struct RocksEngine {
    storage: Arc<Storage>,
    row_cache: RowCache,
    buffer_bytes: usize,
    /// The thread that flushes full buffers, and its wake-up channel. `None` only during the drop.
    flusher: Option<(JoinHandle<()>, SyncSender<()>)>,
}

impl RocksEngine {
    /// Opens or creates the engine in `directory`. Buffers and caches share `memory_bytes`.
    pub fn open(directory: &Path, memory_bytes: usize) -> Result<Self, OpenError> {
        let budget @ MemoryBudget { buffer_bytes, .. } = MemoryBudget::new(memory_bytes);
        let storage = Arc::new(Storage::open(directory, budget)?);
        let (sender, receiver) = mpsc::sync_channel(1);
        let flushed_storage = storage.clone();
        let thread = thread::Builder::new()
            .name("engine-flush".into())
            .spawn(move || {
                receiver.iter().for_each(|()| flushed_storage.flush_buffer(buffer_bytes))
            })
            .map_err(|source| OpenError::Io { path: directory.to_owned(), source })?;
        let row_cache = RowCache::new(budget.row_cache_bytes.max(1));
        Ok(Self { storage, row_cache, buffer_bytes, flusher: Some((thread, sender)) })
    }

    /// Starts the flush of a full buffer, and blocks while the buffer is far over its limit.
    fn limit_buffer(&self) {
        let (thread, sender) = self.flusher.as_ref().expect("the engine is not being dropped");
        while let active_bytes = self.storage.get_active_bytes()
            && active_bytes >= self.buffer_bytes
        {
            assert!(!thread.is_finished(), "the flush thread has panicked");
            // A full channel already holds a wake-up.
            let _ = sender.try_send(());
            if active_bytes < self.buffer_bytes * 3 / 2 {
                return;
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn read_version(
        &self,
        key: &[u8],
        read_ts: Timestamp,
        tier: ReadTier,
    ) -> Result<Option<Version>, CacheMiss> {
        let read_at = |timestamp| {
            self.storage.open_view().find_version(&encode_version_key(key, timestamp), tier)
        };
        let newest = self.row_cache.get_newest(key).or_else(|permit| {
            let newest = read_at(Timestamp::MAX)?;
            self.row_cache.fill_row(permit, key, newest.as_ref());
            Ok(newest)
        })?;
        match newest {
            Some(version) if version.commit_ts > read_ts => read_at(read_ts),
            newest => Ok(newest),
        }
    }
}

impl Drop for RocksEngine {
    fn drop(&mut self) {
        if let Some((thread, sender)) = self.flusher.take() {
            drop(sender);
            // The thread has reported its own panic, if any.
            let _ = thread.join();
        }
    }
}

impl Engine for RocksEngine {
    fn write(&self, mut batch: WriteBatch) {
        self.storage.insert_batch(&mut batch);
        for write in &batch.writes {
            for mutation in &write.mutations {
                self.row_cache.record_write(mutation.key(), write.commit_ts, mutation.value());
            }
        }
        self.limit_buffer();
    }

    fn flush(&self) {
        self.storage.flush_buffer(1);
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
        let bounds = Bounds::from_range(VERSION_SPACE, range);
        self.storage.open_view().scan_rows(&bounds, read_ts, is_reverse, visit);
    }

    fn read_changes(
        &self,
        range: &KeyRange,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        self.storage.open_view().read_changes(range, from, to, byte_limit)
    }

    fn get_outcome(&self, key: &RetryKey) -> Option<Outcome> {
        Some(self.storage.open_view().find_retry_record(&encode_retry_key(key))?.outcome)
    }

    fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        cursor: &Bytes,
        byte_limit: usize,
    ) -> Option<DataChunk> {
        self.storage.open_view().export_chunk(range, since, cursor, byte_limit)
    }

    fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8])) {
        self.storage.open_view().visit_region_records(visit);
    }
}
