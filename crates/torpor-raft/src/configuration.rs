//! The members of a Raft group.

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use torpor_proto::ReplicaId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    pub voters: Vec<ReplicaId>,
    /// The other half of a joint configuration. Those not in `voters` become learners when it ends.
    pub outgoing_voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
}

fn list_missing<'a>(
    replicas: &'a [ReplicaId],
    others: &'a [ReplicaId],
) -> impl Iterator<Item = u64> + 'a {
    replicas.iter().filter(|replica| !others.contains(replica)).map(|replica| replica.0.into())
}

impl Configuration {
    pub fn from_voters(voters: impl IntoIterator<Item = ReplicaId>) -> Self {
        Self { voters: voters.into_iter().collect(), ..Self::default() }
    }

    pub(crate) fn has_same_voters(&self, other: &Self) -> bool {
        let is_same_set = |left: &[ReplicaId], right: &[ReplicaId]| {
            left.len() == right.len() && list_missing(left, right).next().is_none()
        };
        is_same_set(&self.voters, &other.voters)
            && is_same_set(&self.outgoing_voters, &other.outgoing_voters)
    }

    pub(crate) fn to_library_state(&self) -> ConfState {
        ConfState {
            voters: list_missing(&self.voters, &[]).collect(),
            voters_outgoing: list_missing(&self.outgoing_voters, &[]).collect(),
            learners: list_missing(&self.learners, &[]).collect(),
            learners_next: list_missing(&self.outgoing_voters, &self.voters).collect(),
            ..ConfState::default()
        }
    }

    /// Returns the one step that leads to `next`, or `None` if the members are the same.
    pub(crate) fn get_change_to(&self, next: &Self) -> Option<ConfChangeV2> {
        let mut change = ConfChangeV2::default();
        if !self.outgoing_voters.is_empty() {
            // An empty change leaves the joint configuration.
            return next.outgoing_voters.is_empty().then_some(change);
        }
        let mut add = |change_type, node_id| {
            change.changes.push(ConfChangeSingle { change_type, node_id, ..Default::default() });
        };
        if next.outgoing_voters.is_empty() {
            list_missing(&next.learners, &self.learners)
                .for_each(|id| add(ConfChangeType::AddLearnerNode, id));
            list_missing(&self.learners, &next.learners)
                .for_each(|id| add(ConfChangeType::RemoveNode, id));
        } else {
            list_missing(&next.voters, &self.voters)
                .for_each(|id| add(ConfChangeType::AddNode, id));
            list_missing(&self.voters, &next.voters)
                .for_each(|id| add(ConfChangeType::AddLearnerNode, id));
            change.transition = ConfChangeTransition::Explicit;
        }
        (!change.changes.is_empty()).then_some(change)
    }
}
