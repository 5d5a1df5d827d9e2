//! Restarts with region records from different moments, and after interrupted checkpoints.

use std::time::Duration;

use torpor_proto::region::RegionAction;
use torpor_proto::{Key, RegionId};
use torpor_sim::{ClusterConfig, Fault, get_key};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

/// The index of the worker that owns `REGION`, of two or three.
const PARENT_WORKER: usize = 1;
/// The same for `CHILD` and `NEXT_REGION`.
const CHILD_WORKER: usize = 0;

/// Only the script starts checkpoints.
fn create_restart_config() -> ClusterConfig {
    ClusterConfig { checkpoint_interval: 100_000 * SECOND, ..create_collection_config() }
}

/// Runs `steps`, which put and delete `key`, between the records of a follower's two workers. That
/// store then restarts after the deletion has been collected.
fn check_deletion_between_records(
    script: &mut Script,
    late_worker: usize,
    key: &Key,
    steps: impl Fn(&mut Script),
) {
    let store = script.followers[0];
    script.start_skewed_checkpoint(store, late_worker, 10 * SECOND);
    script.advance(100 * MILLISECOND);
    steps(script);
    script.advance(20 * SECOND);
    assert_eq!(script.get_coverage().get_count("simulator", "store_checkpoints"), 1);
    script.flush_engine(store);
    script.restart_node(store);
    script.advance(MAX_LAG);
    assert_eq!(script.get(key, store), Ok(None));
}

fn split_and_delete(script: &mut Script, key: &Key) {
    script.start_split();
    script.advance(SECOND);
    script.delete_key(key.clone());
}

#[test]
fn key_that_a_child_deleted_stays_deleted_after_a_restart() {
    let key = get_key(REGION, SPLIT_KEY_INDEX);
    run_script_with_config(create_restart_config(), |script| {
        check_deletion_between_records(script, CHILD_WORKER, &key, |script| {
            script.put(&key, "deleted").unwrap();
            split_and_delete(script, &key);
        });
    });
}

#[test]
fn key_that_was_deleted_after_a_merge_stays_deleted_after_a_restart() {
    let key = get_key(NEXT_REGION, 1);
    run_script_with_config(create_restart_config(), |script| {
        check_deletion_between_records(script, PARENT_WORKER, &key, |script| {
            script.put(&key, "deleted").unwrap();
            script.merge_regions();
            script.delete_key(key.clone());
        });
    });
}

#[test]
fn key_that_a_merged_child_deleted_stays_deleted_after_a_restart() {
    let key = get_key(REGION, SPLIT_KEY_INDEX);
    run_script_with_config(create_restart_config(), |script| {
        check_deletion_between_records(script, CHILD_WORKER, &key, |script| {
            script.put(&key, "deleted").unwrap();
            split_and_delete(script, &key);
            let source = Box::new(script.get_descriptor(CHILD));
            script.send_action(REGION, RegionAction::Merge { source });
            script.wait_for_count("merges", SECOND);
        });
    });
}

#[test]
fn pulled_key_that_a_child_deleted_stays_deleted_after_a_restart() {
    let key = get_key(REGION, SPLIT_KEY_INDEX);
    run_script_with_config(create_restart_config(), |script| {
        let follower = script.followers[0];
        let cut = script.make_snapshot_necessary(follower);
        check_deletion_between_records(script, CHILD_WORKER, &key, |script| {
            script.repair(cut);
            script.wait_for_count("snapshot_chunks", MAX_LAG);
            assert_eq!(script.get(&key, follower).unwrap().unwrap(), "new");
            split_and_delete(script, &key);
        });
    });
}

/// The first outage precedes the handoff. The second follows the parent's record, and precedes the child's.
#[test]
fn child_that_a_restart_created_survives_an_outage_in_the_next_checkpoint() {
    for has_log_items in [true, false] {
        run_script_with_config(create_restart_config(), |script| {
            let (leader, stores) = (script.leader, script.get_stores());
            let key = get_key(REGION, SPLIT_KEY_INDEX);
            script.put(&key, "child").unwrap();
            for store in stores.iter() {
                script.inject(Fault::PauseWorker { store, worker_index: CHILD_WORKER });
            }
            script.start_split();
            script.wait_until(SECOND, |script| script.get_count("splits") == 3);
            script.advance(50 * MILLISECOND);
            stores.iter().for_each(|store| _ = script.cut_power(store));
            script.repair_all();
            if has_log_items {
                script.advance(MAX_LAG);
                script.put(&key, "child").unwrap();
            } else {
                script.cut_links(stores, stores);
                script.advance(MAX_LAG);
            }
            for store in stores.iter() {
                assert!(script.inspect_replica(CHILD, store).is_some());
                script.start_skewed_checkpoint(store, CHILD_WORKER, 10 * SECOND);
            }
            script.advance(SECOND);
            for store in stores.iter() {
                script.flush_engine(store);
                script.cut_power(store);
            }

            script.repair_all();
            script.advance(MAX_LAG);
            assert_eq!(script.get(&key, leader).unwrap().unwrap(), "child");
        });
    }
}

#[test]
fn checkpoint_waits_for_no_split_that_follows_its_records() {
    /// The third worker owns it.
    const LATER_CHILD: RegionId = RegionId(3 << 40);
    let config = ClusterConfig { worker_counts: vec![3; 3], ..create_restart_config() };
    run_script_with_config(config, |script| {
        let store = script.followers[0];
        script.start_skewed_checkpoint(store, PARENT_WORKER, 150 * MILLISECOND);
        script.advance(50 * MILLISECOND);
        let [first_pause, _] =
            [0, 2].map(|worker_index| script.inject(Fault::PauseWorker { store, worker_index }));
        script.start_split();
        script.advance(200 * MILLISECOND);
        script.send_action(
            REGION,
            RegionAction::Split { key: get_key(REGION, 2), child: LATER_CHILD },
        );
        script.wait_until(SECOND, |script| script.get_count("splits") == 6);
        script.repair(first_pause);
        script.advance(100 * MILLISECOND);

        assert!(script.inspect_replica(LATER_CHILD, store).is_none());
        assert_eq!(script.get_coverage().get_count("simulator", "store_checkpoints"), 1);
    });
}

/// An open bug: a pull replaces rows only after a checkpoint, which waits for every worker.
/// The checkers run after the failed assertion, and their report replaces its message.
#[test]
#[should_panic(expected = "P5 silence")]
fn blocked_snapshot_does_not_wait_for_a_late_worker() {
    check_snapshot_behind_late_worker(10 * SECOND, true);
}

#[test]
fn snapshot_arrives_if_no_worker_is_late() {
    for has_collected_deletion in [false, true] {
        check_snapshot_behind_late_worker(Duration::ZERO, has_collected_deletion);
    }
}

#[test]
fn snapshot_after_a_missed_merge_without_a_deletion_waits_for_no_late_worker() {
    check_snapshot_behind_late_worker(10 * SECOND, false);
}

/// Returns once the first follower is back. A snapshot has one chunk per key, and only a collected
/// deletion makes it wait for a checkpoint.
fn miss_merge(script: &mut Script, skew: Duration, has_collected_deletion: bool) {
    let lagging = script.followers[0];
    script.put(&get_key(NEXT_REGION, 0), "source").unwrap();
    let held = script.merge_without_telling(lagging);
    let cut = script.make_snapshot_necessary(lagging);
    if has_collected_deletion {
        script.collect_deletion();
    }
    script.start_skewed_checkpoint(lagging, CHILD_WORKER, skew);
    script.repair(held);
    script.repair(cut);
}

fn create_rebuild_config(has_collected_deletion: bool) -> ClusterConfig {
    let config = create_snapshot_config();
    match has_collected_deletion {
        true => ClusterConfig { store_tuning: config.store_tuning, ..create_collection_config() },
        false => config,
    }
}

fn check_snapshot_behind_late_worker(skew: Duration, has_collected_deletion: bool) {
    run_script_with_config(create_rebuild_config(has_collected_deletion), |script| {
        miss_merge(script, skew, has_collected_deletion);
        if !skew.is_zero() && has_collected_deletion {
            script.wait_for_count("replacing_pulls", MAX_LAG);
        }
        script.advance(MAX_LAG);
        assert!(script.get_count("replicas_created") > 0, "the snapshot is blocked after MAX_LAG");
        assert_eq!(script.get_count("replacing_pulls") > 0, has_collected_deletion);
    });
}

#[test]
fn majority_that_needs_a_blocked_snapshot_does_not_wait_for_a_late_worker() {
    for (has_collected_deletion, step) in [(false, "replicas_discarded"), (true, "replacing_pulls")]
    {
        run_script_with_config(create_rebuild_config(has_collected_deletion), |script| {
            miss_merge(script, MAX_LAG, has_collected_deletion);
            let checkpoint_time = script.get_time() + MAX_LAG;
            script.wait_for_count(step, MAX_LAG);
            let node = script.followers[1];
            script.inject(Fault::Crash { node, is_power_loss: false });
            script.put(&get_key(REGION, 0), "newer").unwrap();
            assert!(script.get_time() < checkpoint_time, "the put has waited for the checkpoint");
            assert!(script.measure_max_lag(MAX_LAG) < MAX_LAG);
        });
    }
}
