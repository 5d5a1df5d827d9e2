//! P4: while a region is reachable, its resolved timestamp lags real time by at most 3 seconds.
//!
//! Reachable means that a majority of the replicas run and reach each other, one of them reaches
//! the timestamp service, and one the consumer. The bound applies at every instant at which the
//! same majority has been reachable for the last 3 seconds, whatever happened to the third replica.
//! If the keys changed their replicas in that time, each configuration needs such a majority.

use std::time::Duration;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{KeyRange, NodeId, Timestamp};

use super::spans::Spans;
use super::{CheckResult, Property};
use crate::connectivity::{Connectivity, Timeline};
use crate::coverage::Coverage;
use crate::history::{FeedRecord, History, SubscriptionRecord};
use crate::node_set::{FIRST_CLIENT_ID, NodeSet};
use crate::regions::list_voter_sets;
use crate::time::VirtualTime;

const MAX_LAG: Duration = Duration::from_secs(3);
/// The time that a consumer may take to learn of a new node: five rounds.
const DISCOVERY_DURATION: Duration = Duration::from_millis(500);
/// Lower bounds, whose excesses are only counted. They show the margin.
const COUNTED_LAGS: [(&str, Duration); 4] = [
    ("stalls_above_1000_ms", Duration::from_millis(1000)),
    ("stalls_above_1500_ms", Duration::from_millis(1500)),
    ("stalls_above_2000_ms", Duration::from_millis(2000)),
    ("stalls_above_2500_ms", Duration::from_millis(2500)),
];

pub(super) fn check_resolved_freshness(
    history: &History,
    spans: &Spans,
    initial_servers: NodeSet,
    end_time: VirtualTime,
    coverage: &mut Coverage,
) -> CheckResult {
    let subscriptions = history.subscriptions.iter().filter(|record| record.is_eager);
    let stalls =
        subscriptions.flat_map(|record| collect_stalls(spans, record, initial_servers, end_time));
    let stalls: Vec<_> = stalls.collect();
    for (branch, lag) in COUNTED_LAGS {
        let excesses = stalls.iter().filter_map(|stall| stall.find_excess(history, spans, lag));
        coverage.add_count("reachable", branch, excesses.count() as u64);
    }
    let excesses = stalls
        .iter()
        .filter_map(|stall| Some((stall.find_excess(history, spans, MAX_LAG)?, stall)));
    let Some((reachable_since, stall)) =
        excesses.min_by_key(|(time, stall)| (*time, stall.span.is_none()))
    else {
        return Ok(());
    };
    let message = format!(
        "reachable since {reachable_since}, but consumer {} stayed at {:?} ({}) until {}",
        stall.subscription.node,
        stall.resolved_ts,
        VirtualTime::from_timestamp(stall.resolved_ts),
        stall.end_time,
    );
    let region = stall
        .span
        .map(|span| history.regions.find_owner(&span.start, reachable_since + MAX_LAG).id);
    Err(Property::ResolvedFreshness.report(reachable_since + MAX_LAG, region, message))
}

/// A value that a subscription kept until `end_time`.
struct Stall<'a> {
    subscription: &'a SubscriptionRecord,
    /// Every consumer knows these from its start.
    initial_servers: NodeSet,
    /// `None` for the minimum, which any unreachable region of the subscription may hold back.
    span: Option<&'a KeyRange>,
    resolved_ts: Timestamp,
    received_time: VirtualTime,
    end_time: VirtualTime,
}

fn collect_stalls<'a>(
    spans: &'a Spans,
    subscription: &'a SubscriptionRecord,
    initial_servers: NodeSet,
    end_time: VirtualTime,
) -> Vec<Stall<'a>> {
    // One value for each span, and then the minimum.
    let minimum_index = spans.len();
    let mut values = vec![(subscription.start_ts, subscription.started); minimum_index + 1];
    let updates = subscription.events.iter().flat_map(|(moment, event)| {
        let (indexes, resolved_ts) = match event {
            FeedRecord::Write(_) => (0..0, Timestamp::ZERO),
            FeedRecord::Resolved(ts) => (minimum_index..minimum_index + 1, *ts),
            FeedRecord::RangeResolved(range, ts) => (spans.find_indexes(range), *ts),
        };
        indexes.map(move |index| (index, resolved_ts, moment.time))
    });
    let is_published = |index: &usize| {
        spans.get(*index).is_none_or(|span| !subscription.is_ordered && subscription.overlaps(span))
    };
    let end_time = subscription.ended.unwrap_or(end_time);
    let endings =
        (0..=minimum_index).filter(is_published).map(|index| (index, Timestamp::MAX, end_time));
    let stalls = updates.filter(|(index, ..)| is_published(index)).chain(endings).map(
        |(index, next_ts, end_time)| {
            let (resolved_ts, received_time) = values[index];
            if next_ts > resolved_ts {
                values[index] = (next_ts, end_time);
            }
            Stall {
                subscription,
                initial_servers,
                span: spans.get(index),
                resolved_ts,
                received_time,
                end_time,
            }
        },
    );
    stalls.filter(|stall| stall.end_time - stall.get_start_time() > COUNTED_LAGS[0].1).collect()
}

impl Stall<'_> {
    /// A consumer that asked for a backlog lags by its own choice. Until it has read the backlog,
    /// the bound applies to the time between two values.
    fn get_start_time(&self) -> VirtualTime {
        let value_time = VirtualTime::from_timestamp(self.resolved_ts);
        if value_time < self.subscription.started { self.received_time } else { value_time }
    }

    /// Returns the start of the first interval of `max_lag` in which the value had no reason to stall.
    fn find_excess(
        &self,
        history: &History,
        all_spans: &Spans,
        max_lag: Duration,
    ) -> Option<VirtualTime> {
        let spans = self.span.map_or(&all_spans[..], std::slice::from_ref);
        let stall_start = self.get_start_time();
        let change_times = history
            .timeline
            .get_change_times()
            .chain(history.regions.list_change_times())
            .filter(|time| *time > stall_start);
        let starts =
            change_times.chain([stall_start]).filter(|start| *start + max_lag < self.end_time);
        let is_reachable_from = |start: &VirtualTime| {
            let (consumer, end) = (self.subscription.node, *start + max_lag);
            let connectivity = history.timeline.get_throughout(*start, end);
            let subscribed = spans.iter().filter(|span| self.subscription.overlaps(span));
            let mut owners =
                subscribed.flat_map(|span| history.regions.list_owners(&span.start, *start, end));
            owners.all(|region| are_voters_reachable(&connectivity, region, consumer))
                && reaches_any(
                    &connectivity,
                    consumer,
                    self.list_known_nodes(&history.timeline, *start),
                )
        };
        starts.filter(is_reachable_from).min()
    }

    /// Returns the nodes whose addresses the consumer could have learned by `time`: those that ran
    /// for `DISCOVERY_DURATION` while it reached one that it knew. Without them it can find no other.
    fn list_known_nodes(&self, timeline: &Timeline, time: VirtualTime) -> NodeSet {
        let clients: NodeSet = NodeSet::ALL.iter().filter(|id| id.0 >= FIRST_CLIENT_ID).collect();
        let change_times =
            timeline.get_change_times().take_while(|change| *change + DISCOVERY_DURATION <= time);
        change_times.fold(self.initial_servers, |known_nodes, change_time| {
            let connectivity =
                timeline.get_throughout(change_time, change_time + DISCOVERY_DURATION);
            match reaches_any(&connectivity, self.subscription.node, known_nodes) {
                true => known_nodes | (connectivity.running - clients),
                false => known_nodes,
            }
        })
    }
}

fn reaches_any(connectivity: &Connectivity, consumer: NodeId, nodes: NodeSet) -> bool {
    nodes.iter().any(|node| connectivity.are_connected(node, consumer))
}

fn are_voters_reachable(
    connectivity: &Connectivity,
    region: &RegionDescriptor,
    consumer: NodeId,
) -> bool {
    list_voter_sets(region).all(|voters| is_reachable(connectivity, voters, consumer))
}

fn is_reachable(connectivity: &Connectivity, voters: NodeSet, consumer: NodeId) -> bool {
    // The service takes the median of three clocks, so a wrong one must be outvoted by the others.
    let are_correct = |members| connectivity.correct_clocks.contains_all(members);
    let has_real_time = are_correct(connectivity.members.get_nodes())
        || connectivity.find_member_majorities().any(are_correct);
    has_real_time
        && connectivity.find_majorities(voters).any(|majority| {
            majority.iter().any(|store| connectivity.reaches_timestamp_service(store))
                && majority.iter().any(|store| connectivity.are_connected(store, consumer))
        })
}
