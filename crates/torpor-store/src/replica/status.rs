//! A replica's description of itself, for operators.

use torpor_proto::check::Health;
use torpor_proto::region::{ReplicaStatus, ResolvedBlocker};

use super::Replica;
use crate::liveness::Liveness;
use crate::worker::Context;

/// A resolved timestamp this many rounds behind the store's newest timestamp is late.
const LATE_ROUNDS: u32 = 5;

impl Replica {
    pub fn get_status(&self, context: &Context) -> ReplicaStatus {
        ReplicaStatus {
            store: context.env.config.store,
            term: self.get_term(),
            leader: self.find_leader().map(|leader| leader.store),
            is_hibernated: self.get_awake().is_none(),
            applied_index: self.get_applied().index,
            resolved_ts: self.get_resolved_ts(&context.sessions),
            lock_count: self.state.locks.len() as u32,
            blocker: self.find_blocker(context),
        }
    }

    /// With three voters, this replica and one other are a majority.
    pub fn has_answering_majority(&self, liveness: &Liveness) -> bool {
        self.state.descriptor.voters.iter().any(|voter| liveness.is_answering(voter.store))
    }

    fn find_blocker(&self, context: &Context) -> Option<ResolvedBlocker> {
        let expected_ts = context.env.newest_ts.saturating_sub(context.env.get_rounds(LATE_ROUNDS));
        let claimed_index = self.get_claim().and_then(|claim| claim.get_commit_index());
        if !self.has_answering_majority(&context.env.liveness) {
            Some(ResolvedBlocker::NoMajority)
        } else if context.env.liveness.status.health == Health::NoTimestamps {
            Some(ResolvedBlocker::TimestampService)
        } else if self.get_resolved_ts(&context.sessions) >= expected_ts {
            None
        } else if context.pulls.contains(self.get_region_id())
            || self.is_log_only()
            || claimed_index > Some(self.get_applied().index)
        {
            Some(ResolvedBlocker::ApplyLag)
        } else if self.state.clamp_below_locks(expected_ts) < expected_ts {
            Some(ResolvedBlocker::Lock)
        } else {
            Some(ResolvedBlocker::NoLeader)
        }
    }
}
