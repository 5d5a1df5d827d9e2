//! Reads the events of a `Feed` call in a task, which keeps running while the client does not read.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use torpor_flow::{MemoryAccount, MemoryCharge, MemoryClass};
use torpor_proto::Error;
use torpor_proto::limits::{MAX_READ_BYTES, MAX_RESOLVED_LAG_MS, MAX_VALUE_BYTES};
use torpor_routing::{Feed, FeedEvent, Network};

use super::isolation::run_unless_isolated;
use crate::clock;
use crate::grpc::{ClientConnection, MEMORY_POLL_INTERVAL, SharedLimits};

/// Feeds with less lag hold the same writes as the store's own buffer of recent ones.
const MAX_LIVE_LAG_MS: u64 = 1000;
/// Reserved for the next page or frame of a feed that reads history.
const READ_BYTES: usize = MAX_READ_BYTES + MAX_VALUE_BYTES;
const MIN_READ_BYTES: usize = 32 << 10;
/// After a minimal read, only the keys and the small values of a large transaction exceed this.
const MAX_MINIMAL_EVENT_BYTES: usize = 256 << 10;
/// A read that takes longer has stalled, and a client that takes longer has paused.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);

type EventResult = Result<Vec<FeedEvent>, Error>;

/// What lets a feed that is behind read more.
enum Admission {
    Reservation {
        _charge: MemoryCharge,
    },
    /// The budget is used up, perhaps by calls that have paused. The read leaves so little in memory that
    /// it need not wait for them.
    MinimalRead {
        _permits: [Option<OwnedSemaphorePermit>; 2],
    },
}

pub struct FeedSource<N> {
    pub feed: Feed<N>,
    pub client: Arc<ClientConnection>,
    /// This call's share of [`MemoryClass::FeedEvents`].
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
        let (mut unsent_bytes, mut lag_marker, mut admission) = (0, None, None);
        loop {
            // The frames that arrive during a pause are counted in the next iteration.
            let charge = self.memory.create_charge(unsent_bytes + self.feed.count_buffered_bytes());
            let request = timeout(STEP_TIMEOUT, requests.recv());
            let Ok(request) = self.feed.finish_calls_during(request).await else { continue };
            let Some(result_sender) = request else { return };
            // A call that waits for memory holds none, so such calls cannot block each other.
            drop((charge, admission));
            admission = self.wait_for_capacity(&mut lag_marker).await;
            let lag_ms = (!self.feed.is_scanning()).then(|| self.measure_lag_ms());
            let read = run_unless_isolated(lag_ms, self.feed.read_events());
            let result = hold_until_stall(&mut admission, read).await;
            // The permits bound the number of large events above the budget.
            let is_large = |event: &FeedEvent| event.count_bytes() > MAX_MINIMAL_EVENT_BYTES;
            admission = admission.filter(|it| {
                matches!(it, Admission::MinimalRead { .. }) && result.iter().flatten().any(is_large)
            });
            unsent_bytes = result.iter().flatten().map(FeedEvent::count_bytes).sum();
            _ = result_sender.send(result);
        }
    }

    fn measure_lag_ms(&self) -> u64 {
        clock::get_cluster_ms().saturating_sub(self.feed.get_resolved_ts().physical_ms())
    }

    /// Feeds that are behind share one memory budget, and take turns so that they delay no live one.
    async fn wait_for_capacity(&mut self, lag_marker: &mut Option<Arc<()>>) -> Option<Admission> {
        let lag_ms = self.measure_lag_ms();
        let Self { feed, client, memory } = self;
        let limits = &client.limits;
        let (mut buffer_bytes, mut admission) = (limits.get_call_limit_bytes(), None);
        let mut read_bytes = None;
        if lag_ms > MAX_RESOLVED_LAG_MS || feed.is_scanning() {
            lag_marker.get_or_insert_with(|| limits.lagging_feeds.clone());
            let wait = admit_read(client, memory, feed.is_scanning());
            admission = Some(feed.finish_calls_during(wait).await);
            read_bytes = choose_read_bytes(limits);
        }
        if lag_ms > MAX_LIVE_LAG_MS || feed.is_scanning() {
            lag_marker.get_or_insert_with(|| limits.lagging_feeds.clone());
            feed.finish_calls_during(limits.catch_up_turns.acquire_permit()).await;
            // The count includes the original, so a single feed gets a quarter.
            buffer_bytes /= 2 * Arc::strong_count(&limits.lagging_feeds);
        } else {
            *lag_marker = None;
        }
        if let Some(Admission::MinimalRead { .. }) = admission {
            (read_bytes, buffer_bytes) = (Some(MIN_READ_BYTES), 2 * MIN_READ_BYTES);
        }
        feed.limit_reads(read_bytes);
        feed.limit_order_buffer(buffer_bytes);
        admission
    }
}

/// Drops `resource` if `read` stalls, so that an unavailable region delays no call of other keys.
pub async fn hold_until_stall<T, F: Future>(resource: &mut Option<T>, read: F) -> F::Output {
    let mut read = pin!(read);
    if let Ok(output) = timeout(STEP_TIMEOUT, &mut read).await {
        return output;
    }
    *resource = None;
    read.await
}

/// A call holds a read until its client has taken it. So once a third of the budget is in use, the reads
/// shrink, and N calls that pause one after another take only about ln(N) / 8 of it.
fn choose_read_bytes(limits: &SharedLimits) -> Option<usize> {
    let limit_bytes = limits.memory.compute_limit_bytes(MemoryClass::FeedEvents);
    let share_bytes = limit_bytes / (8 * Arc::strong_count(&limits.lagging_feeds));
    let used_bytes = limits.memory.get_used_bytes(MemoryClass::FeedEvents);
    (used_bytes > limit_bytes / 3).then_some(share_bytes.max(MIN_READ_BYTES))
}

async fn admit_read(
    client: &ClientConnection,
    memory: &Arc<MemoryAccount>,
    is_scan: bool,
) -> Admission {
    let limits = &client.limits;
    let reserve_memory =
        || memory.try_create_charge(READ_BYTES).map(|_charge| Admission::Reservation { _charge });
    let reservation = async {
        let _first_in_queue = limits.feed_memory_queue.lock().await;
        loop {
            match reserve_memory() {
                Ok(admission) => return admission,
                Err(_) => memory.record_starvation(),
            }
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
    };
    let acquire_permit =
        async |permits: &Arc<Semaphore>| permits.clone().acquire_owned().await.ok();
    let permits = async {
        if is_scan {
            return [acquire_permit(&limits.minimal_scan_reads).await, None];
        }
        let connection_permit = acquire_permit(&client.minimal_replay_reads).await;
        [connection_permit, acquire_permit(&limits.minimal_replay_reads).await]
    };
    tokio::select! {
        biased;
        admission = reservation => admission,
        _permits = permits => reserve_memory().unwrap_or(Admission::MinimalRead { _permits }),
    }
}
