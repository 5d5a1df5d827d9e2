//! Leaders whose logs contradict a committed entry.

use torpor_proto::raft::{Entry, RaftBody, RaftMessage};

use crate::group::*;
use crate::{Configuration, DurableState, HardState, Outgoing};

const LEADER: ReplicaId = ReplicaId(2);

fn create_position(index: u64, term: u64) -> LogPosition {
    LogPosition { index: LogIndex(index), term: Term(term) }
}

/// It has applied entry 10, of term 3.
fn create_follower() -> RaftGroup {
    let state = DurableState::new(HardState { term: Term(3), vote: None }, create_position(10, 3));
    RaftGroup::new(ReplicaId(1), Configuration::from_voters([1, 2, 3].map(ReplicaId)), state)
}

/// Returns the accepted index, and whether the follower has diverged.
fn take_result(mut group: RaftGroup) -> (Option<u64>, bool) {
    let index = group.drain_outgoing().find_map(|outgoing| match outgoing {
        Outgoing::Message {
            message: RaftMessage { body: RaftBody::AppendAccepted { index }, .. },
            ..
        } => Some(index.0),
        _ => None,
    });
    (index, group.take_divergence() == Some(LEADER))
}

fn send_append(term: u64, previous: LogPosition, entry_terms: &[u64]) -> (Option<u64>, bool) {
    let entries =
        entry_terms.iter().map(|term| Entry { term: Term(*term), data: Default::default() });
    let body = RaftBody::Append { previous, commit: LogIndex(0), entries: entries.collect() };
    let mut group = create_follower();
    group.handle_message(LEADER, RaftMessage { term: Term(term), body });
    take_result(group)
}

#[test]
fn append_that_contradicts_a_committed_entry_is_not_accepted() {
    assert_eq!(send_append(4, create_position(5, 2), &[4]), (None, true));
    assert_eq!(send_append(4, create_position(8, 2), &[2, 2, 4]), (None, true));
    assert_eq!(send_append(4, create_position(10, 4), &[]), (None, true));
}

#[test]
fn append_below_the_commit_index_is_accepted_as_far_as_it_was_compared() {
    assert_eq!(send_append(4, create_position(5, 2), &[3]), (Some(6), false));
    assert_eq!(send_append(4, create_position(8, 2), &[3, 3, 4]), (Some(10), false));
    assert_eq!(send_append(3, create_position(5, 2), &[3]), (Some(10), false));
}

#[test]
fn delayed_append_of_a_deposed_leader_shows_no_divergence() {
    assert!(!send_append(2, create_position(9, 2), &[2]).1);
}

#[test]
fn snapshot_below_the_commit_index_is_compared_like_an_append() {
    for (term, expected) in [(3, (Some(6), false)), (4, (None, true))] {
        let mut group = create_follower();
        let configuration = group.get_configuration().clone();
        assert!(!group.install_snapshot(LEADER, Term(4), create_position(6, term), configuration));
        assert_eq!(take_result(group), expected);
    }
}
