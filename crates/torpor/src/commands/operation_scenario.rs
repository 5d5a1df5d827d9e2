//! The scenarios of `torpor bench scenario` that change a cluster while it is under load.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use torpor_bench::ProgressCallback;
use torpor_bench::scenario::{
    PhasePlan, PhasedReport, cold, feed, grow, membership, overwrite, restart,
};

use super::bench::WorkloadArgs;
use super::scenario::ShapeArgs;
use crate::output::print_json;
use crate::parse::{parse_duration, parse_period};
use crate::progress::run_with_progress;

#[derive(clap::Subcommand)]
pub enum OperationScenario {
    /// Start with one region and insert data in key order; report the regions and their spread
    #[command(mut_arg("regions", |arg| arg.default_value("1")))]
    #[command(mut_arg("stores", |arg| arg.default_value("6")))]
    Grow {
        /// The size of the inserted values
        #[arg(long, value_name = "SIZE", default_value = "5GB")]
        insert: ByteSize,
        /// The most bytes inserted per second
        #[arg(long, value_name = "SIZE", default_value = "50MB")]
        insert_rate: ByteSize,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Kill a store and remove it; report the time and the rate of the repair
    #[command(mut_arg("regions", |arg| arg.default_value("3000")))]
    #[command(mut_arg("stores", |arg| arg.default_value("6")))]
    Remove(PlanArgs),
    /// Move every replica off a store; report the time, and the data that moved
    #[command(mut_arg("regions", |arg| arg.default_value("3000")))]
    #[command(mut_arg("stores", |arg| arg.default_value("6")))]
    Drain(PlanArgs),
    /// Add stores; report the balance, and the data that moved
    #[command(mut_arg("regions", |arg| arg.default_value("3000")))]
    #[command(mut_arg("stores", |arg| arg.default_value("6")))]
    Expand {
        /// The number of new stores
        #[arg(long, value_name = "COUNT", default_value_t = 3)]
        add: usize,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Stop every node in turn with SIGTERM and start it again; report errors and the lag
    Restart {
        /// The time from one node's return until the next one stops
        #[arg(long, value_parser = parse_duration, value_name = "DURATION", default_value = "2s")]
        pause: Duration,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Overwrite the same rows with a short retention; report the memory and the disk space
    Overwrite {
        /// The length of the measurement
        #[arg(long, value_parser = parse_period, default_value = "30m")]
        duration: Duration,
        /// The history retention and the retry window
        #[arg(long, value_parser = parse_period, value_name = "DURATION", default_value = "30s")]
        retention: Duration,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Read data from the disk that is far larger than --memory; report the latencies and the memory
    #[command(mut_arg("memory", |arg| arg.default_value("256MB")))]
    #[command(mut_arg("preload", |arg| arg.default_value("2560MB")))]
    Cold {
        /// The length of the measurement with the page cache, and of that without it
        #[arg(long, value_parser = parse_period, default_value = "20s")]
        duration: Duration,
        /// Uniform reads of the preload per second, in addition to the workload
        #[arg(long, value_name = "COUNT", default_value = "5000")]
        cold_rate: NonZeroU32,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Replay the warm-up's writes through the Rust client, and through the Feed call across shards
    #[command(mut_arg("warm_up", |arg| arg.default_value("60s")))]
    #[command(mut_arg("rate", |arg| arg.default_value("110000").help(FEED_RATE_HELP)))]
    #[command(mut_arg("threads", |arg| arg.default_value("6").help("The number of load threads")))]
    FeedThroughput {
        /// The number of shards, each with one Feed call
        #[arg(long, value_name = "COUNT", default_value_t = 4)]
        shards: u32,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Let a feed hold much history in one region; report its latencies, a move and the replay
    #[command(mut_arg("regions", |arg| arg.default_value("1000")))]
    #[command(mut_arg("stores", |arg| arg.default_value("4")))]
    FeedOutage {
        /// The size of the history; by default one key gets 100 times the default split size
        #[arg(long, value_name = "SIZE", default_value = "8GB")]
        history: ByteSize,
        #[command(flatten)]
        plan: PlanArgs,
    },
    /// Resume a feed that has missed the warm-up; report the rate, the memory and the load's latency
    #[command(mut_arg("warm_up", |arg| arg.default_value("5m")))]
    #[command(mut_arg("rate", |arg| arg.default_value("110000").help(FEED_RATE_HELP)))]
    #[command(mut_arg("threads", |arg| arg.default_value("6").help("The number of load threads")))]
    #[command(mut_arg("preload", |arg| arg.default_value("10GB")))]
    FeedResume(PlanArgs),
}

const FEED_RATE_HELP: &str =
    "Transactions plus reads per second; 3 in 11 are transactions in the Remora mix";

#[derive(clap::Args)]
pub struct PlanArgs {
    /// The load before the change
    #[arg(long, value_parser = parse_period, value_name = "DURATION", default_value = "10s")]
    warm_up: Duration,
    /// Fail if the change takes longer
    #[arg(long, value_parser = parse_period, value_name = "DURATION", default_value = "20m")]
    max_duration: Duration,
    /// Has no effect: the output is always JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    shape: ShapeArgs,
}

impl PlanArgs {
    async fn run_scenario<T: Serialize>(
        self,
        run: impl AsyncFnOnce(&PhasePlan, ProgressCallback) -> Result<PhasedReport<T>>,
    ) -> Result<()> {
        let plan = PhasePlan {
            options: self.workload.build_options()?,
            shape: self.shape.build_shape()?,
            warm_up: self.warm_up,
            operation_timeout: self.max_duration,
        };
        let phased = run_with_progress(false, async |progress| run(&plan, progress).await).await?;
        let print_result = print_json(&phased);
        phased.report.ensure_correct().and(print_result)
    }
}

pub async fn run(scenario: OperationScenario) -> Result<()> {
    match scenario {
        OperationScenario::Grow { insert, insert_rate, plan } => {
            plan.run_scenario(async |plan, progress| {
                grow::run_grow(plan, insert.0, insert_rate.0, progress).await
            })
            .await
        }
        OperationScenario::Cold { duration, cold_rate, plan } => {
            plan.run_scenario(async |plan, progress| {
                cold::run_cold(plan, duration, cold_rate.get(), progress).await
            })
            .await
        }
        OperationScenario::FeedThroughput { shards, plan } => {
            plan.run_scenario(async |plan, progress| {
                feed::run_throughput(plan, shards, progress).await
            })
            .await
        }
        OperationScenario::FeedOutage { history, plan } => {
            plan.run_scenario(async |plan, progress| {
                feed::run_outage(plan, history.0, progress).await
            })
            .await
        }
        OperationScenario::FeedResume(plan) => plan.run_scenario(feed::run_resume).await,
        OperationScenario::Remove(plan) => plan.run_scenario(membership::run_remove).await,
        OperationScenario::Drain(plan) => plan.run_scenario(membership::run_drain).await,
        OperationScenario::Expand { add, plan } => {
            plan.run_scenario(async |plan, progress| {
                membership::run_expand(plan, add, progress).await
            })
            .await
        }
        OperationScenario::Restart { pause, plan } => {
            plan.run_scenario(async |plan, progress| {
                restart::run_restart(plan, pause, progress).await
            })
            .await
        }
        OperationScenario::Overwrite { duration, retention, plan } => {
            plan.run_scenario(async |plan, progress| {
                overwrite::run_overwrite(plan, duration, retention, progress).await
            })
            .await
        }
    }
}
