//! Removes each expired deletion together with its row's older versions. A compaction cannot, because
//! those can be in any other file.

use std::cmp::Ordering;
use std::sync::{Arc, Weak};

use torpor_proto::Timestamp;

use crate::buffer::WriteBuffer;
use crate::database::{Family, Updater};
use crate::error::OrAbort;
use crate::format::{Bounds, decode_user_key, get_commit_ts, get_deleted_version_key};
use crate::garbage::{KeyedSample, Sampler};
use crate::range_safe_points::VersionPoints;
use crate::storage::Storage;

/// Flushes wait for at most this many deletions.
const DELETIONS_PER_BATCH: usize = 1000;
/// A batch also ends with this size of tombstones, which it keeps in memory.
const MAX_BATCH_BYTES: u64 = 1 << 20;
/// One range tombstone removes the rest of a row's history after this size of point tombstones.
const MAX_ROW_TOMBSTONE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct DeletionRemover {
    /// The points of the current or the latest pass.
    points: VersionPoints,
    /// The latest pass left expired deletions from here on, because a buffer held a row or space was short.
    postponed_ts: Option<Timestamp>,
    /// The space that the tombstones of the current pass may still take.
    remaining_bytes: u64,
    /// The size of the entries that were removed from the index since its last compaction.
    pub removed_index_bytes: u64,
}

/// The removals between two flushes.
struct Batch<'a> {
    storage: &'a Storage,
    /// Every buffer that a read can still see.
    buffers: Vec<Arc<WriteBuffer>>,
    updater: Updater<'a>,
    sampler: Sampler,
    samples: Vec<KeyedSample>,
}

impl DeletionRemover {
    pub fn has_postponed_deletions(&self) -> bool {
        self.postponed_ts.is_some()
    }

    /// Removes the deletions that `points` have passed, with at most `limit_bytes` of tombstones.
    pub fn remove_expired(&mut self, storage: &Storage, points: &VersionPoints, limit_bytes: u64) {
        // The index is in time order, and a stopped feed's entries stay. So above the GC safe point, a
        // pass reads only the times at which a deletion can have expired or arrived since the last one.
        let new_ts = storage.pause_flushes().min_new_deletion_ts.take();
        let unvisited = new_ts.into_iter().chain(self.postponed_ts.take());
        let mut intervals = Vec::from_iter(unvisited.map(|start_ts| (start_ts, points.max_ts)));
        intervals.push((Timestamp::ZERO, points.history_ts));
        intervals.extend(
            points.compare_with(&self.points).into_iter().map(|(from, to)| (from.next(), to)),
        );
        intervals.sort_unstable();
        (self.points, self.remaining_bytes) = (points.clone(), limit_bytes);
        let mut next_ts = Timestamp::ZERO;
        for (start_ts, end_ts) in intervals {
            next_ts = next_ts.max(start_ts);
            let mut position = (next_ts <= end_ts).then(|| next_ts.0.to_be_bytes().to_vec());
            while let Some(start) = position.take_if(|_| self.remaining_bytes > 0) {
                position = self.remove_batch(storage, &start, end_ts);
            }
            self.postponed_ts = self.postponed_ts.or(position.map(|_| next_ts));
            next_ts = next_ts.max(end_ts.next());
        }
    }

    /// Returns the next position.
    fn remove_batch(
        &mut self,
        storage: &Storage,
        start: &[u8],
        end_ts: Timestamp,
    ) -> Option<Vec<u8>> {
        // A flush in between could write a deletion again, together with an older version. This
        // batch would then remove only the deletion.
        let state = storage.pause_flushes();
        if state.is_closing {
            return None;
        }
        let database = &storage.database;
        let end = end_ts.next().0.to_be_bytes();
        let mut cursor = database.open_bulk_cursor(Family::Deletions, start, &end);
        cursor.iterator.seek_to_first();
        let mut buffers = storage.open_view().layers.buffers.clone();
        buffers.extend(state.retired_buffers.iter().filter_map(Weak::upgrade));
        let (updater, sampler) = (database.start_updates(), Sampler::for_versions(database));
        let mut batch = Batch { storage, buffers, updater, sampler, samples: Vec::new() };
        let mut removed_keys = Vec::new();
        let min_remaining_bytes = self.remaining_bytes.saturating_sub(MAX_BATCH_BYTES);
        for _ in 0..DELETIONS_PER_BATCH {
            let Some((key, _)) =
                cursor.get_entry().filter(|_| self.remaining_bytes > min_remaining_bytes)
            else {
                break;
            };
            let bounds = Bounds::from_version(get_deleted_version_key(key));
            let commit_ts = get_commit_ts(key);
            if commit_ts > self.points.get_point(&bounds.start) {
                cursor.iterator.next();
                continue;
            }
            storage.request_space();
            match batch.remove_history(&bounds) {
                Some(tombstone_count) => {
                    batch.updater.delete_key(Family::Deletions, key);
                    let tombstone_bytes = (tombstone_count + 1) * key.len() as u64;
                    self.remaining_bytes = self.remaining_bytes.saturating_sub(tombstone_bytes);
                    self.removed_index_bytes += key.len() as u64;
                    removed_keys.push(decode_user_key(&bounds.start).or_abort(cursor.directory));
                }
                None => self.postponed_ts = self.postponed_ts.or(Some(commit_ts)),
            }
            cursor.iterator.next();
        }
        storage.garbage.add_samples(&mut batch.updater, batch.samples);
        storage.apply_removal(batch.updater, removed_keys);
        cursor.get_entry().map(|(key, _)| key.to_vec())
    }
}

impl Batch<'_> {
    /// Removes the deletion at the start of `bounds` together with its row's older versions, and
    /// returns the number of tombstones. Returns `None` if that must wait, because a buffer holds one of them.
    fn remove_history(&mut self, bounds: &Bounds) -> Option<u64> {
        if self.buffers.iter().any(|buffer| buffer.has_entry(bounds)) {
            return None;
        }
        let mut cursor =
            self.storage.database.open_bulk_cursor(Family::Versions, &bounds.start, &bounds.end);
        cursor.iterator.seek_to_first();
        if cursor.get_entry().is_none_or(|(key, _)| *key != *bounds.start) {
            // A filter or a range deletion has already removed it.
            return Some(0);
        }
        let (mut version_count, max_point_count) =
            (0, MAX_ROW_TOMBSTONE_BYTES / bounds.start.len());
        while let Some((key, version)) = cursor.get_entry() {
            match version_count.cmp(&max_point_count) {
                Ordering::Less => self.updater.delete_key(Family::Versions, key),
                Ordering::Equal => self.updater.delete_range(Family::Versions, key, &bounds.end),
                Ordering::Greater => {}
            }
            // The tombstone repeats the key.
            self.samples.extend(self.sampler.select_version(
                key,
                2 * key.len() + version.len(),
                None,
            ));
            version_count += 1;
            cursor.iterator.next();
        }
        Some(version_count.min(max_point_count + 1) as u64)
    }
}

#[cfg(test)]
mod tests {
    use rocksdb::properties::NUM_ENTRIES_ACTIVE_MEM_TABLE;
    use torpor_engine::{Engine, WriteBatch};
    use torpor_proto::Key;
    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;
    use crate::RocksEngine;

    #[test]
    fn long_history_of_a_deleted_row_takes_few_tombstones() {
        const DELETION_TS: u64 = 10_000;
        let directory = tempfile::tempdir().unwrap();
        let engine = RocksEngine::open(directory.path(), 256 << 20).unwrap();
        let (key, next_key) = (Key::from(vec![1; 500]), Key::from(vec![1; 501]));
        let write_version = |commit_ts, mutation| {
            let write =
                CommittedWrite::new(Timestamp(commit_ts), Default::default(), vec![mutation]);
            engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
        };
        let create_put = |key: &Key| Mutation::Put { key: key.clone(), value: "1".into() };
        write_version(1, create_put(&next_key));
        (2..DELETION_TS).for_each(|commit_ts| write_version(commit_ts, create_put(&key)));
        write_version(DELETION_TS, Mutation::Delete { key: key.clone() });
        write_version(DELETION_TS + 1, create_put(&key));
        engine.flush();

        let points = VersionPoints::new(Timestamp(DELETION_TS), &Default::default());
        DeletionRemover::default().remove_expired(&engine.storage, &points, u64::MAX);
        let database = &engine.storage.database;
        let tombstone_count = database.get_property(Family::Versions, NUM_ENTRIES_ACTIVE_MEM_TABLE);
        assert!((1..1000).contains(&tombstone_count), "{tombstone_count}");
        for read_ts in [2, DELETION_TS / 2, DELETION_TS] {
            assert_eq!(engine.get(&key, Timestamp(read_ts)), None);
        }
        assert!([key, next_key].iter().all(|key| engine.get(key, Timestamp::MAX).is_some()));
    }
}
