//! The stores that witness the placement members, and their quorums.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;
use torpor_proto::stamp::WitnessEpoch;

use crate::ZoneId;

/// Returns how many of a zone's `store_count` witnesses certify a stamp. A start tolerates one fewer.
fn count_certifying_stores(store_count: usize) -> usize {
    (store_count / 8).min(4) + 1
}

/// Stores by zone. Each quorum is a majority of the zones, so that a certification and a start share a store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessSet(BTreeMap<ZoneId, BTreeSet<NodeId>>);

impl FromIterator<(NodeId, ZoneId)> for WitnessSet {
    fn from_iter<Stores: IntoIterator<Item = (NodeId, ZoneId)>>(stores: Stores) -> Self {
        let mut set = Self::default();
        for (store, zone) in stores {
            set.insert_store(store, zone);
        }
        set
    }
}

impl WitnessSet {
    pub fn insert_store(&mut self, store: NodeId, zone: ZoneId) {
        self.0.entry(zone).or_default().insert(store);
    }

    pub fn contains_store(&self, store: NodeId) -> bool {
        self.0.values().any(|stores| stores.contains(&store))
    }

    pub fn find_last_store(&self) -> Option<NodeId> {
        self.0.values().filter_map(BTreeSet::last).max().copied()
    }

    /// Adds the stores of `fallback` in each zone in which this set has none.
    pub fn fill_zones(&mut self, fallback: Self) {
        for (zone, stores) in fallback.0 {
            self.0.entry(zone).or_insert(stores);
        }
    }

    pub fn can_certify(&self, is_available: impl Fn(NodeId) -> bool) -> bool {
        self.has_quorum(is_available, count_certifying_stores)
    }

    fn can_register(&self, has_answered: impl Fn(NodeId) -> bool) -> bool {
        self.has_quorum(has_answered, |count| count + 1 - count_certifying_stores(count))
    }

    fn has_quorum(
        &self,
        is_counted: impl Fn(NodeId) -> bool,
        count_required: impl Fn(usize) -> usize,
    ) -> bool {
        let zones = self.0.values().filter(|stores| {
            stores.iter().filter(|store| is_counted(**store)).count()
                >= count_required(stores.len())
        });
        zones.count() > self.0.len() / 2
    }

    /// Lists the stores of each zone, with the number of them that a certification needs.
    fn list_zones(&self) -> impl Iterator<Item = (&BTreeSet<NodeId>, usize)> {
        self.0.values().map(|stores| (stores, count_certifying_stores(stores.len())))
    }
}

/// One epoch of the witnesses. The placement leader publishes it only once no old disk can lose it.
///
/// A change has two steps, as in joint consensus. The second is proposed once a stamp has been certified in
/// the first. Every start quorum of the replaced set then includes a store that names the change. If that
/// set has been removed, the second step instead waits until every member has logged the first: a start asks one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessSets {
    pub epoch: WitnessEpoch,
    pub current: WitnessSet,
    /// During a change, each quorum is also one of this set.
    pub incoming: Option<WitnessSet>,
    /// Every store that has not been removed.
    pub stores: BTreeSet<NodeId>,
    /// A node with a higher ID has joined after this epoch.
    pub last_node: NodeId,
}

impl WitnessSets {
    fn list_sets(&self) -> impl Iterator<Item = &WitnessSet> {
        [&self.current].into_iter().chain(&self.incoming)
    }

    pub fn can_certify(&self, is_available: impl Fn(NodeId) -> bool) -> bool {
        self.list_sets().all(|set| set.can_certify(&is_available))
    }

    pub(crate) fn has_witness(&self, store: NodeId) -> bool {
        self.list_sets().any(|set| set.contains_store(store))
    }

    pub(crate) fn can_register(&self, has_answered: impl Fn(NodeId) -> bool) -> bool {
        self.list_sets().all(|set| set.can_register(&has_answered))
    }

    pub(crate) fn list_zones(&self) -> impl Iterator<Item = (&BTreeSet<NodeId>, usize)> {
        self.list_sets().flat_map(WitnessSet::list_zones)
    }

    /// A store of both sets is listed twice.
    pub(crate) fn list_witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.list_zones().flat_map(|(stores, _)| stores).copied()
    }
}
