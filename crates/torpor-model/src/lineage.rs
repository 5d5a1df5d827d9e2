//! Stamps and lineages, as the models of old disks represent them.

/// The set of all records that a node's disk has synced. Each sync and each start adds a record that
/// no other branch of the disk has, so a lineage covers a stamp exactly if it is a superset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamp(u16);

impl Stamp {
    /// `record_id` must be new among all disks of the node.
    pub fn add_record(self, record_id: usize) -> Self {
        assert!(record_id < 16, "record_id {record_id} does not fit in a stamp");
        Self(self.0 | 1 << record_id)
    }

    pub fn covers_stamp(self, stamp: Self) -> bool {
        stamp.0 & !self.0 == 0
    }

    /// Keeps the newer of `self` and `stamp`. Returns false if they are on different branches.
    pub fn merge_stamp(&mut self, stamp: Self) -> bool {
        if stamp.covers_stamp(*self) {
            *self = stamp;
        }
        self.covers_stamp(stamp)
    }
}

/// Follows one certification request for one stamp, and the incarnations that serve after it was issued.
/// One is enough: further requests only tell the witnesses more, which makes them refuse more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TrackedStamp {
    pub stamp: Stamp,
    /// A later incarnation that lacks `stamp` has served.
    pub is_lost: bool,
}

impl TrackedStamp {
    pub fn new(stamp: Stamp) -> Self {
        Self { stamp, is_lost: false }
    }

    pub fn record_serving(&mut self, lineage: Stamp) {
        self.is_lost |= !lineage.covers_stamp(self.stamp);
    }
}
