//! Inserts rows in key order into a cluster that starts with few regions.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use torpor_client::{Client, Key, KeyRange, Mutation, ScanOptions};

use super::phases::{Balance, Experiment, PhasePlan, PhasedReport, run_phases};
use crate::session::ProgressCallback;
use crate::value::{Header, ValueEncoder, decode_value};
use crate::workload::Values;

const VALUE_BYTES: usize = 1000;
const BATCH_ROW_COUNT: u64 = 100;
const CONCURRENT_BATCH_COUNT: usize = 4;

#[derive(Debug, Serialize)]
pub struct GrowResult {
    pub inserted_bytes: u64,
    pub insert_s: f64,
    pub insert_mb_per_s: f64,
    /// From the first insert until the scheduler was idle.
    pub balanced_s: f64,
    pub regions: u64,
    #[serde(flatten)]
    pub balance: Balance,
}

/// Inserts `total_bytes` of values, at up to `bytes_per_second`. Any failed insert is an error.
pub async fn run_grow(
    plan: &PhasePlan,
    total_bytes: u64,
    bytes_per_second: u64,
    on_progress: ProgressCallback,
) -> Result<PhasedReport<GrowResult>> {
    ensure!(bytes_per_second > 0, "--insert-rate must be above 0");
    let prefix = format!("{}ordered/", plan.options.workload.keys.prefix);
    let batch_count = total_bytes.div_ceil(BATCH_ROW_COUNT * VALUE_BYTES as u64);
    let batch_interval =
        Duration::from_secs(BATCH_ROW_COUNT * VALUE_BYTES as u64).div_f64(bytes_per_second as f64);
    let operation = async |experiment: &mut Experiment<'_>| {
        experiment.session.show_stage("Inserting rows in key order");
        insert_rows(&experiment.client, &prefix, batch_count, batch_interval).await?;
        let insert_s = experiment.get_elapsed().as_secs_f64();
        let balanced_s = experiment.wait_for_balance().await?.as_secs_f64();
        let client = &experiment.client;
        let (balance, status) =
            (Balance::new(&client.list_nodes().await?), client.get_status().await?);
        experiment.session.show_stage("Reading the inserted rows back");
        let row_count = batch_count * BATCH_ROW_COUNT;
        check_rows(client, &prefix, row_count).await?;
        let inserted_bytes = row_count * VALUE_BYTES as u64;
        let insert_mb_per_s = inserted_bytes as f64 / 1e6 / insert_s;
        let regions = status.regions.total;
        Ok(GrowResult { inserted_bytes, insert_s, insert_mb_per_s, balanced_s, regions, balance })
    };
    run_phases(plan, on_progress, operation).await
}

fn build_key(prefix: &str, index: u64) -> Key {
    format!("{prefix}{index:012}").into()
}

async fn insert_rows(
    client: &Client,
    prefix: &str,
    batch_count: u64,
    batch_interval: Duration,
) -> Result<()> {
    let [min_bytes, mean_bytes, max_bytes] = [VALUE_BYTES; 3];
    let encoder =
        ValueEncoder::new(&Values { min_bytes, mean_bytes, max_bytes, compression_ratio: 2.0 }, 0);
    let start_time = tokio::time::Instant::now();
    let write_batch = async |batch_index: u64| {
        tokio::time::sleep_until(start_time + batch_interval.mul_f64(batch_index as f64)).await;
        let mut rng = SmallRng::seed_from_u64(batch_index);
        let build_put = |offset| {
            let key = build_key(prefix, batch_index * BATCH_ROW_COUNT + offset);
            Mutation::Put { value: encoder.encode(&key, &Header::default(), &mut rng).0, key }
        };
        let result = client.write((0..BATCH_ROW_COUNT).map(build_put).collect()).await;
        result.map(drop).with_context(|| format!("insert {batch_index} of {batch_count} failed"))
    };
    stream::iter(0..batch_count)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_BATCH_COUNT, &write_batch)
        .await
}

/// Checks that a scan returns exactly the inserted rows.
async fn check_rows(client: &Client, prefix: &str, row_count: u64) -> Result<()> {
    let range = KeyRange::new(prefix.to_owned(), format!("{prefix}:"));
    let mut pages = std::pin::pin!(client.scan_pages(range, ScanOptions::default()));
    let mut index = 0;
    while let Some(page) = pages.try_next().await? {
        for row in page.rows.iter().map(|scanned| &scanned.row) {
            let is_valid =
                row.key == build_key(prefix, index) && decode_value(&row.key, &row.value).is_some();
            ensure!(
                is_valid,
                "inserted row {index} is missing or corrupt; the scan gave {:?}",
                row.key
            );
            index += 1;
        }
    }
    ensure!(index == row_count, "the scan gave {index} of the {row_count} inserted rows");
    Ok(())
}
