//! The members of a Raft group, and their quorums.

use smallvec::SmallVec;
use torpor_proto::{LogIndex, ReplicaId};

type Replicas = SmallVec<[ReplicaId; 4]>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    pub voters: Replicas,
    /// The other half of a joint configuration. Those not in `voters` become learners when it ends.
    pub outgoing_voters: Replicas,
    pub learners: Replicas,
}

fn is_same_set(left: &[ReplicaId], right: &[ReplicaId]) -> bool {
    left.len() == right.len() && left.iter().all(|replica| right.contains(replica))
}

fn is_majority(half: &[ReplicaId], is_included: impl Fn(ReplicaId) -> bool) -> bool {
    2 * half.iter().filter(|voter| is_included(**voter)).count() > half.len()
}

/// Returns the highest index that a majority of `half` has reached.
fn get_majority_index(half: &[ReplicaId], get_index: impl Fn(ReplicaId) -> LogIndex) -> LogIndex {
    let mut indexes = SmallVec::<[_; 4]>::from_iter(half.iter().map(|voter| get_index(*voter)));
    indexes.sort_unstable();
    indexes[(half.len() - 1) / 2]
}

impl Configuration {
    pub fn from_voters(voters: impl IntoIterator<Item = ReplicaId>) -> Self {
        Self { voters: voters.into_iter().collect(), ..Self::default() }
    }

    pub(crate) fn is_joint(&self) -> bool {
        !self.outgoing_voters.is_empty()
    }

    /// Lists the voters of both halves. One of both is listed twice.
    pub(crate) fn list_voters(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.outgoing_voters).copied()
    }

    pub(crate) fn has_voter(&self, id: ReplicaId) -> bool {
        self.list_voters().any(|voter| voter == id)
    }

    pub(crate) fn has_member(&self, id: ReplicaId) -> bool {
        self.has_voter(id) || self.learners.contains(&id)
    }

    /// Lists each member except `id` once, in ascending order.
    pub(crate) fn list_other_members(&self, id: ReplicaId) -> Replicas {
        let mut members = Replicas::new();
        for member in self.list_voters().chain(self.learners.iter().copied()) {
            if let (true, Err(offset)) = (member != id, members.binary_search(&member)) {
                members.insert(offset, member);
            }
        }
        members
    }

    pub(crate) fn has_same_voters(&self, other: &Self) -> bool {
        is_same_set(&self.voters, &other.voters)
            && is_same_set(&self.outgoing_voters, &other.outgoing_voters)
    }

    pub(crate) fn has_same_members(&self, other: &Self) -> bool {
        self.has_same_voters(other) && is_same_set(&self.learners, &other.learners)
    }

    /// Returns whether the included voters are a majority of each half.
    pub(crate) fn is_quorum(&self, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        is_majority(&self.voters, &is_included)
            && (!self.is_joint() || is_majority(&self.outgoing_voters, &is_included))
    }

    /// Returns the highest index that a majority of each half has reached.
    pub(crate) fn get_quorum_index(&self, get_index: impl Fn(ReplicaId) -> LogIndex) -> LogIndex {
        let index = get_majority_index(&self.voters, &get_index);
        if self.is_joint() {
            return index.min(get_majority_index(&self.outgoing_voters, &get_index));
        }
        index
    }
}
