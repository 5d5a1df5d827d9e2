//! Notices a leader whose log lacks an entry that this replica has committed.

use raft::eraftpb::{Message, MessageType};
use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, ReplicaId, Term};

use torpor_raft::contradicts_commit;

use super::RaftGroup;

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
    pub fn take_divergence(&mut self) -> Option<ReplicaId> {
        self.diverged_leader.take()
    }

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
