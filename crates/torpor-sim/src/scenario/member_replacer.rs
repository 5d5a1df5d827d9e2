//! Replaces placement members, and crashes a participant at a random step of the replacement.

use std::time::Duration;

use torpor_proto::NodeId;

use crate::cluster::{Cluster, Joining};
use crate::fault::{Fault, FaultId};
use crate::random::Random;
use crate::time::VirtualTime;

/// With the successor of a lost member, this keeps node IDs below those of the clients.
const MAX_PLANNED_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct MemberReplacer {
    random: Random,
    /// The remaining replacements of members that have not lost their disks.
    planned_count: usize,
    /// In the other runs the service continues with two members.
    replaces_lost_member: bool,
    next_replacement: VirtualTime,
    joining: Option<Joining>,
    next_crash: Option<VirtualTime>,
    /// Each with the time of its repair.
    crashes: Vec<(FaultId, VirtualTime)>,
}

impl MemberReplacer {
    pub fn draw(mut random: Random, cluster: &Cluster) -> Self {
        let planned_count = random.draw_usize(1, MAX_PLANNED_COUNT);
        Self {
            planned_count: if random.draw_bool(20) { planned_count } else { 0 },
            replaces_lost_member: random.draw_bool(80),
            next_replacement: cluster.get_time() + random.draw_duration(Duration::from_secs(30)),
            joining: None,
            next_crash: None,
            crashes: Vec::new(),
            random,
        }
    }

    /// Returns the time of the next step.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        let now = cluster.get_time();
        self.crashes.extract_if(.., |(_, end)| *end <= now).for_each(|(id, _)| cluster.repair(id));
        if self.next_crash.take_if(|time| *time <= now).is_some() {
            self.crash_member(cluster);
        }
        if let Some(joining) = self.joining.take_if(|joining| joining.has_answer()) {
            cluster.finish_member_join(joining);
            let delay = self.random.draw_log_uniform_ms(1, 1024);
            self.next_crash = self.random.draw_bool(60).then_some(now + delay);
            self.next_replacement = now + self.random.draw_log_uniform_ms(100, 12_800);
        }
        if self.joining.is_none() && !cluster.is_replacing_member() {
            self.joining = self.start_rejoin(cluster).or_else(|| self.start_planned(cluster));
        }
        let is_waiting = self.joining.is_some() || self.planned_count > 0;
        let repair_times = self.crashes.iter().map(|(_, end)| *end);
        let times =
            repair_times.chain(self.next_crash).chain(is_waiting.then(|| now + POLL_INTERVAL));
        times.min().unwrap_or(VirtualTime::MAX)
    }

    /// Runs after the faults have ended.
    pub fn finish(self, cluster: &mut Cluster) {
        if let Some(joining) = self.joining {
            cluster.finish_member_join(joining);
        }
    }

    fn start_rejoin(&self, cluster: &mut Cluster) -> Option<Joining> {
        let lost_member = find_lost_member(cluster).filter(|_| self.replaces_lost_member)?;
        Some(cluster.start_member_rejoin(lost_member))
    }

    fn start_planned(&mut self, cluster: &mut Cluster) -> Option<Joining> {
        if self.planned_count == 0 || cluster.get_time() < self.next_replacement {
            return None;
        }
        self.planned_count -= 1;
        let any_member = self.random.choose(&cluster.get_members().to_vec());
        let leader =
            cluster.get_placement_leader().filter(|id| cluster.get_members().contains(*id));
        let member = self.random.choose(&[any_member, leader.unwrap_or(any_member)]);
        Some(cluster.start_member_replacement(member))
    }

    fn crash_member(&mut self, cluster: &mut Cluster) {
        let members = cluster.get_members().to_vec();
        let any_member = self.random.choose(&members);
        let leader = cluster.get_placement_leader().unwrap_or(any_member);
        let successor = *members.last().expect("the service has members");
        let targets = [vec![any_member], vec![leader], vec![successor], members];
        let is_power_loss = self.random.draw_bool(70);
        for node in self.random.choose(&targets) {
            let end = cluster.get_time() + self.random.draw_log_uniform_ms(50, 6400);
            self.crashes.push((cluster.inject(Fault::Crash { node, is_power_loss }), end));
        }
    }
}

fn find_lost_member(cluster: &Cluster) -> Option<NodeId> {
    (cluster.get_members() & cluster.get_lost_nodes()).iter().next()
}
