//! What the directory keeps about one region.

use serde::{Deserialize, Serialize};
use torpor_proto::region::{Peer, RegionDescriptor, ReplicaMove};
use torpor_proto::{Epoch, KeyRange, NodeId, RegionId};

/// The stores of a region's voters, in ascending order.
pub(crate) type Copyset = [NodeId; 3];

pub(crate) fn to_copyset(mut stores: [NodeId; 3]) -> Copyset {
    stores.sort_unstable();
    stores
}

/// A committed descriptor without its range, which follows from its position in the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RegionRecord {
    pub id: RegionId,
    pub epoch: Epoch,
    pub voters: [Peer; 3],
    pub replica_move: Option<Box<ReplicaMove>>,
    pub size_bytes: u32,
    /// The start key is a pre-split or manual boundary, which no automatic merge removes.
    pub is_fixed: bool,
    /// A newer descriptor has taken a part of the range. The rest is a stale route until the reports
    /// for it arrive.
    pub is_fragment: bool,
}

impl RegionRecord {
    /// `descriptor` has three voters.
    pub fn from_descriptor(descriptor: &RegionDescriptor) -> Self {
        Self {
            id: descriptor.id,
            epoch: descriptor.epoch,
            voters: std::array::from_fn(|index| descriptor.voters[index]),
            replica_move: descriptor.replica_move.clone(),
            size_bytes: 0,
            is_fixed: false,
            is_fragment: false,
        }
    }

    /// Returns the stores of the voters, the preferred leader first.
    pub fn get_stores(&self) -> [NodeId; 3] {
        self.voters.map(|voter| voter.store)
    }

    pub fn get_copyset(&self) -> Copyset {
        to_copyset(self.get_stores())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Region {
    pub range: KeyRange,
    pub record: RegionRecord,
}

impl Region {
    pub fn into_descriptor(self) -> RegionDescriptor {
        let RegionRecord { id, epoch, voters, replica_move, .. } = self.record;
        RegionDescriptor { id, epoch, range: self.range, voters: voters.into(), replica_move }
    }

    /// Returns whether this is the region of `descriptor`, with the same range in any epoch.
    pub fn has_range_of(&self, descriptor: &RegionDescriptor) -> bool {
        !self.record.is_fragment
            && self.record.id == descriptor.id
            && self.range == descriptor.range
    }
}
