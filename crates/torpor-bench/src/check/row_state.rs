//! What is known to be committed in one row, in constant space.

use torpor_proto::Timestamp;

use crate::value::Checksum;

/// Identifies one version of one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub commit_ts: Timestamp,
    pub checksum: Checksum,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RowState {
    /// The newest version that was acknowledged, read or delivered. The default if there is none.
    pub newest: Version,
    pub next_event_number: u32,
    pub events: EventWindow,
}

/// The committed events of this process among the 32 event numbers up to the highest of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct EventWindow {
    highest_number: u32,
    /// Bit `i` is set if event `highest_number - i` is committed.
    committed_mask: u32,
}

impl EventWindow {
    pub fn insert(&mut self, number: u32) {
        if number > self.highest_number {
            let shift = number - self.highest_number;
            self.committed_mask = self.committed_mask.unbounded_shl(shift);
            self.highest_number = number;
        }
        self.committed_mask |= 1u32.unbounded_shl(self.highest_number - number);
    }

    /// Returns whether event `number` is known to be committed, or `None` if it is below the window.
    pub fn get_is_committed(&self, number: u32) -> Option<bool> {
        match self.highest_number.checked_sub(number) {
            None => Some(false),
            Some(offset) => Some(self.committed_mask.checked_shr(offset)? & 1 == 1),
        }
    }

    /// Returns the numbers of the committed events, descending.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let offsets = (0..u32::BITS).filter(|offset| self.committed_mask >> offset & 1 == 1);
        offsets.map(|offset| self.highest_number - offset)
    }
}
