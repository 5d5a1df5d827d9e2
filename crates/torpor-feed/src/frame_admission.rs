//! Drops the frames for which a store's `Feed` call has no memory.
//!
//! A dropped frame counts as lost, so the feed subscribes again where it was, and skips no change.

use torpor_proto::NodeId;
use torpor_proto::feed::FeedFrame;
use torpor_proto::request::Response;
use torpor_routing::Network;

use super::placeholders::defer_large_writes;
use super::{Completion, Feed, count_frame_bytes};

/// A frame of up to this size is never dropped.
const MAX_SMALL_FRAME_BYTES: usize = 16 << 10;

/// Charges a frame of this many bytes, or returns false.
pub(crate) type FrameCharger = Box<dyn Fn(usize) -> bool + Send + Sync>;

fn find_frame(completion: &mut Completion) -> Option<(NodeId, &mut FeedFrame)> {
    match completion {
        Completion::Poll(
            store,
            Ok(Ok(Response::Feed(frame) | Response::FeedAfterRecovery { frame, .. })),
        ) => Some((*store, frame)),
        _ => None,
    }
}

impl<N: Network> Feed<N> {
    /// Passes the size of each large frame to `try_charge` when it arrives. If that refuses, the frame's
    /// values become [placeholders](super::is_placeholder). If it refuses the rest too, the frame is dropped.
    /// The feed then sends no poll, and [`Self::read_events`] can return no event, until [`Self::resume_polls`].
    pub fn charge_frames(&mut self, try_charge: impl Fn(usize) -> bool + Send + Sync + 'static) {
        self.frame_charger = Some(Box::new(try_charge));
    }

    /// Returns the size of the largest frame that has been refused since [`Self::resume_polls`].
    pub fn get_refused_bytes(&self) -> Option<usize> {
        self.refused_bytes
    }

    pub fn resume_polls(&mut self) {
        self.refused_bytes = None;
    }

    /// Drops the large frames that have arrived during a pause.
    pub fn discard_large_frames(&mut self) {
        let mut completions = std::mem::take(&mut self.deferred_completions);
        for (store, frame) in completions.iter_mut().filter_map(find_frame) {
            if count_frame_bytes(frame) > MAX_SMALL_FRAME_BYTES {
                self.discard_frame(store, frame);
            }
        }
        self.deferred_completions = completions;
    }

    pub(crate) fn admit_completion(&mut self, mut completion: Completion) -> Completion {
        if let Some(try_charge) = &self.frame_charger
            && let Some((store, frame)) = find_frame(&mut completion)
        {
            let is_admitted = |bytes| bytes <= MAX_SMALL_FRAME_BYTES || try_charge(bytes);
            if !is_admitted(count_frame_bytes(frame)) {
                let writes = frame.batches.iter_mut().flat_map(|batch| &mut batch.writes);
                defer_large_writes(writes, MAX_SMALL_FRAME_BYTES);
                let frame_bytes = count_frame_bytes(frame);
                if !is_admitted(frame_bytes) {
                    self.refused_bytes = self.refused_bytes.max(Some(frame_bytes));
                    self.discard_frame(store, frame);
                }
            }
        }
        completion
    }

    fn discard_frame(&mut self, store: NodeId, frame: &mut FeedFrame) {
        if let Some(connection) = self.connections.get_mut(&store)
            && connection.has_subscription()
        {
            connection.invalidate_poll();
            *frame = FeedFrame::default();
        }
    }
}
