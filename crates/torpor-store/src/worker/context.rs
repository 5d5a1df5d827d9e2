//! Everything in a worker except its replicas.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use torpor_proto::check::Health;
use torpor_proto::message::{QueryId, RegionMessage};
use torpor_proto::placement::{DecisionIntent, DecisionRequest, MAX_BATCH_LENGTH, RegionReport};
use torpor_proto::request::Reply;
use torpor_proto::txn::AttemptId;
use torpor_proto::{MonotonicTime, NodeId, RegionId, Timestamp};

use super::admission::AdmissionControl;
use super::log_writer::LogWriter;
use crate::election::Elections;
use crate::engine::{Engine, WriteBatch};
use crate::feed::{ExpiredWrites, Feeds};
use crate::internal::{Asker, ControlEvent, LocalMessage, ToControl};
use crate::io::{Token, WorkerAction};
use crate::leader_check::SessionViews;
use crate::lifecycle::{Checkpoints, Coverage, Doubts, Pulls, VacancyRequest};
use crate::liveness::Liveness;
use crate::read::{PendingReads, PlacementContact, ReadId};
use crate::task::{Job, Task};
use crate::txn::ContentionCounts;
use crate::{Counters, StoreConfig};

/// Numbers a worker's timestamp requests. They are answered in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ticket(u64);

#[derive(Clone, Copy)]
pub(crate) enum TicketHolder {
    Leader(RegionId),
    Read(ReadId),
}

#[derive(Default)]
pub(crate) struct Tickets {
    holders: VecDeque<TicketHolder>,
    answered_count: u64,
    unsent_count: u32,
}

impl Tickets {
    pub fn request(&mut self, holder: TicketHolder) -> Ticket {
        self.holders.push_back(holder);
        self.unsent_count += 1;
        Ticket(self.answered_count + self.holders.len() as u64)
    }

    pub fn take_oldest(&mut self) -> (Ticket, TicketHolder) {
        self.answered_count += 1;
        let holder = self.holders.pop_front().expect("every timestamp was requested");
        (Ticket(self.answered_count), holder)
    }
}

pub(crate) struct Context {
    pub config: StoreConfig,
    pub worker_index: usize,
    pub engine: Arc<dyn Engine>,
    pub random: SmallRng,
    pub counters: Counters,
    pub contention: ContentionCounts,

    pub now: MonotonicTime,
    /// The time that the store has run without its pauses, as of the latest round.
    pub running_time: Duration,
    pub last_round_at: MonotonicTime,
    /// Extra rounds can be milliseconds apart, so only one round in each interval repeats requests.
    pub is_retry_round: bool,
    pub next_retry_round_at: MonotonicTime,
    pub liveness: Arc<Liveness>,
    /// The timestamp of the latest round. No write at or below it is appended any more.
    pub round_ts: Timestamp,
    /// The newest timestamp known to have been issued.
    pub newest_ts: Timestamp,
    pub placement_contact: PlacementContact,

    pub sessions: SessionViews,
    pub elections: Elections,
    pub tickets: Tickets,
    pub reads: PendingReads,
    pub feeds: Feeds,
    pub expired_writes: ExpiredWrites,
    pub pulls: Pulls,
    pub coverage: Coverage,
    pub checkpoints: Checkpoints,
    pub doubts: Doubts,
    /// How many leaderships may move back to their preferred stores now.
    pub leader_return_budget: f64,

    pub awake_regions: BTreeSet<RegionId>,
    /// The awake replicas whose Raft group may have output.
    pub touched_regions: Vec<RegionId>,
    /// The replicas that have been awake since the latest checkpoint.
    pub dirty_regions: BTreeSet<RegionId>,
    /// The replicas that have applied their own removal.
    pub removed_regions: Vec<RegionId>,
    pub leader_count: u64,
    pub admission: AdmissionControl,

    pub log: LogWriter,
    pub engine_batch: WriteBatch,
    pub actions: Vec<WorkerAction>,
    pub needs_extra_round: bool,
    /// Since the previous round.
    pub vacancy_request: VacancyRequest,
    pub region_reports: Vec<RegionReport>,
    decision_requests: Vec<(Asker, DecisionRequest)>,
    last_query_sequence: u64,
}

impl Context {
    pub fn new(
        config: StoreConfig,
        worker_index: usize,
        engine: Arc<dyn Engine>,
        coverage: Coverage,
        liveness: Arc<Liveness>,
        now: MonotonicTime,
    ) -> Self {
        Self {
            random: SmallRng::seed_from_u64(config.seed.wrapping_add(worker_index as u64)),
            admission: AdmissionControl::new(&config.tuning),
            config,
            worker_index,
            engine,
            counters: Counters::default(),
            contention: ContentionCounts::default(),
            now,
            running_time: Duration::ZERO,
            last_round_at: now,
            is_retry_round: false,
            next_retry_round_at: MonotonicTime::default(),
            liveness,
            round_ts: Timestamp::ZERO,
            newest_ts: Timestamp::ZERO,
            placement_contact: PlacementContact::default(),
            sessions: SessionViews::default(),
            elections: Elections::default(),
            tickets: Tickets::default(),
            reads: PendingReads::default(),
            feeds: Feeds::default(),
            expired_writes: ExpiredWrites::default(),
            pulls: Pulls::default(),
            coverage,
            checkpoints: Checkpoints::default(),
            doubts: Doubts::default(),
            leader_return_budget: 0.0,
            removed_regions: Vec::new(),
            vacancy_request: VacancyRequest::default(),
            region_reports: Vec::new(),
            awake_regions: BTreeSet::new(),
            touched_regions: Vec::new(),
            dirty_regions: BTreeSet::new(),
            leader_count: 0,

            log: LogWriter::default(),
            engine_batch: WriteBatch::default(),
            actions: Vec::new(),
            needs_extra_round: false,
            decision_requests: Vec::new(),
            last_query_sequence: 0,
        }
    }

    pub fn set_liveness(&mut self, liveness: Arc<Liveness>) {
        if !Arc::ptr_eq(&liveness, &self.liveness) {
            self.elections.voter_sets.update_views(&liveness);
            self.liveness = liveness;
        }
    }

    /// While another worker is stuck, no round runs, so this one is not told of the store's health.
    pub fn is_self_suspected(&self) -> bool {
        self.liveness.status.health != Health::Healthy
            || self.now - self.last_round_at > self.config.tuning.get_stall_timeout()
    }

    /// Returns a duration of `count` round intervals.
    pub fn get_rounds(&self, count: u32) -> Duration {
        count * self.config.tuning.round_interval
    }

    /// Returns an ID that no worker of this store has used or will use.
    pub fn take_query_id(&mut self) -> QueryId {
        self.last_query_sequence += 1;
        let sequence =
            self.last_query_sequence * self.config.worker_count as u64 + self.worker_index as u64;
        QueryId { incarnation: self.config.incarnation, sequence }
    }

    pub fn send(&mut self, to: NodeId, message: RegionMessage) {
        self.actions.push(WorkerAction::Send { to, message });
    }

    /// Sends `message` once everything that this worker has logged so far is durable.
    pub fn send_after_sync(&mut self, to: NodeId, message: RegionMessage) {
        self.log.after_sync.actions.push(WorkerAction::Send { to, message });
    }

    /// Is [`Self::send_after_sync`] for this store's replica of `region`.
    pub fn send_local_after_sync(&mut self, region: RegionId, message: LocalMessage) {
        self.send_to_control_after_sync(ControlEvent::Relay { region, message });
    }

    pub fn send_to_control_after_sync(&mut self, event: ControlEvent) {
        let message = ToControl { worker_index: self.worker_index, event };
        self.log.after_sync.actions.push(WorkerAction::ToControl(message));
    }

    pub fn reply(&mut self, token: Token, reply: Reply) {
        self.admission.finish_work(token, &reply);
        self.actions.push(WorkerAction::Reply { token, reply });
    }

    pub fn run_task(&mut self, job: Job) {
        let work = job.get_token().and_then(|token| self.admission.take_work(token));
        self.actions.push(WorkerAction::RunTask(Task {
            job,
            work,
            created_at: self.now,
            _guard: Arc::clone(&self.checkpoints.task_guard),
        }));
    }

    pub fn request_decision(&mut self, asker: Asker, attempt: AttemptId, intent: DecisionIntent) {
        self.decision_requests.push((asker, DecisionRequest { attempt, intent }));
    }

    pub fn send_to_control(&mut self, event: ControlEvent) {
        let message = ToControl { worker_index: self.worker_index, event };
        self.actions.push(WorkerAction::ToControl(message));
    }

    pub fn flush_control_requests(&mut self) {
        while self.tickets.unsent_count > 0 {
            let count = self.tickets.unsent_count.min(MAX_BATCH_LENGTH);
            self.tickets.unsent_count -= count;
            self.send_to_control(ControlEvent::RequestTimestamps { count });
        }
        if !self.decision_requests.is_empty() {
            let requests = mem::take(&mut self.decision_requests);
            self.send_to_control(ControlEvent::RequestDecisions(requests));
        }
        if !self.region_reports.is_empty() {
            let reports = mem::take(&mut self.region_reports);
            self.send_to_control(ControlEvent::Report(reports));
        }
        if mem::take(&mut self.needs_extra_round) {
            self.send_to_control(ControlEvent::RequestExtraRound);
        }
    }

    /// Once a round: frees the capacity that a burst has left behind.
    pub fn shrink_buffers(&mut self) {
        const RETAINED_LENGTH: usize = 1024;
        self.actions.shrink_to(RETAINED_LENGTH);
        self.log.items.shrink_to(RETAINED_LENGTH);
        self.touched_regions.shrink_to(RETAINED_LENGTH);
    }

    pub fn flush_engine_batch(&mut self) {
        if !self.engine_batch.is_empty() {
            self.engine.write(mem::take(&mut self.engine_batch));
        }
    }
}
