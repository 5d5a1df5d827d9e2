//! A replica receives every version that its source has sent.

use torpor_proto::operator::OperatorRequest;
use torpor_proto::{KeyRange, NodeId};
use torpor_sim::{ClusterConfig, NodeSet, Property, filters, get_key};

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

/// Once `store` has imported `key_index` 1 of its pull, removes that key from its engine. The transfer
/// must be repeated, and then be complete.
fn lose_pulled_key(mut script: Script, store: NodeId) {
    let (key, initial_count) = (get_key(REGION, 1), script.get_count("snapshot_chunks"));
    // The first key has two versions.
    script.wait_until(MAX_LAG, |it| it.get_count("snapshot_chunks") >= initial_count + 3);
    script.delete_from_engine(store, &KeyRange::from_key(&key));
    script.wait_for_count("transfer_mismatches", MAX_LAG);
    script.advance(10 * SECOND);

    assert_eq!(script.get(&key, store), Ok(Some("new".into())));
    assert_eq!(script.get_count("transfer_mismatches"), 1);
    script.run_checkers_except(&[Property::Transfers]);
}

fn create_script(store_count: usize) -> Script {
    Script::new(ClusterConfig { worker_counts: vec![2; store_count], ..create_snapshot_config() })
}

#[test]
fn creation_that_the_engine_has_lost_a_part_of_is_repeated() {
    let mut script = create_script(6);
    for index in 0..LIVE_KEY_COUNT {
        script.put(&get_key(REGION, index), "new").unwrap();
    }
    let (key, to) = (script.key.clone(), find_move_target(&script));
    script.start_operation(OperatorRequest::Move { key, to }, 30 * SECOND);
    lose_pulled_key(script, to);
}

#[test]
fn incremental_pull_that_the_engine_has_lost_a_part_of_is_repeated() {
    let mut script = create_script(3);
    let follower = script.followers[0];
    let cut = script.make_snapshot_necessary(follower);
    script.repair(cut);
    lose_pulled_key(script, follower);
}

#[test]
fn pull_of_a_log_only_replica_that_the_engine_has_lost_a_part_of_is_repeated() {
    let mut script = create_script(3);
    let [follower, absent] = script.followers;
    let cut = script.make_snapshot_necessary(follower);
    let chunks = script.hold_messages(NodeSet::ALL, follower, filters::SNAPSHOT_CHUNKS);
    script.cut_links(absent, script.get_stores());
    script.repair(cut);
    script.wait_for_count("log_only_starts", MAX_LAG);
    script.repair(chunks);
    lose_pulled_key(script, follower);
}

#[test]
fn table_that_a_restart_interrupts_is_pulled_again_from_its_start() {
    let mut config = create_transfer_config();
    config.store_tuning.min_table_bytes = 0;
    run_script_with_config(config, |script| {
        let keys = Vec::from_iter((0..LIVE_KEY_COUNT).map(|index| get_key(REGION, index)));
        for key in &keys {
            script.put(key, "new").unwrap();
        }
        let (key, to) = (script.key.clone(), find_move_target(script));
        let operation = script.start_operation(OperatorRequest::Move { key, to }, 30 * SECOND);
        for _ in 0..LIVE_KEY_COUNT / 2 {
            script.expect_message(filters::SNAPSHOT_CHUNKS);
        }
        script.restart_node(to);
        script.wait_for_task(operation).unwrap().unwrap();

        for key in &keys {
            assert_eq!(script.get(key, to), Ok(Some("new".into())), "{key:?}");
        }
    });
}

#[test]
fn rows_of_a_pull_through_the_write_buffer_survive_a_power_loss() {
    let mut config = ClusterConfig { checkpoint_interval: 3600 * SECOND, ..create_config(6, 4) };
    config.store_tuning.min_table_bytes = u64::MAX;
    run_script_with_config(config, |script| {
        let keys = Vec::from_iter((0..LIVE_KEY_COUNT).map(|index| get_key(REGION, index)));
        for key in &keys {
            script.put(key, "new").unwrap();
        }
        let (key, to) = (script.key.clone(), find_move_target(script));
        let operation = script.start_operation(OperatorRequest::Move { key, to }, 30 * SECOND);
        script.wait_for_task(operation).unwrap().unwrap();
        script.restart_node(to);
        script.advance(MAX_LAG);

        for key in &keys {
            assert_eq!(script.get(key, to), Ok(Some("new".into())), "{key:?}");
        }
        assert_eq!(script.get_count("table_ingestions"), 0);
    });
}
