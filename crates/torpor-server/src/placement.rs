//! Runs a placement member.
//!
//! The member has no thread of its own. It lives behind a mutex, and the thread that has read its
//! input also runs it and writes its output, so a timestamp costs no wake-up inside this process.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use torpor_node::AppendPosition;
use torpor_placement::{
    Action, Input, Member, MemberConfig, Recovery, SchedulerTuning, Token, Tuning,
};
use torpor_proto::message::Lane;
use torpor_proto::placement::{NodeAddresses, NodeInfo, NodeRole, Topology};
use torpor_proto::raft::LogPosition;
use torpor_proto::request::{Request, Response};
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::{Error, MonotonicTime, NodeId};
use torpor_witness::StoreRegistration;

use crate::bootstrap::client::Endpoints;
use crate::bootstrap::disaster::CoreExport;
use crate::bootstrap::{join, membership};
use crate::clock::{self, Timer};
use crate::data_directory::Membership;
use crate::metrics::{Gauge, Sample};
use crate::node::{Core, Node, NodeConfig, ReceivedMessage, ReceivedRequest, RecoveredLog};
use crate::options::NodeOptions;
use crate::outbox::{Outbox, ReplyTarget, TokenTable};
use crate::placement_gauges;
use crate::process::{self, Process, StartupPhase, ThreadCounts};
use crate::route_reader::RouteReader;
use crate::shutdown::{StopMode, wait_for_hand_over};
use crate::transport::FrameHandler;

const HAND_OVER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Every store reports to every member once a second.
const STORE_SILENCE_INTERVAL: Duration = Duration::from_secs(2);
const JOIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const FORWARDED_PING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HANDSHAKE_STORES: usize = 8;

/// Serves until a signal or a fatal error ends the process. Returns only if it cannot start.
/// `split_bytes` is the stores' setting, from which the sizes for merging follow.
pub fn run_placement(options: &NodeOptions, split_bytes: u64) -> Result<Infallible> {
    let endpoints = Endpoints::from_options(options)?;
    ensure!(
        options.replaces.is_none() || !endpoints.list.is_empty(),
        "--replaces needs --endpoints: the --listen addresses of placement members or stores"
    );
    let start = async |process: &Arc<Process>, peer_listener| {
        let is_new = process.get_identity().membership.is_none();
        let node = start_node(process, peer_listener, endpoints, options.replaces).await?;
        start_member(process, node, Endpoints::from_options(options)?, split_bytes, is_new)?;
        // gRPC health succeeds once this returns.
        while process.get_core().is_ok_and(|core| core.is_joining()) {
            tokio::time::sleep(JOIN_POLL_INTERVAL).await;
        }
        Ok(())
    };
    // A member's work is reading and writing the sockets of a third of all stores.
    let count = options.get_thread_count();
    let thread_counts = ThreadCounts { peer: count.min(4), client: count.min(2), event_loop: 0 };
    process::run_node(options, NodeRole::Placement, thread_counts, start)
}

/// A node that its witnesses have confirmed, and what its member starts from.
struct ConfirmedNode {
    node: Arc<Node>,
    founders: [NodeInfo; 3],
    recovery: Recovery,
}

async fn start_node(
    process: &Arc<Process>,
    peer_listener: std::net::TcpListener,
    mut endpoints: Endpoints,
    replaces: Option<NodeId>,
) -> Result<ConfirmedNode> {
    membership::prepare_endpoints(process, &mut endpoints).await?;
    let (membership, founders) = loop {
        tokio::select! {
            biased;
            joined = wait_for_membership(process) => break joined,
            result = join::join_member(process, &endpoints, replaces), if !endpoints.list.is_empty() => result?,
        }
    };
    let founding_topology =
        Topology { cluster: membership.cluster, nodes: founders.to_vec(), region_count: 0 };
    let topology = process.data_directory.read_topology()?.unwrap_or(founding_topology);
    topology.find_node(membership.node).map_or(Ok(()), |info| check_addresses(process, info))?;

    process.enter_phase(StartupPhase::Recovering);
    let mut recovery = Recovery::new();
    let log = RecoveredLog::open(process, |record| Ok(recovery.replay(record)?))?;
    process.update_identity(|identity| identity.is_bootstrapped = true)?;
    let leader_timeout = torpor_store::Tuning::default().get_response_timeout();
    let voters = recovery.get_voters();
    let config = NodeConfig { membership, topology, voters, neighbors: Vec::new(), leader_timeout };
    let replayed_member = &process.recovery_state.replayed_member;
    *replayed_member.lock() = Some(recovery);
    let node =
        membership::start_confirmed_node(process, endpoints, log, config, peer_listener).await?;
    let recovery = replayed_member.lock().take().expect("it was set above");
    Ok(ConfirmedNode { node, founders, recovery })
}

/// A process with an empty disk waits here until `torpor init` gives it a plan that lists this
/// directory's token, or until it gets a new ID. It never takes an ID whose log it has lost.
async fn wait_for_membership(process: &Process) -> (Membership, [NodeInfo; 3]) {
    loop {
        let identity = process.get_identity();
        let founders = identity.plan.map(|plan| plan.members.map(|member| member.info));
        if let Some(joined) = identity.membership.zip(founders.or(identity.founders)) {
            return joined;
        }
        process.enter_phase(StartupPhase::AwaitingInit);
        process.identity_changed.notified().await;
    }
}

fn check_addresses(process: &Process, recorded: &NodeInfo) -> Result<()> {
    let NodeAddresses { client, peer, .. } = &recorded.addresses;
    ensure!(
        (client, peer) == (&process.addresses.client, &process.addresses.peer),
        "placement member {} was created with client address {client} and peer address {peer}, \
         which the other nodes dial; give --listen and --peer-listen, or --advertise, those \
         addresses",
        recorded.id
    );
    Ok(())
}

fn start_member(
    process: &Arc<Process>,
    confirmed: ConfirmedNode,
    endpoints: Endpoints,
    split_bytes: u64,
    is_new: bool,
) -> Result<()> {
    let ConfirmedNode { node, founders, recovery } = confirmed;
    let config = MemberConfig {
        is_attested: process.get_identity().is_attested,
        cluster: node.membership.cluster,
        members: founders,
        id: node.membership.node,
        incarnation: node.incarnation,
        seed: rand::random(),
        version: process.version.clone(),
        tuning: Tuning {
            scheduling: SchedulerTuning {
                merge_bytes: split_bytes / 4,
                ..SchedulerTuning::default()
            },
            ..Tuning::default()
        },
    };
    let member = recovery.finish(config, clock::get_time(), clock::get_unix_ms())?;
    node.topology.merge_topology(&member.get_topology());
    let state = MemberState {
        member,
        targets: TokenTable::new(),
        outbox: node.create_outbox(),
        has_heard_store: false,
    };
    let driver = MemberDriver {
        node: node.clone(),
        process: process.clone(),
        state: Mutex::new(state),
        timer: Timer::new(),
        route_reader: RouteReader::start(node.create_outbox())?,
        is_new,
    };
    let (driver, process) = (Arc::new(driver), process.clone());
    node.set_core(driver.clone());
    process.peer_runtime.spawn(driver.clone().send_handshakes_to_silent_stores());
    watch_membership(process.clone(), driver.clone(), endpoints)?;
    process.control_runtime.clone().spawn(async move {
        let mut logged_leader = None;
        while !driver.state.lock().member.is_removed() {
            driver.run_member(|_, _| {});
            let leader = driver.state.lock().member.get_leader();
            match (std::mem::replace(&mut logged_leader, leader) != leader).then_some(leader) {
                Some(Some(leader)) => tracing::info!(%leader, "the placement service has a leader"),
                Some(None) => tracing::warn!("the placement service has no known leader"),
                None => {}
            }
            driver.timer.wait_for_expiry().await;
        }
        process.stop_removed_node(node.membership).await
    });
    Ok(())
}

/// Stops a removed member that no peer tells so, because those that it knows have been replaced too.
fn watch_membership(
    process: Arc<Process>,
    driver: Arc<MemberDriver>,
    endpoints: Endpoints,
) -> Result<()> {
    // The futures of `Endpoints` are not `Send`.
    std::thread::Builder::new().name("membership".into()).spawn(move || {
        process.client_runtime.block_on(async {
            let has_leader = || driver.state.lock().member.get_leader().is_some();
            membership::wait_for_removal(endpoints, &driver.node, has_leader).await;
            process.stop_removed_node(driver.node.membership).await
        })
    })?;
    Ok(())
}

struct MemberState {
    member: Member,
    targets: TokenTable<ReplyTarget>,
    outbox: Outbox,
    /// Cleared at each `STORE_SILENCE_INTERVAL`.
    has_heard_store: bool,
}

struct MemberDriver {
    node: Arc<Node>,
    process: Arc<Process>,
    state: Mutex<MemberState>,
    timer: Timer,
    route_reader: RouteReader,
    /// This process has joined. A restarted member cannot tell without a leader whether it is a voter.
    is_new: bool,
}

/// The monotonic time, and the Unix time in milliseconds.
type Times = (MonotonicTime, u64);

impl MemberState {
    fn handle_request(&mut self, (now, unix_ms): Times, request: Request, target: ReplyTarget) {
        let input = match request {
            Request::Placement(request) => Input::Request {
                token: Token(self.targets.insert_waiter(target)),
                request: *request,
            },
            Request::GetTimestamp => {
                Input::GetTimestamp { token: Token(self.targets.insert_waiter(target)) }
            }
            _ => {
                let message = "the node is a placement member; send this request to a store";
                return self.outbox.add_reply(target, Err(Error::InvalidArgument(message.into())));
            }
        };
        self.member.handle_input(now, unix_ms, input);
    }
}

impl MemberDriver {
    /// Calls `give_inputs`, then flushes the member and carries out its actions.
    fn run_member(&self, give_inputs: impl FnOnce(&mut MemberState, Times)) {
        let mut state = self.state.lock();
        let (now, unix_ms) = (clock::get_time(), clock::get_unix_ms());
        state.member.set_route_capacity(self.route_reader.get_capacity());
        state.member.set_safe_epoch(self.node.get_safe_epoch());
        give_inputs(&mut state, (now, unix_ms));
        state.member.flush(now, unix_ms);
        while self.perform_actions(&mut state) {
            state.member.handle_input(now, unix_ms, Input::Checkpoint);
            state.member.flush(now, unix_ms);
        }
        clock::observe_timestamp(now, state.member.estimate_current_ts());
        self.timer.schedule(state.member.poll_timeout());
        let unflushed = state.outbox.enqueue_output();
        drop(state);
        unflushed.flush();
    }

    /// The stores never contact a member that a recovery has replaced, as during a long pause. They
    /// answer its handshake with [`NodeMessage::Fenced`].
    async fn send_handshakes_to_silent_stores(self: Arc<Self>) {
        loop {
            tokio::time::sleep(STORE_SILENCE_INTERVAL).await;
            if std::mem::take(&mut self.state.lock().has_heard_store) {
                continue;
            }
            let (topology, mut outbox) =
                (self.node.topology.get_topology(), self.node.create_outbox());
            let stores = topology.list_nodes(NodeRole::Store);
            for store in stores.choose_multiple(&mut rand::rng(), MAX_HANDSHAKE_STORES) {
                outbox.add_message(
                    store.id,
                    Lane::Interactive,
                    &self.node.create_handshake(store.id),
                );
            }
            outbox.send_output();
        }
    }

    /// Tells another store whether `store`, which it does not reach, is running.
    fn forward_ping(&self, store: NodeId, target: ReplyTarget) {
        let (node, deadline) = (self.node.clone(), clock::get_time() + FORWARDED_PING_TIMEOUT);
        self.process.peer_runtime.spawn(async move {
            let result = node.transport.call_node(store, Request::Ping, deadline).await;
            let error = Error::Unavailable(format!("store {store} does not answer a ping"));
            let mut outbox = node.create_outbox();
            outbox.add_reply(target, result.unwrap_or(Err(error)));
            outbox.send_output();
        });
    }

    async fn hand_over_leadership(&self) {
        let is_leading = || {
            let member = &self.state.lock().member;
            member.is_leader() || (member.get_leader().is_none() && !member.is_removed())
        };
        self.run_member(|state, (now, unix_ms)| {
            state.member.handle_input(now, unix_ms, Input::HandOver)
        });
        while is_leading() {
            tokio::time::sleep(HAND_OVER_POLL_INTERVAL).await;
        }
    }

    /// Returns whether a log segment was started for a checkpoint.
    fn perform_actions(&self, state: &mut MemberState) -> bool {
        let (mut is_segment_started, mut is_topology_changed) = (false, false);
        for action in state.member.drain_actions() {
            match action {
                Action::Send { to, lane, message } => state.outbox.add_message(to, lane, &message),
                Action::Reply { token, reply } => {
                    state.outbox.add_reply(state.targets.remove_waiter(token.0), reply);
                }
                Action::ReadRoutes { token, read } => {
                    let target = state.targets.remove_waiter(token.0);
                    self.route_reader.submit_read(read, target);
                }
                Action::AppendLog { sequence, record } => {
                    self.node.append_log(AppendPosition { writer_index: 0, sequence }, record);
                }
                Action::CertifyLog { leader, position } => {
                    self.node.certify_member_log(leader, position);
                }
                Action::StoreRegistered { store, incarnation, result } => {
                    self.node.handle_registered_store(store, incarnation, result);
                }
                Action::PublishWitnesses(sets) => self.node.publish_witnesses(sets),
                Action::ReportDivergence { peer } => self.node.record_divergence(peer),
                Action::RequestCheckpoint => {
                    self.node.start_log_segment();
                    is_segment_started = true;
                }
                Action::CheckpointReady => self.node.delete_old_log_segments(),
                Action::StoreVersion(version) => self.process.request_version(version),
                Action::TopologyChanged => is_topology_changed = true,
            }
        }
        if is_topology_changed {
            self.node.set_voters(state.member.get_voters());
            self.node.topology.merge_topology(&state.member.get_topology());
        }
        is_segment_started
    }
}

impl Core for MemberDriver {
    fn handle_batch(&self, messages: Vec<ReceivedMessage>, requests: Vec<ReceivedRequest>) {
        self.run_member(|state, (now, unix_ms)| {
            for ReceivedMessage { from, message, .. } in messages {
                let Some(input) = Input::from_message(from, message) else { continue };
                state.has_heard_store |= matches!(input, Input::FromStore { .. });
                state.member.handle_input(now, unix_ms, input);
            }
            for ReceivedRequest { target, request, .. } in requests {
                let is_from_peer = matches!(target, ReplyTarget::Peer { .. });
                match request {
                    Request::Ping if is_from_peer => {
                        state.outbox.add_reply(target, Ok(Response::Done))
                    }
                    Request::Forward { store, request }
                        if is_from_peer && matches!(*request, Request::Ping) =>
                    {
                        self.forward_ping(store, target)
                    }
                    request => state.handle_request((now, unix_ms), request, target),
                }
            }
        });
    }

    fn handle_log_synced(&self, positions: &[AppendPosition], _segment_bytes: u64) {
        if let Some(&AppendPosition { sequence, .. }) = positions.last() {
            self.run_member(|state, (now, unix_ms)| {
                state.member.handle_input(now, unix_ms, Input::LogSynced { sequence });
            });
        }
    }

    fn handle_witnessed_member(&self, member: NodeId, position: LogPosition, epoch: WitnessEpoch) {
        self.run_member(|state, (now, unix_ms)| {
            state.member.handle_input(
                now,
                unix_ms,
                Input::LogCertified { member, position, epoch },
            );
        });
    }

    fn handle_logged_sets(&self, member: NodeId, epoch: WitnessEpoch) {
        self.run_member(|state, (now, unix_ms)| {
            state.member.handle_input(now, unix_ms, Input::SetsLogged { member, epoch });
        });
    }

    fn register_store(&self, registration: StoreRegistration) {
        self.run_member(|state, (now, unix_ms)| {
            state.member.handle_input(now, unix_ms, Input::RegisterStore(registration));
        });
    }

    fn is_joining(&self) -> bool {
        self.is_new && self.state.lock().member.is_joining()
    }

    fn handle_refused_connection(&self, peer: NodeId) {
        self.run_member(|state, (now, unix_ms)| {
            state.member.handle_input(now, unix_ms, Input::ConnectionRefused(peer));
        });
    }

    fn prepare_stop(&self, mode: StopMode) -> BoxFuture<'_, ()> {
        Box::pin(wait_for_hand_over(mode, self.hand_over_leadership()))
    }

    fn export_state(&self) -> BoxFuture<'_, Result<CoreExport, Error>> {
        let chunks = self.state.lock().member.export_image();
        Box::pin(async move { Ok(CoreExport::Member(chunks.collect())) })
    }

    fn collect_families(&self) -> Vec<prometheus::proto::MetricFamily> {
        placement_gauges::collect_feed_lags(&self.state.lock().member)
    }

    fn collect_gauges(&self) -> Vec<Gauge> {
        placement_gauges::collect_gauges(&self.state.lock().member)
    }

    fn collect_samples(&self) -> Vec<Sample> {
        let state = self.state.lock();
        let counters = state.member.get_counters().iter();
        counters.map(|(counter, value)| Sample::new(counter, counter.get_help(), value)).collect()
    }
}
