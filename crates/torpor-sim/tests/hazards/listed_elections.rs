//! Elections of hibernated regions, which build no Raft group.

use futures::TryStreamExt;
use torpor_admin::ClusterChange;
use torpor_proto::NodeId;
use torpor_proto::election::ElectionStep;
use torpor_proto::message::NodeMessage;
use torpor_routing::Freshness;
use torpor_sim::{
    ClusterConfig, ConsumerOptions, Fault, FaultId, FeedProgress, Links, MessageFilter, NodeSet,
    filters,
};

use crate::fixture::*;

#[test]
fn failover_and_return_wake_no_idle_region() {
    let pause: fn(NodeId) -> Fault = Fault::PauseProcess;
    let kill = |node| Fault::Crash { node, is_power_loss: false };
    for (create_fault, max_lag) in [(pause, 750 * MILLISECOND), (kill, 400 * MILLISECOND)] {
        run_script_with_config(create_config(3, 99), |script| {
            let wakeup_count = script.get_count("wakeups");
            let fault = create_fault(script.leader);
            let fault = script.inject(fault);
            let lag = script.measure_max_lag(MAX_LAG);
            assert!(lag <= max_lag, "{lag:?}");
            script.repair(fault);
            assert!(script.measure_max_lag(8 * SECOND) < 500 * MILLISECOND);

            assert_eq!(script.find_leader(REGION), Some(script.leader));
            assert_eq!(script.get_count("elections"), 2 * 33);
            assert_eq!(script.get_count("wakeups"), wakeup_count);
        });
    }
}

#[test]
fn rotating_isolation_wakes_no_region_that_has_missed_one_election() {
    for isolation_duration in [3 * SECOND, 6 * SECOND] {
        run_script_with_config(create_config(3, 99), |script| {
            let (leader, [second, third]) = script.get_roles();
            let wakeup_count = script.get_count("wakeups");
            for store in [leader, second, third] {
                let cut = script.cut_links(store, script.get_stores());
                let lag = script.measure_max_lag(isolation_duration);
                assert!(lag < FAILOVER_TIMEOUT, "{lag:?}");
                assert_eq!(script.get_count("wakeups"), wakeup_count);
                script.repair(cut);
            }
        });
    }
}

#[test]
fn replica_that_missed_a_write_and_an_election_does_not_skip_the_write() {
    run_script(|script| {
        let (leader, [absent, _]) = script.get_roles();
        let cut = script.cut_links(absent, script.get_stores());
        script.put_value("new");
        script.advance(MAX_LAG);
        script.restart_node(leader);
        script.advance(MAX_LAG);
        let leader = script.find_leader(REGION).unwrap();
        script.cut_power(leader);
        script.repair(cut);

        script.advance(MAX_LAG);
        assert_eq!(script.read_value(absent, Freshness::Fresh).unwrap(), "new");
    });
}

/// Cuts the leader off with an unreplicated write, while the followers stay hibernated.
fn isolate_leader_with_write(script: &mut Script) -> FaultId {
    let cut = script.cut_links(script.leader, script.followers);
    let put = script.start_put("unreplicated");
    script.expect_message(filters::APPENDS);
    put.cancel();
    cut
}

#[test]
fn listed_entry_outlasts_checkpoints_and_a_restart() {
    run_script_with_config(create_config(3, 1), |script| {
        let cut = isolate_leader_with_write(script);
        let acceptance = script.expect_message(filters::APPEND_ACCEPTANCES);
        let (voter, successor) = (acceptance.from, acceptance.to);
        script.hold_messages(successor, voter, filters::ALL);
        assert_eq!(script.wait_for_new_leader(SECOND), successor);
        script.cut_power(successor);
        for _ in 0..2 {
            script.start_checkpoint(voter);
            script.advance(100 * MILLISECOND);
        }
        assert!(script.get_status(REGION, voter).is_hibernated);
        script.restart_node(voter);
        script.repair(cut);

        script.advance(MAX_LAG);
        assert_eq!(script.read_value(voter, Freshness::Fresh).unwrap(), "old");
    });
}

#[test]
fn uncommitted_listed_entry_is_replaced_by_a_write() {
    run_script_with_config(create_config(3, 1), |script| {
        let cut = isolate_leader_with_write(script);
        let successor = script.expect_message(filters::GRANTED_VOTES).to;
        let stores = script.get_stores();
        let messages = script.hold_messages(successor, stores, filters::ALL);
        script.repair(cut);
        script.advance(MAX_LAG);
        script.repair(messages);

        script.advance(MAX_LAG);
        assert_eq!(script.read_value(successor, Freshness::Fresh).unwrap(), "unreplicated");
    });
}

#[test]
fn replica_that_missed_a_write_neither_wins_nor_skips_it() {
    run_script(|script| {
        let (leader, [lagging, current]) = script.get_roles();
        script.cut_links(leader, lagging);
        script.put_value("new");
        script.advance(5 * SECOND);
        script.cut_power(leader);
        assert_eq!(script.wait_for_new_leader(FAILOVER_TIMEOUT), current);

        script.advance(SECOND);
        assert_eq!(script.read_value(lagging, Freshness::Fresh).unwrap(), "new");
    });
}

#[test]
fn returning_replica_skips_no_write_before_an_empty_entry() {
    run_script(|script| {
        let (leader, [absent, _]) = script.get_roles();
        let cut = script.cut_links(absent, script.get_stores());
        script.put_value("new");
        script.advance(MAX_LAG);
        script.restart_node(leader);
        script.advance(MAX_LAG);
        script.repair(cut);

        script.advance(MAX_LAG);
        assert_eq!(script.read_value(absent, Freshness::Fresh).unwrap(), "new");
    });
}

#[test]
fn leader_without_timestamps_votes_instead_of_a_slow_follower() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [successor, slow]) = script.get_roles();
        let wakeup_count = script.get_count("wakeups");
        script.hold_messages(slow, [leader, successor], filters::REGION_MESSAGES);
        script.cut_links(leader, NodeSet::MEMBERS);
        assert_eq!(script.wait_for_new_leader(FAILOVER_TIMEOUT), successor);
        assert_eq!(script.get_count("wakeups"), wakeup_count);
    });
}

#[test]
fn leader_without_timestamps_votes_instead_of_a_follower_with_a_slow_disk() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, followers) = script.get_roles();
        script.inject(Fault::DelayLinks(Links::one_way(leader, followers), 10 * MILLISECOND));
        script.cut_links(leader, NodeSet::MEMBERS);
        let successor = script.expect_message(filters::CAMPAIGN_STARTS).from;
        script.inject(Fault::HangDisk((NodeSet::from(followers) - successor).to_vec()[0]));
        assert_eq!(script.wait_for_new_leader(100 * MILLISECOND), successor);
    });
}

#[test]
fn hand_over_from_before_a_pause_deposes_no_leader() {
    run_script_with_config(create_config(3, 1), |script| {
        let preferred = script.leader;
        let crash = script.cut_power(preferred);
        let successor = script.wait_for_new_leader(FAILOVER_TIMEOUT);
        script.repair(crash);
        script.wait_for_message(filters::TRANSFERS, 3 * MAX_LAG).unwrap();
        let pause = script.inject(Fault::PauseProcess(preferred));
        script.advance(SECOND);
        let cut = script.cut_links(preferred, successor);
        script.put_value("missed");
        script.advance(MAX_LAG);
        script.repair(cut);
        let term = script.get_status(REGION, successor).term;

        script.repair(pause);
        script.advance(2 * SECOND);
        assert_eq!(script.get_status(REGION, successor).term, term);
    });
}

#[test]
fn listed_candidate_with_an_unsynced_vote_starts_no_further_term() {
    run_script_with_config(create_config(3, 1), |script| {
        let term = script.get_status(REGION, script.leader).term;
        script.cut_links(script.leader, NodeSet::MEMBERS);
        let candidate = script.expect_message(filters::CAMPAIGN_STARTS).from;
        script.inject(Fault::HangDisk(candidate));
        // Only `candidate` can then raise a term.
        script.hold_messages(
            script.get_stores() - candidate,
            NodeSet::ALL,
            filters::CAMPAIGN_STARTS,
        );
        script.advance(SECOND);
        assert_eq!(script.get_status(REGION, candidate).term.0, term.0 + 1);
    });
}

#[test]
fn listed_winner_whose_appends_are_held_is_not_elected_again() {
    run_script_with_config(create_config(3, 1), |script| {
        let leader = script.leader;
        script.cut_links(leader, NodeSet::MEMBERS);
        let winner = script.expect_message(filters::CAMPAIGN_STARTS).from;
        script.hold_messages(winner, NodeSet::ALL, filters::APPENDS);
        script.wait_until(SECOND, |script| script.find_leader(REGION).is_none());
        script.wait_until(FAILOVER_TIMEOUT, |script| script.find_leader(REGION).is_some());
        assert_ne!(script.find_leader(REGION), Some(winner));
    });
}

#[test]
fn listed_winner_keeps_an_election_whose_first_answer_was_a_refusal() {
    const LISTED_VOTE_REQUESTS: MessageFilter = MessageFilter {
        name: "LISTED_VOTE_REQUESTS",
        matches: |message| matches!(message, NodeMessage::Elections(list) if matches!(list.step, ElectionStep::RequestVote { .. })),
    };
    let config = ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, 1) };
    run_script_with_config(config, |script| {
        let (leader, followers) = script.get_roles();
        let term = script.get_status(REGION, leader).term;
        let requests = [NodeSet::from(leader), followers.into()]
            .map(|voters| script.hold_messages(followers, voters, LISTED_VOTE_REQUESTS));
        let timestamps = script.hold_messages(leader, NodeSet::MEMBERS, filters::ALL);
        let candidate = script.expect_message(LISTED_VOTE_REQUESTS).from;
        // `leader` trusts itself again and will refuse its vote, which the followers do not learn.
        script.hold_messages(leader, followers, filters::CHECKS);
        script.repair(timestamps);
        script.advance(120 * MILLISECOND);

        // `candidate` handles both answers before its timers.
        let pause = script.inject(Fault::PauseWorker { store: candidate, worker_index: 0 });
        for request in requests {
            script.repair(request);
            script.advance(10 * MILLISECOND);
        }
        script.repair(pause);
        script.advance(100 * MILLISECOND);
        assert_eq!(script.get_count("stalled_leaders"), 0);
        assert_eq!(script.find_leader(REGION), Some(candidate));
        assert_eq!(script.get_status(REGION, candidate).term.0, term.0 + 1);
    });
}

/// Returns when the preferred leader has caught up, has no sync to do, and has 3 s of probation left.
pub fn make_preferred_leader_idle(script: &mut Script) {
    let crash = script.cut_power(script.leader);
    script.advance(2 * MAX_LAG);
    script.repair(crash);
    script.advance(4500 * MILLISECOND);
    // The pause restarts the probation.
    let fault = Fault::PauseProcess(script.leader);
    let pause = script.inject(fault);
    script.advance(SECOND);
    script.repair(pause);
    script.advance(2 * SECOND);
}

#[test]
fn leadership_is_not_handed_to_an_idle_store_whose_disk_hangs() {
    run_script_with_config(create_config(3, 1), |script| {
        let preferred = script.leader;
        make_preferred_leader_idle(script);
        let hang = script.inject(Fault::HangDisk(preferred));
        script.advance(4 * MAX_LAG);
        assert_eq!(script.get_count("transfers"), 0);

        script.repair(hang);
        script.wait_until(2 * MAX_LAG, |script| script.find_leader(REGION) == Some(preferred));
    });
}

#[test]
fn idle_region_stays_silent_while_its_preferred_store_has_a_slow_disk() {
    run_script_with_config(create_config(3, 1), |script| {
        let node = script.leader;
        make_preferred_leader_idle(script);
        let fault = script.inject(Fault::SlowDisk { node, max_latency: 300 * MILLISECOND });
        script.advance(4 * MAX_LAG);
        assert_eq!(script.get_count("transfers"), 0);

        script.repair(fault);
        script.wait_until(MAX_LAG, |script| script.find_leader(REGION) == Some(node));
    });
}

#[test]
fn slow_disk_delays_a_requested_transfer_by_5_s_at_most() {
    run_script_with_config(create_config(3, 1), |script| {
        let (node, key, client) = (script.leader, script.key.clone(), script.consumer);
        make_preferred_leader_idle(script);
        script.inject(Fault::SlowDisk { node, max_latency: 300 * MILLISECOND });
        let change = ClusterChange::TransferLeader { key, to: node };
        script.spawn(client, async move |session| {
            session.get_admin_client().follow_change(change, MAX_LAG).try_collect::<Vec<_>>().await
        });
        script.wait_until(7 * SECOND, |script| script.find_leader(REGION) == Some(node));
    });
}

#[test]
fn leadership_returns_to_a_follower_that_is_awake_for_the_backlog_of_a_feed() {
    let mut config = create_config(3, 1);
    config.store_tuning.feed_frame_bytes = 1;
    run_script_with_config(config, |script| {
        let preferred = script.leader;
        make_preferred_leader_idle(script);
        script.advance(SECOND);
        let progress = FeedProgress::starting_after(script.put_value("first"));
        (0..8).for_each(|_| _ = script.put_value("next"));
        let consumer = script.find_client(preferred);
        let options =
            ConsumerOptions { progress, processing_duration: SECOND, ..Default::default() };
        script.start_consumer(consumer, options);

        script.wait_for_count("transfers", MAX_LAG);
        assert!(!script.is_hibernated(REGION), "no replica is awake at the hand-over");
        script.wait_until(SECOND / 2, |script| script.find_leader(REGION) == Some(preferred));
    });
}

/// One check resets the session and repeats every claim, which the follower examines in several slices.
/// The brief isolation puts the leader on probation, so a follower has the first turn.
#[test]
fn lost_check_starts_no_campaign_between_the_slices_of_a_round() {
    let mut config = create_config(3, 60);
    config.store_tuning.round_slice_length = 1;
    for offset_ms in [0, 25, 50, 75] {
        run_script_with_config(config.clone(), |script| {
            let (leader, followers) = script.get_roles();
            script.advance(offset_ms * MILLISECOND);
            let isolation = script.inject(Fault::CutLinks(Links::around(leader)));
            script.advance(250 * MILLISECOND);
            script.repair(isolation);
            script.advance(SECOND);

            let campaign_count = script.get_count("campaigns");
            let cut = script.inject(Fault::CutLinks(Links::one_way(followers[0], leader)));
            script.advance(150 * MILLISECOND);
            script.repair(cut);
            script.wait_for_count("session_resets", SECOND);
            script.advance(SECOND);
            assert_eq!(script.get_count("campaigns"), campaign_count, "offset_ms is {offset_ms}");
        });
    }
}
