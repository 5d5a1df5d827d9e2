//! The nodes and feeds in `/status.json`.

use serde_json::{Value, json};
use torpor_admin::{ClusterOverview, MAX_FEED_LAG_MS, Traffic};
use torpor_proto::named_feed::{NamedFeed, is_hold_name};
use torpor_proto::operator::{NodeState, NodeSummary};
use torpor_proto::placement::NodeStatus;
use torpor_proto::traffic::{Subject, TrafficEntry};
use torpor_proto::{Error, KeyRange};

const MAX_SHOWN_KEY_BYTES: usize = 96;

/// Also escapes Unicode's `Bidi_Control` characters, with which a browser would reorder the key.
pub fn describe_key(key: &[u8]) -> String {
    let mut shown = String::new();
    for character in
        torpor_proto::keys::escape_bytes(&key[..key.len().min(MAX_SHOWN_KEY_BYTES)]).chars()
    {
        match character {
            '\u{61c}'
            | '\u{200e}'
            | '\u{200f}'
            | '\u{202a}'..='\u{202e}'
            | '\u{2066}'..='\u{2069}' => shown.extend(character.escape_unicode()),
            _ => shown.push(character),
        }
    }
    if key.len() > MAX_SHOWN_KEY_BYTES { shown + "…" } else { shown }
}

fn describe_range(range: &KeyRange) -> Value {
    json!({ "start": describe_key(&range.start), "end": describe_key(&range.end) })
}

/// `summaries` is ascending by ID, and empty if the placement leader has not answered.
pub fn describe_cluster(overview: &ClusterOverview, summaries: &[NodeSummary]) -> Value {
    let status = &overview.status;
    let blocking_region = overview.blocking_region.as_ref().map(|region| {
        json!({
            "region": region.descriptor.id.0,
            "range": describe_range(&region.descriptor.range),
            "blocker": region.blocker.to_string(),
        })
    });
    let contended_keys = (overview.contention.keys.iter())
        .map(|it| json!({ "key": describe_key(&it.key), "conflicts": it.conflict_count }));
    let problems = (overview.list_problems().into_iter())
        .map(|problem| json!({ "code": problem.code, "message": problem.message }));
    json!({
        "id": status.cluster.to_string(),
        "confirmed": overview.is_confirmed(),
        "health": overview.get_health(),
        "contended_keys": Vec::from_iter(contended_keys),
        "contended_keys_incomplete": overview.contention.is_incomplete,
        "problems": Vec::from_iter(problems),
        "placement_leader": status.placement_leader.map(|leader| leader.0),
        "regions": status.regions,
        "blocking_region": blocking_region,
        "nodes": Vec::from_iter(status.nodes.iter().map(|node| describe_node(node, summaries))),
    })
}

fn describe_node(node: &NodeStatus, summaries: &[NodeSummary]) -> Value {
    let index = summaries.binary_search_by_key(&node.info.id, |summary| summary.info.id);
    let state = match (node.describe_state(), index.map(|index| summaries[index].state)) {
        (state, Ok(membership)) if state == "up" && membership != NodeState::Active => {
            membership.to_string()
        }
        (state, _) => state,
    };
    let report = node.report.unwrap_or_default();
    json!({
        "id": node.info.id.0,
        "role": node.info.role.to_string(),
        "zone": node.info.zone,
        "address": node.info.addresses.client,
        "state": state,
        "replicas": report.replica_count,
        "leaders": report.leader_count,
        "awake": report.awake_replica_count,
        "lag_ms": (!report.is_catching_up).then_some(report.resolved_lag_ms),
    })
}

pub fn describe_feed(feed: &NamedFeed, cluster_ms: u64) -> Value {
    let oldest_ts = feed.shards.iter().map(|shard| shard.acknowledged.timestamp).min();
    let lag_ms = oldest_ts.map(|timestamp| cluster_ms.saturating_sub(timestamp.physical_ms()));
    json!({
        "name": feed.name,
        "ranges": Vec::from_iter(feed.definition.ranges.iter().take(1).map(describe_range)),
        "range_count": feed.definition.ranges.len(),
        "shards": feed.shards.len(),
        "failed_shards": feed.shards.iter().filter(|shard| shard.failed_ts.is_some()).count(),
        "lag_ms": lag_ms,
        "is_hold": is_hold_name(&feed.name),
        "is_late": lag_ms > Some(MAX_FEED_LAG_MS) && !is_hold_name(&feed.name),
    })
}

pub fn describe_traffic(traffic: &Result<Traffic, Error>) -> Value {
    let describe_entry = |entry: &TrafficEntry| {
        let name = match &entry.subject {
            Subject::Key(key) => describe_key(key),
            subject => subject.to_string(),
        };
        json!({ "name": name, "is_write": entry.is_write, "per_s": entry.get_rate() })
    };
    let entries = traffic.iter().flat_map(|traffic| &traffic.entries);
    json!({
        "entries": Vec::from_iter(entries.map(describe_entry)),
        "is_complete": traffic.as_ref().is_ok_and(|it| it.silent_stores.is_empty()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_cannot_change_the_direction_of_its_text() {
        assert_eq!(describe_key("é\u{202e}abc\u{2067}".as_bytes()), r"é\u{202e}abc\u{2067}");
    }
}
