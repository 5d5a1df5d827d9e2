//! The hold of commits.

use torpor_proto::raft::{Entry, EntryData};
use torpor_proto::{ReplicaId, Term};

use crate::group::*;
use crate::{DurableState, HardState, Outgoing};

const APPLIED: LogPosition = LogPosition { index: LogIndex(1), term: Term(1) };

fn create_data(text: &str) -> EntryData {
    text.as_bytes().into()
}

fn create_configuration() -> Configuration {
    Configuration::from_voters([1, 2, 3].map(ReplicaId))
}

fn create_group(configuration: Configuration) -> RaftGroup {
    let state = DurableState::new(HardState { term: Term(1), vote: None }, APPLIED);
    let mut group = RaftGroup::new(ReplicaId(1), configuration, state);
    group.hold_commits(|data| !data.is_empty());
    group
}

/// Elects `group`, and returns the position of a write that only it and replica 3 have synced.
fn replicate_write(group: &mut RaftGroup) -> LogPosition {
    let term = Term(2);
    let transfer = RaftMessage { term: Term(1), body: RaftBody::TimeoutNow };
    group.handle_message(ReplicaId(2), transfer);
    let body = RaftBody::VoteResponse { is_granted: true };
    group.handle_message(ReplicaId(2), RaftMessage { term, body });
    let index = group.propose(create_data("write"));
    group.take_log_append();
    group.handle_persisted(LogPosition { index, term });
    let body = RaftBody::AppendAccepted { index };
    group.handle_message(ReplicaId(3), RaftMessage { term, body });
    LogPosition { index, term }
}

#[track_caller]
fn assert_held_until_certified(group: &mut RaftGroup, write: LogPosition) {
    assert_eq!(group.get_majority_index(), write.index);
    assert!(group.get_commit().index < write.index, "an uncertified write is committed");
    for outgoing in group.drain_outgoing() {
        if let Outgoing::Message { message, .. } = outgoing
            && let RaftBody::Append { commit, .. } = message.body
        {
            assert!(commit < write.index, "an append has the commit index {commit}");
        }
    }
    group.handle_certified(write);
    assert_eq!(group.get_commit(), write);
}

fn accept_entries(group: &mut RaftGroup, follower: u32, index: u64) {
    let body = RaftBody::AppendAccepted { index: LogIndex(index) };
    group.handle_message(ReplicaId(follower), RaftMessage { term: group.get_term(), body });
}

/// Returns the leader of term 2. It has inherited the entries 2 and 3, and only replica 3 has its first entry, 4.
fn elect_with_inherited_entries(configuration: Configuration, data: [EntryData; 2]) -> RaftGroup {
    let mut state = DurableState::new(HardState { term: Term(1), vote: None }, APPLIED);
    state.entries.extend(data.map(|data| Entry { term: Term(1), data }));
    let mut group = RaftGroup::new(ReplicaId(1), configuration, state);
    group.hold_commits(|data| data == b"write");
    group.handle_message(ReplicaId(2), RaftMessage { term: Term(1), body: RaftBody::TimeoutNow });
    let body = RaftBody::VoteResponse { is_granted: true };
    group.handle_message(ReplicaId(2), RaftMessage { term: Term(2), body });
    group.take_log_append();
    group.handle_persisted(group.get_last_position());
    accept_entries(&mut group, 3, 4);
    group.drain_outgoing().for_each(drop);
    group
}

/// Returns the last index and the commit index of the first append to a `follower` whose log ends at `APPLIED`.
fn send_first_append(group: &mut RaftGroup, follower: u32) -> (u64, u64) {
    let body = RaftBody::AppendRejected { index: LogIndex(3), hint: APPLIED };
    group.handle_message(ReplicaId(follower), RaftMessage { term: Term(2), body });
    match group.drain_outgoing().next() {
        Some(Outgoing::Message {
            message: RaftMessage { body: RaftBody::Append { previous, commit, entries }, .. },
            ..
        }) => (previous.index.0 + entries.len() as u64, commit.0),
        other => panic!("expected an append, got {other:?}"),
    }
}

#[test]
fn earlier_entry_on_every_voter_is_not_safe_before_the_first_entry_of_the_term() {
    let mut group = elect_with_inherited_entries(
        create_configuration(),
        [create_data("lock"), create_data("write")],
    );
    accept_entries(&mut group, 2, 3);
    assert_eq!((group.get_safe_index(), group.get_commit()), (LogIndex(0), APPLIED));
    accept_entries(&mut group, 2, 4);
    assert_eq!((group.get_safe_index(), group.get_commit().index), (LogIndex(4), LogIndex(4)));
}

#[test]
fn append_that_ends_before_the_first_entry_of_the_term_has_no_unsafe_commit() {
    for (byte_count, expected) in [(1, (4, 4)), (1 << 20, (2, 0))] {
        let data = [0; 2].map(|_| EntryData::from(vec![0; byte_count]));
        let mut group = elect_with_inherited_entries(create_configuration(), data);
        assert_eq!(send_first_append(&mut group, 2), expected);
    }
}

#[test]
fn append_to_a_learner_has_no_unsafe_commit() {
    for (is_certified, expected) in [(false, (4, 0)), (true, (4, 4))] {
        let configuration =
            Configuration { learners: smallvec::smallvec![ReplicaId(4)], ..create_configuration() };
        let mut group =
            elect_with_inherited_entries(configuration, [create_data("lock"), create_data("lock")]);
        if is_certified {
            group.handle_certified(group.get_last_position());
        }
        assert_eq!(send_first_append(&mut group, 4), expected);
    }
}

#[test]
fn acceptance_above_the_last_index_does_not_count() {
    let mut group = elect_with_inherited_entries(
        create_configuration(),
        [create_data("write"), create_data("write")],
    );
    accept_entries(&mut group, 2, 5);
    assert_eq!((group.get_matched_index(ReplicaId(2)), group.get_commit()), (LogIndex(0), APPLIED));
}

#[test]
fn write_that_gains_its_majority_by_a_configuration_change_is_held() {
    let outgoing_voters = [1, 2, 4].map(ReplicaId).into_iter().collect();
    let mut group = create_group(Configuration { outgoing_voters, ..create_configuration() });
    let write = replicate_write(&mut group);
    assert_eq!(group.get_majority_index(), APPLIED.index);
    group.set_configuration(create_configuration());
    assert_held_until_certified(&mut group, write);
}

#[test]
fn write_is_held_after_a_rebase_of_the_log() {
    let mut group = create_group(create_configuration());
    group.rebase_log(LogPosition { index: LogIndex(5), ..APPLIED }, create_configuration());
    let write = replicate_write(&mut group);
    assert_held_until_certified(&mut group, write);
}
