//! Finds the flushed versions of an incremental export in the change index, so that its cost follows
//! the missed writes instead of the stored ones.

use std::collections::BTreeSet;

use torpor_proto::Timestamp;

use super::{Export, KeyedWrite};
use crate::database::Family;
use crate::error::OrAbort;
use crate::format::{Bounds, EngineKey, decode_write, get_commit_ts};
use crate::pack::{PackReader, get_bucket};
use crate::view::View;

/// A seek in one bucket of the index reads about this much.
const BYTES_PER_BUCKET: u64 = 4 << 10;
/// Up to this many buckets, the index costs too little to matter.
const MIN_BUCKET_COUNT: u64 = 16;
/// One pass over the index selects at most this many keys.
const KEYS_PER_PASS: usize = 4096;
const VERSIONS_PER_LOOKUP: usize = 8;

impl Export<'_> {
    /// Returns whether the index has every version in `bounds` above `since`, and costs less than a scan.
    pub(super) fn should_use_index(&self, bounds: &Bounds) -> bool {
        let span_ts = self.view.range_safe_points.get_points().restrict_to(self.range).get_max_ts();
        let until = self.until.min(self.view.layers.summary.max_commit_ts);
        let bucket_count = to_bucket(until).saturating_sub(to_bucket(self.since));
        let get_table_bytes = || {
            self.view.database.estimate_range_bytes(Family::Versions, &bounds.start, &bounds.end)
        };
        self.since > self.point.history_ts.max(span_ts)
            && bucket_count <= MIN_BUCKET_COUNT + get_table_bytes() / BYTES_PER_BUCKET
    }
}

fn to_bucket(timestamp: Timestamp) -> u64 {
    get_bucket(timestamp.physical_ms())
}

/// Yields the flushed versions in `remaining` and `(since, until]`, in key order.
pub(super) fn iterate_indexed_writes<'a>(
    view: &'a View<'a>,
    mut remaining: Bounds,
    since: Timestamp,
    until: Timestamp,
) -> impl Iterator<Item = KeyedWrite> + 'a {
    let mut has_more = true;
    let select_keys = move || {
        let keys = has_more.then(|| find_first_keys(view, &remaining, since, until))?;
        has_more = keys.len() == KEYS_PER_PASS;
        remaining.start.clone_from(keys.last()?);
        remaining.start.push(0);
        Some(Vec::from_iter(Vec::from_iter(keys).chunks(VERSIONS_PER_LOOKUP).map(<[_]>::to_vec)))
    };
    std::iter::from_fn(select_keys).flatten().flat_map(|keys| {
        view.record_progress();
        let writes =
            view.database.read_versions(keys.iter().map(|key| &key[..]).collect(), decode_write);
        // A version is missing only if a point has passed it, and the caller then reads the chunk again.
        let found = keys.iter().zip(writes).filter_map(|(key, write)| {
            Some((key.clone(), Some(write?.or_abort(view.database.get_directory()))))
        });
        Vec::from_iter(found)
    })
}

fn find_first_keys(
    view: &View,
    bounds: &Bounds,
    since: Timestamp,
    until: Timestamp,
) -> BTreeSet<EngineKey> {
    let buckets = to_bucket(since)..=to_bucket(until.max(since));
    let (mut reader, mut keys) =
        (PackReader::new(view.database, Family::Changes, buckets), BTreeSet::<EngineKey>::new());
    while reader.get_group().is_some() {
        view.record_progress();
        reader.read_group_while(bounds, |key, _| {
            view.record_progress();
            let is_beyond =
                keys.len() == KEYS_PER_PASS && keys.last().is_some_and(|last| *key > **last);
            if !is_beyond && since < get_commit_ts(key) && get_commit_ts(key) <= until {
                keys.insert(key.into());
                if keys.len() > KEYS_PER_PASS {
                    keys.pop_last();
                }
            }
            !is_beyond
        });
    }
    keys
}
