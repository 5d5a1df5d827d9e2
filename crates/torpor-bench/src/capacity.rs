//! Searches for the highest rate that meets the service level.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::check::Findings;
use crate::load::Load;
use crate::measurements::Measurements;
use crate::report::{Figures, Report, TimelineEntry};
use crate::session::Session;
use crate::store::Store;
use crate::workload::MAX_RATE;

/// The search ends when the lowest failing rate is at most this factor above the highest passing.
const PRECISION: f64 = 1.05;
const MIN_RATE: f64 = 100.0;

#[derive(Debug, Serialize)]
pub struct CapacityStep {
    pub offered_rate: f64,
    pub meets_service_level: bool,
    #[serde(flatten)]
    pub figures: Figures,
    pub server_cpu_us_per_op: Option<f64>,
    pub client_cpu_us_per_op: Option<f64>,
    pub errors_by_code: BTreeMap<String, u64>,
    pub timeline: Vec<TimelineEntry>,
}

#[derive(Debug, Serialize)]
pub struct CapacityReport {
    /// Zero if no rate met the service level.
    pub capacity_ops_per_s: f64,
    /// The figures at capacity, or else of the last step, and the findings of all steps.
    #[serde(flatten)]
    pub report: Report,
    pub steps: Vec<CapacityStep>,
}

impl fmt::Display for CapacityReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for step in &self.steps {
            let verdict = if step.meets_service_level { "pass" } else { "fail" };
            writeln!(formatter, "{:8.0}/s {verdict} {}", step.offered_rate, step.figures)?;
        }
        write!(
            formatter,
            "\n{:<14}{:.0} operations/s\n{}",
            "Capacity", self.capacity_ops_per_s, self.report
        )
    }
}

impl CapacityStep {
    fn new(offered_rate: f64, measurements: &Measurements) -> Self {
        let Report {
            figures,
            server_cpu_us_per_op,
            client_cpu_us_per_op,
            errors_by_code,
            timeline,
            ..
        } = Report::new(measurements, Findings::default(), 0);
        let meets_service_level = figures.read_p99_ms <= 10.0
            && figures.txn_p99_ms <= 25.0
            && figures.resolved_lag_p99_ms <= 1000.0
            && figures.served_fraction >= 0.999;
        Self {
            offered_rate,
            meets_service_level,
            figures,
            server_cpu_us_per_op,
            client_cpu_us_per_op,
            errors_by_code,
            timeline,
        }
    }
}

/// Doubles or halves the rate until one step passes and one fails, then bisects.
pub async fn find_capacity<S: Store>(
    session: &mut Session<S>,
    initial_rate: f64,
    step_duration: Duration,
) -> Result<CapacityReport> {
    let mut search = Search::default();
    let choose_rate = |steps: &[CapacityStep]| {
        let Some(last) = steps.last() else { return Some(initial_rate) };
        search.record_step(last.offered_rate, last.meets_service_level);
        search.choose_next_rate()
    };
    run_steps(session, step_duration, choose_rate).await
}

/// Offers each of `rates` in turn.
pub async fn measure_rates<S: Store>(
    session: &mut Session<S>,
    rates: &[f64],
    step_duration: Duration,
) -> Result<CapacityReport> {
    run_steps(session, step_duration, |steps| rates.get(steps.len()).copied()).await
}

async fn run_steps<S: Store>(
    session: &mut Session<S>,
    step_duration: Duration,
    mut choose_rate: impl FnMut(&[CapacityStep]) -> Option<f64>,
) -> Result<CapacityReport> {
    let (mut steps, mut capacity_ops_per_s) = (Vec::new(), 0.0);
    let mut reported_measurements = Measurements::default();
    while session.get_checker().get_findings().count_violations() == 0
        && let Some(rate) = choose_rate(&steps)
    {
        session.show_stage(&format!("Offering {rate:.0} operations/s"));
        session.wait_for_feed().await?;
        let measurements = session.run_load(Load::Open { rate }, step_duration).await?;
        let step = CapacityStep::new(rate, &measurements);
        if step.meets_service_level && rate > capacity_ops_per_s {
            (capacity_ops_per_s, reported_measurements) = (rate, measurements);
        } else if capacity_ops_per_s == 0.0 {
            reported_measurements = measurements;
        }
        steps.push(step);
    }
    let report = session.finish(reported_measurements).await?;
    Ok(CapacityReport { capacity_ops_per_s, report, steps })
}

#[derive(Default)]
struct Search {
    passing_rate: Option<f64>,
    /// The lowest rate that has failed twice in a row.
    failing_rate: Option<f64>,
    /// A rate that has failed once. Cold caches or one slow sync can fail a step far below the
    /// capacity, and the search never returns above `failing_rate`, so the step is repeated.
    repeated_rate: Option<f64>,
}

impl Search {
    fn record_step(&mut self, rate: f64, meets_service_level: bool) {
        let is_repetition = self.repeated_rate.take().is_some();
        *match (meets_service_level, is_repetition) {
            (true, _) => &mut self.passing_rate,
            (false, true) => &mut self.failing_rate,
            (false, false) => &mut self.repeated_rate,
        } = Some(rate);
    }

    fn choose_next_rate(&self) -> Option<f64> {
        let rate = match (self.repeated_rate, self.passing_rate, self.failing_rate) {
            (Some(repeated), _, _) => repeated,
            (None, Some(passing), None) => passing * 2.0,
            (None, None, Some(failing)) if failing >= 2.0 * MIN_RATE => failing / 2.0,
            (None, Some(passing), Some(failing)) if failing > passing * PRECISION => {
                (passing * failing).sqrt()
            }
            _ => return None,
        };
        (rate <= MAX_RATE).then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_converges_from_above_and_below_despite_a_failed_first_step() {
        for capacity in [0.0, 700.0, 5500.0, 480_000.0] {
            for mut is_cold in [false, true] {
                let (mut search, mut next_rate) = (Search::default(), Some(5500.0));
                while let Some(rate) = next_rate {
                    search.record_step(rate, !std::mem::take(&mut is_cold) && rate <= capacity);
                    next_rate = search.choose_next_rate();
                }
                let actual = search.passing_rate.unwrap_or(0.0);
                assert!((capacity / PRECISION..=capacity).contains(&actual), "{actual}");
            }
        }
    }
}
