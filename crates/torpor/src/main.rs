//! The `torpor` command. Each subcommand is a module of [`commands`].

mod allocator;
mod bulk;
mod client_args;
mod commands;
mod format;
mod kafka;
mod log_fields;
mod node_args;
mod output;
mod parse;
mod progress;
mod signals;
mod tls_args;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::fs::Mode;
use tokio::runtime::{Builder, Runtime};

/// A transactional key-value store with a change feed, built from hibernating Raft groups.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the Remora mix on a temporary cluster, kill a store, and check the five promises
    Demo(commands::demo::Args),
    /// Write one key
    Put(commands::put::Args),
    /// Add to a counter atomically
    Add(commands::add::Args),
    /// Read keys
    Get(commands::get::Args),
    /// Delete one key, or every key with a prefix
    Delete(commands::delete::Args),
    /// Read a range of keys in one snapshot
    Scan(commands::scan::Args),
    /// Commit one transaction, given as JSON on standard input
    Txn(commands::txn::Args),
    /// Print the change feed as JSON Lines, or manage named feeds
    Feed(Box<commands::feed::Args>),
    /// Print the current rows of keys or prefixes, and then their changes, as JSON Lines
    Watch(commands::watch::Args),
    /// Load rows from a CSV or JSON Lines file
    Import(commands::import::Args),
    /// Write one snapshot as CSV or JSON Lines
    Export(commands::export::Args),
    /// Back up a live cluster to a directory or a bucket: in full, incrementally or continuously
    Backup(commands::backup::Args),
    /// Restore any moment of a backup into a new cluster, or one prefix into a running cluster
    Restore(commands::restore::Args),
    /// Recover regions or the placement service from the permanent loss of a majority, at the cost of recent writes
    Recover(commands::recover::Args),
    /// Check that the replicas of each region hold the same rows
    Verify(commands::verify::Args),
    /// Summarize the cluster's nodes and regions
    Status(commands::status::Args),
    /// List the busiest keys, regions or clients, for reads and for writes
    Top(commands::top::Args),
    /// Describe the region that holds a key
    Region(commands::region::Args),
    /// List, drain and remove nodes
    Node(commands::node::Args),
    /// Make a key the start of a region
    Split(commands::change::KeyArgs),
    /// Merge the region that holds a key with its left neighbor
    Merge(commands::change::KeyArgs),
    /// Move a replica of the region that holds a key to another store in its zone
    Move(commands::change::MoveArgs),
    /// Make another store the leader of the region that holds a key
    TransferLeader(commands::change::TransferArgs),
    /// Show or change the settings of the whole cluster
    Settings(commands::settings::Args),
    /// Show the versions of a rolling upgrade, or finalize it
    Upgrade(commands::upgrade::Args),
    /// Offer a workload to a cluster, measure it, and check every answer
    Bench(commands::bench::Args),
    /// Run a cluster on this machine, and inject faults
    Cluster(commands::cluster::Args),
    /// Run a member of the placement service
    Placement(commands::placement::Args),
    /// Run a store
    Store(commands::store::Args),
    /// Create a cluster from three new placement members and their stores
    Init(commands::init::Args),
    /// Create a certificate authority, and the TLS credentials of nodes and clients
    Cert(commands::cert::Args),
    /// Print the completion script of a shell
    Completions(commands::completions::Args),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => block_on(commands::demo::run(args)),
        Command::Add(args) => block_on_current_thread(commands::add::run(args)),
        Command::Put(args) => block_on_current_thread(commands::put::run(args)),
        Command::Get(args) => block_on_current_thread(commands::get::run(args)),
        Command::Delete(args) => block_on_current_thread(commands::delete::run(args)),
        Command::Scan(args) => block_on(commands::scan::run(args)),
        Command::Txn(args) => block_on_current_thread(commands::txn::run(args)),
        Command::Feed(args) => block_on(commands::feed::run(*args)),
        Command::Watch(args) => block_on(commands::watch::run(args)),
        Command::Import(args) => block_on(commands::import::run(args)),
        Command::Export(args) => block_on(commands::export::run(args)),
        Command::Backup(args) => block_on(commands::backup::run(args)),
        Command::Restore(args) => block_on(commands::restore::run(args)),
        Command::Recover(args) => block_on(commands::recover::run(args)),
        Command::Verify(args) => block_on_current_thread(commands::verify::run(args)),
        Command::Status(args) => block_on_current_thread(commands::status::run(args)),
        Command::Top(args) => block_on_current_thread(commands::top::run(args)),
        Command::Region(args) => block_on_current_thread(commands::region::run(args)),
        Command::Node(args) => block_on_current_thread(commands::node::run(args)),
        Command::Split(args) => block_on_current_thread(commands::change::run_split(args)),
        Command::Merge(args) => block_on_current_thread(commands::change::run_merge(args)),
        Command::Move(args) => block_on_current_thread(commands::change::run_move(args)),
        Command::TransferLeader(args) => {
            block_on_current_thread(commands::change::run_transfer(args))
        }
        Command::Settings(args) => block_on_current_thread(commands::settings::run(args)),
        Command::Upgrade(args) => block_on_current_thread(commands::upgrade::run(args)),
        Command::Bench(args) => block_on(commands::bench::run(args)),
        Command::Cluster(args) => block_on(commands::cluster::run(args)),
        Command::Placement(args) => commands::placement::run(args),
        Command::Store(args) => commands::store::run(args),
        Command::Cert(args) => commands::cert::run(args),
        Command::Completions(args) => commands::completions::run(args, CommandLine::command()),
        Command::Init(args) => block_on(commands::init::run(args)),
    }
}

/// Runs an asynchronous command on a multi-threaded runtime.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    run_on(Runtime::new()?, command)
}

/// Runs a command that sends a few requests. Starting a thread per core would take longer than they do.
fn block_on_current_thread(
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    run_on(Builder::new_current_thread().enable_all().build()?, command)
}

fn run_on(
    runtime: Runtime,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for a blocked name lookup.
    runtime.shutdown_background();
    result
}

fn main() -> ExitCode {
    // RocksDB creates its files with mode 0644, so only the umask can make them private.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    torpor_local::raise_open_file_limit();
    match run_command(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output::report_error(&error),
    }
}
