//! The recovery from the permanent loss of a majority, and the gaps that it leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::placement::Topology;
use crate::raft::LogPosition;
use crate::region::{Peer, RegionDescriptor};
use crate::{Epoch, Key, KeyRange, NodeId, RegionId, Timestamp};

/// A store that has had no timestamp for this long confirms a read only with every voter. A recovery
/// replaces only stores that have been silent for longer.
pub const PLACEMENT_CONTACT_TIMEOUT: Duration = Duration::from_secs(10);

/// A recovery adds this to a region's epoch, which supersedes every epoch that only the lost replicas
/// had. Splits and merges only raise an epoch, so keys with a lower one have never been recovered.
pub const RECOVERY_EPOCH_STEP: u32 = 1 << 24;

impl Epoch {
    pub fn may_follow_recovery(self) -> bool {
        self.0 >= RECOVERY_EPOCH_STEP
    }

    pub fn count_recoveries(self) -> u32 {
        self.0 / RECOVERY_EPOCH_STEP
    }
}

/// Each recovery of the placement service starts a *generation*, whose node IDs continue at the next
/// multiple of this. That is above every ID that only the lost members knew.
pub const GENERATION_NODE_IDS: u32 = 1_000_000;

impl NodeId {
    pub fn get_generation(self) -> u32 {
        self.0 / GENERATION_NODE_IDS
    }
}

impl Topology {
    pub fn get_generation(&self) -> u32 {
        self.nodes.last().map_or(0, |info| info.id.get_generation())
    }
}

/// Keys whose commits above `from_ts`, up to the end of their [`Gap`], may have been lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapSpan {
    pub range: KeyRange,
    pub from_ts: Timestamp,
}

/// What one recovery may have lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Sorted, disjoint and not empty.
    pub spans: Vec<GapSpan>,
    /// Issued after the lost stores were removed, so it also identifies the gap.
    pub to_ts: Timestamp,
}

impl Gap {
    /// Returns the timestamp up to which every span is complete.
    pub fn get_from_ts(&self) -> Timestamp {
        self.spans.iter().map(|span| span.from_ts).fold(self.to_ts.previous(), Timestamp::min)
    }

    /// Returns the part of this gap in `ranges`, which are sorted and disjoint, if any.
    pub fn narrow(&self, ranges: &[KeyRange]) -> Option<Self> {
        let spans = Vec::from_iter(self.spans.iter().flat_map(|span| {
            let first = ranges.partition_point(|range| !range.ends_after(&span.range.start));
            let parts = ranges[first..].iter().map_while(|range| range.intersect(&span.range));
            parts.map(|range| GapSpan { range, from_ts: span.from_ts })
        }));
        (!spans.is_empty()).then_some(Self { spans, to_ts: self.to_ts })
    }

    /// Returns whether the recovery may have removed a version that a snapshot of `range` at `read_ts` had shown.
    pub fn may_have_changed(&self, range: &KeyRange, read_ts: Timestamp) -> bool {
        read_ts < self.to_ts && {
            let first = self.spans.partition_point(|span| !span.range.ends_after(&range.start));
            let mut spans = self.spans[first..].iter().take_while(|it| it.range.overlaps(range));
            spans.any(|span| span.from_ts < read_ts)
        }
    }
}

/// A replica's description of itself, for a recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivingReplica {
    pub descriptor: RegionDescriptor,
    /// The replica has every commit at or below this timestamp.
    pub complete_ts: Timestamp,
    pub peer: Peer,
    /// `None` for a log-only replica, whose log a recovery drops.
    pub log_end: Option<LogPosition>,
    /// The source of the merge that this replica has prepared, and the range after that merge.
    pub prepared_merge: Option<(RegionId, KeyRange)>,
    /// Only rows remain of the replica, and `descriptor` has their range.
    pub is_retained: bool,
}

impl SurvivingReplica {
    /// Returns whether the recovery of `range` replaces this replica, and keeps its region ID.
    pub fn is_replaced_by(&self, range: &KeyRange) -> bool {
        !self.is_retained && range.start == self.descriptor.range.start
    }
}

/// The peers that the directory lists, but that their stores have removed, by the region's start key.
/// A rebuilt directory lacks a move that only the lost nodes had recorded.
pub type RemovedPeers = BTreeMap<Key, Vec<Peer>>;

impl RegionDescriptor {
    pub fn has_lost_majority(&self, lost_stores: &[NodeId], removed_peers: &[Peer]) -> bool {
        let is_removed =
            |store| self.find_peer(store).is_some_and(|it| removed_peers.contains(&it));
        !self.has_majority(|store| !lost_stores.contains(&store) && !is_removed(store))
    }
}

/// One step of a recovery. Each is idempotent, and is refused unless the lost stores are down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Gives `LostRegions`, from the region that holds this key on. It changes nothing.
    ListRegions(Key),
    /// Gives `Gaps`: every recorded one if an earlier run can have acted, which first removes the stores.
    ListEarlierGaps,
    /// Gives a complete `Progress`, as does `RecordGap`.
    RemoveStores,
    RecordGap(Gap),
    /// Orders each survivor to continue the region with that range, which the gap covers. Gives
    /// `Progress` with the number of regions that have neither recovered nor changed otherwise.
    ReplaceVoters {
        gap_ts: Timestamp,
        survivors: Vec<(KeyRange, SurvivingReplica)>,
        /// By start key, for those regions and the regions at which their survivors start.
        removed_peers: RemovedPeers,
    },
}

/// A page of the regions that have no majority without `lost_stores`, or can have [`RemovedPeers`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRegions {
    pub regions: Vec<RegionDescriptor>,
    pub next_key: Option<Key>,
    /// The stores of the request, and those that were removed earlier and are down.
    pub lost_stores: Vec<NodeId>,
}
