//! The members in one process, driven from a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_placement::{
    Action, Counter, Input, MEMBER_IDS, Member, MemberConfig, Recovery, Token, Tuning,
};
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::placement::{
    BatchId, FromPlacement, NodeAddresses, NodeInfo, NodeRole, PlacementRequest, PlacementResponse,
    ToPlacement,
};
use torpor_proto::request::{Reply, Response};
use torpor_proto::routed::Routed;
use torpor_proto::version::LocalVersion;
use torpor_proto::{ClusterId, Error, MonotonicTime, NodeId};

const START_UNIX_MS: u64 = 1_800_000_000_000;
const STORE: NodeId = NodeId(4);
pub const ONE_WAY_DELAY_US: u64 = 500;
const USUAL_DELAY_US: Range<u64> = ONE_WAY_DELAY_US..ONE_WAY_DELAY_US + 1;

#[derive(Default)]
pub struct Node {
    pub member: Option<Member>,
    pub clock_offset_ms: i64,
    pub sync_latency: Duration,
    pub records: Vec<Vec<u8>>,
    pub version: LocalVersion,
    /// The wall time of the longest call into the member.
    pub max_step_duration: Duration,
    /// `Some` while the process is paused.
    paused_inputs: Option<Vec<Input>>,
    incarnation: u64,
    /// The last sequence of the sync in progress, and when it started.
    running_sync: Option<(u64, MonotonicTime)>,
    last_sequence: u64,
    synced_sequence: u64,
    segment_start: usize,
}

pub struct Cluster {
    /// The newest that a leader has published.
    pub witness_sets: std::sync::Arc<torpor_witness::WitnessSets>,
    pub now: MonotonicTime,
    pub rng: SmallRng,
    pub loss_probability: f64,
    /// Stores of two zones certify the members' positions.
    pub can_certify: bool,
    pub delay_us: Range<u64>,
    /// Limits `loss_probability` and `delay_us` to the links of this member.
    pub degraded_member: Option<NodeId>,
    /// Added to everything that a member sends to another.
    pub send_delays: BTreeMap<NodeId, Duration>,
    /// The mean of an exponentially distributed delay that is added on every link.
    pub mean_jitter: Duration,
    /// Each is a sender and a receiver.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
    /// The answers to stores, by the sequence of their batch ID.
    pub answers: BTreeMap<u64, FromPlacement>,
    /// Every other message to a store.
    pub store_messages: Vec<(NodeId, FromPlacement)>,
    /// Each with its first hop.
    pub routed_messages: Vec<(NodeId, Routed)>,
    /// The messages of one step of a member to one node share a frame.
    pub frame_counts: BTreeMap<NodeId, usize>,
    /// Of the messages between members in the lane of votes and timestamps.
    pub max_interactive_message_bytes: usize,
    pub replies: BTreeMap<Token, Reply>,
    pub deferred_read_count: usize,
    nodes: BTreeMap<NodeId, Node>,
    tuning: Tuning,
    in_transit: BTreeMap<(MonotonicTime, u64), (NodeId, Input)>,
    last_id: u64,
}

impl Cluster {
    /// Returns once there is a leader.
    pub fn start(seed: u64, tuning: Tuning) -> Self {
        let mut cluster = Self {
            now: MonotonicTime(0),
            rng: SmallRng::seed_from_u64(seed),
            loss_probability: 0.0,
            can_certify: true,
            delay_us: USUAL_DELAY_US,
            degraded_member: None,
            send_delays: BTreeMap::new(),
            mean_jitter: Duration::ZERO,
            cut_links: BTreeSet::new(),
            answers: BTreeMap::new(),
            routed_messages: Vec::new(),
            store_messages: Vec::new(),
            frame_counts: BTreeMap::new(),
            max_interactive_message_bytes: 0,
            replies: BTreeMap::new(),
            deferred_read_count: 0,
            nodes: Default::default(),
            tuning,
            witness_sets: Default::default(),
            in_transit: BTreeMap::new(),
            last_id: 0,
        };
        for id in MEMBER_IDS {
            cluster.restart_member(id);
        }
        cluster.run_for_ms(1000);
        cluster
    }

    pub fn get_node(&mut self, id: NodeId) -> &mut Node {
        self.nodes
            .entry(id)
            .or_insert_with(|| Node { sync_latency: Duration::from_millis(1), ..Node::default() })
    }

    /// Lists every member that has ever been started.
    pub fn list_members(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    pub fn get_true_unix_ms(&self) -> u64 {
        START_UNIX_MS + self.now.0 / 1000
    }

    /// Returns the leader of the highest term, and then two other members.
    pub fn get_roles(&self) -> [NodeId; 3] {
        let get_led_term = |id: &NodeId| {
            let member = self.nodes[id].member.as_ref();
            member.filter(|member| member.is_leader()).map(Member::get_term)
        };
        let mut ids = self.list_members();
        ids.sort_by_key(|id| std::cmp::Reverse(get_led_term(id)));
        assert!(get_led_term(&ids[0]).is_some(), "no member leads at {:?}", self.now);
        [ids[0], ids[1], ids[2]]
    }

    /// Prints the time since `start`, and each member's longest step since the previous call.
    #[allow(dead_code, reason = "the examples use it")]
    pub fn print_phase(&mut self, name: &str, start: (Instant, MonotonicTime)) {
        let durations =
            MEMBER_IDS.map(|id| std::mem::take(&mut self.get_node(id).max_step_duration));
        println!(
            "{name}: {:.1?} wall, {:.1?} simulated, longest step of each member {durations:.1?}",
            start.0.elapsed(),
            self.now - start.1
        );
    }

    pub fn sum_counter(&self, counter: Counter) -> u64 {
        let members = self.nodes.values().filter_map(|node| node.member.as_ref());
        members.map(|member| member.get_counters().get(counter)).sum()
    }

    /// Keeps a random part of the unsynced records.
    pub fn crash_member(&mut self, id: NodeId) {
        let node = self.get_node(id);
        let unsynced_count = node.last_sequence - node.synced_sequence;
        let lost_count = self.rng.random_range(0..=unsynced_count);
        let node = self.get_node(id);
        node.records.truncate(node.records.len() - lost_count as usize);
        (node.member, node.paused_inputs, node.running_sync) = (None, None, None);
        (node.last_sequence, node.synced_sequence) = (0, 0);
    }

    pub fn restart_member(&mut self, id: NodeId) {
        self.crash_member(id);
        let members = MEMBER_IDS.map(|id| NodeInfo {
            id,
            role: NodeRole::Placement,
            zone: format!("zone-{id}"),
            addresses: NodeAddresses { peer: format!("member-{id}"), ..Default::default() },
        });
        let (now, unix_ms) = (self.now, self.get_unix_ms(id));
        let (seed, tuning) = (self.rng.random(), self.tuning.clone());
        let node = self.get_node(id);
        node.incarnation += 1;
        let incarnation = node.incarnation;
        let config = MemberConfig {
            is_attested: false,
            cluster: ClusterId(7),
            members,
            id,
            incarnation,
            seed,
            version: node.version.clone(),
            tuning,
        };
        let mut recovery = Recovery::new();
        node.records.iter().for_each(|record| recovery.replay(record).unwrap());
        let voters = recovery.get_voters();
        let member = node.member.insert(recovery.finish(config, now, unix_ms).unwrap());
        assert_eq!(voters, member.get_voters());
    }

    #[allow(dead_code, reason = "the examples do not use it")]
    pub fn start_checkpoint(&mut self, id: NodeId) {
        self.perform_action(id, Action::RequestCheckpoint);
        self.step_member(id, vec![Input::Checkpoint]);
    }

    pub fn pause_member(&mut self, id: NodeId) {
        self.get_node(id).paused_inputs.get_or_insert_default();
    }

    /// The member's timer fires before it reads its queued inputs, which is the harder order.
    pub fn resume_member(&mut self, id: NodeId) {
        if let Some(inputs) = self.get_node(id).paused_inputs.take() {
            self.step_member(id, Vec::new());
            self.step_member(id, inputs);
        }
    }

    pub fn isolate_member(&mut self, id: NodeId) {
        self.cut_links.extend(self.nodes.keys().flat_map(|&other| [(id, other), (other, id)]));
    }

    /// Delivers a store's message at once, and returns the key of its answer in `answers`.
    pub fn send_batch(
        &mut self,
        to: NodeId,
        make_message: impl FnOnce(BatchId) -> ToPlacement,
    ) -> u64 {
        let sequence = self.allocate_id();
        self.send_store_message(STORE, to, make_message(BatchId { incarnation: 1, sequence }));
        sequence
    }

    pub fn send_store_message(&mut self, from: NodeId, to: NodeId, message: ToPlacement) {
        self.step_member(to, vec![Input::FromStore { from, relay: None, message }]);
    }

    /// Returns `None` after `timeout_ms`.
    pub fn wait_for_answer(&mut self, sequence: u64, timeout_ms: u64) -> Option<FromPlacement> {
        self.run_until(timeout_ms, |cluster| cluster.answers.contains_key(&sequence));
        self.answers.remove(&sequence)
    }

    pub fn call(&mut self, to: NodeId, make_input: impl FnOnce(Token) -> Input) -> Reply {
        let token = Token(self.allocate_id());
        self.step_member(to, vec![make_input(token)]);
        self.run_until(5000, |cluster| cluster.replies.contains_key(&token));
        self.replies.remove(&token).expect("a running member replies to every token")
    }

    /// Delivers `request` at once, and returns the key of its reply in `replies`.
    #[allow(dead_code, reason = "the examples do not use it")]
    pub fn start_request(&mut self, to: NodeId, request: PlacementRequest) -> Token {
        let token = Token(self.allocate_id());
        self.step_member(to, vec![Input::Request { token, request }]);
        token
    }

    pub fn send_request(
        &mut self,
        to: NodeId,
        request: PlacementRequest,
    ) -> Result<PlacementResponse, Error> {
        match self.call(to, |token| Input::Request { token, request })? {
            Response::Placement(response) => Ok(*response),
            other => panic!("unexpected response {other:?}"),
        }
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.run_until(duration_ms, |_| false);
    }

    pub fn run_until(&mut self, timeout_ms: u64, is_done: impl Fn(&Self) -> bool) {
        self.run_until_time(self.now + Duration::from_millis(timeout_ms), is_done);
    }

    pub fn run_until_time(&mut self, deadline: MonotonicTime, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            let next_arrival = self.in_transit.first_key_value().map(|((time, _), _)| *time);
            let next_times =
                self.nodes.values().flat_map(|node| [node.get_timeout(), node.get_sync_end()]);
            let Some(time) =
                next_times.chain([next_arrival]).flatten().min().filter(|time| *time <= deadline)
            else {
                self.now = deadline;
                return;
            };
            self.now = self.now.max(time);
            self.run_due_events();
        }
    }

    fn run_due_events(&mut self) {
        let now = self.now;
        let mut inputs: BTreeMap<NodeId, Vec<Input>> = BTreeMap::new();
        while let Some(entry) = self.in_transit.first_entry().filter(|entry| entry.key().0 <= now) {
            let (to, input) = entry.remove();
            inputs.entry(to).or_default().push(input);
        }
        for id in self.list_members() {
            let mut inputs = inputs.remove(&id).unwrap_or_default();
            let node = self.get_node(id);
            if node.get_sync_end().is_some_and(|time| time <= now) {
                node.synced_sequence = node.running_sync.take().unwrap().0;
                inputs.push(Input::LogSynced { sequence: node.synced_sequence });
            }
            if !inputs.is_empty() || node.get_timeout().is_some_and(|time| time <= now) {
                self.step_member(id, inputs);
            }
        }
    }

    pub fn step_member(&mut self, id: NodeId, inputs: Vec<Input>) {
        let (now, unix_ms) = (self.now, self.get_unix_ms(id));
        let node = self.get_node(id);
        let Some(member) = &mut node.member else { return };
        if let Some(paused_inputs) = &mut node.paused_inputs {
            return paused_inputs.extend(inputs);
        }
        let started_at = Instant::now();
        inputs.into_iter().for_each(|input| member.handle_input(now, unix_ms, input));
        member.flush(now, unix_ms);
        node.max_step_duration = node.max_step_duration.max(started_at.elapsed());

        let actions: Vec<Action> = member.drain_actions().collect();
        let is_checkpoint_requested =
            actions.iter().any(|a| matches!(a, Action::RequestCheckpoint));
        let receivers = actions.iter().filter_map(|action| match action {
            Action::Send { to, .. } => Some(*to),
            _ => None,
        });
        *self.frame_counts.entry(id).or_default() += BTreeSet::from_iter(receivers).len();
        actions.into_iter().for_each(|action| self.perform_action(id, action));
        let node = self.get_node(id);
        if node.running_sync.is_none() && node.last_sequence > node.synced_sequence {
            node.running_sync = Some((node.last_sequence, now));
        }
        if is_checkpoint_requested {
            self.step_member(id, vec![Input::Checkpoint]);
        }
    }

    fn perform_action(&mut self, from: NodeId, action: Action) {
        let can_certify = self.can_certify;
        let node = self.get_node(from);
        match action {
            Action::Send { to, message: NodeMessage::Member(payload), lane } => {
                if lane != Lane::Bulk {
                    self.max_interactive_message_bytes =
                        self.max_interactive_message_bytes.max(payload.len());
                }
                let is_affected = self.degraded_member.is_none_or(|id| id == from || id == to);
                let (loss_probability, delay_us) = match is_affected {
                    true => (self.loss_probability, self.delay_us.clone()),
                    false => (0.0, USUAL_DELAY_US),
                };
                if !self.cut_links.contains(&(from, to)) && !self.rng.random_bool(loss_probability)
                {
                    let mut delay = Duration::from_micros(self.rng.random_range(delay_us))
                        + self.send_delays.get(&from).copied().unwrap_or_default();
                    if !self.mean_jitter.is_zero() {
                        delay +=
                            self.mean_jitter.mul_f64(-self.rng.random_range(1e-9..1.0f64).ln());
                    }
                    let key = (self.now + delay, self.allocate_id());
                    self.in_transit.insert(key, (to, Input::FromMember { from, payload }));
                }
            }
            Action::Send { to, message: NodeMessage::FromPlacement(answer), .. } => {
                let (FromPlacement::Timestamps { id, .. } | FromPlacement::Decisions { id, .. }) =
                    answer
                else {
                    return self.store_messages.push((to, answer));
                };
                assert!(
                    self.answers.insert(id.sequence, answer).is_none(),
                    "{id:?} answered twice"
                );
            }
            Action::Send { to, message: NodeMessage::Routed(routed), .. } => {
                self.routed_messages.push((to, *routed))
            }
            Action::Send { message, .. } => panic!("unexpected message {message:?}"),
            Action::Reply { token, reply } => {
                assert!(self.replies.insert(token, reply).is_none(), "{token:?} answered twice");
            }
            Action::ReadRoutes { token, read } => {
                assert!(self.replies.insert(token, read.execute()).is_none());
                self.deferred_read_count += 1;
            }
            Action::AppendLog { sequence, record } => {
                node.last_sequence = sequence;
                node.records.push(record);
            }
            // These tests have no witnesses. The simulator runs them.
            Action::CertifyLog { .. } if !can_certify => {}
            Action::CertifyLog { leader, position } => {
                let key = (self.now, self.allocate_id());
                self.in_transit.insert(
                    key,
                    (
                        leader,
                        Input::LogCertified {
                            member: from,
                            position,
                            epoch: self.witness_sets.epoch,
                        },
                    ),
                );
            }
            Action::ReportDivergence { peer } => panic!("member {from} has diverged from {peer}"),
            Action::StoreVersion(version) => node.version.record_stored(version),
            Action::RequestCheckpoint => node.segment_start = node.records.len(),
            Action::CheckpointReady => _ = node.records.drain(..node.segment_start),
            Action::PublishWitnesses(sets) if sets.epoch > self.witness_sets.epoch => {
                self.witness_sets = sets
            }
            Action::TopologyChanged
            | Action::PublishWitnesses(_)
            | Action::StoreRegistered { .. } => {}
        }
    }

    fn get_unix_ms(&self, id: NodeId) -> u64 {
        self.get_true_unix_ms().saturating_add_signed(self.nodes[&id].clock_offset_ms)
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Node {
    fn get_timeout(&self) -> Option<MonotonicTime> {
        self.member.as_ref().filter(|_| self.paused_inputs.is_none())?.poll_timeout()
    }

    fn get_sync_end(&self) -> Option<MonotonicTime> {
        self.running_sync.map(|(_, started_at)| started_at + self.sync_latency)
    }
}
