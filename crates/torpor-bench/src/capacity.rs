//! Searches for the highest rate that meets the service level.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::load::Load;
use crate::report::{Figures, Report};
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

/// Doubles or halves the rate until one step passes and one fails, then bisects.
pub async fn find_capacity<S: Store>(
    session: &mut Session<S>,
    initial_rate: f64,
    step_duration: Duration,
) -> Result<CapacityReport> {
    let mut steps = Vec::new();
    let (mut passing_rate, mut failing_rate) = (None, None);
    let mut reported_measurements = Default::default();
    let mut next_rate = Some(initial_rate);
    while let Some(rate) =
        next_rate.filter(|_| session.get_checker().get_findings().count_violations() == 0)
    {
        session.show_stage(&format!("Offering {rate:.0} operations/s"));
        session.wait_for_feed().await?;
        let measurements = session.run_load(Load::Open { rate }, step_duration).await?;
        let figures = Figures::new(&measurements.sum_intervals(), measurements.duration);
        let meets_service_level = figures.read_p99_ms <= 10.0
            && figures.txn_p99_ms <= 25.0
            && figures.resolved_lag_p99_ms <= 1000.0
            && figures.served_fraction >= 0.999;
        *(if meets_service_level { &mut passing_rate } else { &mut failing_rate }) = Some(rate);
        if meets_service_level || passing_rate.is_none() {
            reported_measurements = measurements;
        }
        steps.push(CapacityStep { offered_rate: rate, meets_service_level, figures });
        next_rate = choose_next_rate(passing_rate, failing_rate);
    }
    let report = session.finish(reported_measurements).await?;
    Ok(CapacityReport { capacity_ops_per_s: passing_rate.unwrap_or(0.0), report, steps })
}

fn choose_next_rate(passing_rate: Option<f64>, failing_rate: Option<f64>) -> Option<f64> {
    let rate = match (passing_rate, failing_rate) {
        (Some(passing), None) => passing * 2.0,
        (None, Some(failing)) if failing >= 2.0 * MIN_RATE => failing / 2.0,
        (Some(passing), Some(failing)) if failing > passing * PRECISION => {
            (passing * failing).sqrt()
        }
        _ => return None,
    };
    (rate <= MAX_RATE).then_some(rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_converges_from_above_and_below() {
        for capacity in [0.0, 700.0, 5500.0, 480_000.0] {
            let (mut passing_rate, mut failing_rate, mut next_rate) = (None, None, Some(5500.0));
            while let Some(rate) = next_rate {
                *(if rate <= capacity { &mut passing_rate } else { &mut failing_rate }) =
                    Some(rate);
                next_rate = choose_next_rate(passing_rate, failing_rate);
            }
            assert!((capacity / PRECISION..=capacity).contains(&passing_rate.unwrap_or(0.0)));
        }
    }
}
