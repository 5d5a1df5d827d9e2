//! Moving a replica: add a learner, enter a joint configuration, leave it, remove the old replica.
//!
//! The old replica stays a learner until one more entry has committed. That entry carries the commit
//! index, so a majority of the new voters knows the new configuration before its vote is gone.
//!
//! Likewise, an empty entry commits in the joint configuration before the leader proposes the exit. A
//! majority of the old voters then knows that it is joint, so every later quorum includes a majority of
//! the new ones. A replica that holds the exit therefore needs only those, whether that entry commits or not.

use std::cmp::Reverse;

use torpor_proto::message::RegionBody;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::{MovePhase, Peer, RegionDescriptor, ReplicaMove};
use torpor_proto::{LogIndex, NodeId, ReplicaId};

use crate::Counter;
use crate::region::AdminCommand;
use crate::replica::{FollowerLink, Replica, Role, get_configuration};
use crate::worker::Context;

/// A learner this close to the commit index is promoted.
const MAX_LEARNER_LAG: u64 = 64;

impl Replica {
    fn propose_move(&mut self, replica_move: Option<ReplicaMove>, context: &mut Context) {
        let mut voters = self.state.descriptor.voters.clone();
        if let Some(ReplicaMove { from, to, phase: MovePhase::Leaving }) = replica_move {
            voters.iter_mut().filter(|voter| **voter == from).for_each(|voter| *voter = to);
        }
        let replica_move = replica_move.map(Box::new);
        self.propose_admin(AdminCommand::SetPeers { voters, replica_move }, context);
    }

    pub(super) fn start_move(&mut self, from: NodeId, to: NodeId, context: &mut Context) {
        let descriptor = &self.state.descriptor;
        if let (Some(from), None) = (descriptor.find_peer(from), descriptor.find_peer(to)) {
            // The first three replicas are 1 to 3, and each epoch adds at most one, so this is new.
            let to = Peer { replica: ReplicaId(descriptor.epoch.0 + 3), store: to };
            self.propose_move(Some(ReplicaMove { from, to, phase: MovePhase::Learning }), context);
        }
    }

    pub(super) fn cancel_move(&mut self, context: &mut Context) {
        let replica_move = self.state.descriptor.replica_move.as_deref();
        if replica_move.is_some_and(|change| change.phase == MovePhase::Learning) {
            self.propose_move(None, context);
        }
    }

    pub(super) fn prefer_leader(&mut self, store: NodeId, context: &mut Context) {
        let mut voters = self.state.descriptor.voters.clone();
        if let Some(index @ 1..) = voters.iter().position(|voter| voter.store == store) {
            voters.swap(0, index);
            self.propose_admin(AdminCommand::SetPeers { voters, replica_move: None }, context);
        }
    }

    /// Returns whether `peer` answers, and has its data and nearly all committed entries.
    pub(super) fn is_caught_up(&self, peer: Peer, context: &Context) -> bool {
        self.get_awake().is_some_and(|awake| {
            let matched_index = awake.group.get_matched_index(peer.replica);
            !context.env.liveness.is_suspected(peer.store)
                && context.log_only_followers.find_follower(self.get_region_id())
                    != Some(peer.replica)
                && matched_index > LogIndex(0)
                && matched_index.0 + MAX_LEARNER_LAG >= awake.group.get_commit().index.0
        })
    }

    /// A log-only follower accepts no split, merge or move, so the third voter must.
    pub(super) fn can_commit_change(&self, context: &Context) -> bool {
        let mut voters = self.state.descriptor.voters.iter();
        context.log_only_followers.find_follower(self.get_region_id()).is_none()
            || voters.any(|voter| voter.replica != self.id && self.is_caught_up(*voter, context))
    }

    pub(super) fn continue_move(&mut self, context: &mut Context) {
        let Some(&current) = self.state.descriptor.replica_move.as_deref() else { return };
        let in_phase = |phase| Some(ReplicaMove { phase, ..current });
        match current.phase {
            MovePhase::Learning if !self.is_caught_up(current.to, context) => {}
            MovePhase::Learning if !self.can_begin_change(context) => {}
            MovePhase::Learning if self.postpone_promotion(context) => {}
            MovePhase::Learning if current.from.replica == self.id => {
                if let Some(successor) = self.choose_successor(context) {
                    self.start_transfer(successor, context);
                }
            }
            MovePhase::Learning => self.propose_move(in_phase(MovePhase::Joint), context),
            MovePhase::Joint => {
                if self.confirm_joint_configuration(context) {
                    self.propose_move(in_phase(MovePhase::Leaving), context);
                }
            }
            MovePhase::Leaving if !self.can_begin_change(context) => {}
            MovePhase::Leaving => {
                context.output.counters.increment(Counter::Moves);
                self.propose_move(None, context);
            }
        }
    }

    /// Appends the empty entry that precedes the exit. Returns `true` once, when that is applied.
    fn confirm_joint_configuration(&mut self, context: &mut Context) -> bool {
        let applied_index = self.get_applied().index;
        let administration = self.get_administration().expect("a leader continues the move");
        if administration.joint_entry_index.is_some() {
            return administration
                .joint_entry_index
                .take_if(|index| *index <= applied_index)
                .is_some();
        }
        let index = self.update_group(context, |group| group.propose(Default::default()));
        self.get_administration().expect("a leader proposes").joint_entry_index = Some(index);
        false
    }

    /// Returns the descriptor after the joint one, if the log holds it and it makes this replica a voter.
    pub(crate) fn find_joint_exit(&self) -> Option<RegionDescriptor> {
        let awake = self.get_awake().filter(|_| self.state.descriptor.is_joint())?;
        let entries = awake.group.get_unapplied_append().entries;
        let AdminCommand::SetPeers { voters, replica_move } =
            entries.iter().find_map(AdminCommand::from_entry)?
        else {
            return None;
        };
        let descriptor = RegionDescriptor { voters, replica_move, ..self.state.descriptor.clone() };
        descriptor.has_voter(self.id).then_some(descriptor)
    }

    /// Lets a candidate that holds the exit do without the old voters.
    pub(crate) fn adopt_joint_exit(&mut self, context: &mut Context) {
        if let Some(descriptor) = self.find_joint_exit() {
            self.update_group(context, |group| {
                group.set_configuration(get_configuration(&descriptor))
            });
        }
    }

    /// Gives the applied descriptor's members to the Raft group and to the leader's links.
    pub(super) fn apply_membership(&mut self, context: &mut Context) {
        let configuration = get_configuration(&self.state.descriptor);
        let is_demoted = self.is_leader() && !self.state.descriptor.can_lead(self.id);
        self.wake(context).group.set_configuration(configuration);
        if is_demoted {
            // A new leader may not have sent a claim yet, whose withdrawal would start an election.
            let voters = self.state.descriptor.voters.clone();
            let group = &mut self.wake(context).group;
            let successor = voters.iter().min_by_key(|it| {
                let liveness = &context.env.liveness;
                let has_cut_link = (voters.iter())
                    .any(|other| other != *it && liveness.is_cut_from(it.store, other.store));
                let probation = liveness.find_probation(it.store);
                (Reverse(group.get_matched_index(it.replica)), has_cut_link, probation)
            });
            let message = RaftMessage { term: group.get_term(), body: RaftBody::TimeoutNow };
            group.step_down();
            let successor = *successor.expect("a region has voters");
            self.send_message(successor, RegionBody::Raft(message), &mut context.output);
            return self.leave_leader_role(context);
        }
        let descriptor = &self.state.descriptor;
        let Role::Leader { links } = &mut self.role else { return };
        let mut links = std::mem::take(links).into_vec();
        links.retain(|link| {
            let is_member = descriptor.find_store(link.peer.replica).is_some();
            if !is_member {
                context.sessions.send_claim(link.peer.store, descriptor.id, None);
            }
            is_member
        });
        for peer in descriptor.list_peers().filter(|peer| peer.replica != self.id) {
            if !links.iter().any(|link| link.peer == peer) {
                links.push(FollowerLink::new(peer, LogIndex(0)));
            }
        }
        self.role = Role::Leader { links: links.into() };
    }
}
