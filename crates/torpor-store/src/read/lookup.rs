//! The engine read at the end of a read, merged with the values of committed locks.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::convert::Infallible;

use torpor_proto::feed::Shard;
use torpor_proto::limits::{MAX_READ_BYTES, MAX_READ_KEYS};
use torpor_proto::read::{ReadResponse, ReadTarget, Row};
use torpor_proto::txn::{Mutation, TxnHeader};
use torpor_proto::{Error, Key, KeyRange, NodeId, Timestamp};

use crate::txn::CounterValue;
use torpor_engine::{CachedEngine, Engine, HistoryBounds, Version};

/// A scan returns after this many keys, so that deleted keys cannot make one page slow.
const MAX_VISITED_KEYS: usize = 100_000;
/// A read of more keys always goes to a task, so that it does not delay the worker.
const MAX_INLINE_KEYS: usize = 16;
/// A scan costs as much as ten gets, and can skip a few hundred keys before it misses.
const MAX_INLINE_SCANS_PER_BATCH: usize = 8;

#[derive(Clone, Debug)]
pub(crate) struct Lookup {
    pub target: ReadTarget,
    /// `None` reads the newest version.
    pub read_ts: Option<Timestamp>,
    /// The request has named `read_ts`, as each page of an export, a backup or an initial scan does.
    pub has_requested_ts: bool,
    /// Versions that are committed, but may still be locks.
    overlay: BTreeMap<Key, Overlay>,
    /// Those of the transactions in `overlay`, by commit timestamp.
    partition_hashes: BTreeMap<Timestamp, u32>,
    store: NodeId,
}

/// Collects rows until a limit is reached.
struct Page {
    response: ReadResponse,
    row_limit: usize,
    byte_count: usize,
    visited_count: usize,
}

impl Page {
    /// Returns whether the page can take more.
    fn add(&mut self, key: Key, version: Option<Version>) -> bool {
        self.visited_count += 1;
        let expires_at_ms = version.as_ref().and_then(|it| Some(it.expiry?.deadline_ms));
        let live = version.and_then(|version| Some((version.value?, version.commit_ts)));
        self.byte_count += live.as_ref().map_or(0, |(value, _)| key.len() + value.len());
        let is_full = self.response.rows.len() + usize::from(live.is_some()) >= self.row_limit
            || self.byte_count >= MAX_READ_BYTES
            || self.visited_count >= MAX_VISITED_KEYS;
        // The first clone of a key allocates, so only the last key is cloned.
        self.response.last_covered_key = is_full.then(|| key.clone());
        self.response.rows.extend(live.map(|(value, commit_ts)| Row {
            key,
            value,
            commit_ts,
            expires_at_ms,
        }));
        !is_full
    }
}

/// What the committed locks do to one key.
#[derive(Clone, Debug)]
enum Overlay {
    Version(Version),
    /// Deltas by commit timestamp.
    Adds(BTreeMap<Timestamp, i64>),
}

fn apply_overlay(stored: Option<Version>, overlay: Option<&Overlay>) -> Option<Version> {
    let stored_ts = stored.as_ref().map_or(Timestamp::ZERO, |version| version.commit_ts);
    match overlay {
        Some(Overlay::Version(version)) if version.commit_ts >= stored_ts => Some(version.clone()),
        // Adds are resolved in timestamp order, so `stored` includes those up to its own timestamp.
        Some(Overlay::Adds(adds)) => {
            let adds = adds.range(stored_ts.next()..);
            let Some((&commit_ts, _)) = adds.clone().next_back() else { return stored };
            let base = CounterValue::from_locked_version(stored.as_ref());
            let sum = adds.fold(base, |sum, (_, delta)| sum.add_delta(*delta));
            Some(Version::from_mutation(&sum.create_put(Key::new()), commit_ts))
        }
        _ => stored,
    }
}

/// Refuses a read of `ranges` whose history may have been collected. The GC safe points never fall,
/// so a check after the read also covers the read.
pub(crate) fn check_history(
    engine: &(impl HistoryBounds + ?Sized),
    read_ts: Timestamp,
    ranges: impl IntoIterator<Item = impl Borrow<KeyRange>>,
) -> Result<(), Error> {
    let (gc_safe_point, range_safe_points) = engine.get_history_bounds(read_ts);
    gc_safe_point.check_history(read_ts)?;
    let Some(points) = range_safe_points else { return Ok(()) };
    ranges.into_iter().try_for_each(|range| points.check_history(range.borrow(), read_ts))
}

impl Lookup {
    pub fn new(target: ReadTarget, store: NodeId) -> Self {
        Self {
            target,
            read_ts: None,
            has_requested_ts: false,
            overlay: BTreeMap::new(),
            partition_hashes: BTreeMap::new(),
            store,
        }
    }

    fn get_upper_ts(&self) -> Timestamp {
        self.read_ts.unwrap_or(Timestamp::MAX)
    }

    fn get_shard(&self) -> Shard {
        match self.target {
            ReadTarget::Scan { shard, .. } => shard,
            ReadTarget::Keys(_) | ReadTarget::ScanWithPartitionHashes { .. } => Shard::ALL,
        }
    }

    /// A key has either one lock that writes it, or any number that add to it.
    pub fn add_committed(&mut self, mutation: &Mutation, header: &TxnHeader, commit_ts: Timestamp) {
        if commit_ts > self.get_upper_ts() {
            return;
        }
        self.partition_hashes.insert(commit_ts, header.partition_hash);
        let overlay =
            self.overlay.entry(mutation.key().clone()).or_insert(Overlay::Adds(BTreeMap::new()));
        match (mutation, overlay) {
            (Mutation::Add { increment, .. }, Overlay::Adds(adds)) => {
                _ = adds.insert(commit_ts, increment.delta)
            }
            (_, overlay) => {
                let expiry = mutation.get_expiry().map(|expiry| expiry.start_at(commit_ts));
                *overlay = Overlay::Version(Version {
                    commit_ts,
                    value: mutation.value().cloned(),
                    expiry,
                });
            }
        }
    }

    pub fn has_few_keys(&self) -> bool {
        matches!(&self.target, ReadTarget::Keys(keys) if keys.len() <= MAX_INLINE_KEYS)
    }

    /// `scan_count` counts the scans that the worker's current batch has tried.
    pub fn try_run_cached(
        &self,
        engine: &CachedEngine,
        scan_count: &mut usize,
    ) -> Option<Result<ReadResponse, Error>> {
        match &self.target {
            ReadTarget::Keys(keys) if keys.len() <= MAX_INLINE_KEYS => {
                let response =
                    self.read_keys(keys, |key| engine.get_cached(key, self.get_upper_ts()));
                Some(self.check_response(response.ok()?, engine))
            }
            &ReadTarget::Scan { ref range, is_reverse, row_limit, shard: Shard::ALL, .. }
                if row_limit as usize <= MAX_INLINE_KEYS
                    && self.overlay.is_empty()
                    && *scan_count < MAX_INLINE_SCANS_PER_BATCH =>
            {
                *scan_count += 1;
                let mut page = self.start_page(row_limit as usize);
                let add_row = &mut |key, version| page.add(key, Some(version));
                engine.scan_cached(range, self.get_upper_ts(), is_reverse, add_row).ok()?;
                Some(self.check_response(page.response, engine))
            }
            _ => None,
        }
    }

    /// Also returns the number of keys that the read has visited without returning them.
    pub fn run(&self, engine: &dyn Engine) -> (Result<ReadResponse, Error>, usize) {
        let (response, skipped_count) = match &self.target {
            ReadTarget::Keys(keys) => {
                let get = |key: &Key| Ok::<_, Infallible>(engine.get(key, self.get_upper_ts()));
                let Ok(response) = self.read_keys(keys, get);
                (response, 0)
            }
            ReadTarget::Scan { range, is_reverse, row_limit, .. } => {
                self.scan(engine, range, *is_reverse, *row_limit as usize)
            }
            ReadTarget::ScanWithPartitionHashes { range, row_limit } => {
                self.scan(engine, range, false, *row_limit as usize)
            }
        };
        (self.check_response(response, engine), skipped_count)
    }

    /// A collected version has no hash, and `check_response` then refuses the read.
    fn get_partition_hash(
        &self,
        engine: &dyn Engine,
        key: &Key,
        commit_ts: Timestamp,
        stored_hash: Option<u32>,
    ) -> u32 {
        let hash = self.partition_hashes.get(&commit_ts).copied().or(stored_hash);
        hash.or_else(|| engine.get_partition_hash(key, commit_ts)).unwrap_or_default()
    }

    fn check_response(
        &self,
        response: ReadResponse,
        engine: &(impl HistoryBounds + ?Sized),
    ) -> Result<ReadResponse, Error> {
        let Some(read_ts) = self.read_ts else { return Ok(response) };
        match &self.target {
            ReadTarget::Keys(keys) => {
                check_history(engine, read_ts, keys.iter().map(|key| KeyRange::from_key(key)))?
            }
            ReadTarget::Scan { range, .. } | ReadTarget::ScanWithPartitionHashes { range, .. } => {
                check_history(engine, read_ts, [range])?
            }
        }
        Ok(response)
    }

    fn start_page(&self, row_limit: usize) -> Page {
        let (read_ts, store) = (self.read_ts, self.store);
        let response =
            ReadResponse { rows: Default::default(), last_covered_key: None, read_ts, store };
        Page { response, row_limit, byte_count: 0, visited_count: 0 }
    }

    fn read_keys<E>(
        &self,
        keys: &[Key],
        get: impl Fn(&Key) -> Result<Option<Version>, E>,
    ) -> Result<ReadResponse, E> {
        let mut page = self.start_page(usize::MAX);
        for key in keys {
            if !page.add(key.clone(), apply_overlay(get(key)?, self.overlay.get(key))) {
                break;
            }
        }
        page.response.last_covered_key.take_if(|key| keys.last() == Some(key));
        Ok(page.response)
    }

    fn scan(
        &self,
        engine: &dyn Engine,
        range: &KeyRange,
        is_reverse: bool,
        row_limit: usize,
    ) -> (ReadResponse, usize) {
        let mut page = self.start_page(row_limit.min(MAX_READ_KEYS));
        // The next key of the overlay is last.
        let mut overlay = Vec::from_iter(&self.overlay);
        if !is_reverse {
            overlay.reverse();
        }
        let shard = self.get_shard();
        let has_hashes = matches!(self.target, ReadTarget::ScanWithPartitionHashes { .. });
        // `stored_hash` is that of the engine's version, if the scan has read it.
        let add_row = |page: &mut Page, key: Key, mut version: Option<Version>, stored_hash| {
            if let Some(Version { commit_ts, value, .. }) = &mut version {
                let get_hash = || self.get_partition_hash(engine, &key, *commit_ts, stored_hash);
                value.take_if(|_| shard != Shard::ALL && !shard.contains_change(|| &key, get_hash));
                if has_hashes && let Some(value) = value {
                    *value = [&get_hash().to_le_bytes()[..], value].concat().into();
                }
            }
            page.add(key, version)
        };
        // The scan may have omitted a deletion that is newer than the lock.
        let add_locked_row = |page: &mut Page, key: &Key, locked| {
            let stored = engine.get(key, self.get_upper_ts());
            add_row(page, key.clone(), apply_overlay(stored, Some(locked)), None)
        };
        let mut visit = |key: Key, version, stored_hash| {
            let is_before =
                |(next, _): &mut (&Key, _)| if is_reverse { **next > key } else { **next < key };
            while let Some((earlier_key, locked)) = overlay.pop_if(is_before) {
                if !add_locked_row(&mut page, earlier_key, locked) {
                    return false;
                }
            }
            let locked = overlay.pop_if(|(next, _)| **next == key).map(|(_, locked)| locked);
            add_row(&mut page, key, apply_overlay(Some(version), locked), stored_hash)
        };
        let read_ts = self.get_upper_ts();
        if self.has_requested_ts || has_hashes || shard != Shard::ALL {
            let visit = &mut |key, version, hash| visit(key, version, Some(hash));
            engine.scan_snapshot(range, read_ts, is_reverse, visit);
        } else {
            let visit = &mut |key, version| visit(key, version, None);
            engine.scan_live_rows(range, read_ts, is_reverse, visit);
        }
        while page.response.last_covered_key.is_none()
            && let Some((key, locked)) = overlay.pop()
        {
            add_locked_row(&mut page, key, locked);
        }
        let skipped_count = page.visited_count - page.response.rows.len();
        (page.response, skipped_count)
    }
}

#[cfg(test)]
mod tests {
    use torpor_engine::{MemoryEngine, WriteBatch};
    use torpor_proto::txn::CommittedWrite;

    use super::*;

    /// The engine omits the deletions of the keys with an even last byte.
    const KEYS: [&str; 4] = ["0", "1", "2", "4"];

    fn create_engine() -> MemoryEngine {
        let mutations = KEYS.map(|key| Mutation::Delete { key: key.into() });
        let write = CommittedWrite::new(Timestamp(5), TxnHeader::default(), mutations.into());
        let engine = MemoryEngine::new();
        engine.write(WriteBatch { writes: vec![write.into()], ..WriteBatch::default() });
        engine
    }

    fn scan_all_keys(lookup: &Lookup, is_reverse: bool) -> (ReadResponse, usize) {
        lookup.scan(&create_engine(), &KeyRange::default(), is_reverse, 100)
    }

    #[test]
    fn scan_visits_no_deletion_that_the_engine_can_skip() {
        let lookup = Lookup::new(ReadTarget::Keys(Default::default()), NodeId(4));
        assert_eq!(scan_all_keys(&lookup, false).1, 1);
    }

    #[test]
    fn skipped_deletion_hides_the_value_of_an_earlier_lock() {
        for (commit_ts, expected_count) in [(4, 0), (6, KEYS.len())] {
            let mut lookup = Lookup::new(ReadTarget::Keys(Default::default()), NodeId(4));
            for key in KEYS {
                let put = Mutation::Put { key: key.into(), value: "locked".into() };
                lookup.add_committed(&put, &TxnHeader::default(), Timestamp(commit_ts));
            }
            for is_reverse in [false, true] {
                assert_eq!(scan_all_keys(&lookup, is_reverse).0.rows.len(), expected_count);
            }
        }
    }
}
