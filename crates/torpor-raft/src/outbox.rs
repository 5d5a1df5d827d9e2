//! The messages that the host has not taken yet. An append refers to the log instead of holding its entries.

use smallvec::SmallVec;
use torpor_proto::raft::{Entries, Entry, LogPosition, RaftBody, RaftMessage};
use torpor_proto::{LogIndex, ReplicaId, Term};

use crate::log::Log;

#[derive(Debug, PartialEq, Eq)]
pub enum Outgoing {
    Message {
        to: ReplicaId,
        message: RaftMessage,
        needs_sync: bool,
    },
    /// The follower is behind the log's start. The host sends it the state at
    /// [`crate::RaftGroup::get_applied`], which the follower passes to [`crate::RaftGroup::install_snapshot`].
    Snapshot {
        to: ReplicaId,
    },
}

pub(crate) enum Content {
    /// The entries are in the log.
    Append {
        previous: LogPosition,
        entry_count: usize,
    },
    /// The entries are not in the log's memory.
    DetachedAppend {
        previous: LogPosition,
        entries: Box<[Entry]>,
    },
    Snapshot,
    /// Is no append.
    Body(RaftBody),
}

pub(crate) struct QueuedMessage {
    pub to: ReplicaId,
    pub term: Term,
    pub content: Content,
}

impl QueuedMessage {
    fn find_accepted_index(&self) -> Option<LogIndex> {
        match self.content {
            Content::Body(RaftBody::AppendAccepted { index }) => Some(index),
            _ => None,
        }
    }

    /// Returns `false` for the append or snapshot of a leadership that has ended. `leader_term` is the current one.
    fn is_current(&self, leader_term: Option<Term>) -> bool {
        matches!(self.content, Content::Body(_)) || leader_term == Some(self.term)
    }
}

pub(crate) fn copy_entries(log: &Log, previous: LogPosition, entry_count: usize) -> Entries {
    match entry_count {
        0 => Entries::new(),
        1 => Entries::from_buf([log.get_entry(previous.index.next()).clone()]),
        _ => log.list_entries_from(previous.index.next()).take(entry_count).cloned().collect(),
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    messages: SmallVec<[QueuedMessage; 2]>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn push(&mut self, to: ReplicaId, term: Term, content: Content) {
        self.messages.push(QueuedMessage { to, term, content });
    }

    pub fn push_body(&mut self, to: ReplicaId, term: Term, body: RaftBody) {
        self.push(to, term, Content::Body(body));
    }

    /// An acceptance implies those of lower indexes, so a batch of appends needs one answer.
    pub fn merge_acceptances(&mut self) {
        self.messages.dedup_by(|later, earlier| {
            let indexes = later.find_accepted_index().zip(earlier.find_accepted_index());
            let is_implied = indexes.is_some_and(|(later, earlier)| later >= earlier)
                && (later.to, later.term) == (earlier.to, earlier.term);
            if is_implied {
                std::mem::swap(later, earlier);
            }
            is_implied
        });
    }

    pub fn retain_vote_responses(&mut self) {
        self.messages
            .retain(|it| matches!(it.content, Content::Body(RaftBody::VoteResponse { .. })));
    }

    /// Copies the entries of the appends that start at or below `index`, which `log` is about to discard.
    pub fn detach_appends(&mut self, log: &Log, index: LogIndex, leader_term: Option<Term>) {
        for message in self.messages.iter_mut().filter(|it| it.is_current(leader_term)) {
            if let Content::Append { previous, entry_count } = message.content
                && previous.index < index
            {
                let entries = copy_entries(log, previous, entry_count).into_boxed_slice();
                message.content = Content::DetachedAppend { previous, entries };
            }
        }
    }

    /// Takes the oldest message to the lowest ID. Drops the appends of earlier leaderships: their entries may have
    /// been replaced, and the host's gate knows only the current one.
    pub fn take_message(&mut self, leader_term: Option<Term>) -> Option<QueuedMessage> {
        loop {
            let (offset, _) = self.messages.iter().enumerate().min_by_key(|(_, it)| it.to)?;
            let message = self.messages.remove(offset);
            if message.is_current(leader_term) {
                return Some(message);
            }
        }
    }
}
