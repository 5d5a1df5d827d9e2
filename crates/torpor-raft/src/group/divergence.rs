//! Notices a leader whose log lacks an entry that this replica has committed.
//!
//! Raft assumes that this cannot happen, so `raft-rs` answers anything below the commit index with an acceptance of
//! that index. After a fault outside the assumptions, the leader would count that for entries which nobody else has.

use raft::eraftpb::{Message, MessageType};
use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, ReplicaId, Term};

use super::RaftGroup;

/// Returns whether no log can hold both entries. It does not judge a `position` beyond `commit`.
pub fn contradicts_commit(position: LogPosition, commit: LogPosition) -> bool {
    (position.index < commit.index && position.term > commit.term)
        || (position.index == commit.index && position.term != commit.term)
}

/// Returns the last position that an append or a snapshot names up to `index`.
fn find_position_through(message: &Message, index: LogIndex) -> Option<LogPosition> {
    let (last_index, term) = match message.msg_type {
        MessageType::MsgAppend => {
            let last = message.entries.iter().take_while(|entry| entry.index <= index.0).last();
            last.map_or((message.index, message.log_term), |entry| (entry.index, entry.term))
        }
        MessageType::MsgSnapshot => {
            let metadata = message.get_snapshot().get_metadata();
            (metadata.index, metadata.term)
        }
        _ => return None,
    };
    (last_index <= index.0).then_some(LogPosition { index: LogIndex(last_index), term: Term(term) })
}

impl RaftGroup {
    /// Returns a leader whose log contradicts the committed entries. One of the two replicas must then stop.
    pub fn take_divergence(&mut self) -> Option<ReplicaId> {
        self.diverged_leader.take()
    }

    /// Passes `message` to `raft-rs`, unless it shows a divergence or would hide one.
    pub(super) fn step_unless_diverged(&mut self, message: Message) {
        let is_acceptance =
            |it: &Message| it.msg_type == MessageType::MsgAppendResponse && !it.reject;
        let (commit_index, term) = (LogIndex(self.raft.raft_log.committed), message.term);
        if is_acceptance(&message)
            && term == self.raft.term
            && message.index > self.get_last_index().0
        {
            return;
        }
        let position = find_position_through(&message, commit_index);
        let Some(position) = position.filter(|_| term >= self.raft.term) else {
            return self.step(message);
        };
        let (commit, message_count) = (self.get_commit(), self.raft.msgs.len());
        if contradicts_commit(position, commit) {
            self.diverged_leader = Some(ReplicaId(message.from as u32));
            return;
        }
        self.step(message);
        // A later leader must show its own entry at the commit index before that one counts.
        if position.index < commit.index && commit.term.0 < term {
            for answer in
                self.raft.msgs.iter_mut().skip(message_count).filter(|it| is_acceptance(it))
            {
                answer.index = position.index.0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::raft::{Entry, RaftBody, RaftMessage};

    use super::*;
    use crate::{Configuration, DurableState, HardState, Outgoing};

    const LEADER: ReplicaId = ReplicaId(2);

    fn create_position(index: u64, term: u64) -> LogPosition {
        LogPosition { index: LogIndex(index), term: Term(term) }
    }

    /// It has applied entry 10, of term 3.
    fn create_follower() -> RaftGroup {
        let state =
            DurableState::new(HardState { term: Term(3), vote: None }, create_position(10, 3));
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
            assert!(!group.install_snapshot(
                LEADER,
                Term(4),
                create_position(6, term),
                configuration
            ));
            assert_eq!(take_result(group), expected);
        }
    }
}
