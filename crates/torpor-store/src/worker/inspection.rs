//! What a worker tells an operator: its slowest replica, and its awake leaders.

use std::cmp::Reverse;

use torpor_proto::inspection::{AwakeLeader, ContendedKey, SlowestReplica};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{RegionId, Timestamp};

use super::Worker;
use crate::replica::Replica;

/// The replicas in doubt that one round examines.
const CHECK_SAMPLE_SIZE: usize = 256;
/// The regions that represent a session's watermark. About a third of them follow the neighbor.
const SESSION_SAMPLE_SIZE: usize = 16;

#[derive(Default)]
pub(super) struct SlowestSearch {
    previous_region: Option<RegionId>,
    next_doubt: RegionId,
    /// Among the voters that the running round has visited.
    slowest_awake: Option<(Timestamp, RegionId)>,
}

impl SlowestSearch {
    pub fn add_awake_replica(&mut self, replica: &Replica) {
        let candidate = (replica.resolved_ts, replica.get_region_id());
        if self.slowest_awake.is_none_or(|it| candidate < it)
            && replica.state.descriptor.has_voter(replica.id)
        {
            self.slowest_awake = Some(candidate);
        }
    }
}

impl Worker {
    /// Once a round, at a cost that does not follow the number of hibernated replicas.
    ///
    /// A hibernated replica either reads a watermark of an answering neighbor, so a few regions of
    /// the slowest session represent it, or it is in doubt. Each round examines the next few of
    /// those, and keeps the previous result, so the search converges on one that has stalled.
    pub(super) fn find_slowest_replica(&mut self) -> Option<(SlowestReplica, RegionDescriptor)> {
        let (context, search) = (&self.context, &mut self.slowest_search);
        let mut membership_checks = context.membership_checks.list_regions_from(search.next_doubt);
        let slowest = (search.slowest_awake.take().map(|(_, region)| region).into_iter())
            .chain(search.previous_region)
            .chain(
                context
                    .sessions
                    .list_slowest_regions(&context.env.liveness)
                    .take(SESSION_SAMPLE_SIZE),
            )
            .chain(membership_checks.by_ref().take(CHECK_SAMPLE_SIZE))
            .filter_map(|region| self.replicas.get(&region))
            .filter(|replica| replica.state.descriptor.has_voter(replica.id))
            .min_by_key(|replica| replica.get_resolved_ts(&context.sessions));
        search.next_doubt = membership_checks.next().unwrap_or_default();
        search.previous_region = slowest.map(|replica| replica.get_region_id());
        slowest.map(|replica| {
            let status = replica.get_status(context);
            let region = replica.get_region_id();
            let slowest =
                SlowestReplica { resolved_ts: status.resolved_ts, region, blocker: status.blocker };
            (slowest, replica.state.descriptor.clone())
        })
    }

    /// Lists the keys with the most recent conflicts, the most contended first.
    pub fn list_contended_keys(&self) -> Vec<ContendedKey> {
        self.context.contention.list_keys(self.context.env.now)
    }

    /// Lists up to `limit` awake leaders, the most recently written first.
    pub fn list_awake_leaders(&self, limit: usize) -> Vec<AwakeLeader> {
        let replicas = self.context.regions.awake.iter().filter_map(|id| self.replicas.get(id));
        let mut leaders = Vec::from_iter(replicas.filter(|replica| replica.is_leader()));
        leaders.sort_by_cached_key(|it| Reverse(it.get_awake().map(|awake| awake.last_active_at)));
        let leaders = leaders.iter().take(limit).map(|replica| AwakeLeader {
            region: replica.get_region_id(),
            start_key: replica.state.descriptor.range.start.clone(),
            applied_index: replica.get_applied().index,
        });
        leaders.collect()
    }
}
