//! The router's [`Network`], over `Direct` gRPC streams.
//!
//! - [`discovery`] finds the cluster through its endpoints, and [`rediscovery`] repeats that.
//! - A [`link`] keeps one working connection to a node, and dials on demand.
//! - A [`connection`] batches requests, waits for credit, matches replies and enforces deadlines.
//! - [`dial`] opens the gRPC [`stream`].

mod adaptive_timeout;
mod clock;
mod connection;
mod counters;
mod dial;
mod discovery;
mod link;
mod outbox;
mod redial;
mod rediscovery;
mod silence;
mod stream;
#[cfg(test)]
mod tests;
mod transfer;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::Either;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use torpor_api::direct::Handshake;
use torpor_api::service_class::ServiceHeaders;
use torpor_proto::placement::{NodeInfo, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::request::{Reply, Request, Response};
use torpor_proto::{ClusterId, Error, MonotonicTime, NodeId};
use torpor_routing::{CallError, CreditState, Network, PingBudget, ProbeState};

use self::adaptive_timeout::AdaptiveTimeout;
use self::clock::Clock;
use self::connection::CallLimits;
pub use self::counters::{count_dials, count_pings};
use self::dial::Target;
use self::link::{Link, LinkState};
use self::redial::RedialQueue;
use self::rediscovery::Rediscovery;
use crate::{ClientConfig, Credentials};

/// A node that has sent nothing for this long is skipped, and dialed again at this interval.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

/// The connections of one [`Client`](crate::Client).
pub struct DirectNetwork {
    cluster: ClusterId,
    credentials: Option<Credentials>,
    service_headers: ServiceHeaders,
    clock: Arc<Clock>,
    silence_timeout: Arc<AdaptiveTimeout>,
    ping_budget: Arc<PingBudget>,
    runtime: Handle,
    nodes: RwLock<FxHashMap<NodeId, Arc<NodeLinks>>>,
    redials: Arc<RedialQueue>,
    rediscovery: Rediscovery,
}

struct NodeLinks {
    advertised_address: String,
    requests: Link,
    /// Separate, so that large feed frames delay no read and no commit.
    feed_polls: Link,
    slow_transfer_time: Arc<AtomicU64>,
}

impl DirectNetwork {
    /// Fetches the topology from the first endpoint that answers.
    pub(crate) async fn connect(config: &ClientConfig) -> Result<(Self, Topology), Error> {
        let service_headers = config.build_service_headers()?;
        let discovery = discovery::discover_cluster(config).await?;
        let topology = discovery.topology;
        let network = Self {
            cluster: topology.cluster,
            credentials: config.credentials.clone(),
            service_headers,
            clock: discovery.clock,
            silence_timeout: discovery.silence_timeout,
            ping_budget: discovery.ping_budget,
            runtime: Handle::current(),
            nodes: RwLock::default(),
            redials: Arc::default(),
            rediscovery: Rediscovery::new(config, topology.cluster),
        };
        let mut nodes = network.nodes.write();
        // The first request does not wait for a skipped endpoint a second time.
        for node in &topology.nodes {
            let address = &node.addresses.client;
            if discovery.skipped_addresses.contains(address) {
                nodes.insert(node.id, network.create_links(node, address, LinkState::Unreachable));
            }
        }
        // The endpoint is known to work from here, whatever address its node advertises.
        if let Some(node) = topology.nodes.iter().find(|node| Some(node.id) == discovery.node) {
            let state = LinkState::Connected(discovery.connection);
            nodes.insert(node.id, network.create_links(node, &discovery.address, state));
        }
        drop(nodes);
        Ok((network, topology))
    }

    async fn dial_and_call(
        &self,
        node: NodeId,
        request: Request,
        limits: CallLimits,
    ) -> Result<Reply, CallError> {
        let links = self.nodes.read().get(&node).cloned().ok_or(CallError::NotSent)?;
        let link = links.select_link(&request);
        let result = link.call(&request, limits).await;
        if let Request::Placement(request) = &request
            && matches!(**request, PlacementRequest::GetTopologyAbove(_))
        {
            let last_node = self.nodes.read().keys().max().copied();
            if matches!(result, Ok(Ok(_))) {
                self.rediscovery.end_outage();
            } else if let Some(topology) = self.rediscovery.handle_failure(&self.runtime, last_node)
            {
                return Ok(Ok(Response::Placement(PlacementResponse::Topology(topology).into())));
            }
        }
        match result {
            Err(CallError::NotSent) => self.find_tls_error(link).map(Err).ok_or(CallError::NotSent),
            result => result,
        }
    }

    /// Returns a final error if TLS refuses `link` and another node, and no node is connected. Retries
    /// would hide the cause, and a feed retries without a limit. One refusing node is only skipped.
    fn find_tls_error(&self, link: &Link) -> Option<Error> {
        let (cause, nodes) = (link.find_tls_refusal()?, self.nodes.read());
        let count_nodes = |is_match: fn(&Link) -> bool| {
            nodes.values().filter(|it| is_match(&it.requests) || is_match(&it.feed_polls)).count()
        };
        (count_nodes(Link::is_connected) == 0
            && count_nodes(|it| it.find_tls_refusal().is_some()) >= 2)
            .then(|| Error::PermissionDenied(format!("the TLS handshake failed ({cause})")))
    }

    fn create_links(&self, node: &NodeInfo, address: &str, state: LinkState) -> Arc<NodeLinks> {
        let expected = Handshake { cluster: Some(self.cluster), node: Some(node.id) };
        let target = Target {
            address: address.to_owned(),
            expected,
            is_feed: false,
            service_headers: self.service_headers.clone(),
            accept_time: Arc::default(),
            credentials: self.credentials.clone(),
            clock: self.clock.clone(),
            silence_timeout: self.silence_timeout.clone(),
            ping_budget: self.ping_budget.clone(),
            slow_transfer_time: match &state {
                LinkState::Connected(connection) => connection.slow_transfer_time.clone(),
                LinkState::Disconnected | LinkState::Unreachable => Arc::default(),
            },
        };
        Arc::new(NodeLinks {
            advertised_address: node.addresses.client.clone(),
            slow_transfer_time: target.slow_transfer_time.clone(),
            requests: Link::new(&self.runtime, &self.redials, target.clone(), state),
            feed_polls: Link::new(
                &self.runtime,
                &self.redials,
                Target { is_feed: true, ..target },
                LinkState::Disconnected,
            ),
        })
    }
}

impl NodeLinks {
    fn select_link(&self, request: &Request) -> &Link {
        match request {
            Request::PollFeed(_) => &self.feed_polls,
            Request::Forward { request, .. } => self.select_link(request),
            _ => &self.requests,
        }
    }
}

impl Network for DirectNetwork {
    const DETECTS_SILENCE: bool = true;

    fn call(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<Reply, CallError>> + Send {
        self.call_until_silent(node, request, deadline, None)
    }

    fn call_until_silent(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
        silence_timeout: Option<Duration>,
    ) -> impl Future<Output = Result<Reply, CallError>> + Send {
        let limits = CallLimits { deadline, silence_timeout };
        if !matches!(request, Request::Placement(_))
            && let Some(links) = self.nodes.read().get(&node)
            && let Some(Ok(reply)) = links.select_link(&request).try_submit(&request, limits)
        {
            return Either::Left(reply);
        }
        // Boxed, so that this rare path does not enlarge the future of every call.
        Either::Right(Box::pin(self.dial_and_call(node, request, limits)))
    }

    fn send_request(&self, node: NodeId, request: Request, deadline: MonotonicTime) {
        let limits = CallLimits { deadline, silence_timeout: None };
        if let Some(links) = self.nodes.read().get(&node) {
            _ = links.requests.try_submit(&request, limits);
        }
    }

    fn sleep_until(&self, deadline: MonotonicTime) -> impl Future<Output = ()> + Send {
        tokio::time::sleep_until(self.clock.convert_to_instant(deadline).into())
    }

    fn now(&self) -> MonotonicTime {
        self.clock.get_time()
    }

    fn get_unix_ms(&self) -> u64 {
        clock::get_unix_ms()
    }

    fn get_cluster_ms(&self) -> u64 {
        self.clock.get_cluster_ms()
    }

    fn has_cluster_time(&self) -> bool {
        self.clock.has_cluster_time()
    }

    fn get_transfer_time(&self, node: NodeId) -> MonotonicTime {
        let nodes = self.nodes.read();
        nodes.get(&node).map(|links| links.requests.get_transfer_time()).unwrap_or_default()
    }

    fn get_probe_state(&self, node: NodeId) -> Option<ProbeState> {
        self.nodes.read().get(&node).map(|links| links.requests.get_probe_state())
    }

    fn get_credit_state(&self, node: NodeId) -> CreditState {
        self.nodes
            .read()
            .get(&node)
            .map(|links| links.requests.get_credit_state())
            .unwrap_or_default()
    }

    fn get_slow_transfer_time(&self, node: NodeId) -> MonotonicTime {
        let nodes = self.nodes.read();
        MonotonicTime(nodes.get(&node).map_or(0, |links| links.slow_transfer_time.load(Relaxed)))
    }

    fn get_random(&self) -> u64 {
        rand::random()
    }

    fn learn_topology(&self, topology: &Topology) {
        let mut nodes = self.nodes.write();
        nodes.retain(|node, _| !topology.is_removed(*node));
        for node in &topology.nodes {
            let address = &node.addresses.client;
            if nodes.get(&node.id).is_none_or(|links| links.advertised_address != *address) {
                nodes.insert(node.id, self.create_links(node, address, LinkState::Disconnected));
            }
        }
    }
}
