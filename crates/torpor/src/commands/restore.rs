//! `torpor restore`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::Result;
use torpor_bulk::{
    FeedOutcome, PrefixOptions, RestoreOptions, RestoreSummary, restore_backup, verify_backup,
};
use torpor_client::BulkCommand;
use torpor_client::Timestamp;

use crate::bulk::{format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{print_json, print_line, print_notice};
use crate::parse::{create_location_parser, parse_timestamp};

#[derive(clap::Args)]
#[command(after_help = "Run the same command again to resume an interrupted restore.")]
pub struct Args {
    /// A directory of a mounted file system, or s3://BUCKET/PATH
    #[arg(value_parser = create_location_parser(), value_name = "DIRECTORY_OR_URL")]
    location: PathBuf,
    /// Restore exactly this timestamp or RFC 3339 time, or fail and list those that the backup has
    #[arg(long, value_parser = parse_timestamp, value_name = "TS", conflicts_with = "until")]
    at: Option<Timestamp>,
    /// Restore the newest timestamp that the backup has, up to this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    until: Option<Timestamp>,
    /// Restore only the keys with this prefix, into a running cluster that has none of them
    #[arg(long)]
    prefix: Option<OsString>,
    /// Replace --prefix with this one in each restored key
    #[arg(long, requires = "prefix", value_name = "PREFIX")]
    into_prefix: Option<OsString>,
    /// Restore neither named feeds nor settings
    #[arg(long)]
    rows_only: bool,
    /// Estimate the named feeds and the settings, if the backup has no record of them at that timestamp
    #[arg(long, conflicts_with_all = ["rows_only", "prefix"])]
    accept_uncertain_feeds: bool,
    /// The key of an encrypted backup. For s3://, every store needs it at the same path
    #[arg(long, value_name = "FILE")]
    encryption_key_file: Option<PathBuf>,
    /// Only verify the backup, without a cluster
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let prefix = args.prefix.map(|source| PrefixOptions {
        target: args.into_prefix.unwrap_or_else(|| source.clone()).into_vec().into(),
        source: source.into_vec().into(),
    });
    let options = RestoreOptions {
        at_ts: args.at,
        until_ts: args.until,
        skips_catalog: args.rows_only,
        accepts_uncertain_catalog: args.accept_uncertain_feeds,
        prefix,
        encryption_key_file: args.encryption_key_file,
    };
    let summary = show_progress(async |progress| {
        if args.dry_run {
            return verify_backup(&args.location, options, progress).await;
        }
        restore_backup(
            &args.client.connect_for_command(BulkCommand::Restore).await?,
            &args.location,
            options,
            progress,
        )
        .await
    })
    .await?;
    let feeds = report_losses(&summary);
    if args.client.json {
        return print_json(&serde_json::json!({
            "ts": summary.timestamp.to_string(),
            "resumed": summary.is_resumed,
            "feeds": feeds,
            "layers": summary.layer_count,
            "rows": summary.row_count,
            "deleted_rows": summary.deleted_row_count,
            "bytes": summary.byte_count,
        }));
    }
    print_line(format!(
        "{} the backup of timestamp {}: {} in {} layer(s)",
        if args.dry_run { "Verified" } else { "Restored" },
        summary.timestamp,
        format_amount(summary.row_count, summary.byte_count),
        summary.layer_count,
    ))
}

/// Warns of what is not restored as it was. Returns the outcome of each feed.
pub fn report_losses(summary: &RestoreSummary) -> serde_json::Map<String, serde_json::Value> {
    if !summary.has_partition_hashes {
        print_notice(
            "warning: this backup lacks the partition hashes of its rows, so a feed with --shard-by \
             transaction has their expiries and its initial scan in other shards, and refuses old \
             checkpoints if that scan is unfinished",
        );
    }
    let mut feeds = serde_json::Map::new();
    for (name, outcome) in &summary.feeds {
        let (state, warning) = match outcome {
            FeedOutcome::Restored => ("restored", None),
            FeedOutcome::Rewound => (
                "rewound",
                Some(
                    "had acknowledged a later timestamp, so its consumer may have changes that are not restored",
                ),
            ),
            FeedOutcome::Omitted => (
                "omitted",
                Some(
                    "is not restored, because it needs changes that precede this backup or its --max-hold, \
                     or partition hashes that this backup lacks",
                ),
            ),
        };
        feeds.insert(name.clone(), state.into());
        warning.inspect(|warning| print_notice(format!("warning: feed {name:?} {warning}")));
    }
    if summary.is_catalog_uncertain {
        print_notice(
            "warning: the backup has only earlier and later records of the feeds and the settings at this timestamp, and lacks any that existed only in between; check `torpor feed list` and `torpor settings`",
        );
    }
    if summary.deleted_row_count > 0 {
        print_notice(format!(
            "warning: {} restored row(s) have been deleted since, and are not written again; to get every row, \
             delete the prefix and restore it again",
            summary.deleted_row_count
        ));
    }
    if summary.lacks_settings {
        print_notice(
            "warning: the backup was taken without the `backup` role, so its settings are missing or outdated; check `torpor settings`",
        );
    }
    feeds
}
