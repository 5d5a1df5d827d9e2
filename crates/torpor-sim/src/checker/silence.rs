//! P5: an idle region sends no per-region Raft messages. Its only traffic is the shared checks.
//!
//! Every Raft message needs a cause in the few seconds before it: a write, trouble at the leader,
//! or the return of a replica that missed something. Reads, the loss of a follower and the
//! isolation of the sender are not causes.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, Term};

use super::{CheckResult, Property};
use crate::config::ClusterConfig;
use crate::connectivity::{Connectivity, Timeline};
use crate::history::{History, TrafficKind, TrafficRecord, get_voter_stores};
use crate::node_set::NodeSet;
use crate::time::VirtualTime;

/// The time after its last cause by which a region is silent: 1 s to detect a failure, 2 s to
/// hibernate, and 1 s for an election, a catch-up or a request that waited.
const SETTLE_DURATION: Duration = Duration::from_secs(4);
/// The longest that the lock of a dead coordinator keeps a region with a working leader awake.
const LOCK_LIFETIME: Duration = Duration::from_secs(12);
/// Without faults, a store sends each neighbor one check per round interval, and at most this many
/// more in `SETTLE_DURATION`.
const MAX_CALM_EXTRA_CHECKS: usize = 8;
/// Elections and session resets cause extra rounds, up to this rate.
const MAX_CHECKS_PER_ROUND: usize = 10;

pub(super) fn check_silence(history: &History, config: &ClusterConfig) -> CheckResult {
    let mut regions: Vec<_> = history.regions.iter().map(RegionActivity::new).collect();
    for record in &history.traffic {
        regions[history.get_region_index(record.region)].check_record(&history.timeline, record)?;
    }
    check_shared_traffic(history, config)
}

struct RegionActivity {
    voters: NodeSet,
    leader: (Term, NodeId),
    /// The leader before the last change, and the time of that change.
    previous_leader: (NodeId, VirtualTime),
    last_read: Option<VirtualTime>,
    /// The last write request, or the start of the run.
    last_write: VirtualTime,
    last_lock: Option<VirtualTime>,
    last_message: VirtualTime,
    /// The first message of the current burst, and the last message of the burst before.
    burst_start: VirtualTime,
    previous_burst_end: VirtualTime,
}

impl RegionActivity {
    fn new(region: &RegionDescriptor) -> Self {
        let first_leader = region.voters[0].store;
        Self {
            voters: get_voter_stores(region),
            leader: (Term(0), first_leader),
            previous_leader: (first_leader, VirtualTime(0)),
            last_read: None,
            last_write: VirtualTime(0),
            last_lock: None,
            last_message: VirtualTime(0),
            burst_start: VirtualTime(0),
            previous_burst_end: VirtualTime(0),
        }
    }

    fn check_record(&mut self, timeline: &Timeline, record: &TrafficRecord) -> CheckResult {
        let time = record.time;
        let has_cause = match record.kind {
            TrafficKind::ReadRequest => {
                self.last_read = Some(time);
                true
            }
            TrafficKind::WriteRequest => {
                self.last_write = time;
                true
            }
            TrafficKind::LockRequest => {
                (self.last_write, self.last_lock) = (time, Some(time));
                true
            }
            TrafficKind::ReadMessage => self.last_read.is_some_and(|read_time| {
                let is_connected =
                    |connectivity: &Connectivity| connectivity.is_clique(self.voters);
                timeline.find_interval(read_time, SETTLE_DURATION, time, is_connected).is_none()
            }),
            TrafficKind::LeaderMessage(_) | TrafficKind::OtherMessage => {
                if time - self.last_message > SETTLE_DURATION {
                    (self.burst_start, self.previous_burst_end) = (time, self.last_message);
                }
                self.last_message = time;
                self.has_cause(timeline, record)
            }
        };
        if let TrafficKind::LeaderMessage(term) = record.kind
            && term > self.leader.0
        {
            self.previous_leader = (self.leader.1, time);
            self.leader = (term, record.store);
        }
        if has_cause {
            return Ok(());
        }
        let message = format!(
            "store {} sent a {:?} without a cause; the leader is store {}, and the last write \
             request arrived at {}",
            record.store, record.kind, self.leader.1, self.last_write
        );
        Err(Property::Silence.report(time, record.region, message))
    }

    fn has_cause(&self, timeline: &Timeline, record: &TrafficRecord) -> bool {
        let (now, window_start) = (record.time, record.time - SETTLE_DURATION);
        if self.last_write >= window_start || self.may_hold_lock(timeline, now) {
            return true;
        }
        if self.is_woken_by_isolation(timeline, record) {
            return false;
        }
        // An election does not justify itself: the leader that it replaced must have had trouble.
        let (previous_leader, change_time) = self.previous_leader;
        let leader = if change_time >= window_start { previous_leader } else { self.leader.1 };
        !self.has_working_leader(&timeline.get_throughout(window_start, now), leader)
            || (self.voters - leader)
                .iter()
                .any(|store| self.may_be_behind(timeline, leader, store, now))
    }

    fn may_hold_lock(&self, timeline: &Timeline, now: VirtualTime) -> bool {
        let has_leader = |connectivity: &_| self.has_working_leader(connectivity, self.leader.1);
        self.last_lock.is_some_and(|lock_time| {
            timeline.find_interval(lock_time, LOCK_LIFETIME, now, has_leader).is_none()
        })
    }

    /// Returns whether `leader` reaches one follower and the timestamp service.
    fn has_working_leader(&self, connectivity: &Connectivity, leader: NodeId) -> bool {
        connectivity.find_majorities(self.voters).any(|majority| majority.contains(leader))
            && connectivity.reaches_timestamp_service(leader)
    }

    /// Returns whether `follower` is present, and has had no time to catch up since it last could
    /// have missed a message.
    fn may_be_behind(
        &self,
        timeline: &Timeline,
        leader: NodeId,
        follower: NodeId,
        now: VirtualTime,
    ) -> bool {
        let recent = timeline.get_throughout(now - SETTLE_DURATION, now);
        if recent.absent.contains(follower) || recent.are_connected(leader, follower) {
            return false;
        }
        let is_new_burst = now - self.burst_start < SETTLE_DURATION;
        let last_activity = if is_new_burst { self.previous_burst_end } else { now };
        let last_activity = last_activity.max(self.last_write);
        let is_connected =
            |connectivity: &Connectivity| connectivity.are_connected(leader, follower);
        timeline.find_interval(last_activity, SETTLE_DURATION, now, is_connected).is_none()
    }

    /// Returns whether the sender is isolated, and the region was hibernated when that began.
    fn is_woken_by_isolation(&self, timeline: &Timeline, record: &TrafficRecord) -> bool {
        let is_isolated_since =
            |start| timeline.get_throughout(start, record.time).absent.contains(record.store);
        let earlier_changes = timeline.get_change_times().rev().filter(|time| *time <= record.time);
        let Some(start) = earlier_changes.take_while(|time| is_isolated_since(*time)).last() else {
            return false;
        };
        let quiet_since = start - SETTLE_DURATION;
        self.last_write < quiet_since
            && self.burst_start >= start
            && self.previous_burst_end < quiet_since
            && timeline
                .get_throughout(quiet_since, start - Duration::from_micros(1))
                .is_clique(self.voters)
    }
}

/// Checks that the traffic between two stores does not grow with the number of their regions.
fn check_shared_traffic(history: &History, config: &ClusterConfig) -> CheckResult {
    let round_count = SETTLE_DURATION.div_duration_f64(config.store_tuning.round_interval) as usize;
    let servers = config.get_stores() | NodeSet::MEMBERS;
    let is_calm = |start: VirtualTime, end| {
        history.timeline.get_throughout(start - SETTLE_DURATION, end).is_clique(servers)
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
                end - start < SETTLE_DURATION && (limit > calm_limit || is_calm(start, end))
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
