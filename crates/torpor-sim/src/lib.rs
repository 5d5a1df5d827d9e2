//! A deterministic simulator of a Torpor cluster.
//!
//! It runs the production stores, placement members, routers, logs and witnesses on one thread, in
//! virtual time, and draws every delay and fault from a seed. [`run_seed`] runs a random scenario,
//! and [`Cluster`] runs a scripted one. The same checkers judge both.

mod checker;
mod cluster;
mod config;
mod connectivity;
mod coverage;
mod digest;
mod environment;
mod executor;
mod fault;
pub mod filters;
mod history;
mod members;
mod network;
mod node;
mod node_set;
mod random;
mod regions;
mod restore_record;
mod scenario;
mod session;
mod time;
mod trace;

pub use checker::{Property, Violation};
pub use cluster::{Cluster, Joining, LoadKind, Pending};
pub use config::{ClusterConfig, Latencies, get_key};
pub use coverage::{Coverage, CoverageSummary};
pub use environment::SentMessage;
pub use fault::{Fault, FaultId, Links, MessageFilter};
pub use node::{Runtime, Storage};
pub use node_set::NodeSet;
pub use scenario::{Profile, RunOptions, RunReport, run_seed};
pub use session::{ConsumerOptions, FeedProgress, Session, TxnDraft};
pub use time::VirtualTime;
pub use trace::{Trace, TraceFilter};
