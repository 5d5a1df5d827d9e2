//! Followers that would use a claim that has changed or ended.

use std::collections::{BTreeMap, VecDeque};

use torpor_proto::NodeId;
use torpor_proto::message::NodeMessage;
use torpor_proto::region::RegionAction;
use torpor_routing::Freshness::At;
use torpor_sim::{Fault, Links, filters};

use crate::fixture::*;

/// Returns the recipient, the sequence number and a copy of the leader's next check message. Only one
/// message of a step is captured, so the recipient is always the same follower.
fn capture_check(script: &mut Script) -> (NodeId, u64, NodeMessage) {
    let leader = script.leader;
    let checks = std::iter::from_fn(|| script.capture_message(filters::CHECKS, SECOND));
    let (sent, message) = checks.take(100).find(|(sent, _)| sent.from == leader).unwrap();
    let NodeMessage::Check(check) = &message else { unreachable!("the filter selects checks") };
    (sent.to, check.sequence, message)
}

#[test]
fn check_of_an_earlier_session_does_not_fill_the_gap_of_a_lost_claim() {
    run_script(|script| {
        let (leader, (follower, ..)) = (script.leader, capture_check(script));
        script.restart_node(follower);
        let checks = (0..30).map(|_| capture_check(script));
        let mut earlier_checks: BTreeMap<_, _> =
            checks.map(|(_, sequence, message)| (sequence, message)).collect();
        script.restart_node(follower);
        assert!((0..30).any(|_| capture_check(script).1 == 20));
        script.advance(5 * MILLISECOND);

        script.hold_messages(leader, follower, filters::REGION_MESSAGES);
        let cut = script.inject(Fault::CutLinks(Links::one_way(leader, follower)));
        let commit_ts = script.put_value("new");
        let (_, lost_sequence, _) = capture_check(script);
        script.advance(5 * MILLISECOND);
        script.repair(cut);
        script.deliver_message(leader, follower, earlier_checks.remove(&lost_sequence).unwrap());
        script.advance(300 * MILLISECOND);
        assert_eq!(script.read_value(follower, At(commit_ts)), None);
    });
}

#[test]
fn follower_that_misses_an_election_stops_using_the_claim_of_the_former_leader() {
    run_script(|script| {
        let (leader, [successor, follower]) = script.get_roles();
        let transfer = script.hold_all_messages(filters::TRANSFERS);
        script.send_action(REGION, RegionAction::PreferLeader(successor));
        script.expect_message(filters::TRANSFERS);
        script.advance(150 * MILLISECOND);
        script.cut_links(successor, follower);
        script.hold_messages(leader, follower, filters::REGION_MESSAGES);
        script.repair(transfer);
        assert_eq!(script.wait_for_new_leader(SECOND), successor);
        let commit_ts = script.put_value("new");
        script.advance(400 * MILLISECOND);

        assert_eq!(script.read_value(follower, At(commit_ts)), None);
    });
}

#[test]
fn follower_that_is_always_several_rounds_behind_advances() {
    run_script(|script| {
        script.start_writer(script.key.clone());
        // Of the two appends of one step, only the one to this follower is captured.
        let (leader, follower) = (script.leader, script.expect_message(filters::APPENDS).to);
        script.hold_messages(leader, follower, filters::APPENDS);
        let (end_time, mut appends) = (script.get_time() + MAX_LAG, VecDeque::new());
        while script.get_time() < end_time {
            let append = script.capture_message(filters::APPENDS, 5 * MILLISECOND);
            let now = script.get_time();
            if let Some((_, append)) = append.filter(|(sent, _)| sent.to == follower) {
                appends.push_back((now + 220 * MILLISECOND, append));
            }
            while let Some((_, append)) = appends.pop_front_if(|(due_time, _)| *due_time <= now) {
                script.deliver_message(leader, follower, append);
            }
        }
        assert!(script.is_behind(follower));
        assert!(script.get_age(script.get_resolved_ts(follower)) < SECOND);
    });
}
