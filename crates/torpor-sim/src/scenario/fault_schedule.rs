//! Decides when faults begin and end, and whom they hit.

use std::time::Duration;

use strum::VariantArray;
use torpor_proto::{NodeId, RegionId};

use super::Profile;
use super::fault_kinds::{FaultKind, draw_faults};
use crate::cluster::Cluster;
use crate::fault::{Fault, FaultId, MessageFilter};
use crate::filters;
use crate::history::TrafficKind;
use crate::node::{Storage, StoreStep};
use crate::random::Random;
use crate::time::VirtualTime;

/// The steps of a protocol after which a fault does the most harm.
const TRIGGERS: [MessageFilter; 17] = [
    filters::COMMANDS,
    filters::COMMIT_NOTICES,
    filters::REGION_REPORTS,
    filters::MERGE_REPORTS,
    filters::SNAPSHOT_OFFERS,
    filters::TRANSFERS,
    filters::GRANTED_VOTES,
    filters::VOTE_REQUESTS,
    filters::APPENDS,
    filters::APPEND_ACCEPTANCES,
    filters::READ_QUERIES,
    filters::SNAPSHOT_CHUNKS,
    filters::LOCK_REQUESTS,
    filters::COMMIT_DECISION_REQUESTS,
    filters::DECISION_REPLIES,
    filters::RESOLVE_REQUESTS,
    filters::OUTCOME_REPLIES,
];
/// The faults of [`Profile::Restarts`], besides kills and power losses of one node.
const RESTART_FAULT_KINDS: [FaultKind; 7] = [
    FaultKind::ZonePowerLoss,
    FaultKind::ClusterPowerLoss,
    FaultKind::SlowDisk,
    FaultKind::PauseWorker,
    FaultKind::Isolate,
    FaultKind::CutFromPeers,
    FaultKind::HoldOneKind,
];
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(3);
/// Witnesses detect a copy once they have been in contact with the node for about 2 s after it.
pub(super) const OLD_DISK_CONTACT: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy)]
enum Trigger {
    /// The fault hits its sender or its receiver.
    Message(MessageFilter),
    Step(StoreStep),
}

pub(super) struct FaultSchedule {
    random: Random,
    kinds: Vec<(FaultKind, u32)>,
    triggers: Vec<(Trigger, u32)>,
    trigger_percent: u32,
    max_interval: Duration,
    max_duration_ms: u64,
    /// The most groups of faults that are active at once.
    max_group_count: usize,
    groups: Vec<FaultGroup>,
    next_fault: VirtualTime,
    /// The next fault comes after this event, or at `next_fault` if there is none by then.
    trigger: Option<Trigger>,
    /// The target that the trigger has chosen.
    target: Option<NodeId>,
    old_disk: Option<OldDiskPlan>,
}

/// Faults that began together, each with the time of its repair.
type FaultGroup = Vec<(FaultId, VirtualTime)>;

/// At most one node per run loses its disk, so every group keeps a majority of its disks.
struct OldDiskPlan {
    node: NodeId,
    copy_time: VirtualTime,
    copy: Option<Storage>,
}

impl FaultSchedule {
    pub fn draw(mut random: Random, cluster: &Cluster, profile: Profile) -> Self {
        let now = cluster.get_time();
        let servers = (cluster.get_stores() | cluster.get_members()).to_vec();
        let old_disk = random.draw_bool(15).then(|| OldDiskPlan {
            node: random.choose(&servers),
            copy_time: now + random.draw_duration(Duration::from_secs(40)),
            copy: None,
        });
        let schedule = Self {
            kinds: random.draw_swarm(FaultKind::VARIANTS),
            triggers: random.draw_swarm(&TRIGGERS.map(Trigger::Message)),
            trigger_percent: random.choose(&[0, 30, 80]),
            max_interval: Duration::from_millis(random.choose(&[500, 2000, 5000, 15_000])),
            max_duration_ms: random.choose(&[1600, 6400, 12_800]),
            max_group_count: random.choose(&[1, 2, 2, 3, 5]),
            groups: Vec::new(),
            next_fault: now + random.draw_duration(Duration::from_secs(6)),
            trigger: None,
            target: None,
            old_disk,
            random,
        };
        match profile {
            Profile::General | Profile::FullLoad | Profile::Transfers => schedule,
            Profile::Restarts => schedule.concentrate_on_restarts(),
            // An episode of `Restores` needs intervals without faults, and only its zone has old disks.
            Profile::Restores => Self {
                max_interval: schedule.max_interval.max(Duration::from_secs(5)),
                old_disk: None,
                ..schedule
            },
        }
    }

    fn concentrate_on_restarts(mut self) -> Self {
        let random = &mut self.random;
        self.kinds = random.draw_swarm(&RESTART_FAULT_KINDS);
        self.kinds.extend([(FaultKind::Kill, 12), (FaultKind::PowerLoss, 12)]);
        let mut steps = random.draw_swarm(StoreStep::VARIANTS);
        steps.extend([(StoreStep::AppliedSplit, 8), (StoreStep::WroteRecords, 8)]);
        self.triggers =
            steps.into_iter().map(|(step, weight)| (Trigger::Step(step), weight)).collect();
        self.trigger_percent = random.choose(&[50, 90]);
        self.max_interval = Duration::from_millis(random.choose(&[500, 2000, 4000]));
        self.max_duration_ms = random.choose(&[400, 1600, 6400]);
        self.old_disk = None;
        self
    }

    /// Injects and repairs the faults that are due, and returns the time of the next step.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        let now = cluster.get_time();
        for group in &mut self.groups {
            group.extract_if(.., |(_, end)| *end <= now).for_each(|(id, _)| cluster.repair(id));
        }
        self.groups.retain(|group| !group.is_empty());
        if self.next_fault <= now {
            self.run_old_disk_plan(cluster);
            if self.groups.len() < self.max_group_count {
                self.inject_group(cluster);
            }
            (self.trigger, self.target) = (None, None);
            self.next_fault = now + self.random.draw_duration(self.max_interval);
            if self.random.draw_bool(self.trigger_percent) {
                self.trigger = Some(self.random.choose_weighted(&self.triggers));
                self.next_fault = self.next_fault + TRIGGER_TIMEOUT;
            }
        }
        self.groups.iter().flatten().map(|(_, end)| *end).fold(self.next_fault, Ord::min)
    }

    /// Lets time pass until `deadline`, or until the trigger fires.
    pub fn advance_until(&mut self, cluster: &mut Cluster, deadline: VirtualTime) {
        let duration = deadline - cluster.get_time();
        let is_armed = self.next_fault - cluster.get_time() <= TRIGGER_TIMEOUT;
        let Some(trigger) = self.trigger.filter(|_| is_armed) else {
            return cluster.advance(duration);
        };
        let targets = match trigger {
            Trigger::Message(filter) => {
                cluster.wait_for_message(filter, duration).map(|it| vec![it.from, it.to])
            }
            Trigger::Step(step) => cluster.wait_for_step(step, duration).map(|store| vec![store]),
        };
        if let Some(targets) = targets {
            cluster.environment.count_branch("triggered_faults");
            let max_delay = Duration::from_millis(self.random.choose(&[0, 0, 3, 30, 150]));
            self.next_fault = cluster.get_time() + self.random.draw_duration(max_delay);
            (self.trigger, self.target) = (None, Some(self.random.choose(&targets)));
        }
    }

    /// Ends the faults. Some runs first cut all power, so that only what is durable remains.
    pub fn finish(mut self, cluster: &mut Cluster) {
        if self.random.draw_bool(25) {
            for node in (cluster.get_stores() | cluster.get_members()).iter() {
                cluster.inject(Fault::Crash { node, is_power_loss: true });
            }
        }
        cluster.repair_all();
    }

    fn inject_group(&mut self, cluster: &mut Cluster) {
        let kind = self.random.choose_weighted(&self.kinds);
        let target = self.target.unwrap_or_else(|| self.draw_target(cluster));
        let end = cluster.get_time() + self.random.draw_log_uniform_ms(100, self.max_duration_ms);
        let mut group = Vec::new();
        for fault in draw_faults(&mut self.random, cluster, kind, target) {
            let stagger =
                self.random.draw_duration(Duration::from_millis(300) * group.len() as u32);
            group.push((cluster.inject(fault), end + stagger));
        }
        self.groups.push(group);
    }

    fn draw_target(&mut self, cluster: &Cluster) -> NodeId {
        let any_member = self.random.choose(&cluster.get_members().to_vec());
        match self.random.draw_usize(0, 9) {
            0..4 => cluster.get_leader(self.draw_busy_region(cluster)),
            4..7 => self.random.choose(&cluster.get_stores().to_vec()),
            7 => cluster.get_placement_leader().unwrap_or(any_member),
            8 => any_member,
            _ => self.random.choose(&cluster.get_clients()),
        }
    }

    fn draw_busy_region(&mut self, cluster: &Cluster) -> RegionId {
        let history = cluster.environment.recorder.history.borrow();
        let recent = history.traffic.iter().nth_back(self.random.draw_usize(0, 100));
        recent
            .filter(|record| record.kind != TrafficKind::Change)
            .map_or(RegionId(1), |record| record.region)
    }

    fn run_old_disk_plan(&mut self, cluster: &mut Cluster) {
        let now = cluster.get_time();
        let Some(plan) = self.old_disk.as_mut().filter(|plan| plan.copy_time <= now) else {
            return;
        };
        // A member that has been replaced passes the plan on to its successor.
        if cluster.is_member(plan.node) && !cluster.get_members().contains(plan.node) {
            let zone_index = cluster.environment.network.get_zone_index(plan.node);
            let successors = cluster.environment.members.get_zone(zone_index).to_vec();
            (plan.node, plan.copy) = (successors[0], None);
        }
        if plan.copy.is_none() {
            let is_empty = self.random.draw_bool(30);
            plan.copy = Some(if is_empty {
                cluster.create_empty_disk()
            } else {
                cluster.copy_disk(plan.node)
            });
            plan.copy_time = now;
        }
        if has_witnesses(cluster, plan.node, plan.copy_time) && self.random.draw_bool(50) {
            cluster.replace_disk(plan.node, plan.copy.take().expect("the copy was just checked"));
            self.old_disk = None;
        }
    }
}

/// Returns whether every server has been in contact with `node` for long enough since `copy_time`.
fn has_witnesses(cluster: &Cluster, node: NodeId, copy_time: VirtualTime) -> bool {
    let servers = cluster.get_stores() | cluster.get_members();
    let timeline = &cluster.environment.recorder.history.borrow().timeline;
    let contact =
        timeline.find_interval(copy_time, OLD_DISK_CONTACT, cluster.get_time(), |connectivity| {
            servers.iter().all(|server| connectivity.are_connected(node, server))
        });
    contact.is_some()
}
