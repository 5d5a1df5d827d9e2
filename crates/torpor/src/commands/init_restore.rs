//! `torpor init --restore`: creates a cluster whose stores load a backup.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use torpor_bulk::{IngestionPlan, RestoreOptions};
use torpor_proto::placement::Topology;
use torpor_proto::{Error, Timestamp};
use torpor_server::{
    InitOptions, UnconfirmedRestore, find_unconfirmed_restore, init_cluster, wait_for_restore,
};

use super::init::{InitReport, ProgressLine};
use super::restore::report_losses;
use crate::bulk::format_amount;
use crate::output::print_notice;
use crate::parse::{create_location_parser, parse_timestamp};

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// Create the cluster from this backup, which every store must be able to read: s3://BUCKET/PATH, or a
    /// directory at the same path on each
    #[arg(long, value_parser = create_location_parser(), value_name = "URL_OR_DIRECTORY")]
    restore: Option<PathBuf>,
    /// Restore exactly this timestamp or RFC 3339 time, or fail and list those that the backup has
    #[arg(long, requires = "restore", value_parser = parse_timestamp, value_name = "TS", conflicts_with = "until")]
    at: Option<Timestamp>,
    /// Restore the newest timestamp that the backup has, up to this timestamp or RFC 3339 time
    #[arg(long, requires = "restore", value_parser = parse_timestamp, value_name = "TS")]
    until: Option<Timestamp>,
    /// Restore neither named feeds nor settings
    #[arg(long, requires = "restore")]
    rows_only: bool,
    /// Estimate the named feeds and the settings, if the backup has no record of them at that timestamp
    #[arg(long, requires = "restore", conflicts_with = "rows_only")]
    accept_uncertain_feeds: bool,
    /// The key of an encrypted backup, which every store needs at the same path
    #[arg(long, value_name = "FILE", requires = "restore")]
    encryption_key_file: Option<PathBuf>,
}

impl RestoreArgs {
    pub fn is_present(&self) -> bool {
        self.restore.is_some()
    }

    /// Returns the arguments that give `torpor init` these values.
    pub fn into_arguments(self) -> Vec<OsString> {
        let paths =
            [("--restore", self.restore), ("--encryption-key-file", self.encryption_key_file)];
        let paths = paths.into_iter().filter_map(|(flag, path)| Some([flag.into(), path?.into()]));
        let flags = [
            self.at.map(|at_ts| format!("--at={at_ts}")),
            self.until.map(|until_ts| format!("--until={until_ts}")),
            self.rows_only.then(|| "--rows-only".into()),
            self.accept_uncertain_feeds.then(|| "--accept-uncertain-feeds".into()),
        ];
        paths.flatten().chain(flags.into_iter().flatten().map(Into::into)).collect()
    }
}

/// Creates the cluster, or continues to wait for the one that an interrupted run has created.
pub async fn restore_cluster(
    args: RestoreArgs,
    mut options: InitOptions,
    line: &ProgressLine,
    report: &mut InitReport,
) -> Result<Topology> {
    let location = args.restore.expect("the flag is present");
    let mut restore_options = RestoreOptions {
        at_ts: args.at,
        until_ts: args.until,
        skips_catalog: args.rows_only,
        accepts_uncertain_catalog: args.accept_uncertain_feeds,
        prefix: None,
        encryption_key_file: args.encryption_key_file,
    };
    let unconfirmed = find_unconfirmed_restore(&options).await?;
    // The backup may have grown since the first run.
    if let Some(UnconfirmedRestore { source, .. }) = &unconfirmed
        && args.at.is_none()
        && args.until.is_none_or(|until_ts| source.restored_ts <= until_ts)
    {
        (restore_options.at_ts, restore_options.until_ts) = (Some(source.restored_ts), None);
    }
    line.show_message("checking the backup".into());
    let mut plan = IngestionPlan::load(&location, &restore_options, None).await?;
    if let Some(UnconfirmedRestore { source, .. }) = &unconfirmed
        && let newest = plan.build_source(source.created_ts)
        && (&newest.location, newest.replay_ts) == (&source.location, source.replay_ts)
        && newest.snapshot_ts > source.snapshot_ts
    {
        plan = IngestionPlan::load(&location, &restore_options, Some(source.snapshot_ts)).await?;
    }
    let cluster = match &unconfirmed {
        Some(UnconfirmedRestore { cluster, source }) => {
            if plan.build_source(source.created_ts) != *source {
                bail!(Error::InvalidArgument(format!(
                    "cluster {cluster} was created from {} at timestamp {}, and this command \
                     differs from that one; repeat that command, or empty every node's data \
                     directory",
                    source.location, source.restored_ts
                )));
            }
            *cluster
        }
        None => {
            let has_fixed_boundaries = !options.split_keys.is_empty();
            options.split_keys = plan.choose_split_keys(options.split_keys).await?;
            let region_count = options.split_keys.len() as u64 + 1;
            let build_restore =
                |created_ts| plan.build_cluster(created_ts, region_count, has_fixed_boundaries);
            init_cluster(&options, Some(&build_restore), |it| line.show_progress(it)).await?.cluster
        }
    };
    let outcome = wait_for_restore(&options, cluster, |it| line.show_progress(it)).await?;
    let (summary, log_bytes) = (plan.get_summary(), plan.count_log_bytes());
    let feeds = line.run_hidden(|| {
        for store in &outcome.absent_stores {
            print_notice(format!(
                "warning: store {} at {} does not answer, so its regions have two replicas; start \
                 it while the backup exists, or replace it",
                store.id, store.addresses.client
            ));
        }
        report_losses(&summary)
    });
    let fields = serde_json::json!({
        "ts": summary.timestamp.to_string(),
        "resumed": unconfirmed.is_some(),
        "feeds": feeds,
        "layers": summary.layer_count,
        "rows": summary.row_count,
        "bytes": summary.byte_count,
        "log_bytes": log_bytes,
    });
    report.fields = serde_json::from_value(fields)?;
    let amount = format_amount(summary.row_count, summary.byte_count);
    report.text = format!("\nRestored the backup of timestamp {}: {amount}", summary.timestamp);
    if log_bytes > 0 {
        report.text += &format!(", and a change log of {}", ByteSize(log_bytes).display().si());
    }
    Ok(outcome.topology)
}
