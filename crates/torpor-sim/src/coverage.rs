//! Counts of the branches that runs reach.

use std::collections::BTreeMap;
use std::fmt;

/// Maps a component and a branch name to the number of times that the branch ran.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<(&'static str, &'static str), u64>);

impl Coverage {
    pub fn add_count(&mut self, component: &'static str, branch: &'static str, count: u64) {
        *self.0.entry((component, branch)).or_default() += count;
    }

    pub fn add_counters<C: Into<&'static str>>(
        &mut self,
        component: &'static str,
        counters: impl Iterator<Item = (C, u64)>,
    ) {
        counters.for_each(|(counter, count)| self.add_count(component, counter.into(), count));
    }

    /// # Panics
    /// If no such counter exists, so that a misspelled name cannot pass for a count of 0.
    pub fn get_count(&self, component: &'static str, branch: &'static str) -> u64 {
        let count = self.0.get(&(component, branch));
        *count.unwrap_or_else(|| panic!("there is no counter {component}.{branch}"))
    }
}

/// The coverage of many runs.
#[derive(Debug, Default)]
pub struct CoverageSummary(BTreeMap<(&'static str, &'static str), BranchTotals>);

#[derive(Debug, Default)]
struct BranchTotals {
    hit_count: u64,
    seed_count: u64,
}

impl CoverageSummary {
    pub fn add_run(&mut self, coverage: &Coverage) {
        for (&name, &count) in &coverage.0 {
            let totals = self.0.entry(name).or_default();
            totals.hit_count += count;
            totals.seed_count += u64::from(count > 0);
        }
    }
}

impl fmt::Display for CoverageSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<56}{:>14}{:>9}", "branch", "hits", "seeds")?;
        for ((component, branch), BranchTotals { hit_count, seed_count }) in &self.0 {
            let name = format!("{component}.{branch}");
            let note = if *hit_count == 0 { "  not reached" } else { "" };
            writeln!(formatter, "{name:<56}{hit_count:>14}{seed_count:>9}{note}")?;
        }
        Ok(())
    }
}
