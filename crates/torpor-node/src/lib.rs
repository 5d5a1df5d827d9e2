//! The layer between a node's sockets and its protocol logic. The server and the simulator both run it.
//!
//! It has no sockets, threads, locks or clock: a driver passes the time in. The types share no state,
//! so a driver needs no node-wide lock.

mod active_loops;
mod checkpoint;
mod destination;
mod flush_policy;
mod group_commit;
mod machine_load;
mod peer_admission;
mod queue_set;
mod worker_queue;

pub use active_loops::{LoopUsage, OverloadDetector, UnderloadDetector};
pub use checkpoint::{CheckpointPhase, CheckpointProgress};
pub use destination::{Destination, RequestDestination, route_message, route_request};
pub use flush_policy::{FlushPolicy, MAX_TICK};
pub use group_commit::{
    AppendPosition, CompletedSync, GroupCommit, LogCommand, LogEvent, SyncedAppends,
};
pub use machine_load::{CpuUsage, MachineLoad};
pub use peer_admission::{FrameAdmission, PeerAdmission, TopologyView};
pub use queue_set::{Backlog, QueueItem, QueueSet};
pub use worker_queue::{
    QueueKind, QueueLimits, WORKER_QUEUE_COUNT, WorkerBacklogs, WorkerQueue, estimate_request_bytes,
};
