//! The members of the placement service, which change when one is replaced.

use std::collections::BTreeMap;

use torpor_proto::NodeId;
use torpor_proto::placement::{NodeRole, Topology};
use torpor_witness::ZoneId;

use crate::config::ZONES;
use crate::node_set::NodeSet;

/// The members in each zone. A zone has two while one replaces the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Members([NodeSet; ZONES.len()]);

impl Default for Members {
    fn default() -> Self {
        Self([1, 2, 3].map(|id| NodeId(id).into()))
    }
}

impl Members {
    pub fn from_topology(topology: &Topology) -> Self {
        Self(ZONES.map(|zone| {
            let members = topology.list_nodes(NodeRole::Placement);
            members.filter(|info| info.zone == zone).map(|info| info.id).collect()
        }))
    }

    pub fn get_nodes(self) -> NodeSet {
        self.0.into_iter().fold(NodeSet::EMPTY, |nodes, zone| nodes | zone)
    }

    pub fn list_zones(self) -> BTreeMap<NodeId, ZoneId> {
        let zones = self.0.into_iter().zip(ZONES.map(ZoneId::from_name));
        zones.flat_map(|(members, zone)| members.iter().map(move |member| (member, zone))).collect()
    }

    pub fn get_zone(self, zone_index: usize) -> NodeSet {
        self.0[zone_index]
    }

    /// Lists the members, those in the zone with `zone_index` first.
    pub fn list_nearest(self, zone_index: usize) -> Vec<NodeId> {
        let zones = self.0.into_iter().cycle().skip(zone_index).take(ZONES.len());
        zones.flat_map(NodeSet::iter).collect()
    }

    /// Lists the smallest sets that are a majority in every phase of a replacement.
    pub fn list_majorities(self) -> impl Iterator<Item = NodeSet> {
        self.0.into_iter().map(move |excluded| self.get_nodes() - excluded)
    }

    pub fn join(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}
