//! The limit that holds one delay at its target.
//!
//! With a limit on each connection the load is a closed loop. The delay is then proportional to the
//! limit, so the controller is multiplicative.

use std::mem;
use std::time::Duration;

use super::CreditTuning;
use crate::Cost;

/// The share of its error that a limit loses in the time that it needs to change the delay.
const GAIN: f32 = 0.25;
/// The share of the peak delay that remains after one period.
const PEAK_DECAY: f32 = 0.9;
const MAX_GROWTH_FACTOR: f32 = 1.5;
const MIN_LIMIT: f32 = Cost::of_gets(2).0 as f32;
/// A delay counts once it has lasted for this many periods, which the backlog of a pause does not.
const STANDING_PERIOD_COUNT: usize = 3;
/// When the delay rises above its target, the limit falls to this many times the one that meets it.
const MAX_LIMIT_RATIO: f32 = 4.0;

#[derive(Clone, Copy, Default)]
pub struct Controller {
    limit: Option<f32>,
    recent_delays: [Duration; STANDING_PERIOD_COUNT],
    /// The limit grows by this, since a short queue does not show how much work waits in the clients.
    peak_delay: Duration,
    is_above_target: bool,
}

impl Controller {
    pub fn get_limit(&self) -> Option<Cost> {
        self.limit.map(|limit| Cost(limit as u64))
    }

    /// Is called once in each period. `cost_rate` is what a busy connection sends in a second.
    pub fn update_limit(
        &mut self,
        tuning: &CreditTuning,
        delay: Duration,
        target: Duration,
        cost_rate: f32,
    ) {
        self.recent_delays.rotate_right(1);
        self.recent_delays[0] = delay;
        let delay = self.recent_delays.into_iter().fold(delay, Duration::min);
        self.peak_delay = delay.max(self.peak_delay.mul_f32(PEAK_DECAY));
        let gain = GAIN * tuning.period.div_duration_f32(delay.max(target) + tuning.period);
        let was_above_target = mem::replace(&mut self.is_above_target, delay > target);
        let limit = if delay > target && cost_rate > 0.0 {
            // By Little's law, this limit gives the target. One far above it would have no effect.
            let target_limit = cost_rate * target.as_secs_f32();
            Some(match self.limit {
                None => target_limit,
                Some(limit) if !was_above_target => limit.min(MAX_LIMIT_RATIO * target_limit),
                Some(limit) => limit * target.div_duration_f32(delay).powf(gain),
            })
        } else {
            let factor = target.div_duration_f32(self.peak_delay).powf(gain);
            self.limit.map(|limit| limit * factor.clamp(1.0, MAX_GROWTH_FACTOR))
        };
        let max_limit = tuning.max_limit.0 as f32;
        self.limit = limit.map(|limit| limit.max(MIN_LIMIT)).filter(|limit| *limit < max_limit);
    }
}
