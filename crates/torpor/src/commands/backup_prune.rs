//! `torpor backup prune`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use bytesize::ByteSize;
use torpor_bulk::{PruneOptions, prune_backup};
use torpor_client::Timestamp;

use crate::output::{print_json, print_line, print_notice};
use crate::parse::{create_location_parser, parse_duration};

#[derive(clap::Args)]
#[command(
    after_help = "The backup then starts at its newest snapshot from before that period, so take \
snapshots regularly with `torpor backup --snapshot`. The last moment always stays. No cluster is needed."
)]
pub struct Args {
    /// A directory of a mounted file system, or s3://BUCKET/PATH
    #[arg(value_parser = create_location_parser(), value_name = "DIRECTORY_OR_URL")]
    location: PathBuf,
    /// Keep every moment of this period before now restorable, such as 7d
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    keep: Duration,
    /// The key of an encrypted backup
    #[arg(long, value_name = "FILE")]
    encryption_key_file: Option<PathBuf>,
    /// Only report what would be deleted
    #[arg(long)]
    dry_run: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let now_ts = Timestamp::ZERO.saturating_add(SystemTime::now().duration_since(UNIX_EPOCH)?);
    let options = PruneOptions {
        cutoff_ts: now_ts.saturating_sub(args.keep),
        is_dry_run: args.dry_run,
        encryption_key_file: args.encryption_key_file,
    };
    let summary = prune_backup(&args.location, options).await?;
    if let Some(name) = &summary.holding_feed {
        print_notice(format!(
            "warning: feed {name:?} has not acknowledged older changes, so the backup keeps them"
        ));
    }
    if args.json {
        return print_json(&serde_json::json!({
            "first_ts": summary.first_ts.to_string(),
            "snapshots": summary.snapshot_count,
            "deleted_files": summary.deleted_file_count,
            "deleted_bytes": summary.deleted_bytes,
            "holding_feed": summary.holding_feed,
        }));
    }
    print_line(format!(
        "{} {} file(s), {}. The backup has {} snapshot(s), and starts at timestamp {}",
        if args.dry_run { "Would delete" } else { "Deleted" },
        summary.deleted_file_count,
        ByteSize(summary.deleted_bytes).display().si(),
        summary.snapshot_count,
        summary.first_ts,
    ))
}
