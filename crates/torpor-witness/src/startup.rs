//! Decides when a starting node has heard from enough witnesses to serve.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_proto::{MonotonicTime, NodeId};

use crate::{MEMBER_MAJORITY, RECORD_INTERVAL, RETRY_INTERVAL, WitnessConfig};

/// Within this time, every running store has sent a heartbeat to a placement member.
const STORE_DISCOVERY_TIMEOUT: Duration = RECORD_INTERVAL.saturating_mul(2);

#[derive(Debug)]
pub(crate) struct Startup {
    unanswered: BTreeSet<NodeId>,
    answered: BTreeSet<NodeId>,
    /// Whether the node's log or configuration named a store.
    has_store_list: bool,
    has_served: bool,
    pub zones: BTreeMap<NodeId, String>,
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
        if config.is_member(config.node) {
            unanswered.extend(remembered_nodes);
        }
        unanswered.remove(&config.node);
        Self {
            has_store_list: unanswered.iter().any(|node| !config.is_member(*node)),
            unanswered,
            answered: BTreeSet::new(),
            has_served,
            silence_duration: Duration::ZERO,
            zones: BTreeMap::new(),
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

    /// Returns the witnesses to ask now, each with the node that relays the request, if any.
    pub fn poll_requests(
        &mut self,
        now: MonotonicTime,
        config: &WitnessConfig,
    ) -> Vec<(NodeId, Option<NodeId>)> {
        if now < self.next_request_time {
            return Vec::new();
        }
        if self.round_count > 0 {
            self.silence_duration += RETRY_INTERVAL;
        }
        self.round_count += 1;
        self.next_request_time = now + RETRY_INTERVAL;
        let mut requests = Vec::from_iter(self.get_unanswered().map(|witness| (witness, None)));
        if let Some(relay) = self.choose_relay().filter(|_| !config.is_member(config.node)) {
            let members = self.get_unanswered().filter(|witness| config.is_member(*witness));
            requests.extend(members.map(|member| (member, Some(relay))));
        } else if let Some(relay) = self.choose_relay()
            && self.silence_duration >= config.leader_timeout
            && !self.has_required_answer(config)
        {
            // A member may reach the stores of only one zone.
            requests.extend(self.get_unanswered().map(|witness| (witness, Some(relay))));
        }
        requests
    }

    /// The nodes that have answered take turns, so that a round at most doubles its requests.
    fn choose_relay(&self) -> Option<NodeId> {
        self.answered.iter().nth(self.round_count.checked_rem(self.answered.len())?).copied()
    }

    pub fn add_witness(&mut self, node: NodeId) {
        if !self.answered.contains(&node) {
            self.unanswered.insert(node);
        }
    }

    pub fn record_answer(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
        self.answered.insert(node);
    }

    pub fn is_complete(&self, config: &WitnessConfig) -> bool {
        (self.unanswered.is_empty() || self.silence_duration >= config.leader_timeout)
            && self.has_required_answer(config)
    }

    /// Returns whether this member may still lack stamps that a store has reported to a majority.
    pub fn is_uninformed(&self, config: &WitnessConfig) -> bool {
        config.is_member(config.node) && (config.is_log_copied || self.is_joining(config))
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

    fn is_joining(&self, config: &WitnessConfig) -> bool {
        !self.has_served && config.get_other_members().count() > MEMBER_MAJORITY
    }

    fn has_required_answer(&self, config: &WitnessConfig) -> bool {
        let member_answer_count =
            config.get_other_members().filter(|member| self.answered.contains(member)).count();
        // One member may have been cut off with its zone since before the copy was taken.
        if !config.is_member(config.node) {
            return member_answer_count >= MEMBER_MAJORITY;
        }
        // Every write that this member acknowledged is also on another member.
        if config.get_other_members().all(|member| self.answered.contains(&member)) {
            return true;
        }
        // A successor inherits the stores' stamps, each of which only two members may remember. A
        // copy may have been restored together with the stores that answer.
        if config.is_log_copied
            || (self.is_joining(config) && member_answer_count < MEMBER_MAJORITY)
        {
            return false;
        }
        // The members that answered may have missed the same writes, so the stores decide. A member
        // whose disk names no store first waits for them to contact it.
        if !self.has_store_list && self.silence_duration < STORE_DISCOVERY_TIMEOUT {
            return false;
        }
        let is_store = |node: &NodeId| !config.is_member(*node);
        // The stores of one zone may have been down with the member that answered.
        let zone_count = self.count_zones(self.answered.union(&self.unanswered), config);
        let required_count =
            if member_answer_count >= MEMBER_MAJORITY { 1 } else { zone_count.clamp(1, 2) };
        self.count_zones(self.answered.iter(), config) >= required_count
            || (self.has_served && member_answer_count > 0 && !self.unanswered.iter().any(is_store))
    }
}
