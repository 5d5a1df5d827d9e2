//! Stores a write buffer.
//!
//! The order makes every prefix a valid state: the summary, the index of the deletions, the versions, the other
//! indexes, and the region records. The versions of a large buffer go straight into a table file. That saves
//! their copy in a memtable, and costs about six syncs.

use std::sync::atomic::Ordering::SeqCst;

use torpor_proto::{Timestamp, codec};

use super::{Database, Family, PARTIAL_FLUSH_KEY, SUMMARY_KEY, Summary, Updater};
use crate::buffer::{Entry, WriteBuffer};
use crate::error::OrAbort;
use crate::format::{
    RETRY_SPACE, USUAL_HEADER_BYTES, VERSION_SPACE, decode_partition_hash, encode_deletion_key,
    encode_region_key, get_first_try_ms, is_deletion,
};
use crate::garbage::ProbeWriter;
use crate::pack::PackWriter;
use crate::page_cache::keep_written_pages;
use crate::table_file::TableFile;

impl Database {
    /// Makes `buffer` and every earlier update durable. `summary` includes `buffer`.
    pub fn store_buffer(&self, buffer: &WriteBuffer, summary: Summary) {
        self.deleted_spans.prepare_flush(buffer);
        let mut updater = self.start_updates();
        // The summary is first, so that it covers any prefix and no flush number is used twice.
        updater.put_value(Family::Metadata, SUMMARY_KEY, &codec::encode(&summary));
        updater.put_value(Family::Metadata, PARTIAL_FLUSH_KEY, &[]);
        self.index_deletions(buffer, &mut updater);
        if !self.try_ingest_versions(buffer, &mut updater) {
            for entry in buffer.iterate_space(VERSION_SPACE, usize::MAX) {
                updater.put_value(Family::Versions, entry.get_key(), entry.get_value());
            }
        }
        self.index_changes(buffer, summary.flush_number, &mut updater);
        let mut retry_records = PackWriter::new(Family::RetryRecords, summary.flush_number);
        for entry in buffer.iterate_space(RETRY_SPACE, usize::MAX) {
            let (key, value) = (entry.get_key(), entry.get_value());
            retry_records.add_entry(&mut updater, get_first_try_ms(key), key, value);
        }
        retry_records.finish_packs(&mut updater);
        buffer.log_pages.store_pages(&mut updater);
        // The region records are last, so that a crash keeps them only with everything else.
        for (region, record) in buffer.copy_region_records() {
            updater.put_value(Family::Metadata, &encode_region_key(region), &record);
        }
        updater.delete_key(Family::Metadata, PARTIAL_FLUSH_KEY);
        updater.apply_batch();
        self.flush_memtables();
        self.peak_version_bytes.fetch_max(self.get_table_bytes(Family::Versions), SeqCst);
        self.complete_flush_number.store(summary.flush_number, SeqCst);
    }

    fn index_deletions(&self, buffer: &WriteBuffer, updater: &mut Updater) {
        if buffer.get_min_deletion_ts() < Timestamp::MAX {
            let versions = buffer.iterate_space(VERSION_SPACE, 1);
            for entry in versions.filter(|entry| is_deletion(entry.get_value())) {
                updater.put_value(Family::Deletions, &encode_deletion_key(entry.get_key()), &[]);
                self.deleted_spans.record_deletion(entry.get_key());
            }
        }
    }

    /// Returns whether the versions are durable. Only the memtables wait for space, so this leaves a full disk to them.
    fn try_ingest_versions(&self, buffer: &WriteBuffer, updater: &mut Updater) -> bool {
        if buffer.get_entry_bytes() < self.budget.min_ingested_bytes {
            return false;
        }
        let mut versions = buffer.iterate_space(VERSION_SPACE, usize::MAX).peekable();
        let write_table = || {
            versions.peek()?;
            let mut file = TableFile::create(self.get_directory())?;
            versions.try_for_each(|it: Entry| file.append_version(it.get_key(), it.get_value()))?;
            file.finish()
        };
        // Gets and the next compaction read the file soon.
        let Some(path) = keep_written_pages(write_table) else { return false };
        updater.apply_batch();
        // This also waits while level 0 is full.
        self.flush_memtables();
        self.ingest_versions(&path)
    }

    /// Adds the change index, and the probes of the garbage.
    fn index_changes(&self, buffer: &WriteBuffer, flush_number: u64, updater: &mut Updater) {
        let mut probes = ProbeWriter::new(self, buffer.get_memory_bytes());
        let (mut changes, mut version_bytes) = (PackWriter::new(Family::Changes, flush_number), 0);
        for entry in buffer.iterate_space(VERSION_SPACE, USUAL_HEADER_BYTES) {
            let (key, version) = (entry.get_key(), entry.get_value());
            probes.add_version(key, version);
            version_bytes += (key.len() + version.len()) as u64;
            let commit_ms = entry.get_commit_ts().physical_ms();
            let partition_hash = decode_partition_hash(version).or_abort(self.get_directory());
            changes.add_entry(updater, commit_ms, key, &partition_hash.to_be_bytes());
            changes.add_group_size(commit_ms, key.len() + version.len());
        }
        self.filter_state.counters.flushed_bytes.fetch_add(version_bytes, SeqCst);
        probes.store_probes(updater, flush_number);
        changes.finish_packs(updater);
    }
}
