//! Reads of the changes to a key range, in timestamp order.

use std::collections::BTreeSet;
use std::sync::Arc;

use torpor_proto::feed::Shard;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{KeyRange, Timestamp};
use torpor_store::engine::ChangePage;

use crate::database::Family;
use crate::error::OrAbort;
use crate::first_entries::FirstEntries;
use crate::format::{
    Bounds, FormatError, VERSION_SPACE, decode_partition_hash, decode_write, get_commit_ts,
};
use crate::pack::{PackReader, get_bucket, get_bucket_end_ms};
use crate::view::View;

/// The least that [`CommittedWrite::count_bytes`] returns.
const MIN_WRITE_BYTES: usize = size_of::<CommittedWrite>() + size_of::<Mutation>();

impl View<'_> {
    /// Costs a step for each version in `range` of a buffer that overlaps the interval, two seeks for
    /// each group of the change index in the page's interval, and a get for each version returned.
    pub fn read_changes(
        &self,
        range: &KeyRange,
        shard: Shard,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        let bounds = Bounds::from_range(VERSION_SPACE, range);
        let directory = self.database.get_directory();
        let mut txns =
            FirstEntries::<Timestamp, BTreeSet<Vec<u8>>>::new(byte_limit, MIN_WRITE_BYTES);
        let add_change = |txns: &mut FirstEntries<_, BTreeSet<_>>, version_key: &[u8]| {
            let commit_ts = get_commit_ts(version_key);
            if from < commit_ts
                && commit_ts <= to
                && let Some(keys) = txns.get_or_insert(commit_ts)
            {
                keys.insert(version_key.to_vec());
            }
        };
        let to_bucket = |timestamp: &Timestamp| get_bucket(timestamp.physical_ms());
        let mut reader =
            PackReader::new(self.database, Family::Changes, to_bucket(&from)..=to_bucket(&to));
        while let Some((bucket, _)) = reader.get_group()
            && txns.get_ceiling().is_none_or(|ceiling| bucket <= to_bucket(ceiling))
        {
            reader.read_group(&bounds, |key, value| {
                let hash = value.try_into().map_err(|_| FormatError("change index entry"));
                if shard.contains(u32::from_be_bytes(hash.or_abort(directory))) {
                    add_change(&mut txns, key);
                }
            });
        }
        for buffer in self.iterate_buffers().filter(|buffer| buffer.may_have_versions(from, to)) {
            buffer.visit_versions(&bounds, |key, version| {
                if shard == Shard::ALL
                    || shard.contains(decode_partition_hash(version).or_abort(directory))
                {
                    add_change(&mut txns, key);
                }
            });
        }

        let mut writes = Vec::new();
        let mut page_bytes = 0;
        for (commit_ts, version_keys) in txns.entries {
            let Some(write) = self.read_write(&version_keys) else { continue };
            page_bytes += write.count_bytes();
            writes.push(Arc::new(write));
            if page_bytes > byte_limit {
                return ChangePage { writes, to: commit_ts };
            }
        }
        ChangePage { writes, to }
    }

    /// Costs a seek for each group of the change index, and a step for each buffered version.
    pub fn visit_history_sizes(&self, from: Timestamp, visit: &mut dyn FnMut(Timestamp, u64)) {
        let buckets = get_bucket(from.physical_ms())..=get_bucket(u64::MAX);
        let mut reader = PackReader::new(self.database, Family::Changes, buckets);
        while let Some((bucket, byte_count)) = reader.read_group_size() {
            visit(Timestamp::from_physical_ms(get_bucket_end_ms(bucket)), byte_count);
        }
        let bounds = Bounds::from_range(VERSION_SPACE, &KeyRange::default());
        for buffer in self.iterate_buffers() {
            buffer.visit_versions(&bounds, |key, version| {
                if get_commit_ts(key) > from {
                    visit(get_commit_ts(key), (key.len() + version.len()) as u64);
                }
            });
        }
    }

    pub fn find_partition_hash(&self, version_key: &[u8]) -> Option<u32> {
        let hash = self.read_version(version_key, decode_partition_hash)?;
        Some(hash.or_abort(self.database.get_directory()))
    }

    /// Decodes the version that has exactly this key.
    fn read_version<T>(&self, key: &[u8], decode: impl Fn(&[u8]) -> T + Copy) -> Option<T> {
        let decode_exact = |found: &[u8], version: &[u8]| (found == key).then(|| decode(version));
        let commit_ts = get_commit_ts(key);
        self.iterate_buffers()
            .filter(|buffer| buffer.may_have_versions(commit_ts.previous(), commit_ts))
            .find_map(|buffer| buffer.find_version(key, decode_exact)?)
            .or_else(|| self.database.read_value(Family::Versions, key, decode))
    }

    /// Joins versions of one transaction. Returns `None` if all have been collected.
    fn read_write(&self, version_keys: &BTreeSet<Vec<u8>>) -> Option<CommittedWrite> {
        version_keys.iter().filter_map(|key| self.read_part(key)).reduce(|mut write, part| {
            write.mutations.extend(part.mutations);
            write
        })
    }

    fn read_part(&self, key: &[u8]) -> Option<CommittedWrite> {
        let check_absence = || {
            let is_needed = get_commit_ts(key) > self.collection_point.get_point().history_ts;
            is_needed.then_some(Err(FormatError("change index: an entry has no version")))
        };
        let part =
            self.read_version(key, |version| decode_write(key, version)).or_else(check_absence);
        Some(part?.or_abort(self.database.get_directory()))
    }
}
