//! Passes another node's request to the placement service. Only that node retries.
//!
//! The first answer of a member ends a relay, also if it is a refusal. Another path is tried only while
//! a member answers no call at all, and a circuit breaker admits that. So the requests that one store
//! adds do not follow the number of its callers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, WeakShared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::request::{Reply, Request};
use torpor_proto::{Error, MonotonicTime, NodeId};

use super::health::SILENCE_TIMEOUT;
use super::{Retry, Router};
use crate::Network;
use crate::network::run_until;

/// How long a read collects further callers, if they already overlap.
const BATCH_DELAY: Duration = Duration::from_millis(20);

type ReplyFuture = BoxFuture<'static, Reply>;

struct SharedRead {
    request: PlacementRequest,
    is_sent: Arc<AtomicBool>,
    reply: WeakShared<ReplyFuture>,
}

pub struct PlacementRelay {
    timeout: Duration,
    /// The reads in progress, the newest last.
    reads: Mutex<Vec<SharedRead>>,
    /// When each member last refused a request, or was late. The caller's next try prefers another.
    failure_times: Mutex<BTreeMap<NodeId, MonotonicTime>>,
}

impl PlacementRelay {
    /// `timeout` bounds the wait for a member's answer.
    pub fn new(timeout: Duration) -> Arc<Self> {
        Arc::new(Self { timeout, reads: Mutex::default(), failure_times: Mutex::default() })
    }

    pub async fn relay_request<N: Network>(
        self: &Arc<Self>,
        router: &Router<N>,
        request: PlacementRequest,
    ) -> Reply {
        match request {
            PlacementRequest::GetTopology
            | PlacementRequest::GetTopologyAbove(_)
            | PlacementRequest::GetRoutes { .. }
            | PlacementRequest::GetRoutesOfRanges { .. }
            | PlacementRequest::GetRoutesAround(_)
            | PlacementRequest::GetRouteIndex => self.join_read(router, request).await,
            // Equal requests of two callers can need different answers.
            _ => self.call_member(router, request).await,
        }
    }

    /// Equal reads share the next call, so that no answer is staler for it.
    fn join_read<N: Network>(
        self: &Arc<Self>,
        router: &Router<N>,
        request: PlacementRequest,
    ) -> Shared<ReplyFuture> {
        let mut reads = self.reads.lock();
        reads.retain(|read| read.reply.upgrade().is_some());
        let latest = reads.iter().rfind(|read| read.request == request);
        let previous_reply = latest.and_then(|read| read.reply.upgrade());
        if let Some(reply) = &previous_reply
            && latest.is_some_and(|read| !read.is_sent.load(Ordering::SeqCst))
        {
            return reply.clone();
        }
        let is_sent = Arc::new(AtomicBool::new(false));
        let call = {
            let (relay, router) = (self.clone(), router.clone());
            let (request, is_sent) = (request.clone(), is_sent.clone());
            async move {
                if let Some(reply) = previous_reply {
                    let network = router.get_network();
                    run_until(network, network.now() + SILENCE_TIMEOUT, reply).await;
                    network.sleep_until(network.now() + BATCH_DELAY).await;
                }
                is_sent.store(true, Ordering::SeqCst);
                relay.call_member(&router, request).await
            }
        };
        let reply = call.boxed().shared();
        reads.extend(reply.downgrade().map(|reply| SharedRead { request, is_sent, reply }));
        reply
    }

    async fn call_member<N: Network>(
        &self,
        router: &Router<N>,
        request: PlacementRequest,
    ) -> Reply {
        let (network, nodes) = (router.get_network(), &router.shared.nodes);
        let deadline = network.now() + self.timeout;
        let members = self.list_members(router, &request);
        let (mut retry, mut calls) = (Retry::new(deadline), FuturesUnordered::new());
        let mut is_member_slow = false;
        loop {
            let send_time = network.now();
            let next_path = (!is_member_slow)
                .then(|| retry.choose_path(network, nodes, &members, false, send_time))
                .flatten();
            let mut wait_end = deadline;
            if let Some(path) = next_path {
                retry.exclude_path(path);
                let call =
                    router.call_path(path, Request::Placement(request.clone().into()), deadline);
                calls.push(call.map(move |result| (path, send_time, result)));
                wait_end = send_time + nodes.get_health(path.node).get_silence_timeout();
            }
            let (path, send_time, result) = match run_until(network, wait_end, calls.next()).await {
                Some(Some((path, send_time, result))) => (path, send_time, result.ok()),
                None if let Some(path) = next_path => (path, send_time, None),
                Some(None) | None => {
                    let message = "this store reaches no placement member; check `torpor status`";
                    return Err(Error::Unavailable(message.into()));
                }
            };
            let (health, now) = (nodes.get_health(path.node), network.now());
            if result.as_ref().is_none_or(|reply| reply.as_ref().is_err_and(Error::is_retryable)) {
                self.failure_times.lock().insert(path.node, now);
            }
            match result {
                // A proxy also answers `Unavailable` when it cannot reach the member.
                Some(reply @ Err(Error::Unavailable(_))) if path.proxy.is_some() => {
                    health.record_failure(path, send_time, now);
                    return reply;
                }
                Some(reply) => {
                    health.record_reply(path, send_time, now);
                    return reply;
                }
                None => is_member_slow |= health.record_failure(path, send_time, now),
            }
        }
    }

    fn list_members<N: Network>(
        &self,
        router: &Router<N>,
        request: &PlacementRequest,
    ) -> Vec<NodeId> {
        let mut members = router.list_candidates(request);
        router.demote_slow_nodes(&mut members);
        let (now, mut failure_times) = (router.get_network().now(), self.failure_times.lock());
        failure_times.retain(|_, time| now - *time < self.timeout);
        members.sort_by_key(|member| failure_times.get(member).copied());
        members
    }
}
