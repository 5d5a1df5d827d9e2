//! Runs a store: its workers, its control and its gateway.

mod admission;
mod checkpoint;
mod control;
mod dispatch;
mod host;
mod startup;
mod worker;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use tokio::runtime::Handle;
use torpor_store::engine::Engine;
use torpor_store::{Counters, StoreConfig};

use self::checkpoint::Checkpointer;
use self::control::ControlDriver;
pub use self::startup::run_store;
use self::worker::WorkerHandle;
use crate::metrics::Sample;
use crate::node::Node;

/// The state that a store's threads share.
struct Store {
    node: Arc<Node>,
    config: StoreConfig,
    engine: Arc<dyn Engine>,
    workers: Vec<WorkerHandle>,
    control: ControlDriver,
    checkpointer: Checkpointer,
    /// Runs the gateway, and the workers' tasks on its blocking pool.
    client_runtime: Handle,
    /// The tasks that are queued or running there.
    task_count: AtomicUsize,
}

fn list_samples(counters: &Counters) -> impl Iterator<Item = Sample> {
    counters.iter().map(|(counter, value)| Sample::new(counter, counter.get_help(), value))
}
