//! One member of the placement service: timestamps, commit decisions, the directory and the scheduler.
//!
//! A [`Member`] is a deterministic state machine without I/O. [`Recovery`] builds it from the records
//! of its log. `journal/internals/placement.md` describes the protocols and why they are safe.

mod batcher;
mod catalog_history;
mod clock;
mod config;
mod counters;
mod decisions;
mod digest_holds;
mod directory;
mod election;
mod feeds;
pub mod formats;
mod io;
mod leader;
mod links;
mod log;
mod member;
mod message;
mod pacing;
mod rebuild;
mod recovery;
mod restore;
mod scheduler;
#[cfg(test)]
mod schema;
mod state;
mod status;
mod timelines;
mod upgrade;
mod witnesses;

pub use config::{MEMBER_IDS, MemberConfig, MoveLimit, SchedulerTuning, Tuning};
pub use counters::{Counter, Counters};
pub use directory::RouteRead;
pub use io::{Action, Input, Token};
pub use member::Member;
pub use message::{classify_member_message, format_member_message};
pub use rebuild::{
    InDoubtTxn, Rebuild, RebuildReport, RecoveredNodes, RollbackPlan, list_removed_stores,
    plan_rollback,
};
pub use recovery::{Recovery, RecoveryError};
pub use scheduler::limit_gaps;
