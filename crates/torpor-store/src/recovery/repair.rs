//! A superseded store's removal of the replicas that may have diverged.
//!
//! Only a group that includes the peer with the old disk can have counted a lost vote or acknowledgement. A change
//! of the peers commits only once no old disk can lose it. So each applied descriptor is valid, and every
//! configuration that can have produced the later entries is in that descriptor or in one of those entries.

use std::collections::BTreeSet;

use torpor_proto::stamp::{RepairRequest, Supersession};
use torpor_proto::{NodeId, RegionId, Term, codec};

use super::Recovery;
use crate::region::{AdminCommand, LogItem, Tombstone};

impl Recovery {
    pub fn create_repair_request(
        &self,
        store: NodeId,
        supersession: Supersession,
    ) -> RepairRequest {
        let sets = self.list_shared_replicas(supersession.peer).map(|(_, stores)| stores);
        let store_sets = BTreeSet::from_iter(sets).into_iter().collect();
        RepairRequest { store, supersession, store_sets }
    }

    /// Returns the log record that discards the replicas which are shared with `peer`, except those of
    /// `kept_sets`, and their regions. The store must append it, and then start again.
    pub fn discard_shared_replicas(
        self,
        peer: NodeId,
        kept_sets: &[Vec<NodeId>],
    ) -> (Vec<u8>, Vec<RegionId>) {
        let replicas = self.list_shared_replicas(peer).filter(|(_, it)| !kept_sets.contains(it));
        let regions = Vec::from_iter(replicas.map(|(region, _)| region));
        let items = regions.iter().flat_map(|&region| {
            let record = &self.records[&region];
            let hard_state = self.logs.get(&region).map_or(record.hard_state, |it| it.hard_state);
            let term = Term(hard_state.term.max(record.applied.term).0 + 1);
            let tombstone = Tombstone::Diverged { replica: record.replica, term };
            // A release spares the keys that another replica holds.
            [
                LogItem::Tombstone { region, tombstone },
                LogItem::Release(record.state.get_covered_range()),
            ]
        });
        (codec::encode(&Vec::from_iter(items)), regions)
    }

    /// Lists the replicas that name `peer`, each with all stores that it names in ascending order.
    fn list_shared_replicas(&self, peer: NodeId) -> impl Iterator<Item = (RegionId, Vec<NodeId>)> {
        self.records.iter().filter_map(move |(&region, record)| {
            let mut descriptor = record.state.descriptor.clone();
            let mut stores = BTreeSet::from_iter(descriptor.list_peers().map(|it| it.store));
            for entry in self.list_unapplied_entries(region) {
                if let Some(AdminCommand::SetPeers { voters, replica_move }) =
                    AdminCommand::from_entry(&entry)
                {
                    (descriptor.voters, descriptor.replica_move) = (voters, replica_move);
                    stores.extend(descriptor.list_peers().map(|it| it.store));
                }
            }
            stores.contains(&peer).then(|| (region, stores.into_iter().collect()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_engine::MemoryEngine;
    use torpor_proto::raft::{Entry, LogPosition};
    use torpor_proto::region::{Peer, RegionDescriptor};
    use torpor_proto::{Epoch, KeyRange, LogIndex, ReplicaId};
    use torpor_raft::{HardState, LogAppend};

    use super::*;
    use crate::region::{RegionRecord, RegionState, StoredRegion};

    /// A crash has interrupted the first checkpoint after the repair, so the engine has the successor.
    #[test]
    fn commit_index_of_a_diverged_replica_commits_no_entry_of_its_successor() {
        let (region, replica, term) = (RegionId(1), ReplicaId(1), Term(3));
        let voters = (1..=3).map(|id| Peer { replica: ReplicaId(id), store: NodeId(id) }).collect();
        let range = KeyRange::default();
        let descriptor =
            RegionDescriptor { id: region, epoch: Epoch(1), range, voters, replica_move: None };
        let (hard_state, applied) =
            (HardState { term, vote: None }, LogPosition { index: LogIndex(5), term });
        let initial = RegionRecord::for_new_region(replica, RegionState::new(descriptor));
        let successor = RegionRecord { hard_state, applied, ..initial };
        let engine = Arc::new(MemoryEngine::default());
        let stored_region = StoredRegion::Replica(successor.clone());
        Recovery::new(engine.clone()).unwrap().store_records([(region, stored_region)]);

        let entries = vec![Entry { term, data: Default::default() }];
        let append = LogAppend {
            hard_state,
            commit: applied.index,
            first_index: applied.index.next(),
            entries,
        };
        let log = [
            LogItem::Applied { region, index: LogIndex(20) },
            LogItem::Tombstone { region, tombstone: Tombstone::Diverged { replica, term } },
            LogItem::Snapshot(Box::new(successor)),
            LogItem::Append { region, append },
        ];
        let records = log.map(|item| codec::encode(&vec![item]));
        let mut recovery = Recovery::new(engine).unwrap();
        recovery.replay_log(|visit| records.iter().try_for_each(|record| visit(record))).unwrap();
        assert_eq!(recovery.records[&region].applied, applied);
        assert_eq!(recovery.list_unapplied_entries(region).count(), 1);
    }
}
