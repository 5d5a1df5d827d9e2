//! Decides which cluster a list of endpoints means. A reused address can belong to another one.

use std::collections::BTreeMap;

use crate::{ClusterId, Error};

/// This many equal answers decide without a dissent, so a long list costs only a few connections.
pub const MAX_REQUIRED_VOTES: usize = 3;

pub struct ClusterVote {
    endpoint_count: usize,
    /// By endpoint index.
    votes: BTreeMap<usize, ClusterId>,
}

impl ClusterVote {
    pub fn new(endpoint_count: usize) -> Self {
        Self { endpoint_count, votes: BTreeMap::new() }
    }

    pub fn add_vote(&mut self, endpoint_index: usize, cluster: ClusterId) {
        self.votes.insert(endpoint_index, cluster);
    }

    /// Returns the cluster, if no further answer is needed.
    pub fn get_early_result(&self) -> Option<ClusterId> {
        let voters = self.group_voters();
        let mut required_count = self.endpoint_count / 2 + 1;
        if voters.len() == 1 {
            required_count = required_count.min(MAX_REQUIRED_VOTES);
        }
        voters.into_iter().find(|(_, indexes)| indexes.len() >= required_count).map(|(id, _)| id)
    }

    /// Returns the cluster once the other endpoints have failed or stayed silent, or `None` without
    /// any vote. A disagreement without a majority is an error.
    pub fn get_final_result(&self, addresses: &[&str]) -> Result<Option<ClusterId>, Error> {
        let voters = self.group_voters();
        if voters.len() <= 1 {
            return Ok(voters.into_keys().next());
        }
        self.get_early_result().map(Some).ok_or_else(|| {
            let describe_cluster = |(cluster, indexes): (_, Vec<usize>)| {
                format!("{} to cluster {cluster}", addresses[indexes[0]])
            };
            Error::InvalidArgument(format!(
                "the endpoints belong to different clusters ({}); correct them, or give the \
                 cluster ID",
                Vec::from_iter(voters.into_iter().map(describe_cluster)).join(", ")
            ))
        })
    }

    fn group_voters(&self) -> BTreeMap<ClusterId, Vec<usize>> {
        let mut voters = BTreeMap::<_, Vec<_>>::new();
        self.votes
            .iter()
            .for_each(|(index, cluster)| voters.entry(*cluster).or_default().push(*index));
        voters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn majority_or_unanimous_answers_decide() {
        for (endpoint_count, clusters, expected_early, expected_final) in [
            (1, &[7][..], Some(7), Ok(Some(7))),
            (3, &[], None, Ok(None)),
            (3, &[7], None, Ok(Some(7))),
            (3, &[9, 7], None, Err(())),
            (3, &[9, 7, 7], Some(7), Ok(Some(7))),
            (9, &[7, 7, 7], Some(7), Ok(Some(7))),
            (9, &[9, 7, 7, 7], None, Err(())),
        ] {
            let mut vote = ClusterVote::new(endpoint_count);
            (0..).zip(clusters).for_each(|(index, id)| vote.add_vote(index, ClusterId(*id)));
            assert_eq!(vote.get_early_result(), expected_early.map(ClusterId), "{clusters:?}");
            let result = vote.get_final_result(&["host:1"; 9]).map_err(drop);
            assert_eq!(result, expected_final.map(|id| id.map(ClusterId)), "{clusters:?}");
        }
    }
}
