//! Sets of nodes, and the ranges of node IDs.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use torpor_proto::NodeId;

/// Every node ID is below this.
pub(crate) const NODE_ID_LIMIT: usize = 32;
/// Clients take the IDs from this one on, which the placement service never reaches.
pub(crate) const FIRST_CLIENT_ID: u32 = 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct NodeSet(u32);

impl NodeSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self(u32::MAX);
    /// The founding members of the placement service.
    pub const MEMBERS: Self = Self(0b1110);

    pub fn contains(self, node: NodeId) -> bool {
        self.0 & (1 << node.0) != 0
    }

    pub fn contains_all(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn count_nodes(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = NodeId> + Clone {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let node = (bits != 0).then(|| NodeId(bits.trailing_zeros()))?;
            bits &= bits - 1;
            Some(node)
        })
    }

    pub fn to_vec(self) -> Vec<NodeId> {
        self.iter().collect()
    }
}

impl From<NodeId> for NodeSet {
    fn from(node: NodeId) -> Self {
        Self(1 << node.0)
    }
}

impl<const N: usize> From<[NodeId; N]> for NodeSet {
    fn from(nodes: [NodeId; N]) -> Self {
        nodes.into_iter().collect()
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().fold(Self::EMPTY, |set, node| set | node)
    }
}

impl<T: Into<Self>> BitOr<T> for NodeSet {
    type Output = Self;

    fn bitor(self, other: T) -> Self {
        Self(self.0 | other.into().0)
    }
}

impl BitAnd for NodeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl<T: Into<Self>> Sub<T> for NodeSet {
    type Output = Self;

    fn sub(self, other: T) -> Self {
        Self(self.0 & !other.into().0)
    }
}

impl fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.count_nodes() > NODE_ID_LIMIT - 8 {
            return write!(formatter, "all - {:?}", Self::ALL - *self);
        }
        formatter.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}

pub(crate) fn is_client(node: NodeId) -> bool {
    node.0 >= FIRST_CLIENT_ID
}
