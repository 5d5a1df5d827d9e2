//! Runs seeds of the simulator in parallel, or replays one with a trace.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::{Args, Parser};
use torpor_proto::{NodeId, RegionId};
use torpor_sim::{
    CoverageSummary, NodeSet, Profile, RunOptions, RunReport, TraceFilter, Violation, VirtualTime,
    run_seed,
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The number of lines in the trace that `run` prints for its first failure.
const FAILURE_TRACE_LINE_COUNT: usize = 40;
const MAX_MESSAGE_BYTES: usize = 400;

#[derive(Parser)]
#[command(about = "Runs Torpor's protocol logic in a deterministic simulation")]
enum Command {
    /// Runs a range of seeds, and prints the failures and the branches that they reached.
    Run(RunArgs),
    /// Runs one seed, and prints its trace.
    Replay(ReplayArgs),
}

#[derive(Args)]
struct RunArgs {
    /// The seeds A to B - 1.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Runs only those of the seeds that have this profile.
    #[arg(long)]
    profile: Option<Profile>,
    /// The number of threads [default: the number of cores].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Stops after this many failing seeds.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// The simulated seconds of load and faults per seed.
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Prints only each seed's digest, in seed order. Two builds with equal output behave alike.
    #[arg(long, conflicts_with = "max_failures")]
    digests: bool,
}

impl RunArgs {
    fn get_job_count(&self) -> usize {
        self.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}

#[derive(Args)]
struct ReplayArgs {
    #[arg(long)]
    seed: u64,
    /// The simulated seconds of load and faults.
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Prints only the lines about this region.
    #[arg(long)]
    region: Option<u64>,
    /// Prints only the lines that involve this node. Can be repeated.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..32))]
    node: Vec<u32>,
    /// Prints only the lines from this simulated second on.
    #[arg(long, value_parser = parse_time)]
    from: Option<VirtualTime>,
    /// Prints only the lines up to this simulated second.
    #[arg(long, value_parser = parse_time)]
    until: Option<VirtualTime>,
    /// Also prints the traffic of every round: checks, timestamp batches and feed polls.
    #[arg(long)]
    verbose: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let bounds =
        text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.filter(|seeds| !seeds.is_empty()).ok_or("expected A..B with integers A < B".into())
}

fn parse_time(text: &str) -> Result<VirtualTime, String> {
    let seconds = text.trim_end_matches('s').parse().ok();
    let duration = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    Ok(VirtualTime(0) + duration.ok_or("expected seconds, such as 12.5")?)
}

fn main() -> ExitCode {
    let output = &mut io::stdout().lock();
    let result = match Command::parse() {
        Command::Run(args) if args.digests => print_digests(output, args),
        Command::Run(args) => run_seeds(output, args),
        Command::Replay(args) => replay_seed(output, args),
    };
    match result {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("cannot write to standard output: {error}");
            ExitCode::FAILURE
        }
    }
}

fn create_options(seconds: u32, trace_filter: Option<TraceFilter>) -> RunOptions {
    RunOptions { duration: Duration::from_secs(seconds.into()), trace_filter, needs_digest: false }
}

/// Runs the selected seeds on several threads, until `consume_reports` returns.
fn run_in_parallel<T>(
    args: &RunArgs,
    consume_reports: impl FnOnce(mpsc::Receiver<(u64, RunReport)>) -> T,
) -> T {
    // A report holds the message of its panic, and a replay prints the location.
    std::panic::set_hook(Box::new(|_| {}));
    let next_seed = &AtomicU64::new(args.seeds.start);
    let options = &RunOptions { needs_digest: args.digests, ..create_options(args.seconds, None) };
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(args.get_job_count());
        for sender in std::iter::repeat_n(sender, args.get_job_count()) {
            scope.spawn(move || {
                std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
                    .take_while(|seed| *seed < args.seeds.end)
                    .filter(|seed| args.profile.is_none_or(|it| it == Profile::from_seed(*seed)))
                    .map(|seed| (seed, run_seed(seed, options)))
                    .try_for_each(|item| sender.send(item).ok())
            });
        }
        consume_reports(receiver)
    })
}

/// Returns whether every seed passed.
fn print_digests(output: &mut impl Write, args: RunArgs) -> io::Result<bool> {
    let summarize_report = |(seed, report): (u64, RunReport)| {
        (seed, (format_digest(seed, &report), report.violations.is_empty()))
    };
    let lines: BTreeMap<_, _> =
        run_in_parallel(&args, |reports| reports.into_iter().map(summarize_report).collect());
    lines.values().try_for_each(|(line, _)| writeln!(output, "{line}"))?;
    Ok(lines.values().all(|(_, has_passed)| *has_passed))
}

fn format_digest(seed: u64, report: &RunReport) -> String {
    let digest = report.digest.expect("needs_digest is set");
    format!("seed {seed}: digest {digest:016x}, {} violations", report.violations.len())
}

/// Returns whether every seed passed.
fn run_seeds(output: &mut impl Write, args: RunArgs) -> io::Result<bool> {
    let (started, job_count) = (Instant::now(), args.get_job_count());
    let (mut coverage, mut failures, mut seed_count) =
        (CoverageSummary::default(), BTreeMap::new(), 0);
    run_in_parallel(&args, |reports| {
        for (seed, report) in reports {
            seed_count += 1;
            coverage.add_run(&report.coverage);
            if let Some(violation) = report.violations.first() {
                print_failure(output, seed, args.seconds, violation)?;
                failures.insert(seed, violation.clone());
            }
            if failures.len() >= args.max_failures.max(1) {
                break;
            }
        }
        io::Result::Ok(())
    })?;
    let elapsed = started.elapsed();
    writeln!(output, "\n{coverage}")?;
    if let Some((&seed, violation)) = failures.first_key_value() {
        let filter = TraceFilter {
            region: violation.region,
            until: violation.time,
            line_limit: FAILURE_TRACE_LINE_COUNT,
            ..TraceFilter::default()
        };
        writeln!(output, "The faults and the last events of seed {seed}:")?;
        print_report(output, &run_seed(seed, &create_options(args.seconds, Some(filter))))?;
    }
    let failure_count = failures.len();
    writeln!(
        output,
        "{seed_count} seeds on {job_count} threads in {elapsed:.1?}: {failure_count} failed"
    )?;
    Ok(failures.is_empty())
}

fn print_failure(
    output: &mut impl Write,
    seed: u64,
    seconds: u32,
    violation: &Violation,
) -> io::Result<()> {
    let mut text = violation.to_string();
    text.truncate(text.floor_char_boundary(MAX_MESSAGE_BYTES));
    writeln!(output, "seed {seed} failed {text}")?;
    let region = violation.region.map(|id| format!(" --region {id}")).unwrap_or_default();
    let (from, until) = (violation.time - Duration::from_secs(4), violation.time);
    writeln!(
        output,
        "    torpor-sim replay --seed {seed} --seconds {seconds}{region} --from {from} --until {until}"
    )
}

/// Returns whether the seed passed.
fn replay_seed(output: &mut impl Write, args: ReplayArgs) -> io::Result<bool> {
    let nodes: NodeSet = args.node.into_iter().map(NodeId).collect();
    let filter = TraceFilter {
        region: args.region.map(RegionId),
        nodes: if nodes.is_empty() { NodeSet::ALL } else { nodes },
        from: args.from.unwrap_or_default(),
        until: args.until.unwrap_or(VirtualTime::MAX),
        is_verbose: args.verbose,
        ..TraceFilter::default()
    };
    let options = RunOptions { needs_digest: true, ..create_options(args.seconds, Some(filter)) };
    let report = run_seed(args.seed, &options);
    print_report(output, &report)?;
    writeln!(output, "{}", format_digest(args.seed, &report))?;
    Ok(report.violations.is_empty())
}

fn print_report(output: &mut impl Write, report: &RunReport) -> io::Result<()> {
    write!(output, "{:?}\n{}", report.config, report.trace)?;
    report.violations.iter().try_for_each(|violation| writeln!(output, "violated {violation}"))
}
