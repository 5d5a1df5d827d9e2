//! Has two placement members log the positions on which an acknowledgement depends.
//!
//! Unlike a report, a certification is awaited. A leader has seen the stamps of its followers'
//! acknowledgements, so it sends theirs with its own, and a follower needs no route to a member.
//! Without the members, the stores confirm a start. So one of them must have seen the leader's stamp too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use torpor_proto::{MonotonicTime, NodeId};

use super::Witness;
use crate::message::{Body, CertificationId, Route};
use crate::observation::Observation;
use crate::reporter::{CONFIRMATION_TIMEOUT, REPORT_INTERVAL_PER_PEER};
use crate::{Action, Incarnation};

/// A later request of the same writer stands in for a dropped one.
const MAX_REQUEST_COUNT: usize = 4096;
/// A member needs a lineage to adopt a stamp of a new incarnation. A whole one has up to 250 bytes.
const MAX_END_COUNT: usize = 2;
/// Bounds what the members forward for a store with many neighbors.
const RELAYED_STORE_COUNT: usize = 2;
const SYNC_STALL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
struct WriterRequests {
    /// The number of the first message after each request, and the request's sequence.
    sequences: VecDeque<(u64, u64)>,
    /// Those of the latest request, which include those of the unanswered ones.
    stores: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub(super) struct Certification {
    writers: BTreeMap<usize, WriterRequests>,
    next_number: u64,
    logged_numbers: BTreeMap<NodeId, u64>,
    last_send_time: MonotonicTime,
    send_time: MonotonicTime,
    /// The number of a message, and the time by which a store should have answered it.
    store_probe: Option<(u64, MonotonicTime)>,
    /// The answers that wait for the next log batch, and for the sync of the current one.
    unbatched_answers: BTreeMap<(NodeId, Route), Body>,
    unsynced_answers: BTreeMap<(NodeId, Route), Body>,
    /// When the first answer since the latest sync began to wait.
    sync_wait_start: Option<MonotonicTime>,
}

impl Certification {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.writers.is_empty()).then_some(self.send_time)
    }

    pub fn is_log_stalled(&self, now: MonotonicTime) -> bool {
        self.sync_wait_start.is_some_and(|start| now - start >= SYNC_STALL_TIMEOUT)
    }

    pub fn start_batch(&mut self) {
        self.unsynced_answers.append(&mut self.unbatched_answers);
    }
}

impl Witness {
    /// Leads to [`Action::PositionsWitnessed`] once two members have synced the present stamps of this
    /// store and of `stores`, and one of `stores` has that of this store. That action also answers the
    /// writer's lower sequences.
    pub fn request_certification(
        &mut self,
        now: MonotonicTime,
        writer_index: usize,
        sequence: u64,
        stores: Vec<NodeId>,
    ) {
        let state = &mut self.certification;
        let writer = state.writers.entry(writer_index).or_default();
        let is_full = writer.sequences.len() >= MAX_REQUEST_COUNT;
        writer.sequences.pop_back_if(|(number, _)| is_full || *number == state.next_number);
        writer.sequences.push_back((state.next_number, sequence));
        writer.stores = stores;
        state.send_time =
            state.last_send_time + REPORT_INTERVAL_PER_PEER * self.peers.count_nodes() as u32;
        self.flush_certification(now);
    }

    pub(super) fn flush_certification(&mut self, now: MonotonicTime) {
        let state = &mut self.certification;
        if state.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let stores = BTreeSet::from_iter(state.writers.values().flat_map(|it| &it.stores).copied());
        let mut observations =
            Vec::from_iter(stores.iter().filter_map(|it| self.peers.find_observation(*it)));
        for Observation { ends, .. } in &mut observations {
            ends.drain(..ends.len().saturating_sub(MAX_END_COUNT));
        }
        let id = CertificationId { incarnation: self.history.current, number: state.next_number };
        let body = Body::Positions(id, observations);
        state.next_number += 1;
        (state.last_send_time, state.send_time) = (now, now + CONFIRMATION_TIMEOUT);
        for member in Vec::from_iter(self.config.get_other_members()) {
            self.send_body(&[], member, body.clone());
            if let Some(route) =
                self.reporter.find_route(member).filter(|it| !it.is_empty()).cloned()
            {
                self.send_body(&route, member, body.clone());
            }
        }
        self.send_position_to_stores(now, id, Vec::from_iter(stores));
    }

    /// On a slow link the message waits behind appends, so the members also relay one while answers are late.
    fn send_position_to_stores(
        &mut self,
        now: MonotonicTime,
        id: CertificationId,
        mut stores: Vec<NodeId>,
    ) {
        let state = &mut self.certification;
        let mut store_answers =
            state.logged_numbers.iter().filter(|it| !self.config.is_member(*it.0));
        let is_late = (state.store_probe.take_if(|(_, deadline)| now >= *deadline))
            .is_some_and(|(number, _)| store_answers.all(|(_, logged)| *logged < number));
        state.store_probe.get_or_insert((id.number, now + CONFIRMATION_TIMEOUT));
        let relays = Vec::from_iter(self.config.get_other_members().filter(|_| is_late));
        stores.sort_by_key(|store| Reverse(self.peers.get_contact_time(*store)));
        for (index, store) in stores.into_iter().enumerate() {
            self.send_body(&[], store, Body::Positions(id, Vec::new()));
            for relay in relays.iter().filter(|_| index < RELAYED_STORE_COUNT) {
                self.send_body(&[*relay], store, Body::Positions(id, Vec::new()));
            }
        }
    }

    /// The stamp of an unverified incarnation is not remembered.
    pub(super) fn remembers_incarnation(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.peers.get_remembered(node).is_some_and(|it| it.incarnation == incarnation)
    }

    pub(super) fn answer_after_sync(
        &mut self,
        now: MonotonicTime,
        requester: NodeId,
        incarnation: Incarnation,
        route: &[NodeId],
        answer: Body,
    ) {
        if !self.remembers_incarnation(requester, incarnation) {
            return;
        }
        if self.certification.unbatched_answers.is_empty() {
            self.append_record();
        }
        self.certification.sync_wait_start.get_or_insert(now);
        self.certification.unbatched_answers.insert((requester, route.to_vec()), answer);
    }

    /// Follows the sync of the batch that ends with [`Witness::take_stamp_record`].
    pub fn handle_batch_synced(&mut self) {
        self.certification.sync_wait_start = None;
        for ((to, route), answer) in std::mem::take(&mut self.certification.unsynced_answers) {
            if let Body::MemberPositionLogged(end) = answer {
                self.notify_placement_leader(end);
            }
            self.send_body(&route, to, answer);
        }
    }

    pub(super) fn handle_logged_positions(&mut self, witness: NodeId, id: CertificationId) {
        if id.incarnation != self.history.current {
            return;
        }
        let Certification { writers, logged_numbers, .. } = &mut self.certification;
        let logged_number = logged_numbers.entry(witness).or_default();
        *logged_number = id.number.max(*logged_number);
        let is_logged = |(number, _): &mut (u64, u64)| {
            let answers = logged_numbers.iter().filter(|(_, logged)| **logged >= *number);
            let mut witnesses = answers.map(|(node, _)| node);
            self.config.is_member_majority(witnesses.clone())
                && witnesses.any(|node| !self.config.is_member(*node))
        };
        writers.retain(|&writer_index, WriterRequests { sequences, .. }| {
            if let Some((_, sequence)) =
                std::iter::from_fn(|| sequences.pop_front_if(is_logged)).last()
            {
                self.actions.push(Action::PositionsWitnessed { writer_index, sequence });
            }
            !sequences.is_empty()
        });
    }
}
