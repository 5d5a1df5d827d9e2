//! `torpor feed sink`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use torpor_api::feed::{FeedFormat, convert_feed};
use torpor_api::v1;
use torpor_client::{Checkpoint, Error, FeedOptions, Key, NamedShard, ShardBy, Timestamp};
use torpor_proto::feed::Shard;
use torpor_proto::named_feed::FeedDefinition;

use crate::client_args::ClientArgs;
use crate::kafka::{RecordEncoder, RecordFormat, Sink, Topic, TopicCheck, TopicUrl, build_config};
use crate::parse::{create_bytes_parser, parse_duration, parse_timestamp};
use crate::signals::wait_for_termination;

/// Bounds the memory of a transaction with large old values. Each change is a record of its own anyway.
const MAX_TXN_BYTES: usize = 8 << 20;

#[derive(clap::Args)]
pub struct Args {
    name: String,
    /// kafka://HOST:PORT[,HOST:PORT...]/TOPIC; the topic must exist
    url: TopicUrl,
    /// The shard to deliver, if the feed has several
    #[arg(long, value_name = "INDEX")]
    shard: Option<u32>,
    #[arg(long, value_enum, default_value = "json")]
    format: RecordFormat,
    /// librdkafka's properties as name=value lines, such as those of TLS and SASL
    #[arg(long, value_name = "FILE")]
    kafka_config: Option<PathBuf>,
    /// Add each change's previous value; `--format debezium` implies this
    #[arg(long)]
    old_values: bool,
    /// The shortest time between two resolved timestamps
    #[arg(long, value_parser = parse_duration, value_name = "DURATION", default_value = "200ms")]
    resolved_interval: Duration,
    /// Exit after the changes up to and including this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    until: Option<Timestamp>,
    /// Leave out the transactions with this origin; can be repeated
    #[arg(long = "skip-origin", value_parser = create_bytes_parser(), value_name = "TAG")]
    skipped_origins: Vec<Key>,
    /// Pass the gap with this `to_ts` by a rescan of its spans; can be repeated
    #[arg(long = "accept-gap", value_name = "TS")]
    accepted_gaps: Vec<u64>,
    /// Continue a topic that does not match the feed, and use all of its partitions, if its records end by this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    discard_progress: Option<Timestamp>,
    #[command(flatten)]
    client: ClientArgs,
}

/// A signal needs no cleanup, since the next start repeats whatever has not been acknowledged.
pub async fn run(args: Args) -> Result<()> {
    let until_ts = args.until;
    tokio::select! {
        () = wait_for_termination() => match until_ts {
            Some(until_ts) => bail!("a signal has stopped the sink before --until {until_ts}; start it again"),
            None => Ok(()),
        },
        result = deliver_feed(args) => result,
    }
}

async fn deliver_feed(args: Args) -> Result<()> {
    let config = build_config(&args.url, args.kafka_config.as_deref())?;
    let client = args.client.connect().await?;
    // Before the subscription, so that a sink that is refused fences no running consumer.
    let timeout = client.get_timeout();
    let definition = client.get_feed_client().fetch_feed_definition(&args.name, timeout).await?;
    check_shard_mode(&args.name, definition.get_shard(0))?;
    let topic = Topic::connect(args.url.topic, config, timeout).await?;
    let shard_index = args.shard.unwrap_or(0);
    let state = client.get_feed_client().fetch_feed_state(&args.name, None, timeout).await?;
    let created_ts = state.as_ref().map_or(Timestamp::ZERO, |it| it.created_ts);
    let (shard_id, definition) =
        ((args.name.clone(), shard_index), (FeedDefinition::clone(&definition), created_ts));
    let check = TopicCheck::new(client.clone(), topic, shard_id, definition, args.discard_progress);
    if let Some(shard) = state.as_ref().and_then(|it| it.shards.get(shard_index as usize)) {
        let start = Checkpoint::new(client.get_topology().cluster, shard.acknowledged.timestamp);
        check.continue_progress(&check.query.read_state(&check.topic).await?, &start).await?;
    }
    let now_ts = client.get_timestamp().await?;
    let gap_ends = args.accepted_gaps.iter().copied().filter(|to_ts| *to_ts <= now_ts.0);
    let min_resolved_ts = gap_ends.max().unwrap_or_default();
    let has_old_values = args.old_values || args.format == RecordFormat::Debezium;
    let options = FeedOptions {
        named: Some(NamedShard { name: args.name.clone(), shard_index: args.shard }),
        has_old_values,
        skipped_origins: args.skipped_origins,
        accepted_gaps: args.accepted_gaps.into_iter().map(Timestamp).collect(),
        max_txn_bytes: Some(MAX_TXN_BYTES),
        until_ts: args.until,
        ..FeedOptions::default()
    };
    let feed = client.subscribe(options).await?;
    let start = feed.get_checkpoint(feed.get_start_ts());
    let shard = start.consumer.expect("the feed is named").shard;
    // The feed may have been created again meanwhile.
    check_shard_mode(&args.name, shard)?;
    let checkpoints = feed.get_checkpoint_table();
    let source =
        futures::stream::unfold(feed, |mut feed| async { Some((feed.read_events().await, feed)) });
    let format = FeedFormat {
        delivery: v1::Delivery::Ordered,
        until_ts: args.until.unwrap_or(Timestamp::MAX),
    };
    let encoder = RecordEncoder {
        format: args.format,
        feed_name: args.name,
        shard,
        has_old_values,
        replay_end_ts: check.get_restored_feed().map_or(Timestamp::ZERO, |it| it.end_ts),
        restored_feed_id: check.get_restored_feed().map(|_| check.get_feed_id()),
    };
    let sink = Sink {
        client,
        check,
        start,
        encoder,
        resolved_interval: args.resolved_interval,
        min_resolved_ts,
    };
    sink.deliver_feed(convert_feed(source, checkpoints, format)?).await
}

fn check_shard_mode(feed_name: &str, shard: Shard) -> Result<(), Error> {
    if shard.count > 1 && shard.by != ShardBy::Key {
        return Err(Error::InvalidArgument(format!(
            "feed {feed_name:?} is sharded by transaction, so its sinks would reorder the changes of a key; create it with --shard-by key"
        )));
    }
    Ok(())
}
