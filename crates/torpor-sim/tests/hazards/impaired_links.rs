//! Elections and replication over links that reset, delay or hold some of their messages.

use torpor_proto::Term;
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::RegionAction;
use torpor_sim::{ClusterConfig, Fault, Links, NodeSet, filters};

use crate::fixture::*;

/// A session takes several rounds to synchronize here. With some of these periods between its
/// resets, the candidate's timer fires only during those rounds.
#[test]
fn follower_is_elected_although_its_session_keeps_resetting() {
    for period_ms in (300..=600).step_by(20) {
        let mut config = ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, 12) };
        config.store_tuning.max_claims_per_round = 1;
        run_script_with_config(config, |script| {
            let (leader, [candidate, other]) = script.get_roles();
            script.hold_messages([leader, other], NodeSet::ALL, filters::CAMPAIGN_STARTS);
            let crash = script.cut_power(leader);
            script.repair(crash);
            let end_time = script.get_time() + MAX_LAG;
            while script.find_leader(REGION) != Some(candidate) {
                assert!(script.get_time() < end_time, "no leader with period_ms {period_ms}");
                // The cut loses one check.
                let cut = script.cut_links(candidate, other);
                script.advance(110 * MILLISECOND);
                script.repair(cut);
                script.advance((period_ms - 110) * MILLISECOND);
            }
        });
    }
}

#[test]
fn leader_whose_appends_are_held_is_not_elected_again_for_its_longer_log() {
    // Hibernated followers would elect each other without asking the former leader.
    let mut config = create_config(3, 3);
    config.store_tuning.hibernation_delay = 1800 * MILLISECOND;
    run_script_with_config(config, |script| {
        script.put_value("awake");
        let (leader, followers) = script.get_roles();
        script.hold_messages(leader, followers, filters::APPENDS);
        // The former leader receives each pre-vote first, and refuses it.
        let pre_votes = script.hold_messages(followers, followers, filters::PRE_VOTE_REQUESTS);
        let term = script.get_status(REGION, leader).term;
        script.start_put("new");
        script.wait_for_count("stalled_leaders", MAX_LAG);
        assert_ne!(script.expect_message(filters::PRE_VOTE_REQUESTS).from, leader);
        script.advance(100 * MILLISECOND);
        assert_eq!(script.get_status(REGION, leader).term, term);

        script.repair(pre_votes);
        script.wait_for_new_leader(SECOND);
    });
}

/// Neither store has timestamps, so both are unfit, and the eligibility does not show the leader's probation.
#[test]
fn stalled_leader_yields_its_turn_to_an_equally_unfit_candidate() {
    let mut config = create_config(3, 1);
    config.store_tuning.hibernation_delay = 4 * SECOND;
    run_script_with_config(config, |script| {
        let (leader, [candidate, other]) = script.get_roles();
        script.put_value("awake");
        script.cut_links(leader, other);
        script.hold_messages(other, candidate, filters::CAMPAIGN_STARTS);
        script.hold_messages(leader, candidate, filters::APPENDS);
        script.start_put("new");
        script.advance(50 * MILLISECOND);
        script.cut_links([leader, candidate], NodeSet::MEMBERS);
        script.wait_for_count("stalled_leaders", MAX_LAG);
        // The former leader receives the pre-vote first, and refuses it.
        let pre_votes = script.hold_messages(candidate, other, filters::PRE_VOTE_REQUESTS);
        let term = script.get_status(REGION, leader).term;
        assert!(
            (0..20).any(|_| script.expect_message(filters::PRE_VOTE_REQUESTS).from == candidate)
        );
        script.advance(50 * MILLISECOND);
        assert_eq!(script.get_status(REGION, leader).term, term);

        script.repair(pre_votes);
        script.wait_for_new_leader(SECOND);
    });
}

/// Timestamps that are 450 ms late keep each follower from counting as stable.
#[test]
fn leader_without_timestamps_is_replaced_by_a_follower_with_late_ones() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.cut_links(leader, NodeSet::MEMBERS);
        let end_time = script.get_time() + MAX_LAG;
        while script.find_leader(REGION).is_none_or(|store| store == leader) {
            assert!(script.get_time() < end_time, "store {leader} was not replaced");
            let replies =
                script.hold_messages(NodeSet::MEMBERS, followers, filters::TIMESTAMP_REPLIES);
            script.advance(450 * MILLISECOND);
            script.repair(replies);
            script.advance(100 * MILLISECOND);
        }
    });
}

#[test]
fn follower_applies_entries_that_arrive_after_their_commit_index() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let appends = script.hold_messages(leader, follower, filters::APPENDS);
        let commit_ts = script.put_value("new");
        // The claim arrives in this time. A retransmission would carry the commit index too.
        script.advance(220 * MILLISECOND);
        assert!(script.is_behind(follower));
        assert_eq!(script.get_count("retransmissions"), 0);

        script.repair(appends);
        script.wait_until(SECOND, |script| script.get_resolved_ts(follower) >= commit_ts);
    });
}

#[test]
fn pre_candidate_accepts_a_transfer() {
    run_script(|script| {
        let (leader, [successor, _]) = script.get_roles();
        let transfer = script.hold_all_messages(filters::TRANSFERS);
        script.hold_all_messages(filters::PRE_VOTE_REQUESTS);
        script.send_action(REGION, RegionAction::PreferLeader(successor));
        script.wait_for_count("transfers", 3 * MAX_LAG);
        script.advance(200 * MILLISECOND);
        script.inject(Fault::PauseProcess(leader));
        while script.expect_message(filters::PRE_VOTE_REQUESTS).from != successor {}

        script.repair(transfer);
        assert_eq!(script.wait_for_new_leader(SECOND), successor);
    });
}

#[test]
fn failover_over_a_slow_link_keeps_the_lag_bound() {
    for delay_ms in [50, 100, 150, 200] {
        run_script(|script| {
            let (leader, [first, second]) = script.get_roles();
            script.inject(Fault::DelayLinks(Links::between(first, second), delay_ms * MILLISECOND));
            script.advance(3 * SECOND);
            script.put_value("new");
            script.cut_power(leader);
            let lag = script.measure_max_lag(2 * MAX_LAG);
            assert!(lag < MAX_LAG, "the lag is {lag:?} with delay_ms {delay_ms}");
        });
    }
}

/// Each new session sends its claims in extra rounds, if they exceed `max_claims_per_round`.
fn reset_sessions_repeatedly(script: &mut Script) {
    let stores = script.get_stores();
    for _ in 0..10 {
        script.break_connections(stores, stores);
        let cut = script.cut_links(stores, stores);
        script.expect_message(filters::CHECKS);
        script.repair(cut);
        script.advance(100 * MILLISECOND);
    }
}

#[test]
fn extra_rounds_repeat_no_query_of_a_read() {
    let mut config = create_config(3, 36);
    config.store_tuning.max_claims_per_round = 1;
    run_script_with_config(config, |script| {
        script.hold_all_messages(filters::READ_QUERIES);
        script.start_read(script.leader, torpor_routing::Freshness::Fresh);
        script.expect_message(filters::READ_QUERIES);
        reset_sessions_repeatedly(script);
    });
}

#[test]
fn extra_rounds_add_no_entries_for_an_undecided_lock() {
    let mut config = create_config(3, 36);
    config.store_tuning.max_claims_per_round = 1;
    run_script_with_config(config, |script| {
        script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        script.start_cross_region_commit();
        script.wait_for_count("lock_pushes", SECOND);
        reset_sessions_repeatedly(script);
        let push_count = script.get_count("lock_pushes");
        assert!(push_count <= 2 * 20, "two locks were pushed {push_count} times");
    });
}

/// No message is lost, so the extra rounds follow each other at their shortest interval.
#[test]
fn extra_rounds_for_a_restarted_store_add_no_entries_for_an_undecided_lock() {
    let mut config = create_config(3, 90);
    config.worker_counts = vec![1; 3];
    config.store_tuning.max_claims_per_round = 1;
    run_script_with_config(config, |script| {
        script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        script.start_cross_region_commit();
        script.wait_for_count("lock_pushes", SECOND);
        let (start_time, (_, follower)) = (script.get_time(), script.get_next_region_roles());
        script.restart_node(follower);
        script.advance(400 * MILLISECOND);
        let half_round_count = (script.get_time() - start_time).as_millis() as u64 / 50;
        let push_count = script.get_count("lock_pushes");
        assert!(push_count <= 2 * (half_round_count + 1), "{push_count} pushes of two locks");
    });
}

#[test]
fn extra_rounds_keep_the_reports_of_a_merge_within_one_exchange_per_round() {
    let mut config = create_config(3, 36);
    config.store_tuning.max_claims_per_round = 1;
    run_script_with_config(config, |script| {
        let (leader, [follower, _]) = script.get_roles();
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != follower {}
        script.hold_messages(leader, follower, MESSAGES_OF_REGION);
        script.advance(100 * MILLISECOND);
        let start_time = script.get_time();
        reset_sessions_repeatedly(script);
        let round_count = (script.get_time() - start_time).as_millis() as usize / 100;
        let message_count = script.count_raft_messages(REGION, start_time);
        assert!(
            message_count <= 6 * round_count,
            "{message_count} messages in {round_count} rounds"
        );
    });
}

#[test]
fn delayed_append_of_a_former_leader_gets_no_answer() {
    run_script(|script| {
        let (leader, [successor, follower]) = script.get_roles();
        let messages = script.hold_messages(leader, follower, filters::APPENDS);
        script.send_action(REGION, RegionAction::PreferLeader(successor));
        script.wait_for_new_leader(MAX_LAG);
        script.advance(2 * MAX_LAG);

        let start_time = script.get_time();
        script.repair(messages);
        script.advance(SECOND);
        assert_eq!(script.count_raft_messages(REGION, start_time), 0);
    });
}

#[test]
fn delayed_pre_vote_of_a_silent_store_gets_no_answer() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, followers) = script.get_roles();
        script.put_value("awake");
        let pre_votes = script.hold_messages(followers, followers, filters::CAMPAIGN_STARTS);
        let crash = script.inject(Fault::Crash { node: leader, is_power_loss: false });
        script.expect_message(filters::PRE_VOTE_REQUESTS);
        let messages = script.hold_messages(followers, followers, filters::ALL);
        script.repair(crash);
        script.advance(10 * SECOND);
        script.put_value("new");
        script.advance(2 * MAX_LAG);

        // The silence checker rejects any answer, since every budget has expired.
        script.repair(pre_votes);
        script.repair(messages);
        script.advance(SECOND);
    });
}

#[test]
fn removed_candidate_forces_no_campaign_on_a_voter_that_is_cut_from_its_leader() {
    run_script_with_config(create_config(6, 12), |script| {
        let (leader, [removed, voter]) = script.get_roles();
        let crash = script.cut_power(removed);
        let to = script.start_move(REGION, removed);
        script.wait_for_move(REGION, to);
        script.cut_links(voter, leader);
        script.advance(2 * MAX_LAG);

        script.repair(crash);
        for step in 1..=50 {
            script.advance(100 * MILLISECOND);
            assert!(script.get_status(REGION, voter).is_hibernated, "step {step}");
            assert!(step != 25 || script.inspect_replica(REGION, removed).is_none());
        }
    });
}

#[test]
fn successor_that_catches_up_late_still_has_time_to_win() {
    run_script(|script| {
        let (leader, [successor, other]) = script.get_roles();
        // The restart delays the transfer by a probation of 5 s.
        script.restart_node(successor);
        script.advance(SECOND);
        script.send_action(REGION, RegionAction::PreferLeader(successor));
        script.advance(3 * SECOND);
        let links = Links::one_way([successor, other], leader);
        script.inject(Fault::DelayLinks(links, 150 * MILLISECOND));
        script.hold_all_messages(filters::TRANSFERS);
        let get_index = |script: &Script| script.get_status(REGION, leader).applied_index;
        while script
            .wait_for_message(filters::TRANSFERS, 10 * MILLISECOND)
            .is_none_or(|it| it.region != Some(REGION))
        {
            script.start_put("new");
        }
        let index = get_index(script);

        script.advance(440 * MILLISECOND);
        assert_eq!(get_index(script), index, "the leader appended within 300 ms of its request");
    });
}

#[test]
fn crossing_pre_votes_split_no_vote() {
    for is_awake in [false, true] {
        run_script_with_config(create_config(3, 1), |script| {
            let (leader, [first, second]) = script.get_roles();
            if is_awake {
                script.put_value("awake");
            }
            let term = script.get_status(REGION, leader).term;
            let pre_votes = script.hold_all_messages(filters::CAMPAIGN_STARTS);
            script.inject(Fault::Crash { node: leader, is_power_loss: false });
            let mut silent_stores = NodeSet::from([first, second]);
            while !silent_stores.is_empty() {
                silent_stores =
                    silent_stores - script.expect_message(filters::CAMPAIGN_STARTS).from;
            }

            script.repair(pre_votes);
            let successor = script.wait_for_new_leader(50 * MILLISECOND);
            assert_eq!(script.get_status(REGION, successor).term.0, term.0 + 1);
        });
    }
}

#[test]
fn voter_does_not_campaign_before_its_own_vote_has_left() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, followers) = script.get_roles();
        script.put_value("awake");
        script.inject(Fault::Crash { node: leader, is_power_loss: false });
        let candidate = script.expect_message(filters::VOTE_REQUESTS).from;
        let voter = (NodeSet::from(followers) - candidate).to_vec()[0];
        let term = script.get_status(REGION, candidate).term;
        script.hold_messages(candidate, voter, filters::PRE_VOTE_REQUESTS);
        script.inject(Fault::HangDisk(voter));
        script.advance(SECOND);
        assert_eq!(script.get_status(REGION, voter).term, term);
    });
}

#[test]
fn resumed_follower_answers_its_queued_appends_once() {
    run_script(|script| {
        let follower = script.followers[0];
        let pause = script.inject(Fault::PauseProcess(follower));
        (0..60).for_each(|_| _ = script.put_value("queued"));
        script.advance(2 * MAX_LAG);

        let start_time = script.get_time();
        script.repair(pause);
        script.advance(MAX_LAG);
        assert!(!script.is_behind(follower));
        assert!(script.count_raft_messages(REGION, start_time) <= 12);
    });
}

#[test]
fn delayed_vote_request_of_a_handover_gets_no_answer() {
    run_script_with_config(create_config(3, 1), |script| {
        let preferred = script.leader;
        let crash = script.cut_power(preferred);
        script.advance(MAX_LAG);
        script.repair(crash);
        let (sent, request) = script.capture_message(filters::VOTE_REQUESTS, 10 * SECOND).unwrap();
        script.advance(2 * MAX_LAG);

        let start_time = script.get_time();
        script.deliver_message(sent.from, sent.to, request);
        script.advance(SECOND);
        assert_eq!(script.count_raft_messages(REGION, start_time), 0);
    });
}

#[test]
fn isolated_store_does_not_answer_the_delayed_pre_votes_of_an_outdated_candidate() {
    for is_awake in [false, true] {
        run_script_with_config(create_config(3, 1), |script| {
            let (leader, followers) = script.get_roles();
            if is_awake {
                script.put_value("awake");
            }
            let descriptor = script.get_descriptor(REGION);
            let crash = script.cut_power(leader);
            let (sent, mut request) =
                script.capture_message(filters::CAMPAIGN_STARTS, MAX_LAG).unwrap();
            let voter = (NodeSet::from(followers) - sent.from).to_vec()[0];
            if let NodeMessage::Region(message) = &mut request {
                message.to = descriptor.find_peer(voter).unwrap().replica;
            }
            script.put_value("new");
            script.repair(crash);
            script.advance(10 * SECOND);
            script.cut_links(voter, script.get_stores());
            script.advance(MAX_LAG);

            let start_time = script.get_time();
            script.deliver_message(sent.from, voter, request);
            script.advance(SECOND);
            assert_eq!(script.count_raft_messages(REGION, start_time), 0);
        });
    }
}

/// The other voter has raised its term in a listed election, whose refusal changes no term.
#[test]
fn voter_that_refuses_a_shorter_log_campaigns_above_the_term_of_that_candidate() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [candidate, voter]) = script.get_roles();
        let descriptor = script.inspect_replica(REGION, voter).unwrap().0;
        let [from, to] = [candidate, voter].map(|it| descriptor.find_peer(it).unwrap().replica);
        script.hold_messages(voter, candidate, filters::REGION_MESSAGES);
        script.cut_power(leader);
        script.restart_node(voter);
        script.advance(MAX_LAG);

        let (term, body) = (Term(9), RaftBody::PreVoteRequest { last: Default::default() });
        let body = RegionBody::Raft(RaftMessage { term, body });
        let message = NodeMessage::Region(RegionMessage::new(REGION, from, to, body));
        script.deliver_message(candidate, voter, message);
        script.advance(20 * MILLISECOND);
        assert_eq!(script.get_status(REGION, voter).term, Term(8));
    });
}

/// The two links never time out together, so the leader is never down.
#[test]
fn leader_whose_slow_links_keep_timing_out_is_replaced() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, followers) = script.get_roles();
        script.inject(Fault::DelayLinks(Links::between(leader, followers), 60 * MILLISECOND));
        for follower in followers.into_iter().cycle().take(6) {
            let delay = script.hold_messages(leader, follower, filters::CHECKS);
            script.advance(420 * MILLISECOND);
            script.repair(delay);
            script.advance(330 * MILLISECOND);
        }
        assert_ne!(script.find_leader(REGION), Some(leader));
    });
}

/// Each reset of a session repeats its claims, and every round with unsent claims asks all neighbors for one.
#[test]
fn lossy_neighbor_causes_a_bounded_rate_of_extra_rounds() {
    for seed in 0..4 {
        let mut config = ClusterConfig { seed, worker_counts: vec![1; 6], ..create_config(6, 36) };
        config.store_tuning.max_claims_per_round = 1;
        let mut script = Script::new(config);
        let fault = Fault::DegradeLinks {
            links: Links::one_way(script.leader, script.get_stores()),
            loss_percent: 20,
            max_delay: Default::default(),
            is_reordering: false,
        };
        script.inject(fault);
        script.advance(10 * SECOND);
        script.run_checkers();
    }
}
