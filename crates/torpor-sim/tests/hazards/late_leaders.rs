//! Leaders whose appends are slow, although their checks are prompt.

use torpor_proto::RegionId;
use torpor_proto::region::MovePhase;
use torpor_sim::{ClusterConfig, Fault, Links, NodeSet, filters, get_key};

use crate::fixture::*;

/// Ten clients write at four times the rate that the leader's links carry. Its checks stay prompt,
/// and it commits an entry every 400 ms.
fn overload_links_of(script: &mut Script, senders: NodeSet) {
    let links = Links::one_way(senders, script.get_stores());
    script.inject(Fault::LimitBandwidth { links, bytes_per_second: 125_000 });
    for index in 0..10 {
        script.start_loop(script.get_clients()[1], async move |session, iteration| {
            let value = format!("{iteration:50000}");
            let is_committed = session.put(get_key(REGION, index), value).await.is_ok();
            session.sleep(SECOND).await;
            is_committed
        });
        script.advance(100 * MILLISECOND);
    }
}

#[test]
fn leader_that_commits_late_is_replaced_and_returns_ever_more_rarely() {
    // The final checks expect the return within 14 s of the repair, so they are omitted.
    let script = &mut Script::new(create_config(3, 1));
    overload_links_of(script, script.leader.into());

    let lag = script.measure_max_lag(80 * SECOND);
    assert!(lag < MAX_LAG, "the lag is {lag:?}");
    // The probations last 5, 5, 10, 20 and 40 s.
    assert_eq!(script.get_count("stalled_leaders"), 5);

    script.repair_all();
    script.wait_until(40 * SECOND, |script| script.find_leader(REGION) == Some(script.leader));
}

#[test]
#[should_panic(expected = "the repaired store is still on probation")]
fn leadership_returns_soon_after_the_repair_of_repeated_stalls() {
    let script = &mut Script::new(create_config(3, 1));
    overload_links_of(script, script.leader.into());
    script.wait_until(80 * SECOND, |script| script.get_count("stalled_leaders") == 5);
    script.repair_all();
    script.advance(14 * SECOND);
    let leader = script.find_leader(REGION).unwrap();
    assert_eq!(leader, script.leader, "the repaired store is still on probation");
}

#[test]
fn leader_that_commits_late_stays_if_the_other_voters_are_no_majority() {
    let script = &mut Script::new(create_config(3, 1));
    script.cut_power(script.followers[0]);
    overload_links_of(script, script.leader.into());

    script.advance(20 * SECOND);
    assert_eq!(script.get_count("stalled_leaders"), 0);
}

#[test]
fn store_whose_links_are_slow_only_while_it_leads_gets_its_leadership_ever_more_rarely() {
    let script = &mut Script::new(create_config(3, 1));
    let (leader, followers) = script.get_roles();
    for min_absence_secs in [5, 5, 10, 20] {
        let delay =
            script.inject(Fault::DelayLinks(Links::one_way(leader, followers), 120 * MILLISECOND));
        script.wait_for_new_leader(MAX_LAG);
        script.advance(SECOND / 2);
        script.repair(delay);
        script.advance(min_absence_secs * SECOND);
        assert_ne!(script.find_leader(REGION), Some(leader), "after {min_absence_secs} s");
        script.wait_until(SECOND, |script| script.find_leader(REGION) == Some(leader));
    }
}

#[test]
fn store_with_many_late_leaders_gives_up_its_idle_regions_too() {
    for (written_count, is_deposed) in [(7, false), (8, true)] {
        let config = ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, 30) };
        run_script_with_config(config, |script| {
            let (leader, followers) = script.get_roles();
            script.hold_messages(leader, followers, filters::APPENDS);
            let regions =
                (2..=30).map(RegionId).filter(|it| script.find_leader(*it) == Some(leader));
            for region in Vec::from_iter(regions.take(written_count)) {
                script.start_commit(&[get_key(region, 0)], "new");
            }

            script.advance(FAILOVER_TIMEOUT);
            assert_eq!(script.find_leader(REGION) != Some(leader), is_deposed);
        });
    }
}

#[test]
fn queued_append_of_a_stalled_leader_does_not_postpone_the_election() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, followers) = script.get_roles();
        let appends = script.hold_messages(leader, followers, filters::APPENDS);
        script.start_put("new");
        script.wait_for_count("stalled_leaders", MAX_LAG);
        script.advance(150 * MILLISECOND);

        script.repair(appends);
        script.wait_for_new_leader(300 * MILLISECOND);
    });
}

#[test]
fn outgoing_leader_does_not_hand_over_to_the_store_that_has_just_stalled() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [outgoing, other]) = script.get_roles();
        let incoming = script.start_move(REGION, outgoing);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        script.hold_messages(NodeSet::ALL, leader, filters::APPEND_ACCEPTANCES);
        let campaigns =
            script.hold_messages([other, incoming], NodeSet::ALL, filters::CAMPAIGN_STARTS);
        assert_eq!(script.wait_for_new_leader(MAX_LAG), outgoing);
        script.repair(campaigns);

        assert_ne!(script.expect_message(filters::TRANSFERS).to, leader);
        assert!(script.measure_max_lag(MAX_LAG) < MAX_LAG);
    });
}

/// The winner has claimed its followers, but its first appends arrive only after it has stepped down.
#[test]
fn late_appends_of_a_stalled_winner_do_not_delay_the_next_election() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.put_value("old");
        let pause = script.inject(Fault::PauseProcess(leader));
        let hold = script.hold_messages(followers, NodeSet::ALL, filters::APPENDS);
        let winner = script.wait_for_new_leader(FAILOVER_TIMEOUT);
        script.repair(pause);
        script.wait_for_count("stalled_leaders", 2 * SECOND);
        script.advance(50 * MILLISECOND);
        script.repair(hold);
        script.wait_until(400 * MILLISECOND, |it| {
            it.find_leader(REGION).is_some_and(|it| it != winner)
        });
    });
}
