//! Batches a store's requests for timestamps, decisions and certifications, and fails over between members.
//!
//! In a zone of more than a few stores, the new batches of all kinds leave together, in one frame for each
//! tick. A relay adds the batches of other stores to its own frame. It forwards each as it is and keeps no
//! state for it, so it can neither fetch a timestamp early nor add to a batch that has been sent.

mod batch;
mod member_choice;
mod relay_choice;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use torpor_flow::{FrameRateLimit, LastTry};
use torpor_proto::message::{NodeMessage, QueryId};
use torpor_proto::placement::{
    BatchId, Decision, DecisionRequest, MAX_BATCH_LENGTH, StoreReport, ToPlacement,
};
use torpor_proto::routed::{Origin, Routed, RoutedPayload};
use torpor_proto::stamp::{CertificationRequest, CertificationResult};
use torpor_proto::txn::AttemptId;
use torpor_proto::{MonotonicTime, NodeId, Timestamp};

use self::batch::Batch;
use self::member_choice::MemberChoice;
use super::Output;
use crate::internal::{DecisionAnswer, DecisionRequester, WorkerEvent};
use crate::io::{ControlAction, Token};
use crate::{Counter, StoreConfig};

const DECISION_TIMEOUT: Duration = Duration::from_secs(2);
/// While fewer batches of decisions are in flight, the next one is sent at once.
const IMMEDIATE_DECISION_BATCHES: usize = 2;
/// Otherwise it follows the newest one after this time. Waiting for an answer
/// would add a round trip between distant zones to the resolved lag.
const DECISION_BATCH_DELAY: Duration = Duration::from_millis(25);
const MAX_DECISION_BATCHES: usize = 16;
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

#[derive(Clone, Copy)]
pub(super) enum DecisionWaiter {
    Worker { worker_index: usize, requester: DecisionRequester },
    Driver(Token),
}

pub(super) struct PlacementClient {
    store: NodeId,
    choice: MemberChoice,
    frame_limit: FrameRateLimit,
    /// The requests of other stores, for the next frame.
    relayed_requests: Vec<NodeMessage>,
    last_batch_id: BatchId,
    timestamp_queue: VecDeque<TimestampWaiter>,
    /// One at a time, so that each worker receives its timestamps in the order of its requests.
    timestamp_batch: Option<Batch<TimestampWaiter>>,
    decision_queue: VecDeque<(DecisionWaiter, DecisionRequest)>,
    decision_batches: Vec<Batch<(DecisionWaiter, DecisionRequest)>>,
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
            timestamp_batch: None,
            decision_queue: VecDeque::new(),
            decision_batches: Vec::new(),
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
            self.timestamp_batch.iter_mut().for_each(|it| it.handle_refusal(now, it.member_index));
            self.decision_batches.iter_mut().for_each(|it| it.handle_refusal(now, it.member_index));
            self.certifications.iter_mut().for_each(|it| it.handle_refusal(now, it.member_index));
        }
        let Some(index) = self.choice.find_index(peer) else { return };
        if index == self.choice.current_index {
            self.choice.current_index = (index + 1) % self.choice.members.len();
        }
        self.timestamp_batch.iter_mut().for_each(|batch| batch.handle_refusal(now, index));
        self.decision_batches.iter_mut().for_each(|batch| batch.handle_refusal(now, index));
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
        if self.decision_queue.len() >= MAX_QUEUE_LENGTH {
            return answer_decisions([((waiter, request), None)], output);
        }
        self.decision_queue.push_back((waiter, request));
    }

    pub fn request_certification(&mut self, now: MonotonicTime, request: CertificationRequest) {
        if self.certifications.len() == MAX_CERTIFICATIONS {
            self.certifications.pop_front();
        }
        let id = self.take_batch_id();
        let message = ToPlacement::Stamps { id, stamps: request.observations.clone() };
        let mut batch = Batch::new(id, message, vec![request], now);
        let has_queued_batch = !self.timestamp_queue.is_empty() || !self.decision_queue.is_empty();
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
                .timestamp_batch
                .as_ref()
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
        let in_flight = self.timestamp_batch.iter_mut().flat_map(|batch| &mut batch.waiters);
        for waiter in in_flight.chain(&mut self.timestamp_queue) {
            if let TimestampWaiter::Driver(token) = waiter
                && let Some(token) = token.take()
            {
                output.actions.push(ControlAction::Timestamp { token, timestamp: None });
            }
        }
    }

    pub fn get_decision_wait(&self, now: MonotonicTime) -> Duration {
        self.decision_batches.first().map_or(Duration::ZERO, |oldest| now - oldest.created_at)
    }

    /// Returns the waiters that were served and the batch's latency, or `None` for a stale answer.
    pub fn handle_timestamps(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        id: BatchId,
        mut first: Timestamp,
        retry_window: Duration,
        output: &mut Output,
    ) -> Option<(Vec<TimestampWaiter>, Duration)> {
        let batch = self.timestamp_batch.take_if(|batch| batch.id == id);
        self.choice.handle_answer(now, from, id, batch.is_some());
        if self.choice.relay_choice.handle_answer(now, from, id, batch.is_some()) {
            output.counters.increment(Counter::RelayFailovers);
        }
        let Batch { waiters, created_at, .. } = batch?;
        self.choice.record_timestamps(now, now - created_at);
        self.decision_batches.iter_mut().for_each(|batch| batch.handle_timestamps(now));
        self.certifications.iter_mut().for_each(|batch| batch.handle_timestamps(now));
        for &waiter in &waiters {
            match waiter {
                TimestampWaiter::Worker { worker_index, count } => {
                    let event = WorkerEvent::Timestamps { first, count, retry_window };
                    output.send_to_worker(worker_index, event);
                }
                TimestampWaiter::Driver(Some(token)) => {
                    output.actions.push(ControlAction::Timestamp { token, timestamp: Some(first) });
                }
                TimestampWaiter::Driver(None) | TimestampWaiter::Round => {}
            }
            first.0 += u64::from(waiter.get_count());
        }
        self.newest_ts = self.newest_ts.max(first.previous());
        Some((waiters, now - created_at))
    }

    pub fn handle_decisions(&mut self, id: BatchId, decisions: Vec<Decision>, output: &mut Output) {
        let is_match = |batch: &Batch<_>| batch.id == id && batch.waiters.len() == decisions.len();
        if let Some(index) = self.decision_batches.iter().position(is_match) {
            let waiters = self.decision_batches.remove(index).waiters;
            answer_decisions(waiters.into_iter().zip(decisions.into_iter().map(Some)), output);
        }
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let decision_retries = self.decision_batches.iter().map(|batch| batch.retry_at);
        let retries =
            self.timestamp_batch.iter().map(|batch| batch.retry_at).chain(decision_retries);
        let frame_time = self.frame_limit.get_next_frame_time();
        let certification_time = self.certifications.back().map(|batch| match batch.try_count {
            0 => batch.retry_at.max(frame_time),
            _ => batch.retry_at,
        });
        let has_content = self.is_timestamp_batch_due() || !self.relayed_requests.is_empty();
        let batch_time =
            if has_content { Some(frame_time) } else { self.find_decision_batch_time() };
        retries.chain(certification_time).chain(batch_time.map(|time| time.max(frame_time))).min()
    }

    pub fn flush(&mut self, now: MonotonicTime, output: &mut Output) {
        let (previous_batch_id, action_count) = (self.last_batch_id, output.actions.len());
        let is_frame_due = now >= self.frame_limit.get_next_frame_time();
        if is_frame_due && self.is_timestamp_batch_due() {
            self.timestamp_batch = Some(self.take_timestamp_batch(now));
        }
        if let Some(batch) = &mut self.timestamp_batch {
            self.choice.send(batch, now, output);
        }
        let is_expired = |batch: &mut Batch<_>| now - batch.created_at >= DECISION_TIMEOUT;
        for batch in self.decision_batches.extract_if(.., is_expired) {
            answer_decisions(batch.waiters.into_iter().map(|waiter| (waiter, None)), output);
        }
        if is_frame_due && self.find_decision_batch_time().is_some_and(|time| time <= now) {
            let batch = self.take_decision_batch(now);
            self.decision_batches.push(batch);
        }
        for batch in &mut self.decision_batches {
            self.choice.send(batch, now, output);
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

    fn is_timestamp_batch_due(&self) -> bool {
        self.timestamp_batch.is_none() && !self.timestamp_queue.is_empty()
    }

    /// Returns when the next batch of decisions is due.
    fn find_decision_batch_time(&self) -> Option<MonotonicTime> {
        let has_content = !self.decision_queue.is_empty()
            || self.is_finalized_due
            || self.finalized.len() >= FINALIZED_BATCH_LENGTH;
        match self.decision_batches.len() {
            _ if !has_content => None,
            ..IMMEDIATE_DECISION_BATCHES => Some(MonotonicTime::default()),
            MAX_DECISION_BATCHES.. => None,
            count => Some(self.decision_batches[count - 1].created_at + DECISION_BATCH_DELAY),
        }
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

    fn take_decision_batch(
        &mut self,
        now: MonotonicTime,
    ) -> Batch<(DecisionWaiter, DecisionRequest)> {
        let length = self.decision_queue.len().min(MAX_BATCH_LENGTH as usize);
        let waiters: Vec<_> = self.decision_queue.drain(..length).collect();
        let requests = waiters.iter().map(|(_, request)| *request).collect();
        let finalized_count = self.finalized.len().min(MAX_BATCH_LENGTH as usize);
        let finalized = self.finalized.drain(..finalized_count).collect();
        self.is_finalized_due = false;
        let id = self.take_batch_id();
        let message = ToPlacement::Decisions { id, requests, finalized };
        Batch::new(id, message, waiters, now)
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

fn answer_decisions(
    results: impl IntoIterator<Item = ((DecisionWaiter, DecisionRequest), Option<Decision>)>,
    output: &mut Output,
) {
    let mut worker_answers: Vec<Vec<DecisionAnswer>> = Vec::new();
    for ((waiter, request), decision) in results {
        match waiter {
            DecisionWaiter::Driver(token) => {
                output.actions.push(ControlAction::Decision { token, decision });
            }
            DecisionWaiter::Worker { worker_index, requester } => {
                worker_answers.resize(worker_answers.len().max(worker_index + 1), Vec::new());
                let answer = DecisionAnswer { requester, attempt: request.attempt, decision };
                worker_answers[worker_index].push(answer);
            }
        }
    }
    for (worker_index, answers) in worker_answers.into_iter().enumerate() {
        if !answers.is_empty() {
            output.send_to_worker(worker_index, WorkerEvent::Decisions(answers));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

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
                    if client
                        .handle_timestamps(now, from, id, Timestamp(1), Duration::ZERO, &mut output)
                        .is_some()
                    {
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
