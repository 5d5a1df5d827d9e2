//! P5: an idle region sends no per-region Raft messages. Its only traffic is the shared checks.
//!
//! Every Raft message needs a cause in the few seconds before it: a write, a change of the
//! region, trouble at the leader,
//! or the return of the preferred leader or of a replica that missed something. Reads, the loss of a follower and the
//! isolation of the sender are not causes.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, Term};

use super::{CheckResult, Property};
use crate::config::ClusterConfig;
use crate::connectivity::{Connectivity, Timeline};
use crate::history::{History, TrafficKind, TrafficRecord};
use crate::node_set::NodeSet;
use crate::regions::get_voter_stores;
use crate::time::VirtualTime;

/// The time after its last cause by which a region is silent: 1 s to detect a failure, 2 s to
/// hibernate, and 1 s for an election, a catch-up or a request that waited.
const SETTLE_DURATION: Duration = Duration::from_secs(4);
/// The longest that the lock of a dead coordinator keeps a region with a working leader awake.
const LOCK_LIFETIME: Duration = Duration::from_secs(12);
/// The longest that a change keeps a region awake once all of its nodes are connected.
const CHANGE_DURATION: Duration = Duration::from_secs(6);
/// Leadership returns to no store that has been back for less than this.
const MIN_LEADER_RETURN_DELAY: Duration = Duration::from_secs(1);
/// The time in which a store notices that a neighbor's checks have stopped: three rounds.
const DETECTION_DURATION: Duration = Duration::from_millis(300);
/// A leader need not notice a shorter absence of the preferred leader.
const LEADER_TIMEOUT: Duration = Duration::from_millis(750);
/// Without faults, a store sends each neighbor one check per round interval, and at most this many
/// more in `SETTLE_DURATION`.
const MAX_CALM_EXTRA_CHECKS: usize = 8;
/// Elections and session resets cause extra rounds, up to this rate.
const MAX_CHECKS_PER_ROUND: usize = 10;

pub(super) fn check_silence(history: &History, config: &ClusterConfig) -> CheckResult {
    let mut regions = BTreeMap::new();
    let mut changes = history.regions.get_changes().iter().peekable();
    for record in &history.traffic {
        while let Some((_, descriptor)) = changes.next_if(|(time, _)| *time <= record.time) {
            regions
                .entry(descriptor.id)
                .or_insert_with(|| RegionActivity::new(descriptor))
                .set_descriptor(descriptor);
        }
        // A probe names a region that does not exist.
        if let Some(activity) = regions.get_mut(&record.region) {
            activity.check_record(&history.timeline, record)?;
        }
    }
    let returns = regions.values().flat_map(|activity| &activity.returns).copied();
    check_shared_traffic(history, config, &Vec::from_iter(returns))
}

/// What has happened in one region so far. Every earlier message had a cause.
struct RegionActivity {
    voters: NodeSet,
    preferred_leader: NodeId,
    /// Every store that has had a replica.
    stores: NodeSet,
    term: Term,
    leader: NodeId,
    /// Each earlier leader, with the time at which the next one appeared.
    replaced_leaders: Vec<(NodeId, VirtualTime)>,
    /// Each return of leadership to the preferred leader, with the voters at that time.
    returns: Vec<(VirtualTime, NodeSet)>,
    last_read: Option<VirtualTime>,
    /// The last write request, or the start of the run.
    last_write: VirtualTime,
    last_lock: Option<VirtualTime>,
    last_change: Option<VirtualTime>,
    /// The last Raft message from each voter.
    last_messages: BTreeMap<NodeId, VirtualTime>,
    /// Of every Raft message, in ascending order.
    message_times: Vec<VirtualTime>,
}

impl RegionActivity {
    fn new(region: &RegionDescriptor) -> Self {
        Self {
            voters: get_voter_stores(region),
            preferred_leader: region.voters[0].store,
            stores: NodeSet::EMPTY,
            term: Term(0),
            leader: region.voters[0].store,
            replaced_leaders: Vec::new(),
            returns: Vec::new(),
            last_read: None,
            last_write: VirtualTime(0),
            last_lock: None,
            last_change: None,
            last_messages: BTreeMap::new(),
            message_times: Vec::new(),
        }
    }

    fn set_descriptor(&mut self, region: &RegionDescriptor) {
        (self.voters, self.preferred_leader) = (get_voter_stores(region), region.voters[0].store);
        self.stores = region.list_peers().fold(self.stores, |stores, peer| stores | peer.store);
    }

    fn check_record(&mut self, timeline: &Timeline, record: &TrafficRecord) -> CheckResult {
        let time = record.time;
        match record.kind {
            TrafficKind::ReadRequest => self.last_read = Some(time),
            TrafficKind::WriteRequest => self.last_write = time,
            TrafficKind::ReserveRequest => (self.last_write, self.last_read) = (time, Some(time)),
            TrafficKind::Change => self.last_change = Some(time),
            TrafficKind::LockRequest => (self.last_write, self.last_lock) = (time, Some(time)),
            TrafficKind::ReadMessage if self.may_have_read(timeline, time) => {}
            TrafficKind::LeaderMessage(_) | TrafficKind::OtherMessage
                if self.has_cause(timeline, record) =>
            {
                self.record_message(record);
            }
            kind => {
                let message = format!(
                    "store {} sent a {kind:?} without a cause; the leader is store {}, and the \
                     last write request arrived at {}",
                    record.store, self.leader, self.last_write
                );
                return Err(Property::Silence.report(time, record.region, message));
            }
        }
        Ok(())
    }

    fn record_message(&mut self, record: &TrafficRecord) {
        self.message_times.push(record.time);
        self.last_messages.insert(record.store, record.time);
        if let TrafficKind::LeaderMessage(term) = record.kind
            && term > self.term
        {
            if record.store == self.preferred_leader && record.store != self.leader {
                self.returns.push((record.time, self.voters));
            }
            self.replaced_leaders.push((self.leader, record.time));
            (self.term, self.leader) = (term, record.store);
        }
    }

    fn has_cause(&self, timeline: &Timeline, record: &TrafficRecord) -> bool {
        let (now, window_start) = (record.time, record.time - SETTLE_DURATION);
        if self.last_write >= window_start
            || self.may_hold_lock(timeline, now)
            || self.may_be_changing(timeline, now)
        {
            return true;
        }
        if self.is_woken_by_isolation(timeline, record) {
            return false;
        }
        let recent = timeline.get_throughout(window_start, now);
        let replaced =
            self.replaced_leaders.iter().rev().take_while(|(_, end)| *end >= window_start);
        let mut leaders = replaced.map(|(store, _)| *store).chain([self.leader]);
        // A follower that is absent does not keep the others awake.
        let mut followers = (self.voters - self.leader - (recent.absent - record.store)).iter();
        leaders.any(|leader| {
            !self.is_leader_untroubled(&recent, leader)
                || self.may_return_leadership(timeline, leader, now)
        }) || followers.any(|follower| self.may_be_behind(timeline, follower, now))
    }

    /// Returns whether the preferred leader has been back for long enough to lead again.
    fn may_return_leadership(&self, timeline: &Timeline, leader: NodeId, now: VirtualTime) -> bool {
        let start = now - SETTLE_DURATION - MIN_LEADER_RETURN_DELAY;
        let is_connected = |connectivity: &Connectivity| {
            connectivity.running.contains(self.preferred_leader)
                && !connectivity.absent.contains(self.preferred_leader)
        };
        leader != self.preferred_leader
            && (timeline.find_interval(start, MIN_LEADER_RETURN_DELAY, now, is_connected).is_some()
                || has_only_short_interruptions(timeline, now, is_connected))
    }

    fn may_have_read(&self, timeline: &Timeline, now: VirtualTime) -> bool {
        let is_connected = |connectivity: &Connectivity| connectivity.is_clique(self.stores);
        self.last_read.is_some_and(|read_time| {
            timeline.find_interval(read_time, SETTLE_DURATION, now, is_connected).is_none()
        })
    }

    /// A change ends only when every replica knows of it, those that it removed included.
    fn may_be_changing(&self, timeline: &Timeline, now: VirtualTime) -> bool {
        let is_connected = |connectivity: &Connectivity| {
            connectivity.is_clique(self.stores | connectivity.members.get_nodes())
        };
        self.last_change.is_some_and(|change_time| {
            timeline.find_interval(change_time, CHANGE_DURATION, now, is_connected).is_none()
        })
    }

    fn may_hold_lock(&self, timeline: &Timeline, now: VirtualTime) -> bool {
        let can_resolve = |connectivity: &Connectivity| {
            self.is_leader_untroubled(connectivity, self.leader)
                && connectivity.reaches_timestamp_service(self.leader)
        };
        self.last_lock.is_some_and(|lock_time| {
            timeline.find_interval(lock_time, LOCK_LIFETIME, now, can_resolve).is_none()
        })
    }

    /// Returns whether `leader` reaches a follower, and is as well placed for timestamps as any
    /// store. So neither a failover nor an outage of the timestamp service justifies an election.
    /// In an outage the leader suspects itself, so one follower that it cannot reach is a majority.
    fn is_leader_untroubled(&self, connectivity: &Connectivity, leader: NodeId) -> bool {
        connectivity.find_majorities(self.voters).any(|majority| majority.contains(leader))
            && connectivity.unimpaired.contains(leader)
            && (connectivity.reaches_timestamp_service(leader)
                || connectivity.are_links_healthy(self.voters))
    }

    /// Returns whether `follower` has had no time to catch up since the region was last active.
    fn may_be_behind(&self, timeline: &Timeline, follower: NodeId, now: VirtualTime) -> bool {
        let is_connected =
            |connectivity: &Connectivity| connectivity.are_connected(self.leader, follower);
        let last_activity =
            self.message_times.last().map_or(self.last_write, |time| self.last_write.max(*time));
        !is_connected(&timeline.get_throughout(now - SETTLE_DURATION, now))
            && timeline.find_interval(last_activity, SETTLE_DURATION, now, is_connected).is_none()
    }

    /// A store cannot know of its isolation at `start` at once. So a leader may still begin a return
    /// of leadership, and any replica may answer a message that was sent in time to reach it.
    fn had_message_due(&self, timeline: &Timeline, store: NodeId, start: VirtualTime) -> bool {
        let previous_message_time = self.message_times.iter().rfind(|time| **time <= start);
        (store == self.leader && self.may_return_leadership(timeline, self.leader, start))
            || previous_message_time.is_some_and(|time| start - *time <= DETECTION_DURATION)
    }

    /// Returns whether the sender is isolated, and its replica was hibernated when that began.
    fn is_woken_by_isolation(&self, timeline: &Timeline, record: &TrafficRecord) -> bool {
        let is_isolated_since =
            |start| timeline.get_throughout(start, record.time).absent.contains(record.store);
        let earlier_changes = timeline.get_change_times().rev().filter(|time| *time <= record.time);
        let Some(start) = earlier_changes.take_while(|time| is_isolated_since(*time)).last() else {
            return false;
        };
        if record.time - start < DETECTION_DURATION
            && self.had_message_due(timeline, record.store, start)
        {
            return false;
        }
        let quiet_since = start - SETTLE_DURATION;
        let before = timeline.get_throughout(quiet_since, start - Duration::from_micros(1));
        self.last_write < quiet_since
            && self.last_messages.get(&record.store).is_none_or(|time| *time < quiet_since)
            && before.is_clique(self.voters | before.members.get_nodes())
    }
}

/// Returns whether `is_connected` holds at both ends of the `MIN_LEADER_RETURN_DELAY` before `now`,
/// and every interruption between them is shorter than `LEADER_TIMEOUT`.
fn has_only_short_interruptions(
    timeline: &Timeline,
    now: VirtualTime,
    is_connected: impl Fn(&Connectivity) -> bool,
) -> bool {
    let start = now - MIN_LEADER_RETURN_DELAY;
    let is_connected_at = |time| is_connected(&timeline.get_throughout(time, time));
    let list_changes =
        |from, until| timeline.get_change_times().filter(move |time| (from..until).contains(time));
    is_connected_at(start)
        && is_connected_at(now)
        && list_changes(start, now)
            .all(|time| list_changes(time, time + LEADER_TIMEOUT).any(is_connected_at))
}

/// Checks that the traffic between two stores does not grow with the number of their regions.
fn check_shared_traffic(
    history: &History,
    config: &ClusterConfig,
    returns: &[(VirtualTime, NodeSet)],
) -> CheckResult {
    let round_count = SETTLE_DURATION.div_duration_f64(config.store_tuning.round_interval) as usize;
    let is_calm = |stores: NodeSet, start: VirtualTime, end| {
        let connectivity = history.timeline.get_throughout(start - SETTLE_DURATION, end);
        let mut change_times = history
            .traffic
            .iter()
            .filter(|record| record.kind == TrafficKind::Change)
            .map(|record| record.time);
        let mut break_times = history.session_breaks.iter();
        // Leadership returns `leader_return_delay` after a fault, which adds rounds at the voters.
        let mut shared_returns =
            returns.iter().filter(|(_, voters)| !(*voters & stores).is_empty());
        !shared_returns.any(|(time, _)| (start..=end).contains(time))
            && connectivity.is_faultless
            && !break_times.any(|time| (start - SETTLE_DURATION..=end).contains(time))
            && connectivity
                .is_clique(config.get_initial_stores() | connectivity.members.get_nodes())
            && !change_times.any(|time| (start - CHANGE_DURATION..=end).contains(&time))
    };
    let mut send_times = BTreeMap::<_, Vec<_>>::new();
    for &(time, from, to) in &history.checks {
        send_times.entry((from, to)).or_default().push(time);
    }
    let calm_limit = round_count + MAX_CALM_EXTRA_CHECKS;
    for ((from, to), times) in send_times {
        for limit in [calm_limit, round_count * MAX_CHECKS_PER_ROUND] {
            let mut windows = times.windows(limit + 1).map(|window| (window[0], window[limit]));
            let is_excessive = |&(start, end): &(_, VirtualTime)| {
                end - start < SETTLE_DURATION
                    && (limit > calm_limit || is_calm([from, to].into(), start, end))
            };
            if let Some((start, end)) = windows.find(is_excessive) {
                let message =
                    format!("store {from} sent over {limit} checks to store {to} since {start}");
                return Err(Property::Silence.report(end, None, message));
            }
        }
    }
    Ok(())
}
