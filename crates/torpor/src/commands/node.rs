//! `torpor node`: the cluster's membership.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use torpor_api::v1;
use torpor_client::{ClusterChange, NodeId};
use torpor_server::Attestation;

use super::change::wait_for_change;
use super::recover::create_recovery_options;
use super::status::describe_liveness;
use super::upgrade::describe_release;
use crate::client_args::ClientArgs;
use crate::format::{JsonObject, escape_bytes, format_table};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the stores and placement members, with their state and load
    List(ClientArgs),
    /// Move every replica off a store, and keep it empty
    Drain {
        /// The store's ID
        id: u32,
        /// End the drain, so that the store takes replicas again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Exit with status 0 if every region and the placement service keep their majorities without
    /// these nodes
    OkToStop {
        /// The IDs of stores or placement members
        #[arg(required = true, value_delimiter = ',', value_name = "ID")]
        ids: Vec<u32>,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// State that no disk of these zones was restored from a copy, so that they serve while another
    /// zone is unreachable
    Attest {
        /// The zones whose placement members wait
        #[arg(required = true, value_delimiter = ',', value_name = "ZONE")]
        zones: Vec<String>,
        /// Confirm that acknowledged writes can be lost if a disk was restored
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Remove a store for good, and rebuild its replicas on the other stores of its zone. Also
    /// removes a new placement member that has not caught up
    Remove {
        /// The ID of the store or of the new member
        id: u32,
        /// Confirm that the store's data can never be used again
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
}

pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::List(client) => list_nodes(&client).await,
        Action::Drain { id, undo, client } => drain_store(&client, NodeId(id), undo).await,
        Action::OkToStop { ids, client } => check_stop(&client, ids).await,
        Action::Attest { zones, yes, client } => {
            ensure!(
                yes,
                "acknowledged writes can be lost if a disk of these zones was restored from a snapshot \
                 or a copy; pass --yes to state that none was"
            );
            attest_zones(&client, &zones).await
        }
        Action::Remove { id, yes, client } => {
            ensure!(
                yes,
                "a removed node can never return with its data; pass --yes to remove node {id}"
            );
            remove_store(&client, NodeId(id)).await
        }
    }
}

async fn attest_zones(args: &ClientArgs, zones: &[String]) -> Result<()> {
    let attestations = torpor_server::attest_zones(&create_recovery_options(args), zones).await?;
    attestations.into_iter().try_for_each(|Attestation { zone, member, was_waiting }| {
        if args.json {
            let object = JsonObject::default().add("zone", zone).add("id", member.0);
            return print_json(&object.add("was_waiting", was_waiting));
        }
        let result = if was_waiting { "starts" } else { "was serving already" };
        print_line(format_args!("Placement member {member} of zone {zone} {result}."))
    })
}

async fn drain_store(args: &ClientArgs, store: NodeId, is_undo: bool) -> Result<()> {
    let (change, result) = match is_undo {
        false => (ClusterChange::Drain(store), "has no replicas, and takes none"),
        true => (ClusterChange::UndoDrain(store), "takes replicas again"),
    };
    let title = format!("Draining store {store}");
    let progress = wait_for_change(args, &args.connect().await?, &title, change).await?;
    print_result(args, store, &progress, format!("Store {store} {result}."))
}

/// It succeeds only once no region names the store, because a script may then wipe the machine.
async fn remove_store(args: &ClientArgs, store: NodeId) -> Result<()> {
    let (title, change) = (format!("Removing node {store}"), ClusterChange::Remove(store));
    let progress = wait_for_change(args, &args.connect().await?, &title, change).await?;
    let text = format!("Node {store} is removed, and no region uses it.");
    print_result(args, store, &progress, text)
}

fn print_result(
    args: &ClientArgs,
    store: NodeId,
    progress: &v1::Progress,
    text: String,
) -> Result<()> {
    if !args.json {
        return print_line(text);
    }
    let object = JsonObject::default()
        .add("id", store.0)
        .add("complete", progress.complete)
        .add("remaining_replicas", progress.remaining_count)
        .add("blocker", Some(&*progress.blocker).filter(|blocker| !blocker.is_empty()));
    print_json(&object)
}

async fn check_stop(args: &ClientArgs, ids: Vec<u32>) -> Result<()> {
    let reasons = args.connect().await?.check_stop(ids.into_iter().map(NodeId).collect()).await?;
    if args.json {
        print_json(
            &JsonObject::default().add("ok", reasons.is_empty()).add("reasons", reasons.clone()),
        )?;
    } else if reasons.is_empty() {
        print_line("OK: every region and the placement service keep their majorities.")?;
    }
    if !reasons.is_empty() {
        bail!("it is not safe to stop the nodes: {}", reasons.join("; "));
    }
    Ok(())
}

async fn list_nodes(args: &ClientArgs) -> Result<()> {
    let list: v1::ListNodesResponse = args.connect().await?.list_nodes().await?.into();
    let leader_id = list.placement_leader_id;
    if args.json {
        return list.nodes.iter().try_for_each(|node| print_json(&format_json(node, leader_id)));
    }
    let header = [
        "ID", "ROLE", "ZONE", "ADDRESS", "STATE", "RELEASE", "REPLICAS", "LEADERS", "SIZE",
        "WRITES/S", "MOVES",
    ];
    let table = format_table(header, list.nodes.iter().map(|node| format_row(node, leader_id)));
    print_line(format_args!("{table}\n\n{} changes in progress", list.operation_count))
}

fn get_state(node: &v1::NodeSummary) -> &'static str {
    describe_liveness(node.up, node.unknown)
}

fn format_json(node: &v1::NodeSummary, leader_id: u32) -> JsonObject {
    let object = JsonObject::default()
        .add("id", node.id)
        .add("role", &*node.role)
        .add("zone", &*node.zone)
        .add("address", &*node.address)
        .add("http_address", &*node.http_address)
        .add("state", get_state(node))
        .add("up", node.up)
        .add("down_ms", (!node.up).then_some(node.down_ms))
        .add("membership", &*node.membership)
        .add("disk_stalled", node.disk_stalled)
        .add("stopping", node.stopping)
        .add_node_version(&node.version);
    if node.role != "store" {
        return object.add("leader", node.id == leader_id);
    }
    object
        .add("disk_full", node.disk_full)
        .add("replicas", node.replica_count)
        .add("leaders", node.leader_count)
        .add("bytes", node.size_bytes)
        .add("writes_per_s", node.write_rate)
        .add("neighbors", node.neighbor_count)
        .add("incoming_moves", node.incoming_move_count)
        .add("outgoing_moves", node.outgoing_move_count)
}

fn format_row(node: &v1::NodeSummary, leader_id: u32) -> [String; 11] {
    let down_duration = humantime::format_duration(Duration::from_secs(node.down_ms / 1000));
    let mut states = vec![match get_state(node) {
        "down" => format!("down for {down_duration}"),
        _ if node.disk_stalled => "disk stalled".into(),
        _ if node.stopping => "stopping".into(),
        state => state.into(),
    }];
    states.extend(Some(node.membership.clone()).filter(|membership| membership != "active"));
    states.extend(node.disk_full.then(|| "disk full".into()));
    states.extend((node.id == leader_id).then(|| "leader".into()));
    let mut row = [
        node.id.to_string(),
        node.role.clone(),
        escape_bytes(node.zone.as_bytes()),
        escape_bytes(node.address.as_bytes()),
        states.join(", "),
        describe_release(&node.version),
        node.replica_count.to_string(),
        node.leader_count.to_string(),
        ByteSize(node.size_bytes).display().si().to_string(),
        node.write_rate.to_string(),
        format!("{} in, {} out", node.incoming_move_count, node.outgoing_move_count),
    ];
    if node.role != "store" {
        row[6..].fill(String::new());
    }
    row
}
