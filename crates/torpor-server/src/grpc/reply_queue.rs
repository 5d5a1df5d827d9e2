//! The encoded replies that wait for one `Direct` stream.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use torpor_api::direct::{self, TARGET_BATCH_BYTES};
use torpor_proto::Error;
use torpor_proto::request::{Reply, Response};

use crate::access::Caller;

/// With this much unsent, a stream's further read results are discarded.
const MAX_UNSENT_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct ReplyQueue {
    caller: Caller,
    payloads: Mutex<VecDeque<Vec<u8>>>,
    unsent_bytes: AtomicUsize,
    waker: AtomicWaker,
}

impl ReplyQueue {
    pub fn new(caller: Caller) -> Self {
        Self { caller, ..Self::default() }
    }

    pub fn get_caller(&self) -> &Caller {
        &self.caller
    }

    /// Appends `reply` to the caller's `payload`, which it later passes to [`Self::push_replies`].
    pub fn encode_reply(&self, payload: &mut Vec<u8>, id: u64, reply: &Reply) {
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
        if is_discardable && self.unsent_bytes.load(Ordering::Relaxed) >= MAX_UNSENT_BYTES {
            let message = format!("the stream has more than {MAX_UNSENT_BYTES} unread reply bytes");
            direct::append_entry(payload, id, &Reply::Err(Error::Overloaded(message)));
        } else {
            direct::append_entry(
                payload,
                id,
                self.caller.mask_reply(reply).as_ref().unwrap_or(reply),
            );
        }
    }

    pub fn push_replies(&self, payload: Vec<u8>) {
        self.unsent_bytes.fetch_add(payload.len(), Ordering::Relaxed);
        let mut payloads = self.payloads.lock();
        match payloads.back_mut() {
            Some(last) if last.len() + payload.len() <= TARGET_BATCH_BYTES => last.extend(payload),
            _ => payloads.push_back(payload),
        }
        drop(payloads);
        self.waker.wake();
    }

    /// Returns the oldest payload. If there is none, the next one wakes `waker`.
    pub fn pop_payload(&self, waker: &Waker) -> Option<Vec<u8>> {
        self.waker.register(waker);
        let payload = self.payloads.lock().pop_front()?;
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
        queue.pop_payload(Waker::noop()).unwrap();
        queue.encode_reply(&mut payload, 3, &read);

        let replies: Vec<(u64, Reply)> =
            direct::decode_batch(&payload).map(Result::unwrap).collect();
        assert!(matches!(replies[0], (1, Err(Error::Overloaded(_)))));
        assert_eq!(replies[1..], [(2, Ok(Response::Done)), (3, read)]);
    }
}
