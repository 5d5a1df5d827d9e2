//! Identifiers, requests and wire messages shared by every Torpor crate.

pub mod audit;
pub mod check;
pub mod checksum;
pub mod cluster_clock;
pub mod cluster_vote;
pub mod codec;
pub mod cpu_cache;
pub mod disaster;
pub mod election;
pub mod error;
pub mod feed;
pub mod ids;
pub mod inspection;
pub mod inventory;
pub mod keys;
pub mod limits;
pub mod message;
pub mod named_feed;
pub mod operator;
pub mod placement;
pub mod raft;
pub mod read;
pub mod region;
pub mod request;
mod retry_record;
mod shard;
pub mod span_points;
pub mod stamp;
pub mod time;
pub mod timeline;
mod topology;
pub mod txn;

pub use error::{Error, ErrorCode};
pub use ids::{ClusterId, Epoch, LogIndex, NodeId, RegionId, ReplicaId, Term, TxnId};
pub use keys::{Key, KeyRange, Value};
pub use time::{MonotonicTime, Timestamp};
