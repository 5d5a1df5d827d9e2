//! Compares what a pull has received with what the engine holds, before the replica relies on it.
//!
//! The counts cover every version and retry record up to the engine. One of each per chunk is also read
//! back after the last, which shows a loss inside the engine. The source takes no part.

use std::sync::Arc;

use parking_lot::Mutex;
use torpor_engine::{Engine, ItemCounts};
use torpor_proto::message::DataChunk;
use torpor_proto::txn::RetryKey;
use torpor_proto::{Key, Timestamp};

/// Only tasks use the state, one at a time.
#[derive(Clone, Default)]
pub(crate) struct TransferCheck(Arc<Mutex<CheckState>>);

#[derive(Default)]
struct CheckState {
    /// The engine has only the pull's versions in the range, which arrive by key and then newest first.
    is_creation: bool,
    last_key: Option<Key>,
    received: ItemCounts,
    stored: ItemCounts,
    versions: Vec<VersionSample>,
    retry_keys: Vec<RetryKey>,
}

/// What the check keeps of one chunk.
pub(super) struct ChunkSummary {
    pub counts: ItemCounts,
    last_key: Option<Key>,
    version: Option<VersionSample>,
    retry_key: Option<RetryKey>,
}

struct VersionSample {
    key: Key,
    commit_ts: Timestamp,
    /// It is the newest version of its key in the engine, and no deletion. So nothing collects it.
    is_live: bool,
}

impl VersionSample {
    fn is_missing(&self, engine: &dyn Engine) -> bool {
        let Self { key, commit_ts, is_live } = self;
        let is_stored = engine.get(key, *commit_ts).is_some_and(|it| it.commit_ts == *commit_ts);
        let range_safe_points = engine.get_range_safe_points_above(Timestamp::ZERO);
        let point_ts = (engine.get_gc_safe_point().history_ts)
            .max(range_safe_points.unwrap_or_default().get_key_ts(key));
        !is_stored && (*is_live || *commit_ts > point_ts)
    }
}

impl TransferCheck {
    pub(super) fn new(is_creation: bool) -> Self {
        Self(Arc::new(Mutex::new(CheckState { is_creation, ..CheckState::default() })))
    }

    /// Samples the items that are collected last. The keys are copied, since they share the chunk's memory.
    pub(super) fn summarize_chunk(&self, chunk: &DataChunk) -> ChunkSummary {
        let state = self.0.lock();
        let mut last_key = state.last_key.as_ref();
        let versions = (chunk.writes.iter())
            .flat_map(|write| write.mutations.iter().map(|mutation| (write.commit_ts, mutation)))
            .map(|(commit_ts, mutation)| {
                let is_newest = last_key.replace(mutation.key()) != Some(mutation.key());
                let is_live = state.is_creation && is_newest && !mutation.is_deletion();
                (is_live, commit_ts, mutation.key())
            });
        let version = versions.max().map(|(is_live, commit_ts, key)| VersionSample {
            key: Key::copy_from_slice(key),
            commit_ts,
            is_live,
        });
        let retry_keys = chunk.retry_records.iter().map(|record| &record.key);
        let retry_key = retry_keys.max_by_key(|key| key.first_try_ms).map(|key| RetryKey {
            anchor_key: Key::copy_from_slice(&key.anchor_key),
            ..key.clone()
        });
        let last_key = last_key.map(|key| Key::copy_from_slice(key));
        ChunkSummary { counts: ItemCounts::from_chunk(chunk), last_key, version, retry_key }
    }

    /// For a chunk that will not be requested again. `stored` is what the engine has taken with it.
    pub(super) fn record_chunk(&self, summary: ChunkSummary, stored: ItemCounts) {
        let mut state = self.0.lock();
        state.received += summary.counts;
        state.stored += stored;
        state.last_key = summary.last_key;
        state.versions.extend(summary.version);
        state.retry_keys.extend(summary.retry_key);
    }

    /// After the last chunk. Returns a description without keys, for the node's log.
    pub(super) fn find_mismatch(&self, engine: &dyn Engine) -> Option<String> {
        let CheckState { received, stored, versions, retry_keys, .. } = &*self.0.lock();
        if received != stored {
            return Some(format!("the source has sent {received}, but the engine has {stored}"));
        }
        if let Some(sample) = versions.iter().find(|sample| sample.is_missing(engine)) {
            return Some(format!("the engine lacks a version with commit_ts {}", sample.commit_ts));
        }
        let is_missing = |key: &&RetryKey| {
            engine.get_outcome(key).is_none()
                && key.first_try_ms >= engine.get_gc_safe_point().first_try_ms
        };
        let key = retry_keys.iter().find(is_missing)?;
        Some(format!("the engine lacks a retry record with first_try_ms {}", key.first_try_ms))
    }
}

#[cfg(test)]
mod tests {
    use torpor_engine::{MemoryEngine, WriteBatch};
    use torpor_proto::placement::GcSafePoint;
    use torpor_proto::range_safe_points::RangeSafePoints;
    use torpor_proto::txn::{CommittedWrite, Mutation};
    use torpor_proto::{KeyRange, codec};

    use super::*;
    use crate::region::Effects;

    const POINT: GcSafePoint = GcSafePoint { history_ts: Timestamp(9), first_try_ms: 9 };

    fn create_write(key: &'static str, commit_ts: u64, is_deletion: bool) -> CommittedWrite {
        let mutation = match is_deletion {
            true => Mutation::Delete { key: key.into() },
            false => Mutation::Put { key: key.into(), value: codec::encode(&commit_ts).into() },
        };
        CommittedWrite::new(Timestamp(commit_ts), Default::default(), vec![mutation])
    }

    /// Each has one item: a live row and its history, a deleted row and its history, and a retry record.
    fn create_chunks() -> Vec<DataChunk> {
        let versions = [("a", 2, false), ("a", 1, false), ("b", 4, true), ("b", 3, false)];
        let writes = versions.map(|(key, ts, is_deletion)| create_write(key, ts, is_deletion));
        let record = *Effects::for_write(writes[0].clone().into(), 5, None).record.unwrap();
        let chunks = writes.map(|write| DataChunk { writes: vec![write], ..Default::default() });
        [&chunks[..], &[DataChunk { retry_records: vec![record], ..Default::default() }]].concat()
    }

    /// The engine reports every chunk as taken, but lacks the one at `lost_index`.
    fn transfer_chunks(is_creation: bool, lost_index: usize) -> (TransferCheck, MemoryEngine) {
        let (check, engine) = (TransferCheck::new(is_creation), MemoryEngine::new());
        for (index, chunk) in create_chunks().into_iter().enumerate() {
            check.record_chunk(check.summarize_chunk(&chunk), ItemCounts::from_chunk(&chunk));
            if index != lost_index {
                engine.write(WriteBatch::from_chunk(chunk));
            }
        }
        (check, engine)
    }

    #[test]
    fn each_chunk_that_the_engine_has_lost_is_a_mismatch() {
        for is_creation in [false, true] {
            for lost_index in 0..=5 {
                let (check, engine) = transfer_chunks(is_creation, lost_index);
                assert_eq!(check.find_mismatch(&engine).is_some(), lost_index < 5, "{lost_index}");
            }
        }
    }

    #[test]
    fn collection_explains_the_absence_of_everything_but_a_live_row() {
        for lost_index in 0..=5 {
            let (check, engine) = transfer_chunks(true, lost_index);
            engine.raise_gc_safe_point(POINT);
            assert_eq!(check.find_mismatch(&engine).is_some(), lost_index == 0, "{lost_index}");
        }
    }

    #[test]
    fn collection_by_a_range_safe_point_is_no_mismatch() {
        let (check, engine) = transfer_chunks(true, usize::MAX);
        let held_ranges = [KeyRange::from_key(b"c")];
        let points = RangeSafePoints::from_ranges(&held_ranges, Timestamp::ZERO, POINT.history_ts);
        engine.raise_range_safe_points(&points);
        assert_eq!((engine.get(b"b", Timestamp::MAX), check.find_mismatch(&engine)), (None, None));
    }

    #[test]
    fn chunk_that_the_engine_has_not_taken_is_a_mismatch_after_its_collection_too() {
        for chunk in create_chunks() {
            let (check, engine) = (TransferCheck::new(false), MemoryEngine::new());
            engine.raise_gc_safe_point(POINT);
            check.record_chunk(check.summarize_chunk(&chunk), ItemCounts::default());
            assert!(check.find_mismatch(&engine).is_some(), "{chunk:?}");
        }
    }
}
