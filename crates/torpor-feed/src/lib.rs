//! The change feed's consumer. [`Feed`] makes the calls, and the frontier holds the state.
//!
//! Like `torpor-routing`, it is async but free of I/O.

mod alignment;
mod assembler;
mod change_digest;
mod checkpoint;
mod connection;
mod continuity;
mod delivered;
mod event;
mod frame_admission;
mod frontier;
mod gap_filter;
mod history_checks;
mod initial_scan;
mod named;
mod old_values;
mod options;
mod order;
mod placeholders;
mod polling;
mod progress;
mod replay;
mod restored;
mod route_loads;
mod seek_confirmation;
mod session;
mod snapshot_scan;
mod status;
mod timeline;
mod txn_reader;
mod verification;

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use torpor_proto::disaster::Gap;
use torpor_proto::feed::{FeedFilter, FeedFrame, SubscriptionOwner};
use torpor_proto::request::{Reply, Response};
use torpor_proto::timeline::{TimelineId, TimelineStatus};
use torpor_proto::{Error, Key, KeyRange, MonotonicTime, NodeId, Timestamp, Value};
use torpor_routing::{CallError, DISCOVERY_INTERVAL, Network, PeerCalls, Router};

use self::alignment::RegionAlignment;
use self::assembler::{OldValueRequest, TxnAssembler};
pub use self::change_digest::ChangeDigest;
use self::change_digest::DigestRecorder;
pub use self::checkpoint::Checkpoint;
use self::checkpoint::hash_feed_name;
use self::connection::Connection;
pub use self::delivered::{CheckpointTable, DeliveredSpan};
pub use self::event::{FeedEvent, RegionTable};
use self::frame_admission::FrameCharger;
use self::frontier::{Frontier, TICK_INTERVAL};
use self::gap_filter::GapFilter;
use self::history_checks::{BOUND_INTERVAL, EndBound, Frames, HISTORY_CALL_TIMEOUT, HistoryCall};
use self::initial_scan::{Page, PageRequest, ReadLimit, ScanProof};
pub use self::named::CreateFeedOptions;
use self::options::Subscription;
pub use self::options::{Delivery, FeedOptions, FeedStart, NamedShard};
use self::order::OrderBuffer;
use self::placeholders::{count_placeholder_bytes, defer_large_writes, replace_with_placeholder};
pub use self::placeholders::{hash_value, is_placeholder, matches_placeholder};
use self::replay::Replay;
pub use self::route_loads::RegionMemory;
use self::route_loads::{LoadedRoutes, RouteLoads};
pub use self::session::SessionConfirmation;
use self::session::{REPORT_TIMEOUT, Report, Session};
pub use self::status::FeedStatus;
use self::timeline::TimelineGuard;
pub use self::txn_reader::TxnReader;

const ROUTE_LOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before a failed read of rows or old values is repeated.
const READ_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The most calls whose results go into one batch of events.
const MAX_COMPLETIONS_PER_READ: usize = 16;
/// The bytes that a feed aims to hold: over a second of 150,000 transactions a second.
const ORDER_BUFFER_BYTES: usize = 128 << 20;

/// Starts feeds and manages named feeds, through a router.
pub struct FeedClient<'a, N> {
    router: &'a Router<N>,
}

impl<N> Clone for FeedClient<'_, N> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<N> Copy for FeedClient<'_, N> {}

impl<'a, N> FeedClient<'a, N> {
    pub fn new(router: &'a Router<N>) -> Self {
        Self { router }
    }
}

/// A subscription to the change feed.
///
/// It polls the stores only while [`Feed::read_events`] is awaited. After a long pause it
/// subscribes again by itself, with no gap and no duplicate. A consumer that shares its router with
/// other work must pause inside [`Feed::finish_calls_during`].
pub struct Feed<N> {
    router: Router<N>,
    checkpoints: CheckpointTable,
    timeline_guard: TimelineGuard,
    digests: DigestRecorder,
    /// When the next bound is due, or `None` while one is requested.
    bound_time: Option<MonotonicTime>,
    end_bound: EndBound,
    /// The verifications in progress, by restart ID.
    unverified_restarts: BTreeMap<TimelineId, Frames>,
    replay: Option<Replay>,
    start_ts: Timestamp,
    until_ts: Timestamp,
    /// The latest minimum that has been passed to `assembler`.
    collected_ts: Timestamp,
    /// The latest minimum that has been delivered, or passed to `gap_filter`.
    resolved_ts: Timestamp,
    ranges: Arc<[KeyRange]>,
    filter: FeedFilter,
    /// Set if the feed uses the reserved subscriptions.
    owner: Option<SubscriptionOwner>,
    /// Set for the consumer of a named feed.
    session: Option<Session>,
    /// No region is subscribed until the initial scan has been delivered.
    is_scanning: bool,
    /// Many such feeds follow each other, so their subscriptions do not wait for a timeout.
    is_short_lived: bool,
    frontier: Frontier,
    order_buffer: OrderBuffer,
    /// Set for per-region delivery.
    alignment: Option<RegionAlignment>,
    assembler: TxnAssembler,
    gap_filter: GapFilter,
    /// The latest generation of the placement service in which the gaps have been listed.
    generation: u32,
    connections: BTreeMap<NodeId, Connection>,
    /// Until this time, the consumer's own link counts as the slow one.
    slow_link_deadline: MonotonicTime,
    route_loads: RouteLoads,
    calls: FuturesUnordered<BoxFuture<'static, Completion>>,
    /// The results that have arrived while the consumer was not reading.
    deferred_completions: VecDeque<Completion>,
    /// It starts when the consumer asks for more, so that one that has paused holds a single page.
    next_page_read: Option<BoxFuture<'static, Completion>>,
    read_limit: Arc<ReadLimit>,
    frame_charger: Option<FrameCharger>,
    /// Set while the feed waits for the memory of a frame.
    refused_bytes: Option<usize>,
    events: Vec<FeedEvent>,
    error: Option<Error>,
}

enum Completion {
    /// Holds the time for which the tick was scheduled.
    Tick(MonotonicTime),
    Routes(Vec<KeyRange>, Result<LoadedRoutes, Error>),
    Poll(NodeId, Result<Reply, CallError>),
    /// Holds the rest of the call, which gives `LateHandshake`.
    HandshakeTimeout(NodeId, BoxFuture<'static, Completion>),
    /// Holds the timeout that the handshake had, if it was answered after all.
    LateHandshake(NodeId, Option<Duration>),
    /// Holds a frame of a new generation, which has waited for the gaps.
    Gaps {
        store: NodeId,
        generation: u32,
        frame: Box<FeedFrame>,
        gaps: Result<Vec<Gap>, Error>,
    },
    /// Holds whether the store answered on the direct path.
    Probe(NodeId, bool),
    History(HistoryCall, Result<TimelineStatus, Error>),
    AddressRefresh,
    Discovery,
    ScanPage {
        scan_key: Key,
        /// The feed's value before the read.
        restart_id: TimelineId,
        page: Result<Page, Error>,
        /// Has a bound that follows the first read of each of the page's regions.
        status: Option<TimelineStatus>,
    },
    RescanPage(Result<Page, Error>),
    OldValues(Result<Vec<Option<Value>>, Error>),
    Report(Report, Result<(), Error>),
}

fn count_frame_bytes(frame: &FeedFrame) -> usize {
    let writes = frame.batches.iter().flat_map(|batch| &batch.writes);
    writes.map(|write| write.count_bytes() - count_placeholder_bytes(write)).sum()
}

impl<N: Network> FeedClient<'_, N> {
    /// An overloaded store refuses a read at once, so a retry without a delay would add to its load.
    async fn wait_for_feed_retry(self) {
        self.router.get_network().sleep_until(self.router.compute_deadline(READ_RETRY_DELAY)).await;
    }
}

impl<N: Network> Feed<N> {
    fn new(router: Router<N>, subscription: Subscription) -> Self {
        let Subscription {
            ranges,
            start,
            fresh_ts,
            timeline_status,
            delivery,
            filter,
            owner,
            accepted_gaps,
            session,
            consumer,
            max_txn_bytes,
            until_ts,
            delivered_spans,
            digest,
        } = subscription;
        let (start_ts, now) = (start.timestamp, router.get_network().now());
        let mut frontier = Frontier::new(ranges.clone(), start_ts, fresh_ts, delivery);
        let alignment = (delivery == Delivery::PerRegion)
            .then(|| RegionAlignment::new(&mut frontier, until_ts));
        let checkpoint = Checkpoint {
            consumer,
            feed_name_hash: session.as_ref().map(|session| hash_feed_name(&session.name)),
            skipped_origins: consumer.map_or(Vec::new(), |_| filter.skipped_origins.clone()),
            timeline: timeline_status.timeline,
            delivered_spans,
            ..Checkpoint::new(router.get_topology().cluster, start_ts)
        };
        let digests = DigestRecorder::new(digest, checkpoint.get_history_position().timestamp);
        let checkpoints = CheckpointTable::new(checkpoint);
        checkpoints.add_digest(digest);
        let mut feed = Self {
            timeline_guard: TimelineGuard::new(timeline_status),
            checkpoints,
            digests,
            bound_time: Some(now + BOUND_INTERVAL),
            end_bound: EndBound::Unrequested,
            unverified_restarts: BTreeMap::new(),
            replay: None,
            router,
            start_ts,
            until_ts,
            collected_ts: start_ts,
            resolved_ts: start_ts,
            ranges: ranges.into(),
            filter,
            owner,
            session,
            is_scanning: false,
            is_short_lived: false,
            frontier,
            order_buffer: OrderBuffer::new(start_ts, delivery, ORDER_BUFFER_BYTES),
            alignment,
            assembler: TxnAssembler::new(max_txn_bytes),
            gap_filter: GapFilter::new(delivery, accepted_gaps),
            generation: 0,
            connections: BTreeMap::new(),
            slow_link_deadline: MonotonicTime::default(),
            route_loads: RouteLoads::default(),
            calls: FuturesUnordered::new(),
            deferred_completions: VecDeque::new(),
            next_page_read: None,
            read_limit: Arc::default(),
            frame_charger: None,
            refused_bytes: None,
            events: Vec::new(),
            error: None,
        };
        feed.schedule_tick(now);
        feed.schedule_discovery();
        feed.continue_scan(start.scan_key.as_ref(), None);
        feed
    }

    /// Waits for the next events. It outlasts every failure of a node, and is cancel-safe.
    ///
    /// An error, such as `TooOld` or `Fenced`, ends the feed: every later call returns it again.
    pub async fn read_events(&mut self) -> Result<Vec<FeedEvent>, Error> {
        poll_fn(|context| self.poll_events(context)).await
    }

    /// Waits for `pause`. Meanwhile the feed starts no call, but those in progress run to their end: a
    /// suspended one would keep the router's locks and its reply's memory from other requests.
    pub async fn finish_calls_during<F: Future>(&mut self, pause: F) -> F::Output {
        let mut pause = pin!(pause);
        poll_fn(|context| {
            while let Poll::Ready(Some(completion)) = self.calls.poll_next_unpin(context) {
                let completion = self.admit_completion(completion);
                self.deferred_completions.push_back(completion);
            }
            pause.as_mut().poll(context)
        })
        .await
    }

    /// Makes the feed aim to hold at most `max_bytes`, if that is less than by default.
    pub fn limit_order_buffer(&mut self, max_bytes: usize) {
        self.order_buffer.target_bytes = max_bytes.min(ORDER_BUFFER_BYTES);
    }

    /// Makes the next pages, and the next frames of history, end once they have `max_bytes`. A larger
    /// transaction, or row of the initial scan, holds [placeholders](is_placeholder) for its values.
    pub fn limit_reads(&mut self, max_bytes: Option<usize>) {
        self.read_limit.set_max_bytes(max_bytes);
    }

    /// Makes the events hold [placeholders](is_placeholder) for the old values that no frame has
    /// carried. The caller must replace each with the result of [`FeedClient::read_old_values`].
    pub fn defer_old_values(&mut self) {
        self.assembler.has_placeholders = true;
    }

    /// Returns the memory of the changes that have been received and not yet returned.
    pub fn count_buffered_bytes(&self) -> usize {
        let frame_sizes = self.deferred_completions.iter().map(|completion| match completion {
            Completion::Poll(
                _,
                Ok(Ok(Response::Feed(frame) | Response::FeedAfterRecovery { frame, .. })),
            ) => count_frame_bytes(frame),
            _ => 0,
        });
        let frame_bytes: usize = frame_sizes.sum();
        frame_bytes + self.order_buffer.count_held_bytes() + self.assembler.count_held_bytes()
    }

    pub fn is_scanning(&self) -> bool {
        self.is_scanning
    }

    pub fn get_start_ts(&self) -> Timestamp {
        self.start_ts
    }

    /// Returns the latest [`FeedEvent::Resolved`], or the start timestamp.
    pub fn get_resolved_ts(&self) -> Timestamp {
        self.gap_filter.get_delivered_ts(self.resolved_ts)
    }

    /// Returns the checkpoint from which a feed continues above `timestamp`.
    pub fn get_checkpoint(&self, timestamp: Timestamp) -> Checkpoint {
        self.checkpoints.get_checkpoint(timestamp)
    }

    pub fn get_checkpoint_table(&self) -> CheckpointTable {
        self.checkpoints.clone()
    }

    fn poll_events(&mut self, context: &mut Context) -> Poll<Result<Vec<FeedEvent>, Error>> {
        // The next polls are sent before the events are returned, so that they meet the next round.
        let mut is_idle = false;
        for _ in 0..MAX_COMPLETIONS_PER_READ {
            if self.error.is_some() {
                break;
            }
            self.start_route_loads();
            self.start_polls();
            self.start_old_value_read();
            self.calls.extend(self.next_page_read.take_if(|_| self.events.is_empty()));
            let Poll::Ready(Some(completion)) = self.poll_completion(context) else {
                is_idle = true;
                break;
            };
            let recorded_count = self.events.len();
            self.error = self.handle_completion(completion).err();
            let released_count = self.events.len();
            self.collect_events();
            self.assembler.assemble_events(&mut self.events, released_count);
            self.record_resolved_ts(released_count);
            if self.gap_filter.is_active() && self.replay.is_none() {
                self.filter_events(released_count);
            }
            self.record_deliveries(recorded_count);
        }
        if !self.events.is_empty() && !self.is_withholding_events() {
            // Some can have arrived before the limit was set.
            if let max_bytes @ ..usize::MAX = self.read_limit.get_max_bytes() {
                defer_large_writes(
                    self.events.iter_mut().filter_map(FeedEvent::get_write_mut),
                    max_bytes,
                );
            }
            return Poll::Ready(Ok(std::mem::take(&mut self.events)));
        }
        if let Some(error) = &self.error {
            return Poll::Ready(Err(error.clone()));
        }
        if self.refused_bytes.is_some() && self.events.is_empty() {
            return Poll::Ready(Ok(Vec::new()));
        }
        if !is_idle {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn poll_completion(&mut self, context: &mut Context) -> Poll<Option<Completion>> {
        match self.deferred_completions.pop_front() {
            None => (self.calls.poll_next_unpin(context))
                .map(|completion| completion.map(|it| self.admit_completion(it))),
            completion => Poll::Ready(completion),
        }
    }

    fn handle_completion(&mut self, completion: Completion) -> Result<(), Error> {
        match completion {
            Completion::Tick(time) => {
                // No region has stalled while the stores are not polled.
                if !self.is_polling_paused() {
                    let cluster_ms = self.router.get_network().get_cluster_ms();
                    self.frontier.set_clock_ts(Timestamp::from_physical_ms(cluster_ms));
                    self.detect_slow_frames();
                    self.frontier.handle_tick(self.get_ceiling());
                    self.order_buffer.handle_tick();
                    self.alignment.iter_mut().for_each(RegionAlignment::handle_tick);
                }
                self.route_loads.is_paused = false;
                self.schedule_tick(time);
                self.start_report();
                self.start_periodic_bound(time);
            }
            Completion::Discovery => self.schedule_discovery(),
            Completion::ScanPage { scan_key, restart_id, page, status } => {
                let status = status
                    .filter(|it| self.accept_bound(it).is_some() && it.restart_id == restart_id);
                match (page?, status) {
                    (page, Some(status)) => self.deliver_scan_page(page, status),
                    (_, None) => self.continue_scan(Some(&scan_key), None),
                }
            }
            Completion::RescanPage(page) => {
                let Page { rows, next_key, .. } = page?;
                self.events.push(FeedEvent::RescanPage(rows));
                match next_key {
                    Some(key) => self.continue_rescan(&key),
                    None => self.gap_filter.finish_rescan(&mut self.events),
                }
            }
            Completion::OldValues(values) => self.assembler.add_old_values(values?),
            Completion::Report(report, result) => {
                self.session
                    .as_mut()
                    .expect("only a session reports")
                    .finish_report(report, result)?;
            }
            Completion::Routes(_, Err(error @ Error::PermissionDenied(_))) => return Err(error),
            Completion::Routes(ranges, result) => {
                self.handle_routes(&ranges, result.unwrap_or_default())?
            }
            Completion::Poll(store, result) => return self.handle_poll_result(store, result),
            Completion::HandshakeTimeout(store, late_answer) => {
                self.calls.push(late_answer);
                return self.handle_poll_result(store, Err(CallError::NoReply));
            }
            Completion::LateHandshake(store, Some(timeout)) => {
                self.connections.entry(store).and_modify(|it| it.handle_late_handshake(timeout));
            }
            Completion::LateHandshake(_, None) => {}
            Completion::Gaps { store, generation, frame, gaps } => {
                let reply = gaps.map(|gaps| {
                    self.gap_filter.add_gaps(gaps, self.resolved_ts);
                    self.generation = self.generation.max(generation);
                    Response::Feed(frame)
                });
                return self.handle_poll_result(store, Ok(reply));
            }
            Completion::History(call, result) => self.handle_history_result(call, result)?,
            Completion::Probe(store, true) => {
                self.connections.entry(store).and_modify(Connection::use_direct_path);
            }
            Completion::Probe(_, false) | Completion::AddressRefresh => {}
        }
        Ok(())
    }

    fn collect_events(&mut self) {
        self.record_receipts();
        let minimum = self.frontier.get_minimum();
        let newest_ts = self.frontier.get_newest_ts();
        let (buffer, released_count) = (&mut self.order_buffer, self.events.len());
        match &mut self.alignment {
            Some(alignment) => {
                alignment.release_events(&mut self.frontier, buffer, &mut self.events)
            }
            None => {
                for event in self.frontier.drain_events() {
                    if let FeedEvent::Txn(write) = event {
                        buffer.insert_write(write);
                    }
                }
                buffer.release_writes(minimum, newest_ts, &mut self.events);
            }
        }
        self.checkpoints.remove_delivered_changes(&mut self.events, released_count);
        let minimum = self.timeline_guard.exclude_outage(minimum);
        if !self.unverified_restarts.is_empty() || self.poll_end_bound(minimum) {
            return;
        }
        let record_spans = |alignment: &RegionAlignment| {
            self.checkpoints.record_spans(minimum, alignment.list_delivered_spans(&self.frontier))
        };
        if minimum > self.collected_ts && self.alignment.as_ref().is_none_or(record_spans) {
            self.collected_ts = minimum;
            self.events.push(FeedEvent::Resolved(minimum));
        }
    }

    fn record_receipts(&mut self) {
        for event in self.frontier.get_events() {
            if let FeedEvent::Txn(write) = event {
                self.digests
                    .record_receipt(write.commit_ts, self.checkpoints.count_new_changes(write));
                self.replay.iter_mut().for_each(|replay| replay.add_write(write));
            }
        }
        if self.replay.is_some() {
            self.frontier.drain_events().for_each(drop);
        }
        self.digests.drop_proven_intervals(self.timeline_guard.get_newest_resolved_ts());
    }

    /// Records the events after the first `recorded_count`.
    fn record_deliveries(&mut self, recorded_count: usize) {
        for event in &self.events[recorded_count..] {
            match event {
                FeedEvent::Txn(write) | FeedEvent::TxnPart(write)
                    if write.commit_ts <= self.until_ts =>
                {
                    self.digests.record_delivery(write.commit_ts, write.mutations.len());
                }
                FeedEvent::Resolved(ts) => {
                    self.checkpoints
                        .add_digest(self.digests.get_delivered_digest(self.until_ts.min(*ts)));
                }
                _ => {}
            }
        }
    }

    fn is_withholding_events(&self) -> bool {
        let is_unconfirmed =
            |session: &Session| !session.is_confirmed(self.router.get_network().now());
        !self.events.is_empty() && self.session.as_ref().is_some_and(is_unconfirmed)
    }

    fn record_resolved_ts(&mut self, released_count: usize) {
        let mut events = self.events[released_count..].iter();
        if let Some(FeedEvent::Resolved(ts)) =
            events.rfind(|it| matches!(it, FeedEvent::Resolved(_)))
        {
            self.resolved_ts = *ts;
        }
    }

    /// A rescan, an incomplete transaction or an unconfirmed session holds the later events back, so
    /// polling would fill the memory.
    fn is_polling_paused(&self) -> bool {
        self.gap_filter.get_rescan().is_some()
            || self.assembler.is_waiting()
            || self.is_withholding_events()
            || self.refused_bytes.is_some()
    }

    /// The read waits until the earlier parts have been returned, which bounds the memory.
    fn start_old_value_read(&mut self) {
        if !self.events.is_empty() || self.gap_filter.get_rescan().is_some() {
            return;
        }
        if let Some(OldValueRequest { keys, commit_ts }) = self.assembler.take_request() {
            let router = self.router.clone();
            self.calls.push(Box::pin(async move {
                Completion::OldValues(
                    FeedClient::new(&router).read_old_values(&keys, commit_ts).await,
                )
            }));
        }
    }

    /// Passes the events after the first `released_count` through the gap filter.
    fn filter_events(&mut self, released_count: usize) {
        self.gap_filter.hold_events(self.events.drain(released_count..));
        match self.gap_filter.release_events(&mut self.events) {
            Ok(true) => self.continue_rescan(&Key::new()),
            Ok(false) => {}
            Err(error) => self.error = Some(error),
        }
    }

    fn continue_rescan(&mut self, scan_key: &Key) {
        let rescan = self.gap_filter.get_rescan().expect("a rescan is in progress");
        let request =
            PageRequest::new(rescan.ranges[..].into(), scan_key, self.filter.shard, rescan.read_ts);
        self.next_page_read = Some(
            request
                .read_page(self.router.clone(), self.read_limit.clone())
                .map(Completion::RescanPage)
                .boxed(),
        );
    }

    fn get_ceiling(&self) -> Timestamp {
        if let Some(replay) = &self.replay {
            return replay.progress.max_ts;
        }
        match self.alignment.as_ref().is_none_or(RegionAlignment::is_aligned) {
            true => self.order_buffer.get_ceiling(),
            false => Timestamp::MAX,
        }
    }

    /// Missed ticks are not made up for, so a pause of the consumer never looks like a stall.
    fn schedule_tick(&mut self, previous_time: MonotonicTime) {
        let router = self.router.clone();
        let time = (previous_time + TICK_INTERVAL).max(router.compute_deadline(TICK_INTERVAL / 2));
        self.calls.push(Box::pin(async move {
            router.get_network().sleep_until(time).await;
            Completion::Tick(time)
        }));
    }

    fn schedule_discovery(&mut self) {
        let router = self.router.clone();
        self.calls.push(Box::pin(async move {
            router.get_network().sleep_until(router.compute_deadline(DISCOVERY_INTERVAL)).await;
            PeerCalls::new(&router)
                .discover_nodes(router.compute_deadline(DISCOVERY_INTERVAL))
                .await;
            Completion::Discovery
        }));
    }

    /// No digest describes rows, so a page waits for a bound unless `proof` covers it.
    fn continue_scan(&mut self, scan_key: Option<&Key>, proof: Option<ScanProof>) {
        self.is_scanning = scan_key.is_some();
        let Some(scan_key) = scan_key.cloned() else { return };
        let request =
            PageRequest::new(self.ranges.clone(), &scan_key, self.filter.shard, self.start_ts);
        let read = request.read_page(self.router.clone(), self.read_limit.clone());
        let (router, restart_id) = (self.router.clone(), self.timeline_guard.get_restart_id());
        self.next_page_read = Some(Box::pin(async move {
            let page = read.await;
            let status = match (proof, &page) {
                (Some(proof), Ok(page)) if proof.covers_page(page) => Some(proof.status),
                _ => router.raise_bound(None, HISTORY_CALL_TIMEOUT).await.ok(),
            };
            Completion::ScanPage { scan_key, restart_id, page, status }
        }));
    }

    fn deliver_scan_page(&mut self, page: Page, status: TimelineStatus) {
        let Page { mut rows, next_key, last_read_range } = page;
        let max_bytes = self.read_limit.get_max_bytes();
        if let Some(row) = rows.last_mut().filter(|row| row.value.len() > max_bytes) {
            replace_with_placeholder(&mut row.value);
        }
        self.digests.record_scan_bound(status.bound_ts);
        let proof = last_read_range.map(|range| ScanProof { range, status });
        self.continue_scan(next_key.as_ref(), proof);
        self.checkpoints.add_digest(self.digests.get_delivered_digest(self.start_ts));
        let checkpoint =
            Box::new(Checkpoint { scan_key: next_key, ..self.get_checkpoint(self.start_ts) });
        self.events.push(FeedEvent::ScanPage { rows, checkpoint });
    }

    fn start_report(&mut self) {
        // A store's caller can move to another store. A client has no such choice, and waits.
        let is_last = self.router.is_in_store() && self.is_withholding_events();
        let Some(session) = &mut self.session else { return };
        let Some(report) = session.start_report(self.router.get_network().now(), is_last) else {
            return;
        };
        let (router, name) = (self.router.clone(), session.name.clone());
        let checkpoint = self.checkpoints.get_inherited_checkpoint(self.get_resolved_ts());
        self.calls.push(Box::pin(async move {
            Completion::Report(
                report,
                FeedClient::new(&router)
                    .report_feed_progress(&name, &checkpoint, REPORT_TIMEOUT)
                    .await,
            )
        }));
    }
}
