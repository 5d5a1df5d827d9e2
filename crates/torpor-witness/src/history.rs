//! The list of where a node's earlier incarnations ended.

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;
use torpor_proto::stamp::{Incarnation, Stamp, SyncPosition};

use crate::StaleReason;

/// A peer that missed more restarts than this needs one round trip to verify the node.
const RECENT_END_COUNT: usize = 16;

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
    /// A position above `synced_position` shows that the process was resumed from a memory snapshot.
    pub fn check_stamp(
        &self,
        witness: NodeId,
        remembered: Stamp,
        synced_position: SyncPosition,
    ) -> Result<(), StaleReason> {
        let incarnation = remembered.incarnation;
        let current_position = (incarnation == self.current).then_some(synced_position);
        match self.find_end(incarnation).map(|end| end.position).or(current_position) {
            Some(end_position) if remembered.position <= end_position => Ok(()),
            Some(end_position) => {
                Err(StaleReason::PositionBehind { witness, remembered, end_position })
            }
            None => Err(StaleReason::UnknownIncarnation { witness, incarnation }),
        }
    }

    pub fn find_end(&self, incarnation: Incarnation) -> Option<Stamp> {
        self.find_end_by_counter(incarnation.counter).filter(|end| end.incarnation == incarnation)
    }

    pub fn find_end_by_counter(&self, counter: u64) -> Option<Stamp> {
        let index = self.ends.binary_search_by_key(&counter, |end| end.incarnation.counter);
        Some(self.ends[index.ok()?])
    }

    pub fn get_recent_ends(&self) -> &[Stamp] {
        &self.ends[self.ends.len().saturating_sub(RECENT_END_COUNT)..]
    }
}
