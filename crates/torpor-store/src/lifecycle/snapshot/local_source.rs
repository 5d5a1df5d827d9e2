//! Lets a learner take its chunks from the replica that it replaces. That one is in the learner's zone, and in two of
//! three moves the leader is not.
//!
//! The state still comes from the leader, and every replica that has applied it exports the same versions. Only the
//! scheduler's own moves do this: an operator moves a replica also because its rows are wrong.

use std::collections::VecDeque;

use torpor_proto::region::Peer;
use torpor_proto::{Epoch, RegionId};

use super::Offer;

/// More than the moves that the scheduler has in progress to one store.
const MAX_ANNOUNCED_MOVES: usize = 256;
/// The outgoing replica can still lack the entry that has added the learner.
const MAX_REFUSAL_COUNT: u8 = 3;

/// The regions and their epochs before the moves, the oldest first.
#[derive(Default)]
pub(super) struct AnnouncedMoves(VecDeque<(RegionId, Epoch)>);

impl AnnouncedMoves {
    pub fn add_move(&mut self, region: RegionId, epoch: Epoch) {
        if self.0.len() == MAX_ANNOUNCED_MOVES {
            self.0.pop_front();
        }
        self.0.push_back((region, epoch));
    }

    /// Only the first pull of a move gets a local source, so that one which fails leaves no loop.
    pub fn take_source(&mut self, offer: &Offer) -> Option<LocalSource> {
        let descriptor = &offer.state.descriptor;
        let change = descriptor.replica_move.as_ref().filter(|_| !offer.is_for_voter())?;
        let is_announced = |&(region, epoch): &(RegionId, Epoch)| {
            region == descriptor.id && epoch.0 + 1 == descriptor.epoch.0
        };
        self.0.remove(self.0.iter().position(is_announced)?);
        (change.from != offer.source && offer.is_exported_alike()).then_some(LocalSource {
            peer: change.from,
            refusal_count: 0,
            is_skipped: false,
        })
    }
}

pub(super) struct LocalSource {
    peer: Peer,
    refusal_count: u8,
    /// It has refused the latest request, so the leader gets the next one.
    is_skipped: bool,
}

impl LocalSource {
    /// Returns `None` if the next request is for the leader.
    pub fn take_peer(&mut self) -> Option<Peer> {
        (!std::mem::take(&mut self.is_skipped) && self.refusal_count < MAX_REFUSAL_COUNT)
            .then_some(self.peer)
    }

    pub fn record_refusal(&mut self) {
        (self.refusal_count, self.is_skipped) = (self.refusal_count + 1, true);
    }
}
