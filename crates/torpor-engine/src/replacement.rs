//! Lets a pull of all versions replace the rows of a range, without deleting them first.
//!
//! Versions arrive by key, and then newest first. So a chunk also names the versions that the source
//! lacks since the previous chunk, and those are removed: rows whose deletion is collected, and commits
//! that a recovery has dropped. The range ends as a pull into an empty one would leave it, and has every
//! other row at each moment. An unchanged row is not written again, so it takes no further space.
//!
//! A removal is durable at once, and has no log item. So the pull may start only once the range is flushed,
//! and no log can write to it again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_proto::keys::get_successor;
use torpor_proto::message::DataChunk;
use torpor_proto::txn::{CommittedWrite, Mutation, RetryKey};
use torpor_proto::{Key, KeyRange, Timestamp};

use crate::{Engine, StaleItems, Version};

/// What a row counts in a batch besides its key.
const ROW_OVERHEAD_BYTES: usize = 64;

/// Sorts in the order of a pull.
type Position<K> = (K, Reverse<Timestamp>);

/// Only tasks use the state, one at a time.
#[derive(Clone)]
pub struct Replacement(Arc<Mutex<ReplacementState>>);

struct ReplacementState {
    range: KeyRange,
    /// The last version that has been written.
    position: Option<Position<Key>>,
    /// One removal covers about this many bytes of local keys or retry records.
    batch_bytes: usize,
    records: RecordProgress,
}

/// How far the local retry records have been compared with the source's. Both are exported in the same order.
#[derive(Clone)]
struct RecordProgress {
    /// The parts that can have dropped commits, each with the cursor of its first page with an uncompared record.
    cursors: Vec<(KeyRange, Bytes)>,
    /// The last record that has been received.
    last_key: Option<RetryKey>,
}

/// The progress that the write of a prepared chunk makes.
pub struct ReplacementStep {
    /// The versions that were taken out of the chunk, since the engine has them.
    pub skipped_count: usize,
    position: Option<Position<Key>>,
    records: RecordProgress,
}

impl Replacement {
    /// Outside `diverged_ranges`, every local retry record is also the source's.
    pub fn new(range: KeyRange, diverged_ranges: Vec<KeyRange>, batch_bytes: usize) -> Self {
        let cursors = Vec::from_iter(diverged_ranges.into_iter().map(|it| (it, Bytes::new())));
        let records = RecordProgress { cursors, last_key: None };
        let state = ReplacementState { range, position: None, batch_bytes, records };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Passes the stale items up to the end of `chunk` to `remove_items`, in batches of whole rows, and takes the
    /// unchanged rows out of `chunk`. Returns `None` once `remove_items` returns `false`.
    ///
    /// `get_point` returns the GC safe point or the range safe point by which the source has filtered a key.
    pub fn prepare_chunk(
        &self,
        chunk: &mut DataChunk,
        is_last: bool,
        get_point: impl Fn(&[u8]) -> Timestamp,
        engine: &dyn Engine,
        mut remove_items: impl FnMut(&StaleItems) -> bool,
    ) -> Option<ReplacementStep> {
        let state = self.0.lock();
        let records = state.remove_stale_records(chunk, is_last, engine, &mut remove_items)?;
        let (missing_writes, skipped_count) = list_missing_writes(chunk, &get_point, engine);

        let received = chunk.writes.iter().flat_map(|write| {
            write.mutations.iter().map(|it| (&it.key()[..], Reverse(write.commit_ts)))
        });
        let received = BTreeSet::from_iter(received);
        // The key is copied, since it shares the chunk's memory.
        let last = received.last().map(|(key, commit_ts)| (Key::copy_from_slice(key), *commit_ts));
        let position = last.max(state.position.clone());
        let end = position.as_ref().filter(|_| !is_last);
        let mut unvisited_range = (is_last || end.is_some()).then(|| {
            KeyRange::new(
                state.position.as_ref().map_or(&state.range.start, |(key, _)| key).clone(),
                end.map_or(state.range.end.clone(), |(key, _)| get_successor(key)),
            )
        });
        while unvisited_range.is_some() {
            let rows = take_rows(&mut unvisited_range, state.batch_bytes, engine);
            let versions = state.list_stale_versions(rows, &received, end, &get_point, engine);
            let items = StaleItems { versions, retry_keys: Vec::new() };
            if !items.is_empty() && !remove_items(&items) {
                return None;
            }
        }
        chunk.writes = missing_writes;
        Some(ReplacementStep { skipped_count, position, records })
    }

    /// For a chunk that has been written. Any other is requested again.
    pub fn finish_step(&self, step: ReplacementStep) {
        let mut state = self.0.lock();
        (state.position, state.records) = (step.position, step.records);
    }
}

impl ReplacementState {
    /// Passes the local records up to the last one of `chunk` that the source lacks to `remove_items`, one page
    /// at a time. Returns `None` once `remove_items` returns `false`.
    fn remove_stale_records(
        &self,
        chunk: &DataChunk,
        is_last: bool,
        engine: &dyn Engine,
        remove_items: &mut impl FnMut(&StaleItems) -> bool,
    ) -> Option<RecordProgress> {
        let previous = &self.records;
        if previous.cursors.is_empty() || (chunk.retry_records.is_empty() && !is_last) {
            return Some(previous.clone());
        }
        let received = BTreeMap::from_iter(chunk.retry_records.iter().map(|it| (&it.key, it)));
        let last_key = (received.keys().copied().chain(&previous.last_key))
            .max_by(|left, right| engine.compare_retry_keys(left, right));
        let is_after = |key: &RetryKey, bound: Option<&RetryKey>| {
            bound.is_none_or(|bound| engine.compare_retry_keys(key, bound).is_gt())
        };
        let mut cursors = Vec::new();
        for (range, cursor) in &previous.cursors {
            let mut next_cursor = Some(cursor.clone());
            while let Some(cursor) = next_cursor.take() {
                let (since, until) = (Timestamp::ZERO, Timestamp::MAX);
                let page = engine.export_chunk(range, since, until, &cursor, self.batch_bytes);
                let page = page.expect("the engine has returned the cursor");
                let (later, compared): (Vec<_>, Vec<_>) = page
                    .retry_records
                    .iter()
                    .partition(|it| !is_last && is_after(&it.key, last_key));
                let stale = compared.into_iter().filter(|local| {
                    is_after(&local.key, previous.last_key.as_ref())
                        && received.get(&local.key) != Some(local)
                });
                let retry_keys = Vec::from_iter(stale.map(|record| record.key.clone()));
                let items = StaleItems { versions: Vec::new(), retry_keys };
                if !items.is_empty() && !remove_items(&items) {
                    return None;
                }
                match later.is_empty() {
                    true => next_cursor = page.next_cursor,
                    false => cursors.push((range.clone(), cursor)),
                }
            }
        }
        // The key is copied, since it shares the chunk's memory.
        let last_key = last_key.map(|key| RetryKey {
            anchor_key: Key::copy_from_slice(&key.anchor_key),
            ..key.clone()
        });
        Some(RecordProgress { cursors, last_key })
    }

    /// Lists the versions of `rows` after `self.position` and before `end` that are not in `received`. A received
    /// version at or below its key's point hides the older ones, which stay until they are collected.
    fn list_stale_versions(
        &self,
        rows: Vec<(Key, Timestamp)>,
        received: &BTreeSet<Position<&[u8]>>,
        end: Option<&Position<Key>>,
        get_point: impl Fn(&[u8]) -> Timestamp,
        engine: &dyn Engine,
    ) -> Vec<(Key, Timestamp)> {
        let mut versions = Vec::new();
        for (key, newest_ts) in rows {
            let find_older = |ts: Timestamp| engine.get(&key, ts.previous()).map(|it| it.commit_ts);
            let find_bound = |bound: Option<&Position<Key>>| {
                bound.filter(|it| it.0 == key).map(|(_, Reverse(commit_ts))| *commit_ts)
            };
            let point_ts = get_point(&key);
            let mut next_ts = match find_bound(self.position.as_ref()) {
                Some(written_ts) if written_ts <= point_ts => continue,
                Some(written_ts) => find_older(written_ts),
                None => Some(newest_ts),
            };
            let hiding = received.range((&key[..], Reverse(point_ts))..).next();
            let hiding_ts = hiding.filter(|it| key == it.0).map(|(_, Reverse(ts))| *ts);
            let floor_ts = hiding_ts.max(find_bound(end));
            while let Some(commit_ts) = next_ts.filter(|ts| Some(*ts) > floor_ts) {
                if !received.contains(&(&key[..], Reverse(commit_ts))) {
                    versions.push((key.clone(), commit_ts));
                }
                next_ts = find_older(commit_ts);
            }
        }
        versions
    }
}

/// Returns the writes of `chunk` without the unchanged rows, and the number of those. They are durable,
/// since the range was flushed before the pull.
fn list_missing_writes(
    chunk: &DataChunk,
    get_point: impl Fn(&[u8]) -> Timestamp,
    engine: &dyn Engine,
) -> (Vec<CommittedWrite>, usize) {
    let is_unchanged = |mutation: &Mutation, commit_ts: Timestamp| {
        let key = mutation.key();
        // The replay of a chunk needs the deletions that hide its older versions.
        !mutation.is_deletion()
            // A crash can have left a version without its change, which is needed above the point.
            && commit_ts <= get_point(key)
            && engine.get(key, Timestamp::MAX) == Some(Version::from_mutation(mutation, commit_ts))
    };
    let (mut writes, mut skipped_count) = (chunk.writes.clone(), 0);
    writes.retain_mut(|CommittedWrite { commit_ts, mutations, .. }| {
        skipped_count += mutations.extract_if(.., |it| is_unchanged(it, *commit_ts)).count();
        !mutations.is_empty()
    });
    (writes, skipped_count)
}

/// Takes about `batch_bytes` of keys from the start of `unvisited_range`, each with its newest timestamp.
pub(crate) fn take_rows(
    unvisited_range: &mut Option<KeyRange>,
    batch_bytes: usize,
    engine: &dyn Engine,
) -> Vec<(Key, Timestamp)> {
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    let Some(range) = unvisited_range.take() else { return rows };
    engine.scan(&range, Timestamp::MAX, false, &mut |key, version| {
        if byte_count > batch_bytes {
            *unvisited_range = Some(KeyRange::new(key, range.end.clone()));
            return false;
        }
        byte_count += key.len() + ROW_OVERHEAD_BYTES;
        rows.push((key, version.commit_ts));
        true
    });
    rows
}

#[cfg(test)]
mod tests {
    use torpor_proto::expiry::Expiry;
    use torpor_proto::txn::{Outcome, RecordedOutcome, RetryRecord};

    use super::*;
    use crate::{MemoryEngine, WriteBatch};

    const POINT_TS: Timestamp = Timestamp(5);

    fn create_write(key: &str, commit_ts: u64, value: Option<&'static str>) -> CommittedWrite {
        let key = Key::copy_from_slice(key.as_bytes());
        let mutation = match value {
            Some(value) => Mutation::Put { key, value: value.into() },
            None => Mutation::Delete { key },
        };
        CommittedWrite::new(Timestamp(commit_ts), Default::default(), vec![mutation])
    }

    fn create_engine(writes: Vec<CommittedWrite>) -> MemoryEngine {
        let engine = MemoryEngine::new();
        engine.write(WriteBatch::from_chunk(DataChunk { writes, ..Default::default() }));
        engine
    }

    #[test]
    fn only_an_equal_put_at_the_point_is_skipped() {
        let mut writes = vec![
            create_write("a", 5, Some("unchanged")),
            create_write("d", 3, Some("unchanged in a diverged range")),
            create_write("b", 2, None),
            create_write("c", 6, Some("above the point")),
        ];
        let local_writes =
            [create_write("e", 1, Some("equal")), create_write("f", 4, Some("local"))];
        let engine = create_engine([&writes[..], &local_writes].concat());
        writes.extend([create_write("e", 2, Some("equal")), create_write("f", 4, Some("other"))]);
        let mut chunk = DataChunk { writes: writes.clone(), ..Default::default() };
        let replacement = Replacement::new(KeyRange::default(), vec![KeyRange::from_key(b"d")], 0);
        let step = replacement.prepare_chunk(&mut chunk, true, |_| POINT_TS, &engine, |_| false);
        assert_eq!((step.unwrap().skipped_count, &chunk.writes[..]), (2, &writes[2..]));
    }

    #[test]
    fn put_that_differs_only_in_its_expiry_is_written() {
        let create_put = |deadline_ms: Option<u64>| {
            let (key, value) = ("a".into(), "equal".into());
            let mutation = match deadline_ms.map(|deadline_ms| Expiry { ttl_ms: 1, deadline_ms }) {
                Some(expiry) => Mutation::ExpiringPut { key, value, expiry },
                None => Mutation::Put { key, value },
            };
            CommittedWrite::new(POINT_TS, Default::default(), vec![mutation])
        };
        let deadlines = [None, Some(7), Some(8)];
        for (local, received) in
            deadlines.into_iter().flat_map(|it| deadlines.map(|other| (it, other)))
        {
            let engine = create_engine(vec![create_put(local)]);
            let mut chunk = DataChunk { writes: vec![create_put(received)], ..Default::default() };
            let replacement = Replacement::new(KeyRange::default(), Vec::new(), 0);
            replacement.prepare_chunk(&mut chunk, true, |_| POINT_TS, &engine, |_| false).unwrap();
            assert_eq!(chunk.writes.is_empty(), local == received, "{local:?}, {received:?}");
        }
    }

    #[test]
    fn stale_retry_records_are_removed_in_bounded_batches_as_the_chunks_pass_them() {
        let create_record = |index: u64| RetryRecord {
            key: RetryKey { anchor_key: "a".into(), id: Default::default(), first_try_ms: index },
            recorded_ts: POINT_TS,
            outcome: RecordedOutcome::new(Outcome::Committed(POINT_TS), None),
        };
        let (engine, range) = (MemoryEngine::new(), KeyRange::default());
        let retry_records = Vec::from_iter((0..100).map(create_record));
        engine.write(WriteBatch { retry_records, ..WriteBatch::default() });
        let replacement = Replacement::new(range.clone(), vec![range], 1);
        let count_records =
            || (0..100).filter(|it| engine.get_outcome(&create_record(*it).key).is_some()).count();
        for (index, is_last, expected_count) in [(9, false, 91), (19, false, 82), (29, true, 3)] {
            let retry_records = vec![create_record(index)];
            let mut chunk = DataChunk { retry_records, ..Default::default() };
            let remove_items = |items: &StaleItems| {
                assert_eq!(items.retry_keys.len(), 1);
                engine.remove_items(items)
            };
            let step =
                replacement.prepare_chunk(&mut chunk, is_last, |_| POINT_TS, &engine, remove_items);
            replacement.finish_step(step.unwrap());
            assert_eq!(count_records(), expected_count);
        }
    }

    #[test]
    fn stale_rows_are_removed_in_bounded_batches_of_whole_rows() {
        let keys = (0..100).map(|index| format!("{index:02}"));
        let writes = keys
            .flat_map(|key| [create_write(&key, 1, Some("stale")), create_write(&key, 2, None)]);
        let (engine, mut batch_sizes) = (create_engine(writes.collect()), Vec::new());
        let replacement =
            Replacement::new(KeyRange::default(), Vec::new(), 10 * ROW_OVERHEAD_BYTES);
        let remove_items = |items: &StaleItems| {
            batch_sizes.push(items.versions.len());
            engine.remove_items(items)
        };
        replacement.prepare_chunk(
            &mut DataChunk::default(),
            true,
            |_| POINT_TS,
            &engine,
            remove_items,
        );
        assert_eq!(batch_sizes, [20; 10]);
        assert!(!engine.has_data(&KeyRange::default()));
    }
}
