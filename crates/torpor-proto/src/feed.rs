//! The protocol between a feed consumer and one store.
//!
//! A subscription is a sequence of polls, one at a time. The store answers a poll at its next check
//! round. Each frame continues the one before, so a consumer that misses a frame drops the
//! subscription and starts another.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::shard::{Shard, ShardBy};
use crate::txn::{CommittedWrite, TxnHeader};
use crate::{Epoch, Error, KeyRange, RegionId, Timestamp};

/// The most bytes of writes in one frame, whatever the store's worker count. It is half of what a
/// reply may hold.
pub const MAX_FRAME_WRITE_BYTES: usize = 32 << 20;

/// Random, chosen by the consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

/// Whose share of the reserved subscriptions a poll uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubscriptionOwner(u64);

impl SubscriptionOwner {
    /// The feeds of backups and restores.
    pub const BACKUPS: Self = Self(0);
    /// The short feeds that measure a named feed, or verify a position of an unnamed one.
    pub const PROBES: Self = Self(1);

    pub fn from_feed_name(name: &str) -> Self {
        Self(xxhash_rust::xxh64::xxh64(name.as_bytes(), 0))
    }
}

/// A set of idle regions that share one resolved timestamp. Scoped to one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// The first half of a [`TxnId`](crate::TxnId). A writer can give one to all of its transactions.
pub type TxnIdPrefix = [u8; 8];

/// Which transactions a store sends, and with what content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFilter {
    pub shard: Shard,
    pub skipped_origins: Vec<Bytes>,
    pub skipped_id_prefix: Option<TxnIdPrefix>,
    /// Fills [`CommittedWrite::old_values`].
    pub has_old_values: bool,
}

impl FeedFilter {
    /// Depends only on the header, so all parts of a transaction get the same answer.
    pub fn is_selected(&self, header: &TxnHeader) -> bool {
        self.shard.may_contain_txn(header.partition_hash)
            && !self.skipped_origins.contains(&header.origin)
            && self.skipped_id_prefix.is_none_or(|prefix| !header.id.0.starts_with(&prefix))
    }
}

/// Ranges of up to this size, which includes those of a named feed, count toward no limit on bytes.
pub const MAX_UNCOUNTED_RANGE_BYTES: usize = 128 << 10;

/// Returns the memory that a subscription keeps for `ranges`.
pub fn count_range_bytes(ranges: &[KeyRange]) -> usize {
    ranges.iter().map(|range| size_of_val(range) + range.start.len() + range.end.len()).sum()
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
    /// Read only at sequence 0. Such subscriptions have their own limit, so that other feeds cannot lock
    /// out a named feed or a backup. It is cleared unless the caller has the right to one of those.
    pub is_reserved: bool,
    /// Applied before `added`. At sequence 0 it holds the [owners](Self::list_owners) instead, since
    /// release 0.3.0 forwards this field and ignores a region that the subscription lacks.
    pub removed: Vec<RegionId>,
    pub added: Vec<RegionSubscription>,
    /// The store sends no change above this timestamp. A region without changes can pass it.
    pub ceiling: Timestamp,
    /// Asks for a frame without waiting for a round: to catch up, or after adding regions.
    pub is_immediate: bool,
    /// Lowers the size at which a frame of history ends, for a consumer that lacks memory.
    pub max_frame_bytes: Option<u32>,
}

impl FeedPoll {
    /// Ends the subscription before its timeout. Release 0.3.0 answers `Unavailable`, and keeps it.
    pub const END_SEQUENCE: u64 = u64::MAX;

    /// Returns a poll that changes no region, and is answered at once.
    pub fn new(subscription: SubscriptionId, sequence: u64) -> Self {
        Self {
            subscription,
            sequence,
            ranges: Vec::new(),
            filter: FeedFilter::default(),
            is_reserved: false,
            removed: Vec::new(),
            added: Vec::new(),
            ceiling: Timestamp::MAX,
            is_immediate: true,
            max_frame_bytes: None,
        }
    }

    /// Lists the owners to any of which a store may charge a new reserved subscription. A poll of
    /// release 0.3.0 has none.
    pub fn list_owners(&self) -> impl Iterator<Item = SubscriptionOwner> {
        let ids = if self.sequence == 0 { &self.removed[..] } else { &[] };
        ids.iter().map(|id| SubscriptionOwner(id.0))
    }

    /// Has no effect after sequence 0.
    pub fn set_owners(&mut self, owners: impl IntoIterator<Item = SubscriptionOwner>) {
        if self.sequence == 0 {
            self.removed = owners.into_iter().map(|owner| RegionId(owner.0)).collect();
        }
    }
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

/// Applied in field order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFrame {
    /// The store no longer serves these regions, because of `StaleRoute`, `TooOld` or `Overloaded`.
    pub dropped: Vec<(RegionId, Error)>,
    /// A region with a batch has left its group, at the group's previous resolved timestamp.
    pub batches: Vec<FeedBatch>,
    /// These regions have left any other group, and follow this one from now on. They have no
    /// unsent change at or below the group's resolved timestamp, in this frame or a later one.
    /// An entry without regions marks a group as *current*: no other replica of its regions is ahead.
    pub joined: Vec<(GroupId, Vec<RegionId>)>,
    /// The resolved timestamp of every group that has members.
    pub groups: Vec<(GroupId, Timestamp)>,
    /// The frame's size limit left out changes that are ready and not above the ceiling.
    pub has_more: bool,
    /// The highest resolved timestamp of the subscribed regions, whatever the ceiling is.
    pub newest_ts: Timestamp,
    /// The writes with these commit timestamps lack some old values, which the consumer must read.
    pub incomplete_commits: Vec<Timestamp>,
    /// No neighbor answers the store, so no election will end a stall there.
    pub is_isolated: bool,
}

impl FeedFrame {
    /// Adds the frame of another worker of the same store.
    pub fn append_frame(&mut self, frame: Self) {
        let Self {
            dropped,
            batches,
            joined,
            groups,
            has_more,
            newest_ts,
            incomplete_commits,
            is_isolated,
        } = frame;
        self.dropped.extend(dropped);
        self.batches.extend(batches);
        self.joined.extend(joined);
        self.groups.extend(groups);
        self.has_more |= has_more;
        self.is_isolated |= is_isolated;
        self.newest_ts = self.newest_ts.max(newest_ts);
        self.incomplete_commits.extend(incomplete_commits);
    }

    /// Drops regions with `Overloaded` until the writes fit in `byte_limit`, and the consumer then
    /// adds them again. The region that is furthest behind always stays, so the feed advances.
    pub fn limit_size(&mut self, byte_limit: usize) {
        if self.batches.iter().map(FeedBatch::count_bytes).sum::<usize>() <= byte_limit {
            return;
        }
        // The sort is stable, and the `from` of a region's batches never decreases.
        self.batches.sort_by_key(|batch| batch.from);
        let mut byte_count = 0;
        self.batches.retain(|batch| {
            let batch_bytes = batch.count_bytes();
            if byte_count == 0 || batch_bytes == 0 || byte_count + batch_bytes <= byte_limit {
                byte_count += batch_bytes;
                return true;
            }
            self.dropped.push((batch.region, Error::Overloaded("the feed frame is full".into())));
            self.has_more = true;
            false
        });
    }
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

impl FeedBatch {
    pub fn count_bytes(&self) -> usize {
        self.writes.iter().map(|write| write.count_bytes()).sum()
    }

    /// Ends the batch at the write that takes it to `byte_limit`. Returns its size.
    pub fn truncate_writes(&mut self, byte_limit: usize) -> usize {
        let mut byte_count = 0;
        let last_index = self.writes.iter().position(|write| {
            byte_count += write.count_bytes();
            byte_count >= byte_limit
        });
        if let Some(last_index) = last_index
            && let Some(first_omitted) = self.writes.get(last_index + 1)
        {
            self.to = first_omitted.commit_ts.previous();
            self.writes.truncate(last_index + 1);
        }
        byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::txn::Mutation;

    /// Has one write of 1 MB at each timestamp in `(from, to]`.
    fn build_batch(region: u64, from: u64, to: u64) -> FeedBatch {
        let put = Mutation::Put { key: "k".into(), value: vec![0; 1_000_000].into() };
        let build_write =
            |ts| CommittedWrite::new(Timestamp(ts), Default::default(), vec![put.clone()]).into();
        let writes = (from + 1..=to).map(build_write).collect();
        FeedBatch { region: RegionId(region), from: Timestamp(from), to: Timestamp(to), writes }
    }

    #[test]
    fn full_frame_keeps_the_regions_that_are_furthest_behind_and_reports_the_others() {
        for (byte_limit, kept, dropped) in
            [(3_500_000, &[2, 3, 4][..], &[1][..]), (1, &[2, 4], &[3, 1])]
        {
            let batches = [(1, 30, 31), (2, 10, 12), (3, 20, 21), (4, 40, 40)]
                .map(|(region, from, to)| build_batch(region, from, to));
            let mut frame = FeedFrame { batches: batches.into(), ..FeedFrame::default() };
            frame.limit_size(byte_limit);
            assert_eq!(Vec::from_iter(frame.batches.iter().map(|batch| batch.region.0)), kept);
            assert_eq!(Vec::from_iter(frame.dropped.iter().map(|(region, _)| region.0)), dropped);
            assert!(frame.has_more);
        }
    }

    #[test]
    fn truncated_batch_ends_below_its_first_omitted_write() {
        for (byte_limit, write_count) in [(1, 1), (1_500_000, 2), (usize::MAX, 5)] {
            let mut batch = build_batch(1, 10, 15);
            assert_eq!(batch.truncate_writes(byte_limit), batch.count_bytes());
            assert!(batch == build_batch(1, 10, 10 + write_count), "byte_limit {byte_limit}");
        }
    }
}
