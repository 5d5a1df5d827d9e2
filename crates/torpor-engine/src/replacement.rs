//! Lets a pull of all versions replace the rows of a range, without deleting them first.
//!
//! Versions arrive by key, and then newest first. So a chunk also names the versions that the source
//! lacks since the previous chunk, and those are removed: rows whose deletion is collected, and commits
//! that a recovery has dropped. The range ends as a pull into an empty one would leave it, and has every
//! other row at each moment.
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
use torpor_proto::txn::{RetryKey, RetryRecord};
use torpor_proto::{Key, KeyRange, Timestamp};

use crate::{Engine, StaleItems};

const LOCAL_CHUNK_BYTES: usize = 1 << 20;

/// Sorts in the order of a pull.
type Position<K> = (K, Reverse<Timestamp>);

/// Only tasks use the state, one at a time.
#[derive(Clone)]
pub struct Replacement(Arc<Mutex<ReplacementState>>);

struct ReplacementState {
    range: KeyRange,
    /// The last version that has been written.
    position: Option<Position<Key>>,
    /// The parts that can have dropped commits, until their retry records are in `unmatched_records`.
    diverged_ranges: Vec<KeyRange>,
    /// The local retry records that the source has not sent yet.
    unmatched_records: BTreeMap<RetryKey, RetryRecord>,
}

/// What the next chunk changes besides its own items.
pub struct ReplacementStep {
    /// The caller removes them before it writes the chunk.
    pub stale_items: StaleItems,
    position: Option<Position<Key>>,
    matched_keys: Vec<RetryKey>,
}

impl Replacement {
    /// Outside `diverged_ranges`, every local retry record is also the source's.
    pub fn new(range: KeyRange, diverged_ranges: Vec<KeyRange>) -> Self {
        let (position, unmatched_records) = Default::default();
        let state = ReplacementState { range, position, diverged_ranges, unmatched_records };
        Self(Arc::new(Mutex::new(state)))
    }

    /// `get_point` returns the GC safe point or the range safe point by which the source has filtered a key.
    pub fn plan_step(
        &self,
        chunk: &DataChunk,
        is_last: bool,
        get_point: impl Fn(&[u8]) -> Timestamp,
        engine: &dyn Engine,
    ) -> ReplacementStep {
        let mut state = self.0.lock();
        state.load_retry_records(engine);
        let (mut retry_keys, mut matched_keys) = (BTreeSet::new(), Vec::new());
        if is_last {
            retry_keys.extend(state.unmatched_records.keys());
        }
        for record in &chunk.retry_records {
            let Some(local) = state.unmatched_records.get(&record.key) else { continue };
            match local == record {
                true => retry_keys.remove(&record.key),
                false => retry_keys.insert(&record.key),
            };
            matched_keys.push(record.key.clone());
        }
        let retry_keys = retry_keys.into_iter().cloned().collect();

        let received = chunk.writes.iter().flat_map(|write| {
            write.mutations.iter().map(|it| (&it.key()[..], Reverse(write.commit_ts)))
        });
        let received = BTreeSet::from_iter(received);
        // The key is copied, since it shares the chunk's memory.
        let last = received.last().map(|(key, commit_ts)| (Key::copy_from_slice(key), *commit_ts));
        let position = last.max(state.position.clone());
        let versions = match &position {
            _ if is_last => state.list_stale_versions(&received, None, get_point, engine),
            Some(end) => state.list_stale_versions(&received, Some(end), get_point, engine),
            None => Vec::new(),
        };
        ReplacementStep { stale_items: StaleItems { versions, retry_keys }, position, matched_keys }
    }

    /// For a chunk that has been written. Any other is requested again.
    pub fn finish_step(&self, step: ReplacementStep) {
        let mut state = self.0.lock();
        state.position = step.position;
        step.matched_keys.iter().for_each(|key| drop(state.unmatched_records.remove(key)));
    }
}

impl ReplacementState {
    fn load_retry_records(&mut self, engine: &dyn Engine) {
        for range in std::mem::take(&mut self.diverged_ranges) {
            let (mut next_cursor, since, until) =
                (Some(Bytes::new()), Timestamp::ZERO, Timestamp::MAX);
            while let Some(cursor) = next_cursor {
                let chunk = engine.export_chunk(&range, since, until, &cursor, LOCAL_CHUNK_BYTES);
                let chunk = chunk.expect("the engine has returned the cursor");
                let records = chunk.retry_records.into_iter().map(|it| (it.key.clone(), it));
                self.unmatched_records.extend(records);
                next_cursor = chunk.next_cursor;
            }
        }
    }

    /// Lists the local versions after `self.position` and before `end` that are not in `received`. A received
    /// version at or below its key's point hides the older ones, which stay until they are collected.
    fn list_stale_versions(
        &self,
        received: &BTreeSet<Position<&[u8]>>,
        end: Option<&Position<Key>>,
        get_point: impl Fn(&[u8]) -> Timestamp,
        engine: &dyn Engine,
    ) -> Vec<(Key, Timestamp)> {
        let range = KeyRange::new(
            self.position.as_ref().map_or(&self.range.start, |(key, _)| key).clone(),
            end.map_or(self.range.end.clone(), |(key, _)| get_successor(key)),
        );
        let (mut rows, mut versions) = (Vec::new(), Vec::new());
        engine.scan(&range, Timestamp::MAX, false, &mut |key, version| {
            rows.push((key, version.commit_ts));
            true
        });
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
