//! Turns decision requests into log entries, and answers them once those are applied.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::placement::{Decision, DecisionIntent, DecisionRequest};
use torpor_proto::txn::{AttemptId, is_after_retry_window};
use torpor_proto::{LogIndex, Timestamp};
use torpor_raft::RaftGroup;

use super::attempt_leases::AttemptLeases;
use super::timestamps::TimestampAllocator;
use super::{Answer, JobQueue, Origin};
use crate::counters::{Counter, Counters};
use crate::decisions::{DecisionRecord, DecisionTable};
use crate::message::{BatchResult, DecisionBatch};
use crate::state::Command;

/// Bounds what a renewal of the timestamp bound can be queued behind in the log.
const MAX_UNAPPLIED_ATTEMPTS: usize = 1 << 15;
const MAX_UNANSWERED_BATCHES: usize = 256;

/// A batch whose decisions are in the log.
struct UnansweredBatch {
    origin: Origin,
    requests: Vec<DecisionRequest>,
    /// The last entry that concerns one of the requests.
    required_index: LogIndex,
    as_of: Timestamp,
}

#[derive(Default)]
pub(super) struct DecisionPipeline {
    pub queue: JobQueue<DecisionBatch>,
    pub leases: AttemptLeases,
    /// The attempts whose decision is appended but not applied, with the index of its entry.
    unapplied_indexes: FxHashMap<AttemptId, LogIndex>,
    unapplied_entries: VecDeque<(LogIndex, Vec<DecisionRecord>)>,
    unanswered: Vec<UnansweredBatch>,
}

impl DecisionPipeline {
    /// Appends the new decisions of the queued batches as one entry. Their timestamps are assigned
    /// in this same step, so every commit below an issued timestamp is in the log.
    pub fn propose_decisions(
        &mut self,
        raft: &mut RaftGroup,
        table: &DecisionTable,
        allocator: &mut TimestampAllocator,
        retry_window: Duration,
        counters: &mut Counters,
    ) {
        self.forget_applied_entries(raft.get_applied().index);
        let entry_index = raft.get_last_index().next();
        let (mut records, mut finalized) = (Vec::new(), Vec::new());
        while self.unapplied_indexes.len() + finalized.len() < MAX_UNAPPLIED_ATTEMPTS
            && self.unanswered.len() < MAX_UNANSWERED_BATCHES
            && let Some((_, batch)) = self.queue.0.front()
            && let Some(as_of) = allocator.allocate_timestamps(batch.requests.len() as u64 + 1)
        {
            let (origin, mut batch) = self.queue.0.pop_front().expect("the queue has a front");
            batch.finalized.retain(|attempt| table.is_unfinalized_commit(*attempt));
            let mut required_index =
                if batch.finalized.is_empty() { LogIndex::default() } else { entry_index };
            finalized.append(&mut batch.finalized);
            for (commit_ts, request) in (as_of.0 + 1..).map(Timestamp).zip(&batch.requests) {
                if request.intent == DecisionIntent::Query {
                    counters.add(Counter::DecisionQueries, 1);
                }
                if let Some(index) = self.unapplied_indexes.get(&request.attempt) {
                    required_index = required_index.max(*index);
                } else if table.get_decision(request.attempt).is_none()
                    && let Some((record, counter)) =
                        make_record(request, commit_ts, retry_window, &mut self.leases)
                {
                    records.push(record);
                    counters.add(counter, 1);
                    self.unapplied_indexes.insert(request.attempt, entry_index);
                    required_index = entry_index;
                }
            }
            let requests = batch.requests;
            self.unanswered.push(UnansweredBatch { origin, requests, required_index, as_of });
        }
        if !records.is_empty() || !finalized.is_empty() {
            self.unapplied_entries.push_back((entry_index, records.clone()));
            raft.propose(Command::Decide { records, finalized }.encode());
        }
    }

    /// An attempt that has no decision here had none in the log when `as_of` was issued, so it can
    /// only commit with a later timestamp.
    pub fn answer_batches(
        &mut self,
        applied_index: LogIndex,
        table: &DecisionTable,
        answers: &mut Vec<Answer>,
    ) {
        for batch in self.unanswered.extract_if(.., |batch| batch.required_index <= applied_index) {
            let undecided = Decision::Undecided { as_of: batch.as_of };
            let decisions = (batch.requests.iter())
                .map(|request| table.get_decision(request.attempt).unwrap_or(undecided));
            answers.push((batch.origin, BatchResult::Decisions(decisions.collect())));
        }
    }

    fn forget_applied_entries(&mut self, applied_index: LogIndex) {
        while let Some((_, records)) =
            self.unapplied_entries.pop_front_if(|(index, _)| *index <= applied_index)
        {
            for record in records {
                self.unapplied_indexes.remove(&record.attempt);
            }
        }
    }
}

fn make_record(
    request: &DecisionRequest,
    commit_ts: Timestamp,
    retry_window: Duration,
    leases: &mut AttemptLeases,
) -> Option<(DecisionRecord, Counter)> {
    match request.intent {
        DecisionIntent::Commit { first_try_ms }
            if !is_after_retry_window(commit_ts, first_try_ms, retry_window) =>
        {
            Some((DecisionRecord::new_commit(request.attempt, commit_ts), Counter::CommitDecisions))
        }
        DecisionIntent::Abort if leases.has_lease(request.attempt, commit_ts) => None,
        DecisionIntent::Abort | DecisionIntent::Commit { .. } => {
            Some((DecisionRecord::new_abort(request.attempt), Counter::AbortDecisions))
        }
        DecisionIntent::Query => None,
        DecisionIntent::Renew => {
            leases.renew_lease(request.attempt, commit_ts);
            None
        }
    }
}
