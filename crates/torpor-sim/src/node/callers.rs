//! The callers that wait for a store's control or workers.

use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::Decision;
use torpor_proto::request::Reply;
use torpor_proto::{Error, NodeId, RegionId, Timestamp};
use torpor_store::Token;

use super::LocalEvent;
use super::context::Context;
use crate::node_set::is_client;
use crate::trace::Topic;

pub(super) enum ReplyTarget {
    /// The task may stop waiting at any time.
    Gateway(oneshot::Sender<Reply>),
    Remote(RemoteCall),
}

/// An unanswered request from another node.
pub(super) struct RemoteCall {
    pub from: NodeId,
    pub id: u64,
    /// Shared with [`Callers`] and with the other calls of that node.
    connection: Rc<()>,
}

impl ReplyTarget {
    /// Returns the number of unanswered requests of the caller if it is a client, or else 0.
    pub fn count_unanswered(&self) -> usize {
        match self {
            Self::Remote(call) if is_client(call.from) => Rc::strong_count(&call.connection) - 1,
            _ => 0,
        }
    }

    pub fn send_reply(self, context: &mut Context<'_>, reply: Reply) {
        match self {
            Self::Gateway(sender) => _ = sender.send(reply),
            Self::Remote(RemoteCall { from, id, .. }) => {
                context.send_message(from, NodeMessage::Reply { id, reply: Box::new(reply) });
            }
        }
    }

    pub fn report_full_queue(self, context: &mut Context<'_>) {
        context.environment.count_branch("full_inbox_refusals");
        self.send_reply(context, Err(Error::Overloaded("the request queue is full".into())));
        // No call has ID 0, so this only runs a task that was just woken.
        context.schedule_after(Duration::ZERO, LocalEvent::RuntimeTimer(0));
    }
}

pub(super) enum Caller {
    /// Has no region if it polls a feed.
    Worker(Option<RegionId>, ReplyTarget),
    Timestamp(oneshot::Sender<Option<Timestamp>>),
    Decision(oneshot::Sender<Option<Decision>>),
}

#[derive(Default)]
pub(super) struct Callers {
    by_token: FxHashMap<Token, Caller>,
    token_count: u64,
    connections: FxHashMap<NodeId, Rc<()>>,
}

impl Callers {
    pub fn start_remote_call(&mut self, from: NodeId, id: u64) -> RemoteCall {
        RemoteCall { from, id, connection: self.connections.entry(from).or_default().clone() }
    }

    pub fn insert(&mut self, caller: Caller) -> Token {
        self.token_count += 1;
        self.by_token.insert(Token(self.token_count), caller);
        Token(self.token_count)
    }

    pub fn remove(&mut self, token: Token) -> Caller {
        self.by_token.remove(&token).unwrap_or_else(|| panic!("{token:?} got a second reply"))
    }

    pub fn send_reply(&mut self, context: &mut Context<'_>, token: Token, reply: Reply) {
        let Caller::Worker(region, target) = self.remove(token) else {
            panic!("a worker answered {token:?}, which the control was given")
        };
        let create_topic = || region.map_or(Topic::Round, |region| Topic::Regions(vec![region]));
        context.record_trace(create_topic, format_args!("answers {token:?} {reply:?}"));
        target.send_reply(context, reply);
    }
}
