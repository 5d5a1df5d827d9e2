//! Decides when a shard starts its operations.

use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use torpor_proto::cpu_cache;

use crate::future_pool::FuturePool;
use crate::generator::Operation;
use crate::shard::Shard;
use crate::store::Store;
use crate::timer::PreciseTimer;
use crate::workload::Burst;

/// Bounds a shard's memory when the store stalls. Further arrivals count as errors.
pub const MAX_IN_FLIGHT_COUNT: u32 = 1 << 16;
/// The shortest time between two timer wake-ups, which cost tens of microseconds each. The delay
/// counts as latency.
const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(100);
/// A thread with at least `BUSY_RATE` would otherwise spend most of its time on wake-ups.
const BUSY_WAKE_INTERVAL: Duration = Duration::from_micros(400);
const BUSY_RATE: f64 = 8000.0;
/// A thread is saturated if this many wake-ups in a row each find over `MAX_DUE_COUNT` arrivals. It then
/// starts only the newest of them, since its run queue would add seconds to each operation's latency.
const SATURATED_WAKE_COUNT: u32 = 3;
const MAX_DUE_COUNT: f64 = 2048.0;

#[derive(Clone, Copy, Debug)]
pub enum Load {
    /// Poisson arrivals at `rate` operations per second, whatever the store's latency.
    Open { rate: f64 },
    /// `concurrency` callers that each start an operation when their previous one has finished.
    Closed { concurrency: usize },
}

impl Load {
    /// Returns the share of part `index` out of `count`.
    pub fn divide(self, index: usize, count: usize) -> Self {
        match self {
            Self::Open { rate } => Self::Open { rate: rate / count as f64 },
            Self::Closed { concurrency } => {
                Self::Closed { concurrency: (concurrency + index) / count }
            }
        }
    }
}

#[derive(Clone, Copy)]
pub struct Schedule {
    pub load: Load,
    pub burst: Option<Burst>,
    pub start_time: Instant,
    pub duration: Duration,
}

/// An operation that is due.
struct Arrival {
    client_index: usize,
    operation: Operation,
    scheduled_time: Instant,
}

/// Starts a shard's operations in batches, so that the cache misses of their rows overlap.
struct Launcher<'a, S, F, C> {
    shard: &'a Shard<S>,
    pool: FuturePool<F>,
    create_future: C,
    batch: Vec<Arrival>,
    arrival_count: usize,
}

impl<S: Store, F: Future<Output = ()>, C: Fn(Arrival) -> F> Launcher<'_, S, F, C> {
    /// Draws the operation that is due at `offset` from the start of the load.
    fn draw_operation(&self, offset: Duration) -> Operation {
        let Shard { context, operation_rng, .. } = self.shard;
        context.generator.draw_operation(offset, &mut operation_rng.borrow_mut())
    }

    fn add_operation(&mut self, operation: Operation, scheduled_time: Instant) {
        if let Some(row) = operation.find_row() {
            self.shard.context.checker.prefetch_row(row);
        }
        self.batch.push(Arrival { client_index: self.arrival_count, operation, scheduled_time });
        self.arrival_count += 1;
        if self.batch.len() == cpu_cache::BATCH_LENGTH {
            self.start_batch();
        }
    }

    fn start_batch(&mut self) {
        for arrival in self.batch.drain(..) {
            if self.pool.count_pending() < MAX_IN_FLIGHT_COUNT as usize {
                self.pool.start_future(|| (self.create_future)(arrival));
            } else {
                let message =
                    format_args!("a load thread has {MAX_IN_FLIGHT_COUNT} operations in flight");
                self.shard.recorder.lock().record_error("not_sent".into(), &message);
            }
        }
    }

    async fn run_open_loop(&mut self, schedule: Schedule, rate: f64) -> Result<()> {
        let (Schedule { start_time, duration, burst, .. }, shard) = (schedule, self.shard);
        let draw_next =
            |previous| draw_arrival(previous, rate, burst, &mut shard.operation_rng.borrow_mut());
        let (mut timer, mut arrival) = (PreciseTimer::new()?, draw_next(Duration::ZERO));
        let wake_interval = if rate < BUSY_RATE { MIN_WAKE_INTERVAL } else { BUSY_WAKE_INTERVAL };
        let (mut wake_offset, mut late_wake_count) = (Duration::ZERO, 0);
        while arrival < duration {
            if shard.context.is_load_stopped.load(Ordering::Relaxed) {
                return Ok(());
            }
            let wake_time = start_time + arrival.max(wake_offset + wake_interval);
            self.pool.run_until(timer.sleep_until(wake_time)).await?;
            wake_offset = start_time.elapsed();
            // Every due arrival starts or is refused now. With a limit per wake-up, a saturated thread
            // would fall behind its schedule and offer less than `rate`.
            let is_late =
                |arrival| wake_offset.saturating_sub(arrival).as_secs_f64() * rate > MAX_DUE_COUNT;
            late_wake_count = if is_late(arrival) { late_wake_count + 1 } else { 0 };
            let mut due_count = 0;
            while arrival < wake_offset.min(duration) {
                let operation = self.draw_operation(arrival);
                if late_wake_count >= SATURATED_WAKE_COUNT && is_late(arrival) {
                    let message = "a load thread is saturated; raise --threads";
                    shard.recorder.lock().record_error("not_sent".into(), &message);
                } else {
                    self.add_operation(operation, start_time + arrival);
                }
                due_count += 1;
                arrival = draw_next(arrival);
            }
            self.start_batch();
            shard.recorder.lock().counts.arrivals += due_count;
        }
        Ok(self.pool.run_until(timer.sleep_until(start_time + duration)).await?)
    }

    async fn run_closed_loop(&mut self, schedule: Schedule, concurrency: usize) {
        while let elapsed = schedule.start_time.elapsed()
            && elapsed < schedule.duration
            && concurrency > 0
        {
            for _ in self.pool.count_pending()..concurrency {
                self.add_operation(self.draw_operation(elapsed), schedule.start_time + elapsed);
            }
            self.start_batch();
            // Operations that fail without waiting must not starve the thread.
            tokio::task::coop::consume_budget().await;
            if self.pool.count_pending() == concurrency {
                self.pool.poll_woken().await;
            }
        }
    }
}

/// Returns when every operation has finished, with the time from the start until the last was sent.
pub async fn run_schedule<S: Store>(shard: Rc<Shard<S>>, schedule: Schedule) -> Result<Duration> {
    let (shard, clients) = (&*shard, &*shard.get_clients());
    let create_future = |Arrival { client_index, operation, scheduled_time }| {
        shard.execute(&clients[client_index % clients.len()], operation, scheduled_time)
    };
    let (pool, batch) = (FuturePool::new(), Vec::new());
    let mut launcher = Launcher { shard, pool, create_future, batch, arrival_count: 0 };
    let sending_duration = match schedule.load {
        Load::Open { rate } => {
            launcher.run_open_loop(schedule, rate).await?;
            schedule.start_time.elapsed()
        }
        Load::Closed { concurrency } => {
            ensure!(
                concurrency <= MAX_IN_FLIGHT_COUNT as usize,
                "a load thread would have {concurrency} callers, above the limit of {MAX_IN_FLIGHT_COUNT}; raise --threads"
            );
            launcher.run_closed_loop(schedule, concurrency).await;
            schedule.duration
        }
    };
    while launcher.pool.count_pending() > 0 {
        launcher.pool.poll_woken().await;
    }
    Ok(sending_duration)
}

/// Returns the arrival after `previous`. Bursts use thinning: candidates arrive at the burst rate,
/// and one outside a burst is kept with probability `1 / factor`.
fn draw_arrival(
    previous: Duration,
    rate: f64,
    burst: Option<Burst>,
    rng: &mut SmallRng,
) -> Duration {
    let peak_rate = rate * burst.map_or(1.0, |burst| burst.factor);
    let mut arrival = previous;
    loop {
        arrival += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / peak_rate);
        let Some(Burst { period, duration, factor }) = burst else { return arrival };
        let is_in_burst = arrival.as_nanos() % period.as_nanos() >= (period - duration).as_nanos();
        if is_in_burst || rng.random_bool(1.0 / factor) {
            return arrival;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn arrivals_follow_the_rate_and_the_burst() {
        let burst =
            Burst { period: Duration::from_secs(2), duration: Duration::from_secs(1), factor: 4.0 };
        let mut rng = SmallRng::seed_from_u64(1);
        for (burst, expected_counts) in
            [(None, [10_000; 4]), (Some(burst), [10_000, 40_000, 10_000, 40_000])]
        {
            let mut counts = [0u32; 4];
            let mut arrival = Duration::ZERO;
            while let Some(count) = counts.get_mut(arrival.as_secs() as usize) {
                *count += 1;
                arrival = draw_arrival(arrival, 10_000.0, burst, &mut rng);
            }
            for (count, expected) in counts.into_iter().zip(expected_counts) {
                assert!(count.abs_diff(expected) < 5 * expected.isqrt(), "{counts:?}");
            }
        }
    }
}
