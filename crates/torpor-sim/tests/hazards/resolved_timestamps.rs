//! Resolved timestamps that could pass a commit, or stall without a reason.

use torpor_proto::RegionId;
use torpor_routing::Freshness::At;
use torpor_sim::{ClusterConfig, NodeSet, filters, get_key};

use crate::fixture::*;

#[test]
fn leader_cut_only_from_its_peers_stays_below_the_commits_of_its_successor() {
    for is_awake in [false, true] {
        let mut config = ClusterConfig::default();
        config.store_tuning.hibernation_delay = 4 * SECOND;
        run_script_with_config(config, |script| {
            let (leader, followers) = script.get_roles();
            if is_awake {
                script.put_value("awake");
            }
            script.cut_links(leader, followers);
            script.advance(FAILOVER_TIMEOUT);
            let commit_ts = script.put_value("new");
            script.advance(SECOND);

            let status = script.get_status(REGION, leader);
            assert_eq!((status.leader, status.is_hibernated), (Some(leader), !is_awake));
            assert!(status.resolved_ts < commit_ts);
            assert!(script.progress.get_resolved_ts().unwrap() > commit_ts);
        });
    }
}

#[test]
fn write_that_is_held_for_several_rounds_commits_above_everything_published() {
    for filter in [filters::TIMESTAMP_REPLIES, filters::APPENDS, filters::APPEND_ACCEPTANCES] {
        run_script(|script| {
            let leader = script.leader;
            let held = [
                script.hold_messages(NodeSet::ALL, leader, filter),
                script.hold_messages(leader, NodeSet::ALL, filter),
            ];
            let put = script.start_put("new");
            script.advance(500 * MILLISECOND);
            assert!(!put.has_ended());

            let published_ts = script.get_max_resolved_ts(REGION);
            held.into_iter().for_each(|fault| script.repair(fault));
            assert!(script.wait_for_commit(put) > published_ts);
        });
    }
}

#[test]
fn commit_of_a_pushed_lock_is_strictly_above_the_published_value() {
    run_script(|script| {
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let commit = script.start_cross_region_commit();
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        let locked_ts = script.fetch_timestamp();
        script.wait_until(SECOND, |script| script.get_max_resolved_ts(NEXT_REGION) > locked_ts);
        assert!(script.get_count("lock_pushes") > 0 && !commit.has_ended());

        let published_ts = script.get_max_resolved_ts(NEXT_REGION);
        script.repair(decisions);
        assert!(script.wait_for_commit(commit) > published_ts);
    });
}

#[test]
fn first_commit_of_a_new_leader_is_above_what_its_predecessor_published() {
    for is_cross_region in [false, true] {
        run_script(|script| {
            let published_ts = script.get_max_resolved_ts(REGION);
            script.cut_power(script.leader);
            script.cut_power(script.get_placement_leader().unwrap());
            script.wait_for_new_leader(MAX_LAG);
            let commit = match is_cross_region {
                true => script.start_cross_region_commit(),
                false => script.start_put("new"),
            };
            assert!(script.wait_for_commit(commit) > published_ts);
        });
    }
}

#[test]
fn follower_that_lacks_a_write_without_locks_neither_serves_nor_publishes_past_it() {
    run_script(|script| {
        let (leader, [lagging, current]) = script.get_roles();
        script.hold_messages(leader, lagging, filters::APPENDS);
        let commit_ts = script.put_value("new");
        script.advance(SECOND);

        assert!(script.get_resolved_ts(current) > commit_ts);
        assert!(script.get_resolved_ts(lagging) < commit_ts);
        assert_eq!(script.read_value(lagging, At(commit_ts)), None);
    });
}

#[test]
fn silent_store_and_lost_majority_delay_no_other_region() {
    run_script_with_config(create_config(6, 24), |script| {
        let (leader, [follower, survivor]) = script.get_roles();
        let failed = NodeSet::from([leader, follower]);
        failed.iter().for_each(|store| _ = script.cut_power(store));
        let count_failed = |id| (script.get_replica_stores(id) & failed).count_nodes();
        let regions: Vec<_> = (1..=24).map(RegionId).filter(|id| count_failed(*id) < 2).collect();
        assert!(regions.iter().any(|id| count_failed(*id) == 1));

        for _ in 0..50 {
            script.advance(100 * MILLISECOND);
            for &region in &regions {
                assert!(script.get_age(script.get_max_resolved_ts(region)) < MAX_LAG);
            }
        }
        assert!(script.get_age(script.get_resolved_ts(survivor)) > MAX_LAG);
    });
}

#[test]
fn locks_of_a_dead_coordinator_stall_no_feed_and_stay_atomic() {
    for (filter, expected) in [
        (filters::COMMIT_DECISION_REQUESTS, None),
        (filters::RESOLVE_REQUESTS, Some("both".into())),
    ] {
        run_script(|script| {
            script.hold_all_messages(filter);
            let commit = script.start_cross_region_commit();
            let coordinator = script.expect_message(filter).from;
            commit.cancel();
            script.cut_power(coordinator);
            let survivor = script.find_leader(NEXT_REGION).unwrap();
            assert_eq!(script.get_status(NEXT_REGION, survivor).lock_count, 1);

            assert!(script.measure_max_lag(5 * SECOND) < MAX_LAG);
            for region in [REGION, NEXT_REGION] {
                assert_eq!(script.get_status(region, survivor).lock_count, 0);
                assert_eq!(script.get(&get_key(region, 5), survivor).unwrap(), expected);
            }
        });
    }
}

#[test]
fn write_stalled_in_one_region_holds_back_no_other_region_of_its_worker() {
    let mut config = create_config(3, 6);
    config.worker_counts = vec![1; 3];
    run_script_with_config(config, |script| {
        let leader = script.leader;
        script.hold_all_messages(MESSAGES_OF_REGION);
        let put = script.start_put("stalled");
        script.advance(4 * SECOND);

        assert!(!put.has_ended() && script.get_age(script.get_resolved_ts(leader)) > MAX_LAG);
        for region in (2..=6).map(RegionId) {
            assert!(script.get_age(script.get_status(region, leader).resolved_ts) < SECOND / 2);
        }
    });
}
