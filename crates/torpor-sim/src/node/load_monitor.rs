//! Measures the [`MachineLoad`] of a process from the CPU time that its threads are charged.

use std::time::Duration;

use torpor_node::{CpuUsage, MachineLoad};
use torpor_proto::MonotonicTime;

#[derive(Default)]
pub(super) struct LoadMonitor {
    load: MachineLoad,
    core_count: usize,
    period_start: MonotonicTime,
    /// Charged, and not yet counted in the utilization of any period.
    cpu_time: Duration,
}

impl LoadMonitor {
    pub fn new(core_count: usize) -> Self {
        Self { core_count, ..Self::default() }
    }

    /// Ends the periods up to `now`, so it needs no timer.
    pub fn measure_load(&mut self, now: MonotonicTime) -> MachineLoad {
        while self.period_start + MachineLoad::MEASUREMENT_PERIOD <= now {
            let capacity = MachineLoad::MEASUREMENT_PERIOD * self.core_count as u32;
            let busy_time = self.cpu_time.min(capacity);
            let usage = CpuUsage {
                core_count: self.core_count,
                busy_time,
                idle_time: capacity - busy_time,
                process_time: busy_time,
                remote_write_count: 0,
            };
            self.load = MachineLoad::from_usage(&usage, self.core_count);
            self.period_start = self.period_start + MachineLoad::MEASUREMENT_PERIOD;
            self.cpu_time -= busy_time;
        }
        self.load
    }

    pub fn record_cpu_time(&mut self, now: MonotonicTime, duration: Duration) {
        self.measure_load(now);
        self.cpu_time += duration;
    }
}
