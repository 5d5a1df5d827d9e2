//! The events of one `Watch` call that its client has not read.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use torpor_api::v1::{self, watch_event::Event};
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::{Error, Key};

use crate::api::streams::TARGET_MESSAGE_BYTES;
use crate::grpc::encode_message;

/// A client that is this far behind gets the current rows sooner from a new call.
const MAX_UNREAD_BYTES: usize = 64 << 20;

pub struct Outbox {
    events: VecDeque<(v1::WatchEvent, MemoryCharge)>,
    byte_count: usize,
    memory: Arc<MemoryAccount>,
}

impl Outbox {
    pub fn new(memory: Arc<MemoryAccount>) -> Self {
        Self { events: VecDeque::new(), byte_count: 0, memory }
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn has_full_message(&self) -> bool {
        self.byte_count >= TARGET_MESSAGE_BYTES
    }

    /// Snapshots wait for the client, but a shared feed cannot. So a further change ends a call that is too
    /// far behind.
    pub fn check_capacity(&self) -> Result<(), Error> {
        match self.byte_count < MAX_UNREAD_BYTES && self.memory.check_capacity(0).is_ok() {
            true => Ok(()),
            false => Err(Error::Overloaded(
                "the store has no memory for more unread changes of this call; call again, and \
                 read faster or watch fewer keys"
                    .into(),
            )),
        }
    }

    /// Charges a change that waits for the end of its watch's snapshot.
    pub fn charge_held_bytes(&self, bytes: usize) -> Result<MemoryCharge, Error> {
        self.check_capacity().map(|()| self.memory.create_charge(bytes))
    }

    pub fn add_event(&mut self, prefix: &Key, event: Event) {
        let event = v1::WatchEvent { prefix: prefix.clone(), event: Some(event) };
        let bytes = size_of_val(&event) + event.encoded_len();
        self.byte_count += bytes;
        self.events.push_back((event, self.memory.create_charge(bytes)));
    }

    pub fn take_message(&mut self) -> Bytes {
        let (mut events, end_count) =
            (Vec::new(), self.byte_count.saturating_sub(TARGET_MESSAGE_BYTES));
        while self.byte_count > end_count
            && let Some((event, charge)) = self.events.pop_front()
        {
            self.byte_count -= charge.get_bytes();
            events.push(event);
        }
        // An idle call keeps no capacity from a burst.
        self.events.shrink_to(2 * self.events.len());
        encode_message(&v1::WatchResponse { events })
    }
}
