//! Turns proposals into log entries.

use std::sync::Arc;

use torpor_proto::check::DiskState;
use torpor_proto::limits::MAX_KEY_BYTES;
use torpor_proto::raft::EntryData;
use torpor_proto::read::ReadRequest;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::{Reply, Response};
use torpor_proto::txn::{
    CommittedWrite, ContentHash, Outcome, OutcomeRequest, RecordedOutcome, RetryKey, RetryRecord,
    Txn, UNFENCED_ROW_WINDOW, is_after_retry_window,
};
use torpor_proto::{Error, Key, LogIndex, MonotonicTime, Timestamp, TxnId};
use torpor_raft::RaftGroup;

use super::add::{CounterValue, replace_adds};
use super::pipeline::{Pipeline, Queued, Unapplied, Waiter};
use super::prefetch::{Prefetch, Prefetched};
use super::validation::Interruption;
use super::{Proposal, Submission};
use crate::Counter;
use crate::feed::RecentWrites;
use crate::io::Token;
use crate::region::{Command, Effects, RegionState};
use crate::task::Job;
use crate::worker::{Context, TimestampRequestId, TimestampRequester};

/// A failed condition stores no more on a full disk than the deletion of one key could.
const MAX_FULL_DISK_VALUE_BYTES: usize = MAX_KEY_BYTES;

#[derive(PartialEq, Eq)]
pub(super) enum Admission {
    /// The proposal may be appended. The hash is that of its whole transaction, and the values
    /// are those of the keys that it adds to.
    Admitted(ContentHash, Vec<CounterValue>),
    /// The proposal has its answer, which may still wait for the log.
    Answered,
}

pub(super) fn make_late_try_error(key: &RetryKey, current_ts: Timestamp) -> Error {
    let (first_try_ms, current_ms) = (key.first_try_ms, current_ts.physical_ms());
    Error::LateTry(format!(
        "first_try_ms {first_try_ms} is outside the retry window at the cluster's time \
         {current_ms}, so this try was not executed; take a new transaction's first_try_ms from \
         GetTimestamp"
    ))
}

/// A leader that has applied an entry of its term, borrowed for one input.
pub(super) struct Proposer<'a> {
    pub descriptor: &'a RegionDescriptor,
    pub applied_state: &'a RegionState,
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
        match &submission.proposal {
            Proposal::Lock(request)
                if !needs_timestamp && !self.may_block_queued_write(&request.part) =>
            {
                self.execute(submission, self.context.env.newest_ts);
            }
            _ => {
                let holder = TimestampRequester::Leader(self.descriptor.id);
                let request_id =
                    needs_timestamp.then(|| self.context.output.timestamp_requests.request(holder));
                self.pipeline.enqueue(Queued::Proposal { submission, request_id });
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

    pub fn handle_timestamp(&mut self, request_id: TimestampRequestId, timestamp: Timestamp) {
        // The request ID is unknown if its proposal has failed, or belongs to an earlier pipeline.
        let Some(queued) = self.pipeline.dequeue(Some(request_id)) else { return };
        self.pipeline.has_term_timestamp = true;
        self.process(queued, timestamp);
        while let Some(queued) = self.pipeline.dequeue(None) {
            self.process(queued, timestamp);
        }
    }

    /// Only a proposal with a request ID uses `timestamp`.
    fn process(&mut self, queued: Queued, timestamp: Timestamp) {
        let submission = match queued {
            Queued::Proposal { submission, .. } => submission,
            Queued::Read(requester) => return self.wait_for_log(Waiter::Read(requester)),
        };
        // The round's barrier has promised that no write at or below `round_ts` follows.
        let is_usable = timestamp > self.context.env.round_ts.max(self.pipeline.newest_commit_ts);
        match submission.proposal {
            Proposal::Lock(_) => self.execute(submission, timestamp),
            _ if self.has_logged_conflict(&submission.proposal) => self.submit(submission),
            _ if !is_usable => {
                self.context.output.counters.increment(Counter::TimestampsDiscarded);
                self.submit(submission);
            }
            _ => self.execute(submission, timestamp),
        }
    }

    /// Validates the proposal and appends it, or starts it again after a prefetch.
    pub fn execute(&mut self, submission: Submission, timestamp: Timestamp) {
        let (token, prefetched) = (submission.token, submission.prefetched.as_deref());
        self.pipeline.deferred.record_append(self.context.env.now);
        let admission = match &submission.proposal {
            Proposal::Commit(txn) => self.admit_commit(token, txn, timestamp, prefetched),
            Proposal::Expire(it) => return self.append_expiry(it.0, it.1[0].key(), timestamp),
            Proposal::Lock(request) => self.admit_lock(token, request, prefetched),
            Proposal::RecordOutcome(request) => {
                let query = (&request.key, request.content_hash);
                self.admit_first_try(token, query, timestamp, prefetched, Response::Outcome)
            }
            Proposal::FindOutcome { query, .. } => {
                let query = (&query.0, query.1);
                self.admit_first_try(token, query, timestamp, prefetched, Response::Outcome)
            }
            Proposal::Reserve(_) => unreachable!("a reservation appends nothing"),
        };
        let (content_hash, counters) = match admission {
            Ok(Admission::Admitted(content_hash, counters)) => (content_hash, counters),
            Ok(Admission::Answered) => return,
            Err(Interruption::CacheMiss) => return self.start_prefetch(submission),
            Err(Interruption::Refused(error)) => {
                return self.context.output.reply(token, Err(error));
            }
        };
        match submission.proposal {
            Proposal::Commit(mut txn) => {
                txn.mutations.iter_mut().for_each(|mutation| mutation.start_expiry(timestamp));
                replace_adds(&mut txn.mutations, &counters);
                self.append_commit(token, *txn, content_hash, timestamp)
            }
            Proposal::Lock(request) => self.append_lock(token, *request, &counters),
            Proposal::RecordOutcome(request) => self.append_record(token, *request, timestamp),
            Proposal::FindOutcome { query, confirms_absence } => {
                self.report_absent_outcome(token, query.0.id, confirms_absence)
            }
            Proposal::Reserve(_) | Proposal::Expire(_) => unreachable!("neither is admitted"),
        }
    }

    pub fn start_prefetch(&mut self, submission: Submission) {
        let meter = self.context.validation_budget.create_meter(match &submission.proposal {
            Proposal::Lock(request) => Some(request.attempt),
            _ => None,
        });
        let (guards, id) =
            (&mut self.pipeline.prefetch_guards, submission.proposal.get_identity().id);
        let results = Prefetched::new(guards, id, self.applied_state.get_complete_ts()).into();
        let prefetch = Prefetch { region: self.descriptor.id, submission, results, meter };
        self.context.output.counters.increment(Counter::Prefetches);
        self.context.output.run_task(Job::Prefetch(prefetch), self.context.env.now);
    }

    /// Admits a transaction that has no recorded outcome.
    pub fn admit_first_try(
        &mut self,
        token: Token,
        (key, content_hash): (&RetryKey, ContentHash),
        current_ts: Timestamp,
        prefetched: Option<&Prefetched>,
        make_response: fn(Outcome) -> Response,
    ) -> Result<Admission, Interruption> {
        if let Some(recorded) = self.create_validator(prefetched).find_outcome(key)? {
            self.context.output.counters.increment(Counter::RetriesDeduplicated);
            self.append_empty_entry(token, recorded.answer_retry(content_hash).map(make_response));
            return Ok(Admission::Answered);
        }
        // An earlier try's record may have been collected, so its absence proves nothing.
        let is_collected =
            key.first_try_ms < self.context.env.engine.get_gc_safe_point().first_try_ms;
        if !is_collected {
            return Ok(Admission::Admitted(content_hash, Vec::new()));
        }
        Err(make_late_try_error(key, current_ts).into())
    }

    pub fn is_expired(&self, key: &RetryKey, commit_ts: Timestamp) -> bool {
        is_after_retry_window(commit_ts, key.first_try_ms, self.context.env.retry_window)
    }

    fn report_absent_outcome(&mut self, token: Token, id: TxnId, confirms_absence: bool) {
        match self.pipeline.has_try_in_progress(id) {
            true => self.context.output.reply(token, Err(Error::Busy(self.descriptor.id))),
            false if confirms_absence => self.append_empty_entry(token, Ok(Response::Done)),
            false => self.context.output.reply(token, Ok(Response::Done)),
        }
    }

    fn admit_commit(
        &mut self,
        token: Token,
        txn: &Txn,
        commit_ts: Timestamp,
        prefetched: Option<&Prefetched>,
    ) -> Result<Admission, Interruption> {
        txn.read_set.check_issued(commit_ts)?;
        let (key, content_hash) = (txn.get_retry_key(), txn.hash_content());
        let query = (&key, content_hash);
        let admission =
            self.admit_first_try(token, query, commit_ts, prefetched, Response::Outcome)?;
        if admission == Admission::Answered {
            return Ok(admission);
        }
        // The expiry is recorded, because a longer retry window would let a delayed try commit. A
        // failure is recorded too: otherwise a delayed copy of this try could still commit.
        let mut outcome = None;
        let is_late_row = txn.is_unfenced_row()
            && is_after_retry_window(commit_ts, txn.first_try_ms, UNFENCED_ROW_WINDOW);
        if !is_late_row && !self.is_expired(&key, commit_ts) {
            outcome = self.validate(txn, None, prefetched)?;
            if outcome.is_none() {
                match self.validate_adds(txn, prefetched)? {
                    Ok(counters) => return Ok(Admission::Admitted(content_hash, counters)),
                    Err(failure) => outcome = Some(failure),
                }
            }
        }
        self.append_record(token, OutcomeRequest { key, content_hash, outcome }, commit_ts);
        Ok(Admission::Answered)
    }

    fn append_commit(
        &mut self,
        token: Token,
        txn: Txn,
        content_hash: ContentHash,
        commit_ts: Timestamp,
    ) {
        self.context.output.counters.increment(Counter::Commits);
        let outcome = Outcome::Committed(commit_ts);
        if txn.mutations.is_empty() {
            let request =
                OutcomeRequest { key: txn.get_retry_key(), content_hash, outcome: Some(outcome) };
            return self.append_record(token, request, commit_ts);
        }
        let Txn { header, first_try_ms, mutations, .. } = txn;
        let write = CommittedWrite::new(commit_ts, header, mutations);
        let data = Command::encode_write(self.descriptor.epoch, &write, first_try_ms, content_hash);
        let effects = match Command::parse_write(&data) {
            Some((_, commit)) => Effects::for_encoded_commit(commit),
            None => Effects::for_write(Arc::new(write), first_try_ms, Some(content_hash)),
        };
        #[cfg(feature = "test-next-version")]
        let data = self.wrap_for_next_version(data);
        let index = self.append_data(data);
        self.add_effects(index, effects);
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
        self.group.propose(EntryData::default());
        self.wait_for_log(Waiter::Request { token, reply });
    }

    #[cfg(feature = "test-next-version")]
    fn wrap_for_next_version(&mut self, write: EntryData) -> EntryData {
        if !self.context.env.config.version.is_active(torpor_proto::version::Version::TEST_NEXT) {
            return write;
        }
        let item = crate::region::LogItem::NextVersion("next-version-record".into());
        self.context.output.log.items.push(item);
        let epoch = self.descriptor.epoch;
        let write = write.to_bytes().slice(torpor_proto::codec::count_encoded_bytes(&epoch)..);
        EntryData::encode(&(epoch, Command::NextVersionWrite("next-version-entry".into(), write)))
    }

    pub fn append(&mut self, command: &Command) -> LogIndex {
        self.append_data(EntryData::encode(&(self.descriptor.epoch, command)))
    }

    fn append_data(&mut self, data: EntryData) -> LogIndex {
        let (byte_count, index) = (data.len(), self.group.propose(data));
        let env = &self.context.env;
        self.pipeline.large_entries.record_append(index, byte_count, self.descriptor, env);
        index
    }

    /// Makes the effects of the entry at `index` visible to validation.
    pub fn add_effects(&mut self, index: LogIndex, effects: Effects) {
        self.add_unapplied_entry(index, effects, None);
    }

    pub fn add_unapplied_entry(
        &mut self,
        index: LogIndex,
        effects: Effects,
        locked_at: Option<MonotonicTime>,
    ) {
        self.pipeline.newest_commit_ts =
            self.pipeline.newest_commit_ts.max(effects.commit_ts.unwrap_or_default());
        if let Some(write) = &effects.write {
            self.context.expiries.record_write(
                self.applied_state,
                self.group.get_term(),
                write.get_view(),
            );
        }
        self.pipeline.add_unapplied(Unapplied::new(index, effects, locked_at));
    }

    pub fn wait_for_log(&mut self, waiter: Waiter) {
        self.pipeline.waiters.push_back((self.group.get_last_index(), waiter));
    }
}
