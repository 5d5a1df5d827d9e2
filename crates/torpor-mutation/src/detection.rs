//! Decides whether a mutation is detected as its table entry says.

use std::collections::BTreeSet;

use anyhow::Result;

use crate::runner::{Detector, Failure, Runner, Scenario};
use crate::table::Mutation;
use crate::workspace::SIMULATOR_PACKAGE;

pub enum MutationResult {
    Detected(Failure),
    Redundant,
    /// The entry's test or the seeds detect nothing, and another scenario does.
    DetectedElsewhere(Failure),
    Survived,
    NotRedundant(Failure),
}

/// The search for a scenario that fails with `mutation` and passes without it.
pub struct Detection<'a> {
    pub runner: &'a Runner,
    pub mutation: &'a Mutation,
    pub max_seed_count: u64,
    pub redundancy_seed_count: u64,
    pub searches_other_scenarios: bool,
}

impl Detection<'_> {
    pub fn find_mutation_result(&self) -> Result<MutationResult> {
        if self.mutation.redundancy.is_some() {
            let failure = match self.search_tests(SIMULATOR_PACKAGE, "")? {
                None => self.search_seeds(self.redundancy_seed_count)?,
                failure => failure,
            };
            return Ok(failure.map_or(MutationResult::Redundant, MutationResult::NotRedundant));
        }
        let failure = match self.mutation.get_test() {
            Some((package, name)) => self.search_tests(package, name)?,
            None => self.search_seeds(self.max_seed_count)?,
        };
        if let Some(failure) = failure {
            return Ok(MutationResult::Detected(failure));
        }
        if !self.searches_other_scenarios {
            return Ok(MutationResult::Survived);
        }
        Ok(self
            .search_other_scenarios()?
            .map_or(MutationResult::Survived, MutationResult::DetectedElsewhere))
    }

    fn search_other_scenarios(&self) -> Result<Option<Failure>> {
        let packages = self.mutation.edits.iter().filter_map(|edit| edit.file.split('/').next());
        // The mock cluster in the tests of `torpor-routing` runs the feed and the gateway too.
        let packages = packages.flat_map(|package| match package {
            "torpor-feed" | "torpor-gateway" => vec![package, "torpor-routing"],
            _ => vec![package],
        });
        for package in [SIMULATOR_PACKAGE].into_iter().chain(BTreeSet::from_iter(packages)) {
            if let Some(failure) = self.search_tests(package, "")? {
                return Ok(Some(failure));
            }
        }
        self.search_seeds(if self.mutation.test.is_some() { self.max_seed_count } else { 0 })
    }

    fn search_tests(&self, package: &str, name_filter: &str) -> Result<Option<Failure>> {
        let switch_value = self.mutation.get_switch_value();
        let mut failures = self.runner.run_tests(&switch_value, package, name_filter)?;
        failures.sort_by_key(|failure| failure.detector);
        for failure in failures.into_iter().filter(|failure| self.is_detection(failure)) {
            if self.is_mutation_the_cause(&failure.scenario)? {
                return Ok(Some(failure));
            }
        }
        Ok(None)
    }

    fn search_seeds(&self, seed_count: u64) -> Result<Option<Failure>> {
        let (switch_value, mut seeds) = (self.mutation.get_switch_value(), 0..seed_count);
        loop {
            let is_detection = |failure: &Failure| self.is_detection(failure);
            match self.runner.search_seeds(&switch_value, seeds.clone(), is_detection)? {
                Some(Failure { scenario: Scenario::Seed(seed), .. })
                    if !self.is_mutation_the_cause(&Scenario::Seed(seed))? =>
                {
                    seeds.start = seed + 1
                }
                failure => return Ok(failure),
            }
        }
    }

    /// Returns whether `scenario` passes with no mutation, and with each one of a combination alone.
    fn is_mutation_the_cause(&self, scenario: &Scenario) -> Result<bool> {
        for switch_value in self.mutation.combined_with.iter().map(String::as_str).chain([""]) {
            if !self.runner.is_passing(switch_value, scenario)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A script also fails an assertion when it merely misses its situation, so by default only a
    /// checker counts in the simulator.
    fn is_detection(&self, failure: &Failure) -> bool {
        let Mutation { is_liveness, is_assertion_sufficient, redundancy, .. } = self.mutation;
        match (failure.detector, &failure.scenario) {
            (checker @ Detector::Checker(_), _) => *is_liveness || !checker.is_liveness_checker(),
            (_, Scenario::Test { package, .. }) if package != SIMULATOR_PACKAGE => true,
            _ => *is_assertion_sufficient || redundancy.is_some(),
        }
    }
}
