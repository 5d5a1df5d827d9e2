//! Has a member of another zone and a quorum of the witness sets log the position of a placement member.
//!
//! Each member sends its own position, and the witnesses answer the leader too, so their answers need no
//! more trips between zones than the member's acknowledgement.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_proto::raft::LogPosition;
use torpor_proto::routed::{Origin, Routed, RoutedPayload};
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term, codec};

use super::{RollbackDetector, Sender};
use crate::message::{Body, MemberLogEnd, Message};
use crate::{Action, DIRECT_ANSWER_TIMEOUT, RollbackDetectorConfig, WitnessSets};

/// The time between two requests, for each witness that they go to. So a member's messages for
/// certification follow neither its syncs nor the size of the sets.
const SEND_INTERVAL_PER_WITNESS: Duration = Duration::from_micros(1500);
/// Fewer witnesses count as this many.
const MIN_CHARGED_WITNESS_COUNT: u32 = 10;
/// A relayed request can take over 100 messages.
const RELAYED_INTERVAL_FACTOR: u32 = 4;
/// After a pause this many direct requests wait for no interval, so that an election is not delayed.
const BURST_REQUEST_COUNT: u32 = 8;
/// Longer than the time between two heartbeats.
const MAX_STORE_SILENCE: Duration = Duration::from_millis(1500);
const OTHER_RELAY_COUNT: usize = 2;
/// A store that has answered within this time is asked again. The log grows at least every 100 ms.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(250);
/// The further such stores of each zone that are asked, so that as many slow ones delay nothing.
const MAX_SPARE_STORE_COUNT: usize = 2;

type OrderedLogEnd = (Term, LogIndex);

/// The newest log end of one member that each witness has synced, unless it is certified.
#[derive(Debug, Default)]
struct LoggedEnds {
    /// The member's incarnation counter, and the epoch of its requests.
    scope: (u64, WitnessEpoch),
    ends: BTreeMap<NodeId, OrderedLogEnd>,
}

impl LoggedEnds {
    /// Returns the position that the answer of `witness` certifies.
    fn record_answer(
        &mut self,
        witness: NodeId,
        answer: MemberLogEnd,
        config: &RollbackDetectorConfig,
        sets: &WitnessSets,
    ) -> Option<LogPosition> {
        let scope = (answer.incarnation_counter, answer.epoch);
        if answer.epoch != sets.epoch || scope < self.scope {
            return None;
        }
        if std::mem::replace(&mut self.scope, scope) < scope {
            self.ends.clear();
        }
        let end = self.ends.entry(witness).or_default();
        *end = (answer.position.term, answer.position.index).max(*end);
        // A start that every member confirms may ask neither a learner nor a member that is about to leave.
        let member_ends = self.ends.iter().filter(|(node, _)| config.is_voter(**node));
        let max_end = member_ends.map(|(_, end)| end).max()?;
        let candidates = BTreeSet::from_iter(self.ends.values().map(|end| *end.min(max_end)));
        let (term, index) = (candidates.into_iter())
            .rfind(|end| sets.can_certify(|store| self.ends.get(&store) >= Some(end)))?;
        self.ends.retain(|_, end| *end > (term, index));
        Some(LogPosition { index, term })
    }
}

#[derive(Debug, Default)]
pub(super) struct MemberCertification {
    /// The leader that waits for the latest position, until that is certified.
    request: Option<(NodeId, LogPosition)>,
    is_request_sent: bool,
    is_request_relayed: bool,
    send_time: MonotonicTime,
    logged_ends: BTreeMap<NodeId, LoggedEnds>,
    /// The answers without a relay since `relay_time` was set.
    direct_ends: LoggedEnds,
    /// From then on the requests are relayed, until `direct_ends` certify one.
    relay_time: Option<MonotonicTime>,
    /// The witnesses that have recently answered this member without a relay.
    answer_times: BTreeMap<NodeId, MonotonicTime>,
}

impl MemberCertification {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        match self.request {
            Some(_) if !self.is_request_sent => Some(self.send_time),
            Some(_) if !self.is_request_relayed => self.relay_time,
            _ => None,
        }
    }

    fn record_send(&mut self, now: MonotonicTime, witness_count: u32, is_relayed: bool) {
        let interval = SEND_INTERVAL_PER_WITNESS * witness_count.max(MIN_CHARGED_WITNESS_COUNT);
        self.send_time = match is_relayed {
            true => now + interval * RELAYED_INTERVAL_FACTOR,
            false => {
                self.send_time
                    + interval
                    + (now - self.send_time).saturating_sub(interval * (BURST_REQUEST_COUNT - 1))
            }
        };
    }

    pub fn record_direct_answer(&mut self, now: MonotonicTime, witness: NodeId) {
        self.answer_times.insert(witness, now);
    }

    /// The answers to a request of an earlier epoch do not count any more.
    pub fn handle_new_epoch(&mut self) {
        self.is_request_sent = false;
    }
}

impl RollbackDetector {
    /// Leads to [`Action::MemberWitnessed`] at `leader`. This member must have synced its Raft log up to
    /// `position`. A request is repeated only once, through relays, since the member soon sends the next.
    pub fn certify_member_log(
        &mut self,
        now: MonotonicTime,
        leader: NodeId,
        position: LogPosition,
    ) {
        let state = &mut self.member_certification;
        (state.request, state.is_request_sent) = (Some((leader, position)), false);
        self.flush_member_certification(now);
    }

    pub(super) fn flush_member_certification(&mut self, now: MonotonicTime) {
        let has_sets = self.find_current_sets().is_some();
        let state = &mut self.member_certification;
        let is_due = state.poll_timeout().is_some_and(|time| now >= time);
        if is_due {
            (state.is_request_sent, state.is_request_relayed) = (true, true);
        }
        let Some((leader, position)) = state.request.filter(|_| is_due && has_sets) else { return };
        let needs_relays = now >= *state.relay_time.get_or_insert(now + DIRECT_ANSWER_TIMEOUT);
        state.is_request_relayed = needs_relays;
        state.answer_times.retain(|_, time| !needs_relays && now < *time + MAX_ANSWER_AGE);
        let (member, incarnation_counter) = (self.config.node, self.history.current.counter);
        let end =
            MemberLogEnd { member, incarnation_counter, leader, position, epoch: self.sets.epoch };
        let relays = needs_relays.then(|| self.choose_other_relays(now)).into_iter().flatten();
        let witnesses =
            Vec::from_iter(self.choose_member_witnesses(now, end).into_iter().chain(relays));
        self.member_certification.record_send(now, witnesses.len() as u32, needs_relays);
        for to in witnesses {
            self.send_body(&[], to, Body::MemberPosition { end, needs_relays });
        }
    }

    /// Returns the other members and twice the required stores, or at a store two of each zone. Half were
    /// heard last, and so are likely to be reachable. The others take turns, in case a disk hangs.
    ///
    /// While enough stores keep answering, only those are asked. Each request then also carries the TCP
    /// acknowledgement of the previous answer.
    fn choose_member_witnesses(&self, now: MonotonicTime, end: MemberLogEnd) -> BTreeSet<NodeId> {
        // A member that has missed a replacement learns of its leader's membership only after this certification.
        let members = self.config.get_other_members().chain([end.leader]);
        let mut nodes =
            BTreeSet::from_iter(members.filter(|it| self.is_member() && *it != self.config.node));
        for (stores, required_count) in self.sets.list_zones() {
            let asked_count = required_count + required_count.min(MAX_SPARE_STORE_COUNT);
            let answering = self
                .member_certification
                .answer_times
                .keys()
                .rev()
                .filter(|it| stores.contains(it));
            if answering.clone().count() >= asked_count {
                nodes.extend(answering.take(asked_count));
                continue;
            }
            let find_contact =
                |store: &NodeId| Some((self.peers.get_contact_time(*store)?, *store));
            let mut contacts = Vec::from_iter(stores.iter().filter_map(find_contact));
            contacts.retain(|(contact_time, _)| now < *contact_time + MAX_STORE_SILENCE);
            if contacts.is_empty() || (required_count == 1 && stores.contains(&self.config.node)) {
                continue;
            }
            let count = if self.is_member() { required_count } else { 1 };
            let start_index = end.position.index.0 as usize % contacts.len();
            nodes.extend(contacts.iter().cycle().skip(start_index).take(count).map(|it| it.1));
            contacts.sort_unstable();
            nodes.extend(contacts.iter().rev().take(count).map(|it| it.1));
        }
        nodes
    }

    /// Returns the stores outside the sets that were heard last. They may be the only ones that this member reaches.
    fn choose_other_relays(&self, now: MonotonicTime) -> impl Iterator<Item = NodeId> {
        let stores = self.sets.stores.iter().filter(|it| !self.sets.has_witness(**it));
        let mut contacts =
            Vec::from_iter(stores.filter_map(|it| Some((self.peers.get_contact_time(*it)?, *it))));
        contacts.retain(|(contact_time, _)| now < *contact_time + MAX_STORE_SILENCE);
        contacts.sort_unstable();
        contacts.into_iter().rev().take(OTHER_RELAY_COUNT).map(|(_, store)| store)
    }

    /// An old disk in the zone of `member` can lack the registration that excludes a delayed request.
    pub(super) fn can_certify_member(&mut self, member: &Sender) -> bool {
        member.zone != self.config.zone
            || (!self.is_member()
                && self.peers.get_or_insert(member.node).has_answered_while_serving)
    }

    pub(super) fn handle_member_position(
        &mut self,
        now: MonotonicTime,
        member: &Sender,
        end: MemberLogEnd,
        needs_relays: bool,
    ) {
        if self.sets.epoch < end.epoch {
            // Every message names the sender's epoch, so the next request brings the sets.
            return self.send_body(&member.route, member.node, Body::Empty);
        }
        if self.can_certify_member(member) {
            self.answer_after_sync(member.node, &member.route, Body::MemberPositionLogged(end));
        }
        if !needs_relays {
            return;
        }
        let relays = self.is_member().then(|| self.choose_other_relays(now)).into_iter().flatten();
        for to in Vec::from_iter(self.choose_member_witnesses(now, end).into_iter().chain(relays)) {
            if to != member.node && !member.route.contains(&to) {
                // A region must advance if one of its stores reaches one member, so one store may relay.
                let body = Body::MemberPosition { end, needs_relays: self.is_member() };
                let message = self.complete_message(to, Message { body, ..Message::default() });
                let message = Message { zone: member.zone, is_from_member: true, ..message };
                let payload = codec::encode(&message).into();
                let origin = Origin {
                    node: member.node,
                    stamp: member.stamp,
                    return_route: member.route.clone(),
                };
                let routed =
                    Routed::from_relay(self.config.node, origin, RoutedPayload::Witness(payload));
                self.actions.push(Action::Send { to, message: routed.into() });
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
        if is_own && self.sets.incoming.is_some() && self.config.is_member(witness) {
            self.actions.push(Action::SetsLogged { member: witness, epoch: end.epoch });
        }
        let record_answer =
            |ends: &mut LoggedEnds| ends.record_answer(witness, end, &self.config, &self.sets);
        if is_own && route.is_empty() && record_answer(&mut state.direct_ends).is_some() {
            (state.direct_ends, state.relay_time) = Default::default();
        }
        let Some(position) = record_answer(state.logged_ends.entry(end.member).or_default()) else {
            return;
        };
        let MemberLogEnd { member, leader, epoch, .. } = end;
        state.request.take_if(|request| is_own && *request == (leader, position));
        if leader == self.config.node {
            self.actions.push(Action::MemberWitnessed { member, position, epoch });
        } else {
            // The stores may not reach the leader.
            self.send_body(
                &[],
                leader,
                Body::MemberPositionCertified(MemberLogEnd { position, ..end }),
            );
        }
    }
}
