//! The credit that a caller infers from a store's refusals.
//!
//! A stated [`Credit`](crate::Credit) follows the mean delay of a whole store, and reaches only direct
//! clients. This one also covers a single busy worker, a coordinator, bulk work, and a store's calls on
//! behalf of plain gRPC clients.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::backlog::Backlog;
use crate::{Cost, CreditTuning};

/// A quarter of a worker's window.
const INITIAL_LIMIT: Cost = Cost::of_gets(256);
/// The limit is stable when the store refuses one request for this many that it serves.
const SUCCESSES_PER_REFUSAL: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Growth {
    /// The store has served nothing yet. Its refusals may be due to requests that preceded the throttle.
    Untested,
    /// The limit doubles in each round trip.
    Exponential,
    Gradual,
}

struct Waiter<T> {
    item: T,
    cost: Cost,
    arrival_time: MonotonicTime,
    timeout: Option<Duration>,
}

/// Limits the unanswered cost of one client's requests of one class at one store. It begins at a refusal.
pub struct Throttle<T> {
    limit: Cost,
    growth: Growth,
    used_cost: Cost,
    waiters: VecDeque<Waiter<T>>,
    backlog: Backlog,
    /// The refusals in a row at the limit of one request.
    refusal_count: u32,
    /// From then on, it limits nothing once no request waits.
    end_time: MonotonicTime,
}

impl<T> Default for Throttle<T> {
    fn default() -> Self {
        let (used_cost, waiters, backlog, refusal_count, end_time) = Default::default();
        Self {
            limit: INITIAL_LIMIT,
            growth: Growth::Untested,
            used_cost,
            waiters,
            backlog,
            refusal_count,
            end_time,
        }
    }
}

impl<T> Throttle<T> {
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.end_time || !self.waiters.is_empty()
    }

    pub fn is_unused(&self, now: MonotonicTime) -> bool {
        !self.is_active(now) && self.used_cost == Cost(0)
    }

    /// Keeps the throttle active after a refusal or a wait, and returns until when.
    pub fn extend_activity(&mut self, now: MonotonicTime) -> MonotonicTime {
        self.end_time = now + CreditTuning::default().get_memory_duration();
        self.end_time
    }

    /// The last request may exceed the limit, so one of any cost leaves in its turn.
    pub fn try_acquire(&mut self, cost: Cost) -> bool {
        let has_capacity = self.waiters.is_empty() && self.used_cost < self.limit;
        self.used_cost.0 += if has_capacity { cost.0 } else { 0 };
        has_capacity
    }

    /// A waiter without a `timeout` is never refused. Both that and its wait count from `arrival_time`.
    pub fn push_waiter(
        &mut self,
        item: T,
        cost: Cost,
        timeout: Option<Duration>,
        arrival_time: MonotonicTime,
        now: MonotonicTime,
    ) {
        self.backlog.add_request(cost, timeout.unwrap_or(Duration::MAX), now);
        self.waiters.push_back(Waiter { item, cost, arrival_time, timeout });
    }

    /// Returns for how long the store may hold a request that has been granted after `wait`.
    pub fn compute_store_timeout(&self, timeout: Duration, wait: Duration) -> Duration {
        self.backlog.compute_store_timeout(&CreditTuning::default(), timeout, wait, Duration::ZERO)
    }

    /// Takes the success of a request that has acquired `cost`. The limit grows only while it binds.
    pub fn record_success(&mut self, cost: Cost) {
        self.refusal_count = 0;
        if self.growth == Growth::Untested {
            self.growth = Growth::Exponential;
        }
        if self.used_cost >= self.limit {
            let divisor = if self.growth == Growth::Gradual { SUCCESSES_PER_REFUSAL } else { 1 };
            self.limit.0 += cost.0.div_ceil(divisor);
        }
    }

    /// Returns how many requests in a row the store has refused, although it got one at a time.
    pub fn record_refusal(&mut self, cost: Cost) -> u32 {
        if self.limit <= cost {
            (self.refusal_count, self.growth) =
                (self.refusal_count.saturating_add(1), Growth::Untested);
        } else if self.growth == Growth::Exponential {
            self.growth = Growth::Gradual;
        }
        self.limit = Cost(self.limit.min(self.used_cost).0.saturating_sub(cost.0).max(1));
        self.refusal_count
    }

    /// Returns `cost`, and passes it on. `notify` tells a waiter whether it may leave, and returns false for
    /// one that has given up.
    pub fn release_cost(
        &mut self,
        cost: Cost,
        now: MonotonicTime,
        mut notify: impl FnMut(T, bool) -> bool,
    ) {
        self.used_cost.0 -= cost.0;
        while let Some(waiter) = self.waiters.pop_front_if(|_| self.used_cost < self.limit) {
            let is_granted = waiter.timeout.is_none_or(|timeout| {
                let max_wait = self.backlog.compute_max_wait(
                    &CreditTuning::default(),
                    timeout,
                    Duration::ZERO,
                );
                now - waiter.arrival_time <= max_wait
            });
            let is_sent = notify(waiter.item, is_granted) && is_granted;
            self.backlog.remove_request(waiter.cost, is_sent);
            self.used_cost.0 += if is_sent { waiter.cost.0 } else { 0 };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Cost = Cost::of_gets(1);
    const NOW: MonotonicTime = MonotonicTime(0);

    /// Returns the served and the refused requests in the last 100 of 300 round trips to a store that holds
    /// `capacity` of them.
    fn count_answers(capacity: usize) -> (usize, usize) {
        let (mut throttle, mut in_flight_count, mut counts) = (Throttle::default(), 0, (0, 0));
        (0..10_000).for_each(|_| throttle.push_waiter((), COST, None, NOW, NOW));
        throttle.release_cost(Cost(0), NOW, |(), _| (in_flight_count += 1, true).1);
        for round in 0..300 {
            let request_count = std::mem::take(&mut in_flight_count);
            for index in 0..request_count {
                match index < capacity {
                    true => throttle.record_success(COST),
                    false => _ = throttle.record_refusal(COST),
                }
                throttle.push_waiter((), COST, None, NOW, NOW);
                throttle.release_cost(COST, NOW, |(), _| (in_flight_count += 1, true).1);
            }
            if round >= 200 {
                counts.0 += request_count.min(capacity);
                counts.1 += request_count.saturating_sub(capacity);
            }
        }
        counts
    }

    #[test]
    fn limit_finds_the_capacity_from_both_sides_with_few_refusals() {
        for capacity in [20, 3000] {
            let (served_count, refused_count) = count_answers(capacity);
            assert!(served_count >= 95 * capacity, "{served_count} at {capacity}");
            assert!(refused_count < served_count / 8, "{refused_count} at {capacity}");
        }
    }

    #[test]
    fn store_that_refuses_everything_gets_one_request_at_a_time() {
        assert_eq!(count_answers(0), (0, 100));
    }
}
