//! Finds the voter that should campaign, and cannot.
//!
//! When two voters do not hear each other, only the third can tell that neither leads. If it has
//! missed the split or the move that made it a voter, nobody would campaign. So a replica without a
//! claim asks it, through the check session, and campaigns if it lacks a current replica.
//!
//! The same holds when the leader and this replica lack timestamps, and the voter that has them is cut
//! from the leader.

use torpor_proto::NodeId;
use torpor_proto::check::ReplicaQuery;
use torpor_proto::message::{RegionBody, RegionMessage};

use super::view::{Step, Trigger};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

impl Replica {
    pub(super) fn query_voter(&self, store: NodeId, context: &mut Context) {
        let (region, descriptor) = (self.get_region_id(), &self.state.descriptor);
        let to = descriptor.find_peer(store).expect("the view has the region's voters").replica;
        let query = ReplicaQuery { region, epoch: descriptor.epoch, from: self.id, to };
        context.sessions.send_replica_query(store, query);
    }

    /// Each campaign repeats the offer of a snapshot, until the voter exists.
    pub(crate) fn handle_missing_voter(&mut self, context: &mut Context) {
        let step = self.get_view(context).reconcile(self.get_claimant(), Trigger::Change);
        let is_voter_needed = self.get_claim().is_none() || matches!(step, Step::QueryVoter(_));
        if self.may_campaign() && is_voter_needed {
            let deadline = context.env.now + context.env.config.tuning.election_duration;
            context.elections.timers.require_campaign(self.get_region_id(), deadline);
        }
    }
}

impl Worker {
    pub(crate) fn handle_replica_query(&mut self, requester: NodeId, query: ReplicaQuery) {
        let ReplicaQuery { region, epoch, from, to } = query;
        let is_missing = match self.replicas.get(&region) {
            Some(replica) => {
                replica.id <= to
                    && replica.state.descriptor.epoch < epoch
                    && replica.needs_membership_check(&self.context)
            }
            None => !self.tombstones.get(&region).is_some_and(|it| it.has_removed(to)),
        };
        if is_missing {
            let body = RegionBody::ReplicaMissing;
            self.context.output.send(requester, RegionMessage::new(region, to, from, body));
        }
    }
}
