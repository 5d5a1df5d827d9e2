//! `torpor init`: creates a cluster from three blank placement members and the stores that join.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::ArgPredicate;
use indicatif::{ProgressBar, ProgressFinish};
use torpor_proto::limits::{check_key, check_limit};
use torpor_proto::placement::{NodeRole, Topology};
use torpor_proto::{ClusterId, Key};
use torpor_server::{InitOptions, InitProgress};

use super::init_restore::{RestoreArgs, restore_cluster};
use crate::output::{print_json, print_line, print_notice};
use crate::tls_args::TlsArgs;

const MAX_REGION_COUNT: u32 = 20_000_000;

#[derive(clap::Args)]
pub struct Args {
    /// The --listen addresses of the three placement members
    #[arg(
        long,
        required = true,
        env = "TORPOR_ENDPOINTS",
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    endpoints: Vec<String>,
    /// Create no new cluster, and only complete an interrupted creation of the one with this ID
    #[arg(long, env = "TORPOR_CLUSTER_ID", value_name = "ID")]
    cluster_id: Option<u64>,
    /// The number of stores to wait for. Regions are created on the stores that have joined by then
    #[arg(
        long = "stores",
        value_name = "COUNT",
        default_value_t = 3,
        value_parser = clap::value_parser!(u32).range(3..)
    )]
    store_count: u32,
    /// The number of regions, split at PREFIX0000000001, PREFIX0000000002 and so on
    #[arg(
        long = "regions",
        value_name = "COUNT",
        default_value_t = 1,
        value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_REGION_COUNT))
    )]
    region_count: u32,
    /// The prefix of the split keys of --regions
    #[arg(long, value_name = "PREFIX", default_value = "bench/")]
    split_prefix: String,
    /// A UTF-8 file with one split key on each line, in any order
    #[arg(long, value_name = "FILE", conflicts_with_all = ["region_count", "split_prefix"])]
    split_keys: Option<PathBuf>,
    #[command(flatten)]
    restore: RestoreArgs,
    /// The longest time to wait at each step: for the members, the stores and each request. With
    /// --restore it is 1m, and limits only a time without progress
    #[arg(
        long,
        default_value = "10s",
        default_value_if("restore", ArgPredicate::IsPresent, "1m"),
        value_parser = humantime::parse_duration
    )]
    timeout: Duration,
    #[command(flatten)]
    tls: TlsArgs,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let split_keys = match &args.split_keys {
        Some(path) => std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| parse_split_keys(&text))
            .with_context(|| format!("cannot read --split-keys {}", path.display()))?,
        None => generate_split_keys(&args.split_prefix, args.region_count)?,
    };
    let options = InitOptions {
        endpoints: args.endpoints,
        cluster_id: args.cluster_id.map(ClusterId),
        credentials: args.tls.credentials,
        store_count: args.store_count as usize,
        split_keys,
        timeout: args.timeout,
    };
    let (line, mut report) = (ProgressLine::new(options.store_count), InitReport::default());
    let topology = match args.restore.is_present() {
        true => restore_cluster(args.restore, options, &line, &mut report).await?,
        false => torpor_server::init_cluster(&options, None, |it| line.show_progress(it)).await?,
    };
    drop(line);
    report.print_result(&topology, args.json)
}

/// What a restore adds to the command's result.
#[derive(Default)]
pub struct InitReport {
    pub fields: serde_json::Map<String, serde_json::Value>,
    pub text: String,
}

impl InitReport {
    fn print_result(mut self, topology: &Topology, is_json: bool) -> Result<()> {
        let (cluster, region_count) = (topology.cluster, topology.region_count);
        let store_count = topology.list_nodes(NodeRole::Store).count();
        if is_json {
            self.fields.insert("cluster_id".into(), cluster.to_string().into());
            self.fields.insert("stores".into(), store_count.into());
            self.fields.insert("regions".into(), region_count.into());
            return print_json(&self.fields);
        }
        let text = self.text;
        print_line(format!(
            "Created cluster {cluster}: stores {store_count}, regions {region_count}{text}"
        ))
    }
}

/// One line on a terminal. Elsewhere, as in a job's log, it prints each tenth of a restore.
pub struct ProgressLine {
    spinner: ProgressBar,
    store_count: usize,
    printed_tenth: Cell<Option<u8>>,
}

impl ProgressLine {
    fn new(store_count: usize) -> Self {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        Self { spinner, store_count, printed_tenth: Cell::new(None) }
    }

    pub fn show_message(&self, message: String) {
        self.spinner.set_message(message);
    }

    pub fn run_hidden<T>(&self, print: impl FnOnce() -> T) -> T {
        self.spinner.suspend(print)
    }

    pub fn show_progress(&self, progress: InitProgress) {
        self.show_message(match progress {
            InitProgress::ContactingMembers => "contacting the placement members".to_owned(),
            InitProgress::WaitingForStores { joined_count } => {
                format!("{joined_count} of {} stores have joined", self.store_count)
            }
            InitProgress::StagingKeys { staged_count } => format!("{staged_count} split keys sent"),
            InitProgress::Loading { percent, serving_count, store_count } => {
                let elapsed_s = self.spinner.elapsed().as_secs();
                let message = format!(
                    "Restoring: {percent}% after {elapsed_s} s; {serving_count} of {store_count} stores serve"
                );
                if self.spinner.is_hidden() && Some(percent / 10) > self.printed_tenth.get() {
                    self.printed_tenth.set(Some(percent / 10));
                    print_notice(&message);
                }
                message
            }
        });
    }
}

fn generate_split_keys(prefix: &str, region_count: u32) -> Result<Vec<Key>> {
    let format_key = |index: u32| Key::from(format!("{prefix}{index:010}").into_bytes());
    check_key(&format_key(0)).context("--split-prefix is too long")?;
    Ok((1..region_count).map(format_key).collect())
}

/// Returns the distinct keys in ascending order. Blank lines, and spaces around a key, are skipped.
fn parse_split_keys(text: &str) -> Result<Vec<Key>> {
    let mut keys = Vec::new();
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
    for (line_number, line) in (1..).zip(lines.map(str::trim)) {
        if !line.is_empty() {
            check_key(line.as_bytes()).with_context(|| format!("line {line_number}"))?;
            check_limit("region count", keys.len() + 2, MAX_REGION_COUNT as usize)?;
            keys.push(Key::copy_from_slice(line.as_bytes()));
        }
    }
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_key_file_may_have_a_byte_order_mark_crlf_blank_lines_and_any_order() {
        assert_eq!(parse_split_keys("\u{feff}m\r\n\r\nb c\r\nm\r\n  \r\n").unwrap(), ["b c", "m"]);
        assert_eq!(parse_split_keys("m \r b c\t\r").unwrap(), ["b c", "m"]);
    }

    #[test]
    fn oversized_split_key_is_refused_with_its_line_number() {
        let error = parse_split_keys(&format!("a\n{}", "k".repeat(5000))).unwrap_err();
        assert!(format!("{error:#}").starts_with("line 2: key size"), "{error:#}");
    }

    #[test]
    fn generated_split_keys_have_ten_digits() {
        assert_eq!(generate_split_keys("p/", 3).unwrap(), ["p/0000000001", "p/0000000002"]);
    }
}
