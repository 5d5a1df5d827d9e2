//! Which nodes a member hears, and its summaries of the regions and the feeds.

use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::check::Health;
use torpor_proto::named_feed::NamedFeed;
use torpor_proto::placement::{CollectionPoint, FeedSummary, RegionCounts, StoreReport};
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use crate::clock::{Clock, PeerSamples};
use crate::directory::Directory;

/// A node that has been silent for this long is down. Stores report once a second.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_millis(2500);
/// A store repeats its list of lagging stores once a second.
const LAGGING_REPORT_LIFETIME: Duration = Duration::from_millis(1500);

pub(crate) struct ReportedStore {
    received_at: MonotonicTime,
    report: StoreReport,
    /// The first of the healthy reports that have followed each other without a timeout or a restart.
    healthy_since: Option<MonotonicTime>,
    /// When a leader's store last reported a lagging voter on this one.
    lagged_at: Option<MonotonicTime>,
    /// When a report last showed new snapshot chunks.
    received_snapshot_at: Option<MonotonicTime>,
    pub sent_collection_point: CollectionPoint,
}

/// Not replicated: every store reports to every member.
#[derive(Default)]
pub(crate) struct StoreReports(FxHashMap<NodeId, ReportedStore>);

impl StoreReports {
    pub fn record(
        &mut self,
        now: MonotonicTime,
        store: NodeId,
        report: StoreReport,
    ) -> &mut ReportedStore {
        let previous = self.0.get(&store).filter(|it| now - it.received_at < NODE_TIMEOUT);
        let same_process = previous.filter(|it| it.report.incarnation == report.incarnation);
        let healthy_since = same_process.and_then(|it| it.healthy_since).unwrap_or(now);
        let latest = self.0.get(&store);
        let received_snapshot_at = match latest {
            Some(it) if report.snapshot_chunk_count > it.report.snapshot_chunk_count => Some(now),
            _ => latest.and_then(|it| it.received_snapshot_at),
        };
        let reported = ReportedStore {
            received_snapshot_at,
            received_at: now,
            report,
            healthy_since: (report.health == Health::Healthy).then_some(healthy_since),
            lagged_at: previous.and_then(|it| it.lagged_at),
            sent_collection_point: previous.map(|it| it.sent_collection_point).unwrap_or_default(),
        };
        self.0.entry(store).insert_entry(reported).into_mut()
    }

    pub fn record_lagging_stores(&mut self, now: MonotonicTime, stores: &[NodeId]) {
        for store in stores {
            self.0.entry(*store).and_modify(|reported| reported.lagged_at = Some(now));
        }
    }

    /// The process of `node` has ended, although its latest report has not timed out.
    pub fn handle_refusal(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(|reported| reported.healthy_since = None);
    }
}

/// One member's view of the other nodes at one time.
#[derive(Clone, Copy)]
pub(crate) struct Liveness<'a> {
    now: MonotonicTime,
    observer: NodeId,
    stores: &'a StoreReports,
    members: &'a PeerSamples,
}

impl<'a> Liveness<'a> {
    pub fn new(
        clock: &Clock,
        observer: NodeId,
        stores: &'a StoreReports,
        members: &'a PeerSamples,
    ) -> Self {
        Self { now: clock.monotonic, observer, stores, members }
    }

    /// Returns `None` for a node that this process has never heard.
    pub fn get_silence(self, node: NodeId) -> Option<Duration> {
        let received_at = match self.stores.0.get(&node) {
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

    pub fn is_up(self, node: NodeId) -> bool {
        self.get_silence(node).is_some_and(|silence| silence < NODE_TIMEOUT)
    }

    /// Returns for how long a store has been up and healthy, if it is.
    pub fn get_healthy_duration(self, store: NodeId) -> Option<Duration> {
        Some(self.now - self.stores.0.get(&store).filter(|_| self.is_up(store))?.healthy_since?)
    }

    pub fn has_lagging_voters(self, store: NodeId) -> bool {
        let lagged_at = self.stores.0.get(&store).and_then(|store| store.lagged_at);
        lagged_at.is_some_and(|time| self.now - time < LAGGING_REPORT_LIFETIME)
    }

    pub fn is_receiving_snapshot(self, store: NodeId) -> bool {
        let received_at = self.stores.0.get(&store).and_then(|store| store.received_snapshot_at);
        received_at.is_some_and(|time| self.now - time < NODE_TIMEOUT)
    }

    pub fn get_latest_report(self, store: NodeId) -> Option<StoreReport> {
        self.stores.0.get(&store).map(|store| store.report)
    }

    pub fn count_regions(self, directory: &Directory) -> RegionCounts {
        let live_stores = directory.list_stores().map(|it| it.info.id).filter(|id| self.is_up(*id));
        let reports = live_stores.filter_map(|store| self.get_latest_report(store));
        let counts = RegionCounts::from_reports(directory.count_regions(), reports);
        let count_below = |voter_count| {
            directory.regions.totals.count_regions(|copyset| {
                copyset.iter().filter(|store| self.is_up(**store)).count() < voter_count
            })
        };
        let without_majority = count_below(2);
        RegionCounts {
            // A hibernated leader stays hibernated when it loses both followers, but serves nothing.
            hibernated: counts.hibernated.min(counts.total.saturating_sub(without_majority)),
            under_replicated: count_below(3),
            without_majority,
            ..counts
        }
    }
}

pub(crate) fn summarize_feeds<'a>(
    feeds: impl Iterator<Item = &'a NamedFeed>,
    current_ts: Timestamp,
) -> FeedSummary {
    let mut summary = FeedSummary::default();
    for shard in feeds.flat_map(|feed| &feed.shards) {
        if shard.failed_ts.is_some() {
            summary.failed_shard_count += 1;
        } else {
            let acknowledged_ms = shard.acknowledged.timestamp.physical_ms();
            summary.lag_ms =
                summary.lag_ms.max(current_ts.physical_ms().saturating_sub(acknowledged_ms));
        }
    }
    summary
}

/// Returns the name of a feed that keeps `point` from rising.
pub(crate) fn find_holding_feed<'a>(
    mut feeds: impl Iterator<Item = &'a NamedFeed>,
    point: CollectionPoint,
) -> Option<Box<str>> {
    let is_holding = |feed: &&NamedFeed| {
        feed.shards.iter().any(|it| it.failed_ts.is_none() && it.retained_ts <= point.history_ts)
    };
    feeds.find(is_holding).map(|feed| feed.name.as_str().into())
}
