//! Holds the commit of a listed election's empty entry until no old disk can lose that entry.
//!
//! That is so once both other voters have accepted it, or once the first acceptance is certified.
//! To the protocol, the hold equals a delay of that acceptance.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use torpor_proto::region::Peer;
use torpor_proto::{RegionId, Term};

#[derive(Clone, Copy)]
pub(super) struct Acceptance {
    pub voter: Peer,
    pub term: Term,
    /// That of the request which certifies this acceptance.
    pub sequence: u64,
}

#[derive(Default)]
pub(super) struct HeldAcceptances {
    acceptances: FxHashMap<RegionId, Acceptance>,
    /// In ascending order of the sequence.
    queue: VecDeque<(u64, RegionId)>,
}

impl HeldAcceptances {
    /// Returns the other voter if it has accepted the same entry. Otherwise holds `acceptance`.
    pub fn add_acceptance(&mut self, region: RegionId, acceptance: Acceptance) -> Option<Peer> {
        if let Some(first) = self.acceptances.get(&region).filter(|it| it.term == acceptance.term) {
            return Some(first.voter).filter(|voter| *voter != acceptance.voter);
        }
        self.acceptances.insert(region, acceptance);
        self.queue.push_back((acceptance.sequence, region));
        None
    }

    pub fn take_certified(&mut self, sequence: u64) -> Vec<(RegionId, Acceptance)> {
        let mut certified = Vec::new();
        while let Some((_, region)) = self.queue.pop_front_if(|it| it.0 <= sequence) {
            if self.acceptances.get(&region).is_some_and(|it| it.sequence <= sequence) {
                certified.extend(self.acceptances.remove_entry(&region));
            }
        }
        if self.queue.is_empty() {
            // Frees the memory of a failover.
            *self = Self::default();
        }
        certified
    }
}
