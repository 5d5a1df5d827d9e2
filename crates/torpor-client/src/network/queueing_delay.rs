//! Estimates how long requests queue at a node, and spaces a connection's messages accordingly.
//!
//! A small machine spends more CPU time on a packet than on the request in it. With hundreds of clients,
//! each message has one request, so a saturated store recovers only if all of them send less often.

use std::time::Duration;

/// A busy store that is not saturated adds up to this much to a request, in ticks, syncs and waits for locks.
const NORMAL_DELAY: Duration = Duration::from_millis(150);
/// Below the silence after which a client pings.
const MAX_SEND_INTERVAL: Duration = Duration::from_millis(100);

pub struct QueueingDelay {
    min_latency: Duration,
    /// It falls faster than it rises, so that a few expensive requests do not delay the others.
    mean_delay: Duration,
}

impl Default for QueueingDelay {
    fn default() -> Self {
        Self { min_latency: Duration::MAX, mean_delay: Duration::ZERO }
    }
}

impl QueueingDelay {
    /// Takes the shortest latency among the replies of one message.
    pub fn record_latency(&mut self, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        let delay = (latency - self.min_latency).min(4 * MAX_SEND_INTERVAL);
        let sample_count = if delay < self.mean_delay { 2 } else { 4 };
        self.mean_delay = (self.mean_delay * (sample_count - 1) + delay) / sample_count;
    }

    /// A node requests an interval only while it is short of CPU time. Any other delay is no reason to wait.
    pub fn choose_send_interval(&self, requested_interval: Duration) -> Duration {
        let interval = (self.mean_delay.saturating_sub(NORMAL_DELAY) / 2).min(MAX_SEND_INTERVAL);
        if requested_interval.is_zero() { Duration::ZERO } else { interval.max(requested_interval) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_only_with_the_queueing_delay_of_a_busy_node() {
        for (round_trip_ms, latency_ms, requested_ms, expected_ms) in
            [(1, 140, 4, 4), (150, 290, 4, 4), (4, 235, 4, 40), (4, 900, 4, 100), (4, 900, 0, 0)]
        {
            let mut delay = QueueingDelay::default();
            delay.record_latency(Duration::from_millis(round_trip_ms));
            (0..50).for_each(|_| delay.record_latency(Duration::from_millis(latency_ms)));
            let interval = delay.choose_send_interval(Duration::from_millis(requested_ms));
            assert_eq!(interval.as_millis(), expected_ms, "latency_ms {latency_ms}");
        }
    }
}
