//! `torpor feed`: the change feed as JSON Lines.

use std::num::NonZeroUsize;

use anyhow::Result;
use futures::TryStreamExt;
use torpor_api::feed::{FeedFormat, convert_feed};
use torpor_api::feed_delivery::{DeliveryRecorder, record_delivery};
use torpor_api::v1;
use torpor_api::v1::feed_event::Event;
use torpor_client::{Delivery, FeedOptions, FeedStart, Key, KeyRange, NamedShard, Timestamp};

use super::named_feed;
use crate::client_args::ClientArgs;
use crate::format::JsonObject;
use crate::output::print_listing;
use crate::parse::{create_bytes_parser, parse_timestamp};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<named_feed::Command>,
    /// Only keys that begin with this; can be repeated [default: every key]
    #[arg(long = "prefix", value_parser = create_bytes_parser(), value_name = "PREFIX")]
    prefixes: Vec<Key>,
    /// Start after this timestamp, RFC 3339 time or checkpoint [default: now]
    #[arg(long, value_parser = parse_start, value_name = "TS")]
    from: Option<FeedStart>,
    /// Exit after the changes up to and including this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    until: Option<Timestamp>,
    /// Print each region's changes and resolved timestamp independently of the other regions
    #[arg(long)]
    per_region: bool,
    /// Print resolved timestamps for groups of regions, so that an idle region prints nothing
    #[arg(long, requires = "per_region")]
    compact: bool,
    /// Begin with the rows that exist at the start; a checkpoint in --from overrides this
    #[arg(long)]
    initial_scan: bool,
    /// Print each change's previous value
    #[arg(long)]
    old_values: bool,
    /// Divide a larger transaction into several lines [default: hold each one whole in memory]
    #[arg(long, value_name = "BYTES")]
    max_txn_bytes: Option<NonZeroUsize>,
    /// Leave out the transactions with this origin; can be repeated
    #[arg(long = "skip-origin", value_parser = create_bytes_parser(), value_name = "TAG")]
    skipped_origins: Vec<Key>,
    /// Consume this named feed from its acknowledged checkpoint, and fence its previous consumer
    #[arg(long, conflicts_with_all = ["prefixes", "per_region", "initial_scan"])]
    name: Option<String>,
    /// The shard to consume, if the named feed has several
    #[arg(long, requires = "name", value_name = "INDEX")]
    shard: Option<u32>,
    /// At-most-once delivery: acknowledge each checkpoint once it is printed, so a reader that fails loses
    /// the buffered lines
    #[arg(long, requires = "name")]
    auto_ack: bool,
    /// Pass the gap with this `to_ts` by a rescan of its spans; can be repeated
    #[arg(long = "accept-gap", conflicts_with = "per_region", value_name = "TS")]
    accepted_gaps: Vec<u64>,
    #[command(flatten)]
    client: ClientArgs,
}

pub(super) fn parse_start(text: &str) -> Result<FeedStart, String> {
    parse_timestamp(text).map(FeedStart::After).or_else(|cause| {
        let checkpoint = text.parse().map(FeedStart::Checkpoint);
        checkpoint.map_err(|_| format!("{cause}, or the checkpoint of a resolved line"))
    })
}

pub async fn run(args: Args) -> Result<()> {
    if let Some(command) = args.command {
        return named_feed::run(command).await;
    }
    let format = FeedFormat {
        delivery: match (args.per_region, args.compact) {
            (false, _) => v1::Delivery::Ordered,
            (true, false) => v1::Delivery::PerRegion,
            (true, true) => v1::Delivery::PerRegionCompact,
        },
        until_ts: args.until.unwrap_or(Timestamp::MAX),
    };
    let options = FeedOptions {
        ranges: args.prefixes.iter().map(|prefix| KeyRange::from_prefix(prefix)).collect(),
        start: args.from.unwrap_or_default(),
        delivery: if args.per_region { Delivery::PerRegion } else { Delivery::Ordered },
        has_initial_scan: args.initial_scan,
        has_old_values: args.old_values,
        skipped_origins: args.skipped_origins,
        accepted_gaps: args.accepted_gaps.into_iter().map(Timestamp).collect(),
        named: args.name.clone().map(|name| NamedShard { name, shard_index: args.shard }),
        max_txn_bytes: args.max_txn_bytes.map(NonZeroUsize::get),
        until_ts: args.until,
        ..FeedOptions::default()
    };
    let client = args.client.connect().await?;
    let feed = client.subscribe(options).await?;
    let (router, timeout) = (client.get_router().clone(), client.get_timeout());
    let recorder = args.name.map(|name| DeliveryRecorder {
        router,
        name,
        is_auto_ack: args.auto_ack,
        timeout,
    });
    let checkpoints = feed.get_checkpoint_table();
    let source =
        futures::stream::unfold(feed, |mut feed| async { Some((feed.read_events().await, feed)) });
    let mut batches =
        std::pin::pin!(record_delivery(convert_feed(source, checkpoints, format)?, recorder));
    while let Some(events) = batches.try_next().await? {
        let mut output = Vec::new();
        for event in events {
            format_event(event, args.old_values).append_line(&mut output);
        }
        // This blocks only the main thread. The runtime's workers keep polling the stores.
        print_listing(&output)?;
    }
    Ok(())
}

pub(super) fn format_event(event: Event, has_old_values: bool) -> JsonObject {
    let start_line = |kind: &str| JsonObject::default().add("type", kind);
    match event {
        Event::Txn(txn) => {
            let changes = (txn.changes.iter())
                .map(|change| JsonObject::default().add_change(change, has_old_values));
            let mut line = start_line("txn").add_txn_header(&txn);
            if txn.continued {
                line = line.add("continued", true);
            }
            line.add_list("changes", changes)
        }
        Event::Row(row) => start_line("row").add_row(&row),
        Event::ScanProgress(progress) => start_line("scan_progress")
            .add("ts", progress.ts.to_string())
            .add("checkpoint", progress.checkpoint)
            .add("complete", progress.complete),
        Event::Gap(gap) => format_gap(gap),
        Event::Resolved(resolved) => start_line("resolved")
            .add("ts", resolved.ts.to_string())
            .add("checkpoint", resolved.checkpoint),
        Event::RegionResolved(region) => start_line("region_resolved")
            .add("region", region.region_id)
            .add_range(region.range)
            .add("ts", region.ts.to_string()),
        Event::Region(region) => start_line("region")
            .add("region", region.region_id)
            .add_range(region.range)
            .add("group", region.group),
        Event::GroupResolved(group) => {
            start_line("group_resolved").add("group", group.group).add("ts", group.ts.to_string())
        }
    }
}

pub fn format_gap(gap: v1::Gap) -> JsonObject {
    let spans = gap.spans.into_iter().map(|span| {
        JsonObject::default().add_range(span.range).add("from_ts", span.from_ts.to_string())
    });
    JsonObject::default()
        .add("type", "gap")
        .add("from_ts", gap.from_ts.to_string())
        .add("to_ts", gap.to_ts.to_string())
        .add("accepted", gap.accepted)
        .add_list("spans", spans)
}
