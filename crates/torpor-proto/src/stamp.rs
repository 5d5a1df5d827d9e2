//! Stamps, which state how far a node has synced its log. `torpor-witness` has the protocol that uses them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The number of batches synced since the log was created. Deleting segments does not lower it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SyncPosition(pub u64);

/// One run of a node, from a start to the next stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    pub fn is_serving(self) -> bool {
        self.position > SyncPosition(0)
    }

    pub fn is_covered_by(self, end: Self) -> bool {
        self.incarnation == end.incarnation && self.position <= end.position
    }
}

/// States that `node` has registered or served with `stamp`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub node: NodeId,
    pub stamp: Stamp,
    /// The *lineage*: where some of the incarnations before that of `stamp` ended, according to its log.
    pub ends: Vec<Stamp>,
}

impl Observation {
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.ends[..])
    }

    pub fn covers_stamp(&self, stamp: Stamp) -> bool {
        stamp.is_covered_by(self.stamp)
            || self.ends.iter().rev().any(|end| stamp.is_covered_by(*end))
    }

    /// Returns whether the node's log lacks its stamp `remembered`. That proves that the node has started
    /// from an old disk, since an intact log covers every earlier stamp.
    pub fn contradicts_stamp(&self, remembered: Stamp) -> bool {
        let Stamp { incarnation, .. } = self.stamp;
        let counter = remembered.incarnation.counter;
        match self.ends.iter().find(|end| end.incarnation.counter == counter) {
            Some(end) => !remembered.is_covered_by(*end),
            None => incarnation.counter == counter && incarnation != remembered.incarnation,
        }
    }
}

/// Numbers the changes of the stores that witness the placement members. The default precedes the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WitnessEpoch {
    /// That of the placement service, which a disaster recovery raises.
    pub generation: u32,
    pub number: u64,
}

/// A store's request that the placement log record `observations`.
#[derive(Clone, Debug)]
pub struct CertificationRequest {
    pub number: u64,
    pub observations: Vec<Observation>,
    /// Running neighbors, through which a store that reaches no member sends the request.
    pub relays: Vec<NodeId>,
}

/// The placement log has recorded every requested stamp that `refusals` does not name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificationResult {
    /// It can also name the stamps of other requests in the same batch.
    pub refusals: Vec<StampRefusal>,
    pub witness_epoch: WitnessEpoch,
}

impl CertificationResult {
    pub fn find_refusal(&self, node: NodeId, stamp: Stamp) -> Option<&StampRefusal> {
        self.refusals
            .iter()
            .find(|refusal| (refusal.registered.node, refusal.stamp) == (node, stamp))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampRefusal {
    pub stamp: Stamp,
    /// The newest certified stamp of the store, with the end of the refused stamp's incarnation.
    pub registered: Observation,
}
