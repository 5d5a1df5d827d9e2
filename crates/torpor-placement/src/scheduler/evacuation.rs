//! Moves the replicas off stores that are draining, removed, or not working for longer than the timeout.

use torpor_proto::NodeId;
use torpor_proto::region::RegionAction;

use super::balance::{END_DEVIATION, ZoneMean};
use super::capacity::SpaceClass;
use super::pass::Pass;
use super::stalls::Transfer;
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
            let StoreView { condition, replica_count, .. } = *view.get_store(store);
            let record = self.context.directory.find_node(store);
            if replica_count == 0
                && !view.get_store(store).has_moves()
                && record.is_some_and(|it| it.state == StoreState::Removing)
            {
                self.scheduler.emptied_store = Some(store);
                self.scheduler.is_retry_needed = true;
            }
            for (copyset, _) in view.list_copysets(store) {
                let conditions = &self.scheduler.conditions;
                // Replacing a working voter while another has failed adds no redundancy.
                let is_repair =
                    conditions.list_working_stores(*copyset).count() == 2 && !condition.is_working;
                if conditions.has_live_majority(*copyset) {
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

    /// Considers only the stores to which no move from `copyset` has stalled, or else those that have stalled
    /// least recently. Among them it prefers one that gains no neighbor, and then one well below the mean. It
    /// takes none well above the mean, so that no balancing has to follow.
    fn choose_target(&mut self, from: NodeId, copyset: Copyset, mean: ZoneMean) -> Option<NodeId> {
        self.spend_budget(self.view.get_zone(from).len());
        let (view, limit) = (&self.view, self.context.get_tuning().repair_limit);
        let targets = view
            .get_zone(from)
            .iter()
            .filter(|it| view.get_store(**it).condition.has_space_for(SpaceClass::Repair));
        let (scheduler, now) = (&self.scheduler, self.context.now);
        let find_stall_time = |target: &NodeId| {
            let transfer = Transfer { voters: copyset, target: *target, reported_at: now };
            scheduler.operations.stall_history.find_stall_time(transfer, &scheduler.conditions, now)
        };
        let oldest_stall_time = targets.clone().map(find_stall_time).min()?;
        let targets = targets.filter(|target| find_stall_time(target) == oldest_stall_time);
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
