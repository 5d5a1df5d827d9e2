//! Decides when a starting node has heard from enough witnesses to serve.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_proto::{MonotonicTime, NodeId};

use crate::message::Route;
use crate::{
    MEMBER_MAJORITY, RECORD_INTERVAL, RETRY_INTERVAL, Stamp, WitnessConfig, count_tolerated_stores,
};

/// Within this time, every running store has sent a heartbeat to a placement member.
const STORE_DISCOVERY_TIMEOUT: Duration = RECORD_INTERVAL.saturating_mul(2);
/// Longer than a round trip between zones, so a start with working links relays nothing.
const RELAY_DELAY: Duration = Duration::from_millis(250);
/// The number of relays that a round tries for each member. It tries one for each store.
const MEMBER_RELAY_COUNT: usize = 8;
/// Links can change during a long wait, so the routes are then searched anew.
const ROUNDS_PER_ROUTE_SEARCH: usize = 100;

#[derive(Debug)]
pub(crate) struct Startup {
    unanswered: BTreeSet<NodeId>,
    answered: BTreeSet<NodeId>,
    /// The route of each answer, followed by its sender, which can so relay further requests.
    relay_routes: BTreeMap<NodeId, Route>,
    /// Every store that this node or one of its witnesses knows of.
    pub stores: BTreeSet<NodeId>,
    /// The senders of such lists.
    pub informed_nodes: BTreeSet<NodeId>,
    /// A witness knows of this store. None does if it joined after the copy of a rolled-back cluster.
    pub is_listed: bool,
    /// Without such an answer, every store that has answered may be on an old disk too.
    has_serving_store_answer: bool,
    /// The log has the stamp of a current member. It has none after a recovery of the placement
    /// service, which relies on the stores to wait for the new members.
    has_met_members: bool,
    /// Whether the node's log or configuration named a store.
    has_store_list: bool,
    has_served: bool,
    /// The stores of this node's topology, with their zones.
    pub zones: BTreeMap<NodeId, String>,
    /// The highest ID of a store that the log has a stamp of.
    last_remembered_store: Option<NodeId>,
    /// It grows by one interval for each round of requests, so a pause of this node does not count
    /// as silence of its witnesses.
    silence_duration: Duration,
    round_count: usize,
    next_request_time: MonotonicTime,
}

impl Startup {
    pub fn new(
        config: &WitnessConfig,
        remembered_nodes: impl Iterator<Item = NodeId>,
        has_served: bool,
        now: MonotonicTime,
    ) -> Self {
        let mut unanswered: BTreeSet<_> =
            config.placement_members.iter().chain(&config.neighbors).copied().collect();
        let remembered_nodes = Vec::from_iter(remembered_nodes);
        let has_met_members = remembered_nodes.iter().any(|node| config.is_member(*node));
        let last_remembered_store =
            remembered_nodes.iter().copied().filter(|node| !config.is_member(*node)).max();
        if config.is_member(config.node) {
            unanswered.extend(remembered_nodes);
        }
        unanswered.remove(&config.node);
        Self {
            has_store_list: unanswered.iter().any(|node| !config.is_member(*node)),
            unanswered,
            answered: BTreeSet::new(),
            relay_routes: BTreeMap::new(),
            stores: config.neighbors.iter().copied().collect(),
            informed_nodes: BTreeSet::new(),
            is_listed: false,
            has_serving_store_answer: false,
            has_met_members,
            has_served,
            silence_duration: Duration::ZERO,
            zones: BTreeMap::new(),
            last_remembered_store,
            round_count: 0,
            next_request_time: now,
        }
    }

    pub fn get_next_request_time(&self) -> MonotonicTime {
        self.next_request_time
    }

    pub fn get_unanswered(&self) -> impl Iterator<Item = NodeId> {
        self.unanswered.iter().copied()
    }

    /// Returns the witnesses to ask now, each with the route of the request.
    pub fn poll_requests(
        &mut self,
        now: MonotonicTime,
        config: &WitnessConfig,
    ) -> Vec<(NodeId, Route)> {
        if now < self.next_request_time {
            return Vec::new();
        }
        if self.round_count > 0 {
            self.silence_duration += RETRY_INTERVAL;
        }
        self.round_count += 1;
        self.next_request_time = now + RETRY_INTERVAL;
        if self.round_count.is_multiple_of(ROUNDS_PER_ROUTE_SEARCH) {
            self.relay_routes.clear();
        }
        if !config.is_member(config.node)
            && self.silence_duration >= RELAY_DELAY
            && !config.is_member_majority(&self.answered)
        {
            let stores = self.stores.difference(&self.answered);
            self.unanswered.extend(stores.filter(|store| **store != config.node));
        }
        if config.is_member(config.node) && self.silence_duration >= RELAY_DELAY {
            self.unanswered.extend(Vec::from_iter(self.list_silent_stores().copied()));
        }
        let witnesses = self.unanswered.union(&self.answered).copied();
        let mut requests = Vec::new();
        for witness in witnesses.filter(|witness| !self.relay_routes.contains_key(witness)) {
            requests.push((witness, Route::new()));
            if self.silence_duration >= RELAY_DELAY {
                let relay_count = if config.is_member(witness) { MEMBER_RELAY_COUNT } else { 1 };
                let routes = self.choose_routes(relay_count).filter(|it| !it.contains(&witness));
                requests.extend(routes.map(|route| (witness, route.clone())));
            }
        }
        requests
    }

    /// The nodes that have answered take turns as the last relay, which bounds the requests of a round.
    fn choose_routes(&self, count: usize) -> impl Iterator<Item = &Route> {
        let route_count = self.relay_routes.len();
        let start_index = (self.round_count * count).checked_rem(route_count).unwrap_or_default();
        self.relay_routes.values().cycle().skip(start_index).take(count.min(route_count))
    }

    pub fn add_witness(&mut self, node: NodeId) {
        if !self.answered.contains(&node) {
            self.unanswered.insert(node);
        }
    }

    pub fn record_answer(
        &mut self,
        config: &WitnessConfig,
        node: NodeId,
        stamp: Stamp,
        mut route: Route,
    ) {
        route.push(node);
        self.relay_routes.entry(node).or_insert(route);
        self.has_serving_store_answer |= stamp.is_serving() && !config.is_member(node);
        self.unanswered.remove(&node);
        self.answered.insert(node);
    }

    pub fn is_complete(&self, config: &WitnessConfig) -> bool {
        (self.unanswered.is_empty() || self.silence_duration >= config.leader_timeout)
            && self.has_required_answer(config)
    }

    /// Returns whether this node may lack the stamps that it is asked for. A successor has yet to
    /// inherit them, and a copy may have been restored together with the node that asks.
    pub fn is_uninformed(&self, config: &WitnessConfig) -> bool {
        config.is_log_copied || (config.is_member(config.node) && self.is_joining(config))
    }

    /// Counts the zones of the stores among `nodes`. A store without a known zone counts as one, so that
    /// an outdated topology cannot keep a member from starting.
    fn count_zones<'a>(
        &self,
        nodes: impl Iterator<Item = &'a NodeId>,
        config: &WitnessConfig,
    ) -> usize {
        let stores = nodes.filter(|node| !config.is_member(**node));
        BTreeSet::from_iter(stores.map(|store| self.zones.get(store).ok_or(store))).len()
    }

    /// Lists the stores of the topology that have not answered, and those that have joined after this
    /// disk's time. Any other store that a witness names has been removed.
    fn list_silent_stores(&self) -> impl Iterator<Item = &NodeId> {
        let last_store = self.zones.keys().next_back().max(self.last_remembered_store.as_ref());
        (self.stores.difference(&self.answered))
            .filter(move |store| self.zones.contains_key(store) || Some(*store) > last_store)
    }

    /// Returns whether only silent stores may know this member's last certified position.
    fn can_silent_stores_certify(&self) -> bool {
        let mut silent_counts: BTreeMap<_, usize> = BTreeMap::new();
        for store in self.list_silent_stores() {
            *silent_counts.entry(self.zones.get(store).ok_or(store)).or_default() += 1;
        }
        silent_counts.retain(|zone, silent_count| {
            let store_count = self.zones.values().filter(|it| Ok(*it) == *zone).count();
            *silent_count > count_tolerated_stores(store_count)
        });
        silent_counts.len() > 1
    }

    fn is_joining(&self, config: &WitnessConfig) -> bool {
        !self.has_served && config.get_other_members().count() > MEMBER_MAJORITY
    }

    /// Every acknowledgement of this store went to another store. Its neighbors are not enough, since
    /// an old disk lacks the later ones.
    fn has_answers_of_all_stores(&self, config: &WitnessConfig) -> bool {
        self.is_listed
            && self.has_met_members
            && (self.has_serving_store_answer
                || self.answered.iter().any(|it| config.is_member(*it)))
            && self.stores.iter().all(|store| {
                *store == config.node
                    || (self.answered.contains(store) && self.informed_nodes.contains(store))
            })
    }

    fn has_required_answer(&self, config: &WitnessConfig) -> bool {
        // One member may have been cut off with its zone since before the copy was taken.
        if !config.is_member(config.node) {
            return config.is_member_majority(&self.answered)
                || self.has_answers_of_all_stores(config);
        }
        let member_answer_count =
            config.get_other_members().filter(|member| self.answered.contains(member)).count();
        // Every write that this member acknowledged is also on another member.
        if config.get_other_members().all(|member| self.answered.contains(&member)) {
            return true;
        }
        // A successor inherits the stores' stamps, each of which only two members may remember.
        if self.is_joining(config) && member_answer_count < MEMBER_MAJORITY {
            return false;
        }
        // A store that was restored together with this copy need not have noticed that.
        if config.is_log_copied && !self.has_serving_store_answer {
            return false;
        }
        // The members that answered may have missed the same writes, so the stores decide. A member
        // whose disk names no store first waits for them to contact it.
        if !self.has_store_list && self.silence_duration < STORE_DISCOVERY_TIMEOUT {
            return false;
        }
        if !self.is_joining(config) && self.can_silent_stores_certify() {
            return false;
        }
        let is_store = |node: &NodeId| !config.is_member(*node);
        // The stores of one zone may have been down with the member that answered.
        let zone_count = self.count_zones(self.answered.union(&self.unanswered), config);
        let required_count = if self.is_joining(config) { 1 } else { zone_count.clamp(1, 2) };
        self.count_zones(self.answered.iter(), config) >= required_count
            || (self.has_served && member_answer_count > 0 && !self.unanswered.iter().any(is_store))
    }
}
