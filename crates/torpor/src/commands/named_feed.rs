//! `torpor feed create`, `list`, `status`, `ack`, `seek` and `drop`.

use std::time::Duration;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use torpor_api::v1;
use torpor_client::{
    Checkpoint, Client, CreateFeedOptions, Error, FeedDefinition, FeedStart, Key, KeyRange,
    NamedFeed, ShardBy, Timestamp,
};

use super::feed::parse_start;
use super::feed_sink;
use crate::client_args::ClientArgs;
use crate::format::{JsonObject, describe_timestamp, escape_bytes, format_table};
use crate::output::{print_json, print_line};
use crate::parse::{create_bytes_parser, parse_duration};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a named feed, which keeps every change until it is acknowledged
    Create(CreateArgs),
    /// List the named feeds
    List(ClientArgs),
    /// Show how far the cluster and each consumer of a named feed are
    Status(NameArgs),
    /// Record that everything up to a checkpoint has been processed
    Ack(AckArgs),
    /// Move a named feed's checkpoint, and fence its consumers
    Seek(SeekArgs),
    /// Delete a named feed, and release the history that it holds
    Drop(NameArgs),
    /// Deliver a named feed to a Kafka topic, at least once, until stopped
    Sink(feed_sink::Args),
}

#[derive(clap::Args)]
pub struct NameArgs {
    name: String,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct CreateArgs {
    /// Only keys that begin with this; can be repeated [default: every key]
    #[arg(long = "prefix", value_parser = create_bytes_parser(), value_name = "PREFIX")]
    prefixes: Vec<Key>,
    /// The number of parallel consumers; more than 1 requires --shard-by
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    shards: u32,
    /// `key` keeps the order of each key's changes; `transaction` keeps transactions whole, and
    /// orders only those with the same partition key
    #[arg(long, value_name = "MODE", value_parser = PossibleValuesParser::new(["key", "transaction"])
        .try_map(|name| name.parse::<ShardBy>()))]
    shard_by: Option<ShardBy>,
    /// Start after this timestamp, RFC 3339 time or checkpoint [default: now]
    #[arg(long, value_parser = parse_start, value_name = "TS")]
    from: Option<FeedStart>,
    /// Begin with the rows that exist at the start
    #[arg(long)]
    initial_scan: bool,
    /// Keep this much history behind the checkpoint, for `feed seek`
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    retain: Option<Duration>,
    /// Fail a shard that holds this much history beyond --retain [default: no limit]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    max_hold: Option<Duration>,
    /// Succeed if the feed already exists with the same definition
    #[arg(long)]
    if_not_exists: bool,
    #[command(flatten)]
    feed: NameArgs,
}

#[derive(clap::Args)]
pub struct AckArgs {
    name: String,
    /// From a resolved or scan_progress line of the shard's latest consumer
    checkpoint: String,
    /// Check that the checkpoint is from this shard
    #[arg(long, value_name = "INDEX")]
    shard: Option<u32>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub struct SeekArgs {
    /// Continue after this timestamp, RFC 3339 time or checkpoint, or skip to `now`
    #[arg(long, visible_alias = "from", value_parser = parse_seek_target, value_name = "TS")]
    to: FeedStart,
    /// Move only this shard [default: every shard]
    #[arg(long, value_name = "INDEX")]
    shard: Option<u32>,
    #[command(flatten)]
    feed: NameArgs,
}

fn parse_seek_target(text: &str) -> Result<FeedStart, String> {
    if text.trim().eq_ignore_ascii_case("now") { Ok(FeedStart::Now) } else { parse_start(text) }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create(args) => create_feed(args).await,
        Command::List(client) => print_feeds(client.connect().await?.list_feeds().await?, &client),
        Command::Status(NameArgs { name, client }) => {
            let status = client.connect().await?.get_feed_status(&name).await?.into();
            if client.json { print_json(&format_status(status)) } else { print_status(status) }
        }
        Command::Sink(args) => feed_sink::run(args).await,
        Command::Ack(args) => acknowledge_feed(args).await,
        Command::Seek(SeekArgs { to, shard, feed: NameArgs { name, client } }) => {
            print_feeds(vec![client.connect().await?.seek_feed(&name, shard, to).await?], &client)
        }
        Command::Drop(NameArgs { name, client }) => {
            client.connect().await?.drop_feed(&name).await?;
            if client.json {
                print_json(&JsonObject::default().add("name", name).add("dropped", true))
            } else {
                print_line(format_args!("dropped feed {name}"))
            }
        }
    }
}

async fn create_feed(args: CreateArgs) -> Result<()> {
    let NameArgs { name, client } = args.feed;
    let definition = FeedDefinition {
        ranges: args.prefixes.iter().map(|prefix| KeyRange::from_prefix(prefix)).collect(),
        shard_count: args.shards,
        shard_by: args.shard_by,
        has_initial_scan: args.initial_scan,
        retain: args.retain.unwrap_or_default(),
        max_hold: args.max_hold,
        purpose: None,
    };
    let connection = client.connect().await?;
    let mut options =
        CreateFeedOptions { definition, start_ts: None, allows_existing: args.if_not_exists };
    if let Some(FeedStart::After(start_ts)) = args.from {
        options.start_ts = Some(start_ts);
    }
    let feed = match &args.from {
        Some(FeedStart::Checkpoint(checkpoint)) => {
            connection.create_feed_from(&name, options, checkpoint).await?
        }
        _ => connection.create_feed(&name, options).await?,
    };
    print_feeds(vec![feed], &client)
}

/// The cluster reports a checkpoint of another feed as `fenced`. A different shard count tells the
/// two cases apart.
async fn check_shard_count(
    client: &Client,
    name: &str,
    checkpoint: &Checkpoint,
) -> Result<(), Error> {
    // A consumer with key prefixes may not list the feeds, and must still get `fenced`.
    let feed = client.list_feeds().await.into_iter().flatten().find(|feed| feed.name == name);
    let (Some(feed), Some(consumer)) = (feed, checkpoint.consumer) else { return Ok(()) };
    let (count, expected_count) = (consumer.shard.count, feed.definition.shard_count);
    if count != expected_count {
        return Err(Error::InvalidArgument(format!(
            "the checkpoint is from another feed: its shard count is {count}, but that of feed \
             {name:?} is {expected_count}"
        )));
    }
    Ok(())
}

async fn acknowledge_feed(AckArgs { name, checkpoint, shard, client }: AckArgs) -> Result<()> {
    let checkpoint: Checkpoint = checkpoint.parse()?;
    let index = checkpoint.consumer.map(|consumer| consumer.shard.index);
    if let Some((index, expected)) = index.zip(shard).filter(|(index, expected)| index != expected)
    {
        let message = format!("the checkpoint is from shard {index}, but --shard is {expected}");
        return Err(Error::InvalidArgument(message).into());
    }
    let connection = client.connect().await?;
    let result = connection.acknowledge_feed(&name, &checkpoint).await;
    if let Err(Error::Fenced(_)) = result {
        check_shard_count(&connection, &name, &checkpoint).await?;
    }
    result?;
    let (index, ts) = (index.unwrap_or_default(), checkpoint.timestamp.0);
    if client.json {
        let object = JsonObject::default().add("name", name).add("shard", index);
        print_json(&object.add_timestamp("acknowledged_ts", ts))
    } else {
        print_line(format_args!("acknowledged shard {index} up to {}", describe_timestamp(ts)))
    }
}

fn print_feeds(feeds: Vec<NamedFeed>, client: &ClientArgs) -> Result<()> {
    let mut feeds = feeds.into_iter().map(v1::NamedFeed::from);
    if client.json {
        return feeds.try_for_each(|feed| {
            print_json(
                &format_definition(&feed).add_list("shards", feed.shards.iter().map(format_shard)),
            )
        });
    }
    let rows = feeds.map(|feed| {
        let oldest_ts = feed.shards.iter().map(|shard| shard.acknowledged_ts).min();
        let state = feed.shards.iter().max_by_key(|shard| (shard.failed_ts, shard.scanning));
        [
            feed.name.clone(),
            state.map_or("", get_state).into(),
            match describe_shard_by(&feed) {
                Some(shard_by) => format!("{} by {shard_by}", feed.shards.len()),
                None => feed.shards.len().to_string(),
            },
            describe_timestamp(oldest_ts.unwrap_or_default()),
            describe_limit(feed.retain_ms),
            describe_limit(feed.max_hold_ms),
            Vec::from_iter(feed.ranges.iter().map(describe_range)).join(" "),
        ]
    });
    let header = ["NAME", "STATE", "SHARDS", "ACKNOWLEDGED", "RETAIN", "MAX-HOLD", "KEYS"];
    print_line(format_table(header, rows))
}

fn get_state(shard: &v1::FeedShard) -> &'static str {
    match shard {
        v1::FeedShard { failed_ts: 1.., .. } => "failed",
        v1::FeedShard { scanning: true, .. } => "scanning",
        _ => "active",
    }
}

fn describe_shard_by(feed: &v1::NamedFeed) -> Option<String> {
    Option::<ShardBy>::from(feed.shard_by()).map(|shard_by| shard_by.to_string())
}

fn describe_limit(milliseconds: u64) -> String {
    match milliseconds {
        0 => "none".into(),
        _ => humantime::format_duration(Duration::from_millis(milliseconds)).to_string(),
    }
}

fn describe_range(range: &v1::KeyRange) -> String {
    format!("[{}, {})", escape_bytes(&range.start), escape_bytes(&range.end))
}

fn format_definition(feed: &v1::NamedFeed) -> JsonObject {
    let ranges =
        feed.ranges.iter().map(|range| JsonObject::default().add_range(Some(range.clone())));
    JsonObject::default()
        .add("name", feed.name.clone())
        .add_timestamp("created_ts", feed.created_ts)
        .add_list("ranges", ranges)
        .add("shard_by", describe_shard_by(feed))
        .add("initial_scan", feed.initial_scan)
        .add("retain_ms", feed.retain_ms)
        .add("max_hold_ms", Some(feed.max_hold_ms).filter(|max_hold_ms| *max_hold_ms != 0))
}

fn format_shard(shard: &v1::FeedShard) -> JsonObject {
    JsonObject::default()
        .add("shard", shard.index)
        .add("state", get_state(shard))
        .add_timestamp("acknowledged_ts", shard.acknowledged_ts)
        .add_timestamp("retained_ts", shard.retained_ts)
        .add_timestamp("failed_ts", shard.failed_ts)
}

/// The stores measure the history of all keys, which is then more than `feed` holds.
fn has_key_filter(feed: &v1::NamedFeed) -> bool {
    feed.ranges.iter().any(|range| *range != v1::KeyRange::default())
}

fn format_status(response: v1::GetFeedStatusResponse) -> JsonObject {
    let feed = response.feed.unwrap_or_default();
    let shards = feed.shards.iter().zip(response.shards).map(|(shard, status)| {
        let object = format_shard(shard)
            .add_timestamp("resolved_ts", status.resolved_ts)
            .add_timestamp("sent_ts", status.sent_ts)
            .add_timestamp("reported_ts", status.reported_ts)
            .add("retained_bytes", status.retained_bytes)
            .add("retained_bytes_is_upper_bound", has_key_filter(&feed));
        let Some(span) = status.blocking_span else {
            return object.add("blocking_span", serde_json::Value::Null);
        };
        let region = JsonObject::default().add("region", span.region_id);
        object.add_object("blocking_span", region.add_range(span.range).add("cause", span.cause))
    });
    format_definition(&feed)
        .add_timestamp("current_ts", response.current_ts)
        .add_list("shards", shards)
}

fn print_status(response: v1::GetFeedStatusResponse) -> Result<()> {
    let (feed, current_ts) = (response.feed.unwrap_or_default(), response.current_ts);
    let describe_age = |ts: u64| {
        let age_ms = Timestamp(current_ts.saturating_sub(ts)).physical_ms();
        format!("{:.1}s ago", age_ms as f64 / 1000.0)
    };
    let describe = |ts: u64| match ts {
        0 => "unknown".into(),
        _ => format!("{ts} ({})", describe_age(ts)),
    };
    let size_qualifier = if has_key_filter(&feed) { "at most " } else { "" };
    let rows = feed.shards.iter().zip(response.shards).map(|(shard, status)| {
        let blocking_span = status.blocking_span.map_or("none".into(), |span| {
            let range = describe_range(&span.range.unwrap_or_default());
            format!("region {} {range} {}", span.region_id, span.cause)
        });
        [
            shard.index.to_string(),
            get_state(shard).into(),
            describe(status.resolved_ts),
            describe(status.sent_ts),
            describe(shard.acknowledged_ts),
            if status.reported_ts == 0 { "none".into() } else { describe_age(status.reported_ts) },
            format!("{size_qualifier}{}", indicatif::HumanBytes(status.retained_bytes)),
            blocking_span,
        ]
    });
    let header = [
        "SHARD",
        "STATE",
        "RESOLVED",
        "SENT",
        "ACKNOWLEDGED",
        "CONSUMER",
        "RETAINED",
        "BLOCKING SPAN",
    ];
    print_line(format_args!("feed {} at {}", feed.name, describe_timestamp(current_ts)))?;
    print_line(format_table(header, rows))?;
    if has_key_filter(&feed) {
        print_line(
            "RETAINED is an upper bound: it counts the whole cluster's writes, not only those of the feed's keys.",
        )?;
    }
    Ok(())
}
