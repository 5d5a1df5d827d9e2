//! Keeps one `Feed` call for each shard of a named feed.
//!
//! Calls with the same session do not fence each other, and one that is not read does not notice its
//! fence. Each would keep its subscriptions and its memory, which its successor may need.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use torpor_proto::named_feed::ConsumerId;
use torpor_proto::{Error, Timestamp};

use crate::grpc::CallTermination;

/// The feed's name, the shard's index and the session.
type SessionKey = (String, u32, Timestamp);

/// Of a call with old values. Its successor shares it.
pub type OldValuePermit = Option<Arc<OwnedSemaphorePermit>>;

#[derive(Default)]
pub struct FeedSessions {
    calls: Mutex<BTreeMap<SessionKey, RegisteredCall>>,
}

struct RegisteredCall {
    termination_sender: oneshot::Sender<Error>,
    permit: OldValuePermit,
    /// Tells it from a later call with the same key.
    identity: Arc<()>,
}

pub struct SessionCall {
    sessions: Arc<FeedSessions>,
    key: SessionKey,
    identity: Arc<()>,
    pub termination: CallTermination,
}

impl FeedSessions {
    /// Returns the permit of the call that a new consumer of the shard would replace, if there is one.
    pub fn find_predecessor(&self, name: &str, shard_index: u32) -> Option<OldValuePermit> {
        let [first, last] =
            [Timestamp::ZERO, Timestamp::MAX].map(|session| (name.into(), shard_index, session));
        self.calls.lock().range(first..=last).next_back().map(|(_, call)| call.permit.clone())
    }

    /// Ends the calls of the session of `consumer`, which has attached, and of earlier sessions.
    pub fn register_call(
        self: &Arc<Self>,
        name: &str,
        consumer: ConsumerId,
        permit: OldValuePermit,
    ) -> SessionCall {
        let (shard_index, identity) = (consumer.shard.index, Arc::new(()));
        let [first, key] =
            [Timestamp::ZERO, consumer.session].map(|session| (name.into(), shard_index, session));
        let mut calls = self.calls.lock();
        for ((_, _, session), call) in calls.extract_if(&first..=&key, |_, _| true) {
            _ = call.termination_sender.send(match session == consumer.session {
                // It is retryable, since a delayed request can replace a later one.
                true => Error::Unavailable(format!(
                    "another call has resumed session {session} of shard {shard_index} of feed \
                     {name:?} at this store; keep one call open for each shard"
                )),
                false => Error::Fenced(format!(
                    "the consumer that started at {session} is fenced: shard {shard_index} of feed \
                     {name:?} belongs to another consumer"
                )),
            });
        }
        let (termination_sender, receiver) = oneshot::channel();
        let call = RegisteredCall { termination_sender, permit, identity: identity.clone() };
        calls.insert(key.clone(), call);
        let termination = CallTermination(receiver.shared());
        SessionCall { sessions: self.clone(), key, identity, termination }
    }
}

impl Drop for SessionCall {
    fn drop(&mut self) {
        let mut calls = self.sessions.calls.lock();
        if calls.get(&self.key).is_some_and(|call| Arc::ptr_eq(&call.identity, &self.identity)) {
            calls.remove(&self.key);
        }
    }
}
