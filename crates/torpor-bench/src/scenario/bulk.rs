//! Runs each bulk command as a process, and checks that its rows survive.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::Serialize;

use super::ClusterShape;
use super::process_usage::read_process_usage;
use super::temporary_cluster::TemporaryCluster;
use crate::session::{Progress, ProgressCallback};

const ROW_BYTES: u64 = 256;
const VALUE_BYTES: usize = ROW_BYTES as usize - "bench/0000000000/0000000000".len();
/// A prime above any row count, so that multiplying by it permutes the row indexes.
const SHUFFLE_FACTOR: u128 = 1_000_000_000_039;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub struct BulkPlan {
    pub byte_count: u64,
    pub is_shuffled: bool,
    pub is_csv: bool,
    pub has_delete: bool,
}

#[derive(Debug, Serialize)]
pub struct BulkReport {
    pub rows: u64,
    pub import: CommandFigures,
    pub export: CommandFigures,
    pub backup: CommandFigures,
    pub delete: Option<CommandFigures>,
    pub restore: CommandFigures,
}

#[derive(Debug, Serialize)]
pub struct CommandFigures {
    pub seconds: f64,
    /// Of keys and values.
    pub mb_per_s: f64,
    pub client_peak_mb: u64,
    pub client_cpu_s: f64,
    pub server_cpu_s: f64,
}

/// A checksum of lines that does not depend on their order.
#[derive(Debug, Default, PartialEq, Eq)]
struct LineChecksum {
    line_count: u64,
    crc_sum: u64,
}

impl LineChecksum {
    fn add_line(&mut self, line: &[u8]) {
        self.line_count += 1;
        self.crc_sum = self.crc_sum.wrapping_add(crc32fast::hash(line).into());
    }
}

/// Writes the rows exactly as an export prints them. The values compress about 2:1.
fn generate_input(path: &Path, plan: BulkPlan, region_count: u64) -> Result<LineChecksum> {
    let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
    let mut checksum = LineChecksum::default();
    let mut write_line = |line: String| {
        checksum.add_line(line.as_bytes());
        writeln!(file, "{line}")
    };
    if plan.is_csv {
        write_line("key,value,key_base64,value_base64".into())?;
    }
    let row_count = plan.byte_count / ROW_BYTES;
    let factor = if plan.is_shuffled { SHUFFLE_FACTOR } else { 1 };
    let (mut random, mut letters) = (SmallRng::seed_from_u64(1), [b'x'; VALUE_BYTES]);
    for position in 0..row_count {
        let index = (u128::from(position) * factor % u128::from(row_count)) as u64;
        let key = format!("bench/{:010}/{index:010}", index * region_count / row_count);
        let random_part = &mut letters[..VALUE_BYTES / 2];
        random.fill_bytes(random_part);
        random_part.iter_mut().for_each(|byte| *byte = b'a' + *byte % 26);
        let value = str::from_utf8(&letters)?;
        write_line(match plan.is_csv {
            true => format!("{key},{value},,"),
            false => format!(r#"{{"key":"{key}","value":"{value}"}}"#),
        })?;
    }
    file.flush()?;
    Ok(checksum)
}

/// Checks the export at `path`, and deletes it.
fn check_export(path: &Path, expected: &LineChecksum) -> Result<()> {
    let mut actual = LineChecksum::default();
    for line in BufReader::with_capacity(1 << 20, File::open(path)?).split(b'\n') {
        actual.add_line(&line?);
    }
    ensure!(actual == *expected, "the export has {actual:?}, expected {expected:?}");
    Ok(std::fs::remove_file(path)?)
}

struct Runner<'a> {
    shape: &'a ClusterShape,
    cluster: TemporaryCluster,
    byte_count: u64,
    on_progress: &'a ProgressCallback,
}

impl<'a> Runner<'a> {
    async fn start(
        shape: &'a ClusterShape,
        plan: BulkPlan,
        on_progress: &'a ProgressCallback,
    ) -> Result<Self> {
        let cluster = TemporaryCluster::start(shape, on_progress).await?;
        Ok(Self { shape, cluster, byte_count: plan.byte_count, on_progress })
    }

    async fn measure_command(
        &self,
        words: &[&str],
        operand: impl AsRef<OsStr>,
    ) -> Result<CommandFigures> {
        let read_server_cpu = || {
            let pids = self.cluster.nodes.get_nodes().iter().map(|node| node.pid);
            read_process_usage(pids).map(|usage| usage.cpu)
        };
        let (start_cpu, start_time) = (read_server_cpu()?, Instant::now());
        let mut child = tokio::process::Command::new(&self.shape.binary)
            .args(words)
            .arg(operand)
            .args(["--timeout=60s", "--endpoints", &self.cluster.nodes.get_endpoints().join(",")])
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        let (mut peak_bytes, mut client_cpu) = (0, Duration::ZERO);
        let status = loop {
            // The process can exit at any moment, and then has no usage.
            let usage = read_process_usage(child.id()).unwrap_or_default();
            (peak_bytes, client_cpu) =
                (peak_bytes.max(usage.resident_bytes), client_cpu.max(usage.cpu));
            if let Ok(status) = tokio::time::timeout(SAMPLE_INTERVAL, child.wait()).await {
                break status?;
            }
        };
        ensure!(status.success(), "torpor {} failed: {status}", words[0]);
        let seconds = start_time.elapsed().as_millis() as f64 / 1e3;
        let mb_per_s = (self.byte_count as f64 / 1e6 / seconds).round();
        (self.on_progress)(Progress::Stage(&format!("{}: {seconds} s, {mb_per_s} MB/s", words[0])));
        Ok(CommandFigures {
            seconds,
            mb_per_s,
            client_peak_mb: peak_bytes / 1_000_000,
            client_cpu_s: client_cpu.as_millis() as f64 / 1e3,
            server_cpu_s: (read_server_cpu()? - start_cpu).as_millis() as f64 / 1e3,
        })
    }
}

/// Imports, exports, backs up and deletes in one cluster, and restores into a new one.
pub async fn run_bulk(
    shape: &ClusterShape,
    plan: BulkPlan,
    on_progress: ProgressCallback,
) -> Result<BulkReport> {
    let directory = tempfile::TempDir::with_prefix_in("torpor-", &shape.parent_directory)?;
    let file = directory.path().join(if plan.is_csv { "rows.csv" } else { "rows.jsonl" });
    let backup_directory = directory.path().join("backup");
    on_progress(Progress::Stage("Generating the input"));
    let checksum = generate_input(&file, plan, shape.region_count)?;

    let source = Runner::start(shape, plan, &on_progress).await?;
    let import = source.measure_command(&["import"], &file).await?;
    std::fs::remove_file(&file)?;
    let export = source.measure_command(&["export", "--output"], &file).await?;
    check_export(&file, &checksum)?;
    let backup = source.measure_command(&["backup"], &backup_directory).await?;
    let delete = match plan.has_delete {
        true => Some(source.measure_command(&["delete", "--yes", "--prefix"], "bench/").await?),
        false => None,
    };
    drop(source);

    let target_shape = ClusterShape { region_count: 1, ..shape.clone() };
    let target = Runner::start(&target_shape, plan, &on_progress).await?;
    let restore = target.measure_command(&["restore"], &backup_directory).await?;
    target.measure_command(&["export", "--output"], &file).await?;
    check_export(&file, &checksum)?;
    Ok(BulkReport { rows: plan.byte_count / ROW_BYTES, import, export, backup, delete, restore })
}
