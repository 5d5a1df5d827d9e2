//! Frees the space of deleted and shrunken rows in an old copy of a range, and adds no row to it.
//!
//! Each key keeps its local versions, or takes on a later state of the source. So the copy stays usable for a
//! recovery. A removal has the preconditions of a [`Replacement`](crate::Replacement).

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use torpor_proto::keys::get_successor;
use torpor_proto::message::DataChunk;
use torpor_proto::{Key, KeyRange, Timestamp};

use crate::replacement::take_rows;
use crate::{Engine, StaleItems, Version};

/// Follows a pull of all versions, and removes the history that the source has collected with its deletions.
pub struct DeletedRowRemover {
    range: KeyRange,
    /// The last version that has been received.
    position: Option<(Key, Timestamp)>,
    batch_bytes: usize,
}

impl DeletedRowRemover {
    /// One removal covers about `batch_bytes` of local keys.
    pub fn new(range: KeyRange, batch_bytes: usize) -> Self {
        Self { range, position: None, batch_bytes }
    }

    /// For each key up to the end of `chunk` that the source lacks at its point, passes the local versions at or
    /// below that point to `remove_items`. Returns `false` once `remove_items` does.
    ///
    /// `get_point` returns the GC safe point or the range safe point by which the source has filtered a key.
    pub fn remove_rows(
        &mut self,
        chunk: &DataChunk,
        is_last: bool,
        get_point: impl Fn(&[u8]) -> Timestamp,
        engine: &dyn Engine,
        mut remove_items: impl FnMut(&StaleItems) -> bool,
    ) -> bool {
        let mut live_keys = BTreeSet::new();
        let mut last = self.position.as_ref().map(|(key, commit_ts)| (&key[..], *commit_ts));
        for write in &chunk.writes {
            for mutation in &write.mutations {
                let (key, commit_ts) = (&mutation.key()[..], write.commit_ts);
                if !mutation.is_deletion() && commit_ts <= get_point(key) {
                    live_keys.insert(key);
                }
                if last.is_none_or(|it| key > it.0 || (key == it.0 && commit_ts < it.1)) {
                    last = Some((key, commit_ts));
                }
            }
        }
        // A key's versions arrive newest first, and end with the first at or below its point.
        let find_next_key = |(key, commit_ts): (&[u8], Timestamp)| {
            let (is_complete, key) = (commit_ts <= get_point(key), Key::copy_from_slice(key));
            if is_complete { get_successor(&key) } else { key }
        };
        let previous = self.position.as_ref().map(|(key, commit_ts)| (&key[..], *commit_ts));
        let start = previous.map_or(self.range.start.clone(), find_next_key);
        let mut unvisited_range = match is_last {
            true => Some(KeyRange::new(start, self.range.end.clone())).filter(|it| !it.is_empty()),
            false => last
                .map(find_next_key)
                .filter(|end| start < end)
                .map(|end| KeyRange::new(start, end)),
        };
        while unvisited_range.is_some() {
            let mut items = StaleItems { versions: Vec::new(), retry_keys: Vec::new() };
            let rows = take_rows(&mut unvisited_range, self.batch_bytes, engine);
            for (key, _) in rows.into_iter().filter(|(key, _)| !live_keys.contains(&key[..])) {
                let find_version = |max_ts| engine.get(&key, max_ts).map(|it| it.commit_ts);
                let timestamps = iter::successors(find_version(get_point(&key)), |ts| {
                    find_version(ts.previous())
                });
                items.versions.extend(timestamps.map(|commit_ts| (key.clone(), commit_ts)));
            }
            if !items.is_empty() && !remove_items(&items) {
                return false;
            }
        }
        // The key is copied, since it shares the chunk's memory.
        self.position = last.map(|(key, commit_ts)| (Key::copy_from_slice(key), commit_ts));
        true
    }
}

/// Keeps only the newest version of each key in `chunk`, and only if it deletes or shrinks the local value.
pub fn retain_shrinking_writes(chunk: &mut DataChunk, engine: &dyn Engine) {
    let mut newest_timestamps = BTreeMap::new();
    for write in &chunk.writes {
        for mutation in &write.mutations {
            let newest_ts = newest_timestamps.entry(mutation.key().clone()).or_default();
            *newest_ts = write.commit_ts.max(*newest_ts);
        }
    }
    let find_size = |version: Version| version.value.map(|value| value.len());
    chunk.retry_records.clear();
    chunk.writes.retain_mut(|write| {
        let commit_ts = write.commit_ts;
        write.mutations.retain(|mutation| {
            let size = find_size(Version::from_mutation(mutation, commit_ts));
            newest_timestamps[mutation.key()] == commit_ts
                && (engine.get(mutation.key(), Timestamp::MAX))
                    .is_some_and(|local| local.commit_ts < commit_ts && size < find_size(local))
        });
        !write.mutations.is_empty()
    });
}
