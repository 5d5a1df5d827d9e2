//! `torpor demo`: shows the five promises on a temporary cluster.

use std::time::Duration;

use anyhow::{Result, ensure};
use torpor_bench::scenario::demo::run_demo;
use torpor_bench::{RunOptions, Workload};

use super::scenario::ShapeArgs;
use crate::output::print_report;
use crate::parse::parse_period;
use crate::progress::run_with_progress;

/// Seven processes share the machine, so a small one gets less than the mix's default rate.
const DEFAULT_RATE_PER_CORE: f64 = 700.0;

#[derive(clap::Args)]
pub struct Args {
    /// The length of the load; a store is killed halfway
    #[arg(long, value_parser = parse_period, default_value = "20s")]
    duration: Duration,
    /// Transactions plus reads per second [default: 700 per core, at most 5500]
    #[arg(long, value_name = "OPS")]
    rate: Option<f64>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    shape: ShapeArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let mut workload = Workload::default();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    workload.rate =
        args.rate.unwrap_or(workload.rate.min(DEFAULT_RATE_PER_CORE * core_count as f64));
    let (shape, options) = (args.shape.build_shape()?, RunOptions::new(workload));
    let demo = run_with_progress(!args.json, async |on_progress| {
        run_demo(&shape, options, args.duration, on_progress).await
    })
    .await?;
    let print_result = print_report(&demo, args.json);
    demo.report.ensure_correct()?;
    let failures: Vec<_> = demo
        .promises
        .iter()
        .filter(|promise| !promise.holds)
        .map(|promise| promise.promise)
        .collect();
    ensure!(failures.is_empty(), "these promises did not hold: {}", failures.join(", "));
    print_result
}
