//! Workloads, the load generator and the answer checks. `docs/benchmark.md` describes their use.
//!
//! A [`Session`] drives a [`Store`] from several threads, each a shard with its own clients, and
//! checks every answer while the load runs. [`scenario`] adds a temporary cluster and faults.

mod byte_arena;
mod capacity;
mod check;
mod consumer;
mod digits;
#[cfg(feature = "etcd")]
mod etcd_store;
mod future_pool;
mod generator;
mod key_partition;
mod key_space;
mod load;
mod local_thread;
mod measurements;
mod metrics;
mod options;
mod preload;
mod process_group;
mod report;
pub mod scenario;
mod session;
mod shard;
mod socket_writes;
pub mod store;
mod timer;
mod torpor_store;
mod unary_store;
mod value;
pub mod workload;

pub use capacity::{CapacityReport, find_capacity, measure_rates};
pub use check::{Findings, ViolationKind};
#[cfg(feature = "etcd")]
pub use etcd_store::{EtcdStore, describe_etcd_cluster};
pub use load::{Load, MAX_IN_FLIGHT_COUNT};
pub use options::{RunOptions, choose_thread_count};
pub use report::{Figures, Report};
pub use session::{Progress, ProgressCallback, Session};
pub use store::Store;
pub use torpor_store::{TorporStore, describe_cluster, ensure_loopback};
pub use unary_store::UnaryStore;
pub use workload::Workload;
