//! Measures the [`MachineLoad`] for the event loops.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use torpor_node::{CpuUsage, MachineLoad};

use crate::metrics::{Metric, Metrics};

/// A store with fewer batches in a period has nothing to merge, and does not read the kernel's totals.
const MIN_BATCHES_PER_LOOP: u64 = 25;

#[derive(Default)]
pub struct LoadMonitor {
    utilization_bits: AtomicU32,
    external_packet_cost_ns: AtomicU32,
}

impl LoadMonitor {
    pub fn get_load(&self) -> MachineLoad {
        let cost_ns = self.external_packet_cost_ns.load(Relaxed);
        MachineLoad {
            utilization: f32::from_bits(self.utilization_bits.load(Relaxed)),
            external_packet_cost: Duration::from_nanos(cost_ns.into()),
        }
    }

    /// The load stays zero if the kernel does not tell.
    pub async fn follow_load(self: Arc<Self>, metrics: Arc<Metrics>, loop_count: usize) {
        let mut previous_totals = None;
        loop {
            let start_count = metrics.get_value(Metric::WorkerBatches);
            tokio::time::sleep(MachineLoad::MEASUREMENT_PERIOD).await;
            let batch_count = metrics.get_value(Metric::WorkerBatches) - start_count;
            let is_busy = batch_count >= MIN_BATCHES_PER_LOOP * loop_count as u64;
            let totals = is_busy.then(read_totals).and_then(Result::ok);
            let usage = totals.as_ref().zip(previous_totals).map(subtract_totals);
            let load = usage.map(|it| MachineLoad::from_usage(&it, loop_count)).unwrap_or_default();
            self.utilization_bits.store(load.utilization.to_bits(), Relaxed);
            self.external_packet_cost_ns
                .store(load.external_packet_cost.as_nanos() as u32, Relaxed);
            previous_totals = totals;
        }
    }
}

fn subtract_totals((end, start): (&CpuUsage, CpuUsage)) -> CpuUsage {
    CpuUsage {
        core_count: end.core_count,
        busy_time: end.busy_time.saturating_sub(start.busy_time),
        idle_time: end.idle_time.saturating_sub(start.idle_time),
        process_time: end.process_time.saturating_sub(start.process_time),
        remote_write_count: end.remote_write_count - start.remote_write_count,
    }
}

/// Work at a lower priority counts as idle time, since it yields to the loops.
fn read_totals() -> anyhow::Result<CpuUsage> {
    let allowed_cores = rustix::thread::sched_getaffinity(None)?;
    let (mut busy_ticks, mut idle_ticks) = (0, 0);
    for (index, time) in KernelStats::current()?.cpu_time.iter().enumerate() {
        if allowed_cores.is_set(index) {
            let other_ticks: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
            busy_ticks += time.user + time.system + other_ticks;
            idle_ticks += time.idle + time.nice + time.iowait.unwrap_or(0);
        }
    }
    let convert_ticks =
        |ticks: u64| Duration::from_millis(ticks * 1000 / procfs::ticks_per_second());
    Ok(CpuUsage {
        core_count: allowed_cores.count() as usize,
        busy_time: convert_ticks(busy_ticks),
        idle_time: convert_ticks(idle_ticks),
        process_time: clock_gettime(ClockId::ProcessCPUTime).try_into()?,
        remote_write_count: torpor_tls::count_remote_writes(),
    })
}
