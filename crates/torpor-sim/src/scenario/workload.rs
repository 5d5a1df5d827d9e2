//! Open-loop client traffic, with idle phases.

use std::time::Duration;

use strum::VariantArray;
use torpor_proto::NodeId;

use super::Profile;
use super::operations::{KeySpace, OperationGenerator, OperationKind};
use crate::cluster::{Cluster, Pending};
use crate::node::AnySession;
use crate::random::Random;
use crate::time::VirtualTime;

/// Arrivals beyond this many unfinished operations are skipped.
const MAX_OPERATIONS_IN_PROGRESS: usize = 40;
/// The clients that run operations. The others run consumers.
pub(super) const OPERATION_CLIENT_COUNT: usize = 3;

pub(super) struct Workload {
    random: Random,
    generator: OperationGenerator,
    kinds: Vec<(OperationKind, u32)>,
    /// Clients, and in some runs stores, as they serve the public API.
    nodes: Vec<NodeId>,
    mean_interval: Duration,
    idle_phase_percent: u32,
    /// An idle phase has reads, but no writes.
    is_idle: bool,
    phase_end: VirtualTime,
    next_arrival: VirtualTime,
    in_progress: Vec<Pending<()>>,
}

impl Workload {
    pub fn draw(mut random: Random, cluster: &Cluster, profile: Profile) -> Self {
        let mut nodes = cluster.get_clients()[..OPERATION_CLIENT_COUNT].to_vec();
        if random.draw_bool(30) {
            nodes.extend(cluster.get_stores().iter());
        }
        let mut kinds = random.draw_swarm(OperationKind::VARIANTS);
        kinds.extend([(OperationKind::Get, 2), (OperationKind::Put, 2)]);
        let key_space = KeySpace::draw(&mut random, cluster.get_regions(), profile);
        Self {
            generator: OperationGenerator::new(
                random.fork(),
                key_space,
                cluster.creation_ts,
                profile,
            ),
            kinds,
            nodes,
            mean_interval: Duration::from_millis(random.choose(&[30, 60, 120, 500])),
            idle_phase_percent: random.choose(&[0, 20, 50]),
            is_idle: false,
            phase_end: cluster.get_time(),
            next_arrival: cluster.get_time(),
            in_progress: Vec::new(),
            random,
        }
    }

    /// Starts the operations that are due, and returns the time of the next one.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        let now = cluster.get_time();
        if self.phase_end <= now {
            self.is_idle = self.random.draw_bool(self.idle_phase_percent);
            self.phase_end = now + self.random.draw_log_uniform_ms(3000, 12_000);
        }
        while self.next_arrival <= now {
            self.start_operation(cluster);
            // Most operations come in bursts, since only those that overlap can race.
            let is_burst = self.random.draw_bool(75);
            let max_interval =
                if is_burst { Duration::from_millis(4) } else { 8 * self.mean_interval };
            self.next_arrival = now + self.random.draw_duration(max_interval);
        }
        self.next_arrival
    }

    fn start_operation(&mut self, cluster: &mut Cluster) {
        self.in_progress.retain(|pending| !pending.has_ended());
        let kind = self.random.choose_weighted(&self.kinds);
        if self.in_progress.len() >= MAX_OPERATIONS_IN_PROGRESS || (self.is_idle && kind.is_write())
        {
            return;
        }
        let node = self.random.choose(&self.nodes);
        let operation = self.generator.draw_operation(kind, cluster);
        let timeout = self.random.draw_log_uniform_ms(50, 3200);
        self.in_progress.extend(match cluster.create_session(node) {
            Some(AnySession::Client(session)) => {
                Some(cluster.spawn_future(node, operation.run(session.with_timeout(timeout))))
            }
            Some(AnySession::Store(session)) => {
                Some(cluster.spawn_future(node, operation.run(session.with_timeout(timeout))))
            }
            None => None,
        });
    }

    /// Lets time pass until every operation has ended.
    pub fn finish(self, cluster: &mut Cluster) {
        for pending in self.in_progress {
            cluster.wait_for_task(pending);
        }
    }
}
