//! Brings a stale or empty directory up to date with what the stores hold.

use std::collections::BTreeSet;

use torpor_proto::inventory::Inventory;
use torpor_proto::placement::{NodeInfo, NodeRole};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Epoch, Error, KeyRange, NodeId, RegionId};

use super::layout::Layout;
use super::record::RegionRecord;
use super::{Directory, Membership, NodeRecord, RegionUpdate, StoreState};
use crate::config::MEMBER_IDS;
use crate::rebuild::{REGION_ID_STEP, RecoveredNodes};

/// Below the epoch of every descriptor.
const PLACEHOLDER_EPOCH: Epoch = Epoch(0);

impl Directory {
    /// Returns the ranges that have been through a recovery of regions whose gap this directory lacks.
    pub fn adopt_replicas(&mut self, inventory: &Inventory) -> Result<Vec<KeyRange>, Error> {
        let is_blank = self.count_regions() == 0;
        if is_blank {
            self.create_placeholder();
        }
        let copies = inventory.replicas.iter().chain(&inventory.retained_copies);
        let unrecorded_gaps = copies.map(|copy| &copy.descriptor).filter(|descriptor| {
            // A gap is recorded before any descriptor of its recovery exists.
            self.regions.list_overlapping(&descriptor.range).any(|known| {
                known.record.epoch.count_recoveries() < descriptor.epoch.count_recoveries()
            })
        });
        let unrecorded_gaps = unrecorded_gaps.map(|it| it.range.clone()).collect();
        for replica in &inventory.replicas {
            let size_bytes = Some(u32::try_from(replica.size_bytes).unwrap_or(u32::MAX));
            let descriptor = replica.descriptor.clone();
            self.regions.apply_update(&RegionUpdate { descriptor, size_bytes });
        }
        for copy in &inventory.retained_copies {
            self.adopt_retained_copy(&copy.descriptor);
        }
        let last_id = self.last_region_id.max(inventory.last_region_id);
        self.last_region_id = RegionId(last_id.0 + REGION_ID_STEP);
        if is_blank {
            self.fix_every_boundary()?;
        }
        Ok(unrecorded_gaps)
    }

    /// The keys have left the region of `descriptor`, so its records are fragments.
    fn adopt_retained_copy(&mut self, descriptor: &RegionDescriptor) {
        let regions = self.regions.list_overlapping(&descriptor.range);
        let older = regions.filter(|known| known.record.epoch < descriptor.epoch);
        for range in Vec::from_iter(older.filter_map(|it| it.range.intersect(&descriptor.range))) {
            let (start, descriptor) =
                (range.start.clone(), RegionDescriptor { range, ..descriptor.clone() });
            self.regions.apply_update(&RegionUpdate { descriptor, size_bytes: None });
            let record = self.regions.get_region(&start).record;
            self.regions.put_record(&start, RegionRecord { is_fragment: true, ..record });
        }
    }

    fn create_placeholder(&mut self) {
        self.regions
            .create_regions(1, Layout::new(MEMBER_IDS.each_ref().map(std::slice::from_ref)));
        let record = self.regions.get_region(b"").record;
        self.regions.put_record(b"", RegionRecord { epoch: PLACEHOLDER_EPOCH, ..record });
    }

    /// No replica knows whether an operator chose its boundary, so every boundary counts as chosen.
    fn fix_every_boundary(&mut self) -> Result<(), Error> {
        for region in Vec::from_iter(self.regions.list_regions_from(b"")) {
            if region.record.epoch == PLACEHOLDER_EPOCH {
                return Err(Error::InvalidArgument(format!(
                    "no running store holds the keys {:?}, and no placement member survives; start \
                     a store that holds them, or restore a backup",
                    region.range
                )));
            }
            self.regions.fix_boundary(&region.range.start);
        }
        Ok(())
    }

    /// Makes `nodes` the only members and stores. It follows [`Self::adopt_replicas`], since every
    /// store that a region names needs a record.
    pub fn adopt_nodes(&mut self, nodes: &RecoveredNodes) {
        let create_record = |(token, info): &(u64, NodeInfo), state| NodeRecord {
            token: *token,
            info: info.clone(),
            state,
        };
        let mut records =
            Vec::from_iter(self.list_stores().map(|store| store.with_state(StoreState::Removed)));
        let lost_stores = nodes.lost_stores.iter().filter(|it| self.find_node(it.id).is_none());
        records.extend(lost_stores.cloned().map(create_removed_record));
        records.extend(nodes.stores.iter().chain(&nodes.members).map(|node| {
            let known_state = self.find_node(node.1.id).map(|record| record.state);
            create_record(node, known_state.unwrap_or(StoreState::Active))
        }));
        self.put_nodes(records);
        let voters = nodes.members.each_ref().map(|(_, info)| info.id);
        self.membership = Membership { voters, replacement: None };

        let is_incomplete = |descriptor: &RegionDescriptor| {
            descriptor.list_peers().any(|peer| self.find_node(peer.store).is_none())
        };
        let descriptors = self.regions.list_regions_from(b"").map(|it| it.into_descriptor());
        for descriptor in Vec::from_iter(descriptors.filter(is_incomplete)) {
            self.add_removed_stores(&descriptor);
        }
    }

    /// A topology omits a removed store, although a region can still name it. A region has one voter
    /// in each zone and a move stays in its zone, so the store is in a zone that the other voters lack.
    fn add_removed_stores(&mut self, descriptor: &RegionDescriptor) {
        for store in descriptor.list_peers().map(|peer| peer.store) {
            if self.find_node(store).is_none() {
                let zone = self.infer_zone(store, descriptor);
                let (role, addresses) = (NodeRole::Store, Default::default());
                let info = NodeInfo { id: store, role, zone, addresses };
                self.put_nodes([create_removed_record(info)]);
            }
        }
    }

    fn infer_zone(&self, store: NodeId, descriptor: &RegionDescriptor) -> String {
        let find_zone = |id: NodeId| self.find_node(id).map(|node| &node.info.zone);
        let moved_stores = descriptor.replica_move.iter().map(|it| [it.from.store, it.to.store]);
        let partner_zone =
            moved_stores.filter(|pair| pair.contains(&store)).flatten().find_map(find_zone);
        let used_zones =
            BTreeSet::from_iter(descriptor.voters.iter().filter_map(|it| find_zone(it.store)));
        let store_zones = self.list_stores().map(|node| &node.info.zone);
        let member_zones = self.membership.voters.into_iter().filter_map(find_zone);
        let unused_zone = store_zones.chain(member_zones).find(|zone| !used_zones.contains(zone));
        partner_zone.or(unused_zone).cloned().unwrap_or_default()
    }
}

/// The store's token is unknown. Its process learns of the removal from the topology.
fn create_removed_record(info: NodeInfo) -> NodeRecord {
    NodeRecord { token: 0, info, state: StoreState::Removed }
}
