//! Finds what a flush has replaced, from a bounded number of its versions.

use bytes::Bytes;
use torpor_proto::codec;

use super::Sampler;
use crate::database::{Database, Family, Updater};
use crate::error::OrAbort;
use crate::format::{PROBE_SPACE, get_commit_ts};
use crate::storage::Storage;

/// A full buffer gets one probe for this much of its memory. A smaller one gets as many probes.
const BUFFER_BYTES_PER_PROBE: usize = 64 << 10;
const MIN_PROBE_COUNT: usize = 64;
const MAX_PROBE_COUNT: usize = 2048;
const MIN_PROBES_PER_FILE: u64 = 32;
/// About what a version occupies in the buffer besides its key and value.
const VERSION_OVERHEAD_BYTES: usize = 128;

/// A version key, and the number of versions for which it stands.
pub type Probe = (Bytes, f32);

/// Selects the probes of one flush. Their lookups can read the disk, so the flush leaves them to the collector.
pub struct ProbeWriter {
    sampler: Sampler,
    probes: Vec<Probe>,
}

fn encode_probe_key(flush_number: u64) -> Vec<u8> {
    [&[PROBE_SPACE], &flush_number.to_be_bytes()[..]].concat()
}

impl ProbeWriter {
    /// `buffer_bytes` is the memory of the flushed buffer.
    pub fn new(database: &Database, buffer_bytes: usize) -> Self {
        let probe_count = (database.budget.buffer_bytes / BUFFER_BYTES_PER_PROBE)
            .clamp(MIN_PROBE_COUNT, MAX_PROBE_COUNT);
        let interval_bytes = (buffer_bytes / probe_count + 1) as u64;
        // Behind a slow flush, a buffer can grow to many files' size.
        let interval_bytes = interval_bytes.min(database.budget.file_bytes / MIN_PROBES_PER_FILE);
        Self { sampler: Sampler { interval_bytes, seed: 1 }, probes: Vec::new() }
    }

    pub fn add_version(&mut self, version_key: &[u8], version: &[u8]) {
        let item_bytes = (version_key.len() + version.len() + VERSION_OVERHEAD_BYTES) as u64;
        if let Some(byte_count) = self.sampler.select_item(version_key, item_bytes) {
            let weight = byte_count as f32 / item_bytes as f32;
            self.probes.push((Bytes::copy_from_slice(version_key), weight));
        }
    }

    pub fn store_probes(self, updater: &mut Updater, flush_number: u64) {
        if !self.probes.is_empty() {
            let key = encode_probe_key(flush_number);
            updater.put_value(Family::Metadata, &key, &codec::encode(&self.probes));
        }
    }
}

/// Replaces the probes of the flushes up to `flush_number` with samples of the versions before them.
pub fn resolve_probes(storage: &Storage, flush_number: u64) {
    let database = &storage.database;
    let end = encode_probe_key(flush_number + 1);
    let mut cursor = database.open_cursor(Family::Metadata, &[PROBE_SPACE], &end);
    cursor.iterator.seek_to_first();
    let sampler = Sampler::for_versions(database);
    let (mut samples, mut resolved_keys, mut row_cursor) = (Vec::new(), Vec::new(), None);
    while let Some((key, value)) = cursor.get_entry() {
        for (version_key, weight) in codec::decode::<Vec<Probe>>(value).or_abort(cursor.directory) {
            let previous = database.find_previous_version(&version_key, &mut row_cursor);
            samples.extend(previous.and_then(|(key, version)| {
                let byte_count = weight * (key.len() + version.len()) as f32;
                sampler.select_version(key, byte_count as usize, Some(get_commit_ts(&version_key)))
            }));
        }
        storage.garbage.record_removal(value.len());
        resolved_keys.push(key.to_vec());
        cursor.iterator.next();
    }
    // A cursor keeps replaced files on the disk, and the update can wait for their space.
    drop((cursor, row_cursor));
    if !resolved_keys.is_empty() {
        storage.update_between_flushes(|updater| {
            storage.garbage.add_samples(updater, samples);
            resolved_keys.iter().for_each(|key| updater.delete_key(Family::Metadata, key));
        });
    }
}
