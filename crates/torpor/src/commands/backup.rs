//! `torpor backup`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use torpor_bulk::{
    BackupKind, BackupOptions, create_backup, start_continuous_backup, stop_continuous_backup,
};
use torpor_client::BulkCommand;
use torpor_proto::named_feed::RESTORE_MARKER_KEY;

use super::backup_prune;
use crate::bulk::{format_amount, show_progress};
use crate::client_args::ClientArgs;
use crate::output::{print_json, print_line, print_notice};
use crate::parse::{create_location_parser, parse_duration};

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "A new or empty location gets a full backup. Run the same command again to \
resume an interrupted backup, or to add the changes since a complete one. For s3://, the command and \
the stores each take the endpoint and the credentials from their AWS_* variables."
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// A directory of a mounted file system, or s3://BUCKET/PATH, which the stores write in parallel
    #[arg(value_parser = create_location_parser(), value_name = "DIRECTORY_OR_URL", required = true)]
    location: Option<PathBuf>,
    /// Also add a snapshot, which shortens a restore. Only the regions that have changed are read
    #[arg(long, conflicts_with = "stop")]
    snapshot: bool,
    /// Make the stores keep writing every change to the bucket, until --stop
    #[arg(long, conflicts_with = "stop")]
    continuous: bool,
    /// End the change log of a continuous backup
    #[arg(long)]
    stop: bool,
    /// Make the cluster keep the history that the next incremental backup needs for this long, such
    /// as 2days [default: only the cluster's retention of 1 hour]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    keep_history: Option<Duration>,
    /// Encrypt the backup with the key in this file. For s3://, every store needs it at the same path
    #[arg(long, value_name = "FILE")]
    encryption_key_file: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Delete what no moment of a recent period needs, also beside a running backup
    Prune(backup_prune::Args),
}

pub async fn run(args: Args) -> Result<()> {
    if let Some(Command::Prune(args)) = args.command {
        return backup_prune::run(args).await;
    }
    let location = args.location.as_deref().expect("it is required without a subcommand");
    let client = args.client.connect_for_command(BulkCommand::Backup).await?;
    let options = BackupOptions {
        keep_history: args.keep_history,
        adds_snapshot: args.snapshot,
        encryption_key_file: args.encryption_key_file,
    };
    let summary = show_progress(async |progress| match (args.continuous, args.stop) {
        (true, _) => start_continuous_backup(&client, location, options, progress).await,
        (_, true) => stop_continuous_backup(&client, location, options).await,
        _ => create_backup(&client, location, options, progress).await,
    })
    .await?;
    let kind = match summary.kind {
        BackupKind::Full => "full",
        BackupKind::Incremental => "incremental",
        BackupKind::Log => "log",
    };
    for name in &summary.omitted_feeds {
        print_notice(format!(
            "warning: a restore leaves out feed {name:?}, which has not acknowledged changes that precede this backup"
        ));
    }
    if summary.lacks_settings {
        print_notice(
            "warning: the backup lacks the current settings, which only the `backup` and `admin` roles can read",
        );
    }
    if summary.has_reserved_key {
        print_notice(format!(
            "warning: a restore leaves out the key \"{}\", which is reserved",
            RESTORE_MARKER_KEY.escape_ascii()
        ));
    }
    if summary.is_stalled {
        print_notice(
            "warning: the change log had stalled, so the backup lacks the changes after its timestamp",
        );
    }
    if args.client.json {
        return print_json(&serde_json::json!({
            "kind": kind,
            "resumed": summary.is_resumed,
            "continuous": summary.is_continuous,
            "omitted_feeds": summary.omitted_feeds,
            "omitted_settings": summary.lacks_settings,
            "stalled": summary.is_stalled,
            "ts": summary.timestamp.to_string(),
            "rows": summary.row_count,
            "bytes": summary.byte_count,
            "file_bytes": summary.file_bytes,
            "snapshot": summary.snapshot.map(|it| serde_json::json!({
                "ts": it.timestamp.to_string(), "bytes": it.byte_count, "written_bytes": it.written_bytes
            })),
        }));
    }
    if summary.kind != BackupKind::Log {
        print_line(format!(
            "Completed the {}{kind} backup: {} ({} in files)",
            if summary.is_resumed { "interrupted " } else { "" },
            format_amount(summary.row_count, summary.byte_count),
            ByteSize(summary.file_bytes).display().si(),
        ))?;
    }
    if let Some(snapshot) = summary.snapshot {
        let [total, written] =
            [snapshot.byte_count, snapshot.written_bytes].map(|it| ByteSize(it).display().si());
        print_line(format!("Added a snapshot of {total}, of which {written} had changed"))?;
    }
    let suffix = if summary.is_continuous { ", and the stores keep extending it" } else { "" };
    print_line(format!("The backup reaches timestamp {}{suffix}", summary.timestamp))
}
