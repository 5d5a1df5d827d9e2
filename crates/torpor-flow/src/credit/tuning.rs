//! The two inputs of credit, and the values that follow from them.

use std::time::Duration;

use crate::Cost;

/// A store and its clients need not have the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditTuning {
    /// How often a store updates its credit. Every other duration is a multiple of it.
    pub period: Duration,
    /// The cost of one class that a connection may have unanswered at an idle store.
    pub max_limit: Cost,
}

impl Default for CreditTuning {
    /// The limit is 40 MB of bulk writes, which fills 1.6 Gbit/s at the longest supported round trip.
    fn default() -> Self {
        Self { period: Duration::from_millis(100), max_limit: Cost::of_gets(1 << 14) }
    }
}

impl CreditTuning {
    /// Returns the target for the wait in the sockets. With small messages the packets cause that wait,
    /// and less credit would only serve less.
    pub(super) fn compute_input_target(&self, mean_message_cost: Cost) -> Duration {
        let size_ratio = Cost::of_gets(128).0 as f32 / mean_message_cost.0.max(1) as f32;
        self.period.mul_f32(2.0 * size_ratio.clamp(1.0, 4.0))
    }

    /// Returns the target for the wait at a worker, which is below that at which a window refuses.
    pub(super) fn get_worker_target(&self) -> Duration {
        2 * self.period
    }

    /// Returns the target for the delay that connections of low priority cause to others.
    pub(super) fn get_low_priority_target(&self) -> Duration {
        self.period / 20
    }

    /// Is zero for the short `input_delay` of a store below its capacity.
    pub(super) fn compute_max_send_delay(&self, input_delay: Duration) -> Duration {
        2 * input_delay.saturating_sub(self.period / 10)
    }

    /// Workers report in every round, so a longer period was a pause of the process.
    pub(super) fn get_max_period(&self) -> Duration {
        4 * self.period
    }

    /// Returns the time constant of a connection's mean rate.
    pub(super) fn get_rate_horizon(&self) -> Duration {
        3 * self.period
    }

    /// Returns for how long a client remembers an overload: the half-life of a peak delay, and the
    /// lifetime of an idle [`Throttle`](crate::Throttle).
    pub(crate) fn get_memory_duration(&self) -> Duration {
        20 * self.period
    }

    /// Returns by how much `peak_delay` lengthens a timeout for one answer. The timeouts of an idle
    /// store already cover a short delay, so a failover below capacity takes no longer.
    pub(super) fn compute_timeout_extension(&self, peak_delay: Duration) -> Duration {
        3 * peak_delay.saturating_sub(self.period * 2 / 5)
    }

    /// A request that the store has held for this long waits for a key or a leader, and not for work.
    pub(super) fn compute_max_charge_duration(&self, queue_delay: Duration) -> Duration {
        5 * self.period + queue_delay
    }

    /// Returns for how long a request waits in a lasting overload. That fills the next message.
    pub(crate) fn compute_overload_wait(&self, queue_delay: Duration) -> Duration {
        2 * (self.period + queue_delay)
    }

    /// Returns how long before its deadline a waiting request is refused.
    pub fn compute_refusal_margin(timeout: Duration, queue_delay: Duration) -> Duration {
        (6 * queue_delay).clamp(timeout / 16, timeout / 2)
    }
}
