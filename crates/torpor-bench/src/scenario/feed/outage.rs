//! A long outage in small: a feed holds far more history than a region's split size, half of it for
//! one key.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use torpor_client::{
    Client, ClientConfig, ClusterChange, Key, KeyRange, NodeRole, ScanOptions, Setting,
};
use torpor_local::ZONES;

use super::replay::{Outage, ReplayFigures};
use crate::scenario::phases::{Experiment, PhasePlan, PhasedReport, run_prepared_phases};
use crate::session::ProgressCallback;
use crate::value::{Header, ValueEncoder};
use crate::workload::Values;

const VALUE_BYTES: usize = 1000;
const ROW_COUNT: u64 = 100;
const HOT_ROW_INDEX: u64 = ROW_COUNT / 2;
const CONCURRENT_WRITE_COUNT: usize = 512;
const PROBE_COUNT: usize = 300;
/// Only the feed keeps the history for longer.
const HISTORY_RETENTION: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize)]
pub struct OutageResult {
    pub history_bytes: u64,
    pub history_write_s: f64,
    /// As `torpor feed status` shows it.
    pub retained_bytes: u64,
    pub without_history: ProbeLatencies,
    pub with_history: ProbeLatencies,
    /// Of one replica of the hot key's region.
    pub move_s: f64,
    /// In the zone of the moved replica.
    pub replay: ReplayFigures,
}

/// The median and the 99th percentile of sequential requests for the hot key.
#[derive(Debug, Serialize)]
pub struct ProbeLatencies {
    pub get_ms: [f64; 2],
    pub put_ms: [f64; 2],
    /// Of every row, so that it steps over all the history.
    pub scan_ms: [f64; 2],
}

struct Rows {
    client: Client,
    prefix: String,
    encoder: ValueEncoder,
}

/// Writes `history_bytes` of values to a few rows of one region.
pub async fn run_outage(
    plan: &PhasePlan,
    history_bytes: u64,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<OutageResult>> {
    ensure!(
        plan.shape.store_count > ZONES.len(),
        "--stores must be at least 4, so that a replica can move"
    );
    let prefix = format!("{}history/", plan.options.workload.keys.prefix);
    let operation = async |experiment: &mut Experiment<'_>, outage: Outage| {
        let Experiment { cluster, session, client, .. } = experiment;
        let rows = Rows::new(client.clone(), prefix);
        client.update_settings(vec![Setting::HistoryRetention(HISTORY_RETENTION)]).await?;
        rows.write_txns(2 * ROW_COUNT).await?;
        let without_history = rows.measure_latencies().await?;
        session.show_stage("Writing the history");
        let start_time = Instant::now();
        rows.write_txns(history_bytes / VALUE_BYTES as u64).await?;
        let history_write_s = start_time.elapsed().as_secs_f64();
        let with_history = rows.measure_latencies().await?;
        let retained_bytes = Outage::measure_retained_bytes(client).await?;

        session.show_stage("Moving a replica");
        let start_time = Instant::now();
        let zone = Some(rows.move_replica().await?);
        let move_s = start_time.elapsed().as_secs_f64();
        session.show_stage("Replaying");
        let consumer =
            Client::connect(ClientConfig { zone, ..cluster.get_client_config() }).await?;
        let replay = outage.finish(client).await?.replay_feed(&consumer).await?;
        Ok(OutageResult {
            history_bytes,
            history_write_s,
            retained_bytes,
            without_history,
            with_history,
            move_s,
            replay,
        })
    };
    run_prepared_phases(plan, on_progress, Outage::start, operation).await
}

impl Rows {
    fn new(client: Client, prefix: String) -> Self {
        let [min_bytes, mean_bytes, max_bytes] = [VALUE_BYTES; 3];
        let values = Values { min_bytes, mean_bytes, max_bytes, compression_ratio: 2.0 };
        Self { client, prefix, encoder: ValueEncoder::new(&values, 0) }
    }

    fn build_key(&self, row_index: u64) -> Key {
        format!("{}{row_index:04}", self.prefix).into()
    }

    /// Every other transaction writes the hot row. Each has one key, so that a split of the region
    /// does not turn them into transactions across regions, which wait for each other's locks.
    async fn write_txn(&self, txn_index: u64) -> Result<()> {
        let is_hot = txn_index.is_multiple_of(2);
        let key = self.build_key(if is_hot { HOT_ROW_INDEX } else { txn_index / 2 % ROW_COUNT });
        let mut rng = SmallRng::seed_from_u64(txn_index);
        let (value, _) = self.encoder.encode(&key, &Header::default(), &mut rng);
        Ok(self.client.put(key, value).await.map(drop)?)
    }

    async fn write_txns(&self, txn_count: u64) -> Result<()> {
        let txn_indexes = stream::iter(0..txn_count).map(Ok);
        txn_indexes
            .try_for_each_concurrent(CONCURRENT_WRITE_COUNT, |index| self.write_txn(index))
            .await
    }

    async fn measure_latencies(&self) -> Result<ProbeLatencies> {
        let get_row = async || {
            self.client
                .get(self.build_key(HOT_ROW_INDEX))
                .await?
                .context("the hot row is absent")
                .map(drop)
        };
        let scan_rows = async || {
            let range = KeyRange::from_prefix(self.prefix.as_bytes());
            let row_count = self.client.scan(range, ScanOptions::default()).await?.len() as u64;
            ensure!(row_count == ROW_COUNT, "a scan gave {row_count} rows, expected {ROW_COUNT}");
            Ok(())
        };
        Ok(ProbeLatencies {
            get_ms: measure_quantiles(get_row).await?,
            put_ms: measure_quantiles(async || self.write_txn(0).await).await?,
            scan_ms: measure_quantiles(scan_rows).await?,
        })
    }

    /// Moves a replica of the hot row to a store that has none, and returns that store's zone.
    async fn move_replica(&self) -> Result<String> {
        let key = self.build_key(HOT_ROW_INDEX);
        let voters = self.client.get_region(key.clone()).await?.descriptor.voters;
        let topology = self.client.get_topology();
        let mut stores = topology.nodes.iter().filter(|node| node.role == NodeRole::Store);
        let store = stores.find(|store| voters.iter().all(|voter| voter.store != store.id));
        let store = store.context("every store has a replica of the hot row")?;
        self.client.apply_change(ClusterChange::Move { key, from: None, to: store.id }).await?;
        Ok(store.zone.clone())
    }
}

async fn measure_quantiles(send_request: impl AsyncFn() -> Result<()>) -> Result<[f64; 2]> {
    let mut latencies = Vec::new();
    for _ in 0..PROBE_COUNT {
        let start_time = Instant::now();
        send_request().await?;
        latencies.push(start_time.elapsed());
    }
    latencies.sort_unstable();
    Ok([50, 99].map(|percent| latencies[PROBE_COUNT * percent / 100].as_micros() as f64 / 1000.0))
}
