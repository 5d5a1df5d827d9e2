//! Brings a stale or empty directory up to date with what the stores hold.

use std::collections::BTreeSet;

use torpor_proto::inventory::Inventory;
use torpor_proto::placement::{NodeInfo, NodeRole};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Epoch, Error, KeyRange, NodeId, RegionId};

use super::layout::Layout;
use super::record::RegionRecord;
use super::zone_inference::ZoneConstraints;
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
        // The copy of a discarded replica has the epoch before that replica's, which can be the placeholder's.
        let epoch = descriptor.epoch.max(Epoch(PLACEHOLDER_EPOCH.0 + 1));
        let descriptor = &RegionDescriptor { epoch, ..descriptor.clone() };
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
        self.add_removed_stores();
    }

    /// A topology omits a removed store, although a region can still name it.
    fn add_removed_stores(&mut self) {
        let mut constraints = ZoneConstraints::default();
        for descriptor in self.regions.list_regions_from(b"").map(|it| it.into_descriptor()) {
            if descriptor.list_peers().any(|peer| self.find_node(peer.store).is_none()) {
                constraints.add_region(&descriptor);
            }
        }
        let find_zone = |id: NodeId| self.find_node(id).map(|node| node.info.zone.as_str());
        let store_zones = BTreeSet::from_iter(self.list_stores().map(|it| it.info.zone.as_str()));
        let member_zones = self.membership.voters.into_iter().filter_map(find_zone);
        let other_zones = member_zones.filter(|zone| !store_zones.contains(zone));
        let zones = Vec::from_iter(store_zones.iter().copied().chain(other_zones));
        let records = constraints.infer_zones(&zones, find_zone).into_iter().map(|(id, zone)| {
            let (role, addresses) = (NodeRole::Store, Default::default());
            create_removed_record(NodeInfo { id, role, zone: zone.into(), addresses })
        });
        self.put_nodes(Vec::from_iter(records));
    }
}

/// The store's token is unknown. Its process learns of the removal from the topology.
fn create_removed_record(info: NodeInfo) -> NodeRecord {
    NodeRecord { token: 0, info, state: StoreState::Removed }
}
