//! Grants one region its budgets, and charges its messages.

use std::time::Duration;

use torpor_proto::region::RegionDescriptor;
use torpor_proto::txn::{Mutation, slice_mutations};
use torpor_proto::{KeyRange, NodeId, Term};

use super::budget::{Budgets, Cause, HIBERNATION_DURATION};
use super::obstacles::{Obstacles, has_majority, has_relayed_successor};
use crate::checker::{CheckResult, Property};
use crate::config::ClusterConfig;
use crate::connectivity::{Connectivity, Timeline};
use crate::coverage::Coverage;
use crate::history::{History, TrafficKind, TrafficRecord};
use crate::node_set::NodeSet;
use crate::regions::get_voter_stores;
use crate::time::VirtualTime;

/// Leadership returns to no store that has been back for less than this.
const MIN_LEADER_RETURN_DELAY: Duration = Duration::from_secs(1);
/// The time in which a store notices that a neighbor's checks have stopped: three rounds.
const DETECTION_DURATION: Duration = Duration::from_millis(300);
/// A store need not notice a shorter absence of a neighbor, nor a shorter presence.
const LEADER_TIMEOUT: Duration = Duration::from_millis(750);
/// A store can count as slow for this long after a stall: 1.5 s for its samples to age, and 4 s for the verdict.
const SLOW_VERDICT_DURATION: Duration = Duration::from_millis(5500);
/// A snapshot's bytes for each transaction besides its keys and values: the header and the retry record.
const TXN_OVERHEAD_BYTES: usize = 300;
/// A region is probed once it has had no write, election or fault of its voters for this long.
const PROBE_IDLE_DURATION: Duration = Duration::from_secs(4);
/// The made-up messages, each with the counter of its acceptances.
pub(super) const PROBES: [(&str, TrafficKind); 2] = [
    ("accepted_append_probes", TrafficKind::LeaderMessage(Term(0))),
    ("accepted_election_probes", TrafficKind::ElectionRequest),
];

#[derive(Clone)]
pub(super) struct RegionActivity<'a> {
    history: &'a History,
    config: &'a ClusterConfig,
    descriptor: &'a RegionDescriptor,
    /// The range before the last change.
    previous_range: &'a KeyRange,
    term: Term,
    leader: NodeId,
    budgets: Budgets,
    obstacles: Obstacles,
    /// The stores of the replicas, and of removed ones that may not know it.
    stores: NodeSet,
    /// Those of `stores` that are not connected to the leader.
    disconnected_stores: NodeSet,
    /// Those of `stores` that were disconnected during some work, and have had no time to catch up.
    lagging_stores: NodeSet,
    /// The leaders that have caused a budget since the last change of connectivity.
    troubled_leaders: NodeSet,
    /// The stores that have sent a message since the last transfer began.
    transfer_stores: NodeSet,
    /// The stores that are down or isolated.
    absent_stores: NodeSet,
    /// Each store that became absent without any work, with the time from which it must be silent.
    silent_stores: Vec<(NodeId, VirtualTime)>,
    /// The pulls and chunks since the last grant, and their limit once one has needed it.
    snapshot_message_count: usize,
    max_snapshot_message_count: usize,
    /// A snapshot has been offered for the current work. Otherwise a full disk refuses nothing.
    has_snapshot_offer: bool,
    last_message_time: VirtualTime,
    first_probe_time: VirtualTime,
    /// Each return of leadership to the preferred leader, with the voters at that time.
    pub returns: Vec<(VirtualTime, NodeSet)>,
}

impl<'a> RegionActivity<'a> {
    pub fn new(
        history: &'a History,
        config: &'a ClusterConfig,
        descriptor: &'a RegionDescriptor,
    ) -> Self {
        Self {
            history,
            config,
            descriptor,
            previous_range: &descriptor.range,
            term: Term(0),
            leader: descriptor.voters[0].store,
            budgets: Budgets::new(config.store_tuning.leader_return_delay),
            obstacles: Obstacles::default(),
            stores: NodeSet::EMPTY,
            disconnected_stores: NodeSet::EMPTY,
            lagging_stores: NodeSet::EMPTY,
            troubled_leaders: NodeSet::EMPTY,
            transfer_stores: NodeSet::EMPTY,
            absent_stores: NodeSet::EMPTY,
            silent_stores: Vec::new(),
            snapshot_message_count: 0,
            max_snapshot_message_count: 0,
            has_snapshot_offer: false,
            last_message_time: VirtualTime(0),
            first_probe_time: VirtualTime(0),
            returns: Vec::new(),
        }
    }

    fn advance_time(&mut self, now: VirtualTime) {
        if self.budgets.has_work() {
            self.lagging_stores = self.lagging_stores | self.disconnected_stores;
        }
        let mut obstacles = self.obstacles;
        obstacles.has_full_disk &= self.has_snapshot_offer;
        self.budgets.advance_time(now, obstacles);
        if !self.budgets.has_work() {
            self.has_snapshot_offer = false;
            self.lagging_stores = self.lagging_stores & self.disconnected_stores;
            self.stores = self.lagging_stores | self.get_peer_stores();
            self.disconnected_stores = self.disconnected_stores & self.stores;
        }
    }

    fn get_peer_stores(&self) -> NodeSet {
        self.descriptor.list_peers().map(|peer| peer.store).collect()
    }

    fn grant_budget(&mut self, cause: Cause) {
        self.budgets.grant_budget(cause);
        self.snapshot_message_count = 0;
        if matches!(cause, Cause::Change | Cause::LostLeader | Cause::SlowLeader) {
            self.budgets.grant_budget(Cause::ReturningLeader);
        }
    }

    pub fn may_hold_lock(&mut self, range: &KeyRange, now: VirtualTime) -> bool {
        self.advance_time(now);
        self.budgets.is_open(Cause::Lock)
            && [self.previous_range, &self.descriptor.range]
                .iter()
                .any(|it| it.contains_range(range))
    }

    pub fn handle_descriptor(
        &mut self,
        now: VirtualTime,
        descriptor: &'a RegionDescriptor,
        has_lock: bool,
    ) {
        self.advance_time(now);
        (self.previous_range, self.descriptor) = (&self.descriptor.range, descriptor);
        self.stores = self.stores | self.get_peer_stores();
        self.grant_budget(Cause::Change);
        if has_lock {
            self.grant_budget(Cause::Lock);
        }
        self.update_obstacles(now);
    }

    pub fn handle_connectivity(&mut self, now: VirtualTime) {
        self.advance_time(now);
        let timeline = &self.history.timeline;
        let [previous, current] =
            [now - Duration::from_micros(1), now].map(|time| timeline.get_throughout(time, time));
        self.update_silent_stores(now, current.absent);
        let has_returned = |store| {
            (self.stores - store).iter().any(|peer| {
                previous.are_separated(store, peer) && !current.are_separated(store, peer)
            })
        };
        // A store that resumes answers the messages that it has kept, even if it is isolated by then.
        let resumed_stores = self.lagging_stores & (previous.stalled - current.stalled);
        self.silent_stores.retain(|(store, _)| !resumed_stores.contains(*store));
        if !resumed_stores.is_empty() || self.lagging_stores.iter().any(has_returned) {
            self.grant_budget(Cause::ReturningReplica);
        }
        if self.obstacles.is_return_blocked {
            self.budgets.grant_budget(Cause::ReturningLeader);
        }
        // Any fault can restart the delay before the preferred leader is trusted.
        let recovered_stores =
            timeline.get_throughout(now - SLOW_VERDICT_DURATION, now).stalled - current.stalled;
        let mut return_start = now;
        if recovered_stores.contains(self.descriptor.voters[0].store) {
            let covered_duration = 2 * self.config.store_tuning.leader_return_delay;
            return_start = now + SLOW_VERDICT_DURATION.saturating_sub(covered_duration);
        }
        self.budgets.restart_durations(return_start, |cause| cause == Cause::ReturningLeader);
        self.troubled_leaders = NodeSet::EMPTY;
        self.update_obstacles(now);
    }

    /// The old disk can undo the leader's election, so the next leader need not have a higher term.
    pub fn handle_restored_disk(&mut self, node: NodeId) {
        if node == self.leader {
            self.term = Term(0);
        }
    }

    /// An isolated store wakes no region. It cannot know of its isolation at once, so a leader may still
    /// begin a return of leadership, and any replica may answer a message that was sent in time.
    /// After another fault among the voters, one suspicion can complete a majority against the leader.
    fn update_silent_stores(&mut self, now: VirtualTime, absent_stores: NodeSet) {
        self.silent_stores.retain(|(store, _)| absent_stores.contains(*store));
        let active_stores = match self.budgets.list_work().collect::<Vec<_>>()[..] {
            [] => NodeSet::EMPTY,
            [Cause::Transfer] => self.transfer_stores,
            _ => NodeSet::ALL,
        };
        for store in ((self.stores & absent_stores) - self.absent_stores - active_stores).iter() {
            let before = self
                .history
                .timeline
                .get_throughout(now - LEADER_TIMEOUT, now - Duration::from_micros(1));
            let has_message_due = now - self.last_message_time <= DETECTION_DURATION
                || (store == self.leader && self.may_return_leadership(now))
                || !before.is_clique(get_voter_stores(self.descriptor));
            self.silent_stores.push((store, now + DETECTION_DURATION * has_message_due.into()));
        }
        self.absent_stores = absent_stores;
    }

    fn update_obstacles(&mut self, now: VirtualTime) {
        let [recent, current] =
            [now - LEADER_TIMEOUT, now].map(|it| self.history.timeline.get_throughout(it, now));
        let is_disconnected = |store: &NodeId| !current.are_connected(self.leader, *store);
        self.disconnected_stores = self.stores.iter().filter(is_disconnected).collect();
        self.obstacles = Obstacles::new(&current, self.descriptor, self.leader, self.stores);
        // A suspicion outlasts its fault, so two faults that do not overlap can depose a leader.
        let is_lost = self.obstacles.is_leader_lost
            || !has_majority(&recent, self.descriptor, self.leader)
            || has_relayed_successor(&current, self.descriptor, self.leader);
        if (is_lost || self.obstacles.is_leader_slow)
            && !self.troubled_leaders.contains(self.leader)
        {
            self.troubled_leaders = self.troubled_leaders | self.leader;
            self.grant_budget(if is_lost { Cause::LostLeader } else { Cause::SlowLeader });
        }
    }

    pub fn check_record(&mut self, record: &TrafficRecord) -> CheckResult {
        self.advance_time(record.time);
        let (causes, probe_delay_secs): (&[_], _) = match record.kind {
            TrafficKind::ReadRequest => (&[Cause::Read], 0),
            TrafficKind::WriteRequest => (&[Cause::Write], 4),
            TrafficKind::ReserveRequest => (&[Cause::Write, Cause::ReservedRead], 4),
            TrafficKind::Change => (&[Cause::Change], 6),
            TrafficKind::LockRequest => (&[Cause::Lock], 12),
            _ if self.charge_message(record) => return Ok(()),
            kind => {
                let message = format!(
                    "store {} sent a {kind:?} without a budget; the leader is store {}{}",
                    record.store, self.leader, self.budgets
                );
                return Err(Property::Silence.report(record.time, record.region, message));
            }
        };
        for &cause in causes {
            if cause == Cause::Read {
                self.budgets.grant_budget(cause);
            } else {
                self.silent_stores.retain(|(store, _)| *store != record.store);
                self.grant_budget(cause);
            }
        }
        self.delay_probes(record.time + Duration::from_secs(probe_delay_secs));
        Ok(())
    }

    /// Returns whether a budget has paid for the message.
    fn charge_message(&mut self, record: &TrafficRecord) -> bool {
        let TrafficRecord { time: now, store: sender, kind, .. } = *record;
        if kind == TrafficKind::ReadMessage {
            return self.budgets.charge_cause(Cause::Read)
                || self.budgets.charge_cause(Cause::ReservedRead);
        }
        if self.silent_stores.iter().any(|(store, start)| *store == sender && *start < now) {
            return false;
        }
        if kind == TrafficKind::ElectionRequest {
            self.start_permitted_transfer(now);
        }
        self.has_snapshot_offer |= kind == TrafficKind::SnapshotOffer;
        let is_paid = (kind == TrafficKind::SnapshotMessage && self.charge_snapshot(now))
            || self.budgets.charge_work();
        // A fault that a message has triggered has the same time, but does not stop that message.
        for (_, start) in self.silent_stores.iter_mut().filter(|(_, start)| *start == now) {
            *start = now + DETECTION_DURATION;
        }
        (self.last_message_time, self.transfer_stores) = (now, self.transfer_stores | sender);
        self.lagging_stores = self.lagging_stores | self.disconnected_stores;
        if let TrafficKind::LeaderMessage(term) = kind
            && term > self.term
            && is_paid
        {
            if sender == self.descriptor.voters[0].store && sender != self.leader {
                self.returns.push((now, get_voter_stores(self.descriptor)));
            }
            (self.term, self.leader) = (term, sender);
            self.delay_probes(now + PROBE_IDLE_DURATION);
            self.update_obstacles(now);
        }
        is_paid
    }

    fn start_permitted_transfer(&mut self, now: VirtualTime) {
        if !self.budgets.is_open(Cause::Transfer)
            && (self.budgets.charge_cause(Cause::SlowLeader)
                || (self.may_return_leadership(now)
                    && self.budgets.charge_cause(Cause::ReturningLeader)))
        {
            self.budgets.grant_budget(Cause::Transfer);
            self.transfer_stores = NodeSet::EMPTY;
        }
    }

    /// The size of the region's data bounds the pulls and chunks for one grant. The other messages of
    /// that work can follow the last chunk.
    fn charge_snapshot(&mut self, now: VirtualTime) -> bool {
        if self.snapshot_message_count >= self.max_snapshot_message_count {
            let parts = self
                .history
                .txns
                .iter()
                .map(|it| slice_mutations(&it.mutations, &self.descriptor.range));
            let count_bytes = |part: &[Mutation]| {
                TXN_OVERHEAD_BYTES + part.iter().map(Mutation::count_bytes).sum::<usize>()
            };
            let bytes: usize = parts.filter(|part| !part.is_empty()).map(count_bytes).sum();
            // Like every step, each pull and its chunk are allowed twice.
            self.max_snapshot_message_count =
                4 * (1 + bytes / self.config.store_tuning.snapshot_chunk_bytes);
        }
        self.snapshot_message_count += 1;
        let is_paid = self.budgets.has_work()
            && self.snapshot_message_count <= self.max_snapshot_message_count;
        self.budgets.restart_durations(now, |cause| is_paid && cause != Cause::Read);
        is_paid
    }

    /// Returns whether the preferred leader has been back for long enough to lead again.
    fn may_return_leadership(&self, now: VirtualTime) -> bool {
        let (timeline, preferred_leader) =
            (&self.history.timeline, self.descriptor.voters[0].store);
        if self.leader == preferred_leader {
            return false;
        }
        let start = now - HIBERNATION_DURATION - MIN_LEADER_RETURN_DELAY;
        let is_connected = |connectivity: &Connectivity| {
            connectivity.running.contains(preferred_leader)
                && !connectivity.absent.contains(preferred_leader)
        };
        timeline.find_interval(start, MIN_LEADER_RETURN_DELAY, now, is_connected).is_some()
            || has_only_short_interruptions(timeline, now, is_connected)
    }

    fn delay_probes(&mut self, time: VirtualTime) {
        self.first_probe_time = self.first_probe_time.max(time);
    }

    /// Measures this checker: counts whether it would accept a made-up message from the leader, if the
    /// region is idle and its voters reach each other and the timestamp service.
    pub fn count_probe(&self, now: VirtualTime, coverage: &mut Coverage) {
        let recent = self.history.timeline.get_throughout(now - PROBE_IDLE_DURATION, now);
        let voters = get_voter_stores(self.descriptor);
        if now >= self.first_probe_time
            && recent.is_clique(voters)
            && voters.iter().all(|voter| recent.reaches_timestamp_service(voter))
        {
            coverage.add_count("silence", "probes", 1);
            for (branch, kind) in PROBES {
                let probe = TrafficRecord {
                    time: now,
                    region: self.descriptor.id,
                    store: self.leader,
                    kind,
                };
                coverage.add_count(
                    "silence",
                    branch,
                    self.clone().check_record(&probe).is_ok().into(),
                );
            }
        }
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
