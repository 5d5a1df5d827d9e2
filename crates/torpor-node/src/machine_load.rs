//! How scarce CPU time is on a node's machine, and what a packet costs there.

use std::time::Duration;

/// Above this, a pause would no longer follow the overhead.
const MAX_UTILIZATION: f32 = 0.85;
/// Beyond this, the other work on the machine is not for this process's packets.
const MAX_EXTERNAL_PACKET_COST: Duration = Duration::from_micros(250);

/// What has happened on the cores that a process may use, during one period.
pub struct CpuUsage {
    pub core_count: usize,
    pub busy_time: Duration,
    pub idle_time: Duration,
    pub process_time: Duration,
    /// The process's writes to sockets that lead to other machines.
    pub remote_write_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MachineLoad {
    pub utilization: f32,
    /// What interrupts, tunnels and proxies spend on one packet and its answer, outside the process.
    pub external_packet_cost: Duration,
}

impl MachineLoad {
    pub const MEASUREMENT_PERIOD: Duration = Duration::from_millis(250);

    pub fn from_usage(usage: &CpuUsage, loop_count: usize) -> Self {
        let total_time = (usage.busy_time + usage.idle_time).max(Duration::from_micros(1));
        let external_cost = (usage.busy_time.saturating_sub(usage.process_time))
            .checked_div(usage.remote_write_count.try_into().unwrap_or(u32::MAX))
            .unwrap_or_default();
        // That work runs on any core, so it weighs less where a loop has more than the usual two.
        let weight = (2.0 * loop_count as f32 / usage.core_count as f32).min(1.0);
        Self {
            utilization: usage.busy_time.div_duration_f32(total_time),
            external_packet_cost: external_cost.min(MAX_EXTERNAL_PACKET_COST).mul_f32(weight),
        }
    }

    pub(crate) fn get_idle_share(self) -> f32 {
        1.0 - self.utilization.min(MAX_UTILIZATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Half of every core is busy for a second, and the process takes 0.4 s.
    fn measure_cost_us(core_count: usize, remote_write_count: u64) -> u128 {
        let busy_time = Duration::from_millis(500) * core_count as u32;
        let process_time = Duration::from_millis(400);
        let usage = CpuUsage {
            core_count,
            busy_time,
            idle_time: busy_time,
            process_time,
            remote_write_count,
        };
        let load = MachineLoad::from_usage(&usage, 1);
        assert_eq!(load.utilization, 0.5);
        (load.external_packet_cost.as_nanos() + 500) / 1000
    }

    #[test]
    fn time_outside_the_process_counts_only_for_remote_packets_on_a_small_machine() {
        assert_eq!(measure_cost_us(2, 5000), 120);
        assert_eq!(measure_cost_us(2, 10), 250);
        assert_eq!(measure_cost_us(2, 0), 0);
        assert_eq!(measure_cost_us(100, 5000), 5);
    }
}
