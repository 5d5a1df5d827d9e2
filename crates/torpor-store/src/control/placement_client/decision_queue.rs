//! The requests for decisions of one kind, and their batches in flight.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::placement::{BatchId, Decision, DecisionRequest, MAX_BATCH_LENGTH, ToPlacement};
use torpor_proto::txn::AttemptId;

use super::batch::Batch;
use super::{MAX_QUEUE_LENGTH, Output, PIPELINE_DEPTH, PIPELINE_INTERVAL};
use crate::internal::{DecisionAnswer, DecisionRequester, WorkerEvent};
use crate::io::{ControlAction, Token};

const DECISION_TIMEOUT: Duration = Duration::from_secs(2);
/// While fewer batches are in flight, the next one is sent at once.
const IMMEDIATE_BATCH_COUNT: usize = 2;
/// Otherwise it follows the newest one after at most this many [`PIPELINE_INTERVAL`]s. Waiting for an
/// answer would add a round trip between distant zones to the resolved lag.
const MAX_INTERVAL_FACTOR: u32 = 3;
const MAX_BATCH_COUNT: usize = 24;

#[derive(Clone, Copy)]
pub(in crate::control) enum DecisionWaiter {
    Worker { worker_index: usize, requester: DecisionRequester },
    Driver(Token),
}

type Request = (DecisionWaiter, DecisionRequest);

#[derive(Default)]
pub(super) struct DecisionQueue {
    requests: VecDeque<Request>,
    pub batches: Vec<Batch<Request>>,
}

impl DecisionQueue {
    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn add_request(&mut self, request: Request, output: &mut Output) {
        if self.requests.len() >= MAX_QUEUE_LENGTH {
            return answer_requests([(request, None)], output);
        }
        self.requests.push_back(request);
    }

    /// Returns when the next batch may start.
    pub fn find_batch_time(&self) -> Option<MonotonicTime> {
        match &self.batches[..] {
            batches if batches.len() >= MAX_BATCH_COUNT => None,
            batches @ [oldest, .., newest] if batches.len() >= IMMEDIATE_BATCH_COUNT => {
                let interval = (newest.created_at - oldest.created_at) / PIPELINE_DEPTH;
                let max_interval = MAX_INTERVAL_FACTOR * PIPELINE_INTERVAL;
                Some(newest.created_at + interval.clamp(PIPELINE_INTERVAL, max_interval))
            }
            _ => Some(MonotonicTime::default()),
        }
    }

    pub fn start_batch(&mut self, now: MonotonicTime, id: BatchId, finalized: Vec<AttemptId>) {
        let length = self.requests.len().min(MAX_BATCH_LENGTH as usize);
        let waiters: Vec<_> = self.requests.drain(..length).collect();
        let requests = waiters.iter().map(|(_, request)| *request).collect();
        let message = ToPlacement::Decisions { id, requests, finalized };
        self.batches.push(Batch::new(id, message, waiters, now));
    }

    pub fn handle_decisions(&mut self, id: BatchId, decisions: &[Decision], output: &mut Output) {
        let is_match = |batch: &Batch<_>| batch.id == id && batch.waiters.len() == decisions.len();
        if let Some(index) = self.batches.iter().position(is_match) {
            let waiters = self.batches.remove(index).waiters;
            answer_requests(waiters.into_iter().zip(decisions.iter().copied().map(Some)), output);
        }
    }

    pub fn expire_batches(&mut self, now: MonotonicTime, output: &mut Output) {
        let is_expired = |batch: &mut Batch<_>| now - batch.created_at >= DECISION_TIMEOUT;
        for batch in self.batches.extract_if(.., is_expired) {
            answer_requests(batch.waiters.into_iter().map(|waiter| (waiter, None)), output);
        }
    }
}

fn answer_requests(
    results: impl IntoIterator<Item = (Request, Option<Decision>)>,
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
