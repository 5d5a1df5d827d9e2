//! Torpor's client-side logic: routing, retries, reads, commits and transactions.
//!
//! The Rust client, every store and the simulator run this code. It is async but free of I/O: it
//! reaches the network, the clock and randomness only through [`Network`].
//!
//! `torpor-feed`, `torpor-admin` and `torpor-gateway` build on it, and not on each other.

mod add;
mod async_window;
mod network;
pub mod ranges;
mod request_ts;
mod router;
mod transaction;

pub use add::AddOutcome;
pub use async_window::{AsyncPermit, AsyncWindow};
pub use network::{CallError, CreditState, Network, ProbeState, SLOW_TRANSFER_DURATION, run_until};
pub use request_ts::choose_request_ts;
pub use router::{
    CommitRequest, DISCOVERY_INTERVAL, DeletePrefixOptions, DeletionCounts, Freshness, GetResult,
    Location, MAX_PARALLEL_PARTS, MAX_PING_DELAY, MAX_TRANSFER_DURATION, MIN_DEFERRED_PING_DELAY,
    MultiGetResult, Path, PeerCalls, PingBudget, PlacementRelay, ReadOptions, RegionInfo,
    Reservation, ReservedWriter, Retry, RetryPolicy, RouteServer, Router, Routes,
    SLOW_LINK_LIFETIME, Scan, ScanPage, ScanRow, Target, get_step_timeout,
};
use torpor_proto::route_page;
pub use transaction::Transaction;
