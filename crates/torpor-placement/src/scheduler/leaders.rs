//! Balances the number of regions that prefer each store as their leader, across all zones.

use torpor_proto::NodeId;
use torpor_proto::region::RegionAction;

use super::pass::Pass;
use crate::directory::Copyset;

/// The most changes in one pass. Each wakes a region and holds its writes for a round trip.
const MAX_LEADER_CHANGES: usize = 32;
const MAX_TRIED_ROUTES: usize = 4;

impl Pass<'_, '_> {
    pub fn plan_leader_balance(&mut self) {
        let view = &self.view;
        let mut stores = Vec::from_iter(
            view.list_stores().filter(|it| view.get_store(*it).condition.is_in_service()),
        );
        let leader_count: u64 =
            stores.iter().map(|store| view.get_store(*store).leader_count).sum();
        let mean = leader_count as f64 / stores.len().max(1) as f64;
        let mut change_count = 0;
        while leader_count > 0 && !stores.is_empty() {
            stores.retain(|&store| {
                let deviation = self.view.get_store(store).leader_count as f64 / mean - 1.0;
                let imbalances = &mut self.scheduler.leader_imbalances;
                let is_due = imbalances.update_store(store, deviation, self.context);
                self.scheduler.is_retry_needed |= imbalances.has_store(store);
                let has_started = is_due
                    && change_count < MAX_LEADER_CHANGES
                    && self.can_continue()
                    && self.balance_leader(store, deviation > 0.0);
                change_count += usize::from(has_started);
                has_started
            });
        }
    }

    /// Returns whether it started a change to or from `store`.
    fn balance_leader(&mut self, store: NodeId, is_above_mean: bool) -> bool {
        let mut routes = self.list_leader_routes(store, is_above_mean);
        self.spend_budget(self.view.get_store(store).count_neighbors());
        routes.sort_unstable_by(|a, b| b.cmp(a));
        for (_, _, copyset, from, to) in routes.into_iter().take(MAX_TRIED_ROUTES) {
            let regions = self.sample_regions(copyset, 1, |pass, region| {
                let cost = pass.scheduler.hot_regions.get_load(region.record.id, from).leader_cost;
                let [from_cost, to_cost] =
                    [from, to].map(|it| pass.view.get_store(it).load.leader_cost);
                region.record.voters[0].store == from
                    && pass.scheduler.is_settled(region)
                    && (cost == 0 || to_cost + cost < from_cost)
            });
            if let Some(region) = regions.first() {
                self.start_operation(region, RegionAction::PreferLeader(to));
                return true;
            }
        }
        false
    }

    /// Lists each change that narrows a difference, after that difference and its candidate count.
    fn list_leader_routes(
        &self,
        store: NodeId,
        is_above_mean: bool,
    ) -> Vec<(u64, u64, Copyset, NodeId, NodeId)> {
        let view = &self.view;
        // Moves carry preferred leaders with them, and would undo this work.
        let is_filling = |id: NodeId| {
            view.get_store(id).has_moves() && self.scheduler.replica_imbalances.has_store(id)
        };
        let mut routes = Vec::new();
        for &(copyset, totals) in view.list_copysets(store).filter(|it| view.is_in_service(it.0)) {
            for other in copyset {
                let (from, to) = if is_above_mean { (store, other) } else { (other, store) };
                let difference = view
                    .get_store(from)
                    .leader_count
                    .saturating_sub(view.get_store(to).leader_count);
                let from_index =
                    copyset.iter().position(|it| *it == from).expect("from is a voter");
                let candidate_count = totals.leader_counts[from_index];
                if difference >= 2 && candidate_count > 0 && !is_filling(from) && !is_filling(to) {
                    routes.push((difference, candidate_count, copyset, from, to));
                }
            }
        }
        routes
    }
}
