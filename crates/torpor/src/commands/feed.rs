//! `torpor feed`: the change feed as JSON Lines.

use anyhow::Result;
use futures::TryStreamExt;
use torpor_api::feed::{convert_feed, parse_feed_request};
use torpor_api::v1::feed_event::Event;
use torpor_api::v1::{self, feed_request};
use torpor_client::{Checkpoint, Key, Timestamp};

use crate::client_args::ClientArgs;
use crate::format::JsonObject;
use crate::output::print_bytes;
use crate::parse::{create_bytes_parser, parse_timestamp};

#[derive(clap::Args)]
pub struct Args {
    /// Only keys that begin with this; can be repeated [default: every key]
    #[arg(long = "prefix", value_parser = create_bytes_parser(), value_name = "PREFIX")]
    prefixes: Vec<Key>,
    /// Start after this timestamp, RFC 3339 time or checkpoint [default: now]
    #[arg(long, value_parser = parse_start, value_name = "TS")]
    from: Option<feed_request::From>,
    /// Exit after the changes up to and including this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    until: Option<Timestamp>,
    /// Print each region's changes and resolved timestamp independently of the other regions
    #[arg(long)]
    per_region: bool,
    /// Print resolved timestamps for groups of regions, so that an idle region prints nothing
    #[arg(long, requires = "per_region")]
    compact: bool,
    #[command(flatten)]
    client: ClientArgs,
}

fn parse_start(text: &str) -> Result<feed_request::From, String> {
    match parse_timestamp(text) {
        Ok(timestamp) => Ok(feed_request::From::FromTs(timestamp.0)),
        Err(_) if text.parse::<Checkpoint>().is_ok() => {
            Ok(feed_request::From::FromCheckpoint(text.into()))
        }
        Err(cause) => Err(format!("{cause}, or the checkpoint of a resolved line")),
    }
}

pub async fn run(args: Args) -> Result<()> {
    let delivery = match (args.per_region, args.compact) {
        (false, _) => v1::Delivery::Ordered,
        (true, false) => v1::Delivery::PerRegion,
        (true, true) => v1::Delivery::PerRegionCompact,
    };
    let (options, mut format) = parse_feed_request(v1::FeedRequest {
        prefixes: args.prefixes,
        from: args.from,
        delivery: delivery.into(),
        ..v1::FeedRequest::default()
    })?;
    format.until_ts = args.until.unwrap_or(Timestamp::MAX);

    let feed = args.client.connect().await?.subscribe(options).await?;
    let start = feed.get_checkpoint(feed.get_start_ts());
    let source =
        futures::stream::unfold(feed, |mut feed| async { Some((feed.read_events().await, feed)) });
    let mut batches = std::pin::pin!(convert_feed(source, start, format)?);
    while let Some(events) = batches.try_next().await? {
        let mut output = Vec::new();
        for event in events {
            format_event(event).append_line(&mut output);
        }
        // This blocks only the main thread. The runtime's workers keep polling the stores.
        print_bytes(&output)?;
    }
    Ok(())
}

fn format_event(event: Event) -> JsonObject {
    let start_line = |kind: &str| JsonObject::default().add("type", kind);
    match event {
        Event::Txn(txn) => {
            let changes = txn.changes.iter().map(|change| {
                JsonObject::default()
                    .add_bytes("key", Some(&change.key))
                    .add_bytes("value", change.value.as_deref())
            });
            start_line("txn")
                .add_timestamp("commit_ts", txn.commit_ts)
                .add("id", format!("{:x}", txn.id))
                .add_list("changes", changes)
        }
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
