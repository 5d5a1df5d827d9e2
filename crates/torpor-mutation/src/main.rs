//! Mutation checks: removes each rule from a copy of the source, and reports what detects that.
//!
//! `docs/testing.md` describes the table and the report.

mod detection;
mod patch;
mod table;
mod workspace;

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::detection::{Failure, Runner};
use crate::table::{Mutation, Table};

/// Removes each rule from a copy of the source, and reports what detects that.
#[derive(Parser)]
struct Args {
    /// Runs only the mutations whose name contains one of these.
    name_filters: Vec<String>,
    /// The most random seeds per mutation.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The number of processes [default: the number of cores].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

fn get_workspace_directory() -> PathBuf {
    let mut ancestors = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    ancestors.nth(2).expect("the package is in crates/").into()
}

fn main() -> Result<()> {
    let Args { name_filters, seeds: seed_count, jobs } = Args::parse();
    let job_count = jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let workspace_directory = get_workspace_directory();
    let table = Table::load(&workspace_directory)?;
    let is_selected = |mutation: &&Mutation| {
        name_filters.is_empty() || name_filters.iter().any(|part| mutation.name.contains(part))
    };
    let mutations: Vec<_> = table.mutations.iter().filter(is_selected).collect();
    ensure!(!mutations.is_empty(), "no mutation's name contains one of {name_filters:?}");

    let copy_directory = workspace_directory.join("target/mutation");
    let patched_sources = patch::patch_sources(&workspace_directory, &table)?;
    workspace::copy_workspace(&workspace_directory, &copy_directory, &patched_sources)?;
    eprintln!("Building {}", copy_directory.display());
    let executables = workspace::build_executables(&copy_directory, job_count)?;

    let mut runner = Runner { executables, excluded_scenarios: BTreeSet::new() };
    let baseline_failures = run_baseline(&runner, seed_count, job_count)?;
    for failure in &baseline_failures {
        println!("FAILS WITHOUT A MUTATION  {failure}");
        runner.excluded_scenarios.insert(failure.scenario.clone());
    }
    let verdicts = run_in_parallel(&mutations, job_count, |mutation| {
        Ok(report_result(mutation, runner.detect_mutation(mutation, seed_count)?))
    })?;
    let unexpected_count = verdicts.iter().filter(|is_expected| !**is_expected).count();
    println!("{} mutations, {unexpected_count} with an unexpected result", verdicts.len());
    ensure!(
        unexpected_count == 0 && baseline_failures.is_empty(),
        "see the lines in capital letters above"
    );
    Ok(())
}

/// Runs every scenario with no mutation active.
fn run_baseline(runner: &Runner, seed_count: u64, job_count: usize) -> Result<Vec<Failure>> {
    let packages = Vec::from_iter(runner.executables.tests.keys());
    let test_failures = run_in_parallel(&packages, job_count, |name| runner.run_tests("", name))?;
    let step = seed_count.div_ceil(job_count as u64);
    let starts = Vec::from_iter((0..seed_count).step_by(step as usize));
    let seed_failures = run_in_parallel(&starts, job_count, |&start| {
        runner.run_seeds("", start..seed_count.min(start + step), |_| false)
    })?;
    Ok(test_failures.into_iter().chain(seed_failures).flatten().collect())
}

/// Prints one line, and returns whether the result is the expected one.
fn report_result(mutation: &Mutation, failure: Option<Failure>) -> bool {
    let (verdict, detail, is_expected) = match (failure, &mutation.redundancy) {
        (Some(failure), None) => ("detected", failure.to_string(), true),
        (None, Some(argument)) => ("redundant", argument.clone(), true),
        (None, None) => ("SURVIVED", mutation.rule.clone(), false),
        (Some(failure), Some(_)) => ("NOT REDUNDANT", failure.to_string(), false),
    };
    println!("{verdict:<14}{:<50}{detail}", mutation.name);
    is_expected
}

/// Returns the results in no particular order.
fn run_in_parallel<T: Sync, R: Send>(
    items: &[T],
    job_count: usize,
    run_item: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let next_index = AtomicUsize::new(0);
    let run_items = || {
        let items = std::iter::from_fn(|| items.get(next_index.fetch_add(1, Ordering::Relaxed)));
        items.map(&run_item).collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..job_count).map(|_| scope.spawn(run_items)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no job panics")).collect()
    })
}
