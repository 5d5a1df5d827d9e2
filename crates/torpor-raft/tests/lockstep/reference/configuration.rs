//! A configuration as `raft-rs` takes it.

use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use torpor_proto::ReplicaId;
use torpor_raft::Configuration;

fn list_missing<'a>(
    replicas: &'a [ReplicaId],
    others: &'a [ReplicaId],
) -> impl Iterator<Item = u64> + 'a {
    replicas.iter().filter(|replica| !others.contains(replica)).map(|replica| replica.0.into())
}

pub fn has_same_voters(current: &Configuration, other: &Configuration) -> bool {
    let is_same_set = |left: &[ReplicaId], right: &[ReplicaId]| {
        left.len() == right.len() && list_missing(left, right).next().is_none()
    };
    is_same_set(&current.voters, &other.voters)
        && is_same_set(&current.outgoing_voters, &other.outgoing_voters)
}

pub fn to_library_state(current: &Configuration) -> ConfState {
    ConfState {
        voters: list_missing(&current.voters, &[]).collect(),
        voters_outgoing: list_missing(&current.outgoing_voters, &[]).collect(),
        learners: list_missing(&current.learners, &[]).collect(),
        learners_next: list_missing(&current.outgoing_voters, &current.voters).collect(),
        ..ConfState::default()
    }
}

pub fn get_change(current: &Configuration, next: &Configuration) -> Option<ConfChangeV2> {
    let mut change = ConfChangeV2::default();
    if !current.outgoing_voters.is_empty() {
        // An empty change leaves the joint configuration.
        return next.outgoing_voters.is_empty().then_some(change);
    }
    let mut add = |change_type, node_id| {
        change.changes.push(ConfChangeSingle { change_type, node_id, ..Default::default() });
    };
    if next.outgoing_voters.is_empty() {
        list_missing(&next.learners, &current.learners)
            .for_each(|id| add(ConfChangeType::AddLearnerNode, id));
        list_missing(&current.learners, &next.learners)
            .for_each(|id| add(ConfChangeType::RemoveNode, id));
    } else {
        list_missing(&next.voters, &current.voters).for_each(|id| add(ConfChangeType::AddNode, id));
        list_missing(&current.voters, &next.voters)
            .for_each(|id| add(ConfChangeType::AddLearnerNode, id));
        change.transition = ConfChangeTransition::Explicit;
    }
    (!change.changes.is_empty()).then_some(change)
}
