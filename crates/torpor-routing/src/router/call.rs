//! Sends one request until a node serves it or the deadline passes.

use std::time::Duration;

use futures::future::OptionFuture;
use torpor_flow::{CreditCharge, CreditTuning, Rank, RetryBudget};
use torpor_proto::request::{Reply, Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::cache::Invalidation;
use super::health::Path;
use super::throttles::ThrottlePermit;
use super::tries::{TryResult, build_credit_error};
use super::{Retry, Router};
use crate::network::run_until;
use crate::route_page::{Position, Route};
use crate::{CallError, Network};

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
        let mut call =
            RegionCall { router: self, key, route, target, retry, permit: None, stall_time: None };
        // The rare branches are boxed, so that they do not enlarge the future of every request.
        loop {
            call.retry.start_try(matches!(target, Target::Leader | Target::Coordinator));
            let Some((path, mut now)) = self.choose_replica(call.route, target, call.retry)? else {
                Box::pin(call.start_next_pass()).await?;
                continue;
            };
            if self.shared.nodes.get_health(path.node).throttles.may_be_active(now) {
                match Box::pin(call.acquire_permit(path, now, build_request())).await? {
                    Some(time) => now = time,
                    None => continue,
                }
            }
            let failure = match self
                .try_replica(call.route, target, path, now, build_request(), call.retry)
                .await
            {
                TryResult::Final(reply) => {
                    call.record_success(path, now);
                    return reply;
                }
                failure => Box::new(failure),
            };
            if matches!(*failure, TryResult::Refused(Error::Overloaded(_))) {
                call.record_overload(path, &build_request());
            } else {
                call.permit = None;
            }
            Box::pin(call.handle_failure(*failure, path)).await?;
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
                TryResult::Refused(Error::Overloaded(_)) | TryResult::NoCredit(_) => {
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
        let first_stale_time = retry.record_stale_route(now);
        let stale_since = first_stale_time.unwrap_or(now);
        let invalidation = Invalidation { epoch: route.epoch, time: now, stale_since };
        self.shared.routes.write().invalidate_region(key, route.region, invalidation);
        // Most stale routes are older than the directory's. After that, it can be as stale as the cache.
        if first_stale_time.is_some() {
            self.back_off(retry).await?;
            if now - stale_since >= self.get_search_delay() {
                let search = self.search_route(key, Some(route.epoch));
                Box::pin(run_until(self.get_network(), retry.deadline, search)).await;
            }
        }
        Err(Error::StaleRoute(route.region))
    }
}

/// The state of one [`Router::call_region`]. An error from a handler ends the call.
struct RegionCall<'a, N: Network> {
    router: &'a Router<N>,
    key: &'a [u8],
    route: Route,
    target: Target,
    retry: &'a mut Retry,
    /// Of the current try. A refused one keeps it during its backoff, which paces the waiting requests too.
    permit: Option<Box<ThrottlePermit<'a, N>>>,
    /// When the first pass of a write failed.
    stall_time: Option<MonotonicTime>,
}

impl<N: Network> RegionCall<'_, N> {
    fn record_success(&self, path: Path, now: MonotonicTime) {
        let shared = &self.router.shared;
        self.permit.iter().for_each(|permit| permit.record_success());
        self.router.get_retry_budget().record_success(now);
        if self.stall_time.is_some() {
            shared.stalled_writes.record_success();
        }
        shared.silence_pings.record_success(now);
        shared.latency_pings.record_success(now);
        if self.target == Target::Leader && path.node != self.route.stores[0] {
            shared.routes.write().set_leader(self.key, self.route.region, path.node);
        }
    }

    /// Waits if the node has recently refused such requests of this client. Returns the current time, or
    /// `None` if the caller must choose a node again.
    async fn acquire_permit(
        &mut self,
        path: Path,
        now: MonotonicTime,
        request: Request,
    ) -> Result<Option<MonotonicTime>, Error> {
        let Self { router, retry, .. } = self;
        let (network, health) = (router.get_network(), router.shared.nodes.get_health(path.node));
        // Other transactions may be waiting for its keys.
        let is_exempt = retry.get_policy().holds_keys
            || Rank::from_request(&request) == Rank::Continuation && !retry.has_overload();
        let charge = CreditCharge::from_request(&request).filter(|_| !is_exempt);
        drop(request);
        let arrival_time = retry.record_throttle(now);
        let timeout =
            router.caller.timeout_after_refusal.is_none().then(|| retry.deadline - arrival_time);
        let permit = charge.and_then(|it| {
            health.throttles.request_permit(
                network,
                router.caller.client,
                it,
                timeout,
                arrival_time,
            )
        });
        self.permit = permit.map(Box::new);
        let Some(permit) = self.permit.as_mut().filter(|permit| !permit.is_granted()) else {
            return Ok(Some(now));
        };
        match timeout {
            Some(timeout) => {
                let margin = CreditTuning::compute_refusal_margin(timeout, Duration::ZERO);
                run_until(network, arrival_time + (timeout - margin), permit.wait_for_decision())
                    .await;
            }
            None => permit.wait_for_decision().await,
        }
        if !permit.is_granted() {
            self.permit = None;
            let result = TryResult::NoCredit(build_credit_error(path.node));
            return self.handle_failure(result, path).await.map(|()| None);
        }
        retry.deadline = router.extend_deadline(retry.deadline);
        if let Some(timeout) = timeout {
            let now = network.now();
            retry.limit_next_try(now + permit.compute_store_timeout(timeout, now - arrival_time));
        }
        self.permit.take_if(|_| health.get_breaker(path).is_suspected());
        self.permit.as_ref().map(|_| router.check_deadline(retry)).transpose()
    }

    fn record_overload(&mut self, path: Path, request: &Request) {
        let (router, now) = (self.router, self.router.get_network().now());
        self.retry
            .record_overload(self.permit.as_ref().map_or(0, |permit| permit.record_refusal()));
        self.retry.deadline = router.extend_deadline(self.retry.deadline);
        if let Some(CreditCharge { class, .. }) = CreditCharge::from_request(request) {
            let throttles = &router.shared.nodes.get_health(path.node).throttles;
            throttles.record_refusal(router.caller.client, class, now);
        }
    }

    async fn start_next_pass(&mut self) -> Result<(), Error> {
        let Self { router, key, route, target, retry, stall_time, .. } = self;
        let now = router.get_network().now();
        if retry.claim_stall(now) {
            let message = format!("region {} has no reachable leader", route.region);
            return Err(Error::Unavailable(message));
        }
        let stall_time = (*target != Target::Nearest).then(|| *stall_time.get_or_insert(now));
        let mut wait = None;
        if router.caller.is_refusable(retry) && !router.get_retry_budget().try_spend(now) {
            retry.extend_backoff(*target == Target::Nearest);
            let (writes, network) = (&router.shared.stalled_writes, router.get_network());
            wait = stall_time.map(|time| writes.start_wait(network, time, retry.deadline));
        }
        router.back_off(retry).await?;
        OptionFuture::from(wait).await;
        retry.start_pass();
        let cached_route = router.find_cached(Position::At(key), |page, i| page.routes[i]);
        let cached_route = cached_route.filter(|new| new.region == route.region);
        *route = cached_route.ok_or(Error::StaleRoute(route.region))?;
        Ok(())
    }

    async fn handle_failure(&mut self, result: TryResult, path: Path) -> Result<(), Error> {
        let (router, key, route, policy) =
            (self.router, self.key, self.route, *self.retry.get_policy());
        let error = match result {
            TryResult::Refused(error) => error,
            TryResult::Unanswered { is_node_slow: false } => {
                return match router.refresh_route(key, route, path.node, self.retry.deadline).await
                {
                    true => Err(Error::StaleRoute(route.region)),
                    false => Ok(()),
                };
            }
            // After a try with an unknown outcome, only another try can tell the caller what happened.
            // A reservation just expires.
            TryResult::NoCredit(error) => {
                self.retry.record_error(Some(path.node), error.clone());
                let is_definite = !self.retry.may_have_effect() || policy.is_reservation;
                return match router.caller.is_refusable(self.retry) && is_definite {
                    true => Err(error),
                    false => router.back_off(self.retry).await,
                };
            }
            TryResult::Final(_) | TryResult::Unanswered { .. } => return Ok(()),
        };
        match error {
            Error::NotLeader { leader: Some(leader), .. } => self.follow_leader(leader, path).await,
            Error::StaleRoute(_) => router.invalidate_route(key, route, self.retry).await,
            Error::Busy(_) if policy.holds_keys || policy.is_reservation => Err(error),
            Error::Overloaded(_) if policy.holds_keys => Err(error),
            Error::Overloaded(_) | Error::Contended(_) => {
                if self.target != Target::Nearest {
                    self.retry.start_pass();
                }
                router.back_off(self.retry).await?;
                self.permit = None;
                Ok(())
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
}
