//! One transaction's changes of one prefix, which are encoded and charged once for all of its watches.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use torpor_api::feed::convert_txn;
use torpor_api::v1::{self, watch_event::Event};
use torpor_flow::{MemoryAccount, MemoryBudget};
use torpor_proto::txn::{CommittedWrite, slice_mutations};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use crate::api::streams::split_by_size;
use crate::grpc::attach_charge;

/// Such a change passes whatever the others hold. A call that leaves many unread is ended.
const MAX_SMALL_CHANGE_BYTES: usize = 4 << 10;

#[derive(Debug)]
pub struct SharedChange {
    write: Arc<CommittedWrite>,
    prefix: Key,
    parts: Mutex<Option<Vec<Bytes>>>,
}

/// The changes belong to no call, so these accounts only count them.
pub struct ChangeMemory {
    pub account: Arc<MemoryAccount>,
    /// For the time in which other calls have used up the budget of `account`.
    reserve: Arc<MemoryAccount>,
}

impl ChangeMemory {
    pub fn new(budget: &Arc<MemoryBudget>, reserve: &Arc<MemoryBudget>) -> Self {
        Self { account: budget.open_account(), reserve: reserve.open_account() }
    }

    fn select_account(&self, bytes: usize) -> Result<&Arc<MemoryAccount>, Error> {
        let mut accounts = [&self.account, &self.reserve].into_iter();
        (accounts.find(|it| bytes <= MAX_SMALL_CHANGE_BYTES || bytes <= it.count_free_bytes()))
            .ok_or_else(create_overload_error)
    }
}

pub fn create_overload_error() -> Error {
    Error::Overloaded(
        "the store has no memory for more unread changes of this call; call again, and read faster \
         or watch fewer keys"
            .into(),
    )
}

/// Concatenated, such messages are one message with all of their events.
pub fn wrap_event(prefix: &Key, event: Event) -> v1::WatchResponse {
    v1::WatchResponse {
        events: vec![v1::WatchEvent { prefix: prefix.clone(), event: Some(event) }],
        probe_id: 0,
    }
}

impl SharedChange {
    pub fn new(write: Arc<CommittedWrite>, prefix: Key) -> Arc<Self> {
        Arc::new(Self { write, prefix, parts: Mutex::default() })
    }

    pub fn get_commit_ts(&self) -> Timestamp {
        self.write.commit_ts
    }

    /// Returns the encoded events. Each stays charged until its last clone is dropped.
    pub fn encode_parts(&self, memory: &ChangeMemory) -> Result<Vec<Bytes>, Error> {
        let mut parts = self.parts.lock();
        if let Some(parts) = &*parts {
            return Ok(parts.clone());
        }
        let responses = self.build_responses();
        let account = memory.select_account(responses.iter().map(Message::encoded_len).sum())?;
        let charges =
            Vec::from_iter(responses.iter().map(|it| account.create_charge(it.encoded_len())));
        let encoded_parts = (responses.iter().zip(charges))
            .map(|(response, charge)| attach_charge(response.encode_to_vec().into(), charge));
        Ok(parts.insert(encoded_parts.collect()).clone())
    }

    fn build_responses(&self) -> Vec<v1::WatchResponse> {
        let Self { write, prefix, .. } = self;
        let mutations = slice_mutations(&write.mutations, &KeyRange::from_prefix(prefix)).to_vec();
        let mut txn =
            convert_txn(&CommittedWrite::new(write.commit_ts, write.header.clone(), mutations));
        let mut parts = split_by_size(std::mem::take(&mut txn.changes)).peekable();
        let take_response = || {
            let changes = parts.next()?;
            let part = v1::FeedTxn { changes, continued: parts.peek().is_some(), ..txn.clone() };
            Some(wrap_event(prefix, Event::Txn(part)))
        };
        std::iter::from_fn(take_response).collect()
    }
}
