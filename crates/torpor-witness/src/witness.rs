//! The state machine that the driver calls.

mod certification;
mod dissemination;
mod divergence;
mod member_certification;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use torpor_log::SyncPosition;
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::{MonotonicTime, NodeId};

use self::certification::Certification;
use self::member_certification::MemberCertification;
use crate::history::History;
use crate::message::{Body, Message, Relay, Route};
use crate::observation::Observation;
use crate::peers::Peers;
use crate::record::{Record, Verdict};
use crate::reporter::Reporter;
use crate::startup::Startup;
use crate::{Action, Incarnation, RECORD_INTERVAL, StaleReason, Stamp, Status, WitnessConfig};

/// A peer that has sent nothing for this long gets no heartbeats, so a removed one costs nothing.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);

/// One node's part in the protocol: it checks its own disk, and witnesses its peers.
#[derive(Debug)]
pub struct Witness {
    config: WitnessConfig,
    history: History,
    verdict: Verdict,
    peers: Peers,
    /// The stores of this node's topology, with their zones.
    stores: BTreeMap<NodeId, String>,
    removed_stores: BTreeSet<NodeId>,
    /// `None` once the node serves or is stale.
    startup: Option<Startup>,
    synced_position: SyncPosition,
    /// `synced_position` when the last record was emitted.
    record_position: SyncPosition,
    next_record_time: MonotonicTime,
    /// A remembered position covers Raft state, and is not in the log yet.
    needs_urgent_record: bool,
    next_urgent_record_time: MonotonicTime,
    reporter: Reporter,
    certification: Certification,
    member_certification: MemberCertification,
    last_queried_peer: NodeId,
    actions: Vec<Action>,
}

impl Witness {
    pub(crate) fn new(
        config: WitnessConfig,
        history: History,
        verdict: Verdict,
        peers: Peers,
        now: MonotonicTime,
    ) -> Self {
        let startup = Startup::new(&config, peers.get_nodes(), verdict.has_served, now);
        Self {
            config,
            history,
            verdict,
            peers,
            stores: BTreeMap::new(),
            removed_stores: BTreeSet::new(),
            startup: verdict.stale_reason.is_none().then_some(startup),
            synced_position: SyncPosition(0),
            record_position: SyncPosition(0),
            next_record_time: now + RECORD_INTERVAL,
            needs_urgent_record: false,
            next_urgent_record_time: now,
            reporter: Reporter::default(),
            certification: Default::default(),
            member_certification: Default::default(),
            last_queried_peer: NodeId::default(),
            actions: Vec::new(),
        }
    }

    pub fn get_status(&self) -> Status {
        match (self.verdict.stale_reason, &self.startup) {
            (Some(reason), _) => Status::Stale(reason),
            (None, Some(_)) => Status::Starting,
            (None, None) => Status::Serving,
        }
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.history.current
    }

    /// Returns the stamp for an outgoing frame.
    pub fn get_stamp(&self) -> Stamp {
        let is_serving = self.get_status() == Status::Serving;
        let position = if is_serving { self.synced_position } else { SyncPosition(0) };
        Stamp { incarnation: self.history.current, position }
    }

    /// Returns the witnesses that a starting node still waits for, for progress messages.
    pub fn get_unanswered_witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.startup.iter().flat_map(Startup::get_unanswered)
    }

    /// Follows the replacement of placement members. A removed member keeps its own role.
    pub fn set_placement_members(&mut self, mut members: Vec<NodeId>) {
        let node = self.config.node;
        if self.config.is_member(node) && !members.contains(&node) {
            members.push(node);
        }
        self.config.placement_members = members;
        if let Some(startup) = &mut self.startup {
            self.config.get_other_members().for_each(|member| startup.add_witness(member));
        }
    }

    /// Follows the removals in a member's state, which a topology cannot show for the highest ID. Such a
    /// store certifies nothing, and no start waits for it.
    pub fn set_removed_stores(&mut self, removed_stores: BTreeSet<NodeId>) {
        if let Some(startup) = &mut self.startup {
            startup.stores.retain(|store| !removed_stores.contains(store));
        }
        self.removed_stores = removed_stores;
        self.set_stores(self.stores.clone());
    }

    /// Follows the cluster's stores and their zones, from which the required answers follow.
    pub fn set_stores(&mut self, stores: impl IntoIterator<Item = (NodeId, String)>) {
        self.stores =
            stores.into_iter().filter(|it| !self.removed_stores.contains(&it.0)).collect();
        self.member_certification.set_zones(self.stores.values());
        if let Some(startup) = &mut self.startup {
            startup.stores.extend(self.stores.keys());
            startup.zones = self.stores.clone();
        }
    }

    /// Takes the result of every log sync, before anything that depends on it is acknowledged.
    pub fn handle_log_synced(&mut self, position: SyncPosition) {
        self.synced_position = self.synced_position.max(position);
    }

    /// Returns whether a frame may be delivered. The driver first performs the actions, which are
    /// rare: a request for the proof that verifies the sender, or the announcement of its lineage.
    pub fn admit(&mut self, now: MonotonicTime, from: NodeId, stamp: Stamp) -> bool {
        if self.verdict.stale_reason.is_some() {
            return false;
        }
        let peer = self.peers.get_or_insert(from);
        let is_verified = peer.admit_stamp(now, stamp);
        if !is_verified && peer.try_start_request(now) {
            self.send_request(&[], from, Body::Empty);
        } else if peer.try_start_announcement(now) {
            self.announce_lineage(from);
        }
        is_verified
    }

    /// Handles the payload of a `NodeMessage::Witness` in a frame with `stamp`, in any status.
    pub fn handle_message(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        stamp: Stamp,
        payload: &[u8],
    ) -> Result<(), DecodeError> {
        let mut message: Message = codec::decode(payload)?;
        if self.verdict.stale_reason.is_some() {
            return Ok(());
        }
        if let Some(to) = message.relay.as_mut().and_then(|it| it.take_next_hop(self.config.node)) {
            self.forward_message(to, message);
            return Ok(());
        }
        let (from, stamp, route) = match message.relay {
            None => (from, stamp, Route::new()),
            Some(relay) => (relay.origin, relay.origin_stamp, relay.return_route),
        };
        if let Some(remembered) = message.remembered
            && let Err(reason) = self.history.check_stamp(from, remembered)
        {
            // If this node has served, the witness may have diverged from the other replicas.
            let (node, ends) = (self.config.node, self.history.get_recent_ends().to_vec());
            let own_observation = Observation { node, stamp: self.get_stamp(), ends };
            self.send_body(&route, from, Body::Observations(vec![own_observation]));
            // A later incarnation only shows that a copy has continued from this disk.
            let has_served = self.get_status() == Status::Serving
                && remembered.incarnation.counter <= self.history.current.counter;
            self.become_stale(match has_served {
                true => StaleReason::ServedFromOldDisk { witness: from },
                false => reason,
            });
            return Ok(());
        }
        self.check_divergence(&Observation { node: from, stamp, ends: message.ends.clone() });
        // Members that were all copied must be able to start each other.
        let is_informed = (self.is_member() && self.config.is_member(from))
            || !self.startup.as_ref().is_some_and(|startup| startup.is_uninformed(&self.config));
        let peer = self.peers.get_or_insert(from);
        peer.record_ends(stamp.incarnation, &message.ends);
        peer.verify_successor(stamp.incarnation, &message.ends);
        let needs_proof = !peer.admit_stamp(now, stamp) && peer.try_start_request(now);
        let is_granted =
            message.is_request && is_informed && peer.try_grant_start(now, stamp, &message.ends);
        if peer.try_start_announcement(now) {
            self.announce_lineage(from);
        }
        // A contradiction precedes the answer, so that a diverged node does not start.
        self.handle_body(now, from, stamp, &route, message.body);
        if message.is_request || needs_proof {
            let end = message.remembered.and_then(|old| self.history.find_end(old.incarnation));
            let answer = Message {
                ends: Vec::from_iter(end),
                answered_incarnation: is_granted.then_some(stamp.incarnation),
                is_request: needs_proof,
                body: self.create_answer_body(now, from),
                ..self.create_heartbeat(from)
            };
            self.send_through(&route, from, answer);
        }
        if let Some(startup) = &mut self.startup {
            if message.answered_incarnation == Some(self.history.current) {
                startup.record_answer(&self.config, from, stamp, route);
            } else if self.config.is_member(self.config.node) {
                startup.add_witness(from);
            }
            self.try_finish_startup();
        }
        Ok(())
    }

    /// Returns the origin of `payload`, if [`Witness::handle_message`] would stop this node for it.
    pub fn find_objector(&self, from: NodeId, payload: &[u8]) -> Option<NodeId> {
        let message: Message = codec::decode(payload).ok()?;
        let origin = message.relay.map_or(from, |relay| relay.origin);
        let is_behind =
            message.remembered.is_some_and(|it| self.history.check_stamp(origin, it).is_err());
        let has_diverged = matches!(&message.body, Body::Observations(observations)
            if observations.iter().any(|it| self.proves_divergence(it)));
        (is_behind || has_diverged).then_some(origin)
    }

    /// Returns a `NodeMessage::Witness` payload to send first on a new connection. It lets `to`
    /// verify this node at once. Without it, `to` can drop frames for one round trip.
    pub fn create_greeting(&self, to: NodeId) -> Bytes {
        let body = self.create_greeting_body(to);
        codec::encode(&Message { body, ..self.create_proof(to) }).into()
    }

    /// Returns a record that replaces all earlier ones. The driver appends it after starting a log
    /// segment, and syncs it before deleting the earlier segments.
    pub fn create_snapshot(&self) -> Vec<u8> {
        let history = Some(self.history.clone());
        let record = Record { history, verdict: self.verdict, peers: self.peers.create_snapshot() };
        record.encode_with_lineages(self.peers.list_lineages().collect())
    }

    /// Returns a record of the stamps that are not in the log yet. The driver adds it to each batch,
    /// after the records of all earlier actions.
    pub fn take_stamp_record(&mut self) -> Option<Vec<u8>> {
        self.certification.start_batch();
        self.peers.has_changes().then(|| self.take_record())
    }

    fn take_record(&mut self) -> Vec<u8> {
        self.needs_urgent_record = false;
        let record =
            Record { history: None, verdict: self.verdict, peers: self.peers.take_changes() };
        record.encode_with_lineages(self.peers.take_changed_lineages())
    }

    /// Returns the time at which to call [`Witness::flush`]. A message or a report can move it
    /// earlier.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let request_time = self.startup.as_ref().map(Startup::get_next_request_time);
        let times = [
            request_time,
            self.certification.poll_timeout(),
            self.member_certification.poll_timeout(),
            self.reporter.poll_timeout(),
            self.get_urgent_record_time(),
        ];
        times.into_iter().flatten().fold(self.next_record_time, MonotonicTime::min)
    }

    /// Runs the timers that are due.
    pub fn flush(&mut self, now: MonotonicTime) {
        if let Some(startup) = &mut self.startup {
            for (witness, route) in startup.poll_requests(now, &self.config) {
                // A member's query is large, and another member's answer has every observation anyway.
                let has_query =
                    self.config.is_member(witness) && (route.is_empty() || !self.is_member());
                let body = if has_query { self.create_query(now) } else { Body::Empty };
                self.send_request(&route, witness, body);
            }
            self.try_finish_startup();
        }
        if now >= self.next_record_time {
            self.next_record_time = now + RECORD_INTERVAL;
            // With a hung disk, changes accumulate in `peers` and not in the driver's queue.
            if self.can_append_record() {
                self.append_record();
            }
            if self.get_status() == Status::Serving {
                self.send_heartbeats(now);
            }
        }
        self.flush_reports(now);
        self.flush_certification(now);
        self.flush_member_certification(now);
    }

    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    pub fn drain_actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    fn is_member(&self) -> bool {
        self.config.is_member(self.config.node)
    }

    fn try_finish_startup(&mut self) {
        if self.startup.take_if(|startup| startup.is_complete(&self.config)).is_some() {
            self.verdict.has_served = true;
        }
    }

    fn become_stale(&mut self, reason: StaleReason) {
        if self.verdict.stale_reason.is_none() {
            self.verdict.stale_reason = Some(reason);
            (self.startup, self.reporter) = Default::default();
            self.append_record();
        }
    }

    fn can_append_record(&self) -> bool {
        self.verdict.stale_reason.is_none() && self.synced_position > self.record_position
    }

    /// The record is written even if it is empty, so that the position shows the age of a copy.
    fn append_record(&mut self) {
        self.record_position = self.synced_position;
        let record = self.take_record();
        self.actions.push(Action::AppendLog { record });
    }

    /// Keeps the witnesses whose answer is required up to date, whatever other traffic there is.
    fn send_heartbeats(&mut self, now: MonotonicTime) {
        let query = self.create_query(now);
        for member in Vec::from_iter(self.config.get_other_members()) {
            let heartbeat = Message { body: query.clone(), ..self.create_heartbeat(member) };
            self.send_message(member, &heartbeat);
        }
        if self.is_member() {
            for store in Vec::from_iter(self.get_recent_stores(now)) {
                self.send_message(store, &self.create_heartbeat(store));
            }
        }
    }

    fn get_recent_stores(&self, now: MonotonicTime) -> impl Iterator<Item = NodeId> {
        let recent_nodes = self.peers.get_recent_nodes(now, CONTACT_TIMEOUT);
        recent_nodes.filter(|node| !self.config.is_member(*node))
    }

    fn create_heartbeat(&self, to: NodeId) -> Message {
        Message { remembered: self.peers.get_remembered(to), ..Message::default() }
    }

    fn create_proof(&self, to: NodeId) -> Message {
        Message { ends: self.history.get_recent_ends().to_vec(), ..self.create_heartbeat(to) }
    }

    fn send_request(&mut self, route: &[NodeId], to: NodeId, body: Body) {
        self.send_through(route, to, Message { is_request: true, body, ..self.create_proof(to) });
    }

    fn send_through(&mut self, route: &[NodeId], to: NodeId, message: Message) {
        let Some((first_relay, later_relays)) = route.split_first() else {
            return self.send_message(to, &message);
        };
        let relay = Some(Relay {
            origin: self.config.node,
            origin_stamp: self.get_stamp(),
            return_route: Route::new(),
            remaining_nodes: [later_relays, &[to]].concat(),
        });
        self.send_message(*first_relay, &Message { relay, ..message });
    }

    /// The last relay also uses its own route to a member. A store thus reaches the members over any
    /// number of stores, although it tries only its peers.
    fn forward_message(&mut self, to: NodeId, mut message: Message) {
        self.send_message(to, &message);
        if let Some((relay, route)) = message.relay.as_mut().zip(self.reporter.find_route(to))
            && let Some(next_hop) = relay.try_extend_route(route, to)
        {
            self.send_message(next_hop, &message);
        }
    }

    fn send_message(&mut self, to: NodeId, message: &Message) {
        self.actions.push(Action::Send { to, payload: codec::encode(message).into() });
    }
}
