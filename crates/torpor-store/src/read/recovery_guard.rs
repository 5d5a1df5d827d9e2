//! Keeps a majority that a disaster recovery has replaced from confirming reads.
//!
//! Two stores that were only paused while an operator declared them lost are still a majority of
//! their old configuration. They get no timestamp, so they can commit nothing, but a read of one key
//! needs none. Such a read therefore requires one of two proofs that no recovery has happened:
//!
//! - The store has had a timestamp within [`PLACEMENT_CONTACT_TIMEOUT`]. A recovery waits for longer.
//! - Every voter answers, after the read began, with no higher term. A recovery keeps one voter, which
//!   no longer answers the others.

use std::time::Duration;

use torpor_proto::disaster::PLACEMENT_CONTACT_TIMEOUT;
use torpor_proto::message::RegionBody;
use torpor_proto::region::Peer;
use torpor_proto::{MonotonicTime, Term};

use super::{Awaiting, ReadId, Reader};
use crate::replica::Replica;

/// The time until which no recovery can have replaced this store.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PlacementContact(MonotonicTime);

impl PlacementContact {
    /// A timestamp proves contact only as of its request, since the answer may have waited in a socket.
    pub fn record_timestamp(&mut self, now: MonotonicTime, latency: Duration) {
        self.0 = now + PLACEMENT_CONTACT_TIMEOUT.saturating_sub(latency);
    }

    pub fn has_timestamp_within(self, now: MonotonicTime, duration: Duration) -> bool {
        self.is_current(now + PLACEMENT_CONTACT_TIMEOUT.saturating_sub(duration))
    }

    fn is_current(self, now: MonotonicTime) -> bool {
        now < self.0
    }
}

impl Reader<'_> {
    pub(super) fn start_read_without_timestamp(&mut self, replica: &Replica, id: ReadId) {
        if self.env.placement_contact.is_current(self.env.now) {
            return self.request_read_index(replica, id);
        }
        let voters = replica.state.descriptor.voters.iter().copied();
        let other_voters = Vec::from_iter(voters.filter(|voter| voter.replica != replica.id));
        if !other_voters.iter().all(|voter| self.env.liveness.is_answering(voter.store)) {
            return self.refuse_read(id, "neither the placement service nor all voters answer");
        }
        for voter in &other_voters {
            self.send_read_message(replica, *voter, RegionBody::TermRequest { id });
        }
        if let Some(read) = self.reads.pending.get_mut(id) {
            read.awaiting = Awaiting::Voters(other_voters);
        }
    }

    /// Does nothing unless read `id` awaits the voters.
    pub(super) fn handle_voter_term(
        &mut self,
        replica: &Replica,
        from: Peer,
        id: ReadId,
        term: Term,
    ) {
        let Some(read) = self.reads.pending.get_mut(id) else { return };
        let Awaiting::Voters(unanswered_voters) = &mut read.awaiting else { return };
        unanswered_voters.retain(|voter| *voter != from);
        if term > replica.get_term() {
            self.refuse_read(id, "a voter has a higher term");
        } else if unanswered_voters.is_empty() {
            self.request_read_index(replica, id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(second: u64) -> MonotonicTime {
        MonotonicTime(0) + Duration::from_secs(second)
    }

    #[test]
    fn contact_lasts_from_the_request() {
        let mut contact = PlacementContact::default();
        assert!(!contact.is_current(get_time(0)));
        contact.record_timestamp(get_time(4), Duration::from_secs(3));
        assert_eq!([4, 10, 11].map(|it| contact.is_current(get_time(it))), [true, true, false]);
    }
}
