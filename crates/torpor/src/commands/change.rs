//! `torpor split`, `merge`, `move` and `transfer-leader`, and the wait for any change.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use futures::TryStreamExt;
use torpor_api::v1;
use torpor_client::{Client, ClusterChange, Error, Key, NodeId};

use crate::client_args::ClientArgs;
use crate::format::{JsonObject, describe_move, describe_range};
use crate::output::{print_json, print_line};
use crate::parse::create_bytes_parser;
use crate::progress::start_spinner;

#[derive(clap::Args)]
pub struct KeyArgs {
    /// A key in the region; it need not exist
    #[arg(value_parser = create_bytes_parser())]
    key: Key,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The store that has the replica [default: the one in the zone of --to]
    #[arg(long, value_name = "ID")]
    from: Option<u32>,
    /// The store that gets the replica
    #[arg(long, value_name = "ID")]
    to: u32,
    #[command(flatten)]
    region: KeyArgs,
}

#[derive(clap::Args)]
pub struct TransferArgs {
    /// A store that has a replica of the region
    #[arg(long, value_name = "ID")]
    to: u32,
    #[command(flatten)]
    region: KeyArgs,
}

pub async fn run_split(KeyArgs { key, client }: KeyArgs) -> Result<()> {
    change_region(&client, "Splitting", ClusterChange::Split(key)).await
}

pub async fn run_merge(KeyArgs { key, client }: KeyArgs) -> Result<()> {
    change_region(&client, "Merging", ClusterChange::Merge(key)).await
}

pub async fn run_move(MoveArgs { from, to, region }: MoveArgs) -> Result<()> {
    let change = ClusterChange::Move { key: region.key, from: from.map(NodeId), to: NodeId(to) };
    change_region(&region.client, "Moving the replica", change).await
}

pub async fn run_transfer(TransferArgs { to, region }: TransferArgs) -> Result<()> {
    let change = ClusterChange::TransferLeader { key: region.key, to: NodeId(to) };
    change_region(&region.client, "Transferring leadership", change).await
}

async fn change_region(args: &ClientArgs, title: &str, change: ClusterChange) -> Result<()> {
    let progress = wait_for_change(args, &args.connect().await?, title, change).await?;
    let region = progress.region.context("the placement service named no region")?;
    if args.json {
        let object =
            JsonObject::default().add("region", region.region_id).add("epoch", region.epoch);
        return print_json(&object.add_range(region.range).add("stores", region.store_ids));
    }
    print_line(format_args!(
        "Region {}, epoch {}: {}, on stores {:?}",
        region.region_id,
        region.epoch,
        describe_range(region.range),
        region.store_ids
    ))
}

/// Shows the progress of `change` until it is complete. Fails once it has been blocked for `--timeout`.
pub async fn wait_for_change(
    args: &ClientArgs,
    client: &Client,
    title: &str,
    change: ClusterChange,
) -> Result<v1::Progress> {
    let counts_replicas = change != ClusterChange::FinalizeUpgrade;
    let (spinner, timeout) = (start_spinner(title.to_owned()), args.build_config().timeout);
    let mut updates = std::pin::pin!(client.with_timeout(timeout).follow_change(change));
    let (mut min_remaining_count, mut last_advance_time) = (u64::MAX, Instant::now());
    loop {
        let progress = updates.try_next().await?.context("the progress ended before the change")?;
        let progress = v1::Progress::from(progress);
        if progress.complete {
            return Ok(progress);
        }
        // A move that is started and canceled again and again lowers the count, but not its minimum.
        if progress.blocker.is_empty() || progress.remaining_count < min_remaining_count {
            (min_remaining_count, last_advance_time) = (progress.remaining_count, Instant::now());
        }
        let description = describe_progress(&progress, counts_replicas);
        if last_advance_time.elapsed() >= timeout {
            bail!(Error::Unavailable(format!("the change is not complete: {description}")));
        }
        spinner.set_message(format!("{title}: {description}"));
    }
}

fn describe_progress(progress: &v1::Progress, counts_replicas: bool) -> String {
    let count = progress.remaining_count;
    let mut parts = vec![match &progress.region {
        None if !counts_replicas => format!("{count} steps left"),
        None => {
            format!("{count} replicas left ({})", ByteSize(progress.remaining_bytes).display().si())
        }
        Some(region) => match &region.replica_move {
            Some(change) => format!("moving {}", describe_move(change)),
            None => format!("{count} steps left"),
        },
    }];
    parts.extend(Some(progress.blocker.clone()).filter(|blocker| !blocker.is_empty()));
    parts.join("; ")
}
