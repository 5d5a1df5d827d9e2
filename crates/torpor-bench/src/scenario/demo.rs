//! Runs the Remora mix, kills a store halfway, and judges each promise by the measurements.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::failover::{Fault, FaultPlan, run_load_with_faults};
use super::temporary_cluster::TemporaryCluster;
use super::{ClusterShape, EventCounts, REGION_MESSAGES_METRIC};
use crate::check::ViolationKind;
use crate::consumer::measure_max_lag;
use crate::load::Load;
use crate::options::RunOptions;
use crate::report::Report;
use crate::session::{Progress, ProgressCallback};

const KILLED_STORE: &str = "store-1";
const IDLE_WINDOW: Duration = Duration::from_secs(3);
const MAX_LAG_MS: f64 = 3000.0;

#[derive(Debug, Serialize)]
pub struct PromiseReport {
    pub promise: &'static str,
    pub name: &'static str,
    pub holds: bool,
    pub evidence: String,
}

#[derive(Debug, Serialize)]
pub struct DemoReport {
    pub promises: Vec<PromiseReport>,
    #[serde(flatten)]
    pub report: Report,
}

/// The idle window after the load.
#[derive(Clone)]
struct IdleWindow {
    region_count: u64,
    /// Whether every live store exported the counter of per-region messages.
    has_all_counters: bool,
    events: EventCounts,
    max_lag_ms: f64,
}

pub async fn run_demo(
    shape: &ClusterShape,
    options: RunOptions,
    duration: Duration,
    on_progress: ProgressCallback,
) -> Result<DemoReport> {
    options.validate()?;
    let mut cluster = TemporaryCluster::start(shape, &on_progress).await?;
    on_progress(Progress::Stage(&format!("Status page: {}", cluster.nodes.get_status_page_url())));
    let rate = options.workload.rate;
    let mut session = cluster.start_session(options, on_progress.clone()).await?;
    on_progress(Progress::Stage(&format!("Running the Remora mix at {rate:.0} operations/s")));
    let plan = FaultPlan {
        has_probes: false,
        fault: Fault::Kill,
        steps: vec![vec![KILLED_STORE.into()]],
        warm_up: duration / 2,
        fault_duration: duration / 2,
        recovery: Duration::ZERO,
    };
    let (measurements, ..) =
        run_load_with_faults(&mut cluster, &session, Load::Open { rate }, &plan, None).await?;

    on_progress(Progress::Stage("Counting messages while the cluster is idle"));
    cluster.wait_for_hibernation().await?;
    let metrics_before = cluster.scrape_metrics().await;
    let max_lag = measure_max_lag(session.get_checker(), IDLE_WINDOW).await;
    let metrics_after = cluster.scrape_metrics().await;
    let idle = IdleWindow {
        region_count: shape.region_count,
        has_all_counters: metrics_after.count_nodes_with(REGION_MESSAGES_METRIC)
            >= shape.store_count - 1,
        events: EventCounts::new(&metrics_before, &metrics_after),
        max_lag_ms: max_lag.as_millis() as f64,
    };
    let report = session.finish(measurements).await?;
    Ok(DemoReport { promises: judge_promises(&report, &idle), report })
}

/// A promise without evidence does not hold.
fn judge_promises(report: &Report, idle: &IdleWindow) -> Vec<PromiseReport> {
    use ViolationKind::*;
    let Report { figures, findings, .. } = report;
    let is_complete = findings.incomplete_checks.is_empty();
    let lost_count = findings.read_back_violations;
    let bad_read_count =
        findings.count_violations_of(&[StaleRead, CorruptValue, UncommittedRead, MalformedScan]);
    let bad_feed_count =
        findings.count_violations_of(&[FeedMissing, CommitBelowResolved, ResolvedRegression]);
    let max_lag_ms = figures.resolved_lag_max_ms.max(idle.max_lag_ms);
    let EventCounts { region_messages, check_messages, .. } = idle.events;
    vec![
        PromiseReport {
            promise: "P1",
            name: "Durability",
            holds: is_complete && findings.rows_read_back > 0 && lost_count == 0,
            evidence: format!(
                "{} written rows read back without {KILLED_STORE}; {lost_count} lost or changed",
                findings.rows_read_back
            ),
        },
        PromiseReport {
            promise: "P2",
            name: "Fresh reads",
            holds: figures.reads > 0 && bad_read_count == 0,
            evidence: format!(
                "{} reads checked against earlier writes; {bad_read_count} stale or wrong",
                figures.reads
            ),
        },
        PromiseReport {
            promise: "P3",
            name: "Resolved timestamp safety",
            holds: is_complete && figures.feed_events > 0 && bad_feed_count == 0,
            evidence: format!(
                "{} transactions matched with the feed; {bad_feed_count} late commits or regressions",
                figures.transactions
            ),
        },
        PromiseReport {
            promise: "P4",
            name: "Resolved timestamp freshness",
            holds: max_lag_ms <= MAX_LAG_MS,
            evidence: format!(
                "worst lag {max_lag_ms:.0} ms, the kill included; the limit is {MAX_LAG_MS} ms"
            ),
        },
        PromiseReport {
            promise: "P5",
            name: "Silence",
            holds: idle.has_all_counters && check_messages > 0 && region_messages == 0,
            evidence: format!(
                "{} idle regions sent {region_messages} per-region messages in {IDLE_WINDOW:?}, and \
                 their stores {check_messages} shared checks",
                idle.region_count
            ),
        },
    ]
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.report)?;
        for PromiseReport { promise, name, holds, evidence } in &self.promises {
            let verdict = if *holds { "PASS" } else { "FAIL" };
            write!(formatter, "\n{verdict} {promise} {name}: {evidence}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Findings;
    use crate::measurements::Measurements;

    #[test]
    fn each_promise_fails_on_its_own_evidence() {
        let findings = Findings { rows_read_back: 1, ..Findings::default() };
        let mut report = Report::new(&Measurements::default(), findings, 1000);
        (report.figures.reads, report.figures.feed_events) = (1, 1);
        let events = EventCounts { check_messages: 1, ..EventCounts::default() };
        let idle =
            IdleWindow { region_count: 1000, has_all_counters: true, events, max_lag_ms: 100.0 };
        let assert_failures = |expected: &[&str], change: fn(&mut Report, &mut IdleWindow)| {
            let (mut report, mut idle) = (report.clone(), idle.clone());
            change(&mut report, &mut idle);
            let failures =
                judge_promises(&report, &idle).into_iter().filter(|promise| !promise.holds);
            assert_eq!(failures.map(|failure| failure.promise).collect::<Vec<_>>(), expected);
        };
        assert_failures(&[], |_, _| {});
        assert_failures(&["P1"], |report, _| report.findings.read_back_violations = 1);
        assert_failures(&["P1", "P3"], |report, _| {
            report.findings.incomplete_checks.push(String::new())
        });
        assert_failures(&["P2"], |report, _| {
            report.findings.add_violation(ViolationKind::StaleRead, format_args!(""))
        });
        assert_failures(&["P3"], |report, _| {
            report.findings.add_violation(ViolationKind::FeedMissing, format_args!(""))
        });
        assert_failures(&["P4"], |report, _| report.figures.resolved_lag_max_ms = 3001.0);
        assert_failures(&["P5"], |_, idle| idle.events.region_messages = 1);
        assert_failures(&["P5"], |_, idle| idle.has_all_counters = false);
    }
}
