//! Has another member and stores of two zones log the position of a placement member.
//!
//! A starting member hears all other members, or the stores of all zones but one. Either set includes
//! one of those witnesses. Each member sends its own position, and the witnesses answer the leader too,
//! so their answers need no more trips between zones than the member's acknowledgement.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term};

use super::Witness;
use crate::message::{Body, MemberLogEnd, Message, Relay};
use crate::reporter::CONFIRMATION_TIMEOUT;
use crate::{Action, Stamp};

const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// A relayed request can take over 100 messages.
const RELAYED_SEND_INTERVAL: Duration = Duration::from_millis(20);
/// Longer than the time between two heartbeats.
const MAX_STORE_SILENCE: Duration = Duration::from_millis(1500);

/// The newest log ends of one member that its witnesses have synced.
#[derive(Debug, Default)]
struct LoggedEnds {
    at_members: (Term, LogIndex),
    by_zone: BTreeMap<String, (Term, LogIndex)>,
}

impl LoggedEnds {
    fn get_certified_end(&self) -> (Term, LogIndex) {
        let mut ends = Vec::from_iter(self.by_zone.values().copied());
        ends.sort_unstable();
        ends.into_iter().nth_back(1).unwrap_or_default().min(self.at_members)
    }
}

#[derive(Debug, Default)]
pub(super) struct MemberCertification {
    unsent: Option<MemberLogEnd>,
    send_time: MonotonicTime,
    logged_ends: BTreeMap<NodeId, LoggedEnds>,
    /// The answers without a relay since `relay_time` was set.
    direct_ends: LoggedEnds,
    /// From then on the requests are relayed, until `direct_ends` certify one.
    relay_time: Option<MonotonicTime>,
}

impl MemberCertification {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.unsent.map(|_| self.send_time)
    }
}

impl Witness {
    /// Leads to [`Action::MemberWitnessed`] at `leader`. This member must have synced its Raft log up to
    /// `position`. A lost request is not repeated, since the log grows ten times a second.
    pub fn certify_member_log(
        &mut self,
        now: MonotonicTime,
        leader: NodeId,
        position: LogPosition,
    ) {
        let member = self.config.node;
        self.member_certification.unsent = Some(MemberLogEnd { member, leader, position });
        self.flush_member_certification(now);
    }

    pub(super) fn flush_member_certification(&mut self, now: MonotonicTime) {
        let state = &mut self.member_certification;
        let Some(end) = state.unsent.take_if(|_| now >= state.send_time) else { return };
        let needs_relays = now >= *state.relay_time.get_or_insert(now + CONFIRMATION_TIMEOUT);
        state.send_time = now + if needs_relays { RELAYED_SEND_INTERVAL } else { SEND_INTERVAL };
        for to in self.choose_member_witnesses(now, end) {
            self.send_body(&[], to, Body::MemberPosition { end, needs_relays });
        }
    }

    /// Returns up to two stores of each zone, and at a member also the other members. The store that was
    /// heard last is likely to be reachable. The others take turns, in case its disk hangs.
    fn choose_member_witnesses(&self, now: MonotonicTime, end: MemberLogEnd) -> Vec<NodeId> {
        let own_zone = self.stores.get(&self.config.node);
        let mut contacts_by_zone: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in self.peers.get_recent_nodes(now, MAX_STORE_SILENCE) {
            let (zone, contact_time) = (self.stores.get(&node), self.peers.get_contact_time(node));
            if !self.config.is_member(node) && (zone.is_none() || zone != own_zone) {
                contacts_by_zone.entry(zone).or_default().push((contact_time, node));
            }
        }
        let mut nodes =
            Vec::from_iter(self.config.get_other_members().filter(|_| self.is_member()));
        for contacts in contacts_by_zone.values() {
            nodes.extend(contacts.iter().max().map(|(_, store)| store));
            nodes.push(contacts[end.position.index.0 as usize % contacts.len()].1);
        }
        nodes.dedup();
        nodes
    }

    /// `route` leads back to the member, which has sent the request with `stamp`.
    pub(super) fn handle_member_position(
        &mut self,
        now: MonotonicTime,
        stamp: Stamp,
        route: &[NodeId],
        end: MemberLogEnd,
        needs_relays: bool,
    ) {
        let answer = Body::MemberPositionLogged(end);
        self.answer_after_sync(now, end.member, stamp.incarnation, route, answer);
        if !needs_relays {
            return;
        }
        // A region must advance if one of its stores reaches one member, so one store may relay.
        let body = Body::MemberPosition { end, needs_relays: self.is_member() };
        let relay = Some(Relay {
            origin: end.member,
            origin_stamp: stamp,
            return_route: [&[self.config.node], route].concat(),
            remaining_nodes: Vec::new(),
        });
        let message = Message { body, relay, ..Message::default() };
        for to in self.choose_member_witnesses(now, end) {
            if to != end.member && !route.contains(&to) {
                self.send_message(to, &message);
            }
        }
    }

    /// Follows this node's answer to the member of `end`.
    pub(super) fn notify_placement_leader(&mut self, end: MemberLogEnd) {
        if end.leader == self.config.node {
            self.handle_logged_member_position(end.leader, &[], end);
        } else if end.leader != end.member {
            self.send_body(&[], end.leader, Body::MemberPositionLogged(end));
        }
    }

    pub(super) fn handle_logged_member_position(
        &mut self,
        witness: NodeId,
        route: &[NodeId],
        end: MemberLogEnd,
    ) {
        let (state, is_own) = (&mut self.member_certification, end.member == self.config.node);
        let record_answer = |ends: &mut LoggedEnds| {
            let previous_end = ends.get_certified_end();
            let logged_end = match self.config.is_member(witness) {
                true => &mut ends.at_members,
                false => ends.by_zone.entry(self.stores.get(&witness)?.clone()).or_default(),
            };
            *logged_end = (end.position.term, end.position.index).max(*logged_end);
            Some(ends.get_certified_end()).filter(|certified_end| *certified_end > previous_end)
        };
        if is_own && route.is_empty() && record_answer(&mut state.direct_ends).is_some() {
            (state.direct_ends, state.relay_time) = Default::default();
        }
        let Some((term, index)) = record_answer(state.logged_ends.entry(end.member).or_default())
        else {
            return;
        };
        let position = LogPosition { index, term };
        if end.leader == self.config.node {
            self.actions.push(Action::MemberWitnessed { member: end.member, position });
        } else {
            // The stores may not reach the leader.
            self.send_body(&[], end.leader, Body::MemberPositionCertified(position));
        }
    }
}
