//! A store's start: join, fetch the initial regions, recover, and start the threads.

use std::convert::Infallible;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use torpor_engine::Engine;
use torpor_files::Volume;
use torpor_gateway::Gateway;
use torpor_proto::placement::{
    NodeRole, PlacementRequest, PlacementResponse, UNREPORTED_REGION_CAUSE,
};
use torpor_proto::{Error, KeyRange};
use torpor_rocksdb::RocksEngine;
use torpor_store::{Recovery, StoreConfig, UnownedDataFinder, Worker};

use super::checkpoint::Checkpointer;
use super::control::{ControlDriver, MAX_WORKER_COUNT};
use super::disk::release_reserves_if_full;
use super::dispatch::StoreCore;
use super::host::StoreHost;
use super::restored_replicas::{BackupLoader, load_replicas};
use super::scrubber::run_scrubber;
use super::slow_requests::SlowRequestLog;
use super::tasks::TaskPools;
use super::topology::list_nearest_members;
use super::worker::{WorkerDriver, WorkerHandle};
use super::{BackupService, Store, StoreEndpoint};
use crate::bootstrap::client::{Endpoints, create_unexpected_error, retry_attempt};
use crate::bootstrap::disaster::{
    download_gaps, download_missing_gaps, load_gaps, load_vote_floors, save_excerpts,
    save_timelines, save_timestamps, trust_engine,
};
use crate::bootstrap::{join, membership};
use crate::clock;
use crate::data_directory::{DataDirectory, Membership};
use crate::node::{NodeConfig, RecoveredLog};
use crate::options::StoreOptions;
use crate::process::{self, Process, StartupPhase, ThreadCounts};

type BackupServiceFactory = fn(StoreEndpoint) -> Box<dyn BackupService>;

/// Serves until a signal or a fatal error ends the process. Returns only if it cannot start.
pub fn run_store(
    options: &StoreOptions,
    create_backup_service: BackupServiceFactory,
    load_backup: BackupLoader,
) -> Result<Infallible> {
    let worker_count = options.get_worker_count();
    ensure!(
        (1..=MAX_WORKER_COUNT).contains(&worker_count),
        "--workers is {worker_count}; it must be 1 to {MAX_WORKER_COUNT}"
    );
    let endpoints = Endpoints::from_options(&options.node)?;
    ensure!(
        !endpoints.list.is_empty() || DataDirectory::has_identity(&options.node.data_directory),
        "a new store needs --endpoints: the --listen addresses of placement members or stores"
    );
    let start = async |process: &Arc<Process>, peer_listener| {
        start_store(process, peer_listener, options, endpoints, create_backup_service, load_backup)
            .await
    };
    let thread_counts = ThreadCounts {
        peer: worker_count.div_ceil(4),
        client: worker_count,
        event_loop: worker_count,
    };
    process::run_node(&options.node, NodeRole::Store, thread_counts, start)
}

async fn start_store(
    process: &Arc<Process>,
    peer_listener: std::net::TcpListener,
    options: &StoreOptions,
    mut endpoints: Endpoints,
    create_backup_service: BackupServiceFactory,
    load_backup: BackupLoader,
) -> Result<()> {
    release_reserves_if_full(&process.data_directory);
    membership::prepare_endpoints(process, &mut endpoints).await?;
    let membership = match process.get_identity().membership {
        Some(membership) => membership,
        None => join::join_store(process, &endpoints, options.node.replaces).await?,
    };
    let engine_path = process.data_directory.get_engine_path();
    let rocks_engine = Arc::new(RocksEngine::open(&engine_path, options.get_engine_bytes())?);
    let engine: Arc<dyn Engine> = rocks_engine.clone();
    let is_first_start = !process.get_identity().is_bootstrapped;
    if is_first_start {
        let load_replicas = |restored| {
            load_replicas(process, membership.node, &rocks_engine, options, restored, load_backup);
        };
        join::create_initial_replicas(process, &endpoints, membership, &*engine, load_replicas)
            .await?;
    }

    process.enter_phase(StartupPhase::Recovering);
    let topology = process.data_directory.read_topology()?;
    let topology = topology.context("the data directory has no topology file")?;
    let generation = topology.get_generation();
    if generation > 0 && is_first_start {
        download_gaps(&process.data_directory, &endpoints, membership.cluster).await?;
    } else if generation > 0 {
        download_missing_gaps(process, &endpoints, membership.cluster).await?;
    }
    let mut recovery = Recovery::new(engine.clone())?;
    let log = RecoveredLog::open(process, |_| Ok(()))?;
    recovery.replay_log(|visit| log.read_records(visit))?;
    rebuild_unrecorded_children(&mut recovery, &endpoints, membership).await?;
    for child in recovery.list_unverified_children() {
        let message = if options.trusts_rebuilt_replicas {
            recovery.trust_child(child.id);
            "a rebuilt replica serves, and may lack its part of a transaction from before the crash"
        } else {
            "a rebuilt replica waits for the data of an intact one; if its region stays \
             unavailable, restart its stores with --trust-rebuilt-replicas"
        };
        tracing::warn!(region = %child.id, range = ?child.range, "{message}");
    }
    if is_first_start || options.trusts_unsealed_engine {
        trust_engine(&process.data_directory)?;
    }
    // Durable before the store sends anything, so that only one process has `is_first_start`.
    process.update_identity(|identity| identity.is_bootstrapped = true)?;
    let placement_members = list_nearest_members(&topology, &options.node.zone);
    let (neighbors, leader_timeout) =
        (recovery.get_stores(), options.tuning.get_response_timeout());
    let config =
        NodeConfig { membership, topology, voters: Default::default(), neighbors, leader_timeout };
    // A recovery of the placement service reads the replicas while the store waits for a member.
    let recovery_state = &process.recovery_state;
    recovery_state.engine.get_or_init(|| engine.clone());
    *recovery_state.replayed_store.lock() = Some(recovery);
    let node =
        membership::start_confirmed_node(process, endpoints, log, config, peer_listener).await?;
    let mut recovery = recovery_state.replayed_store.lock().take().expect("it was set above");
    recovery.set_vote_floors(load_vote_floors(&process.data_directory, &recovery)?);
    recovery.set_recovery_gaps(load_gaps(process, generation)?);

    let config = StoreConfig {
        store: membership.node,
        incarnation: node.incarnation,
        placement_members,
        worker_count: options.get_worker_count(),
        seed: rand::random(),
        version: process.version.clone(),
        tuning: options.get_sized_tuning(Volume::measure(&engine_path)?.get_total_bytes()),
    };
    let (control, workers) = recovery.finish(config.clone(), clock::get_time(), is_first_start)?;
    let log_volume = Volume::measure(&process.data_directory.get_log_path())?;
    let checkpoint_bytes = options.get_checkpoint_bytes(log_volume.get_total_bytes());
    let store = Arc::new(Store {
        process: process.clone(),
        config,
        engine: rocks_engine.clone(),
        workers: process.event_loops.iter().cloned().map(WorkerHandle::new).collect(),
        control: ControlDriver::new(control, node.create_outbox()),
        checkpointer: Checkpointer::new(checkpoint_bytes, workers.len()),
        generation_lock: Default::default(),
        client_runtime: process.client_runtime.clone(),
        feed_runtime: process.feed_runtime.clone(),
        task_pools: TaskPools::new(workers.len())?,
        queue_limits: torpor_node::QueueLimits::new(options.get_queue_bytes()),
        local_reply_memory: process.memory.gateway.open_account(),
        disk_use: Default::default(),
        slow_requests: SlowRequestLog::new(options.slow_request_threshold),
        backup_service: create_backup_service(StoreEndpoint {
            address: process.addresses.client.clone(),
            cluster: membership.cluster,
            zone: options.node.zone.clone(),
            credentials: process.credentials.clone(),
        }),
        node,
    });
    start_gateway(process, &store, workers[0].create_unowned_data_finder());
    store.clone().start_engine_watchdog(rocks_engine.clone())?;
    start_threads(process, store, rocks_engine, workers, options)
}

/// Waits for the directory, if the data directory has a split's child without a record.
async fn rebuild_unrecorded_children(
    recovery: &mut Recovery,
    endpoints: &Endpoints,
    Membership { cluster, node }: Membership,
) -> Result<()> {
    /// More than a replica can have unapplied splits.
    const ROUTE_COUNT: u32 = 64;
    for (region, start) in recovery.list_unrecorded_children() {
        tracing::warn!(%region, "rebuilding a replica's record from the log and the directory");
        let ranges = vec![KeyRange::new(start, "")];
        let request = PlacementRequest::GetRoutesOfRanges { ranges, limit: ROUTE_COUNT };
        let attempt = async || match endpoints.call_placement(cluster, request.clone()).await {
            Err(Error::Unavailable(cause)) if cause.contains(UNREPORTED_REGION_CAUSE) => {
                Ok(PlacementResponse::Regions(Vec::new()))
            }
            result => result,
        };
        let PlacementResponse::Regions(routes) = retry_attempt(None, attempt).await? else {
            bail!(create_unexpected_error());
        };
        recovery.rebuild_child(node, region, &routes)?;
    }
    Ok(())
}

fn start_threads(
    process: &Arc<Process>,
    store: Arc<Store>,
    engine: Arc<RocksEngine>,
    workers: Vec<Worker>,
    options: &StoreOptions,
) -> Result<()> {
    for (index, worker) in workers.into_iter().enumerate() {
        let driver = WorkerDriver::new(store.clone(), index, worker);
        process.event_loops[index].set_handler(Box::new(driver));
    }
    process.peer_runtime.spawn(store.clone().run_control_timer());
    process.client_runtime.spawn(store.clone().log_state_changes());
    let (disk_limit, memory_bytes) = (options.disk_limit, options.node.memory_bytes as u64);
    let (disk_store, scrubbed_engine) = (store.clone(), engine.clone());
    let watch_disk = move || disk_store.watch_disk(&engine, disk_limit, memory_bytes);
    thread::Builder::new().name("disk".into()).spawn(watch_disk)?;
    thread::Builder::new().name("scrubber".into()).spawn(move || run_scrubber(&scrubbed_engine))?;
    let timestamp_store = store.clone();
    thread::Builder::new().name("timestamp-file".into()).spawn(move || {
        let Store { process, control, .. } = &*timestamp_store;
        save_timestamps(process, || control.get_newest_timestamp())
    })?;
    thread::Builder::new().name("checkpoint".into()).spawn(move || store.run_checkpoints())?;
    Ok(())
}

/// Makes the store receive messages and requests.
fn start_gateway(process: &Arc<Process>, store: &Arc<Store>, finder: UnownedDataFinder) {
    let node = &store.node;
    let host = StoreHost(store.clone());
    let gateway = Gateway::new(host, node.membership.node, node.topology.get_topology());
    let router = gateway.get_router().clone();
    process.public_services.get_or_init(|| crate::api::create_services(router.clone()).into());
    node.set_core(Arc::new(StoreCore::new(store.clone(), gateway)));
    tokio::spawn(store.clone().delete_unowned_data(finder, router.clone()));
    let timestamp_store = store.clone();
    let get_timestamp = move || timestamp_store.control.get_newest_timestamp();
    tokio::spawn(save_excerpts(process.clone(), router.clone()));
    tokio::spawn(save_timelines(process.clone(), router.clone(), get_timestamp));
    store.set_expiry_paused(true);
    tokio::spawn(store.clone().poll_feeds(router.clone()));
    tokio::spawn(store.clone().follow_readiness(router.clone()));
    tokio::spawn(store.clone().identify_unknown_peers(router.clone()));
    tokio::spawn(store.clone().refresh_topology(process.clone(), router));
    tokio::spawn(store.clone().follow_placement_members(process.get_identity().zone));
}
