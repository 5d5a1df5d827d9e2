//! A new replica receives every version that its source has sent.

use torpor_proto::NodeId;
use torpor_proto::operator::OperatorRequest;
use torpor_sim::{ClusterConfig, NodeSet, filters, get_key};

use crate::fixture::*;

const LIVE_KEY_COUNT: usize = 8;
const MIN_TABLE_BYTES: usize = 1000;

/// Each chunk has one version, and each region is measured when it goes idle.
fn create_transfer_config() -> ClusterConfig {
    let mut config = ClusterConfig { worker_counts: vec![2; 6], ..create_collection_config() };
    config.store_tuning.snapshot_chunk_bytes = 1;
    config.store_tuning.min_table_bytes = MIN_TABLE_BYTES as u64;
    config.store_tuning.split_bytes = 16 * MIN_TABLE_BYTES as u64;
    config
}

fn find_move_target(script: &Script) -> NodeId {
    let mut candidates = (script.get_stores() - script.get_replica_stores(REGION)).iter();
    candidates.find(|store| is_same_zone(*store, script.followers[0])).unwrap()
}

#[test]
fn new_replica_keeps_its_first_chunks_when_history_expires_during_the_pull() {
    run_script_with_config(create_transfer_config(), |script| {
        let keys = Vec::from_iter((0..LIVE_KEY_COUNT).map(|index| get_key(REGION, index)));
        for key in &keys {
            script.put(key, "new").unwrap();
        }
        let (client, large_key) = (script.consumer, get_key(REGION, LIVE_KEY_COUNT));
        let draft = create_draft(std::slice::from_ref(&large_key), vec![1; 2 * MIN_TABLE_BYTES]);
        script.execute(client, async |session| session.commit(draft).await).unwrap();
        script.delete_key(large_key);
        script.advance(2 * SECOND);

        let (key, to) = (script.key.clone(), find_move_target(script));
        let operation = script.start_operation(OperatorRequest::Move { key, to }, 30 * SECOND);
        for _ in 0..LIVE_KEY_COUNT / 2 {
            script.expect_message(filters::SNAPSHOT_CHUNKS);
        }
        let pulls = script.hold_messages(to, NodeSet::ALL, SNAPSHOT_PULLS);
        script.advance(8 * SECOND);
        script.repair(pulls);
        script.wait_for_task(operation).unwrap().unwrap();

        for key in &keys {
            assert_eq!(script.get(key, to), Ok(Some("new".into())), "{key:?}");
        }
        assert!(script.get_count("table_ingestions") > 0);
    });
}
