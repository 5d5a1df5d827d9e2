//! Sends a request once, and records what that shows about the node.
//!
//! A future is as large as its rarest branch, and is copied at each level of a call. So the branches
//! that a healthy cluster does not take are boxed, and no future holds a request that it has passed on.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, pending, select};
use torpor_flow::CreditCharge;
use torpor_proto::request::{RegionOperation, RegionRequest, Reply, Request, Response};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::health::{PING_DELAY, Path, SILENCE_TIMEOUT};
use super::keep_alive::find_large_txn;
use super::pings::is_watched_request;
use super::{MAX_TRANSFER_DURATION, Retry, Router, Target};
use crate::network::run_until;
use crate::route_page::Route;
use crate::{CallError, Network, ProbeState};

/// A store answers a region's request sooner than this, also after a wait for a key. So a request is
/// sent again to a store that is not silent only if it or its reply was lost.
const LOSS_TIMEOUT: Duration = Duration::from_secs(5);
/// A large request gets longer: its transfer time at 1.6 Mbit/s.
const LOSS_TIMEOUT_PER_COST: Duration = Duration::from_micros(500);
const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(2);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(75);

/// How one try ended.
pub(super) enum TryResult {
    /// A response, or an error that no retry can change.
    Final(Reply),
    Refused(Error),
    /// The try has waited for credit until too little time was left. It has not left this process.
    NoCredit(Error),
    Unanswered {
        is_node_slow: bool,
    },
}

pub(super) fn build_credit_error(store: NodeId) -> Error {
    Error::Overloaded(format!(
        "store {store} is overloaded, and the request would miss its timeout; lower the request rate"
    ))
}

/// Returns whether a request that had waited for credit has left on `path` since `start_time`.
fn has_credit_progress(network: &impl Network, path: Path, start_time: MonotonicTime) -> bool {
    let node = path.get_first_hop();
    network.get_credit_state(node).release_time > start_time
        && network.get_probe_state(node) != Some(ProbeState::Failed)
}

impl<N: Network> Router<N> {
    /// Is `try_path`, with the pings and the keep-alives that are due. A try at a suspected leader ends
    /// when that is replaced.
    pub(super) fn try_replica(
        &self,
        route: Route,
        target: Target,
        path: Path,
        now: MonotonicTime,
        mut request: Request,
        retry: &mut Retry,
    ) -> impl Future<Output = TryResult> {
        if let Request::Region(request) = &mut request {
            request.has_alternative = target == Target::Nearest && retry.is_first_try();
        }
        let probed_stores = self.claim_latency_probes(&route.stores, path.node, now);
        // Only once, because a stale follower would otherwise end every try.
        let is_abandonable = target == Target::Leader
            && !retry.has_abandoned_try()
            && self.shared.nodes.get_health(path.node).direct.is_suspected();
        let large_txn = find_large_txn(&request);
        if probed_stores.is_empty() && !is_abandonable && large_txn.is_none() {
            return Either::Left(self.try_path(path, now, request, retry));
        }
        let observation = async move {
            self.probe_latencies(probed_stores).await;
            match is_abandonable {
                true => self.wait_for_other_leader(&route, path.node).await,
                false => pending().await,
            }
        };
        Either::Right(Box::pin(async move {
            let call = async {
                let call = self.try_path(path, now, request, retry);
                match large_txn {
                    Some(txn) => self.run_with_keep_alives(path, txn, call).await,
                    None => call.await,
                }
            };
            let leader = match select(pin!(observation), pin!(call)).await {
                Either::Left((leader, _)) => leader,
                Either::Right((result, _)) => return result,
            };
            retry.record_abandoned_try(path);
            let error = Error::NotLeader { region: route.region, leader: Some(leader) };
            retry.record_error(Some(path.node), error.clone());
            TryResult::Refused(error)
        }))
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

    pub(super) fn try_path(
        &self,
        path: Path,
        send_time: MonotonicTime,
        mut request: Request,
        retry: &mut Retry,
    ) -> impl Future<Output = TryResult> {
        let health = self.shared.nodes.get_health(path.node);
        let silence_timeout = retry.scale_timeout(path, health.get_silence_timeout());
        let try_deadline = send_time + silence_timeout;
        // A coordinator names the client of its transaction.
        if request.get_client() == Default::default() {
            request.set_client(self.caller.client);
        }
        self.caller.service_class.into_iter().for_each(|class| request.set_service_class(class));
        if let Request::Region(request) = &mut request {
            request.required_grant = self.caller.required_grant;
        }
        request.set_timeout(retry.take_store_timeout(send_time));
        let is_watched = is_watched_request(&request);
        let loss_timeout = is_watched.then(|| {
            let cost = CreditCharge::from_request(&request).map_or(0, |charge| charge.cost.0);
            LOSS_TIMEOUT.max(LOSS_TIMEOUT_PER_COST * cost as u32)
        });
        let needs_pings = is_watched && !(N::DETECTS_SILENCE && path.proxy.is_none());
        let call = if self.should_outlast_transfer(path, retry, send_time) {
            Either::Left(Box::new((request, loss_timeout)))
        } else {
            let deadline = loss_timeout.map_or(try_deadline, |timeout| send_time + timeout);
            Either::Right(self.get_network().call_until_silent(
                path.get_first_hop(),
                path.wrap_request(request),
                deadline.min(retry.deadline),
                is_watched.then_some(silence_timeout),
            ))
        };
        async move {
            let result = match call {
                Either::Left(slow_call) => {
                    Box::pin(self.call_slow_path(
                        path,
                        slow_call.0,
                        silence_timeout,
                        slow_call.1,
                        retry,
                    ))
                    .await
                }
                Either::Right(call) if needs_pings => {
                    let silence = Box::pin(self.watch_call(path, send_time, silence_timeout));
                    match select(pin!(call), silence).await {
                        Either::Left((result, _)) => result,
                        Either::Right(_) => Err(CallError::NoReply),
                    }
                }
                Either::Right(call) => call.await,
            };
            let now = self.get_network().now();
            if self.restart_transfer_timeout(path, send_time, retry) {
                retry.record_extended_try();
            }
            let error = match result {
                Ok(reply) => return self.handle_reply(path, reply, send_time, now, retry),
                Err(error) => error,
            };
            Box::pin(self.handle_call_error(path, error, send_time, try_deadline, retry)).await
        }
    }

    async fn handle_call_error(
        &self,
        path: Path,
        call_error: CallError,
        send_time: MonotonicTime,
        try_deadline: MonotonicTime,
        retry: &mut Retry,
    ) -> TryResult {
        let (health, now) = (self.shared.nodes.get_health(path.node), self.get_network().now());
        let message = match call_error {
            CallError::NotSent => "the node is unreachable; check `torpor status`",
            CallError::NoReply => "the node did not answer; check `torpor status`",
            CallError::NoCredit => {
                let error = build_credit_error(path.get_first_hop());
                retry.record_error(Some(path.get_first_hop()), error.clone());
                retry.deadline = self.extend_deadline(retry.deadline);
                return TryResult::NoCredit(error);
            }
        };
        if call_error == CallError::NoReply {
            retry.record_unanswered_try();
            // The wait for credit has used up the try's time, which says nothing about the node.
            if now >= retry.deadline && has_credit_progress(self.get_network(), path, send_time) {
                let node = path.get_first_hop();
                retry.record_error(Some(node), build_credit_error(node));
                retry.deadline = self.extend_deadline(retry.deadline);
                return TryResult::Unanswered { is_node_slow: true };
            }
        }
        retry.exclude_path(path);
        self.detect_slow_transfer(path, send_time, retry);
        if now >= retry.deadline && now - send_time < SILENCE_TIMEOUT {
            // The operation's own deadline cut the try short, which says nothing about the node.
            return TryResult::Unanswered { is_node_slow: false };
        }
        retry.record_error(Some(path.node), Error::Unavailable(message.into()));
        if now >= try_deadline {
            retry.record_timeout(path);
        }
        let was_suspected = path.proxy.is_none() && health.direct.is_suspected();
        let is_node_slow = health.record_failure(path, send_time, now);
        // Only a failed probe pays for this, so that a first failover is not delayed.
        if was_suspected {
            self.refresh_addresses(retry.deadline).await;
        }
        TryResult::Unanswered { is_node_slow }
    }

    /// Makes a call whose timeouts start again whenever a slow transfer, or the queue for credit, has
    /// advanced during them.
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
            let may_wait_for_credit = has_credit_progress(network, path, start_time);
            if may_wait_for_credit {
                retry.deadline = self.extend_deadline(retry.deadline);
            }
            if !(may_wait_for_credit || self.detect_slow_transfer(path, start_time, retry))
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
        if !retry.is_write() && (is_unavailable || now - send_time >= SILENCE_TIMEOUT) {
            self.get_preference(path.node).set_ramp_back(now);
        }
        if let Err(Error::SlowStore(store)) = reply {
            self.get_preference(store).start_ramp(now, Duration::MAX);
        }
        match reply {
            // Sending it again would only add to the key's excess, unless an earlier try's outcome is unknown.
            Err(Error::Contended(_))
                if !(self.caller.is_refusable(retry) && retry.may_have_effect()) =>
            {
                TryResult::Final(reply)
            }
            Err(error) if error.is_retryable() => {
                if is_unavailable {
                    retry.record_unanswered_try();
                }
                retry.exclude_node(path.node);
                retry.record_error(Some(path.node), error.clone());
                TryResult::Refused(error)
            }
            reply => TryResult::Final(reply),
        }
    }
}
