//! Decides how much work each client connection may have unanswered at a store.
//!
//! The only signal is the time that requests wait before their work starts: in the sockets, and in front
//! of the workers' windows.

use std::mem;
use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::service_class::Priority;

use super::controller::Controller;
use super::{ClassCosts, Credit, CreditClass, CreditTuning};
use crate::Cost;

/// The share of a stated delay, and of the busy connections' rate, that remains after one period.
const DECAY: f32 = 0.7;
/// Clocks differ by less than 1 µs in this many.
const DRIFT_DIVISOR: u64 = 5000;

/// Returns the share of a class in the limit that the sockets' delay sets. A write takes the time of three
/// replicas, and a client has write credit at each of them, but reads only at the nearest.
fn get_weight(class_index: usize) -> u64 {
    if class_index == CreditClass::Read as usize { 2 } else { 1 }
}

/// The total and the number of some waits.
#[derive(Clone, Copy, Debug, Default)]
pub struct WaitTotal {
    duration_us: u64,
    count: u64,
}

impl WaitTotal {
    #[inline]
    pub fn record_waits(&mut self, count: u64, duration: Duration) {
        self.add_total(Self { duration_us: count * duration.as_micros() as u64, count });
    }

    #[inline]
    pub fn add_total(&mut self, other: Self) {
        self.duration_us += other.duration_us;
        self.count += other.count;
    }

    fn compute_mean(self) -> Duration {
        Duration::from_micros(self.duration_us / self.count.max(1))
    }
}

/// The waits of the requests at a worker.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerWaits {
    pub inbox: WaitTotal,
    /// For the admission of gets, and for that of small writes.
    pub windows: [WaitTotal; 2],
}

/// What an issuer knows about one connection.
#[derive(Default)]
pub struct ConnectionMeter {
    priority: Priority,
    /// The least difference between the store's clock and the client's.
    min_offset_us: Option<i64>,
    /// The cost in a second, by [`CreditClass`].
    cost_rates: [f32; CreditClass::COUNT],
    message_time: MonotonicTime,
}

impl ConnectionMeter {
    pub fn new(priority: Priority) -> Self {
        Self { priority, ..Self::default() }
    }

    /// Returns how much longer the message took to be read than the connection's fastest one. The
    /// distance and the offset of the client's clock cancel out. A wait cannot have begun before
    /// `drain_time`, so the rest of a delay shows that the path has become longer.
    fn record_message(
        &mut self,
        tuning: &CreditTuning,
        costs: ClassCosts,
        send_time: MonotonicTime,
        drain_time: MonotonicTime,
        now: MonotonicTime,
    ) -> Duration {
        let interval = now - mem::replace(&mut self.message_time, now);
        let horizon_s = tuning.get_rate_horizon().as_secs_f32();
        let weight = (-interval.as_secs_f32() / horizon_s).exp();
        for (rate, cost) in self.cost_rates.iter_mut().zip(costs.0) {
            *rate = *rate * weight + cost as f32 / horizon_s;
        }
        let offset_us = now.0.wrapping_sub(send_time.0) as i64;
        let drift_us = (interval.as_micros() as u64).div_ceil(DRIFT_DIVISOR) as i64;
        let min_offset_us =
            self.min_offset_us.map_or(offset_us, |it| offset_us.min(it.saturating_add(drift_us)));
        let min_offset_us =
            min_offset_us.max(offset_us.saturating_sub((now - drain_time).as_micros() as i64));
        self.min_offset_us = Some(min_offset_us);
        Duration::from_micros(offset_us.abs_diff(min_offset_us))
    }
}

#[derive(Default)]
struct Period {
    start_time: MonotonicTime,
    input_delays: Vec<Duration>,
    costs: ClassCosts,
    /// The sum of each message's cost times the rate of its connection.
    weighted_rates: [f32; CreditClass::COUNT],
    worker_waits: WorkerWaits,
    /// The highest rate of a connection of low priority.
    low_priority_rate: f32,
    has_higher_priority: bool,
}

/// One for each store.
#[derive(Default)]
pub struct CreditIssuer {
    tuning: CreditTuning,
    credit: Credit,
    input_controller: Controller,
    /// For reads and writes. Bulk requests wait in their windows by design.
    worker_controllers: [Controller; 2],
    /// Keeps the queues so short that the other connections hardly notice those of low priority.
    low_priority_controller: Controller,
    low_priority_rate: f32,
    period: Period,
    previous_input_delay: Duration,
    /// By [`CreditClass`]: the rate of the connection that a random unit of cost comes from. Idle and
    /// light connections thus do not lower the first limit.
    busy_rates: [f32; CreditClass::COUNT],
    /// The end of the latest pause. A wait during a pause says nothing about the load.
    resume_time: MonotonicTime,
}

impl CreditIssuer {
    pub fn new(tuning: CreditTuning) -> Self {
        Self { tuning, ..Self::default() }
    }

    /// Returns the credit of a connection with `priority`.
    pub fn get_credit(&self, priority: Priority) -> Credit {
        let mut credit = self.credit;
        if let Some(low_limit) =
            self.low_priority_controller.get_limit().filter(|_| priority == Priority::Low)
        {
            credit.limits =
                credit.limits.map(|limit| Some(limit.map_or(low_limit, |it| it.min(low_limit))));
        }
        credit
    }

    /// `send_time` is by the client's clock. The reader of the message had no unread input at `drain_time`.
    pub fn record_message(
        &mut self,
        meter: &mut ConnectionMeter,
        costs: ClassCosts,
        send_time: MonotonicTime,
        drain_time: MonotonicTime,
        now: MonotonicTime,
    ) {
        self.finish_due_period(now);
        let delay = meter.record_message(&self.tuning, costs, send_time, drain_time, now);
        self.period.input_delays.push(delay.min(now - self.resume_time));
        if meter.priority == Priority::Low {
            self.period.low_priority_rate =
                meter.cost_rates.into_iter().fold(self.period.low_priority_rate, f32::max);
            return;
        }
        self.period.has_higher_priority = true;
        for (index, cost) in costs.0.into_iter().enumerate() {
            self.period.costs.0[index] += cost;
            self.period.weighted_rates[index] += cost as f32 * meter.cost_rates[index];
        }
    }

    pub fn record_worker_waits(&mut self, waits: WorkerWaits, now: MonotonicTime) {
        self.finish_due_period(now);
        let WorkerWaits { inbox, windows } = &mut self.period.worker_waits;
        inbox.add_total(waits.inbox);
        windows.iter_mut().zip(waits.windows).for_each(|(total, waits)| total.add_total(waits));
    }

    fn finish_due_period(&mut self, now: MonotonicTime) {
        let (tuning, duration) = (&self.tuning, now - self.period.start_time);
        if duration < tuning.period {
            return;
        }
        if duration > tuning.get_max_period() {
            self.resume_time = now;
        }
        let Period {
            mut input_delays,
            costs,
            weighted_rates,
            worker_waits,
            low_priority_rate,
            has_higher_priority,
            ..
        } = mem::replace(&mut self.period, Period { start_time: now, ..Period::default() });
        // The median ignores the clients whose own links are slow.
        let input_delay = match input_delays.len() {
            0 => Duration::ZERO,
            count => *input_delays.select_nth_unstable(count / 2).1,
        };
        for (index, rate) in self.busy_rates.iter_mut().enumerate() {
            *rate = (*rate * DECAY).max(weighted_rates[index] / costs.0[index].max(1) as f32);
        }
        let message_cost = Cost(costs.0.iter().sum::<u64>() / input_delays.len().max(1) as u64);
        let (target, max_rate) = (
            tuning.compute_input_target(message_cost),
            (0..CreditClass::COUNT)
                .map(|index| self.busy_rates[index] / get_weight(index) as f32)
                .fold(0.0, f32::max),
        );
        self.input_controller.update_limit(tuning, input_delay, target, max_rate);

        let worker_delays = worker_waits.windows.map(|window| {
            (worker_waits.inbox.compute_mean() + window.compute_mean()).min(now - self.resume_time)
        });
        for (index, controller) in self.worker_controllers.iter_mut().enumerate() {
            let (delay, rate) = (worker_delays[index], self.busy_rates[index]);
            controller.update_limit(tuning, delay, tuning.get_worker_target(), rate);
        }

        // One slow period is a stall of the machine, after which pacing would only prolong the delay.
        let standing_delay =
            mem::replace(&mut self.previous_input_delay, input_delay).min(input_delay);
        let queue_delay = input_delay + worker_delays[0].min(worker_delays[1]);
        self.low_priority_rate = low_priority_rate.max(self.low_priority_rate * DECAY);
        let imposed_delay = if has_higher_priority {
            input_delay + worker_delays[0].max(worker_delays[1])
        } else {
            Duration::ZERO
        };
        let target = tuning.get_low_priority_target();
        self.low_priority_controller.update_limit(
            tuning,
            imposed_delay,
            target,
            self.low_priority_rate,
        );
        let decay = |delay: Duration| {
            Some(delay.mul_f32(DECAY)).filter(|it| *it > tuning.period / 100).unwrap_or_default()
        };
        self.credit = Credit {
            queue_delay: queue_delay.max(decay(self.credit.queue_delay)),
            max_send_delay: (tuning.compute_max_send_delay(standing_delay))
                .max(decay(self.credit.max_send_delay)),
            limits: std::array::from_fn(|index| {
                let input_limit =
                    self.input_controller.get_limit().map(|it| Cost(it.0 * get_weight(index)));
                let worker_limit =
                    self.worker_controllers.get(index).and_then(Controller::get_limit);
                input_limit.into_iter().chain(worker_limit).min()
            }),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT_CLOCK_OFFSET_US: u64 = 77_000_000_000;
    const MESSAGE_COST: u64 = Cost::of_gets(100).0;

    #[derive(Default)]
    struct TestStore {
        issuer: CreditIssuer,
        meter: ConnectionMeter,
        /// Each sends one get in every period.
        light_meters: Vec<ConnectionMeter>,
        is_idle: bool,
        now: MonotonicTime,
    }

    impl TestStore {
        /// Receives one message from each connection in each period, which has waited for `delay_ms`.
        fn run_periods(&mut self, period_count: u32, delay_ms: u64) -> Credit {
            for _ in 0..period_count {
                self.now = self.now + self.issuer.tuning.period;
                let send_time =
                    MonotonicTime(self.now.0 + CLIENT_CLOCK_OFFSET_US - delay_ms * 1000);
                let light_messages =
                    self.light_meters.iter_mut().map(|it| (it, Cost::of_gets(1).0));
                for (meter, cost) in light_messages.chain([(&mut self.meter, MESSAGE_COST)]) {
                    let (costs, drain_time) = (
                        ClassCosts([cost, 0, 0]),
                        MonotonicTime(self.now.0 * u64::from(self.is_idle)),
                    );
                    self.issuer.record_message(meter, costs, send_time, drain_time, self.now);
                }
            }
            self.issuer.get_credit(self.meter.priority)
        }
    }

    #[test]
    fn standing_delay_limits_the_credit_until_it_ends() {
        let mut store = TestStore::default();
        assert_eq!(store.run_periods(20, 0), Credit::default());
        assert_eq!(store.run_periods(2, 500).limits, [None; 3]);
        let first_limit = store.run_periods(2, 500).limits[0].unwrap();
        assert!(store.run_periods(5, 500).limits[0].unwrap() < first_limit);
        assert_eq!(store.run_periods(100, 0), Credit::default());
    }

    #[test]
    fn short_delay_or_one_slow_period_delays_no_message() {
        let mut store = TestStore::default();
        store.run_periods(2, 0);
        for (period_count, delay_ms) in [(20, 9), (1, 90), (1, 9), (1, 9)] {
            assert_eq!(store.run_periods(period_count, delay_ms).max_send_delay, Duration::ZERO);
        }
        assert!(!store.run_periods(3, 90).max_send_delay.is_zero());
    }

    #[test]
    fn light_connections_leave_the_first_limit_near_the_rate_of_a_busy_one() {
        let mut store = TestStore::default();
        store.light_meters.resize_with(50, ConnectionMeter::default);
        store.run_periods(20, 0);
        assert!(store.run_periods(4, 1000).limits[0].unwrap().0 > 2 * MESSAGE_COST);
    }

    #[test]
    fn short_delay_limits_only_low_priority_and_only_beside_another() {
        let mut store =
            TestStore { meter: ConnectionMeter::new(Priority::Low), ..TestStore::default() };
        store.run_periods(2, 0);
        assert_eq!(store.run_periods(10, 50).limits, [None; 3]);
        store.light_meters.resize_with(1, ConnectionMeter::default);
        store.run_periods(1, 0);
        assert!(store.run_periods(10, 50).limits.iter().all(Option::is_some));
        assert_eq!(store.issuer.get_credit(Priority::Normal).limits, [None; 3]);
    }

    #[test]
    fn path_that_becomes_longer_is_no_queue_delay() {
        let mut store = TestStore { is_idle: true, ..TestStore::default() };
        store.run_periods(20, 0);
        assert_eq!(store.run_periods(1, 900), Credit::default());
        store.is_idle = false;
        assert_eq!(store.run_periods(20, 900), Credit::default());
    }

    #[test]
    fn pause_of_the_store_is_no_queue_delay() {
        let mut store = TestStore::default();
        store.run_periods(20, 0);
        store.now = store.now + Duration::from_secs(12);
        let credit = store.run_periods(3, 12_000);
        assert_eq!(credit.limits, [None; 3]);
        assert!(credit.queue_delay <= 2 * store.issuer.tuning.period, "{credit:?}");
    }
}
