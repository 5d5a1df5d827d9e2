//! Batches a store's requests for timestamps, decisions and certifications, and fails over between members.
//!
//! In a zone of more than a few stores, the new batches of all kinds leave together, in one frame for each
//! tick. A relay adds the batches of other stores to its own frame. It forwards each as it is and keeps no
//! state for it, so it can neither fetch a timestamp early nor add to a batch that has been sent.

mod batch;
mod decision_queue;
mod member_choice;
mod relay_choice;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use torpor_flow::{FrameRateLimit, LastTry};
use torpor_proto::message::{NodeMessage, QueryId};
use torpor_proto::placement::{
    BatchId, Decision, DecisionIntent, DecisionRequest, MAX_BATCH_LENGTH, StoreReport, ToPlacement,
};
use torpor_proto::routed::{Origin, Routed, RoutedPayload};
use torpor_proto::stamp::{CertificationRequest, CertificationResult};
use torpor_proto::txn::AttemptId;
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use self::batch::Batch;
use self::decision_queue::DecisionQueue;
pub(super) use self::decision_queue::DecisionWaiter;
use self::member_choice::MemberChoice;
use super::Output;
use crate::internal::WorkerEvent;
use crate::io::{ControlAction, Token};
use crate::{Counter, StoreConfig};

/// While a batch is in flight, the next one of its kind follows after at least this time.
const PIPELINE_INTERVAL: Duration = Duration::from_millis(8);
/// About this many batches of one kind share a longer round trip.
const PIPELINE_DEPTH: u32 = 4;
const MAX_QUEUE_LENGTH: usize = 8 * MAX_BATCH_LENGTH as usize;
/// A certification waits this long to share the frame of a batch that is queued. One that shares none
/// follows the previous one after twice as long, so that their frames do not follow the store's syncs.
const MAX_CERTIFICATION_WAIT: Duration = Duration::from_millis(2);
/// The oldest is dropped, since a later one stands in for it. This many outlast a round trip of 500 ms.
const MAX_CERTIFICATIONS: usize = 128;
/// The neighbors through which a store without timestamps sends each try of a certification.
const CERTIFICATION_RELAY_COUNT: usize = 3;
/// Finalized attempts wait for a batch with requests, unless there are this many or a report is due.
const FINALIZED_BATCH_LENGTH: usize = 1024;

#[derive(Clone, Copy)]
pub(super) enum TimestampWaiter {
    Worker {
        worker_index: usize,
        count: u32,
    },
    /// `None` once the request has been answered as unavailable.
    Driver(Option<Token>),
    Round,
}

impl TimestampWaiter {
    fn get_count(self) -> u32 {
        match self {
            Self::Worker { count, .. } => count,
            Self::Driver(_) | Self::Round => 1,
        }
    }
}

/// A batch of timestamps that its waiters have received.
pub(super) struct ServedTimestamps {
    pub first: Timestamp,
    pub latency: Duration,
    pub has_round: bool,
}

pub(super) struct PlacementClient {
    store: NodeId,
    choice: MemberChoice,
    frame_limit: FrameRateLimit,
    /// The requests of other stores, for the next frame.
    relayed_requests: Vec<NodeMessage>,
    last_batch_id: BatchId,
    timestamp_queue: VecDeque<TimestampWaiter>,
    /// They are served in order, so that each worker receives ascending timestamps in the order of its requests.
    timestamp_batches: VecDeque<Batch<TimestampWaiter>>,
    /// The first timestamp and the retry window of those that are answered.
    timestamp_answers: BTreeMap<BatchId, (Timestamp, Duration)>,
    /// The batches up to this one were sent before their predecessor was served.
    last_pipelined_id: BatchId,
    /// The batches up to this one have had a head start on the previous path, so their answers choose none.
    last_rerouted_id: BatchId,
    /// The latency of the latest served batch.
    timestamp_latency: Duration,
    /// The requests that can need an entry in the placement log, and the queries, which wait for no commit.
    decision_queues: [DecisionQueue; 2],
    /// Each has one waiter.
    certifications: VecDeque<Batch<CertificationRequest>>,
    next_certification_at: MonotonicTime,
    finalized: Vec<AttemptId>,
    is_finalized_due: bool,
    /// For the next report.
    pub lagging_stores: BTreeSet<NodeId>,
    pub newest_ts: Timestamp,
}

impl PlacementClient {
    pub fn new(config: &StoreConfig) -> Self {
        let members = config.placement_members.clone();
        Self {
            store: config.store,
            choice: MemberChoice::new(members),
            frame_limit: FrameRateLimit::default(),
            relayed_requests: Vec::new(),
            last_batch_id: QueryId { incarnation: config.incarnation, sequence: 0 },
            timestamp_queue: VecDeque::new(),
            timestamp_batches: VecDeque::new(),
            timestamp_answers: BTreeMap::new(),
            last_pipelined_id: QueryId { incarnation: config.incarnation, sequence: 0 },
            last_rerouted_id: QueryId { incarnation: config.incarnation, sequence: 0 },
            timestamp_latency: Duration::ZERO,
            decision_queues: Default::default(),
            certifications: VecDeque::new(),
            next_certification_at: MonotonicTime::default(),
            finalized: Vec::new(),
            is_finalized_due: false,
            lagging_stores: BTreeSet::new(),
            newest_ts: Timestamp::ZERO,
        }
    }

    /// Replaces the members, the nearest first.
    pub fn set_members(&mut self, members: Vec<NodeId>) {
        if members != self.choice.members {
            (self.choice.members, self.choice.current_index) = (members, 0);
        }
    }

    pub fn set_zone_stores(&mut self, stores: &[NodeId], config: &StoreConfig) {
        self.choice.relay_choice.set_zone_stores(stores, config);
    }

    /// Has unanswered batches also go through `stores`. They hold log-only followers, which cannot take
    /// over from a leader without timestamps.
    pub fn set_relays(&mut self, stores: BTreeSet<NodeId>) {
        self.choice.retry_relays = stores;
    }

    /// No process listens at the address of `peer`, which need not be a member.
    pub fn handle_refusal(&mut self, now: MonotonicTime, peer: NodeId) {
        if self.choice.relay_choice.find_relay() == Some(peer) {
            self.choice.relay_choice.abandon_relay();
            self.timestamp_batches
                .iter_mut()
                .for_each(|it| it.handle_refusal(now, it.member_index));
            self.list_decision_batches().for_each(|it| it.handle_refusal(now, it.member_index));
            self.certifications.iter_mut().for_each(|it| it.handle_refusal(now, it.member_index));
        }
        let Some(index) = self.choice.find_index(peer) else { return };
        if index == self.choice.current_index {
            self.choice.current_index = (index + 1) % self.choice.members.len();
        }
        self.timestamp_batches.iter_mut().for_each(|batch| batch.handle_refusal(now, index));
        self.list_decision_batches().for_each(|batch| batch.handle_refusal(now, index));
    }

    pub fn relay_request(&mut self, origin: Origin, message: ToPlacement) {
        let routed = Routed::from_relay(self.store, origin, RoutedPayload::ToPlacement(message));
        self.relayed_requests.push(routed.into());
    }

    pub fn request_timestamp(&mut self, waiter: TimestampWaiter) {
        self.timestamp_queue.push_back(waiter);
    }

    pub fn request_decision(
        &mut self,
        waiter: DecisionWaiter,
        request: DecisionRequest,
        output: &mut Output,
    ) {
        let is_query = request.intent == DecisionIntent::Query;
        self.decision_queues[usize::from(is_query)].add_request((waiter, request), output);
    }

    fn list_decision_batches(
        &mut self,
    ) -> impl Iterator<Item = &mut Batch<(DecisionWaiter, DecisionRequest)>> {
        self.decision_queues.iter_mut().flat_map(|queue| &mut queue.batches)
    }

    pub fn request_certification(&mut self, now: MonotonicTime, request: CertificationRequest) {
        if self.certifications.len() == MAX_CERTIFICATIONS {
            self.certifications.pop_front();
        }
        let id = self.take_batch_id();
        let message = ToPlacement::Stamps { id, stamps: request.observations.clone() };
        let mut batch = Batch::new(id, message, vec![request], now);
        let has_queued_batch = !self.timestamp_queue.is_empty()
            || self.decision_queues.iter().any(DecisionQueue::has_requests);
        let wait = if has_queued_batch { MAX_CERTIFICATION_WAIT } else { Duration::ZERO };
        let unsent = self.certifications.back().filter(|it| it.try_count == 0);
        batch.retry_at =
            unsent.map_or((now + wait).max(self.next_certification_at), |it| it.retry_at);
        self.certifications.push_back(batch);
    }

    pub fn handle_certification(
        &mut self,
        member: NodeId,
        id: BatchId,
        result: CertificationResult,
        output: &mut Output,
    ) {
        if let Some(index) = self.certifications.iter().position(|batch| batch.id == id)
            && let Some(request) =
                self.certifications.drain(..=index).flat_map(|it| it.waiters).next_back()
        {
            output.actions.push(ControlAction::StampsCertified { member, request, result });
        }
    }

    /// Only the latest certification is sent or repeated, since it stands in for the earlier ones.
    fn send_certification(
        &mut self,
        now: MonotonicTime,
        has_sent_batch: bool,
        output: &mut Output,
    ) {
        let Some(batch) = self.certifications.back_mut() else { return };
        if has_sent_batch && batch.try_count == 0 && !batch.is_withheld {
            batch.retry_at = now;
        }
        if now >= batch.retry_at
            && self
                .timestamp_batches
                .front()
                .is_some_and(|it| it.try_count > self.choice.members.len())
        {
            let relays = &batch.waiters[0].relays;
            let first_index =
                (batch.id.sequence as usize + batch.try_count) * CERTIFICATION_RELAY_COUNT;
            for index in (first_index..).take(CERTIFICATION_RELAY_COUNT.min(relays.len())) {
                output.send(relays[index % relays.len()], wrap_for_relay(batch.message.clone()));
            }
        }
        if now >= batch.retry_at {
            self.next_certification_at = now + 2 * MAX_CERTIFICATION_WAIT;
        }
        self.choice.send(batch, now, output);
    }

    /// Dropping an attempt only makes the service keep its record.
    pub fn finalize(&mut self, attempt: AttemptId) {
        if self.finalized.len() < MAX_QUEUE_LENGTH {
            self.finalized.push(attempt);
        }
    }

    /// Sends `message` on the path that serves the timestamps. Returns false if the budget refuses it.
    pub fn send_region_reports(
        &mut self,
        now: MonotonicTime,
        message: &ToPlacement,
        last_try: &mut LastTry<NodeId>,
        needs_retry_relays: bool,
        output: &mut Output,
    ) -> bool {
        if !self.choice.admit_try(now, message, last_try) {
            return false;
        }
        for &relay in self.choice.retry_relays.iter().filter(|_| needs_retry_relays) {
            output.send(relay, wrap_for_relay(message.clone()));
        }
        match self.choice.relay_choice.find_relay() {
            Some(relay) => output.send(relay, wrap_for_relay(message.clone())),
            None => {
                output.send(self.get_current_member(), NodeMessage::ToPlacement(message.clone()))
            }
        }
        true
    }

    pub fn send_report(&mut self, report: StoreReport, output: &mut Output) {
        self.is_finalized_due = !self.finalized.is_empty();
        let report = StoreReport { incarnation: self.last_batch_id.incarnation, ..report };
        let lagging_stores = Vec::from_iter(std::mem::take(&mut self.lagging_stores));
        for &member in &self.choice.members {
            if !lagging_stores.is_empty() {
                let message = ToPlacement::LaggingStores(lagging_stores.clone());
                output.send(member, NodeMessage::ToPlacement(message));
            }
            output.send(member, NodeMessage::ToPlacement(ToPlacement::Report(report.into())));
        }
    }

    /// Answers the driver's waiting requests as unavailable.
    pub fn fail_driver_timestamps(&mut self, output: &mut Output) {
        let in_flight = self.timestamp_batches.iter_mut().flat_map(|batch| &mut batch.waiters);
        for waiter in in_flight.chain(&mut self.timestamp_queue) {
            if let TimestampWaiter::Driver(token) = waiter
                && let Some(token) = token.take()
            {
                output.actions.push(ControlAction::Timestamp { token, timestamp: None });
            }
        }
    }

    pub fn get_decision_wait(&self, now: MonotonicTime) -> Duration {
        let oldest_batches = self.decision_queues.iter().filter_map(|queue| queue.batches.first());
        oldest_batches.map(|batch| now - batch.created_at).max().unwrap_or_default()
    }

    /// [`Self::serve_timestamps`] must follow.
    pub fn handle_timestamps(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        id: BatchId,
        answer: (Timestamp, Duration),
        output: &mut Output,
    ) {
        let batch = self.timestamp_batches.iter().find(|batch| batch.id == id);
        let batch = batch.filter(|batch| !self.timestamp_answers.contains_key(&batch.id));
        let previous_hop = self.choice.get_first_hop();
        let is_first = batch.is_some() && id > self.last_rerouted_id;
        self.choice.handle_answer(now, from, id, is_first);
        if self.choice.relay_choice.handle_answer(now, from, id, is_first) {
            output.counters.increment(Counter::RelayFailovers);
        }
        let Some(batch) = batch else { return };
        self.timestamp_answers.insert(batch.id, answer);
        self.choice.record_timestamps(now, now - batch.created_at);
        if self.choice.get_first_hop() != previous_hop {
            self.last_rerouted_id = self.last_batch_id;
            // The other batches follow, or the answered ones would wait for the previous path.
            self.timestamp_batches.iter_mut().for_each(|it| (it.retry_at, it.try_count) = (now, 0));
        }
        self.list_decision_batches().for_each(|batch| batch.handle_timestamps(now));
        self.certifications.iter_mut().for_each(|batch| batch.handle_timestamps(now));
    }

    /// Passes the oldest batch's timestamps to its waiters, if it has been answered.
    pub fn serve_timestamps(
        &mut self,
        now: MonotonicTime,
        output: &mut Output,
    ) -> Option<ServedTimestamps> {
        let (first, retry_window) =
            self.timestamp_answers.remove(&self.timestamp_batches.front()?.id)?;
        let is_pipelined = self.timestamp_batches[0].id <= self.last_pipelined_id;
        self.last_pipelined_id = self.last_batch_id;
        if is_pipelined && first <= self.newest_ts {
            // It has overtaken its predecessor, and a round may have passed these timestamps.
            let waiters = self.timestamp_batches.drain(..).flat_map(|batch| batch.waiters);
            waiters.rev().for_each(|waiter| self.timestamp_queue.push_front(waiter));
            self.timestamp_answers.clear();
            return None;
        }
        let Batch { waiters, created_at, .. } = self.timestamp_batches.pop_front()?;
        let mut next_ts = first;
        for &waiter in &waiters {
            match waiter {
                TimestampWaiter::Worker { worker_index, count } => {
                    let event = WorkerEvent::Timestamps { first: next_ts, count, retry_window };
                    output.send_to_worker(worker_index, event);
                }
                TimestampWaiter::Driver(Some(token)) => {
                    output
                        .actions
                        .push(ControlAction::Timestamp { token, timestamp: Some(next_ts) });
                }
                TimestampWaiter::Driver(None) | TimestampWaiter::Round => {}
            }
            next_ts.0 += u64::from(waiter.get_count());
        }
        (self.newest_ts, self.timestamp_latency) =
            (self.newest_ts.max(next_ts.previous()), now - created_at);
        let has_round = waiters.iter().any(|waiter| matches!(waiter, TimestampWaiter::Round));
        Some(ServedTimestamps { first, latency: self.timestamp_latency, has_round })
    }

    pub fn handle_decisions(&mut self, id: BatchId, decisions: &[Decision], output: &mut Output) {
        self.decision_queues
            .iter_mut()
            .for_each(|queue| queue.handle_decisions(id, decisions, output));
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let decision_batches = self.decision_queues.iter().flat_map(|queue| &queue.batches);
        let retries = (self.timestamp_batches.iter())
            .filter(|batch| !self.timestamp_answers.contains_key(&batch.id))
            .map(|batch| batch.retry_at)
            .chain(decision_batches.map(|batch| batch.retry_at));
        let frame_time = self.frame_limit.get_next_frame_time();
        let certification_time = self.certifications.back().map(|batch| match batch.try_count {
            0 => batch.retry_at.max(frame_time),
            _ => batch.retry_at,
        });
        let batch_times = [
            (!self.relayed_requests.is_empty()).then_some(frame_time),
            self.find_timestamp_batch_time(),
            self.find_decision_batch_time(0),
            self.find_decision_batch_time(1),
        ];
        let batch_time = batch_times.into_iter().flatten().min();
        retries.chain(certification_time).chain(batch_time.map(|time| time.max(frame_time))).min()
    }

    pub fn flush(&mut self, now: MonotonicTime, output: &mut Output) {
        let (previous_batch_id, action_count) = (self.last_batch_id, output.actions.len());
        let is_frame_due = now >= self.frame_limit.get_next_frame_time();
        let is_due = |time: Option<MonotonicTime>| is_frame_due && time.is_some_and(|it| it <= now);
        if is_due(self.find_timestamp_batch_time()) {
            let batch = self.take_timestamp_batch(now);
            self.timestamp_batches.push_back(batch);
        }
        for batch in &mut self.timestamp_batches {
            if !self.timestamp_answers.contains_key(&batch.id) {
                self.choice.send(batch, now, output);
            }
        }
        for index in 0..self.decision_queues.len() {
            self.decision_queues[index].expire_batches(now, output);
            if is_due(self.find_decision_batch_time(index)) {
                let (id, finalized) = (self.take_batch_id(), self.take_finalized(index));
                self.decision_queues[index].start_batch(now, id, finalized);
            }
            for batch in &mut self.decision_queues[index].batches {
                self.choice.send(batch, now, output);
            }
        }
        if is_frame_due || self.certifications.back().is_some_and(|batch| batch.try_count > 0) {
            let has_frame =
                self.last_batch_id != previous_batch_id || !self.relayed_requests.is_empty();
            self.send_certification(now, has_frame, output);
        }
        if is_frame_due {
            self.send_relayed_requests(output);
            if output.actions.len() > action_count {
                self.frame_limit.record_frame(now, self.choice.relay_choice.get_frame_interval());
            }
        }
    }

    /// They never pass a second relay, so none travels in a cycle.
    fn send_relayed_requests(&mut self, output: &mut Output) {
        let member = self.get_current_member();
        for message in self.relayed_requests.drain(..) {
            output.counters.increment(Counter::RelayedRequests);
            output.send(member, message);
        }
    }

    fn find_timestamp_batch_time(&self) -> Option<MonotonicTime> {
        let interval = PIPELINE_INTERVAL.max(self.timestamp_latency / PIPELINE_DEPTH);
        // While the oldest batch probes for a path, a new one would take the failed path first.
        let has_slot = self.timestamp_batches.len() < PIPELINE_DEPTH as usize
            && self.timestamp_batches.front().is_none_or(|oldest| oldest.try_count <= 1);
        let time = self.timestamp_batches.back().map(|newest| newest.created_at + interval);
        (has_slot && !self.timestamp_queue.is_empty()).then_some(time.unwrap_or_default())
    }

    fn find_decision_batch_time(&self, queue_index: usize) -> Option<MonotonicTime> {
        let has_finalized = self.is_finalized_due || self.finalized.len() >= FINALIZED_BATCH_LENGTH;
        let queue = &self.decision_queues[queue_index];
        queue
            .find_batch_time()
            .filter(|_| queue.has_requests() || (queue_index == 0 && has_finalized))
    }

    fn take_timestamp_batch(&mut self, now: MonotonicTime) -> Batch<TimestampWaiter> {
        let (mut waiters, mut count) = (Vec::new(), 0);
        while let Some(waiter) =
            self.timestamp_queue.pop_front_if(|next| count + next.get_count() <= MAX_BATCH_LENGTH)
        {
            count += waiter.get_count();
            waiters.push(waiter);
        }
        let id = self.take_batch_id();
        let message = ToPlacement::Timestamps { id, count };
        Batch::new(id, message, waiters, now)
    }

    /// A batch of queries has none, since they need an entry in the placement log.
    fn take_finalized(&mut self, queue_index: usize) -> Vec<AttemptId> {
        if queue_index > 0 {
            return Vec::new();
        }
        self.is_finalized_due = false;
        self.finalized.drain(..self.finalized.len().min(MAX_BATCH_LENGTH as usize)).collect()
    }

    fn get_current_member(&self) -> NodeId {
        self.choice.members[self.choice.current_index]
    }

    #[cfg(test)]
    pub fn record_working_path(&mut self, now: MonotonicTime) {
        self.choice.record_timestamps(now, Duration::ZERO);
    }

    pub fn take_batch_id(&mut self) -> BatchId {
        self.last_batch_id.sequence += 1;
        self.last_batch_id
    }
}

fn wrap_for_relay(message: ToPlacement) -> NodeMessage {
    Routed::new(RoutedPayload::ToPlacement(message)).into()
}

#[cfg(test)]
mod tests {
    use torpor_proto::stamp::{Incarnation, Stamp};

    use super::member_choice::MEMBER_TIMEOUT;
    use super::*;

    /// Each store always needs a timestamp, and messages take no time. Returns the frames that each node
    /// receives toward the member in the second of two periods of 250 ms.
    fn count_received_frames(store_count: u32) -> BTreeMap<NodeId, usize> {
        let stores = Vec::from_iter((0..store_count).map(|index| NodeId(10 + index)));
        let mut clients = BTreeMap::from_iter(stores.iter().map(|&store| {
            let config = StoreConfig { store, ..StoreConfig::create_for_test() };
            let mut client = PlacementClient::new(&config);
            client.set_zone_stores(&stores, &config);
            client.request_timestamp(TimestampWaiter::Round);
            (store, client)
        }));
        let (mut frames, mut output) = (BTreeSet::new(), Output::default());
        let stamp = Stamp {
            incarnation: Incarnation { counter: 1, random_id: 1 },
            position: Default::default(),
        };
        for now in (0..500_000).step_by(200).map(MonotonicTime) {
            for &sender in &stores {
                clients.get_mut(&sender).unwrap().flush(now, &mut output);
                for action in std::mem::take(&mut output.actions) {
                    let ControlAction::Send { to, message } = action else { continue };
                    frames.extend((now.0 >= 250_000).then_some((to, sender, now)));
                    let (store, from, request) = match message {
                        NodeMessage::Routed(routed) => match (routed.origin, routed.payload) {
                            (None, RoutedPayload::ToPlacement(request)) => {
                                clients
                                    .get_mut(&to)
                                    .unwrap()
                                    .relay_request(Origin::from_frame(sender, stamp), request);
                                continue;
                            }
                            (origin, payload) => (origin.unwrap().node, sender, payload.into()),
                        },
                        message => (sender, to, message),
                    };
                    let NodeMessage::ToPlacement(ToPlacement::Timestamps { id, .. }) = request
                    else {
                        panic!("unexpected request {request:?}");
                    };
                    let client = clients.get_mut(&store).unwrap();
                    let answer = (client.newest_ts.next(), Duration::ZERO);
                    client.handle_timestamps(now, from, id, answer, &mut output);
                    if client.serve_timestamps(now, &mut output).is_some() {
                        client.request_timestamp(TimestampWaiter::Round);
                    }
                }
            }
        }
        let mut counts = BTreeMap::new();
        frames.into_iter().for_each(|(to, ..)| *counts.entry(to).or_default() += 1);
        counts
    }

    #[test]
    fn frames_at_the_member_and_at_each_relay_do_not_grow_with_the_zone() {
        for store_count in [10, 24, 25, 100, 334] {
            let counts = count_received_frames(store_count);
            assert!(counts[&NodeId(1)] >= 500, "{store_count} stores: {counts:?}");
            assert!(counts.values().all(|count| *count <= 700), "{store_count} stores: {counts:?}");
            assert_eq!(counts.len() > 1, store_count > 24, "{store_count} stores: {counts:?}");
        }
    }

    /// Returns the batches that `client` sends at `time_ms`.
    fn flush_client(client: &mut PlacementClient, time_ms: u64) -> Vec<ToPlacement> {
        let mut output = Output::default();
        client.flush(MonotonicTime(1000 * time_ms), &mut output);
        let batches = output.actions.into_iter().filter_map(|action| match action {
            ControlAction::Send { message: NodeMessage::ToPlacement(batch), .. } => Some(batch),
            _ => None,
        });
        batches.collect()
    }

    #[test]
    fn pipelined_timestamps_are_served_in_order_and_ascend() {
        for (second_ts, expected_firsts, expected_count) in
            [(20, &[10, 20][..], None), (5, &[10], Some(1))]
        {
            let mut client = PlacementClient::new(&StoreConfig::create_for_test());
            let ids = [0, 8].map(|time_ms| {
                client.request_timestamp(TimestampWaiter::Driver(None));
                let [ToPlacement::Timestamps { id, .. }] = flush_client(&mut client, time_ms)[..]
                else {
                    panic!("no batch has started at {time_ms} ms");
                };
                id
            });
            let (now, output, mut firsts) =
                (MonotonicTime(20_000), &mut Output::default(), Vec::new());
            for (id, first) in [(ids[1], second_ts), (ids[0], 10)] {
                client.handle_timestamps(
                    now,
                    NodeId(1),
                    id,
                    (Timestamp(first), Duration::ZERO),
                    output,
                );
                firsts.extend(std::iter::from_fn(|| {
                    Some(client.serve_timestamps(now, output)?.first.0)
                }));
            }
            assert_eq!(firsts, expected_firsts);
            let count = flush_client(&mut client, 20).pop().map(|batch| match batch {
                ToPlacement::Timestamps { count, .. } => count,
                batch => panic!("unexpected batch {batch:?}"),
            });
            assert_eq!(count, expected_count);
        }
    }

    #[test]
    fn query_shares_no_batch_with_a_request_that_needs_the_log() {
        let mut client = PlacementClient::new(&StoreConfig::create_for_test());
        let attempt = AttemptId { begin_ts: Timestamp(1), nonce: 1 };
        for intent in [DecisionIntent::Query, DecisionIntent::Abort] {
            let request = DecisionRequest { attempt, intent };
            client.request_decision(
                DecisionWaiter::Driver(Token(0)),
                request,
                &mut Output::default(),
            );
        }
        client.finalize(attempt);
        let contents = flush_client(&mut client, 0).into_iter().map(|batch| match batch {
            ToPlacement::Decisions { requests, finalized, .. } => {
                (requests[0].intent, requests.len(), finalized.len())
            }
            batch => panic!("unexpected batch {batch:?}"),
        });
        assert_eq!(
            Vec::from_iter(contents),
            [(DecisionIntent::Abort, 1, 1), (DecisionIntent::Query, 1, 0)]
        );
    }

    #[test]
    fn late_timestamps_change_the_current_member_only_after_a_whole_cycle() {
        let placement_members = [1, 2, 3].map(NodeId).to_vec();
        let mut client = PlacementClient::new(&StoreConfig {
            placement_members,
            ..StoreConfig::create_for_test()
        });
        client.request_timestamp(TimestampWaiter::Round);
        let members = [0, 1, 2, 3, 4].map(|retry_count| {
            client.flush(MonotonicTime(0) + retry_count * MEMBER_TIMEOUT, &mut Output::default());
            client.get_current_member().0
        });
        assert_eq!(members, [1, 1, 1, 1, 2]);
    }
}
