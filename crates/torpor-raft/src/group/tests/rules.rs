//! One test for each of Raft's own rules, and for the host's contract.

use torpor_proto::raft::Entries;

use crate::group::*;

/// A restart applies the entries up to the logged commit index without a leader.
#[test]
fn appended_entries_are_logged_with_the_commit_index() {
    let configuration = Configuration::from_voters([1, 2, 3].map(ReplicaId));
    let previous = LogPosition { index: LogIndex(1), term: Term(1) };
    let state = DurableState::new(HardState { term: Term(1), vote: None }, previous);
    let mut group = RaftGroup::new(ReplicaId(1), configuration, state);
    let entries = create_entries(&[1, 1]);
    let body = RaftBody::Append { previous, commit: LogIndex(2), entries };
    group.handle_message(ReplicaId(2), RaftMessage { term: Term(1), body });

    let append = group.take_log_append().unwrap();
    assert_eq!((append.first_index, append.entries.len()), (LogIndex(2), 2));
    assert_eq!(append.commit, LogIndex(2));
}

#[test]
fn unsent_vote_outlasts_a_rebase_of_the_log() {
    let configuration = Configuration::from_voters([1, 2, 3].map(ReplicaId));
    let get_position = |index| LogPosition { index: LogIndex(index), term: Term(1) };
    let state = DurableState::new(HardState { term: Term(1), vote: None }, get_position(1));
    let mut group = RaftGroup::new(ReplicaId(1), configuration.clone(), state);
    let body = RaftBody::VoteRequest { last: get_position(5) };
    group.handle_message(ReplicaId(2), RaftMessage { term: Term(2), body });
    group.rebase_log(get_position(5), configuration);

    let Some(Outgoing::Message { message, needs_sync: true, .. }) = group.drain_outgoing().next()
    else {
        panic!("the group has no message that waits for the sync")
    };
    assert_eq!(message.body, RaftBody::VoteResponse { is_granted: true });
}

fn create_position(index: u64, term: u64) -> LogPosition {
    LogPosition { index: LogIndex(index), term: Term(term) }
}

fn create_entries(terms: &[u64]) -> Entries {
    terms.iter().map(|term| Entry { term: Term(*term), data: Default::default() }).collect()
}

/// Returns replica 1 in term 2. It has applied entry 1 of term 1, and holds uncommitted entries of `entry_terms`.
fn create_group(configuration: Configuration, entry_terms: &[u64]) -> RaftGroup {
    let hard_state = HardState { term: Term(2), vote: None };
    let state = DurableState::new(hard_state, create_position(1, 1));
    let state = DurableState { entries: create_entries(entry_terms).into_vec(), ..state };
    RaftGroup::new(ReplicaId(1), configuration, state)
}

fn create_configuration() -> Configuration {
    Configuration::from_voters([1, 2, 3].map(ReplicaId))
}

/// Only replica 1 is in both halves.
fn create_joint_configuration() -> Configuration {
    let outgoing_voters = [1, 4, 5].map(ReplicaId).into_iter().collect();
    Configuration { outgoing_voters, ..create_configuration() }
}

/// Returns the last message that `body`, which is of term 3, causes.
fn send_body(group: &mut RaftGroup, from: u32, body: RaftBody) -> Option<RaftBody> {
    group.handle_message(ReplicaId(from), RaftMessage { term: Term(3), body });
    match group.drain_outgoing().last()? {
        Outgoing::Message { message, .. } => Some(message.body),
        Outgoing::Snapshot { .. } => None,
    }
}

/// Starts the election for term 3, and gives it the votes of `voters`.
fn run_election(group: &mut RaftGroup, voters: &[u32]) {
    group.handle_message(ReplicaId(2), RaftMessage { term: Term(2), body: RaftBody::TimeoutNow });
    for voter in voters {
        send_body(group, *voter, RaftBody::VoteResponse { is_granted: true });
    }
    group.take_log_append();
}

#[test]
fn replica_votes_for_one_candidate_of_a_term() {
    let mut group = create_group(create_configuration(), &[]);
    for (candidate, is_granted) in [(2, true), (3, false), (2, true)] {
        let request = RaftBody::VoteRequest { last: create_position(1, 1) };
        let expected = RaftBody::VoteResponse { is_granted };
        assert_eq!(send_body(&mut group, candidate, request), Some(expected));
    }
}

#[test]
fn replica_votes_only_for_a_log_that_is_up_to_date() {
    for (index, term, is_granted) in [(9, 1, false), (2, 2, false), (3, 2, true)] {
        let mut group = create_group(create_configuration(), &[2, 2]);
        let request = RaftBody::VoteRequest { last: create_position(index, term) };
        assert_eq!(send_body(&mut group, 2, request), Some(RaftBody::VoteResponse { is_granted }));
    }
}

#[test]
fn append_needs_the_term_of_the_previous_entry() {
    let mut group = create_group(create_configuration(), &[1, 1]);
    let (previous, entries) = (create_position(3, 2), create_entries(&[3]));
    let answer =
        send_body(&mut group, 2, RaftBody::Append { previous, commit: LogIndex(4), entries });
    let hint = create_position(3, 1);
    assert_eq!(answer, Some(RaftBody::AppendRejected { index: LogIndex(3), hint }));
    assert_eq!((group.get_last_position(), group.get_commit()), (hint, create_position(1, 1)));
}

#[test]
fn append_commits_no_entry_after_its_last_one() {
    let mut group = create_group(create_configuration(), &[1, 1]);
    let (previous, entries) = (create_position(2, 1), Entries::new());
    send_body(&mut group, 2, RaftBody::Append { previous, commit: LogIndex(3), entries });
    assert_eq!(group.get_commit(), previous);
}

#[test]
fn append_of_an_earlier_term_is_refused() {
    let mut group = create_group(create_configuration(), &[]);
    let (previous, entries) = (create_position(1, 1), create_entries(&[1]));
    let body = RaftBody::Append { previous, commit: LogIndex(2), entries };
    group.handle_message(ReplicaId(2), RaftMessage { term: Term(1), body });
    assert_eq!((group.get_last_position(), group.get_leader()), (previous, None));
}

#[test]
fn sync_of_a_replaced_entry_does_not_count() {
    let mut group = create_group(create_configuration(), &[]);
    for term in [2, 3] {
        let (previous, entries) = (create_position(1, 1), create_entries(&[term]));
        send_body(&mut group, 2, RaftBody::Append { previous, commit: LogIndex(0), entries });
        group.take_log_append();
    }
    group.handle_persisted(create_position(2, 2));
    assert_eq!(group.find_persisted_position(), Some(create_position(1, 1)));
}

#[test]
fn majority_of_an_earlier_term_does_not_count() {
    let mut group = create_group(create_configuration(), &[2]);
    run_election(&mut group, &[2]);
    group.handle_persisted(create_position(3, 3));
    for (accepted_index, expected) in [(2, 1), (3, 3)] {
        send_body(&mut group, 2, RaftBody::AppendAccepted { index: LogIndex(accepted_index) });
        assert_eq!(group.get_majority_index(), LogIndex(expected));
    }
}

#[test]
fn leader_counts_only_its_synced_entries() {
    let mut group = create_group(create_configuration(), &[]);
    run_election(&mut group, &[2]);
    send_body(&mut group, 2, RaftBody::AppendAccepted { index: LogIndex(2) });
    assert_eq!(group.get_majority_index(), LogIndex(1));
    group.handle_persisted(create_position(2, 3));
    assert_eq!(group.get_majority_index(), LogIndex(2));
}

#[test]
fn election_needs_both_halves_of_a_joint_configuration() {
    for (voters, expected) in [([2, 3], false), ([4, 5], false), ([2, 4], true)] {
        let mut group = create_group(create_joint_configuration(), &[]);
        run_election(&mut group, &voters);
        assert_eq!(group.is_leader(), expected, "{voters:?}");
    }
}

#[test]
fn commit_needs_both_halves_of_a_joint_configuration() {
    for (followers, expected) in [([2, 3], 1), ([4, 5], 1), ([2, 4], 2)] {
        let mut group = create_group(create_joint_configuration(), &[]);
        run_election(&mut group, &[2, 4]);
        group.handle_persisted(create_position(2, 3));
        for follower in followers {
            send_body(&mut group, follower, RaftBody::AppendAccepted { index: LogIndex(2) });
        }
        assert_eq!(group.get_majority_index(), LogIndex(expected), "{followers:?}");
    }
}
