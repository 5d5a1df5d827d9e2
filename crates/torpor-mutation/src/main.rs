//! Mutation checks: removes each rule from a copy of the source, and reports what detects that.
//!
//! `journal/internals/testing.md` describes the table and the report.

mod detection;
mod patch;
mod runner;
mod table;
mod workspace;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::detection::{Detection, MutationResult};
use crate::runner::Runner;
use crate::table::{Mutation, Table};

/// Removes each rule from a copy of the source, and reports what detects that.
#[derive(Parser)]
struct Args {
    /// Runs only the mutations whose name contains one of these.
    name_filters: Vec<String>,
    /// The most random seeds that are searched for a detection of one mutation.
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// The random seeds that each redundant mutation must pass.
    #[arg(long, default_value_t = 50)]
    redundancy_seeds: u64,
    /// Skips what runs every script: the redundant mutations, and the search for another detection.
    #[arg(long)]
    quick: bool,
    /// Only checks that the mutations compile.
    #[arg(long)]
    check: bool,
    /// The number of processes [default: the number of cores].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

fn get_workspace_directory() -> PathBuf {
    let mut ancestors = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    ancestors.nth(2).expect("the package is in crates/").into()
}

fn main() -> Result<()> {
    let Args { name_filters, seeds, redundancy_seeds, quick, check, jobs } = Args::parse();
    let job_count = jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let workspace_directory = get_workspace_directory();
    let table = Table::load(&workspace_directory)?;
    let is_selected = |mutation: &&Mutation| {
        name_filters.is_empty() || name_filters.iter().any(|part| mutation.name.contains(part))
    };
    let mut mutations: Vec<_> = table.mutations.iter().filter(is_selected).collect();
    mutations.retain(|mutation| !quick || mutation.redundancy.is_none());
    ensure!(!mutations.is_empty(), "no mutation's name contains one of {name_filters:?}");
    // The mutations without a test run seeds, which take longest.
    mutations.sort_by_key(|mutation| mutation.test.is_some());

    let copy_directory = workspace_directory.join("target/mutation");
    let patched_sources = patch::patch_sources(&workspace_directory, &table)?;
    workspace::copy_workspace(&workspace_directory, &copy_directory, &patched_sources)?;
    if check {
        let edits = mutations.iter().flat_map(|mutation| &mutation.edits);
        let packages = edits.filter_map(|edit| edit.file.split('/').next()).collect();
        return workspace::check_packages(&copy_directory, packages);
    }
    eprintln!("Building {}", copy_directory.display());
    // A quick run starts only the test that each mutation names.
    let is_needed = |package: &str| {
        !quick || mutations.iter().any(|it| it.get_test().is_some_and(|(name, _)| name == package))
    };
    let executables = workspace::build_executables(&copy_directory, is_needed, job_count)?;

    let runner = &Runner { executables };
    let mutation_results = run_in_parallel(&mutations, job_count, |mutation| {
        let detection = Detection {
            runner,
            mutation,
            max_seed_count: seeds,
            redundancy_seed_count: redundancy_seeds,
            searches_other_scenarios: !quick,
        };
        Ok(report_mutation_result(mutation, detection.find_mutation_result()?))
    })?;
    let unexpected_count = mutation_results.iter().filter(|is_expected| !**is_expected).count();
    println!("{} mutations, {unexpected_count} with an unexpected result", mutation_results.len());
    ensure!(unexpected_count == 0, "see the lines in capital letters above");
    Ok(())
}

/// Prints one line, and returns whether the mutation result is the expected one.
fn report_mutation_result(mutation: &Mutation, mutation_result: MutationResult) -> bool {
    let (label, detail, is_expected) = match mutation_result {
        MutationResult::Detected(failure) => ("detected", failure.to_string(), true),
        MutationResult::Redundant => {
            ("redundant", mutation.redundancy.clone().unwrap_or_default(), true)
        }
        MutationResult::DetectedElsewhere(failure) => ("ELSEWHERE", failure.to_string(), false),
        MutationResult::Survived => ("SURVIVED", mutation.rule.clone(), false),
        MutationResult::NotRedundant(failure) => ("NOT REDUNDANT", failure.to_string(), false),
    };
    println!("{label:<14}{:<50}{detail}", mutation.name);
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
