//! Decides when a shard starts its operations.

use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use tokio::task::JoinSet;

use crate::shard::Shard;
use crate::store::Store;
use crate::timer::PreciseTimer;
use crate::worker_pool::{Arrival, WorkerPool};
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

/// Returns when every operation has finished, with the time from the start until the last was sent.
pub async fn run_schedule<S: Store>(shard: Rc<Shard<S>>, schedule: Schedule) -> Result<Duration> {
    match schedule.load {
        Load::Open { rate } => {
            let mut pool = WorkerPool::new(shard.clone());
            start_arrivals(&shard, &mut pool, schedule, rate).await?;
            let sending_duration = schedule.start_time.elapsed();
            pool.finish_operations().await.map(|()| sending_duration)
        }
        Load::Closed { concurrency } => {
            ensure!(
                concurrency <= MAX_IN_FLIGHT_COUNT as usize,
                "a load thread would have {concurrency} callers, above the limit of {MAX_IN_FLIGHT_COUNT}; raise --threads"
            );
            let mut callers = JoinSet::new();
            for caller_index in 0..concurrency {
                callers.spawn_local(run_caller(shard.clone(), schedule, caller_index));
            }
            callers.join_all().await;
            Ok(schedule.duration)
        }
    }
}

async fn start_arrivals<S: Store>(
    shard: &Shard<S>,
    pool: &mut WorkerPool<S>,
    schedule: Schedule,
    rate: f64,
) -> Result<()> {
    let Schedule { start_time, duration, burst, .. } = schedule;
    let mut timer = PreciseTimer::new()?;
    let mut arrival =
        draw_arrival(Duration::ZERO, rate, burst, &mut shard.operation_rng.borrow_mut());
    let wake_interval = if rate < BUSY_RATE { MIN_WAKE_INTERVAL } else { BUSY_WAKE_INTERVAL };
    let mut wake_offset = Duration::ZERO;
    let (mut client_index, mut late_wake_count) = (0, 0);
    while arrival < duration {
        if shard.context.is_load_stopped.load(Ordering::Relaxed) {
            return Ok(());
        }
        timer.sleep_until(start_time + arrival.max(wake_offset + wake_interval)).await?;
        wake_offset = start_time.elapsed();
        let rng = &mut *shard.operation_rng.borrow_mut();
        // Every due arrival starts or is refused now. With a limit per wake-up, a saturated thread
        // would fall behind its schedule and offer less than `rate`.
        let is_late =
            |arrival| wake_offset.saturating_sub(arrival).as_secs_f64() * rate > MAX_DUE_COUNT;
        late_wake_count = if is_late(arrival) { late_wake_count + 1 } else { 0 };
        let first_client_index = client_index;
        while arrival < wake_offset.min(duration) {
            let operation = shard.context.generator.draw_operation(arrival, rng);
            let scheduled_time = start_time + arrival;
            if late_wake_count >= SATURATED_WAKE_COUNT && is_late(arrival) {
                let message = "a load thread is saturated; raise --threads";
                shard.recorder.lock().record_error("not_sent".into(), &message);
            } else {
                if let Some(row) = operation.find_row() {
                    shard.context.checker.prefetch_row(row);
                }
                pool.start_operation(Arrival { client_index, operation, scheduled_time });
            }
            client_index += 1;
            arrival = draw_arrival(arrival, rate, burst, rng);
        }
        shard.recorder.lock().counts.arrivals += (client_index - first_client_index) as u64;
    }
    Ok(timer.sleep_until(start_time + duration).await?)
}

async fn run_caller<S: Store>(shard: Rc<Shard<S>>, schedule: Schedule, caller_index: usize) {
    while let elapsed = schedule.start_time.elapsed()
        && elapsed < schedule.duration
    {
        let operation =
            shard.context.generator.draw_operation(elapsed, &mut shard.operation_rng.borrow_mut());
        shard.execute(caller_index, operation, schedule.start_time + elapsed).await;
        // An operation that fails without waiting must not starve the thread.
        tokio::task::coop::consume_budget().await;
    }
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
