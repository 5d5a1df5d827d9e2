//! A limit on the cost that is admitted in a round, which follows a congestion signal.

use crate::Cost;

const FAST_GROWTH_FACTOR: f64 = 1.5;
/// The signal arrives about five rounds late, so the rate overshoots by this factor to the fifth.
const SLOW_GROWTH_FACTOR: f64 = 1.05;
/// A long congestion shows that the rate was far above the capacity.
const THRESHOLD_DECAY_FACTOR: f64 = 0.93;
/// In windows for each round. By default about 250 small writes a second.
const MIN_LIMIT: f64 = 0.025;
/// In windows for each round. No worker reaches it, so the limit ends here.
const MAX_LIMIT: f64 = 16.0;
/// In windows for each round. By default about 5,000 small writes a second.
const SLOW_START_LIMIT: f64 = 0.5;

/// Starts at a quarter of the admitted rate, halves in each further congested round, and otherwise grows.
pub struct AdaptiveRateLimit {
    window_size: Cost,
    limit: Option<f64>,
    /// Above this value, the limit grows slowly while it is in use.
    slow_growth_threshold: f64,
    was_congested: bool,
    round_cost: u64,
    /// The highest cost of a round, halved for each round since.
    recent_cost: u64,
}

impl AdaptiveRateLimit {
    pub fn new(window_size: Cost) -> Self {
        Self {
            window_size,
            limit: None,
            slow_growth_threshold: 0.0,
            was_congested: false,
            round_cost: 0,
            recent_cost: 0,
        }
    }

    pub fn is_active(&self) -> bool {
        self.limit.is_some()
    }

    /// Returns the share of a round that `cost` uses, which is 0 without a limit.
    pub fn record_admission(&mut self, cost: Cost) -> f64 {
        self.round_cost += cost.0;
        self.limit.map_or(0.0, |limit| cost.0 as f64 / limit)
    }

    /// Keeps the limit within twice the admitted rate. Until the signal arrives, a sudden load would
    /// otherwise run at many times the capacity.
    pub fn require_slow_start(&mut self) {
        let ceiling =
            (2.0 * self.recent_cost as f64).max(SLOW_START_LIMIT * self.window_size.0 as f64);
        self.limit = Some(self.limit.map_or(ceiling, |limit| limit.min(ceiling)));
    }

    pub fn finish_round(&mut self, is_congested: bool) {
        self.recent_cost = std::mem::take(&mut self.round_cost).max(self.recent_cost / 2);
        let (window_size, recent_cost) = (self.window_size.0 as f64, self.recent_cost as f64);
        let was_congested = std::mem::replace(&mut self.was_congested, is_congested);
        if is_congested {
            let cost = self.limit.map_or(recent_cost, |limit| limit.min(recent_cost));
            // Without a limit, the rate can be many times the capacity.
            let divisor = if self.is_active() { 2.0 } else { 4.0 };
            self.limit = Some((cost / divisor).max(MIN_LIMIT * window_size));
            let threshold = self.slow_growth_threshold;
            self.slow_growth_threshold = match !was_congested && cost > threshold {
                true => cost / 2.0,
                false => threshold * THRESHOLD_DECAY_FACTOR,
            };
        } else if let Some(limit) = self.limit {
            let (slow_limit, fast_limit) = (limit * SLOW_GROWTH_FACTOR, limit * FAST_GROWTH_FACTOR);
            self.limit = Some(match recent_cost < limit / 2.0 {
                true => fast_limit,
                false => self.slow_growth_threshold.clamp(slow_limit, fast_limit),
            });
            if self.limit >= Some(MAX_LIMIT * window_size) {
                (self.limit, self.slow_growth_threshold) = (None, 0.0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_start_bounds_a_sudden_load_and_lets_a_lasting_one_grow() {
        let mut limit = AdaptiveRateLimit::new(Cost(1000));
        limit.require_slow_start();
        assert_eq!(limit.limit, Some(500.0));
        for _ in 0..50 {
            limit.record_admission(Cost(limit.limit.unwrap() as u64));
            limit.finish_round(false);
            limit.require_slow_start();
        }
        assert!((5000.0..6000.0).contains(&limit.limit.unwrap()), "{:?}", limit.limit);
    }

    #[test]
    fn limit_halves_to_its_minimum_and_ends_after_the_congestion() {
        let mut rate_limit = AdaptiveRateLimit::new(Cost(1000));
        assert_eq!(rate_limit.record_admission(Cost(400)), 0.0);
        for expected in [100.0, 50.0, 25.0, 25.0] {
            rate_limit.finish_round(true);
            assert_eq!(rate_limit.limit, Some(expected));
        }
        assert_eq!(rate_limit.record_admission(Cost(5)), 0.2);
        (0..20).for_each(|_| rate_limit.finish_round(false));
        assert!(!rate_limit.is_active());
    }

    /// A feed drains 1,000 in a round, and reports a backlog above that four rounds late.
    #[test]
    fn rate_follows_the_capacity_behind_a_late_signal() {
        for offered_cost in [2000, 4000, 8000] {
            let mut rate_limit = AdaptiveRateLimit::new(Cost(2000));
            let (mut backlogs, mut admitted_cost) = (vec![0u64; 4], 0);
            for round in 0..1000 {
                let cost = rate_limit.limit.map_or(offered_cost, |it| offered_cost.min(it as u64));
                rate_limit.record_admission(Cost(cost));
                admitted_cost += cost;
                backlogs.push((backlogs[round + 3] + cost).saturating_sub(1000));
                rate_limit.finish_round(backlogs[round] > 1000);
            }
            let max_backlog = *backlogs[200..].iter().max().unwrap();
            assert!(admitted_cost > 600_000 && max_backlog < 5000, "{admitted_cost} {max_backlog}");
        }
    }
}
