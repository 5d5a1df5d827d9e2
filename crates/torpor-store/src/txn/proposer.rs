//! Turns proposals into log entries.

use std::sync::Arc;

use bytes::Bytes;

use torpor_proto::check::DiskState;
use torpor_proto::limits::MAX_KEY_BYTES;
use torpor_proto::read::ReadRequest;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::{
    CommittedWrite, ContentHash, Outcome, OutcomeRequest, RecordedOutcome, RetryKey, RetryRecord,
    Txn, is_after_retry_window,
};
use torpor_proto::{Error, Key, LogIndex, Timestamp, codec};
use torpor_raft::RaftGroup;

use super::pipeline::{Pipeline, Queued, Unapplied, Waiter};
use super::{Proposal, Submission};
use crate::Counter;
use crate::feed::RecentWrites;
use crate::io::Token;
use crate::region::{Command, Effects};
use crate::worker::{Context, Ticket, TicketHolder};

/// A failed condition stores no more on a full disk than the deletion of one key could.
const MAX_FULL_DISK_VALUE_BYTES: usize = MAX_KEY_BYTES;

/// A leader that has applied an entry of its term, borrowed for one input.
pub(super) struct Proposer<'a> {
    pub descriptor: &'a RegionDescriptor,
    pub group: &'a mut RaftGroup,
    pub recent_writes: &'a RecentWrites,
    pub pipeline: &'a mut Pipeline,
    pub context: &'a mut Context,
    /// The reads whose reservations have been granted. The replica starts them afterwards.
    pub reserved_reads: Vec<(Token, ReadRequest)>,
}

impl Proposer<'_> {
    /// Gives a proposal that the lock table has granted its position in the log's order.
    pub fn sequence(&mut self, submission: Submission) {
        let needs_timestamp =
            !matches!(submission.proposal, Proposal::Lock(_)) || !self.pipeline.has_term_timestamp;
        match submission.proposal {
            Proposal::Lock(request)
                if !needs_timestamp && !self.may_block_queued_write(&request.part) =>
            {
                self.append_lock(submission.token, *request);
            }
            _ => {
                let holder = TicketHolder::Leader(self.descriptor.id);
                let ticket = needs_timestamp.then(|| self.context.output.tickets.request(holder));
                self.pipeline.enqueue(Queued::Proposal { submission, ticket });
            }
        }
    }

    /// A lock does not overtake such a write, which it could starve.
    fn may_block_queued_write(&self, txn: &Txn) -> bool {
        let is_written = |key: &Key| self.pipeline.keys.contains(key);
        !self.pipeline.queue.is_empty()
            && (txn.mutations.iter().any(|mutation| is_written(mutation.key()))
                || txn.conditions.iter().any(|condition| is_written(&condition.key))
                || txn
                    .read_set
                    .spans
                    .iter()
                    .any(|span| span.as_single_key().is_none_or(is_written)))
    }

    pub fn handle_timestamp(&mut self, ticket: Ticket, timestamp: Timestamp) {
        // The ticket is unknown if its proposal has failed, or belongs to an earlier pipeline.
        let Some(queued) = self.pipeline.dequeue(Some(ticket)) else { return };
        self.pipeline.has_term_timestamp = true;
        self.process(queued, timestamp);
        while let Some(queued) = self.pipeline.dequeue(None) {
            self.process(queued, timestamp);
        }
    }

    /// Only a proposal with a ticket uses `timestamp`.
    fn process(&mut self, queued: Queued, timestamp: Timestamp) {
        let submission = match queued {
            Queued::Proposal { submission, .. } => submission,
            Queued::Read(requester) => return self.wait_for_log(Waiter::Read(requester)),
        };
        let token = submission.token;
        // The round's barrier has promised that no write at or below `round_ts` follows.
        let is_usable = timestamp > self.context.env.round_ts.max(self.pipeline.newest_commit_ts);
        match submission.proposal {
            Proposal::Lock(request) => self.append_lock(token, *request),
            Proposal::Reserve(_) => unreachable!("a reservation appends nothing"),
            _ if self.has_logged_conflict(&submission.proposal) => self.submit(submission),
            _ if !is_usable => {
                self.context.output.counters.increment(Counter::TimestampsDiscarded);
                self.submit(submission);
            }
            Proposal::Commit(txn) => self.append_commit(token, *txn, timestamp),
            Proposal::RecordOutcome(request) => {
                if self.admit_first_try(
                    token,
                    &request.key,
                    request.content_hash,
                    timestamp,
                    Response::Outcome,
                ) {
                    self.append_record(token, *request, timestamp);
                }
            }
        }
    }

    /// Returns whether the transaction may execute. If not, the request has been dealt with.
    pub fn admit_first_try(
        &mut self,
        token: Token,
        key: &RetryKey,
        content_hash: ContentHash,
        current_ts: Timestamp,
        make_response: fn(Outcome) -> Response,
    ) -> bool {
        if let Some(recorded) = self.find_outcome(key) {
            self.context.output.counters.increment(Counter::RetriesDeduplicated);
            self.append_empty_entry(token, recorded.answer_retry(content_hash).map(make_response));
            return false;
        }
        // An earlier try's record may have been collected, so its absence proves nothing.
        let is_collected =
            key.first_try_ms < self.context.env.engine.get_collection_point().first_try_ms;
        if !is_collected {
            return true;
        }
        self.refuse_late_try(token, key, current_ts);
        false
    }

    pub fn is_expired(&self, key: &RetryKey, commit_ts: Timestamp) -> bool {
        is_after_retry_window(commit_ts, key.first_try_ms, self.context.env.retry_window)
    }

    pub fn refuse_late_try(&mut self, token: Token, key: &RetryKey, current_ts: Timestamp) {
        let (first_try_ms, current_ms) = (key.first_try_ms, current_ts.physical_ms());
        let message = format!(
            "first_try_ms {first_try_ms} is outside the retry window at the cluster's time \
             {current_ms}, so this try was not executed; take a new transaction's first_try_ms from \
             GetTimestamp"
        );
        self.context.output.reply(token, Err(Error::LateTry(message)));
    }

    /// Serves [`RegionOperation::FindOutcome`](torpor_proto::request::RegionOperation::FindOutcome).
    pub fn report_outcome(
        &mut self,
        token: Token,
        key: &RetryKey,
        content_hash: ContentHash,
        confirms_absence: bool,
    ) {
        let current_ts = self.context.env.newest_ts;
        if !self.admit_first_try(token, key, content_hash, current_ts, Response::Outcome) {
            return;
        }
        match self.pipeline.has_try_in_progress(key.id) {
            true => self.context.output.reply(token, Err(Error::Busy(self.descriptor.id))),
            false if confirms_absence => self.append_empty_entry(token, Ok(Response::Done)),
            false => self.context.output.reply(token, Ok(Response::Done)),
        }
    }

    fn append_commit(&mut self, token: Token, txn: Txn, commit_ts: Timestamp) {
        let key = txn.get_retry_key();
        if let Err(error) = txn.read_set.check_issued(commit_ts) {
            return self.context.output.reply(token, Err(error));
        }
        let content_hash = txn.hash_content();
        if !self.admit_first_try(token, &key, content_hash, commit_ts, Response::Outcome) {
            return;
        }
        // The expiry is recorded, because a longer retry window would let a delayed try commit.
        if self.is_expired(&key, commit_ts) {
            let request = OutcomeRequest { key, content_hash, outcome: None };
            return self.append_record(token, request, commit_ts);
        }
        // A failure is recorded too: otherwise a delayed copy of this try could still commit.
        let failure = match self.validate(&txn, None) {
            Ok(failure) => failure,
            Err(error) => return self.context.output.reply(token, Err(error)),
        };
        if failure.is_some() {
            let request = OutcomeRequest { key, content_hash, outcome: failure };
            return self.append_record(token, request, commit_ts);
        }
        self.context.output.counters.increment(Counter::Commits);
        let outcome = Outcome::Committed(commit_ts);
        if txn.mutations.is_empty() {
            let request = OutcomeRequest { key, content_hash, outcome: Some(outcome) };
            return self.append_record(token, request, commit_ts);
        }
        let Txn { header, first_try_ms, mutations, .. } = txn;
        let write = Arc::new(CommittedWrite::new(commit_ts, header, mutations));
        let index =
            self.append(&Command::Write { write: Arc::clone(&write), first_try_ms, content_hash });
        self.add_effects(index, Effects::for_write(write, first_try_ms, Some(content_hash)));
        self.wait_for_log(Waiter::Request { token, reply: Ok(Response::Outcome(outcome)) });
    }

    fn append_record(&mut self, token: Token, request: OutcomeRequest, recorded_ts: Timestamp) {
        let OutcomeRequest { key, content_hash, outcome } = request;
        // The record keeps the value that failed a condition, so a small request can add much data.
        let max_state = match &outcome {
            Some(Outcome::ConditionFailed { actual: Some((value, _)), .. })
                if value.len() > MAX_FULL_DISK_VALUE_BYTES =>
            {
                DiskState::Normal
            }
            _ => DiskState::Full,
        };
        if let Err(error) = self.context.env.liveness.check_disks(self.descriptor, max_state) {
            return self.context.output.reply(token, Err(error));
        }
        let outcome = RecordedOutcome::new(outcome, Some(content_hash));
        let reply = outcome.clone().answer_retry(content_hash).map(Response::Outcome);
        let record = RetryRecord { key, recorded_ts, outcome };
        let index = self.append(&Command::Record(record.clone()));
        self.add_effects(index, Effects::for_commit(recorded_ts, None, Some(record)));
        self.wait_for_log(Waiter::Request { token, reply });
    }

    /// Sends `reply` once an entry of this term has committed after every present entry.
    pub fn append_empty_entry(&mut self, token: Token, reply: Reply) {
        self.group.propose(Bytes::new());
        self.wait_for_log(Waiter::Request { token, reply });
    }

    pub fn append(&mut self, command: &Command) -> LogIndex {
        self.group.propose(codec::encode(&(self.descriptor.epoch, command)).into())
    }

    /// Makes the effects of the entry at `index` visible to validation.
    pub fn add_effects(&mut self, index: LogIndex, effects: Effects) {
        let Effects { commit_ts, write, record, .. } = effects;
        self.pipeline.newest_commit_ts =
            self.pipeline.newest_commit_ts.max(commit_ts.unwrap_or_default());
        self.pipeline.add_unapplied(Unapplied { index, write, record });
    }

    pub fn wait_for_log(&mut self, waiter: Waiter) {
        self.pipeline.waiters.push_back((self.group.get_last_index(), waiter));
    }
}
