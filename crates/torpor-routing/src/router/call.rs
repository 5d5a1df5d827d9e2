//! Sends one request until a node serves it or the deadline passes.

use std::pin::pin;

use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, pending, select};
use torpor_flow::Cost;
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::cache::Invalidation;
use super::health::{PING_DELAY, Path, SILENCE_TIMEOUT};
use super::keep_alive::find_large_txn;
use super::pings::is_watched_request;
use super::{MAX_TRANSFER_DURATION, Retry, Router};
use crate::network::run_until;
use crate::route_page::{Position, Route};
use crate::{CallError, Network};

/// A store answers a region's request sooner than this, also after a wait for a key. So a request is
/// sent again to a store that is not silent only if it or its reply was lost.
const LOSS_TIMEOUT: Duration = Duration::from_secs(5);
/// A large request gets longer: its transfer time at 1.6 Mbit/s.
const LOSS_TIMEOUT_PER_COST: Duration = Duration::from_micros(500);
/// An operation that overloaded stores have held for this long fails, or the backlog of an overload
/// would return until its deadline.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(900);
const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(2);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(75);

/// Which replica of a region should get a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    Leader,
    /// Any store can serve the request, and the leader is preferred.
    Coordinator,
    Nearest,
    Store(NodeId),
}

/// How one try ended.
enum TryResult {
    /// A response, or an error that no retry can change.
    Final(Reply),
    Refused(Error),
    Unanswered {
        is_node_slow: bool,
    },
}

impl<N: Network> Router<N> {
    /// Sends a request to a replica of the region that holds `key`.
    ///
    /// `StaleRoute` means that the route has been invalidated, and that the caller should look it
    /// up again and call this with the same `retry`. Every other error is final.
    pub(crate) async fn call_region(
        &self,
        key: &[u8],
        mut route: Route,
        target: Target,
        retry: &mut Retry,
        build_request: impl Fn() -> Request,
    ) -> Reply {
        let waits_for_capacity = self.caller.timeout_after_refusal.is_some();
        retry.is_refusable &= !waits_for_capacity;
        retry.is_write = matches!(target, Target::Leader | Target::Coordinator);
        loop {
            let Some((path, now)) = self.choose_replica(route, target, retry)? else {
                if retry.stall_deadline.take_if(|it| *it <= self.get_network().now()).is_some() {
                    let message = format!("region {} has no reachable leader", route.region);
                    return Err(Error::Unavailable(message));
                }
                if retry.is_refusable
                    && !self
                        .shared
                        .retry_budget
                        .try_spend(Cost::default(), self.get_network().now())
                {
                    retry.extend_backoff(target == Target::Nearest);
                }
                self.back_off(retry).await?;
                retry.start_pass();
                let cached_route = self.find_cached(Position::At(key), |page, i| page.routes[i]);
                match cached_route.filter(|new| new.region == route.region) {
                    Some(cached_route) => route = cached_route,
                    None => return Err(Error::StaleRoute(route.region)),
                }
                continue;
            };
            let mut request = build_request();
            if let Request::Region(request) = &mut request {
                request.has_alternative = target == Target::Nearest && retry.is_first_try();
            }
            // A read has no effect, whatever became of its earlier tries.
            retry.may_have_effect &= retry.is_write;
            let (shedder, cost) = self.shared.nodes.get_health(path.node).get_shedder(&request);
            if retry.is_refusable
                && retry.is_first_try()
                && shedder.should_shed(self.caller.client, cost, now)
            {
                if self.shared.retry_budget.try_spend(cost, now) {
                    self.back_off(retry).await?;
                    continue;
                }
                let message = format!(
                    "store {} has just refused such requests; lower the request rate",
                    path.node
                );
                return Err(Error::Overloaded(message));
            }
            let in_flight_guard = shedder.track_request(cost);
            let large_txn = find_large_txn(&request);
            let call = self.try_replica(&route, target, path, now, request, retry);
            let call = match large_txn {
                // Boxed, so that it does not enlarge the future of every request.
                Some(txn) => Box::pin(self.run_with_keep_alives(path, txn, call)).left_future(),
                None => call.right_future(),
            };
            match call.inspect(|_| drop(in_flight_guard)).await {
                TryResult::Final(reply) => {
                    self.shared.retry_budget.record_success(now);
                    self.shared.silence_pings.record_success(now);
                    self.shared.latency_pings.record_success(now);
                    if target == Target::Leader && path.node != route.stores[0] {
                        self.shared.routes.write().set_leader(key, route.region, path.node);
                    }
                    return reply;
                }
                TryResult::Refused(Error::NotLeader { leader: Some(leader), .. }) => {
                    if leader != path.node {
                        retry.readmit_leader(leader);
                    }
                    if leader == route.stores[0] {
                        continue;
                    }
                    if !route.set_leader(leader) {
                        return self.invalidate_route(key, route, retry).await;
                    }
                    self.shared.routes.write().set_leader(key, route.region, leader);
                }
                TryResult::Refused(Error::StaleRoute(_)) => {
                    return self.invalidate_route(key, route, retry).await;
                }
                TryResult::Refused(error @ Error::Busy(_))
                    if retry.holds_keys || retry.is_reservation =>
                {
                    return Err(error);
                }
                TryResult::Refused(error @ Error::Overloaded(_)) if retry.holds_keys => {
                    return Err(error);
                }
                TryResult::Refused(error @ Error::Overloaded(_)) => {
                    let (send_time, now) = (now, self.get_network().now());
                    retry.overload_wait += now - send_time;
                    shedder.record_refusal(self.caller.client, cost, now);
                    if waits_for_capacity {
                        retry.deadline = self.extend_deadline(retry.deadline);
                        retry.extend_backoff(target == Target::Nearest);
                    }
                    // After a try with an unknown outcome, only another try can tell the caller what happened.
                    if retry.is_refusable
                        && !retry.may_have_effect
                        && (retry.overload_wait >= MAX_OVERLOAD_WAIT
                            || !self.shared.retry_budget.try_spend(cost, now))
                    {
                        return Err(error);
                    }
                    self.back_off(retry).await?;
                    if target != Target::Nearest {
                        retry.start_pass();
                    }
                }
                TryResult::Unanswered { is_node_slow: false } => {
                    if Box::pin(self.refresh_route(key, route, path.node, retry.deadline)).await {
                        return Err(Error::StaleRoute(route.region));
                    }
                }
                TryResult::Refused(_) | TryResult::Unanswered { .. } => {}
            }
        }
    }

    /// Sends a request that any of `candidates` can serve. They are in order of preference.
    pub(crate) async fn call_any_node(
        &self,
        candidates: &[NodeId],
        retry: &mut Retry,
        build_request: impl Fn() -> Request,
    ) -> Reply {
        loop {
            if let Some(response) = self.run_pass(candidates, retry, &build_request).await? {
                return Ok(response);
            }
        }
    }

    /// Tries each path to `candidates` once. Returns `None`, after a backoff, if all have failed.
    pub(super) async fn run_pass(
        &self,
        candidates: &[NodeId],
        retry: &mut Retry,
        build_request: &impl Fn() -> Request,
    ) -> Result<Option<Response>, Error> {
        loop {
            let now = self.check_deadline(retry)?;
            let network = self.get_network();
            let path = retry.choose_path(network, &self.shared.nodes, candidates, false, now);
            let Some(path) = path else {
                self.back_off(retry).await?;
                retry.start_pass();
                return Ok(None);
            };
            match self.try_path(path, now, build_request(), retry).await {
                TryResult::Final(reply) => return reply.map(Some),
                TryResult::Refused(Error::Overloaded(_)) => self.back_off(retry).await?,
                TryResult::Refused(_) | TryResult::Unanswered { .. } => {}
            }
        }
    }

    /// Sleeps before the next try. Fails if the deadline passes first.
    pub(crate) async fn back_off(&self, retry: &mut Retry) -> Result<(), Error> {
        let network = self.get_network();
        let wake_time = network.now() + retry.draw_backoff(network);
        // Boxed, so that the timer does not enlarge the future of every request.
        Box::pin(network.sleep_until(wake_time.min(retry.deadline))).await;
        self.check_deadline(retry).map(drop)
    }

    pub(crate) fn call_path(
        &self,
        path: Path,
        request: Request,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<Reply, CallError>> + Send {
        let (node, request) = match path.proxy {
            None => (path.node, request),
            Some(proxy) => (proxy, Request::Forward { store: path.node, request: request.into() }),
        };
        self.get_network().call(node, request, deadline)
    }

    /// Returns the current time, unless the deadline has passed.
    fn check_deadline(&self, retry: &Retry) -> Result<MonotonicTime, Error> {
        let now = self.get_network().now();
        if now >= retry.deadline { Err(retry.build_timeout_error()) } else { Ok(now) }
    }

    fn choose_replica(
        &self,
        route: Route,
        target: Target,
        retry: &Retry,
    ) -> Result<Option<(Path, MonotonicTime)>, Error> {
        let now = self.check_deadline(retry)?;
        let nodes = &self.shared.nodes;
        let mut stores = route.stores;
        let candidates = match &target {
            Target::Store(store) => std::slice::from_ref(store),
            _ => {
                if target == Target::Nearest {
                    stores.sort_by_key(|store| nodes.get_distance(*store));
                }
                self.demote_first_store(&mut stores, target, now);
                &stores[..]
            }
        };
        let needs_first = target == Target::Leader;
        let path = retry.choose_path(self.get_network(), nodes, candidates, needs_first, now);
        Ok(path.map(|path| (path, now)))
    }

    /// Is `try_path`, with the pings that are due. A try at a suspected leader ends when that is replaced.
    async fn try_replica(
        &self,
        route: &Route,
        target: Target,
        path: Path,
        now: MonotonicTime,
        request: Request,
        retry: &mut Retry,
    ) -> TryResult {
        let probed_stores = self.claim_latency_probes(&route.stores, path.node, now);
        // Only once, because a stale follower would otherwise end every try.
        let is_abandonable = target == Target::Leader
            && !retry.has_abandoned_try
            && self.shared.nodes.get_health(path.node).direct.is_suspected();
        let leader = {
            let call = pin!(self.try_path(path, now, request, retry));
            if probed_stores.is_empty() && !is_abandonable {
                return call.await;
            }
            let observation = Box::pin(async {
                self.probe_latencies(probed_stores).await;
                match is_abandonable {
                    true => self.wait_for_other_leader(route, path.node).await,
                    false => pending().await,
                }
            });
            match select(observation, call).await {
                Either::Left((leader, _)) => leader,
                Either::Right((result, _)) => return result,
            }
        };
        (retry.may_have_effect, retry.has_abandoned_try) = (true, true);
        retry.exclude_path(path);
        let error = Error::NotLeader { region: route.region, leader: Some(leader) };
        retry.record_error(Some(path.node), error.clone());
        TryResult::Refused(error)
    }

    /// Polls the other replicas of `route` until one names a leader that is not `store`.
    async fn wait_for_other_leader(&self, route: &Route, store: NodeId) -> NodeId {
        let network = self.get_network();
        for follower in route.stores.into_iter().filter(|other| *other != store).cycle() {
            network.sleep_until(network.now() + LEADER_POLL_INTERVAL).await;
            let request = Request::Region(RegionRequest::new(
                route.region,
                RegionOperation::GetReplicaStatus,
            ));
            if let Ok(Ok(Response::Replica(status))) =
                network.call(follower, request, network.now() + PING_DELAY).await
                && let Some(leader) = status.leader.filter(|leader| *leader != store)
            {
                return leader;
            }
        }
        pending().await
    }

    async fn try_path(
        &self,
        path: Path,
        send_time: MonotonicTime,
        mut request: Request,
        retry: &mut Retry,
    ) -> TryResult {
        let health = self.shared.nodes.get_health(path.node);
        let silence_timeout = retry.scale_timeout(path, health.get_silence_timeout());
        let try_deadline = send_time + silence_timeout;
        request.set_client(self.caller.client);
        if let Request::Region(request) = &mut request {
            request.required_grant = self.caller.required_grant;
        }
        request.set_timeout(retry.deadline - send_time);
        let loss_timeout = is_watched_request(&request).then(|| {
            LOSS_TIMEOUT.max(LOSS_TIMEOUT_PER_COST * health.get_shedder(&request).1.0 as u32)
        });
        let result = if self.should_outlast_transfer(path, retry, send_time) {
            Box::pin(self.call_slow_path(path, request, silence_timeout, loss_timeout, retry)).await
        } else if let Some(loss_timeout) = loss_timeout {
            let call = self.call_path(path, request, retry.deadline.min(send_time + loss_timeout));
            match select(pin!(call), pin!(self.watch_call(path, send_time, silence_timeout))).await
            {
                Either::Left((result, _)) => result,
                Either::Right(_) => Err(CallError::NoReply),
            }
        } else {
            self.call_path(path, request, try_deadline.min(retry.deadline)).await
        };
        let now = self.get_network().now();
        retry.extended_try_count += u8::from(self.restart_transfer_timeout(path, send_time, retry));
        let call_error = match result {
            Ok(reply) => return self.handle_reply(path, reply, send_time, now, retry),
            Err(call_error) => call_error,
        };
        retry.may_have_effect |= call_error == CallError::NoReply;
        retry.exclude_path(path);
        self.detect_slow_transfer(path, send_time, retry);
        if now >= retry.deadline && now - send_time < SILENCE_TIMEOUT {
            // The operation's own deadline cut the try short, which says nothing about the node.
            return TryResult::Unanswered { is_node_slow: false };
        }
        let message = match call_error {
            CallError::NotSent => "the node is unreachable; check `torpor status`",
            CallError::NoReply => "the node did not answer; check `torpor status`",
        };
        retry.record_error(Some(path.node), Error::Unavailable(message.into()));
        if now >= try_deadline {
            retry.record_timeout(path);
        }
        let was_suspected = path.proxy.is_none() && health.direct.is_suspected();
        let is_node_slow = health.record_failure(path, send_time, now);
        // Only a failed probe pays for this, so that a first failover is not delayed.
        if was_suspected {
            Box::pin(self.refresh_addresses(retry.deadline)).await;
        }
        TryResult::Unanswered { is_node_slow }
    }

    /// Makes a call whose timeouts start again whenever a slow transfer has advanced during them.
    async fn call_slow_path(
        &self,
        path: Path,
        request: Request,
        silence_timeout: Duration,
        loss_timeout: Option<Duration>,
        retry: &mut Retry,
    ) -> Result<Reply, CallError> {
        let network = self.get_network();
        let call_deadline = match self.find_transfer_timeout(retry) {
            Some(_) => retry.deadline.max(self.compute_deadline(MAX_TRANSFER_DURATION)),
            None => retry.deadline,
        };
        let mut call = pin!(self.call_path(path, request, call_deadline));
        loop {
            let start_time = network.now();
            let silence = match loss_timeout {
                Some(_) => self.watch_call(path, start_time, silence_timeout).left_future(),
                None => pending().right_future(),
            };
            let deadline = retry.deadline.min(start_time + loss_timeout.unwrap_or(silence_timeout));
            let expiry = async {
                run_until(network, deadline, silence).await;
                // TCP pauses after a packet loss, which the full queue of a slow link causes. A store does
                // not wait for that, since its failover bounds the lag.
                if !self.shared.nodes.is_in_store()
                    && !self.detect_slow_transfer(path, start_time, retry)
                {
                    let pause = self.wait_for_transfer_end(path, MAX_TRANSFER_PAUSE);
                    run_until(network, network.now() + MAX_TRANSFER_PAUSE, pause).await;
                }
            };
            if let Either::Left((result, _)) = select(&mut call, pin!(expiry)).await {
                return result;
            }
            self.restart_transfer_timeout(path, start_time, retry);
            if !self.detect_slow_transfer(path, start_time, retry)
                || network.now() >= retry.deadline
            {
                return Err(CallError::NoReply);
            }
        }
    }

    fn handle_reply(
        &self,
        path: Path,
        reply: Reply,
        send_time: MonotonicTime,
        now: MonotonicTime,
        retry: &mut Retry,
    ) -> TryResult {
        let is_unavailable = matches!(reply, Err(Error::Unavailable(_)));
        let nodes = &self.shared.nodes;
        // A proxy also answers `Unavailable` when it cannot reach the node.
        if is_unavailable && path.proxy.is_some() {
            nodes.get_health(path.node).record_failure(path, send_time, now);
        } else {
            nodes.get_health(path.node).record_reply(path, send_time, now);
        }
        if !retry.is_write && (is_unavailable || now - send_time >= SILENCE_TIMEOUT) {
            self.get_preference(path.node).set_ramp_back(now);
        }
        if let Err(Error::SlowStore(store)) = reply {
            self.get_preference(store).start_ramp(now, Duration::MAX);
        }
        match reply {
            // Sending it again would only add to the key's excess.
            Err(Error::Contended(_)) => TryResult::Final(reply),
            Err(error) if error.is_retryable() => {
                retry.may_have_effect |= is_unavailable;
                retry.exclude_node(path.node);
                retry.record_error(Some(path.node), error.clone());
                TryResult::Refused(error)
            }
            reply => TryResult::Final(reply),
        }
    }

    pub(super) async fn invalidate_route<T>(
        &self,
        key: &[u8],
        route: Route,
        retry: &mut Retry,
    ) -> Result<T, Error> {
        let now = self.get_network().now();
        let stale_since = retry.stale_route_time.unwrap_or(now);
        let invalidation = Invalidation { epoch: route.epoch, time: now, stale_since };
        self.shared.routes.write().invalidate_region(key, route.region, invalidation);
        // Most stale routes are older than the directory's. After that, it can be as stale as the cache.
        if retry.stale_route_time.is_some() {
            self.back_off(retry).await?;
            if now - stale_since >= self.get_search_delay() {
                let search = self.search_route(key, Some(route.epoch));
                Box::pin(run_until(self.get_network(), retry.deadline, search)).await;
            }
        }
        retry.stale_route_time.get_or_insert(now);
        Err(Error::StaleRoute(route.region))
    }
}
