//! A leader's durable record of the [log-only](super::log_only) voter whose acknowledgements it counts.
//!
//! A voter that lacks a committed entry may drop its data or its log, because the two others hold
//! everything up to that entry. That is false if one of them is log-only, so the leader's offers say so.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, MonotonicTime, RegionId, ReplicaId, Term};

use crate::region::{LogItem, LogOnlyFollower};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// An idle leader would otherwise never notice a completion whose message was lost.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LogOnlyFollowers {
    pub by_region: BTreeMap<RegionId, LogOnlyFollower>,
    probe_at: MonotonicTime,
}

impl Context {
    /// For a checkpoint.
    pub(super) fn log_followers_again(&mut self) {
        for (&region, &follower) in &self.pulls.log_only_followers.by_region {
            self.output
                .log
                .items
                .push(LogItem::LogOnlyFollower { region, follower: Some(follower) });
        }
    }

    fn forget_log_only_follower(&mut self, region: RegionId) {
        self.pulls.log_only_followers.by_region.remove(&region);
        self.output.log.items.push(LogItem::LogOnlyFollower { region, follower: None });
    }
}

impl Replica {
    pub(crate) fn find_log_only_follower(&self, context: &Context) -> Option<ReplicaId> {
        Some(context.pulls.log_only_followers.by_region.get(&self.get_region_id())?.replica)
    }

    /// The log item precedes every record of a commit that rests on this acceptance.
    pub(crate) fn handle_log_only_acceptance(
        &mut self,
        from: Peer,
        term: Term,
        index: LogIndex,
        context: &mut Context,
    ) {
        if self.is_leader()
            && term == self.get_term()
            && self.state.descriptor.has_voter(from.replica)
        {
            let (region, replica) = (self.get_region_id(), from.replica);
            let followers = &mut context.pulls.log_only_followers.by_region;
            // A delayed acceptance has a lower index, also if the other follower is log-only by now.
            if followers.get(&region).is_none_or(|known| (known.term, known.index) < (term, index))
            {
                let follower = LogOnlyFollower { replica, term, index };
                if followers.insert(region, follower).is_none_or(|known| known.replica != replica) {
                    context
                        .output
                        .log
                        .items
                        .push(LogItem::LogOnlyFollower { region, follower: Some(follower) });
                }
            }
        }
        let message = RaftMessage { term, body: RaftBody::AppendAccepted { index } };
        self.handle_raft_message(from, message, context);
    }

    /// Only a complete replica sends a plain acceptance.
    pub(crate) fn observe_complete_follower(
        &self,
        from: Peer,
        message: &RaftMessage,
        context: &mut Context,
    ) {
        let region = self.get_region_id();
        if let RaftBody::AppendAccepted { index } = message.body
            && let Some(follower) = context.pulls.log_only_followers.by_region.get(&region)
            && (follower.replica, message.term) == (from.replica, self.get_term())
            && self.is_leader()
            && (message.term, index) >= (follower.term, follower.index)
        {
            context.forget_log_only_follower(region);
        }
    }
}

impl Worker {
    /// Once a round.
    pub(super) fn check_log_only_followers(&mut self) {
        let context = &mut self.context;
        let followers = &mut context.pulls.log_only_followers;
        let is_probe_due = followers.probe_at <= context.env.now;
        if is_probe_due {
            followers.probe_at = context.env.now + PROBE_INTERVAL;
        }
        for (region, LogOnlyFollower { replica: id, .. }) in followers.by_region.clone() {
            // A later leader is complete, and holds every entry that this one has committed.
            let replica = (self.replicas.get_mut(&region))
                .filter(|it| it.get_claim().is_none() && it.state.descriptor.has_voter(id));
            let Some(replica) = replica else {
                context.forget_log_only_follower(region);
                continue;
            };
            let store = replica.state.descriptor.find_store(id);
            if is_probe_due
                && replica.is_leader()
                && store.is_some_and(|store| context.env.liveness.can_replicate_to(store))
            {
                replica.update_group(context, |group| group.retransmit_if_lost(id));
            }
        }
    }
}
