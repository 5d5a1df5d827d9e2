//! Newtypes for identifiers and Raft counters.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_integer_newtype {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({})", stringify!($name), self.0)
            }
        }
    };
}

define_integer_newtype! {
    /// A random number chosen when the cluster is created. Every connection checks it.
    ClusterId(u64)
}
define_integer_newtype! {
    /// A store or a placement member. Never zero, unique across roles, and never reused.
    NodeId(u32)
}
define_integer_newtype! {
    /// A region. Never zero and never reused.
    RegionId(u64)
}
define_integer_newtype! {
    /// A member of one Raft group. Never zero, and never reused within that group.
    ReplicaId(u32)
}
define_integer_newtype! {
    /// Counts a region's range and membership changes.
    Epoch(u32)
}
define_integer_newtype! {
    /// A Raft term.
    Term(u64)
}
define_integer_newtype! {
    /// The index of an entry in a Raft log.
    LogIndex(u64)
}

impl LogIndex {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// The client-generated ID of a transaction. It is the same in every retry.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId(pub [u8; 16]);

impl fmt::Display for TxnId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for TxnId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "TxnId({self})")
    }
}
