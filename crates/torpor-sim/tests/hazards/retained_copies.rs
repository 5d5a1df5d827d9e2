//! A store that has missed a split or a merge keeps its old rows while it pulls the later versions.

use std::time::Duration;

use torpor_proto::region::RegionAction;
use torpor_proto::{Key, NodeId, Timestamp};
use torpor_sim::{FaultId, NodeSet, filters, get_key};

use crate::disasters::{
    assert_in_gap, assert_keys_are_served, count_retained_keys, create_script_with_config,
    recover_regions,
};
use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

/// Longer than released rows wait for their deletion.
const PULL_DURATION: Duration = Duration::from_secs(12);

/// A snapshot has one chunk for each version.
fn create_script(seed: u64) -> Script {
    let mut config = create_config(6, 2);
    (config.seed, config.store_tuning.snapshot_chunk_bytes) = (seed, 1);
    create_script_with_config(config)
}

fn get_child_key(offset: usize) -> Key {
    get_key(REGION, SPLIT_KEY_INDEX + offset)
}

/// Writes `keys`, and restarts the other voters, so that no log has the entries that `store` lacks.
/// Returns the first commit timestamp.
fn miss_writes(script: &mut Script, store: NodeId, keys: &[Key]) -> Timestamp {
    let timestamps = Vec::from_iter(keys.iter().map(|key| script.put(key, "missed").unwrap()));
    script.advance(SECOND);
    for other in (script.get_replica_stores(REGION) - NodeSet::from(store)).iter() {
        script.flush_engine(other);
        script.restart_node(other);
        script.advance(MAX_LAG);
    }
    timestamps[0]
}

/// Returns the fault of the first follower, and the timestamp of its first missed write to the child.
fn miss_split(script: &mut Script) -> (FaultId, Timestamp) {
    let store = script.followers[0];
    let absence = script.cut_power(store);
    script.advance(SECOND);
    script.start_split();
    script.advance(SECOND);
    let keys = [get_child_key(1), get_child_key(2), get_child_key(3), get_key(REGION, 1)];
    (absence, miss_writes(script, store, &keys))
}

fn hold_chunks(script: &mut Script, store: NodeId) -> FaultId {
    script.hold_messages(NodeSet::ALL, store, filters::SNAPSHOT_CHUNKS)
}

#[test]
fn missed_split_is_recovered_from_a_store_that_was_pulling() {
    for (is_log_only, is_restarted) in [(false, false), (false, true), (true, false), (true, true)]
    {
        println!("is_log_only: {is_log_only}, is_restarted: {is_restarted}");
        let script = &mut create_script(0);
        let (leader, [survivor, follower]) = script.get_roles();
        let (absence, missed_ts) = miss_split(script);
        hold_chunks_until_loss(script, absence, |script| {
            if is_log_only {
                script.cut_power(follower);
                script.advance(MAX_LAG);
                script.put(&get_child_key(1), "logged").unwrap();
            }
            script.advance(PULL_DURATION);
            assert_eq!(script.inspect_replica(CHILD, survivor).is_some(), is_log_only);
            if is_restarted {
                script.restart_node(survivor);
                script.advance(PULL_DURATION);
            }
            script.cut_power(leader);
            if !is_log_only {
                script.cut_power(follower);
            }
        });

        let (_, report) = recover_regions(script, &[leader, follower]);
        assert_in_gap(&report, &get_child_key(1), missed_ts);
        script.restart_node(survivor);
        assert_keys_are_served(script);
    }
}

/// Ends the `absence` of the first follower, which receives no chunk while `lose_stores` runs.
fn hold_chunks_until_loss(
    script: &mut Script,
    absence: FaultId,
    lose_stores: impl FnOnce(&mut Script),
) {
    let chunks = hold_chunks(script, script.followers[0]);
    script.repair(absence);
    lose_stores(script);
    script.repair(chunks);
}

#[test]
fn missed_split_is_recovered_after_each_chunk() {
    for (chunk_count, is_restarted) in (1..=6).flat_map(|it| [(it, false), (it, true)]) {
        println!("chunk_count: {chunk_count}, is_restarted: {is_restarted}");
        let script = &mut create_script(chunk_count);
        let (leader, [survivor, follower]) = script.get_roles();
        let (absence, _) = miss_split(script);
        let expected_count = script.get_count("snapshot_chunks") + chunk_count;
        script.repair(absence);
        script.wait_until(2 * MAX_LAG, |it| it.get_count("snapshot_chunks") >= expected_count);
        let lost = [leader, follower];
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        if is_restarted {
            script.restart_node(survivor);
        }

        recover_regions(script, &lost);
        assert_keys_are_served(script);
    }
}

/// The target's snapshot discards its replica, and the source's replica is removed.
#[test]
fn missed_merge_is_recovered_from_a_store_that_was_pulling() {
    for split_key in [None, Some(get_key(NEXT_REGION, 2))] {
        let script = &mut create_script(0);
        let (leader, [survivor, follower]) = script.get_roles();
        let held = script.merge_without_telling(survivor);
        let absence = script.cut_power(survivor);
        script.repair(held);
        script.advance(SECOND);
        if let Some(key) = split_key {
            script.send_action(REGION, RegionAction::Split { key, child: CHILD });
        }
        let keys = [get_key(NEXT_REGION, 1), get_key(NEXT_REGION, 3)];
        let missed_ts = miss_writes(script, survivor, &keys);
        hold_chunks_until_loss(script, absence, |script| {
            script.advance(PULL_DURATION);
            assert!(script.get_count("replicas_discarded") > 0);
            [leader, follower].into_iter().for_each(|store| _ = script.cut_power(store));
        });

        let (_, report) = recover_regions(script, &[leader, follower]);
        assert_in_gap(&report, &keys[0], missed_ts);
        assert_keys_are_served(script);
    }
}

/// The deletion arrives in a chunk, and is collected before the last restart replays the parent's put.
#[test]
fn copy_is_updated_despite_a_crash_after_any_step() {
    let steps = ["ranges_retained", "snapshot_chunks", "replicas_created"];
    for (step, delay_ms) in steps.into_iter().flat_map(|it| [0, 1, 2, 3, 5, 8].map(|ms| (it, ms))) {
        println!("step: {step}, delay_ms: {delay_ms}");
        let mut config = create_collection_config();
        (config.region_count, config.seed) = (1, delay_ms.into());
        config.settings.history_retention = 20 * SECOND;
        config.store_tuning.snapshot_chunk_bytes = 1;
        let mut script = Script::new(config);
        let (store, keys) = (script.followers[0], [0, 1, 2].map(get_child_key));
        keys.iter().for_each(|key| _ = script.put(key, "parent").unwrap());
        script.advance(SECOND);
        let cut = script.cut_links(store, script.get_stores());
        script.start_split();
        script.advance(SECOND);
        script.put(&keys[1], "child").unwrap();
        script.delete_key(keys[2].clone());
        script.advance(7 * SECOND);
        script.repair(cut);

        script.wait_for_count(step, MAX_LAG);
        script.advance(delay_ms * MILLISECOND);
        script.restart_node(store);
        script.advance(25 * SECOND);
        assert_eq!(count_retained_keys(&mut script, store), 0);
        script.restart_node(store);
        for (key, expected) in keys.iter().zip([Some("parent"), Some("child"), None]) {
            assert_eq!(script.get(key, store), Ok(expected.map(Into::into)));
        }
        assert_eq!(script.get_count("ranges_released"), 0);
        script.run_checkers();
    }
}

#[test]
fn copy_is_replaced_if_a_deletion_is_collected_during_its_pull() {
    let mut config = create_collection_config();
    config.settings.history_retention = 20 * SECOND;
    run_script_with_config(config, |script| {
        let (store, keys) = (script.followers[0], [0, 1].map(get_child_key));
        keys.iter().for_each(|key| _ = script.put(key, "parent").unwrap());
        script.advance(SECOND);
        let cut = script.cut_links(store, script.get_stores());
        script.start_split();
        script.advance(SECOND);
        script.delete_key(keys[1].clone());
        script.advance(7 * SECOND);
        let pulls = script.hold_messages(store, NodeSet::ALL, SNAPSHOT_PULLS);
        script.repair(cut);
        script.advance(25 * SECOND);
        assert_eq!(script.get_count("replacing_pulls"), 0);
        script.repair(pulls);

        script.advance(2 * MAX_LAG);
        assert_eq!(script.get(&keys[0], store), Ok(Some("parent".into())));
        assert_eq!(script.get(&keys[1], store), Ok(None));
        assert!(script.get_count("replacing_pulls") > 0);
        assert_eq!(script.get_count("ranges_released"), 0);
    });
}
