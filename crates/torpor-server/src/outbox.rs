//! Collects the output of one batch, so that each destination costs one write or wake-up.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::oneshot;
use torpor_flow::{MemoryAccount, MemoryCharge, measure_response};
use torpor_proto::batch::MessageBatch;
use torpor_proto::limits::check_limit;
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::request::{ClientId, Reply, Response};
use torpor_proto::{Error, NodeId, codec};

use crate::frame_encoding::encode_large_frame;
use crate::grpc::ReplyQueue;
use crate::transport::{Link, SendQueue, Transport};

/// A frame of this size takes no further message.
const TARGET_FRAME_BYTES: usize = 1 << 20;
/// Leaves space in a message for the replies that precede a large one.
pub const MAX_REPLY_BYTES: usize = torpor_api::MAX_MESSAGE_BYTES - (4 << 20);
const INITIAL_BUFFER_BYTES: usize = 8 << 10;
/// The total capacity of the emptied buffers that an outbox keeps.
const MAX_SPARE_BYTES: usize = 1 << 20;

/// The queues refuse requests long before a table has this many.
const SLOT_BITS: u32 = 26;

/// Where the reply to a request goes.
pub enum ReplyTarget {
    Client {
        queue: Arc<ReplyQueue>,
        id: u64,
    },
    Peer {
        node: NodeId,
        lane: Lane,
        id: u64,
    },
    Local(oneshot::Sender<Reply>),
    /// `memory` bounds the rows that wait for their callers to run.
    Gateway {
        sender: oneshot::Sender<(Reply, Option<MemoryCharge>)>,
        memory: Arc<MemoryAccount>,
    },
}

impl ReplyTarget {
    /// `sender_client` is the request's own field: at a peer, the connection that it serves.
    pub fn get_client(&self, sender_client: ClientId) -> ClientId {
        match self {
            Self::Client { queue, .. } => queue.client,
            Self::Peer { node, .. } => sender_client.add_store(*node),
            Self::Local(_) | Self::Gateway { .. } => ClientId::default(),
        }
    }
}

/// The requests that a core has not answered. A token is a serial number and the index of a slot. The
/// latest free slot is used first, since it is still in the CPU's cache.
pub struct TokenTable<T> {
    serial_number: u64,
    waiters: Slab<(u64, T)>,
}

impl<T> TokenTable<T> {
    pub fn new() -> Self {
        Self { serial_number: 0, waiters: Slab::new() }
    }

    pub fn insert_waiter(&mut self, waiter: T) -> u64 {
        let slot = self.waiters.vacant_entry();
        assert!(slot.key() >> SLOT_BITS == 0, "{} requests are unanswered", slot.key());
        self.serial_number += 1;
        let token = self.serial_number << SLOT_BITS | slot.key() as u64;
        slot.insert((token, waiter));
        token
    }

    /// Also reserves the tokens at the offsets below `length` from the returned one.
    pub fn insert_range_waiter(&mut self, waiter: T, length: usize) -> u64 {
        let token = self.insert_waiter(waiter);
        self.serial_number += length as u64;
        token
    }

    /// Also returns the offset of `token` from the waiter's first token.
    #[inline]
    pub fn get_waiter(&mut self, token: u64) -> (&mut T, usize) {
        match self.waiters.get_mut(token as usize % (1 << SLOT_BITS)) {
            Some((first_token, waiter)) => {
                (waiter, (token.wrapping_sub(*first_token) >> SLOT_BITS) as usize)
            }
            None => panic!("token {token} is answered twice"),
        }
    }

    pub fn remove_waiter(&mut self, token: u64) -> T {
        match self.waiters.try_remove(token as usize % (1 << SLOT_BITS)) {
            Some((slot_token, waiter)) if slot_token == token => waiter,
            _ => panic!("token {token} is answered twice"),
        }
    }
}

pub fn add_token_offset(token: u64, offset: usize) -> u64 {
    token.wrapping_add((offset as u64) << SLOT_BITS)
}

pub struct Outbox {
    transport: Arc<Transport>,
    peer_messages: FxHashMap<(NodeId, Lane), Vec<u8>>,
    /// Keyed by the address of the queue, which the entry keeps alive.
    client_replies: FxHashMap<usize, ClientReplies>,
    unflushed: UnflushedLinks,
    spare_buffers: SpareBuffers,
}

struct ClientReplies {
    queue: Arc<ReplyQueue>,
    payload: Vec<u8>,
    count: usize,
}

#[derive(Default)]
struct SpareBuffers {
    buffers: Vec<Vec<u8>>,
    bytes: usize,
}

impl SpareBuffers {
    fn take_buffer(&mut self) -> Vec<u8> {
        let buffer = self.buffers.pop().inspect(|buffer| self.bytes -= buffer.capacity());
        buffer.unwrap_or_else(|| Vec::with_capacity(INITIAL_BUFFER_BYTES))
    }

    fn return_buffer(&mut self, mut buffer: Vec<u8>) {
        if (1..=MAX_SPARE_BYTES - self.bytes).contains(&buffer.capacity()) {
            buffer.clear();
            self.bytes += buffer.capacity();
            self.buffers.push(buffer);
        }
    }
}

/// The links that have queued frames. A caller that holds a lock flushes them after releasing it.
#[derive(Default)]
#[must_use]
pub struct UnflushedLinks(Vec<Arc<Link>>);

impl UnflushedLinks {
    pub fn flush(self) {
        self.0.iter().for_each(Link::flush);
    }

    fn enqueue(&mut self, link: Arc<Link>, messages: &[u8]) {
        link.enqueue(messages);
        self.0.push(link);
    }
}

impl Outbox {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self {
            transport,
            peer_messages: FxHashMap::default(),
            client_replies: FxHashMap::default(),
            unflushed: UnflushedLinks::default(),
            spare_buffers: SpareBuffers::default(),
        }
    }

    pub fn add_message(&mut self, to: NodeId, lane: Lane, message: &NodeMessage) {
        let large_entries = match message {
            NodeMessage::Region(message) => {
                message.list_large_entries().map(|it| it.to_bytes()).collect()
            }
            _ => Vec::new(),
        };
        if large_entries.is_empty() {
            return codec::encode_into(message, self.get_peer_buffer(to, lane));
        }
        let large_entries = Vec::from_iter(&large_entries);
        self.add_shared_message(to, lane, SendQueue::encode_shared(message, &large_entries));
    }

    /// Before version 7, the receiver gets the same messages without the batch's header.
    pub fn add_batch(&mut self, to: NodeId, lane: Lane, batch: MessageBatch, is_v7_active: bool) {
        let buffer = self.get_peer_buffer(to, lane);
        match is_v7_active {
            true => codec::encode_into(&NodeMessage::Batch(batch), buffer),
            false => buffer.extend_from_slice(&batch.messages),
        }
    }

    fn add_shared_message(&mut self, to: NodeId, lane: Lane, message: SendQueue) {
        let earlier_messages = self.peer_messages.remove(&(to, lane)).unwrap_or_default();
        let link = self.transport.get_link(to, lane);
        link.enqueue_with_remainder(&earlier_messages, message);
        self.unflushed.0.push(link);
    }

    fn get_peer_buffer(&mut self, to: NodeId, lane: Lane) -> &mut Vec<u8> {
        let messages = self
            .peer_messages
            .entry((to, lane))
            .or_insert_with(|| self.spare_buffers.take_buffer());
        if messages.len() >= TARGET_FRAME_BYTES {
            self.unflushed.enqueue(self.transport.get_link(to, lane), messages);
            messages.clear();
        }
        messages
    }

    /// Counts one more reply to `queue`, and returns the buffer for it.
    #[inline]
    fn start_client_reply(&mut self, queue: &Arc<ReplyQueue>) -> &mut Vec<u8> {
        let replies = self.client_replies.entry(Arc::as_ptr(queue).addr()).or_insert_with(|| {
            let payload = self.spare_buffers.take_buffer();
            ClientReplies { queue: queue.clone(), payload, count: 0 }
        });
        replies.count += 1;
        &mut replies.payload
    }

    /// `reply` is the encoded result of a read.
    #[inline]
    pub fn add_encoded_read(&mut self, queue: &Arc<ReplyQueue>, id: u64, reply: &[u8]) {
        queue.append_encoded_read(self.start_client_reply(queue), id, reply);
    }

    pub fn add_reply(&mut self, target: ReplyTarget, reply: Reply) {
        match target {
            ReplyTarget::Client { queue, id } => {
                queue.encode_reply(self.start_client_reply(&queue), id, &reply)
            }
            ReplyTarget::Peer { node, lane, id } => {
                let build_message = |reply| NodeMessage::Reply { id, reply: Box::new(reply) };
                if let Some(segments) =
                    encode_large_frame(&reply, |reply| codec::encode(&build_message(reply)))
                {
                    let segments = segments.into_iter().map(Bytes::from_owner);
                    return self.add_shared_message(node, lane, SendQueue::from_segments(segments));
                }
                let encode =
                    |reply, buffer: &mut _| codec::encode_into(&build_message(reply), buffer);
                let buffer = self.get_peer_buffer(node, lane);
                if let Err(error) = append_bounded_reply(buffer, |buffer| encode(reply, buffer)) {
                    encode(Err(error), buffer);
                }
            }
            ReplyTarget::Local(sender) => drop(sender.send(reply)),
            ReplyTarget::Gateway { sender, memory } => {
                drop(sender.send(charge_reply(reply, &memory)))
            }
        }
    }

    /// Moves the output into its destinations' queues, which fixes its order.
    pub fn enqueue_output(&mut self) -> UnflushedLinks {
        for ((to, lane), messages) in self.peer_messages.drain() {
            self.unflushed.enqueue(self.transport.get_link(to, lane), &messages);
            self.spare_buffers.return_buffer(messages);
        }
        for (_, ClientReplies { queue, mut payload, count }) in self.client_replies.drain() {
            queue.record_replies(count);
            queue.push_replies(&mut payload);
            self.spare_buffers.return_buffer(payload);
        }
        std::mem::take(&mut self.unflushed)
    }

    pub fn send_output(&mut self) {
        self.enqueue_output().flush();
    }
}

fn charge_reply(reply: Reply, memory: &Arc<MemoryAccount>) -> (Reply, Option<MemoryCharge>) {
    let Ok(Response::Read(response)) = &reply else { return (reply, None) };
    let Some(bytes) = measure_response(response) else { return (reply, None) };
    match memory.check_capacity(bytes) {
        Ok(()) => (reply, Some(memory.create_charge(bytes))),
        Err(error) => (Err(error), None),
    }
}

/// Appends a reply with `encode`, unless it exceeds `MAX_REPLY_BYTES`. The receiver would close its
/// connection and repeat the request, so the caller must send the returned error instead.
pub fn append_bounded_reply(
    buffer: &mut Vec<u8>,
    encode: impl FnOnce(&mut Vec<u8>),
) -> Result<(), Error> {
    let start = buffer.len();
    encode(buffer);
    check_limit("reply size in bytes", buffer.len() - start, MAX_REPLY_BYTES)
        .inspect_err(|_| buffer.truncate(start))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "is answered twice")]
    fn answered_token_does_not_match_the_next_waiter_of_its_slot() {
        let mut table = TokenTable::new();
        let first_token = table.insert_waiter("first");
        assert_eq!(table.remove_waiter(first_token), "first");
        table.insert_waiter("second");
        table.remove_waiter(first_token);
    }
}
