//! A node starts from a disk that lacks only its last vote, so one term gets two leaders.
//!
//! The checkers are omitted, since they let no old disk serve.

use torpor_proto::election::{ElectionItem, ElectionList, ElectionStep};
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::raft::{LogPosition, RaftBody, RaftMessage, WonElection};
use torpor_proto::region::{MovePhase, ReplicaStatus};
use torpor_proto::{NodeId, Term};
use torpor_routing::Freshness;
use torpor_sim::{ClusterConfig, Fault, NodeSet, filters};

use crate::fixture::*;
use crate::old_disks::WITNESS_MESSAGES;

pub fn create_transfer(script: &Script, successor: NodeId) -> NodeMessage {
    let leader = script.get_roles().0;
    let (descriptor, status) = script.inspect_replica(REGION, leader).unwrap();
    let [from, to] = [leader, successor].map(|it| descriptor.find_peer(it).unwrap().replica);
    let body = RegionBody::Raft(RaftMessage { term: status.term, body: RaftBody::TimeoutNow });
    NodeMessage::Region(RegionMessage::new(REGION, from, to, body))
}

/// A leader begins no requested transfer during a move, so this delivers the message itself.
pub fn elect_first_follower(script: &mut Script) {
    let (voter, [first_leader, _]) = script.get_roles();
    let transfer = create_transfer(script, first_leader);
    script.deliver_message(voter, first_leader, transfer);
    assert_eq!(script.wait_for_new_leader(SECOND), first_leader);
}

/// Elects `followers[0]` with the vote of `leader`, which no other node witnesses.
/// After `before_restart`, `leader` starts from a disk without that vote.
fn forget_vote_after<T>(script: &mut Script, before_restart: impl FnOnce(&mut Script) -> T) -> T {
    let (voter, [first_leader, _]) = script.get_roles();
    let old_disk = script.copy_disk(voter);
    let cut = script.cut_links(voter, (script.get_members() | script.get_stores()) - first_leader);
    script.hold_messages(first_leader, NodeSet::ALL, WITNESS_MESSAGES);
    elect_first_follower(script);
    let result = before_restart(script);

    script.cut_power(script.get_clients()[0]);
    script.replace_disk(voter, old_disk);
    script.repair(cut);
    script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(voter));
    result
}

/// Like `forget_vote_after`, and starts a write at the first leader.
fn forget_vote<T>(script: &mut Script, before_restart: impl FnOnce(&mut Script) -> T) -> T {
    forget_vote_after(script, |script| {
        script.start_put("first");
        before_restart(script)
    })
}

fn put_second_value(script: &mut Script) {
    let (client, key) = (script.get_clients()[1], script.key.clone());
    script.execute(client, async move |session| session.put(key, "second").await).unwrap();
}

/// The first leader's messages reach `third` after the second election. `third` has been paused, so it has
/// not suspected that leader for long enough to defer them.
fn deliver_first_leader_late(is_won_by_third: bool) {
    for seed in 0..16 {
        let script = &mut Script::new(ClusterConfig { seed, ..ClusterConfig::default() });
        let (voter, [first_leader, third]) = script.get_roles();
        let (winner, loser) = if is_won_by_third { (third, voter) } else { (voter, third) };
        let late_messages = script.hold_messages(first_leader, third, filters::ALL);
        let campaigns = script.hold_messages(loser, winner, filters::CAMPAIGN_STARTS);
        let pause = forget_vote(script, |script| {
            script.advance(150 * MILLISECOND);
            let pause = script.inject(Fault::PauseProcess(third));
            script.advance(650 * MILLISECOND);
            script.cut_links(first_leader, NodeSet::ALL - third);
            script.hold_messages(third, first_leader, filters::ALL);
            pause
        });
        script.advance(800 * MILLISECOND);
        script.repair(pause);
        script.wait_until(MAX_LAG, |it| it.get_status(REGION, winner).leader == Some(winner));
        let terms = [first_leader, winner].map(|store| script.get_status(REGION, store).term);
        assert_eq!(terms[0], terms[1]);
        script.repair(late_messages);
        script.repair(campaigns);
        script.advance(400 * MILLISECOND);

        put_second_value(script);
        script.advance(SECOND);
        for store in [voter, third] {
            assert_eq!(script.read_value(store, Freshness::default()).unwrap(), "second");
        }
    }
}

#[test]
fn voter_of_the_second_leader_accepts_nothing_from_the_first() {
    deliver_first_leader_late(false);
}

#[test]
fn second_leader_accepts_nothing_from_the_first() {
    deliver_first_leader_late(true);
}

/// No message is late here: the second election does not ask the learner.
#[test]
fn learner_keeps_no_entry_of_the_first_leader() {
    let script = &mut Script::new(create_config(6, 1));
    let [first_leader, third] = script.followers;
    let learner = script.start_move(REGION, first_leader);
    let promotion = script.hold_messages(learner, NodeSet::ALL, filters::APPEND_ACCEPTANCES);
    script.wait_until(MAX_LAG, |it| it.get_move_phase(learner).is_some());
    script.advance(300 * MILLISECOND);
    script.cut_links(first_leader, third);
    forget_vote(script, |script| {
        script.advance(800 * MILLISECOND);
        script.cut_power(first_leader);
    });

    put_second_value(script);
    script.repair(promotion);
    script.wait_for_move(REGION, learner);
    script.advance(SECOND);
    assert_eq!(script.read_value(learner, Freshness::default()).unwrap(), "second");
}

/// The first election needs the outgoing and the incoming voter, and the second neither.
#[test]
fn incoming_voter_gets_no_entry_of_the_outgoing_one_before_the_certification() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [outgoing, third]) = script.get_roles();
        let incoming = script.start_move(REGION, outgoing);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        script.hold_messages(NodeSet::ALL, leader, filters::APPEND_ACCEPTANCES);
        script.advance(200 * MILLISECOND);
        script.cut_links(outgoing, third);
        let certification = script.hold_messages(outgoing, NodeSet::ALL, WITNESS_MESSAGES);
        elect_first_follower(script);
        let applied_index = script.get_status(REGION, outgoing).applied_index;
        let has_committed =
            |it: &Script| it.get_status(REGION, outgoing).applied_index > applied_index;
        script.advance(100 * MILLISECOND);
        assert!(!has_committed(script), "the incoming voter has accepted an entry");

        script.repair(certification);
        script.wait_until(50 * MILLISECOND, has_committed);
        script.repair_all();
        script.wait_for_move(REGION, incoming);
    });
}

#[test]
fn follower_that_has_accepted_a_claim_elects_no_second_leader_of_its_term() {
    let script = &mut Script::new(ClusterConfig::default());
    let (voter, [first_leader, third]) = script.get_roles();
    script.put_value("awake");
    script.advance(200 * MILLISECOND);
    script.hold_messages(first_leader, third, filters::REGION_MESSAGES);
    script.hold_messages(third, voter, filters::CAMPAIGN_STARTS);
    let term = forget_vote(script, |script| {
        script.advance(300 * MILLISECOND);
        script.inject(Fault::PauseProcess(first_leader));
        script.get_status(REGION, first_leader).term
    });

    put_second_value(script);
    assert!(script.get_status(REGION, voter).term > term, "term {term} has a second leader");
    script.advance(2 * MAX_LAG);
    assert!(script.get_age(script.get_resolved_ts(voter)) < SECOND, "the leader has no acceptance");
}

/// No disk is old here. The follower's descriptor names an earlier replica on the leader's store, so its
/// vote for the leader looks like one for a rival.
#[test]
fn follower_with_a_stale_descriptor_keeps_no_claim_whose_update_it_ignores() {
    run_script_with_config(create_config(6, 1), |script| {
        let [successor, follower] = script.followers;
        script.hold_messages(NodeSet::ALL - successor, follower, filters::REGION_MESSAGES);
        let election = script.hold_messages(successor, follower, filters::REGION_MESSAGES);
        let offers = script.hold_messages(successor, follower, filters::SNAPSHOT_OFFERS);
        let other_store = script.start_move(REGION, successor);
        script.wait_for_move(REGION, other_store);
        assert_eq!(script.start_move(REGION, other_store), successor);
        script.wait_for_move(REGION, successor);
        script.advance(200 * MILLISECOND);
        elect_first_follower(script);
        script.advance(300 * MILLISECOND);
        assert_eq!(script.get_status(REGION, follower).leader, Some(successor));
        script.repair(election);
        script.expect_message(filters::SNAPSHOT_OFFERS);

        // The snapshot reaches the last index of the first claim, and lacks the write.
        script.hold_messages(successor, follower, filters::APPENDS);
        let claimed_index = script.get_status(REGION, successor).applied_index;
        let commit_ts = script.put_value("new");
        script.advance(150 * MILLISECOND);
        script.repair(offers);
        script.hold_messages(successor, follower, filters::SNAPSHOT_OFFERS);
        script.advance(SECOND);
        assert_eq!(script.get_status(REGION, follower).applied_index, claimed_index);
        assert!(script.get_resolved_ts(follower) < commit_ts, "resolved_ts covers a missing write");
    });
}

/// The successor of `third` is a learner during both elections, so the second one does not ask it.
#[test]
fn successor_of_a_member_keeps_no_entry_of_the_first_leader_of_a_repeated_term() {
    for seed in 0..8 {
        let script = &mut Script::new(ClusterConfig { seed, ..create_config(3, 1) });
        let third = script.get_placement_leader().unwrap();
        let electors = NodeSet::MEMBERS - third;
        let joining = script.start_member_replacement(third);
        let successor = script.finish_member_join(joining);
        let replication =
            script.hold_messages(NodeSet::MEMBERS, successor, filters::MEMBER_MESSAGES);
        script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(successor));
        script.advance(100 * MILLISECOND);
        let old_disks = Vec::from_iter(electors.iter().map(|it| (it, script.copy_disk(it))));
        let election_cut = script.cut_links(electors, NodeSet::ALL - electors);
        script.wait_until(MAX_LAG, |it| it.get_placement_leader().is_some_and(|it| it != third));
        let first_leader = script.get_placement_leader().unwrap();
        let (voter, old_disk) = old_disks.into_iter().find(|it| it.0 != first_leader).unwrap();

        script.hold_messages(first_leader, NodeSet::ALL, WITNESS_MESSAGES);
        let cuts = [
            script.cut_links(voter, NodeSet::ALL - first_leader),
            script.cut_links(third, NodeSet::ALL),
        ];
        script.repair(election_cut);
        script.repair(replication);
        script.advance(6 * SECOND);
        script.cut_power(first_leader);
        // The successor's messages would tell the voters of the first leader's term.
        let successor_cut = script.cut_links(successor, NodeSet::ALL);
        script.replace_disk(voter, old_disk);
        cuts.into_iter().for_each(|cut| script.repair(cut));
        let settings = vec![Setting::HistoryRetention(9000 * SECOND)];
        let acknowledged = script.operate(OperatorRequest::UpdateSettings(settings)).unwrap();
        script.repair(successor_cut);
        script.wait_until(2 * MAX_LAG, |it| !it.is_replacing_member());

        // Only a leader answers with its settings.
        for _ in 0..20 {
            script.advance(2 * SECOND);
            if script.get_placement_leader() != Some(successor) {
                script.restart_node(voter);
            }
        }
        assert_eq!(script.get_placement_leader(), Some(successor));
        let current = script.operate(OperatorRequest::UpdateSettings(Vec::new())).unwrap();
        assert_eq!(current, acknowledged, "the successor lacks an acknowledged setting");
    }
}

/// The replaced member is down, so only a certification by the stores makes the election safe.
#[test]
fn successor_of_a_failed_member_catches_up_once_the_election_is_certified() {
    for seed in 0..8 {
        let script = &mut Script::new(ClusterConfig { seed, ..create_config(3, 1) });
        let leader = script.get_placement_leader().unwrap();
        let replaced = (NodeSet::MEMBERS - leader).to_vec()[0];
        script.cut_power(replaced);
        let joining = script.start_member_replacement(replaced);
        let successor = script.finish_member_join(joining);
        let replication =
            script.hold_messages(NodeSet::MEMBERS, successor, filters::MEMBER_MESSAGES);
        script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(successor));
        script.advance(100 * MILLISECOND);
        let outages = Vec::from_iter(script.get_stores().iter().map(|it| script.cut_power(it)));
        let election_cut = script.cut_links(leader, NodeSet::ALL);
        script.advance(2 * SECOND);
        script.repair(election_cut);
        script.repair(replication);
        script.advance(2 * MAX_LAG);
        assert!(script.get_placement_leader().is_some());
        assert!(script.is_replacing_member(), "the learner has entries of an uncertified term");

        outages.into_iter().for_each(|outage| script.repair(outage));
        script.wait_until(2 * MAX_LAG, |it| !it.is_replacing_member());
        script.put_value("new");
    }
}

/// A lock needs no certification, so the first leader can commit one. Only its notice reaches `third`.
#[test]
fn late_commit_notice_of_the_first_leader_commits_no_entry_of_the_second() {
    for seed in 0..8 {
        let script = &mut Script::new(ClusterConfig { seed, ..ClusterConfig::default() });
        let (voter, [first_leader, third]) = script.get_roles();
        script.put_value("awake");
        script.advance(200 * MILLISECOND);
        script.hold_messages(first_leader, third, filters::VOTE_REQUESTS);
        script.hold_messages(first_leader, third, filters::APPENDS);
        script.hold_messages(first_leader, third, filters::CHECKS);
        script.hold_messages(third, voter, filters::CAMPAIGN_STARTS);
        let ReplicaStatus { applied_index: index, term, .. } = script.get_status(REGION, voter);
        let last = Some(LogPosition { index, term });
        let term = forget_vote_after(script, |script| {
            script.advance(20 * MILLISECOND);
            script.inject(Fault::PauseProcess(first_leader));
            script.get_status(REGION, first_leader).term
        });
        script.wait_until(MAX_LAG, |it| it.get_status(REGION, voter).leader == Some(voter));
        assert_eq!(script.get_status(REGION, voter).term, term);
        script.advance(20 * MILLISECOND);

        // Only `third` syncs this write.
        script.inject(Fault::HangDisk(voter));
        let (client, key) = (script.find_client(third), script.key.clone());
        script.spawn(client, async move |session| session.put(key, "second").await);
        script.advance(50 * MILLISECOND);
        let applied_index = script.get_status(REGION, third).applied_index;
        let descriptor = script.inspect_replica(REGION, third).unwrap().0;
        let [from, to] = [first_leader, third].map(|it| descriptor.find_peer(it).unwrap().replica);
        let body = RegionBody::CommitNotice(LogPosition { index: applied_index.next(), term });
        let election = Some(WonElection { term, last });
        let notice = RegionMessage { election, ..RegionMessage::new(REGION, from, to, body) };
        script.deliver_message(first_leader, third, NodeMessage::Region(notice));
        script.advance(50 * MILLISECOND);
        let status = script.get_status(REGION, third);
        assert_eq!(status.applied_index, applied_index, "an uncommitted entry is applied");
        assert!(status.term > term, "the notice has not reached the gate");
    }
}

/// A rival that has not applied the joint configuration would need neither the leader nor `incoming`.
#[test]
fn incoming_voter_gets_nothing_from_a_voter_of_both_halves_before_the_certification() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [successor, outgoing]) = script.get_roles();
        let incoming = script.start_move(REGION, outgoing);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        script.hold_messages(NodeSet::ALL, leader, filters::APPEND_ACCEPTANCES);
        script.advance(200 * MILLISECOND);
        let certification = script.hold_messages(successor, NodeSet::ALL, WITNESS_MESSAGES);
        elect_first_follower(script);
        let knows_leader = |it: &Script| it.get_status(REGION, incoming).leader == Some(successor);
        script.advance(200 * MILLISECOND);
        assert!(!knows_leader(script), "the incoming voter has an append or a claim");

        script.repair(certification);
        script.wait_until(50 * MILLISECOND, knows_leader);
        script.repair_all();
        script.wait_for_move(REGION, incoming);
    });
}

/// An old disk could otherwise take `follower` back before the joint configuration. It would then elect a
/// leader with `outgoing`, while the holders of the exit elect another.
#[test]
fn exit_from_a_joint_configuration_is_not_proposed_before_the_certification() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [_, outgoing]) = script.get_roles();
        let incoming = script.start_move(REGION, outgoing);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        script.hold_messages(outgoing, leader, filters::APPEND_ACCEPTANCES);
        let certification = script.hold_messages(leader, NodeSet::ALL, WITNESS_MESSAGES);
        let joint_index = script.get_status(REGION, leader).applied_index;
        script.advance(200 * MILLISECOND);
        assert_eq!(script.get_status(REGION, leader).applied_index, joint_index);

        script.repair(certification);
        script.wait_for_move(REGION, incoming);
    });
}

/// `third` campaigns in the first leader's term, and its request reaches `voter` after the restart.
#[test]
fn candidate_that_has_accepted_a_claim_does_not_win_by_a_forgotten_vote() {
    let script = &mut Script::new(ClusterConfig::default());
    let (voter, [first_leader, third]) = script.get_roles();
    script.hold_messages(first_leader, third, filters::REGION_MESSAGES);
    script.hold_messages(third, first_leader, filters::REGION_MESSAGES);
    script.hold_messages(third, voter, filters::CAMPAIGN_STARTS);
    let claims = script.hold_messages(first_leader, third, filters::CHECKS);
    let requests = script.hold_messages(third, voter, filters::VOTE_REQUESTS);
    let transfer = create_transfer(script, third);
    forget_vote_after(script, |script| {
        script.advance(120 * MILLISECOND);
        script.inject(Fault::PauseProcess(first_leader));
    });
    script.advance(10 * MILLISECOND);
    script.deliver_message(voter, third, transfer);
    script.expect_message(filters::VOTE_REQUESTS);
    script.repair(claims);
    script.wait_until(SECOND, |it| it.get_status(REGION, third).leader == Some(first_leader));
    script.repair(requests);
    script.expect_message(filters::GRANTED_VOTES);
    script.advance(10 * MILLISECOND);
    assert_eq!(script.get_status(REGION, third).leader, Some(first_leader));
    put_second_value(script);
}

#[test]
fn voter_of_a_rival_accepts_no_listed_append() {
    let script = &mut Script::new(ClusterConfig::default());
    let (rival, [winner, voter]) = script.get_roles();
    script.wait_until(MAX_LAG, |it| it.is_hibernated(REGION));
    script.hold_messages(voter, NodeSet::ALL, filters::REGION_MESSAGES);
    let (descriptor, status) = script.inspect_replica(REGION, voter).unwrap();
    let last = LogPosition { index: status.applied_index, term: status.term };
    let term = Term(status.term.0 + 1);
    let vote_request = ElectionStep::RequestVote { is_transfer: true };
    for (sender, step) in [(rival, vote_request), (winner, ElectionStep::Append)] {
        let [from, to] = [sender, voter].map(|it| descriptor.find_peer(it).unwrap().replica);
        let items = vec![ElectionItem { region: REGION, from, to, term, last }];
        script.deliver_message(sender, voter, NodeMessage::Elections(ElectionList { step, items }));
        script.advance(10 * MILLISECOND);
    }
    assert!(script.get_status(REGION, voter).term > term, "the voter follows two leaders");
}

/// `voter` forgets the term of `successor`, and accepts a write of the earlier leader. After a restart, that
/// leader does not know that the write is committed.
#[test]
fn late_append_of_a_forgotten_term_replaces_no_acknowledged_write() {
    let script = &mut Script::new(ClusterConfig::default());
    let (leader, [successor, voter]) = script.get_roles();
    let old_disk = script.copy_disk(voter);
    let cut = script.cut_links(voter, NodeSet::ALL - successor);
    script.cut_links(successor, NodeSet::ALL - voter - leader);
    script.hold_messages(leader, successor, filters::ALL);
    let late_appends = script.hold_messages(successor, leader, filters::APPENDS);
    for filter in [WITNESS_MESSAGES, filters::VOTE_REQUESTS, filters::CHECKS] {
        script.hold_messages(successor, leader, filter);
    }
    let transfer = create_transfer(script, successor);
    script.deliver_message(leader, successor, transfer);
    script.wait_until(SECOND, |it| it.get_status(REGION, successor).leader == Some(successor));
    script.advance(20 * MILLISECOND);
    script.cut_links(successor, voter);
    script.replace_disk(voter, old_disk);
    script.repair(cut);
    // A retry would append another entry, and log the write's commit with it.
    script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(voter));
    script.advance(100 * MILLISECOND);
    put_second_value(script);

    let cut = script.cut_links(leader, voter);
    script.restart_node(leader);
    script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(leader));
    script.repair(late_appends);
    script.advance(500 * MILLISECOND);
    let terms = [leader, successor].map(|store| script.get_status(REGION, store).term);
    assert_eq!(terms[0], terms[1], "no message of the successor has arrived");
    script.cut_power(successor);
    script.repair(cut);
    script.advance(MAX_LAG);
    // The engine of `leader` may have kept the version of an entry that its log has lost.
    for store in [leader, voter] {
        assert_eq!(script.read_value(store, Freshness::default()).unwrap(), "second");
    }
}
