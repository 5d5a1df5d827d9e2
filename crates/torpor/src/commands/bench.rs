//! `torpor bench`: offers a workload to a cluster, and checks every answer.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use torpor_bench::store::Cluster;
use torpor_bench::{
    Load, MAX_IN_FLIGHT_COUNT, RunOptions, Session, Store, TorporStore, UnaryStore, Workload,
    choose_thread_count, describe_cluster, find_capacity, measure_rates,
};

use super::scenario::{self, Scenario};
use crate::client_args::ClientArgs;
use crate::output::print_report;
use crate::parse::parse_period;
use crate::progress::run_with_progress;

const DEFAULT_DURATION: Duration = Duration::from_secs(30);
const DEFAULT_CAPACITY_STEP_DURATION: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Option<Subcommand>,
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The length of the load, without the preload [default: 30s; 10s for each capacity step]
    #[arg(long, value_parser = parse_period)]
    duration: Option<Duration>,
    /// First run the load for this long without measuring it, to fill the caches of routes and rows
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    warm_up: Option<Duration>,
    /// Connect all clients only when the load starts, with empty route caches, as after a deploy
    #[arg(long, conflicts_with_all = ["warm_up", "find_capacity", "rates"])]
    cold_start: bool,
    /// Keep this many operations in flight, instead of offering a rate
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["rate", "find_capacity"])]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_IN_FLIGHT_COUNT)))]
    closed_loop: Option<u32>,
    /// Search from --rate for the highest rate that meets the service level
    #[arg(long, conflicts_with = "processes")]
    find_capacity: bool,
    /// Offer these rates in turn, such as 50000,100000, and report each
    #[arg(long, value_name = "OPS", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    #[arg(conflicts_with_all = ["processes", "find_capacity", "closed_loop", "idle"])]
    rates: Vec<u32>,
    /// Do not write the --preload rows, because an earlier run has written the same
    #[arg(long, requires = "preload")]
    reuse_preload: bool,
    /// How requests reach the cluster
    #[arg(long, value_enum, default_value = "client")]
    driver: Driver,
    /// Allow a cluster that is not on loopback
    #[arg(long)]
    allow_remote: bool,
    /// A name that the processes of one run share, and no earlier run has used
    #[arg(long, value_name = "NAME")]
    run_id: Option<String>,
    /// The number of processes that share the run and its rate
    #[arg(long, value_name = "COUNT", requires_all = ["run_id", "process_index"])]
    processes: Option<u16>,
    /// This process's index, from 0; process 0 prints the merged results
    #[arg(long, value_name = "INDEX", requires = "processes")]
    process_index: Option<u16>,
    /// Let each process follow the feed of its part of the keys only, and write the shipments there
    #[arg(long, requires = "processes")]
    partition_feed: bool,
    /// First stay idle for this long, with the feed attached
    #[arg(long, value_name = "DURATION", value_parser = parse_period, conflicts_with = "find_capacity")]
    idle: Option<Duration>,
    /// Print each stage and each second's figures on standard error, also without a terminal
    #[arg(long)]
    verbose: bool,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Driver {
    /// The batching Rust client
    Client,
    /// One plain gRPC call for each get or commit, without TLS
    Unary,
    /// An etcd cluster at --endpoints, with a workload of puts and gets
    #[cfg(feature = "etcd")]
    Etcd,
}

struct Plan {
    load: Load,
    rate: f64,
    idle: Option<Duration>,
    warm_up: Option<Duration>,
    duration: Option<Duration>,
    is_capacity_search: bool,
    rates: Vec<f64>,
    is_verbose: bool,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Run an experiment on a temporary local cluster, and print its results as JSON
    #[command(subcommand)]
    Scenario(Scenario),
}

#[derive(clap::Args)]
pub struct WorkloadArgs {
    /// A workload file, or the built-in `remora` or `simple`
    #[arg(long, value_name = "FILE", default_value = "remora")]
    workload: PathBuf,
    /// Transactions plus reads per second [default: the workload's, 5500]
    #[arg(long, value_name = "OPS")]
    rate: Option<f64>,
    /// The number of key ranges [default: the region count, at least 1000]
    #[arg(long, value_name = "COUNT")]
    ranges: Option<u32>,
    /// Also spread this much data, such as 10GB, over all ranges
    #[arg(long, value_name = "SIZE")]
    preload: Option<ByteSize>,
    /// Override the workload's seed
    #[arg(long)]
    seed: Option<u64>,
    /// The number of load threads [default: by the rate and the cores]
    #[arg(long, value_name = "COUNT")]
    threads: Option<usize>,
    /// The least number of clients, each with its own connections [default: 1 per thread]
    #[arg(long, value_name = "COUNT")]
    clients: Option<usize>,
}

impl WorkloadArgs {
    pub fn build_options(&self) -> Result<RunOptions> {
        let mut workload = Workload::load(&self.workload)?;
        workload.rate = self.rate.unwrap_or(workload.rate);
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.ranges.count = self.ranges.or(workload.ranges.count);
        let defaults = RunOptions::new(workload);
        Ok(RunOptions {
            preload_bytes: self.preload.map_or(0, |size| size.as_u64()),
            thread_count: self.threads.unwrap_or(defaults.thread_count),
            client_count: self.clients.unwrap_or(defaults.client_count),
            ..defaults
        })
    }
}

pub async fn run(args: Args) -> Result<()> {
    if let Some(Subcommand::Scenario(scenario)) = args.subcommand {
        return scenario::run(scenario).await;
    }
    let config = args.client.build_config();
    let mut options = RunOptions {
        is_preload_reused: args.reuse_preload,
        timeout: config.timeout,
        run_id: args.run_id,
        process_index: args.process_index.unwrap_or(0),
        process_count: args.processes.unwrap_or(1),
        is_feed_partitioned: args.partition_feed,
        is_cold_start: args.cold_start,
        ..args.workload.build_options()?
    };
    let rate = options.workload.rate;
    let load = args
        .closed_loop
        .map_or(Load::Open { rate }, |count| Load::Closed { concurrency: count as usize });
    if args.workload.threads.is_none() {
        let own_load = load.divide(0, options.process_count.max(1).into());
        options.thread_count =
            choose_thread_count((!args.find_capacity && args.rates.is_empty()).then_some(own_load));
    }
    options.validate()?;
    // A workload on a pipe cannot be read a second time.
    if options.thread_count > 1
        && (args.workload.workload.is_file() || !args.workload.workload.exists())
    {
        crate::allocator::restart_with_huge_pages();
        crate::allocator::start_background_purging();
    }
    let plan = Plan {
        load,
        rate,
        idle: args.idle,
        is_verbose: args.verbose,
        warm_up: args.warm_up,
        duration: args.duration,
        is_capacity_search: args.find_capacity,
        rates: args.rates.into_iter().map(f64::from).collect(),
    };
    let is_json = args.client.json;
    match args.driver {
        Driver::Client => {
            let cluster = describe_cluster(config, args.allow_remote).await?;
            run_plan::<TorporStore>(cluster, options, plan, is_json).await
        }
        Driver::Unary => {
            let cluster = describe_cluster(config, args.allow_remote).await?;
            run_plan::<UnaryStore>(cluster, options, plan, is_json).await
        }
        #[cfg(feature = "etcd")]
        Driver::Etcd => {
            if !args.allow_remote {
                torpor_bench::ensure_loopback(&config.endpoints).await?;
            }
            let cluster = torpor_bench::describe_etcd_cluster(config);
            run_plan::<torpor_bench::EtcdStore>(cluster, options, plan, is_json).await
        }
    }
}

async fn run_plan<S: Store>(
    cluster: Cluster<S::Config>,
    options: RunOptions,
    plan: Plan,
    is_json: bool,
) -> Result<()> {
    if plan.is_capacity_search || !plan.rates.is_empty() {
        let capacity = run_with_progress(plan.is_verbose, async |on_progress| {
            Session::<S>::run(cluster, options, on_progress, async |session| {
                if let Some(warm_up) = plan.warm_up {
                    session.warm_up(plan.load, warm_up).await?;
                }
                let step_duration = plan.duration.unwrap_or(DEFAULT_CAPACITY_STEP_DURATION);
                if plan.is_capacity_search {
                    find_capacity(session, plan.rate, step_duration).await
                } else {
                    measure_rates(session, &plan.rates, step_duration).await
                }
            })
            .await
        })
        .await?;
        let print_result = print_report(&capacity, is_json);
        return capacity.report.ensure_correct().and(print_result);
    }
    let report = run_with_progress(plan.is_verbose, async |on_progress| {
        Session::<S>::run(cluster, options, on_progress, async |session| {
            if let Some(idle) = plan.idle {
                session.show_stage("Idle");
                tokio::time::sleep(idle).await;
            }
            if let Some(warm_up) = plan.warm_up {
                session.warm_up(plan.load, warm_up).await?;
            }
            let measurements =
                session.run_load(plan.load, plan.duration.unwrap_or(DEFAULT_DURATION)).await?;
            session.finish(measurements).await
        })
        .await
    })
    .await?;
    // A violation decides the exit status even if standard output is closed.
    let print_result = print_report(&report, is_json);
    report.ensure_correct().and(print_result)
}
