//! Fills an empty key range from a table file, which bypasses the write buffer and the upper levels.
//!
//! The summary becomes durable first, then the versions, and then the indexes. So after a crash the summary
//! covers all data, and no index entry lacks its version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use torpor_engine::{Engine, ItemCounts, TableWriter};
use torpor_proto::message::DataChunk;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{Timestamp, codec};

use crate::database::{Family, Summary};
use crate::format::{
    Bounds, EngineKey, VersionEncoder, encode_deletion_key, encode_retry_key, encode_retry_value,
    encode_version_key, get_commit_ts, get_first_try_ms, get_row_end, get_row_prefix,
};
use crate::garbage::{KeyedSample, Sampler};
use crate::options::estimate_table_index_bytes;
use crate::pack::{Pack, PackWriter};
use crate::row_cache::RowHash;
use crate::storage::{FlushState, Storage};
use crate::table_file::TableFile;
use crate::table_memory::TableMemory;

/// A table that overlaps a file of each level goes to level 0, where about 20 files stop the flushes.
const MAX_FIRST_LEVEL_FILES: u64 = 12;
/// The nodes of a map that is filled in order are half empty.
const RETRY_ENTRY_BYTES: usize = 2 * size_of::<(EngineKey, Vec<u8>)>();
const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct RocksTableWriter {
    storage: Arc<Storage>,
    /// Its flush number is above those of the range's removed versions, and at most those of later ones.
    summary: Summary,
    /// With the prefix of its first row. `None` until the first version.
    file: Option<(TableFile, EngineKey)>,
    /// The memory of the file's own index.
    file_index_bytes: usize,
    last_key: EngineKey,
    indexes: Indexes,
    row_hashes: Vec<RowHash>,
    sampler: Sampler,
    memory: TableMemory,
    counts: ItemCounts,
    has_failed: bool,
}

/// What a flush would have derived from the chunks. An idle region has none of it.
#[derive(Default)]
struct Indexes {
    /// Each version above the GC safe point, with its partition hash and its size.
    changes: Pack,
    retry_records: BTreeMap<EngineKey, Vec<u8>>,
    retry_record_bytes: usize,
    deletions: Pack,
    samples: Vec<KeyedSample>,
}

impl RocksTableWriter {
    pub fn new(storage: Arc<Storage>) -> Self {
        let flush_number = storage.open_view().layers.summary.flush_number + 1;
        Self {
            summary: Summary { flush_number, ..Summary::default() },
            file: None,
            file_index_bytes: 0,
            last_key: EngineKey::new(),
            indexes: Indexes::default(),
            row_hashes: Vec::new(),
            sampler: Sampler::for_versions(&storage.database),
            memory: TableMemory::new(storage.table_index_bytes.clone()),
            counts: ItemCounts::default(),
            has_failed: false,
            storage,
        }
    }

    fn add_writes(&mut self, writes: &[CommittedWrite]) -> Option<()> {
        let (mut encoder, mut version) =
            (VersionEncoder::new(self.summary.flush_number), Vec::new());
        let history_ts = self.storage.gc_safe_point.get_point().history_ts;
        for write in writes {
            encoder.set_header((&write.header).into());
            for mutation in &write.mutations {
                version.clear();
                encoder.append_version(mutation.into(), &mut version);
                self.add_version(write, mutation, &version, history_ts)?;
                self.counts.version_count += 1;
            }
        }
        Some(())
    }

    fn add_version(
        &mut self,
        write: &CommittedWrite,
        mutation: &Mutation,
        version: &[u8],
        history_ts: Timestamp,
    ) -> Option<()> {
        let key = encode_version_key(mutation.key(), write.commit_ts);
        let is_same_row = self.last_key.starts_with(get_row_prefix(&key));
        if key <= self.last_key {
            // A chunk that continues a row repeats its last deletion.
            return (is_same_row && mutation.value().is_none()).then_some(());
        }
        if self.file.is_none() {
            let file = TableFile::create(self.storage.database.get_directory())?;
            self.file = Some((file, get_row_prefix(&key).into()));
        }
        self.file.as_mut()?.0.append_version(&key, version)?;
        let (indexes, version_bytes) = (&mut self.indexes, key.len() + version.len());
        self.file_index_bytes += estimate_table_index_bytes(key.len(), version_bytes);
        if is_same_row {
            let replaced_ts = Some(get_commit_ts(&self.last_key));
            indexes.samples.extend(self.sampler.select_version(&key, version_bytes, replaced_ts));
        } else {
            self.row_hashes.push(self.storage.row_cache.hash_key(mutation.key()));
        }
        if mutation.value().is_none() {
            indexes.deletions.append_entry(&key, &[]);
        }
        if write.commit_ts > history_ts {
            let fields = [write.header.partition_hash, version_bytes as u32];
            indexes.changes.append_entry(&key, fields.map(u32::to_be_bytes).as_flattened());
        }
        self.summary.max_commit_ts = self.summary.max_commit_ts.max(write.commit_ts);
        self.last_key = key;
        Some(())
    }

    /// No split bounds a region's retry records, or the history of one row. So the indexes can have any size.
    fn reserve_memory(&mut self) -> bool {
        let Indexes { changes, retry_record_bytes, deletions, samples, .. } = &self.indexes;
        let own_bytes = self.file_index_bytes
            + changes.get_memory_bytes()
            + retry_record_bytes
            + deletions.get_memory_bytes()
            + size_of_val(&samples[..])
            + size_of_val(&self.row_hashes[..]);
        self.memory.raise_to(own_bytes) <= self.storage.database.budget.get_table_index_bytes()
    }

    fn ingest_table(self) -> Option<ItemCounts> {
        let Self { storage, summary, file, last_key, indexes, row_hashes, counts, .. } = self;
        let (database, mut table) = (&storage.database, None);
        if let Some((file, start)) = file {
            let end = get_row_end(get_row_prefix(&last_key));
            table = Some((file.finish()?, Bounds { start, end }));
        }
        let error_count = database.count_background_errors();
        while database.count_files_by_level()[0] >= MAX_FIRST_LEVEL_FILES {
            if database.count_background_errors() > error_count
                || storage.pause_flushes().is_closing
            {
                return None;
            }
            thread::sleep(COMPACTION_POLL_INTERVAL);
        }
        let mut state = Some(storage.pause_flushes()).filter(|state| !state.is_closing)?;
        // The table lacks the history and the changes below the current points.
        storage.store_raised_points(&state);
        storage.raise_summary(summary, &state);
        if let Some((path, bounds)) = table {
            database.deleted_spans.remove_range(&bounds);
            database.ingest_versions(&path).then_some(())?;
            storage.row_cache.record_ingestion(&row_hashes, summary.max_commit_ts);
        }
        indexes.store_entries(&storage, &mut state);
        Some(counts)
    }
}

impl Indexes {
    fn store_entries(self, storage: &Storage, state: &mut FlushState) {
        if self.changes.is_empty()
            && self.retry_records.is_empty()
            && self.deletions.is_empty()
            && self.samples.is_empty()
        {
            return;
        }
        let (database, directory) = (&storage.database, storage.database.get_directory());
        let (mut updater, group_number) =
            (database.start_updates(), database.create_group_number());
        let mut changes = PackWriter::new(Family::Changes, group_number);
        self.changes.visit_entries(directory, |key, fields| {
            let (commit_ms, (fields, _)) = (get_commit_ts(key).physical_ms(), fields.as_chunks());
            changes.add_entry(&mut updater, commit_ms, key, &fields[0]);
            changes.add_group_size(commit_ms, u32::from_be_bytes(fields[1]) as usize);
        });
        changes.finish_packs(&mut updater);
        let mut retry_records = PackWriter::new(Family::RetryRecords, group_number);
        for (key, value) in &self.retry_records {
            retry_records.add_entry(&mut updater, get_first_try_ms(key), key, value);
        }
        retry_records.finish_packs(&mut updater);
        self.deletions.visit_entries(directory, |key, _| {
            updater.put_value(Family::Deletions, &encode_deletion_key(key), &[]);
            database.deleted_spans.record_deletion(key);
            state.record_deletion(get_commit_ts(key));
        });
        storage.garbage.add_samples(&mut updater, self.samples);
        updater.apply_batch();
        database.flush_memtables();
        state.has_ingested_indexes = true;
    }
}

impl TableWriter for RocksTableWriter {
    fn add_chunk(&mut self, chunk: DataChunk) -> bool {
        // No log holds a second copy.
        if self.has_failed || !self.storage.admit_import(codec::count_encoded_bytes(&chunk) / 2) {
            return false;
        }
        for record in &chunk.retry_records {
            let mut value = Vec::new();
            encode_retry_value(&record.into(), &mut value);
            let key = encode_retry_key(&record.key);
            self.indexes.retry_record_bytes += RETRY_ENTRY_BYTES + key.len() + value.capacity();
            self.indexes.retry_records.insert(key, value);
            self.counts.retry_record_count += 1;
            self.summary.max_first_try_ms =
                self.summary.max_first_try_ms.max(record.key.first_try_ms);
        }
        self.has_failed = self.add_writes(&chunk.writes).is_none() || !self.reserve_memory();
        !self.has_failed
    }

    fn ingest(self: Box<Self>, _: &dyn Engine) -> Option<ItemCounts> {
        if self.has_failed { None } else { self.ingest_table() }
    }
}
