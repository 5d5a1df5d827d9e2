//! The gauges of a placement member. Each member has its own view of the whole cluster.

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{GaugeVec, Opts};
use torpor_placement::Member;
use torpor_proto::placement::{FeedSummary, NodeRole};

use crate::metrics::Gauge;

pub fn collect_gauges(member: &Member) -> Vec<Gauge> {
    let status = member.get_status();
    let stores = status.nodes.iter().filter(|node| node.info.role == NodeRole::Store);
    let incomplete_count = stores.clone().filter(|it| it.is_incomplete).count();
    let (store_count, down_count) = (stores.clone().count(), stores.filter(|it| !it.is_up).count());
    let FeedSummary { failed_shard_count: failed_count, .. } = status.feeds;
    let offsets_ms = status.clock_offsets_ms.iter().map(|(_, offset_ms)| offset_ms.unsigned_abs());
    let regions = status.regions;
    vec![
        Gauge("placement_leader", "1 if this member leads.", member.is_leader().into()),
        Gauge("stores", "Stores in the cluster.", store_count as f64),
        Gauge("stores_down", "Stores that do not report.", down_count as f64),
        Gauge("stores_catching_up", "Running stores that may lack data.", incomplete_count as f64),
        Gauge("regions", "Regions in the cluster.", regions.total as f64),
        Gauge("regions_active", "Regions with an awake leader.", regions.active as f64),
        Gauge("regions_hibernated", "Regions with a hibernated leader.", regions.hibernated as f64),
        Gauge(
            "regions_under_replicated",
            "Regions with a voter on a store that is down or catching up.",
            regions.under_replicated as f64,
        ),
        Gauge(
            "regions_without_majority",
            "Regions with two voters down.",
            regions.without_majority as f64,
        ),
        Gauge(
            "regions_leaderless",
            "Regions without a reported leader.",
            regions.leaderless as f64,
        ),
        Gauge(
            "clock_offset_seconds",
            "Largest distance between a member's clock and the timestamps.",
            offsets_ms.max().unwrap_or(0) as f64 / 1000.0,
        ),
        Gauge(
            "feed_failed_shards",
            "Shards that exceeded their maximum hold.",
            failed_count as f64,
        ),
    ]
}

pub const FEED_LABEL: &str = "feed";

/// Returns the lag of each named feed except the holds. Their number is bounded.
pub fn collect_feed_lags(member: &Member) -> Vec<MetricFamily> {
    let options = Opts::new("torpor_feed_lag_seconds", "Age of the oldest acknowledgement.");
    let gauges = GaugeVec::new(options, &[FEED_LABEL]).expect("the names are valid");
    let mut summaries = Vec::from_iter(member.summarize_each_feed());
    // Without a feed the metric is 0, with an empty label.
    summaries.extend(summaries.is_empty().then(FeedSummary::default));
    for FeedSummary { lag_ms, slowest_name, .. } in summaries {
        gauges.with_label_values(&[slowest_name]).set(lag_ms as f64 / 1000.0);
    }
    gauges.collect()
}
