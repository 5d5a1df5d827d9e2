//! The threads, sockets and files that run a store or a placement member.
//!
//! A message, a sync and a thread wake-up each cost tens of microseconds, so every hop moves whole
//! batches. Only a busy node waits to fill one, as [`torpor_node::FlushPolicy`] decides.
//!
//! | Threads | Work |
//! | --- | --- |
//! | `worker-N` | One event loop each: a worker, its links to other stores, `Direct` streams and coordinators |
//! | `peer` | The other peer connections; the witness, a store's control or the placement member |
//! | `client` | New connections, HTTP and the other gRPC calls |
//! | `feed` | Feed polls and `Feed` calls |
//! | `log` | Group commit |
//! | `client`'s blocking pool | Reads that may wait for the disk |
//! | `catch-up` | Feed reads from the engine |
//! | `long-task` | Snapshots, size measurements and deletions |
//! | `checkpoint`, `disk` | Engine flushes, and the check for a full disk |

mod acceptor;
mod access;
mod api;
mod bootstrap;
mod client_names;
mod clock;
mod connection;
mod credit;
mod data_directory;
mod descriptors;
mod event_loop;
mod fatal;
mod frame_encoding;
mod grpc;
mod http;
mod inbox;
mod latency;
mod listeners;
mod log_output;
mod log_writer;
mod memory;
mod metrics;
mod node;
mod options;
mod outbox;
mod page_purge;
mod placement;
mod placement_gauges;
mod process;
mod readiness;
mod revocation_file;
mod route_reader;
#[cfg(test)]
mod schema;
mod shutdown;
mod status_page;
mod storage_generation;
mod store;
mod topology;
mod transport;
mod version;
mod volume;

pub use access::audit::AUDIT_TARGET;
pub use bootstrap::disaster::{
    Attestation, MajorityLoss, PlacementRecovery, PlacementRecoveryOptions, attest_zones,
};
pub use bootstrap::init::{InitOptions, InitProgress, RestoreBuilder, init_cluster};
pub use bootstrap::restore::{
    RestoreOutcome, UnconfirmedRestore, find_unconfirmed_restore, wait_for_restore,
};
pub use log_output::LogWriter;
pub use options::{Advertise, DiskLimit, NodeOptions, StoreOptions};
pub use page_purge::enable_page_purges;
pub use placement::run_placement;
pub use store::{BackupLoader, BackupService, StoreEndpoint, run_store};
pub use torpor_placement::{InDoubtTxn, RebuildReport};
pub use torpor_store::Tuning;
pub use transport::frame;
