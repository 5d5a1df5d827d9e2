//! Reads the events of a `Feed` call in a task, which keeps running while the client does not read.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{Stream, stream};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;
use torpor_feed::{Feed, FeedEvent};
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;
use torpor_proto::limits::{MAX_READ_BYTES, MAX_RESOLVED_LAG_MS, MAX_VALUE_BYTES};
use torpor_routing::Network;

use super::feed_sessions::SessionCall;
use super::frame_memory::FrameMemory;
use super::isolation::run_unless_isolated;
use super::unsent_txns::UnsentTxns;
use crate::clock;
use crate::grpc::{MEMORY_POLL_INTERVAL, SharedLimits};

/// Feeds with less lag hold the same writes as the store's own buffer of recent ones.
const MAX_LIVE_LAG_MS: u64 = 1000;
/// Reserved for the next page or frame of a feed that reads history.
const READ_BYTES: usize = MAX_READ_BYTES + MAX_VALUE_BYTES;
const MIN_READ_BYTES: usize = 32 << 10;
/// After a minimal read, only the keys and the small values of a large transaction exceed this.
pub const MAX_MINIMAL_EVENT_BYTES: usize = 256 << 10;
/// The frames that a minimal read gets without a charge. Each worker of a store adds to a frame.
const MINIMAL_FRAME_BYTES: usize = 16 * MIN_READ_BYTES;
/// A read that takes longer has stalled.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// A client that takes no chunk in such an interval has paused.
const PAUSE_INTERVAL: Duration = Duration::from_millis(400);
/// A longer pause drops the large frames also without scarcity. That can begin at any moment, and after
/// 10 s it would end the call for holding them.
const MAX_FRAME_AGE: Duration = Duration::from_secs(6);

type EventResult = Result<Vec<FeedEvent>, Error>;

/// What lets a feed that is behind read more.
pub enum Admission {
    Reservation {
        _charge: MemoryCharge,
    },
    /// The budget is used up, perhaps by calls that have paused. The read leaves so little in memory that
    /// it need not wait for them.
    MinimalRead {
        _permit: OwnedSemaphorePermit,
    },
}

pub struct FeedSource<N> {
    pub feed: Feed<N>,
    pub limits: Arc<SharedLimits>,
    /// This call's share of `memory.feed_events`.
    pub memory: Arc<MemoryAccount>,
    pub unsent_txns: Arc<UnsentTxns>,
}

impl<N: Network> FeedSource<N> {
    /// The events of an item stay charged until the next one is requested. The replacement of `call`
    /// drops the feed at once, also while the client does not read.
    pub fn spawn_reader(self, call: Option<SessionCall>) -> impl Stream<Item = EventResult> {
        let (sender, requests) = mpsc::unbounded_channel();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let termination = call.as_ref().map(|call| call.termination.wait_for_error());
            tokio::select! {
                () = self.serve_requests(requests) => None,
                Some(error) = OptionFuture::from(termination) => Some(error),
            }
        }));
        stream::unfold(Some((sender, task)), async |state| {
            let ((sender, task), (result_sender, result)) = (state?, oneshot::channel());
            _ = sender.send(result_sender);
            match result.await {
                Ok(result) => Some((result, Some((sender, task)))),
                Err(_) => Some((Err(task.await.expect("the task does not panic")?), None)),
            }
        })
    }

    async fn serve_requests(
        mut self,
        mut requests: mpsc::UnboundedReceiver<oneshot::Sender<EventResult>>,
    ) {
        let (mut unsent_bytes, mut lag_marker) = (0, None);
        let mut progress_time = Instant::now();
        let frame_memory = FrameMemory::new(self.limits.clone(), self.memory.clone());
        let charger = frame_memory.clone();
        self.feed.charge_frames(move |frame_bytes| charger.try_charge_frame(frame_bytes));
        // What the call can release is no reason to end it, so that has its own account.
        let txn_memory = self.limits.memory.feed_events.open_account();
        let mut txn_charge = None;
        loop {
            let txn_bytes = self.unsent_txns.count_held_bytes();
            txn_charge.replace(txn_memory.create_charge(txn_bytes));
            frame_memory.update_charge(self.count_kept_bytes(unsent_bytes), txn_bytes);
            let is_scarce = txn_memory.watch_pressure();
            let request = timeout(PAUSE_INTERVAL, requests.recv());
            let Ok(request) = self.feed.finish_calls_during(request).await else {
                if self.unsent_txns.has_progress.swap(false, Relaxed) {
                    progress_time = Instant::now();
                } else if is_scarce() {
                    self.unsent_txns.release_changes();
                    self.feed.discard_large_frames();
                } else if progress_time.elapsed() > MAX_FRAME_AGE {
                    self.feed.discard_large_frames();
                }
                continue;
            };
            let Some(result_sender) = request else { return };
            txn_charge = None;
            self.unsent_txns.start_batch();
            let result = self.read_batch(&frame_memory, &mut lag_marker).await;
            unsent_bytes = result.iter().flatten().map(FeedEvent::count_bytes).sum();
            _ = result_sender.send(result);
        }
    }

    /// Returns at least one event. An admission lasts only for one read, so a call that waits for one, also to
    /// read a released transaction again, holds none.
    async fn read_batch(
        &mut self,
        frame_memory: &FrameMemory,
        lag_marker: &mut Option<Arc<()>>,
    ) -> EventResult {
        loop {
            frame_memory.update_charge(self.feed.count_buffered_bytes(), 0);
            let mut reserved_bytes = 0;
            if let Some(frame_bytes) = self.feed.get_refused_bytes() {
                let wait = frame_memory.wait_for_memory(frame_bytes);
                reserved_bytes = self.feed.finish_calls_during(wait).await?;
            }
            let mut admission = self.wait_for_capacity(lag_marker).await;
            frame_memory.allow_bytes(match admission {
                None => usize::MAX,
                Some(Admission::Reservation { .. }) => READ_BYTES + reserved_bytes,
                Some(Admission::MinimalRead { .. }) => MINIMAL_FRAME_BYTES + reserved_bytes,
            });
            self.feed.resume_polls();
            let lag_ms = (!self.feed.is_scanning()).then(|| self.measure_lag_ms());
            let mut read = pin!(run_unless_isolated(lag_ms, self.feed.read_events()));
            let events = loop {
                match timeout(STEP_TIMEOUT, &mut read).await {
                    Ok(result) => break result?,
                    Err(_) => drop(admission.take()),
                }
                frame_memory.release_unneeded_permit(0);
            };
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    /// Returns what the feed has read ahead, and the part of a batch's `unsent_bytes` that cannot be read again.
    fn count_kept_bytes(&self, unsent_bytes: usize) -> usize {
        unsent_bytes.saturating_sub(self.unsent_txns.get_registered_bytes())
            + self.feed.count_buffered_bytes()
    }

    fn measure_lag_ms(&self) -> u64 {
        clock::get_cluster_ms().saturating_sub(self.feed.get_resolved_ts().physical_ms())
    }

    /// Feeds that are behind share one memory budget, and take turns so that they delay no live one.
    async fn wait_for_capacity(&mut self, lag_marker: &mut Option<Arc<()>>) -> Option<Admission> {
        let lag_ms = self.measure_lag_ms();
        let Self { feed, limits, memory, .. } = self;
        let (mut buffer_bytes, mut admission) = (limits.memory.calls.get_limit_bytes(), None);
        let mut read_bytes = None;
        if lag_ms > MAX_RESOLVED_LAG_MS || feed.is_scanning() {
            lag_marker.get_or_insert_with(|| limits.lagging_feeds.clone());
            let wait = admit_read(limits, memory, feed.is_scanning(), READ_BYTES);
            admission = Some(feed.finish_calls_during(wait).await);
            read_bytes = choose_read_bytes(limits, memory);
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
fn choose_read_bytes(limits: &SharedLimits, memory: &MemoryAccount) -> Option<usize> {
    let limit_bytes = limits.memory.feed_events.compute_available_bytes();
    let share_bytes = limit_bytes / (8 * Arc::strong_count(&limits.lagging_feeds));
    (memory.count_free_bytes() < limit_bytes / 3 * 2).then_some(share_bytes.max(MIN_READ_BYTES))
}

pub async fn admit_read(
    limits: &SharedLimits,
    memory: &Arc<MemoryAccount>,
    is_scan: bool,
    read_bytes: usize,
) -> Admission {
    let has_capacity = || memory.check_capacity(read_bytes).is_ok();
    let reserve_memory = || Admission::Reservation { _charge: memory.create_charge(read_bytes) };
    let reservation = async {
        let _first_in_queue = limits.feed_memory_queue.lock().await;
        while !has_capacity() {
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        reserve_memory()
    };
    let permits = if is_scan { &limits.minimal_scan_reads } else { &limits.minimal_replay_reads };
    tokio::select! {
        biased;
        admission = reservation => admission,
        Ok(_permit) = permits.clone().acquire_owned() => {
            if has_capacity() { reserve_memory() } else { Admission::MinimalRead { _permit } }
        }
    }
}
