//! A read of changes is bounded by its work, also if it finds nothing.

use std::sync::Arc;

use torpor_engine::{Engine, MAX_CHANGE_PAGE_STEPS, WriteBatch};
use torpor_proto::feed::Shard;
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{KeyRange, Timestamp};
use torpor_rocksdb::RocksEngine;

#[test]
fn search_through_the_writes_of_other_keys_takes_several_pages_and_misses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), 64 << 20).unwrap();
    // Each write has its own bucket of the change index, and is at its first timestamp.
    let writes = Vec::from_iter((1..=20_000).map(|index| {
        let key = if index % 1000 < 3 { "rare" } else { "other" };
        let (commit_ts, delete) =
            (Timestamp::from_physical_ms(index << 12), Mutation::Delete { key: key.into() });
        Arc::new(CommittedWrite::new(commit_ts, Default::default(), vec![delete]))
    }));
    engine.write(WriteBatch { writes: writes.clone(), ..WriteBatch::default() });
    engine.flush();

    let (range, to) = (KeyRange::from_key(b"rare"), writes[writes.len() - 1].commit_ts);
    let (mut from, mut actual, mut page_count) = (Timestamp::ZERO, Vec::new(), 0);
    while from < to {
        let page = engine.read_changes(&range, Shard::ALL, from, to, 1 << 20);
        assert!(page.to > from && page.step_count < MAX_CHANGE_PAGE_STEPS + 1000);
        (from, page_count) = (page.to, page_count + 1);
        actual.extend(page.writes);
    }
    assert!(page_count > 1);
    assert!(actual.iter().eq(writes.iter().filter(|write| write.mutations[0].key() == "rare")));
}
