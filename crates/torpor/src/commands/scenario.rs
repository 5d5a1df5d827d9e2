//! `torpor bench scenario`: experiments on a temporary local cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use torpor_bench::scenario::ClusterShape;
use torpor_bench::scenario::bulk::{BulkPlan, run_bulk};
use torpor_bench::scenario::contention::run_contention;
use torpor_bench::scenario::corners::run_corners;
use torpor_bench::scenario::failover::{Fault, FaultPlan, run_failover};
use torpor_bench::scenario::idle::run_idle;
use torpor_bench::scenario::overload::{OverloadCase, OverloadPlan, run_overload};
use torpor_bench::scenario::sweep::run_sweep;

use super::bench::WorkloadArgs;
use super::operation_scenario::{self, OperationScenario};
use crate::output::print_json;
use crate::parse::parse_period;
use crate::progress::run_with_progress;

#[derive(clap::Subcommand)]
pub enum Scenario {
    /// Kill, pause or isolate nodes under load; report the worst lag, errors, elections and wake-ups
    Failover(Box<FailoverArgs>),
    /// Measure the CPU time, memory and traffic of an idle cluster with a feed attached
    Idle(IdleArgs),
    /// Read and write every region, restart the nodes, and measure the idle cost after each step
    Sweep(IdleArgs),
    /// Time hot keys, contention, wide transactions, large values and long scans through each interface
    #[command(mut_arg("duration", |duration| duration.default_value("2s")))]
    Corners(IdleArgs),
    /// Offer single keys more transactions than they can commit; report rates, fairness and recovery
    #[command(mut_arg("duration", |duration| duration.default_value("5s")))]
    Contention(IdleArgs),
    /// Overload stores of one core and 1 GB in several ways; report lag, elections, memory and recovery
    Overload(OverloadArgs),
    #[command(flatten)]
    Operation(Box<OperationScenario>),
    /// Measure the speed and the memory of import, export, backup, restore and delete --prefix
    Bulk(BulkArgs),
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ShapeArgs {
    /// The number of stores
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    stores: usize,
    /// The number of regions
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    regions: u64,
    /// Each store's --memory
    #[arg(long, value_name = "SIZE")]
    memory: Option<String>,
    /// Each store's --workers
    #[arg(long, value_name = "COUNT")]
    workers: Option<usize>,
    /// Each node's --config
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Where to create the cluster's temporary directory [default: $TMPDIR or /tmp]
    #[arg(long, value_name = "DIRECTORY")]
    temp_dir: Option<PathBuf>,
}

impl ShapeArgs {
    pub fn build_shape(self) -> Result<ClusterShape> {
        Ok(ClusterShape {
            binary: std::env::current_exe().context("cannot find the torpor binary")?,
            parent_directory: self.temp_dir.unwrap_or_else(std::env::temp_dir),
            store_count: self.stores,
            region_count: self.regions,
            memory: self.memory,
            worker_count: self.workers,
            config_file: self.config,
        })
    }
}

#[derive(clap::Args)]
pub struct OverloadArgs {
    /// The loads to run [default: all]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(OverloadCase::NAMES).try_map(|it| it.parse::<OverloadCase>()))]
    case: Vec<OverloadCase>,
    /// How long each load lasts
    #[arg(long, value_parser = parse_period, default_value = "10s")]
    duration: Duration,
    /// Multiplies each load; a small factor shows the capacity
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    scale: f64,
    /// Add a consumer of old values that stops for this long after each resolved timestamp
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    consumer_pause: Option<Duration>,
    #[command(flatten)]
    shape: ShapeArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum FaultName {
    /// SIGKILL
    Kill,
    /// SIGSTOP, and SIGCONT after --fault-duration
    Pause,
    /// Cut the links to other nodes and to clients for --fault-duration, in a TCP proxy
    Isolate,
    /// A control run
    None,
}

#[derive(clap::Args)]
pub struct FailoverArgs {
    /// What happens to the nodes
    #[arg(long, value_enum, default_value = "kill")]
    fault: FaultName,
    /// The nodes that fail, such as store-1, placement-2 or placement-leader [default: store-1]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    node: Vec<String>,
    /// Fail every node of these zones, such as zone-a
    #[arg(long, value_delimiter = ',')]
    zone: Vec<String>,
    /// Fail the listed nodes and zones one after another, instead of together
    #[arg(long)]
    in_turn: bool,
    /// Start killed nodes again after --fault-duration
    #[arg(long)]
    restart: bool,
    /// Also report the effect on regions that keep their leader, and on the timestamp request rate
    #[arg(long)]
    probes: bool,
    /// The load before the first fault
    #[arg(long, value_parser = parse_period, value_name = "DURATION", default_value = "5s")]
    warm_up: Duration,
    /// The length of each fault
    #[arg(long, value_parser = parse_period, value_name = "DURATION", default_value = "4s")]
    fault_duration: Duration,
    /// The load after each fault
    #[arg(long, value_parser = parse_period, value_name = "DURATION", default_value = "6s")]
    recovery: Duration,
    /// Has no effect: the output is always JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    shape: ShapeArgs,
}

impl FailoverArgs {
    fn build_plan(&self) -> Result<FaultPlan> {
        let fault = match (self.fault, self.restart) {
            (FaultName::Kill, true) => Fault::KillAndRestart,
            (FaultName::Kill, false) => Fault::Kill,
            (FaultName::Pause, false) => Fault::Pause,
            (FaultName::Isolate, false) => Fault::Isolate,
            (FaultName::None, false) => Fault::None,
            (_, true) => bail!("--restart requires --fault kill"),
        };
        let mut targets = [&self.node[..], &self.zone[..]].concat();
        if targets.is_empty() {
            targets.push("store-1".into());
        }
        let steps = targets
            .chunks(if self.in_turn { 1 } else { targets.len() })
            .map(<[_]>::to_vec)
            .collect();
        Ok(FaultPlan {
            fault,
            steps,
            warm_up: self.warm_up,
            fault_duration: self.fault_duration,
            recovery: self.recovery,
            has_probes: self.probes,
        })
    }
}

#[derive(clap::Args)]
#[command(mut_arg("regions", |regions| regions.default_value("1")))]
pub struct BulkArgs {
    /// The bytes of keys and values, in rows of 256 bytes
    #[arg(long, default_value = "1GB")]
    size: bytesize::ByteSize,
    /// Put the imported rows in a scattered order, instead of in key order
    #[arg(long)]
    shuffle: bool,
    /// The format of the import and the export
    #[arg(long, default_value = "csv", value_parser = ["csv", "jsonl"])]
    format: String,
    /// Do not measure delete --prefix
    #[arg(long)]
    skip_delete: bool,
    #[command(flatten)]
    shape: ShapeArgs,
}

#[derive(clap::Args)]
pub struct IdleArgs {
    /// The length of the measurement
    #[arg(long, value_parser = parse_period, default_value = "30s")]
    duration: Duration,
    /// Has no effect: the output is always JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    shape: ShapeArgs,
}

pub async fn run(scenario: Scenario) -> Result<()> {
    match scenario {
        Scenario::Failover(args) => {
            let (plan, options) = (args.build_plan()?, args.workload.build_options()?);
            let shape = args.shape.build_shape()?;
            let failover = run_with_progress(false, async |on_progress| {
                run_failover(&shape, options, &plan, on_progress).await
            })
            .await?;
            let print_result = print_json(&failover);
            failover.report.ensure_correct().and(print_result)
        }
        Scenario::Operation(scenario) => operation_scenario::run(*scenario).await,
        Scenario::Bulk(BulkArgs { size, shuffle, format, skip_delete, shape }) => {
            let plan = BulkPlan {
                byte_count: size.as_u64(),
                is_shuffled: shuffle,
                is_csv: format == "csv",
                has_delete: !skip_delete,
            };
            let shape = shape.build_shape()?;
            print_json(
                &run_with_progress(true, async |on_progress| {
                    run_bulk(&shape, plan, on_progress).await
                })
                .await?,
            )
        }
        Scenario::Sweep(IdleArgs { duration, shape, .. }) => {
            let shape = shape.build_shape()?;
            let run_scenario = async |on_progress| run_sweep(&shape, duration, on_progress).await;
            print_json(&run_with_progress(false, run_scenario).await?)
        }
        Scenario::Corners(IdleArgs { duration, shape, .. }) => {
            let shape = shape.build_shape()?;
            let run_scenario = async |on_progress| run_corners(&shape, duration, on_progress).await;
            run_with_progress(false, run_scenario).await?.iter().try_for_each(print_json)
        }
        Scenario::Contention(IdleArgs { duration, shape, .. }) => {
            let shape = shape.build_shape()?;
            let run_scenario =
                async |on_progress| run_contention(&shape, duration, on_progress).await;
            run_with_progress(false, run_scenario).await?.iter().try_for_each(print_json)
        }
        Scenario::Overload(OverloadArgs { case, duration, scale, consumer_pause, shape }) => {
            let (shape, plan) = (
                shape.build_shape()?,
                OverloadPlan { cases: case, duration, scale, consumer_pause },
            );
            let run_scenario = async |on_progress| run_overload(&shape, &plan, on_progress).await;
            run_with_progress(false, run_scenario).await?.iter().try_for_each(print_json)
        }
        Scenario::Idle(args) => {
            let shape = args.shape.build_shape()?;
            let idle = run_with_progress(false, async |on_progress| {
                run_idle(&shape, args.duration, on_progress).await
            })
            .await?;
            let print_result = print_json(&idle);
            ensure!(
                idle.violations == 0,
                "the checks of the feed found {} violations",
                idle.violations
            );
            print_result
        }
    }
}
