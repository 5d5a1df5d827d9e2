//! One timer for each replica that lacks a leader, with a bound on the campaigns in progress.

use std::collections::{BTreeMap, BTreeSet};

use torpor_proto::{MonotonicTime, RegionId};

use super::view::Trigger;

#[derive(Default)]
pub(crate) struct Timers {
    timers: BTreeMap<RegionId, (MonotonicTime, Trigger)>,
    /// The deadlines of the replicas that wait for their turn.
    waiting: BTreeSet<(MonotonicTime, RegionId)>,
    /// The deadlines of the campaigns in progress.
    campaigning: BTreeSet<(MonotonicTime, RegionId)>,
}

impl Timers {
    pub fn contains(&self, region: RegionId) -> bool {
        self.timers.contains_key(&region)
    }

    pub fn cancel(&mut self, region: RegionId) -> Option<Trigger> {
        let (deadline, trigger) = self.timers.remove(&region)?;
        if !self.campaigning.remove(&(deadline, region)) {
            self.waiting.remove(&(deadline, region));
        }
        Some(trigger)
    }

    /// Sets or moves the region's timer.
    pub(super) fn schedule(&mut self, region: RegionId, deadline: MonotonicTime) {
        let trigger = self.cancel(region).unwrap_or(Trigger::Timeout);
        self.timers.insert(region, (deadline, trigger));
        self.waiting.insert((deadline, region));
    }

    /// Has the region's timer fire by `deadline`, with [`Trigger::Required`].
    pub(super) fn require_campaign(&mut self, region: RegionId, deadline: MonotonicTime) {
        let current = self.timers.get(&region).map_or(deadline, |timer| timer.0);
        self.schedule(region, deadline.min(current));
        self.timers.entry(region).and_modify(|timer| timer.1 = Trigger::Required);
    }

    /// The campaign counts as in progress until its timer fires, moves or is cancelled.
    pub(super) fn start_campaign(
        &mut self,
        region: RegionId,
        deadline: MonotonicTime,
        trigger: Trigger,
    ) {
        self.cancel(region);
        self.timers.insert(region, (deadline, trigger));
        self.campaigning.insert((deadline, region));
    }

    /// Removes and returns a timer that has fired, if another campaign may start.
    pub(super) fn take_due(
        &mut self,
        now: MonotonicTime,
        max_campaigns: usize,
    ) -> Option<(RegionId, Trigger)> {
        while self.campaigning.first().is_some_and(|(deadline, _)| *deadline <= now) {
            self.waiting.extend(self.campaigning.pop_first());
        }
        let &(deadline, region) = self.waiting.first()?;
        if deadline > now || self.campaigning.len() >= max_campaigns {
            return None;
        }
        Some((region, self.cancel(region)?))
    }

    pub fn poll_timeout(&self, max_campaigns: usize) -> Option<MonotonicTime> {
        let waiting = self.waiting.first().filter(|_| self.campaigning.len() < max_campaigns);
        waiting.into_iter().chain(self.campaigning.first()).map(|(deadline, _)| *deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_campaign_yields_to_the_regions_that_waited() {
        let (mut timers, [start, expiry]) = (Timers::default(), [1, 9].map(MonotonicTime));
        let [first, second] = [1, 2].map(RegionId);
        timers.start_campaign(first, expiry, Trigger::Timeout);
        timers.require_campaign(second, start);
        assert_eq!(timers.take_due(start, 1), None);
        assert_eq!(timers.poll_timeout(1), Some(expiry));
        assert_eq!(timers.take_due(expiry, 1), Some((second, Trigger::Required)));
        assert_eq!(timers.take_due(expiry, 1), Some((first, Trigger::Timeout)));
        assert_eq!(timers.poll_timeout(1), None);
    }
}
