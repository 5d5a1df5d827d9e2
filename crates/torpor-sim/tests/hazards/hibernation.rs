//! Hibernation and wake-up storms.

use std::cell::Cell;

use torpor_proto::{RegionId, Term};
use torpor_routing::Freshness;
use torpor_sim::{Fault, Links, NodeSet, filters, get_key};

use crate::fixture::*;

/// The most regions that the simulator supports.
const MANY_REGIONS: u64 = 99;

#[test]
fn only_electable_follower_wakes_when_the_lagging_one_campaigns() {
    let forced_campaign_count = Cell::new(0);
    run_script(|script| {
        let (leader, [lagging, current]) = script.get_roles();
        script.cut_links(leader, lagging);
        script.put_value("new");
        script.advance(5 * SECOND);
        let get_index = |store| script.get_status(REGION, store).applied_index;
        assert!(script.is_hibernated(REGION) && get_index(lagging) < get_index(current));

        script.cut_links(leader, current);
        assert_eq!(script.wait_for_new_leader(FAILOVER_TIMEOUT), current);
        forced_campaign_count.update(|count| count + script.get_count("forced_campaigns"));
    });
    assert!(forced_campaign_count.get() > 0, "the lagging follower never campaigned first");
}

#[test]
fn follower_that_notices_a_dead_leader_last_grants_its_vote_at_once() {
    run_script(|script| {
        let (leader, [first, _]) = script.get_roles();
        let term = script.get_status(REGION, first).term;
        script.cut_links(leader, first);
        script.wait_for_count("suspicions", SECOND);
        assert!(script.is_hibernated(REGION));

        script.cut_power(leader);
        let successor = script.wait_for_new_leader(SECOND);
        assert_eq!(script.get_status(REGION, successor).term, Term(term.0 + 1));
        assert_eq!(script.get_count("pre_votes_ignored"), 0);
    });
}

#[test]
fn late_append_of_a_dead_leader_does_not_cancel_the_election() {
    for (is_awake, filter) in
        [(true, filters::PRE_VOTE_REQUESTS), (false, filters::CAMPAIGN_STARTS)]
    {
        run_script(|script| {
            let (leader, followers) = script.get_roles();
            if is_awake {
                script.put_value("awake");
            }
            let appends = script.hold_messages(leader, followers, filters::APPENDS);
            let put = script.start_put("late");
            script.expect_message(filters::APPENDS);
            put.cancel();
            script.cut_power(leader);
            let pre_votes = script.hold_all_messages(filter);
            script.expect_message(filter);

            script.repair(appends);
            script.advance(10 * MILLISECOND);
            assert!(
                followers.iter().all(|it| script.get_status(REGION, *it).leader == Some(leader))
            );
            script.repair(pre_votes);
            let successor = script.wait_for_new_leader(FAILOVER_TIMEOUT);
            assert_eq!(script.read_value(successor, Freshness::Fresh).unwrap(), "late");
        });
    }
}

#[test]
fn leader_with_a_hung_disk_is_replaced_at_each_stage_of_hibernation() {
    for (idle_ms, is_hibernated) in [(0, false), (500, false), (980, false), (1200, true)] {
        run_script(|script| {
            let leader = script.leader;
            script.put_value("before");
            script.advance(idle_ms * MILLISECOND);
            assert_eq!(script.get_status(REGION, leader).is_hibernated, is_hibernated);

            script.inject(Fault::HangDisk(leader));
            script.start_put("new");
            assert!(script.measure_max_lag(4 * SECOND) < MAX_LAG);
            assert!(script.followers.contains(&script.find_leader(REGION).unwrap()));
            assert!(script.get_lag() < SECOND);
        });
    }
}

#[test]
fn dead_follower_keeps_no_leader_awake() {
    run_script(|script| {
        script.cut_power(script.followers[0]);
        let regions = script.get_regions();
        for region in &regions {
            script.put(&get_key(region.id, 0), "missed").unwrap();
        }
        script.advance(2 * SECOND);
        assert!(regions.iter().all(|region| script.is_hibernated(region.id)));

        let message_count = script.get_count("region_messages");
        script.advance(10 * SECOND);
        assert_eq!(script.get_count("region_messages"), message_count);
    });
}

#[test]
fn waking_every_region_does_not_disturb_a_hot_one() {
    run_script_with_config(create_config(3, MANY_REGIONS), |script| {
        let writer = script.start_writer(script.key.clone());
        let hibernation_count = script.get_count("hibernations");
        for region in (2..=MANY_REGIONS).map(RegionId) {
            script.start_commit(&[get_key(region, 0)], "wake");
        }
        script.advance(3 * SECOND);

        assert_eq!(script.get_count("hibernations") - hibernation_count, 3 * (MANY_REGIONS - 1));
        assert_eq!(script.get_count("campaigns"), 0);
        assert!(writer.max_latency.get() < 20 * MILLISECOND);
    });
}

#[test]
fn restart_of_the_placement_service_wakes_no_region() {
    run_script(|script| {
        let writer = script.start_writer(script.key.clone());
        script.advance(SECOND);
        let wakeup_count = script.get_count("wakeups");
        NodeSet::MEMBERS.iter().for_each(|member| _ = script.cut_power(member));
        script.advance(2 * SECOND);
        let success_count = writer.success_count.get();
        script.repair_all();
        script.advance(4 * SECOND);

        assert!(writer.success_count.get() > success_count);
        // Only the three replicas of the writer's region, which had nothing to do in the outage.
        assert!(script.get_count("wakeups") <= wakeup_count + 3);
        assert_eq!(script.get_count("campaigns"), 0);
    });
}

#[test]
fn failed_store_causes_bounded_batches_of_elections_and_no_timestamp_requests() {
    let mut config = create_config(3, MANY_REGIONS);
    config.store_tuning.max_campaigns = 2;
    run_script_with_config(config, |script| {
        let count_extra_timestamps = |script: &Script| {
            let issued_count = script.get_coverage().get_count("placement", "timestamps_issued");
            issued_count as i64 - script.get_count("check_rounds") as i64
        };
        script.cut_power(script.leader);
        let extra_timestamp_count = count_extra_timestamps(script);
        let campaigns = script.hold_all_messages(filters::CAMPAIGN_STARTS);
        script.expect_message(filters::CAMPAIGN_STARTS);
        script.advance(200 * MILLISECOND);
        // 2 stores, each with 2 workers, each with `max_campaigns`.
        assert!((1..=8).contains(&script.get_count("campaigns")));

        script.repair(campaigns);
        assert!(script.measure_max_lag(2 * SECOND) < MAX_LAG);
        assert_eq!(script.get_count("elections"), MANY_REGIONS / 3);
        assert!(count_extra_timestamps(script) <= extra_timestamp_count + 2);
    });
}

#[test]
fn follower_that_was_current_at_the_last_hibernation_catches_up_unprompted() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        // The new session's claim response reaches a hibernated leader.
        script.restart_node(follower);
        script.advance(MAX_LAG);
        script.hold_messages(leader, follower, filters::APPENDS);
        // Unlike a cut, a pause ends no session, so no later claim response follows.
        let pause = script.inject(Fault::PauseProcess(follower));
        script.put_value("missed");
        script.advance(MAX_LAG);
        assert!(script.is_hibernated(REGION) && script.is_behind(follower));

        script.repair(pause);
        script.wait_until(2 * SECOND, |script| !script.get_status(REGION, leader).is_hibernated);
    });
}

#[test]
fn return_of_a_store_whose_replica_has_moved_wakes_no_leader() {
    run_script_with_config(create_config(6, 12), |script| {
        let (leader, [follower, _]) = script.get_roles();
        let cut = script.cut_links(follower, script.get_stores());
        script.put_value("missed");
        script.advance(MAX_LAG);
        let to = script.start_move(REGION, follower);
        script.wait_for_move(REGION, to);
        script.advance(3 * MAX_LAG);

        script.repair(cut);
        for _ in 0..30 {
            script.advance(100 * MILLISECOND);
            assert!(script.get_status(REGION, leader).is_hibernated);
        }
    });
}

/// The other follower has no link to the leader, so one more suspicion would make a majority.
#[test]
fn isolated_store_suspects_both_neighbors_at_once() {
    for offset_ms in (0..100).step_by(10) {
        run_script(|script| {
            let (leader, [isolated, other]) = script.get_roles();
            script.inject(Fault::DelayLinks(Links::one_way(other, isolated), 50 * MILLISECOND));
            script.cut_links(leader, other);
            script.advance(SECOND + offset_ms * MILLISECOND);
            script.inject(Fault::CutLinks(Links::around(isolated)));
            while let Some(message) = script.wait_for_message(filters::CAMPAIGN_STARTS, SECOND) {
                assert_ne!(message.from, isolated);
            }
        });
    }
}

#[test]
fn region_that_measures_its_size_still_hibernates_within_2_s() {
    let mut config = create_config(3, 1);
    config.store_tuning.split_bytes = 64_000;
    run_script_with_config(config, |script| {
        script.put_value("v".repeat(2000).leak());
        script.wait_until(2 * SECOND, |script| script.is_hibernated(REGION));
        assert_eq!(script.get_count("measurements"), 1);
    });
}
