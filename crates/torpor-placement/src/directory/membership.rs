//! The members of the placement service's own Raft group.

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;
use torpor_proto::region::MovePhase;
use torpor_raft::Configuration;

use crate::config::{MEMBER_IDS, to_replica_id};

/// A replacement in progress. It has the phases of a region's move, one log entry each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub from: NodeId,
    pub to: NodeId,
    pub phase: MovePhase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// One for each zone. A successor takes the index of the member that it replaces.
    pub voters: [NodeId; 3],
    pub replacement: Option<Replacement>,
}

impl Default for Membership {
    fn default() -> Self {
        Self { voters: MEMBER_IDS, replacement: None }
    }
}

impl Membership {
    /// Lists the voters, and then the other member of a replacement.
    pub fn list_members(self) -> impl Iterator<Item = NodeId> {
        let extra = self.replacement.map(|change| match change.phase {
            MovePhase::Learning | MovePhase::Joint => change.to,
            MovePhase::Leaving => change.from,
        });
        self.voters.into_iter().chain(extra)
    }

    pub fn has_member(self, id: NodeId) -> bool {
        self.list_members().any(|member| member == id)
    }

    pub fn can_lead(self, id: NodeId) -> bool {
        self.voters.contains(&id) || self.get_joint_voters().is_some_and(|it| it.contains(&id))
    }

    /// Returns whether the members that satisfy `predicate` are a majority, of both halves if joint.
    pub fn has_quorum(self, predicate: impl Fn(NodeId) -> bool) -> bool {
        let mut halves = [Some(self.voters), self.get_joint_voters()].into_iter().flatten();
        halves.all(|voters| voters.into_iter().filter(|voter| predicate(*voter)).count() >= 2)
    }

    /// Returns the index in `voters` of the zone of `id`, or 0 for an unknown member.
    pub fn get_zone_index(self, id: NodeId) -> usize {
        let pair = self.replacement.map(|it| [it.from, it.to]).filter(|pair| pair.contains(&id));
        let pair = pair.unwrap_or([id; 2]);
        self.voters.iter().position(|voter| pair.contains(voter)).unwrap_or(0)
    }

    /// Returns the voters of the other two zones.
    pub fn get_peer_voters(self, id: NodeId) -> [NodeId; 2] {
        [1, 2].map(|offset| self.voters[(self.get_zone_index(id) + offset) % 3])
    }

    /// Returns the membership after the next step of the replacement.
    pub fn advance_replacement(self) -> Self {
        let Some(change) = self.replacement else { return self };
        let in_phase = |phase| Some(Replacement { phase, ..change });
        match (change.phase, self.get_joint_voters()) {
            (MovePhase::Learning, _) => Self { replacement: in_phase(MovePhase::Joint), ..self },
            (_, Some(voters)) => Self { voters, replacement: in_phase(MovePhase::Leaving) },
            (_, None) => Self { replacement: None, ..self },
        }
    }

    pub fn to_configuration(self) -> Configuration {
        let to_replicas = |voters: [NodeId; 3]| voters.into_iter().map(to_replica_id).collect();
        let (voters, outgoing_voters) = match self.get_joint_voters() {
            Some(voters) => (to_replicas(voters), to_replicas(self.voters)),
            None => (to_replicas(self.voters), Default::default()),
        };
        let learners = self.list_members().filter(|member| !self.can_lead(*member));
        Configuration { voters, outgoing_voters, learners: learners.map(to_replica_id).collect() }
    }

    /// Returns the voters that remain once a joint configuration has ended.
    pub fn get_incoming_voters(self) -> [NodeId; 3] {
        self.get_joint_voters().unwrap_or(self.voters)
    }

    /// Returns the new half of a joint configuration.
    fn get_joint_voters(self) -> Option<[NodeId; 3]> {
        let change = self.replacement.filter(|change| change.phase == MovePhase::Joint)?;
        Some(self.voters.map(|voter| if voter == change.from { change.to } else { voter }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorum_ignores_learners_and_needs_both_halves_when_joint() {
        let replacement =
            Replacement { from: NodeId(3), to: NodeId(9), phase: MovePhase::Learning };
        let mut membership = Membership { replacement: Some(replacement), ..Default::default() };
        let groups: [&[u32]; 4] = [&[1, 2], &[1, 3], &[1, 9], &[1, 3, 9]];
        for expected in [
            [true, true, false, true],
            [true, false, false, true],
            [true, false, true, true],
            [true, false, true, true],
        ] {
            let quorums = groups.map(|group| membership.has_quorum(|id| group.contains(&id.0)));
            assert_eq!(quorums, expected, "{membership:?}");
            membership = membership.advance_replacement();
        }
        assert_eq!(Vec::from_iter(membership.list_members()), [1, 2, 9].map(NodeId));
    }
}
