//! A follower's refusal of its vote arrives after that follower has accepted the winner's claim.

use torpor_proto::message::{NodeMessage, RegionBody};
use torpor_proto::raft::RaftBody;
use torpor_routing::Freshness;
use torpor_sim::{FaultId, MessageFilter, NodeSet, filters};

use crate::fixture::*;
use crate::forgotten_votes::{create_transfer, elect_first_follower};
use crate::old_disks::WITNESS_MESSAGES;

const REFUSED_VOTES: MessageFilter = MessageFilter {
    name: "REFUSED_VOTES",
    matches: |message| {
        let NodeMessage::Region(message) = message else { return false };
        let refusal = RaftBody::VoteResponse { is_granted: false };
        matches!(&message.body, RegionBody::Raft(it) if it.body == refusal)
    },
};

/// Both followers campaign in one term, and `followers[0]` wins. Returns the faults that hold the refusal
/// of `followers[1]`, and the certification of that election.
fn elect_with_late_refusal(script: &mut Script) -> [FaultId; 2] {
    let (voter, [leader, gated]) = script.get_roles();
    let certification = script.hold_messages(leader, NodeSet::ALL, WITNESS_MESSAGES);
    script.hold_messages(leader, voter, filters::TRANSFERS);
    let requests = script.hold_messages(gated, NodeSet::ALL, filters::VOTE_REQUESTS);
    let refusal = script.hold_messages(gated, leader, REFUSED_VOTES);
    let transfer = create_transfer(script, gated);
    script.deliver_message(voter, gated, transfer);
    script.expect_message(filters::VOTE_REQUESTS);
    elect_first_follower(script);
    script.repair(requests);
    script.advance(400 * MILLISECOND);
    [refusal, certification]
}

/// The follower's acceptance follows its refusal, as after a slow sync. It makes the term safe, which changes
/// the claim, so the gate withdraws that. Returns the fault that holds the certification.
fn withdraw_accepted_claim(script: &mut Script) -> FaultId {
    let [leader, gated] = script.followers;
    let acceptances = script.hold_messages(gated, leader, filters::APPEND_ACCEPTANCES);
    let [refusal, certification] = elect_with_late_refusal(script);
    [refusal, acceptances].into_iter().for_each(|fault| script.repair(fault));
    script.advance(400 * MILLISECOND);
    let ages = [leader, gated].map(|store| script.get_age(script.get_resolved_ts(store)));
    assert!(ages[0] < SECOND / 2 && ages[1] > SECOND / 2, "resolved_ts has the ages {ages:?}");
    certification
}

fn assert_follower_serves_after(script: &mut Script, certification: FaultId) {
    let gated = script.followers[1];
    script.advance(1500 * MILLISECOND);
    assert_eq!(script.read_value(gated, Freshness::default()), None, "the gate is open");
    script.repair(certification);
    script.advance(SECOND);
    assert_eq!(script.read_value(gated, Freshness::default()), Some("old".into()));
}

#[test]
fn gated_follower_serves_after_a_certification_that_outlasts_the_hibernation_delay() {
    run_script(|script| {
        let [refusal, certification] = elect_with_late_refusal(script);
        script.repair(refusal);
        assert_follower_serves_after(script, certification);
    });
}

#[test]
fn withdrawn_claim_returns_after_a_certification_that_outlasts_the_hibernation_delay() {
    run_script(|script| {
        let certification = withdraw_accepted_claim(script);
        assert_follower_serves_after(script, certification);
    });
}

#[test]
fn gated_follower_resolves_no_timestamp_above_a_write_that_it_lacks() {
    run_script(|script| {
        let [refusal, certification] = elect_with_late_refusal(script);
        script.repair(refusal);
        script.advance(10 * MILLISECOND);
        let put = script.start_put("new");
        script.advance(500 * MILLISECOND);
        let resolved_ts = script.get_resolved_ts(script.followers[1]);
        script.repair(certification);
        assert!(script.wait_for_commit(put) > resolved_ts, "resolved_ts covers a missing write");
    });
}

/// The follower holds no claim when it votes for the successor, so it has none to revoke then.
#[test]
fn follower_whose_claim_is_withdrawn_confirms_no_timestamp() {
    run_script(|script| {
        let (successor, [leader, gated]) = script.get_roles();
        withdraw_accepted_claim(script);
        script.leader = leader;
        let transfer = create_transfer(script, successor);
        script.deliver_message(leader, successor, transfer);
        script.hold_messages(successor, leader, filters::ALL);
        script.hold_messages(gated, leader, filters::REGION_MESSAGES);
        assert_eq!(script.wait_for_new_leader(SECOND), successor);
        let commit_ts = script.depose_leader();
        script.advance(500 * MILLISECOND);
        assert!(script.get_resolved_ts(leader) < commit_ts, "resolved_ts covers a missing write");
    });
}
