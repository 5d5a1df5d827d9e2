//! One timer for each replica that lacks a leader, with a bound on the campaigns in progress.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::{MonotonicTime, RegionId};

use super::budget::CampaignBudget;
use super::view::Trigger;

/// Campaigns start in several small batches, so that both stores and their disks work at once.
const MAX_BATCH_LENGTH: usize = 512;
const MIN_LARGE_BACKLOG_LENGTH: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TimerKind {
    /// The replica waits for its turn.
    Waiting,
    /// The same for a hibernated replica behind a better-ranked voter, which may have many regions to elect.
    Yielding,
    /// The campaign counts as in progress until its timer fires, moves or is cancelled.
    Campaigning,
    /// The replica's turn has come, and its campaign waits for the budget. Listed campaigns need none.
    OverBudget,
}

#[derive(Default)]
pub(crate) struct Timers {
    /// Regions are elected in ascending order, in which a tree has fewer cache misses than a hash table.
    timers: BTreeMap<RegionId, (MonotonicTime, TimerKind, Trigger)>,
    /// For each kind.
    deadlines: [BTreeSet<(MonotonicTime, RegionId)>; 4],
    /// No yielding timer fires before this time.
    pub(super) yield_until: MonotonicTime,
    pub budget: CampaignBudget,
}

impl Timers {
    pub fn contains(&self, region: RegionId) -> bool {
        self.timers.contains_key(&region)
    }

    pub(super) fn is_required(&self, region: RegionId) -> bool {
        self.timers.get(&region).is_some_and(|timer| timer.2 == Trigger::Required)
    }

    pub(super) fn find_required_deadline(&self, region: RegionId) -> Option<MonotonicTime> {
        self.timers.get(&region).filter(|timer| timer.2 == Trigger::Required).map(|timer| timer.0)
    }

    pub(super) fn is_waiting_for_turn(&self, region: RegionId) -> bool {
        matches!(self.timers.get(&region), Some((_, TimerKind::Waiting, Trigger::Timeout)))
    }

    pub fn has_large_backlog(&self) -> bool {
        self.timers.len() >= MIN_LARGE_BACKLOG_LENGTH
    }

    pub fn cancel(&mut self, region: RegionId) -> Option<Trigger> {
        let (deadline, kind, trigger) = self.timers.remove(&region)?;
        self.deadlines[kind as usize].remove(&(deadline, region));
        Some(trigger)
    }

    /// Sets or moves the region's timer. A campaign that was required stays so.
    pub(super) fn schedule(
        &mut self,
        region: RegionId,
        deadline: MonotonicTime,
        kind: TimerKind,
        trigger: Trigger,
    ) {
        let move_timer = |timer: &mut (MonotonicTime, TimerKind, Trigger)| {
            self.deadlines[timer.1 as usize].remove(&(timer.0, region));
            *timer = (deadline, kind, trigger.max(timer.2));
        };
        self.timers.entry(region).and_modify(move_timer).or_insert((deadline, kind, trigger));
        self.deadlines[kind as usize].insert((deadline, region));
    }

    /// Stops counting the region's campaign as in progress. Its retry keeps its time.
    pub(super) fn end_campaign(&mut self, region: RegionId) {
        if let Some(&(deadline, TimerKind::Campaigning, _)) = self.timers.get(&region) {
            self.schedule(region, deadline, TimerKind::Waiting, Trigger::Timeout);
        }
    }

    /// Has the region's timer fire by `deadline`, with [`Trigger::Required`].
    pub(super) fn require_campaign(&mut self, region: RegionId, deadline: MonotonicTime) {
        let current = self.timers.get(&region).map_or(deadline, |timer| timer.0);
        self.schedule(region, deadline.min(current), TimerKind::Waiting, Trigger::Required);
    }

    /// Moves a region whose turn has come ahead of those that no request waits for.
    pub fn advance_turn_time(&mut self, region: RegionId, now: MonotonicTime) {
        if let Some(&(deadline, kind, trigger)) = self.timers.get(&region)
            && deadline <= now
            && deadline != MonotonicTime::default()
            && kind != TimerKind::Campaigning
        {
            self.schedule(region, MonotonicTime::default(), TimerKind::Waiting, trigger);
        }
    }

    fn find_first(&self, kind: TimerKind) -> Option<(MonotonicTime, RegionId)> {
        let &(deadline, region) = self.deadlines[kind as usize].first()?;
        Some((
            if kind == TimerKind::Yielding { deadline.max(self.yield_until) } else { deadline },
            region,
        ))
    }

    /// `taken_count` timers have just fired, and may each use the budget.
    fn find_first_turn(&self, taken_count: usize) -> Option<(MonotonicTime, RegionId)> {
        let has_budget = taken_count < self.budget.get_remaining_count();
        [TimerKind::Waiting, TimerKind::Yielding]
            .into_iter()
            .chain(has_budget.then_some(TimerKind::OverBudget))
            .filter_map(|kind| self.find_first(kind))
            .min()
    }

    fn count_permitted_campaigns(&self, max_campaigns: usize) -> usize {
        let campaign_count = self.deadlines[TimerKind::Campaigning as usize].len();
        max_campaigns.saturating_sub(campaign_count)
    }

    /// Removes and returns the timers that have fired, each with its deadline, as long as further campaigns may start.
    pub(super) fn take_due(
        &mut self,
        now: MonotonicTime,
        max_campaigns: usize,
    ) -> Vec<(RegionId, (MonotonicTime, Trigger))> {
        let is_due = |timer: &(MonotonicTime, RegionId)| timer.0 <= now;
        while let Some((deadline, region)) = self.find_first(TimerKind::Campaigning).filter(is_due)
        {
            self.schedule(region, deadline, TimerKind::Waiting, Trigger::Timeout);
            self.budget.expired_count += 1;
        }
        let mut due = Vec::new();
        while due.len() < self.count_permitted_campaigns(max_campaigns).min(MAX_BATCH_LENGTH)
            && let Some((deadline, region)) = self.find_first_turn(due.len()).filter(is_due)
        {
            due.extend(self.cancel(region).map(|trigger| (region, (deadline, trigger))));
        }
        due
    }

    pub fn poll_timeout(&self, max_campaigns: usize) -> Option<MonotonicTime> {
        let turn =
            self.find_first_turn(0).filter(|_| self.count_permitted_campaigns(max_campaigns) > 0);
        turn.into_iter().chain(self.find_first(TimerKind::Campaigning)).map(|timer| timer.0).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_triggers(
        timers: &mut Timers,
        now: MonotonicTime,
        max_campaigns: usize,
    ) -> Vec<(RegionId, Trigger)> {
        let due = timers.take_due(now, max_campaigns).into_iter();
        due.map(|(region, (_, trigger))| (region, trigger)).collect()
    }

    #[test]
    fn exhausted_budget_holds_back_only_the_campaigns_that_need_it() {
        let (mut timers, now) = (Timers::default(), MonotonicTime(1));
        timers.budget.expired_count = 100;
        timers.budget.finish_round(true);
        timers.budget.started_count = 4;
        timers.schedule(RegionId(0), now, TimerKind::OverBudget, Trigger::Required);
        for region in (1..=100).map(RegionId) {
            timers.schedule(region, now, TimerKind::Waiting, Trigger::Timeout);
        }
        assert_eq!(timers.take_due(now, 1000).len(), 100);
        assert_eq!(timers.poll_timeout(1000), None);
        timers.budget.record_win();
        assert_eq!(take_triggers(&mut timers, now, 1000), [(RegionId(0), Trigger::Required)]);
    }

    #[test]
    fn expired_campaign_yields_to_the_regions_that_waited() {
        let (mut timers, [start, expiry]) = (Timers::default(), [1, 9].map(MonotonicTime));
        let [first, second] = [1, 2].map(RegionId);
        timers.schedule(first, expiry, TimerKind::Campaigning, Trigger::Timeout);
        timers.require_campaign(second, start);
        assert_eq!(take_triggers(&mut timers, start, 1), []);
        assert_eq!(timers.poll_timeout(1), Some(expiry));
        assert_eq!(take_triggers(&mut timers, expiry, 1), [(second, Trigger::Required)]);
        assert_eq!(take_triggers(&mut timers, expiry, 1), [(first, Trigger::Timeout)]);
        assert_eq!(timers.poll_timeout(1), None);
    }

    #[test]
    fn requested_region_goes_first_but_not_before_its_turn() {
        let [start, turn, end] = [1, 5, 9].map(MonotonicTime);
        let mut timers = Timers { yield_until: end, ..Timers::default() };
        let [first, second, requested] = [1, 2, 3].map(RegionId);
        for region in [first, second] {
            timers.schedule(region, start, TimerKind::Waiting, Trigger::Timeout);
        }
        timers.schedule(requested, turn, TimerKind::Yielding, Trigger::Timeout);
        for (now, expected) in [(start, first), (turn, requested)] {
            timers.advance_turn_time(requested, now);
            assert_eq!(take_triggers(&mut timers, now, 1), [(expected, Trigger::Timeout)]);
        }
    }

    #[test]
    fn busy_neighbor_delays_only_yielding_timers() {
        let [start, end] = [1, 9].map(MonotonicTime);
        let mut timers = Timers { yield_until: end, ..Timers::default() };
        timers.schedule(RegionId(1), start, TimerKind::Yielding, Trigger::Timeout);
        timers.schedule(RegionId(2), start, TimerKind::Waiting, Trigger::Timeout);
        assert_eq!(take_triggers(&mut timers, start, 2), [(RegionId(2), Trigger::Timeout)]);
        assert_eq!(timers.poll_timeout(2), Some(end));
    }
}
