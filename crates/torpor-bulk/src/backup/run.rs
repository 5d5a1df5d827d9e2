//! Keeps a run of a restore from overwriting what was written after another run replaced it.
//!
//! A suspended process or a paused store can delay a batch for any time. So each batch has its own
//! key range as its read set, at a timestamp at which its run held the marker. It conflicts with
//! every later write to those keys. If it commits before such a write, the successor has yet to
//! repeat that chunk and all later ones, in order.

use parking_lot::Mutex;
use torpor_client::{Client, Error, KeyRange, Mutation, Timestamp};
use torpor_proto::TxnId;
use torpor_proto::feed::TxnIdPrefix;
use torpor_proto::keys::get_successor;
use torpor_proto::txn::ReadSet;

use super::marker::read_marker_owner;

pub(crate) struct RestoreRun {
    id_prefix: TxnIdPrefix,
    /// This run held the marker at this timestamp.
    owned_ts: Mutex<Timestamp>,
}

impl RestoreRun {
    pub fn new(id_prefix: TxnIdPrefix) -> Self {
        Self { id_prefix, owned_ts: Mutex::default() }
    }

    pub fn generate_txn_id(&self) -> TxnId {
        let mut id = TxnId(rand::random());
        id.0[..self.id_prefix.len()].copy_from_slice(&self.id_prefix);
        id
    }

    /// `mutations` is ascending by key, and not empty.
    pub fn build_read_set(&self, mutations: &[Mutation]) -> ReadSet {
        let end = get_successor(mutations[mutations.len() - 1].key());
        let spans = vec![KeyRange::new(mutations[0].key().clone(), end)];
        ReadSet { read_ts: *self.owned_ts.lock(), spans }
    }

    pub fn record_ownership(&self, timestamp: Timestamp) {
        let mut owned_ts = self.owned_ts.lock();
        *owned_ts = timestamp.max(*owned_ts);
    }

    /// Fails if another run has taken the marker. Otherwise a batch that conflicted can be retried.
    pub async fn confirm_ownership(&self, client: &Client) -> Result<(), Error> {
        let timestamp = client.get_timestamp().await?;
        if read_marker_owner(client).await? != Some(self.id_prefix) {
            return Err(create_replaced_error());
        }
        self.record_ownership(timestamp);
        Ok(())
    }
}

pub(super) fn create_replaced_error() -> Error {
    Error::InvalidArgument("another restore into this cluster has started".into())
}
