//! Decides when a node reports a new log position to its witnesses, and whether it needs a relay.
//!
//! Only the two replicas that acknowledge a write are certain to know of it. The report tells nodes
//! of the other role, which can then expose an old disk of one replica while the other is down.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_proto::{MonotonicTime, NodeId};

use crate::MEMBER_MAJORITY;

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// Limits a placement member to about 5,000 reports a second, at any store count.
const REPORT_INTERVAL_PER_PEER: Duration = Duration::from_micros(200);
/// After this time without the confirmations of two members, a store tries the next relay.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(100);
/// After that, the report of the next sync is the retry, so an outage causes little traffic.
const MAX_RETRY_COUNT: u32 = 3;

/// The position is in the stamp of the frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The position covers Raft state, so a member logs it at once.
    pub has_data: bool,
    /// The store may reach only one member, which therefore tells the others.
    pub needs_forwarding: bool,
}

/// The confirmations that have arrived since a report.
#[derive(Debug)]
struct Probe {
    deadline: MonotonicTime,
    direct_members: BTreeSet<NodeId>,
    /// Those that have confirmed directly or through the current relay.
    members: BTreeSet<NodeId>,
}

#[derive(Debug, Default)]
pub(crate) struct Reporter {
    is_report_due: bool,
    has_data: bool,
    next_report_time: MonotonicTime,
    remaining_retry_count: u32,
    probe: Option<Probe>,
    /// Set while fewer than two members confirm directly.
    relay: Option<NodeId>,
}

impl Reporter {
    pub fn request_report(&mut self, has_data: bool) {
        self.is_report_due = true;
        if has_data {
            (self.has_data, self.remaining_retry_count) = (true, MAX_RETRY_COUNT);
        }
    }

    /// Returns the report to send now. The first one after a quiet interval is not delayed.
    pub fn poll_report(&mut self, now: MonotonicTime, peer_count: usize) -> Option<Report> {
        if !self.is_report_due || now < self.next_report_time {
            return None;
        }
        let has_data = std::mem::take(&mut self.has_data);
        self.is_report_due = false;
        // The other reports follow the periodic record, and must not delay that of a write.
        if has_data {
            let interval = MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_PEER * peer_count as u32);
            self.next_report_time = now + interval;
        }
        Some(Report { has_data, needs_forwarding: self.relay.is_some() })
    }

    pub fn get_relay(&self) -> Option<NodeId> {
        self.relay
    }

    pub fn expect_confirmations(&mut self, now: MonotonicTime) {
        self.probe.get_or_insert_with(|| Probe {
            deadline: now + CONFIRMATION_TIMEOUT,
            direct_members: BTreeSet::new(),
            members: BTreeSet::new(),
        });
    }

    pub fn record_confirmation(&mut self, member: NodeId, relay: Option<NodeId>) {
        let Some(probe) = &mut self.probe else { return };
        if relay.is_none() {
            probe.direct_members.insert(member);
        }
        if relay.is_none() || relay == self.relay {
            probe.members.insert(member);
        }
        if probe.direct_members.len() >= MEMBER_MAJORITY {
            (self.probe, self.relay) = (None, None);
        }
    }

    /// Changes to the next of `candidates` if a report has remained unconfirmed.
    pub fn check_probe(&mut self, now: MonotonicTime, candidates: impl Iterator<Item = NodeId>) {
        let expired_probe = self.probe.take_if(|probe| now >= probe.deadline);
        // A relay is of no use if it reaches only the member that the store reaches itself.
        if expired_probe.is_none_or(|probe| probe.members.len() > probe.direct_members.len()) {
            return;
        }
        self.relay = candidates.min_by_key(|node| (Some(*node) <= self.relay, *node));
        if self.remaining_retry_count > 0 {
            self.remaining_retry_count -= 1;
            (self.is_report_due, self.has_data) = (true, true);
        }
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let probe_deadline = self.probe.as_ref().map(|probe| probe.deadline);
        probe_deadline.into_iter().chain(self.is_report_due.then_some(self.next_report_time)).min()
    }
}
