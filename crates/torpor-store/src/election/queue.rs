//! The timers of the replicas that lack a leader, with a bound on the campaigns in progress.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use torpor_proto::{MonotonicTime, RegionId};

#[derive(Default)]
pub(crate) struct CampaignQueue {
    deadlines: BTreeMap<RegionId, MonotonicTime>,
    by_deadline: BTreeSet<(MonotonicTime, RegionId)>,
    /// The campaigns in progress, with the time at which each counts as lost.
    in_progress: BTreeMap<RegionId, MonotonicTime>,
    /// In ascending order. It also holds campaigns that have ended.
    expiries: VecDeque<(MonotonicTime, RegionId)>,
}

impl CampaignQueue {
    pub fn is_scheduled(&self, region: RegionId) -> bool {
        self.deadlines.contains_key(&region)
    }

    pub fn is_in_progress(&self, region: RegionId) -> bool {
        self.in_progress.contains_key(&region)
    }

    /// Sets or moves the region's timer.
    pub fn schedule(&mut self, region: RegionId, deadline: MonotonicTime) {
        self.cancel(region);
        self.deadlines.insert(region, deadline);
        self.by_deadline.insert((deadline, region));
    }

    pub fn cancel(&mut self, region: RegionId) {
        if let Some(deadline) = self.deadlines.remove(&region) {
            self.by_deadline.remove(&(deadline, region));
        }
    }

    /// Moves a region that only waits for capacity to the front.
    pub fn prioritize(&mut self, region: RegionId, now: MonotonicTime) {
        if self.deadlines.get(&region).is_some_and(|deadline| *deadline <= now) {
            self.schedule(region, MonotonicTime::default());
        }
    }

    pub fn start_campaign(&mut self, region: RegionId, expiry: MonotonicTime) {
        self.in_progress.insert(region, expiry);
        self.expiries.push_back((expiry, region));
    }

    pub fn finish_campaign(&mut self, region: RegionId) {
        self.in_progress.remove(&region);
    }

    /// Removes and returns a region whose timer has fired, if another campaign may start.
    pub fn take_due(&mut self, now: MonotonicTime, max_campaigns: usize) -> Option<RegionId> {
        while let Some((expiry, region)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= now)
        {
            if self.in_progress.get(&region) == Some(&expiry) {
                self.in_progress.remove(&region);
            }
        }
        let &(deadline, region) = self.by_deadline.first()?;
        if deadline > now || self.in_progress.len() >= max_campaigns {
            return None;
        }
        self.cancel(region);
        Some(region)
    }

    pub fn poll_timeout(&self, max_campaigns: usize) -> Option<MonotonicTime> {
        let (deadline, _) = self.by_deadline.first()?;
        match self.expiries.front() {
            Some((expiry, _)) if self.in_progress.len() >= max_campaigns => Some(*expiry),
            _ => Some(*deadline),
        }
    }
}
