//! Sends one request until a node serves it or the deadline passes.

use std::time::Duration;

use torpor_flow::{Cost, RetryBudget, Shedder};
use torpor_proto::request::{Reply, Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::cache::Invalidation;
use super::health::Path;
use super::tries::TryResult;
use super::{Retry, Router};
use crate::network::run_until;
use crate::route_page::{Position, Route};
use crate::{CallError, Network};

/// An operation that overloaded stores have held for this long fails, or the backlog of an overload
/// would return until its deadline.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(900);

/// Which replica of a region should get a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Leader,
    /// Any store can serve the request, and the leader is preferred.
    Coordinator,
    Nearest,
    Store(NodeId),
}

impl<N: Network> Router<N> {
    /// Sends a request to a replica of the region that holds `key`.
    ///
    /// `StaleRoute` means that the route has been invalidated, and that the caller should look it
    /// up again and call this with the same `retry`. Every other error is final.
    pub async fn call_region(
        &self,
        key: &[u8],
        route: Route,
        target: Target,
        retry: &mut Retry,
        build_request: impl Fn() -> Request,
    ) -> Reply {
        retry.policy.is_refusable &= self.caller.timeout_after_refusal.is_none();
        retry.is_write = matches!(target, Target::Leader | Target::Coordinator);
        let mut call = RegionCall { router: self, key, route, target, retry };
        // The failure handlers are boxed, so that they do not enlarge the future of every request.
        loop {
            let Some((path, now)) = self.choose_replica(call.route, target, call.retry)? else {
                Box::pin(call.start_next_pass()).await?;
                continue;
            };
            call.check_displacement(path.node, now)?;
            // A read has no effect, whatever became of its earlier tries.
            call.retry.may_have_effect &= call.retry.is_write;
            let (shedder, cost, in_flight_guard);
            let result = 'admitted: {
                let reply = {
                    let request = build_request();
                    (shedder, cost) = self.shared.nodes.get_health(path.node).get_shedder(&request);
                    if call.retry.policy.is_refusable
                        && call.retry.is_sheddable()
                        && shedder.should_shed(self.caller.client, cost, now)
                    {
                        break 'admitted None;
                    }
                    in_flight_guard = shedder.track_request(cost);
                    self.try_replica(call.route, target, path, now, request, call.retry)
                }
                .await;
                drop(in_flight_guard);
                Some(reply)
            };
            let failure = match result {
                Some(TryResult::Final(reply)) => {
                    call.record_success(path, now);
                    return reply;
                }
                failure => Box::new(failure),
            };
            Box::pin(call.handle_failure(*failure, path, now, (shedder, cost))).await?;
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
                TryResult::Refused(Error::Overloaded(_)) | TryResult::SendQueueFull => {
                    self.back_off(retry).await?
                }
                TryResult::Refused(_) | TryResult::Unanswered { .. } => {}
            }
        }
    }

    /// Sleeps before the next try. Fails if the deadline passes first.
    pub async fn back_off(&self, retry: &mut Retry) -> Result<(), Error> {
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
        self.get_network().call(path.get_first_hop(), path.wrap_request(request), deadline)
    }

    fn get_retry_budget(&self) -> &RetryBudget {
        self.shared.retry_budgets.get_budget(self.caller.client)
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

fn build_overload_error(store: NodeId) -> Error {
    Error::Overloaded(format!("store {store} is overloaded; lower the request rate"))
}

/// The state of one [`Router::call_region`]. An error from a handler ends the call.
struct RegionCall<'a, N> {
    router: &'a Router<N>,
    key: &'a [u8],
    route: Route,
    target: Target,
    retry: &'a mut Retry,
}

impl<N: Network> RegionCall<'_, N> {
    fn record_success(&self, path: Path, now: MonotonicTime) {
        let shared = &self.router.shared;
        self.router.get_retry_budget().record_success(now);
        shared.silence_pings.record_success(now);
        shared.latency_pings.record_success(now);
        if self.target == Target::Leader && path.node != self.route.stores[0] {
            shared.routes.write().set_leader(self.key, self.route.region, path.node);
        }
    }

    /// Fails a new write if the repetition of an earlier one has taken its turn at `store`.
    fn check_displacement(&self, store: NodeId, now: MonotonicTime) -> Result<(), Error> {
        let Self { router, retry, .. } = self;
        let is_new_write = retry.is_write
            && retry.policy.is_refusable
            && retry.is_first_try()
            && !retry.policy.holds_keys;
        let refusals = || &router.shared.nodes.get_health(store).refusals;
        match is_new_write && refusals().should_shed_write(router.caller.client, now) {
            true => Err(build_overload_error(store)),
            false => Ok(()),
        }
    }

    async fn start_next_pass(&mut self) -> Result<(), Error> {
        let Self { router, key, route, target, retry } = self;
        let now = router.get_network().now();
        if retry.policy.stall_deadline.take_if(|it| *it <= now).is_some() {
            let message = format!("region {} has no reachable leader", route.region);
            return Err(Error::Unavailable(message));
        }
        if retry.policy.is_refusable && !router.get_retry_budget().try_spend(Cost::default(), now) {
            retry.extend_backoff(*target == Target::Nearest);
        }
        router.back_off(retry).await?;
        retry.start_pass();
        let cached_route = router.find_cached(Position::At(key), |page, i| page.routes[i]);
        let cached_route = cached_route.filter(|new| new.region == route.region);
        *route = cached_route.ok_or(Error::StaleRoute(route.region))?;
        Ok(())
    }

    /// `result` is `None` if the request was shed instead of sent.
    async fn handle_failure(
        &mut self,
        result: Option<TryResult>,
        path: Path,
        send_time: MonotonicTime,
        (shedder, cost): (&Shedder, Cost),
    ) -> Result<(), Error> {
        let (router, key, route) = (self.router, self.key, self.route);
        if matches!(
            result,
            Some(TryResult::Unanswered { .. } | TryResult::Refused(Error::Unavailable(_)))
        ) {
            self.charge_repetition(send_time, cost).await?;
        }
        let error = match result {
            Some(TryResult::Refused(error)) => error,
            Some(TryResult::Unanswered { is_node_slow: false }) => {
                return match router.refresh_route(key, route, path.node, self.retry.deadline).await
                {
                    true => Err(Error::StaleRoute(route.region)),
                    false => Ok(()),
                };
            }
            Some(TryResult::SendQueueFull) => return router.back_off(self.retry).await,
            Some(_) => return Ok(()),
            None if router.get_retry_budget().try_spend(cost, send_time) => {
                return router.back_off(self.retry).await;
            }
            None => {
                return Err(Error::Overloaded(format!(
                    "store {} has just refused such requests; lower the request rate",
                    path.node
                )));
            }
        };
        match error {
            Error::NotLeader { leader: Some(leader), .. } => self.follow_leader(leader, path).await,
            Error::StaleRoute(_) => router.invalidate_route(key, route, self.retry).await,
            Error::Busy(_) if self.retry.policy.holds_keys || self.retry.policy.is_reservation => {
                Err(error)
            }
            Error::Overloaded(_) if self.retry.policy.holds_keys => Err(error),
            Error::Overloaded(_) => {
                let now = router.get_network().now();
                shedder.record_refusal(router.caller.client, cost, now);
                if self.retry.policy.is_refusable && !cost.is_bulk() {
                    router
                        .shared
                        .nodes
                        .get_health(path.node)
                        .refusals
                        .record_refusal(router.caller.client, now);
                }
                self.handle_overload(error, send_time, cost).await?;
                if self.target != Target::Nearest {
                    self.retry.start_pass();
                }
                Ok(())
            }
            Error::Contended(_) => {
                self.retry.start_pass();
                router.back_off(self.retry).await
            }
            _ => Ok(()),
        }
    }

    /// In an overloaded region, a try that times out counts like a refused one. Otherwise the operations
    /// of the whole timeout would collect in the client, and their repetitions would displace all work.
    async fn charge_repetition(
        &mut self,
        send_time: MonotonicTime,
        cost: Cost,
    ) -> Result<(), Error> {
        let (nodes, now) = (&self.router.shared.nodes, self.router.get_network().now());
        let mut stores = self.route.stores.into_iter();
        match stores.find(|store| {
            nodes.get_health(*store).refusals.has_client(self.router.caller.client, now)
        }) {
            Some(store) if self.retry.policy.is_refusable && !self.retry.policy.holds_keys => {
                self.handle_overload(build_overload_error(store), send_time, cost).await
            }
            _ => Ok(()),
        }
    }

    async fn follow_leader(&mut self, leader: NodeId, path: Path) -> Result<(), Error> {
        let Self { router, key, route, retry, .. } = self;
        if leader != path.node {
            retry.readmit_leader(leader);
        }
        if leader != route.stores[0] {
            if !route.set_leader(leader) {
                return router.invalidate_route(key, *route, retry).await;
            }
            router.shared.routes.write().set_leader(key, route.region, leader);
        }
        Ok(())
    }

    async fn handle_overload(
        &mut self,
        error: Error,
        send_time: MonotonicTime,
        cost: Cost,
    ) -> Result<(), Error> {
        let Self { router, target, retry, .. } = self;
        let now = router.get_network().now();
        retry.overload_wait += now - send_time;
        if router.caller.timeout_after_refusal.is_some() {
            retry.deadline = router.extend_deadline(retry.deadline);
            retry.extend_backoff(*target == Target::Nearest);
        }
        // After a try with an unknown outcome, only another try can tell the caller what happened.
        // A reservation just expires.
        if retry.policy.is_refusable
            && (retry.overload_wait >= MAX_OVERLOAD_WAIT
                || !router.get_retry_budget().try_spend(cost, now))
        {
            if !retry.may_have_effect || !retry.is_write || retry.policy.is_reservation {
                return Err(error);
            }
            router
                .shared
                .nodes
                .get_health(self.route.stores[0])
                .refusals
                .record_excess_repetition(now);
            retry.extend_backoff(true);
        }
        router.back_off(retry).await
    }
}
