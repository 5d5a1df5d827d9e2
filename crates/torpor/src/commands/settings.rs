//! `torpor settings`: the settings that the placement service keeps for the whole cluster.

use std::time::Duration;

use clap::builder::BoolishValueParser;
use torpor_api::v1;
use torpor_client::Setting;

use crate::client_args::ClientArgs;
use crate::format::{JsonObject, format_table};
use crate::output::{print_json, print_line};
use crate::parse::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// Rebuild the replicas of a store that has been down for this long [initially 30m]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    store_down_timeout: Option<Duration>,
    /// How far back past reads and feeds can start [initially 1h]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    history_retention: Option<Duration>,
    /// For how long a transaction can be retried with the same ID [initially 10m]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    retry_window: Option<Duration>,
    /// Whether replicas and leaders move to even out the stores [initially on]
    #[arg(long, value_parser = BoolishValueParser::new(), value_name = "on|off")]
    balancing: Option<bool>,
    /// Whether small idle neighbors merge [initially on]
    #[arg(long, value_parser = BoolishValueParser::new(), value_name = "on|off")]
    merging: Option<bool>,
    #[command(flatten)]
    client: ClientArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let changes = [
        args.store_down_timeout.map(Setting::StoreDownTimeout),
        args.history_retention.map(Setting::HistoryRetention),
        args.retry_window.map(Setting::RetryWindow),
        args.balancing.map(Setting::Balancing),
        args.merging.map(Setting::Merging),
    ];
    let client = args.client.connect().await?;
    let settings = client.update_settings(changes.into_iter().flatten().collect()).await?;
    if args.client.json {
        let settings = v1::Settings::from(settings);
        let object = JsonObject::default()
            .add("store_down_timeout_ms", settings.store_down_timeout_ms)
            .add("history_retention_ms", settings.history_retention_ms)
            .add("retry_window_ms", settings.retry_window_ms)
            .add("balancing", settings.balancing)
            .add("merging", settings.merging);
        return print_json(&object);
    }
    let format_duration = |duration| humantime::format_duration(duration).to_string();
    let format_switch = |is_enabled| if is_enabled { "on" } else { "off" }.to_owned();
    let rows = [
        ["store-down-timeout".into(), format_duration(settings.store_down_timeout)],
        ["history-retention".into(), format_duration(settings.history_retention)],
        ["retry-window".into(), format_duration(settings.retry_window)],
        ["balancing".into(), format_switch(settings.is_balancing_enabled)],
        ["merging".into(), format_switch(settings.is_merging_enabled)],
    ];
    print_line(format_table(["SETTING", "VALUE"], rows))
}
