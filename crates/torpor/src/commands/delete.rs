//! `torpor delete`.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use indicatif::HumanCount;
use torpor_client::{DeletionCounts, Error, Key, Mutation};
use torpor_proto::limits::check_key;

use crate::bulk::show_progress;
use crate::client_args::{ClientArgs, WriteArgs};
use crate::output::{print_json, print_line};
use crate::parse::create_bytes_parser;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = create_bytes_parser(), required_unless_present = "prefix")]
    key: Option<Key>,
    /// Delete every key that begins with this, in many transactions
    #[arg(long, value_parser = create_bytes_parser(), conflicts_with_all = ["key", "partition_key"])]
    prefix: Option<Key>,
    /// Confirm --prefix
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    write: WriteArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    if let Some(prefix) = &args.prefix {
        return delete_prefix(prefix, &args).await;
    }
    let key = args.key.unwrap_or_default();
    check_key(&key)?;
    let commit_ts =
        args.write.write(&args.client.connect().await?, Mutation::Delete { key }).await?;
    super::put::print_commit(commit_ts, args.client.json)
}

async fn delete_prefix(prefix: &[u8], args: &Args) -> Result<()> {
    if !args.yes {
        let prefix = prefix.escape_ascii();
        let message =
            format!("this deletes every key that begins with \"{prefix}\"; confirm it with --yes");
        return Err(Error::InvalidArgument(message).into());
    }
    let client = args
        .client
        .connect_for_bulk_work()
        .await?
        .with_origin(args.write.origin.clone().unwrap_or_default());
    let mut batch_counts = std::pin::pin!(client.delete_prefix_with_counts(prefix)?);
    let DeletionCounts { deleted_count, kept_count } = show_progress(async |progress| {
        const INTERRUPTION: &str = "some keys may remain; run the command again";
        let mut totals = DeletionCounts::default();
        progress.start_stage("Deleting", None);
        while let Some(counts) = batch_counts.try_next().await.context(INTERRUPTION)? {
            progress.add_rows(counts.deleted_count, 0);
            totals += counts;
        }
        Ok(totals)
    })
    .await?;
    if args.client.json {
        return print_json(&serde_json::json!({"deleted": deleted_count, "kept": kept_count}));
    }
    let mut line = format!("Deleted {} keys", HumanCount(deleted_count));
    if kept_count > 0 {
        line += &format!(
            ", and kept {} that were written after the command began",
            HumanCount(kept_count)
        );
    }
    print_line(line)
}
