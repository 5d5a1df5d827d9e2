//! The transactions that this process has prepared and not sent, so that their refusal is definite.
//!
//! All clients share the set, because one can resend the transaction of another.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use torpor_proto::txn::{Txn, TxnIdentity};

/// Beyond this the oldest transaction is removed, and its first try counts as a resend.
const MAX_TXN_COUNT: usize = 1 << 16;

static IDENTITIES: Mutex<BTreeSet<TxnIdentity>> = Mutex::new(BTreeSet::new());

pub fn insert_txn(txn: &Txn) {
    let mut identities = IDENTITIES.lock();
    if identities.len() == MAX_TXN_COUNT {
        identities.pop_first();
    }
    identities.insert(txn.get_identity());
}

/// Returns whether `txn` was unsent.
pub fn remove_txn(txn: &Txn) -> bool {
    IDENTITIES.lock().remove(&txn.get_identity())
}
