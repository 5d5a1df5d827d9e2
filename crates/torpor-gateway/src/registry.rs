//! Joins a retry to the coordination that is in progress.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use torpor_proto::Error;
use torpor_proto::txn::{ContentHash, Outcome, RetryKey};

/// A request with a reused identity and other contents must not share the first one's result.
type TxnKey = (RetryKey, ContentHash);
type TxnResult = Result<Outcome, Error>;

/// The callers of each transaction that has no result yet.
#[derive(Default)]
pub(crate) struct Registry(BTreeMap<TxnKey, Vec<oneshot::Sender<TxnResult>>>);

impl Registry {
    /// Returns a receiver for the result, and whether the caller must produce that result.
    pub fn register_caller(&mut self, key: TxnKey) -> (oneshot::Receiver<TxnResult>, bool) {
        let (sender, receiver) = oneshot::channel();
        let callers = self.0.entry(key).or_default();
        let is_new = callers.is_empty();
        callers.retain(|caller| !caller.is_canceled());
        callers.push(sender);
        (receiver, is_new)
    }

    pub fn publish_result(&mut self, key: &TxnKey, result: TxnResult) {
        for caller in self.0.remove(key).into_iter().flatten() {
            // A caller that has gone away needs no result.
            let _ = caller.send(result.clone());
        }
    }
}
