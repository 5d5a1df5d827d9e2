//! The protocol between a feed consumer and one store.
//!
//! A subscription is a sequence of polls, one at a time. The store answers a poll at its next check
//! round. Each frame continues the one before, so a consumer that misses a frame drops the
//! subscription and starts another.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::txn::{CommittedWrite, TxnHeader};
use crate::{Epoch, Error, KeyRange, RegionId, Timestamp};

/// Random, chosen by the consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

/// A set of idle regions that share one resolved timestamp. Scoped to one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// The transactions whose partition hash is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    pub const ALL: Self = Self { index: 0, count: 1 };
    pub const NONE: Self = Self { index: 1, count: 1 };

    pub fn contains(self, partition_hash: u32) -> bool {
        partition_hash.checked_rem(self.count) == Some(self.index)
    }
}

impl Default for Shard {
    fn default() -> Self {
        Self::ALL
    }
}

/// Which transactions a store sends, and with what content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFilter {
    pub shard: Shard,
    pub skipped_origins: Vec<Bytes>,
    /// Fills [`CommittedWrite::old_values`].
    pub has_old_values: bool,
}

impl FeedFilter {
    /// Depends only on the header, so all parts of a transaction get the same answer.
    pub fn is_selected(&self, header: &TxnHeader) -> bool {
        self.shard.contains(header.partition_hash) && !self.skipped_origins.contains(&header.origin)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPoll {
    pub subscription: SubscriptionId,
    /// 0 creates the subscription, and each later poll adds 1. Any other value, or a subscription
    /// that has expired for lack of polls, gives `Unavailable`.
    pub sequence: u64,
    /// Read only at sequence 0: the frames hold the changes in these sorted, disjoint ranges.
    pub ranges: Vec<KeyRange>,
    /// Read only at sequence 0.
    pub filter: FeedFilter,
    /// Applied before `added`.
    pub removed: Vec<RegionId>,
    pub added: Vec<RegionSubscription>,
    /// The store sends no change above this timestamp. A region without changes can pass it.
    pub ceiling: Timestamp,
    /// Asks for a frame without waiting for a round: to catch up, or after adding regions.
    pub is_immediate: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSubscription {
    pub region: RegionId,
    /// The store drops the region with `StaleRoute` unless it has the range of this epoch, and later
    /// when its range changes or the replica stops being a voter.
    pub epoch: Epoch,
    /// Exclusive.
    pub from: Timestamp,
}

/// Applied in field order. Frames of one store's workers merge by concatenating each field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFrame {
    /// The store no longer serves these regions, because of `StaleRoute`, `TooOld` or `TooLarge`.
    pub dropped: Vec<(RegionId, Error)>,
    /// A region with a batch has left its group, at the group's previous resolved timestamp.
    pub batches: Vec<FeedBatch>,
    /// These regions have left any other group, and follow this one from now on. They have no
    /// unsent change at or below the group's resolved timestamp, in this frame or a later one.
    pub joined: Vec<(GroupId, Vec<RegionId>)>,
    /// The resolved timestamp of every group that has members.
    pub groups: Vec<(GroupId, Timestamp)>,
    /// The frame's size limit left out changes that are ready and not above the ceiling.
    pub has_more: bool,
}

/// Every write of one region with a commit timestamp in `(from, to]`. The interval can be empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBatch {
    pub region: RegionId,
    pub from: Timestamp,
    pub to: Timestamp,
    /// Strictly ascending by commit timestamp.
    pub writes: Vec<Arc<CommittedWrite>>,
}
