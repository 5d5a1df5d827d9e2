//! Decides whether a cluster is healthy. `status`, its gRPC call and the status page all show this.

use torpor_proto::limits::MAX_RESOLVED_LAG_MS;
use torpor_proto::named_feed::is_restore_hold_name;
use torpor_proto::placement::describe_holding_feed;

use super::ClusterOverview;

/// A named feed is late if its oldest acknowledgement is older than this.
pub const MAX_FEED_LAG_MS: u64 = 300_000;
const MAX_CLOCK_OFFSET_MS: u64 = 5000;
/// The most nodes that one message names.
const MAX_LISTED_NODES: usize = 5;

/// A reason why the cluster is not healthy. It holds no key, so every role may see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// Stable, for programs.
    pub code: &'static str,
    pub message: String,
}

impl ClusterOverview {
    /// Returns `healthy`, `degraded` or `unconfirmed`.
    pub fn get_health(&self) -> &'static str {
        if !self.is_confirmed() {
            "unconfirmed"
        } else if self.list_problems().is_empty() {
            "healthy"
        } else {
            "degraded"
        }
    }

    /// Returns at most one problem for each code, the most severe first.
    pub fn list_problems(&self) -> Vec<Problem> {
        let (status, regions, feeds) = (&self.status, self.status.regions, &self.status.feeds);
        let describe_count =
            |count: u64, subject| (count > 0).then(|| format!("{subject}: {count}"));
        let no_leader = status
            .placement_leader
            .is_none()
            .then(|| "the placement service has no known leader".to_owned());
        let blocked = self.blocking_region.as_ref().map(|region| {
            format!(
                "region {} holds the resolved timestamp back: {}",
                region.descriptor.id, region.blocker
            )
        });
        let states = status.nodes.iter().filter_map(|node| {
            let state = node.describe_state();
            (state != "up" && !node.is_unknown)
                .then(|| format!("{} {}: {state}", node.info.role, node.info.id))
        });
        let unknown_count = status.nodes.iter().filter(|node| node.is_unknown).count() as u64;
        let lags = status.nodes.iter().filter(|node| node.is_up).filter_map(|node| {
            let (id, lag_ms) = (node.info.id, node.report?.resolved_lag_ms);
            (lag_ms > MAX_RESOLVED_LAG_MS)
                .then(|| format!("store {id} lags by at least {lag_ms} ms"))
        });
        let links = status.nodes.iter().filter_map(|node| {
            let neighbor = node.report?.silent_neighbors.into_iter().flatten().next()?;
            Some(format!("store {} gets no answer from store {neighbor}", node.info.id))
        });
        let late_feed = (feeds.lag_ms > MAX_FEED_LAG_MS).then(|| {
            format!(
                "the acknowledgement of feed {:?} is {} s old",
                feeds.slowest_name,
                feeds.lag_ms / 1000
            )
        });
        let has_full_disk =
            status.nodes.iter().any(|node| node.report.is_some_and(|it| it.is_disk_full));
        let restore_hold = status.holding_feed.as_deref().filter(|it| is_restore_hold_name(it));
        let holding_feed = status.holding_feed.as_deref().filter(|_| has_full_disk);
        let clocks = status.clock_offsets_ms.iter().filter_map(|&(id, offset_ms)| {
            let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
            let seconds = offset_ms.unsigned_abs() / 1000;
            (offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS).then(|| {
                format!("the clock of placement {id} is {seconds} s {direction} the timestamps")
            })
        });
        let diverged = join_messages(status.diverged_nodes.iter().map(|id| id.to_string())).map(|ids| {
            format!(
                "a node has served from an old disk, so acknowledged writes may be lost; nodes that \
                 may have diverged, and have stopped: {ids}"
            )
        });
        let messages = [
            ("diverged", diverged),
            ("no_placement_leader", no_leader),
            (
                "no_regions",
                (regions.total == 0).then(|| "no regions exist; run `torpor init`".into()),
            ),
            ("no_majority", describe_count(regions.without_majority, "regions without a majority")),
            ("region_blocked", blocked),
            ("node_unknown", describe_count(unknown_count, "nodes whose state is not known yet")),
            ("node_state", join_messages(states)),
            ("leaderless", describe_count(regions.leaderless, "regions without a leader")),
            ("broken_link", join_messages(links)),
            ("feed_holds_disk", holding_feed.map(describe_holding_feed)),
            ("restore_unfinished", restore_hold.map(describe_restore_hold)),
            ("resolved_lag", join_messages(lags)),
            (
                "under_replicated",
                describe_count(regions.under_replicated, "under-replicated regions"),
            ),
            (
                "feed_failed",
                describe_count(feeds.failed_shard_count, "failed shards of named feeds"),
            ),
            ("feed_late", late_feed),
            ("clock_offset", join_messages(clocks)),
        ];
        messages
            .into_iter()
            .filter_map(|(code, message)| Some(Problem { code, message: message? }))
            .collect()
    }
}

fn join_messages(mut messages: impl Iterator<Item = String>) -> Option<String> {
    let mut listed = Vec::from_iter(messages.by_ref().take(MAX_LISTED_NODES));
    if let remaining_count @ 1.. = messages.count() {
        listed.push(format!("and {remaining_count} more"));
    }
    (!listed.is_empty()).then(|| listed.join(", "))
}

fn describe_restore_hold(name: &str) -> String {
    format!(
        "a restore is running or was interrupted, which holds the history and can pause expiry; let \
         it finish, run it again, or abandon it with `torpor feed drop {name}`"
    )
}

#[cfg(test)]
mod tests {
    use torpor_proto::placement::{
        ClusterStatus, NodeInfo, NodeRole, NodeStatus, RegionCounts, StoreReport,
    };
    use torpor_proto::{ClusterId, NodeId};

    use super::*;

    fn build_healthy_overview() -> ClusterOverview {
        let (zone, addresses) = Default::default();
        let info = NodeInfo { id: NodeId(4), role: NodeRole::Store, zone, addresses };
        let status = ClusterStatus {
            cluster: ClusterId(1),
            placement_leader: Some(NodeId(1)),
            nodes: vec![
                NodeStatus {
                    info,
                    is_up: true,
                    is_unknown: false,
                    is_log_stalled: false,
                    is_incomplete: false,
                    report: Some(StoreReport::default()),
                    version: None,
                };
                100
            ],
            regions: RegionCounts { total: 9, hibernated: 9, ..RegionCounts::default() },
            feeds: Default::default(),
            holding_feed: Some("audit".into()),
            clock_offsets_ms: vec![(NodeId(1), 100)],
            diverged_nodes: Vec::new(),
            version: Default::default(),
        };
        ClusterOverview { status, blocking_region: None, contention: Default::default() }
    }

    #[test]
    fn each_fault_alone_makes_the_cluster_unhealthy() {
        assert_eq!(build_healthy_overview().get_health(), "healthy");
        let check_fault = |code, health, inject: fn(&mut ClusterStatus)| {
            let mut overview = build_healthy_overview();
            inject(&mut overview.status);
            let [problem] = &overview.list_problems()[..] else { panic!("{code}: {overview:?}") };
            assert_eq!((problem.code, overview.get_health()), (code, health));
            assert!(problem.message.len() < 200, "{}", problem.message);
        };
        check_fault("no_placement_leader", "unconfirmed", |it| it.placement_leader = None);
        check_fault("no_majority", "unconfirmed", |it| it.regions.without_majority = 1);
        check_fault("diverged", "degraded", |it| it.diverged_nodes.push(NodeId(4)));
        check_fault("no_regions", "degraded", |it| it.regions.total = 0);
        check_fault("node_state", "degraded", |it| {
            it.nodes.iter_mut().for_each(|node| node.is_up = false)
        });
        check_fault("resolved_lag", "degraded", |it| {
            it.nodes[0].report.as_mut().unwrap().resolved_lag_ms = 18_000
        });
        check_fault("broken_link", "degraded", |it| {
            it.nodes[0].report.as_mut().unwrap().silent_neighbors[1] = Some(NodeId(5))
        });
        check_fault("leaderless", "degraded", |it| it.regions.leaderless = 1);
        check_fault("node_unknown", "unconfirmed", |it| it.nodes[0].is_unknown = true);
        check_fault("node_state", "degraded", |it| {
            it.nodes[0].report.as_mut().unwrap().is_catching_up = true
        });
        check_fault("under_replicated", "degraded", |it| it.regions.under_replicated = 1);
        check_fault("feed_failed", "degraded", |it| it.feeds.failed_shard_count = 1);
        check_fault("feed_late", "degraded", |it| it.feeds.lag_ms = 400_000);
        check_fault("clock_offset", "degraded", |it| it.clock_offsets_ms[0].1 = -7_200_000);
    }
}
