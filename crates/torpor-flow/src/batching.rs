//! Chooses how long a node's connections collect messages before they send a packet.
//!
//! On a small machine a packet costs more than the request in it. So a node that is short of CPU time,
//! and that exchanges many packets, spaces out the packets of each connection. A connection that is
//! quieter than the interval never waits. `journal/flow-control.md` has the measurements.

use std::time::Duration;

/// It leaves room for a share of a failed node's load.
const TARGET_UTILIZATION: f64 = 0.65;
/// Fewer packets cannot be what keeps a core busy.
const MIN_PACKETS_PER_CORE_SECOND: f64 = 900.0;
/// The timers' resolution. The interval falls from here to zero.
const MIN_INTERVAL: Duration = Duration::from_millis(1);

pub struct BatchingRule {
    max_interval: Duration,
    min_packet_rate: f64,
    interval: Duration,
}

impl BatchingRule {
    pub fn new(max_interval: Duration, core_count: usize) -> Self {
        let min_packet_rate = MIN_PACKETS_PER_CORE_SECOND * core_count as f64;
        Self { max_interval, min_packet_rate, interval: Duration::ZERO }
    }

    /// Returns the interval for the next period, from the packets per second of the previous one.
    /// `get_utilization` gives the busy share of the cores, and is not called on a quiet node.
    pub fn update_interval(
        &mut self,
        packet_rate: f64,
        get_utilization: impl FnOnce() -> f64,
    ) -> Duration {
        let packet_excess = packet_rate / self.min_packet_rate;
        if packet_excess > 1.0 || !self.interval.is_zero() {
            // Utilization cannot exceed 1, so its ratio is squared to react within a few periods.
            let factor = packet_excess.min((get_utilization() / TARGET_UTILIZATION).powi(2));
            let interval = self.interval.max(MIN_INTERVAL).mul_f64(factor.max(0.5));
            self.interval = if interval < MIN_INTERVAL {
                Duration::ZERO
            } else {
                interval.min(self.max_interval)
            };
        }
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval and the utilization at which 100 equal connections settle on two cores.
    fn settle_rule(message_rate: f64, other_utilization: f64) -> (Duration, f64) {
        let mut rule = BatchingRule::new(Duration::from_millis(100), 2);
        rule.interval = Duration::from_millis(10);
        let mut utilization = 0.0;
        for _ in 0..50 {
            let packet_rate = message_rate.min(100.0 / rule.interval.as_secs_f64());
            utilization = (other_utilization + packet_rate / 10_000.0).min(1.0);
            rule.update_interval(packet_rate, || utilization);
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
