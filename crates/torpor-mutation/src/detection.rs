//! Runs the scripts, the random seeds and the packages' own tests against one mutation.

use std::collections::BTreeSet;
use std::fmt;
use std::fs;
use std::ops::Range;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::patch::SWITCH_VARIABLE;
use crate::table::Mutation;
use crate::workspace::{Executables, SIMULATOR_PACKAGE};

/// The names of the simulator's checkers, as its reports print them.
const SAFETY_PROPERTIES: [&str; 5] = [
    "P1 durability",
    "P2 fresh reads",
    "P3 resolved timestamp safety",
    "strict serializability",
    "feed completeness and order",
];
const LIVENESS_PROPERTIES: [&str; 3] =
    ["P4 resolved timestamp freshness", "P5 silence", "recovery"];

/// A mutation can cause an endless loop.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The search for a checker's report ends after this many seeds have failed in another way.
const MAX_FAILED_SEEDS: usize = 20;

/// In order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detector {
    Checker(&'static str),
    /// An assertion in a test.
    Test,
    /// An assertion in the product or in the simulator's driver.
    Assertion,
}

#[derive(Clone)]
pub struct Failure {
    pub detector: Detector,
    /// A seed, or the name of a test.
    pub scenario: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let detector = match self.detector {
            Detector::Checker(property) => &format!("checker ({property})"),
            Detector::Test => "test",
            Detector::Assertion => "assertion",
        };
        write!(formatter, "{detector}: {}", self.scenario)
    }
}

pub struct Runner {
    pub executables: Executables,
    /// The scenarios that fail without any mutation, and so detect none.
    pub excluded_scenarios: BTreeSet<String>,
}

impl Runner {
    /// Returns the most preferred failure that `mutation` causes, or `None` if it survives.
    pub fn detect_mutation(&self, mutation: &Mutation, seed_count: u64) -> Result<Option<Failure>> {
        let name = &mutation.name;
        let is_relevant = |failure: &Failure| {
            let is_liveness = matches!(failure.detector,
                Detector::Checker(property) if LIVENESS_PROPERTIES.contains(&property));
            (mutation.is_liveness || !is_liveness)
                && !self.excluded_scenarios.contains(&failure.scenario)
        };
        let is_final = |failure: &Failure| {
            is_relevant(failure) && matches!(failure.detector, Detector::Checker(_))
        };
        let mut failures = self.run_tests(name, SIMULATOR_PACKAGE)?;
        if !failures.iter().any(is_final) {
            failures.extend(self.run_seeds(name, 0..seed_count, is_final)?);
        }
        if !failures.iter().any(is_final) {
            let packages = mutation.edits.iter().filter_map(|edit| edit.file.split('/').next());
            for package in BTreeSet::from_iter(packages) {
                failures.extend(self.run_tests(name, package)?);
            }
        }
        Ok(failures.into_iter().filter(is_relevant).min_by_key(|failure| failure.detector))
    }

    pub fn run_tests(&self, mutation_name: &str, package: &str) -> Result<Vec<Failure>> {
        let mut failures = Vec::new();
        for executable in self.executables.tests.get(package).into_iter().flatten() {
            let mut command = Command::new(executable);
            command.arg("--test-threads=1").env(SWITCH_VARIABLE, mutation_name);
            let output = run_process(command, |_| false)?;
            let reports = output.split("\n---- ").skip(1);
            failures.extend(reports.flat_map(|report| parse_test_report(package, report)));
            if !output.contains("\ntest result: ") {
                let scenario = format!("a test of {package} aborted or timed out");
                failures.push(Failure { detector: Detector::Assertion, scenario });
            }
        }
        Ok(failures)
    }

    /// Runs `seeds` in order, until one has a failure that `is_final`.
    pub fn run_seeds(
        &self,
        mutation_name: &str,
        seeds: Range<u64>,
        is_final: impl Fn(&Failure) -> bool,
    ) -> Result<Vec<Failure>> {
        let mut command = Command::new(&self.executables.simulator);
        command.args(["run", "--jobs=1", &format!("--seeds={seeds:?}")]);
        command.arg(format!("--max-failures={MAX_FAILED_SEEDS}"));
        command.env(SWITCH_VARIABLE, mutation_name);
        let is_done =
            |output: &str| output.lines().filter_map(parse_seed_report).any(|it| is_final(&it));
        Ok(run_process(command, is_done)?.lines().filter_map(parse_seed_report).collect())
    }
}

/// Returns the process's output once it has exited or timed out, or its output `is_done`.
fn run_process(mut command: Command, is_done: impl Fn(&str) -> bool) -> Result<String> {
    let file = tempfile::NamedTempFile::new()?;
    command.stdout(file.as_file().try_clone()?).stderr(file.as_file().try_clone()?);
    let mut child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
    let deadline = Instant::now() + PROCESS_TIMEOUT;
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let has_exited = child.try_wait()?.is_some();
        let output = String::from_utf8_lossy(&fs::read(file.path())?).into_owned();
        if has_exited || is_done(&output) || Instant::now() >= deadline {
            child.kill()?;
            child.wait()?;
            return Ok(output);
        }
    }
}

/// Returns the checker whose report `line` is.
fn parse_checker(line: &str) -> Option<Detector> {
    let (name, _) = line.split_once(" at ")?;
    let mut properties = SAFETY_PROPERTIES.into_iter().chain(LIVENESS_PROPERTIES);
    properties.find(|property| *property == name).map(Detector::Checker)
}

fn parse_seed_report(line: &str) -> Option<Failure> {
    let (scenario, report) = line.split_once(" failed ").filter(|_| line.starts_with("seed "))?;
    let detector = parse_checker(report).unwrap_or(Detector::Assertion);
    Some(Failure { detector, scenario: scenario.into() })
}

/// `report` is the captured output of one failed test, from its name on. A script can fail an assertion
/// and then any number of checkers.
fn parse_test_report(package: &str, report: &str) -> Vec<Failure> {
    let Some((name, output)) = report.split_once(" stdout ----") else { return Vec::new() };
    let mut detectors: Vec<_> = output.lines().filter_map(parse_checker).collect();
    let first_panic = output.lines().find(|line| line.contains(" panicked at "));
    if first_panic.is_none_or(|line| line.contains("/tests/")) {
        detectors.push(Detector::Test);
    } else if detectors.is_empty() {
        detectors.push(Detector::Assertion);
    }
    let prefix = if package == SIMULATOR_PACKAGE { String::new() } else { format!("{package} ") };
    let create_failure = |detector| Failure { detector, scenario: format!("{prefix}{name}") };
    detectors.into_iter().map(create_failure).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_are_attributed_to_their_detector() {
        let describe_seed = |line| parse_seed_report(line).unwrap().to_string();
        let line = "seed 7 failed P5 silence at 1.5s in region 2: store 4 sent a message";
        assert_eq!(describe_seed(line), "checker (P5 silence): seed 7");
        assert_eq!(describe_seed("seed 8 failed assertion at 1.5s: index"), "assertion: seed 8");
        assert!(parse_seed_report("9 seeds on 1 threads in 1.0s: 2 failed ").is_none());

        let describe_test = |output: &str| {
            let report = format!("reads::a stdout ----\nthread 'a' panicked at {output}");
            parse_test_report(SIMULATOR_PACKAGE, &report)[0].to_string()
        };
        assert_eq!(describe_test("crates/x/tests/reads.rs:1:1:\nfalse"), "test: reads::a");
        assert_eq!(describe_test("crates/x/src/lib.rs:1:1:\nfalse"), "assertion: reads::a");
        assert_eq!(
            describe_test("crates/x/src/lib.rs:1:1:\nP2 fresh reads at 2.0s: stale"),
            "checker (P2 fresh reads): reads::a"
        );
    }
}
