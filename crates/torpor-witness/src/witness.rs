//! The state machine that the driver calls.

mod certification;
mod divergence;
mod heartbeats;
mod member_certification;
mod registration;
mod routing;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::routed::{Origin, Route, RoutedPayload};
use torpor_proto::stamp::{Observation, SyncPosition, WitnessEpoch};
use torpor_proto::{MonotonicTime, NodeId};

use self::certification::Certification;
use self::divergence::Contradiction;
use self::member_certification::MemberCertification;
use crate::history::History;
use crate::message::{Answer, Body, MemberLogEnd, Message, Probe};
use crate::peers::Peers;
use crate::record::{DiskState, Record};
use crate::startup::Startup;
use crate::{
    Action, Incarnation, RECORD_INTERVAL, RollbackDetectorConfig, StaleReason, Stamp, Status,
    WitnessSets, ZoneId,
};

/// The origin of a message.
struct Sender {
    node: NodeId,
    stamp: Stamp,
    zone: ZoneId,
    is_member: bool,
    /// Leads back to `node`.
    route: Route,
}

/// One node's part in the protocol: it checks its own disk, and witnesses its peers.
#[derive(Debug)]
pub struct RollbackDetector {
    config: RollbackDetectorConfig,
    history: History,
    disk_state: DiskState,
    peers: Peers,
    /// The newest that this node has heard of.
    sets: Arc<WitnessSets>,
    /// That of the sets in the log.
    recorded_epoch: WitnessEpoch,
    /// The newest epoch when this store was registered. Its disk may lack those up to there.
    registration_epoch: WitnessEpoch,
    /// The safe epoch when this member was registered.
    start_epoch: WitnessEpoch,
    /// `None` once the node serves or is stale.
    startup: Option<Startup>,
    /// At a member, the route to each store that waits for the placement log.
    registration_routes: BTreeMap<NodeId, Route>,
    synced_position: SyncPosition,
    /// `synced_position` when the last record was emitted.
    record_position: SyncPosition,
    next_record_time: MonotonicTime,
    /// The answers that wait for the next log batch, and for the sync of the current one.
    unbatched_answers: BTreeMap<(NodeId, Route), Body>,
    unsynced_answers: BTreeMap<(NodeId, Route), Body>,
    certification: Certification,
    member_certification: MemberCertification,
    contradictions: BTreeMap<NodeId, Contradiction>,
    actions: Vec<Action>,
}

impl RollbackDetector {
    pub(crate) fn new(
        config: RollbackDetectorConfig,
        history: History,
        disk_state: DiskState,
        peers: Peers,
        sets: Arc<WitnessSets>,
        now: MonotonicTime,
    ) -> Self {
        Self {
            startup: disk_state.stale_reason.is_none().then(|| Startup::new(&config, &sets, now)),
            config,
            history,
            disk_state,
            peers,
            recorded_epoch: sets.epoch,
            sets,
            registration_epoch: WitnessEpoch::default(),
            start_epoch: WitnessEpoch::default(),
            registration_routes: BTreeMap::new(),
            synced_position: SyncPosition(0),
            record_position: SyncPosition(0),
            next_record_time: now + RECORD_INTERVAL,
            unbatched_answers: BTreeMap::new(),
            unsynced_answers: BTreeMap::new(),
            certification: Default::default(),
            member_certification: Default::default(),
            contradictions: BTreeMap::new(),
            actions: Vec::new(),
        }
    }

    pub fn get_status(&self) -> Status {
        match (self.disk_state.stale_reason, &self.startup) {
            (Some(reason), _) => Status::Stale(reason),
            (None, Some(_)) => Status::Starting,
            (None, None) => Status::Serving,
        }
    }

    /// Returns whether this node serves, or is a provisional member.
    pub fn can_run_core(&self) -> bool {
        self.get_status() == Status::Serving
            || self.startup.as_ref().is_some_and(Startup::is_provisional)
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
    pub fn set_placement_members(&mut self, mut members: BTreeMap<NodeId, ZoneId>) {
        members.extend(self.is_member().then_some((self.config.node, self.config.zone)));
        self.config.placement_members = members;
        if let Some(startup) = &mut self.startup {
            self.config.get_other_members().for_each(|member| startup.add_witness(member));
        }
    }

    /// Updates [`RollbackDetectorConfig::voters`], before this member acknowledges a later entry.
    pub fn set_voters(&mut self, voters: [NodeId; 3]) {
        self.config.voters = voters;
    }

    /// Adopts `sets` unless this node has newer ones. They spread from the placement leader to every node.
    pub fn adopt_sets(&mut self, sets: Arc<WitnessSets>) {
        if sets.epoch > self.sets.epoch {
            self.sets = sets;
            self.member_certification.handle_new_epoch();
        }
    }

    /// Returns `None` until the present generation of the placement service has published any sets.
    fn find_current_sets(&self) -> Option<&Arc<WitnessSets>> {
        let generation = self.config.get_last_member().get_generation();
        Some(&self.sets).filter(|sets| sets.epoch > WitnessEpoch { generation, number: 0 })
    }

    /// Returns the newest epoch whose entry is known to be safe. A member whose log lacks that entry must not lead.
    ///
    /// Otherwise an old disk and a replaced member could elect one of them. Only a set that has been retired
    /// since may have certified the replacement's entries.
    pub fn get_safe_epoch(&self) -> WitnessEpoch {
        // The first sets of a generation are published without a certification.
        let epoch = self.find_current_sets().map(|sets| sets.epoch);
        epoch.filter(|epoch| epoch.number > 1).unwrap_or_default()
    }

    /// Returns whether a message of the placement log from `member` may be delivered. Neither side may be
    /// provisional, and the sender must have learned of the [safe epoch](Self::get_safe_epoch) of this start.
    pub fn admits_member_message(&self, member: NodeId, stamp: Stamp) -> bool {
        stamp.is_serving()
            && self.get_status() == Status::Serving
            && self.peers.get_epoch(member) >= self.start_epoch
    }

    /// Takes the result of every log sync, before anything that depends on it is acknowledged.
    pub fn handle_log_synced(&mut self, position: SyncPosition) {
        self.synced_position = self.synced_position.max(position);
    }

    /// Returns whether a frame may be delivered. The driver first performs the actions, which are
    /// rare: a request for the proof that verifies the sender, or the announcement of its lineage.
    pub fn admit(&mut self, now: MonotonicTime, from: NodeId, stamp: Stamp) -> bool {
        self.admit_origin(now, &Origin::from_frame(from, stamp))
    }

    /// Is [`RollbackDetector::admit`] for a message that may have passed through other nodes.
    fn admit_origin(&mut self, now: MonotonicTime, origin: &Origin) -> bool {
        let &Origin { node: from, stamp, ref return_route } = origin;
        if self.disk_state.stale_reason.is_some() {
            return false;
        }
        let peer = self.peers.get_or_insert(from);
        let is_verified = peer.admit_stamp(now, stamp);
        if !is_verified && peer.try_start_request(now) {
            self.send_probe(return_route, from, Body::Empty);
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
        self.handle_payload(now, Origin::from_frame(from, stamp), payload)
    }

    fn handle_payload(
        &mut self,
        now: MonotonicTime,
        origin: Origin,
        payload: &[u8],
    ) -> Result<(), DecodeError> {
        let message: Message = codec::decode(payload)?;
        if self.disk_state.stale_reason.is_some() {
            return Ok(());
        }
        let Origin { node, stamp, return_route: route } = origin;
        let sender =
            Sender { node, stamp, zone: message.zone, is_member: message.is_from_member, route };
        if let Some(remembered) = message.remembered
            && let Err(reason) = self.check_own_stamp(node, remembered)
        {
            self.handle_rejection(&sender, remembered, reason);
            return Ok(());
        }
        self.resolve_exclusion(node, message.remembered, &message.body);
        let can_supersede = self.can_be_superseded_by(&message);
        if can_supersede && stamp.is_serving() {
            self.check_divergence(&Observation { node, stamp, ends: message.ends.clone() });
        }
        if can_supersede && let Body::Observations(observations) = &message.body {
            observations.iter().for_each(|observation| self.check_divergence(observation));
        }
        message.sets.into_iter().for_each(|sets| self.adopt_sets(sets));
        let is_own_member =
            sender.is_member && !self.is_member() && sender.zone == self.config.zone;
        // An answer counts only with the sets of its sender, which may require further answers.
        let has_senders_sets = message.epoch <= self.sets.epoch;
        let answer = message.answer.filter(|answer| answer.incarnation == self.history.current);
        if let Some(remembered) = answer.and(message.remembered) {
            self.confirm_contradiction(&sender, remembered);
        }

        let peer = self.peers.get_or_insert(node);
        peer.zone = Some(message.zone);
        // A relay passes a position on with its own epoch.
        if sender.route.is_empty() || !matches!(message.body, Body::MemberPosition { .. }) {
            peer.record_epoch(stamp.incarnation, message.epoch);
        }
        if can_supersede {
            peer.record_ends(stamp.incarnation, &message.ends);
        }
        peer.verify_successor(stamp.incarnation, &message.ends);
        let is_verified = peer.admit_stamp(now, stamp);
        peer.has_answered_while_serving |= is_verified && stamp.is_serving() && answer.is_some();
        let needs_answer = is_own_member && stamp.is_serving() && !peer.has_answered_while_serving;
        let needs_probe = (!is_verified || needs_answer) && peer.try_start_request(now);

        // The sender suspects a divergence, and may be the superseded one.
        let needs_lineages =
            message.probe.is_some() && matches!(message.body, Body::Observations(_));
        let can_register =
            is_verified && message.probe.is_some_and(|it| self.can_register(&sender, it));
        match message.body {
            Body::Registration if can_register => self.register_peer(&sender),
            Body::Registered(_) if !has_senders_sets => {}
            Body::Empty if is_verified && message.probe.is_none() && message.answer.is_none() => {
                self.answer_heartbeat(now, &sender)
            }
            body if is_verified => self.handle_body(now, &sender, body),
            _ => {}
        }
        if self.peers.get_or_insert(node).try_start_announcement(now) {
            self.announce_lineage(node);
        }
        if message.probe.is_some() || needs_probe {
            let end = message.remembered.and_then(|old| self.history.find_end(old.incarnation));
            let reply = Message {
                ends: Vec::from_iter(end),
                body: if needs_lineages { self.create_handshake_body(node) } else { Body::Empty },
                probe: needs_probe.then(|| self.create_probe()),
                answer: is_verified
                    .then_some(Answer { incarnation: stamp.incarnation, can_register }),
                ..self.create_heartbeat(node)
            };
            self.send_through(&sender.route, node, reply);
        }
        if let Some(startup) = &mut self.startup {
            let is_other_zone = sender.zone != self.config.zone;
            if is_verified && is_other_zone && (sender.is_member || self.config.is_member(node)) {
                startup.record_member_contact();
            }
            match answer {
                Some(answer) => {
                    if sender.is_member && is_other_zone && has_senders_sets {
                        startup.record_other_member(node);
                    }
                    startup.record_answer(&self.config, node, stamp, sender.route, answer)
                }
                // A member's disk may name no store. The answer of this one brings the sets.
                None if self.config.is_member(self.config.node) => startup.add_witness(node),
                None => {}
            }
            self.advance_startup(now);
        }
        Ok(())
    }

    fn handle_body(&mut self, now: MonotonicTime, sender: &Sender, body: Body) {
        let (Sender { node, route, .. }, current) = (sender, self.history.current);
        match body {
            Body::Registered(incarnation) if incarnation == current => {
                self.startup.iter_mut().for_each(|startup| startup.record_registration(*node));
            }
            Body::LogRegistration(observations) => {
                self.handle_log_registration(sender, observations)
            }
            Body::LogRegistrationResult(incarnation, result) if incarnation == current => {
                self.handle_registration_result(*node, &result);
            }
            Body::StorePosition(number, observations) => {
                self.handle_store_position(sender, number, &observations);
            }
            Body::StorePositionLogged(incarnation, number) if incarnation == current => {
                self.handle_logged_position(*node, route, number);
            }
            Body::MemberPosition { end, needs_relays } => {
                self.handle_member_position(now, sender, end, needs_relays);
            }
            Body::MemberPositionLogged(end) => {
                if end.member == self.config.node && route.is_empty() {
                    self.member_certification.record_direct_answer(now, *node);
                }
                self.handle_logged_member_position(*node, route, end)
            }
            Body::MemberPositionCertified(MemberLogEnd { member, position, epoch, .. }) => {
                self.actions.push(Action::MemberWitnessed { member, position, epoch });
            }
            _ => {}
        }
    }

    /// Fails unless this node's log covers its stamp `remembered`.
    fn check_own_stamp(&self, witness: NodeId, remembered: Stamp) -> Result<(), StaleReason> {
        self.history.check_stamp(witness, remembered, self.synced_position).map_err(|reason| {
            // A later incarnation only shows that a copy has continued from this disk.
            let has_served = self.get_status() == Status::Serving
                && remembered.incarnation.counter <= self.history.current.counter;
            if has_served { StaleReason::ServedFromOldDisk { witness } } else { reason }
        })
    }

    /// Returns whether a registration has excluded `remembered`, which can then never be certified.
    fn is_stamp_excluded(&self, remembered: Stamp) -> bool {
        remembered.incarnation.counter < self.disk_state.registered_counter
    }

    /// `sender` remembers a stamp that this node lacks. Once this node has served without it, `sender` stops.
    fn handle_rejection(&mut self, sender: &Sender, remembered: Stamp, reason: StaleReason) {
        let is_excluded = self.is_stamp_excluded(remembered);
        if is_excluded && self.is_syncing_registration() {
            self.peers.get_or_insert(sender.node).is_superseded = true;
            return;
        }
        if is_excluded || self.get_status() == Status::Serving {
            let observation =
                self.create_own_observation(self.history.find_end(remembered.incarnation));
            self.send_body(&sender.route, sender.node, Body::Observations(vec![observation]));
        }
        if is_excluded {
            self.peers.get_or_insert(sender.node).is_superseded = true;
            self.send_exclusion(sender, remembered);
        } else {
            self.become_stale(reason);
        }
    }

    fn create_own_observation(&self, required_end: Option<Stamp>) -> Observation {
        let ends = required_end.iter().chain(self.history.get_recent_ends()).copied().collect();
        Observation { node: self.config.node, stamp: self.get_stamp(), ends }
    }

    /// Returns whether [`RollbackDetector::handle_message`] would stop this node for the `payload` of `origin`.
    pub fn is_rejection(&self, origin: NodeId, payload: &[u8]) -> bool {
        let Ok(message) = codec::decode::<Message>(payload) else { return false };
        let is_behind = (message.remembered).is_some_and(|it| {
            self.check_own_stamp(origin, it).is_err() && !self.is_stamp_excluded(it)
        });
        let has_diverged = matches!(&message.body, Body::Observations(observations)
            if observations.iter().any(|it| self.proves_divergence(it)));
        is_behind || (has_diverged && self.can_be_superseded_by(&message))
    }

    /// Returns a `NodeMessage::Witness` payload to send first on a new connection. It lets `to`
    /// verify this node at once. Without it, `to` can drop frames for one round trip.
    pub fn create_handshake(&self, to: NodeId) -> Bytes {
        let body = self.create_handshake_body(to);
        codec::encode(&self.complete_message(to, Message { body, ..self.create_proof(to) })).into()
    }

    /// Returns a record that replaces all earlier ones. The driver appends it after starting a log
    /// segment, and syncs it before deleting the earlier segments.
    pub fn create_snapshot(&self) -> Vec<u8> {
        let record = Record {
            history: Some(self.history.clone()),
            disk_state: self.disk_state,
            peers: self.peers.create_snapshot(),
            lineages: self.peers.list_lineages().collect(),
            registrations: self.peers.list_pending_registrations(),
            sets: Some(self.sets.clone()),
        };
        record.encode()
    }

    /// Returns a record of the stamps that are not in the log yet. The driver adds it to each batch,
    /// after the records of all earlier actions.
    pub fn take_stamp_record(&mut self) -> Option<Vec<u8>> {
        self.unsynced_answers.append(&mut self.unbatched_answers);
        (self.peers.has_changes() || self.recorded_epoch < self.sets.epoch)
            .then(|| self.take_record())
    }

    fn take_record(&mut self) -> Vec<u8> {
        let previous_epoch = std::mem::replace(&mut self.recorded_epoch, self.sets.epoch);
        let record = Record {
            history: None,
            disk_state: self.disk_state,
            peers: self.peers.take_changes(),
            lineages: self.peers.take_changed_lineages(),
            registrations: self.peers.list_pending_registrations(),
            sets: (previous_epoch < self.sets.epoch).then(|| self.sets.clone()),
        };
        record.encode()
    }

    /// Sends `answer` once every stamp that this node remembers now is synced.
    fn answer_after_sync(&mut self, to: NodeId, route: &[NodeId], answer: Body) {
        if self.unbatched_answers.is_empty() {
            self.append_record();
        }
        self.unbatched_answers.insert((to, route.into()), answer);
    }

    /// Follows the sync of the batch that ends with [`RollbackDetector::take_stamp_record`].
    pub fn handle_batch_synced(&mut self) {
        for ((to, route), answer) in std::mem::take(&mut self.unsynced_answers) {
            match answer {
                Body::StorePositionLogged(_, number) if to == self.config.node => {
                    self.handle_logged_position(to, &route, number);
                    continue;
                }
                Body::Registered(_) if to == self.config.node => {
                    self.start_serving();
                    continue;
                }
                Body::MemberPositionLogged(end) => self.notify_placement_leader(end),
                _ => {}
            }
            self.send_body(&route, to, answer);
        }
    }

    /// Returns the time at which to call [`RollbackDetector::flush`]. A message can move it earlier.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let request_time = self.startup.as_ref().map(Startup::get_next_request_time);
        let times = [
            request_time,
            self.certification.poll_timeout(),
            self.member_certification.poll_timeout(),
        ];
        times.into_iter().flatten().fold(self.next_record_time, MonotonicTime::min)
    }

    /// Runs the timers that are due.
    pub fn flush(&mut self, now: MonotonicTime) {
        self.advance_startup(now);
        if now >= self.next_record_time {
            self.next_record_time = now + RECORD_INTERVAL;
            // With a hung disk, changes accumulate in `peers` and not in the driver's queue.
            if self.can_append_record() {
                self.append_record();
            }
            if self.get_status() == Status::Serving {
                self.send_heartbeats(now);
                self.probe_contradicting_peers();
                if !self.is_member() {
                    self.certify_in_background(now);
                }
            }
        }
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

    fn become_stale(&mut self, reason: StaleReason) {
        if self.disk_state.stale_reason.is_none() {
            self.disk_state.stale_reason = Some(reason);
            (self.startup, self.certification, self.member_certification) = Default::default();
            self.append_record();
        }
    }

    fn can_append_record(&self) -> bool {
        self.disk_state.stale_reason.is_none() && self.synced_position > self.record_position
    }

    /// The record is written even if it is empty, so that the position shows the age of a copy.
    fn append_record(&mut self) {
        self.record_position = self.synced_position;
        let record = self.take_record();
        self.actions.push(Action::AppendLog { record });
    }

    fn create_heartbeat(&self, to: NodeId) -> Message {
        Message { remembered: self.peers.find_newest_stamp(to), ..Message::default() }
    }

    fn create_proof(&self, to: NodeId) -> Message {
        Message { ends: self.history.get_recent_ends().to_vec(), ..self.create_heartbeat(to) }
    }

    fn create_probe(&self) -> Probe {
        Probe { last_member: self.config.get_last_member() }
    }

    fn send_probe(&mut self, route: &[NodeId], to: NodeId, body: Body) {
        let probe = Some(self.create_probe());
        self.send_through(route, to, Message { probe, body, ..self.create_proof(to) });
    }

    fn send_body(&mut self, route: &[NodeId], to: NodeId, body: Body) {
        self.send_through(route, to, Message { body, ..Message::default() });
    }

    /// A store passes its sets on only where they are needed, since it may be from an abandoned history.
    fn complete_message(&self, to: NodeId, message: Message) -> Message {
        let needs_sets = self.is_member()
            || message.answer.is_some()
            || matches!(message.body, Body::Registered(_) | Body::MemberPosition { .. });
        let sets =
            (needs_sets && self.peers.get_epoch(to) < self.sets.epoch).then(|| self.sets.clone());
        let is_answer_to_member = message.answer.is_some() && self.config.is_member(to);
        let is_from_member =
            self.is_member() && !(is_answer_to_member && self.config.is_replaced(self.config.node));
        let zone = self.config.zone;
        Message { zone, is_from_member, epoch: self.sets.epoch, sets, ..message }
    }

    fn send_through(&mut self, route: &[NodeId], to: NodeId, message: Message) {
        let payload = codec::encode(&self.complete_message(to, message)).into();
        let (to, message) = RoutedPayload::Witness(payload).address_through(route, to);
        self.actions.push(Action::Send { to, message });
    }
}
