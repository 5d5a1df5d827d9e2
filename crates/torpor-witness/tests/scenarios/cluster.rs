//! Drives witnesses over real logs on in-memory disks, and a network with a fixed latency.
//!
//! One registry stands in for the placement log. It answers a serving member that reaches another one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_log::{Log, MemoryDisk, Stream};
use torpor_proto::message::NodeMessage;
use torpor_proto::raft::LogPosition;
use torpor_proto::stamp::{CertificationResult, Observation, WitnessEpoch};
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term};
use torpor_witness::{
    Action, Recovery, RollbackDetector, RollbackDetectorConfig, Stamp, StampRegistry, Status,
    StoreRegistration, WitnessSets, ZoneId,
};

pub const MEMBERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// The successor of the first member, which exists only after [`Cluster::add_successor`].
pub const SUCCESSOR: NodeId = NodeId(31);
/// Neighbors of each other.
pub const STORES: [NodeId; 3] = [NodeId(11), NodeId(12), NodeId(13)];
/// A store without neighbors, in the zone of the last of [`STORES`].
pub const COORDINATOR: NodeId = NodeId(20);
pub const LEADER_TIMEOUT_MS: u64 = 750;
/// The one-way latency, and the step of the clock.
pub const LATENCY_MS: u64 = 10;

pub fn get_all_nodes() -> impl Iterator<Item = NodeId> {
    MEMBERS.into_iter().chain(STORES).chain([COORDINATOR])
}

/// `MEMBERS` and `STORES` have the same zone at each index.
fn get_zone(node: NodeId) -> ZoneId {
    let zone_index = match node {
        COORDINATOR => 2,
        _ if STORES.contains(&node) => node.0 - STORES[0].0,
        _ => (node.0 - 1) % 3,
    };
    ZoneId::from_name(&zone_index.to_string())
}

fn list_zones<Zones: FromIterator<(NodeId, ZoneId)>>(nodes: &[NodeId]) -> Zones {
    nodes.iter().map(|node| (*node, get_zone(*node))).collect()
}

pub fn create_config(node: NodeId, random_id: u64) -> RollbackDetectorConfig {
    RollbackDetectorConfig {
        node,
        zone: get_zone(node),
        placement_members: list_zones(&MEMBERS),
        voters: MEMBERS,
        neighbors: if STORES.contains(&node) { STORES.to_vec() } else { Vec::new() },
        random_id,
        leader_timeout: Duration::from_millis(LEADER_TIMEOUT_MS),
    }
}

struct Frame {
    from: NodeId,
    to: NodeId,
    stamp: Stamp,
    /// `None` for a frame of the store or placement protocols.
    payload: Option<NodeMessage>,
    delivery_time: MonotonicTime,
}

struct Process {
    witness: RollbackDetector,
    log: Log<MemoryDisk>,
    has_served: bool,
}

pub struct Cluster {
    pub now: MonotonicTime,
    pub disks: BTreeMap<NodeId, MemoryDisk>,
    pub loss_probability: f64,
    pub max_extra_delay_ms: u64,
    /// The number of admitted data frames, by sender and receiver.
    pub admitted_counts: BTreeMap<(NodeId, NodeId), usize>,
    /// The members whose log has other voters than `MEMBERS`.
    voters: BTreeMap<NodeId, [NodeId; 3]>,
    registry: StampRegistry,
    sets: Arc<WitnessSets>,
    /// Links whose witness messages arrive only after [`Cluster::heal_links`], even if they are cut.
    pub held_links: BTreeSet<(NodeId, NodeId)>,
    /// The nodes whose position has been certified.
    certified_nodes: BTreeSet<NodeId>,
    members: Vec<NodeId>,
    /// A member that the topology of the stores lacks.
    unlisted_member: Option<NodeId>,
    processes: BTreeMap<NodeId, Process>,
    frames: Vec<Frame>,
    cut_links: BTreeSet<(NodeId, NodeId)>,
    random: SmallRng,
}

impl Cluster {
    /// Returns a cluster with empty disks and no running process.
    pub fn new(seed: u64) -> Self {
        Self {
            now: MonotonicTime(0),
            disks: get_all_nodes().map(|node| (node, MemoryDisk::default())).collect(),
            loss_probability: 0.0,
            max_extra_delay_ms: 0,
            admitted_counts: BTreeMap::new(),
            voters: BTreeMap::new(),
            registry: StampRegistry::default(),
            sets: Arc::default(),
            held_links: BTreeSet::new(),
            certified_nodes: BTreeSet::new(),
            members: MEMBERS.to_vec(),
            unlisted_member: None,
            processes: BTreeMap::new(),
            frames: Vec::new(),
            cut_links: BTreeSet::new(),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Returns a cluster in which every node has served for a few seconds.
    pub fn create_serving(seed: u64) -> Self {
        let mut cluster = Self::new(seed);
        let stores = [&STORES[..], &[COORDINATOR]].concat();
        cluster.publish_sets(&stores, &stores, None);
        get_all_nodes().for_each(|node| cluster.start_node(node));
        cluster.run_for(4000);
        cluster.assert_all_serving();
        cluster
    }

    /// Starts the next epoch, which each member learns of from the placement log.
    pub fn publish_sets(
        &mut self,
        stores: &[NodeId],
        current: &[NodeId],
        incoming: Option<&[NodeId]>,
    ) {
        self.sets = Arc::new(WitnessSets {
            epoch: WitnessEpoch { generation: 0, number: self.sets.epoch.number + 1 },
            current: list_zones(current),
            incoming: incoming.map(list_zones),
            stores: stores.iter().copied().collect(),
            last_node: stores.iter().copied().fold(self.sets.last_node, NodeId::max),
        });
    }

    fn reaches_placement_log(&self, member: NodeId) -> bool {
        let is_serving =
            |node| self.processes.contains_key(&node) && self.get_status(node) == Status::Serving;
        let is_linked = |peer: &NodeId| {
            *peer != member && is_serving(*peer) && !self.cut_links.contains(&(member, *peer))
        };
        self.members.contains(&member) && is_serving(member) && self.members.iter().any(is_linked)
    }

    fn record_stamps(&mut self, observations: &[Observation]) -> CertificationResult {
        self.registry.record_observations(observations.to_vec());
        CertificationResult {
            refusals: self.registry.list_refusals(observations),
            witness_epoch: self.sets.epoch,
        }
    }

    pub fn attest_disk(&mut self, member: NodeId) {
        let now = self.now;
        self.get_rollback_detector_mut(member).attest_disk(now);
    }

    pub fn record_divergence(&mut self, node: NodeId, peer: NodeId) {
        self.get_rollback_detector_mut(node).record_divergence(peer);
    }

    fn get_rollback_detector_mut(&mut self, node: NodeId) -> &mut RollbackDetector {
        &mut self.processes.get_mut(&node).unwrap().witness
    }

    /// Starts `node`, after a power loss if it is running.
    pub fn start_node(&mut self, node: NodeId) {
        self.crash_node(node);
        let mut recovery = Recovery::default();
        let mut log = Log::open(self.disks[&node].clone(), |stream, record| match stream {
            Stream::Witness => Ok(recovery.replay(record)?),
            Stream::Data => Ok(()),
        })
        .unwrap();
        let config = RollbackDetectorConfig {
            placement_members: self.list_known_members(node),
            voters: self.voters.get(&node).copied().unwrap_or(MEMBERS),
            ..create_config(node, self.random.random())
        };
        let (mut witness, record) = recovery.finish(config, log.get_synced_position(), self.now);
        log.append(Stream::Witness, &record);
        witness.handle_log_synced(log.sync().unwrap());
        self.processes.insert(node, Process { witness, log, has_served: false });
    }

    /// Starts `node` on `disk`, and returns its previous disk.
    pub fn start_with_disk(&mut self, node: NodeId, disk: MemoryDisk) -> MemoryDisk {
        self.crash_node(node);
        let previous_disk = self.disks.insert(node, disk).unwrap();
        self.start_node(node);
        previous_disk
    }

    pub fn add_successor(&mut self) {
        self.members.push(SUCCESSOR);
        for process in self.processes.values_mut() {
            process.witness.set_placement_members(list_zones(&self.members));
        }
        self.disks.insert(SUCCESSOR, MemoryDisk::default());
        self.start_node(SUCCESSOR);
    }

    /// Lets `member` commit the joint phase in which `SUCCESSOR` replaces the first member.
    pub fn commit_replacement(&mut self, member: NodeId) {
        let voters = [SUCCESSOR, MEMBERS[1], MEMBERS[2]];
        self.voters.insert(member, voters);
        self.get_rollback_detector_mut(member).set_voters(voters);
    }

    fn list_known_members(&self, node: NodeId) -> BTreeMap<NodeId, ZoneId> {
        let mut members: BTreeMap<_, _> = list_zones(&self.members);
        members.retain(|it, _| self.members.contains(&node) || Some(*it) != self.unlisted_member);
        members
    }

    /// Removes `member` from the topology of each store.
    pub fn unlist_member(&mut self, member: NodeId) {
        self.unlisted_member = Some(member);
        for node in Vec::from_iter(self.processes.keys().copied()) {
            let members = self.list_known_members(node);
            self.get_rollback_detector_mut(node).set_placement_members(members);
        }
    }

    /// Gives `member` a topology from before [`Self::add_successor`].
    pub fn unlist_successor(&mut self, member: NodeId) {
        self.get_rollback_detector_mut(member).set_placement_members(list_zones(&MEMBERS));
    }

    pub fn crash_node(&mut self, node: NodeId) {
        self.processes.remove(&node);
        self.disks[&node].crash(self.random.random());
    }

    pub fn copy_disk(&self, node: NodeId) -> MemoryDisk {
        self.disks[&node].create_copy()
    }

    pub fn cut_links(&mut self, node: NodeId, peers: impl IntoIterator<Item = NodeId>) {
        self.cut_links.extend(peers.into_iter().flat_map(|peer| [(node, peer), (peer, node)]));
    }

    /// Cuts every link except those between consecutive `nodes`.
    pub fn connect_in_line(&mut self, nodes: &[NodeId]) {
        get_all_nodes().for_each(|node| self.cut_links(node, get_all_nodes()));
        for pair in nodes.windows(2) {
            self.cut_links.retain(|(from, to)| !(pair.contains(from) && pair.contains(to)));
        }
    }

    /// Sends the handshake of a new connection.
    pub fn connect_nodes(&mut self, from: NodeId, to: NodeId) {
        self.send_frame(
            from,
            to,
            Some(NodeMessage::Witness(self.get_rollback_detector(from).create_handshake(to))),
        );
    }

    pub fn discard_frames(&mut self) {
        self.frames.clear();
    }

    pub fn heal_links(&mut self) {
        self.cut_links.clear();
        self.held_links.clear();
    }

    pub fn write_data(&mut self, node: NodeId) {
        let process = self.processes.get_mut(&node).unwrap();
        process.log.append(Stream::Data, b"entry");
        if let Some(record) = process.witness.take_stamp_record() {
            process.log.append(Stream::Witness, &record);
        }
        process.witness.handle_log_synced(process.log.sync().unwrap());
        process.witness.handle_batch_synced();
        self.perform_actions(node);
    }

    /// Requests the certification of `follower` at `leader`, and returns whether that is answered within `duration_ms`.
    pub fn certify_follower(&mut self, leader: NodeId, follower: NodeId, duration_ms: u64) -> bool {
        let now = self.now;
        self.certified_nodes.remove(&leader);
        self.get_rollback_detector_mut(leader).request_certification(now, 0, now.0, vec![follower]);
        self.perform_actions(leader);
        self.run_for(duration_ms);
        self.certified_nodes.contains(&leader)
    }

    /// Runs until a leader could acknowledge the writes of `node`. Returns false after 1 s without that.
    pub fn certify_position(&mut self, node: NodeId) -> bool {
        self.certify_position_at(node, MEMBERS[0])
    }

    pub fn certify_position_at(&mut self, node: NodeId, placement_leader: NodeId) -> bool {
        let witness = &mut self.processes.get_mut(&node).unwrap().witness;
        if !MEMBERS.contains(&node) {
            let followers = STORES.into_iter().filter(|store| *store != node).collect();
            witness.request_certification(self.now, 0, 0, followers);
        }
        self.certified_nodes.remove(&node);
        (0..1000 / LATENCY_MS).any(|_| {
            if MEMBERS.contains(&node) {
                let position = LogPosition { index: LogIndex(self.now.0), term: Term(1) };
                let witness = &mut self.processes.get_mut(&node).unwrap().witness;
                witness.certify_member_log(self.now, placement_leader, position);
            }
            self.perform_actions(node);
            self.run_for(LATENCY_MS);
            self.certified_nodes.contains(&node)
        })
    }

    pub fn truncate_log(&mut self, node: NodeId) {
        let Some(Process { witness, log, .. }) = self.processes.get_mut(&node) else { return };
        let segment = log.start_segment().unwrap();
        log.append(Stream::Witness, &witness.create_snapshot());
        log.delete_segments_before(segment).unwrap();
    }

    pub fn get_rollback_detector(&self, node: NodeId) -> &RollbackDetector {
        &self.processes[&node].witness
    }

    pub fn get_status(&self, node: NodeId) -> Status {
        self.get_rollback_detector(node).get_status()
    }

    #[track_caller]
    pub fn assert_all_serving(&self) {
        for node in self.processes.keys() {
            assert_eq!(self.get_status(*node), Status::Serving, "node {node}");
        }
    }

    /// Only a member that has no running peer may be provisional.
    #[track_caller]
    pub fn assert_all_cores_run(&self) {
        let member_count = self.members.iter().filter(|it| self.processes.contains_key(it)).count();
        for node in self.processes.keys().copied() {
            if self.get_status(node) != Status::Serving {
                assert!(self.members.contains(&node) && member_count == 1, "node {node} waits");
                self.assert_provisional(node);
            }
        }
    }

    #[track_caller]
    pub fn assert_provisional(&self, member: NodeId) {
        assert_eq!(self.get_status(member), Status::Starting);
        assert!(self.get_rollback_detector(member).can_run_core(), "member {member} waits");
    }

    #[track_caller]
    pub fn assert_stale_without_serving(&self, node: NodeId) {
        assert!(matches!(self.get_status(node), Status::Stale(_)), "node {node} is not stale");
        assert!(!self.processes[&node].has_served, "node {node} served");
    }

    pub fn send_frame(&mut self, from: NodeId, to: NodeId, payload: Option<NodeMessage>) {
        let is_held = payload.is_some() && self.held_links.contains(&(from, to));
        let is_cut = self.cut_links.contains(&(from, to)) && !is_held;
        if is_cut || self.random.random_bool(self.loss_probability) {
            return;
        }
        let delay_ms = LATENCY_MS + self.random.random_range(0..=self.max_extra_delay_ms);
        let delivery_time = self.now + Duration::from_millis(delay_ms);
        let stamp = self.get_rollback_detector(from).get_stamp();
        self.frames.push(Frame { from, to, stamp, payload, delivery_time });
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / LATENCY_MS {
            self.now = self.now + Duration::from_millis(LATENCY_MS);
            let now = self.now;
            let is_due = |frame: &mut Frame| {
                frame.delivery_time <= now && !self.held_links.contains(&(frame.from, frame.to))
            };
            let due_frames: Vec<_> = self.frames.extract_if(.., is_due).collect();
            due_frames.into_iter().for_each(|frame| self.deliver_frame(frame));
            Vec::from_iter(self.processes.keys().copied())
                .into_iter()
                .for_each(|node| self.run_timers(node));
        }
    }

    fn deliver_frame(&mut self, Frame { from, to, stamp, payload, .. }: Frame) {
        let Some(Process { witness, .. }) = self.processes.get_mut(&to) else { return };
        if let Some(NodeMessage::Routed(mut routed)) = payload {
            witness.handle_routed(self.now, from, stamp, &mut routed, |_, _, _| false).unwrap();
        } else if let Some(NodeMessage::Witness(payload)) = payload {
            witness.handle_message(self.now, from, stamp, &payload).unwrap();
        } else if witness.admit(self.now, from, stamp) {
            *self.admitted_counts.entry((from, to)).or_default() += 1;
        }
        self.perform_actions(to);
    }

    fn run_timers(&mut self, node: NodeId) {
        if self.reaches_placement_log(node) {
            let sets = self.sets.clone();
            self.get_rollback_detector_mut(node).adopt_sets(sets);
        }
        let Some(Process { witness, .. }) = self.processes.get_mut(&node) else { return };
        if self.now >= witness.poll_timeout() {
            witness.flush(self.now);
        }
        self.perform_actions(node);
        let is_check_due = self.now.0.is_multiple_of(100_000) && STORES.contains(&node);
        if is_check_due && self.get_status(node) == Status::Serving {
            for neighbor in STORES.into_iter().filter(|store| *store != node) {
                self.send_frame(node, neighbor, None);
            }
        }
    }

    fn perform_actions(&mut self, node: NodeId) {
        let process = self.processes.get_mut(&node).unwrap();
        process.has_served |= process.witness.get_status() == Status::Serving;
        for action in Vec::from_iter(process.witness.drain_actions()) {
            match action {
                Action::Send { to, message } => self.send_frame(node, to, Some(message)),
                Action::Announce { to, payload } => {
                    self.send_frame(node, to, Some(NodeMessage::Witness(payload)))
                }
                Action::PositionsWitnessed { .. } => _ = self.certified_nodes.insert(node),
                Action::MemberWitnessed { member, .. } => _ = self.certified_nodes.insert(member),
                Action::CertifyStamps(request) => {
                    let mut members =
                        self.members.iter().filter(|it| !self.cut_links.contains(&(node, **it)));
                    if let Some(&member) = members.find(|it| self.reaches_placement_log(**it)) {
                        let (now, result) = (self.now, self.record_stamps(&request.observations));
                        self.get_rollback_detector_mut(node)
                            .handle_certified_stamps(now, member, request, &result);
                    }
                }
                Action::RegisterStore(StoreRegistration { store, incarnation, observations }) => {
                    if self.reaches_placement_log(node) {
                        let result = self.record_stamps(&observations);
                        self.get_rollback_detector_mut(node).handle_registered_store(
                            store,
                            incarnation,
                            result,
                        );
                    }
                }
                Action::SetsLogged { .. } => {}
                Action::Restart => return self.start_node(node),
                Action::AppendLog { record } => {
                    let Process { witness, log, .. } = self.processes.get_mut(&node).unwrap();
                    log.append(Stream::Witness, &record);
                    if let Some(record) = witness.take_stamp_record() {
                        log.append(Stream::Witness, &record);
                    }
                    witness.handle_log_synced(log.sync().unwrap());
                    witness.handle_batch_synced();
                }
            }
        }
        if self.get_rollback_detector(node).has_actions() {
            self.perform_actions(node);
        }
    }
}
