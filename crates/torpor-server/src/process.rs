//! The part of a node that runs before it belongs to a cluster: runtimes, signals, the data
//! directory, and the gRPC and HTTP servers.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, watch};
use torpor_proto::ClusterId;
use torpor_proto::placement::{NodeAddresses, NodeRole};
use torpor_proto::restore::LoadProgress;
use torpor_proto::version::{ClusterVersion, LocalVersion, VersionRange};
use torpor_tls::Credentials;

use crate::bootstrap::disaster::RecoveryState;
use crate::client_names::ClientNames;
use crate::connection::ConnectionCounter;
use crate::credit::SharedIssuer;
use crate::data_directory::{DataDirectory, Identity, NodeRemoved};
use crate::descriptors::DescriptorBudget;
use crate::event_loop::{EventLoop, LoadMonitor};
use crate::listeners::Listeners;
use crate::memory::NodeMemory;
use crate::metrics::Metrics;
use crate::node::{Core, Node};
use crate::options::NodeOptions;
use crate::readiness::{Readiness, UnreadyCause};
use crate::revocation_file::{load_revocations, save_revocations};
use crate::shutdown::{ConnectionDrain, StopSignals};
use crate::{fatal, grpc, http};

/// A recovery of the placement service waits this long for a starting member, and then reads its log.
const ABSENT_WITNESS_TIMEOUT: Duration = Duration::from_secs(5);

const MAX_ZONE_BYTES: usize = 64;

/// Why a node does not serve yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartupPhase {
    #[error("the node is starting")]
    Starting,
    #[error(
        "the placement member belongs to no cluster; create one with `torpor init`, or replace a member through --endpoints"
    )]
    AwaitingInit,
    #[error("the store is joining through --endpoints; a new cluster needs `torpor init`")]
    Joining,
    #[error("the store is waiting for `torpor init` to create the regions")]
    AwaitingRegions,
    #[error("the store is loading its regions from a backup: {0}")]
    LoadingBackup(LoadProgress),
    #[error("the node is replaying its log")]
    Recovering,
    #[error("the node is waiting for the placement service to confirm that its disk is current")]
    AwaitingWitnesses,
    #[error(
        "every other placement member, or the stores of two zones, must confirm that this member's \
         disk is current. The stores of its own zone cannot if they have restarted with it, since the \
         zone may have been restored from a snapshot. Start the nodes that are down. If no disk of this \
         zone was restored, `torpor node attest ZONE --yes` ends the wait. If two members are lost, run \
         `torpor recover --placement`"
    )]
    AwaitingAbsentWitnesses,
    #[error(
        "{reason}. Acknowledged writes may be lost. The node keeps its files and serves nothing. \
         Copy its data directory, then see \"Diverged\" in the runbook"
    )]
    Diverged { reason: String },
    #[error(
        "{reason}. The node keeps its files and waits, because {blocker}. Start it with its current \
         data directory, or start the nodes that are down. If the whole cluster was restored from \
         copies, run `torpor recover --restored`"
    )]
    AwaitingRetirement { reason: String, blocker: String },
    #[error("the store is waiting for `torpor recover --restored`; repeat that if it has ended")]
    AwaitingRollback,
    #[error(
        "the data directory is from release 0.1.0, so the store must compare its replicas with those of \
         every other store, once. Start stores {stores}. If they are lost, and no older copy has \
         replaced this store's engine/, start it with --trust-unsealed-engine"
    )]
    AwaitingComparison { stores: String },
}

pub struct Process {
    pub metrics: Arc<Metrics>,
    pub peer_runtime: Handle,
    /// Reads a member's votes and timestamps. At a store it is `peer_runtime`, which reads little else.
    pub control_runtime: Handle,
    pub client_runtime: Handle,
    /// Runs feed polls, `Feed` calls and their connections.
    pub feed_runtime: Handle,
    /// One for each worker of a store. A placement member has none.
    pub event_loops: Vec<Arc<EventLoop>>,
    pub credit: Arc<SharedIssuer>,
    pub memory: Arc<NodeMemory>,
    pub data_directory: DataDirectory,
    pub addresses: NodeAddresses,
    pub credentials: Option<Credentials>,
    /// The `cluster_id` setting.
    pub configured_cluster: Option<ClusterId>,
    pub descriptors: DescriptorBudget,
    pub client_connections: ConnectionCounter,
    pub client_names: ClientNames,
    pub readiness: Readiness,
    pub connection_drain: ConnectionDrain,
    /// The `stop_delay` setting.
    pub stop_delay: Option<Duration>,
    pub public_services: OnceLock<Arc<grpc::PublicServices>>,
    pub identity_changed: Notify,
    pub identity_retired: Notify,
    pub recovery_state: RecoveryState,
    /// Follows the identity.
    pub version: LocalVersion,
    pub requested_version: watch::Sender<ClusterVersion>,
    identity: Mutex<Identity>,
    phase: Mutex<StartupPhase>,
    /// Not part of `phase`: it can quote an endpoint's phase, and two nodes would nest it endlessly.
    join_blocker: Mutex<Option<String>>,
    node: OnceLock<Arc<Node>>,
}

/// The threads that serve the connections of other nodes, and those of clients.
pub struct ThreadCounts {
    pub peer: usize,
    pub client: usize,
    pub event_loop: usize,
}

/// Runs `start` on the calling thread, where it may block, then serves until a signal ends the
/// process. Returns only if the node cannot start.
pub fn run_node(
    options: &NodeOptions,
    role: NodeRole,
    thread_counts: ThreadCounts,
    start: impl AsyncFnOnce(&Arc<Process>, std::net::TcpListener) -> Result<()>,
) -> Result<Infallible> {
    fatal::install_panic_hook();
    let ThreadCounts { peer, client, event_loop: loop_count } = thread_counts;
    let peer_runtime = create_runtime("peer", peer, 4)?;
    let client_runtime = create_runtime("client", client, (2 * client).max(4))?;
    let feed_runtime =
        (role == NodeRole::Store).then(|| create_runtime("feed", client, 4)).transpose()?;
    let control_runtime =
        (role == NodeRole::Placement).then(|| create_runtime("control", peer, 1)).transpose()?;
    let result = client_runtime.block_on(async {
        let (signals, binary) = (StopSignals::register()?, std::env::current_exe()?);
        let feed_runtime = feed_runtime.as_ref().unwrap_or(&client_runtime).handle();
        let peer_runtimes =
            [&peer_runtime, control_runtime.as_ref().unwrap_or(&peer_runtime)].map(Runtime::handle);
        let (process, peer_listener) =
            Process::open(options, role, peer_runtimes, feed_runtime, loop_count).await?;
        tokio::spawn(signals.stop_on_signal(process.clone()));
        let serve = async {
            start(&process, peer_listener).await?;
            process.readiness.set_cause(UnreadyCause::Starting, false).await;
            tracing::info!(address = process.addresses.client, "serving");
            std::future::pending().await
        };
        tokio::select! {
            result = serve => result,
            result = process.restart_when_retired(&binary) => result,
        }
    });
    [peer_runtime, client_runtime]
        .into_iter()
        .chain(feed_runtime)
        .chain(control_runtime)
        .for_each(Runtime::shutdown_background);
    if let Some(removal) = result.as_ref().err().and_then(|it| it.downcast_ref::<NodeRemoved>()) {
        fatal::stop_after_removal(removal);
    }
    fatal::schedule_exit(1);
    result
}

fn create_runtime(name: &str, thread_count: usize, blocking_count: usize) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(thread_count).max_blocking_threads(blocking_count);
    Ok(builder.enable_all().build()?)
}

impl Process {
    /// Makes every check before the first change, so that a refused start changes nothing.
    async fn open(
        options: &NodeOptions,
        role: NodeRole,
        [peer_runtime, control_runtime]: [&Handle; 2],
        feed_runtime: &Handle,
        loop_count: usize,
    ) -> Result<(Arc<Self>, std::net::TcpListener)> {
        let descriptors = DescriptorBudget::from_process_limit();
        descriptors.check_limit()?;
        let (path, zone) = (&options.data_directory, &options.zone);
        ensure!(
            (1..=MAX_ZONE_BYTES).contains(&zone.len()),
            "--zone has {} bytes; it must have 1 to {MAX_ZONE_BYTES}",
            zone.len()
        );
        let existing_directory = DataDirectory::open(path, role, zone)?;
        let listeners = Listeners::bind(options).await?;
        let (data_directory, identity) = match existing_directory {
            Some(opened) => opened,
            None => DataDirectory::create(path, role, zone)?,
        };
        let load = |credentials| load_revocations(&data_directory, credentials);
        let saved_revocations = options.credentials.as_ref().map(load).transpose()?;
        let identity = data_directory.set_old_files_aside(identity)?;
        let identity = data_directory.bind_token(identity, &listeners.addresses.peer)?;
        data_directory.complete_recovery(&identity)?;
        let (metrics, load_monitor) = (Arc::<Metrics>::default(), Arc::<LoadMonitor>::default());
        let event_loops = EventLoop::start_group(loop_count, load_monitor.clone())?;
        if let Some(event_loop) = event_loops.first() {
            peer_runtime.spawn(event_loop.follow_usage());
            peer_runtime.spawn(load_monitor.follow_load(metrics.clone(), loop_count));
        }
        let process = Arc::new(Self {
            metrics,
            event_loops,
            memory: NodeMemory::new(options).into(),
            credit: Arc::default(),
            peer_runtime: peer_runtime.clone(),
            control_runtime: control_runtime.clone(),
            client_runtime: Handle::current(),
            feed_runtime: feed_runtime.clone(),
            data_directory,
            addresses: listeners.addresses,
            credentials: options.credentials.clone(),
            configured_cluster: options.cluster_id,
            descriptors,
            client_connections: ConnectionCounter::default(),
            client_names: ClientNames::default(),
            readiness: Readiness::new().await,
            connection_drain: ConnectionDrain::default(),
            stop_delay: options.stop_delay,
            public_services: OnceLock::new(),
            identity_changed: Notify::new(),
            identity_retired: Notify::new(),
            recovery_state: RecoveryState::default(),
            version: LocalVersion::new(VersionRange::SUPPORTED, identity.version),
            requested_version: watch::Sender::default(),
            identity: Mutex::new(identity),
            phase: Mutex::new(StartupPhase::Starting),
            join_blocker: Mutex::new(None),
            node: OnceLock::new(),
        });
        tokio::spawn(process.clone().store_requested_versions());
        if let Some((credentials, saved_pem)) = options.credentials.clone().zip(saved_revocations) {
            tokio::spawn(save_revocations(process.clone(), credentials, saved_pem));
        }
        let limits = grpc::SharedLimits::new(&process);
        let client_listener = TcpListener::from_std(listeners.client)?;
        spawn_server(grpc::serve_grpc(client_listener, process.clone(), limits));
        spawn_server(http::serve_http(TcpListener::from_std(listeners.http)?, process.clone()));
        Ok((process, listeners.peer))
    }

    /// Must precede any write to the log or the engine of a directory with an earlier format, so that its
    /// release refuses it before it meets a record that it cannot decode.
    pub fn upgrade_format(&self) -> Result<()> {
        self.data_directory.write_identity(&self.identity.lock())
    }

    pub fn get_identity(&self) -> Identity {
        self.identity.lock().clone()
    }

    /// Applies `update` atomically, and makes the result durable before anything can observe it.
    pub fn update_identity(&self, update: impl FnOnce(&mut Identity)) -> Result<Identity> {
        let mut identity = self.identity.lock();
        let mut updated = identity.clone();
        update(&mut updated);
        if updated != *identity {
            self.data_directory.write_identity(&updated)?;
            *identity = updated.clone();
            self.version.record_stored(updated.version);
            self.identity_changed.notify_one();
        }
        Ok(updated)
    }

    /// Returns the most gRPC connections that this node serves at once.
    pub fn get_client_limit(&self) -> usize {
        let node_count = self.node.get().map_or(0, |node| node.topology.count_nodes());
        self.descriptors.get_client_limit(node_count, self.event_loops.len())
    }

    pub fn enter_phase(&self, phase: StartupPhase) {
        tracing::info!("{phase}");
        self.update_phase(phase);
    }

    /// Is [`Self::enter_phase`] without a line in the log.
    pub fn update_phase(&self, phase: StartupPhase) {
        *self.phase.lock() = phase;
    }

    pub fn get_phase(&self) -> StartupPhase {
        self.phase.lock().clone()
    }

    pub fn set_join_blocker(&self, blocker: String) {
        *self.join_blocker.lock() = Some(blocker);
    }

    /// Returns the known cause of the wait in `phase`, or else that phase's general advice.
    pub fn explain_phase(&self, phase: &StartupPhase) -> String {
        let cause = match phase {
            StartupPhase::AwaitingInit | StartupPhase::Joining => {
                (self.join_blocker.lock().as_ref())
                    .map(|blocker| format!("the node is joining through --endpoints: {blocker}"))
            }
            StartupPhase::AwaitingWitnesses | StartupPhase::AwaitingAbsentWitnesses => {
                let mismatch = self.node.get().and_then(|it| it.transport.find_recent_mismatch());
                mismatch.map(|it| format!("the node is waiting for its peers, and {it}"))
            }
            _ => None,
        };
        cause.unwrap_or_else(|| phase.to_string())
    }

    /// Registers the started `node`, and waits until its witnesses let it serve.
    pub async fn confirm_node(self: &Arc<Self>, node: &Arc<Node>) {
        assert!(self.node.set(node.clone()).is_ok(), "the node is started twice");
        tokio::spawn(self.clone().save_topology_changes(node.topology.watch_changes()));
        let (process, fenced_node) = (self.clone(), node.clone());
        tokio::spawn(async move {
            fenced_node.wait_until_fenced().await;
            // No hand-over: meanwhile the node would keep serving with the other replaced nodes.
            let reason = process.record_removal(fenced_node.membership);
            fenced_node.relay_fence().await;
            fatal::stop_after_removal(reason)
        });
        let is_member = self.get_identity().role == NodeRole::Placement;
        self.enter_phase(StartupPhase::AwaitingWitnesses);
        let mut confirmation = std::pin::pin!(node.wait_for_confirmation());
        if tokio::time::timeout(ABSENT_WITNESS_TIMEOUT, &mut confirmation).await.is_err() {
            if is_member {
                self.enter_phase(StartupPhase::AwaitingAbsentWitnesses);
            }
            confirmation.await;
        }
        *self.phase.lock() = StartupPhase::Starting;
    }

    pub fn get_node(&self) -> Result<&Node, StartupPhase> {
        self.node.get().map(Arc::as_ref).ok_or_else(|| self.get_phase())
    }

    pub fn get_core(&self) -> Result<&dyn Core, StartupPhase> {
        self.get_node()?.get_core().ok_or_else(|| self.get_phase())
    }

    async fn save_topology_changes(
        self: Arc<Self>,
        mut changes: watch::Receiver<torpor_proto::placement::Topology>,
    ) {
        while changes.changed().await.is_ok() {
            let (process, topology) = (self.clone(), changes.borrow_and_update().clone());
            let write_file = move || process.data_directory.write_topology(&topology);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write_file).await {
                fatal::stop_with_error(error);
            }
        }
    }
}

fn spawn_server<E: std::fmt::Display>(
    server: impl Future<Output = Result<(), E>> + Send + 'static,
) {
    tokio::spawn(async {
        if let Err(error) = server.await {
            fatal::stop_with_error(error);
        }
    });
}
