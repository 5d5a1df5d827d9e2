//! The gauges of a placement member. Each member has its own view of the whole cluster.

use torpor_placement::Member;
use torpor_proto::placement::NodeRole;

use crate::clock;
use crate::metrics::Gauge;

pub fn collect_gauges(member: &Member) -> Vec<Gauge> {
    let status = member.get_status();
    let stores = status.nodes.iter().filter(|node| node.info.role == NodeRole::Store);
    let (store_count, down_count) = (stores.clone().count(), stores.filter(|it| !it.is_up).count());
    let shards = Vec::from_iter(member.list_feeds().flat_map(|feed| &feed.shards));
    let failed_count = shards.iter().filter(|shard| shard.failed_ts.is_some()).count();
    let holding_shards = shards.iter().filter(|shard| shard.failed_ts.is_none());
    let oldest_ts = holding_shards.map(|shard| shard.acknowledged.timestamp).min();
    let lag_ms = oldest_ts.map_or(0, |ts| clock::get_unix_ms().saturating_sub(ts.physical_ms()));
    let regions = status.regions;
    vec![
        Gauge("placement_leader", "1 if this member leads.", member.is_leader().into()),
        Gauge("stores", "Stores in the cluster.", store_count as f64),
        Gauge("stores_down", "Stores that do not report.", down_count as f64),
        Gauge("regions", "Regions in the cluster.", regions.total as f64),
        Gauge("regions_active", "Regions with an awake leader.", regions.active as f64),
        Gauge("regions_hibernated", "Regions with a hibernated leader.", regions.hibernated as f64),
        Gauge(
            "regions_under_replicated",
            "Regions with a voter down.",
            regions.under_replicated as f64,
        ),
        Gauge("feed_lag_seconds", "Age of the oldest acknowledgement.", lag_ms as f64 / 1000.0),
        Gauge(
            "feed_failed_shards",
            "Shards that exceeded their maximum hold.",
            failed_count as f64,
        ),
    ]
}
