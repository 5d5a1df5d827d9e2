//! A follower has logged a split, and is offered a later snapshot of the parent, or removed from it.

use torpor_proto::RegionId;
use torpor_proto::message::NodeMessage;
use torpor_proto::region::RegionAction;
use torpor_sim::{Fault, FaultId, Links, MessageFilter, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

const CHUNKS_OF_CHILD: MessageFilter = MessageFilter {
    name: "CHUNKS_OF_CHILD",
    matches: |message| {
        matches!(message, NodeMessage::Region(it) if it.region == CHILD)
            && (filters::SNAPSHOT_CHUNKS.matches)(message)
    },
};

/// The last entry that the first follower acknowledges.
#[derive(Clone, Copy, PartialEq)]
enum LastEntry {
    /// For an inherited split, the first entry of the new term.
    Split,
    Confirmation,
}

/// The first follower acknowledges a write and a split, and misses the split's commit. The second misses
/// both, and pulls only the parent, which continues in a new term. Returns the first one's absence.
fn miss_commit_of_split(script: &mut Script, last_entry: LastEntry) -> FaultId {
    let cut = start_split_without_second_follower(script);
    cut_follower_after_acceptance(script, cut, last_entry)
}

fn start_split_without_second_follower(script: &mut Script) -> FaultId {
    let cut = script.cut_links(script.followers[1], script.get_stores());
    script.put(&get_key(REGION, SPLIT_KEY_INDEX), "new").unwrap();
    script.advance(SECOND);
    script.start_split();
    cut
}

fn cut_follower_after_acceptance(
    script: &mut Script,
    cut: FaultId,
    last_entry: LastEntry,
) -> FaultId {
    let (leader, [follower, _]) = script.get_roles();
    script.expect_message(filters::APPEND_ACCEPTANCES);
    if last_entry == LastEntry::Confirmation {
        script.expect_message(filters::APPEND_ACCEPTANCES);
    }
    let commit_cut = script.inject(Fault::CutLinks(Links::one_way(leader, follower)));
    match last_entry {
        LastEntry::Split => script.advance(50 * MILLISECOND),
        LastEntry::Confirmation => script.wait_for_count("splits", SECOND),
    }
    let absence = script.cut_power(follower);
    script.advance(100 * MILLISECOND);
    script.restart_node(leader);
    script.hold_messages(leader, NodeSet::ALL, CHUNKS_OF_CHILD);
    script.repair(commit_cut);
    script.repair(cut);
    script.put_value("later");
    script.advance(MAX_LAG);
    if last_entry == LastEntry::Confirmation {
        assert_eq!(script.get_count("splits"), 1);
    }
    absence
}

fn restore_follower(script: &mut Script, absence: FaultId) {
    let follower = script.followers[0];
    script.advance(MAX_LAG);
    script.repair(absence);
    script.advance(MAX_LAG);
    assert!(!script.is_behind(follower));
}

fn assert_child_outlasts_leader(script: &mut Script) {
    let follower = script.followers[0];
    script.cut_power(script.leader);
    script.advance(MAX_LAG);
    let value = script.get(&get_key(REGION, SPLIT_KEY_INDEX), follower);
    assert_eq!(value, Ok(Some("new".into())), "only the failed store holds the child's data");
}

#[test]
fn follower_applies_its_committed_split_before_a_snapshot_of_the_parent() {
    run_script_with_config(create_config(3, 1), |script| {
        let absence = miss_commit_of_split(script, LastEntry::Confirmation);
        restore_follower(script, absence);
        assert_child_outlasts_leader(script);
    });
}

#[test]
fn follower_applies_its_committed_split_after_another_split_in_a_later_term() {
    for last_entry in [LastEntry::Split, LastEntry::Confirmation] {
        run_script_with_config(create_config(3, 1), |script| {
            let absence = miss_commit_of_split(script, last_entry);
            let (key, child) = (get_key(REGION, 2), RegionId(CHILD.0 + 1));
            script.send_action(REGION, RegionAction::Split { key, child });
            script.wait_for_count("splits", SECOND);
            restore_follower(script, absence);
            assert_child_outlasts_leader(script);
        });
    }
}

#[test]
fn follower_applies_its_committed_split_before_its_removal_from_the_parent() {
    for last_entry in [LastEntry::Split, LastEntry::Confirmation] {
        run_script_with_config(create_config(6, 1), |script| {
            let (follower, absence) =
                (script.followers[0], miss_commit_of_split(script, last_entry));
            let to = script.start_move(REGION, follower);
            script.wait_for_move(REGION, to);
            script.advance(MAX_LAG);
            script.repair(absence);
            script.advance(2 * MAX_LAG);
            assert!(script.inspect_replica(REGION, follower).is_none());
            assert_child_outlasts_leader(script);
        });
    }
}

/// The split's leader restarts before it has appended a confirmation.
#[test]
fn follower_applies_a_split_that_a_later_leader_has_committed() {
    for last_entry in [LastEntry::Split, LastEntry::Confirmation] {
        run_script_with_config(create_config(3, 1), |script| {
            let (leader, [follower, _]) = script.get_roles();
            let cut = start_split_without_second_follower(script);
            let hold = script.hold_messages(follower, leader, filters::APPEND_ACCEPTANCES);
            script.expect_message(filters::APPEND_ACCEPTANCES);
            script.advance(50 * MILLISECOND);
            let crash = script.cut_power(leader);
            script.repair(hold);
            script.advance(50 * MILLISECOND);
            script.repair(crash);
            script.wait_until(MAX_LAG, |script| script.find_leader(REGION).is_some());
            assert_eq!(script.get_count("splits"), 0);
            if script.find_leader(REGION) == Some(follower) {
                (script.leader, script.followers[0]) = (follower, leader);
            }

            let absence = cut_follower_after_acceptance(script, cut, last_entry);
            restore_follower(script, absence);
            assert!(script.inspect_replica(CHILD, script.leader).is_some());
            assert_child_outlasts_leader(script);
        });
    }
}

/// The next leader commits a write, and then an equal split.
#[test]
fn former_leader_does_not_apply_its_uncommitted_split() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, key) = (script.leader, get_key(REGION, SPLIT_KEY_INDEX));
        let cut = script.cut_links(leader, script.followers);
        script.start_split();
        script.expect_message(filters::APPENDS);
        script.wait_for_new_leader(MAX_LAG);
        script.put(&key, "new").unwrap();
        script.advance(SECOND);
        script.start_split();
        script.advance(2 * MAX_LAG);
        script.repair(cut);
        script.advance(MAX_LAG);

        assert_eq!(script.get(&key, leader), Ok(Some("new".into())));
        assert_eq!(script.get_count("splits"), 2);
    });
}

#[test]
fn parent_without_a_majority_applies_a_confirmed_split_for_a_child_that_needs_the_voter() {
    run_script(|script| {
        let (leader, [follower, other]) = script.get_roles();
        script.hold_messages(leader, follower, filters::CHECKS);
        script.hold_messages(leader, follower, filters::COMMIT_NOTICES);
        script.start_split();
        script.wait_until(SECOND, |script| script.inspect_replica(CHILD, other).is_some());
        script.cut_power(leader);
        script.hold_all_messages(MESSAGES_OF_REGION);
        assert!(script.inspect_replica(CHILD, follower).is_none());

        script.wait_until(MAX_LAG, |script| script.find_leader(CHILD).is_some());
    });
}
