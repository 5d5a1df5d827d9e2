//! Limits background work to a share of a worker's time. `journal/priorities.md` has the measurements.

use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::{Cost, WorkClass};

/// Of the time that the machine is idle.
const READ_SHARE_OF_IDLE_TIME: f64 = 0.15;
/// A write's cost is that of its leader. Two followers, the engines and the feeds add to it.
const WRITE_SHARE_OF_IDLE_TIME: f64 = 0.06;
/// Background work gets this much however busy the store is.
const MIN_SHARE: f64 = 0.03;
/// A worker with waiting requests runs at least this often.
const MAX_CREDIT_DURATION: Duration = Duration::from_millis(4);
/// A request is handled in one step, which delays every other by its whole cost. So the part of its
/// cost above this counts [`OVERSIZE_FACTOR`] times, which makes such delays rare.
const MAX_STEP_COST: Cost = Cost(2000);
const OVERSIZE_FACTOR: u64 = 4;

/// The part of a worker's time that background work may take.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum BackgroundShare {
    #[default]
    Unlimited,
    Limited(f64),
}

impl BackgroundShare {
    pub const MIN: Self = Self::Limited(MIN_SHARE);

    /// Returns the share beside foreground work, on a machine that is busy for `utilization` of its time.
    pub fn from_utilization(class: WorkClass, utilization: f32) -> Self {
        let share =
            if class.is_read() { READ_SHARE_OF_IDLE_TIME } else { WRITE_SHARE_OF_IDLE_TIME };
        Self::Limited((share * (1.0 - f64::from(utilization))).max(MIN_SHARE))
    }
}

/// A request of any cost starts once the earlier ones are paid for, so none starves.
#[derive(Default)]
pub struct BackgroundPacer {
    /// The cost that time has not paid for. It is negative after a pause.
    debt: f64,
    updated_at: MonotonicTime,
}

impl BackgroundPacer {
    /// Returns whether a request may start. `share` applies to the time since the previous call.
    pub fn poll_capacity(&mut self, share: BackgroundShare, now: MonotonicTime) -> bool {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.debt = match share {
            BackgroundShare::Unlimited => 0.0,
            BackgroundShare::Limited(share) => {
                let convert_to_cost = |duration: Duration| share * duration.as_micros() as f64;
                (self.debt - convert_to_cost(elapsed)).max(-convert_to_cost(MAX_CREDIT_DURATION))
            }
        };
        self.debt <= 0.0
    }

    pub fn record_cost(&mut self, Cost(cost): Cost) {
        let excess_cost = cost.saturating_sub(MAX_STEP_COST.0);
        self.debt += (cost + (OVERSIZE_FACTOR - 1) * excess_cost) as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers requests of `cost` without end for 100 s. Returns the admitted share of the time, in 1/1000.
    fn measure_share(share: BackgroundShare, cost: u64) -> u64 {
        let (mut pacer, mut total_cost) = (BackgroundPacer::default(), 0);
        for now in (0..100_000).map(|time_ms| MonotonicTime(time_ms * 1000)) {
            while pacer.poll_capacity(share, now) {
                pacer.record_cost(Cost(cost));
                total_cost += cost;
            }
        }
        (total_cost + 50_000) / 100_000
    }

    #[test]
    fn share_follows_the_idle_time_down_to_a_minimum() {
        let measure_shares = |class| {
            [0.0, 0.6, 1.0]
                .map(|it| measure_share(BackgroundShare::from_utilization(class, it), 25))
        };
        assert_eq!(measure_shares(WorkClass::BackgroundRead), [150, 60, 30]);
        assert_eq!(measure_shares(WorkClass::BackgroundWrite), [60, 30, 30]);
    }

    #[test]
    fn oversized_requests_get_a_lower_share() {
        let share = BackgroundShare::Limited(0.1);
        assert_eq!([2000, 80_000].map(|cost| measure_share(share, cost)), [100, 26]);
    }

    #[test]
    fn debt_ends_with_the_limit() {
        let (mut pacer, now) = (BackgroundPacer::default(), MonotonicTime(1));
        pacer.record_cost(Cost(80_000));
        assert!(!pacer.poll_capacity(BackgroundShare::MIN, now));
        assert!(pacer.poll_capacity(BackgroundShare::Unlimited, now));
        assert!(pacer.poll_capacity(BackgroundShare::MIN, now));
    }
}
