//! Spreads log positions beyond the nodes that saw them, and compares what two witnesses remember.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::{MonotonicTime, NodeId};

use super::Witness;
use crate::message::{Body, Message, Route};
use crate::observation::Observation;
use crate::reporter::Report;
use crate::{Action, Stamp, Status};

/// Bounds the additional syncs of a placement member.
const MIN_URGENT_RECORD_INTERVAL: Duration = Duration::from_millis(50);
/// The number of stores to which a placement member reports.
const MEMBER_WITNESS_COUNT: usize = 8;
/// Three rounds of checks.
const MAX_RELAY_SILENCE: Duration = Duration::from_millis(300);
/// Longer than the time between two heartbeats. Until then a peer speaks for itself.
const MIN_QUERIED_SILENCE: Duration = Duration::from_millis(1500);
const MAX_QUERIED_PEER_COUNT: usize = 32;

impl Witness {
    /// Follows each [`Witness::handle_log_synced`], before anything that depends on the sync is
    /// acknowledged. `has_data` says whether the sync covered a record of the data stream.
    pub fn report_position(&mut self, now: MonotonicTime, has_data: bool) {
        // A member also syncs because of the stores' reports, which is no news to them.
        if self.get_status() == Status::Serving && (has_data || !self.is_member()) {
            self.reporter.request_report(has_data);
        }
        self.flush_reports(now);
    }

    /// Sends this node's report, and logs those of others, as far as the rate limits allow.
    pub(super) fn flush_reports(&mut self, now: MonotonicTime) {
        self.reporter.check_probe(
            now,
            &self.config,
            self.peers.get_recent_nodes(now, MAX_RELAY_SILENCE),
        );
        if let Some(report) = self.reporter.poll_report(now, self.peers.count_nodes()) {
            self.send_report(now, report);
        }
        if self.get_urgent_record_time().is_some_and(|time| now >= time) {
            self.next_urgent_record_time = now + MIN_URGENT_RECORD_INTERVAL;
            self.append_record();
        }
    }

    pub(super) fn get_urgent_record_time(&self) -> Option<MonotonicTime> {
        (self.needs_urgent_record && self.can_append_record())
            .then_some(self.next_urgent_record_time)
    }

    fn send_report(&mut self, now: MonotonicTime, report: Report) {
        let targets = if self.is_member() {
            let stores = self.get_recent_stores(now).take(MEMBER_WITNESS_COUNT);
            stores.map(|store| (store, Route::new())).collect()
        } else {
            self.reporter.start_probe(now, &self.config, report)
        };
        for (witness, route) in targets {
            self.send_body(&route, witness, Body::Report(report));
        }
    }

    pub(super) fn handle_body(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        stamp: Stamp,
        route: &[NodeId],
        body: Body,
    ) {
        match body {
            Body::Report(report) if self.is_member() => {
                self.needs_urgent_record |= report.has_data;
                self.flush_reports(now);
                // Without the confirmation, the store looks for routes to the members that can certify.
                if !self.certification.is_log_stalled(now) {
                    self.send_body(route, from, Body::Confirmation);
                }
            }
            Body::Empty | Body::Report(_) => {}
            Body::Confirmation => self.reporter.record_confirmation(&self.config, from, route),
            // A store needs no sync: after a restart, a stamp from its log confirms no other store.
            Body::Positions(id, _) if !self.is_member() => {
                if self.peers.has_recorded_stamp(from)
                    && self.remembers_incarnation(from, id.incarnation)
                {
                    self.send_body(route, from, Body::PositionsLogged(id));
                }
            }
            Body::Positions(id, observations) => {
                let is_fenced =
                    |it: &Observation| self.peers.get_or_insert(it.node).is_stamp_fenced(it.stamp);
                if observations.iter().any(is_fenced) {
                    return;
                }
                self.handle_observations(observations);
                self.answer_after_sync(now, from, id.incarnation, route, Body::PositionsLogged(id));
            }
            Body::PositionsLogged(id) => self.handle_logged_positions(from, id),
            Body::MemberPosition { end, needs_relays } => {
                self.handle_member_position(now, stamp, route, end, needs_relays);
            }
            Body::MemberPositionLogged(end) => self.handle_logged_member_position(from, route, end),
            Body::MemberPositionCertified(position) => {
                self.actions.push(Action::MemberWitnessed { member: from, position });
            }
            Body::Stores(stores) => {
                if let Some(startup) = &mut self.startup {
                    startup.is_listed |= stores.contains(&self.config.node);
                    startup
                        .stores
                        .extend(stores.iter().filter(|it| !self.removed_stores.contains(it)));
                    startup.informed_nodes.insert(from);
                }
            }
            Body::Query(observations) => {
                let contradictions = Vec::from_iter(observations.iter().filter_map(|queried| {
                    let own = self.peers.find_observation(queried.node)?;
                    own.contradicts_stamp(queried.stamp).then_some(own)
                }));
                if !contradictions.is_empty() {
                    self.send_body(route, from, Body::Observations(contradictions));
                }
                self.handle_observations(observations);
            }
            Body::Observations(observations) => self.handle_observations(observations),
        }
    }

    fn handle_observations(&mut self, observations: Vec<Observation>) {
        for observation in observations {
            self.check_divergence(&observation);
            // A store's start requires the answers of members, so only they need its stamps.
            if self.is_member() && !self.config.is_member(observation.node) {
                let peer = self.peers.get_or_insert(observation.node);
                self.needs_urgent_record |= peer.adopt_observation(observation);
            }
        }
    }

    /// Returns what this node remembers of its silent peers, for a placement member.
    pub(super) fn create_query(&mut self, now: MonotonicTime) -> Body {
        let mut observations =
            Vec::from_iter(self.peers.get_observations(now, MIN_QUERIED_SILENCE));
        // Every store sends this, so it sends only stamps, and its peers take turns.
        if !self.is_member() {
            observations.retain(|observation| !self.config.is_member(observation.node));
            observations.sort_unstable_by_key(|it| (it.node <= self.last_queried_peer, it.node));
            observations.truncate(MAX_QUERIED_PEER_COUNT);
            for observation in &mut observations {
                observation.ends.clear();
                self.last_queried_peer = observation.node;
            }
        }
        Body::Query(observations)
    }

    /// Returns the body of an answer to `requester`. A member inherits all that another remembers, so
    /// a stamp that two members knew is still known to two after a replacement.
    pub(super) fn create_answer_body(&self, now: MonotonicTime, requester: NodeId) -> Body {
        match (self.is_member(), self.config.is_member(requester)) {
            (true, true) => {
                Body::Observations(self.peers.get_observations(now, Duration::ZERO).collect())
            }
            (false, false) if self.peers.may_have_forgotten_stamps(requester) => Body::Empty,
            _ => {
                let neighbors = self.config.neighbors.iter().filter(|_| self.startup.is_some());
                let stores = BTreeSet::from_iter(self.stores.keys().chain(neighbors).copied());
                Body::Stores(Vec::from_iter(stores))
            }
        }
    }

    pub(super) fn send_body(&mut self, route: &[NodeId], to: NodeId, body: Body) {
        self.send_through(route, to, Message { body, ..Message::default() });
    }
}
