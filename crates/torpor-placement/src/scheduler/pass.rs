//! One run of the planners, with a bound on its duration.

use torpor_proto::region::RegionAction;
use torpor_proto::version::Version;

use super::operations::apply_action;
use super::view::View;
use super::{Context, Scheduler};
use crate::directory::{Copyset, PageId, Region};

/// In units of the work to evaluate one candidate.
const PASS_BUDGET: usize = 20_000;
const PAGE_COST: usize = 32;
const REGION_COST: usize = 2;
const OPERATION_COST: usize = 32;
const MAX_SEARCHED_PAGES: usize = 32;

pub(super) struct Pass<'a, 'b> {
    pub scheduler: &'a mut Scheduler,
    pub context: &'a mut Context<'b>,
    pub view: View,
    spent_budget: usize,
}

impl<'a, 'b> Pass<'a, 'b> {
    pub fn new(scheduler: &'a mut Scheduler, context: &'a mut Context<'b>) -> Self {
        Self { view: scheduler.build_view(context), scheduler, context, spent_budget: 0 }
    }

    /// Runs the planners in the order of their priority. Returns `false` if the budget ran out.
    pub fn run_planners(mut self) -> bool {
        self.plan_evacuation();
        self.plan_merges();
        if self.context.directory.settings.is_balancing_enabled {
            self.plan_replica_balance();
            self.plan_leader_balance();
            self.plan_load_balance();
        }
        self.spent_budget < PASS_BUDGET
    }

    pub fn spend_budget(&mut self, cost: usize) {
        self.spent_budget += cost;
    }

    pub fn can_continue(&self) -> bool {
        self.spent_budget < PASS_BUDGET
            && self.scheduler.operations.count_operations()
                < self.context.get_tuning().max_operations
    }

    pub fn start_operation(&mut self, region: &Region, action: RegionAction) {
        let stores = region.record.get_stores();
        let final_stores = apply_action(stores, &action);
        self.view.relocate_region(region, final_stores);
        if let Some(hot) = self.scheduler.hot_regions.find_region(region.record.id) {
            self.view.add_load(hot, hot.stores, -1);
            self.view.add_load(hot, final_stores, 1);
        }
        if let RegionAction::Move { from, to } = action {
            self.view.add_move(region, to);
            let source = self.scheduler.conditions.get(from);
            if source.is_healthy
                && !source.is_slow
                && self.context.directory.version.active >= Version::V7
            {
                self.scheduler.operations.announce_move(region, to);
            }
        }
        self.scheduler.operations.start(region, action, self.context);
        self.spend_budget(OPERATION_COST);
    }

    /// Returns up to `limit` regions of `copyset` that satisfy `predicate`, from a bounded number of
    /// pages. Successive searches rotate through the pages, so they take keys from everywhere.
    pub fn sample_regions(
        &mut self,
        copyset: Copyset,
        limit: usize,
        predicate: impl Fn(&Self, &Region) -> bool,
    ) -> Vec<Region> {
        let table = &self.context.directory.regions;
        let mut cursor = self.scheduler.cursors.get(&copyset).copied().unwrap_or_default();
        let (mut regions, mut first_page, mut cost) = (Vec::new(), None, 0);
        for _ in 0..MAX_SEARCHED_PAGES {
            let next_page = (table.find_copyset_page(copyset, cursor))
                .or_else(|| table.find_copyset_page(copyset, PageId(0)));
            let Some(page) = next_page.filter(|_| regions.len() < limit && next_page != first_page)
            else {
                break;
            };
            (cursor, first_page, cost) = (page.next(), first_page.or(next_page), cost + PAGE_COST);
            let candidates =
                table.list_copyset_regions(page, copyset).inspect(|_| cost += REGION_COST);
            regions.extend(candidates.filter(|it| predicate(self, it)).take(limit - regions.len()));
        }
        self.scheduler.cursors.insert(copyset, cursor);
        self.spend_budget(cost);
        regions
    }
}
