//! Request errors and their stable codes.

use serde::{Deserialize, Serialize};

use crate::keys::escape_bytes;
use crate::placement::describe_holding_feed;
use crate::txn::TryKind;
use crate::{Key, NodeId, RegionId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("a concurrent transaction wrote a key that this transaction read; run it again")]
    Conflict,
    #[error("{0}")]
    OutcomeUnknown(String),
    /// The request can be sent again unchanged. A commit may or may not have taken effect.
    #[error("{0}")]
    Unavailable(String),
    /// The request was refused before it had any effect.
    #[error("{0}")]
    Overloaded(String),
    #[error("{0}")]
    TooOld(String),
    /// A feed has reached the gap of a disaster recovery, and has not accepted it.
    #[error("{0}")]
    Gap(String),
    #[error("{0}")]
    TooLarge(String),
    #[error("{0}")]
    InvalidArgument(String),
    /// The request was refused before it had any effect.
    #[error("the addressed replica does not lead region {region}")]
    NotLeader { region: RegionId, leader: Option<NodeId> },
    /// The store has no replica of the region, or the replica's range lacks a requested key. The
    /// request was refused before it had any effect.
    #[error("the addressed store has no replica of region {0} that holds the requested keys")]
    StaleRoute(RegionId),
    /// The request was refused before it had any effect.
    #[error(
        "the disk of store {store} is nearly full, so its regions take no new data; {}",
        holding_feed.as_deref().map_or("free space, delete keys or add a store".into(), describe_holding_feed)
    )]
    DiskFull { store: NodeId, holding_feed: Option<Box<str>> },
    /// A later consumer, or a seek, has taken over the shard of a named feed.
    #[error("{0}")]
    Fenced(String),
    /// The request was refused before it had any effect.
    #[error("{0}")]
    PermissionDenied(String),
    /// An older transaction uses a requested key. The request had no effect, and may wait for that key
    /// once its transaction holds no other.
    #[error("an older transaction uses a requested key in region {0}")]
    Busy(RegionId),
    /// The request was refused before it had any effect.
    #[error(
        "key \"{}\" has more transactions waiting than it can commit in time; write it less often, or spread its writes over several keys",
        abbreviate_key(.0)
    )]
    Contended(Key),
    /// The request would undo a change that followed it. A new request can succeed.
    #[error("{0}")]
    Superseded(String),
    /// The transaction's retry window has ended. No try of it has committed, and none will.
    #[error("{0}")]
    Expired(String),
    /// A store's refusal of one try after the retry window, without a recorded outcome. A client
    /// reports it as `Expired` if there was no other try, and otherwise as `OutcomeUnknown`.
    #[error("{0}")]
    LateTry(String),
    /// Refuses a read that another replica can serve, before it had any effect.
    #[error("store {0} is much slower than its neighbors")]
    SlowStore(NodeId),
    /// An add would leave its bounds, so nothing was written. Only a call without an `Outcome` returns this.
    #[error("{0}")]
    OutOfBounds(String),
}

/// A gRPC status travels in trailers, which clients limit to 8 KiB.
pub fn abbreviate_key(key: &[u8]) -> String {
    match key.split_at_checked(MAX_QUOTED_KEY_BYTES) {
        Some((prefix, [_, ..])) => escape_bytes(prefix) + "...",
        _ => escape_bytes(key),
    }
}

pub const MAX_QUOTED_KEY_BYTES: usize = 256;

/// The stable code of an [`Error`], as users see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    Conflict,
    OutcomeUnknown,
    Unavailable,
    Overloaded,
    TooOld,
    Gap,
    TooLarge,
    InvalidArgument,
    DiskFull,
    Fenced,
    PermissionDenied,
    Expired,
    OutOfBounds,
}

impl Error {
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::Conflict | Self::Superseded(_) => ErrorCode::Conflict,
            Self::OutcomeUnknown(_) => ErrorCode::OutcomeUnknown,
            Self::Unavailable(_)
            | Self::NotLeader { .. }
            | Self::StaleRoute(_)
            | Self::Busy(_)
            | Self::SlowStore(_) => ErrorCode::Unavailable,
            Self::Overloaded(_) | Self::Contended(_) => ErrorCode::Overloaded,
            Self::DiskFull { .. } => ErrorCode::DiskFull,
            Self::Fenced(_) => ErrorCode::Fenced,
            Self::PermissionDenied(_) => ErrorCode::PermissionDenied,
            Self::Expired(_) | Self::LateTry(_) => ErrorCode::Expired,
            Self::TooOld(_) => ErrorCode::TooOld,
            Self::OutOfBounds(_) => ErrorCode::OutOfBounds,
            Self::Gap(_) => ErrorCode::Gap,
            Self::TooLarge(_) => ErrorCode::TooLarge,
            Self::InvalidArgument(_) => ErrorCode::InvalidArgument,
        }
    }

    /// A refusal says that nothing changes. This replaces it once an operator's change may have begun.
    pub fn convert_late_refusal(self) -> Self {
        match self {
            Self::InvalidArgument(reason) => Self::OutcomeUnknown(format!(
                "the change may have begun, and can still take effect, but: {reason}"
            )),
            error => error,
        }
    }

    /// Returns the `OutcomeUnknown` that replaces this error of a commit, if the error says nothing
    /// about an earlier try. Such a try can still be in transit, so no store can rule it out.
    pub fn find_unknown_outcome(&self, try_kind: TryKind) -> Option<Self> {
        let is_unknown = match self.get_code() {
            _ if matches!(self, Self::Expired(_)) => false,
            ErrorCode::Overloaded
            | ErrorCode::DiskFull
            | ErrorCode::TooLarge
            | ErrorCode::Expired => try_kind != TryKind::First,
            ErrorCode::Unavailable | ErrorCode::PermissionDenied => try_kind == TryKind::Resend,
            _ => false,
        };
        let remedy = match try_kind {
            TryKind::Unstated => "; for a definite error, set identity.attempt to 1 in a first try",
            TryKind::First | TryKind::Resend => "",
        };
        is_unknown.then(|| {
            Self::OutcomeUnknown(format!(
                "an earlier try may have committed, and this one was refused with {}: {self}{remedy}",
                self.get_code()
            ))
        })
    }

    /// Returns whether the same request can succeed later or at another store.
    pub fn is_retryable(&self) -> bool {
        matches!(self.get_code(), ErrorCode::Unavailable | ErrorCode::Overloaded)
    }
}
