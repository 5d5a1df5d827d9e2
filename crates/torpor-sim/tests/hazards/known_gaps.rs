//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_proto::operator::OperatorRequest;
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, RegionId};
use torpor_routing::Freshness;
use torpor_sim::{
    ClusterConfig, ConsumerOptions, Fault, Links, NodeSet, TxnDraft, filters, get_key,
};

use crate::distant_zones::{
    create_distant_script, get_zone, measure_zone_loss_lag, start_cross_region_writers,
};
use crate::expiry::try_put_with_ttl;
use crate::fixture::*;
use crate::listed_elections::make_preferred_leader_idle;
use crate::missing_voters::check_child_during_flush;
use crate::saturated_stores::{create_script, start_writers};
use crate::timestamp_service::stop_members_during_put;
use crate::witness_sets::{list_zone, restart_nodes, stop_nodes};

/// The voter is absent when the split begins. The failed leader may have committed it, so its successor
/// cannot withdraw it.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_only_a_log_only_replica_can_commit_an_inherited_split() {
    run_script(|script| {
        let (leader, [returning, other]) = script.get_roles();
        let absence = script.make_snapshot_necessary(returning);
        script.hold_messages(NodeSet::ALL, returning, filters::SNAPSHOT_CHUNKS);
        script.hold_messages(other, leader, filters::APPEND_ACCEPTANCES);
        script.start_split();
        script.advance(20 * MILLISECOND);
        script.cut_power(leader);
        script.repair(absence);
        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
    });
}

/// The write needs every voter or two members.
#[test]
#[should_panic(expected = "a held commit blocks the get")]
fn get_succeeds_without_placement_if_a_write_is_pending_and_a_voter_is_down() {
    run_script(|script| {
        script.cut_power(script.followers[1]);
        stop_members_during_put(script);
        script.advance(MAX_LAG);
        let value = script.read_value(script.followers[0], Freshness::default());
        assert!(value.is_some(), "a held commit blocks the get");
    });
}

/// The first entry of the new term needs every voter or two members.
#[test]
#[should_panic(expected = "the new leader confirms no get")]
fn get_succeeds_without_placement_after_its_leader_has_failed() {
    run_script(|script| {
        stop_nodes(script, script.get_members() | script.leader);
        script.advance(MAX_LAG);
        let value = script.read_value(script.followers[0], Freshness::default());
        assert!(value.is_some(), "the new leader confirms no get");
    });
}

/// The store that is down shares no region with the one that starts, but an old disk could lack such a region.
#[test]
#[should_panic(expected = "the store waits")]
fn store_starts_without_placement_while_another_store_is_down() {
    run_script_with_config(create_config(4, 1), |script| {
        let (store, spare) =
            (script.leader, script.get_stores() - script.get_replica_stores(REGION));
        stop_nodes(script, script.get_members() | spare);
        restart_nodes(script, store.into());
        script.advance(2 * MAX_LAG);
        assert!(script.get_serving_nodes().contains(store), "the store waits");
    });
}

/// No quorum of the witnesses has learned that the returned store may certify a member.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_as_a_store_returns() {
    let script = &mut Script::new(create_config(6, 1));
    let [returning, failed] = script.followers;
    let witness = (list_zone(script, returning) & script.get_stores()) - returning;
    let cut = script.cut_links(returning, NodeSet::ALL - returning);
    script.advance(6 * SECOND);
    script.repair(cut);
    stop_nodes(script, list_zone(script, failed) | witness);
    assert!(script.measure_max_lag(3 * MAX_LAG) < MAX_LAG, "the feed has stalled");
}

/// The draining store keeps its replica, so the region has a majority.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_a_zone_and_the_only_witness_of_another_fail_beside_a_draining_store() {
    let script = &mut Script::new(create_config(6, 1));
    let [draining, failed] = script.followers;
    let witness = (list_zone(script, draining) & script.get_stores()) - draining;
    script.hold_messages(NodeSet::ALL, witness, filters::SNAPSHOT_OFFERS);
    script.start_operation(OperatorRequest::Drain(draining), 20 * SECOND);
    script.advance(6 * SECOND);
    assert!(script.get_descriptor(REGION).voters.iter().any(|voter| voter.store == draining));
    stop_nodes(script, list_zone(script, failed) | witness);
    assert!(script.measure_max_lag(3 * MAX_LAG) < MAX_LAG, "the feed has stalled");
}

/// Without the predecessor, only the stores of two zones can certify an entry of the replacement.
#[test]
#[should_panic(expected = "the replacement waits")]
fn dead_member_is_replaced_while_the_stores_of_two_zones_are_down() {
    let script = &mut Script::new(create_config(3, 1));
    let dead = (script.get_members() - script.get_placement_leader().unwrap()).to_vec()[0];
    script.cut_power(dead);
    script.advance(SECOND);
    let joining = script.start_member_replacement(dead);
    script.finish_member_join(joining);
    stop_nodes(script, NodeSet::from_iter(script.followers));
    script.advance(10 * MAX_LAG);
    assert!(!script.is_replacing_member(), "the replacement waits");
}

/// Stores send their reports only to the members, so the placement leader takes both followers for down.
#[test]
#[should_panic(expected = "is down")]
fn leadership_moves_to_a_store_that_reaches_no_member() {
    let script = &mut Script::new(create_config(3, 1));
    let (_, [to, _]) = script.get_roles();
    script.cut_links(script.followers, script.get_members());
    script.advance(2 * MAX_LAG);
    script.put_value("new");
    script.operate(OperatorRequest::TransferLeader { key: get_key(REGION, 5), to }).unwrap();
}

/// Both peers saw a stamp that reached no member, and are unreachable while the old disk registers.
#[test]
#[should_panic(expected = "both peers are superseded")]
fn region_keeps_a_majority_if_both_peers_saw_a_lost_stamp() {
    let script = &mut Script::new(create_config(3, 1));
    let (stores, members) = (script.get_stores(), script.get_members());
    let (_, [restored, _]) = script.get_roles();
    let member_cut = script.cut_links(restored, members);
    script.cut_links(stores - restored, members);
    let old_disk = script.copy_disk(restored);
    script.advance(2 * SECOND);

    script.cut_links(restored, stores - restored);
    script.replace_disk(restored, old_disk);
    script.repair(member_cut);
    script.advance(MAX_LAG);
    script.repair_all();
    script.advance(MAX_LAG);
    let serving_peers = (stores - restored) & script.get_serving_nodes();
    assert!(!serving_peers.is_empty(), "both peers are superseded");
}

/// Each round carries `max_claims_per_round` claims, however many regions the two stores share.
#[test]
#[should_panic(expected = "P4 resolved timestamp freshness")]
fn feed_stays_fresh_after_a_session_reset_with_hundreds_of_rounds_of_claims() {
    let mut config = create_config(3, 1000);
    config.store_tuning.max_claims_per_round = 1;
    run_script_with_config(config, |script| {
        let cut = script.cut_links(script.leader, script.followers);
        script.advance(150 * MILLISECOND);
        script.repair(cut);
        script.advance(2 * MAX_LAG);
    });
}

/// The failed store has led hundreds of times `max_campaigns` regions.
#[test]
#[should_panic(expected = "P4 resolved timestamp freshness")]
fn feed_stays_fresh_during_a_failover_with_hundreds_of_batches_of_campaigns() {
    let mut config = create_config(3, 2000);
    config.store_tuning.max_campaigns = 1;
    run_script_with_config(config, |script| {
        script.cut_power(script.leader);
        script.advance(2 * MAX_LAG);
    });
}

/// Without the syncs of up to 50 ms, about one seed in a hundred exceeds the bound.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_a_zone_fails_at_round_trips_near_200_ms_with_ordinary_disks() {
    let start_load = |script: &mut Script| {
        for node in (script.get_stores() | script.get_members()).iter() {
            script.inject(Fault::SlowDisk { node, max_latency: 50 * MILLISECOND });
        }
        start_cross_region_writers(script);
    };
    for seed in 0..200 {
        let lag = measure_zone_loss_lag(seed, 196 * MILLISECOND, start_load);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?} with seed {seed}");
    }
}

/// The followers' own timestamps reach an age of two round trips, so they are never `is_stable`, and
/// campaign only once the leader `is_starved`.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_a_store_is_cut_from_the_members_at_a_round_trip_of_200_ms() {
    for seed in 0..12 {
        let script = &mut create_distant_script(seed, 200 * MILLISECOND);
        start_cross_region_writers(script);
        script.advance(8 * SECOND + seed as u32 * 130 * MILLISECOND);
        let store = script.get_stores().iter().nth(seed as usize % 3).unwrap();
        script.cut_links(store, script.get_members());
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?} with seed {seed}");
    }
}

/// The slow processors stand for 10,000 regions, each of which wakes for its election.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_a_store_is_isolated_as_another_returns_that_has_missed_writes() {
    const REGION_COUNT: u64 = 3000;
    let script = &mut create_script(REGION_COUNT);
    let (first, [second, _]) = script.get_roles();
    let isolation = script.inject(Fault::CutLinks(Links::around(first)));
    script.advance(2 * SECOND);
    for region in (1..=REGION_COUNT).map(RegionId) {
        script.start_commit(&[get_key(region, 0)], "new");
        script.advance(MILLISECOND / 5);
    }
    script.advance(MAX_LAG);
    script.set_cpu_slowdown(128);
    script.repair(isolation);
    script.inject(Fault::CutLinks(Links::around(second)));
    assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
}

/// Each consumer adds its regions at a survivor, whose slow processor stands for 60,000 regions. With 64
/// consumers, the lag is 0.6 s.
#[test]
#[should_panic(expected = "the feeds have stalled")]
fn hundreds_of_feeds_stay_fresh_if_a_store_with_one_worker_fails() {
    let script = &mut create_script(3000);
    let progresses = Vec::from_iter((0..256).map(|index| {
        let options = ConsumerOptions { is_ordered: true, ..Default::default() };
        let client = script.get_clients()[index % 3];
        script.start_consumer(client, options.clone());
        options.progress
    }));
    let measure_lag = |script: &mut Script| {
        script.advance(MAX_LAG + SECOND / 2);
        script.get_age(progresses.iter().map(|it| it.get_resolved_ts().unwrap()).min().unwrap())
    };
    script.advance(2 * SECOND);
    script.set_cpu_slowdown(128);
    assert!(measure_lag(script) < SECOND, "the feeds lag without a failure");
    script.cut_power(script.leader);
    assert!(measure_lag(script) < MAX_LAG, "the feeds have stalled");
}

/// The elections go before the requests, although no writer uses most of their regions.
#[test]
#[should_panic(expected = "the survivors serve")]
fn saturated_stores_keep_half_of_their_rate_during_a_failover() {
    let script = &mut create_script(6000);
    script.set_cpu_slowdown(128);
    let writers = start_writers(script, 500, 2000);
    let measure_commit_count = |script: &mut Script| {
        let count_commits = || writers.iter().map(|it| it.success_count.get()).sum::<usize>();
        let previous_count = count_commits();
        script.advance(SECOND / 2);
        count_commits() - previous_count
    };
    script.advance(3 * SECOND);
    let usual_count = measure_commit_count(script);
    script.cut_power(script.leader);
    let lowest_count = (0..4).map(|_| measure_commit_count(script)).min().unwrap();
    assert!(2 * lowest_count > usual_count, "the survivors serve {lowest_count} of {usual_count}");
}

/// Without the congestion, it steps down after 1.2 s.
#[test]
#[should_panic(expected = "the stalled leader has kept its region")]
fn stalled_leader_steps_down_promptly_while_the_stores_are_congested() {
    let script = &mut create_script(12);
    script.set_cpu_slowdown(128);
    start_writers(script, 500, 2000);
    script.advance(2 * SECOND);
    script.hold_messages(script.leader, script.followers, MESSAGES_OF_REGION);
    script.advance(2 * SECOND);
    assert!(script.get_count("stalled_leaders") > 0, "the stalled leader has kept its region");
}

/// A follower asks its leader only once, so a leader that dropped the query could fail a current read.
#[test]
#[should_panic(expected = "P5 silence")]
fn query_of_a_follower_that_arrives_long_after_the_repair_of_its_link_gets_no_answer() {
    run_script(|script| {
        let follower = script.followers[0];
        let links = Links::one_way(follower, script.leader);
        let delay = script.inject(Fault::DelayLinks(links, 2500 * MILLISECOND));
        script.start_read(follower, Freshness::Fresh);
        script.advance(100 * MILLISECOND);
        script.repair(delay);
        script.advance(2 * MAX_LAG);
    });
}

/// The disk is too slow for a store that counts as running, and too fast for the disk probe.
#[test]
#[should_panic(expected = "P5 silence")]
fn leadership_does_not_return_to_a_store_whose_syncs_take_60_ms() {
    let mut config = create_config(3, 1);
    config.store_tuning.leader_return_delay = 10 * SECOND;
    run_script_with_config(config, |script| {
        let node = script.leader;
        let crash = script.cut_power(node);
        script.wait_for_new_leader(MAX_LAG);
        script.repair(crash);
        script.advance(6 * SECOND);
        script.inject(Fault::SlowDisk { node, max_latency: 60 * MILLISECOND });
        script.advance(12 * SECOND);
    });
}

/// The target ends its merge only after the source has, whose leader gets no message until the repair.
#[test]
#[should_panic(expected = "P5 silence")]
fn target_stays_silent_when_its_source_learns_of_a_rollback_late() {
    run_script(|script| {
        let (source_leader, other) = script.get_next_region_roles();
        script.cut_links(script.leader, source_leader);
        let hold = script.hold_messages(other, source_leader, filters::REGION_MESSAGES);
        script.start_merge();
        script.advance(8 * SECOND);
        script.repair(hold);
        script.advance(SECOND);
    });
}

/// The child's voter gets its rows only after the flush, and the leader probes it meanwhile.
#[test]
#[should_panic(expected = "P5 silence")]
fn idle_child_stays_silent_while_its_range_waits_for_a_flush_of_5_seconds() {
    for is_leader_lost in [false, true] {
        check_child_during_flush(is_leader_lost, false, true, 5 * SECOND);
    }
}

/// Only a write of the smaller value frees the old one, so the pruning pull is repeated without end.
#[test]
#[should_panic(expected = "the region stays awake")]
fn idle_region_hibernates_although_a_full_store_refuses_its_shrunken_row() {
    let config = torpor_sim::ClusterConfig { region_count: 1, ..create_collection_config() };
    let script = &mut Script::new(config);
    let (store, key) = (script.followers[0], get_key(REGION, 1));
    script.put(&key, "a large value").unwrap();
    script.advance(SECOND);
    let cut = script.cut_links(store, script.get_stores());
    script.put(&key, "small").unwrap();
    script.collect_deletion();
    script.inject(Fault::FillDisk(store));
    script.refuse_imports(store, true);
    script.repair(cut);
    script.wait_for_count("pruning_pulls", MAX_LAG);

    script.advance(45 * SECOND);
    assert!(script.is_hibernated(REGION), "the region stays awake");
}

/// A listed pre-vote shows that an entry is empty only if the voter lacks no other.
#[test]
#[should_panic(expected = "the election has woken the region")]
fn replica_that_missed_two_elections_votes_without_waking() {
    let script = &mut Script::new(create_config(3, 1));
    let cut = script.cut_links(script.followers[0], script.get_stores());
    for _ in 0..2 {
        script.restart_node(script.find_leader(REGION).unwrap());
        script.advance(MAX_LAG);
    }
    let wakeup_count = script.get_count("wakeups");
    script.cut_links(script.find_leader(REGION).unwrap(), script.get_stores());
    script.repair(cut);
    script.advance(MAX_LAG);
    assert_eq!(script.get_count("wakeups"), wakeup_count, "the election has woken the region");
}

/// The merge's last entry needs every voter or two members, and its commit notices follow their return.
#[test]
#[should_panic(expected = "P5 silence")]
fn region_stays_silent_when_the_members_release_a_change_that_has_waited_for_seconds() {
    run_script(|script| {
        script.start_merge();
        script.expect_message(filters::MERGE_REPORTS);
        script.cut_power(script.followers[1]);
        let outages = stop_nodes(script, script.get_members());
        script.advance(3 * MAX_LAG);
        outages.into_iter().for_each(|outage| script.repair(outage));
        script.advance(MAX_LAG);
    });
}

/// The successor wins twice and steps down. Its released appends then postpone the other voters' campaigns.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_leadership_returns_to_a_store_whose_appends_are_held() {
    for hold_ms in (2000..2800).step_by(50) {
        let script = &mut Script::new(create_config(3, 1));
        make_preferred_leader_idle(script);
        let links = Links::between(script.get_stores(), script.get_stores());
        script.inject(Fault::DelayLinks(links, 30 * MILLISECOND));
        let hold = script.hold_messages(script.leader, script.followers, filters::APPENDS);
        script.wait_for_count("transfers", 2 * MAX_LAG);
        script.advance(hold_ms * MILLISECOND);
        script.repair(hold);
        let lag = script.measure_max_lag(MAX_LAG);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?} with hold_ms {hold_ms}");
    }
}

/// The deletion waits for the locks of the adds, and only then requests its timestamp.
#[test]
#[should_panic(expected = "counters are overdue")]
fn counters_expire_within_2_seconds_under_adds_between_distant_zones() {
    // Not every seed has the delays that show the gap.
    (0..16).for_each(check_expiry_under_distant_adds);
}

fn check_expiry_under_distant_adds(seed: u64) {
    let script = &mut Script::new(ClusterConfig { seed, ..create_config(3, 6) });
    for zone in script.get_stores().iter().map(get_zone) {
        let links = Links::one_way(zone, NodeSet::ALL - zone);
        script.inject(Fault::DelayLinks(links, 95 * MILLISECOND));
    }
    script.advance(3 * SECOND);
    let get_counter = |index: usize| get_key(RegionId(1 + index as u64 % 6), 0);
    for index in 0..8 {
        script.advance(100 * MILLISECOND);
        script.start_loop(script.consumer, async move |session, _| {
            let add = |offset| Mutation::Add { key: get_counter(offset), increment: 1.into() };
            let mutations = (index..index + 3).map(add).collect();
            session.commit(TxnDraft { mutations, ..TxnDraft::default() }).await.is_ok()
        });
    }
    for _ in 0..60 {
        let expected_count = script.get_count("expiries") + 6;
        // The TTL starts before the commit returns.
        match try_put_with_ttl(script, &Vec::from_iter((0..6).map(get_counter)), 4 * SECOND) {
            // The adds can starve the put, which is another open bug.
            Err(Error::Contended(_)) => continue,
            Err(Error::OutcomeUnknown(_)) => return,
            result => result.unwrap(),
        }
        script.advance(6 * SECOND);
        let overdue_count = expected_count - script.get_count("expiries");
        assert!(overdue_count == 0, "{overdue_count} counters are overdue by 2 s");
    }
}

/// The first old disk serves and supersedes an unreachable member. The second is refused before that one is replaced.
#[test]
#[should_panic(expected = "only one member serves")]
fn placement_service_keeps_a_majority_if_one_member_is_restored_twice() {
    let script = &mut Script::new(create_config(3, 1));
    let [restored, witness, _] = script.get_members().to_vec().try_into().unwrap();
    script.cut_links(witness, NodeSet::ALL - witness - restored);
    let cut = script.cut_links(restored, NodeSet::ALL - witness - restored);
    let old_disk = script.copy_disk(restored);
    script.advance(3 * SECOND);
    script.cut_links(witness, restored);
    script.replace_disk(restored, old_disk);
    script.repair(cut);
    script.advance(MAX_LAG);
    assert!(script.get_serving_nodes().contains(restored));

    let old_disk = script.copy_disk(restored);
    script.advance(3 * SECOND);
    script.replace_disk(restored, old_disk);
    script.repair_all();
    script.advance(MAX_LAG);
    let serving_members = script.get_members() & script.get_serving_nodes();
    assert!(serving_members.count_nodes() > 1, "only one member serves");
}

/// The learner has the highest ID, so the topologies of the current members list it after its removal.
#[test]
#[should_panic(expected = "only one member serves")]
fn placement_service_keeps_a_majority_if_a_canceled_learner_is_restored() {
    assert_eq!(count_members_after_restart_of_canceled_learner(false), 3);
    assert!(count_members_after_restart_of_canceled_learner(true) > 1, "only one member serves");
}

/// Returns how many of the three voters serve at the end.
fn count_members_after_restart_of_canceled_learner(is_disk_old: bool) -> usize {
    let script = &mut Script::new(create_config(3, 1));
    let members = script.get_members();
    let leader = script.get_placement_leader().unwrap();
    let [replaced, lagging] = (members - leader).to_vec().try_into().unwrap();
    let current = members - lagging;
    let joining = script.start_member_replacement(replaced);
    let learner = script.finish_member_join(joining);
    script.hold_messages(members, learner, filters::MEMBER_MESSAGES);
    script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(learner));
    script.advance(MAX_LAG);

    script.cut_links(lagging, current);
    let learner_cut = script.cut_links(learner, NodeSet::ALL - current - learner);
    let old_disk = script.copy_disk(learner);
    script.advance(MAX_LAG);
    script.cut_links(learner, current);
    script.operate(OperatorRequest::Remove(learner)).unwrap();

    script.cut_links(current, script.get_stores());
    let disk = if is_disk_old { old_disk } else { script.copy_disk(learner) };
    script.replace_disk(learner, disk);
    script.repair(learner_cut);
    script.advance(2 * MAX_LAG);
    assert!(script.get_serving_nodes().contains(learner));
    script.repair_all();
    script.cut_power(learner);
    script.advance(2 * MAX_LAG);
    (members & script.get_serving_nodes()).count_nodes()
}

/// The peak is about 3.1 times the reference, so only some seeds exceed the limit.
#[test]
#[should_panic(expected = "messages in one second")]
fn zone_loss_does_not_triple_the_messages_of_a_member_with_three_stores() {
    for seed in 0..24 {
        let mut config = ClusterConfig { seed, ..ClusterConfig::create_for_full_load(3, 96) };
        config.store_tuning.max_direct_stores = 1;
        config.store_tuning.placement_frame_cost /= 5;
        let mut script = Script::new(config);
        let follower = (script.get_members() - script.get_placement_leader().unwrap()).to_vec()[0];
        let zone = list_zone(&script, follower);
        script.run_fault_at_full_load(4 * SECOND, |_| vec![Fault::CutLinks(Links::around(zone))]);
        script.run_checkers();
    }
}
