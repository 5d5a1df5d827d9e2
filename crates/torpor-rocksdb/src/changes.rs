//! Reads of the changes to a key range, in timestamp order.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use torpor_engine::{ChangePage, MAX_CHANGE_PAGE_STEPS};
use torpor_proto::feed::Shard;
use torpor_proto::txn::CommittedWrite;
use torpor_proto::{KeyRange, Timestamp};

use crate::database::Family;
use crate::error::OrAbort;
use crate::format::{
    Bounds, FormatError, VERSION_SPACE, decode_partition_hash, decode_user_key, decode_write,
    get_commit_ts,
};
use crate::pack::{PackReader, get_bucket, get_bucket_end_ms};
use crate::view::View;

/// A page has at most one version for this many bytes of its limit, besides its last transaction's.
/// A version with a longer key counts as that key.
const ASSUMED_VERSION_BYTES: usize = 256;
/// RocksDB looks up this many keys together.
const VERSIONS_PER_LOOKUP: usize = 32;
/// The seeks in one group take as long as visiting this many entries.
const STEPS_PER_GROUP: usize = 100;

/// Selects the earliest versions in `(from, to]` from sources in key order. A source can have a
/// hundred times as many as one page, so adding a version allocates nothing.
struct EarliestVersions {
    from: Timestamp,
    /// Falls when versions are discarded. Every added version at or below it is kept.
    to: Timestamp,
    capacity_bytes: usize,
    /// The sum of [`estimate_version_bytes`] for `versions`.
    estimated_bytes: usize,
    /// The value of `estimated_bytes` at which the latest versions are discarded.
    max_bytes: usize,
    /// Each version's commit timestamp, and the position of its key in `key_bytes`.
    versions: Vec<(Timestamp, Range<usize>)>,
    key_bytes: Vec<u8>,
}

fn estimate_version_bytes(key_length: usize) -> usize {
    key_length.max(ASSUMED_VERSION_BYTES)
}

impl EarliestVersions {
    fn new(from: Timestamp, to: Timestamp, byte_limit: usize) -> Self {
        let capacity_bytes = byte_limit.saturating_add(ASSUMED_VERSION_BYTES);
        let max_bytes = capacity_bytes.saturating_mul(2);
        let (estimated_bytes, versions, key_bytes) = Default::default();
        Self { from, to, capacity_bytes, estimated_bytes, max_bytes, versions, key_bytes }
    }

    fn is_in_interval(&self, commit_ts: Timestamp) -> bool {
        self.from < commit_ts && commit_ts <= self.to
    }

    fn add_version(&mut self, version_key: &[u8]) {
        if self.is_in_interval(get_commit_ts(version_key)) {
            let start = self.key_bytes.len();
            self.key_bytes.extend_from_slice(version_key);
            self.versions.push((get_commit_ts(version_key), start..self.key_bytes.len()));
            self.estimated_bytes += estimate_version_bytes(version_key.len());
            if self.estimated_bytes >= self.max_bytes {
                self.discard_latest();
            }
        }
    }

    /// Keeps as many versions of the mean size as fit in `capacity_bytes`, and the others of the last one's transaction.
    fn discard_latest(&mut self) {
        if self.estimated_bytes <= self.capacity_bytes {
            return;
        }
        let version_count = self.versions.len();
        let capacity = (self.capacity_bytes / self.estimated_bytes.div_ceil(version_count)).max(1);
        self.to = self.versions.select_nth_unstable_by_key(capacity - 1, |it| it.0).1.0;
        self.versions.retain(|(commit_ts, _)| *commit_ts <= self.to);
        self.estimated_bytes =
            self.versions.iter().map(|(_, position)| estimate_version_bytes(position.len())).sum();
        self.max_bytes = 2 * self.estimated_bytes.max(self.capacity_bytes);
        if self.versions.len() == version_count {
            return;
        }
        let mut kept_bytes = Vec::with_capacity(self.key_bytes.len());
        for (_, position) in &mut self.versions {
            let start = kept_bytes.len();
            kept_bytes.extend_from_slice(&self.key_bytes[position.clone()]);
            *position = start..kept_bytes.len();
        }
        self.key_bytes = kept_bytes;
    }

    /// Returns the distinct version keys, ascending by commit timestamp and then by key.
    fn list_keys(&self) -> Vec<&[u8]> {
        let to_key = |(commit_ts, position): &(Timestamp, Range<usize>)| {
            (*commit_ts, &self.key_bytes[position.clone()])
        };
        let mut keys = Vec::from_iter(self.versions.iter().map(to_key));
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter().map(|(_, key)| key).collect()
    }
}

impl View<'_> {
    /// Costs a step for each version in `range` of a buffer or of a bucket of the change index that
    /// overlaps the page's interval, two seeks for each group, and a lookup for each version returned.
    pub fn read_changes(
        &self,
        range: &KeyRange,
        shard: Shard,
        from: Timestamp,
        to: Timestamp,
        byte_limit: usize,
    ) -> ChangePage {
        let mut versions = EarliestVersions::new(from, to, byte_limit);
        let step_count =
            self.find_changes(&Bounds::from_range(VERSION_SPACE, range), shard, &mut versions);
        let version_keys = versions.list_keys();
        let mut parts = self.iterate_parts(&version_keys, byte_limit).peekable();
        let mut writes = Vec::new();
        let mut page_bytes = 0;
        while let Some(mut write) = parts.next() {
            let commit_ts = write.commit_ts;
            while let Some(part) = parts.next_if(|part| part.commit_ts == commit_ts) {
                write.mutations.extend(part.mutations);
            }
            page_bytes += write.count_bytes();
            writes.push(Arc::new(write));
            if page_bytes > byte_limit {
                return ChangePage { writes, to: commit_ts, step_count };
            }
        }
        ChangePage { writes, to: versions.to, step_count }
    }

    /// Is [`Self::read_parts`] for keys in any order, of which the caller takes about `byte_limit`.
    ///
    /// No block is cached, so the versions of one block should be read together. After the first lookup has
    /// shown their sizes, as many as the page probably takes are therefore read in key order.
    fn iterate_parts<'a>(
        &'a self,
        mut version_keys: &'a [&'a [u8]],
        byte_limit: usize,
    ) -> impl Iterator<Item = CommittedWrite> + 'a {
        let (mut read_count, mut read_bytes, mut is_estimate_usable) = (0, 0_usize, true);
        let read_window = move || {
            let mean_bytes = read_bytes.checked_div(read_count).filter(|_| is_estimate_usable);
            let key_count =
                mean_bytes.map_or(0, |it| byte_limit.saturating_sub(read_bytes) / it.max(1));
            let key_count = key_count.saturating_add(VERSIONS_PER_LOOKUP).min(version_keys.len());
            let (mut window, mut parts, mut window_bytes) =
                (version_keys[..key_count].to_vec(), Vec::new(), 0);
            window.sort_unstable();
            for keys in window.chunks(VERSIONS_PER_LOOKUP) {
                if window_bytes / 2 > byte_limit {
                    is_estimate_usable = false;
                    return Some(Vec::new());
                }
                self.record_progress();
                let start = parts.len();
                parts.extend(self.read_parts(keys));
                window_bytes +=
                    parts[start..].iter().map(CommittedWrite::count_bytes).sum::<usize>();
            }
            parts.sort_by_key(|part| part.commit_ts);
            (read_count, read_bytes) = (read_count + key_count, read_bytes + window_bytes);
            version_keys = &version_keys[key_count..];
            (key_count > 0).then_some(parts)
        };
        iter::from_fn(read_window).flatten()
    }

    /// Returns the number of steps.
    fn find_changes(
        &self,
        bounds: &Bounds,
        shard: Shard,
        versions: &mut EarliestVersions,
    ) -> usize {
        let directory = self.database.get_directory();
        let get_user_key = |key: &[u8]| decode_user_key(key).or_abort(directory);
        let to_bucket = |timestamp: Timestamp| get_bucket(timestamp.physical_ms());
        let buckets = to_bucket(versions.from)..=to_bucket(versions.to);
        let mut reader = PackReader::new(self.database, Family::Changes, buckets);
        let mut step_count = 0;
        while let Some((bucket, _)) = reader.get_group()
            && bucket <= to_bucket(versions.to)
        {
            // The page ends with a whole bucket, since each of its groups spans all of its time.
            let bucket_end_ts = Timestamp::from_physical_ms(get_bucket_end_ms(bucket)).previous();
            if step_count >= MAX_CHANGE_PAGE_STEPS && bucket_end_ts > versions.from {
                versions.to = versions.to.min(bucket_end_ts);
            }
            step_count += STEPS_PER_GROUP;
            self.record_progress();
            reader.read_group(bounds, |key, value| {
                self.record_progress();
                step_count += 1;
                let hash = value.try_into().map_err(|_| FormatError("change index entry"));
                let get_hash = || u32::from_be_bytes(hash.or_abort(directory));
                if shard.contains_change(|| get_user_key(key), get_hash) {
                    versions.add_version(key);
                }
            });
            versions.discard_latest();
        }
        for buffer in self.iterate_buffers().rev() {
            if !buffer.may_have_versions(versions.from, versions.to) {
                continue;
            }
            for entry in buffer.iterate_entries(bounds, false) {
                step_count += 1;
                let (key, version) = (entry.get_key(), entry.get_value());
                let is_in_shard = || {
                    let get_hash = || decode_partition_hash(version).or_abort(directory);
                    shard == Shard::ALL || shard.contains_change(|| get_user_key(key), get_hash)
                };
                if versions.is_in_interval(entry.get_commit_ts()) && is_in_shard() {
                    versions.add_version(key);
                }
            }
            versions.discard_latest();
        }
        step_count
    }

    /// Costs a seek for each group of the change index, and a step for each buffered version.
    pub fn visit_history_sizes(&self, from: Timestamp, visit: &mut dyn FnMut(Timestamp, u64)) {
        let buckets = get_bucket(from.physical_ms())..=get_bucket(u64::MAX);
        let mut reader = PackReader::new(self.database, Family::Changes, buckets);
        while let Some((bucket, byte_count)) = reader.read_group_size() {
            visit(Timestamp::from_physical_ms(get_bucket_end_ms(bucket)), byte_count);
        }
        let bounds = Bounds::from_range(VERSION_SPACE, &KeyRange::default());
        let versions = self.iterate_buffers().flat_map(|it| it.iterate_entries(&bounds, false));
        for entry in versions.filter(|entry| entry.get_commit_ts() > from) {
            visit(entry.get_commit_ts(), (entry.get_key().len() + entry.get_value().len()) as u64);
        }
    }

    pub fn find_partition_hash(&self, version_key: &[u8]) -> Option<u32> {
        self.read_exact(version_key, decode_partition_hash)
    }

    pub fn find_write(&self, version_key: &[u8]) -> Option<CommittedWrite> {
        self.read_exact(version_key, |version| decode_write(version_key, version))
    }

    /// Decodes the version that has exactly this key, in any layer.
    fn read_exact<T>(
        &self,
        key: &[u8],
        decode: impl Fn(&[u8]) -> Result<T, FormatError> + Copy,
    ) -> Option<T> {
        let read_flushed = || self.database.read_value(Family::Versions, key, decode);
        let result = self.read_buffered(key, decode).or_else(read_flushed)?;
        Some(result.or_abort(self.database.get_directory()))
    }

    /// Decodes the buffered version that has exactly this key.
    fn read_buffered<T>(&self, key: &[u8], decode: impl Fn(&[u8]) -> T + Copy) -> Option<T> {
        let commit_ts = get_commit_ts(key);
        self.iterate_buffers()
            .filter(|buffer| buffer.may_have_versions(commit_ts.previous(), commit_ts))
            .find_map(|buffer| buffer.find_value(key))
            .map(decode)
    }

    /// Returns each version that has not been collected, as a write of one mutation.
    fn read_parts(&self, version_keys: &[&[u8]]) -> Vec<CommittedWrite> {
        let read_buffered = |&key: &&[u8]| self.read_buffered(key, |it| decode_write(key, it));
        let buffered = Vec::from_iter(version_keys.iter().map(read_buffered));
        let flushed_keys =
            version_keys.iter().zip(&buffered).filter(|(_, part)| part.is_none()).map(|it| *it.0);
        let mut flushed = self.database.read_versions(flushed_keys.collect(), decode_write);
        let read_part = |(key, buffered): (&&[u8], Option<_>)| {
            let check_absence = || {
                let user_key = decode_user_key(key).or_abort(self.database.get_directory());
                let span_ts = self.range_safe_points.get_points().get_key_ts(&user_key);
                let history_ts = self.gc_safe_point.get_point().history_ts;
                let is_needed = get_commit_ts(key) > history_ts.max(span_ts);
                is_needed.then_some(Err(FormatError("change index: an entry has no version")))
            };
            let part = buffered.or_else(|| flushed.next().flatten()).or_else(check_absence);
            Some(part?.or_abort(self.database.get_directory()))
        };
        version_keys.iter().zip(buffered).filter_map(read_part).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::encode_version_key;

    #[test]
    fn long_keys_stay_near_the_byte_limit_and_no_version_below_the_end_is_discarded() {
        const BYTE_LIMIT: usize = 512 << 10;
        // Each of the 500 transactions has 10 keys, which are spread over the key order.
        let build_key = |index: u64| {
            let user_key = format!("{index:04}").repeat(1000);
            encode_version_key(user_key.as_bytes(), Timestamp(500 - index % 500))
        };
        let mut versions = EarliestVersions::new(Timestamp(0), Timestamp(500), BYTE_LIMIT);
        for index in 0..5000 {
            versions.add_version(&build_key(index));
            assert!(versions.key_bytes.len() < 3 * BYTE_LIMIT, "index {index}");
        }
        assert!(versions.key_bytes.len() >= BYTE_LIMIT);
        assert_eq!(versions.list_keys().len() as u64, 10 * versions.to.0);
    }
}
