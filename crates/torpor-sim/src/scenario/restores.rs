//! Restores recent copies of disks: of one store, of one member, or of a whole zone.
//!
//! In each episode a partition leaves the restored nodes with a few *partners*, which alone see what
//! follows the copy. The restored nodes then start on the other side, and the partners return in
//! stages. Such a disk may serve if it lacks nothing certified, and the partners of its role then stop.

use std::time::Duration;

use strum::VariantArray;
use torpor_proto::{Key, NodeId, RegionId};

use super::Profile;
use super::fault_schedule::OLD_DISK_CONTACT;
use super::workload::OPERATION_CLIENT_COUNT;
use crate::cluster::Cluster;
use crate::config::{ZONES, get_key};
use crate::fault::{Fault, FaultId, Links};
use crate::filters;
use crate::node::Storage;
use crate::node_set::{NodeSet, is_client};
use crate::random::Random;
use crate::regions::get_voter_stores;
use crate::time::VirtualTime;

/// No episode begins after this many, which keeps the IDs of their successors below those of the clients.
const MAX_LOST_NODE_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_EPISODE_INTERVAL: Duration = Duration::from_secs(6);
const APPEND_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, VariantArray)]
enum EpisodeKind {
    Store,
    Member,
    Zone,
    /// The zone keeps its disks, so the operator may attest them.
    ZoneRestart,
}

/// The three sides of an episode, which together are all servers.
#[derive(Clone, Copy)]
struct Sides {
    restored: NodeSet,
    partners: NodeSet,
    others: NodeSet,
}

enum Step {
    /// Cuts the power of the restored nodes, starts them on `copies`, and ends their `partition`.
    Restart {
        sides: Sides,
        copies: Vec<(NodeId, Storage)>,
        partition: Vec<FaultId>,
    },
    Attest(NodeId),
    /// Isolates the restored nodes briefly, so that no relay brings their lineage to the partners.
    Isolate(NodeSet),
    Repair(FaultId),
}

pub(super) struct Restores {
    random: Random,
    kinds: Vec<(EpisodeKind, u32)>,
    /// The one zone of this run that has old disks.
    zone_index: usize,
    next_episode: VirtualTime,
    steps: Vec<(VirtualTime, Step)>,
    /// The faults that keep the partners from completing a certification.
    certification_faults: Vec<FaultId>,
    /// The faults that keep the partners from learning of the restore.
    peer_faults: Vec<FaultId>,
}

impl Restores {
    pub fn draw(mut random: Random, cluster: &Cluster, profile: Profile) -> Self {
        let first_episode = cluster.get_time() + random.draw_duration(MAX_EPISODE_INTERVAL);
        let mut kinds = random.draw_swarm(EpisodeKind::VARIANTS);
        kinds.push((EpisodeKind::Store, 2));
        Self {
            kinds,
            zone_index: random.draw_usize(0, ZONES.len() - 1),
            next_episode: if profile == Profile::Restores {
                first_episode
            } else {
                VirtualTime::MAX
            },
            steps: Vec::new(),
            certification_faults: Vec::new(),
            peer_faults: Vec::new(),
            random,
        }
    }

    /// Returns the time of the next step. The start of an episode lets up to `APPEND_TIMEOUT` pass.
    pub fn run_due(&mut self, cluster: &mut Cluster) -> VirtualTime {
        let now = cluster.get_time();
        for (_, step) in Vec::from_iter(self.steps.extract_if(.., |(time, _)| *time <= now)) {
            match step {
                Step::Restart { sides, copies, partition } => {
                    self.restart_nodes(cluster, sides, copies);
                    partition.into_iter().for_each(|fault| cluster.repair(fault));
                }
                Step::Attest(member) if cluster.get_serving_nodes().contains(member) => {}
                Step::Attest(member) => {
                    cluster.environment.count_branch("waiting_members_attested");
                    cluster.attest_disk(member);
                }
                Step::Isolate(nodes) => {
                    let fault = cluster.inject(Fault::CutLinks(Links::around(nodes)));
                    self.steps.push((
                        now + self.random.draw_log_uniform_ms(50, 400),
                        Step::Repair(fault),
                    ));
                }
                Step::Repair(fault) => cluster.repair(fault),
            }
            self.next_episode = now + self.random.draw_duration(MAX_EPISODE_INTERVAL);
        }
        if self.steps.is_empty() && self.next_episode <= now {
            self.next_episode = now + POLL_INTERVAL;
            if can_lose_nodes(cluster) {
                self.start_episode(cluster);
            }
        }
        self.steps.iter().map(|(time, _)| *time).min().unwrap_or(self.next_episode)
    }

    fn start_episode(&mut self, cluster: &mut Cluster) {
        let kind = self.random.choose_weighted(&self.kinds);
        let region_id = self.random.draw_usize(1, cluster.environment.config.region_count as usize);
        let key = get_key(RegionId(region_id as u64), self.random.draw_usize(0, 3));
        let sides @ Sides { restored, partners, others } = self.draw_sides(cluster, kind, &key);

        // A peer on the other side that saw a lost stamp would stop too, and leave its group no majority.
        let [stores, members] = [cluster.get_stores(), cluster.get_members()];
        let certifiers = others
            & match kind {
                EpisodeKind::Store => members,
                EpisodeKind::Member => stores,
                EpisodeKind::Zone | EpisodeKind::ZoneRestart => NodeSet::EMPTY,
            };
        let partition = vec![
            cluster.inject(Fault::CutLinks(Links::between(restored, others - certifiers))),
            cluster.inject(Fault::DegradeLinks {
                links: Links::between(restored, certifiers),
                loss_percent: self.random.choose(&[0, 90, 100, 100]),
                max_delay: Duration::from_secs(5),
                is_reordering: true,
            }),
        ];
        let copied_nodes = restored.iter().filter(|_| kind != EpisodeKind::ZoneRestart);
        let copies = copied_nodes.map(|node| (node, cluster.copy_disk(node))).collect();

        // The write needs a timestamp, so the partners lose their certifiers only after its append.
        self.peer_faults.push(block_links(
            &mut self.random,
            cluster,
            partners,
            others - certifiers,
        ));
        self.start_write(cluster, key, partners);
        cluster.wait_for_message(filters::APPENDS, APPEND_TIMEOUT);
        if self.random.draw_bool(80) {
            self.certification_faults.push(block_links(
                &mut self.random,
                cluster,
                partners,
                certifiers,
            ));
        }
        // The longer durations include an election.
        let restart_time = cluster.get_time() + self.random.draw_log_uniform_ms(25, 3200);
        self.steps.push((restart_time, Step::Restart { sides, copies, partition }));
    }

    /// Prefers the leader of the group as the partner.
    fn draw_sides(&mut self, cluster: &Cluster, kind: EpisodeKind, key: &Key) -> Sides {
        let (zone, region) = (cluster.get_zone_servers(self.zone_index), cluster.find_region(key));
        let (group, leader) = match kind {
            EpisodeKind::Store => (get_voter_stores(&region), Some(cluster.get_leader(region.id))),
            _ => (cluster.get_members(), cluster.get_placement_leader()),
        };
        let get_weight = |node| (node, if Some(node) == leader { 4 } else { 1 });
        let partner =
            self.random.choose_weighted(&Vec::from_iter((group - zone).iter().map(get_weight)));
        let (restored, partners) = match kind {
            EpisodeKind::Store | EpisodeKind::Member => {
                (self.random.choose(&(group & zone).to_vec()).into(), partner.into())
            }
            EpisodeKind::Zone | EpisodeKind::ZoneRestart => {
                let partner_zone_index = cluster.environment.network.get_zone_index(partner);
                (zone - cluster.get_lost_nodes(), cluster.get_zone_servers(partner_zone_index))
            }
        };
        // This includes the nodes that join during the episode.
        let servers: NodeSet = NodeSet::ALL.iter().filter(|node| !is_client(*node)).collect();
        Sides { restored, partners, others: servers - restored - partners }
    }

    /// Writes from a client in the zone of `partners`, if it runs.
    fn start_write(&self, cluster: &mut Cluster, key: Key, partners: NodeSet) {
        let get_zone_index = |node| cluster.environment.network.get_zone_index(node);
        let client =
            cluster.get_clients().into_iter().take(OPERATION_CLIENT_COUNT).find(|client| {
                partners.iter().any(|partner| get_zone_index(partner) == get_zone_index(*client))
            });
        if let Some(client) = client.filter(|client| cluster.get_serving_nodes().contains(*client))
        {
            let value = format!("after the copy at {}", cluster.get_time());
            cluster.spawn(client, async move |it| {
                it.with_timeout(Duration::from_secs(3)).put(key, value).await
            });
        }
    }

    fn restart_nodes(
        &mut self,
        cluster: &mut Cluster,
        sides: Sides,
        copies: Vec<(NodeId, Storage)>,
    ) {
        let (now, Sides { restored, partners, .. }) = (cluster.get_time(), sides);
        if self.random.draw_bool(90) {
            self.peer_faults.push(block_links(&mut self.random, cluster, partners, restored));
        }
        if self.random.draw_bool(70) {
            let pauses = partners.iter().map(|node| cluster.inject(Fault::PauseProcess(node)));
            self.certification_faults.extend(pauses);
        }
        if copies.is_empty() {
            let time = now + self.random.draw_log_uniform_ms(800, 3200);
            let members = restored & cluster.get_members();
            self.steps.extend(members.iter().map(|member| (time, Step::Attest(member))));
        }
        let cut_power = |node| cluster.inject(Fault::Crash { node, is_power_loss: true });
        let crashes = Vec::from_iter(restored.iter().map(cut_power));
        copies.into_iter().for_each(|(node, copy)| cluster.restore_recent_copy(node, copy));
        crashes.into_iter().for_each(|crash| cluster.repair(crash));
        let resume_time = now + self.random.draw_log_uniform_ms(800, 3200);
        self.steps
            .extend(self.certification_faults.drain(..).map(|it| (resume_time, Step::Repair(it))));
        if self.random.draw_bool(70) {
            self.steps.push((resume_time, Step::Isolate(restored)));
        }
        for fault in self.peer_faults.drain(..) {
            let start_time = if self.random.draw_bool(80) { resume_time } else { now };
            self.steps.push((
                start_time + self.random.draw_log_uniform_ms(100, 3200),
                Step::Repair(fault),
            ));
        }
    }
}

fn block_links(
    random: &mut Random,
    cluster: &mut Cluster,
    left: NodeSet,
    right: NodeSet,
) -> FaultId {
    let links = Links::between(left, right);
    cluster
        .inject(random.choose(&[Fault::CutLinks(links), Fault::HoldMessages(links, filters::ALL)]))
}

/// Returns whether every group has all of its disks, and no peer has yet to learn that it must stop.
/// Links must be healthy, since an earlier hold would carry lost stamps past the episode's partition.
fn can_lose_nodes(cluster: &Cluster) -> bool {
    let (now, lost_nodes) = (cluster.get_time(), cluster.get_lost_nodes());
    let voters = cluster
        .get_regions()
        .iter()
        .fold(cluster.get_members(), |nodes, region| nodes | get_voter_stores(region));
    let servers = (cluster.get_stores() | cluster.get_members()) - lost_nodes;
    let timeline = &cluster.environment.recorder.history.borrow().timeline;
    let has_contact_since = |time| {
        timeline.find_interval(time, OLD_DISK_CONTACT, now, |it| it.is_clique(servers)).is_some()
    };
    lost_nodes.count_nodes() < MAX_LOST_NODE_COUNT
        && cluster.get_serving_nodes().contains_all(servers | voters)
        && timeline.get_throughout(now, now).are_links_healthy(servers)
        && cluster.environment.restores.last_time.is_none_or(has_contact_since)
}
