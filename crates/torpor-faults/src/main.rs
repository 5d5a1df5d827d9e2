//! The `torpor-faults` command.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use torpor_faults::check::check_history;
use torpor_faults::history::read_history;
use torpor_faults::record::{Recorder, RecorderOptions};
use torpor_faults::suite::{Form, Scenario, SuiteOptions, run_scenario};

/// The final replay of the feed needs the whole history, and the cluster keeps one hour.
const MAX_RECORD_DURATION: Duration = Duration::from_secs(50 * 60);

/// Tests Torpor's promises on real processes
#[derive(Parser)]
enum Command {
    /// Inject faults into temporary local clusters under load, and check each history
    Run(RunArgs),
    /// Put load on a running cluster and write a history, while you inject the faults
    Record(RecordArgs),
    /// Check histories, each by itself
    Check(CheckArgs),
}

#[derive(clap::Args)]
struct RunArgs {
    /// Run the short form, which has fewer faults and no limit on the lag
    #[arg(long = "short")]
    is_short: bool,
    /// Run only these scenarios
    #[arg(long = "scenario", value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// Chooses the order of the faults, their targets and the operations
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The torpor binary [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Where the clusters run. A failed scenario's history, logs and data stay there
    #[arg(long, default_value = "target/tmp")]
    output_directory: PathBuf,
}

#[derive(clap::Args)]
struct RecordArgs {
    /// The gRPC addresses of any nodes
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    endpoints: Vec<String>,
    /// The history file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// How long the load runs. Ctrl-C ends it early, and still completes the history
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many of the cluster's first pre-split regions get keys, three each
    #[arg(long = "regions", default_value = "64")]
    range_count: NonZeroUsize,
    /// The --split-prefix with which the cluster was created
    #[arg(long, default_value = "bench/")]
    split_prefix: String,
    /// The number of concurrent clients
    #[arg(long = "clients", default_value = "24")]
    client_count: NonZeroUsize,
    /// How long the final reads and feeds wait for the cluster to recover
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    recovery_timeout: Duration,
}

#[derive(clap::Args)]
struct CheckArgs {
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
    /// Fail if any key's resolved timestamp lags by more. By default the lag is only reported
    #[arg(long, value_parser = humantime::parse_duration)]
    max_lag: Option<Duration>,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(args) => run_suite(args).await,
        Command::Record(args) => record_history(args).await,
        Command::Check(args) => check_files(args),
    }
}

async fn run_suite(args: RunArgs) -> Result<()> {
    let options = SuiteOptions {
        binary: args.binary.unwrap_or(std::env::current_exe()?.with_file_name("torpor")),
        output_directory: args.output_directory,
        form: if args.is_short { Form::Short } else { Form::Long },
        seed: args.seed,
    };
    let scenarios =
        if args.scenarios.is_empty() { Scenario::value_variants() } else { &args.scenarios };
    let mut failure_count = 0;
    for scenario in scenarios {
        match run_scenario(*scenario, &options).await {
            Ok(()) => println!("{scenario}: passed\n"),
            Err(error) => {
                eprintln!("error: {error:#}\n");
                failure_count += 1;
            }
        }
    }
    ensure!(failure_count == 0, "{failure_count} of {} scenarios failed", scenarios.len());
    Ok(())
}

async fn record_history(args: RecordArgs) -> Result<()> {
    ensure!(
        args.duration <= MAX_RECORD_DURATION,
        "--duration is {:?}, above the limit of {MAX_RECORD_DURATION:?}",
        args.duration
    );
    let mut recorder = Recorder::start(RecorderOptions {
        endpoints: args.endpoints,
        history_path: args.output.clone(),
        split_prefix: args.split_prefix,
        range_count: args.range_count.get(),
        client_count: args.client_count.get(),
        seed: rand::random(),
        recovery_timeout: args.recovery_timeout,
    })
    .await?;
    eprintln!("recording to {} for {:?}", args.output.display(), args.duration);
    let _ = tokio::time::timeout(args.duration, tokio::signal::ctrl_c()).await;
    eprintln!("reading everything back");
    tokio::select! {
        result = recorder.finish() => result,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted: the history is incomplete"),
    }
}

fn check_files(args: CheckArgs) -> Result<()> {
    let mut failure_count = 0;
    for path in &args.paths {
        let report = check_history(&read_history(path)?, args.max_lag)?;
        let is_valid = report.violations.is_empty();
        println!("{}: {}\n{report}", path.display(), if is_valid { "passed" } else { "FAILED" });
        failure_count += usize::from(!is_valid);
    }
    ensure!(
        failure_count == 0,
        "{failure_count} of {} histories have violations",
        args.paths.len()
    );
    Ok(())
}
