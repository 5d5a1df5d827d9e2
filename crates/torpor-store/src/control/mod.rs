//! The part of a store that is not sharded: check rounds, liveness and the placement client.
//!
//! A round takes a timestamp and passes it to every worker, together with all that the neighbors
//! have sent since the previous round. When every worker has reported, it sends one message to each
//! neighbor. So an idle worker runs once per round, whatever the number of neighbors. If a round is late,
//! heartbeats show the neighbors that the store still runs.

mod confirmed_age;
mod elapsed_time_record;
mod failure_detector;
mod latest_report;
mod placement_client;
mod reporter;
mod saturation;
mod session;
mod slowness;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::audit::ReplicaAudit;
use torpor_proto::check::{CheckMessage, Congestion, Health, Probation, SessionNonce};
use torpor_proto::elapsed_time::OutageObserver;
use torpor_proto::election::{ElectionList, ElectionStep};
use torpor_proto::inspection::SlowestReplica;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{FromPlacement, GcSafePoint, StoreReport, ToPlacement};
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::slowness::Slowness;
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use self::failure_detector::FailureDetector;
use self::latest_report::LatestReport;
use self::placement_client::{DecisionWaiter, PlacementClient, ServedTimestamps, TimestampWaiter};
use self::reporter::Reporter;
use self::session::{RoundSummary, Session};
use self::slowness::SpeedComparison;
pub(crate) use self::slowness::SpeedSample;
use crate::internal::{ControlEvent, RoundInput, RoundReport, ToControl, ToWorker, WorkerEvent};
use crate::io::{ControlAction, ControlInput};
use crate::lifecycle::RangeReleaseRequest;
use crate::liveness::Liveness;
use crate::read::PlacementContact;
use crate::{Counter, Counters, StoreConfig};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Neighbors whose sessions with a third store keep resetting ask for extra rounds without end.
const MAX_SUSTAINED_ROUNDS_PER_INTERVAL: u32 = 3;
/// A store whose confirmed timestamp gets older than this many round intervals hands over its leaderships.
const MAX_CONFIRMED_AGE_ROUNDS: u32 = 7;
/// A burst can take the rounds of this much time in addition, so that a failover waits for none.
const ROUND_BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Output {
    actions: Vec<ControlAction>,
    counters: Counters,
}

impl Output {
    fn send(&mut self, to: NodeId, message: NodeMessage) {
        self.actions.push(ControlAction::Send { to, message });
    }

    fn send_to_worker(&mut self, worker_index: usize, event: WorkerEvent) {
        self.actions.push(ControlAction::ToWorker { worker_index, message: ToWorker(event) });
    }
}

enum Phase {
    Idle,
    AwaitingTimestamp { deadline: MonotonicTime },
    Running(Box<RunningRound>),
}

struct RunningRound {
    round_ts: Timestamp,
    started_at: MonotonicTime,
    is_urgent: bool,
    remaining_report_count: usize,
    sync_wait: Duration,
    congestion: Congestion,
    speed_sample: SpeedSample,
    counts: StoreReport,
    /// With the members that have requested it.
    audit: Option<(BTreeSet<NodeId>, ReplicaAudit)>,
    slowest: Option<Box<(SlowestReplica, RegionDescriptor)>>,
    neighbors: BTreeSet<NodeId>,
    log_only_stores: BTreeSet<NodeId>,
    preferred_stores: BTreeSet<NodeId>,
}

pub struct Control {
    config: StoreConfig,
    sessions: BTreeMap<NodeId, Session>,
    /// The nonce that a new session starts with. It is above those of all closed sessions.
    first_nonce: SessionNonce,
    closed_sessions: Vec<NodeId>,
    detector: FailureDetector,
    speed_comparison: SpeedComparison,
    liveness: Arc<Liveness>,
    placement: PlacementClient,
    placement_contact: PlacementContact,
    reporter: Reporter,
    new_gc_safe_point: Option<GcSafePoint>,
    outage_observer: OutageObserver,
    /// It can have 100 KB, so only a store with deadlines requests it.
    elapsed_time: elapsed_time_record::ElapsedTimeRecord,
    has_seen_deadlines: bool,
    new_range_safe_points: Option<RangeSafePoints>,
    range_release_request: RangeReleaseRequest,
    /// The members that get an audit from the next round.
    audit_requesters: BTreeSet<NodeId>,
    engine_synced_ts: Timestamp,
    round: u64,
    /// When the latest round started, and the workers' running time then.
    round_time: (MonotonicTime, Duration),
    /// Of the latest finished round.
    summary: RoundSummary,
    next_heartbeat_at: MonotonicTime,
    phase: Phase,
    next_round_at: MonotonicTime,
    /// The earliest time for an extra round.
    next_extra_round_at: MonotonicTime,
    /// When the token bucket of the rounds is full again.
    round_budget_time: MonotonicTime,
    needs_extra_round: bool,
    /// Until then extra rounds are further apart, since more messages would cause more gaps.
    unreliable_until: MonotonicTime,
    /// The next round asks the neighbors for an extra round.
    is_next_round_urgent: bool,
    /// The claim responses on its claims are used at once too.
    last_urgent_round: u64,
    is_round_timestamp_requested: bool,
    newest_neighbor_ts: Timestamp,
    next_report_at: MonotonicTime,
    latest_report: LatestReport,
    slowest: Option<Box<(SlowestReplica, RegionDescriptor)>>,
    output: Output,
}

impl Control {
    /// The `neighbors` of a new store have `creation_grace` more time for their first answer.
    pub(crate) fn new(
        config: StoreConfig,
        neighbors: impl IntoIterator<Item = NodeId>,
        creation_grace: Option<Duration>,
        now: MonotonicTime,
    ) -> Self {
        let mut detector = FailureDetector::new(&config, now);
        if creation_grace.is_none() {
            detector.start_probation(Probation::AfterAbsence);
        }
        let mut sessions = BTreeMap::new();
        let first_nonce = SessionNonce { incarnation: config.incarnation, reset_count: 0 };
        for neighbor in neighbors {
            detector.add_neighbor(neighbor, creation_grace.unwrap_or_default());
            sessions.insert(neighbor, Session::new(first_nonce));
        }
        Self {
            sessions,
            first_nonce,
            closed_sessions: Vec::new(),
            reporter: Reporter::default(),
            new_gc_safe_point: None,
            outage_observer: OutageObserver::default(),
            elapsed_time: Default::default(),
            has_seen_deadlines: false,
            new_range_safe_points: None,
            range_release_request: RangeReleaseRequest::default(),
            audit_requesters: BTreeSet::new(),
            engine_synced_ts: Timestamp::MAX,
            liveness: Arc::new(detector.get_liveness(|_| false)),
            detector,
            speed_comparison: SpeedComparison::default(),
            placement: PlacementClient::new(&config),
            placement_contact: PlacementContact::default(),
            round: 0,
            round_time: (now, Duration::ZERO),
            summary: RoundSummary::default(),
            next_heartbeat_at: now + config.tuning.get_heartbeat_interval(),
            phase: Phase::Idle,
            next_round_at: now,
            next_extra_round_at: now,
            round_budget_time: now,
            needs_extra_round: false,
            unreliable_until: now,
            is_next_round_urgent: false,
            last_urgent_round: 0,
            is_round_timestamp_requested: false,
            newest_neighbor_ts: Timestamp::ZERO,
            next_report_at: now,
            latest_report: LatestReport::new(now, creation_grace.is_none()),
            slowest: None,
            output: Output::default(),
            config,
        }
    }

    pub(crate) fn get_liveness(&self) -> &Arc<Liveness> {
        &self.liveness
    }

    /// Returns the newest timestamp that this store has received.
    pub fn get_newest_timestamp(&self) -> Timestamp {
        self.placement.newest_ts
    }

    /// Also covers the neighbors' rounds, and so every resolved timestamp that this store has confirmed.
    pub fn get_timestamp_bound(&self) -> Timestamp {
        self.placement.newest_ts.max(self.newest_neighbor_ts)
    }

    /// Returns the report of the latest round, with the resolved lag as of `now`.
    pub fn get_report(&self, now: MonotonicTime) -> StoreReport {
        let mut silent_neighbors = self.list_silent_neighbors().into_iter().flatten();
        StoreReport {
            health: self.summary.status.health,
            slowness: self.liveness.find_slowness(),
            cost_rate: self.summary.speed.cost_rate,
            silent_neighbors: std::array::from_fn(|_| silent_neighbors.next()),
            outage: self.outage_observer.find_outage(now),
            version: self.config.version.get_node_version(),
            needs_elapsed_time: self.has_seen_deadlines && self.elapsed_time.get_record().is_none(),
            ..self.latest_report.get_report(now)
        }
    }

    /// Returns `None` if this store has no neighbors. It knows them before its first round.
    pub fn list_silent_neighbors(&self) -> Option<Vec<NodeId>> {
        let neighbors = self.liveness.neighbors.keys().copied();
        (neighbors.len() > 0).then(|| neighbors.filter(|it| self.liveness.is_silent(*it)).collect())
    }

    pub fn get_slowest_replica(&self) -> Option<&(SlowestReplica, RegionDescriptor)> {
        self.slowest.as_deref()
    }

    pub fn list_suspects(&self) -> impl Iterator<Item = NodeId> {
        self.liveness.list_suspects()
    }

    pub fn get_counters(&self) -> &Counters {
        &self.output.counters
    }

    pub fn handle_input(&mut self, now: MonotonicTime, input: ControlInput) {
        self.detector.advance_time(now);
        match input {
            ControlInput::ConnectionRefused(peer) => {
                self.placement.handle_refusal(now, peer);
                if self.detector.handle_refusal(peer) {
                    self.next_heartbeat_at = now;
                }
            }
            ControlInput::Check { from, message } => self.handle_check(now, from, *message),
            ControlInput::FromPlacement { from, relay, message } => {
                self.handle_placement_message(now, from, relay, message);
            }
            // It was sent before the probation began, and this store may have missed writes since.
            ControlInput::Elections { list, .. }
                if list.step == ElectionStep::HandOver
                    && self.detector.find_probation().is_some() => {}
            ControlInput::Elections { from, list } => self.split_election_list(from, list),
            ControlInput::RelayToPlacement { origin, message } => {
                self.placement.relay_request(origin, message)
            }
            ControlInput::FromWorker(message) => self.handle_worker_message(now, message),
            ControlInput::GetTimestamp { token } => {
                if self.liveness.status.health == Health::NoTimestamps {
                    self.output.actions.push(ControlAction::Timestamp { token, timestamp: None });
                } else {
                    self.placement.request_timestamp(TimestampWaiter::Driver(Some(token)));
                }
            }
            ControlInput::Decide { token, request } => {
                let waiter = DecisionWaiter::Driver(token);
                self.placement.request_decision(waiter, request, &mut self.output);
            }
            ControlInput::Finalize(attempt) => self.placement.finalize(attempt),
            ControlInput::CertifyStamps(request) => {
                self.placement.request_certification(now, request)
            }
            ControlInput::SetPlacementMembers(members) => self.placement.set_members(members),
            ControlInput::SetZoneStores(stores) => {
                self.placement.set_zone_stores(&stores, &self.config)
            }
            ControlInput::SetDiskState(state) => self.detector.disk_state = state,
            ControlInput::SetDiskSpace(space) => self.latest_report.disk_space = Some(space),
            ControlInput::SetEngineHealth(health) => self.detector.engine_health = health,
            ControlInput::SetEngineSyncedTs(timestamp) => self.engine_synced_ts = timestamp,
            // The store then suspects itself, so its followers campaign by the ordinary rules.
            ControlInput::HandOver => {
                self.detector.is_stopping = true;
                self.request_urgent_round();
            }
        }
    }

    pub fn flush(&mut self, now: MonotonicTime) {
        self.detector.advance_time(now);
        if now >= self.next_heartbeat_at {
            // A long round requests no timestamp, which would look like a lack of them. While a neighbor
            // is down, that deposes this store for nothing, since a successor needs its vote and its rounds.
            if matches!(self.phase, Phase::Running(_))
                && !self.is_round_timestamp_requested
                && self.detector.count_down_neighbors() > 0
                && self.liveness.status.health == Health::Healthy
            {
                self.placement.request_timestamp(TimestampWaiter::Driver(None));
            }
            self.send_checks(now);
        }
        if self.get_round_deadline().is_some_and(|deadline| now >= deadline) {
            match self.phase {
                Phase::Idle => self.request_round_timestamp(now),
                _ => self.start_round(now),
            }
        }
        self.placement.flush(now, &mut self.output);
        self.reporter.flush(now, &mut self.placement, &mut self.output);
    }

    pub fn drain_actions(&mut self) -> impl Iterator<Item = ControlAction> {
        self.output.actions.drain(..)
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let deadlines = [
            self.get_round_deadline(),
            self.placement.poll_timeout(),
            Some(self.next_heartbeat_at),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn get_round_deadline(&self) -> Option<MonotonicTime> {
        match self.phase {
            Phase::Idle if self.needs_extra_round => {
                Some(self.next_round_at.min(self.next_extra_round_at))
            }
            Phase::Idle => Some(self.next_round_at),
            Phase::AwaitingTimestamp { deadline } => Some(deadline),
            Phase::Running(_) => None,
        }
    }

    fn handle_check(&mut self, now: MonotonicTime, from: NodeId, mut message: CheckMessage) {
        self.newest_neighbor_ts = self.newest_neighbor_ts.max(message.round_ts);
        if message.is_needed {
            self.open_session(from);
        }
        let Some(session) = self.sessions.get_mut(&from) else { return };
        let has_claim_responses = !message.claim_responses.is_empty();
        let receipt = session.handle_message(&mut message);
        if receipt.has_gap {
            self.unreliable_until = now + self.config.tuning.get_response_timeout();
        }
        if receipt.is_reset {
            self.output.counters.increment(Counter::SessionResets);
            self.detector.handle_session_reset(from);
            self.request_urgent_round();
        }
        if receipt.is_accepted {
            self.needs_extra_round |= message.is_urgent
                || (has_claim_responses && self.round <= self.last_urgent_round + 2);
            if self.detector.handle_message(from, message)
                || (self.liveness.may_be_isolated && !self.detector.may_be_isolated())
            {
                self.send_liveness();
            }
        }
    }

    fn split_election_list(&mut self, from: NodeId, list: ElectionList) {
        let mut parts = BTreeMap::<usize, Vec<_>>::new();
        for item in list.items {
            parts.entry(self.config.get_worker_index(item.region)).or_default().push(item);
        }
        for (worker_index, items) in parts {
            let list = ElectionList { step: list.step, items };
            self.output.send_to_worker(worker_index, WorkerEvent::Elections { from, list });
        }
    }

    fn open_session(&mut self, neighbor: NodeId) {
        if let Entry::Vacant(entry) = self.sessions.entry(neighbor) {
            entry.insert(Session::new(self.first_nonce));
            self.detector.add_neighbor(neighbor, Duration::ZERO);
            self.request_urgent_round();
        }
    }

    /// Opens the sessions that the workers need, and closes those that neither end needs.
    fn update_sessions(&mut self, neighbors: &BTreeSet<NodeId>) {
        neighbors.iter().for_each(|neighbor| self.open_session(*neighbor));
        self.sessions.retain(|neighbor, session| {
            session.is_needed_locally = neighbors.contains(neighbor);
            let is_silent = self.liveness.neighbors.get(neighbor).is_some_and(Option::is_none);
            let is_needed = session.is_needed_locally || (session.is_needed_remotely && !is_silent);
            if !is_needed {
                self.first_nonce = self.first_nonce.max(session.get_local_nonce());
                self.first_nonce.reset_count += 1;
                self.detector.remove_neighbor(*neighbor);
                self.closed_sessions.push(*neighbor);
            }
            is_needed
        });
    }

    fn request_urgent_round(&mut self) {
        self.needs_extra_round = true;
        self.is_next_round_urgent = true;
    }

    fn handle_placement_message(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        relay: Option<NodeId>,
        message: FromPlacement,
    ) {
        match message {
            FromPlacement::Decisions { id, decisions } => {
                self.placement.handle_decisions(id, &decisions, &mut self.output);
            }
            FromPlacement::Stamps { id, result } => {
                self.placement.handle_certification(from, id, result, &mut self.output);
            }
            FromPlacement::Regions { id, is_removed } => {
                self.reporter.handle_answer(id, is_removed, &self.config, &mut self.output);
            }
            FromPlacement::Commands(_, deadline_ts) if self.placement.newest_ts > deadline_ts => {}
            FromPlacement::Commands(commands, _) => {
                for command in commands {
                    let worker_index = self.config.get_worker_index(command.region);
                    self.output
                        .send_to_worker(worker_index, WorkerEvent::Command(Box::new(command)));
                }
            }
            FromPlacement::GcSafePoint(point) => self.new_gc_safe_point = Some(point),
            FromPlacement::ClusterVersion(version) => {
                self.output.actions.push(ControlAction::StoreVersion(version))
            }
            FromPlacement::Resuming => self.detector.record_resuming_member(),
            FromPlacement::AuditRequest => _ = self.audit_requesters.insert(from),
            FromPlacement::HoldingFeed(name) => self.detector.holding_feed = name,
            FromPlacement::ElapsedTime(record) => self.elapsed_time.set_record(record, now),
            FromPlacement::RangeSafePoints(points) => self.new_range_safe_points = Some(points),
            FromPlacement::Timestamps { id, first, retry_window } => {
                let (hop, answer) = (relay.unwrap_or(from), (first, retry_window));
                self.placement.handle_timestamps(now, hop, id, answer, &mut self.output);
                while let Some(served) = self.placement.serve_timestamps(now, &mut self.output) {
                    self.handle_served_timestamps(now, served);
                }
            }
        }
    }

    fn handle_served_timestamps(&mut self, now: MonotonicTime, served: ServedTimestamps) {
        let ServedTimestamps { first, latency, has_round } = served;
        self.detector.handle_timestamp(latency);
        self.detector.check_physical_time(first);
        self.outage_observer.observe_timestamp(now, first);
        self.placement_contact.record_timestamp(now, latency);
        if has_round {
            self.is_round_timestamp_requested = false;
            // A round that went without its timestamp is repeated at once.
            match self.phase {
                Phase::Running(_) => self.needs_extra_round = true,
                Phase::Idle | Phase::AwaitingTimestamp { .. } => self.start_round(now),
            }
            self.needs_extra_round |= latency > self.config.tuning.round_interval;
        }
    }

    fn handle_worker_message(&mut self, now: MonotonicTime, message: ToControl) {
        let worker_index = message.worker_index;
        match message.event {
            ControlEvent::RoundFinished(report) => self.handle_round_report(now, *report),
            ControlEvent::Report(reports) => {
                reports.into_iter().for_each(|report| self.reporter.add_report(report));
            }
            ControlEvent::Relay { region, message } => {
                let worker_index = self.config.get_worker_index(region);
                self.output.send_to_worker(worker_index, WorkerEvent::Local { region, message });
            }
            ControlEvent::SendElections { to, list } => {
                self.output.send(to, NodeMessage::Elections(list))
            }
            ControlEvent::RequestExtraRound => self.request_urgent_round(),
            ControlEvent::RequestTimestamps { count } => {
                self.placement.request_timestamp(TimestampWaiter::Worker { worker_index, count });
            }
            ControlEvent::RequestDecisions(requests) => {
                for (requester, request) in requests {
                    let waiter = DecisionWaiter::Worker { worker_index, requester };
                    self.placement.request_decision(waiter, request, &mut self.output);
                }
            }
        }
    }

    fn request_round_timestamp(&mut self, now: MonotonicTime) {
        let interval = self.config.tuning.round_interval;
        self.speed_comparison.timer_delay = now - self.next_round_at;
        self.next_round_at = now + interval;
        if mem::replace(&mut self.is_round_timestamp_requested, true) {
            // The previous round's request is still unanswered, so waiting would not help.
            return self.start_round(now);
        }
        self.placement.request_timestamp(TimestampWaiter::Round);
        self.phase = Phase::AwaitingTimestamp { deadline: now + interval / 2 };
    }

    fn start_round(&mut self, now: MonotonicTime) {
        self.round += 1;
        if self.is_next_round_urgent {
            self.last_urgent_round = self.round;
        }
        self.needs_extra_round = false;
        self.output.counters.increment(Counter::CheckRounds);
        // Every timestamp up to this one is already on its way to its worker, ahead of this round.
        let round_ts = self.placement.newest_ts;
        self.elapsed_time.observe_round(round_ts, now);
        self.detector
            .start_round(round_ts > self.summary.round_ts, self.placement.get_decision_wait(now));
        let elapsed = (now - self.round_time.0).min(2 * self.config.tuning.round_interval);
        let running_time = self.round_time.1 + elapsed;
        self.round_time = (now, running_time);
        let closed_sessions = mem::take(&mut self.closed_sessions);
        let range_release_request = mem::take(&mut self.range_release_request);
        let is_audit_requested = !self.audit_requesters.is_empty();
        let mut needs_disk_probe = !self.detector.disk_state.is_full()
            && (self.sessions.iter()).any(|(id, session)| {
                session.has_pending_returns() && self.liveness.is_answering(*id)
            });
        needs_disk_probe |= is_audit_requested;
        let mut inputs: Vec<_> = (0..self.config.worker_count)
            .map(|_| RoundInput {
                round_ts,
                running_time,
                placement_contact: self.placement_contact,
                gc_safe_point: self.new_gc_safe_point.take(),
                range_safe_points: self.new_range_safe_points.take(),
                elapsed_time: self.elapsed_time.get_record(),
                range_release_request: range_release_request.clone(),
                is_audit_requested,
                needs_disk_probe: mem::take(&mut needs_disk_probe),
                closed_sessions: closed_sessions.clone(),
                sessions: Vec::new(),
            })
            .collect();
        for (&neighbor, session) in &mut self.sessions {
            let session_inputs = session.take_inputs(neighbor, &self.config);
            for (input, session_input) in inputs.iter_mut().zip(session_inputs) {
                input.sessions.push(session_input);
            }
        }
        self.update_liveness();
        for (worker_index, input) in inputs.into_iter().enumerate() {
            self.output.send_to_worker(
                worker_index,
                WorkerEvent::Round(input, Arc::clone(&self.liveness)),
            );
        }
        self.phase = Phase::Running(Box::new(RunningRound {
            round_ts,
            started_at: now,
            is_urgent: mem::take(&mut self.is_next_round_urgent),
            remaining_report_count: self.config.worker_count,
            sync_wait: Duration::ZERO,
            congestion: Congestion::None,
            speed_sample: SpeedSample::default(),
            counts: StoreReport {
                is_disk_full: self.liveness.disk_state.is_full(),
                ..StoreReport::default()
            },
            audit: is_audit_requested
                .then(|| (mem::take(&mut self.audit_requesters), ReplicaAudit::default())),
            slowest: None,
            neighbors: BTreeSet::new(),
            log_only_stores: BTreeSet::new(),
            preferred_stores: BTreeSet::new(),
        }));
    }

    /// An election needs no round, and so no timestamp.
    fn send_liveness(&mut self) {
        self.update_liveness();
        for worker_index in 0..self.config.worker_count {
            self.output
                .send_to_worker(worker_index, WorkerEvent::Liveness(Arc::clone(&self.liveness)));
        }
    }

    fn update_liveness(&mut self) {
        let liveness = self.detector.get_liveness(|id| self.sessions[&id].is_remote_synchronized());
        if liveness.status.health == Health::NoTimestamps {
            self.placement.fail_driver_timestamps(&mut self.output);
        }
        if liveness != *self.liveness {
            for _ in liveness.list_suspects().filter(|id| !self.liveness.is_suspected(*id)) {
                self.output.counters.increment(Counter::Suspicions);
            }
            self.liveness = Arc::new(liveness);
        }
    }

    fn handle_round_report(&mut self, now: MonotonicTime, report: RoundReport) {
        let Phase::Running(running) = &mut self.phase else {
            unreachable!("a worker reported round {}, which is not running", self.round)
        };
        for session_report in report.sessions {
            self.is_next_round_urgent |= session_report.has_unsent_claims;
            self.needs_extra_round |= session_report.has_unsent_claims;
            if let Some(session) = self.sessions.get_mut(&session_report.neighbor) {
                session.handle_report(session_report);
            }
        }
        self.range_release_request.merge(report.range_release_request);
        if report.has_stalled_leader {
            self.detector.start_probation(Probation::AfterStall);
        }
        self.has_seen_deadlines |= report.has_deadlines;
        if report.has_late_commits {
            self.detector.record_late_commits();
        }
        if report.has_slow_disk {
            self.detector.record_slow_disk();
        }
        running.preferred_stores.extend(report.preferred_stores);
        running.congestion = running.congestion.max(report.congestion);
        running.speed_sample.add_sample(report.speed_sample);
        running.neighbors.extend(report.neighbors);
        running.log_only_stores.extend(report.log_only_stores);
        self.placement.lagging_stores.extend(report.lagging_stores);
        running.sync_wait = running.sync_wait.max(report.sync_wait);
        running.counts.replica_count += report.counts.replica_count;
        running.counts.voter_count += report.counts.voter_count;
        running.counts.leader_count += report.counts.leader_count;
        running.counts.awake_replica_count += report.counts.awake_replica_count;
        running.counts.awake_leader_count += report.counts.awake_leader_count;
        running.counts.log_only_count += report.counts.log_only_count;
        running.counts.snapshot_chunk_count += report.counts.snapshot_chunk_count;
        if let (Some((_, audit)), Some(part)) = (&mut running.audit, report.audit) {
            audit.add_audit(part);
        }
        running.counts.max_conflict_count =
            running.counts.max_conflict_count.max(report.counts.max_conflict_count);
        let replicas = running.slowest.take().into_iter().chain(report.slowest);
        running.slowest = replicas.min_by_key(|slowest| slowest.0.resolved_ts);
        running.remaining_report_count -= 1;
        if running.remaining_report_count == 0
            && let Phase::Running(running) = mem::replace(&mut self.phase, Phase::Idle)
        {
            self.finish_round(now, *running);
        }
    }

    fn send_checks(&mut self, now: MonotonicTime) {
        self.summary.status = self.detector.get_status();
        self.summary.disk_state = self.detector.disk_state;
        // The workers learn first, or they could refuse a candidate that acts on this status.
        if self.summary.status != self.liveness.status {
            self.send_liveness();
        }
        for (&neighbor, session) in &mut self.sessions {
            self.output.counters.increment(Counter::CheckMessages);
            let message = session.take_message(&self.summary, self.detector.create_probe(neighbor));
            #[cfg(feature = "test-next-version")]
            if self.config.version.is_active(torpor_proto::version::Version::TEST_NEXT) {
                self.output.counters.increment(Counter::NextVersionChecks);
                self.output.send(neighbor, NodeMessage::NextVersionCheck(Box::new(message)));
                continue;
            }
            self.output.send(neighbor, NodeMessage::Check(Box::new(message)));
        }
        self.summary.is_urgent = false;
        self.next_heartbeat_at = now + self.detector.get_heartbeat_delay();
        if now >= self.next_report_at {
            self.next_report_at = now + REPORT_INTERVAL;
            self.placement.send_report(self.get_report(now), &mut self.output);
        }
    }

    fn send_audit(&mut self, members: BTreeSet<NodeId>, audit: ReplicaAudit) {
        let audit = ReplicaAudit {
            synced_ts: audit.synced_ts.min(self.engine_synced_ts),
            health: self.detector.get_status().health,
            disk_state: self.detector.disk_state,
            ..audit
        };
        for member in members {
            self.output.send(member, NodeMessage::ToPlacement(ToPlacement::Audit(audit.clone())));
        }
    }

    fn compare_speed(&mut self, now: MonotonicTime, running: &RunningRound) {
        let (comparison, mut sample) = (&mut self.speed_comparison, running.speed_sample);
        sample.record_delay(
            Slowness::Cpu,
            mem::take(&mut comparison.timer_delay) + (now - running.started_at),
        );
        self.summary.speed = comparison.record_round(now, sample);
        self.detector.record_own_speed(&self.summary.speed);
        // A returning store examines every claim, and catches up.
        let has_uncounted_work = self.detector.find_probation() == Some(Probation::AfterAbsence)
            || matches!(running.congestion, Congestion::ManyFeeds | Congestion::Feeds);
        let neighbors = self.detector.list_neighbor_speeds();
        let max_age = self.config.tuning.round_interval * MAX_CONFIRMED_AGE_ROUNDS;
        comparison.compare_ages(running.round_ts, max_age, &self.detector.list_neighbor_ages());
        self.detector.slowness = comparison.judge_store(now, &neighbors, has_uncounted_work);
    }

    fn finish_round(&mut self, now: MonotonicTime, running: RunningRound) {
        self.compare_speed(now, &running);
        self.detector.finish_round(running.sync_wait);
        self.slowest = running.slowest;
        if let Some((members, audit)) = running.audit {
            self.send_audit(members, audit);
        }
        self.placement.set_relays(running.log_only_stores);
        let slowest_replica = self.slowest.as_ref().map(|slowest| slowest.0);
        let report = StoreReport { slowest_replica, ..running.counts };
        self.latest_report.record_round(running.started_at, running.round_ts, report);
        for (neighbor, session) in &mut self.sessions {
            session.has_outgoing_returns = running.preferred_stores.contains(neighbor);
            session.finish_round();
        }
        (self.summary.round, self.summary.round_ts) = (self.round, running.round_ts);
        (self.summary.is_urgent, self.summary.congestion) = (running.is_urgent, running.congestion);
        self.send_checks(now);
        self.update_sessions(&running.neighbors);
        if self.liveness.status.health == Health::Stopping && running.counts.leader_count == 0 {
            self.output.actions.push(ControlAction::HandedOver);
        }
        // Extra rounds take at most a quarter of the workers' time.
        let divisor = if now < self.unreliable_until { 2 } else { 10 };
        let pause =
            (3 * (now - running.started_at)).max(self.config.tuning.round_interval / divisor);
        self.next_extra_round_at = now + pause;
        // This store's unsent claims are finite, and its resolved timestamps wait for them.
        if !self.is_next_round_urgent {
            self.charge_round_budget(now);
        }
    }

    fn charge_round_budget(&mut self, now: MonotonicTime) {
        let cost = self.config.tuning.round_interval / MAX_SUSTAINED_ROUNDS_PER_INTERVAL;
        self.round_budget_time = self.round_budget_time.max(now) + cost;
        let pause = (self.round_budget_time - now).saturating_sub(ROUND_BURST_DURATION);
        self.next_extra_round_at = self.next_extra_round_at.max(now + pause);
    }
}
