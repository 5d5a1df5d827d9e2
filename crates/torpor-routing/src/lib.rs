//! Torpor's client-side logic: routing, retries, reads, commits and the feed consumer.
//!
//! The Rust client, every store and the simulator run this code. It is async but free of I/O: it
//! reaches the network, the clock and randomness only through [`Network`] and [`Host`].

mod add;
mod async_window;
mod feed;
mod gateway;
mod network;
mod ranges;
mod request_ts;
mod router;
mod traffic;
mod transaction;
mod verify;

pub use add::AddOutcome;
pub use feed::{
    ChangeDigest, Checkpoint, CheckpointTable, CreateFeedOptions, DeliveredSpan, Delivery, Feed,
    FeedEvent, FeedOptions, FeedStart, FeedStatus, NamedShard, RegionMemory, RegionTable,
    SessionConfirmation, TxnReader, hash_value, is_placeholder, matches_placeholder,
};
pub use async_window::{AsyncPermit, AsyncWindow};
pub use gateway::{Gateway, GatewayNetwork, Host};
pub use network::{CallError, Network, ProbeState, SLOW_TRANSFER_DURATION};
pub use router::{
    BlockingRegion, ClusterChange, ClusterOverview, CommitRequest, Contention, DeletePrefixOptions,
    DeletionCounts, Freshness, GetResult, LostRegion, MAX_FEED_LAG_MS, MAX_PING_DELAY,
    MIN_DEFERRED_PING_DELAY, MultiGetResult, PingBudget, Problem, ReadOptions, RecoveryReport,
    RegionInfo, Reservation, ReservedWriter, Router, Scan, ScanPage, ScanRow,
};
use torpor_proto::route_page;
pub use traffic::{Traffic, collect_traffic};
pub use transaction::Transaction;
pub use verify::{Divergence, DivergentKey, UncheckedReplica, VerifyOptions, VerifyReport};
