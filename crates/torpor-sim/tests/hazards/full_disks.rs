//! A store that has missed a split returns with a full disk.

use torpor_proto::NodeId;
use torpor_sim::{Fault, FaultId, filters, get_key};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

fn defer_creation_of_child(script: &mut Script, store: NodeId) -> FaultId {
    let fault = script.inject(Fault::FillDisk(store));
    script.split_without(store);
    script.advance(12 * SECOND);
    assert!(script.inspect_replica(CHILD, store).is_none());
    fault
}

#[test]
fn full_store_frees_the_deleted_rows_of_a_missing_voter() {
    run_script(|script| {
        let (full, key) = (script.followers[0], get_key(REGION, SPLIT_KEY_INDEX));
        script.put(&key, "parent").unwrap();
        defer_creation_of_child(script, full);
        assert_eq!(script.read_engine(full, &key), Some("parent".into()));

        script.delete_key(key.clone());
        script.advance(MAX_LAG);
        assert_eq!(script.read_engine(full, &key), None);
    });
}

#[test]
fn region_is_silent_until_the_store_of_its_missing_voter_has_space() {
    run_script(|script| {
        let full = script.followers[0];
        let fault = defer_creation_of_child(script, full);
        let (start_time, wakeup_count) = (script.get_time(), script.get_count("wakeups"));
        script.advance(20 * SECOND);
        assert_eq!(script.count_raft_messages(CHILD, start_time), 0);
        assert!(script.is_hibernated(CHILD) && script.get_count("wakeups") == wakeup_count);

        script.repair(fault);
        script.wait_until(MAX_LAG, |it| it.inspect_replica(CHILD, full).is_some());
    });
}

#[test]
fn full_store_creates_the_voter_of_a_hibernated_region_when_either_other_one_fails() {
    for is_leader_failing in [false, true] {
        run_script(|script| {
            let (leader, [full, follower]) = script.get_roles();
            defer_creation_of_child(script, full);
            assert!(script.is_hibernated(CHILD));

            script.inject(Fault::PauseProcess(if is_leader_failing { leader } else { follower }));
            assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
            assert!(script.inspect_replica(CHILD, full).is_some());
        });
    }
}

#[test]
fn full_store_resumes_the_pull_of_a_log_only_voter_after_a_restart() {
    run_script(|script| {
        let [full, follower] = script.followers;
        defer_creation_of_child(script, full);
        let chunks = script.hold_all_messages(filters::SNAPSHOT_CHUNKS);
        let pause = script.inject(Fault::PauseProcess(follower));
        script.wait_until(MAX_LAG, |it| it.inspect_replica(CHILD, full).is_some());
        script.repair(pause);
        script.advance(10 * SECOND);

        script.restart_node(full);
        script.repair(chunks);
        script.wait_until(2 * MAX_LAG, |it| it.is_hibernated(CHILD));
    });
}
