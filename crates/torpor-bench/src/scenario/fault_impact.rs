//! Measures what a fault does to the regions that keep their leader, which should be nothing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep;
use torpor_client::{Client, ClientConfig, Key, NodeId, ReadOptions, RegionId};
use torpor_local::{Node, Role, ZONES};
use torpor_proto::region::RegionDescriptor;

use super::failover::FaultPlan;
use super::probe::{Latencies, Probe};
use super::temporary_cluster::TemporaryCluster;
use super::{EventCounts, phases};
use crate::key_space::KeySpace;
use crate::metrics::ClusterMetrics;

/// The number of ranges without writes among which the probed and watched regions are chosen.
const CANDIDATE_COUNT: u32 = 4096;
const LOOKUP_CONCURRENCY: usize = 64;
const PROBED_REGION_COUNT: usize = 64;
/// Of gets, and of puts.
const PROBE_RATE: u32 = 500;
const WATCHED_REGION_COUNT: usize = 128;
/// A replica stays awake for at least 1 s, and two checks are at most twice this interval apart.
const WATCH_INTERVAL: Duration = Duration::from_millis(400);
const SCRAPE_INTERVAL: Duration = Duration::from_secs(1);
const LEADERS_METRIC: &str = "torpor_leaders";

#[derive(Debug, Serialize)]
pub struct FaultImpact {
    /// The second half of the warm-up.
    pub normal: PeriodImpact,
    pub fault: PeriodImpact,
    pub recovery: PeriodImpact,
    /// A sample of the regions that get no write, and lose a follower but not their leader.
    pub watched_regions: usize,
    /// Those of which any replica was awake at any time.
    pub woken_watched_regions: usize,
}

#[derive(Debug, Serialize)]
pub struct PeriodImpact {
    /// To regions that keep their leader, from a zone in which no store fails, if there is one.
    pub gets: Latencies,
    pub puts: Latencies,
    /// The busiest second of the nodes that do not fail.
    pub timestamp_requests_max_per_s: u64,
    /// The most regions that the stores that do not fail led at one time.
    pub surviving_leaders_max: u64,
}

/// The metrics of the nodes that do not fail, for one `SCRAPE_INTERVAL`.
struct MetricSample {
    /// The middle of the interval.
    time: Instant,
    timestamp_requests_per_s: u64,
    /// At the end of the interval.
    leader_count: u64,
}

pub struct ImpactProbes {
    client: Client,
    gets: Probe,
    puts: Probe,
    /// Each failing store, with a key of one of its replicas.
    failing_stores: Vec<(Node, Key)>,
    watched_region_count: usize,
    woken_regions: Arc<Mutex<BTreeSet<RegionId>>>,
    metric_samples: Arc<Mutex<Vec<MetricSample>>>,
    _tasks: JoinSet<()>,
}

impl ImpactProbes {
    pub async fn start(
        cluster: &TemporaryCluster,
        key_space: &KeySpace,
        failing_names: &[String],
    ) -> Result<Self> {
        let client = cluster.connect().await?;
        let (failing, surviving): (Vec<_>, Vec<_>) =
            cluster.nodes.get_nodes().iter().partition(|node| failing_names.contains(&node.name));
        let is_failing = |store: NodeId| failing.iter().any(|node| node.id == store.0);
        let candidates = list_unwritten_regions(&client, key_space).await?;
        let failing_stores = failing.iter().filter_map(|node| {
            let mut regions = candidates.iter();
            let (key, _) = regions.find(|(_, it)| it.find_peer(NodeId(node.id)).is_some())?;
            Some(((*node).clone(), key.clone()))
        });
        let mut unaffected = candidates.iter().filter(|(_, it)| !is_failing(it.voters[0].store));
        let keys: Vec<Key> =
            unaffected.by_ref().take(PROBED_REGION_COUNT).map(|(key, _)| key.clone()).collect();
        anyhow::ensure!(!keys.is_empty(), "--probes needs a region whose leader does not fail");
        let watched: Vec<_> = (unaffected.map(|(_, region)| region.clone()))
            .filter(|region| region.voters.iter().any(|voter| is_failing(voter.store)))
            .take(WATCHED_REGION_COUNT)
            .collect();

        let has_failing_store =
            |zone| failing.iter().any(|node| node.role == Role::Store && node.zone == zone);
        let zone = ZONES.into_iter().find(|zone| !has_failing_store(*zone)).map(String::from);
        let config = ClientConfig { zone, ..cluster.get_client_config() };
        let choose_key = move |index: usize| keys[index % keys.len()].clone();
        let choose_get_key = choose_key.clone();
        let get =
            async move |client: &Client, index| client.get(choose_get_key(index)).await.map(drop);
        let put =
            async move |client: &Client, index| client.put(choose_key(index), "").await.map(drop);

        let (mut tasks, watched_region_count) = (JoinSet::new(), watched.len());
        let (woken_regions, metric_samples) = (Arc::default(), Arc::default());
        tasks.spawn(watch_regions(cluster.connect().await?, watched, Arc::clone(&woken_regions)));
        let addresses = surviving.iter().map(|node| node.http_address.clone()).collect();
        tasks.spawn(sample_metrics(addresses, Arc::clone(&metric_samples)));
        Ok(Self {
            gets: Probe::start(config.clone(), PROBE_RATE, get).await?,
            puts: Probe::start(config, PROBE_RATE, put).await?,
            failing_stores: failing_stores.collect(),
            client,
            watched_region_count,
            woken_regions,
            metric_samples,
            _tasks: tasks,
        })
    }

    /// Returns the time from `start_time` until each store among `names` has answered a read.
    pub async fn wait_for_stores(&self, names: &[String], start_time: Instant) -> Option<Duration> {
        let stores = self.failing_stores.iter().filter(|(node, _)| names.contains(&node.name));
        let reads = stores.map(async |(node, key)| {
            let options = ReadOptions { store: Some(NodeId(node.id)), ..ReadOptions::default() };
            while self.client.get_with(key.clone(), options).await.is_err() {
                sleep(phases::POLL_INTERVAL).await;
            }
            start_time.elapsed()
        });
        join_all(reads).await.into_iter().max()
    }

    pub fn summarize(self, fault_periods: &[Range<Instant>], plan: &FaultPlan) -> FaultImpact {
        let summarize_periods = |periods: &[Range<Instant>]| {
            let get_max = |get_value: fn(&MetricSample) -> u64| {
                let is_in_periods =
                    |sample: &&MetricSample| periods.iter().any(|it| it.contains(&sample.time));
                self.metric_samples
                    .lock()
                    .iter()
                    .filter(is_in_periods)
                    .map(get_value)
                    .fold(0, u64::max)
            };
            PeriodImpact {
                gets: self.gets.summarize(periods),
                puts: self.puts.summarize(periods),
                timestamp_requests_max_per_s: get_max(|sample| sample.timestamp_requests_per_s),
                surviving_leaders_max: get_max(|sample| sample.leader_count),
            }
        };
        let first_start = fault_periods[0].start;
        // The requests at the end of the load may still be in progress.
        let recovery = plan.recovery.saturating_sub(phases::POLL_INTERVAL);
        let recovery_periods: Vec<_> =
            fault_periods.iter().map(|period| period.end..period.end + recovery).collect();
        let normal_period = first_start - plan.warm_up / 2..first_start;
        FaultImpact {
            normal: summarize_periods(&[normal_period]),
            fault: summarize_periods(fault_periods),
            recovery: summarize_periods(&recovery_periods),
            watched_regions: self.watched_region_count,
            woken_watched_regions: self.woken_regions.lock().len(),
        }
    }
}

/// Returns regions to which the workload does not write, each with a key that it does not read.
async fn list_unwritten_regions(
    client: &Client,
    key_space: &KeySpace,
) -> Result<Vec<(Key, RegionDescriptor)>> {
    let first_rank = key_space.preloaded_range_count + key_space.warm_range_count;
    let ranks = (first_rank..key_space.range_count).take(CANDIDATE_COUNT as usize);
    let lookups = stream::iter(ranks).map(async |rank| -> Result<_> {
        let key = key_space.build_cold_key(rank, key_space.cold_rows_per_range.max(1));
        Ok((key.clone(), client.get_region(key).await?.descriptor))
    });
    lookups.buffered(LOOKUP_CONCURRENCY).try_collect().await
}

/// Asks every replica of `regions` whether it is hibernated, which does not wake it.
async fn watch_regions(
    client: Client,
    regions: Vec<RegionDescriptor>,
    woken_regions: Arc<Mutex<BTreeSet<RegionId>>>,
) {
    let replicas: Vec<_> = (regions.iter())
        .flat_map(|region| region.voters.iter().map(|voter| (region.id, voter.store)))
        .collect();
    loop {
        let check_replica = async |region, store| {
            let status = client.get_router().inspect_replica(region, store, WATCH_INTERVAL).await;
            if status.is_ok_and(|status| !status.is_hibernated) {
                woken_regions.lock().insert(region);
            }
        };
        let mut checks = Vec::new();
        for &(region, store) in &replicas {
            checks.push(check_replica(region, store));
        }
        tokio::join!(join_all(checks), sleep(WATCH_INTERVAL));
    }
}

async fn sample_metrics(addresses: Vec<String>, samples: Arc<Mutex<Vec<MetricSample>>>) {
    let mut previous = (ClusterMetrics::scrape(&addresses, None).await, Instant::now());
    loop {
        sleep(SCRAPE_INTERVAL).await;
        let current = (ClusterMetrics::scrape(&addresses, None).await, Instant::now());
        let request_count = EventCounts::new(&previous.0, &current.0).timestamp_requests;
        let interval = current.1 - previous.1;
        samples.lock().push(MetricSample {
            time: previous.1 + interval / 2,
            timestamp_requests_per_s: (request_count as f64 / interval.as_secs_f64()) as u64,
            leader_count: current.0.sum_nodes(LEADERS_METRIC) as u64,
        });
        previous = current;
    }
}
