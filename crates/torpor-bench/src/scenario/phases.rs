//! Runs one operation on a cluster under load, and compares the load's figures before and during it.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use torpor_client::{Client, NodeList, NodeRole, NodeState};

use super::ClusterShape;
use super::temporary_cluster::TemporaryCluster;
use crate::load::Load;
use crate::measurements::{INTERVAL, Interval};
use crate::options::RunOptions;
use crate::report::{Figures, Report};
use crate::session::{ProgressCallback, Session};
use crate::torpor_store::TorporStore;

/// The load continues for this long after the operation, whose effects can outlast it.
const COOL_DOWN: Duration = Duration::from_secs(2);
/// A cluster that has had no change in progress for this long counts as balanced.
const QUIET_PERIOD: Duration = Duration::from_secs(10);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct PhasePlan {
    pub shape: ClusterShape,
    pub options: RunOptions,
    /// The load before the operation.
    pub warm_up: Duration,
    /// An operation that takes longer fails the scenario.
    pub operation_timeout: Duration,
}

#[derive(Debug, Serialize)]
pub struct PhasedReport<T> {
    #[serde(flatten)]
    pub result: T,
    pub before: Figures,
    pub during: Figures,
    #[serde(flatten)]
    pub report: Report,
}

/// What an operation acts on.
pub(super) struct Experiment<'a> {
    pub cluster: &'a mut TemporaryCluster,
    pub session: &'a Session<TorporStore>,
    pub client: Client,
    start_time: Instant,
    end_time: Option<Instant>,
}

impl Experiment<'_> {
    pub fn get_elapsed(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Waits until the scheduler has been idle for `QUIET_PERIOD`. Returns the time until it became
    /// idle, at which the measured phase also ends.
    pub async fn wait_for_balance(&mut self) -> Result<Duration> {
        self.session.show_stage("Waiting until the cluster is balanced");
        let mut idle_since = Instant::now();
        while idle_since.elapsed() < QUIET_PERIOD {
            if self.client.list_nodes().await?.operation_count > 0 {
                idle_since = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
        self.end_time = Some(idle_since);
        Ok(idle_since - self.start_time)
    }
}

pub(super) async fn run_phases<T>(
    plan: &PhasePlan,
    on_progress: ProgressCallback,
    operation: impl AsyncFnOnce(&mut Experiment<'_>) -> Result<T>,
) -> Result<PhasedReport<T>> {
    let operation = async |experiment: &mut Experiment<'_>, ()| operation(experiment).await;
    run_prepared_phases(plan, on_progress, async |_| Ok(()), operation).await
}

/// Runs `prepare` between the preload and the warm-up, and passes its result to `operation`.
pub(super) async fn run_prepared_phases<P, T>(
    plan: &PhasePlan,
    on_progress: ProgressCallback,
    prepare: impl AsyncFnOnce(&Client) -> Result<P>,
    operation: impl AsyncFnOnce(&mut Experiment<'_>, P) -> Result<T>,
) -> Result<PhasedReport<T>> {
    let PhasePlan { shape, options, warm_up, operation_timeout } = plan;
    options.validate()?;
    let mut cluster = TemporaryCluster::start(shape, &on_progress).await?;
    let mut session = cluster.start_session(options.clone(), on_progress).await?;
    let client = cluster.connect().await?;
    let (prepared, load_start_time) = (prepare(&client).await?, Instant::now());
    let operate = async {
        sleep(*warm_up).await;
        let (cluster, session, start_time) = (&mut cluster, &session, Instant::now());
        let mut experiment = Experiment { cluster, session, client, start_time, end_time: None };
        let result = timeout(*operation_timeout, operation(&mut experiment, prepared)).await;
        let end_time = experiment.end_time.unwrap_or_else(Instant::now) + COOL_DOWN;
        tokio::time::sleep_until(end_time.into()).await;
        session.stop_load();
        let result = result.unwrap_or_else(|_| {
            Err(anyhow!("the operation exceeded --max-duration, {operation_timeout:?}"))
        });
        Ok((
            result.and_then(|result| cluster.check_nodes().map(|()| result)),
            end_time - load_start_time,
        ))
    };
    let (load, duration) =
        (Load::Open { rate: options.workload.rate }, *warm_up + *operation_timeout + COOL_DOWN);
    let (measurements, (result, end)) =
        tokio::try_join!(session.run_load(load, duration), operate)?;
    let result = result.map_err(|error| cluster.check_nodes().err().unwrap_or(error))?;
    let timeline = &measurements.timeline;
    let [start, end] =
        [*warm_up, end + INTERVAL].map(|offset| timeline.len().min(offset.as_secs() as usize));
    // The first second connects and loads routes, which would inflate the normal p99 several times.
    let before = sum_figures(&timeline[usize::from(start > 1)..start]);
    let during = sum_figures(&timeline[start..end]);
    Ok(PhasedReport { result, before, during, report: session.finish(measurements).await? })
}

pub(super) fn sum_figures(intervals: &[Interval]) -> Figures {
    let mut total = Interval::default();
    intervals.iter().for_each(|interval| total.merge(interval));
    Figures::new(&total, INTERVAL * intervals.len().max(1) as u32)
}

/// How evenly the active stores share the data and the leaders.
#[derive(Debug, Serialize)]
pub struct Balance {
    pub store_bytes: Vec<u64>,
    pub store_replicas: Vec<u64>,
    pub store_leaders: Vec<u64>,
    /// The largest distance of a store from the mean, as a fraction of the mean.
    pub byte_deviation: f64,
    pub leader_deviation: f64,
}

impl Balance {
    pub(super) fn new(list: &NodeList) -> Self {
        let stores = (list.nodes.iter())
            .filter(|node| (node.info.role, node.state) == (NodeRole::Store, NodeState::Active));
        let store_bytes: Vec<_> = stores.clone().map(|store| store.size_bytes).collect();
        let store_leaders: Vec<_> =
            stores.clone().map(|store| store.report.unwrap_or_default().leader_count).collect();
        Self {
            byte_deviation: compute_deviation(&store_bytes),
            leader_deviation: compute_deviation(&store_leaders),
            store_replicas: stores.map(|store| store.replica_count).collect(),
            store_bytes,
            store_leaders,
        }
    }
}

fn compute_deviation(values: &[u64]) -> f64 {
    let mean = values.iter().sum::<u64>() as f64 / values.len() as f64;
    values.iter().map(|value| (*value as f64 / mean - 1.0).abs()).fold(0.0, f64::max)
}
