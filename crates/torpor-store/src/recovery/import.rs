//! Replays the chunks of snapshots.
//!
//! A chunk after the [stored prefix](super::stored_prefix) can still be older than the engine's record of
//! its region, if the replica then applied entries that it had logged before. They are not applied again,
//! and one may have deleted a key whose deletion is collected by now. So no version that the replica's
//! state covers is written again.

use torpor_proto::RegionId;
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;

use super::Recovery;
use torpor_engine::WriteBatch;

impl Recovery {
    pub(super) fn replay_import(
        &mut self,
        region: RegionId,
        mut chunk: DataChunk,
        point: GcSafePoint,
    ) {
        self.engine.raise_gc_safe_point(point);
        // The state of a log-only replica covers no version.
        let is_log_only = self.log_only_replicas.contains_key(&region);
        if let Some(record) = self.records.get(&region).filter(|_| !is_log_only) {
            chunk.writes.retain_mut(|write| {
                let commit_ts = write.commit_ts;
                write.mutations.retain(|it| !record.state.covers_version(it.key(), commit_ts));
                !write.mutations.is_empty()
            });
        }
        self.write_versions(WriteBatch::from_chunk(chunk));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_proto::region::RegionDescriptor;
    use torpor_proto::txn::{Anchor, AttemptId, CommittedWrite, Mutation, TxnHeader};
    use torpor_proto::{Epoch, KeyRange, MonotonicTime, ReplicaId, Timestamp, codec};

    use super::*;
    use crate::StoreConfig;
    use crate::region::{
        HeldData, Lock, LockContent, LogItem, RegionRecord, RegionState, StoredRegion, Tombstone,
    };
    use torpor_engine::{Engine, MemoryEngine};

    const REGION: RegionId = RegionId(7);
    const KEYS: [&str; 2] = ["a", "b"];
    const TOMBSTONE: Tombstone = Tombstone::Removed(ReplicaId(1));

    fn create_put(key: &'static str) -> Mutation {
        Mutation::Put { key: key.into(), value: "imported".into() }
    }

    fn create_record() -> RegionRecord {
        let descriptor = RegionDescriptor {
            id: REGION,
            epoch: Epoch(1),
            range: KeyRange::default(),
            voters: Default::default(),
            replica_move: None,
        };
        RegionRecord::for_new_region(ReplicaId(2), RegionState::new(descriptor))
    }

    /// Replays a chunk with `KEYS` at timestamp 5, and then `next_item`, on an engine that has no rows.
    /// Returns the keys that it has afterwards.
    fn replay_chunk(stored: StoredRegion, next_item: Option<LogItem>) -> Vec<&'static str> {
        let engine = Arc::new(MemoryEngine::new());
        let region_records = vec![(REGION, codec::encode(&stored))];
        engine.write(WriteBatch { region_records, ..WriteBatch::default() });
        let writes = KEYS.map(|key| {
            CommittedWrite::new(Timestamp(5), TxnHeader::default(), vec![create_put(key)])
        });
        let chunk = Box::new(DataChunk { writes: writes.into(), ..DataChunk::default() });
        let mut items =
            vec![LogItem::Import { region: REGION, chunk, gc_safe_point: Default::default() }];
        items.extend(next_item);
        let mut recovery = Recovery::new(engine.clone()).unwrap();
        recovery.replay_log(|visit| visit(&codec::encode(&items))).unwrap();
        let config = StoreConfig::create_for_test();
        recovery.finish(config, MonotonicTime(0), false).unwrap();
        KEYS.into_iter()
            .filter(|key| engine.get(key.as_bytes(), Timestamp::MAX).is_some())
            .collect()
    }

    #[test]
    fn old_lock_lets_a_replayed_chunk_write_only_the_locked_key() {
        let content = LockContent {
            header: TxnHeader::default(),
            first_try_ms: 0,
            anchor: Anchor::Remote,
            read_spans: Vec::new(),
            mutations: vec![create_put("b")],
        };
        let attempt = AttemptId { begin_ts: Timestamp(1), nonce: 0 };
        let mut record = create_record();
        record.state.locks.push(Lock {
            attempt,
            min_commit_ts: Timestamp(2),
            content: Arc::new(content),
        });
        assert_eq!(replay_chunk(StoredRegion::Replica(record.clone()), None), KEYS);
        record.state.summary.newest_commit_ts = Timestamp(9);
        assert_eq!(replay_chunk(StoredRegion::Replica(record), None), ["b"]);
    }

    #[test]
    fn chunk_of_a_merged_region_is_not_replayed() {
        let removal = LogItem::Tombstone { region: REGION, tombstone: TOMBSTONE };
        assert!(replay_chunk(StoredRegion::Tombstone(TOMBSTONE), Some(removal)).is_empty());
    }

    #[test]
    fn chunk_is_replayed_only_if_it_follows_a_log_only_record() {
        let (mut record, data) = (create_record(), HeldData::Through(Timestamp(1)));
        record.state.summary.newest_commit_ts = Timestamp(9);
        let item = LogItem::LogOnly(Box::new(record.clone()), data);
        assert_eq!(replay_chunk(StoredRegion::LogOnly(record.clone(), data), None), KEYS);
        assert!(replay_chunk(StoredRegion::LogOnly(record, data), Some(item)).is_empty());
    }

    #[test]
    fn chunk_that_follows_a_tombstone_is_replayed() {
        for next_item in [Some(LogItem::Snapshot(Box::new(create_record()))), None] {
            assert_eq!(replay_chunk(StoredRegion::Tombstone(TOMBSTONE), next_item), KEYS);
        }
    }
}
