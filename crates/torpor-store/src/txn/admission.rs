//! Passes proposals through the lock table, and carries out its answers.

use std::time::Duration;

use torpor_proto::limits::{MAX_LOCK_WAIT, MAX_RESERVATION_LIFETIME, RESERVATION_TIMEOUT};
use torpor_proto::read::{Consistency, ReadRequest, ReadTarget};
use torpor_proto::request::Response;
use torpor_proto::txn::{LockResponse, Outcome};
use torpor_proto::{Error, TxnId};

use super::add::LockedCounters;
use super::lock_table::{Footprint, Hold, Refusal, Request};
use super::proposer::Proposer;
use super::{Proposal, Submission};
use crate::Counter;

const MIN_WAITERS_PER_KEY: usize = 4;

impl Proposal {
    fn get_hold(&self) -> Hold {
        match self {
            Self::Commit(_)
            | Self::RecordOutcome(_)
            | Self::Expire(_)
            | Self::FindOutcome { .. } => Hold::Nothing,
            Self::Lock(request) if request.holds_other_keys => Hold::Lock(request.attempt),
            Self::Lock(_) | Self::Reserve(_) => Hold::Reservation,
        }
    }

    fn get_footprint(&self, counters: &LockedCounters) -> Footprint {
        let mut footprint = match self {
            Self::Reserve(request) => Footprint::from_written_keys(&request.keys),
            Self::Expire(deletion) => Footprint::new(&deletion.1, &[]),
            _ => self.get_txn().map(Footprint::from_txn).unwrap_or_default(),
        };
        if !matches!(self, Self::Lock(it) if !counters.needs_exclusive_lock(&it.part.mutations)) {
            footprint.make_adds_exclusive();
        }
        footprint
    }

    fn get_reservation_lifetime(&self) -> Duration {
        match self {
            Self::Reserve(request) => request.lifetime.min(MAX_RESERVATION_LIFETIME),
            _ => RESERVATION_TIMEOUT,
        }
    }

    fn holds_other_keys(&self) -> bool {
        match self {
            Self::Commit(_)
            | Self::RecordOutcome(_)
            | Self::Expire(_)
            | Self::FindOutcome { .. } => false,
            Self::Lock(request) => request.holds_other_keys,
            Self::Reserve(request) => request.holds_other_keys,
        }
    }
}

impl Proposer<'_> {
    pub fn submit(&mut self, submission: Submission) {
        let hold = match &submission.proposal {
            // The check is here, since other writes can pass during a prefetch or before a resubmission.
            Proposal::Commit(txn)
                if submission.required_grant.is_some()
                    && submission.required_grant
                        != self.pipeline.table.find_grant(txn.header.id) =>
            {
                return self.context.output.reply(submission.token, Err(Error::Conflict));
            }
            Proposal::Commit(txn)
                if submission.required_grant.is_none() && self.needs_coordinator(txn) =>
            {
                self.context.output.counters.increment(Counter::AddRedirects);
                return self.context.output.reply(submission.token, Ok(Response::NeedsCoordinator));
            }
            Proposal::Lock(request) if self.pipeline.locks.contains_key(&request.attempt) => {
                return self.confirm_lock(submission.token);
            }
            // The current holder will most likely overwrite what this attempt has read. So the attempt
            // is validated at the next release, and joins the queue only if it can still commit.
            Proposal::Lock(it) if !it.holds_other_keys && !it.part.read_set.spans.is_empty() => {
                Hold::Nothing
            }
            Proposal::FindOutcome { .. } => {
                return self.execute(submission, self.context.env.newest_ts);
            }
            proposal => proposal.get_hold(),
        };
        self.request_keys(submission, hold);
    }

    fn request_keys(&mut self, submission: Submission, hold: Hold) {
        let (proposal, now) = (&submission.proposal, self.context.env.now);
        let (owner, is_table_empty) = (proposal.get_identity(), self.pipeline.table.is_empty());
        if is_table_empty && hold == Hold::Nothing {
            return self.handle_grant(submission, hold);
        }
        let footprint = proposal.get_footprint(&self.pipeline.counters);
        self.resolve_deferred_conflicts(owner.id, &footprint);
        // Validation will refuse the attempt whatever the holders do, so it does not wait for them.
        if let Proposal::Lock(request) = proposal
            && !is_table_empty
            && self.has_conflict(&request.part, request.attempt, submission.prefetched.as_deref())
        {
            self.context.output.counters.increment(Counter::Conflicts);
            self.release_reservation(owner.id);
            return self.refuse_lock(submission.token, Outcome::Conflict);
        }
        let (token, is_commit) = (submission.token, matches!(proposal, Proposal::Commit(_)));
        // The waiters of one key can fill the worker's window, which must not fail those of other keys.
        let (admission, table) = (&self.context.output.admission, &self.pipeline.table);
        let count_key_waiters =
            || table.list_key_waiters(owner.id, &footprint).take(MIN_WAITERS_PER_KEY).count();
        let may_wait = !is_commit
            || admission.may_wait_for_lock(token)
            || table.count_waiters(owner.id, &footprint) < MIN_WAITERS_PER_KEY
            || admission.has_room_for_first_waiters() && count_key_waiters() < MIN_WAITERS_PER_KEY;
        self.pipeline.add_waiting_try(proposal);
        let request = Request {
            owner,
            footprint,
            hold,
            holds_other_keys: proposal.holds_other_keys(),
            reserving_client: matches!(proposal, Proposal::Reserve(_)).then_some(submission.client),
            lifetime: proposal.get_reservation_lifetime(),
            deadline: if may_wait { submission.deadline.min(now + MAX_LOCK_WAIT) } else { now },
            payload: (submission, hold),
        };
        if let Some(key) = self.pipeline.table.submit(request, now) {
            // The waiters of one key must not fill the window for the other keys.
            if is_commit {
                self.context.output.admission.start_lock_wait(token);
            } else {
                self.context.output.admission.take_work(token);
            }
            self.context.output.counters.increment(Counter::LockWaits);
            self.context.contention.record_conflict(&key, now);
        }
    }

    /// Runs once a round, and when a reservation expires between two rounds.
    pub fn expire_waits(&mut self) {
        let now = self.context.env.now;
        self.pipeline.table.expire(now);
        let horizon = now + self.context.env.get_rounds(2);
        if let Some(expiry) = self.pipeline.table.find_first_expiry().filter(|it| *it <= horizon) {
            self.context.reservation_timers.insert((expiry, self.descriptor.id));
        }
    }

    pub fn release_reservation(&mut self, owner: TxnId) {
        self.pipeline.table.withdraw_reservation(owner, self.context.env.now);
    }

    /// A proposal that holds nothing is checked again when it has its timestamp, since a lock may
    /// have been appended meanwhile.
    pub fn has_logged_conflict(&self, proposal: &Proposal) -> bool {
        let table = &self.pipeline.table;
        !table.is_empty()
            && table.has_logged_conflict(
                proposal.get_identity().id,
                &proposal.get_footprint(&self.pipeline.counters),
            )
    }

    pub fn handle_table_answers(&mut self) {
        while let Some(((submission, hold), answer)) = self.pipeline.table.poll_answer() {
            self.pipeline.remove_waiting_try(&submission.proposal);
            let (counter, error) = match answer {
                Ok(()) => {
                    self.handle_grant(submission, hold);
                    continue;
                }
                Err(Refusal::Contended(key)) => {
                    (Counter::ContentionRefusals, Error::Contended(key))
                }
                Err(Refusal::Busy) => (Counter::LockRestarts, Error::Busy(self.descriptor.id)),
            };
            self.context.output.counters.increment(counter);
            self.context.output.reply(submission.token, Err(error));
        }
    }

    fn handle_grant(&mut self, submission: Submission, hold: Hold) {
        let needed_hold = submission.proposal.get_hold();
        if hold == Hold::Reservation {
            self.context.output.counters.increment(Counter::Reservations);
        }
        match submission.proposal {
            _ if hold != needed_hold => self.request_keys(submission, needed_hold),
            Proposal::Reserve(request) if request.needs_read => {
                if let Some(response) =
                    self.read_resolved_keys(&request.keys, submission.received_at)
                {
                    self.context.output.counters.increment(Counter::ReservationHandoffs);
                    return self
                        .context
                        .output
                        .reply(submission.token, Ok(Response::Read(response)));
                }
                // The timestamp is requested after those of the writes that were granted earlier, so
                // its snapshot includes them.
                let consistency = Consistency::FreshSnapshot;
                let read = ReadRequest { target: ReadTarget::Keys(request.keys), consistency };
                self.reserved_reads.push((submission.token, read));
            }
            Proposal::Reserve(request) => {
                let grant = self.pipeline.table.find_grant(request.owner.id);
                let reply = grant.map(Response::Reserved).ok_or(Error::Busy(self.descriptor.id));
                self.context.output.reply(submission.token, reply);
            }
            Proposal::Lock(_) if hold == Hold::Reservation => {
                self.context
                    .output
                    .reply(submission.token, Ok(Response::Lock(LockResponse::Reserved)));
            }
            _ => self.sequence(submission),
        }
    }
}
