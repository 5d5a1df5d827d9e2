//! What a node withholds from others while it rests on an uncertified stamp.

use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::raft::{Entry, LogPosition, RaftBody, RaftMessage};
use torpor_proto::region::RegionAction;
use torpor_proto::{LogIndex, Term};
use torpor_sim::{ClusterConfig, Fault, Links, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::old_disks::WITNESS_MESSAGES;

#[test]
fn old_disk_that_lacks_the_freeze_completes_no_merge() {
    for rotation in 0..2 {
        // The checkers are omitted, since they let no old disk serve.
        let script = &mut Script::new(ClusterConfig::default());
        script.followers.rotate_left(rotation);
        let (leader, [follower, restored]) = script.get_roles();
        let key = get_key(NEXT_REGION, 0);
        script.put(&key, "old").unwrap();
        script.send_action(NEXT_REGION, RegionAction::PreferLeader(leader));
        script.wait_until(3 * MAX_LAG, |it| it.find_leader(NEXT_REGION) == Some(leader));
        script.advance(SECOND);

        let source_hold = script.hold_messages(leader, restored, MESSAGES_OF_NEXT_REGION);
        script.put(&key, "new").unwrap();
        script.start_merge();
        script.advance(100 * MILLISECOND);
        let old_disk = script.copy_disk(restored);
        let cut = script.cut_links(restored, script.get_members() | follower);
        script.hold_messages(leader, NodeSet::ALL, WITNESS_MESSAGES);
        script.hold_messages(follower, leader, filters::APPEND_ACCEPTANCES);
        script.repair(source_hold);
        script.advance(150 * MILLISECOND);

        script.cut_power(leader);
        script.replace_disk(restored, old_disk);
        script.advance(10 * MILLISECOND);
        let source_hold = script.hold_messages(follower, restored, MESSAGES_OF_NEXT_REGION);
        script.repair(cut);
        script.advance(2 * MAX_LAG);
        assert!(script.get_serving_nodes().contains(restored), "the old disk was refused");
        script.repair(source_hold);
        script.advance(MAX_LAG);
        assert_eq!(script.get(&key, restored), Ok(Some("new".into())));
    }
}

/// The leader applies a lock with one follower and without a certification. The learner then gets the lock from
/// the log, or else from an offer.
fn check_learner_waits_for_certification(is_created_first: bool) {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [_, third]) = script.get_roles();
        let learner = script.find_spare_store(third);
        // Either fault delays the promotion.
        let learner_fault = match is_created_first {
            true => script.hold_messages(learner, leader, filters::APPEND_ACCEPTANCES),
            false => script.inject(Fault::CutLinks(Links::one_way(leader, learner))),
        };
        script.start_move(REGION, third);
        script.advance(500 * MILLISECOND);
        let safe_index = script.get_status(REGION, leader).applied_index;
        let third_hold = script.hold_messages(leader, third, MESSAGES_OF_REGION);
        let (stores, members) = (script.get_stores(), script.get_members());
        let certification_hold = script.hold_messages(stores, members, WITNESS_MESSAGES);
        script.start_cross_region_commit();
        script.wait_until(SECOND, |it| it.get_status(REGION, leader).applied_index > safe_index);

        script.repair(learner_fault);
        script.advance(1500 * MILLISECOND);
        let applied_index = script.inspect_replica(REGION, learner).map(|it| it.1.applied_index);
        assert_eq!(applied_index, is_created_first.then_some(safe_index));
        script.repair(certification_hold);
        script.wait_for_move(REGION, learner);
        script.repair(third_hold);
    });
}

#[test]
fn learner_applies_no_uncertified_entry() {
    check_learner_waits_for_certification(true);
}

#[test]
fn learner_gets_no_offer_of_an_uncertified_state() {
    check_learner_waits_for_certification(false);
}

#[test]
fn replica_of_a_failed_store_moves_under_constant_locks() {
    run_script_with_config(create_config(6, 3), |script| {
        let (_, [_, failed]) = script.get_roles();
        script.cut_power(failed);
        script.advance(MAX_LAG);
        for key_index in 0..16 {
            script.start_loop(script.get_clients()[key_index % 3], async move |session, _| {
                let keys = [REGION, NEXT_REGION].map(|region| get_key(region, key_index));
                session.commit(create_draft(&keys, "both")).await.is_ok()
            });
        }
        script.advance(SECOND);
        let to = script.start_move(REGION, failed);
        script.wait_for_move(REGION, to);
    });
}

/// The simulator panics at a stop that no restore explains.
fn deliver_contradiction(create_body: fn(LogPosition) -> RegionBody) {
    let script = &mut Script::new(ClusterConfig::default());
    let (leader, [follower, _]) = script.get_roles();
    let descriptor = script.get_descriptor(REGION);
    let [from, to] = [leader, follower].map(|it| descriptor.find_peer(it).unwrap().replica);
    let body = create_body(LogPosition { index: LogIndex(1), term: Term(100) });
    script.deliver_message(
        leader,
        follower,
        NodeMessage::Region(RegionMessage::new(REGION, from, to, body)),
    );
    script.advance(MAX_LAG);
}

#[test]
#[should_panic(expected = "Diverged")]
fn append_that_contradicts_the_applied_entries_stops_the_store() {
    deliver_contradiction(|previous| {
        let body =
            RaftBody::Append { previous, commit: previous.index, entries: Default::default() };
        RegionBody::Raft(RaftMessage { term: previous.term, body })
    });
}

#[test]
#[should_panic(expected = "Diverged")]
fn commit_that_contradicts_the_applied_entries_stops_the_store() {
    deliver_contradiction(RegionBody::CommitNotice);
}

/// A forged append gives a follower entries that the next leader lacks. Only that leader's claim reaches it.
#[test]
#[should_panic(expected = "Diverged")]
fn claim_that_contradicts_the_applied_entries_stops_the_store() {
    let script = &mut Script::new(ClusterConfig::default());
    let (leader, [follower, successor]) = script.get_roles();
    let (descriptor, status) = (script.get_descriptor(REGION), script.get_status(REGION, follower));
    let [from, to] = [leader, follower].map(|it| descriptor.find_peer(it).unwrap().replica);
    let (term, index) = (status.term, status.applied_index);
    let body = RaftBody::Append {
        previous: LogPosition { index, term },
        commit: LogIndex(index.0 + 10),
        entries: vec![Entry { term, data: Default::default() }; 10].into(),
    };
    let body = RegionBody::Raft(RaftMessage { term, body });
    let message = NodeMessage::Region(RegionMessage::new(REGION, from, to, body));
    script.deliver_message(leader, follower, message);
    let cut = script.cut_links(follower, script.get_stores());
    script.advance(SECOND);
    assert_eq!(script.get_status(REGION, follower).applied_index.0, index.0 + 10);

    script.send_action(REGION, RegionAction::PreferLeader(successor));
    script.wait_until(3 * MAX_LAG, |it| it.find_leader(REGION) == Some(successor));
    script.advance(SECOND);
    for (from, to) in
        [(script.get_stores(), follower.into()), (follower.into(), script.get_stores())]
    {
        script.hold_messages(from, to, filters::REGION_MESSAGES);
    }
    script.repair(cut);
    script.advance(MAX_LAG);
}

/// A member that lacked the change would let the removed stores confirm an old disk.
#[test]
fn removed_witnesses_are_replaced_once_every_member_has_logged_that() {
    let script = &mut Script::new(create_config(6, 1));
    let removed = script.followers.map(|store| script.find_spare_store(store));
    // Each paused store leaves the witness set.
    let pauses = script.followers.map(|store| script.inject(Fault::PauseProcess(store)));
    script.advance(2 * MAX_LAG);
    script.inject(Fault::CutLinks(Links::around(NodeSet::from_iter(removed))));
    let lagging = (script.get_members() - script.get_placement_leader().unwrap()).to_vec()[0];
    let sets_hold = script.hold_messages(NodeSet::ALL, lagging, WITNESS_MESSAGES);
    pauses.into_iter().for_each(|pause| script.repair(pause));
    script.advance(2 * MAX_LAG);
    for store in removed {
        script.operate(OperatorRequest::Remove(store)).unwrap();
    }

    let can_commit_without_member = |script: &mut Script, timeout| {
        script.advance(MAX_LAG);
        let cut = script.cut_links(lagging, NodeSet::ALL);
        let result = script
            .operate(OperatorRequest::UpdateSettings(vec![Setting::StoreDownTimeout(timeout)]));
        script.repair(cut);
        result.is_ok()
    };
    assert!(!can_commit_without_member(script, 100 * SECOND));
    script.repair(sets_hold);
    assert!(can_commit_without_member(script, 200 * SECOND));
}
