//! Finds the voter that should campaign, and cannot.
//!
//! When two voters do not hear each other, only the third can tell that neither leads. If it has
//! missed the split or the move that made it a voter, nobody would campaign. So a replica without a
//! claim asks it, through the check session, and campaigns if it lacks a current replica.

use std::mem;

use torpor_proto::NodeId;
use torpor_proto::check::ReplicaQuery;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::region::Peer;

use crate::Counter;
use crate::replica::{Activity, Replica};
use crate::worker::{Context, Worker};

impl Replica {
    fn is_unclaimed_voter(&self) -> bool {
        self.may_campaign() && self.get_claim().is_none()
    }

    pub(super) fn query_other_replica(&self, context: &mut Context) {
        let is_answering = |voter: &Peer| context.liveness.is_answering(voter.store);
        if self.is_unclaimed_voter()
            && !self.list_other_voters().all(|voter| is_answering(&voter))
            && let Some(voter) = self.list_other_voters().find(is_answering)
        {
            let (region, epoch) = (self.get_region_id(), self.state.descriptor.epoch);
            let query = ReplicaQuery { region, epoch, from: self.id, to: voter.replica };
            context.sessions.send_replica_query(voter.store, query);
        }
    }

    /// The campaign waits for a snapshot now, so it need not keep another from starting.
    pub(crate) fn handle_missing_voter(&mut self, context: &mut Context) {
        let region = self.get_region_id();
        context.campaigns.finish_campaign(region, context.now);
        if self.is_unclaimed_voter() {
            self.wake(context).is_campaign_due = true;
            if !context.campaigns.is_scheduled(region) {
                context.campaigns.schedule(region, context.now + self.get_rank_delay(context));
            }
        }
    }

    pub(super) fn take_due_campaign(&mut self, context: &Context) -> bool {
        let Activity::Awake(awake) = &mut self.activity else { return false };
        mem::take(&mut awake.is_campaign_due)
            && self.may_campaign()
            && self.get_claimant().is_none_or(|leader| context.liveness.is_suspected(leader))
    }
}

impl Worker {
    pub(crate) fn handle_replica_query(&mut self, asker: NodeId, query: ReplicaQuery) {
        let ReplicaQuery { region, epoch, from, to } = query;
        let is_missing = match self.replicas.get(&region) {
            Some(replica) => {
                replica.id <= to
                    && replica.state.descriptor.epoch < epoch
                    && replica.is_in_doubt(&self.context)
            }
            None => !self.tombstones.get(&region).is_some_and(|it| it.has_removed(to)),
        };
        if is_missing {
            self.context.counters.increment(Counter::RegionMessages);
            let body = RegionBody::ReplicaMissing;
            self.context.send(asker, RegionMessage { region, from: to, to: from, body });
        }
    }
}
