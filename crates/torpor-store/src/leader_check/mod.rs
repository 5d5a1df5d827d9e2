//! A worker's side of the batched leader check: claims, claim responses and resolved timestamps.
//!
//! A claim that stands in a round is a barrier for that round's timestamp T. A follower that accepts
//! it was at the claim's term or lower after T was issued, and so was the leader. They are a majority,
//! so any later leader is elected after T was issued, and commits above it.

mod barriers;
mod claims;
mod lag_detector;
mod resolved;
mod session_views;

pub(crate) use self::barriers::Barriers;
pub(crate) use self::resolved::Attachment;
pub(crate) use self::session_views::SessionViews;
use torpor_proto::NodeId;
use torpor_proto::check::ClaimUpdate;

use crate::internal::SessionInput;
use crate::worker::Worker;

impl Worker {
    pub(crate) fn reset_session(&mut self, neighbor: NodeId) {
        self.close_session(neighbor);
        self.context.sessions.open(neighbor, self.context.regions.leader_count > 0);
    }

    pub(crate) fn examine_claims(&mut self, neighbor: NodeId, claims: &[ClaimUpdate]) {
        self.visit_prefetched(
            claims,
            |update| update.region,
            |worker, update| {
                worker.with_replica(update.region, |replica, context| {
                    replica.handle_claim(neighbor, update.claim, context);
                });
            },
        );
    }

    /// Follows the input's claims. Every change detaches its replica before the new watermarks count.
    pub(crate) fn finish_session_input(&mut self, input: SessionInput) {
        let neighbor = input.neighbor;
        for claim_response in input.deltas.claim_responses {
            self.with_replica(claim_response.region, |replica, context| {
                replica.handle_claim_response(neighbor, claim_response, context);
            });
        }
        for query in input.deltas.replica_queries {
            self.handle_replica_query(neighbor, query);
        }
        self.context.sessions.set_watermarks(neighbor, input.watermarks);
    }

    pub(crate) fn close_session(&mut self, neighbor: NodeId) {
        // A session that was never open has no claims or claim responses to discard.
        if !self.context.sessions.is_open(neighbor) {
            return;
        }
        for region in self.context.sessions.list_shared_regions(neighbor) {
            self.with_replica(region, |replica, context| replica.end_session(neighbor, context));
        }
        self.context.sessions.close(neighbor);
    }

    /// Adds the next chunk of claims to each new session.
    pub(crate) fn announce_unsent_claims(&mut self) {
        let limit = self.context.env.config.tuning.max_claims_per_round;
        for (neighbor, region) in self.context.sessions.take_unsent_regions(limit) {
            self.with_replica(region, |replica, context| replica.announce_claim(neighbor, context));
        }
    }
}
