//! Tells a burst from a lasting overload, in a client's queue of waiting requests.
//!
//! A burst, or a fixed number of callers, is served in the end, so its requests wait until their deadlines.
//! A queue that keeps growing is not. Waiting would then serve no further request, would make every one
//! late, and would prolong the overload by a whole timeout.

use std::time::Duration;

use torpor_proto::MonotonicTime;

use crate::{Cost, CreditTuning};

/// The rates are compared this many times in one timeout.
const INTERVALS_PER_TIMEOUT: u32 = 8;

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Empty,
    Waiting {
        start_time: MonotonicTime,
        interval: Interval,
        /// The cost that left in a second of the previous interval, if the queue grew in it.
        insufficient_rate: Option<f64>,
    },
    /// Lasts while requests are refused, also if the queue is briefly empty.
    Overloaded { refusal_time: MonotonicTime },
}

#[derive(Clone, Copy)]
struct Interval {
    start_time: MonotonicTime,
    arrived_cost: u64,
    sent_cost: u64,
}

impl Interval {
    fn new(start_time: MonotonicTime) -> Self {
        Self { start_time, arrived_cost: 0, sent_cost: 0 }
    }
}

#[derive(Default)]
pub struct Backlog {
    state: State,
    waiting_cost: u64,
    arrival_time: MonotonicTime,
}

impl Backlog {
    /// An overload is lasting once the queue has existed for half of `timeout`, still grows, and needs the
    /// other half to drain. So a burst that the store can serve within one timeout is none.
    pub fn add_request(&mut self, cost: Cost, timeout: Duration, now: MonotonicTime) {
        self.waiting_cost += cost.0;
        self.arrival_time = now;
        let is_new = match self.state {
            State::Empty => true,
            State::Waiting { .. } => false,
            State::Overloaded { refusal_time } => {
                now - refusal_time > CreditTuning::default().get_memory_duration()
            }
        };
        if is_new {
            self.state = State::Waiting {
                start_time: now,
                interval: Interval::new(now),
                insufficient_rate: None,
            };
        }
        let State::Waiting { start_time, interval, insufficient_rate } = &mut self.state else {
            return;
        };
        interval.arrived_cost += cost.0;
        let duration = now - interval.start_time;
        if duration >= timeout / INTERVALS_PER_TIMEOUT {
            let Interval { arrived_cost, sent_cost, .. } =
                std::mem::replace(interval, Interval::new(now));
            *insufficient_rate = (arrived_cost > sent_cost + sent_cost / 8)
                .then(|| sent_cost as f64 / duration.as_secs_f64());
        }
        if interval.start_time - *start_time >= timeout / 2
            && insufficient_rate
                .is_some_and(|rate| self.waiting_cost as f64 > rate * (timeout / 2).as_secs_f64())
        {
            self.state = State::Overloaded { refusal_time: now };
        }
    }

    pub fn remove_request(&mut self, cost: Cost, is_sent: bool) {
        self.waiting_cost -= cost.0;
        match &mut self.state {
            State::Overloaded { refusal_time } if !is_sent => *refusal_time = self.arrival_time,
            State::Waiting { .. } if self.waiting_cost == 0 => self.state = State::Empty,
            State::Waiting { interval, .. } if is_sent => interval.sent_cost += cost.0,
            _ => {}
        }
    }

    /// Returns for how long a request with `timeout` may wait. It needs the rest for its answer, and its
    /// transaction for the commit.
    pub fn compute_max_wait(
        &self,
        tuning: &CreditTuning,
        timeout: Duration,
        queue_delay: Duration,
    ) -> Duration {
        let max_wait = timeout - CreditTuning::compute_refusal_margin(timeout, queue_delay);
        match self.state {
            State::Overloaded { .. } => max_wait.min(tuning.compute_overload_wait(queue_delay)),
            State::Empty | State::Waiting { .. } => max_wait,
        }
    }

    /// Returns for how long the store may hold a request that leaves after `wait`. In a lasting overload it
    /// gets only the rest of half its timeout, or its wait for keys would add to its wait here.
    pub fn compute_store_timeout(
        &self,
        tuning: &CreditTuning,
        timeout: Duration,
        wait: Duration,
        queue_delay: Duration,
    ) -> Duration {
        let limit = match self.state {
            State::Overloaded { .. } => {
                (timeout / 2).saturating_sub(wait).max(tuning.compute_overload_wait(queue_delay))
            }
            State::Empty | State::Waiting { .. } => timeout,
        };
        limit.min(timeout.saturating_sub(wait))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    /// The store takes 10 requests in each millisecond. Returns when the queue counts as overloaded.
    fn find_overload_ms(count_arrivals: impl Fn(u64) -> u64) -> Option<u64> {
        let mut backlog = Backlog::default();
        (0..60_000).find(|time_ms| {
            for _ in 0..count_arrivals(*time_ms) {
                backlog.add_request(Cost(1), TIMEOUT, MonotonicTime(time_ms * 1000));
            }
            (0..backlog.waiting_cost.min(10)).for_each(|_| backlog.remove_request(Cost(1), true));
            backlog.compute_max_wait(&CreditTuning::default(), TIMEOUT, Duration::ZERO)
                < TIMEOUT / 2
        })
    }

    #[test]
    fn burst_and_closed_loop_wait_until_their_deadlines() {
        assert_eq!(find_overload_ms(|time_ms| if time_ms < 4900 { 150 } else { 0 }), None);
        assert_eq!(find_overload_ms(|time_ms| if time_ms == 0 { 80_000 } else { 10 }), None);
    }

    #[test]
    fn overload_outlasts_an_empty_queue_but_not_its_refusals() {
        let mut backlog = Backlog::default();
        (0..=6000).for_each(|time_ms| {
            backlog.add_request(Cost(1), TIMEOUT, MonotonicTime(time_ms * 1000))
        });
        backlog.remove_request(Cost(6001), false);
        let is_overloaded = [7000, 8001].map(|time_ms| {
            backlog.add_request(Cost(1), TIMEOUT, MonotonicTime(time_ms * 1000));
            backlog.remove_request(Cost(1), true);
            backlog.compute_max_wait(&CreditTuning::default(), TIMEOUT, Duration::ZERO)
                < TIMEOUT / 2
        });
        assert_eq!(is_overloaded, [true, false]);
    }

    #[test]
    fn growing_queue_is_an_overload_before_a_request_would_expire() {
        assert_eq!(find_overload_ms(|_| 50), Some(5000));
        assert_eq!(find_overload_ms(|_| 15), Some(9998));
    }
}
