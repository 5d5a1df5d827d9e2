//! Chooses the member that batches go to, and sends each try of a batch.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_flow::SlownessDetector;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{BatchId, ToPlacement};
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
}

impl MemberChoice {
    pub fn new(members: Vec<NodeId>) -> Self {
        Self { members, ..Self::default() }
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
        // A batch tries the members in its own cycle. The answers to other batches reset the current
        // member, and could otherwise send every retry to the same failed one.
        batch.member_index = match batch.try_count {
            0 => self.current_index,
            _ => (batch.member_index + 1) % self.members.len(),
        };
        batch.try_count += 1;
        batch.retry_at = now + MEMBER_TIMEOUT;
        if batch.try_count > 1 && self.relay_choice.has_relays() {
            if now >= self.shared_retry_at {
                self.shared_retry_at = batch.retry_at;
            }
            batch.retry_at = self.shared_retry_at;
        }
        let is_timestamp_batch = matches!(batch.message, ToPlacement::Timestamps { .. });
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
        let relay = self.relay_choice.find_relay().filter(|_| batch.try_count == 1);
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
