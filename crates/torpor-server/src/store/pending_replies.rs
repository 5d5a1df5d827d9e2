//! The requests that a worker has not answered. A list of gets has one entry, and a get's token is that
//! entry's token and the get's offset in the list.

use torpor_proto::MonotonicTime;
use torpor_store::Token;

use super::get_list::GetList;
use super::slow_requests::RequestTrace;
use crate::latency::RequestKind;
use crate::outbox::{ReplyTarget, TokenTable, add_token_offset};

pub struct PendingReply {
    pub target: ReplyTarget,
    /// Set for a request whose latency is measured.
    pub arrival: Option<(RequestKind, MonotonicTime)>,
    pub trace: Option<RequestTrace>,
}

enum Waiter {
    Request(PendingReply),
    Gets {
        list: GetList,
        /// When the worker took the list from its queue.
        started_at: MonotonicTime,
        unanswered_count: usize,
    },
}

pub struct PendingReplies(TokenTable<Waiter>);

impl PendingReplies {
    pub fn new() -> Self {
        Self(TokenTable::new())
    }

    pub fn insert_request(&mut self, pending: PendingReply) -> Token {
        Token(self.0.insert_waiter(Waiter::Request(pending)))
    }

    /// Returns the token of the list's first get.
    pub fn insert_gets(&mut self, list: GetList, started_at: MonotonicTime) -> Token {
        let (unanswered_count, length) = (list.entries.count_gets(), list.entries.count_bytes());
        let waiter = Waiter::Gets { list, started_at, unanswered_count };
        Token(self.0.insert_range_waiter(waiter, length))
    }

    /// Returns the token of the get at `offset` in the list whose first get has `first_token`.
    pub fn get_listed_token(first_token: Token, offset: usize) -> Token {
        Token(add_token_offset(first_token.0, offset))
    }

    /// If `token` is that of a get in a list, calls `answer` with that list and the request's ID. The get is
    /// answered if `answer` returns true, and so does this method.
    #[inline]
    pub fn try_answer_get(
        &mut self,
        token: Token,
        answer: impl FnOnce(&GetList, u64) -> bool,
    ) -> bool {
        let (Waiter::Gets { list, .. }, offset) = self.0.get_waiter(token.0) else { return false };
        let is_answered = answer(list, list.entries.get_entry(offset).id);
        if is_answered {
            self.count_answered_get(token);
        }
        is_answered
    }

    pub fn take_reply(&mut self, token: Token) -> PendingReply {
        let (Waiter::Gets { list, started_at, .. }, offset) = self.0.get_waiter(token.0) else {
            let Waiter::Request(pending) = self.0.remove_waiter(token.0) else {
                unreachable!("the waiter of {token:?} is no list")
            };
            return pending;
        };
        let (entry, received_at) = (list.entries.get_entry(offset), list.received_at);
        let trace =
            RequestTrace::for_read(entry.get.region, list.queue.client, received_at, *started_at);
        let target = ReplyTarget::Client { queue: list.queue.clone(), id: entry.id };
        self.count_answered_get(token);
        PendingReply { target, arrival: Some((RequestKind::Read, received_at)), trace: Some(trace) }
    }

    #[inline]
    fn count_answered_get(&mut self, token: Token) {
        if let (Waiter::Gets { unanswered_count, .. }, offset) = self.0.get_waiter(token.0) {
            *unanswered_count -= 1;
            if *unanswered_count == 0 {
                self.0.remove_waiter(add_token_offset(token.0, offset.wrapping_neg()));
            }
        }
    }
}
