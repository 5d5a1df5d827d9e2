//! A leader treats a voter that a full store has not created like one that is down.

use torpor_proto::region::Peer;

use super::{FollowerLink, Replica, Role};
use crate::lifecycle::is_offer_urgent;
use crate::worker::{Context, Worker};

impl Replica {
    pub fn set_creation_deferred(&mut self, follower: Peer, is_deferred: bool) {
        if let Role::Leader { links } = &mut self.role
            && let Some(link) = links.iter_mut().find(|link| link.peer == follower)
        {
            link.is_creation_deferred = is_deferred;
        }
    }

    /// Ends a deferral once the store has space, the majority may need the voter, or an entry may have deleted
    /// rows of the store's retained copy.
    pub(super) fn end_obsolete_deferral(&mut self, context: &Context) -> Option<Peer> {
        let is_obsolete = |link: &&FollowerLink| {
            let neighbor = context.env.liveness.find_answering(link.peer.store);
            !neighbor.is_some_and(|it| it.disk_state.is_full())
                || link.offered_index < self.get_applied().index
                || is_offer_urgent(self, link.peer.replica, &context.sessions, &context.env)
        };
        let mut deferred_links = self.get_links().iter().filter(|link| link.is_creation_deferred);
        let follower = deferred_links.find(is_obsolete)?.peer;
        self.set_creation_deferred(follower, false);
        Some(follower)
    }

    pub(super) fn has_deferred_follower(&self) -> bool {
        self.get_links().iter().any(|link| link.is_creation_deferred)
    }
}

impl Worker {
    /// Once a round: a hibernated leader whose deferral has ended wakes like any with a lagging follower.
    pub(crate) fn check_deferred_creations(&mut self) {
        let mut regions = std::mem::take(&mut self.context.regions.deferred_creations);
        regions.retain(|region| {
            let Some(replica) = self.replicas.get_mut(region) else { return false };
            if let Some(follower) = replica.end_obsolete_deferral(&self.context) {
                self.context.sessions.add_lagging_region(follower.store, *region);
            }
            for link in replica.get_links().iter().filter(|link| link.is_creation_deferred) {
                self.context.sessions.record_stalled_voter(link.peer.store, *region);
            }
            replica.has_deferred_follower()
        });
        self.context.regions.deferred_creations = regions;
    }
}
