//! Snapshots, for a follower that is behind the leader's log and for a replica that does not exist.
//!
//! The sender offers only the region's state. The receiver then pulls the data that is newer than its
//! own, chunk by chunk, and installs the state last. Versions are committed and immutable, so the
//! sender keeps nothing between chunks, the receiver deletes nothing, and a crash or a read at any
//! point finds every key that it found before. A follower that missed only an election pulls nothing.
//! One that has missed a collected deletion pulls every version, as a [`torpor_engine::Replacement`] of its rows.
//! One that the majority needs meanwhile takes the state first, and is [log-only](super::log_only).
//! A full disk creates only the replicas that a majority needs, and is [`pruning`] the old rows of the others.
//!
//! [`offer`], [`export`] and [`pulls`] are the three steps of a transfer, and know no other component.
//! In [`acceptance`], [`creation`] and [`install`], the worker connects them to its replicas.

mod acceptance;
mod chunk_size;
mod creation;
mod export;
mod import;
mod import_bounds;
mod install;
mod local_source;
mod lock_transfer;
mod offer;
mod pruning;
mod pull;
mod pulls;
mod rate_limit;
mod table;
mod transfer_check;

pub(crate) use self::creation::{BlockedOffer, BlockedOffers};
pub(super) use self::export::build_refusal;
pub(crate) use self::export::{Export, Exports};
pub(crate) use self::import::{Import, ImportResult};
pub(crate) use self::import_bounds::ImportBounds;
pub(crate) use self::lock_transfer::{LockTransfers, build_lock_chunk};
pub(crate) use self::offer::{Offer, build_offer, is_offer_urgent};
pub(crate) use self::pulls::Pulls;
pub(crate) use self::rate_limit::RateLimit;
pub(crate) use self::table::PendingTable;

/// After an absence, most voters lack only a few writes, and their pulls wait mostly for the network.
/// So a voter's first chunk is this many times smaller, and as many times more may be in flight.
const FIRST_CHUNK_DIVISOR: usize = 16;
/// No commit waits for a learner, so its chunks are small enough not to delay other messages and syncs.
const MAX_LEARNER_CHUNK_BYTES: usize = 256 << 10;
/// Bounds a voter's chunk after its size has grown.
const MAX_VOTER_CHUNK_BYTES: usize = 4 << 20;
