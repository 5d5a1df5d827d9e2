//! Short overloads among the faults, and a long one after them, in the runs with scaled limits.

use std::time::Duration;

use strum::VariantArray;

use super::workload::OPERATION_CLIENT_COUNT;
use crate::checker::Violation;
use crate::checker::recovery::check_recovery;
use crate::cluster::{Cluster, LoadKind, Pending};
use crate::config::OVERLOAD_CPU_SLOWDOWN;
use crate::history::LoadRecord;
use crate::random::Random;
use crate::time::VirtualTime;

const BURST_KINDS: [LoadKind; 6] = [
    LoadKind::Get,
    LoadKind::Scan,
    LoadKind::Put,
    LoadKind::CrossRegionPut,
    LoadKind::WidePut,
    LoadKind::LargePut,
];
const BURST_DURATION: Duration = Duration::from_millis(300);
const SLOWDOWN_DURATION: Duration = Duration::from_secs(2);
/// Longer than the bound of P4.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);

pub(super) struct Overloads {
    random: Random,
    next_burst: VirtualTime,
    slowdown_end: VirtualTime,
    in_progress: Vec<Pending<LoadRecord>>,
}

impl Overloads {
    pub fn draw(mut random: Random, cluster: &Cluster) -> Self {
        let next_burst = match cluster.environment.config.has_scaled_limits() {
            true => cluster.get_time() + random.draw_log_uniform_ms(2000, 32_000),
            false => VirtualTime::MAX,
        };
        Self { random, next_burst, slowdown_end: VirtualTime::MAX, in_progress: Vec::new() }
    }

    /// Starts or ends a burst if that is due, and returns the time of the next such step.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        let now = cluster.get_time();
        if self.slowdown_end <= now {
            (cluster.environment.cpu_slowdown, self.slowdown_end) = (1, VirtualTime::MAX);
        }
        if self.next_burst <= now {
            cluster.environment.cpu_slowdown = OVERLOAD_CPU_SLOWDOWN;
            let kind = self.random.choose(&BURST_KINDS);
            self.in_progress.extend(cluster.start_excess_load(&[kind], BURST_DURATION));
            self.slowdown_end = now + SLOWDOWN_DURATION;
            self.next_burst = now + self.random.draw_log_uniform_ms(4000, 32_000);
        }
        self.next_burst.min(self.slowdown_end)
    }

    /// Waits for the bursts and for the recovery from the faults, and then runs the long overload.
    pub fn finish(mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        cluster.environment.cpu_slowdown = 1;
        cluster.finish_load(self.in_progress);
        if cluster.environment.config.has_scaled_limits() {
            check_recovery(cluster)?;
            let consumer = self.random.choose(&cluster.get_clients()[OPERATION_CLIENT_COUNT..]);
            cluster.start_consumer(consumer, Default::default());
            let kinds = [(); 2].map(|()| self.random.choose(LoadKind::VARIANTS));
            cluster.run_overload(&kinds[..self.random.draw_usize(1, 2)], OVERLOAD_DURATION);
        }
        Ok(())
    }
}
