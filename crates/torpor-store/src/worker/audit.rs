//! A worker's part of a [`ReplicaAudit`].

use torpor_proto::Timestamp;
use torpor_proto::audit::{CopysetAudit, ReplicaAudit};

use super::Worker;

impl Worker {
    /// Visits every replica, since a sample proves nothing about the others. It wakes none.
    pub(super) fn audit_replicas(&self) -> ReplicaAudit {
        let (sessions, mut audit) = (&self.context.sessions, ReplicaAudit::default());
        for replica in self.replicas.values() {
            let descriptor = &replica.state.descriptor;
            let (true, [first, second, third]) =
                (descriptor.has_voter(replica.id), &descriptor.voters[..])
            else {
                continue;
            };
            let mut copyset = [first.store, second.store, third.store];
            copyset.sort_unstable();
            let resolved_ts = match replica.is_serving() {
                true => replica.get_resolved_ts(sessions),
                false => Timestamp::ZERO,
            };
            let acknowledged_ts = [Timestamp::MAX; 3];
            audit.add_replicas(
                copyset,
                CopysetAudit { replica_count: 1, resolved_ts, acknowledged_ts },
            );
        }
        for (copyset, replicas) in &mut audit.copysets {
            replicas.acknowledged_ts =
                copyset.map(|store| sessions.get_watermarks(store).acknowledged);
        }
        ReplicaAudit { synced_ts: self.context.get_probed_ts(), ..audit }
    }
}
