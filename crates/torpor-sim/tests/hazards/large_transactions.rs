//! Transactions in many regions.

use torpor_proto::{Key, RegionId};
use torpor_routing::ReadOptions;
use torpor_sim::{Fault, Pending, get_key};

use crate::fixture::*;

const REGION_COUNT: u64 = 6000;

fn list_keys() -> Vec<Key> {
    let mut keys = Vec::from_iter((1..=REGION_COUNT).map(|id| get_key(RegionId(id), 0)));
    keys.sort();
    keys
}

/// Reads one snapshot to check atomicity, because the checkers are too slow for `REGION_COUNT` regions.
fn count_written_keys(script: &mut Script) -> u64 {
    let client = script.get_clients()[1];
    let snapshot = script.execute(client, async |session| {
        session.with_timeout(20 * SECOND).get_many(&list_keys(), ReadOptions::default()).await
    });
    let rows = snapshot.unwrap().results.into_iter().filter_map(|result| result.row);
    rows.filter(|row| row.value == "all").count() as u64
}

/// Slow disks make the commit last longer than the lock timeout and the retention of decisions.
fn start_slow_commit() -> (Script, Pending<WriteResult>) {
    let mut config = create_config(3, REGION_COUNT);
    config.member_tuning.decision_retention = 2 * SECOND;
    let mut script = Script::new(config);
    for node in script.get_stores().iter() {
        script.inject(Fault::SlowDisk { node, max_latency: 150 * MILLISECOND });
    }
    let (client, draft) = (script.get_clients()[0], create_draft(&list_keys(), "all"));
    let commit =
        script.spawn(client, async |session| session.with_timeout(60 * SECOND).commit(draft).await);
    (script, commit)
}

#[test]
fn attempt_that_makes_progress_is_neither_aborted_nor_expired() {
    let (mut script, commit) = start_slow_commit();
    script.wait_for_commit(commit);
    assert!(script.get_count("lock_timeouts") > REGION_COUNT / 4, "the attempt was too fast");
    assert_eq!(script.get_count("locks"), REGION_COUNT);
    assert_eq!(count_written_keys(&mut script), REGION_COUNT);
}

#[test]
fn locks_of_a_large_attempt_end_within_2_s_of_its_coordinators_failure() {
    let (mut script, _commit) = start_slow_commit();
    script.wait_until(10 * SECOND, |script| script.get_count("lock_timeouts") > 0);
    let coordinator = script.leader;
    let region = (2..).map(RegionId).find(|it| script.get_leader(*it) != coordinator).unwrap();
    let leader = script.get_leader(region);
    assert_eq!(script.get_status(region, leader).lock_count, 1);
    for node in [script.get_clients()[0], coordinator] {
        script.inject(Fault::PauseProcess(node));
    }
    // The disks take up to 300 ms for the entry that removes the lock.
    script
        .wait_until(2300 * MILLISECOND, |script| script.get_status(region, leader).lock_count == 0);
    let written_count = count_written_keys(&mut script);
    assert!([0, REGION_COUNT].contains(&written_count), "only {written_count} keys are written");
}
