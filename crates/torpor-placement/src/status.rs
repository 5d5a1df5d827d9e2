//! Which nodes a member hears, and its summaries of the regions and the feeds.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use torpor_proto::check::Health;
use torpor_proto::named_feed::{NamedFeed, is_hold_name};
use torpor_proto::placement::{
    FeedSummary, GcSafePoint, NodeInfo, NodeRole, RegionCounts, StoreReport,
};
use torpor_proto::recovery_hold::is_recovery_hold;
use torpor_proto::version::NodeVersion;
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use crate::clock::{Clock, PeerSamples, RunningTime};
use crate::config::MemberConfig;
use crate::directory::{Directory, NodeRecord, StoreState};
use crate::log::LogWriter;
use crate::scheduler::find_replica_defect;

/// A node that has been silent for this long is down. Stores report once a second.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A store repeats its list of lagging stores once a second.
const LAGGING_REPORT_LIFETIME: Duration = Duration::from_millis(1500);

/// A silence between two stores that have both been healthy for this long is no effect of a restart.
const BROKEN_LINK_DELAY: Duration = Duration::from_secs(3);

/// A report's counts, and the directory's at its arrival.
#[derive(Clone, Copy)]
struct CountSample {
    leader_count: u64,
    voter_count: u64,
    region_count: u64,
    expected_voter_count: u64,
    recovery_count: u64,
}

pub(crate) struct ReportedStore {
    received_at: MonotonicTime,
    report: StoreReport,
    /// The first of the healthy reports that have followed each other without a timeout or a restart.
    healthy_since: Option<MonotonicTime>,
    /// The first of the consecutive reports with the same silent neighbors.
    silent_neighbor_since: MonotonicTime,
    /// When a leader's store last reported a lagging voter on this one.
    lagged_at: Option<MonotonicTime>,
    /// When a report last showed new snapshot chunks.
    received_snapshot_at: Option<MonotonicTime>,
    /// This member knows that the store has restarted, or has been silent or unhealthy after serving.
    has_been_absent: bool,
    /// Of the process's last reports, the newest first.
    recent_counts: [CountSample; 3],
    /// The latest point that this member has sent, with the time of its range safe points.
    pub sent_safe_point: (GcSafePoint, u64),
}

/// Not replicated: every store reports to every member, and the followers forward that to the leader.
#[derive(Default)]
pub(crate) struct StoreReports {
    stores: FxHashMap<NodeId, ReportedStore>,
    /// For each store and member, a time since which that member has had a report directly from it.
    contacts: FxHashMap<(NodeId, NodeId), RunningTime>,
    /// When this process learned of each new highest node ID, in ascending order.
    join_times: Vec<(NodeId, RunningTime)>,
}

impl StoreReports {
    pub fn observe_nodes(&mut self, now: RunningTime, last_id: NodeId) {
        if self.join_times.last().is_none_or(|(id, _)| *id < last_id) {
            self.join_times.push((last_id, now));
        }
    }

    pub fn record(
        &mut self,
        clock: &Clock,
        store: NodeId,
        report: StoreReport,
        directory: &Directory,
    ) -> &mut ReportedStore {
        let now = clock.monotonic;
        let previous = self.stores.get(&store).filter(|it| now - it.received_at < NODE_TIMEOUT);
        let same_process = previous.filter(|it| it.report.incarnation == report.incarnation);
        let healthy_since = same_process.and_then(|it| it.healthy_since).unwrap_or(now);
        let latest = self.stores.get(&store);
        let received_snapshot_at = match latest {
            Some(it) if report.snapshot_chunk_count > it.report.snapshot_chunk_count => Some(now),
            _ => latest.and_then(|it| it.received_snapshot_at),
        };
        let was_absent = |it: &ReportedStore| {
            let has_failed = it.healthy_since.is_some() && report.health != Health::Healthy;
            let was_silent = previous.is_none() && clock.running >= clock.resumed_at + NODE_TIMEOUT;
            let has_restarted = it.report.incarnation != report.incarnation;
            it.has_been_absent || has_failed || was_silent || has_restarted
        };
        let counts = CountSample {
            leader_count: report.leader_count,
            voter_count: report.voter_count,
            region_count: directory.count_regions(),
            expected_voter_count: directory.regions.totals.count_voters(store),
            recovery_count: directory.regions.recovery_count,
        };
        let [second, third, _] = same_process.map_or([counts; 3], |it| it.recent_counts);
        let reported = ReportedStore {
            recent_counts: [counts, second, third],
            has_been_absent: report.is_catching_up || latest.is_some_and(was_absent),
            received_snapshot_at,
            silent_neighbor_since: same_process
                .filter(|it| it.report.silent_neighbors == report.silent_neighbors)
                .map_or(now, |it| it.silent_neighbor_since),
            received_at: now,
            report,
            healthy_since: (report.health == Health::Healthy).then_some(healthy_since),
            lagged_at: previous.and_then(|it| it.lagged_at),
            sent_safe_point: previous.map(|it| it.sent_safe_point).unwrap_or_default(),
        };
        self.stores.entry(store).insert_entry(reported).into_mut()
    }

    pub fn record_contact(&mut self, store: NodeId, member: NodeId, time: RunningTime) {
        self.contacts.insert((store, member), time);
    }

    pub fn has_report_within(&self, now: MonotonicTime, store: NodeId, max_age: Duration) -> bool {
        self.stores.get(&store).is_some_and(|reported| now - reported.received_at < max_age)
    }

    pub fn record_lagging_stores(&mut self, now: MonotonicTime, stores: &[NodeId]) {
        for store in stores {
            self.stores.entry(*store).and_modify(|reported| reported.lagged_at = Some(now));
        }
    }

    /// The process of `node` has ended, although its latest report has not timed out.
    pub fn handle_refusal(&mut self, node: NodeId) {
        self.stores.entry(node).and_modify(|reported| reported.healthy_since = None);
    }
}

/// One member's view of the other nodes at one time.
#[derive(Clone, Copy)]
pub(crate) struct Liveness<'a> {
    now: MonotonicTime,
    running_time: RunningTime,
    resumed_at: RunningTime,
    observer: NodeId,
    reports: &'a StoreReports,
    members: &'a PeerSamples,
    own_sync_latency: Duration,
    is_observer_stopping: bool,
}

impl<'a> Liveness<'a> {
    pub fn new(
        clock: &Clock,
        observer: NodeId,
        reports: &'a StoreReports,
        members: &'a PeerSamples,
        log: &LogWriter,
        is_observer_stopping: bool,
    ) -> Self {
        let Clock { monotonic: now, running: running_time, resumed_at, .. } = *clock;
        let own_sync_latency = log.get_sync_latency(running_time);
        Self {
            now,
            running_time,
            resumed_at,
            observer,
            reports,
            members,
            own_sync_latency,
            is_observer_stopping,
        }
    }

    /// Returns `false` for a store, which reports its own health.
    pub fn is_log_stalled(self, member: NodeId) -> bool {
        let sync_latency = match member == self.observer {
            true => Some(self.own_sync_latency),
            false => self.members.get(member).map(|sample| sample.sync_latency),
        };
        sync_latency >= Some(NODE_TIMEOUT)
    }

    /// Returns whether a store or a member has said that it can exit at any time.
    pub fn is_stopping(self, node: NodeId) -> bool {
        match self.reports.stores.get(&node) {
            _ if node == self.observer => self.is_observer_stopping,
            Some(store) => store.report.health == Health::Stopping,
            None => self.members.get(node).is_some_and(|sample| sample.is_stopping),
        }
    }

    /// Returns `None` for a node that this process has never heard.
    pub fn get_silence(self, node: NodeId) -> Option<Duration> {
        let received_at = match self.reports.stores.get(&node) {
            _ if node == self.observer => self.now,
            Some(store) => store.received_at,
            None => self.members.get(node)?.received_at,
        };
        Some(self.now - received_at)
    }

    /// Also counts the reports to other members, through which a store can get its timestamps.
    pub fn get_service_silence(self, store: NodeId) -> Option<Duration> {
        let relayed = self.members.store_contacts.get(&store).map(|time| self.now - *time);
        relayed.into_iter().chain(self.get_silence(store)).min()
    }

    /// Only the leader knows this of another `member`.
    pub fn has_reported_since(self, store: NodeId, member: NodeId, time: RunningTime) -> bool {
        self.reports.contacts.get(&(store, member)).is_some_and(|contact| *contact >= time)
    }

    pub fn is_up(self, node: NodeId) -> bool {
        self.get_silence(node).is_some_and(|silence| silence < NODE_TIMEOUT)
    }

    /// Returns for how long this member has been able to hear `node`: since the latest of its own start,
    /// the end of its pause, and the node's join.
    pub fn get_listening_duration(self, node: NodeId) -> Duration {
        let times = &self.reports.join_times;
        let join = times.get(times.partition_point(|(id, _)| *id < node));
        self.running_time - join.map_or(self.running_time, |(_, time)| self.resumed_at.max(*time))
    }

    /// Returns whether `node` has been silent for a whole timeout in which it could have been heard.
    pub fn is_down(self, node: NodeId) -> bool {
        !self.is_up(node) && self.get_listening_duration(node) >= NODE_TIMEOUT
    }

    pub fn is_unknown(self, node: NodeId) -> bool {
        !self.is_up(node) && !self.is_down(node)
    }

    /// Returns for how long a store has been up and healthy, if it is.
    pub fn get_healthy_duration(self, store: NodeId) -> Option<Duration> {
        Some(
            self.now
                - self.reports.stores.get(&store).filter(|_| self.is_up(store))?.healthy_since?,
        )
    }

    pub fn has_lagging_voters(self, store: NodeId) -> bool {
        let lagged_at = self.reports.stores.get(&store).and_then(|store| store.lagged_at);
        lagged_at.is_some_and(|time| self.now - time < LAGGING_REPORT_LIFETIME)
    }

    pub fn has_been_absent(self, store: NodeId) -> bool {
        self.reports.stores.get(&store).is_some_and(|store| store.has_been_absent)
    }

    /// Returns whether `store` has reported as many voters as the directory gives it.
    ///
    /// Its reports and the directory learn of a split, a merge or a move at different times, so this
    /// compares the highest recent count with the lowest expected one. Those changes leave every voter
    /// its data. A recovery does not, so no expectation from before it counts.
    pub fn has_reported_every_voter(self, store: NodeId, directory: &Directory) -> bool {
        let Some(reported) = self.reports.stores.get(&store) else { return false };
        let (table, samples) = (&directory.regions, reported.recent_counts);
        let expected_count = (samples.iter())
            .filter(|sample| sample.recovery_count == table.recovery_count)
            .map(|sample| sample.expected_voter_count)
            .fold(table.totals.count_voters(store), u64::min);
        samples.iter().any(|sample| sample.voter_count >= expected_count)
    }

    /// Returns whether `node` is a running store whose voters do not count, since they may lack data.
    pub fn is_incomplete(self, node: NodeId, directory: &Directory) -> bool {
        self.reports.has_report_within(self.now, node, NODE_TIMEOUT)
            && find_replica_defect(node, self, directory).is_some()
    }

    pub fn is_receiving_snapshot(self, store: NodeId) -> bool {
        let received_at =
            self.reports.stores.get(&store).and_then(|store| store.received_snapshot_at);
        received_at.is_some_and(|time| self.now - time < NODE_TIMEOUT)
    }

    pub fn get_latest_report(self, store: NodeId) -> Option<StoreReport> {
        let reported = self.reports.stores.get(&store)?;
        let silence = reported.received_at - reported.silent_neighbor_since;
        let is_link_broken = |neighbor: &NodeId| {
            let durations = [store, *neighbor].map(|it| self.get_healthy_duration(it));
            durations.iter().all(|it| it.is_some_and(|it| it.min(silence) >= BROKEN_LINK_DELAY))
        };
        let silent_neighbors = reported.report.silent_neighbors.map(|it| it.filter(is_link_broken));
        Some(StoreReport { silent_neighbors, ..reported.report })
    }

    /// Includes the neighbors that are down or have just started.
    pub fn list_silent_neighbors(self, store: NodeId) -> impl Iterator<Item = NodeId> {
        let reported = self.reports.stores.get(&store).into_iter();
        reported.flat_map(|it| it.report.silent_neighbors).flatten()
    }

    /// A member has a report only while it is stopping, which holds just that health. A store that is down leads
    /// nothing, and has the replicas that have not been rebuilt elsewhere.
    pub fn get_status_report(self, node: NodeId, directory: &Directory) -> Option<StoreReport> {
        match self.get_latest_report(node) {
            Some(report) if self.is_down(node) => Some(StoreReport {
                replica_count: directory.regions.totals.count_voters(node),
                awake_replica_count: 0,
                leader_count: 0,
                awake_leader_count: 0,
                ..report
            }),
            None if self.is_up(node) && self.is_stopping(node) => {
                Some(StoreReport { health: Health::Stopping, ..StoreReport::default() })
            }
            report => report,
        }
    }

    /// Returns `false` if an old disk could lose the join of `node`, whose ID would then be issued again. A store
    /// learns its ID only once its join is safe, and a member's join is not applied before.
    pub fn is_join_safe(self, node: &NodeInfo, safe_id: NodeId, directory: &Directory) -> bool {
        node.id <= safe_id
            || node.role == NodeRole::Placement
            || self.reports.stores.contains_key(&node.id)
            || directory.regions.totals.count_voters(node.id) > 0
    }

    /// Returns the latest report of a store or a member, however old it is.
    pub fn find_version(self, node: NodeId, config: &MemberConfig) -> Option<NodeVersion> {
        match self.reports.stores.get(&node) {
            _ if node == self.observer => Some(config.version.get_node_version()),
            Some(store) => Some(store.report.version),
            None => Some(self.members.get(node)?.version),
        }
    }

    pub fn count_regions(self, directory: &Directory) -> RegionCounts {
        let live_stores = directory.list_stores().map(|it| it.info.id).filter(|id| self.is_up(*id));
        let reports = live_stores.filter_map(|store| self.get_latest_report(store));
        let counts = RegionCounts::from_reports(directory.count_regions(), reports);
        let stores = directory.list_stores().map(|store| store.info.id);
        let incomplete_stores =
            FxHashSet::from_iter(stores.filter(|store| self.is_incomplete(*store, directory)));
        let totals = &directory.regions.totals;
        // A joint configuration also needs a majority of its new voters.
        let joint_regions = directory.regions.list_moving_regions().filter(|region| {
            let is_live = |store| !self.is_down(store);
            region.record.get_stores().into_iter().filter(|store| is_live(*store)).count() >= 2
                && !region.clone().into_descriptor().has_majority(is_live)
        });
        let without_majority = totals
            .count_regions(|copyset| copyset.iter().filter(|it| self.is_down(**it)).count() >= 2)
            + joint_regions.count() as u64;
        RegionCounts {
            // A hibernated leader stays hibernated when it loses both followers, but serves nothing.
            hibernated: counts.hibernated.min(counts.total.saturating_sub(without_majority)),
            under_replicated: totals.count_regions(|copyset| {
                copyset.iter().any(|it| self.is_down(*it) || incomplete_stores.contains(it))
            }),
            without_majority,
            leaderless: self.count_leaderless_regions(directory),
            ..counts
        }
    }

    /// Returns a lower bound. The reports differ in age, so it takes each store's highest recent count
    /// and the lowest recent total: a transfer, a split or a merge is then not taken for a lost leader.
    fn count_leaderless_regions(self, directory: &Directory) -> u64 {
        let (mut leader_count, mut region_count) = (0, directory.count_regions());
        for NodeRecord { info, state, .. } in directory.list_stores() {
            if *state != StoreState::Removed && self.is_unknown(info.id) {
                return 0;
            }
            if let Some(store) = self.reports.stores.get(&info.id).filter(|_| self.is_up(info.id)) {
                let counts = store.recent_counts.into_iter();
                leader_count += counts.clone().map(|it| it.leader_count).fold(0, u64::max);
                region_count = counts.map(|it| it.region_count).fold(region_count, u64::min);
            }
        }
        region_count.saturating_sub(leader_count)
    }
}

pub(crate) fn summarize_feeds<'a>(
    feeds: impl Iterator<Item = &'a NamedFeed>,
    current_ts: Timestamp,
) -> FeedSummary {
    let mut summary = FeedSummary::default();
    // A hold has no consumer, and its expiry is its normal end.
    let feeds = feeds.filter(|feed| !is_hold_name(&feed.name) && !is_recovery_hold(feed));
    for (feed, shard) in feeds.flat_map(|feed| feed.shards.iter().map(move |it| (feed, it))) {
        if shard.failed_ts.is_some() {
            summary.failed_shard_count += 1;
        } else {
            let acknowledged_ms = shard.acknowledged.timestamp.physical_ms();
            let lag_ms = current_ts.physical_ms().saturating_sub(acknowledged_ms);
            if lag_ms >= summary.lag_ms {
                (summary.lag_ms, summary.slowest_name) = (lag_ms, feed.name.clone());
            }
        }
    }
    summary
}

/// Returns the name of a feed that keeps `point` from rising.
pub(crate) fn find_holding_feed<'a>(
    mut feeds: impl Iterator<Item = &'a NamedFeed>,
    point: GcSafePoint,
) -> Option<Box<str>> {
    let is_holding = |feed: &&NamedFeed| {
        feed.shards.iter().any(|it| it.failed_ts.is_none() && it.retained_ts <= point.history_ts)
    };
    feeds.find(is_holding).map(|feed| feed.name.as_str().into())
}

#[cfg(test)]
mod tests {
    use torpor_proto::named_feed::{
        FeedDefinition, HOLD_NAME_PREFIX, RECOVERY_FEED_NAME, ShardState,
    };

    use super::*;

    #[test]
    fn hold_is_neither_a_late_nor_a_failed_feed() {
        let build_shard = |failed_ts| {
            let (acknowledged, retained_ts, session, is_attached, seek_ts) = Default::default();
            ShardState { acknowledged, retained_ts, session, is_attached, seek_ts, failed_ts }
        };
        let summarize_consumer = |name: &str| FeedSummary {
            failed_shard_count: 1,
            lag_ms: 600_000,
            slowest_name: name.into(),
        };
        let one_week = Some(Duration::from_secs(7 * 24 * 3600));
        let mut feeds = crate::feeds::FeedTable::default();
        feeds.adopt_recovery(Timestamp::ZERO, Timestamp::ZERO);
        let recovery_max_hold = feeds.get_feed(RECOVERY_FEED_NAME).unwrap().definition.max_hold;
        for (name, max_hold, expected) in [
            ("daily".into(), one_week, summarize_consumer("daily")),
            (format!("{HOLD_NAME_PREFIX}daily"), None, Default::default()),
            (RECOVERY_FEED_NAME.into(), recovery_max_hold, Default::default()),
            (RECOVERY_FEED_NAME.into(), one_week, summarize_consumer(RECOVERY_FEED_NAME)),
            (RECOVERY_FEED_NAME.into(), None, summarize_consumer(RECOVERY_FEED_NAME)),
        ] {
            let feed = NamedFeed {
                name,
                created_ts: Timestamp::ZERO,
                definition: FeedDefinition { max_hold, ..Default::default() }.into(),
                shards: [None, Some(Timestamp::ZERO)].map(build_shard).into(),
            };
            let current_ts = Timestamp::from_physical_ms(600_000);
            assert_eq!(summarize_feeds([&feed].into_iter(), current_ts), expected);
        }
    }
}
