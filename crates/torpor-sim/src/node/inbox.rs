//! A worker's thread and its queues. A CPU slowdown divides each limit, so that a batch or a full
//! queue takes as long as on a real core.

use rustc_hash::FxHashMap;
use torpor_node::{FlushPolicy, QueueItem, QueueKind, QueueLimits, WorkerQueue};
use torpor_proto::{MonotonicTime, NodeId};
use torpor_store::{WorkerAction, WorkerInput};

use super::context::Context;
use super::cpu::CpuTime;
use super::thread::{Thread, ThreadId};

pub(super) struct QueuedInput {
    pub input: WorkerInput,
    /// The encoded size of a message or a request, or else 0.
    pub bytes: usize,
    pub kind: QueueKind,
}

impl QueuedInput {
    pub fn new(input: WorkerInput, bytes: usize) -> Self {
        Self { kind: QueueKind::from_input(&input), input, bytes }
    }
}

impl QueueItem for QueuedInput {
    fn get_queue_index(&self) -> usize {
        self.kind.get_queue_index()
    }

    fn count_items(&self) -> usize {
        self.input.count_items()
    }
}

pub(super) struct WorkerInbox {
    pub thread: Thread<()>,
    queue: WorkerQueue<QueuedInput>,
    flush_policy: FlushPolicy,
    /// The latest write to each store. The key `None` stands for the log.
    write_times: FxHashMap<Option<NodeId>, MonotonicTime>,
}

/// A server derives `max_queued_cost` from the size of its queues, and this is the inverse.
pub(super) fn get_queue_limits(context: &Context<'_>) -> QueueLimits {
    let queue_bytes = context.environment.config.store_tuning.max_queued_cost.convert_to_bytes();
    QueueLimits::new(queue_bytes.max(QueueLimits::MIN_QUEUE_BYTES))
        .scale_down(context.environment.cpu_slowdown as usize)
}

impl WorkerInbox {
    pub fn start(context: &mut Context<'_>, worker_index: usize) -> Self {
        let thread = Thread::start(context, ThreadId::Worker(worker_index));
        let (queue, flush_policy, write_times) = Default::default();
        Self { thread, queue, flush_policy, write_times }
    }

    pub fn has_space(&self, context: &Context<'_>, kind: QueueKind) -> bool {
        get_queue_limits(context).reserve_space(&mut self.queue.get_backlogs(), &kind, 0)
    }

    /// Queues an input from one of the store's own parts.
    pub fn push_input(&mut self, context: &mut Context<'_>, input: WorkerInput) {
        self.push_item(context, QueuedInput::new(input, 0));
    }

    /// Queues a peer's message or batch, unless the queue is full.
    pub fn push_message(&mut self, context: &mut Context<'_>, input: WorkerInput, bytes: usize) {
        let item = QueuedInput::new(input, bytes);
        match self.has_space(context, item.kind) {
            true => self.push_item(context, item),
            false => context.environment.count_branch("full_inbox_drops"),
        }
    }

    pub fn push_item(&mut self, context: &mut Context<'_>, item: QueuedInput) {
        let bytes = item.bytes;
        self.queue.push_item(context.get_now(), item, bytes);
        self.thread.schedule_run(context);
    }

    /// The thread runs again if any input remains.
    pub fn take_batch(&mut self, context: &mut Context<'_>) -> Vec<QueuedInput> {
        let mut batch = Vec::new();
        self.queue.take_batch(&get_queue_limits(context), &mut batch);
        if !self.queue.is_empty() {
            self.thread.schedule_run(context);
        }
        batch
    }

    pub fn has_backlog(&self, context: &mut Context<'_>) -> bool {
        let log_bytes = context.get_server().log_writer.count_queued_bytes();
        self.queue.has_backlog(context.get_now(), &get_queue_limits(context), log_bytes)
    }

    /// The actions of one batch share one write to each destination.
    pub fn record_action(&mut self, context: &Context<'_>, action: &WorkerAction) {
        let destination = match action {
            WorkerAction::Send { to, .. } | WorkerAction::SendBatch { to, .. } => Some(*to),
            WorkerAction::AppendLog { .. } => None,
            _ => return,
        };
        let (now, mut cpu_time) = (context.get_now(), CpuTime::default());
        let previous_time = self.write_times.insert(destination, now).unwrap_or_default();
        if previous_time != now {
            cpu_time.add_packet(0);
            let duration = cpu_time.convert_to_duration(context.environment.cpu_slowdown);
            self.flush_policy.record_write(now, previous_time);
            self.flush_policy.record_write_duration(duration);
        }
    }

    /// Keeps the thread busy for `cpu_time`, and then asleep until its next batch may start.
    pub fn finish_batch(&mut self, context: &mut Context<'_>, cpu_time: CpuTime) {
        let (now, has_backlog) = (context.get_now(), !self.queue.is_empty());
        let end_time = self.thread.charge_cpu_time(context, cpu_time);
        let load = context.machine.load_monitor.measure_load(now);
        if let Some(next_start) =
            self.flush_policy.finish_iteration(now, end_time, load, has_backlog)
        {
            context.environment.count_branch("paced_batches");
            self.thread.sleep_until(next_start);
        }
    }
}
