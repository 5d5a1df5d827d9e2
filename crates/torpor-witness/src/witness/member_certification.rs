//! Has another member and stores of two zones log the position of a placement member.
//!
//! A starting member hears all other members, or nearly all stores of two zones. Either set includes
//! one of those witnesses. Each member sends its own position, and the witnesses answer the leader too,
//! so their answers need no more trips between zones than the member's acknowledgement.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term};

use super::Witness;
use crate::message::{Body, MemberLogEnd, Message, Relay};
use crate::reporter::CONFIRMATION_TIMEOUT;
use crate::{Action, Stamp, count_certifying_stores};

/// Both intervals are multiplied by the number of certifying stores in a zone.
const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// A relayed request can take over 100 messages.
const RELAYED_SEND_INTERVAL: Duration = Duration::from_millis(20);
/// Longer than the time between two heartbeats.
const MAX_STORE_SILENCE: Duration = Duration::from_millis(1500);

type OrderedLogEnd = (Term, LogIndex);

/// The newest log ends of one member that its witnesses have synced.
#[derive(Debug, Default)]
struct LoggedEnds {
    at_members: OrderedLogEnd,
    /// The newest ends of as many stores as the zone needs, in ascending order.
    at_stores: BTreeMap<String, Vec<(OrderedLogEnd, NodeId)>>,
    by_zone: BTreeMap<String, OrderedLogEnd>,
}

impl LoggedEnds {
    fn record_store_answer(
        &mut self,
        store: NodeId,
        zone: &str,
        required_count: usize,
        end: OrderedLogEnd,
    ) {
        let ends = self.at_stores.entry(zone.into()).or_default();
        let end = ends.extract_if(.., |it| it.1 == store).fold(end, |end, it| end.max(it.0));
        ends.insert(ends.partition_point(|it| it.0 < end), (end, store));
        if let Some(surplus_count) = ends.len().checked_sub(required_count) {
            ends.drain(..surplus_count);
            self.by_zone.insert(zone.into(), ends[0].0);
        }
    }

    fn get_certified_end(&self) -> OrderedLogEnd {
        let mut ends = Vec::from_iter(self.by_zone.values().copied());
        ends.sort_unstable();
        ends.into_iter().nth_back(1).unwrap_or_default().min(self.at_members)
    }
}

#[derive(Debug, Default)]
pub(super) struct MemberCertification {
    store_counts: BTreeMap<String, usize>,
    unsent: Option<MemberLogEnd>,
    send_time: MonotonicTime,
    logged_ends: BTreeMap<NodeId, LoggedEnds>,
    /// The answers without a relay since `relay_time` was set.
    direct_ends: LoggedEnds,
    /// From then on the requests are relayed, until `direct_ends` certify one.
    relay_time: Option<MonotonicTime>,
}

impl MemberCertification {
    /// `zones` has one item for each store.
    pub fn set_zones<'a>(&mut self, zones: impl Iterator<Item = &'a String>) {
        self.store_counts.clear();
        zones.for_each(|zone| *self.store_counts.entry(zone.clone()).or_default() += 1);
    }

    fn count_required_stores(&self, zone: &str) -> usize {
        count_certifying_stores(self.store_counts.get(zone).copied().unwrap_or_default())
    }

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
        let interval = if needs_relays { RELAYED_SEND_INTERVAL } else { SEND_INTERVAL };
        let store_count = state.store_counts.values().copied().max().unwrap_or_default();
        state.send_time = now + interval * count_certifying_stores(store_count) as u32;
        for to in self.choose_member_witnesses(now, end) {
            self.send_body(&[], to, Body::MemberPosition { end, needs_relays });
        }
    }

    /// Returns the other members and twice the required stores, or at a store two of each zone. Half were
    /// heard last, and so are likely to be reachable. The others take turns, in case a disk hangs.
    fn choose_member_witnesses(&self, now: MonotonicTime, end: MemberLogEnd) -> Vec<NodeId> {
        let count_required = |zone: &String| self.member_certification.count_required_stores(zone);
        let own_zone = self.stores.get(&self.config.node).filter(|zone| count_required(zone) == 1);
        let mut contacts_by_zone: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in self.peers.get_recent_nodes(now, MAX_STORE_SILENCE) {
            let (zone, contact_time) = (self.stores.get(&node), self.peers.get_contact_time(node));
            if !self.config.is_member(node) && (zone.is_none() || zone != own_zone) {
                contacts_by_zone.entry(zone).or_default().push((contact_time, node));
            }
        }
        let mut nodes =
            Vec::from_iter(self.config.get_other_members().filter(|_| self.is_member()));
        for (zone, mut contacts) in contacts_by_zone {
            let count = zone.filter(|_| self.is_member()).map_or(1, count_required);
            let start_index = end.position.index.0 as usize % contacts.len();
            nodes.extend(contacts.iter().cycle().skip(start_index).take(count).map(|it| it.1));
            contacts.sort_unstable();
            nodes.extend(contacts.iter().rev().take(count).map(|it| it.1));
        }
        nodes.sort_unstable();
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
        let zone = self.stores.get(&witness).map(|zone| (zone, state.count_required_stores(zone)));
        let logged_end = (end.position.term, end.position.index);
        let record_answer = |ends: &mut LoggedEnds| {
            let previous_end = ends.get_certified_end();
            if self.config.is_member(witness) {
                ends.at_members = ends.at_members.max(logged_end);
            } else if let Some((zone, required_count)) = zone {
                ends.record_store_answer(witness, zone, required_count, logged_end);
            }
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
