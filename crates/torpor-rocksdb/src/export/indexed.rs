//! Finds the flushed versions of an incremental export in the change index, so that its cost follows
//! the missed writes instead of the stored ones.
//!
//! Each pass over the index visits every group, so passes alone would cost the square of the missed
//! writes. A scan therefore precedes each pass, until it has skipped as many bytes as the pass will read.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::iter;

use torpor_proto::Timestamp;

use super::{Export, FlushedWrites, KeyedWrite, ScanLimit};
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

impl<'a> Export<'a> {
    /// Returns whether the index has every version in `bounds` above `since`, and costs less than a scan.
    pub(super) fn should_use_index(&self, bounds: &Bounds) -> bool {
        let span_ts = self.view.range_safe_points.get_points().restrict_to(self.range).get_max_ts();
        let get_table_bytes = || {
            self.view.database.estimate_range_bytes(Family::Versions, &bounds.start, &bounds.end)
        };
        self.since > self.point.history_ts.max(span_ts)
            && self.count_buckets() <= MIN_BUCKET_COUNT + get_table_bytes() / BYTES_PER_BUCKET
    }

    fn count_buckets(&self) -> u64 {
        let until = self.until.min(self.view.layers.summary.max_commit_ts);
        to_bucket(until).saturating_sub(to_bucket(self.since))
    }

    /// Yields the flushed versions in `remaining` and `(since, until]`, in key order.
    pub(super) fn iterate_indexed_writes(
        &self,
        mut remaining: Bounds,
    ) -> impl Iterator<Item = KeyedWrite> + use<'a> {
        let (view, since, until) = (self.view, self.since, self.until);
        let limit = ScanLimit::SkippedBytes((self.count_buckets() * BYTES_PER_BUCKET) as usize);
        let start_step = move |remaining: &Bounds, is_scan| -> Box<dyn Iterator<Item = _>> {
            match is_scan {
                true => Box::new(FlushedWrites::new(view, remaining, since, until, since, limit)),
                false => Box::new(run_index_pass(view, remaining, since, until)),
            }
        };
        let (mut writes, mut is_scan) = (start_step(&remaining, true), true);
        iter::from_fn(move || {
            loop {
                match writes.next()? {
                    (next_key, None) => (remaining.start, is_scan) = (next_key, !is_scan),
                    write => return Some(write),
                }
                writes = start_step(&remaining, is_scan);
            }
        })
    }
}

fn to_bucket(timestamp: Timestamp) -> u64 {
    get_bucket(timestamp.physical_ms())
}

/// Yields the first versions in `bounds`, and then the next key without a write if more can follow.
fn run_index_pass<'a>(
    view: &'a View<'a>,
    bounds: &Bounds,
    since: Timestamp,
    until: Timestamp,
) -> impl Iterator<Item = KeyedWrite> + use<'a> {
    let keys = Vec::from_iter(find_first_keys(view, bounds, since, until));
    let end = keys.get(KEYS_PER_PASS - 1).map(|last_key| (get_next_key(last_key), None));
    let lookups = Vec::from_iter(keys.chunks(VERSIONS_PER_LOOKUP).map(<[_]>::to_vec));
    let writes = lookups.into_iter().flat_map(|keys| {
        view.record_progress();
        let writes =
            view.database.read_versions(keys.iter().map(|key| &key[..]).collect(), decode_write);
        // A version is missing only if a point has passed it, and the caller then reads the chunk again.
        let found = keys.iter().zip(writes).filter_map(|(key, write)| {
            Some((key.clone(), Some(write?.or_abort(view.database.get_directory()))))
        });
        Vec::from_iter(found)
    });
    writes.chain(end)
}

fn get_next_key(key: &[u8]) -> EngineKey {
    EngineKey::from_iter(key.iter().copied().chain([0]))
}

/// Merges the groups pack by pack, so it reads at most one pack of each that holds no selected key.
fn find_first_keys(
    view: &View,
    bounds: &Bounds,
    since: Timestamp,
    until: Timestamp,
) -> BTreeSet<EngineKey> {
    let buckets = to_bucket(since)..=to_bucket(until.max(since));
    let mut reader = PackReader::new(view.database, Family::Changes, buckets);
    let (mut keys, mut next_packs) = (BTreeSet::<EngineKey>::new(), BinaryHeap::new());
    let is_beyond = |keys: &BTreeSet<EngineKey>, key: &[u8]| {
        keys.len() == KEYS_PER_PASS && keys.last().is_some_and(|last| *key > **last)
    };
    // Returns the start of the group's next pack, unless that is outside `bounds`.
    let read_pack = |reader: &mut PackReader, keys: &mut BTreeSet<_>, group, start| {
        let bounds = Bounds { start, end: bounds.end.clone() };
        let last_key = reader.read_first_pack(group, &bounds, |key| {
            view.record_progress();
            if !is_beyond(keys, key) && since < get_commit_ts(key) && get_commit_ts(key) <= until {
                keys.insert(key.into());
                if keys.len() > KEYS_PER_PASS {
                    keys.pop_last();
                }
            }
        });
        Some(Reverse((get_next_key(&last_key?), group)))
    };
    while let Some(group) = reader.get_group() {
        view.record_progress();
        next_packs.extend(read_pack(&mut reader, &mut keys, group, bounds.start.clone()));
        reader.skip_group(group);
    }
    while let Some(Reverse((start, group))) = next_packs.pop()
        && !is_beyond(&keys, &start)
    {
        next_packs.extend(read_pack(&mut reader, &mut keys, group, start));
    }
    keys
}
