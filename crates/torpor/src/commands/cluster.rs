//! `torpor cluster`: a cluster of separate processes on this machine.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use torpor_local::{ClusterOptions, DEFAULT_BASE_PORT, DEFAULT_DATA_DIRECTORY, LocalCluster};

use super::init_restore::RestoreArgs;
use crate::format::format_table;
use crate::output::{print_json, print_line, print_notice};
use crate::progress::start_spinner;
use crate::signals::wait_for_termination;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The directory of cluster.json, and of the nodes' data and logs
    #[arg(long, global = true, default_value = DEFAULT_DATA_DIRECTORY, value_name = "DIRECTORY")]
    data_dir: PathBuf,
    /// Print only JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create or reopen the cluster: three placement members and the stores, in three zones
    Up(Box<UpArgs>),
    /// Stop every node, and keep the data
    Down,
    /// Kill one node with SIGKILL
    Kill(NodeArgs),
    /// Stop one node with SIGTERM, which hands over its leadership first
    Stop(NodeArgs),
    /// Start a node that is down
    Start(NodeArgs),
    /// Freeze one node with SIGSTOP
    Pause(NodeArgs),
    /// Continue a paused node
    Resume(NodeArgs),
    /// Start a new store, and return once it has joined; replicas then move to it
    AddStore {
        /// zone-a, zone-b or zone-c
        #[arg(long)]
        zone: String,
    },
}

#[derive(clap::Args)]
struct NodeArgs {
    /// The node's name, such as store-1 or placement-1
    node: String,
}

#[derive(clap::Args)]
struct UpArgs {
    /// The store count of a new cluster [default: 3]
    #[arg(long, value_name = "N")]
    stores: Option<usize>,
    /// Pre-split a new cluster into N regions, at <prefix><i> for i from 1 to N-1 as ten digits
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    regions: u64,
    /// The prefix of the split keys
    #[arg(long, value_name = "PREFIX", default_value = "bench/")]
    split_prefix: String,
    /// Pre-split a new cluster at the keys in this file, one per line
    #[arg(long, value_name = "FILE", conflicts_with_all = ["regions", "split_prefix"])]
    split_keys: Option<PathBuf>,
    #[command(flatten)]
    restore: RestoreArgs,
    /// The port of store-1; each node takes three consecutive ports; 0 picks free ones [default: 7400]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Each store's memory for caches, such as 512MB [default: a share of this machine's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<String>,
    /// Each store's worker thread count [default: a share of this machine's cores]
    #[arg(long, value_name = "N")]
    workers: Option<usize>,
    /// Each node's configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Create a new cluster with TLS; its certificates go to the tls directory in --data-dir
    #[arg(long)]
    tls: bool,
    /// Return when every region serves, and leave the nodes running
    #[arg(long)]
    detach: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let open_cluster = || LocalCluster::open(&args.data_dir);
    match args.action {
        Action::Up(up_args) => run_up(*up_args, args.data_dir, args.json).await,
        Action::Down => open_cluster()?.down().await,
        Action::Kill(NodeArgs { node }) => open_cluster()?.kill_node(&node).await,
        Action::Stop(NodeArgs { node }) => open_cluster()?.stop_node(&node).await,
        Action::Start(NodeArgs { node }) => open_cluster()?.start_node(&node),
        Action::Pause(NodeArgs { node }) => open_cluster()?.pause_node(&node),
        Action::Resume(NodeArgs { node }) => open_cluster()?.resume_node(&node),
        Action::AddStore { zone } => run_add_store(open_cluster()?, &zone, args.json).await,
    }
}

async fn run_add_store(mut cluster: LocalCluster, zone: &str, is_json: bool) -> Result<()> {
    let spinner = start_spinner("Starting the store");
    let node = cluster.add_store(zone).await?;
    drop(spinner);
    if is_json {
        return print_json(&node);
    }
    print_line(format_args!("{} has joined as node {}, at {}.", node.name, node.id, node.address))
}

async fn run_up(args: UpArgs, data_directory: PathBuf, is_json: bool) -> Result<()> {
    if let Ok(existing) = LocalCluster::open(&data_directory) {
        check_matches_existing(&args, &existing)?;
    }
    let binary = std::env::current_exe().context("cannot find the path of this program")?;
    let defaults = ClusterOptions::new(binary, data_directory);
    let is_restore = args.restore.is_present();
    let options = ClusterOptions {
        store_count: args.stores.unwrap_or(defaults.store_count),
        region_count: args.regions,
        split_prefix: args.split_prefix,
        split_keys_file: args.split_keys,
        restore_arguments: args.restore.into_arguments(),
        base_port: Some(args.base_port.unwrap_or(DEFAULT_BASE_PORT)).filter(|port| *port != 0),
        memory: args.memory,
        worker_count: args.workers,
        config_file: args.config,
        has_tls: args.tls,
        is_detached: args.detach,
        ..defaults
    };

    let mut termination = std::pin::pin!(wait_for_termination());
    // A restore prints lines of its own.
    let spinner = (!is_restore).then(|| start_spinner("Starting the cluster"));
    let cluster = tokio::select! {
        cluster = LocalCluster::up(&options) => cluster?,
        () = &mut termination => bail!("interrupted; every node that had started is stopped"),
    };
    drop(spinner);
    print_cluster(&cluster, is_json)?;
    if args.detach {
        return Ok(());
    }

    print_notice("Press Ctrl-C to stop the cluster.");
    tokio::select! {
        () = cluster.wait_until_stopped() => return Ok(()),
        () = termination => {}
    }
    let _spinner = start_spinner("Stopping the cluster");
    tokio::select! {
        result = cluster.down() => result,
        // After a second signal, dropping `cluster` kills the nodes.
        () = wait_for_termination() => Ok(()),
    }
}

fn check_matches_existing(args: &UpArgs, existing: &LocalCluster) -> Result<()> {
    let directory = existing.get_directory().display();
    let endpoints = existing.get_endpoints();
    ensure!(
        args.stores.is_none_or(|store_count| store_count == endpoints.len()),
        "the cluster in {directory} has {} stores; omit --stores, or choose another --data-dir",
        endpoints.len()
    );
    if let (Some(port @ 1..), Some(address)) = (args.base_port, endpoints.first()) {
        ensure!(
            address.ends_with(&format!(":{port}")),
            "the cluster in {directory} listens on {address}; omit --base-port, or choose another \
             --data-dir"
        );
    }
    if args.regions > 1 || args.split_keys.is_some() {
        print_notice(format_args!("The cluster in {directory} exists, and keeps its regions."));
    }
    Ok(())
}

fn print_cluster(cluster: &LocalCluster, is_json: bool) -> Result<()> {
    let (endpoints, nodes) = (cluster.get_endpoints(), cluster.get_nodes());
    if is_json {
        return print_json(&serde_json::json!({ "endpoints": endpoints, "nodes": nodes }));
    }
    let rows = nodes.iter().map(|node| {
        let [name, zone, address, http_address] =
            [&node.name, &node.zone, &node.address, &node.http_address].map(String::clone);
        [name, node.id.to_string(), zone, address, http_address, node.pid.to_string()]
    });
    print_line(format_args!(
        "{}\n\nEvery region serves. Data and logs are in {}.\nStatus page: {}\nexport TORPOR_ENDPOINTS={}",
        format_table(["NODE", "ID", "ZONE", "ADDRESS", "HTTP", "PID"], rows),
        cluster.get_directory().display(),
        cluster.get_status_page_url(),
        endpoints[..endpoints.len().min(3)].join(",")
    ))?;
    cluster.get_admin_directory().map_or(Ok(()), |directory| {
        let quoted_path = directory.display().to_string().replace('\'', r"'\''");
        print_line(format_args!("export TORPOR_TLS_DIR='{quoted_path}'"))
    })
}
