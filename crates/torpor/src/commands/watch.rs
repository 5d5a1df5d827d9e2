//! `torpor watch`: current rows, and then their changes, as JSON Lines.

use anyhow::Result;
use futures::TryStreamExt;
use torpor_api::v1::feed_event::Event;
use torpor_client::{Error, Key, WatchEvent, WatchUpdate};
use torpor_proto::limits::{MAX_KEY_BYTES, check_limit};

use super::feed;
use crate::client_args::ClientArgs;
use crate::format::JsonObject;
use crate::output::print_listing;
use crate::parse::create_bytes_parser;

/// A change waits behind these lines, and the watch cannot notice their delay.
const MAX_LINES_PER_WRITE: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Watch every key that begins with this
    #[arg(value_parser = create_bytes_parser(), required = true, value_name = "KEY_OR_PREFIX")]
    prefixes: Vec<Key>,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    for prefix in &args.prefixes {
        check_limit("prefix size in bytes", prefix.len(), MAX_KEY_BYTES)?;
    }
    let client = args.client.connect().await?;
    let mut batches = client.watch(args.prefixes).try_ready_chunks(MAX_LINES_PER_WRITE);
    while let Some(events) = batches.try_next().await.map_err(|error| error.1)? {
        let mut output = Vec::new();
        for event in events {
            format_event(event)?.append_line(&mut output);
        }
        print_listing(&output)?;
    }
    Ok(())
}

fn format_event(WatchEvent { prefix, event }: WatchEvent) -> Result<JsonObject, Error> {
    let start_line = |kind: &str| JsonObject::default().add("type", kind);
    let line = match event {
        Some(WatchUpdate::Started(_)) => start_line("started"),
        Some(WatchUpdate::Row(row)) => feed::format_event(Event::Row(row), false),
        Some(WatchUpdate::Synced(synced)) => start_line("synced").add_timestamp("ts", synced.ts),
        Some(WatchUpdate::Txn(txn)) => feed::format_event(Event::Txn(txn), false),
        Some(WatchUpdate::Stalled(_)) => start_line("stalled"),
        // The command has checked the other cause of a final failure.
        Some(WatchUpdate::Failed(error)) => return Err(Error::PermissionDenied(error.message)),
        None => start_line("unknown"),
    };
    Ok(line.add_bytes("prefix", Some(&prefix)))
}
