//! The part of the placement state that orders every registration and certification of a store.

use std::collections::BTreeMap;

use torpor_proto::NodeId;
use torpor_proto::stamp::{Observation, StampRefusal};

/// For each store, its newest certified stamp, and the ends of its earlier incarnations in ascending order.
#[derive(Clone, Debug, Default)]
pub struct StampRegistry(BTreeMap<NodeId, Observation>);

impl StampRegistry {
    pub fn record_observations(&mut self, observations: Vec<Observation>) {
        observations.into_iter().for_each(|observation| self.record_observation(observation));
    }

    /// Certifies the stamp of `observation`, unless its log lacks the newest certified stamp. For a new
    /// incarnation that is its registration, after which no later stamp of an earlier one is certified.
    fn record_observation(&mut self, observation: Observation) {
        let Observation { node, stamp, .. } = observation;
        let entry = self.0.entry(node).or_insert(Observation { node, stamp, ends: Vec::new() });
        if observation.covers_stamp(entry.stamp) {
            entry.stamp = stamp;
            if !observation.ends.is_empty() {
                entry.ends.extend(observation.ends);
                entry.ends.sort_by_key(|end| end.incarnation.counter);
                entry.ends.dedup_by_key(|end| end.incarnation.counter);
            }
        }
    }

    /// A stamp from before the whole recorded lineage precedes this registry, so nothing waits for it.
    fn is_certified(&self, Observation { node, stamp, .. }: &Observation) -> bool {
        self.0.get(node).is_some_and(|entry| {
            let first_counter = entry.ends.first().unwrap_or(&entry.stamp).incarnation.counter;
            entry.covers_stamp(*stamp) || stamp.incarnation.counter < first_counter
        })
    }

    /// # Panics
    /// Unless [`Self::record_observations`] has been called with `observations`.
    pub fn list_refusals(&self, observations: &[Observation]) -> Vec<StampRefusal> {
        let refused = observations.iter().filter(|observation| !self.is_certified(observation));
        Vec::from_iter(refused.map(|&Observation { node, stamp, .. }| {
            let mut registered = self.0[&node].clone();
            registered.ends.retain(|end| end.incarnation.counter == stamp.incarnation.counter);
            StampRefusal { stamp, registered }
        }))
    }

    /// Lists the observations from which [`Self::record_observations`] rebuilds this registry.
    pub fn list_entries(&self) -> impl Iterator<Item = Observation> {
        self.0.values().cloned()
    }
}
