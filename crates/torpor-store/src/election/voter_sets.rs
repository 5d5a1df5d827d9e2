//! One worker's regions by their voter sets, and the current view of each set.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, RegionId};

use super::view::{LeaderEligibility, View, VoterSet};
use crate::liveness::Liveness;

struct Members {
    view: View,
    regions: BTreeSet<RegionId>,
    /// The regions from this one on have not reconciled with `view`.
    first_stale_region: Option<RegionId>,
}

#[derive(Default)]
pub(crate) struct VoterSets {
    sets: BTreeMap<VoterSet, Members>,
    has_backlog: bool,
    has_view_changed: bool,
}

impl VoterSets {
    pub fn add_region(&mut self, descriptor: &RegionDescriptor, liveness: &Liveness) {
        let members =
            self.sets.entry(VoterSet::new(descriptor)).or_insert_with_key(|set| Members {
                view: View::judge_voters(set, liveness),
                regions: BTreeSet::new(),
                first_stale_region: None,
            });
        members.regions.insert(descriptor.id);
    }

    pub fn remove_region(&mut self, descriptor: &RegionDescriptor) {
        let set = VoterSet::new(descriptor);
        let members = self.sets.get_mut(&set).expect("the region was added");
        members.regions.remove(&descriptor.id);
        if members.regions.is_empty() {
            self.sets.remove(&set);
        }
    }

    /// Rebuilds the trees with full nodes. Insertion in ascending order leaves them half empty.
    pub fn compact(&mut self) {
        for members in self.sets.values_mut() {
            members.regions = std::mem::take(&mut members.regions).into_iter().collect();
        }
    }

    /// A replica that is applying a change of its members is not yet in their set.
    pub fn get_view(&self, descriptor: &RegionDescriptor, liveness: &Liveness) -> View {
        let set = VoterSet::new(descriptor);
        self.sets
            .get(&set)
            .map_or_else(|| View::judge_voters(&set, liveness), |members| members.view.clone())
    }

    /// Counts the regions that have a voter on `store`, in O(sets).
    pub fn count_voters(&self, store: NodeId) -> u64 {
        let sets = self.sets.iter().filter(|(set, _)| set.has_voter(store));
        sets.map(|(_, members)| members.regions.len() as u64).sum()
    }

    /// Returns the worst eligibility of `store` in any set.
    pub fn get_eligibility(&self, store: NodeId) -> LeaderEligibility {
        let eligibilities =
            self.sets.values().filter_map(|members| members.view.get_eligibility(store));
        eligibilities.max().unwrap_or(LeaderEligibility::Fit)
    }

    pub fn update_views(&mut self, liveness: &Liveness) {
        for (set, members) in &mut self.sets {
            let view = View::judge_voters(set, liveness);
            if !view.has_same_steps(&members.view) {
                members.first_stale_region = Some(RegionId::default());
                self.has_view_changed = true;
            }
            members.view = view;
        }
    }

    /// Returns whether the region has yet to reconcile with its view.
    pub fn is_stale(&self, descriptor: &RegionDescriptor) -> bool {
        let members = self.sets.get(&VoterSet::new(descriptor));
        members.and_then(|it| it.first_stale_region).is_some_and(|first| first <= descriptor.id)
    }

    /// Returns up to `limit` regions whose view has changed.
    pub(super) fn take_stale_regions(&mut self, limit: usize) -> Vec<RegionId> {
        let mut taken = Vec::new();
        for members in self.sets.values_mut() {
            let Some(first) = members.first_stale_region else { continue };
            let mut regions = members.regions.range(first..).copied();
            taken.extend(regions.by_ref().take(limit - taken.len()));
            members.first_stale_region = regions.next();
        }
        self.has_backlog = taken.len() == limit;
        taken
    }

    /// Returns whether the latest [`Self::take_stale_regions`] has reached its limit.
    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    /// Returns whether any region has become stale since the previous call.
    pub(super) fn take_view_change(&mut self) -> bool {
        std::mem::take(&mut self.has_view_changed)
    }
}
