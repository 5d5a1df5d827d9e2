//! Bounds the large frames that wait for the sockets of Rust clients and other stores.
//!
//! A frame without space loses its writes, and its consumer adds their regions again. A current frame always
//! passes if it is for a named feed, a backup or another store.

use std::sync::Arc;
use std::time::Duration;

use torpor_flow::{MemoryBudget, MemoryCharge};
use torpor_proto::feed::{FeedBatch, FeedFrame};
use torpor_proto::limits::MAX_RESOLVED_LAG_MS;
use torpor_proto::request::{Reply, Response};

use crate::node::Node;
use crate::outbox::ReplyTarget;
use crate::page_purge::request_page_purge;

const MAX_SMALL_FRAME_BYTES: usize = 256 << 10;
const MAX_SMALL_WRITE_BYTES: usize = 512 << 10;
/// Clients' frames of this total size pass whatever the other calls hold.
const GUARANTEED_BYTES: usize = 16 << 20;
/// Further ones leave this much of the clients' budget to those calls.
const KEPT_CLIENT_BYTES: usize = 48 << 20;
/// A link gets no further frame of history while this much waits behind its current write.
const MAX_LINK_QUEUE_BYTES: usize = 8 << 20;
/// The consumer polls again at once, and the store then reads the same writes.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

pub struct FrameReplies {
    node: Arc<Node>,
    guaranteed_memory: Arc<MemoryBudget>,
}

/// Returns the size of `frame`, unless it always passes. The workers already divide a total among the frames of
/// current feeds, which only a large write exceeds.
fn measure_frame(frame: &FeedFrame, has_priority: bool) -> Option<usize> {
    let overdue_ts = frame.newest_ts.saturating_sub(Duration::from_millis(MAX_RESOLVED_LAG_MS));
    let is_refusable = |batch: &FeedBatch| match &batch.writes[..] {
        [first, ..] if first.commit_ts < overdue_ts => true,
        writes => !has_priority && writes.iter().any(|it| it.count_bytes() > MAX_SMALL_WRITE_BYTES),
    };
    (frame.batches.iter().any(is_refusable))
        .then(|| frame.batches.iter().map(FeedBatch::count_bytes).sum())
        .filter(|bytes| *bytes > MAX_SMALL_FRAME_BYTES)
}

impl FrameReplies {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, guaranteed_memory: MemoryBudget::new(GUARANTEED_BYTES) }
    }

    /// Sends any `reply` of the gateway. `is_reserved` is the field of its poll.
    pub async fn send_reply(&self, target: ReplyTarget, mut reply: Reply, is_reserved: bool) {
        let has_priority = is_reserved || !matches!(target, ReplyTarget::Client { .. });
        if let Ok(Response::Feed(frame) | Response::FeedAfterRecovery { frame, .. }) = &mut reply
            && let Some(frame_bytes) = measure_frame(frame, has_priority)
        {
            let has_space = match &target {
                ReplyTarget::Client { queue, id } => match self.try_charge_frame(frame_bytes) {
                    Some(charge) => return queue.push_charged_reply(*id, &reply, charge),
                    None => queue.has_capacity(frame_bytes + KEPT_CLIENT_BYTES),
                },
                ReplyTarget::Peer { node: peer, lane, .. } => {
                    let link = self.node.transport.get_link(*peer, *lane);
                    link.count_queued_bytes() < MAX_LINK_QUEUE_BYTES
                }
                ReplyTarget::Local(_) | ReplyTarget::Gateway { .. } => true,
            };
            if !has_space {
                frame.drop_batches(|batch| !batch.writes.is_empty());
                request_page_purge();
                tokio::time::sleep(REFUSAL_DELAY).await;
            }
        }
        let mut outbox = self.node.create_outbox();
        outbox.add_reply(target, reply);
        outbox.send_output();
    }

    fn try_charge_frame(&self, frame_bytes: usize) -> Option<MemoryCharge> {
        let charge = self.guaranteed_memory.open_account().create_charge(0);
        charge.try_add_bytes(frame_bytes.min(GUARANTEED_BYTES)).is_ok().then_some(charge)
    }
}
