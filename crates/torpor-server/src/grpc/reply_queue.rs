//! The encoded replies that wait for one `Direct` stream.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Context;
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use torpor_api::direct::{self, Coalescer, TARGET_BATCH_BYTES};
use torpor_proto::Error;
use torpor_proto::request::{Reply, Response};

use crate::access::Caller;
use crate::outbox::append_bounded_reply;

/// With this much unsent, a stream's further read results are discarded.
const MAX_UNSENT_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct ReplyQueue {
    caller: Caller,
    unsent: Mutex<Unsent>,
    unanswered_count: AtomicUsize,
    unsent_bytes: AtomicUsize,
    has_urgent_reply: AtomicBool,
    waker: AtomicWaker,
}

#[derive(Default)]
struct Unsent {
    payloads: VecDeque<Vec<u8>>,
    coalescer: Coalescer,
}

impl ReplyQueue {
    pub fn new(caller: Caller) -> Self {
        Self { caller, ..Self::default() }
    }

    pub fn get_caller(&self) -> &Caller {
        &self.caller
    }

    /// Must precede the replies to these requests.
    pub fn expect_replies(&self, request_count: usize) {
        self.unanswered_count.fetch_add(request_count, Ordering::Relaxed);
    }

    /// Appends `reply` to the caller's `payload`, which it later passes to [`Self::push_replies`].
    pub fn encode_reply(&self, payload: &mut Vec<u8>, id: u64, reply: &Reply) {
        self.unanswered_count.fetch_sub(1, Ordering::Relaxed);
        if payload.len() >= TARGET_BATCH_BYTES {
            self.push_replies(std::mem::take(payload));
        }
        // These have no effect that the client must learn of, and are the only large replies. A
        // consumer that misses a feed frame subscribes again.
        let is_discardable = matches!(
            reply,
            Ok(Response::Read(_)
                | Response::Feed(_)
                | Response::FeedAfterRecovery { .. }
                | Response::Placement(_))
        );
        let result = if is_discardable
            && self.unsent_bytes.load(Ordering::Relaxed) >= MAX_UNSENT_BYTES
        {
            let message = format!("the stream has more than {MAX_UNSENT_BYTES} unread reply bytes");
            Err(Error::Overloaded(message))
        } else {
            let masked_reply = self.caller.mask_reply(reply);
            let reply = masked_reply.as_ref().unwrap_or(reply);
            append_bounded_reply(payload, |payload| direct::append_entry(payload, id, reply))
        };
        if let Err(error) = result {
            direct::append_entry(payload, id, &Reply::Err(error));
        }
    }

    /// Makes the next pushed replies leave at once.
    pub fn mark_urgent(&self) {
        self.has_urgent_reply.store(true, Ordering::Relaxed);
    }

    pub fn push_replies(&self, payload: Vec<u8>) {
        self.unsent_bytes.fetch_add(payload.len(), Ordering::Relaxed);
        let mut unsent = self.unsent.lock();
        let Unsent { payloads, coalescer } = &mut *unsent;
        match payloads.back_mut() {
            Some(last) if last.len() + payload.len() <= TARGET_BATCH_BYTES => last.extend(payload),
            _ => payloads.push_back(payload),
        }
        let unanswered_count = self.unanswered_count.load(Ordering::Relaxed);
        // No further reply can share the packet, or other transactions wait for this one.
        if unanswered_count == 0 || self.has_urgent_reply.swap(false, Ordering::Relaxed) {
            coalescer.skip_interval();
        }
        let is_due = payloads.len() > 1 || coalescer.needs_wake_up(unanswered_count);
        drop(unsent);
        if is_due {
            self.waker.wake();
        }
    }

    /// Returns the oldest payload if it is due. Otherwise the task is woken once one is.
    pub fn pop_payload(
        &self,
        context: &mut Context<'_>,
        send_interval: Duration,
    ) -> Option<Vec<u8>> {
        self.waker.register(context.waker());
        let Unsent { payloads, coalescer } = &mut *self.unsent.lock();
        let unanswered_count = self.unanswered_count.load(Ordering::Relaxed);
        coalescer.requested_interval = send_interval;
        if payloads.len() <= 1 && coalescer.poll_ready(context, unanswered_count).is_pending() {
            return None;
        }
        let payload = payloads.pop_front()?;
        coalescer.record_send();
        self.unsent_bytes.fetch_sub(payload.len(), Ordering::Relaxed);
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::NodeId;
    use torpor_proto::read::ReadResponse;

    use super::*;

    #[test]
    fn reply_above_the_message_limit_is_replaced_by_an_error() {
        let (queue, mut payload) = (ReplyQueue::default(), Vec::new());
        let byte_counts = vec![u64::MAX; torpor_api::MAX_MESSAGE_BYTES / 10];
        queue.encode_reply(&mut payload, 1, &Ok(Response::Done));
        queue.encode_reply(&mut payload, 2, &Ok(Response::HistoryBytes(byte_counts)));
        let replies = Vec::from_iter(direct::decode_batch::<Reply>(&payload).map(Result::unwrap));
        assert!(matches!(replies[..], [(1, Ok(Response::Done)), (2, Err(Error::TooLarge(_)))]));
    }

    #[test]
    fn full_queue_discards_read_results_but_keeps_other_replies() {
        let read = Ok(Response::Read(ReadResponse {
            rows: Default::default(),
            last_covered_key: None,
            read_ts: None,
            store: NodeId(4),
        }));
        let queue = ReplyQueue::default();
        queue.push_replies(vec![0; MAX_UNSENT_BYTES]);
        let mut payload = Vec::new();
        queue.encode_reply(&mut payload, 1, &read);
        queue.encode_reply(&mut payload, 2, &Ok(Response::Done));
        queue
            .pop_payload(&mut Context::from_waker(std::task::Waker::noop()), Duration::ZERO)
            .unwrap();
        queue.encode_reply(&mut payload, 3, &read);

        let replies: Vec<(u64, Reply)> =
            direct::decode_batch(&payload).map(Result::unwrap).collect();
        assert!(matches!(replies[0], (1, Err(Error::Overloaded(_)))));
        assert_eq!(replies[1..], [(2, Ok(Response::Done)), (3, read)]);
    }
}
