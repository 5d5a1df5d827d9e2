//! Chooses the member that batches go to, and sends each try of a batch.
//!
//! The oldest batch of timestamps is the store's probe: it is small, and is repeated until it is answered.
//! Any other batch takes once each path that has answered a probe, and further tries draw on a budget.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_flow::{LastTry, REQUEST_LIFETIME, ResendBudget, SlownessDetector};
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{BatchId, RegionReport, ToPlacement};
use torpor_proto::stamp::Observation;
use torpor_proto::{MonotonicTime, NodeId};

use super::batch::{Batch, PathProbe};
use super::relay_choice::RelayChoice;
use super::{Output, wrap_for_relay};
use crate::Counter;

/// A batch without an answer for this long goes to the next member, or to all if it asks for timestamps.
pub(super) const MEMBER_TIMEOUT: Duration = Duration::from_millis(150);
/// How often a batch also goes to the nearest member, while another one is in use, or to another one
/// while the current member is slow.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct MemberChoice {
    pub members: Vec<NodeId>,
    pub current_index: usize,
    /// The neighbors through which retries go too.
    pub retry_relays: BTreeSet<NodeId>,
    pub relay_choice: RelayChoice,
    /// In a large zone, the batches that have been retried share the frames of their further tries.
    shared_retry_at: MonotonicTime,
    probe: Option<PathProbe>,
    probe_count: usize,
    /// Of the batches of timestamps, whichever member answered.
    pub slowness: SlownessDetector,
    /// When a batch of timestamps was last answered, and the first hop of the new batches from then on.
    working_path: Option<(MonotonicTime, NodeId)>,
    budget: ResendBudget,
}

impl MemberChoice {
    pub fn new(members: Vec<NodeId>) -> Self {
        Self { members, ..Self::default() }
    }

    /// Returns the relay, or else the member, to which a new batch goes.
    pub fn get_first_hop(&self) -> NodeId {
        self.relay_choice.find_relay().unwrap_or(self.members[self.current_index])
    }

    pub fn record_timestamps(&mut self, now: MonotonicTime, latency: Duration) {
        self.slowness.record_latency(now - MonotonicTime(0), latency);
        self.working_path = Some((now, self.get_first_hop()));
    }

    /// Returns whether `message`, which is not a request for timestamps, may be sent.
    pub fn admit_try(
        &mut self,
        now: MonotonicTime,
        message: &ToPlacement,
        last_try: &mut LastTry<NodeId>,
    ) -> bool {
        let path = self.find_working_path(now);
        self.budget.admit_try(now - MonotonicTime(0), path, last_try, count_bytes(message))
    }

    fn find_working_path(&self, now: MonotonicTime) -> Option<NodeId> {
        let (answered_at, hop) = self.working_path?;
        (now - answered_at < REQUEST_LIFETIME && hop == self.get_first_hop()).then_some(hop)
    }

    pub fn send<Waiter>(
        &mut self,
        batch: &mut Batch<Waiter>,
        now: MonotonicTime,
        output: &mut Output,
    ) {
        if now < batch.retry_at {
            return;
        }
        let is_timestamp_batch = matches!(batch.message, ToPlacement::Timestamps { .. });
        let previous_try = batch.last_try;
        batch.is_withheld =
            !is_timestamp_batch && !self.admit_try(now, &batch.message, &mut batch.last_try);
        if batch.is_withheld {
            batch.retry_at = now + MEMBER_TIMEOUT;
            return;
        }
        // A speculative try goes to the next member of the batch's own cycle. The answers to other batches
        // reset the current member, and could otherwise send every retry to the same failed one.
        let is_on_current_path = batch.try_count == 0 || batch.last_try != previous_try;
        batch.member_index = match is_on_current_path {
            true => self.current_index,
            false => (batch.member_index + 1) % self.members.len(),
        };
        batch.try_count += 1;
        batch.retry_at = now + MEMBER_TIMEOUT;
        if batch.try_count > 1 && self.relay_choice.has_relays() {
            if now >= self.shared_retry_at {
                self.shared_retry_at = batch.retry_at;
            }
            batch.retry_at = self.shared_retry_at;
        }
        let (counter, probe_index) = if is_timestamp_batch {
            // A long round trip outlasts a few tries, and must not send the decisions to a failed member.
            if batch.try_count > self.members.len() {
                self.current_index = batch.member_index;
            }
            (Counter::TimestampRequests, self.start_probe(now, batch.id))
        } else if matches!(batch.message, ToPlacement::Stamps { .. }) {
            (Counter::CertificationRequests, None)
        } else {
            (Counter::DecisionRequests, None)
        };
        // A whole cycle would take most of the time after which the store gives up its leaderships.
        let is_broadcast = is_timestamp_batch && now - batch.created_at >= MEMBER_TIMEOUT;
        for &relay in self.retry_relays.iter().filter(|_| batch.try_count > 1) {
            output.send(relay, wrap_for_relay(batch.message.clone()));
        }
        let relay = self.relay_choice.find_relay().filter(|_| is_on_current_path);
        let probed_relays = match is_timestamp_batch && batch.try_count == 1 {
            true => self.relay_choice.start_probe(now, batch.id),
            false => [None; 2],
        };
        for relay in probed_relays.into_iter().flatten().chain(relay) {
            output.counters.increment(counter);
            output.send(relay, wrap_for_relay(batch.message.clone()));
        }
        let member_index = relay.is_none().then_some(batch.member_index);
        for (index, &member) in self.members.iter().enumerate() {
            if is_broadcast || [member_index, probe_index].contains(&Some(index)) {
                output.counters.increment(counter);
                output.send(member, NodeMessage::ToPlacement(batch.message.clone()));
            }
        }
    }

    /// Returns the index of the member that also gets the batch `id`, if a probe is due.
    fn start_probe(&mut self, now: MonotonicTime, id: BatchId) -> Option<usize> {
        if self.probe.as_ref().is_some_and(|probe| now - probe.sent_at < PROBE_INTERVAL) {
            return None;
        }
        let index = match self.slowness.is_slow(now - MonotonicTime(0)) {
            true => (self.current_index + 1 + self.probe_count % 2) % self.members.len(),
            false => 0,
        };
        (index != self.current_index).then(|| {
            self.probe = Some(PathProbe::new(id, now));
            self.probe_count += 1;
            index
        })
    }

    /// Prefers the nearest member unless it answers a probe much later than the other member, and
    /// otherwise the first to answer.
    pub fn handle_answer(&mut self, now: MonotonicTime, from: NodeId, id: BatchId, is_first: bool) {
        let is_timely_probe = self.probe.as_mut().is_some_and(|it| it.record_answer(now, id));
        match self.find_index(from) {
            Some(index) if is_first || (index == 0 && is_timely_probe) => {
                self.current_index = index
            }
            _ => {}
        }
    }

    pub fn find_index(&self, node: NodeId) -> Option<usize> {
        self.members.iter().position(|member| *member == node)
    }
}

/// Returns about the size of a batch.
fn count_bytes(message: &ToPlacement) -> usize {
    match message {
        ToPlacement::Decisions { requests, finalized, .. } => {
            size_of_val(&requests[..]) + size_of_val(&finalized[..])
        }
        ToPlacement::Regions { reports, .. } => reports.iter().map(RegionReport::count_bytes).sum(),
        ToPlacement::Stamps { stamps, .. } => stamps.iter().map(Observation::count_bytes).sum(),
        _ => 0,
    }
}
