//! A worker's thread and its queues. A CPU slowdown divides each limit, so that a batch or a full
//! queue takes as long as on a real core.

use torpor_node::{QueueItem, QueueKind, QueueLimits, WorkerQueue};
use torpor_proto::codec;
use torpor_proto::request::RegionRequest;
use torpor_store::WorkerInput;

use super::context::Context;
use super::thread::{Thread, ThreadId};

pub(super) struct QueuedInput {
    pub input: WorkerInput,
    /// The encoded size of a message, or else 0.
    pub message_bytes: usize,
    kind: QueueKind,
}

impl QueueItem for QueuedInput {
    fn get_queue_index(&self) -> usize {
        self.kind.get_queue_index()
    }
}

pub(super) struct WorkerInbox {
    pub thread: Thread<()>,
    queue: WorkerQueue<QueuedInput>,
}

fn get_limits(context: &Context<'_>) -> QueueLimits {
    QueueLimits::new(usize::MAX).scale_down(context.environment.cpu_slowdown as usize)
}

impl WorkerInbox {
    pub fn start(context: &mut Context<'_>, worker_index: usize) -> Self {
        let thread = Thread::start(context, ThreadId::Worker(worker_index));
        Self { thread, queue: WorkerQueue::default() }
    }

    pub fn has_space(&self, context: &Context<'_>, request: &RegionRequest) -> bool {
        request.operation.is_internal()
            || get_limits(context).reserve_space(
                &mut self.queue.get_backlogs(),
                &QueueKind::Request,
                0,
            )
    }

    pub fn push_input(&mut self, context: &mut Context<'_>, input: WorkerInput) {
        let message_bytes = match &input {
            WorkerInput::Message { message, .. } => codec::encode(message).len(),
            _ => 0,
        };
        let item = QueuedInput { kind: QueueKind::from_input(&input), input, message_bytes };
        self.queue.push_item(context.get_now(), item, message_bytes);
        self.thread.schedule_run(context);
    }

    /// The thread runs again if any input remains.
    pub fn take_batch(&mut self, context: &mut Context<'_>) -> Vec<QueuedInput> {
        let mut batch = Vec::new();
        self.queue.take_batch(&get_limits(context), &mut batch);
        if !self.queue.is_empty() {
            self.thread.schedule_run(context);
        }
        batch
    }

    pub fn has_backlog(&self, context: &Context<'_>) -> bool {
        self.queue.has_backlog(context.get_now(), &get_limits(context), 0)
    }
}
