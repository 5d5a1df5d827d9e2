//! Reports the memory of the buffers that their owners bound, so that clients can borrow only the rest.

use std::sync::Arc;
use std::time::Duration;

use torpor_flow::MemoryClass;
use torpor_store::MemoryUse;

use super::Store;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

impl Store {
    /// Samples them, which adds no work to a request or a message.
    pub async fn report_memory_usage(self: Arc<Self>) {
        loop {
            let worker_uses = Vec::from_iter(self.workers.iter().map(|it| *it.memory_use.lock()));
            let sum_bytes =
                |get_bytes: fn(&MemoryUse) -> usize| worker_uses.iter().map(get_bytes).sum();
            let backlogs = self.workers.iter().flat_map(|worker| worker.inbox.get_backlogs());
            let inbox_bytes: usize = backlogs.map(|backlog| backlog.bytes).sum();
            let queued_bytes = sum_bytes(|it| it.queued_request_bytes)
                + inbox_bytes
                + self.node.log_commands.count_bytes();
            // The workers' subscriptions of one feed share their keys.
            let range_bytes = worker_uses.iter().map(|it| it.feed_range_bytes).max();
            for (class, bytes) in [
                (MemoryClass::Engine, self.engine.count_memory_bytes()),
                (MemoryClass::RecentWrites, sum_bytes(|it| it.recent_write_bytes)),
                (MemoryClass::RaftLogs, sum_bytes(|it| it.log_tail_bytes)),
                (MemoryClass::Locks, sum_bytes(|it| it.lock_bytes)),
                (MemoryClass::Queues, queued_bytes),
                (MemoryClass::PeerLinks, self.node.transport.count_buffered_bytes()),
                (MemoryClass::Subscriptions, range_bytes.unwrap_or(0)),
            ] {
                self.process.memory.report_usage(class, bytes);
            }
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }
}
