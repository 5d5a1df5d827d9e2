//! Chooses how long a node collects work before it runs a batch, syncs its log or sends a packet.
//!
//! On a small machine each of those costs more than the request in it. So a node that is short of CPU
//! time spaces out those that are frequent. A thread or a connection that is quieter than the interval
//! never waits. `journal/flow-control.md` has the measurements.

use std::time::Duration;

/// The timers' resolution. The interval falls from here to zero.
const MIN_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct BatchingLimits {
    pub max_interval: Duration,
    /// Fewer batches cannot be what keeps a core busy.
    pub min_batches_per_core_second: f64,
    pub target_utilization: f64,
}

pub struct BatchingRule {
    limits: BatchingLimits,
    interval: Duration,
}

impl BatchingRule {
    pub fn new(limits: BatchingLimits) -> Self {
        Self { limits, interval: Duration::ZERO }
    }

    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    /// Sets the interval for the next period, from the batches of the previous one.
    /// `get_utilization` gives the busy share of the cores, and is not called on a quiet node.
    pub fn update_interval(
        &mut self,
        batches_per_core_second: f64,
        get_utilization: impl FnOnce() -> f64,
    ) {
        let batch_excess = batches_per_core_second / self.limits.min_batches_per_core_second;
        if batch_excess > 1.0 || !self.interval.is_zero() {
            // Utilization cannot exceed 1, so its ratio is squared to react within a few periods.
            let factor =
                batch_excess.min((get_utilization() / self.limits.target_utilization).powi(2));
            let interval = self.interval.max(MIN_INTERVAL).mul_f64(factor.max(0.5));
            self.interval = if interval < MIN_INTERVAL {
                Duration::ZERO
            } else {
                interval.min(self.limits.max_interval)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET_UTILIZATION: f64 = 0.65;

    /// Returns the interval and the utilization at which 100 equal connections settle on two cores.
    fn settle_rule(message_rate: f64, other_utilization: f64) -> (Duration, f64) {
        let mut rule = BatchingRule::new(BatchingLimits {
            max_interval: Duration::from_millis(100),
            min_batches_per_core_second: 900.0,
            target_utilization: TARGET_UTILIZATION,
        });
        rule.interval = Duration::from_millis(10);
        let mut utilization = 0.0;
        for _ in 0..50 {
            let packet_rate = message_rate.min(100.0 / rule.interval.as_secs_f64());
            utilization = (other_utilization + packet_rate / 10_000.0).min(1.0);
            rule.update_interval(packet_rate / 2.0, || utilization);
        }
        (rule.interval, utilization)
    }

    #[test]
    fn only_a_busy_node_with_many_packets_batches() {
        assert_eq!(settle_rule(4000.0, 0.1).0, Duration::ZERO);
        assert_eq!(settle_rule(1000.0, 1.0).0, Duration::ZERO);
        let (interval, utilization) = settle_rule(20_000.0, 0.25);
        assert!((utilization - TARGET_UTILIZATION).abs() < 0.01, "{utilization} at {interval:?}");
    }
}
