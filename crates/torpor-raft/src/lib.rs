//! A Raft group without ticks. This crate is the only user of `raft-rs`.
//!
//! The host decides when to campaign and when to retransmit, and confirms leadership for reads by
//! itself. After any input, the host:
//!
//! 1. writes [`RaftGroup::take_log_append`] to its log;
//! 2. sends [`RaftGroup::drain_outgoing`], holding back what `needs_sync` until every write so far
//!    is synced and reported through [`RaftGroup::handle_persisted`];
//! 3. applies [`RaftGroup::take_committed_entry`] until it returns `None`.

mod configuration;
mod convert;
mod gate;
mod group;
mod log_tail;
mod stored_prefix;

pub use configuration::Configuration;
pub use gate::{Admission, Receiver};
pub use group::{Outgoing, RaftGroup, contradicts_commit};
pub use log_tail::{AppliedEntries, DurableState, HardState, LogAppend, LogGap};
pub use stored_prefix::ReadRequest;
