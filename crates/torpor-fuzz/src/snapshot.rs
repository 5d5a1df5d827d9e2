//! Passes decoded snapshot messages to a worker and to the real engine.

use std::sync::Arc;

use bytes::Bytes;
use tempfile::TempDir;
use torpor_engine::{Engine, MemoryEngine, WriteBatch};
use torpor_proto::message::{DataChunk, RegionBody, RegionMessage, SnapshotOffer, SnapshotPull};
use torpor_proto::raft::LogPosition;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{KeyRange, LogIndex, MonotonicTime, NodeId, ReplicaId, Term, Timestamp, codec};
use torpor_rocksdb::RocksEngine;
use torpor_store::{Recovery, StoreConfig, Tuning, WorkerInput};

const EXPORT_BYTES: usize = 256;

/// The pulled range, and the content of the chunk's message.
pub type ChunkInput = (KeyRange, DataChunk, RangeSafePoints);

thread_local! {
    static ENGINE: (RocksEngine, TempDir) = {
        let directory = tempfile::tempdir().expect("the temporary directory is writable");
        (RocksEngine::open(directory.path(), 16 << 20).expect("a new engine opens"), directory)
    };
}

/// Offers the encoded region state to an empty store that the state names as a replica's.
pub fn offer_state(input: &[u8]) {
    let descriptor: RegionDescriptor =
        postcard::from_bytes(input).expect("a state starts with its descriptor");
    let Some(peer) = descriptor.list_peers().last() else { return };
    let config = StoreConfig {
        store: peer.store,
        incarnation: 1,
        placement_members: vec![NodeId(1)],
        worker_count: 1,
        seed: 0,
        version: Default::default(),
        tuning: Tuning::default(),
    };
    let now = MonotonicTime::default();
    let store = Recovery::new(Arc::new(MemoryEngine::default()))
        .and_then(|it| it.finish(config, now, false));
    let (_, mut workers) = store.expect("an empty store starts");
    let applied = LogPosition { index: LogIndex(1), term: Term(1) };
    let body = RegionBody::SnapshotOffer(Box::new(SnapshotOffer {
        omitted_locks: Vec::new(),
        log_start: Default::default(),
        leader_term: Some(applied.term),
        applied,
        state: Bytes::copy_from_slice(input),
        is_urgent: true,
        is_data_needed: false,
    }));
    let message = RegionMessage::new(descriptor.id, ReplicaId(1), peer.replica, body);
    workers[0].handle_input(now, WorkerInput::Message { from: NodeId(4), message });
    workers[0].flush(now);
}

/// A cursor starts with the byte of a key space, which a random one rarely does.
pub fn export_chunk(input: &[u8]) {
    let SnapshotPull { range, since, until, cursor, .. } =
        codec::decode(input).expect("the input was accepted");
    for prefix in ["", "r", "v", "vk\0\x01"] {
        let cursor = [prefix.as_bytes(), &cursor].concat().into();
        ENGINE.with(|(engine, _)| engine.export_chunk(&range, since, until, &cursor, EXPORT_BYTES));
    }
}

/// The engine must be able to read back whatever a store admits from a chunk.
pub fn import_chunk(input: &[u8]) {
    let (range, chunk, points): ChunkInput = codec::decode(input).expect("the input was accepted");
    let points = points.merge(&points.restrict_to(&range));
    points.check_history(&range, Timestamp::MAX).expect("no point is above the highest timestamp");
    if !chunk.is_valid_for(&range) {
        return;
    }
    let ranges = Vec::from_iter(chunk.list_keys().map(|key| KeyRange::from_key(key)));
    ENGINE.with(|(engine, _)| {
        engine.write(WriteBatch::from_chunk(chunk));
        for range in ranges {
            engine.scan(&range, Timestamp::MAX, false, &mut |_, _| true);
            engine
                .export_chunk(&range, Timestamp::ZERO, Timestamp::MAX, &Bytes::new(), EXPORT_BYTES)
                .expect("an empty cursor is valid");
        }
    });
}
