//! Reads the events of a `Feed` call in a task, which keeps running while the client does not read.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;
use torpor_proto::limits::{MAX_READ_BYTES, MAX_RESOLVED_LAG_MS, MAX_VALUE_BYTES};
use torpor_routing::{Feed, FeedEvent, Network, Router};

use super::isolation::run_unless_isolated;
use crate::clock;
use crate::grpc::{MEMORY_POLL_INTERVAL, SharedLimits};

/// Feeds with less lag hold the same writes as the store's own buffer of recent ones.
const MAX_LIVE_LAG_MS: u64 = 1000;
/// Reserved for the next page or frame of a feed that reads history.
const READ_BYTES: usize = MAX_READ_BYTES + MAX_VALUE_BYTES;
const MIN_READ_BYTES: usize = 32 << 10;
/// A read that takes longer has stalled, and a client that takes longer has paused.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);

type EventResult = Result<Vec<FeedEvent>, Error>;

pub struct FeedSource<N> {
    pub feed: Feed<N>,
    pub router: Router<N>,
    pub limits: Arc<SharedLimits>,
    /// This call's share of `feed_event_memory`.
    pub memory: Arc<MemoryAccount>,
}

impl<N: Network> FeedSource<N> {
    /// The events of an item stay charged until the next one is requested.
    pub fn spawn_reader(self) -> impl Stream<Item = EventResult> {
        let (sender, requests) = mpsc::unbounded_channel();
        let task = AbortOnDropHandle::new(tokio::spawn(self.serve_requests(requests)));
        stream::unfold((sender, task), async |(sender, task)| {
            let (result_sender, result) = oneshot::channel();
            sender.send(result_sender).expect("the task runs until the stream is dropped");
            Some((result.await.expect("the task answers every request"), (sender, task)))
        })
    }

    async fn serve_requests(
        mut self,
        mut requests: mpsc::UnboundedReceiver<oneshot::Sender<EventResult>>,
    ) {
        let (mut unsent_bytes, mut lag_marker) = (0, None);
        loop {
            // The frames that arrive during a pause are counted in the next iteration.
            let charge = self.memory.create_charge(unsent_bytes + self.feed.count_buffered_bytes());
            let request = timeout(STEP_TIMEOUT, requests.recv());
            let Ok(request) = self.feed.finish_calls_during(request).await else { continue };
            let Some(result_sender) = request else { return };
            // A call that waits for memory holds none, so such calls cannot block each other.
            drop(charge);
            let reservation = self.wait_for_capacity(&mut lag_marker).await;
            let result = self.read_events(reservation).await;
            unsent_bytes = result.iter().flatten().map(FeedEvent::count_bytes).sum();
            _ = result_sender.send(result);
        }
    }

    /// Feeds that are behind share one memory budget, and take turns so that they delay no live one.
    async fn wait_for_capacity(
        &mut self,
        lag_marker: &mut Option<Arc<()>>,
    ) -> Option<MemoryCharge> {
        let Self { feed, limits, memory, .. } = self;
        let lag_ms = clock::get_cluster_ms().saturating_sub(feed.get_resolved_ts().physical_ms());
        let (mut buffer_bytes, mut reservation) = (limits.memory.get_limit_bytes(), None);
        let mut read_bytes = None;
        if lag_ms > MAX_RESOLVED_LAG_MS || feed.is_scanning() {
            lag_marker.get_or_insert_with(|| limits.lagging_feeds.clone());
            reservation = Some(feed.finish_calls_during(reserve_memory(limits, memory)).await);
            read_bytes = choose_read_bytes(limits, memory);
        }
        feed.limit_reads(read_bytes);
        if lag_ms > MAX_LIVE_LAG_MS || feed.is_scanning() {
            lag_marker.get_or_insert_with(|| limits.lagging_feeds.clone());
            feed.finish_calls_during(limits.catch_up_turns.wait_for_turn()).await;
            // The count includes the original, so a single feed gets a quarter.
            buffer_bytes /= 2 * Arc::strong_count(&limits.lagging_feeds);
        } else {
            *lag_marker = None;
        }
        feed.limit_order_buffer(buffer_bytes);
        reservation
    }

    async fn read_events(&mut self, reservation: Option<MemoryCharge>) -> EventResult {
        let mut read = pin!(run_unless_isolated(&self.router, self.feed.read_events()));
        if let Ok(result) = timeout(STEP_TIMEOUT, &mut read).await {
            return result;
        }
        drop(reservation);
        read.await
    }
}

/// A call holds a read until its client has taken it. So once a third of the budget is in use, the reads
/// shrink, and N calls that pause one after another take only about ln(N) / 8 of it.
fn choose_read_bytes(limits: &SharedLimits, memory: &MemoryAccount) -> Option<usize> {
    let limit_bytes = limits.feed_event_memory.get_limit_bytes();
    let share_bytes = limit_bytes / (8 * Arc::strong_count(&limits.lagging_feeds));
    (memory.count_free_bytes() < limit_bytes / 3 * 2).then_some(share_bytes.max(MIN_READ_BYTES))
}

async fn reserve_memory(limits: &SharedLimits, memory: &Arc<MemoryAccount>) -> MemoryCharge {
    let _first_in_queue = limits.feed_memory_queue.lock().await;
    while memory.check_capacity(READ_BYTES).is_err() {
        tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
    }
    memory.create_charge(READ_BYTES)
}
