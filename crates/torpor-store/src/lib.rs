//! The protocol logic of a store: synchronous, deterministic and free of I/O.
//!
//! A store is one [`Control`], which holds the check sessions and talks to the placement service,
//! and a few [`Worker`]s, which share nothing and own the replicas. The server and the simulator
//! drive both through the types in [`io`]. `docs/architecture.md` gives the safety arguments.

mod admin;
mod config;
mod control;
mod counters;
mod election;
mod encoded_replies;
mod feed;
pub mod formats;
mod internal;
mod inventory;
pub mod io;
mod leader_check;
mod lifecycle;
mod liveness;
mod ownership;
mod read;
mod recovery;
mod region;
mod replica;
#[cfg(test)]
mod schema;
mod stored_log;
mod task;
mod txn;
mod worker;

pub use config::{StoreConfig, Tuning};
pub use control::Control;
pub use counters::{Counter, Counters};
pub use election::{LogSurvey, VoteFloors};
pub use encoded_replies::EncodedReplies;
pub use internal::{ToControl, ToWorker};
pub use inventory::find_commits;
pub use io::{ControlAction, ControlInput, Token, WorkerAction, WorkerInput};
pub use ownership::{UnownedDataFinder, list_foreign_parts};
pub use recovery::{
    RecordVisitor, Recovery, RecoveryError, create_replicas, create_restored_replicas,
};
pub use task::{Task, TaskOutput, TaskResult};
pub use torpor_flow::Cost;
pub use worker::{PrefetchDepth, ReceivedGet, Worker};
