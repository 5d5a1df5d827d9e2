//! Certifies the stamps of the stores on which an acknowledgement depends.
//!
//! A leader has seen the stamps of its followers' acknowledgements, so it sends theirs to the placement log
//! with its own, and a follower needs no route to a member. Without the members, the stores register a start.
//! So this store also syncs the followers' stamps, and a store of another zone syncs those of this zone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::routed::Route;
use torpor_proto::stamp::{CertificationRequest, CertificationResult, Observation};
use torpor_proto::{MonotonicTime, NodeId};

use super::{RollbackDetector, Sender};
use crate::message::Body;
use crate::{Action, DIRECT_ANSWER_TIMEOUT, Stamp, Status};

/// A later request of the same writer stands in for a dropped one.
const MAX_REQUEST_COUNT: usize = 4096;
/// A certification follows the latest one after this time for each unanswered one but the first, and takes every
/// request until then. So a late placement service gets fewer of them.
const CERTIFICATION_DELAY: Duration = Duration::from_millis(5);
/// Bounds what the members forward for a store with many neighbors.
const RELAYED_STORE_COUNT: usize = 2;
/// Longer than the time between two heartbeats. Until then the members hear a peer itself.
const MIN_REPORTED_SILENCE: Duration = Duration::from_millis(1500);
/// Three rounds of checks.
const MAX_RELAY_SILENCE: Duration = Duration::from_millis(300);
/// That of a request for which no writer waits.
const BACKGROUND_NUMBER: u64 = 0;

#[derive(Debug, Default)]
struct WriterRequests {
    /// The number of the first certification after each request, and the request's sequence.
    sequences: VecDeque<(u64, u64)>,
    /// The stores of the unanswered requests, each with the number of the latest one that names it. An answer
    /// also covers the earlier requests, which may have been lost, so every certification includes all of them.
    stores: BTreeMap<NodeId, u64>,
    /// The latest certification in which the placement log has accepted the stamps of `stores`.
    accepted_number: u64,
}

#[derive(Debug, Default)]
pub(super) struct Certification {
    writers: BTreeMap<usize, WriterRequests>,
    has_unsent_request: bool,
    sent_number: u64,
    send_time: MonotonicTime,
    /// The latest certification that the placement log has answered.
    answered_number: u64,
    /// The latest one whose stamps this store has synced.
    own_synced_number: u64,
    /// The latest one for which another store has synced the stamp of this one.
    peer_synced_number: u64,
    /// The store that was the first to do so.
    fastest_peer: Option<(NodeId, Route)>,
    /// Unless a store answers until then, all of them are asked.
    peer_deadline: Option<MonotonicTime>,
    certified_stamps: FxHashMap<NodeId, Stamp>,
    /// The end of the incarnation that the placement log has, if that is not among the recent ones.
    registered_end: Option<Stamp>,
    /// The stamps in the placement log that a registration by every store has excluded since. No store had synced
    /// them, so none is ever certified. A request names each as an end, since the log would refuse the lineage.
    excluded_stamps: FxHashMap<NodeId, Stamp>,
}

impl Certification {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.find_send_time().into_iter().chain(self.peer_deadline).min()
    }

    fn find_send_time(&self) -> Option<MonotonicTime> {
        let delay = CERTIFICATION_DELAY
            * (self.sent_number - self.answered_number).saturating_sub(1) as u32;
        self.has_unsent_request.then_some(self.send_time + delay)
    }

    fn list_stores(&self) -> BTreeSet<NodeId> {
        self.writers.values().flat_map(|writer| writer.stores.keys()).copied().collect()
    }

    fn release_writers(&mut self, actions: &mut Vec<Action>) {
        let synced_number = self.own_synced_number.min(self.peer_synced_number);
        self.writers.retain(
            |&writer_index, WriterRequests { sequences, stores, accepted_number }| {
                let certified_number = synced_number.min(*accepted_number);
                stores.retain(|_, number| *number > certified_number);
                let is_certified = |(number, _): &mut (u64, u64)| *number <= certified_number;
                if let Some((_, sequence)) =
                    std::iter::from_fn(|| sequences.pop_front_if(is_certified)).last()
                {
                    actions.push(Action::PositionsWitnessed { writer_index, sequence });
                }
                !sequences.is_empty()
            },
        );
    }
}

impl RollbackDetector {
    /// Leads to [`Action::PositionsWitnessed`] once the present stamps of this store and of `stores` are
    /// certified. That action also answers the writer's lower sequences.
    pub fn request_certification(
        &mut self,
        now: MonotonicTime,
        writer_index: usize,
        sequence: u64,
        stores: Vec<NodeId>,
    ) {
        let state = &mut self.certification;
        let (writer, next_number) =
            (state.writers.entry(writer_index).or_default(), state.sent_number + 1);
        let is_full = writer.sequences.len() >= MAX_REQUEST_COUNT;
        writer.sequences.pop_back_if(|(number, _)| is_full || *number == next_number);
        writer.sequences.push_back((next_number, sequence));
        writer.stores.extend(stores.into_iter().map(|store| (store, next_number)));
        state.has_unsent_request = true;
        self.flush_certification(now);
    }

    pub(super) fn flush_certification(&mut self, now: MonotonicTime) {
        let state = &mut self.certification;
        let is_late = state.peer_deadline.take_if(|deadline| now >= *deadline).is_some();
        let is_due = state.find_send_time().is_some_and(|time| now >= time);
        if is_due {
            state.sent_number += 1;
            (state.has_unsent_request, state.send_time) = (false, now);
            let (number, stores) = (state.sent_number, state.list_stores());
            let is_running = |store: &NodeId| {
                self.peers
                    .get_contact_time(*store)
                    .is_some_and(|time| now < time + MAX_RELAY_SILENCE)
            };
            let relays = stores.iter().copied().filter(is_running).collect();
            // Nothing of this incarnation depends on a store that it has not heard.
            let heard_stores =
                stores.into_iter().filter(|it| self.peers.get_contact_time(*it).is_some());
            let observations = self.list_uncertified_stamps(heard_stores);
            self.actions.push(Action::CertifyStamps(CertificationRequest {
                number,
                observations,
                relays,
            }));
            let answer = Body::StorePositionLogged(self.history.current, number);
            self.answer_after_sync(self.config.node, &[], answer);
        }
        if is_due || is_late {
            self.send_position_to_stores(now, is_late);
        }
    }

    /// On a slow link the message waits behind appends, so the members also relay one while answers are late.
    fn send_position_to_stores(&mut self, now: MonotonicTime, is_late: bool) {
        let state = &mut self.certification;
        let mut stores = Vec::from_iter(state.list_stores());
        stores.retain(|store| self.peers.find_zone(*store) != Some(self.config.zone));
        stores.sort_by_key(|store| Reverse(self.peers.get_contact_time(*store)));
        let mut receivers =
            BTreeSet::from_iter(state.fastest_peer.clone().filter(|it| stores.contains(&it.0)));
        let direct_count = if is_late { stores.len() } else { 2 - receivers.len() };
        receivers.extend(stores.iter().take(direct_count).map(|store| (*store, Route::new())));
        for store in stores.into_iter().take(if is_late { RELAYED_STORE_COUNT } else { 0 }) {
            receivers.extend(
                self.config.get_other_members().map(|member| (store, Route::from_slice(&[member]))),
            );
        }
        if !receivers.is_empty() {
            state.peer_deadline.get_or_insert(now + DIRECT_ANSWER_TIMEOUT);
        }
        // During a move, a region has two replicas in one zone.
        let may_share_zone = |store: &NodeId| {
            self.peers.get_contact_time(*store).is_some()
                && self.peers.find_zone(*store).is_none_or(|zone| zone == self.config.zone)
        };
        let (number, local_stores) =
            (state.sent_number, state.list_stores().into_iter().filter(may_share_zone));
        let observations =
            Vec::from_iter(local_stores.filter_map(|it| self.peers.find_observation(it)));
        for (store, route) in receivers {
            self.send_body(&route, store, Body::StorePosition(number, observations.clone()));
        }
    }

    pub(super) fn handle_store_position(
        &mut self,
        leader: &Sender,
        number: u64,
        observations: &[Observation],
    ) {
        if leader.zone != self.config.zone
            && observations.iter().all(|it| {
                it.node == self.config.node
                    || self.peers.get_or_insert(it.node).adopt_observation(it)
            })
        {
            let answer = Body::StorePositionLogged(leader.stamp.incarnation, number);
            self.answer_after_sync(leader.node, &leader.route, answer);
        }
    }

    pub(super) fn handle_logged_position(&mut self, store: NodeId, route: &[NodeId], number: u64) {
        let state = &mut self.certification;
        if store == self.config.node {
            state.own_synced_number = number;
        } else if number > state.peer_synced_number {
            (state.peer_synced_number, state.fastest_peer) = (number, Some((store, route.into())));
            state.peer_deadline =
                (number < state.sent_number).then_some(state.send_time + DIRECT_ANSWER_TIMEOUT);
        }
        state.release_writers(&mut self.actions);
    }

    /// Takes the answer of `member` to an [`Action::CertifyStamps`].
    pub fn handle_certified_stamps(
        &mut self,
        now: MonotonicTime,
        member: NodeId,
        request: CertificationRequest,
        result: &CertificationResult,
    ) {
        self.check_refusals(member, result);
        if self.get_status() != Status::Serving {
            return;
        }
        let (state, mut refused_nodes) = (&mut self.certification, Vec::new());
        for Observation { node, stamp, .. } in request.observations {
            if result.find_refusal(node, stamp).is_some() {
                state.certified_stamps.remove(&node);
                refused_nodes.push(node);
            } else {
                state.certified_stamps.insert(node, stamp);
                state.excluded_stamps.remove(&node);
            }
        }
        for WriterRequests { stores, accepted_number, .. } in state.writers.values_mut() {
            if !refused_nodes
                .iter()
                .any(|node| *node == self.config.node || stores.contains_key(node))
            {
                *accepted_number = request.number.max(*accepted_number);
            }
        }
        state.answered_number = state.answered_number.max(request.number);
        state.release_writers(&mut self.actions);
        self.flush_certification(now);
    }

    /// Stops this store if the placement log has a stamp that it lacks, or a lineage that supersedes it.
    pub(super) fn check_refusals(&mut self, member: NodeId, result: &CertificationResult) {
        for registered in result.refusals.iter().map(|refusal| &refusal.registered) {
            if self.is_excluded_by_stores(registered) {
                self.certification.excluded_stamps.insert(registered.node, registered.stamp);
            } else if registered.node != self.config.node {
                if registered.stamp.is_serving() {
                    self.check_divergence(registered);
                } else if self.proves_divergence(registered)
                    && self.get_status() == Status::Serving
                    && self.peers.get_contact_time(registered.node).is_some()
                {
                    self.actions.push(Action::Restart);
                }
            } else if let Err(reason) = self.check_own_stamp(member, registered.stamp) {
                self.become_stale(reason);
            } else {
                self.certification.registered_end =
                    self.history.find_end(registered.stamp.incarnation);
            }
        }
    }

    /// Returns whether a later incarnation than that of the log's `registered` stamp was registered without it.
    fn is_excluded_by_stores(&self, &Observation { node, stamp, .. }: &Observation) -> bool {
        if node == self.config.node {
            return self.is_stamp_excluded(stamp) && self.check_own_stamp(node, stamp).is_err();
        }
        self.peers.find_observation(node).is_some_and(|serving| {
            stamp.incarnation.counter < serving.stamp.incarnation.counter
                && serving.contradicts_stamp(stamp)
        })
    }

    /// Repeats a certification that was refused, and tells the placement log that this store
    /// serves. It also passes on the last stamps of silent peers, which may not have reached a member.
    pub(super) fn certify_in_background(&mut self, now: MonotonicTime) {
        if !self.certification.writers.is_empty() {
            self.certification.has_unsent_request = true;
            return;
        }
        let peers = self.peers.list_silent_nodes(now, MIN_REPORTED_SILENCE);
        let mut observations =
            self.list_uncertified_stamps(peers.filter(|it| self.sets.stores.contains(it)));
        if self.certification.certified_stamps.contains_key(&self.config.node) {
            observations.retain(|observation| observation.node != self.config.node);
        }
        if !observations.is_empty() {
            let request = CertificationRequest {
                number: BACKGROUND_NUMBER,
                observations,
                relays: Vec::new(),
            };
            self.actions.push(Action::CertifyStamps(request));
        }
    }

    /// Lists the stamps of this store and of `stores` that the placement log may lack. Each has its lineage
    /// only if that log may lack its incarnation too.
    pub(super) fn list_uncertified_stamps(
        &self,
        stores: impl IntoIterator<Item = NodeId>,
    ) -> Vec<Observation> {
        let state = &self.certification;
        let peer_observations =
            stores.into_iter().filter_map(|store| self.peers.find_observation(store));
        let mut observations = vec![self.create_own_observation(state.registered_end)];
        observations.extend(peer_observations);
        observations.retain_mut(|Observation { node, stamp, ends }| {
            ends.splice(..0, state.excluded_stamps.get(node).copied());
            let Some(certified) = state.certified_stamps.get(node) else { return true };
            if certified.incarnation == stamp.incarnation {
                ends.clear();
            }
            *node == self.config.node || !stamp.is_covered_by(*certified)
        });
        observations
    }
}
