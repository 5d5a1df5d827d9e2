//! The first start of a store whose directory has no generations, as release 0.1.0 wrote it.
//!
//! Nothing in those files shows that the engine is an older copy. So the store compares its replicas with those
//! of every other store, and keeps the resulting [`VoteFloors`] until its logs have reached them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use torpor_proto::inventory::Inventory;
use torpor_proto::placement::{NodeInfo, NodeRole};
use torpor_store::{LogSurvey, Recovery, VoteFloors};

use super::calls::fetch_export;
use crate::bootstrap::client::Endpoint;
use crate::data_directory::{DataDirectory, Membership};
use crate::node::Node;
use crate::process::{Process, StartupPhase};

/// Until the first generation, its presence also says that the engine needs no comparison.
const VOTE_FLOORS_FILE: &str = "engine/VOTE-FLOORS";
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Records that the engine is current: it is new, or an operator or a rollback has declared it so.
pub fn trust_engine(directory: &DataDirectory) -> Result<()> {
    directory.write_file(VOTE_FLOORS_FILE, &VoteFloors::default())
}

/// Waits for every other store, unless the engine is sealed, trusted or compared already.
pub async fn compare_unsealed_engine(process: &Process, node: &Node) -> Result<()> {
    let directory = &process.data_directory;
    if directory.has_generations() || directory.get_path().join(VOTE_FLOORS_FILE).exists() {
        return Ok(());
    }
    let own_id = node.membership.node;
    let mut survey = LogSurvey::new(own_id);
    match &*process.recovery_state.replayed_store.lock() {
        Some(recovery) => survey.add_inventory(own_id, &recovery.take_inventory()),
        None => return Ok(()),
    }
    let mut compared_stores = BTreeSet::from([own_id]);
    loop {
        let topology = node.topology.get_topology();
        let mut stores = Vec::from_iter(topology.list_nodes(NodeRole::Store));
        stores.retain(|it| !compared_stores.contains(&it.id) && !topology.is_removed(it.id));
        // Each store begins with its successor, so that they do not all ask the same one.
        stores.sort_by_key(|it| (it.id < own_id, it.id));
        let mut absent_stores = Vec::new();
        for info in stores {
            match fetch_inventory(process, node.membership, info).await {
                Some(inventory) => {
                    survey.add_inventory(info.id, &inventory);
                    compared_stores.insert(info.id);
                }
                None => absent_stores.push(info.id.to_string()),
            }
        }
        if absent_stores.is_empty() {
            return directory.write_file(VOTE_FLOORS_FILE, &survey.into_floors());
        }
        let phase = StartupPhase::AwaitingComparison { stores: absent_stores.join(", ") };
        if process.get_phase() != phase {
            process.enter_phase(phase);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn fetch_inventory(process: &Process, own: Membership, info: &NodeInfo) -> Option<Inventory> {
    let endpoint = Endpoint::parse(&info.addresses.client, process.credentials.clone()).ok()?;
    let report = endpoint.describe_for_recovery().await.ok()?;
    if report.membership != Some(Membership { node: info.id, ..own }) {
        return None;
    }
    let send_request = async |request| endpoint.call_recovery(request, CALL_TIMEOUT).await;
    fetch_export(&endpoint, Some(own.node), send_request).await.ok()
}

/// Returns the floors that the replayed logs have not reached. The directory must have its generations.
pub fn load_vote_floors(directory: &DataDirectory, recovery: &Recovery) -> Result<VoteFloors> {
    let Some(mut floors) = directory.read_file::<VoteFloors>(VOTE_FLOORS_FILE)? else {
        return Ok(VoteFloors::default());
    };
    if !floors.is_empty() {
        floors.remove_reached(&recovery.take_inventory());
    }
    match floors.is_empty() {
        true => std::fs::remove_file(directory.get_path().join(VOTE_FLOORS_FILE))?,
        false => directory.write_file(VOTE_FLOORS_FILE, &floors)?,
    }
    Ok(floors)
}
