//! `torpor backup`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use torpor_bulk::{BackupKind, BackupOptions, create_backup};

use crate::bulk::{format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{print_json, print_line};
use crate::parse::{create_path_parser, parse_duration};

#[derive(clap::Args)]
#[command(
    after_help = "A new or empty directory gets a full backup. Run the same command again to \
resume an interrupted backup, or to add the changes since a complete one."
)]
pub struct Args {
    /// A directory of a mounted file system
    #[arg(value_parser = create_path_parser())]
    directory: PathBuf,
    /// Make the cluster keep the history that the next incremental backup needs for this long, such
    /// as 2days [default: only the cluster's retention of 1 hour]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    keep_history: Option<Duration>,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.client.connect().await?;
    let options = BackupOptions { keep_history: args.keep_history };
    let summary = show_progress(async |progress| {
        create_backup(&client, &args.directory, options, progress).await
    })
    .await?;
    let kind = match summary.kind {
        BackupKind::Full => "full",
        BackupKind::Incremental => "incremental",
    };
    if args.client.json {
        return print_json(&serde_json::json!({
            "kind": kind,
            "resumed": summary.is_resumed,
            "ts": summary.timestamp.to_string(),
            "rows": summary.row_count,
            "bytes": summary.byte_count,
            "file_bytes": summary.file_bytes,
        }));
    }
    print_line(format!(
        "Completed the {}{kind} backup at timestamp {}: {} ({} in files)",
        if summary.is_resumed { "interrupted " } else { "" },
        summary.timestamp,
        format_amount(summary.row_count, summary.byte_count),
        ByteSize(summary.file_bytes).display().si(),
    ))
}
