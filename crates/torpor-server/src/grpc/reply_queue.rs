//! The encoded replies that wait for one `Direct` stream.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use torpor_api::direct::{self, TARGET_BATCH_BYTES};
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::codec;
use torpor_proto::request::{ClientId, Reply, Response};

use crate::access::Caller;
use crate::event_loop::{EventLoop, FlushState, Output};
use crate::frame_encoding::{Segment, count_segment_bytes, encode_large_frame};
use crate::outbox::append_bounded_reply;

/// A smaller read result takes no more memory than its refusal and the repeated request.
const MIN_DISCARDED_BYTES: usize = 1 << 10;
/// Beyond these, a stream's feed frames need memory as read results do.
const MAX_UNSENT_FRAMES: usize = 4;
/// A larger payload is moved into the queue.
const MAX_COPIED_BYTES: usize = 64 << 10;
/// The resolution of a client's timers.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(1);

pub struct ReplyQueue {
    caller: Caller,
    pub client: ClientId,
    memory: Arc<MemoryAccount>,
    unsent: Mutex<Unsent>,
    unanswered_count: AtomicUsize,
    /// Without one, each reply leaves at once.
    event_loop: Option<Arc<EventLoop>>,
    flush_state: FlushState,
    waker: AtomicWaker,
}

/// The replies of one message.
pub enum Payload {
    /// The stream copies it into its message.
    Small(Vec<u8>, MemoryCharge),
    /// Each segment owns its charge.
    Large(Vec<Bytes>),
}

#[derive(Default)]
struct Unsent {
    payloads: VecDeque<Payload>,
    /// The stream may send the payloads.
    is_flushed: bool,
    /// The capacity of the next payload. Several workers add to it, and its growth would copy it.
    expected_bytes: usize,
}

impl Output for ReplyQueue {
    fn get_flush_state(&self) -> &FlushState {
        &self.flush_state
    }

    fn flush_output(self: Arc<Self>) -> bool {
        let mut unsent = self.unsent.lock();
        unsent.is_flushed = !unsent.payloads.is_empty();
        drop(unsent);
        self.waker.wake();
        false
    }
}

impl ReplyQueue {
    pub fn new(
        caller: Caller,
        client: ClientId,
        memory: Arc<MemoryAccount>,
        event_loop: Option<Arc<EventLoop>>,
    ) -> Self {
        let (unsent, unanswered_count, flush_state, waker) = Default::default();
        Self { caller, client, memory, unsent, unanswered_count, event_loop, flush_state, waker }
    }

    /// Returns how often the stream is read. A client gains nothing by sending more often.
    pub fn get_send_interval(&self) -> Duration {
        let tick = self.event_loop.as_ref().map(|event_loop| event_loop.get_tick());
        tick.filter(|tick| *tick >= MIN_SEND_INTERVAL).unwrap_or_default()
    }

    pub fn get_caller(&self) -> &Caller {
        &self.caller
    }

    pub fn count_unanswered(&self) -> usize {
        self.unanswered_count.load(Ordering::Relaxed)
    }

    /// Must precede the replies to these requests.
    pub fn expect_replies(&self, request_count: usize) {
        self.unanswered_count.fetch_add(request_count, Ordering::Relaxed);
    }

    pub fn record_replies(&self, reply_count: usize) {
        self.unanswered_count.fetch_sub(reply_count, Ordering::Relaxed);
    }

    /// Is [`Self::encode_reply`] for the encoded result of a read.
    #[inline]
    pub fn append_encoded_read(self: &Arc<Self>, payload: &mut Vec<u8>, id: u64, reply: &[u8]) {
        if payload.len() >= TARGET_BATCH_BYTES {
            self.push_replies(payload);
        }
        if reply.len() >= MIN_DISCARDED_BYTES
            && let Err(error) = self.memory.check_capacity(payload.len() + reply.len())
        {
            return direct::append_entry(payload, id, &Reply::Err(error));
        }
        codec::encode_into(&id, payload);
        payload.extend_from_slice(reply);
    }

    /// Appends `reply` to the caller's `payload`, which it later passes to [`Self::push_replies`].
    pub fn encode_reply(self: &Arc<Self>, payload: &mut Vec<u8>, id: u64, reply: &Reply) {
        if payload.len() >= TARGET_BATCH_BYTES {
            self.push_replies(payload);
        }
        // These have no effect that the client must learn of. A feed has one frame at a time, and it
        // must arrive whatever other clients hold.
        let is_discardable = matches!(reply, Ok(Response::Read(_) | Response::Placement(_)));
        let masked_reply = self.caller.mask_reply(reply);
        let (reply, start) = (masked_reply.as_ref().unwrap_or(reply), payload.len());
        let is_frame = matches!(reply, Ok(Response::Feed(_) | Response::FeedAfterRecovery { .. }));
        // A consumer that misses a frame subscribes again.
        let needs_capacity =
            is_discardable || is_frame && self.unsent.lock().payloads.len() >= MAX_UNSENT_FRAMES;
        if let Some(segments) = encode_large_frame(reply, |reply| codec::encode(&(id, reply))) {
            let byte_count = count_segment_bytes(&segments);
            return match needs_capacity.then(|| self.memory.check_capacity(byte_count)) {
                Some(Err(error)) => direct::append_entry(payload, id, &Reply::Err(error)),
                _ => self.push_segments(segments),
            };
        }
        if is_frame {
            // Growing by doubling would copy the frame again, and touch twice its memory.
            payload.reserve(codec::count_encoded_bytes(&(id, reply)));
        }
        let mut result =
            append_bounded_reply(payload, |payload| direct::append_entry(payload, id, reply));
        if payload.len() - start >= MIN_DISCARDED_BYTES && needs_capacity {
            result =
                self.memory.check_capacity(payload.len()).inspect_err(|_| payload.truncate(start));
        }
        if let Err(error) = result {
            payload.shrink_to(2 * start);
            direct::append_entry(payload, id, &Reply::Err(error));
        }
    }

    /// Empties `payload`. A small one keeps its capacity.
    pub fn push_replies(self: &Arc<Self>, payload: &mut Vec<u8>) {
        let bytes = payload.len();
        if bytes == 0 {
            return;
        }
        let mut unsent = self.unsent.lock();
        let Unsent { payloads, expected_bytes, .. } = &mut *unsent;
        match payloads.back_mut() {
            Some(Payload::Small(last, charge)) if last.len() + bytes <= TARGET_BATCH_BYTES => {
                last.append(payload);
                charge.add_bytes(bytes);
            }
            _ if bytes > MAX_COPIED_BYTES => {
                let segment = Segment::Owned(std::mem::take(payload).into());
                payloads.push_back(Payload::Large(vec![segment.charge_bytes(&self.memory)]))
            }
            _ => {
                let mut copy = Vec::with_capacity(bytes.max(*expected_bytes));
                copy.append(payload);
                payloads.push_back(Payload::Small(copy, self.memory.create_charge(bytes)))
            }
        }
        drop(unsent);
        self.schedule_flush();
    }

    fn push_segments(self: &Arc<Self>, segments: Vec<Segment>) {
        let segments = segments.into_iter().map(|it| it.charge_bytes(&self.memory)).collect();
        self.unsent.lock().payloads.push_back(Payload::Large(segments));
        self.schedule_flush();
    }

    fn schedule_flush(self: &Arc<Self>) {
        match &self.event_loop {
            Some(event_loop) => event_loop.schedule_flush(self),
            None => _ = self.clone().flush_output(),
        }
    }

    /// Returns the oldest payload if it is due. Otherwise the task is woken once one is.
    pub fn pop_payload(&self, context: &mut Context<'_>) -> Option<Payload> {
        self.waker.register(context.waker());
        let Unsent { payloads, is_flushed, expected_bytes } = &mut *self.unsent.lock();
        let payload = payloads.pop_front_if(|_| *is_flushed)?;
        *is_flushed = !payloads.is_empty();
        *expected_bytes = match &payload {
            Payload::Small(bytes, _) => (2 * bytes.len()).min(MAX_COPIED_BYTES),
            Payload::Large(_) => MAX_COPIED_BYTES,
        };
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use torpor_flow::MemoryBudget;
    use torpor_proto::read::{ReadResponse, Row};
    use torpor_proto::{Error, NodeId};

    use super::*;

    const MAX_UNSENT_BYTES: usize = 64 << 20;

    fn create_queue() -> Arc<ReplyQueue> {
        let memory = MemoryBudget::new(2 * MAX_UNSENT_BYTES).open_account();
        ReplyQueue::new(Caller::default(), ClientId(1), memory, None).into()
    }

    #[test]
    fn reply_above_the_message_limit_is_replaced_by_an_error() {
        let (queue, mut payload) = (create_queue(), Vec::new());
        let byte_counts = vec![u64::MAX; torpor_api::MAX_MESSAGE_BYTES / 10];
        queue.encode_reply(&mut payload, 1, &Ok(Response::Done));
        queue.encode_reply(&mut payload, 2, &Ok(Response::HistoryBytes(byte_counts)));
        let replies = Vec::from_iter(direct::decode_batch::<Reply>(&payload).map(Result::unwrap));
        assert!(matches!(replies[..], [(1, Ok(Response::Done)), (2, Err(Error::TooLarge(_)))]));
    }

    #[test]
    fn full_queue_discards_read_results_but_keeps_other_replies() {
        let value = vec![0; MIN_DISCARDED_BYTES].into();
        let row =
            Row { key: "key".into(), value, commit_ts: Default::default(), expires_at_ms: None };
        let read = Ok(Response::Read(ReadResponse {
            rows: [row].into_iter().collect(),
            last_covered_key: None,
            read_ts: None,
            store: NodeId(4),
        }));
        let queue = create_queue();
        queue.push_replies(&mut vec![0; MAX_UNSENT_BYTES]);
        let mut payload = Vec::new();
        queue.encode_reply(&mut payload, 1, &read);
        queue.encode_reply(&mut payload, 2, &Ok(Response::Done));
        queue.pop_payload(&mut Context::from_waker(std::task::Waker::noop())).unwrap();
        queue.encode_reply(&mut payload, 3, &read);

        let replies: Vec<(u64, Reply)> =
            direct::decode_batch(&payload).map(Result::unwrap).collect();
        assert!(matches!(replies[0], (1, Err(Error::Overloaded(_)))));
        assert_eq!(replies[1..], [(2, Ok(Response::Done)), (3, read)]);
    }
}
