//! Runs a store: its workers, its control and its gateway.

mod backups;
mod catch_up_queue;
mod checkpoint;
mod control;
mod disk;
mod dispatch;
mod engine_watchdog;
mod get_list;
mod host;
mod monitoring;
mod pending_replies;
mod read_queue;
mod readiness;
mod release_timer;
mod restored_replicas;
mod saturation;
mod scrubber;
mod slow_requests;
mod space_budget;
mod startup;
mod tasks;
mod topology;
mod traffic;
mod unowned_data;
mod worker;
mod worker_inbox;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;
use torpor_node::QueueLimits;
use torpor_rocksdb::RocksEngine;
use torpor_store::{Counters, StoreConfig};

pub use self::backups::{BackupService, StoreEndpoint};
use self::checkpoint::Checkpointer;
use self::control::ControlDriver;
use self::disk::DiskUse;
pub use self::get_list::GetSorter;
pub use self::restored_replicas::BackupLoader;
use self::slow_requests::SlowRequestLog;
pub use self::startup::run_store;
use self::tasks::TaskPools;
use self::worker::WorkerHandle;
use crate::event_loop::is_loop_thread;
use crate::metrics::Sample;
use crate::node::Node;
use crate::process::Process;
use crate::shutdown::{StopMode, wait_for_hand_over};

/// The checkpoint before a stop only shortens the next start.
const STOP_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// The state that a store's threads share.
struct Store {
    process: Arc<Process>,
    node: Arc<Node>,
    config: StoreConfig,
    engine: Arc<RocksEngine>,
    workers: Vec<WorkerHandle>,
    control: ControlDriver,
    checkpointer: Checkpointer,
    /// Checkpoints and range deletions advance the generations from different threads.
    generation_lock: Mutex<()>,
    /// Runs the requests of the gateway that can take long, and client reads on its blocking pool.
    client_runtime: Handle,
    feed_runtime: Handle,
    task_pools: TaskPools,
    queue_limits: QueueLimits,
    local_reply_memory: Arc<torpor_flow::MemoryAccount>,
    disk_use: Mutex<DiskUse>,
    slow_requests: SlowRequestLog,
    backup_service: Box<dyn BackupService>,
}

impl Store {
    /// Returns the runtime for a short task of the gateway: that of the calling event loop, if any.
    fn choose_gateway_runtime(&self) -> Handle {
        if is_loop_thread() { Handle::current() } else { self.client_runtime.clone() }
    }

    async fn prepare_stop(&self, mode: StopMode) {
        wait_for_hand_over(mode, self.hand_over_leadership()).await;
        let _ = timeout(STOP_CHECKPOINT_TIMEOUT, self.checkpointer.complete_checkpoint()).await;
    }
}

fn list_samples(counters: &Counters) -> impl Iterator<Item = Sample> {
    counters.iter().map(|(counter, value)| Sample::new(counter, counter.get_help(), value))
}
