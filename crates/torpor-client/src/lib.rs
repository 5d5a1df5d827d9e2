//! The asynchronous Rust client of Torpor.
//!
//! ```no_run
//! use torpor_client::{Client, ClientConfig};
//!
//! # async fn run() -> Result<(), torpor_client::Error> {
//! let client = Client::connect(ClientConfig::new(["127.0.0.1:7400"])).await?;
//! let commit_ts = client.put("shipment/17", "loaded").await?;
//! let row = client.get("shipment/17").await?.expect("a read reflects every acknowledged write");
//! assert_eq!(row.commit_ts, commit_ts);
//! # Ok(())
//! # }
//! ```
//!
//! The client sends each request straight to a replica: reads to the nearest one, writes to the
//! leader. It retries until [`ClientConfig::timeout`], and its retries never apply a write twice.
//! Concurrent calls are batched without waiting, so share one [`Client`] among all tasks.
//!
//! Routing, retries and the feed consumer are in `torpor-routing`, which the stores and the
//! simulator run too. This crate adds the sockets.

mod client;
mod config;
mod feed;
mod named_feeds;
mod network;
mod operate;
mod unsent_txns;
mod watch;
mod watch_delay;
mod watch_queue;

pub use client::{Client, ScanOptions, Transaction};
pub use config::ClientConfig;
pub use feed::Feed;
pub use network::{DirectNetwork, count_dials, count_pings};
pub use torpor_admin::Traffic;
pub use torpor_admin::{
    BlockingRegion, ClusterChange, ClusterOverview, Divergence, DivergentKey, LostRegion,
    RecoveryReport, UncheckedReplica, VerifyOptions, VerifyReport,
};
pub use torpor_api::v1::WatchEvent;
pub use torpor_api::v1::watch_event::Event as WatchUpdate;
pub use torpor_feed::{
    Checkpoint, CreateFeedOptions, Delivery, FeedEvent, FeedOptions, FeedStart, FeedStatus,
    NamedShard, RegionTable,
};
pub use torpor_proto::add::{AddFailure, Increment};
pub use torpor_proto::checksum::RowDigest;
pub use torpor_proto::disaster::{Gap, GapSpan, SurvivingReplica};
pub use torpor_proto::expiry::Expiry;
pub use torpor_proto::feed::ShardBy;
pub use torpor_proto::named_feed::{FeedDefinition, NamedFeed};
pub use torpor_proto::operator::{
    BulkCommand, ClusterSettings, NodeList, NodeState, NodeSummary, Progress, Setting,
};
pub use torpor_proto::placement::{ClusterStatus, NodeRole, Topology};
pub use torpor_proto::read::Row;
pub use torpor_proto::service_class::Priority;
pub use torpor_proto::timeline::{HistoryPosition, TimelineId};
pub use torpor_proto::traffic::{Grouping, Subject, TrafficEntry};
pub use torpor_proto::txn::{CommittedWrite, Condition, Expected, Mutation, Outcome, ReadSet, Txn};
pub use torpor_proto::version::{ClusterVersion, NodeVersion, Release, Version};
pub use torpor_proto::{
    ClusterId, Error, ErrorCode, Key, KeyRange, NodeId, RegionId, Timestamp, TxnId, Value,
};
pub use torpor_routing::{
    AddOutcome, CommitRequest, DeletionCounts, Freshness, GetResult, MultiGetResult, ReadOptions,
    RegionInfo, Scan, ScanPage, ScanRow,
};
pub use torpor_tls::{Credentials, DestinationRole, SocketWrites, TrafficKind, list_socket_writes};
pub use watch::{Watch, WatchedPrefixes};
