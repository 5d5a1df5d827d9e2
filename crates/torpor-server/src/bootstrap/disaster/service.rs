//! A node's side of the recovery of the placement service.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use torpor_engine::Engine;
use torpor_proto::inventory::{Inventory, LossRecord};
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::version::VersionRange;
use torpor_proto::{Error, NodeId, Timestamp, codec};
use torpor_witness::StaleReason;

use super::excerpt_file::{SavedExcerpt, read_excerpt};
use super::loss_file::{read_losses, update_losses};
use super::timeline_file::read_timelines;
use super::timestamp_file::read_timestamps;
use super::{Fence, NodeReport, PAGE_BYTES, RecoveryRequest, RecoveryResponse, Successor};
use crate::data_directory::{Identity, name_set_aside_directory};
use crate::node::RecoveredLog;
use crate::process::{Process, StartupPhase};
use crate::{clock, fatal};

#[derive(Default)]
pub struct RecoveryState {
    pub(super) has_saved_timelines: AtomicBool,
    pub saved_excerpt: SavedExcerpt,
    pub engine: OnceLock<Arc<dyn Engine>>,
    /// A store's replicas, between the replay of its log and the start of its workers.
    pub replayed_store: Mutex<Option<torpor_store::Recovery>>,
    /// The same for a placement member.
    pub replayed_member: Mutex<Option<torpor_placement::Recovery>>,
    pub offline_node: Mutex<Option<OfflineNode>>,
    /// Each reader's latest export, and its checksum.
    exports: Mutex<BTreeMap<Option<NodeId>, (Bytes, u32)>>,
    staged_bytes: Mutex<Vec<u8>>,
    pub(super) loss_file_lock: Mutex<()>,
}

/// A node that has replayed its log, and does not start because its disk is old.
pub struct OfflineNode {
    pub topology: Topology,
    pub log: RecoveredLog,
}

/// The state of a node that serves.
pub enum CoreExport {
    Store(Box<Inventory>),
    Member(Vec<Bytes>),
}

pub async fn handle_request(
    process: &Process,
    request: RecoveryRequest,
) -> Result<RecoveryResponse, Error> {
    let state = &process.recovery_state;
    match request {
        RecoveryRequest::Describe => return Ok(RecoveryResponse::Report(describe_node(process))),
        RecoveryRequest::ReadExcerpt => {
            return Ok(RecoveryResponse::Excerpt(read_excerpt(process.data_directory.get_path())));
        }
        RecoveryRequest::Export { reader, offset } => {
            return read_export(process, reader, offset).await;
        }
        RecoveryRequest::FindCommits { txns, from_ts, to_ts } => {
            let engine = state.engine.get().ok_or_else(|| create_starting_error(process))?.clone();
            let search = move || torpor_store::find_commits(&*engine, &txns, from_ts, to_ts);
            let commits = tokio::task::spawn_blocking(search).await;
            return Ok(RecoveryResponse::Commits(commits.expect("a panic ends the process")));
        }
        RecoveryRequest::Fence { topology, awaits_rollback } => {
            fence_store(process, topology, awaits_rollback)?;
        }
        RecoveryRequest::RecordLosses(record) => {
            tokio::task::block_in_place(|| record_losses(process, record))
                .map_err(convert_file_error)?;
        }
        RecoveryRequest::RollBack { checksum } => {
            tokio::task::block_in_place(|| roll_back_store(process, checksum))?;
        }
        RecoveryRequest::Stage { offset, bytes } => {
            let mut staged_bytes = state.staged_bytes.lock();
            staged_bytes.truncate(offset);
            staged_bytes.extend_from_slice(&bytes);
        }
        RecoveryRequest::AttestDisk => super::attestation::attest_disk(process)?,
        RecoveryRequest::Adopt { successor, checksum } => {
            adopt_successor(process, *successor, checksum)?;
        }
    }
    Ok(RecoveryResponse::Done)
}

fn record_losses(process: &Process, update: LossRecord) -> anyhow::Result<()> {
    update_losses(process, |record| {
        let fenced_ts = process.get_identity().fence.map(|fence| fence.newest_ts);
        record.apply_update(update, fenced_ts.unwrap_or_default());
    })
}

fn convert_file_error(error: anyhow::Error) -> Error {
    Error::InvalidArgument(format!("{error:#}"))
}

fn create_starting_error(process: &Process) -> Error {
    Error::Unavailable(process.get_phase().to_string())
}

fn describe_node(process: &Process) -> Box<NodeReport> {
    let Identity { role, zone, token, membership, version, .. } = process.get_identity();
    // In this order, a store that is reported as waiting has the topology that it started with.
    let topology = process.get_node().ok().map(|node| node.topology.get_topology());
    let core = process.get_core().ok();
    let offline_topology =
        process.recovery_state.offline_node.lock().as_ref().map(|node| node.topology.clone());
    let has_old_disk = offline_topology.is_some()
        || matches!(
            process.get_phase(),
            StartupPhase::AwaitingRetirement { .. } | StartupPhase::AwaitingAbsentWitnesses
        );
    let stale_reason = find_stale_reason(process);
    Box::new(NodeReport {
        role,
        zone,
        addresses: process.addresses.clone(),
        token,
        unix_ms: clock::get_unix_ms(),
        membership,
        topology: topology.or(offline_topology),
        is_serving: core.is_some(),
        has_old_disk,
        is_disk_refused: stale_reason.is_some_and(|reason| !reason.is_divergence()),
        has_timestamps: core.is_some_and(|core| core.has_timestamps()),
        supported_versions: VersionRange::SUPPORTED,
        stored_version: version,
    })
}

fn find_stale_reason(process: &Process) -> Option<StaleReason> {
    process.recovery_state.offline_node.lock().as_ref()?.log.get_stale_reason()
}

async fn read_export(
    process: &Process,
    reader: Option<NodeId>,
    offset: usize,
) -> Result<RecoveryResponse, Error> {
    if offset == 0 {
        let bytes = Bytes::from(create_export(process).await?);
        let checksum = crc32fast::hash(&bytes);
        process.recovery_state.exports.lock().insert(reader, (bytes, checksum));
    }
    let mut exports = process.recovery_state.exports.lock();
    let (export, checksum) = exports.get(&reader).cloned().unwrap_or_default();
    let start = offset.min(export.len());
    let bytes = export.slice(start..export.len().min(start + PAGE_BYTES));
    if bytes.is_empty() {
        exports.remove(&reader);
    }
    Ok(RecoveryResponse::Page { bytes, checksum })
}

async fn create_export(process: &Process) -> Result<Vec<u8>, Error> {
    let state = &process.recovery_state;
    if let Some(recovery) = state.replayed_member.lock().as_mut() {
        let chunks = recovery.export_image();
        return Ok(codec::encode(&chunks.map_err(|it| Error::InvalidArgument(it.to_string()))?));
    }
    let mut inventory = match process.get_core() {
        Ok(core) => match core.export_state().await? {
            CoreExport::Member(chunks) => return Ok(codec::encode(&chunks)),
            CoreExport::Store(inventory) => *inventory,
        },
        Err(_) => tokio::task::block_in_place(|| {
            let inventory = state.replayed_store.lock().as_ref().map(|it| Inventory {
                last_dropped_replica: it.get_last_dropped_replica(),
                ..it.take_inventory()
            });
            inventory.ok_or_else(|| create_starting_error(process))
        })?,
    };
    let engine = state.engine.get().expect("a store with replicas has an engine");
    if find_stale_reason(process).is_some_and(StaleReason::is_divergence) {
        // Its data can differ from that of a replica at the same log position.
        inventory.replicas.iter_mut().for_each(|replica| replica.has_unlogged_versions = true);
    }
    inventory.gc_safe_point = engine.get_gc_safe_point();
    inventory.range_safe_points =
        engine.get_range_safe_points_above(Timestamp::ZERO).unwrap_or_default();
    inventory.newest_ts = inventory.newest_ts.max(get_newest_timestamp(process));
    inventory.is_record_current = process.recovery_state.has_saved_timelines.load(Ordering::SeqCst);
    inventory.timeline_record = read_timelines(process);
    if !inventory.timeline_record.timelines.is_empty() {
        inventory.reached_ts = read_timestamps(process).reached_ts;
    }
    inventory.loss_record = read_losses(&process.data_directory).map_err(convert_file_error)?;
    Ok(codec::encode(&inventory))
}

fn get_newest_timestamp(process: &Process) -> Timestamp {
    let received_ts = process.get_core().ok().map(|core| core.get_newest_timestamp());
    let fenced_ts = process.get_identity().fence.map(|fence| fence.newest_ts);
    received_ts.max(fenced_ts).unwrap_or_default().max(read_timestamps(process).get_bound())
}

fn fence_store(process: &Process, topology: Topology, awaits_rollback: bool) -> Result<(), Error> {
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
            _ => identity.fence = Some(Fence { topology, newest_ts, awaits_rollback }),
        }
        Ok(())
    })
}

fn roll_back_store(process: &Process, checksum: u32) -> Result<(), Error> {
    let state = &process.recovery_state;
    restart_with_identity(process, |identity| {
        let Some(fence) = identity.fence.as_mut().filter(|fence| fence.awaits_rollback) else {
            return Ok(());
        };
        let store = identity.membership.ok_or_else(create_conflict_error)?.node;
        // A restart drops the staged plan, so no plan is applied twice.
        let kept = take_staged_value(process, checksum)?;
        let mut offline_node = state.offline_node.lock();
        let node = offline_node.as_mut().ok_or_else(create_conflict_error)?;
        let recovery = state.replayed_store.lock().take().ok_or_else(create_conflict_error)?;
        let record = recovery.roll_back(store, &kept).map_err(anyhow::Error::from);
        let result = record.and_then(|record| {
            // The rollback has compared the replicas itself.
            super::trust_engine(&process.data_directory)?;
            node.log.commit_rollback(&record)
        });
        result.unwrap_or_else(|error| fatal::stop_with_error(error));
        fence.awaits_rollback = false;
        Ok(())
    })
}

fn take_staged_value<T: DeserializeOwned>(process: &Process, checksum: u32) -> Result<T, Error> {
    let bytes = std::mem::take(&mut *process.recovery_state.staged_bytes.lock());
    if crc32fast::hash(&bytes) != checksum {
        return Err(create_conflict_error());
    }
    codec::decode(&bytes)
        .map_err(|error| Error::InvalidArgument(format!("the staged bytes: {error}")))
}

fn adopt_successor(process: &Process, successor: Successor, checksum: u32) -> Result<(), Error> {
    restart_with_identity(process, |identity| {
        if identity.token == successor.token || identity.successor.as_ref() == Some(&successor) {
            return Ok(());
        }
        if identity.set_aside_name.is_some() && identity.successor.is_none() {
            return Err(Error::Unavailable("the node is retiring its data directory".into()));
        }
        let new = successor.membership;
        let is_replaceable =
            identity.membership.is_none_or(|old| old.cluster == new.cluster && old.node < new.node);
        if identity.role != NodeRole::Placement
            || identity.set_aside_name.is_some()
            || !is_replaceable
        {
            return Err(create_conflict_error());
        }
        let records: Vec<Vec<u8>> = take_staged_value(process, checksum)?;
        (process.data_directory.write_successor_log(new.node, &records))
            .map_err(convert_file_error)?;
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
