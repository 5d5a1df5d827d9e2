//! Spreads the lineages of serving nodes, and stops this node if one lacks a stamp that it has seen.

use bytes::Bytes;
use torpor_proto::stamp::{Observation, Stamp, SyncPosition};
use torpor_proto::{NodeId, codec};

use super::{RollbackDetector, Sender};
use crate::message::{Body, Message};
use crate::{Action, StaleReason};

/// Bounds a handshake to about 8 KB. The members have the other lineages.
const MAX_HANDSHAKE_LINEAGE_COUNT: usize = 32;

/// A leader that still runs repeats its contradiction.
const MAX_CONTRADICTION_PROBE_COUNT: u32 = 5;

#[derive(Debug)]
pub(super) struct Contradiction {
    /// This node's position at the time. An answer that names a later one is no delayed message.
    position: SyncPosition,
    probe_count: u32,
}

impl RollbackDetector {
    /// Takes a message of `peer` that contradicts a committed Raft entry of this node. It can be a delayed one of a
    /// superseded leader. So this node stops only if `peer` still serves after it has received the lineages.
    pub fn record_divergence(&mut self, peer: NodeId) {
        let contradiction = Contradiction { position: self.synced_position, probe_count: 0 };
        self.contradictions.entry(peer).or_insert(contradiction);
    }

    /// Once a second.
    pub(super) fn probe_contradicting_peers(&mut self) {
        self.contradictions.retain(|_, it| {
            it.probe_count += 1;
            it.probe_count <= MAX_CONTRADICTION_PROBE_COUNT
        });
        for peer in Vec::from_iter(self.contradictions.keys().copied()) {
            self.send_probe(&[], peer, self.create_handshake_body(peer));
        }
    }

    /// `sender` has answered a probe of this incarnation, after it had seen the stamp `remembered`.
    pub(super) fn confirm_contradiction(&mut self, sender: &Sender, remembered: Stamp) {
        let contradiction = self.contradictions.get(&sender.node);
        if sender.stamp.is_serving()
            && remembered.incarnation == self.history.current
            && contradiction.is_some_and(|it| it.position < remembered.position)
        {
            self.become_stale(StaleReason::Diverged { peer: sender.node });
        }
    }

    /// Stops this node if a peer has served without log records that this node saw it sync. The two
    /// may have committed entries that the peer and a third replica have replaced since. Raft does
    /// not notice that: it never compares committed entries, and their terms can even be equal.
    pub(super) fn check_divergence(&mut self, observation: &Observation) {
        if self.proves_divergence(observation) {
            self.become_stale(StaleReason::Superseded { peer: observation.node });
        }
    }

    pub(super) fn proves_divergence(&self, observation: &Observation) -> bool {
        let remembered = self.peers.get_remembered(observation.node);
        self.has_same_role(observation.node)
            && remembered.is_some_and(|stamp| observation.contradicts_stamp(stamp))
    }

    /// Precedes the first frame of `node` that this one handles. A diverged peer needs the frames of
    /// another replica for every fresh read and resolved timestamp, so it stops before it gives one.
    pub(super) fn announce_lineage(&mut self, node: NodeId) {
        if !self.has_same_role(node) {
            return;
        }
        let body = Body::Observations(Vec::from_iter(self.peers.find_observation(node)));
        let payload = Bytes::from(codec::encode(&Message {
            body,
            zone: self.config.zone,
            is_from_member: self.is_member(),
            epoch: self.sets.epoch,
            ..Message::default()
        }));
        for to in self.peers.get_nodes() {
            if to != node && self.has_same_role(to) {
                self.actions.push(Action::Announce { to, payload: payload.clone() });
            }
        }
    }

    /// Repeats the announcements, which an earlier connection may have lost.
    pub(super) fn create_handshake_body(&self, to: NodeId) -> Body {
        if !self.has_same_role(to) {
            return Body::Empty;
        }
        let lineages =
            self.peers.list_lineages().filter(|it| it.node != to && self.has_same_role(it.node));
        Body::Observations(lineages.take(MAX_HANDSHAKE_LINEAGE_COUNT).collect())
    }

    /// A peer of the other role does not stop for a lost stamp, and would never verify this node again. It may
    /// forget an excluded one, since the registration covers every stamp that can be certified.
    pub(super) fn send_exclusion(&mut self, rejecting_node: &Sender, excluded: Stamp) {
        if !self.has_same_role(rejecting_node.node)
            && let Some(end) = self.history.find_end_by_counter(excluded.incarnation.counter)
        {
            self.send_body(
                &rejecting_node.route,
                rejecting_node.node,
                Body::Exclusion { excluded, end },
            );
        }
    }

    /// Takes either side's next step after [`Self::send_exclusion`]. This node's log covers `remembered`.
    pub(super) fn resolve_exclusion(
        &mut self,
        node: NodeId,
        remembered: Option<Stamp>,
        body: &Body,
    ) {
        if self.has_same_role(node) {
            return;
        }
        let peer = self.peers.get_or_insert(node);
        peer.is_superseded &= remembered.is_none();
        if let Body::Exclusion { excluded, end } = *body {
            peer.replace_excluded_stamp(excluded, end);
        }
    }

    /// A store neither compares nor passes on the lineages in a member's `message`.
    pub(super) fn can_be_superseded_by(&self, message: &Message) -> bool {
        self.is_member() || !message.is_from_member
    }

    /// A store and a placement member share no Raft group.
    fn has_same_role(&self, node: NodeId) -> bool {
        self.config.is_member(node) == self.is_member()
    }
}
