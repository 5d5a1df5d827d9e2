//! Entries that leave memory while they are needed move to disk, and are read back from there.

use std::time::Duration;

use torpor_proto::NodeId;
use torpor_sim::{ClusterConfig, Fault, get_key};

use crate::fixture::*;
use crate::log_only::{make_follower_log_only, restart_after_checkpoint, start_endless_pull};

const ROW_COUNT: usize = 12;

pub fn enable_stored_log(mut config: ClusterConfig) -> ClusterConfig {
    config.store_tuning.max_stored_log_bytes = torpor_store::Tuning::default().max_stored_log_bytes;
    config
}

/// No committed entry stays in memory.
fn create_spilling_config() -> ClusterConfig {
    let mut config = ClusterConfig::default();
    config.store_tuning.max_log_tail_bytes = 1;
    config
}

fn write_rows(script: &mut Script, interval: Duration) {
    for index in 0..ROW_COUNT {
        script.put(&get_key(REGION, 20 + index), "stored").unwrap();
        script.advance(interval);
    }
    script.delete_key(get_key(REGION, 20));
    script.advance(2 * SECOND);
}

#[track_caller]
fn assert_has_rows(script: &mut Script, store: NodeId) {
    for index in 0..ROW_COUNT {
        let expected = (index > 0).then(|| "stored".into());
        assert_eq!(script.get(&get_key(REGION, 20 + index), store).unwrap(), expected);
    }
}

#[track_caller]
fn wait_until_pages_are_deleted(script: &mut Script) {
    script.wait_until(15 * SECOND, |it| {
        it.get_stores().iter().all(|store| it.count_log_pages(store) == 0)
    });
}

/// The former leader also lacks the entry of an election that woke no replica.
#[test]
fn hibernated_leader_repairs_a_returning_store_from_its_log() {
    for is_former_leader in [false, true] {
        run_script_with_config(enable_stored_log(ClusterConfig::default()), |script| {
            let absent = if is_former_leader { script.leader } else { script.followers[0] };
            let crash = script.cut_power(absent);
            script.advance(MAX_LAG);
            write_rows(script, 1300 * MILLISECOND);
            assert!(script.is_hibernated(REGION));
            script.repair(crash);
            script.advance(MAX_LAG);

            assert!(!script.is_behind(absent));
            assert_has_rows(script, absent);
            assert_eq!(script.get_count("snapshot_chunks"), 0);
            wait_until_pages_are_deleted(script);
        });
    }
}

#[test]
fn log_yields_to_its_budget_to_a_full_disk_and_to_a_restart() {
    let triggers: [fn(&mut Script); 3] = [
        |script| write_rows(script, 1300 * MILLISECOND),
        |script| {
            let fault = Fault::FillDisk(script.leader);
            script.inject(fault);
        },
        |script| restart_after_checkpoint(script, script.leader),
    ];
    let mut config = ClusterConfig::default();
    config.store_tuning.max_stored_log_bytes = 20_000;
    for trigger in triggers {
        run_script_with_config(config.clone(), |script| {
            let (leader, [absent, _]) = script.get_roles();
            let crash = script.cut_power(absent);
            write_rows(script, Duration::ZERO);
            assert_eq!(script.count_log_pages(leader), 1);
            trigger(script);
            wait_until_pages_are_deleted(script);
            script.repair(crash);
            script.wait_for_count("snapshot_chunks", 2 * MAX_LAG);
            assert_has_rows(script, absent);
        });
    }
}

#[test]
fn follower_that_the_majority_needs_does_not_wait_for_a_long_log() {
    let script = &mut Script::new(enable_stored_log(create_config(3, 1)));
    let (client, [absent, other]) = (script.get_clients()[0], script.followers);
    let (cut, value) = (
        script.cut_links(absent, script.get_stores()),
        torpor_proto::Value::from(vec![0; 1 << 20]),
    );
    for _ in 0..8 {
        let (key, value) = (script.key.clone(), value.clone());
        script.execute(client, async move |it| it.put(key, value).await).unwrap();
    }
    script.advance(2 * SECOND);
    assert!(script.count_log_pages(script.leader) >= 8);
    script.cut_power(other);
    script.advance(SECOND);
    script.repair(cut);
    script.wait_for_count("log_only_starts", MAX_LAG);
}

#[test]
fn feed_stays_fresh_if_a_log_only_replica_receives_more_than_its_memory() {
    let mut config = create_config(3, 1);
    config.store_tuning.max_log_tail_bytes = 8 << 20;
    let script = &mut Script::new(config);
    start_endless_pull(script);
    script.cut_power(script.followers[1]);
    script.wait_for_count("log_only_starts", MAX_LAG);

    let (client, value) = (script.get_clients()[0], torpor_proto::Value::from(vec![0; 1 << 20]));
    let puts = (0..80).take_while(|_| {
        let (key, value) = (script.key.clone(), value.clone());
        script.advance(50 * MILLISECOND);
        script
            .execute(client, async move |it| it.with_timeout(SECOND).put(key, value).await)
            .is_ok()
    });
    let committed_mib = puts.count();
    assert_eq!(committed_mib, 80);
    assert!(script.count_log_pages(script.followers[0]) >= 70);
    assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
}

#[test]
fn log_only_replica_applies_its_stored_entries_despite_a_crash_at_any_step() {
    for crash_delay in (0..12).map(|step| Some(step * MILLISECOND)).chain([None]) {
        run_script_with_config(create_spilling_config(), |script| {
            let (follower, faults) = (script.followers[0], make_follower_log_only(script));
            write_rows(script, 50 * MILLISECOND);
            script.start_checkpoint(follower);
            script.advance(200 * MILLISECOND);
            script.repair(faults.chunks);
            if let Some(delay) = crash_delay {
                script.advance(delay / 2);
                script.start_checkpoint(follower);
                script.advance(delay / 2);
                script.restart_node(follower);
            } else {
                script.wait_for_count("log_replays", SECOND);
            }
            script.advance(MAX_LAG);
            assert_has_rows(script, follower);
            wait_until_pages_are_deleted(script);
        });
    }
}

#[test]
fn stored_entries_of_a_restarted_log_only_replica_replace_a_lost_leader() {
    run_script_with_config(create_spilling_config(), |script| {
        let ([follower, returning], faults) = (script.followers, make_follower_log_only(script));
        write_rows(script, 50 * MILLISECOND);
        restart_after_checkpoint(script, follower);
        assert!(script.count_log_pages(follower) > 1);
        script.cut_power(script.leader);
        script.repair(faults.absence);

        assert_eq!(script.wait_for_new_leader(MAX_LAG), returning);
        assert_has_rows(script, returning);
    });
}

#[test]
fn restarted_leader_repairs_the_third_voter_from_its_stored_entries() {
    run_script_with_config(create_spilling_config(), |script| {
        let (returning, faults) = (script.followers[1], make_follower_log_only(script));
        write_rows(script, 50 * MILLISECOND);
        restart_after_checkpoint(script, script.leader);
        script.repair(faults.absence);
        script.advance(MAX_LAG);

        assert_has_rows(script, returning);
        assert!(script.get_count("log_reads") > 0);
        assert_eq!(script.get_count("snapshot_chunks"), 0);
    });
}
