//! A replica that has missed a change of its region still holds the keys of another one.

use torpor_proto::region::RegionAction;
use torpor_proto::{Key, NodeId};
use torpor_sim::{Fault, FaultId, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

#[track_caller]
fn assert_child_values(script: &mut Script, store: NodeId, expected: &[Option<&'static str>]) {
    for (offset, value) in expected.iter().enumerate() {
        let actual = script.get(&get_key(REGION, SPLIT_KEY_INDEX + offset), store);
        assert_eq!(actual, Ok(value.map(Into::into)), "at offset {offset}");
    }
}

#[test]
fn child_votes_beside_its_outdated_parent_and_gets_the_rows_from_the_late_split() {
    for has_child_written in [false, true] {
        run_script(|script| {
            let [follower, other] = script.followers;
            script.put(&get_key(REGION, SPLIT_KEY_INDEX), "parent").unwrap();
            let parent_messages = script.hold_messages(NodeSet::ALL, follower, MESSAGES_OF_REGION);
            script.start_split();
            script.wait_for_count("splits", SECOND);
            if has_child_written {
                script.put(&get_key(REGION, SPLIT_KEY_INDEX + 1), "missed").unwrap();
            }
            script.cut_power(other);
            script.wait_until(MAX_LAG / 2, |script| {
                script.inspect_replica(CHILD, follower).is_some()
            });
            script.put(&get_key(REGION, SPLIT_KEY_INDEX + 1), "logged").unwrap();

            script.repair(parent_messages);
            script.wait_for_count("late_splits", SECOND);
            assert_child_values(script, follower, &[Some("parent"), Some("logged")]);
            assert_eq!(script.get_count("ranges_released"), 0);
        });
    }
}

/// The source's replica stays frozen, because it has missed the rollback and cannot reach its leader.
#[test]
fn frozen_source_vacates_the_range_of_its_later_child() {
    run_script(|script| {
        let (source_leader, missing) = script.get_next_region_roles();
        let (target_leader, key) = (script.leader, get_key(NEXT_REGION, SPLIT_KEY_INDEX));
        script.put(&key, "source").unwrap();
        script.hold_messages(missing, target_leader, filters::MERGE_REPORTS);
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != missing {}
        script.cut_links(source_leader, missing);
        script.wait_for_count("merge_rollbacks", MAX_LAG);
        script.advance(SECOND);
        script.send_action(NEXT_REGION, RegionAction::Split { key: key.clone(), child: CHILD });
        script.advance(SECOND);
        script.send_action(CHILD, RegionAction::PreferLeader(target_leader));
        script.wait_until(3 * MAX_LAG, |script| script.find_leader(CHILD) == Some(target_leader));

        script.wait_until(MAX_LAG, |script| script.inspect_replica(CHILD, missing).is_some());
        assert_eq!(script.get(&key, missing).unwrap().unwrap(), "source");
    });
}

const HOLDER_STEPS: [&str; 6] = [
    "ranges_retained",
    "pruning_pulls",
    "ranges_released",
    "ranges_deleted",
    "snapshot_chunks",
    "replicas_created",
];

fn list_crash_cases(steps: &[&'static str]) -> Vec<(&'static str, u32)> {
    steps.iter().flat_map(|step| [0, 1, 2, 3, 5].map(|delay_ms| (*step, delay_ms))).collect()
}

fn uses_tables(delay_ms: u32) -> bool {
    delay_ms != 2
}

fn list_child_keys() -> [Key; 4] {
    [0, 1, 2, 3].map(|offset| get_key(REGION, SPLIT_KEY_INDEX + offset))
}

/// The first follower also misses a put and a collected deletion. Returns its cut and its full disk.
fn miss_split_on_full_disk(delay_ms: u32) -> (Script, FaultId, FaultId) {
    let mut config = torpor_sim::ClusterConfig {
        region_count: 1,
        worker_counts: vec![2; 6],
        seed: delay_ms.into(),
        ..create_collection_config()
    };
    config.settings.is_balancing_enabled = false;
    if uses_tables(delay_ms) {
        config.store_tuning.min_table_bytes = 0;
    }
    config.store_tuning.snapshot_chunk_bytes = 1;
    let mut script = Script::new(config);
    let missing = script.followers[0];
    let keys = list_child_keys();
    keys.iter().for_each(|key| _ = script.put(key, "parent").unwrap());
    script.advance(SECOND);
    script.flush_engine(missing);
    let cut = script.cut_links(missing, script.get_stores());
    script.start_split();
    script.advance(SECOND);
    script.put(&keys[1], "child").unwrap();
    script.delete_key(keys[2].clone());
    script.advance(15 * SECOND);
    let full_disk = script.inject(Fault::FillDisk(missing));
    (script, cut, full_disk)
}

fn check_imported_keys(mut script: Script, last_value: Option<&'static str>) {
    let missing = script.followers[0];
    script.advance(MAX_LAG);
    script.restart_node(missing);
    assert_child_values(&mut script, missing, &[Some("parent"), Some("child"), None, last_value]);
    script.run_checkers();
}

/// After a collected deletion, a full store's keys are retained and pruned. As their replica moves away and
/// back, they are released, deleted and imported again. A leftover row would bring a deleted key back, and
/// a repeated deletion would lose the others.
#[test]
fn keys_change_their_holder_despite_a_crash_after_any_step() {
    let steps = HOLDER_STEPS;
    for (step, delay_ms) in list_crash_cases(&steps) {
        let (mut script, cut, full_disk) = miss_split_on_full_disk(delay_ms);
        let (missing, keys) = (script.followers[0], list_child_keys());
        let mut initial_counts = steps.map(|it| script.get_count(it));
        script.repair(cut);

        // The import waits for the deletion, unless the crash precedes both and could undo the release.
        let is_reused_at_once = steps[3..].contains(&step);
        let step_before_return =
            if is_reused_at_once { "ranges_released" } else { "ranges_deleted" };
        let mut new_store = missing;
        for (index, next_step) in steps.into_iter().enumerate() {
            // The directory releases a copy after two checks, 3 s apart. Without an offer, its deletion takes 10 s.
            let timeout = match next_step {
                "ranges_released" => 2 * MAX_LAG,
                "ranges_deleted" if !is_reused_at_once => 10 * SECOND + MAX_LAG,
                _ => MAX_LAG,
            };
            println!("crash {delay_ms} ms after {step}: waiting for {next_step}");
            script.wait_until(timeout, |it| it.get_count(next_step) > initial_counts[index]);
            if next_step == step {
                script.advance(delay_ms * MILLISECOND);
                script.restart_node(missing);
            }
            if next_step == "pruning_pulls" {
                script.advance(MAX_LAG);
                new_store = script.start_move(CHILD, missing);
                script.wait_for_move(CHILD, new_store);
                script.repair(full_disk);
            } else if next_step == step_before_return {
                initial_counts = steps.map(|it| script.get_count(it));
                // The pruning has kept this row, so only the deletion of the range removes it.
                script.delete_key(keys[3].clone());
                if !is_reused_at_once {
                    script.advance(15 * SECOND);
                }
                assert_eq!(script.start_move(CHILD, new_store), missing);
                if is_reused_at_once {
                    script.wait_for_count("snapshots_blocked", SECOND);
                }
            }
        }
        script.wait_for_move(CHILD, missing);
        assert_eq!(script.get_count("table_ingestions") > 0, uses_tables(delay_ms));
        check_imported_keys(script, None);
    }
}

/// The store is cut off until the deletion of its fourth key is collected, so no pull carries that deletion.
/// The disk is full until the replica moves back, which it does right after `step_before_return`.
#[test]
fn keys_return_without_a_collected_row_despite_a_crash_after_any_step() {
    for step_before_return in ["ranges_released", "ranges_deleted"] {
        for (step, delay_ms) in list_crash_cases(&HOLDER_STEPS) {
            println!("crash {delay_ms} ms after {step}, return after {step_before_return}");
            let (mut script, cut, full_disk) = miss_split_on_full_disk(delay_ms);
            let (missing, collected_key) = (script.followers[0], &list_child_keys()[3]);
            let mut initial_counts = HOLDER_STEPS.map(|it| script.get_count(it));
            script.repair(cut);

            let (mut new_store, mut is_returning) = (missing, false);
            for (index, next_step) in HOLDER_STEPS.into_iter().enumerate() {
                // A crash can undo the release. The pull then replaces the rows, and no range is deleted.
                if next_step == "ranges_deleted" && is_returning && step == "ranges_released" {
                    continue;
                }
                let timeout = match next_step {
                    "ranges_released" => 2 * MAX_LAG,
                    // After a crash, the directory may have to release the copy again.
                    "ranges_deleted" if !is_returning => 10 * SECOND + 2 * MAX_LAG,
                    _ => MAX_LAG,
                };
                println!("waiting for {next_step}");
                script.wait_until(timeout, |it| it.get_count(next_step) > initial_counts[index]);
                if next_step == "ranges_released" {
                    assert!(script.read_engine(missing, collected_key).is_some());
                }
                if next_step == step {
                    script.advance(delay_ms * MILLISECOND);
                    script.restart_node(missing);
                }
                if next_step == "pruning_pulls" {
                    script.advance(MAX_LAG);
                    let cut = script.cut_links(missing, NodeSet::ALL - missing);
                    new_store = script.start_move(CHILD, missing);
                    script.wait_for_move(CHILD, new_store);
                    script.delete_key(collected_key.clone());
                    script.advance(15 * SECOND);
                    initial_counts = HOLDER_STEPS.map(|it| script.get_count(it));
                    script.repair(cut);
                } else if next_step == step_before_return {
                    script.repair(full_disk);
                    assert_eq!(script.start_move(CHILD, new_store), missing);
                    is_returning = true;
                }
            }
            script.wait_for_move(CHILD, missing);
            assert_eq!(script.get_count("table_ingestions") > 0, uses_tables(delay_ms));
            check_imported_keys(script, None);
        }
    }
}

/// The disk has space again right after the crash, so the replica does not move.
#[test]
fn retained_keys_are_imported_at_once_after_a_crash() {
    for (step, delay_ms) in list_crash_cases(&HOLDER_STEPS[..2]) {
        println!("crash {delay_ms} ms after {step}");
        let (mut script, cut, full_disk) = miss_split_on_full_disk(delay_ms);
        let missing = script.followers[0];
        script.repair(cut);
        script.wait_for_count(step, MAX_LAG);
        script.advance(delay_ms * MILLISECOND);
        script.restart_node(missing);
        script.repair(full_disk);
        script.wait_until(MAX_LAG, |it| it.inspect_replica(CHILD, missing).is_some());
        assert!(script.get_count("replacing_pulls") > 0);
        check_imported_keys(script, Some("parent"));
    }
}

/// The target's replica keeps its prepared merge, because it cannot reach its leader.
#[test]
fn target_that_missed_the_rollback_vacates_the_range_of_its_source() {
    for (is_restarted, is_disk_full) in [(false, false), (true, false), (true, true)] {
        run_script_with_config(create_collection_config(), |script| {
            let (source_leader, missing) = script.get_next_region_roles();
            let (target_leader, keys) = (script.leader, [0, 1].map(|it| get_key(NEXT_REGION, it)));
            keys.iter().for_each(|key| _ = script.put(key, "source").unwrap());
            script.hold_messages(missing, target_leader, filters::MERGE_REPORTS);
            script.start_merge();
            while script.expect_message(filters::MERGE_REPORTS).from != missing {}
            let target_cut = script.cut_links(target_leader, missing);
            let source_cut = script.cut_links(source_leader, missing);
            script.wait_for_count("merge_rollbacks", MAX_LAG);
            script.advance(SECOND);
            // A replica that has missed a collected deletion must be rebuilt.
            script.delete_key(keys[1].clone());
            script.advance(15 * SECOND);
            let full_disk = is_disk_full.then(|| script.inject(Fault::FillDisk(missing)));
            script.repair(source_cut);
            script.wait_for_count("replicas_discarded", MAX_LAG);
            if is_restarted {
                script.wait_for_count("replacing_pulls", MAX_LAG);
                script.restart_node(missing);
            }
            full_disk.into_iter().for_each(|fault| script.repair(fault));

            script.advance(MAX_LAG);
            assert!(script.inspect_replica(NEXT_REGION, missing).is_some(), "the offer is blocked");
            script.repair(target_cut);
            script.advance(MAX_LAG);
            assert_eq!(script.get(&keys[0], missing).unwrap().unwrap(), "source");
            assert_eq!(script.get(&keys[1], missing), Ok(None));
            assert_eq!(script.get(&get_key(REGION, 0), missing).unwrap().unwrap(), "old");
        });
    }
}
