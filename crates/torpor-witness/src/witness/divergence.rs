//! Spreads the lineages of serving nodes, and stops this node if one lacks a stamp that it has seen.

use bytes::Bytes;
use torpor_proto::stamp::{Observation, Stamp, Supersession};
use torpor_proto::{NodeId, codec};

use super::{RollbackDetector, Sender};
use crate::message::{Body, Message};
use crate::{Action, StaleReason};

/// Bounds a handshake to about 8 KB. The members have the other lineages.
const MAX_HANDSHAKE_LINEAGE_COUNT: usize = 32;

impl RollbackDetector {
    /// Stops this node if a peer has served without log records that this node saw it sync. The two
    /// may have committed entries that the peer and a third replica have replaced since. Raft does
    /// not notice that: it never compares committed entries, and their terms can even be equal.
    pub(super) fn check_divergence(&mut self, observation: &Observation) {
        let &Observation { node: peer, stamp, ref ends } = observation;
        if self.proves_divergence(observation)
            && self.disk_state.stale_reason.is_none()
            && let Some(Stamp { incarnation: lost_incarnation, .. }) =
                self.peers.get_remembered(peer)
        {
            let end = ends.iter().find(|end| end.incarnation.counter == lost_incarnation.counter);
            self.disk_state.supersession =
                Some((Supersession { peer, lost_incarnation }, *end.unwrap_or(&stamp)));
            self.become_stale(StaleReason::Superseded { peer });
        }
    }

    /// `sender` remembers an excluded stamp. One of the other role forgets that without a restart.
    pub(super) fn supersede_peer(&mut self, sender: &Sender) {
        let stopped = self.has_same_role(sender.node).then_some(sender.stamp.incarnation);
        self.peers.get_or_insert(sender.node).start_supersession(stopped);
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

    /// Takes either side's next step after [`Self::send_exclusion`] or a repair. This node's log covers `remembered`.
    pub(super) fn resolve_exclusion(
        &mut self,
        sender: &Sender,
        remembered: Option<Stamp>,
        body: &Body,
    ) {
        let has_same_role = self.has_same_role(sender.node);
        let peer = self.peers.get_or_insert(sender.node);
        if remembered.is_some() {
            peer.end_supersession(sender.stamp.incarnation);
        }
        if let (false, &Body::Exclusion { excluded, end }) = (has_same_role, body) {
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
