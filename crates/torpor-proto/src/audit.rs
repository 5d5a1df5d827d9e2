//! A store's evidence that its replicas are current, and that it can write. The placement leader
//! requests it before it lets another store stop or leave.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::check::{DiskState, Health};
use crate::{NodeId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaAudit {
    /// The voting replicas of one store, by the ascending stores of their regions' voters.
    pub copysets: BTreeMap<[NodeId; 3], CopysetAudit>,
    /// The log's disk and the engine's have each synced a write from after this timestamp was issued.
    pub synced_ts: Timestamp,
    /// The regular report can be a second older than these two.
    pub health: Health,
    pub disk_state: DiskState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopysetAudit {
    pub replica_count: u64,
    /// Each of the replicas holds every commit at or below this timestamp.
    pub resolved_ts: Timestamp,
    /// For each store of the copyset: it has answered a check that the audited store sent after this
    /// timestamp was issued.
    pub acknowledged_ts: [Timestamp; 3],
}

impl ReplicaAudit {
    pub fn add_replicas(&mut self, copyset: [NodeId; 3], replicas: CopysetAudit) {
        let total =
            self.copysets.entry(copyset).or_insert(CopysetAudit { replica_count: 0, ..replicas });
        total.replica_count += replicas.replica_count;
        total.resolved_ts = total.resolved_ts.min(replicas.resolved_ts);
        for (total_ts, other_ts) in total.acknowledged_ts.iter_mut().zip(replicas.acknowledged_ts) {
            *total_ts = other_ts.min(*total_ts);
        }
    }

    pub fn add_audit(&mut self, other: Self) {
        // One worker probes the log.
        self.synced_ts = self.synced_ts.max(other.synced_ts);
        other
            .copysets
            .into_iter()
            .for_each(|(copyset, replicas)| self.add_replicas(copyset, replicas));
    }
}
