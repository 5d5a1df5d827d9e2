//! Runs a store: its workers, its control and its gateway.

mod checkpoint;
mod control;
mod dispatch;
mod host;
mod startup;
mod tasks;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::timeout;
use torpor_proto::request::RegionOperation;
use torpor_store::engine::Engine;
use torpor_store::{Counters, StoreConfig};

use self::checkpoint::Checkpointer;
use self::control::ControlDriver;
pub use self::startup::run_store;
use self::tasks::TaskPools;
use self::worker::WorkerHandle;
use crate::inbox::Backlog;
use crate::metrics::Sample;
use crate::node::Node;

/// A worker's or the log's queue of this size refuses clients' requests.
const REQUEST_BACKLOG_LIMIT: Backlog = Backlog { item_count: 8192, bytes: 64 << 20 };
/// A queue of this size also drops messages, and refuses the requests that complete earlier work.
const MESSAGE_BACKLOG_LIMIT: Backlog = Backlog { item_count: 131_072, bytes: 256 << 20 };

const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);
/// The checkpoint before a stop only shortens the next start.
const STOP_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// What a worker accepts from outside the store. The inputs from the control, the log and the
/// tasks are always accepted, so the leader checks continue under any load.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Admission {
    Nothing,
    Internal,
    Everything,
}

impl Admission {
    fn get_required(operation: &RegionOperation) -> Self {
        if operation.is_internal() { Self::Internal } else { Self::Everything }
    }
}

/// The state that a store's threads share.
struct Store {
    node: Arc<Node>,
    config: StoreConfig,
    engine: Arc<dyn Engine>,
    workers: Vec<WorkerHandle>,
    control: ControlDriver,
    checkpointer: Checkpointer,
    /// Runs the gateway, and client reads on its blocking pool.
    client_runtime: Handle,
    task_pools: TaskPools,
}

impl Store {
    async fn prepare_stop(&self) {
        if timeout(HAND_OVER_TIMEOUT, self.hand_over_leadership()).await.is_err() {
            tracing::warn!("the store still leads regions after {HAND_OVER_TIMEOUT:?}");
        }
        let _ = timeout(STOP_CHECKPOINT_TIMEOUT, self.checkpointer.complete_checkpoint()).await;
    }

    fn get_admission(&self, worker_index: usize) -> Admission {
        let backlogs =
            [self.workers[worker_index].inbox.get_backlog(), self.node.log_commands.get_backlog()];
        let reaches = |limit| backlogs.iter().any(|backlog| backlog.reaches(limit));
        if reaches(MESSAGE_BACKLOG_LIMIT) {
            Admission::Nothing
        } else if reaches(REQUEST_BACKLOG_LIMIT) {
            Admission::Internal
        } else {
            Admission::Everything
        }
    }
}

fn list_samples(counters: &Counters) -> impl Iterator<Item = Sample> {
    counters.iter().map(|(counter, value)| Sample::new(counter, counter.get_help(), value))
}
