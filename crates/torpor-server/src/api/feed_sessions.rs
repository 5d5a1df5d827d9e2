//! Keeps one `Feed` call for each session of a named feed's shard.
//!
//! Calls with the same session do not fence each other, and each takes one of the subscriptions that the
//! stores reserve for all named feeds.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use torpor_proto::named_feed::ConsumerId;
use torpor_proto::{Error, Timestamp};

/// The feed's name, the shard's index and the session.
type SessionKey = (String, u32, Timestamp);

#[derive(Default)]
pub struct FeedSessions {
    /// Nothing is sent. The latest call learns of its replacement when its sender is dropped.
    calls: Mutex<HashMap<SessionKey, oneshot::Sender<()>>>,
}

pub struct SessionCall {
    sessions: Arc<FeedSessions>,
    key: SessionKey,
    replacement: oneshot::Receiver<()>,
}

impl FeedSessions {
    /// Replaces the earlier call of `consumer`.
    pub fn register_call(self: &Arc<Self>, name: &str, consumer: ConsumerId) -> SessionCall {
        let (key, (sender, replacement)) =
            ((name.to_owned(), consumer.shard.index, consumer.session), oneshot::channel());
        self.calls.lock().insert(key.clone(), sender);
        SessionCall { sessions: self.clone(), key, replacement }
    }
}

impl SessionCall {
    /// Returns the error that ends the call. It is retryable, since a delayed request can replace a
    /// later one.
    pub async fn wait_for_replacement(mut self) -> Error {
        _ = (&mut self.replacement).await;
        let (name, shard_index, session) = &self.key;
        Error::Unavailable(format!(
            "another call has resumed session {session} of shard {shard_index} of feed {name:?} at \
             this store; keep one call open for each shard"
        ))
    }
}

impl Drop for SessionCall {
    fn drop(&mut self) {
        self.replacement.close();
        let mut calls = self.sessions.calls.lock();
        if calls.get(&self.key).is_some_and(oneshot::Sender::is_closed) {
            calls.remove(&self.key);
        }
    }
}
