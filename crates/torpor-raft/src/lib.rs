//! A Raft group without ticks, with pre-votes and joint configurations.
//!
//! The host decides when to campaign and when to retransmit, and confirms leadership for reads by
//! itself. After any input, the host:
//!
//! 1. writes [`RaftGroup::take_log_append`] to its log;
//! 2. sends [`RaftGroup::drain_outgoing`], holding back what `needs_sync` until every write so far
//!    is synced and reported through [`RaftGroup::handle_persisted`];
//! 3. applies [`RaftGroup::take_committed_entry`] until it returns `None`.
//!
//! `tests/lockstep` compares every output with that of a group built on `raft-rs`.

mod configuration;
mod durable_state;
mod gate;
mod group;
mod log;
mod outbox;
mod progress;
mod stored_prefix;

pub use configuration::Configuration;
pub use durable_state::{AppliedEntries, DurableState, HardState, LogAppend, LogGap};
pub use gate::{Admission, Receiver};
pub use group::{RaftGroup, contradicts_commit};
pub use outbox::Outgoing;
pub use stored_prefix::ReadRequest;
