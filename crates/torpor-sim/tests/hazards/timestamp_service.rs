//! Timestamps that could fall, or stop.

use std::cell::Cell;
use std::rc::Rc;

use torpor_proto::{NodeId, Timestamp};
use torpor_routing::{Freshness, ReadOptions};
use torpor_sim::{Fault, Links, NodeSet, VirtualTime, filters};

use crate::fixture::*;

/// Starts a client in each zone. Each timestamp must exceed all that any of them had received before
/// it was requested. Returns the newest timestamp.
fn start_timestamp_clients(script: &mut Script) -> Rc<Cell<Timestamp>> {
    let newest_ts = Rc::new(Cell::new(Timestamp::ZERO));
    for client in script.get_clients().into_iter().take(3) {
        let newest_ts = newest_ts.clone();
        script.start_loop(client, async move |session, _| {
            let previous_ts = newest_ts.get();
            let Ok(timestamp) = session.get_router().get_timestamp(SECOND).await else {
                return false;
            };
            assert!(timestamp > previous_ts, "{timestamp:?} follows {previous_ts:?}");
            newest_ts.update(|newest| newest.max(timestamp));
            true
        });
    }
    newest_ts
}

#[track_caller]
fn wait_for_other_placement_leader(script: &mut Script, leader: NodeId) {
    script.wait_until(MAX_LAG, |it| it.get_placement_leader().is_some_and(|new| new != leader));
}

#[test]
fn reelected_placement_leader_issues_nothing_from_its_earlier_term() {
    run_script(|script| {
        let newest_ts = start_timestamp_clients(script);
        script.start_writer(script.key.clone());
        let mut leaders = Vec::new();
        let mut leader = script.get_placement_leader().unwrap();
        while !leaders.contains(&leader) {
            leaders.push(leader);
            let pause = script.inject(Fault::PauseProcess(leader));
            wait_for_other_placement_leader(script, leader);
            script.advance(200 * MILLISECOND);
            script.repair(pause);
            script.advance(100 * MILLISECOND);
            leader = script.get_placement_leader().unwrap();
        }
        script.advance(SECOND);
        assert!(script.get_age(newest_ts.get()) < 100 * MILLISECOND);
    });
}

#[test]
fn clock_steps_of_the_placement_leader_neither_lower_nor_skew_timestamps() {
    for offset_ms in [-3_600_000, 3_600_000] {
        run_script(|script| {
            let newest_ts = start_timestamp_clients(script);
            let node = script.get_placement_leader().unwrap();
            let step = script.inject(Fault::StepClock { node, offset_ms });
            assert!(script.measure_max_lag(2 * SECOND) < SECOND);
            assert_eq!(script.get_placement_leader(), Some(node));
            assert!(newest_ts.get().physical_ms() <= script.get_time().to_unix_ms());

            script.repair(step);
            assert!(script.measure_max_lag(2 * SECOND) < SECOND);
        });
    }
}

#[test]
fn placement_leader_with_a_slow_disk_is_replaced_and_not_reelected() {
    run_script(|script| {
        start_timestamp_clients(script);
        let node = script.get_placement_leader().unwrap();
        script.inject(Fault::SlowDisk { node, max_latency: 2 * SECOND });
        wait_for_other_placement_leader(script, node);
        let successor = script.get_placement_leader();

        assert!(script.measure_max_lag(10 * SECOND) < MAX_LAG);
        assert_eq!(script.get_placement_leader(), successor);
    });
}

/// The slow disks make one election take about 300 ms, as a large batch of elections does.
#[test]
fn loss_of_a_zone_with_both_leaders_lags_under_3_s_when_one_survivor_gets_timestamps() {
    for (seed, disk_ms) in (0..4).flat_map(|seed| [(seed, 1), (seed, 150)]) {
        let config = torpor_sim::ClusterConfig { seed, ..create_config(3, 30) };
        run_script_with_config(config, |script| {
            let member = script.get_placement_leader().unwrap();
            let mut stores = [script.leader, script.followers[0], script.followers[1]];
            stores.sort_by_key(|store| !is_same_zone(*store, member));
            let [lost, without_timestamps, with_timestamps] = stores;
            for node in [without_timestamps, with_timestamps] {
                script.inject(Fault::SlowDisk { node, max_latency: disk_ms * MILLISECOND });
            }
            script.cut_power(member);
            script.cut_power(lost);
            script.cut_links(without_timestamps, NodeSet::MEMBERS);

            let max_lag = script.measure_max_lag(6 * SECOND);
            println!("seed {seed}, disk latency up to {disk_ms} ms: lag {max_lag:?}");
            assert!(max_lag < MAX_LAG && script.get_lag() < SECOND);
            for region in script.get_regions() {
                assert_eq!(script.find_leader(region.id), Some(with_timestamps));
            }
        });
    }
}

#[test]
fn stores_that_reach_only_a_member_that_is_cut_from_its_leader_keep_working() {
    let cuts: [fn(NodeId, NodeId) -> Links; 3] =
        [Links::between, Links::one_way, |left, right| Links::one_way(right, left)];
    for (create_links, member_index) in cuts.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        run_script(|script| {
            let leader = script.get_placement_leader().unwrap();
            let member = (NodeSet::MEMBERS - leader).to_vec()[member_index];
            script.inject(Fault::CutLinks(create_links(leader, member)));
            script.cut_links(script.get_stores(), NodeSet::MEMBERS - member);
            let lag = script.measure_max_lag(MAX_LAG);
            assert!(lag < 750 * MILLISECOND, "the lag is {lag:?}");

            let commit = script.start_cross_region_commit();
            script.wait_for_commit(commit);
            assert_eq!(script.get_placement_leader(), Some(leader));
        });
    }
}

#[test]
fn placement_election_over_a_slow_link_waits_for_its_votes() {
    run_script(|script| {
        let leader = script.get_placement_leader().unwrap();
        let followers = NodeSet::MEMBERS - leader;
        script.inject(Fault::DelayLinks(Links::between(followers, followers), 180 * MILLISECOND));
        script.cut_links(leader, followers.to_vec()[0]);
        script.advance(MAX_LAG);
        script.cut_power(leader);
        script.wait_until(FAILOVER_TIMEOUT, |script| script.get_placement_leader().is_some());
    });
}

#[test]
fn store_that_has_lost_its_timestamps_too_deposes_no_leader_without_them() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [starved, healthy]) = script.get_roles();
        script.cut_links(starved, NodeSet::MEMBERS);
        script.advance(MAX_LAG);
        // Only `starved` can then pass the longer log to `healthy`, by leading for a moment.
        script.cut_links(leader, healthy);
        script.put_value("new");
        script.cut_links(leader, NodeSet::MEMBERS);
        script.wait_until(2 * SECOND, |script| script.find_leader(REGION) == Some(healthy));
    });
}

/// After its restart, the member with the wrong clock has never heard one of the others.
#[test]
fn timestamps_follow_two_correct_clocks_across_a_cut_link() {
    run_script(|script| {
        let leader = script.get_placement_leader().unwrap();
        let [middle, distant] = (NodeSet::MEMBERS - leader).to_vec().try_into().unwrap();
        script.inject(Fault::StepClock { node: leader, offset_ms: -3_600_000 });
        script.cut_links(leader, distant);
        let crashes = [leader, middle, distant].map(|member| script.cut_power(member));
        script.advance(2 * MAX_LAG);
        crashes.into_iter().for_each(|crash| script.repair(crash));
        script.advance(MAX_LAG);

        assert_ne!(script.get_placement_leader(), Some(middle));
        assert!(script.get_lag() < SECOND, "the lag is {:?}", script.get_lag());
    });
}

/// The service still issues timestamps below its bound. Only a store with a decision notices the stall.
#[test]
fn brief_stall_of_the_service_deposes_no_leader_that_waits_for_a_decision() {
    run_script(|script| {
        let followers = NodeSet::MEMBERS - script.get_placement_leader().unwrap();
        let hangs = Vec::from_iter(followers.iter().map(|it| script.inject(Fault::HangDisk(it))));
        let commit = script.start_cross_region_commit();
        script.advance(1200 * MILLISECOND);
        hangs.into_iter().for_each(|hang| script.repair(hang));

        script.wait_for_commit(commit);
        script.advance(SECOND);
        assert_eq!(script.get_count("elections"), 0);
    });
}

/// The store whose round does not end can be the last to lack timestamps.
#[test]
fn outage_of_the_service_deposes_no_leader_during_a_long_round_of_its_follower() {
    for offset_ms in [0, 25, 50, 75] {
        run_script_with_config(create_config(3, 6), |script| {
            let store = script.followers[0];
            script.advance(offset_ms * MILLISECOND);
            script.cut_links(NodeSet::MEMBERS, script.get_stores() - store);
            script.advance(100 * MILLISECOND);
            script.cut_links(NodeSet::MEMBERS, store);
            let pause = script.inject(Fault::PauseWorker { store, worker_index: 0 });
            script.advance(900 * MILLISECOND);
            script.repair(pause);
            script.advance(SECOND);
            assert_eq!(script.get_count("campaigns"), 0, "offset_ms is {offset_ms}");
        });
    }
}

/// Each commit of the service takes 750 ms, so its timestamps stand still before every renewal.
#[test]
fn stopping_leader_is_replaced_while_the_service_commits_slowly() {
    run_script_with_config(create_config(3, 1), |script| {
        let followers = NodeSet::MEMBERS - script.get_placement_leader().unwrap();
        for commit_index in 0..6 {
            if commit_index == 4 {
                let fault = Fault::HandOver(script.leader);
                script.inject(fault);
            }
            let hangs =
                Vec::from_iter(followers.iter().map(|it| script.inject(Fault::HangDisk(it))));
            script.advance(750 * MILLISECOND);
            hangs.into_iter().for_each(|hang| script.repair(hang));
            script.advance(10 * MILLISECOND);
        }
        assert_ne!(script.find_leader(REGION), Some(script.leader));
    });
}

/// The resumed members refuse stores for 1 s, and the leader's store reaches no other member.
#[test]
fn members_that_resume_after_a_long_pause_cause_no_election() {
    run_script_with_config(create_config(3, 1), |script| {
        let running = script.get_placement_leader().unwrap();
        script.cut_links(script.leader, running);
        let paused = (NodeSet::MEMBERS - running).iter();
        let pauses = Vec::from_iter(paused.map(|it| script.inject(Fault::PauseProcess(it))));
        script.advance(12 * SECOND);
        pauses.into_iter().for_each(|pause| script.repair(pause));

        script.wait_until(2 * SECOND, |script| script.get_lag() < SECOND);
        assert!(script.measure_max_lag(2 * MAX_LAG) < SECOND);
        assert_eq!(script.get_count("elections"), 0);
    });
}

/// The members are connected, but one is late, so the stores must certify each bound.
#[test]
fn bounded_read_is_fresh_while_stores_delay_the_bound() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        let placement_leader = script.get_placement_leader().unwrap();
        let late_member = (NodeSet::MEMBERS - placement_leader).to_vec()[0];
        let links = Links::between(late_member, NodeSet::ALL - late_member);
        script.inject(Fault::DelayLinks(links, 200 * MILLISECOND));
        script.advance(2 * SECOND);
        followers.into_iter().for_each(|store| _ = script.inject(Fault::HangDisk(store)));
        let staleness = 20 * MILLISECOND;
        let options =
            ReadOptions { freshness: Freshness::MaxStaleness(staleness), store: Some(leader) };
        let mut lagging_count = 0;
        for _ in 0..20 {
            script.advance(20 * MILLISECOND);
            let (client, key, start_time) =
                (script.find_client(leader), script.key.clone(), script.get_time());
            let result =
                script.execute(client, async move |session| session.get(key, options).await);
            let read_time = VirtualTime::from_timestamp(result.unwrap().read_ts.unwrap());
            lagging_count += usize::from(read_time + staleness < start_time);
        }
        assert!(lagging_count > 0);
    });
}

/// Leaves "new" in the logs of the leader and its first follower, without a certification. The caller has
/// separated the other follower from the leader.
pub fn stop_members_during_put(script: &mut Script) {
    let delay =
        script.hold_messages(script.followers[0], script.leader, filters::APPEND_ACCEPTANCES);
    script.start_put("new");
    script.expect_message(filters::APPEND_ACCEPTANCES);
    script.get_members().iter().for_each(|member| _ = script.cut_power(member));
    script.repair(delay);
}

/// The write needs every voter or two members, and only `follower` reaches both other voters.
#[test]
fn get_succeeds_without_placement_if_a_write_is_pending_behind_a_broken_link() {
    run_script(|script| {
        let (leader, [follower, unreachable]) = script.get_roles();
        script.cut_links(leader, unreachable);
        stop_members_during_put(script);
        for duration in [MAX_LAG, 9 * SECOND] {
            script.advance(duration);
            let value = script.read_value(follower, Freshness::default());
            assert_eq!(value.as_deref(), Some(&b"new"[..]), "a held commit blocks the get");
        }
    });
}
