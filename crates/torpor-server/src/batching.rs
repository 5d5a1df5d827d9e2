//! Applies the [`FlushPolicy`] to a node's workers, its log, its peer links and its clients' streams.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use procfs::{CurrentSI, KernelStats};
use strum::{EnumCount, VariantArray};
pub use torpor_node::BatchKind;
use torpor_node::{FlushPolicy, LoadCounts};

use crate::clock;
use crate::metrics::{Metric, Metrics};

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
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut policy = FlushPolicy::new(
            clock::get_time(),
            read_counts(&metrics),
            core_count,
            min_peer_interval,
        );
        let mut cpu_ticks = CpuTicks::default();
        loop {
            tokio::time::sleep_until(clock::convert_to_instant(policy.poll_timeout()).into()).await;
            let measure_utilization = || cpu_ticks.measure_utilization();
            policy.handle_load(clock::get_time(), read_counts(&metrics), measure_utilization);
            for (interval_us, kind) in self.0.iter().zip(BatchKind::VARIANTS) {
                interval_us.store(policy.get_interval(*kind).as_micros() as u32, Relaxed);
            }
        }
    }
}

fn read_counts(metrics: &Metrics) -> LoadCounts {
    let batch_counts = std::array::from_fn(|index| {
        metrics.get_value(match BatchKind::VARIANTS[index] {
            BatchKind::Worker => Metric::WorkerBatches,
            BatchKind::LogSync => Metric::LogSyncs,
            BatchKind::PeerPacket => Metric::PeerSocketWrites,
            BatchKind::ClientPacket => Metric::DirectBatches,
        })
    });
    LoadCounts { batch_counts, worker_input_count: metrics.get_value(Metric::WorkerInputs) }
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
