//! The scenarios of `torpor bench scenario` that change a cluster while it is under load.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use torpor_bench::ProgressCallback;
use torpor_bench::scenario::{PhasePlan, PhasedReport, grow, membership, overwrite, restart};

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
}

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
        OperationScenario::Remove(plan) => plan.run_scenario(membership::run_remove).await,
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
