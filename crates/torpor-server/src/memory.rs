//! The one hierarchy in which a node's buffers share what its caches leave of `--memory`.
//!
//! No wait can form a cycle, and none is without an end:
//!
//! - What a feed or a watch retains is refused instead of awaited, and leaves room for the largest message.
//! - Input waits only for work that has started, and that work has a minimum that input cannot take.
//! - Checks and Raft messages are counted, but never refused for memory.
//!
//! `journal/memory-hierarchy.md` has the measurements.

use std::sync::Arc;

use torpor_api::MAX_MESSAGE_BYTES;
use torpor_flow::MemoryBudget;

use crate::metrics::Gauge;
use crate::options::NodeOptions;

/// The minimums are multiples of this share of the total.
const UNIT_DIVISOR: usize = 256;
/// The largest message fits beside some others.
const MIN_MESSAGE_LIMIT_BYTES: usize = MAX_MESSAGE_BYTES / 4 * 5;
/// The largest transaction fits.
const WATCH_CHANGE_BYTES: usize = 16 << 20;

pub struct NodeMemory {
    root: Arc<MemoryBudget>,
    /// What waits for the workers and for the log. Each queue has its own limit.
    pub queues: Arc<MemoryBudget>,
    /// Unary calls, `Batch` operations, and the unsent replies of `Direct` streams.
    pub calls: Arc<MemoryBudget>,
    pub acknowledgements: Arc<MemoryBudget>,
    /// The requests that the gateway serves for other processes, and its own workers' replies.
    pub gateway: Arc<MemoryBudget>,
    pub feed_polls: Arc<MemoryBudget>,
    /// The unsent frames of `Direct` streams. A frame is never refused.
    pub feed_frames: Arc<MemoryBudget>,
    /// The events that `Feed` and `Watch` calls have not sent.
    pub feed_events: Arc<MemoryBudget>,
    /// The changes of watches while `feed_events` is used up.
    pub watch_changes: Arc<MemoryBudget>,
    /// The messages of `Batch` and `Watch` streams whose operations have not all started.
    pub batch_input: Arc<MemoryBudget>,
    /// The incomplete messages of `Direct` and reflection streams.
    pub direct_input: Arc<MemoryBudget>,
    /// The fixed cost of the calls that stay open.
    pub open_calls: Arc<MemoryBudget>,
    /// The parent of the rest, which no wait frees.
    retained: Arc<MemoryBudget>,
    /// The requests that `Feed` calls keep, and the watches.
    pub feed_requests: Arc<MemoryBudget>,
    /// What `Feed` calls keep for each of their regions.
    pub feed_regions: Arc<MemoryBudget>,
    /// The unread bytes of streams under backpressure.
    pub receive_windows: Arc<MemoryBudget>,
}

impl NodeMemory {
    pub fn new(options: &NodeOptions) -> Self {
        let (root, call_bytes) =
            (MemoryBudget::new(options.get_buffer_bytes()), options.get_client_bytes());
        let (input_bytes, unit_bytes) =
            ((call_bytes / 2).max(MIN_MESSAGE_LIMIT_BYTES), root.get_limit_bytes() / UNIT_DIVISOR);
        let create_child = |unit_count: usize, limit_bytes: usize| {
            root.create_child((unit_count * unit_bytes).min(limit_bytes), limit_bytes)
        };
        let (queues, calls, acknowledgements, gateway) = (
            create_child(4, call_bytes),
            create_child(12, call_bytes),
            create_child(1, call_bytes),
            create_child(4, call_bytes),
        );
        let (feed_polls, feed_events, watch_changes) = (
            create_child(2, call_bytes),
            root.create_shrinking_child(4 * unit_bytes, call_bytes.max(options.memory_bytes / 4)),
            create_child(2, WATCH_CHANGE_BYTES),
        );
        let retained = create_child(0, root.count_free_bytes() - MAX_MESSAGE_BYTES);
        Self {
            queues,
            calls,
            acknowledgements,
            gateway,
            feed_polls,
            feed_frames: create_child(0, call_bytes),
            feed_events,
            watch_changes,
            batch_input: create_child(0, input_bytes),
            direct_input: create_child(0, input_bytes),
            feed_requests: retained.create_child(0, call_bytes),
            feed_regions: retained.create_child(0, usize::MAX),
            open_calls: create_child(0, call_bytes),
            receive_windows: retained.create_child(0, call_bytes / 2),
            retained,
            root,
        }
    }

    pub fn collect_gauges(&self) -> [Gauge; 3] {
        [
            Gauge(
                "buffer_limit_bytes",
                "The part of --memory for queues, requests, responses and feeds.",
                self.root.get_limit_bytes() as f64,
            ),
            Gauge(
                "buffer_bytes",
                "What is in use or reserved of that limit.",
                self.root.get_used_bytes() as f64,
            ),
            Gauge(
                "retained_buffer_bytes",
                "The part of that which open feeds, watches and streams keep.",
                self.retained.get_used_bytes() as f64,
            ),
        ]
    }
}
