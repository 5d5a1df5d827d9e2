//! A worker's thread and its queues. A CPU slowdown divides each limit, so that a batch or a full
//! queue takes as long as on a real core.

use torpor_node::{BatchKind, QueueItem, QueueKind, QueueLimits, WorkerPacer, WorkerQueue};
use torpor_store::WorkerInput;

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
}

pub(super) struct WorkerInbox {
    pub thread: Thread<()>,
    queue: WorkerQueue<QueuedInput>,
    pacer: WorkerPacer,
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
        Self { thread, queue: WorkerQueue::default(), pacer: WorkerPacer::new(context.get_now()) }
    }

    pub fn has_space(&self, context: &Context<'_>, kind: QueueKind) -> bool {
        get_queue_limits(context).reserve_space(&mut self.queue.get_backlogs(), &kind, 0)
    }

    /// Queues an input from one of the store's own parts.
    pub fn push_input(&mut self, context: &mut Context<'_>, input: WorkerInput) {
        self.push_item(context, QueuedInput::new(input, 0));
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

    /// Keeps the thread busy for `cpu_time`, and then asleep until its next batch may start.
    pub fn finish_batch(
        &mut self,
        context: &mut Context<'_>,
        input_count: usize,
        cpu_time: CpuTime,
    ) {
        let now = context.get_now();
        let end_time = self.thread.charge_cpu_time(context, cpu_time);
        self.pacer.start_batch(now);
        if let Some(next_start) = self.pacer.finish_batch(end_time) {
            context.environment.count_branch("paced_batches");
            self.thread.sleep_until(next_start);
        }
        let pacing = context.get_pacing();
        pacing.record_worker_inputs(input_count);
        self.thread.sleep_until(pacing.record_batch(now, BatchKind::Worker));
    }
}
