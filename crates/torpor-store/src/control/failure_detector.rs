//! Decides which neighbors answer, and whether this store is healthy.
//!
//! It waits for no worker and no disk, so a busy store is not taken for a dead one. It measures *running
//! time*, which advances by bounded steps, so a store that was paused does not blame its neighbors.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_flow::{SLOW_LATENCY, SlownessDetector};
use torpor_proto::check::{
    CheckMessage, DiskState, Health, LinkState, Probation, Probe, StoreStatus,
};
use torpor_proto::slowness::{Slowness, StoreSpeed};
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use super::confirmed_age::ConfirmedAge;
use super::saturation::SaturationDetector;
use crate::liveness::{
    Liveness, LoadDelays, NeighborLiveness, SATURATED_TIMEOUT_FACTOR, is_delay_shared,
};
use crate::{StoreConfig, Tuning};

/// A neighbor whose sessions keep ending before they are established does not answer.
const MAX_UNESTABLISHED_SESSIONS: u32 = 2;
/// A session is established when it has carried all of the neighbor's claims, and the neighbor has
/// answered a message that was sent this many intervals after the session began.
const ESTABLISHMENT_ROUNDS: u32 = 2;
/// Bounds the probation of a store whose leaders stall again whenever they return.
const MAX_PROBATION_DOUBLINGS: u32 = 6;
/// The first round trip after an outage can measure that outage.
const MAX_SLOW_RETURNS: u32 = 1;
/// A disk counts as slow for this long after a late probe. Several probes in a row can be prompt by chance.
const SLOW_DISK_DURATION: Duration = Duration::from_secs(2);
/// A log sync is as slow as a neighbor's while its wait is at most this many times that neighbor's delay.
const MAX_SYNC_DELAY_RATIO: u32 = 3;

/// All times are running times.
#[derive(Default)]
struct Neighbor {
    /// When its latest message arrived. `None` after a refused connection.
    heard_at: Option<Duration>,
    /// The `sent_at` of that message, on the neighbor's clock.
    probe_sent_at: Option<Duration>,
    /// When the newest message that it has answered was sent.
    answered_at: Duration,
    round_trips: SlownessDetector,
    /// How often it has begun to answer again since the last round trip that was not slow.
    slow_return_count: u32,
    /// A maximum that decays with each sample.
    round_trip: Duration,
    liveness: NeighborLiveness,
    speed: StoreSpeed,
    saturation: SaturationDetector,
    /// The sessions that began since the last established one.
    unestablished_session_count: u32,
    session_started_at: Duration,
    round_ts: Timestamp,
    confirmed_age: ConfirmedAge,
    health_changed_at: Duration,
    /// When this store first received a timestamp while the neighbor said that it had none.
    starved_since: Option<Duration>,
}

impl Neighbor {
    /// Silence shows a crash or a pause. Unanswered messages show a partition in one direction.
    fn get_deadline(&self, tuning: &Tuning) -> Duration {
        let silence_deadline = self.heard_at.map(|time| time + tuning.leader_timeout);
        silence_deadline.unwrap_or_default().min(self.answered_at + tuning.get_response_timeout())
    }

    fn get_health(&self) -> Health {
        self.liveness.status.as_ref().map(|status| status.health).unwrap_or_default()
    }
}

pub(super) struct FailureDetector {
    store: NodeId,
    tuning: Tuning,
    running_time: Duration,
    now: MonotonicTime,
    neighbors: BTreeMap<NodeId, Neighbor>,
    /// When this store counts as isolated, unless a check or a timestamp arrives first.
    isolation_deadline: Option<Duration>,
    /// When the newest message that any node has answered was sent.
    connected_at: Duration,
    /// When the latest timestamp was requested, and when it arrived.
    last_timestamp_at: Duration,
    timestamp_received_at: Duration,
    /// The physical time of the latest timestamp, and when the first one with that time arrived.
    physical_time: (u64, Duration),
    service_stall_end: Duration,
    member_resumption_end: Duration,
    /// `None` between rounds.
    round_started_at: Option<Duration>,
    /// How long the oldest batch of decision requests has waited. Locks stay without an answer.
    decision_wait: Duration,
    sync_wait: Duration,
    /// Since when neither timestamps nor log syncs have been late.
    stable_since: Duration,
    probation: Option<Probation>,
    probation_end: Duration,
    /// The probations in a row that each began with a stall soon after the previous one had ended.
    stall_count: u32,
    /// A stall before this time continues that series.
    stall_series_end: Duration,
    late_commits_end: Duration,
    slow_disk_end: Duration,
    saturation: SaturationDetector,
    pub disk_state: DiskState,
    pub holding_feed: Option<Box<str>>,
    pub engine_health: Health,
    pub slowness: Option<Slowness>,
    pub is_stopping: bool,
}

impl FailureDetector {
    pub fn new(config: &StoreConfig, now: MonotonicTime) -> Self {
        Self {
            store: config.store,
            tuning: config.tuning.clone(),
            running_time: Duration::ZERO,
            now,
            neighbors: BTreeMap::new(),
            isolation_deadline: None,
            connected_at: Duration::ZERO,
            last_timestamp_at: Duration::ZERO,
            timestamp_received_at: Duration::ZERO,
            physical_time: Default::default(),
            service_stall_end: Duration::ZERO,
            member_resumption_end: Duration::ZERO,
            round_started_at: None,
            decision_wait: Duration::ZERO,
            sync_wait: Duration::ZERO,
            stable_since: Duration::ZERO,
            probation: None,
            probation_end: Duration::ZERO,
            stall_count: 0,
            stall_series_end: Duration::ZERO,
            late_commits_end: Duration::ZERO,
            slow_disk_end: Duration::ZERO,
            saturation: SaturationDetector::default(),
            disk_state: DiskState::Normal,
            holding_feed: None,
            engine_health: Health::Healthy,
            slowness: None,
            is_stopping: false,
        }
    }

    /// The caller's timer fires in every heartbeat interval, so any further time was a pause.
    pub fn advance_time(&mut self, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        self.running_time += elapsed.min(self.tuning.get_heartbeat_interval());
        if elapsed > self.tuning.leader_timeout || self.get_health() != Health::Healthy {
            self.stable_since = self.running_time;
            self.start_probation(Probation::AfterAbsence);
        }
        // `start_round` notices no outage of the service during a long round. The neighbors' latest
        // timestamps can be two rounds older, so they may be about to report that outage.
        let timeout = self.tuning.get_response_timeout();
        if self.get_placement_wait() + 2 * self.tuning.round_interval > timeout {
            self.service_stall_end = self.running_time + timeout;
        }
        if self.isolation_deadline.take_if(|deadline| *deadline <= self.running_time).is_some() {
            let heard_neighbors =
                self.neighbors.values_mut().filter(|it| it.liveness.status.is_some());
            heard_neighbors.for_each(|neighbor| neighbor.heard_at = None);
        }
    }

    /// An isolated store suspects all neighbors at once, before the first of their own deadlines.
    /// Between two of those it would find one of them down, and campaign.
    fn record_contact(&mut self) {
        self.isolation_deadline = Some(self.running_time + self.tuning.leader_timeout * 2 / 3);
    }

    /// A new neighbor counts as having answered `grace` from now.
    pub fn add_neighbor(&mut self, id: NodeId, grace: Duration) {
        let time = self.running_time + grace;
        let neighbor = Neighbor {
            heard_at: Some(time + self.tuning.get_response_timeout()),
            answered_at: time,
            round_trips: SlownessDetector::new(time),
            ..Neighbor::default()
        };
        self.neighbors.insert(id, neighbor);
    }

    pub fn remove_neighbor(&mut self, id: NodeId) {
        self.neighbors.remove(&id);
    }

    /// Returns whether `id` is a neighbor that has not already refused a connection.
    pub fn handle_refusal(&mut self, id: NodeId) -> bool {
        self.neighbors.get_mut(&id).and_then(|neighbor| neighbor.heard_at.take()).is_some()
    }

    /// The neighbor's clock may have restarted.
    pub fn handle_session_reset(&mut self, id: NodeId) {
        if let Some(neighbor) = self.neighbors.get_mut(&id) {
            neighbor.probe_sent_at = None;
        }
    }

    /// Returns whether the neighbor's status changed, or it answers again.
    pub fn handle_message(&mut self, from: NodeId, message: CheckMessage) -> bool {
        self.record_contact();
        let (now, tuning) = (self.running_time, &self.tuning);
        let Some(neighbor) = self.neighbors.get_mut(&from) else { return false };
        let was_answering = now < neighbor.get_deadline(tuning);
        if !was_answering {
            neighbor.round_trips = SlownessDetector::new(now);
        }
        (neighbor.heard_at, neighbor.probe_sent_at) = (Some(now), Some(message.probe.sent_at));
        if message.sequence == 0 {
            neighbor.unestablished_session_count += 1;
            neighbor.session_started_at = now;
        }
        if let Some((sent_at, echo_delay)) = message.probe.echo {
            let min_duration = ESTABLISHMENT_ROUNDS * tuning.round_interval;
            if message.is_synchronized && sent_at >= neighbor.session_started_at + min_duration {
                neighbor.unestablished_session_count = 0;
            }
            if neighbor.unestablished_session_count <= MAX_UNESTABLISHED_SESSIONS {
                neighbor.answered_at = sent_at.min(now);
            }
            self.connected_at = self.connected_at.max(sent_at.min(now));
            let round_trip = now.saturating_sub(sent_at).saturating_sub(echo_delay);
            neighbor.round_trips.record_latency(now, round_trip);
            if round_trip < SLOW_LATENCY {
                neighbor.slow_return_count = 0;
            } else if !was_answering && now < neighbor.get_deadline(tuning) {
                neighbor.slow_return_count += 1;
            }
            // After an outage, a sample measures the outage.
            neighbor.round_trip = if was_answering {
                round_trip.max(neighbor.round_trip * 3 / 4)
            } else {
                Duration::ZERO
            };
        }
        if message.round_ts > neighbor.round_ts {
            (neighbor.round_ts, neighbor.starved_since) = (message.round_ts, None);
            neighbor.confirmed_age.record_round(message.round_ts);
        }
        if neighbor.get_health() != message.status.health {
            neighbor.health_changed_at = now;
        }
        let is_changed = neighbor.liveness.status.as_ref() != Some(&message.status)
            || was_answering != (now < neighbor.get_deadline(tuning));
        neighbor.liveness.status = Some(message.status);
        neighbor.liveness.disk_state = message.disk_state;
        neighbor.liveness.congestion = message.congestion;
        neighbor.speed = message.speed;
        neighbor.saturation.record_speed(now, &message.speed);
        is_changed
    }

    pub fn create_probe(&self, id: NodeId) -> Probe {
        let (sent_at, neighbor) = (self.running_time, &self.neighbors[&id]);
        let echo_delay = neighbor.heard_at.map(|heard_at| sent_at.saturating_sub(heard_at));
        Probe { sent_at, echo: neighbor.probe_sent_at.zip(echo_delay) }
    }

    /// A timestamp is only as fresh as its request, which took `latency`.
    pub fn handle_timestamp(&mut self, latency: Duration) {
        self.record_contact();
        self.timestamp_received_at = self.running_time;
        let requested_at = self.running_time.saturating_sub(latency);
        // After an outage of its own, this store has no evidence that a neighbor is worse off.
        if requested_at >= self.last_timestamp_at + self.tuning.get_response_timeout() {
            self.neighbors.values_mut().for_each(|neighbor| neighbor.starved_since = None);
        }
        self.last_timestamp_at = self.last_timestamp_at.max(requested_at);
        self.connected_at = self.connected_at.max(requested_at);
    }

    /// A service that commits nothing issues timestamps just below its bound, and answers no decision.
    /// A neighbor that waits for one then lacks timestamps, although this store would do no better.
    pub fn check_physical_time(&mut self, timestamp: Timestamp) {
        let (physical_ms, since) = self.physical_time;
        if timestamp.physical_ms() != physical_ms {
            self.physical_time = (timestamp.physical_ms(), self.running_time);
        } else if self.running_time - since >= 2 * self.tuning.round_interval {
            self.service_stall_end = self.running_time + self.tuning.get_response_timeout();
        }
    }

    /// The timeout covers the next retry, and the round that gets a fresh timestamp.
    pub fn record_resuming_member(&mut self) {
        self.member_resumption_end = self.running_time + self.tuning.leader_timeout;
    }

    pub fn start_round(&mut self, has_new_timestamp: bool, decision_wait: Duration) {
        (self.round_started_at, self.decision_wait) = (Some(self.running_time), decision_wait);
        for neighbor in self.neighbors.values_mut() {
            if has_new_timestamp && neighbor.get_health() == Health::NoTimestamps {
                neighbor.starved_since.get_or_insert(self.running_time);
            }
        }
        // Half the timeout, so that an outage that makes any neighbor suspect itself counts here too.
        if self.sync_wait.max(self.get_placement_wait()) > self.tuning.get_response_timeout() / 2 {
            self.stable_since = self.running_time;
        }
        if self.is_isolated() {
            self.start_probation(Probation::AfterAbsence);
        }
    }

    pub fn finish_round(&mut self, sync_wait: Duration) {
        (self.round_started_at, self.sync_wait) = (None, sync_wait);
    }

    /// Only a leader can show that the cause of a stall is gone, and each failed try delays its region.
    /// So the probation doubles from the third stall of a series on.
    pub fn start_probation(&mut self, probation: Probation) {
        let (now, mut duration) = (self.running_time, self.tuning.leader_return_delay);
        if probation == Probation::AfterStall {
            if now >= self.stall_series_end {
                self.stall_count = 0;
            }
            self.stall_count += u32::from(self.find_probation() != Some(probation));
            duration *= 1 << self.stall_count.saturating_sub(2).min(MAX_PROBATION_DOUBLINGS);
            self.stall_series_end = now + 3 * duration;
        }
        self.probation = self.find_probation().max(Some(probation));
        self.probation_end = self.probation_end.max(now + duration);
    }

    /// The status says so for as long as the neighbors need to take over every region.
    pub fn record_late_commits(&mut self) {
        self.late_commits_end = self.running_time + self.tuning.get_stall_timeout();
    }

    pub fn record_own_speed(&mut self, speed: &StoreSpeed) {
        self.saturation.record_speed(self.running_time, speed);
    }

    pub fn record_slow_disk(&mut self) {
        self.slow_disk_end = self.running_time + SLOW_DISK_DURATION;
    }

    pub fn find_probation(&self) -> Option<Probation> {
        self.probation.filter(|_| self.running_time < self.probation_end)
    }

    fn is_isolated(&self) -> bool {
        let is_unlinked = |neighbor: &Neighbor| {
            let status = neighbor.liveness.status.as_ref();
            !self.is_answering(neighbor)
                || status.is_some_and(|status| status.find_link(self.store).is_none())
        };
        !self.neighbors.is_empty() && self.neighbors.values().all(is_unlinked)
    }

    /// Returns whether a neighbor has become silent, and no node has answered a message that was sent
    /// after its next check was due. The checks that still arrive may have been in flight before a cut.
    pub fn may_be_isolated(&self) -> bool {
        let check_interval = self.tuning.round_interval * 3 / 2;
        self.neighbors.values().filter_map(|neighbor| neighbor.heard_at).any(|heard_at| {
            self.running_time >= heard_at + self.tuning.leader_timeout
                && self.connected_at < heard_at + check_interval
        })
    }

    /// Has `None` for each neighbor that could take over no work.
    pub fn list_neighbor_speeds(&self) -> Vec<Option<StoreSpeed>> {
        self.neighbors.values().map(|it| self.is_serving(it).then_some(it.speed)).collect()
    }

    /// The same for the typical age of each neighbor's confirmed timestamp.
    pub fn list_neighbor_ages(&self) -> Vec<Option<Duration>> {
        let find_age =
            |it: &Neighbor| Some(it.confirmed_age.find_ages().filter(|_| self.is_serving(it))?.0);
        self.neighbors.values().map(find_age).collect()
    }

    fn is_serving(&self, neighbor: &Neighbor) -> bool {
        self.is_answering(neighbor) && neighbor.get_health() == Health::Healthy
    }

    fn is_answering(&self, neighbor: &Neighbor) -> bool {
        self.running_time < neighbor.get_deadline(&self.tuning)
    }

    /// Counts the silent neighbors to which no answering neighbor has a link. Any other silent neighbor
    /// is only cut from this store, and can form a majority without it.
    pub fn count_down_neighbors(&self) -> usize {
        let is_linked = |id: NodeId| {
            let observers = self.neighbors.values().filter(|it| self.is_answering(it));
            let mut statuses = observers.filter_map(|it| it.liveness.status.as_ref());
            statuses.any(|status| status.find_link(id).is_some())
        };
        self.neighbors.iter().filter(|(id, it)| !self.is_answering(it) && !is_linked(**id)).count()
    }

    /// Returns the time until the next heartbeat, or until a neighbor would be suspected.
    pub fn get_heartbeat_delay(&self) -> Duration {
        let neighbors = self.neighbors.values().filter(|neighbor| self.is_answering(neighbor));
        let deadlines = neighbors.map(|it| it.get_deadline(&self.tuning));
        let delays = deadlines.chain(self.isolation_deadline).map(|it| it - self.running_time);
        delays.fold(self.tuning.get_heartbeat_interval(), Duration::min)
    }

    fn get_placement_wait(&self) -> Duration {
        (self.running_time - self.last_timestamp_at).max(self.decision_wait)
    }

    fn get_load_delays(&self, saturation: &SaturationDetector) -> LoadDelays {
        saturation.get_delays(self.running_time, self.tuning.round_interval)
    }

    /// If half of the neighbors' saturated disks are about as slow, a successor would wait as long.
    fn is_sync_stalled(&self) -> bool {
        let has_slow_neighbors = || {
            let neighbors = self.neighbors.values().filter(|it| self.is_answering(it));
            let delays = neighbors.map(|it| it.saturation.get_sync_delay(self.running_time));
            is_delay_shared(delays, self.sync_wait / MAX_SYNC_DELAY_RATIO)
        };
        let timeout = self.tuning.get_stall_timeout();
        self.sync_wait > timeout
            && (self.sync_wait > SATURATED_TIMEOUT_FACTOR * timeout || !has_slow_neighbors())
    }

    pub fn get_health(&self) -> Health {
        let round_duration = self.round_started_at.map(|time| self.running_time - time);
        // While a zone is down, each region needs this store, and giving it up would only end their elections.
        let is_needed = || {
            let down_count = self.count_down_neighbors();
            down_count > 0 && 2 * down_count >= self.neighbors.len()
        };
        let timeout = self.tuning.get_stall_timeout();
        if round_duration.is_some_and(|it| {
            it > timeout && (it > SATURATED_TIMEOUT_FACTOR * timeout || !is_needed())
        }) {
            Health::WorkerStalled
        } else if !self.engine_health.can_follow() || self.is_sync_stalled() {
            Health::DiskStalled
        } else if self.get_placement_wait() > self.tuning.get_response_timeout() {
            Health::NoTimestamps
        } else if self.is_stopping {
            Health::Stopping
        } else {
            self.engine_health
        }
    }

    pub fn get_status(&self) -> StoreStatus {
        let get_link = |(&id, neighbor): (&NodeId, &Neighbor)| {
            // Each return restarts `round_trips`, so a link that keeps timing out would count as good.
            let is_slow = neighbor.round_trips.is_slow(self.running_time)
                || neighbor.slow_return_count > MAX_SLOW_RETURNS
                || neighbor
                    .liveness
                    .status
                    .as_ref()
                    .is_some_and(|it| it.has_late_commits || it.slowness.is_some());
            match neighbor.get_health() {
                health if !self.is_answering(neighbor) || !health.can_follow() => None,
                Health::Healthy if is_slow => Some((id, LinkState::Slow)),
                Health::Healthy => Some((id, LinkState::Good)),
                _ => Some((id, LinkState::Unhealthy)),
            }
        };
        StoreStatus {
            health: self.get_health(),
            probation: self.find_probation(),
            has_late_commits: self.running_time < self.late_commits_end,
            slowness: self.slowness,
            has_slow_disk: self.running_time < self.slow_disk_end,
            awaits_resuming_member: self.running_time < self.member_resumption_end,
            links: self.neighbors.iter().filter_map(get_link).collect(),
        }
    }

    pub fn get_liveness(&self, is_synchronized: impl Fn(NodeId) -> bool) -> Liveness {
        let timeout = self.tuning.get_response_timeout();
        let neighbors = self.neighbors.iter().map(|(&id, neighbor)| {
            let liveness = self.is_answering(neighbor).then(|| NeighborLiveness {
                is_synchronized: is_synchronized(id),
                is_starved: self.running_time < self.timestamp_received_at + timeout
                    && (neighbor.starved_since)
                        .is_some_and(|time| self.last_timestamp_at >= time + timeout),
                has_new_health: self.running_time
                    < neighbor.health_changed_at + self.tuning.leader_timeout,
                round_trip_rounds: neighbor.round_trip.div_duration_f32(self.tuning.round_interval)
                    as u32,
                load_delays: self.get_load_delays(&neighbor.saturation),
                ..neighbor.liveness.clone()
            });
            (id, liveness)
        });
        Liveness {
            store: self.store,
            status: self.get_status(),
            disk_state: self.disk_state,
            load_delays: self.get_load_delays(&self.saturation),
            holding_feed: self.holding_feed.clone(),
            is_stable: self.running_time - self.stable_since >= timeout,
            has_service_stalled: self.running_time < self.service_stall_end,
            may_be_isolated: self.may_be_isolated(),
            neighbors: neighbors.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEIGHBOR: NodeId = NodeId(5);

    fn run_rounds(detector: &mut FailureDetector, round_count: u32, has_timestamps: bool) {
        for _ in 0..round_count {
            detector.running_time += detector.tuning.round_interval;
            if has_timestamps {
                detector.handle_timestamp(Duration::ZERO);
            }
            detector.start_round(has_timestamps, Duration::ZERO);
            detector.finish_round(Duration::ZERO);
        }
    }

    fn is_neighbor_starved(detector: &FailureDetector) -> bool {
        detector.get_liveness(|_| true).neighbors[&NEIGHBOR].as_ref().unwrap().is_starved
    }

    #[test]
    fn late_sync_is_a_stall_unless_a_load_delays_the_neighbors_syncs_too() {
        for (neighbor_delay_ms, cost_rate, sync_wait_ms, expected) in [
            (600, 1_000_000, 1500, Health::Healthy),
            (600, 1_000_000, 1900, Health::DiskStalled),
            (900, 1_000_000, 2400, Health::DiskStalled),
            (350, 1_000_000, 1200, Health::DiskStalled),
            (600, 1000, 1500, Health::DiskStalled),
            (100, 1_000_000, 1500, Health::DiskStalled),
        ] {
            let mut detector =
                FailureDetector::new(&StoreConfig::create_for_test(), MonotonicTime(0));
            detector.add_neighbor(NEIGHBOR, Duration::from_secs(3600));
            let speed = StoreSpeed { delays_ms: [Some(neighbor_delay_ms); 3], cost_rate };
            let neighbor = detector.neighbors.get_mut(&NEIGHBOR).unwrap();
            neighbor.saturation.record_speed(Duration::ZERO, &speed);
            detector.finish_round(Duration::from_millis(sync_wait_ms));
            assert_eq!(detector.get_health(), expected, "{speed:?}, {sync_wait_ms} ms");

            run_rounds(&mut detector, 30, true);
            detector.finish_round(Duration::from_millis(sync_wait_ms));
            assert_eq!(detector.get_health(), Health::DiskStalled);
        }
    }

    #[test]
    fn shared_timestamp_outage_does_not_make_a_neighbor_starved() {
        let config = StoreConfig::create_for_test();
        let detector = &mut FailureDetector::new(&config, MonotonicTime(0));
        detector.add_neighbor(NEIGHBOR, Duration::from_secs(3600));
        detector.neighbors.get_mut(&NEIGHBOR).unwrap().liveness.status =
            Some(StoreStatus { health: Health::NoTimestamps, ..StoreStatus::default() });

        // This store receives the last timestamp before the outage, and the first one after it.
        run_rounds(detector, 1, true);
        run_rounds(detector, 20, false);
        run_rounds(detector, 1, true);
        assert!(!is_neighbor_starved(detector));

        run_rounds(detector, 20, true);
        assert!(is_neighbor_starved(detector));
    }
}
