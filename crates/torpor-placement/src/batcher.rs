//! Collects the requests that reach this member into batches, and holds them until the leader answers.
//!
//! Each queue has a window in bytes. A batch is sent once to each leader that answers. All other tries,
//! which include every try without such a leader, draw on the queue's [`ResendBudget`].

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_flow::{LastTry, ResendBudget};
use torpor_proto::named_feed::{FeedRequest, FeedUpdate, MAX_SHARDS};
use torpor_proto::placement::{
    BatchId, DecisionIntent, FromPlacement, RegionReport, is_statistics_batch,
};
use torpor_proto::request::Response;
use torpor_proto::routed::RoutedPayload;
use torpor_proto::stamp::{Incarnation, Observation};
use torpor_proto::{Error, NodeId, Term, Timestamp, codec};

use crate::clock::RunningTime;
use crate::counters::{Counter, Counters};
use crate::io::{Action, Token};
use crate::message::{BatchRequest, BatchResult, Body, Outbox};

/// Further requests wait in a batch, so the leader's message rate does not follow the store count.
const MAX_BATCHES_IN_FLIGHT: usize = 4;
/// A batch of timestamps or decisions waits this long for one of those slots. Between distant zones
/// and after an election, each slot takes a round trip, which would add to the resolved lag.
const MAX_SLOT_WAIT: Duration = Duration::from_millis(25);
/// The most batches in flight, with those that have waited for [`MAX_SLOT_WAIT`].
const MAX_DELAYED_BATCHES_IN_FLIGHT: usize = 20;
/// A request of a feed's consumer has its own result, so it is a batch by itself. Each consumer has one
/// of a kind in flight, and the requests that wait for a slot leave together.
const MAX_CONSUMER_REQUESTS_IN_FLIGHT: usize = 1024;
/// Bounds the requests of starting consumers, whose results hold a feed's definition.
const MAX_CONSUMER_STARTS_IN_FLIGHT: usize = MAX_SHARDS as usize;
/// Operators' requests about feeds. If a queue is longer than its window serves within the timeout, each
/// batch expires before its answer, and the callers' retries keep the queue that long.
const MAX_FEED_UPDATES_IN_FLIGHT: usize = 64;
/// Every store polls the list of feeds, so those requests share batches.
const MAX_FEED_LISTS_IN_FLIGHT: usize = 16;
/// Of one queue, beyond its first slots.
const MAX_DELAYED_BYTES_IN_FLIGHT: usize = 1 << 20;
/// The queues of descriptor reports and of statistics reports.
const REPORT_QUEUE_INDEXES: [usize; 2] = [3, 5];
const MAX_QUEUE_BYTES: usize = 32 << 20;
const MAX_MERGED_TIMESTAMPS: u32 = 1 << 16;
const MAX_MERGED_ATTEMPTS: usize = 4096;
const MAX_MERGED_STAMPS: usize = 1024;
const MAX_MERGED_REPORTS: usize = 512;
/// Each requester gets a copy of the result, on the thread that carries the member's votes.
const MAX_MERGED_FEED_LISTS: usize = 32;
/// An older batch takes no further request, since the request would expire with it.
const MAX_MERGE_AGE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Requester {
    Store {
        store: NodeId,
        id: BatchId,
        /// The store that the answer passes through.
        relay: Option<NodeId>,
    },
    /// A follower that is cut from the leader.
    Member {
        member: NodeId,
        id: BatchId,
    },
    Local(Token),
    StartingStore(NodeId, Incarnation),
}

impl BatchRequest {
    fn get_queue_index(&self) -> usize {
        match self {
            Self::Timestamps { .. } => 0,
            // A batch is answered as a whole, so a query would wait for the commit of every decision in it.
            Self::Decisions(batch)
                if batch.finalized.is_empty()
                    && batch.requests.iter().all(|it| it.intent == DecisionIntent::Query) =>
            {
                7
            }
            Self::Decisions(_) => 1,
            Self::Directory(_) => 2,
            Self::Regions(reports) => {
                REPORT_QUEUE_INDEXES[usize::from(is_statistics_batch(reports))]
            }
            Self::Stamps(_) => 6,
            Self::RaiseBound(_) => 8,
            Self::CheckHistory(_) => 9,
            Self::Feed(FeedRequest::Report { .. }) => 10,
            Self::Feed(FeedRequest::Update { update: FeedUpdate::Acknowledge { .. }, .. }) => 11,
            Self::Feed(FeedRequest::ListCatalogChanges { .. } | FeedRequest::Update { .. }) => 4,
            Self::Feed(FeedRequest::List) => 13,
            Self::Feed(_) => 12,
        }
    }

    /// Returns the number of timestamps, decisions or flags in the result.
    fn count_results(&self) -> usize {
        match self {
            Self::Timestamps { count } => *count as usize,
            Self::Decisions(batch) => batch.requests.len(),
            Self::Directory(_) | Self::Feed(_) | Self::CheckHistory(_) | Self::RaiseBound(_) => 1,
            Self::Regions(reports) => reports.len(),
            Self::Stamps(_) => 0,
        }
    }

    fn count_bytes(&self) -> usize {
        size_of::<Batch>()
            + match self {
                Self::Timestamps { .. } | Self::CheckHistory(_) | Self::RaiseBound(_) => 0,
                Self::Decisions(batch) => {
                    size_of_val(&batch.requests[..]) + size_of_val(&batch.finalized[..])
                }
                Self::Directory(request) => request.count_bytes(),
                Self::Stamps(stamps) => stamps.iter().map(Observation::count_bytes).sum(),
                Self::Feed(request) => codec::encode(request).len(),
                Self::Regions(reports) => reports.iter().map(RegionReport::count_bytes).sum(),
            }
    }

    /// Appends `other` if there is space, and returns whether it did.
    fn try_merge(&mut self, other: &Self, requester_count: usize) -> bool {
        match (self, other) {
            (Self::Timestamps { count }, Self::Timestamps { count: other_count })
                if *count < MAX_MERGED_TIMESTAMPS =>
            {
                *count += other_count;
                true
            }
            (Self::Decisions(batch), Self::Decisions(other))
                if batch.requests.len() + batch.finalized.len() < MAX_MERGED_ATTEMPTS =>
            {
                batch.requests.extend(&other.requests);
                batch.finalized.extend(&other.finalized);
                true
            }
            (Self::Regions(reports), Self::Regions(other))
                if reports.len() < MAX_MERGED_REPORTS =>
            {
                reports.extend_from_slice(other);
                true
            }
            (Self::Stamps(stamps), Self::Stamps(other)) if stamps.len() < MAX_MERGED_STAMPS => {
                stamps.extend_from_slice(other);
                true
            }
            (Self::RaiseBound(held_ts), Self::RaiseBound(other_ts)) => {
                *held_ts = (*other_ts).min(*held_ts);
                true
            }
            (Self::Feed(FeedRequest::List), Self::Feed(FeedRequest::List)) => {
                requester_count < MAX_MERGED_FEED_LISTS
            }
            _ => false,
        }
    }
}

/// A term, and its leader as far as this member knows.
pub(crate) type Recipient = (Term, Option<NodeId>);

struct Batch {
    id: BatchId,
    request: BatchRequest,
    /// In the order of the results, each with its result count.
    requesters: Vec<(Requester, usize)>,
    byte_count: usize,
    created_at: RunningTime,
    /// The term and its known leader when the batch was last sent, and that time. A batch that has been sent
    /// takes no further request: its message confirms the term only for what preceded it.
    last_sent: Option<(Recipient, RunningTime)>,
    last_try: LastTry<Recipient>,
}

struct Queue {
    /// In the order of their IDs.
    batches: VecDeque<Batch>,
    byte_count: usize,
    resend_interval: Duration,
    timeout: Duration,
    max_in_flight_count: usize,
    budget: ResendBudget,
    /// The budget has refused the first new batch, so no timer is set for it.
    is_withholding: bool,
    /// The batches beyond this count wait for `slot_wait`.
    slot_count: usize,
    slot_wait: Duration,
    /// When each request in `batches` last arrived.
    request_times: FxHashMap<Requester, RunningTime>,
    /// The latest answer in a report queue. Other queues leave it at zero.
    progressed_at: RunningTime,
}

impl Queue {
    fn new(resend_interval_ms: u64, timeout_ms: u64) -> Self {
        Self {
            batches: VecDeque::new(),
            byte_count: 0,
            resend_interval: Duration::from_millis(resend_interval_ms),
            timeout: Duration::from_millis(timeout_ms),
            max_in_flight_count: MAX_BATCHES_IN_FLIGHT,
            budget: ResendBudget::default(),
            is_withholding: false,
            slot_count: MAX_BATCHES_IN_FLIGHT,
            slot_wait: MAX_SLOT_WAIT,
            request_times: FxHashMap::default(),
            progressed_at: RunningTime::ZERO,
        }
    }

    fn new_consumer_queue(max_in_flight_count: usize) -> Self {
        Self { max_in_flight_count, ..Self::new(250, 1000) }
    }

    /// Returns the number of leading batches that may be in flight.
    fn get_window_length(&self) -> usize {
        let mut length = self.batches.len().min(self.max_in_flight_count);
        if self.byte_count > MAX_DELAYED_BYTES_IN_FLIGHT {
            let mut byte_count = 0;
            let excess_index = self.batches.iter().take(length).position(|batch| {
                byte_count += batch.byte_count;
                byte_count > MAX_DELAYED_BYTES_IN_FLIGHT
            });
            length = length.min(excess_index.unwrap_or(length).max(self.slot_count));
        }
        length
    }

    /// Returns when the window's new batches are due. They follow all that have been sent.
    fn find_send_time(&self) -> Option<RunningTime> {
        let index = self.batches.partition_point(|batch| batch.last_sent.is_some());
        let wait = if index < self.slot_count { Duration::ZERO } else { self.slot_wait };
        (index < self.get_window_length()).then(|| self.batches[index].created_at + wait)
    }

    fn take_due_batches(
        &mut self,
        now: RunningTime,
        recipient: Recipient,
        is_path_working: bool,
        due_batches: &mut Vec<(BatchId, BatchRequest)>,
    ) {
        let are_new_batches_due = self.find_send_time().is_some_and(|time| time <= now);
        let (window_length, path) =
            (self.get_window_length(), is_path_working.then_some(recipient));
        self.is_withholding = false;
        for batch in self.batches.iter_mut().take(window_length) {
            let is_due =
                batch.last_sent.map_or(are_new_batches_due, |(last_recipient, sent_at)| {
                    last_recipient != recipient || now >= sent_at + self.resend_interval
                });
            if is_due && self.budget.admit_try(now, path, &mut batch.last_try, batch.byte_count) {
                batch.last_sent = Some((recipient, now));
                due_batches.push((batch.id, batch.request.clone()));
            } else if batch.last_sent.is_none() {
                self.is_withholding = is_due;
                return;
            }
        }
    }

    /// A backlog of reports can be longer than `timeout`. If its batches expired by age, each would
    /// reach the leader just before it expires, and the leader would examine it again and again.
    ///
    /// A batch also stays while all of its requesters repeat their requests, since its answer may be
    /// on the way.
    fn find_expired_batch(&self, now: RunningTime) -> Option<usize> {
        let is_expired = |time: RunningTime| now >= time.max(self.progressed_at) + self.timeout;
        let is_abandoned = |it| self.request_times.get(it).is_none_or(|time| is_expired(*time));
        (self.batches.iter().take_while(|batch| is_expired(batch.created_at)))
            .position(|batch| batch.requesters.iter().any(|(it, _)| is_abandoned(it)))
    }

    fn remove_batch(&mut self, index: usize) -> Batch {
        let batch = self.batches.remove(index).expect("index is within the queue");
        self.byte_count -= batch.byte_count;
        for (requester, _) in &batch.requesters {
            self.request_times.remove(requester);
        }
        batch
    }
}

pub(crate) struct Batcher {
    next_id: BatchId,
    /// Timestamps, decisions, directory requests, descriptor reports, operators' requests about feeds,
    /// statistics reports, stamps, queries, raised bounds, history checks, the reports,
    /// acknowledgements and starts of consumers, and lists of feeds. None waits behind another kind.
    queues: [Queue; 14],
}

impl Batcher {
    pub fn new(incarnation: u64) -> Self {
        let max_in_flight_count = MAX_DELAYED_BATCHES_IN_FLIGHT;
        Self {
            next_id: BatchId { incarnation, sequence: 0 },
            queues: [
                Queue { max_in_flight_count, ..Queue::new(100, 1000) },
                Queue { max_in_flight_count, ..Queue::new(250, 1000) },
                // The leader's queue holds these windows of all three members.
                Queue { max_in_flight_count, ..Queue::new(500, 3000) },
                Queue::new(250, 1000),
                Queue::new_consumer_queue(MAX_FEED_UPDATES_IN_FLIGHT),
                Queue { max_in_flight_count: 1, ..Queue::new(1000, 5000) },
                Queue { max_in_flight_count, ..Queue::new(250, 1000) },
                Queue { max_in_flight_count, ..Queue::new(250, 1000) },
                // Each takes a commit. Between distant zones, two slots serve fewer batches than arrive.
                Queue {
                    max_in_flight_count,
                    slot_count: 2,
                    slot_wait: MAX_MERGE_AGE,
                    ..Queue::new(250, 1000)
                },
                Queue::new_consumer_queue(MAX_CONSUMER_REQUESTS_IN_FLIGHT),
                Queue::new_consumer_queue(MAX_CONSUMER_REQUESTS_IN_FLIGHT),
                Queue::new_consumer_queue(MAX_CONSUMER_REQUESTS_IN_FLIGHT),
                Queue::new_consumer_queue(MAX_CONSUMER_STARTS_IN_FLIGHT),
                Queue {
                    max_in_flight_count: MAX_FEED_LISTS_IN_FLIGHT,
                    slot_wait: MAX_MERGE_AGE,
                    ..Queue::new(250, 1000)
                },
            ],
        }
    }

    /// A request that still waits for the leader's answer is not queued again.
    pub fn add_request(
        &mut self,
        now: RunningTime,
        requester: Requester,
        request: BatchRequest,
    ) -> Result<(), Error> {
        let queue = &mut self.queues[request.get_queue_index()];
        if let Some(time) = queue.request_times.get_mut(&requester) {
            *time = now;
            return Ok(());
        }
        if queue.byte_count >= MAX_QUEUE_BYTES {
            return Err(Error::Overloaded(format!(
                "the placement member has {} bytes of requests queued; retry later",
                queue.byte_count
            )));
        }
        let (entry, byte_count) = ((requester, request.count_results()), request.count_bytes());
        queue.byte_count += byte_count;
        queue.request_times.insert(requester, now);
        if let Some(batch) = queue.batches.back_mut()
            && batch.last_sent.is_none()
            && now < batch.created_at + MAX_MERGE_AGE
            && batch.request.try_merge(&request, batch.requesters.len())
        {
            batch.requesters.push(entry);
            batch.byte_count += byte_count;
            return Ok(());
        }
        self.next_id.sequence += 1;
        let (id, requesters) = (self.next_id, vec![entry]);
        let (last_sent, last_try) = Default::default();
        let batch =
            Batch { id, request, requesters, byte_count, created_at: now, last_sent, last_try };
        queue.batches.push_back(batch);
        Ok(())
    }

    /// Returns the batches to send: new ones, and those whose answer is overdue or was expected from
    /// another leader.
    pub fn take_due_batches(
        &mut self,
        now: RunningTime,
        recipient: Recipient,
        is_path_working: bool,
    ) -> Vec<(BatchId, BatchRequest)> {
        let mut due_batches = Vec::new();
        for queue in &mut self.queues {
            queue.take_due_batches(now, recipient, is_path_working, &mut due_batches);
        }
        due_batches
    }

    /// Returns when the next new batch is due.
    pub fn find_send_time(&self) -> Option<RunningTime> {
        self.queues.iter().filter(|it| !it.is_withholding).filter_map(Queue::find_send_time).min()
    }

    /// Divides a result among the requesters of its batch. Only the first result of a batch counts.
    pub fn handle_result(
        &mut self,
        now: RunningTime,
        id: BatchId,
        result: BatchResult,
        actions: &mut Vec<Action>,
        outbox: &mut Outbox,
    ) {
        let Some(batch) = self.remove_batch(now, id) else { return };
        let mut offset = 0;
        for (requester, result_count) in batch.requesters {
            let result = result.get_part(offset..offset + result_count);
            match requester {
                Requester::Member { member, id } => {
                    outbox.push((member, Body::BatchResult { id, result }))
                }
                _ => actions.push(make_answer(requester, result)),
            }
            offset += result_count;
        }
    }

    /// Drops the batches that the leader has not answered in time. Stores retry by themselves.
    pub fn expire_batches(
        &mut self,
        now: RunningTime,
        actions: &mut Vec<Action>,
        counters: &mut Counters,
    ) {
        for queue in &mut self.queues {
            while let Some(index) = queue.find_expired_batch(now) {
                for (requester, _) in queue.remove_batch(index).requesters {
                    counters.add(Counter::RequestsExpired, 1);
                    let Requester::Local(token) = requester else { continue };
                    let error = Error::Unavailable(format!(
                        "no leader of the placement service answered within {:?}; check that at \
                         least 2 of its 3 members are running and connected, and with only 2 also \
                         stores of two zones",
                        queue.timeout
                    ));
                    actions.push(Action::Reply { token, reply: Err(error) });
                }
            }
        }
    }

    fn remove_batch(&mut self, now: RunningTime, id: BatchId) -> Option<Batch> {
        self.queues.iter_mut().find_map(|queue| {
            let index = queue.batches.binary_search_by_key(&id, |batch| batch.id).ok()?;
            let batch = queue.remove_batch(index);
            if let BatchRequest::Regions(_) = batch.request {
                queue.progressed_at = now;
            }
            Some(batch)
        })
    }
}

impl BatchResult {
    fn get_part(&self, part: std::ops::Range<usize>) -> Self {
        match self {
            &Self::Timestamps { first, retry_window } => {
                Self::Timestamps { first: Timestamp(first.0 + part.start as u64), retry_window }
            }
            Self::Decisions(decisions) => Self::Decisions(decisions[part].to_vec()),
            Self::Regions { is_removed } => Self::Regions { is_removed: is_removed[part].to_vec() },
            Self::Stamps(result) => Self::Stamps(result.clone()),
            Self::Directory(result) => Self::Directory(result.clone()),
        }
    }
}

pub(crate) fn create_store_answer(
    store: NodeId,
    relay: Option<NodeId>,
    message: FromPlacement,
) -> Action {
    let (to, message) =
        RoutedPayload::FromPlacement(message).address_through(relay.as_slice(), store);
    Action::Send { to, lane: message.get_lane(), message }
}

fn make_answer(requester: Requester, result: BatchResult) -> Action {
    let send = create_store_answer;
    match (requester, result) {
        (
            Requester::Store { store, id, relay },
            BatchResult::Timestamps { first, retry_window },
        ) => send(store, relay, FromPlacement::Timestamps { id, first, retry_window }),
        (Requester::Store { store, id, relay }, BatchResult::Decisions(decisions)) => {
            send(store, relay, FromPlacement::Decisions { id, decisions })
        }
        (Requester::Store { store, id, relay }, BatchResult::Regions { is_removed }) => {
            send(store, relay, FromPlacement::Regions { id, is_removed })
        }
        (Requester::Local(token), BatchResult::Timestamps { first, .. }) => {
            Action::Reply { token, reply: Ok(Response::Timestamp(first)) }
        }
        (Requester::Store { store, id, relay }, BatchResult::Stamps(result)) => {
            send(store, relay, FromPlacement::Stamps { id, result })
        }
        (Requester::StartingStore(store, incarnation), BatchResult::Stamps(result)) => {
            Action::StoreRegistered { store, incarnation, result }
        }
        (Requester::Local(token), BatchResult::Directory(result)) => {
            let reply = result.map(|response| Response::Placement(Box::new(response)));
            Action::Reply { token, reply }
        }
        (_, result) => unreachable!("{requester:?} made no request that gives {result:?}"),
    }
}
