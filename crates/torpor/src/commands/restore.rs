//! `torpor restore`.

use std::path::PathBuf;

use anyhow::Result;
use torpor_bulk::{RestoreOptions, restore_backup, verify_backup};
use torpor_client::Timestamp;

use crate::bulk::{format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{print_json, print_line};
use crate::parse::{create_path_parser, parse_timestamp};

#[derive(clap::Args)]
#[command(after_help = "Run the same command again to resume an interrupted restore.")]
pub struct Args {
    /// A directory of a mounted file system
    #[arg(value_parser = create_path_parser())]
    directory: PathBuf,
    /// Restore the newest complete backup at or before this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    until: Option<Timestamp>,
    /// Only verify the backup, without a cluster
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let options = RestoreOptions { until_ts: args.until };
    let summary = show_progress(async |progress| {
        if args.dry_run {
            return verify_backup(&args.directory, options, progress).await;
        }
        restore_backup(&args.client.connect().await?, &args.directory, options, progress).await
    })
    .await?;
    if args.client.json {
        return print_json(&serde_json::json!({
            "ts": summary.timestamp.to_string(),
            "resumed": summary.is_resumed,
            "layers": summary.layer_count,
            "rows": summary.row_count,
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
