//! Applies the [`BatchingRule`] to a node's workers, its log, its peer links and its clients' streams.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use procfs::{CurrentSI, KernelStats};
use strum::{EnumCount, EnumIter, IntoEnumIterator};
use torpor_flow::{BatchingLimits, BatchingRule};

use crate::metrics::{Metric, Metrics};

const UPDATE_PERIOD: Duration = Duration::from_millis(100);
/// With fewer, each request waits for the previous one, so a delay would merge nothing.
const MIN_INPUTS_PER_BATCH: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq, EnumCount, EnumIter)]
pub enum BatchKind {
    Worker,
    LogSync,
    PeerPacket,
    ClientPacket,
}

impl BatchKind {
    fn get_metric(self) -> Metric {
        match self {
            Self::Worker => Metric::WorkerBatches,
            Self::LogSync => Metric::LogSyncs,
            Self::PeerPacket => Metric::PeerSocketWrites,
            Self::ClientPacket => Metric::DirectBatches,
        }
    }

    /// A transaction crosses about ten peer links in a row, and its client's stream two to four times.
    fn get_limits(self) -> BatchingLimits {
        let (max_interval_ms, min_batches_per_core_second, target_utilization) = match self {
            Self::Worker => (2, 250.0, 0.4),
            Self::LogSync => (6, 60.0, 0.4),
            Self::PeerPacket => (8, 450.0, 0.4),
            Self::ClientPacket => (100, 900.0, 0.65),
        };
        BatchingLimits {
            max_interval: Duration::from_millis(max_interval_ms),
            min_batches_per_core_second,
            target_utilization,
        }
    }
}

/// For each kind, the least time between two batches of one thread or connection, in microseconds.
#[derive(Default)]
pub struct BatchIntervals([AtomicU32; BatchKind::COUNT]);

impl BatchIntervals {
    pub fn get_interval(&self, kind: BatchKind) -> Duration {
        Duration::from_micros(self.0[kind as usize].load(Relaxed).into())
    }

    /// Sleeps until the batch after the one that began at `start_time` is due.
    pub fn wait_for_next_batch(&self, kind: BatchKind, start_time: Instant) {
        if let Some(remaining) = self.get_interval(kind).checked_sub(start_time.elapsed()) {
            std::thread::sleep(remaining);
        }
    }

    pub async fn follow_load(self: Arc<Self>, metrics: Arc<Metrics>, min_peer_interval: Duration) {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from) as f64;
        let mut rules = Vec::from_iter(
            BatchKind::iter().map(|kind| (kind, BatchingRule::new(kind.get_limits()))),
        );
        let read_counts =
            || Vec::from_iter(BatchKind::iter().map(|kind| metrics.get_value(kind.get_metric())));
        let mut cpu_ticks = CpuTicks::default();
        loop {
            let (start, start_counts) = (Instant::now(), read_counts());
            let start_input_count = metrics.get_value(Metric::WorkerInputs);
            tokio::time::sleep(UPDATE_PERIOD).await;
            let core_seconds = start.elapsed().as_secs_f64() * core_count;
            let utilization = LazyCell::new(|| cpu_ticks.measure_utilization());
            let counts = Vec::from_iter(
                read_counts().iter().zip(start_counts).map(|(end, start)| end - start),
            );
            let input_count = metrics.get_value(Metric::WorkerInputs) - start_input_count;
            let is_sequential =
                input_count < MIN_INPUTS_PER_BATCH * counts[BatchKind::Worker as usize];
            for ((kind, rule), count) in rules.iter_mut().zip(counts) {
                let batch_rate = if is_sequential { 0.0 } else { count as f64 / core_seconds };
                let mut interval = rule.update_interval(batch_rate, || *utilization);
                if *kind == BatchKind::PeerPacket {
                    interval = interval.max(min_peer_interval);
                }
                self.0[*kind as usize].store(interval.as_micros() as u32, Relaxed);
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
