//! Runs tests and random seeds with a mutation active, and attributes their failures.

use std::fmt;
use std::fs;
use std::ops::Range;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::patch::SWITCH_VARIABLE;
use crate::workspace::{Executables, SIMULATOR_PACKAGE};

/// The names of the simulator's checkers, as its reports print them.
const SAFETY_PROPERTIES: [&str; 7] = [
    "P1 durability",
    "P2 fresh reads",
    "P3 resolved timestamp safety",
    "strict serializability",
    "feed completeness and order",
    "expiry",
    "complete transfers",
];
const LIVENESS_PROPERTIES: [&str; 4] =
    ["P4 resolved timestamp freshness", "P5 silence", "recovery", "bounded traffic"];
/// The checkers that run during a simulation report by a panic: a part of its message, and its property.
const PANICKING_CHECKERS: [(&str, &str); 2] =
    [("the restart of store ", SAFETY_PROPERTIES[0]), (" repeats a change", SAFETY_PROPERTIES[4])];

/// A mutation can cause an endless loop. The timeout counts from the process's last output, so that
/// it limits one test, and not the sum of all.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The search for a checker's report ends after this many seeds have failed in another way.
const MAX_FAILED_SEEDS: usize = 100;

/// In order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detector {
    Checker(&'static str),
    /// An assertion in a test.
    Test,
    /// An assertion in the product or in the simulator's driver.
    Assertion,
}

pub enum Scenario {
    Seed(u64),
    Test { package: String, name: String },
}

pub struct Failure {
    pub detector: Detector,
    pub scenario: Scenario,
}

impl Detector {
    pub fn is_liveness_checker(self) -> bool {
        matches!(self, Self::Checker(property) if LIVENESS_PROPERTIES.contains(&property))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let detector = match self.detector {
            Detector::Checker(property) => &format!("checker ({property})"),
            Detector::Test => "test",
            Detector::Assertion => "assertion",
        };
        match &self.scenario {
            Scenario::Seed(seed) => write!(formatter, "{detector}: seed {seed}"),
            Scenario::Test { package, name } if package == SIMULATOR_PACKAGE => {
                write!(formatter, "{detector}: {name}")
            }
            Scenario::Test { package, name } => write!(formatter, "{detector}: {package} {name}"),
        }
    }
}

/// Runs the scenarios of the patched workspace.
pub struct Runner {
    pub executables: Executables,
}

impl Runner {
    /// Runs the tests of `package` whose name contains `name_filter`.
    pub fn run_tests(
        &self,
        switch_value: &str,
        package: &str,
        name_filter: &str,
    ) -> Result<Vec<Failure>> {
        let mut failures = Vec::new();
        for executable in self.executables.tests.get(package).into_iter().flatten() {
            let mut command = Command::new(executable);
            command.args(["--test-threads=1", name_filter]).env(SWITCH_VARIABLE, switch_value);
            let output = run_process(command, |_| false)?;
            let reports = output.split("\n---- ").skip(1);
            failures.extend(reports.flat_map(|report| parse_test_report(package, report)));
            if !output.contains("\ntest result: ") {
                // The test that was running has aborted or timed out.
                let started = output.lines().rev().find_map(|line| line.strip_prefix("test "));
                let name = started.and_then(|line| line.split(' ').next());
                let name = name.with_context(|| format!("{executable:?} printed {output:?}"))?;
                let scenario = Scenario::Test { package: package.into(), name: name.into() };
                failures.push(Failure { detector: Detector::Assertion, scenario });
            }
        }
        Ok(failures)
    }

    /// Runs `seeds` in order, and returns the first failure that `is_detection`.
    pub fn search_seeds(
        &self,
        switch_value: &str,
        seeds: Range<u64>,
        is_detection: impl Fn(&Failure) -> bool,
    ) -> Result<Option<Failure>> {
        if seeds.is_empty() {
            return Ok(None);
        }
        let mut command = Command::new(&self.executables.simulator);
        command.args(["run", "--jobs=1", &format!("--seeds={seeds:?}")]);
        command.arg(format!("--max-failures={MAX_FAILED_SEEDS}"));
        command.env(SWITCH_VARIABLE, switch_value);
        let find_detection =
            |output: &str| output.lines().filter_map(parse_seed_report).find(&is_detection);
        Ok(find_detection(&run_process(command, |output| find_detection(output).is_some())?))
    }

    pub fn is_passing(&self, switch_value: &str, scenario: &Scenario) -> Result<bool> {
        Ok(match scenario {
            Scenario::Seed(seed) => {
                self.search_seeds(switch_value, *seed..seed + 1, |_| true)?.is_none()
            }
            Scenario::Test { package, name } => {
                self.run_tests(switch_value, package, name)?.is_empty()
            }
        })
    }
}

/// Returns the process's output once it has exited or timed out, or its output `is_done`.
fn run_process(mut command: Command, is_done: impl Fn(&str) -> bool) -> Result<String> {
    let file = tempfile::NamedTempFile::new()?;
    command.stdout(file.as_file().try_clone()?).stderr(file.as_file().try_clone()?);
    let mut child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
    let (mut deadline, mut output_length) = (Instant::now() + PROCESS_TIMEOUT, 0);
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let has_exited = child.try_wait()?.is_some();
        let output = String::from_utf8_lossy(&fs::read(file.path())?).into_owned();
        if output.len() > output_length {
            (deadline, output_length) = (Instant::now() + PROCESS_TIMEOUT, output.len());
        }
        if has_exited || is_done(&output) || Instant::now() >= deadline {
            child.kill()?;
            child.wait()?;
            return Ok(output);
        }
    }
}

/// Returns the checker whose report `line` is.
fn parse_checker(line: &str) -> Option<Detector> {
    if let Some((_, property)) = PANICKING_CHECKERS.iter().find(|(text, _)| line.contains(text)) {
        return Some(Detector::Checker(property));
    }
    let (name, _) = line.split_once(" at ")?;
    let mut properties = SAFETY_PROPERTIES.into_iter().chain(LIVENESS_PROPERTIES);
    properties.find(|property| *property == name).map(Detector::Checker)
}

fn parse_seed_report(line: &str) -> Option<Failure> {
    let (seed, report) = line.strip_prefix("seed ")?.split_once(" failed ")?;
    let detector = parse_checker(report).unwrap_or(Detector::Assertion);
    Some(Failure { detector, scenario: Scenario::Seed(seed.parse().ok()?) })
}

/// `report` is the captured output of one failed test, from its name on. A script can fail an assertion
/// and then any number of checkers.
fn parse_test_report(package: &str, report: &str) -> Vec<Failure> {
    let Some((name, output)) = report.split_once(" stdout ----") else { return Vec::new() };
    let mut detectors: Vec<_> = output.lines().filter_map(parse_checker).collect();
    let first_panic = output.lines().find(|line| line.contains(" panicked at "));
    if first_panic.is_none_or(|line| line.contains("/tests")) {
        detectors.push(Detector::Test);
    } else if detectors.is_empty() || first_panic.is_some_and(|it| !it.contains(SIMULATOR_PACKAGE))
    {
        detectors.push(Detector::Assertion);
    }
    let create_failure = |detector| Failure {
        detector,
        scenario: Scenario::Test { package: package.into(), name: name.into() },
    };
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
        let line = "seed 8 failed assertion at 1.5s: the restart of store 4 loses the version";
        assert_eq!(describe_seed(line), "checker (P1 durability): seed 8");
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
