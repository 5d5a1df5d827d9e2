//! A replica's resolved timestamp.
//!
//! An awake replica computes it in every round. A hibernated replica is *attached* to the watermarks
//! of its sessions and reads it from there, so it advances with no work per region.

use torpor_proto::check::Health;
use torpor_proto::{NodeId, Timestamp};

use super::SessionViews;
use crate::liveness::Liveness;
use crate::replica::{Activity, Hibernated, Replica, Role};
use crate::worker::Context;

/// The sessions that confirm a replica's timestamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Attachment {
    Follower {
        leader: NodeId,
    },
    /// Equal if only one follower accepts the claim.
    Leader {
        first_follower: NodeId,
        last_follower: NodeId,
    },
}

impl Attachment {
    /// Returns whether no other replica can be ahead of the watermark. It rests on two voters, one of which
    /// any later leader needs. So it holds while the other one's rounds arrive promptly.
    pub fn is_current(self, liveness: &Liveness) -> bool {
        let is_prompt = |store| {
            let health = liveness.find_status(store).map(|status| status.health);
            matches!(health, Some(Health::Healthy | Health::NoTimestamps))
                && liveness.find_link(store, liveness.store).is_some()
                && (liveness.find_answering(store))
                    .is_some_and(|it| it.is_synchronized && it.round_trip_rounds <= 1)
        };
        match self {
            Self::Follower { leader } => is_prompt(leader),
            Self::Leader { first_follower, last_follower } => {
                is_prompt(first_follower) || is_prompt(last_follower)
            }
        }
    }

    pub fn get_watermark(self, sessions: &SessionViews) -> Timestamp {
        match self {
            Self::Follower { leader } => sessions.get_watermarks(leader).received,
            Self::Leader { first_follower, last_follower } => {
                let first_ts = sessions.get_watermarks(first_follower).acknowledged;
                first_ts.max(sessions.get_watermarks(last_follower).acknowledged)
            }
        }
    }
}

impl Replica {
    fn get_leader_attachment(&self) -> Option<Attachment> {
        let accepting = self.get_links().iter().filter(|link| {
            link.is_accepting
                && self.state.descriptor.has_voter(link.peer.replica)
                && self.is_majority_with_one_voter()
        });
        let mut followers = accepting.map(|link| link.peer.store);
        let first_follower = followers.next()?;
        let last_follower = followers.next().unwrap_or(first_follower);
        Some(Attachment::Leader { first_follower, last_follower })
    }

    /// A hibernated replica has no lock, so its resolved timestamp is the watermark itself once it
    /// has applied the claimed last index.
    pub(crate) fn get_attachment(&self) -> Option<Attachment> {
        let Activity::Hibernated(Hibernated { applied, .. }) = self.activity else { return None };
        match self.role {
            Role::Leader { .. } => self.get_leader_attachment(),
            Role::Follower { claim } => {
                let claim = claim?;
                (claim.get_last_index()? <= applied.index)
                    .then_some(Attachment::Follower { leader: claim.store })
            }
        }
    }

    pub(crate) fn get_resolved_ts(&self, sessions: &SessionViews) -> Timestamp {
        let watermark = self.get_attachment().map(|attachment| attachment.get_watermark(sessions));
        self.resolved_ts.max(watermark.unwrap_or_default())
    }

    /// Keeps the last value of the attachment. It must run before anything that changes it.
    pub(crate) fn detach(&mut self, context: &mut Context) {
        if let Some(attachment) = self.get_attachment() {
            self.resolved_ts = self.resolved_ts.max(attachment.get_watermark(&context.sessions));
            context.feeds.detach_region(self.get_region_id(), attachment);
        }
    }

    /// An awake replica's step in a round: a leader runs the barrier and sends its changed claims,
    /// and every replica updates its resolved timestamp.
    pub(crate) fn run_barrier(&mut self, context: &mut Context) {
        self.append_deferred_resolutions(context);
        let (claim, leader_attachment) = (self.get_claim(), self.get_leader_attachment());
        let own_indexes = self.is_leader().then(|| self.get_claim_indexes());
        let Activity::Awake(awake) = &mut self.activity else { return };
        let barriers = &mut awake.barriers;
        let is_changed =
            own_indexes.is_some_and(|indexes| barriers.announce(context.env.round_ts, indexes));
        if let Some(attachment) = leader_attachment {
            barriers.confirm(attachment.get_watermark(&context.sessions));
        }
        if let Some(claim) = claim
            && let Some(last_index) = claim.get_last_index()
        {
            barriers
                .add_confirmed(context.sessions.get_watermarks(claim.store).received, last_index);
        }
        let barrier_ts = barriers.advance(awake.group.get_applied().index);
        self.resolved_ts = self.resolved_ts.max(self.state.clamp_below_locks(barrier_ts));
        // A follower ignores a claim while its replica does not exist, or does not know this one.
        for link in self.get_links() {
            if is_changed
                || (!link.is_accepting && context.env.liveness.is_answering(link.peer.store))
            {
                self.announce_claim(link.peer.store, context);
            }
        }
    }
}
