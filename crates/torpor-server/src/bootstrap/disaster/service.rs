//! A node's side of the recovery of the placement service.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use torpor_proto::inventory::Inventory;
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::{Error, Timestamp, codec};
use torpor_store::engine::Engine;

use super::{Fence, NodeReport, PAGE_BYTES, RecoveryRequest, RecoveryResponse, Successor};
use crate::data_directory::{Identity, name_set_aside_directory};
use crate::process::Process;
use crate::{clock, fatal};

#[derive(Default)]
pub struct RecoveryState {
    pub engine: OnceLock<Arc<dyn Engine>>,
    /// A store's replicas, between the replay of its log and the start of its workers.
    pub replayed_store: Mutex<Option<torpor_store::Recovery>>,
    /// The latest export, and its checksum.
    export: Mutex<(Bytes, u32)>,
    staged_log: Mutex<Vec<u8>>,
}

/// The state of a node that serves.
pub enum CoreExport {
    Store(Inventory),
    Member(Vec<Bytes>),
}

pub async fn handle_request(
    process: &Process,
    request: RecoveryRequest,
) -> Result<RecoveryResponse, Error> {
    let state = &process.recovery_state;
    match request {
        RecoveryRequest::Describe => return Ok(RecoveryResponse::Report(describe_node(process))),
        RecoveryRequest::Export { offset } => return read_export(process, offset).await,
        RecoveryRequest::FindCommits { txns, from_ts, to_ts } => {
            let engine = state.engine.get().ok_or_else(|| create_starting_error(process))?.clone();
            let search = move || torpor_store::find_commits(&*engine, &txns, from_ts, to_ts);
            let commits = tokio::task::spawn_blocking(search).await;
            return Ok(RecoveryResponse::Commits(commits.expect("a panic ends the process")));
        }
        RecoveryRequest::Fence(topology) => fence_store(process, topology)?,
        RecoveryRequest::Stage { offset, bytes } => {
            let mut staged_log = state.staged_log.lock();
            staged_log.truncate(offset);
            staged_log.extend_from_slice(&bytes);
        }
        RecoveryRequest::Adopt { successor, checksum } => {
            adopt_successor(process, *successor, checksum)?;
        }
    }
    Ok(RecoveryResponse::Done)
}

fn create_starting_error(process: &Process) -> Error {
    Error::Unavailable(process.get_phase().to_string())
}

fn describe_node(process: &Process) -> Box<NodeReport> {
    let Identity { role, zone, token, membership, .. } = process.get_identity();
    // In this order, a store that is reported as waiting has the topology that it started with.
    let topology = process.get_node().ok().map(|node| node.topology.get_topology());
    let core = process.get_core().ok();
    Box::new(NodeReport {
        role,
        zone,
        addresses: process.addresses.clone(),
        token,
        unix_ms: clock::get_unix_ms(),
        membership,
        topology,
        is_serving: core.is_some(),
        has_timestamps: core.is_some_and(|core| core.has_timestamps()),
    })
}

async fn read_export(process: &Process, offset: usize) -> Result<RecoveryResponse, Error> {
    if offset == 0 {
        let bytes = Bytes::from(create_export(process).await?);
        let checksum = crc32fast::hash(&bytes);
        *process.recovery_state.export.lock() = (bytes, checksum);
    }
    let (export, checksum) = &mut *process.recovery_state.export.lock();
    let start = offset.min(export.len());
    let bytes = export.slice(start..export.len().min(start + PAGE_BYTES));
    if bytes.is_empty() {
        *export = Bytes::new();
    }
    Ok(RecoveryResponse::Page { bytes, checksum: *checksum })
}

async fn create_export(process: &Process) -> Result<Vec<u8>, Error> {
    let state = &process.recovery_state;
    let mut inventory = match process.get_core() {
        Ok(core) => match core.export_state().await? {
            CoreExport::Member(chunks) => return Ok(codec::encode(&chunks)),
            CoreExport::Store(inventory) => inventory,
        },
        Err(_) => tokio::task::block_in_place(|| {
            let inventory = state.replayed_store.lock().as_ref().map(|it| it.take_inventory());
            inventory.ok_or_else(|| create_starting_error(process))
        })?,
    };
    let engine = state.engine.get().expect("a store with replicas has an engine");
    inventory.collection_point = engine.get_collection_point();
    inventory.span_points = engine.get_span_points_above(Timestamp::ZERO).unwrap_or_default();
    inventory.newest_ts = inventory.newest_ts.max(get_newest_timestamp(process));
    Ok(codec::encode(&inventory))
}

fn get_newest_timestamp(process: &Process) -> Timestamp {
    let received_ts = process.get_core().ok().map(|core| core.get_newest_timestamp());
    let fenced_ts = process.get_identity().fence.map(|fence| fence.newest_ts);
    received_ts.max(fenced_ts).unwrap_or_default()
}

fn fence_store(process: &Process, topology: Topology) -> Result<(), Error> {
    let newest_ts = get_newest_timestamp(process);
    restart_with_identity(process, |identity| {
        let is_member = identity.membership.is_some_and(|membership| {
            membership.cluster == topology.cluster && topology.find_node(membership.node).is_some()
        });
        if identity.role != NodeRole::Store || !identity.is_bootstrapped || !is_member {
            return Err(Error::InvalidArgument("the node is no store of the topology".into()));
        }
        match &identity.fence {
            Some(fence) if fence.topology == topology => {}
            Some(fence) if fence.topology.get_generation() >= topology.get_generation() => {
                return Err(create_conflict_error());
            }
            _ => identity.fence = Some(Fence { topology, newest_ts }),
        }
        Ok(())
    })
}

fn adopt_successor(process: &Process, successor: Successor, checksum: u32) -> Result<(), Error> {
    restart_with_identity(process, |identity| {
        if identity.token == successor.token || identity.successor.as_ref() == Some(&successor) {
            return Ok(());
        }
        let new = successor.membership;
        let is_replaceable =
            identity.membership.is_none_or(|old| old.cluster == new.cluster && old.node < new.node);
        let staged_log = std::mem::take(&mut *process.recovery_state.staged_log.lock());
        if identity.role != NodeRole::Placement
            || identity.set_aside_name.is_some()
            || !is_replaceable
            || crc32fast::hash(&staged_log) != checksum
        {
            return Err(create_conflict_error());
        }
        let records: Vec<Vec<u8>> = codec::decode(&staged_log)
            .map_err(|error| Error::InvalidArgument(format!("the staged log: {error}")))?;
        (process.data_directory.write_successor_log(new.node, &records))
            .map_err(|error| Error::InvalidArgument(format!("{error:#}")))?;
        let old_node = identity.membership.map(|membership| membership.node).unwrap_or_default();
        identity.set_aside_name = Some(name_set_aside_directory(old_node));
        identity.successor = Some(successor);
        Ok(())
    })
}

/// Restarts the process if `update` changes the identity. The reply can then be lost.
fn restart_with_identity(
    process: &Process,
    update: impl FnOnce(&mut Identity) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut result = Ok(false);
    let written = process.update_identity(|identity| {
        let previous = identity.clone();
        result = update(identity).map(|()| *identity != previous);
    });
    written.unwrap_or_else(|error| fatal::stop_with_error(error));
    if result? {
        tracing::warn!("restarting for the recovery of the placement service");
        process.identity_retired.notify_one();
    }
    Ok(())
}

fn create_conflict_error() -> Error {
    Error::InvalidArgument(
        "the node has restarted or changed its identity during the recovery; make sure that no \
         other recovery runs, and repeat this one"
            .into(),
    )
}
