//! Incarnations, stamps, and the list of where a node's earlier incarnations ended.

use std::fmt;

use serde::{Deserialize, Serialize};
use torpor_log::SyncPosition;
use torpor_proto::NodeId;

use crate::StaleReason;

/// A peer that missed more restarts than this needs one round trip to verify the node.
const RECENT_END_COUNT: usize = 16;

/// One run of a node, from a start to the next stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// 1 at the first start, and higher at every later one.
    pub counter: u64,
    /// Distinguishes the incarnations with one counter that copies of a disk produce.
    pub random_id: u64,
}

impl fmt::Display for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.counter, self.random_id)
    }
}

/// States that `incarnation` has synced its log up to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub incarnation: Incarnation,
    /// Zero unless the node is serving.
    pub position: SyncPosition,
}

impl Stamp {
    /// Witnesses remember only serving incarnations. Any other has acknowledged nothing, and
    /// remembering a start from the wrong disk would make the right disk look stale.
    pub(crate) fn is_serving(self) -> bool {
        self.position > SyncPosition(0)
    }

    pub(crate) fn is_covered_by(self, end: Self) -> bool {
        self.incarnation == end.incarnation && self.position <= end.position
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct History {
    /// The final stamp of every earlier incarnation, ascending by counter. It is never trimmed, or
    /// an old disk in a restart loop would forget the entry that exposes it.
    ends: Vec<Stamp>,
    pub current: Incarnation,
}

impl History {
    /// Starts the incarnation after `previous`, whose log was recovered up to `end_position`.
    pub fn start(previous: Option<Self>, end_position: SyncPosition, random_id: u64) -> Self {
        let Some(Self { mut ends, current }) = previous else {
            return Self { ends: Vec::new(), current: Incarnation { counter: 1, random_id } };
        };
        ends.push(Stamp { incarnation: current, position: end_position });
        Self { ends, current: Incarnation { counter: current.counter + 1, random_id } }
    }

    /// Fails unless this node's log has everything that it had when it issued `remembered`.
    pub fn check_stamp(&self, witness: NodeId, remembered: Stamp) -> Result<(), StaleReason> {
        let incarnation = remembered.incarnation;
        match self.find_end(incarnation) {
            Some(end) if remembered.is_covered_by(end) => Ok(()),
            Some(end) => {
                Err(StaleReason::PositionBehind { witness, remembered, end_position: end.position })
            }
            None if incarnation == self.current => Ok(()),
            None => Err(StaleReason::UnknownIncarnation { witness, incarnation }),
        }
    }

    pub fn find_end(&self, incarnation: Incarnation) -> Option<Stamp> {
        let index =
            self.ends.binary_search_by_key(&incarnation.counter, |end| end.incarnation.counter);
        Some(self.ends[index.ok()?]).filter(|end| end.incarnation == incarnation)
    }

    pub fn get_recent_ends(&self) -> &[Stamp] {
        &self.ends[self.ends.len().saturating_sub(RECENT_END_COUNT)..]
    }
}
