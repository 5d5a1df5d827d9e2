//! Carries reports, audits and commands between the leader and a store that it does not reach. Like a
//! request for timestamps, each can pass through one follower or both.

use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::placement::{FromPlacement, ToPlacement};

use super::Member;
use super::peers::PRESENCE_INTERVAL;
use crate::io::Action;
use crate::message::{Body, ForwardedMessage};

/// A report that has taken longer could show a failed store as running.
const MAX_FORWARDING_DELAY: Duration = Duration::from_millis(750);

impl Member {
    /// Sends `message` on every path if `is_relayed`, so the store may get it several times.
    pub(super) fn send_to_store(
        &mut self,
        store: NodeId,
        message: FromPlacement,
        is_relayed: bool,
    ) {
        let [first, second] = self.peer_samples.voters;
        for (voter, other) in [(first, second), (second, first)].into_iter().filter(|_| is_relayed)
        {
            let next_member =
                (!self.links.is_answering(self.clock.running, other)).then_some(other);
            self.outbox
                .push((voter, Body::ToStore { store, message: message.clone(), next_member }));
        }
        let message = NodeMessage::FromPlacement(message);
        self.actions.push(Action::Send { to: store, lane: Lane::Interactive, message });
    }

    pub(super) fn relay_to_store(
        &mut self,
        store: NodeId,
        message: FromPlacement,
        next_member: Option<NodeId>,
    ) {
        if let Some(member) = next_member {
            let body = Body::ToStore { store, message: message.clone(), next_member: None };
            self.outbox.push((member, body));
        }
        self.send_to_store(store, message, false);
    }

    /// Adds `message` to the next envelope toward the leader, unless it may have waited during a pause.
    pub(super) fn forward_to_leader(&mut self, store: NodeId, message: ToPlacement) {
        if !self.is_leader() && self.clock.running >= self.clock.resumed_at + MAX_FORWARDING_DELAY {
            self.forwarded_messages.push(ForwardedMessage {
                store,
                member: self.config.id,
                message,
            });
        }
    }

    pub(super) fn handle_forwarded_messages(
        &mut self,
        from: NodeId,
        messages: Vec<ForwardedMessage>,
    ) {
        let Some(delay) = (self.links.find_echoed_time(from))
            .map(|time| self.clock.running - time)
            .filter(|delay| *delay < MAX_FORWARDING_DELAY)
        else {
            return;
        };
        let Some(leadership) = &mut self.leadership else {
            if self.is_leader_answering() {
                self.forwarded_messages.extend(messages);
            }
            return;
        };
        let (now, directory) = (self.clock.monotonic, &self.state.directory);
        let received_at = self.clock.running.saturating_sub(delay + PRESENCE_INTERVAL);
        for ForwardedMessage { store, member, message } in messages {
            match message {
                _ if directory.is_store_fenced(store) => {}
                ToPlacement::Report(report) => {
                    self.store_reports.record_contact(store, member, received_at);
                    if let Some(outage) = report.outage {
                        leadership.collector.record_outage(now, outage, &self.state);
                    }
                    // Otherwise this is a copy of a report that has arrived on another path.
                    if !self.store_reports.has_report_within(now, store, MAX_FORWARDING_DELAY) {
                        self.store_reports.record(&self.clock, store, *report, directory);
                    }
                }
                ToPlacement::LaggingStores(stores) => {
                    self.store_reports.record_lagging_stores(now, &stores)
                }
                ToPlacement::Audit(audit) => {
                    leadership.scheduler.handle_audit(store, audit, directory)
                }
                _ => {}
            }
        }
    }
}
