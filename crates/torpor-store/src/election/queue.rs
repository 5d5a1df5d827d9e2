//! The timers of the replicas that lack a leader, with a bound on the campaigns in progress.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use torpor_proto::{MonotonicTime, RegionId};

/// The limit of the campaigns in progress never shrinks below this.
const MIN_WINDOW: usize = 256;
/// Each lost campaign shrinks the limit by this much, and each finished one grows it by 1.
const WINDOW_DECREASE: usize = 8;
/// With more timers than this, a better-ranked voter may not have reached a region yet.
const MIN_BACKLOG_LENGTH: usize = 4096;
/// A backlog in which no election has finished for this many election durations is stuck.
const BACKLOG_STALL_DURATIONS: u32 = 4;

#[derive(Default)]
pub(crate) struct CampaignQueue {
    deadlines: BTreeMap<RegionId, MonotonicTime>,
    by_deadline: BTreeSet<(MonotonicTime, RegionId)>,
    /// The campaigns in progress, with the time at which each counts as lost.
    in_progress: BTreeMap<RegionId, MonotonicTime>,
    /// In ascending order. It also holds campaigns that have ended.
    expiries: VecDeque<(MonotonicTime, RegionId)>,
    /// How far the limit is below `max_campaigns`. When the voters are overloaded, campaigns expire
    /// although their messages are still queued. Replacing each at once would keep them overloaded.
    window_reduction: usize,
    /// When a region last got a leader.
    last_finish_at: Option<MonotonicTime>,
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

    pub fn finish_campaign(&mut self, region: RegionId, now: MonotonicTime) {
        self.last_finish_at = Some(now);
        if self.in_progress.remove(&region).is_some() {
            self.window_reduction = self.window_reduction.saturating_sub(1);
        }
    }

    /// Returns how much longer to leave a region to a better-ranked voter. While this worker has a
    /// long backlog that is moving, so has that voter, and it needs more than one election's time.
    pub fn get_backlog_delay(&self, now: MonotonicTime, duration: Duration) -> Option<Duration> {
        let multiple = self.deadlines.len() / MIN_BACKLOG_LENGTH;
        let is_moving = now - self.last_finish_at? < duration * BACKLOG_STALL_DURATIONS;
        // The delay grows with the backlog, which bounds the rate at which timers are restarted.
        (is_moving && multiple > 0).then(|| duration * multiple.div_ceil(4) as u32)
    }

    fn is_full(&self, max_campaigns: usize) -> bool {
        self.in_progress.len() + self.window_reduction >= max_campaigns
    }

    /// Removes and returns a region whose timer has fired, if another campaign may start.
    pub fn take_due(&mut self, now: MonotonicTime, max_campaigns: usize) -> Option<RegionId> {
        while let Some((expiry, region)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= now)
        {
            if self.in_progress.get(&region) == Some(&expiry) {
                self.in_progress.remove(&region);
                let max_reduction = max_campaigns.saturating_sub(MIN_WINDOW);
                self.window_reduction = max_reduction.min(self.window_reduction + WINDOW_DECREASE);
            }
        }
        if self.deadlines.is_empty() {
            self.window_reduction = 0;
        }
        let &(deadline, region) = self.by_deadline.first()?;
        if deadline > now || self.is_full(max_campaigns) {
            return None;
        }
        self.cancel(region);
        Some(region)
    }

    pub fn poll_timeout(&self, max_campaigns: usize) -> Option<MonotonicTime> {
        let (deadline, _) = self.by_deadline.first()?;
        match self.expiries.front() {
            Some((expiry, _)) if self.is_full(max_campaigns) => Some(*expiry),
            _ => Some(*deadline),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION: Duration = Duration::from_millis(250);
    const MAX_CAMPAIGNS: usize = 2048;

    fn create_backlog(region_count: u64) -> CampaignQueue {
        let mut queue = CampaignQueue::default();
        (1..=region_count).for_each(|id| queue.schedule(RegionId(id), MonotonicTime::default()));
        queue
    }

    fn start_due_campaigns(queue: &mut CampaignQueue, now: MonotonicTime) -> Vec<RegionId> {
        let start_campaign = || {
            let region = queue.take_due(now, MAX_CAMPAIGNS)?;
            queue.start_campaign(region, now + DURATION);
            Some(region)
        };
        std::iter::from_fn(start_campaign).collect()
    }

    #[test]
    fn window_shrinks_after_lost_campaigns_and_grows_after_finished_ones() {
        let (mut queue, now) = (create_backlog(10_000), MonotonicTime::default());
        assert_eq!(start_due_campaigns(&mut queue, now).len(), MAX_CAMPAIGNS);
        let now = now + DURATION;
        for expected_count in [256, 512, 1024, 2048, 2048] {
            let regions = start_due_campaigns(&mut queue, now);
            assert_eq!(regions.len(), expected_count);
            regions.into_iter().for_each(|region| queue.finish_campaign(region, now));
        }
    }

    #[test]
    fn only_a_long_and_moving_backlog_delays_lower_ranks() {
        let now = MonotonicTime::default();
        for (region_count, expected_delay) in [(4000, None), (20_000, Some(DURATION))] {
            let mut queue = create_backlog(region_count);
            assert_eq!(queue.get_backlog_delay(now, DURATION), None);
            queue.finish_campaign(RegionId(1), now);
            assert_eq!(queue.get_backlog_delay(now, DURATION), expected_delay);
            assert_eq!(queue.get_backlog_delay(now + 4 * DURATION, DURATION), None);
        }
    }
}
