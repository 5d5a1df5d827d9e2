//! The `torpor` command. Each subcommand is a module of [`commands`].

#![allow(dead_code)]

mod allocator;
mod commands;
mod node_args;
mod output;
mod signals;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A transactional key-value store with a change feed, built from hibernating Raft groups.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a member of the placement service
    Placement(commands::placement::Args),
    /// Run a store
    Store(commands::store::Args),
    /// Create a cluster from three new placement members and their stores
    Init(commands::init::Args),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Placement(args) => commands::placement::run(args),
        Command::Store(args) => commands::store::run(args),
        Command::Init(args) => block_on(commands::init::run(args)),
    }
}

/// Runs an asynchronous command on a multi-threaded runtime.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for a blocked name lookup.
    runtime.shutdown_background();
    result
}

#[allow(unreachable_code)]
fn main() -> ExitCode {
    match run_command(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output::report_error(&error),
    }
}
