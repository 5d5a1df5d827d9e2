//! `torpor top`: the busiest keys, regions or clients.

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use torpor_client::{Error, Grouping, NodeRole, Subject, TrafficEntry};

use crate::client_args::ClientArgs;
use crate::format::{JsonObject, escape_bytes, format_table};
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct Args {
    /// What the requests are summed by
    #[arg(long, default_value = "key", value_parser = PossibleValuesParser::new(["key", "region", "client"])
        .try_map(|name| name.parse::<Grouping>()))]
    by: Grouping,
    /// The number of rows for reads, and for writes
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=100), value_name = "COUNT")]
    limit: u16,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.client.connect().await?;
    let traffic = client.get_traffic(args.by, args.limit.into()).await?;
    let silent_ids = Vec::from_iter(traffic.silent_stores.iter().map(|store| store.0));
    ensure!(
        silent_ids.len() < client.get_topology().list_nodes(NodeRole::Store).count(),
        Error::Unavailable("no store has answered; run `torpor status`".into())
    );
    let (writes, reads): (Vec<_>, Vec<_>) = traffic.entries.into_iter().partition(|it| it.is_write);
    if args.client.json {
        let object = JsonObject::default()
            .add_list("reads", reads.iter().map(format_json))
            .add_list("writes", writes.iter().map(format_json));
        return print_json(&object.add("silent_stores", silent_ids));
    }
    let tables = [("READS/S", &reads), ("WRITES/S", &writes)]
        .map(|(title, it)| format_text(title, args.by, it));
    let note = (!silent_ids.is_empty())
        .then(|| format!("\n\nIncomplete: stores {silent_ids:?} did not answer."));
    print_line(format_args!(
        "Estimates for the last 10 s\n\n{}{}",
        tables.join("\n\n"),
        note.unwrap_or_default()
    ))
}

fn format_json(entry: &TrafficEntry) -> JsonObject {
    let object = JsonObject::default().add("per_s", entry.get_rate());
    match &entry.subject {
        Subject::Key(key) => return object.add_bytes("key", Some(key)),
        Subject::Region(region) => object.add("region", region.0),
        client => object.add("client", client.to_string()),
    }
    .add_bytes("example_key", Some(&entry.example_key))
}

fn format_text(title: &str, grouping: Grouping, entries: &[TrafficEntry]) -> String {
    let rows = entries.iter().map(|entry| {
        [
            format!("{:.1}", entry.get_rate()),
            entry.subject.to_string(),
            escape_bytes(&entry.example_key),
        ]
    });
    match grouping {
        Grouping::Key => format_table([title, "KEY"], rows.map(|[rate, key, _]| [rate, key])),
        Grouping::Region => format_table([title, "REGION", "EXAMPLE KEY"], rows),
        Grouping::Client => format_table([title, "CLIENT", "EXAMPLE KEY"], rows),
    }
}
