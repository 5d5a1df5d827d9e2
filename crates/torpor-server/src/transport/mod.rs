//! The peer transport: one framed connection for each pair of nodes and lane, opened on demand.
//!
//! It may lose, delay or reorder messages, but never duplicates one. Sending never blocks.

mod calls;
mod dial_schedule;
mod dialer;
pub mod frame;
mod handshake;
mod link;
mod reader;
mod send_queue;
mod stream;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, timeout, timeout_at};
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::placement::{NodeRole, PlacementRequest};
use torpor_proto::request::{Reply, Request};
use torpor_proto::version::LocalVersion;
use torpor_proto::{ClusterId, Key, MonotonicTime, NodeId, codec};
use torpor_routing::CallError;
use torpor_tls::{Credentials, is_tls_error};
use torpor_witness::Stamp;

use self::calls::PendingCalls;
use self::dial_schedule::PeerImportance;
use self::dialer::Dialer;
pub use self::frame::Frame;
use self::frame::FrameError;
use self::handshake::{HANDSHAKE_TIMEOUT, HandshakeError};
use self::link::ConnectionRank;
pub use self::link::Link;
pub use self::send_queue::SendQueue;
use self::stream::ByteStream;
use crate::clock;
use crate::data_directory::Membership;
use crate::descriptors::DescriptorBudget;
use crate::event_loop::EventLoop;
use crate::metrics::{Metric, Metrics};
use crate::topology::TopologyCache;

const CHECKS_PER_SILENCE_TIMEOUT: u32 = 6;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// A node that waits for a peer dials it again within this time.
const MISMATCH_EXPIRY: Duration = Duration::from_secs(5);
/// Sharing a shorter key takes more memory than copying it.
const MIN_SHARED_BOUND_BYTES: usize = 128;

pub trait FrameHandler: Send + Sync {
    /// Returns the first message of a new connection to `peer`.
    fn create_handshake(&self, peer: NodeId) -> NodeMessage;

    /// Runs on a thread that reads other connections too, so it must not block.
    fn handle_frames(&self, from: NodeId, lane: Lane, frames: Vec<Frame>);

    /// No process listens at the address of `peer`.
    fn handle_refused_connection(&self, _peer: NodeId) {}

    /// Returns whether this node may wait for any peer to confirm its disk.
    fn is_starting(&self) -> bool {
        false
    }

    /// Returns the generation of the placement service, if `peer` must be told that it was removed.
    fn find_fencing_generation(&self, _peer: NodeId) -> Option<u32> {
        None
    }

    /// A peer that serves in `generation` has reported the removal of this node.
    fn handle_fence(&self, _generation: u32) {}
}

/// What this node shows in a handshake.
pub struct LocalNode {
    pub membership: Membership,
    pub credentials: Option<Credentials>,
    pub version: LocalVersion,
}

/// The threads that read and write the links.
pub struct TransportThreads {
    /// For [`Lane::Worker`].
    pub event_loops: Vec<Arc<EventLoop>>,
    /// For [`Lane::Control`].
    pub control_runtime: Handle,
    /// For the other lanes, and for every handshake.
    pub runtime: Handle,
}

pub struct Transport {
    cluster: ClusterId,
    node: NodeId,
    credentials: Option<Credentials>,
    version: LocalVersion,
    runtime: Handle,
    control_runtime: Handle,
    event_loops: Vec<Arc<EventLoop>>,
    metrics: Arc<Metrics>,
    topology: Arc<TopologyCache>,
    handler: OnceLock<Arc<dyn FrameHandler>>,
    stamp: RwLock<Stamp>,
    links: RwLock<FxHashMap<NodeId, Vec<Arc<Link>>>>,
    calls: PendingCalls,
    last_refusal_log: Mutex<Option<Instant>>,
    last_mismatch: Mutex<Option<(Instant, String)>>,
}

impl Transport {
    pub fn new(
        LocalNode { membership, credentials, version }: LocalNode,
        stamp: Stamp,
        topology: Arc<TopologyCache>,
        metrics: Arc<Metrics>,
        TransportThreads { event_loops, control_runtime, runtime }: TransportThreads,
    ) -> Arc<Self> {
        Arc::new(Self {
            cluster: membership.cluster,
            node: membership.node,
            credentials,
            version,
            runtime,
            control_runtime,
            event_loops,
            metrics,
            topology,
            handler: OnceLock::new(),
            stamp: RwLock::new(stamp),
            links: RwLock::default(),
            calls: PendingCalls::new(),
            last_refusal_log: Mutex::new(None),
            last_mismatch: Mutex::new(None),
        })
    }

    /// Must precede the first send. A connection is redialed after `silence_timeout` without an
    /// answer.
    pub fn start(
        self: &Arc<Self>,
        listener: std::net::TcpListener,
        handler: Arc<dyn FrameHandler>,
        silence_timeout: Duration,
    ) -> std::io::Result<()> {
        assert!(self.handler.set(handler).is_ok(), "the transport is started twice");
        let _runtime_guard = self.runtime.enter();
        self.runtime.spawn(self.clone().accept_connections(TcpListener::from_std(listener)?));
        self.runtime.spawn(self.clone().check_links(silence_timeout / CHECKS_PER_SILENCE_TIMEOUT));
        self.runtime.spawn(self.clone().probe_lost_peers(silence_timeout));
        Ok(())
    }

    fn get_handler(&self) -> &dyn FrameHandler {
        &**self.handler.get().expect("the transport is started before the first send")
    }

    fn get_stamp(&self) -> Stamp {
        *self.stamp.read()
    }

    /// Sets the witness stamp of every later frame.
    pub fn set_stamp(&self, stamp: Stamp) {
        *self.stamp.write() = stamp;
    }

    pub fn get_link(self: &Arc<Self>, peer: NodeId, lane: Lane) -> Arc<Link> {
        let find_link = |links: &Vec<Arc<Link>>| links.iter().find(|it| it.lane == lane).cloned();
        if let Some(link) = self.links.read().get(&peer).and_then(find_link) {
            return link;
        }
        let mut links = self.links.write();
        let links = links.entry(peer).or_default();
        find_link(links).unwrap_or_else(|| {
            let dialer =
                links.first().map_or_else(|| Dialer::start(self, peer), |it| it.dialer.clone());
            let link = Arc::new(Link::new(self.clone(), peer, lane, dialer));
            links.push(link.clone());
            link
        })
    }

    fn list_links(&self, peer: NodeId) -> Vec<Arc<Link>> {
        self.links.read().get(&peer).cloned().unwrap_or_default()
    }

    /// A store's neighbors and relays have a control lane. Each store dials the members by itself.
    fn get_importance(&self, peer: NodeId) -> PeerImportance {
        let is_member = |node| self.topology.find_role(node) == Some(NodeRole::Placement);
        match is_member(peer)
            || (!is_member(self.node) && self.has_link(peer, Lane::Control))
            || self.get_handler().is_starting()
        {
            true => PeerImportance::Essential,
            false => PeerImportance::Optional,
        }
    }

    fn has_link(&self, peer: NodeId, lane: Lane) -> bool {
        self.links.read().get(&peer).is_some_and(|links| links.iter().any(|it| it.lane == lane))
    }

    pub fn list_lanes(&self, peer: NodeId) -> Vec<Lane> {
        self.links.read().get(&peer).into_iter().flatten().map(|link| link.lane).collect()
    }

    /// Returns the lane on which a small message to `peer` is most likely to share a packet.
    pub fn choose_shared_lane(&self, peer: NodeId) -> Lane {
        if self.has_link(peer, Lane::Worker(0)) { Lane::Worker(0) } else { Lane::Interactive }
    }

    /// Returns the lane of a worker's messages. The workers of one host share its connections.
    pub fn get_worker_lane(&self, worker_index: usize) -> Lane {
        Lane::Worker(self.event_loops[worker_index].get_host_index() as u8)
    }

    /// Returns the lane of a call for a region of that worker. The workers share one connection to a
    /// store that is not a neighbor.
    pub fn choose_worker_lane(&self, store: NodeId, worker_index: usize) -> Lane {
        let lane = self.get_worker_lane(worker_index);
        if self.has_link(store, lane) { lane } else { Lane::Worker(0) }
    }

    pub fn choose_call_lane(&self, peer: NodeId, request: &Request) -> Lane {
        match choose_lane(request) {
            Lane::Interactive => self.choose_shared_lane(peer),
            lane => lane,
        }
    }

    /// See [`torpor_routing::Network::get_slow_transfer_time`].
    pub fn get_slow_transfer_time(&self, peer: NodeId) -> MonotonicTime {
        let links = self.links.read();
        let links = links.get(&peer).into_iter().flatten().filter(|it| it.lane != Lane::Control);
        links.map(|link| link.get_slow_transfer_time()).max().unwrap_or_default()
    }

    /// Sends `message` in a frame of its own. Returns `false` if it certainly was not sent.
    pub fn send_message(self: &Arc<Self>, to: NodeId, lane: Lane, message: &NodeMessage) -> bool {
        let link = self.get_link(to, lane);
        let is_queued = match &list_long_bounds(message)[..] {
            [] => link.enqueue(&codec::encode(message)),
            bounds => link.enqueue_with_remainder(&[], SendQueue::encode_shared(message, bounds)),
        };
        link.flush();
        is_queued
    }

    /// Sends `request` to `node` once, and waits for the reply until `deadline`.
    pub async fn call_node(
        self: &Arc<Self>,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        self.call_on_lane(node, self.choose_call_lane(node, &request), request, deadline).await
    }

    pub async fn call_on_lane(
        self: &Arc<Self>,
        node: NodeId,
        lane: Lane,
        request: Request,
        deadline: MonotonicTime,
    ) -> Result<Reply, CallError> {
        let mut call = self.calls.register_call(node, lane);
        let message = NodeMessage::Request { id: call.id, request: Box::new(request) };
        if !self.send_message(node, lane, &message) {
            return Err(CallError::NotSent);
        }
        drop(message);
        match timeout_at(clock::convert_to_instant(deadline).into(), &mut call.reply).await {
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(_)) | Err(_) => Err(CallError::NoReply),
        }
    }

    /// Passes a received [`NodeMessage::Reply`] to its caller.
    pub fn complete_call(&self, id: u64, reply: Reply) {
        self.calls.complete_call(id, reply);
    }

    /// Ends the call `id` with [`CallError::NoReply`].
    pub fn fail_call(&self, id: u64) {
        self.calls.fail_call(id);
    }

    /// Bounds the unfinished handshakes. The oldest is dropped, so idle sockets block no peer.
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let limit = DescriptorBudget::from_process_limit().get_auxiliary_limit();
        let mut handshakes = Vec::<JoinHandle<()>>::new();
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    handshakes.retain(|handshake| !handshake.is_finished());
                    if handshakes.len() >= limit {
                        self.metrics.add(Metric::ConnectionsRefused, 1);
                        let oldest = handshakes.remove(0);
                        oldest.abort();
                        // Its socket is closed once the task has ended.
                        let _ = oldest.await;
                    }
                    let handshake = self.clone().admit_connection(socket, address.to_string());
                    handshakes.push(self.runtime.spawn(handshake));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn admit_connection(self: Arc<Self>, socket: TcpStream, address: String) {
        let handshake = async {
            let stream = ByteStream::accept(socket, self.credentials.as_ref()).await;
            let mut stream = stream.map_err(FrameError::Io)?;
            let accepted = handshake::accept(
                &mut stream,
                self.version.get_peer_range(),
                self.cluster,
                self.node,
                |hello| self.get_link(hello.from, hello.lane).allocate_generation(hello.generation),
                |peer| self.get_handler().find_fencing_generation(peer),
            );
            accepted.await.map(|accepted| (stream, accepted))
        };
        match timeout(HANDSHAKE_TIMEOUT, handshake).await {
            Ok(Ok((stream, (hello, generation)))) => {
                if self.topology.find_peer_address(hello.from).is_none() {
                    self.topology.request_refresh();
                }
                let rank = ConnectionRank { generation, dialer: hello.from };
                self.get_link(hello.from, hello.lane).install_connection(stream, rank);
            }
            Ok(Err(HandshakeError::Frame(FrameError::Io(error)))) if is_tls_error(&error) => {
                self.metrics.add(Metric::TlsRefusals, 1);
                self.report_refusal(&address, &format!("TLS: {error}"));
            }
            Err(_)
            | Ok(Err(HandshakeError::Frame(FrameError::Io(_)) | HandshakeError::Fenced(_))) => {}
            Ok(Err(HandshakeError::Refused(reason))) => self.report_refusal(&address, &reason),
            Ok(Err(HandshakeError::Frame(error))) => {
                self.metrics.add(Metric::PeerMalformedFrames, 1);
                self.report_refusal(&address, &error.to_string());
            }
        }
    }

    /// Limits the rate of the log lines, since a refused node dials again and again.
    fn report_refusal(&self, address: &str, reason: &str) {
        let mut last_log = self.last_refusal_log.lock();
        if last_log.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last_log = Some(Instant::now());
            tracing::warn!(address, reason, "a peer handshake failed");
        }
    }

    fn record_mismatch(&self, peer: NodeId, reason: &str) {
        let description = format!("the handshake with node {peer} fails: {reason}");
        *self.last_mismatch.lock() = Some((Instant::now(), description));
    }

    /// Describes a recent dial that failed because of a protocol version or TLS.
    pub fn find_recent_mismatch(&self) -> Option<String> {
        let (time, description) = self.last_mismatch.lock().clone()?;
        (time.elapsed() < MISMATCH_EXPIRY).then_some(description)
    }

    async fn check_links(self: Arc<Self>, period: Duration) {
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.links.read().values().flatten().for_each(|link| link.check_connection(period));
        }
    }

    /// The survivors of a recovery never dial a node that it has replaced. So a node dials the peers
    /// that it has lost in turn, one in each `period`, and any of them can report its removal.
    async fn probe_lost_peers(self: Arc<Self>, period: Duration) {
        let mut previous_peer = NodeId::default();
        loop {
            tokio::time::sleep(period).await;
            let peers = Vec::from_iter(self.links.read().keys().copied());
            let lost_peers = peers.into_iter().filter(|peer| {
                !self
                    .list_links(*peer)
                    .iter()
                    .any(|it| it.has_working_connection() || it.needs_dial())
                    && self.topology.find_peer_address(*peer).is_some()
            });
            if let Some(peer) = lost_peers.min_by_key(|peer| (*peer <= previous_peer, *peer)) {
                self.get_link(peer, self.choose_shared_lane(peer)).request_probe();
                previous_peer = peer;
            }
        }
    }
}

/// Every store that a feed polls gets all its ranges, so their queues share them.
fn list_long_bounds(message: &NodeMessage) -> Vec<&Key> {
    let NodeMessage::Request { request, .. } = message else { return Vec::new() };
    let inner_request = match &**request {
        Request::Forward { request, .. } => request,
        request => request,
    };
    let Request::PollFeed(poll) = inner_request else { return Vec::new() };
    let bounds = poll.ranges.iter().flat_map(|range| [&range.start, &range.end]);
    bounds.filter(|bound| bound.len() >= MIN_SHARED_BOUND_BYTES).collect()
}

/// A reply returns on its request's lane, so a request with a large reply takes the bulk lane.
fn choose_lane(request: &Request) -> Lane {
    match request {
        Request::PollFeed(_) => Lane::Bulk,
        Request::Placement(request) => match **request {
            PlacementRequest::GetRoutes { .. }
            | PlacementRequest::GetRoutesAround(_)
            | PlacementRequest::GetRouteIndex
            | PlacementRequest::GetRoutesOfRanges { .. }
            | PlacementRequest::GetInitialRegions { .. }
            | PlacementRequest::StageSplitKeys { .. } => Lane::Bulk,
            _ => Lane::Interactive,
        },
        _ => Lane::Interactive,
    }
}
