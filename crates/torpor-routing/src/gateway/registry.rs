//! Bounds the transactions that a store coordinates, and joins a retry to the one in progress.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use torpor_proto::Error;
use torpor_proto::txn::{ContentHash, Outcome, RetryKey};

const MAX_TXN_COUNT: usize = 16_384;
const MAX_TOTAL_BYTES: usize = 128 << 20;
const MAX_CALLERS_PER_TXN: usize = 16;

/// A request with a reused identity and other contents must not share the first one's result.
type TxnKey = (RetryKey, ContentHash);
type TxnResult = Result<Outcome, Error>;

#[derive(Default)]
pub(super) struct Registry {
    /// The callers of each transaction that has no result yet.
    callers: BTreeMap<TxnKey, Vec<oneshot::Sender<TxnResult>>>,
    /// Includes the transactions that have a result, but whose locks are still being resolved.
    txn_count: usize,
    byte_count: usize,
}

impl Registry {
    /// Returns a receiver for the result, and whether the transaction is new. For a new one, the
    /// caller must later call `publish_result` and then `release_capacity`.
    pub fn register_caller(
        &mut self,
        key: TxnKey,
        txn_bytes: usize,
    ) -> Result<(oneshot::Receiver<TxnResult>, bool), Error> {
        let (sender, receiver) = oneshot::channel();
        if let Some(callers) = self.callers.get_mut(&key) {
            if callers.len() == MAX_CALLERS_PER_TXN {
                // The oldest caller has most likely timed out. If not, it gets `Unavailable`.
                callers.remove(0);
            }
            callers.push(sender);
            return Ok((receiver, false));
        }
        if self.txn_count == MAX_TXN_COUNT || self.byte_count + txn_bytes > MAX_TOTAL_BYTES {
            return Err(Error::Overloaded(format!(
                "the store is coordinating {} transactions of {} bytes in total; retry later",
                self.txn_count, self.byte_count
            )));
        }
        self.txn_count += 1;
        self.byte_count += txn_bytes;
        self.callers.insert(key, vec![sender]);
        Ok((receiver, true))
    }

    pub fn publish_result(&mut self, key: &TxnKey, result: TxnResult) {
        for caller in self.callers.remove(key).into_iter().flatten() {
            // A caller that has gone away needs no result.
            let _ = caller.send(result.clone());
        }
    }

    pub fn release_capacity(&mut self, txn_bytes: usize) {
        self.txn_count -= 1;
        self.byte_count -= txn_bytes;
    }
}
