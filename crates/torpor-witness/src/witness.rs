//! The state machine that the driver calls, and the one message that witnesses exchange.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_log::SyncPosition;
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::{MonotonicTime, NodeId};

use crate::history::History;
use crate::peers::Peers;
use crate::record::{Record, Verdict};
use crate::startup::Startup;
use crate::{Action, Incarnation, RECORD_INTERVAL, StaleReason, Stamp, Status, WitnessConfig};

/// Serves as a request, an answer and a heartbeat. The sender's own stamp is on the frame.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Message {
    /// Where some of the sender's earlier incarnations ended.
    ends: Vec<Stamp>,
    /// The newest stamp of the receiver that the sender remembers.
    remembered: Option<Stamp>,
    /// The incarnation that this answers. It proves that `remembered` was read after that start.
    answered_incarnation: Option<Incarnation>,
    is_request: bool,
    relay: Option<Relay>,
}

/// Carries a message between a starting store and a placement member that do not reach each other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Relay {
    /// The receiver forwards the message to this node.
    To(NodeId),
    /// The message has been forwarded from this node, whose frame had this stamp.
    From(NodeId, Stamp),
}

/// One node's part in the protocol: it checks its own disk, and witnesses its peers.
#[derive(Debug)]
pub struct Witness {
    config: WitnessConfig,
    history: History,
    verdict: Verdict,
    peers: Peers,
    /// `None` once the node serves or is stale.
    startup: Option<Startup>,
    synced_position: SyncPosition,
    /// `synced_position` when the last periodic record was emitted.
    record_position: SyncPosition,
    next_record_time: MonotonicTime,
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
            startup: verdict.stale_reason.is_none().then_some(startup),
            synced_position: SyncPosition(0),
            record_position: SyncPosition(0),
            next_record_time: now + RECORD_INTERVAL,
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

    /// Takes the result of every log sync, before anything that depends on it is acknowledged.
    pub fn handle_log_synced(&mut self, position: SyncPosition) {
        self.synced_position = self.synced_position.max(position);
    }

    /// Returns whether a frame may be delivered. Only a refusal can emit an action: a request for
    /// the proof that verifies the sender.
    pub fn admit(&mut self, now: MonotonicTime, from: NodeId, stamp: Stamp) -> bool {
        if self.verdict.stale_reason.is_some() {
            return false;
        }
        let peer = self.peers.get_or_insert(from);
        let is_verified = peer.admit_stamp(now, stamp);
        if !is_verified && peer.try_start_request(now) {
            self.send_request(None, from);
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
        let message: Message = codec::decode(payload)?;
        if self.verdict.stale_reason.is_some() {
            return Ok(());
        }
        let (from, stamp, relay) = match message.relay {
            None => (from, stamp, None),
            Some(Relay::From(origin, origin_stamp)) => (origin, origin_stamp, Some(from)),
            Some(Relay::To(to)) => {
                self.send_message(
                    to,
                    &Message { relay: Some(Relay::From(from, stamp)), ..message },
                );
                return Ok(());
            }
        };
        if let Some(remembered) = message.remembered
            && let Err(reason) = self.history.check_stamp(from, remembered)
        {
            self.become_stale(reason);
            return Ok(());
        }
        let peer = self.peers.get_or_insert(from);
        peer.verify_successor(stamp.incarnation, &message.ends);
        let needs_proof = !peer.admit_stamp(now, stamp) && peer.try_start_request(now);
        if message.is_request || needs_proof {
            let is_granted = message.is_request && peer.try_grant_start(now, stamp, &message.ends);
            let end = message.remembered.and_then(|old| self.history.find_end(old.incarnation));
            let answer = Message {
                ends: Vec::from_iter(end),
                answered_incarnation: is_granted.then_some(stamp.incarnation),
                is_request: needs_proof,
                ..self.create_heartbeat(from)
            };
            self.send_through(relay, from, answer);
        }
        if let Some(startup) = &mut self.startup {
            if message.answered_incarnation == Some(self.history.current) {
                startup.record_answer(from);
            } else if self.config.is_member(self.config.node) {
                startup.add_witness(from);
            }
            self.try_finish_startup();
        }
        Ok(())
    }

    /// Returns a `NodeMessage::Witness` payload to send first on a new connection. It lets `to`
    /// verify this node at once. Without it, `to` can drop frames for one round trip.
    pub fn create_greeting(&self, to: NodeId) -> Bytes {
        codec::encode(&self.create_proof(to)).into()
    }

    /// Returns a record that replaces all earlier ones. The driver appends it after starting a log
    /// segment, and syncs it before deleting the earlier segments.
    pub fn create_snapshot(&self) -> Vec<u8> {
        let history = Some(self.history.clone());
        codec::encode(&Record {
            history,
            verdict: self.verdict,
            peers: self.peers.create_snapshot(),
        })
    }

    /// Returns the time at which to call [`Witness::flush`]. No other method moves it earlier.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let request_time = self.startup.as_ref().map(Startup::get_next_request_time);
        request_time.map_or(self.next_record_time, |time| time.min(self.next_record_time))
    }

    /// Runs the timers that are due.
    pub fn flush(&mut self, now: MonotonicTime) {
        if let Some(startup) = &mut self.startup {
            for (witness, relay) in startup.poll_requests(now, &self.config) {
                self.send_request(relay, witness);
            }
            self.try_finish_startup();
        }
        if now >= self.next_record_time {
            self.next_record_time = now + RECORD_INTERVAL;
            // With a hung disk, changes accumulate in `peers` and not in the driver's queue.
            if self.verdict.stale_reason.is_none() && self.synced_position > self.record_position {
                self.append_record();
            }
            if self.get_status() == Status::Serving {
                self.send_heartbeats(now);
            }
        }
    }

    pub fn drain_actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    fn try_finish_startup(&mut self) {
        if self.startup.take_if(|startup| startup.is_complete(&self.config)).is_some() {
            self.verdict.has_served = true;
        }
    }

    fn become_stale(&mut self, reason: StaleReason) {
        self.verdict.stale_reason = Some(reason);
        self.startup = None;
        self.append_record();
    }

    /// The record is written even if it is empty, so that the position shows the age of a copy.
    fn append_record(&mut self) {
        self.record_position = self.synced_position;
        let record =
            Record { history: None, verdict: self.verdict, peers: self.peers.take_changes() };
        self.actions.push(Action::AppendLog { record: codec::encode(&record) });
    }

    /// Keeps the witnesses whose answer is required up to date, whatever other traffic there is.
    fn send_heartbeats(&mut self, now: MonotonicTime) {
        let mut witnesses: Vec<_> = self.config.get_other_members().collect();
        if self.config.is_member(self.config.node) {
            let recent_nodes = self.peers.get_recent_nodes(now);
            witnesses.extend(recent_nodes.filter(|node| !self.config.is_member(*node)));
        }
        for witness in witnesses {
            self.send_message(witness, &self.create_heartbeat(witness));
        }
    }

    fn create_heartbeat(&self, to: NodeId) -> Message {
        Message { remembered: self.peers.get_remembered(to), ..Message::default() }
    }

    fn create_proof(&self, to: NodeId) -> Message {
        Message { ends: self.history.get_recent_ends().to_vec(), ..self.create_heartbeat(to) }
    }

    fn send_request(&mut self, relay: Option<NodeId>, to: NodeId) {
        self.send_through(relay, to, Message { is_request: true, ..self.create_proof(to) });
    }

    fn send_through(&mut self, relay: Option<NodeId>, to: NodeId, message: Message) {
        let message = Message { relay: relay.and(Some(Relay::To(to))), ..message };
        self.send_message(relay.unwrap_or(to), &message);
    }

    fn send_message(&mut self, to: NodeId, message: &Message) {
        self.actions.push(Action::Send { to, payload: codec::encode(message).into() });
    }
}
