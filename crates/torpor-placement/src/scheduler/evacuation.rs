//! Moves the replicas off stores that are draining, removed, or down for longer than the timeout.

use torpor_proto::NodeId;
use torpor_proto::region::RegionAction;

use super::balance::{END_DEVIATION, ZoneMean};
use super::capacity::SpaceClass;
use super::pass::Pass;
use super::view::StoreView;
use crate::directory::{Copyset, StoreState};

impl Pass<'_, '_> {
    /// Regions with two live voters come before those with three. One with fewer has no majority
    /// that could change its membership.
    pub fn plan_evacuation(&mut self) {
        let view = &self.view;
        let mut sources: [Vec<(NodeId, Copyset)>; 2] = Default::default();
        for store in view.list_stores().filter(|store| view.get_store(*store).condition.is_leaving)
        {
            let StoreView { condition, replica_count, move_count, .. } = *view.get_store(store);
            let record = self.context.directory.find_node(store);
            if (replica_count, move_count) == (0, 0)
                && record.is_some_and(|it| it.state == StoreState::Removing)
            {
                self.scheduler.emptied_store = Some(store);
                self.scheduler.is_retry_needed = true;
            }
            for (copyset, _) in view.list_copysets(store) {
                let live_count =
                    copyset.iter().filter(|it| view.get_store(**it).condition.is_up).count();
                // Replacing a live voter while another is down adds no redundancy.
                let is_repair = live_count == 2 && !condition.is_up;
                if live_count >= 2 {
                    sources[usize::from(!is_repair)].push((store, *copyset));
                }
            }
        }
        let means: Vec<_> = (0..view.zones.len()).map(|zone| self.get_zone_mean(zone)).collect();
        for mut sources in sources {
            self.scheduler.is_retry_needed |= !sources.is_empty();
            // One move for each copyset in turn, so that all sources send at once.
            while !sources.is_empty() {
                sources.retain(|&(store, copyset)| {
                    let mean = means[self.view.get_store(store).zone_index];
                    self.can_continue() && self.evacuate_region(store, copyset, mean).is_some()
                });
            }
        }
    }

    fn evacuate_region(&mut self, from: NodeId, copyset: Copyset, mean: ZoneMean) -> Option<()> {
        let limit = self.context.get_tuning().repair_limit;
        if self.view.count_copyset_regions(copyset) == 0 || !self.view.can_send(copyset, limit) {
            return None;
        }
        let to = self.choose_target(from, copyset, mean)?;
        let region = self
            .sample_regions(copyset, 1, |pass, it| pass.scheduler.operations.is_available(it))
            .pop()?;
        self.start_operation(&region, RegionAction::Move { from, to });
        Some(())
    }

    /// Prefers a store that gains no neighbor, and then one well below the mean. It takes none well
    /// above the mean, so that no balancing has to follow.
    fn choose_target(&mut self, from: NodeId, copyset: Copyset, mean: ZoneMean) -> Option<NodeId> {
        self.spend_budget(self.view.get_zone(from).len());
        let (view, limit) = (&self.view, self.context.get_tuning().repair_limit);
        let targets = view
            .get_zone(from)
            .iter()
            .filter(|it| view.get_store(**it).condition.has_space_for(SpaceClass::Repair));
        let loads = targets.map(|store| {
            let target = view.get_store(*store);
            let [count, bytes] = mean.get_deviations(target);
            (*store, count.max(bytes) + mean.get_replica_share(target))
        });
        let lowest_load = loads.clone().map(|(_, load)| load).reduce(f64::min)?;
        let max_load = lowest_load.max(END_DEVIATION);
        let candidates = loads
            .filter(|(store, load)| {
                *load <= max_load && view.get_store(*store).is_below_limit(limit)
            })
            .map(|(store, load)| {
                let penalty = view.get_neighbor_penalty(copyset, from, store);
                let old_load = load - mean.get_replica_share(view.get_store(store));
                ((penalty > 0 && old_load > -END_DEVIATION, penalty), load, store)
            });
        Some(candidates.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))?.2)
    }
}
