//! Applies the [`BatchingRule`] to a node's peer links, and to its clients' streams.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use procfs::{CurrentSI, KernelStats};
use torpor_flow::BatchingRule;

use crate::metrics::{Metric, Metrics};

const UPDATE_PERIOD: Duration = Duration::from_millis(100);
/// A transaction crosses about ten peer links in a row, and its client's stream two to four times.
const MAX_PEER_INTERVAL: Duration = Duration::from_millis(8);
const MAX_CLIENT_INTERVAL: Duration = Duration::from_millis(100);

/// The least time between two packets of one connection, in microseconds.
#[derive(Default)]
pub struct SendIntervals {
    peer_us: AtomicU32,
    client_us: AtomicU32,
}

impl SendIntervals {
    pub fn get_peer_interval(&self) -> Duration {
        Duration::from_micros(self.peer_us.load(Relaxed).into())
    }

    pub fn get_client_interval(&self) -> Duration {
        Duration::from_micros(self.client_us.load(Relaxed).into())
    }

    pub async fn follow_load(self: Arc<Self>, metrics: Arc<Metrics>, min_peer_interval: Duration) {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let create_rule = |max_interval| BatchingRule::new(max_interval, core_count);
        let mut connection_kinds = [
            (
                &self.peer_us,
                min_peer_interval,
                create_rule(MAX_PEER_INTERVAL),
                Metric::PeerSocketWrites,
                0,
            ),
            (
                &self.client_us,
                Duration::ZERO,
                create_rule(MAX_CLIENT_INTERVAL),
                Metric::DirectBatches,
                0,
            ),
        ];
        let mut cpu_ticks = CpuTicks::default();
        loop {
            let start = Instant::now();
            tokio::time::sleep(UPDATE_PERIOD).await;
            let utilization = LazyCell::new(|| cpu_ticks.measure_utilization());
            for (interval_us, min_interval, rule, metric, packet_count) in &mut connection_kinds {
                let previous_count = std::mem::replace(packet_count, metrics.get_value(*metric));
                let packet_rate =
                    (*packet_count - previous_count) as f64 / start.elapsed().as_secs_f64();
                let interval =
                    rule.update_interval(packet_rate, || *utilization).max(*min_interval);
                interval_us.store(interval.as_micros() as u32, Relaxed);
            }
        }
    }
}

/// The kernel's totals for the cores that this process may use. They include the work that the
/// machine does on the process's packets, which the process's own CPU time lacks.
#[derive(Default)]
struct CpuTicks {
    busy: u64,
    idle: u64,
}

impl CpuTicks {
    fn read() -> anyhow::Result<Self> {
        let (allowed_cores, mut ticks) =
            (rustix::thread::sched_getaffinity(None)?, Self::default());
        for (index, time) in KernelStats::current()?.cpu_time.iter().enumerate() {
            if allowed_cores.is_set(index) {
                let other_ticks: u64 =
                    [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
                ticks.busy += time.user + time.nice + time.system + other_ticks;
                ticks.idle += time.idle + time.iowait.unwrap_or(0);
            }
        }
        Ok(ticks)
    }

    /// Returns the busy share since the previous call, or 0 if the kernel does not tell.
    fn measure_utilization(&mut self) -> f64 {
        let previous = std::mem::replace(self, Self::read().unwrap_or_default());
        let (busy, idle) =
            (self.busy.saturating_sub(previous.busy), self.idle.saturating_sub(previous.idle));
        busy as f64 / (busy + idle).max(1) as f64
    }
}
