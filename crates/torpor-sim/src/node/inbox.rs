//! A worker's thread, with the queues and the batch limits that the server gives it. A CPU slowdown
//! divides each limit, so that a batch or a full queue takes as long as on a real core.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::request::RegionRequest;
use torpor_proto::{MonotonicTime, codec};
use torpor_store::WorkerInput;

use super::context::Context;
use super::thread::{Thread, ThreadId};

/// In the order of a batch.
const MESSAGE_QUEUE: usize = 0;
const CONTROL_QUEUE: usize = 1;
const REQUEST_QUEUE: usize = 2;
const BATCH_ITEM_COUNTS: [usize; 3] = [1536, usize::MAX, 512];
const BATCH_MESSAGE_BYTES: usize = 2 << 20;
const MAX_QUEUED_REQUESTS: usize = 16_384;
const CONGESTION_BYTES: usize = 12 << 20;
const CONGESTION_DELAY: Duration = Duration::from_millis(50);

pub(super) struct WorkerInbox {
    pub thread: Thread<()>,
    /// Each input with its size if it is a message, or else with 0, and with its arrival time.
    queues: [VecDeque<(WorkerInput, usize, MonotonicTime)>; 3],
    message_bytes: usize,
}

fn scale_limit(context: &Context<'_>, limit: usize) -> usize {
    limit / context.environment.cpu_slowdown as usize
}

impl WorkerInbox {
    pub fn start(context: &mut Context<'_>, worker_index: usize) -> Self {
        let thread = Thread::start(context, ThreadId::Worker(worker_index));
        Self { thread, queues: Default::default(), message_bytes: 0 }
    }

    pub fn has_space(&self, context: &Context<'_>, request: &RegionRequest) -> bool {
        request.operation.is_internal()
            || self.queues[REQUEST_QUEUE].len() < scale_limit(context, MAX_QUEUED_REQUESTS)
    }

    pub fn push_input(&mut self, context: &mut Context<'_>, input: WorkerInput) {
        let (queue_index, bytes) = match &input {
            WorkerInput::Message { message, .. } => (MESSAGE_QUEUE, codec::encode(message).len()),
            WorkerInput::Request { request, .. } if request.operation.has_commit_ts() => {
                (CONTROL_QUEUE, 0)
            }
            WorkerInput::Request { request, .. } if request.operation.is_internal() => {
                (MESSAGE_QUEUE, 0)
            }
            WorkerInput::Request { .. } => (REQUEST_QUEUE, 0),
            _ => (CONTROL_QUEUE, 0),
        };
        self.queues[queue_index].push_back((input, bytes, context.get_now()));
        self.message_bytes += bytes;
        self.thread.schedule_run(context);
    }

    /// The thread runs again if any input remains.
    pub fn take_batch(&mut self, context: &mut Context<'_>) -> Vec<(WorkerInput, usize)> {
        let mut batch = Vec::new();
        let byte_limit = scale_limit(context, BATCH_MESSAGE_BYTES);
        for (queue, item_count) in self.queues.iter_mut().zip(BATCH_ITEM_COUNTS) {
            let mut taken_bytes = 0;
            for _ in 0..scale_limit(context, item_count) {
                let Some(item) = queue.pop_front_if(|_| taken_bytes < byte_limit) else { break };
                taken_bytes += item.1;
                batch.push((item.0, item.1));
            }
            self.message_bytes -= taken_bytes;
        }
        if self.queues.iter().any(|queue| !queue.is_empty()) {
            self.thread.schedule_run(context);
        }
        batch
    }

    pub fn has_backlog(&self, context: &Context<'_>) -> bool {
        self.message_bytes >= scale_limit(context, CONGESTION_BYTES)
            || self.queues[MESSAGE_QUEUE]
                .front()
                .is_some_and(|item| context.get_now() - item.2 >= CONGESTION_DELAY)
    }
}
