//! One replica's Raft state machine: its state, and the dispatch of its inputs and outputs.

mod commit;
mod election;
mod follower;
mod leader;
mod retention;
#[cfg(test)]
mod tests;

use smallvec::SmallVec;
use torpor_proto::raft::{Entry, LogPosition, RaftBody, RaftMessage};
use torpor_proto::{LogIndex, ReplicaId, Term, cpu_cache};

use self::commit::CommitHold;
pub use self::follower::contradicts_commit;
use self::leader::Leadership;
use crate::log::Log;
use crate::outbox::{Content, Outbox, QueuedMessage, copy_entries};
use crate::{Configuration, DurableState, HardState, LogAppend, Outgoing};

/// The first answer of each replica.
type Votes = SmallVec<[(ReplicaId, bool); 4]>;

enum Role {
    Follower { leader: Option<ReplicaId> },
    PreCandidate(Votes),
    Candidate(Votes),
    Leader(Leadership),
}

/// The fields that every message needs come first. Only the log's entries are on the heap.
#[repr(C)]
pub struct RaftGroup {
    id: ReplicaId,
    has_unsent_proposals: bool,
    hard_state: HardState,
    commit_hold: CommitHold,
    /// The hard state of the newest [`LogAppend`].
    written_hard_state: HardState,
    diverged_leader: Option<ReplicaId>,
    log: Log,
    role: Role,
    configuration: Configuration,
    outbox: Outbox,
}

impl RaftGroup {
    /// Builds a follower that knows no leader.
    pub fn new(id: ReplicaId, configuration: Configuration, state: DurableState) -> Self {
        Self {
            id,
            has_unsent_proposals: false,
            hard_state: state.hard_state,
            commit_hold: CommitHold::default(),
            written_hard_state: state.hard_state,
            diverged_leader: None,
            log: Log::new(state),
            role: Role::Follower { leader: None },
            configuration,
            outbox: Outbox::default(),
        }
    }

    /// Loads the term, the role and the applied position into the CPU's cache.
    pub fn prefetch_state(&self) {
        cpu_cache::prefetch(&self.hard_state);
        cpu_cache::prefetch(&self.commit_hold);
        cpu_cache::prefetch(&self.role);
        self.log.prefetch_applied();
    }

    /// Loads the log's ends into the CPU's cache.
    pub fn prefetch(&self) {
        self.log.prefetch_entries();
    }

    /// Follows [`Self::prefetch`], and loads the data of the next entries to apply.
    pub fn prefetch_unapplied_entries(&self) {
        self.log.prefetch_unapplied_entries();
    }

    pub fn get_hard_state(&self) -> HardState {
        self.hard_state
    }

    pub fn get_term(&self) -> Term {
        self.hard_state.term
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    pub fn is_candidate(&self) -> bool {
        matches!(self.role, Role::Candidate(_))
    }

    pub fn is_pre_candidate(&self) -> bool {
        matches!(self.role, Role::PreCandidate(_))
    }

    pub fn get_leader(&self) -> Option<ReplicaId> {
        match self.role {
            Role::Follower { leader } => leader,
            Role::PreCandidate(_) | Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.id),
        }
    }

    fn find_leader_term(&self) -> Option<Term> {
        self.is_leader().then_some(self.get_term())
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.log.get_last_index()
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.log.get_last_position()
    }

    /// Returns the end of the durable log, or `None` while a snapshot that has replaced it is not durable.
    pub fn find_persisted_position(&self) -> Option<LogPosition> {
        self.log.find_position(self.log.get_persisted_index())
    }

    pub fn get_commit(&self) -> LogPosition {
        self.log.get_position(self.log.get_commit_index())
    }

    pub fn get_applied(&self) -> LogPosition {
        self.log.get_applied()
    }

    pub fn has_entry(&self, position: LogPosition) -> bool {
        self.log.has_entry(position)
    }

    /// Returns whether every entry is durable and applied, and nothing waits to be taken. The group
    /// can then be dropped, and rebuilt from its hard state and applied position.
    pub fn is_idle(&self) -> bool {
        let last_index = self.get_last_index();
        self.get_applied().index == last_index
            && self.log.get_persisted_index() == last_index
            && self.outbox.is_empty()
            && self.hard_state == self.written_hard_state
    }

    /// Returns whether [`Self::take_log_append`] or [`Self::drain_outgoing`] has something new.
    pub fn has_output(&self) -> bool {
        self.has_unsent_proposals || !self.outbox.is_empty()
    }

    pub fn handle_message(&mut self, from: ReplicaId, message: RaftMessage) {
        let RaftMessage { term, body } = message;
        match body {
            RaftBody::Append { previous, commit, entries } => {
                self.handle_append(from, term, previous, commit, entries)
            }
            RaftBody::AppendAccepted { index } => self.handle_acceptance(from, term, index),
            RaftBody::AppendRejected { index, hint } => {
                self.handle_rejection(from, term, index, hint)
            }
            RaftBody::PreVoteRequest { last } => self.handle_pre_vote_request(from, term, last),
            RaftBody::PreVoteResponse { is_granted } => {
                self.handle_pre_vote_response(from, term, is_granted)
            }
            RaftBody::VoteRequest { last } => self.handle_vote_request(from, term, last),
            RaftBody::VoteResponse { is_granted } => {
                self.handle_vote_response(from, term, is_granted)
            }
            RaftBody::TimeoutNow => self.handle_transfer(term),
        }
    }

    fn send(&mut self, to: ReplicaId, body: RaftBody) {
        self.outbox.push_body(to, self.get_term(), body);
    }

    /// Becomes a follower if `term` is higher than this replica's.
    pub fn observe_term(&mut self, term: Term) {
        if term > self.get_term() {
            self.hard_state = HardState { term, vote: None };
            self.step_down();
        }
    }

    /// Is [`Self::observe_term`], and returns whether `term` is then the current one.
    fn enter_term(&mut self, term: Term) -> bool {
        self.observe_term(term);
        term == self.get_term()
    }

    /// Becomes a follower in the same term.
    pub fn step_down(&mut self) {
        self.role = Role::Follower { leader: None };
    }

    /// Takes on the configuration of the entry that was just applied. It must be one step from the
    /// current one: a learner added or removed, or a joint configuration entered or left. The leader
    /// proposes a step only after it has applied the previous one and an entry of its own term. A
    /// leader that is no longer a voter must [step down](Self::step_down).
    ///
    /// A change of the voters ends a campaign, since the votes in flight could otherwise elect a learner.
    pub fn set_configuration(&mut self, configuration: Configuration) {
        let previous = std::mem::replace(&mut self.configuration, configuration);
        let is_candidate = self.is_candidate() || self.is_pre_candidate();
        if is_candidate && !previous.has_same_voters(&self.configuration) {
            self.step_down();
        }
        if !previous.has_same_members(&self.configuration) {
            self.update_followers();
        }
    }

    /// Returns the entries and hard state that changed since the previous call.
    pub fn take_log_append(&mut self) -> Option<LogAppend> {
        if std::mem::take(&mut self.has_unsent_proposals) {
            self.broadcast_append();
        }
        let (hard_state, first_index) = (self.hard_state, self.log.take_unwritten_index());
        if first_index > self.get_last_index() && hard_state == self.written_hard_state {
            return None;
        }
        self.written_hard_state = hard_state;
        let entries = self.log.list_entries_from(first_index).cloned().collect();
        Some(LogAppend { hard_state, commit: self.log.get_commit_index(), first_index, entries })
    }

    /// Returns the unapplied entries in memory that are written, so that a checkpoint can write them again.
    pub fn get_unapplied_append(&self) -> LogAppend {
        let first_index = self.get_applied().index.max(self.get_tail_base().index).next();
        let entries = self.log.list_entries(first_index, self.log.get_unwritten_index());
        LogAppend {
            hard_state: self.written_hard_state,
            commit: self.log.get_commit_index(),
            first_index,
            entries: entries.cloned().collect(),
        }
    }

    /// Reports that the log write, or the snapshot, that ended at `position` is durable.
    pub fn handle_persisted(&mut self, position: LogPosition) {
        if self.log.record_persisted(position) {
            self.handle_leader_sync();
        }
    }

    /// An acceptance implies those of lower indexes, so a batch of appends needs one answer.
    pub fn merge_acceptances(&mut self) {
        self.outbox.merge_acceptances();
    }

    /// Takes the next message. A leader's appends need no sync: it counts its own entries only once
    /// they are durable (Raft thesis, section 10.2.1). A pre-vote changes no durable state.
    pub fn poll_outgoing(&mut self) -> Option<Outgoing> {
        let QueuedMessage { to, term, content } =
            self.outbox.take_message(self.find_leader_term())?;
        let (previous, entries) = match content {
            Content::Append { previous, entry_count } => {
                (previous, copy_entries(&self.log, previous, entry_count))
            }
            Content::DetachedAppend { previous, entries } => (previous, entries.into_vec().into()),
            Content::Snapshot => return Some(Outgoing::Snapshot { to }),
            Content::Body(body) => {
                let needs_sync = !matches!(
                    body,
                    RaftBody::PreVoteRequest { .. } | RaftBody::PreVoteResponse { .. }
                );
                let message = RaftMessage { term, body };
                return Some(Outgoing::Message { to, message, needs_sync });
            }
        };
        let last_term = entries.last().map_or(previous.term, |entry| entry.term);
        let commit = self.get_shared_commit(to, last_term);
        let body = RaftBody::Append { previous, commit, entries };
        Some(Outgoing::Message { to, message: RaftMessage { term, body }, needs_sync: false })
    }

    pub fn drain_outgoing(&mut self) -> impl Iterator<Item = Outgoing> {
        std::iter::from_fn(|| self.poll_outgoing())
    }

    /// Returns the next committed entry, which then counts as applied. It is durable on a majority,
    /// but not necessarily here. Call it after [`Self::take_log_append`].
    pub fn take_committed_entry(&mut self) -> Option<(LogIndex, Entry)> {
        self.log.take_committed_entry()
    }
}
