//! The `torpor` command. Each subcommand is a module of [`commands`].

#![allow(dead_code)]

mod commands;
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
enum Command {}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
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
