//! Runs `torpor feed` on an idle cluster, and measures it from outside.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdout, Command};
use tokio::time::timeout;
use torpor_feed::Delivery;
use torpor_proto::Timestamp;

use super::ClusterShape;
use super::process_usage::{read_peak_resident_bytes, read_process_usage};
use super::temporary_cluster::TemporaryCluster;
use crate::consumer::compute_lag;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The measurement begins once the lag is below this.
const CAUGHT_UP_LAG: Duration = Duration::from_millis(500);
const PIPE_BUFFER_BYTES: usize = 64 << 10;

#[derive(Debug, Serialize)]
pub struct ConsumerCost {
    /// From the process's start until its first resolved timestamp.
    pub start_s: f64,
    pub peak_resident_bytes: u64,
    pub cpu_cores: f64,
    /// Of the slowest region, just before each advance of the minimum.
    pub resolved_lag_max_ms: f64,
    /// The regions whose own resolved timestamp was printed.
    pub regions: usize,
    /// The longest time for which the resolved timestamp of any of them did not advance.
    pub region_stall_max_ms: f64,
}

/// The fields of the printed lines that are needed here.
#[derive(Deserialize)]
struct Line<'a> {
    #[serde(rename = "type")]
    kind: &'a str,
    ts: Option<&'a str>,
    region: Option<u64>,
    group: Option<u64>,
}

struct FeedReader {
    output: BufReader<ChildStdout>,
    line: Vec<u8>,
    region_groups: FxHashMap<u64, u64>,
    groups: FxHashMap<u64, GroupProgress>,
}

struct GroupProgress {
    resolved_ts: Timestamp,
    advance_time: Instant,
    max_stall: Duration,
}

impl FeedReader {
    /// Reads up to the next `resolved` line, and returns its timestamp.
    async fn read_resolved_ts(&mut self) -> Result<Timestamp> {
        loop {
            self.line.clear();
            ensure!(self.output.read_until(b'\n', &mut self.line).await? > 0, "torpor feed ended");
            let line: Line = serde_json::from_slice(&self.line)?;
            let timestamp = line.ts.map(str::parse).transpose()?.map(Timestamp);
            match (line.kind, timestamp, line.region, line.group) {
                ("resolved", Some(resolved_ts), ..) => return Ok(resolved_ts),
                ("region", _, Some(region), Some(group)) => {
                    self.region_groups.insert(region, group);
                }
                ("group_resolved", Some(resolved_ts), _, Some(group)) => {
                    self.advance_group(group, resolved_ts);
                }
                _ => {}
            }
        }
    }

    fn advance_group(&mut self, group: u64, resolved_ts: Timestamp) {
        let (now, max_stall) = (Instant::now(), Duration::ZERO);
        let new_progress = GroupProgress { resolved_ts, advance_time: now, max_stall };
        let progress = self.groups.entry(group).or_insert(new_progress);
        if resolved_ts > progress.resolved_ts {
            let max_stall = progress.max_stall.max(now - progress.advance_time);
            *progress = GroupProgress { resolved_ts, advance_time: now, max_stall };
        }
    }

    /// Covers the groups that have members.
    fn find_max_stall(&self) -> Duration {
        let now = Instant::now();
        let groups: FxHashSet<_> = self.region_groups.values().collect();
        let progress = groups.into_iter().map(|group| &self.groups[group]);
        progress.map(|it| it.max_stall.max(now - it.advance_time)).max().unwrap_or_default()
    }
}

/// Starts a consumer, and measures it for `duration` once it has caught up.
pub async fn measure_consumer(
    cluster: &TemporaryCluster,
    shape: &ClusterShape,
    delivery: Delivery,
    duration: Duration,
) -> Result<ConsumerCost> {
    let mut command = Command::new(&shape.binary);
    command.arg("feed").env("TORPOR_ENDPOINTS", cluster.nodes.get_endpoints().join(","));
    if delivery == Delivery::PerRegion {
        command.args(["--per-region", "--compact"]);
    }
    let spawn_time = Instant::now();
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let (pid, output) = child.id().zip(child.stdout.take()).context("torpor feed has exited")?;
    let mut reader = FeedReader {
        output: BufReader::with_capacity(PIPE_BUFFER_BYTES, output),
        line: Vec::new(),
        region_groups: FxHashMap::default(),
        groups: FxHashMap::default(),
    };
    let measure = async {
        let mut resolved_ts = reader.read_resolved_ts().await?;
        let start_s = spawn_time.elapsed().as_secs_f64();
        while compute_lag(resolved_ts) > CAUGHT_UP_LAG {
            resolved_ts = reader.read_resolved_ts().await?;
        }
        reader.groups.values_mut().for_each(|group| group.max_stall = Duration::ZERO);
        let (start_time, before) = (Instant::now(), read_process_usage([pid])?);
        let mut max_lag = Duration::ZERO;
        while start_time.elapsed() < duration {
            let next_ts = reader.read_resolved_ts().await?;
            max_lag = max_lag.max(compute_lag(std::mem::replace(&mut resolved_ts, next_ts)));
        }
        let cpu_time = read_process_usage([pid])?.cpu - before.cpu;
        Ok(ConsumerCost {
            start_s,
            peak_resident_bytes: read_peak_resident_bytes(pid)?,
            cpu_cores: cpu_time.div_duration_f64(start_time.elapsed()),
            resolved_lag_max_ms: max_lag.as_millis() as f64,
            regions: reader.region_groups.len(),
            region_stall_max_ms: reader.find_max_stall().as_millis() as f64,
        })
    };
    timeout(START_TIMEOUT + duration, measure).await.context("torpor feed did not catch up")?
}
