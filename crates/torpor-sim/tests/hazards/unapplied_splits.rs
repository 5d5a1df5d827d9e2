//! A follower has logged a split, and is offered a later snapshot of the parent.

use torpor_proto::message::NodeMessage;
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

/// The first follower acknowledges a write and a split, and misses the split's commit. The second misses
/// both, and pulls only the parent, which continues in a new term. Returns the first one's absence.
pub fn miss_commit_of_split(script: &mut Script) -> FaultId {
    let (leader, [follower, lagging]) = script.get_roles();
    let cut = script.cut_links(lagging, script.get_stores());
    script.put(&get_key(REGION, SPLIT_KEY_INDEX), "new").unwrap();
    script.advance(SECOND);
    script.start_split();
    script.expect_message(filters::APPEND_ACCEPTANCES);
    let commit_cut = script.inject(Fault::CutLinks(Links::one_way(leader, follower)));
    script.wait_for_count("splits", SECOND);
    let absence = script.cut_power(follower);
    script.advance(100 * MILLISECOND);
    script.restart_node(leader);
    script.hold_messages(leader, NodeSet::ALL, CHUNKS_OF_CHILD);
    script.repair(commit_cut);
    script.repair(cut);
    script.put_value("later");
    script.advance(MAX_LAG);
    assert_eq!(script.get_count("splits"), 1);
    absence
}

pub fn assert_child_outlasts_leader(script: &mut Script, absence: FaultId) {
    let follower = script.followers[0];
    script.advance(MAX_LAG);
    script.repair(absence);
    script.advance(MAX_LAG);
    assert!(!script.is_behind(follower));

    script.cut_power(script.leader);
    script.advance(MAX_LAG);
    let value = script.get(&get_key(REGION, SPLIT_KEY_INDEX), follower);
    assert_eq!(value, Ok(Some("new".into())), "only the failed store holds the child's data");
}

#[test]
fn follower_applies_its_committed_split_before_a_snapshot_of_the_parent() {
    run_script_with_config(create_config(3, 1), |script| {
        let absence = miss_commit_of_split(script);
        assert_child_outlasts_leader(script, absence);
    });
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
