//! The buffer for what a worker's components emit: messages, replies, tasks, log items and counts.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::message::{QueryId, RegionMessage};
use torpor_proto::placement::{DecisionIntent, DecisionRequest, MAX_BATCH_LENGTH, RegionReport};
use torpor_proto::request::Reply;
use torpor_proto::txn::AttemptId;
use torpor_proto::{MonotonicTime, NodeId, RegionId};

use super::admission::AdmissionControl;
use super::held_replies::HeldReplies;
use super::link_batches::LinkBatches;
use super::log_writer::LogWriter;
use super::speed_meter::SpeedMeter;
use crate::internal::{ControlEvent, DecisionRequester, LocalMessage, ToControl};
use crate::io::{Token, WorkerAction};
use crate::read::ReadId;
use crate::task::{Job, Task};
use crate::{Counter, Counters, StoreConfig};
use torpor_engine::{CachedEngine, WriteBatch};

/// Numbers a worker's timestamp requests. They are answered in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TimestampRequestId(u64);

#[derive(Clone, Copy)]
pub(crate) enum TimestampRequester {
    Leader(RegionId),
    Read(ReadId),
}

#[derive(Default)]
pub(crate) struct TimestampRequests {
    holders: VecDeque<TimestampRequester>,
    answered_count: u64,
    unsent_count: u32,
}

impl TimestampRequests {
    pub fn request(&mut self, holder: TimestampRequester) -> TimestampRequestId {
        self.holders.push_back(holder);
        self.unsent_count += 1;
        TimestampRequestId(self.answered_count + self.holders.len() as u64)
    }

    /// Lists the regions of the leaders among the `count` oldest requesters.
    pub fn list_leaders(&self, count: usize) -> impl Iterator<Item = RegionId> {
        self.holders.iter().take(count).filter_map(|holder| match holder {
            TimestampRequester::Leader(region) => Some(*region),
            TimestampRequester::Read(_) => None,
        })
    }

    pub fn take_oldest(&mut self) -> (TimestampRequestId, TimestampRequester) {
        self.answered_count += 1;
        let holder = self.holders.pop_front().expect("every timestamp was requested");
        (TimestampRequestId(self.answered_count), holder)
    }
}

pub(crate) struct Output {
    pub counters: Counters,
    pub speed_meter: SpeedMeter,
    pub log: LogWriter,
    pub engine_batch: WriteBatch,
    pub timestamp_requests: TimestampRequests,
    pub held_replies: HeldReplies,
    pub region_reports: Vec<RegionReport>,
    pub needs_extra_round: bool,
    /// A reply returns its request's permit, and a task takes it over.
    pub admission: AdmissionControl,
    /// Every task holds a clone.
    pub task_guard: Arc<()>,
    pub actions: Vec<WorkerAction>,
    pub worker_index: usize,
    batches: LinkBatches,
    /// They join the actions that wait for the next log record.
    batches_after_sync: LinkBatches,
    decision_requests: Vec<(DecisionRequester, DecisionRequest)>,
    worker_count: usize,
    last_query_id: QueryId,
}

impl Output {
    pub fn new(config: &StoreConfig, worker_index: usize) -> Self {
        Self {
            counters: Counters::default(),
            speed_meter: SpeedMeter::default(),
            log: LogWriter::default(),
            engine_batch: WriteBatch::default(),
            timestamp_requests: TimestampRequests::default(),
            held_replies: HeldReplies::default(),
            region_reports: Vec::new(),
            needs_extra_round: false,
            admission: AdmissionControl::new(&config.tuning),
            task_guard: Arc::default(),
            actions: Vec::new(),
            batches: LinkBatches::new(config, worker_index),
            batches_after_sync: LinkBatches::new(config, worker_index),
            decision_requests: Vec::new(),
            worker_index,
            worker_count: config.worker_count,
            last_query_id: QueryId {
                incarnation: config.incarnation,
                sequence: worker_index as u64,
            },
        }
    }

    /// Returns an ID that no worker of this store has used or will use.
    pub fn take_query_id(&mut self) -> QueryId {
        self.last_query_id.sequence += self.worker_count as u64;
        self.last_query_id
    }

    pub fn send(&mut self, to: NodeId, message: RegionMessage) {
        self.counters.increment(Counter::RegionMessages);
        self.batches.add_message(to, message, &mut self.actions);
    }

    /// A read's messages have their own counter, since they do not break a region's silence.
    pub fn send_for_read(&mut self, to: NodeId, message: RegionMessage) {
        self.counters.increment(Counter::ReadMessages);
        self.batches.add_message(to, message, &mut self.actions);
    }

    /// Sends `message` once everything that this worker has logged so far is durable.
    pub fn send_after_sync(&mut self, to: NodeId, message: RegionMessage) {
        self.counters.increment(Counter::RegionMessages);
        self.batches_after_sync.add_message(to, message, &mut self.log.after_sync.actions);
    }

    /// Turns the messages sent so far into actions, which then precede every later action.
    pub(super) fn close_batches(&mut self) {
        self.batches.close_batches(&mut self.actions);
    }

    /// Sends `message` to this store's replica of `region`, after the same sync.
    pub fn send_local_after_sync(&mut self, region: RegionId, message: LocalMessage) {
        self.send_to_control_after_sync(ControlEvent::Relay { region, message });
    }

    pub fn send_to_control(&mut self, event: ControlEvent) {
        let message = ToControl { worker_index: self.worker_index, event };
        self.actions.push(WorkerAction::ToControl(message));
    }

    pub fn send_to_control_after_sync(&mut self, event: ControlEvent) {
        let message = ToControl { worker_index: self.worker_index, event };
        self.log.after_sync.actions.push(WorkerAction::ToControl(message));
    }

    pub fn reply(&mut self, token: Token, reply: Reply) {
        if token == Token::INTERNAL {
            return;
        }
        self.admission.finish_work(token, &reply);
        self.actions.push(WorkerAction::Reply { token, reply });
    }

    pub fn run_task(&mut self, job: Job, now: MonotonicTime) {
        let work = job.get_token().and_then(|token| self.admission.take_work(token));
        let mut task = Task {
            job,
            work,
            created_at: now,
            _guard: Arc::clone(&self.task_guard),
            timing_guard: None,
        };
        if task.is_small_cache_miss() {
            task.timing_guard = self.speed_meter.start_disk_read(now);
        }
        self.actions.push(WorkerAction::RunTask(Box::new(task)));
    }

    /// Runs `job` once everything that this worker has logged so far is durable.
    pub fn run_task_after_sync(&mut self, job: Job, now: MonotonicTime) {
        self.run_task(job, now);
        self.log.after_sync.actions.extend(self.actions.pop());
    }

    pub fn request_decision(
        &mut self,
        requester: DecisionRequester,
        attempt: AttemptId,
        intent: DecisionIntent,
    ) {
        self.decision_requests.push((requester, DecisionRequest { attempt, intent }));
    }

    pub fn flush_engine_batch(&mut self, engine: &CachedEngine) {
        if !self.engine_batch.is_empty() {
            let commits = Vec::with_capacity(self.engine_batch.commits.len().clamp(16, 1024));
            let next_batch = WriteBatch { commits, ..WriteBatch::default() };
            engine.write_without_waiting(mem::replace(&mut self.engine_batch, next_batch));
        }
    }

    /// Turns the log items and the requests to the control into actions.
    pub(super) fn flush(&mut self, now: MonotonicTime, running_time: Duration) {
        self.close_batches();
        self.batches_after_sync.close_batches(&mut self.log.after_sync.actions);
        let action_count = self.actions.len();
        self.log.flush(running_time, &mut self.actions);
        for action in &self.actions[action_count..] {
            if let WorkerAction::AppendLog { sequence, record, .. } = action {
                self.speed_meter.record_append(now, *sequence, record.len());
            }
        }
        while self.timestamp_requests.unsent_count > 0 {
            let count = self.timestamp_requests.unsent_count.min(MAX_BATCH_LENGTH);
            self.timestamp_requests.unsent_count -= count;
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
}
