//! Kills, pauses or isolates nodes under load.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join, try_join_all};
use serde::Serialize;
use tokio::time::{sleep, sleep_until, timeout_at};

use super::fault_impact::{FaultImpact, ImpactProbes};
use super::temporary_cluster::{ClusterExtras, TemporaryCluster};
use super::{ClusterShape, EventCounts};
use crate::consumer::{LAG_SAMPLE_INTERVAL, compute_lag};
use crate::load::Load;
use crate::measurements::Measurements;
use crate::options::RunOptions;
use crate::report::Report;
use crate::session::{ProgressCallback, Session};
use crate::torpor_store::TorporStore;

/// Names the placement member that leads when the fault begins.
pub const PLACEMENT_LEADER: &str = "placement-leader";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// A control run.
    None,
    /// SIGKILL. The node stays down.
    Kill,
    /// SIGKILL, and a restart at the end of the fault.
    KillAndRestart,
    /// SIGSTOP, and SIGCONT at the end of the fault.
    Pause,
    /// Holds back all traffic with other nodes and with clients until the end of the fault.
    Isolate,
}

/// The load runs for `warm_up`, then for `fault_duration` and `recovery` once for each step.
#[derive(Clone, Debug)]
pub struct FaultPlan {
    pub fault: Fault,
    /// Each step lists what fails together: node names, zone names or `PLACEMENT_LEADER`.
    pub steps: Vec<Vec<String>>,
    pub warm_up: Duration,
    pub fault_duration: Duration,
    pub recovery: Duration,
    /// Measures the [`FaultImpact`], which adds some load.
    pub has_probes: bool,
}

#[derive(Debug, Serialize)]
pub struct StepReport {
    pub nodes: Vec<String>,
    /// From the start of the load.
    pub start_s: f64,
    /// Over the seconds of the timeline from this step's start to the next one's.
    pub resolved_lag_max_ms: f64,
    /// From the end of the fault until every region's resolved timestamp has passed it. `None` if
    /// that is after the recovery.
    pub regions_serve_after_s: Option<f64>,
    /// From the end of the fault until each failed store has answered a read. It needs probes.
    pub stores_serve_after_s: Option<f64>,
    #[serde(skip)]
    pub fault_period: Range<Instant>,
    /// During the fault and the recovery.
    #[serde(flatten)]
    pub events: EventCounts,
}

#[derive(Debug, Serialize)]
pub struct FailoverReport {
    pub stores: usize,
    pub regions: u64,
    pub fault: Fault,
    pub elections: u64,
    pub wakeups: u64,
    /// The events before the first fault, for comparison.
    pub warm_up: EventCounts,
    pub steps: Vec<StepReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub impact: Option<FaultImpact>,
    #[serde(flatten)]
    pub report: Report,
}

pub async fn run_failover(
    shape: &ClusterShape,
    options: RunOptions,
    plan: &FaultPlan,
    on_progress: ProgressCallback,
) -> Result<FailoverReport> {
    options.validate()?;
    let extras = ClusterExtras { has_proxy: plan.fault == Fault::Isolate, ..Default::default() };
    let mut cluster = TemporaryCluster::start_with_extras(shape, extras, &on_progress).await?;
    let failing_nodes = find_nodes(&cluster, &plan.steps.concat()).await?;
    let load = Load::Open { rate: options.workload.rate };
    let mut session = cluster.start_session(options, on_progress).await?;
    let mut probes = None;
    if plan.has_probes {
        probes =
            Some(ImpactProbes::start(&cluster, session.get_key_space(), &failing_nodes).await?);
    }
    let (measurements, warm_up, mut steps) =
        run_load_with_faults(&mut cluster, &session, load, plan, probes.as_ref()).await?;
    let fault_periods: Vec<_> = steps.iter().map(|step| step.fault_period.clone()).collect();
    let impact = probes.map(|probes| probes.summarize(&fault_periods, plan));
    let report = session.finish(measurements).await?;
    let mut timeline = &report.timeline[..];
    for step in steps.iter_mut().rev() {
        let (earlier, entries) = timeline.split_at(timeline.len().min(step.start_s as usize));
        step.resolved_lag_max_ms =
            entries.iter().map(|entry| entry.figures.resolved_lag_max_ms).fold(0.0, f64::max);
        timeline = earlier;
    }
    Ok(FailoverReport {
        stores: shape.store_count,
        regions: shape.region_count,
        fault: plan.fault,
        elections: steps.iter().map(|step| step.events.elections).sum(),
        wakeups: steps.iter().map(|step| step.events.wakeups).sum(),
        warm_up,
        steps,
        impact,
        report,
    })
}

/// Returns the measurements, the events of the warm-up, and the steps without their lag.
pub(super) async fn run_load_with_faults(
    cluster: &mut TemporaryCluster,
    session: &Session<TorporStore>,
    load: Load,
    plan: &FaultPlan,
    probes: Option<&ImpactProbes>,
) -> Result<(Measurements, EventCounts, Vec<StepReport>)> {
    let step_duration = plan.fault_duration + plan.recovery;
    let duration = plan.warm_up + step_duration * plan.steps.len() as u32;
    let mut metrics = cluster.scrape_metrics().await;
    let start_time = Instant::now();
    let inject_faults = async {
        let mut count_events_until = async |cluster: &TemporaryCluster, offset: Duration| {
            sleep_until((start_time + offset).into()).await;
            let earlier_metrics = std::mem::replace(&mut metrics, cluster.scrape_metrics().await);
            EventCounts::new(&earlier_metrics, &metrics)
        };
        let warm_up = count_events_until(cluster, plan.warm_up).await;
        let mut steps = Vec::new();
        for (step_number, targets) in (1..).zip(&plan.steps) {
            let nodes = find_nodes(cluster, targets).await?;
            let (fault_start, end) = (Instant::now(), plan.warm_up + step_duration * step_number);
            let show_stage = |stage: &str| session.show_stage(stage);
            let fault_period = fault_start..inject_fault(cluster, &nodes, plan, show_stage).await?;
            let deadline = (start_time + end).into();
            let (regions_serve_after, stores_serve_after) = join(
                timeout_at(deadline, wait_for_regions(session, fault_period.end)),
                timeout_at(deadline, async {
                    probes?.wait_for_stores(&nodes, fault_period.end).await
                }),
            )
            .await;
            steps.push(StepReport {
                nodes,
                start_s: (fault_start - start_time).as_secs_f64(),
                resolved_lag_max_ms: 0.0,
                regions_serve_after_s: regions_serve_after.ok().map(|time| time.as_secs_f64()),
                stores_serve_after_s: stores_serve_after.ok().flatten().map(|it| it.as_secs_f64()),
                fault_period,
                events: count_events_until(cluster, end).await,
            });
        }
        Ok((warm_up, steps))
    };
    let (measurements, (warm_up, steps)) =
        tokio::try_join!(session.run_load(load, duration), inject_faults)?;
    Ok((measurements, warm_up, steps))
}

/// Returns the time from `start_time` until the consumer's resolved timestamp has passed it.
async fn wait_for_regions(session: &Session<TorporStore>, start_time: Instant) -> Duration {
    while compute_lag(session.get_checker().get_resolved_ts()) > start_time.elapsed() {
        sleep(LAG_SAMPLE_INTERVAL).await;
    }
    start_time.elapsed()
}

/// Returns the end of the fault, which for a restart is before the first process starts.
async fn inject_fault(
    cluster: &mut TemporaryCluster,
    names: &[String],
    plan: &FaultPlan,
    show_stage: impl Fn(&str),
) -> Result<Instant> {
    let (nodes, name_list) = (&mut cluster.nodes, names.join(", "));
    match plan.fault {
        Fault::None => sleep(plan.fault_duration).await,
        Fault::Kill | Fault::KillAndRestart => {
            show_stage(&format!("Killing {name_list} with SIGKILL"));
            try_join_all(names.iter().map(|name| nodes.kill_node(name))).await?;
            if plan.fault == Fault::KillAndRestart {
                sleep(plan.fault_duration).await;
                show_stage(&format!("Restarting {name_list}"));
                let end_time = Instant::now();
                names.iter().try_for_each(|name| nodes.start_node(name))?;
                return Ok(end_time);
            }
        }
        Fault::Pause => {
            show_stage(&format!("Pausing {name_list} with SIGSTOP"));
            names.iter().try_for_each(|name| nodes.pause_node(name))?;
            sleep(plan.fault_duration).await;
            show_stage(&format!("Resuming {name_list}"));
            names.iter().try_for_each(|name| nodes.resume_node(name))?;
        }
        Fault::Isolate => {
            show_stage(&format!("Isolating {name_list}"));
            cluster.isolate_nodes(names)?;
            sleep(plan.fault_duration).await;
            show_stage(&format!("Reconnecting {name_list}"));
            cluster.isolate_nodes(&[])?;
        }
    }
    Ok(Instant::now())
}

/// Returns the names of the nodes that `targets` select.
async fn find_nodes(cluster: &TemporaryCluster, targets: &[String]) -> Result<Vec<String>> {
    let mut names = BTreeSet::new();
    for target in targets {
        let mut leader_id = None;
        if target == PLACEMENT_LEADER {
            let status = cluster.connect().await?.get_status().await?;
            leader_id =
                Some(status.placement_leader.context("the placement service has no leader")?.0);
        }
        let nodes = cluster.nodes.get_nodes().iter();
        let mut matches = nodes
            .filter(|node| {
                node.name == *target || node.zone == *target || Some(node.id) == leader_id
            })
            .peekable();
        ensure!(
            matches.peek().is_some(),
            "no node or zone is named {target}; expected a name such as store-1, placement-1, \
             {PLACEMENT_LEADER} or zone-a"
        );
        names.extend(matches.map(|node| node.name.clone()));
    }
    Ok(names.into_iter().collect())
}
