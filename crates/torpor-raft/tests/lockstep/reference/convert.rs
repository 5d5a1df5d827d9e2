//! Conversions between Torpor's messages and those of `raft-rs`, whose protobuf codec is not used.

use raft::eraftpb::{self, Message, MessageType};
use torpor_proto::raft::{Entry, LogPosition, RaftBody, RaftMessage};
use torpor_proto::{LogIndex, ReplicaId, Term};

pub(crate) fn to_library_entry(index: u64, entry: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term: entry.term.0, data: entry.data.to_bytes(), ..Default::default() }
}

pub(crate) fn take_library_entry(entry: &mut eraftpb::Entry) -> Entry {
    Entry { term: Term(entry.term), data: entry.data[..].into() }
}

pub(crate) fn to_library_message(from: ReplicaId, message: RaftMessage) -> Message {
    let mut output = Message { from: from.0.into(), term: message.term.0, ..Default::default() };
    output.msg_type = match message.body {
        RaftBody::Append { previous, commit, entries } => {
            (output.index, output.log_term) = (previous.index.0, previous.term.0);
            output.commit = commit.0;
            let indexed_entries = (previous.index.0 + 1..).zip(entries);
            output.entries =
                indexed_entries.map(|(index, entry)| to_library_entry(index, entry)).collect();
            MessageType::MsgAppend
        }
        RaftBody::AppendAccepted { index } => {
            output.index = index.0;
            MessageType::MsgAppendResponse
        }
        RaftBody::AppendRejected { index, hint } => {
            (output.reject, output.index) = (true, index.0);
            (output.reject_hint, output.log_term) = (hint.index.0, hint.term.0);
            MessageType::MsgAppendResponse
        }
        RaftBody::PreVoteRequest { last } => {
            (output.index, output.log_term) = (last.index.0, last.term.0);
            MessageType::MsgRequestPreVote
        }
        RaftBody::VoteRequest { last } => {
            (output.index, output.log_term) = (last.index.0, last.term.0);
            MessageType::MsgRequestVote
        }
        RaftBody::PreVoteResponse { is_granted } => {
            output.reject = !is_granted;
            MessageType::MsgRequestPreVoteResponse
        }
        RaftBody::VoteResponse { is_granted } => {
            output.reject = !is_granted;
            MessageType::MsgRequestVoteResponse
        }
        RaftBody::TimeoutNow => MessageType::MsgTimeoutNow,
    };
    output
}

pub(crate) fn take_library_message(message: &mut Message) -> RaftMessage {
    let position = LogPosition { index: LogIndex(message.index), term: Term(message.log_term) };
    let is_granted = !message.reject;
    let body = match message.msg_type {
        MessageType::MsgAppend => RaftBody::Append {
            previous: position,
            commit: LogIndex(message.commit),
            entries: message.entries.iter_mut().map(take_library_entry).collect(),
        },
        MessageType::MsgAppendResponse if message.reject => RaftBody::AppendRejected {
            index: position.index,
            hint: LogPosition { index: LogIndex(message.reject_hint), term: position.term },
        },
        MessageType::MsgAppendResponse => RaftBody::AppendAccepted { index: position.index },
        MessageType::MsgRequestPreVote => RaftBody::PreVoteRequest { last: position },
        MessageType::MsgRequestVote => RaftBody::VoteRequest { last: position },
        MessageType::MsgRequestPreVoteResponse => RaftBody::PreVoteResponse { is_granted },
        MessageType::MsgRequestVoteResponse => RaftBody::VoteResponse { is_granted },
        other => unreachable!("a group without ticks or ReadIndex never sends {other:?}"),
    };
    RaftMessage { term: Term(message.term), body }
}
