//! The flushed data, in RocksDB.

use std::fs;
use std::path::Path;

use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, ErrorKind, FlushOptions, ReadOptions, ReadTier,
    WriteBatch,
};
use serde::{Deserialize, Serialize};
use torpor_proto::{Timestamp, codec};
use torpor_store::engine::{CacheMiss, Version};

use crate::OpenError;
use crate::buffer::WriteBuffer;
use crate::cursor::Cursor;
use crate::error::OrAbort;
use crate::format::{
    VERSION_SPACE, encode_region_key, get_commit_ts, get_first_try_ms, get_row_prefix,
};
use crate::marker::{read_marker, write_marker};
use crate::options::{MemoryBudget, build_database_options, build_family_options, knob};
use crate::pack::PackWriter;

const SUMMARY_KEY: &[u8] = b"summary";
const BATCH_BYTES: usize = 64 << 10;

/// A column family.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Family {
    Versions,
    /// Packs of version keys, by commit time.
    Changes,
    /// Packs of retry records, by the time of the first try.
    RetryRecords,
    /// The region records and the [`Summary`].
    Metadata,
}

impl Family {
    const ALL: [Self; 4] = [Self::Versions, Self::Changes, Self::RetryRecords, Self::Metadata];

    fn get_name(self) -> &'static str {
        match self {
            Self::Versions => "default",
            Self::Changes => "changes",
            Self::RetryRecords => "retry_records",
            Self::Metadata => "metadata",
        }
    }
}

/// Describes all flushed data. Its upper bounds let most reads of recent data skip RocksDB.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Summary {
    flush_number: u64,
    pub max_commit_ts: Timestamp,
    pub max_first_try_ms: u64,
}

pub struct Database {
    db: DB,
    version_options: rocksdb::Options,
}

impl Database {
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<(Self, Summary), OpenError> {
        let path = || directory.to_owned();
        let marker = read_marker(directory)?;
        fs::create_dir_all(directory).map_err(|source| OpenError::Io { path: path(), source })?;
        let mut options = build_database_options(budget);
        options.create_if_missing(marker.is_none());
        options.create_missing_column_families(true);
        let cache = budget.create_block_cache();
        let families = Family::ALL.map(|family| {
            ColumnFamilyDescriptor::new(
                family.get_name(),
                build_family_options(family, budget, &cache),
            )
        });
        let db = DB::open_cf_descriptors(&options, directory, families)
            .map_err(|source| OpenError::RocksDb { path: path(), source })?;
        let version_options = build_family_options(Family::Versions, budget, &cache);
        let database = Self { db, version_options };
        let summary: Summary = database
            .read_value(Family::Metadata, SUMMARY_KEY, |value| codec::decode(value))
            .map_or_else(Summary::default, |summary| summary.or_abort(directory));
        match marker {
            None => write_marker(directory, summary.flush_number)?,
            Some(expected) if summary.flush_number < expected => {
                let actual = summary.flush_number;
                let cause = format!("its MANIFEST ends at flush {actual} of {expected}");
                return Err(OpenError::Corrupt { path: path(), cause });
            }
            Some(_) => {}
        }
        Ok((database, summary))
    }

    pub fn get_directory(&self) -> &Path {
        self.db.path()
    }

    fn get_handle(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.get_name()).expect("every family is open")
    }

    pub fn read_value<T>(
        &self,
        family: Family,
        key: &[u8],
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let value = self.db.get_pinned_cf(self.get_handle(family), key);
        Some(decode(&value.or_abort(self.get_directory())?))
    }

    /// Returns an unpositioned cursor over `[start, end)`.
    pub fn open_cursor(&self, family: Family, start: &[u8], end: &[u8]) -> Cursor<'_> {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.set_iterate_range(start..end);
        let iterator = self.db.raw_iterator_cf_opt(self.get_handle(family), options);
        Cursor { iterator, directory: self.get_directory() }
    }

    /// Returns the first version at or above `version_key`, if it is of the same row.
    pub fn find_version(
        &self,
        version_key: &[u8],
        tier: ReadTier,
    ) -> Result<Option<Version>, CacheMiss> {
        static SKIP: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| knob("SKIP", 0) == 1);
        static FILL: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| knob("FILL", 1) == 1);
        if *SKIP && tier != ReadTier::All {
            return Err(CacheMiss);
        }
        let mut options = ReadOptions::default();
        options.fill_cache(*FILL);
        options.set_read_tier(tier);
        options.set_prefix_same_as_start(true);
        let mut iterator = self.db.raw_iterator_opt(options);
        iterator.seek(version_key);
        let is_incomplete = |error: rocksdb::Error| error.kind() == ErrorKind::Incomplete;
        if tier != ReadTier::All && iterator.status().is_err_and(is_incomplete) {
            return Err(CacheMiss);
        }
        let cursor = Cursor { iterator, directory: self.get_directory() };
        Ok(cursor.get_version(get_row_prefix(version_key)))
    }

    /// Makes `buffer` durable, and returns the new summary. One call at a time.
    pub fn store_buffer(&self, buffer: &WriteBuffer, mut summary: Summary) -> Summary {
        summary.flush_number += 1;
        let mut batch = WriteBatch::default();
        let mut put = |family, key: &[u8], value: &[u8]| {
            batch.put_cf(self.get_handle(family), key, value);
            if batch.size_in_bytes() >= BATCH_BYTES {
                let full =
                    std::mem::replace(&mut batch, WriteBatch::with_capacity_bytes(2 * BATCH_BYTES));
                self.db.write_without_wal(full).or_abort(self.get_directory());
            }
        };
        let path = self.get_directory().join("ingest.tmp");
        let is_ingest = knob("INGEST", 0) > 0;
        let mut file = rocksdb::SstFileWriter::create(&self.version_options);
        if is_ingest {
            file.open(&path).unwrap();
        }
        let mut has_versions = false;
        let mut packs = PackWriter::new(summary.flush_number);
        let mut retry_packs = PackWriter::new(summary.flush_number);
        buffer.visit_entries(|key, value| {
            if key[0] == VERSION_SPACE {
                if is_ingest {
                    file.put(key, value).unwrap();
                    has_versions = true;
                } else {
                    put(Family::Versions, key, value);
                }
                let commit_ts = get_commit_ts(key);
                summary.max_commit_ts = summary.max_commit_ts.max(commit_ts);
                if let Some((key, pack)) = packs.add_entry(commit_ts.physical_ms(), key, &[]) {
                    put(Family::Changes, &key, &pack);
                }
            } else {
                let first_try_ms = get_first_try_ms(key);
                summary.max_first_try_ms = summary.max_first_try_ms.max(first_try_ms);
                if let Some((key, pack)) = retry_packs.add_entry(first_try_ms, key, value) {
                    put(Family::RetryRecords, &key, &pack);
                }
            }
        });
        if has_versions {
            file.finish().unwrap();
            if knob("INGEST", 0) == 2 {
                std::io::copy(
                    &mut std::io::BufReader::with_capacity(1 << 20, fs::File::open(&path).unwrap()),
                    &mut std::io::sink(),
                )
                .unwrap();
            }
            let mut options = rocksdb::IngestExternalFileOptions::default();
            options.set_move_files(true);
            self.db.ingest_external_file_opts(&options, vec![&path]).unwrap();
        }
        packs.finish().for_each(|(key, pack)| put(Family::Changes, &key, &pack));
        retry_packs.finish().for_each(|(key, pack)| put(Family::RetryRecords, &key, &pack));
        for (region, record) in buffer.copy_region_records() {
            put(Family::Metadata, &encode_region_key(region), &record);
        }
        put(Family::Metadata, SUMMARY_KEY, &codec::encode(&summary));
        self.db.write_without_wal(batch).or_abort(self.get_directory());
        let handles = Family::ALL.map(|family| self.get_handle(family));
        self.db.flush_cfs_opt(&handles, &FlushOptions::default()).or_abort(self.get_directory());
        write_marker(self.get_directory(), summary.flush_number).or_abort(self.get_directory());
        summary
    }
}
