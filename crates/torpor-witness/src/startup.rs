//! Decides whom a starting node asks, when it registers, and when it may serve.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use torpor_proto::routed::Route;
use torpor_proto::{MonotonicTime, NodeId};

use crate::message::Answer;
use crate::{RETRY_INTERVAL, RollbackDetectorConfig, Stamp, WitnessSets};

/// Longer than a round trip between zones, so a start with working links relays nothing.
const RELAY_DELAY: Duration = Duration::from_millis(250);
/// A store whose registration takes longer asks every store, although two members answer. This outlasts
/// an election, so that the start of a large cluster does not connect every pair of stores.
const LOG_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(3);
/// All stores can start at once. So the interval of a store's rounds grows with their number, which bounds
/// the requests at a member, and so does its wait before it asks every store.
const ROUND_INTERVAL_PER_STORE: Duration = Duration::from_millis(1);
const MEMBER_WAIT_PER_STORE: Duration = Duration::from_millis(50);
/// Up to this many stores, asking every store costs no more than asking the neighbors.
const SMALL_CLUSTER_STORE_COUNT: usize = 20;
/// A round with many requests delays the next one by this for each.
const INTERVAL_PER_REQUEST: Duration = Duration::from_millis(2);
/// The number of relays that a round tries for each member. It tries one for each store.
const MEMBER_RELAY_COUNT: usize = 8;
/// Links can change during a long wait, so the routes are then searched anew.
const ROUNDS_PER_ROUTE_SEARCH: usize = 100;
/// A provisional member restarts once it has heard other members for this long without being registered.
const PROVISIONAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than the time between two searches for routes, in which every running member answers again.
const MEMBER_CONTACT_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug)]
pub(crate) enum RequestKind {
    Probe,
    Registration,
    LogRegistration,
}

#[derive(Debug, Default)]
pub(crate) struct Startup {
    unanswered: BTreeSet<NodeId>,
    /// The latest route to each node that has answered.
    answered: BTreeMap<NodeId, Route>,
    /// Those that have answered since the search for routes began. They can relay further requests.
    relays: BTreeSet<NodeId>,
    /// Those that would register this incarnation.
    approvers: BTreeSet<NodeId>,
    /// Those that have registered it.
    registrars: BTreeSet<NodeId>,
    /// Without such an answer, every store that has answered may be on an old disk too.
    has_answer_of_member_or_serving_store: bool,
    /// The members of other zones that have answered, with their sets. Stores alone cannot confirm a member, since
    /// they may have been removed and replaced without learning of it.
    answered_members: BTreeSet<NodeId>,
    /// `silence_duration` at the first and the latest message from the members of other zones, while those run.
    member_contact: Option<Range<Duration>>,
    /// The stores' quorum has registered this member while it heard no other member.
    is_provisional: bool,
    has_requested_restart: bool,
    has_requested_registration: bool,
    /// The stores that this disk lists. One that has been removed since may have certified a later stamp.
    recorded_stores: BTreeSet<NodeId>,
    /// It grows by one interval for each round of requests, so a pause of this node does not count
    /// as silence of its witnesses.
    silence_duration: Duration,
    round_interval: Duration,
    /// By the newest sets, and zero at a member.
    store_count: usize,
    round_count: usize,
    next_request_time: MonotonicTime,
}

impl Startup {
    pub fn new(config: &RollbackDetectorConfig, sets: &WitnessSets, now: MonotonicTime) -> Self {
        let neighbors = config.neighbors.iter().copied().filter(|node| *node != config.node);
        let unanswered = config.get_other_members().chain(neighbors).collect();
        Self {
            unanswered,
            recorded_stores: sets.stores.clone(),
            next_request_time: now,
            ..Self::default()
        }
    }

    pub fn get_next_request_time(&self) -> MonotonicTime {
        self.next_request_time
    }

    pub fn get_unanswered(&self) -> impl Iterator<Item = NodeId> {
        self.unanswered.iter().copied()
    }

    /// Returns the requests to send now, each with its receiver and its route.
    pub fn poll_requests(
        &mut self,
        now: MonotonicTime,
        config: &RollbackDetectorConfig,
        sets: Option<&WitnessSets>,
    ) -> Vec<(NodeId, Route, RequestKind)> {
        let (mut requests, is_round_due) = (Vec::new(), now >= self.next_request_time);
        if let Some(sets) = sets.filter(|_| config.is_member(config.node)) {
            sets.list_witnesses().for_each(|store| self.add_witness(store));
        }
        if is_round_due {
            self.start_round(now, config, sets);
            let witnesses = self.unanswered.iter().chain(self.answered.keys());
            for &witness in witnesses.filter(|witness| !self.relays.contains(witness)) {
                let routes = [Route::new()].into_iter().chain(self.choose_routes(config, witness));
                requests.extend(routes.map(|route| (witness, route, RequestKind::Probe)));
            }
        }
        let is_probe_complete =
            self.unanswered.is_empty() || self.silence_duration >= config.leader_timeout;
        self.is_provisional |= self.is_provisional_quorum(&self.registrars, config, sets);
        if is_probe_complete && (is_round_due || !self.has_requested_registration) {
            let mut receivers = Vec::new();
            if self.is_quorum(&self.approvers, config, sets)
                || self.is_provisional_quorum(&self.approvers, config, sets)
            {
                let witnesses = self.approvers.difference(&self.registrars);
                receivers.extend(witnesses.map(|witness| (*witness, RequestKind::Registration)));
            }
            if !config.is_member(config.node) {
                let members =
                    config.get_other_members().filter(|it| self.answered.contains_key(it));
                receivers.extend(members.map(|member| (member, RequestKind::LogRegistration)));
            }
            self.has_requested_registration |= !receivers.is_empty();
            requests.extend(
                receivers.into_iter().map(|(to, kind)| (to, self.answered[&to].clone(), kind)),
            );
        }
        if is_round_due && self.store_count > SMALL_CLUSTER_STORE_COUNT {
            let interval = ROUND_INTERVAL_PER_STORE * self.store_count as u32;
            self.round_interval =
                RETRY_INTERVAL.max(interval).max(INTERVAL_PER_REQUEST * requests.len() as u32);
            self.next_request_time = now + self.round_interval;
        }
        requests
    }

    fn start_round(
        &mut self,
        now: MonotonicTime,
        config: &RollbackDetectorConfig,
        sets: Option<&WitnessSets>,
    ) {
        self.silence_duration += std::mem::replace(&mut self.round_interval, RETRY_INTERVAL);
        self.store_count =
            sets.filter(|_| !config.is_member(config.node)).map_or(0, |it| it.stores.len());
        self.member_contact.take_if(|it| self.silence_duration >= it.end + MEMBER_CONTACT_TIMEOUT);
        self.round_count += 1;
        self.next_request_time = now + RETRY_INTERVAL;
        if self.round_count.is_multiple_of(ROUNDS_PER_ROUTE_SEARCH) {
            self.relays.clear();
        }
        if let Some(sets) =
            sets.filter(|_| !config.is_member(config.node) && self.needs_every_store(config))
        {
            let stores = sets.stores.iter().filter(|store| **store != config.node);
            stores.for_each(|store| self.add_witness(*store));
        }
    }

    /// Returns whether this store has waited long enough for the placement log.
    fn needs_every_store(&self, config: &RollbackDetectorConfig) -> bool {
        let members = config.get_other_members().filter(|it| self.answered.contains_key(it));
        let delay = if members.count() >= 2 { LOG_REGISTRATION_TIMEOUT } else { RELAY_DELAY };
        let further_count = self.store_count.saturating_sub(SMALL_CLUSTER_STORE_COUNT);
        self.silence_duration >= delay + MEMBER_WAIT_PER_STORE * further_count as u32
    }

    /// The nodes that have answered take turns as the last relay, which bounds the requests of a round.
    fn choose_routes(
        &self,
        config: &RollbackDetectorConfig,
        witness: NodeId,
    ) -> impl Iterator<Item = Route> {
        let count = match config.is_member(witness) {
            _ if self.silence_duration < RELAY_DELAY => 0,
            true => MEMBER_RELAY_COUNT,
            false => 1,
        };
        let relay_count = self.relays.len();
        let start_index = (self.round_count * count).checked_rem(relay_count).unwrap_or_default();
        let relays = self.relays.iter().cycle().skip(start_index).take(count.min(relay_count));
        (relays.map(|relay| Route::from_vec([&self.answered[relay][..], &[*relay]].concat())))
            .filter(move |route| !route.contains(&witness))
    }

    pub fn add_witness(&mut self, node: NodeId) {
        if !self.answered.contains_key(&node) {
            self.unanswered.insert(node);
        }
    }

    pub fn record_answer(
        &mut self,
        config: &RollbackDetectorConfig,
        node: NodeId,
        stamp: Stamp,
        route: Route,
        answer: Answer,
    ) {
        if self.relays.insert(node) {
            self.answered.insert(node, route);
        }
        self.has_answer_of_member_or_serving_store |= stamp.is_serving() || config.is_member(node);
        self.unanswered.remove(&node);
        self.approvers.extend(answer.can_register.then_some(node));
    }

    pub fn record_other_member(&mut self, member: NodeId) {
        self.answered_members.insert(member);
    }

    pub fn record_member_contact(&mut self) {
        let time = self.silence_duration;
        self.member_contact.get_or_insert(time..time).end = time;
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Returns true once, if this provisional member would otherwise be ready although it keeps another member
    /// from a majority. After the restart it reports its wait, and an operator can attest its disk.
    pub fn take_restart_request(&mut self) -> bool {
        self.is_provisional
            && self
                .member_contact
                .as_ref()
                .is_some_and(|it| it.end - it.start >= PROVISIONAL_TIMEOUT)
            && !std::mem::replace(&mut self.has_requested_restart, true)
    }

    fn has_answer_of_other_voter(&self, config: &RollbackDetectorConfig) -> bool {
        self.answered_members.iter().any(|member| config.is_voter(*member))
    }

    pub fn record_registration(&mut self, node: NodeId) {
        self.approvers.insert(node);
        self.registrars.insert(node);
    }

    pub fn is_registered(
        &self,
        config: &RollbackDetectorConfig,
        sets: Option<&WitnessSets>,
    ) -> bool {
        self.is_quorum(&self.registrars, config, sets)
    }

    /// Returns whether `nodes` are the stores' quorum for a member that hears no other one.
    fn is_provisional_quorum(
        &self,
        nodes: &BTreeSet<NodeId>,
        config: &RollbackDetectorConfig,
        sets: Option<&WitnessSets>,
    ) -> bool {
        config.is_member(config.node)
            && self.member_contact.is_none()
            && sets.is_some_and(|sets| sets.can_register(|store| nodes.contains(&store)))
    }

    /// Returns whether one of `nodes` has a part in every certification of this node's stamps.
    fn is_quorum(
        &self,
        nodes: &BTreeSet<NodeId>,
        config: &RollbackDetectorConfig,
        sets: Option<&WitnessSets>,
    ) -> bool {
        if config.is_member(config.node) {
            let mut members = config.placement_members.iter();
            return members.all(|(member, zone)| *zone == config.zone || nodes.contains(member))
                || (self.has_answer_of_other_voter(config)
                    && sets.is_some_and(|sets| sets.can_register(|store| nodes.contains(&store))));
        }
        // The sets lack a store that joined after the copy of a rolled-back cluster.
        let has_every_store = |sets: &WitnessSets| sets.stores.difference(nodes).eq([&config.node]);
        self.needs_every_store(config)
            && self.has_answer_of_member_or_serving_store
            && sets.is_some_and(has_every_store)
            && self.recorded_stores.difference(nodes).all(|store| *store == config.node)
    }
}
