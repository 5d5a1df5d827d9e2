//! Both sides of a start: the node's requests, and the answers of its witnesses and of the placement log.

use torpor_proto::stamp::{CertificationResult, Observation};
use torpor_proto::{MonotonicTime, NodeId};

use super::{RollbackDetector, Sender};
use crate::message::{Body, Probe};
use crate::startup::RequestKind;
use crate::{Action, Incarnation, Status, StoreRegistration, ZoneId};

impl RollbackDetector {
    /// Ends the wait of a starting node, because an operator states that its disk is current. That is no
    /// registration, so the node still stops at a witness's rejection.
    pub fn attest_disk(&mut self, now: MonotonicTime) {
        if self.startup.take().is_some() {
            self.next_record_time = now;
        }
    }

    /// Takes the report of `node`, from after this member's start, that its own disk is old. It then answers no
    /// more requests. If it is in another zone, this member's disk is current, since only one zone has old disks.
    pub fn record_old_disk(&mut self, now: MonotonicTime, node: NodeId, zone: ZoneId) {
        if zone != self.config.zone && self.is_member() {
            self.startup.iter_mut().for_each(|startup| startup.record_registration(node));
            self.advance_startup(now);
        }
    }

    pub(super) fn advance_startup(&mut self, now: MonotonicTime) {
        let sets = self.find_current_sets().cloned();
        if self.startup.as_ref().is_some_and(|it| it.is_registered(&self.config, sets.as_deref())) {
            self.finish_startup();
        }
        let Some(startup) = &mut self.startup else { return };
        if startup.take_restart_request() {
            self.actions.push(Action::Restart);
        }
        for (to, route, kind) in startup.poll_requests(now, &self.config, sets.as_deref()) {
            match kind {
                RequestKind::Probe => self.send_probe(&route, to, Body::Empty),
                RequestKind::Registration => self.send_probe(&route, to, Body::Registration),
                RequestKind::LogRegistration => {
                    let observations =
                        self.list_uncertified_stamps(self.config.neighbors.iter().copied());
                    self.send_body(&route, to, Body::LogRegistration(observations));
                }
            }
        }
    }

    /// Syncs the registration first. Otherwise this node could supersede a peer, crash, and stop at that peer's
    /// rejection. A first incarnation supersedes no peer.
    fn finish_startup(&mut self) {
        if self.is_syncing_registration() {
            return;
        }
        self.disk_state.registered_counter = self.history.current.counter;
        self.start_epoch = self.get_safe_epoch();
        if self.history.get_recent_ends().is_empty() {
            self.start_serving();
        } else {
            self.answer_after_sync(self.config.node, &[], Body::Registered(self.history.current));
        }
    }

    pub(super) fn is_syncing_registration(&self) -> bool {
        self.startup.is_some() && self.disk_state.registered_counter == self.history.current.counter
    }

    /// The first heartbeats go out at once, since a member's own zone certifies it only after hearing it serve.
    pub(super) fn start_serving(&mut self) {
        (self.startup, self.next_record_time) = (None, MonotonicTime::default());
    }

    /// Returns whether this node remembers every stamp of `sender` that it can have certified, and whether
    /// `sender` knows of every other node that must register it.
    pub(super) fn can_register(&mut self, sender: &Sender, probe: Probe) -> bool {
        let is_other_zone = sender.zone != self.config.zone;
        let is_current =
            self.get_status() == Status::Serving && self.sets.epoch >= self.registration_epoch;
        match (self.is_member(), sender.is_member) {
            (true, true) => {
                self.config.is_member(sender.node)
                    && is_other_zone
                    && probe.last_member >= self.config.get_last_member()
            }
            (true, false) => false,
            (false, true) => is_other_zone || (is_current && self.can_certify_member(sender)),
            (false, false) => {
                let is_newer_store =
                    |node| node > self.sets.last_node && !self.config.is_member(node);
                !self
                    .peers
                    .get_nodes()
                    .any(|it| is_newer_store(it) && self.peers.get_remembered(it).is_some())
            }
        }
    }

    pub(super) fn register_peer(&mut self, sender: &Sender) {
        self.peers.get_or_insert(sender.node).register_incarnation(sender.stamp);
        self.answer_after_sync(
            sender.node,
            &sender.route,
            Body::Registered(sender.stamp.incarnation),
        );
    }

    pub(super) fn handle_log_registration(
        &mut self,
        sender: &Sender,
        observations: Vec<Observation>,
    ) {
        let (store, incarnation) = (sender.node, sender.stamp.incarnation);
        self.registration_routes.insert(store, sender.route.clone());
        self.actions.push(Action::RegisterStore(StoreRegistration {
            store,
            incarnation,
            observations,
        }));
    }

    /// Takes the result of an [`Action::RegisterStore`].
    pub fn handle_registered_store(
        &mut self,
        store: NodeId,
        incarnation: Incarnation,
        result: CertificationResult,
    ) {
        let route = self.registration_routes.remove(&store).unwrap_or_default();
        self.send_body(&route, store, Body::LogRegistrationResult(incarnation, result));
    }

    pub(super) fn handle_registration_result(
        &mut self,
        member: NodeId,
        result: &CertificationResult,
    ) {
        let (node, stamp) = (self.config.node, self.get_stamp());
        self.check_refusals(member, result);
        if self.get_status() == Status::Starting && result.find_refusal(node, stamp).is_none() {
            self.registration_epoch = result.witness_epoch;
            self.finish_startup();
        }
    }
}
