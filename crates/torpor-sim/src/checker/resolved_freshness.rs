//! P4: while a region is reachable, its resolved timestamp lags real time by at most 3 seconds.
//!
//! Reachable means that a majority of the replicas run and reach each other, one of them reaches
//! the timestamp service, and one the consumer. The bound applies at every instant at which the
//! same majority has been reachable for the last 3 seconds, whatever happened to the third replica.

use std::time::Duration;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, Timestamp};

use super::{CheckResult, Property};
use crate::connectivity::Connectivity;
use crate::coverage::Coverage;
use crate::history::{FeedRecord, History, SubscriptionRecord, get_voter_stores};
use crate::node_set::NodeSet;
use crate::time::VirtualTime;

const MAX_LAG: Duration = Duration::from_secs(3);
/// Lower bounds, whose excesses are only counted. They show the margin.
const COUNTED_LAGS: [(&str, Duration); 4] = [
    ("stalls_above_1000_ms", Duration::from_millis(1000)),
    ("stalls_above_1500_ms", Duration::from_millis(1500)),
    ("stalls_above_2000_ms", Duration::from_millis(2000)),
    ("stalls_above_2500_ms", Duration::from_millis(2500)),
];

pub(super) fn check_resolved_freshness(
    history: &History,
    end_time: VirtualTime,
    coverage: &mut Coverage,
) -> CheckResult {
    let subscriptions = history.subscriptions.iter().filter(|record| record.is_eager);
    let stalls = subscriptions.flat_map(|record| collect_stalls(history, record, end_time));
    let stalls: Vec<_> = stalls.collect();
    for (branch, lag) in COUNTED_LAGS {
        let excesses = stalls.iter().filter_map(|stall| stall.find_excess(history, lag));
        coverage.add_count("reachable", branch, excesses.count() as u64);
    }
    let excesses =
        stalls.iter().filter_map(|stall| Some((stall.find_excess(history, MAX_LAG)?, stall)));
    let Some((reachable_since, stall)) =
        excesses.min_by_key(|(time, stall)| (*time, stall.region.is_none()))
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
    let region = stall.region.map(|region| region.id);
    Err(Property::ResolvedFreshness.report(reachable_since + MAX_LAG, region, message))
}

/// A value that a subscription kept until `end_time`.
struct Stall<'a> {
    subscription: &'a SubscriptionRecord,
    /// `None` for the minimum, which any unreachable region of the subscription may hold back.
    region: Option<&'a RegionDescriptor>,
    resolved_ts: Timestamp,
    received_time: VirtualTime,
    end_time: VirtualTime,
}

fn collect_stalls<'a>(
    history: &'a History,
    subscription: &'a SubscriptionRecord,
    end_time: VirtualTime,
) -> Vec<Stall<'a>> {
    // One value for each region, and then the minimum.
    let minimum_index = history.regions.len();
    let mut values = vec![(subscription.start_ts, subscription.started); minimum_index + 1];
    let updates = subscription.events.iter().filter_map(|(moment, event)| match *event {
        FeedRecord::Write(_) => None,
        FeedRecord::Resolved(ts) => Some((minimum_index, ts, moment.time)),
        FeedRecord::RegionResolved(index, ts) => Some((index, ts, moment.time)),
    });
    let is_published = |index: &usize| {
        let region = history.regions.get(*index);
        region.is_none_or(|region| !subscription.is_ordered && subscription.overlaps(&region.range))
    };
    let end_time = subscription.ended.unwrap_or(end_time);
    let endings =
        (0..=minimum_index).filter(is_published).map(|index| (index, Timestamp::MAX, end_time));
    let stalls = updates.chain(endings).map(|(index, next_ts, end_time)| {
        let (resolved_ts, received_time) = values[index];
        if next_ts > resolved_ts {
            values[index] = (next_ts, end_time);
        }
        Stall {
            subscription,
            region: history.regions.get(index),
            resolved_ts,
            received_time,
            end_time,
        }
    });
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
    fn find_excess(&self, history: &History, max_lag: Duration) -> Option<VirtualTime> {
        let regions = self.region.map_or(&history.regions[..], std::slice::from_ref);
        history.timeline.find_interval(
            self.get_start_time(),
            max_lag,
            self.end_time,
            |connectivity| {
                let mut subscribed =
                    regions.iter().filter(|region| self.subscription.overlaps(&region.range));
                subscribed.all(|region| is_reachable(connectivity, region, self.subscription.node))
            },
        )
    }
}

fn is_reachable(connectivity: &Connectivity, region: &RegionDescriptor, consumer: NodeId) -> bool {
    // The service takes the median of three clocks, so a wrong one must be outvoted by the others.
    let correct_members = connectivity.correct_clocks & NodeSet::MEMBERS;
    let has_real_time = correct_members == NodeSet::MEMBERS
        || connectivity
            .find_majorities(NodeSet::MEMBERS)
            .any(|pair| correct_members.contains_all(pair));
    has_real_time
        && connectivity.find_majorities(get_voter_stores(region)).any(|majority| {
            majority.iter().any(|store| connectivity.reaches_timestamp_service(store))
                && majority.iter().any(|store| connectivity.are_connected(store, consumer))
        })
}
