//! Messages that arrive long after their cause must leave an idle region silent.

use torpor_proto::NodeId;
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage};
use torpor_routing::Freshness;
use torpor_sim::{Fault, Links, filters};

use crate::fixture::*;

#[test]
fn removed_replica_does_not_answer_the_delayed_pre_vote_of_a_silent_store() {
    run_script(|script| {
        let (source_leader, candidate) = script.get_next_region_roles();
        let decision = script.merge_without_telling(candidate);
        let delay = script.hold_messages(candidate, source_leader, filters::ALL);
        while script.expect_message(filters::PRE_VOTE_REQUESTS).from != candidate {}
        script.repair(decision);
        script.advance(3 * MAX_LAG);

        let start = script.get_time();
        script.repair(delay);
        script.advance(SECOND);
        assert_eq!(script.count_raft_messages(NEXT_REGION, start), 0);
    });
}

#[test]
fn store_without_a_replica_does_not_answer_the_delayed_append_of_a_failed_leader() {
    run_script_with_config(create_config(6, 1), |script| {
        let leader = script.leader;
        script.start_put("new");
        let (_, append) = script.capture_message(filters::APPENDS, SECOND).unwrap();
        script.advance(SECOND);
        script.cut_power(leader);
        script.advance(2 * MAX_LAG);
        let store = script.find_spare_store(leader);
        script.deliver_message(leader, store, append);
        assert_store_stays_silent(script, store);
    });
}

#[track_caller]
fn assert_store_stays_silent(script: &mut Script, store: NodeId) {
    while let Some(message) = script.wait_for_message(filters::REGION_MESSAGES, 2 * MAX_LAG) {
        assert_ne!(message.from, store, "at {}", script.get_time());
    }
}

#[test]
fn delayed_query_of_a_read_gets_one_answer_and_wakes_nothing() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let read = script.start_read(follower, Freshness::Fresh);
        let (_, query) = script.capture_message(filters::READ_QUERIES, SECOND).unwrap();
        script.wait_for_read(read);
        let delay = script.hold_messages(follower, leader, filters::READ_QUERIES);
        script.advance(MAX_LAG);
        script.repair(delay);

        let start = script.get_time();
        script.deliver_message(follower, leader, query);
        script.expect_message(filters::READ_CONFIRMATIONS);
        assert!(script.wait_for_message(filters::REGION_MESSAGES, MAX_LAG).is_none());
        assert_eq!(script.count_raft_messages(REGION, start), 0);
    });
}

#[test]
fn region_that_wakes_just_before_an_isolation_becomes_silent() {
    for (message_count, is_sender_isolated) in (0..6).flat_map(|it| [(it, false), (it, true)]) {
        run_script_with_config(create_config(3, 1), |script| {
            script.put_while_paused(script.leader);
            script.wait_for_count("transfers", 3 * MAX_LAG);
            script.start_put("concurrent");
            let messages =
                (0..=message_count).map(|_| script.expect_message(filters::REGION_MESSAGES));
            let last = Vec::from_iter(messages).pop().unwrap();
            let isolated = if is_sender_isolated { last.from } else { last.to };
            script.inject(Fault::CutLinks(Links::around(isolated)));

            script.advance(300 * MILLISECOND);
            assert_store_stays_silent(script, isolated);
        });
    }
}

#[test]
fn store_that_cannot_send_does_not_answer_delayed_appends() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [follower, _]) = script.get_roles();
        let delay = script.hold_messages(leader, follower, filters::ALL);
        script.inject(Fault::CutLinks(Links::one_way(follower, leader)));
        script.put_value("new");
        script.advance(3 * MAX_LAG);
        script.repair(delay);
        script.advance(MAX_LAG);
    });
}

/// The checks in flight say that the leader is down, but answer nothing that was sent after the cut.
#[test]
fn isolated_store_does_not_campaign_after_a_delayed_check() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [isolated, other]) = script.get_roles();
        script.cut_links(leader, other);
        // The delay rises in steps, so that no gap between two checks ends the link.
        for _ in 0..3 {
            script.inject(Fault::DelayLinks(Links::one_way(other, isolated), 150 * MILLISECOND));
            script.advance(SECOND);
        }
        script.inject(Fault::CutLinks(Links::around(isolated)));
        script.advance(3 * MAX_LAG);
        assert_eq!(script.get_count("campaigns"), 0);
    });
}

/// The pre-votes are not outdated, and their receiver has no leader.
#[test]
fn store_that_cannot_send_does_not_answer_delayed_pre_votes() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [voter, candidate]) = script.get_roles();
        let delay = script.hold_messages(candidate, voter, filters::REGION_MESSAGES);
        script.hold_messages(voter, candidate, filters::REGION_MESSAGES);
        let pause = script.inject(Fault::PauseProcess(leader));
        script.advance(MAX_LAG);
        script.inject(Fault::CutLinks(Links::one_way(voter, [leader, candidate])));
        script.repair(pause);
        script.advance(3 * MAX_LAG);

        script.repair(delay);
        assert_store_stays_silent(script, voter);
    });
}

/// The voter has already entered the pre-vote's term, and the candidate's return releases the deferred request.
#[test]
fn returning_store_does_not_refuse_a_delayed_pre_vote() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [voter, candidate]) = script.get_roles();
        script.cut_links(voter, leader);
        let cut = script.cut_links(voter, candidate);
        script.advance(MAX_LAG);
        let (descriptor, status) = script.inspect_replica(REGION, voter).unwrap();
        let [from, to] = [candidate, voter].map(|it| descriptor.find_peer(it).unwrap().replica);
        let last = LogPosition { index: status.applied_index, term: status.term };
        let request = RaftMessage { term: status.term, body: RaftBody::PreVoteRequest { last } };
        let message = RegionMessage::new(REGION, from, to, RegionBody::Raft(request));
        script.deliver_message(candidate, voter, NodeMessage::Region(message));

        script.repair(cut);
        assert_store_stays_silent(script, voter);
    });
}

#[test]
fn follower_does_not_answer_the_delayed_read_query_of_a_silent_leader() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.start_read(leader, Freshness::Fresh);
        let (sent, query) = script.capture_message(filters::READ_QUERIES, SECOND).unwrap();
        script.advance(100 * MILLISECOND);
        let cut = script.inject(Fault::CutLinks(Links::one_way(leader, followers)));
        script.advance(2500 * MILLISECOND);

        script.deliver_message(leader, sent.to, query);
        script.repair(cut);
        assert!(script.wait_for_message(filters::READ_CONFIRMATIONS, MAX_LAG).is_none());
    });
}
