//! Sends a feed's polls to the stores, and handles their results.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, FusedFuture, select};
use torpor_proto::feed::{MAX_UNCOUNTED_RANGE_BYTES, count_range_bytes};
use torpor_proto::request::{Reply, Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};
use torpor_routing::{
    CallError, MAX_TRANSFER_DURATION, Network, Path, PeerCalls, Router, SLOW_LINK_LIFETIME,
    run_until,
};

use super::connection::MAX_HANDSHAKE_TIMEOUT;
use super::placeholders::defer_large_writes;
use super::{Completion, Connection, Feed, ROUTE_LOAD_TIMEOUT};

const LIVE_STORE_GRACE: Duration = Duration::from_secs(1);
/// A poll waits for a round, so a shorter one causes no ping.
const NORMAL_POLL_DURATION: Duration = Duration::from_millis(250);
/// A frame whose bytes have paused for this long no longer counts as arriving.
const MAX_TRANSFER_GAP: Duration = Duration::from_millis(300);

/// Waits past `deadline` while a slow transfer advances, and at a live store while that answers pings.
/// A new subscription would add to the load of either.
async fn poll_store<N: Network>(
    router: &Router<N>,
    path: Path,
    call: impl Future<Output = Result<Reply, CallError>>,
    deadline: MonotonicTime,
    is_live: bool,
) -> Result<Reply, CallError> {
    let (network, now) = (router.get_network(), router.get_network().now());
    let ping_time = now + NORMAL_POLL_DURATION;
    let silence = async {
        if is_live {
            let silence =
                PeerCalls::new(router).wait_for_silence(path, ping_time, deadline - ping_time);
            run_until(network, deadline + LIVE_STORE_GRACE, silence).await;
        }
        // A ping can fail at once, since it shares its connection with client work.
        network.sleep_until(deadline).await;
        PeerCalls::new(router).wait_for_transfer_end(path, deadline - now).await;
    };
    match select(pin!(call), pin!(silence)).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => Err(CallError::NoReply),
    }
}

impl<N: Network> Feed<N> {
    /// Keeps one poll in progress at each store that the frontier needs. They are independent, so
    /// a silent store delays no other.
    pub(crate) fn start_polls(&mut self) {
        if self.is_polling_paused() {
            return;
        }
        while let Some(store) = self.frontier.pop_new_store() {
            // Its regions are hedged at once, instead of after the handshake's timeout.
            if PeerCalls::new(&self.router).is_suspected(store) {
                self.frontier.reset_stream(store, true);
            }
            self.connections.entry(store).or_insert_with(|| Connection::new(store));
        }
        let ceiling = self.get_ceiling();
        let now = self.router.get_network().now();
        self.connections.retain(|&store, connection| {
            if !connection.is_ready(now) {
                return true;
            }
            // The store lets a subscription expire once it is no longer polled.
            if self.frontier.remove_unused_stream(store) {
                return false;
            }
            let router = self.router.clone();
            let (path, mut poll, deadline) = connection.build_poll(
                router.get_network(),
                &mut self.frontier,
                &self.filter,
                ceiling,
            );
            let has_large_ranges = count_range_bytes(&poll.ranges) > MAX_UNCOUNTED_RANGE_BYTES;
            if poll.sequence == 0 && (has_large_ranges || self.is_short_lived) {
                connection.guard_subscription(router.clone());
            }
            poll.is_reserved = self.owner.is_some();
            poll.set_owners(self.owner);
            poll.max_frame_bytes = self.read_limit.get_max_bytes().try_into().ok();
            let is_live = connection.is_established() && connection.is_direct();
            self.calls.push(Box::pin(async move {
                let (max_bytes, is_handshake) = (poll.max_frame_bytes, poll.sequence == 0);
                let (caller, request) = (router.clone(), Request::PollFeed(poll.into()));
                let mut call = async move { PeerCalls::new(&caller).call_path(path, request, now + MAX_TRANSFER_DURATION).await }.boxed().fuse();
                let mut result = poll_store(&router, path, &mut call, deadline, is_live).await;
                if is_handshake && !call.is_terminated() {
                    let late_answer = async move {
                        let end_time = now + MAX_HANDSHAKE_TIMEOUT;
                        let result = run_until(router.get_network(), end_time, call).await;
                        let is_answered = matches!(result, Some(Ok(Ok(_))));
                        Completion::LateHandshake(store, is_answered.then_some(deadline - now))
                    };
                    return Completion::HandshakeTimeout(store, late_answer.boxed());
                }
                if let Some(max_bytes) = max_bytes
                    && let Ok(Ok(Response::Feed(frame) | Response::FeedAfterRecovery { frame, .. })) = &mut result
                {
                    let writes = frame.batches.iter_mut().flat_map(|batch| &mut batch.writes);
defer_large_writes(writes, max_bytes as usize);
                }
                Completion::Poll(store, result)
            }));
            if connection.is_probe_due() {
                let router = self.router.clone();
                self.calls.push(Box::pin(async move {
                    Completion::Probe(store, PeerCalls::new(&router).probe_store(store, deadline).await)
                }));
            }
            true
        });
    }

    /// Tells the frontier which frames are still arriving, if a hedge would only share their link.
    pub(crate) fn detect_slow_frames(&mut self) {
        let network = self.router.get_network();
        let now = network.now();
        let is_sending = |(store, connection): &(&NodeId, &Connection)| {
            let poll_age = connection.get_poll_age(now);
            connection.is_direct()
                && poll_age >= NORMAL_POLL_DURATION
                && now < network.get_slow_transfer_time(**store) + MAX_TRANSFER_GAP.min(poll_age)
        };
        let stores = Vec::from_iter(self.connections.iter().filter(is_sending).map(|it| *it.0));
        if stores.len() > 1 && !self.router.is_in_store() && self.covers_polled_zones(&stores) {
            self.slow_link_deadline = now + SLOW_LINK_LIFETIME;
        }
        self.frontier.set_sending_stores(if now < self.slow_link_deadline { &stores } else { &[] });
    }

    /// Returns whether the feed polls several zones, and each has one of `slow_stores`. Otherwise
    /// only their own links may be slow.
    fn covers_polled_zones(&self, slow_stores: &[NodeId]) -> bool {
        let topology = self.router.get_topology();
        let find_zone = |store: &NodeId| topology.find_node(*store).map(|node| &node.zone);
        let slow_zones = BTreeSet::from_iter(slow_stores.iter().map(find_zone));
        let mut polled_stores = self.connections.iter().filter(|it| it.1.has_subscription());
        slow_zones.len() > 1 && polled_stores.all(|it| slow_zones.contains(&find_zone(it.0)))
    }

    pub(crate) fn handle_poll_result(
        &mut self,
        store: NodeId,
        result: Result<Reply, CallError>,
    ) -> Result<(), Error> {
        let connection = self.connections.get_mut(&store).expect("it is kept while it polls");
        let overload = match &result {
            Ok(Err(error @ Error::Overloaded(_))) => Some(error),
            _ => None,
        };
        if connection.record_overload(overload.is_some(), self.router.get_network().now())
            && let Some(error) = overload.filter(|_| self.frontier.has_unserved_span(store))
        {
            return Err(error.clone());
        }
        let is_store_down = match result {
            Ok(Ok(_)) if connection.is_poll_invalid => false,
            Ok(Ok(Response::FeedAfterRecovery { generation, frame }))
                if generation > self.generation =>
            {
                let (router, ranges) = (self.router.clone(), self.ranges.clone());
                self.calls.push(Box::pin(async move {
                    let gaps = router.list_gaps(&ranges, ROUTE_LOAD_TIMEOUT).await;
                    Completion::Gaps { store, generation, frame, gaps }
                }));
                return Ok(());
            }
            Ok(Ok(Response::Feed(mut frame) | Response::FeedAfterRecovery { mut frame, .. })) => {
                if !self.timeline_guard.admit_frame(&frame) {
                    self.timeline_guard.hold_frame(store, frame);
                    self.start_history_check();
                    return Ok(());
                }
                let ceiling = connection.handle_frame(&frame, self.router.get_network().now());
                if connection.is_direct() {
                    PeerCalls::new(&self.router).record_contact(store);
                }
                if self.filter.has_old_values {
                    self.assembler.discard_excess_old_values(&mut frame);
                }
                self.assembler.add_incomplete_commits(&frame.incomplete_commits);
                return self.frontier.apply_frame(store, *frame, ceiling);
            }
            Ok(Err(error)) if !error.is_retryable() => return Err(error),
            // An established subscription is refused when it has expired. The store itself is healthy.
            result => !(result.is_ok() && connection.is_established()),
        };
        self.frontier.reset_stream(store, is_store_down);
        let proxies = if is_store_down { self.list_proxies(store) } else { Vec::new() };
        let now = self.router.get_network().now();
        self.connections.entry(store).and_modify(|it| it.handle_failure(now, &proxies));
        if !self.connections.values().any(Connection::has_subscription) {
            self.timeline_guard.require_check();
        }
        let router = self.router.clone();
        self.calls.push(Box::pin(async move {
            PeerCalls::new(&router)
                .refresh_feed_addresses(router.compute_deadline(ROUTE_LOAD_TIMEOUT))
                .await;
            Completion::AddressRefresh
        }));
        Ok(())
    }

    /// Lists the stores to try, in order, as proxies for `store`: its neighbors that answer polls,
    /// another store that does, and then any store.
    fn list_proxies(&self, store: NodeId) -> Vec<NodeId> {
        let is_usable = |proxy: &NodeId| {
            *proxy != store && self.connections.get(proxy).is_some_and(Connection::is_direct)
        };
        let mut proxies = Vec::from_iter(self.frontier.list_neighbors(store).filter(is_usable));
        let mut others = self.connections.keys().copied().filter(is_usable);
        proxies.extend(others.find(|other| !proxies.contains(other)));
        proxies.extend(PeerCalls::new(&self.router).choose_proxy(store));
        proxies
    }
}
