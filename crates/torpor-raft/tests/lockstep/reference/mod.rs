//! The reference: a group with the interface of [`torpor_raft::RaftGroup`], built on `raft-rs`.

mod commit_hold;
mod configuration;
mod convert;
mod divergence;
mod log_tail;
mod stored_entries;
mod stored_prefix;

use raft::eraftpb::{self, Message, MessageType};
use raft::{INVALID_ID, Progress, ProgressState, Raft, StateRole};
use torpor_proto::raft::{Entry, EntryData, LogPosition, RaftBody, RaftMessage, WonElection};
use torpor_proto::{LogIndex, ReplicaId, Term};

use self::commit_hold::{CommitHold, restrict_message};
use self::configuration::{get_change, has_same_voters};
use self::convert::{
    take_library_entry, take_library_message, to_library_entry, to_library_message,
};
use self::log_tail::{LogTail, make_snapshot};
use torpor_raft::{Admission, Configuration, Receiver};
use torpor_raft::{AppliedEntries, DurableState, HardState, LogAppend, Outgoing};

const MAX_INFLIGHT_APPENDS: usize = 128;
const MAX_UNPROBED_BYTES: usize = 1024;
const MAX_SNAPSHOT_PROBES: usize = 64;

thread_local! {
    // One logger per thread: every group clones it, and a shared count would be contended.
    static LOGGER: slog::Logger = slog::Logger::root(slog::Discard, slog::o!());
}

#[derive(Clone, Copy)]
struct UnconfirmedEntry {
    index: LogIndex,
    confirmation_index: LogIndex,
}

pub struct RaftGroup {
    raft: Raft<LogTail>,
    written_hard_state: HardState,
    unwritten_index: LogIndex,
    has_unsent_proposals: bool,
    unconfirmed_entry: Option<UnconfirmedEntry>,
    commit_hold: CommitHold,
    snapshot_probes: Vec<(ReplicaId, LogIndex)>,
    diverged_leader: Option<ReplicaId>,
}

impl RaftGroup {
    pub fn new(id: ReplicaId, configuration: Configuration, state: DurableState) -> Self {
        let tail = LogTail {
            configuration,
            base: state.applied,
            entry_bytes: state.entries.iter().map(|entry| entry.data.len()).sum(),
            entries: state.entries.into(),
            applied: state.applied,
            catch_up_limit: Default::default(),
            stored: None,
        };
        let config = raft::Config {
            id: id.0.into(),
            pre_vote: true,
            skip_bcast_commit: true,
            // The tail limits the size of an append.
            max_size_per_msg: raft::NO_LIMIT,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            ..Default::default()
        };
        let mut raft = LOGGER
            .with(|logger| Raft::new(&config, tail, logger))
            .expect("the Raft configuration is valid");
        raft.term = state.hard_state.term.0;
        raft.vote = state.hard_state.vote.map_or(INVALID_ID, |vote| vote.0.into());
        raft.raft_log.commit_to(state.commit.0);
        Self {
            unwritten_index: LogIndex(raft.raft_log.last_index() + 1),
            raft,
            written_hard_state: state.hard_state,
            has_unsent_proposals: false,
            unconfirmed_entry: None,
            commit_hold: CommitHold::default(),
            snapshot_probes: Vec::new(),
            diverged_leader: None,
        }
    }

    pub fn restore_leadership(&mut self, matched: impl IntoIterator<Item = (ReplicaId, LogIndex)>) {
        let (id, last_index) = (self.raft.id, self.raft.raft_log.last_index());
        self.raft.state = StateRole::Leader;
        self.raft.leader_id = id;
        let followers = matched.into_iter().map(|(follower, index)| (follower.0.into(), index.0));
        for (replica, matched_index) in followers.chain([(id, last_index)]) {
            let progress = self.raft.mut_prs().get_mut(replica).expect("replica is a member");
            progress.matched = matched_index;
            if matched_index == last_index {
                progress.become_replicate();
            }
        }
        self.withhold_unsafe_commit(self.raft.raft_log.committed);
    }

    pub fn get_hard_state(&self) -> HardState {
        let vote = (self.raft.vote != INVALID_ID).then_some(ReplicaId(self.raft.vote as u32));
        HardState { term: self.get_term(), vote }
    }

    pub fn get_term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    pub fn is_pre_candidate(&self) -> bool {
        self.raft.state == StateRole::PreCandidate
    }

    pub fn get_leader(&self) -> Option<ReplicaId> {
        (self.raft.leader_id != INVALID_ID).then_some(ReplicaId(self.raft.leader_id as u32))
    }

    pub fn get_last_index(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.last_index())
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { index: self.get_last_index(), term: Term(self.raft.raft_log.last_term()) }
    }

    pub fn find_persisted_position(&self) -> Option<LogPosition> {
        let log = &self.raft.raft_log;
        let term = log.term(log.persisted).ok().filter(|term| *term > 0)?;
        Some(LogPosition { index: LogIndex(log.persisted), term: Term(term) })
    }

    pub fn get_commit(&self) -> LogPosition {
        let (index, term) = self.raft.raft_log.commit_info();
        LogPosition { index: LogIndex(index), term: Term(term) }
    }

    pub fn get_applied(&self) -> LogPosition {
        self.raft.store().applied
    }

    pub fn get_tail_bytes(&self) -> usize {
        self.raft.store().entry_bytes
    }

    pub fn get_matched_index(&self, follower: ReplicaId) -> LogIndex {
        let progress = self.raft.prs().get(follower.0.into()).filter(|_| self.is_leader());
        LogIndex(progress.map_or(0, |progress| progress.matched))
    }

    pub fn is_log_up_to_date(&self, last: LogPosition) -> bool {
        self.raft.raft_log.is_up_to_date(last.index.0, last.term.0)
    }

    pub fn is_idle(&self) -> bool {
        let last_index = self.get_last_index();
        self.get_applied().index == last_index
            && self.raft.raft_log.persisted == last_index.0
            && self.raft.msgs.is_empty()
            && self.get_hard_state() == self.written_hard_state
    }

    pub fn handle_message(&mut self, from: ReplicaId, message: RaftMessage) {
        let is_transfer = message.body == RaftBody::TimeoutNow;
        // `raft-rs` ignores a transfer to a pre-candidate, and only an append would end that state.
        if is_transfer && self.is_pre_candidate() && message.term == self.get_term() {
            self.step_down();
        }
        if let RaftBody::AppendAccepted { index } = message.body
            && message.term == self.get_term()
        {
            self.snapshot_probes.retain(|probe| probe.0 != from || probe.1 > index);
            self.resume_replication(from, index);
        }
        if let RaftBody::AppendRejected { index, .. } = message.body
            && message.term == self.get_term()
            && self.take_overtaken_probe(from, index)
        {
            return;
        }
        if !is_transfer || self.can_campaign() {
            self.step_unless_diverged(to_library_message(from, message));
        }
    }

    fn take_overtaken_probe(&mut self, follower: ReplicaId, index: LogIndex) -> bool {
        let probes = self.snapshot_probes.extract_if(.., |probe| *probe == (follower, index));
        let progress = self.raft.prs().get(follower.0.into());
        probes.count() > 0 && progress.is_some_and(|it| it.state == ProgressState::Replicate)
    }

    pub fn campaign(&mut self) {
        if self.can_campaign() {
            self.step(Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    fn can_campaign(&self) -> bool {
        self.raft.promotable()
            && self.get_applied().index.0 == self.raft.raft_log.committed
            && self.raft.raft_log.applied >= self.raft.store().base.index.0
    }

    pub fn set_configuration(&mut self, configuration: Configuration) {
        let is_candidate =
            matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate);
        if is_candidate && !has_same_voters(self.get_configuration(), &configuration) {
            self.step_down();
        }
        let previous_commit = self.raft.raft_log.committed;
        if let Some(change) = get_change(self.get_configuration(), &configuration) {
            self.raft.apply_conf_change(&change).expect("the configuration changes by one step");
        }
        self.raft.mut_store().configuration = configuration;
        // `raft-rs` has committed whatever a majority of the new voters holds.
        self.limit_commit(previous_commit);
    }

    pub fn has_output(&self) -> bool {
        self.has_unsent_proposals || !self.raft.msgs.is_empty()
    }

    pub fn observe_term(&mut self, term: Term) {
        if term.0 > self.raft.term {
            self.raft.become_follower(term.0, INVALID_ID);
        }
    }

    pub fn admit_leader(&mut self, leader: ReplicaId, election: WonElection) -> bool {
        let receiver = Receiver {
            id: ReplicaId(self.raft.id as u32),
            hard_state: self.get_hard_state(),
            last: self.get_last_position(),
            is_candidate: self.is_candidate(),
        };
        let admission = Admission::decide(receiver, leader, election);
        if let Some(HardState { term, vote }) = admission.next_state {
            // No append will name a refused leader, and requests must be redirected to it.
            let is_refused = !admission.is_admitted && term == election.term;
            self.raft
                .become_follower(term.0, if is_refused { leader.0.into() } else { INVALID_ID });
            self.raft.vote = vote.map_or(INVALID_ID, |vote| vote.0.into());
        }
        admission.is_admitted
    }

    pub fn is_win_unsynced(&self) -> bool {
        let log = &self.raft.raft_log;
        self.is_leader() && !log.match_term(log.persisted, self.raft.term)
    }

    pub fn get_election_position(&self) -> LogPosition {
        let index = self.raft.raft_log.last_index() - 1;
        let term =
            self.raft.raft_log.term(index).expect("the log holds the candidate's last entry");
        assert!(term < self.raft.term, "entry {index} is of the leader's term {term}");
        LogPosition { index: LogIndex(index), term: Term(term) }
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.raft.store().configuration
    }

    pub fn step_down(&mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
    }

    pub fn can_withdraw_entry(&self, index: LogIndex) -> bool {
        self.is_leader()
            && self.get_last_position() == LogPosition { index, term: self.get_term() }
            && self.raft.raft_log.persisted == index.0
            && self.get_majority_index() < index
    }

    pub fn withdraw_entry(&mut self, index: LogIndex) {
        assert!(self.can_withdraw_entry(index), "entry {index} may be committed");
        let log = &mut self.raft.raft_log;
        log.store.append(index, &[]);
        (log.unstable.offset, log.persisted) = (index.0, index.0 - 1);
        self.unwritten_index = index;
        self.unconfirmed_entry = None;
        self.step_down();
    }

    pub fn observe_commit(&mut self, commit: LogPosition) {
        let index = commit.index.min(self.get_last_index());
        self.raft.raft_log.maybe_commit(index.0, commit.term.0);
    }

    pub fn propose(&mut self, data: EntryData) -> LogIndex {
        assert!(self.is_leader(), "replica {} proposed as {:?}", self.raft.id, self.raft.state);
        let entry = eraftpb::Entry { data: data.to_bytes(), ..Default::default() };
        assert!(self.raft.append_entry(&mut [entry]), "max_uncommitted_size is unlimited");
        self.move_entries_to_tail();
        self.has_unsent_proposals = true;
        self.get_last_index()
    }

    pub fn require_confirmation(&mut self, index: LogIndex) {
        assert!(index > self.get_commit().index, "entry {index} is already committed");
        let confirmation_index = self.get_last_index().next();
        self.unconfirmed_entry = Some(UnconfirmedEntry { index, confirmation_index });
    }

    fn withhold_unconfirmed_commit(&mut self) {
        let Some(UnconfirmedEntry { index, confirmation_index }) = self.unconfirmed_entry else {
            return;
        };
        let commit_index = LogIndex(self.raft.raft_log.committed);
        if !self.is_leader() || commit_index >= confirmation_index {
            self.unconfirmed_entry = None;
        } else if commit_index >= index {
            self.raft.raft_log.committed = index.0 - 1;
            if self.get_last_index() < confirmation_index {
                self.propose(EntryData::default());
            }
        }
    }

    pub fn retransmit(&mut self, follower: ReplicaId) {
        let progress = self.get_progress(follower);
        match progress.state {
            ProgressState::Probe => progress.resume(),
            ProgressState::Replicate | ProgressState::Snapshot => progress.become_probe(),
        }
        progress.recent_active = true;
        self.raft.send_append(follower.0.into());
    }

    pub fn retransmit_if_lost(&mut self, follower: ReplicaId) {
        let awaits_snapshot = self.get_progress(follower).state == ProgressState::Snapshot;
        if awaits_snapshot {
            self.pause_replication(follower);
        }
        let Progress { state, matched, next_idx, .. } = *self.get_progress(follower);
        if awaits_snapshot {
            if self.snapshot_probes.len() == MAX_SNAPSHOT_PROBES {
                self.snapshot_probes.remove(0);
            }
            self.snapshot_probes.push((follower, LogIndex(next_idx - 1)));
        }
        let first_index = if state == ProgressState::Replicate { matched + 1 } else { next_idx };
        if !self.raft.store().exceeds_bytes(LogIndex(first_index), MAX_UNPROBED_BYTES) {
            self.retransmit(follower);
            // An empty probe does not pause, and the next proposal would be sent in vain.
            self.get_progress(follower).paused |= awaits_snapshot;
            return;
        }
        self.raft.msgs.push(Message {
            msg_type: MessageType::MsgAppend,
            to: follower.0.into(),
            term: self.raft.term,
            index: next_idx - 1,
            log_term: self.raft.raft_log.term(next_idx - 1).expect("the log holds first_index"),
            commit: self.raft.raft_log.committed,
            ..Default::default()
        });
    }

    fn resume_replication(&mut self, follower: ReplicaId, accepted_index: LogIndex) {
        let held_indexes = self.get_log_start().index..self.get_last_index();
        if self.is_leader()
            && held_indexes.contains(&accepted_index)
            && let Some(progress) = self.raft.mut_prs().get_mut(follower.0.into())
        {
            match progress.state {
                ProgressState::Snapshot if accepted_index.0 > progress.matched => {
                    progress.become_probe()
                }
                ProgressState::Probe if accepted_index.0 == progress.matched => {
                    progress.become_replicate();
                    self.raft.send_append(follower.0.into());
                }
                _ => {}
            }
        }
    }

    pub fn limit_catch_up(&mut self, index: LogIndex, bytes: usize) {
        self.raft.mut_store().catch_up_limit = (index, (bytes as u64).into());
    }

    pub fn continue_catch_up(&mut self, follower: ReplicaId) {
        self.raft.send_append(follower.0.into());
    }

    pub fn pause_replication(&mut self, follower: ReplicaId) {
        let progress = self.get_progress(follower);
        if progress.state != ProgressState::Probe {
            progress.become_probe();
        }
        progress.pause();
    }

    pub fn install_snapshot(
        &mut self,
        from: ReplicaId,
        term: Term,
        position: LogPosition,
        configuration: Configuration,
    ) -> bool {
        let mut message = Message { from: from.0.into(), term: term.0, ..Default::default() };
        message.msg_type = MessageType::MsgSnapshot;
        message.set_snapshot(make_snapshot(position, &configuration));
        self.step_unless_diverged(message);
        if self.raft.snap().is_none() {
            return false;
        }
        self.raft.raft_log.stable_snap(position.index.0);
        self.raft.mut_store().reset(position);
        self.unwritten_index = position.index.next();
        self.raft.mut_store().configuration = configuration;
        true
    }

    pub fn has_entry(&self, position: LogPosition) -> bool {
        position.term.0 > 0 && self.raft.raft_log.match_term(position.index.0, position.term.0)
    }

    pub fn rebase_log(&mut self, position: LogPosition, configuration: Configuration) {
        self.take_log_append();
        let mut state = DurableState::new(self.get_hard_state(), position);
        if self.has_entry(position) {
            let tail = self.raft.store();
            state
                .entries
                .extend(tail.entries.range(tail.get_offset(position.index.next())..).cloned());
            state.commit = state.commit.max(self.get_commit().index);
        }
        let mut votes = std::mem::take(&mut self.raft.msgs);
        votes.retain(|message| message.msg_type == MessageType::MsgRequestVoteResponse);
        let is_held = self.commit_hold.is_held;
        *self = Self::new(ReplicaId(self.raft.id as u32), configuration, state);
        self.raft.msgs = votes;
        self.commit_hold.is_held = is_held;
    }

    pub fn list_entries_after(&self, previous: LogPosition) -> Vec<Entry> {
        if !self.has_entry(previous) {
            return Vec::new();
        }
        let context = raft::GetEntriesContext::empty(false);
        let mut entries = self.raft.raft_log.entries(previous.index.0 + 1, None, context);
        entries.iter_mut().flatten().map(take_library_entry).collect()
    }

    pub fn extend_log(&mut self, previous: LogPosition, entries: Vec<Entry>) {
        let Some(term) = entries.last().map(|last| last.term) else { return };
        self.observe_term(term);
        let may_append = self.get_last_position() == previous || self.get_term() == term;
        if !self.is_leader() && !self.is_candidate() && may_append {
            let (commit, indexed_entries) =
                (self.get_commit(), (previous.index.0 + 1..).zip(entries));
            let mut entries = Vec::from_iter(
                indexed_entries.map(|(index, entry)| to_library_entry(index, entry)),
            );
            // The committed entries may have been discarded here, so the last of them is matched instead.
            let committed = entries.extract_if(.., |entry| entry.index <= commit.index.0).last();
            let (index, term) =
                committed.map_or((previous.index.0, previous.term.0), |it| (it.index, it.term));
            self.raft.raft_log.maybe_append(index, term, 0, &entries);
            self.move_entries_to_tail();
        }
    }

    pub fn take_log_append(&mut self) -> Option<LogAppend> {
        if std::mem::take(&mut self.has_unsent_proposals) && self.is_leader() {
            self.list_followers().into_iter().for_each(|id| self.raft.send_append(id));
        }
        let (hard_state, next_index) = (self.get_hard_state(), self.get_last_index().next());
        if self.unwritten_index == next_index && hard_state == self.written_hard_state {
            return None;
        }
        self.written_hard_state = hard_state;
        let first_index = std::mem::replace(&mut self.unwritten_index, next_index);
        let log = &self.raft.raft_log;
        let entries = log.store.entries.range(log.store.get_offset(first_index)..);
        let commit = LogIndex(log.committed);
        Some(LogAppend { hard_state, commit, first_index, entries: entries.cloned().collect() })
    }

    fn move_entries_to_tail(&mut self) {
        let log = &mut self.raft.raft_log;
        let Some(&eraftpb::Entry { index, term, .. }) = log.unstable.entries.last() else { return };
        let first_index = LogIndex(log.unstable.offset);
        let entries = Vec::from_iter(log.unstable.entries.iter_mut().map(take_library_entry));
        log.store.append(first_index, &entries);
        log.stable_entries(index, term);
        self.unwritten_index = self.unwritten_index.min(first_index);
    }

    fn list_followers(&self) -> Vec<u64> {
        let mut followers = Vec::from_iter(self.raft.prs().iter().map(|(id, _)| *id));
        followers.retain(|id| self.is_leader() && *id != self.raft.id);
        followers.sort_unstable();
        followers
    }

    pub fn get_unapplied_append(&self) -> LogAppend {
        let tail = self.raft.store();
        let first_index = tail.applied.index.max(tail.base.index).next();
        let offsets = tail.get_offset(first_index)..tail.get_offset(self.unwritten_index);
        LogAppend {
            hard_state: self.written_hard_state,
            commit: self.get_commit().index,
            first_index,
            entries: tail.entries.range(offsets).cloned().collect(),
        }
    }

    pub fn handle_persisted(&mut self, position: LogPosition) {
        let previous_commit = self.raft.raft_log.committed;
        if position.index < self.unwritten_index {
            self.raft.on_persist_entries(position.index.0, position.term.0);
        }
        self.limit_commit(previous_commit);
        self.report_applied();
    }

    pub fn merge_acceptances(&mut self) {
        let is_acceptance =
            |it: &Message| it.msg_type == MessageType::MsgAppendResponse && !it.reject;
        self.raft.msgs.dedup_by(|later, earlier| {
            let is_implied = is_acceptance(later)
                && is_acceptance(earlier)
                && (later.to, later.term) == (earlier.to, earlier.term)
                && later.index >= earlier.index;
            if is_implied {
                std::mem::swap(later, earlier);
            }
            is_implied
        });
    }

    pub fn drain_outgoing(&mut self) -> impl Iterator<Item = Outgoing> {
        let (is_leader, term) = (self.is_leader(), self.raft.term);
        // The host's gate knows only the current leadership.
        self.raft.msgs.retain(|message| {
            (is_leader && message.term == term)
                || !matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot)
        });
        // `raft-rs` broadcasts in the order of a hash map.
        self.raft.msgs.sort_by_key(|message| message.to);
        let commit = self.raft.raft_log.committed;
        let safe_index = if is_leader { self.get_safe_index() } else { LogIndex(0) };
        let learners = &self.raft.r.raft_log.store.configuration.learners;
        self.raft.msgs.drain(..).map(move |mut library_message| {
            let to = ReplicaId(library_message.to as u32);
            if library_message.msg_type == MessageType::MsgSnapshot {
                return Outgoing::Snapshot { to };
            }
            library_message.commit = commit;
            let mut message = take_library_message(&mut library_message);
            restrict_message(&mut message, learners.contains(&to), safe_index);
            let needs_sync = !matches!(
                message.body,
                RaftBody::Append { .. }
                    | RaftBody::PreVoteRequest { .. }
                    | RaftBody::PreVoteResponse { .. }
            );
            Outgoing::Message { to, message, needs_sync }
        })
    }

    pub fn take_committed_entry(&mut self) -> Option<(LogIndex, Entry)> {
        let index = self.get_applied().index.next();
        if index.0 > self.raft.raft_log.committed {
            return None;
        }
        assert!(index < self.unwritten_index, "entry {index} is not yet written");
        let tail = self.raft.mut_store();
        let entry = tail.entries[tail.get_offset(index)].clone();
        tail.applied = LogPosition { index, term: entry.term };
        self.report_applied();
        Some((index, entry))
    }

    pub fn discard_entries_through(&mut self, index: LogIndex) {
        let index = index.min(LogIndex(self.raft.raft_log.applied));
        if self.raft.store().stored.is_none() {
            self.raft.mut_store().discard_through(index);
        }
    }

    pub fn has_applied_entries(&self) -> bool {
        self.get_log_start() != self.get_applied()
    }

    pub fn get_applied_entries(&self) -> AppliedEntries {
        let tail = self.raft.store();
        let entries = tail.entries.range(..tail.get_offset(tail.applied.index.next()));
        AppliedEntries { base: tail.base, entries: entries.cloned().collect() }
    }

    pub fn restore_applied_entries(&mut self, applied: AppliedEntries) {
        let tail = self.raft.mut_store();
        if applied.get_last_position() == tail.base {
            tail.base = applied.base;
            for entry in applied.entries.into_iter().rev() {
                tail.entry_bytes += entry.data.len();
                tail.entries.push_front(entry);
            }
        }
    }

    fn report_applied(&mut self) {
        let index = self.get_applied().index.0.min(self.raft.raft_log.persisted);
        if index > self.raft.raft_log.applied {
            self.raft.commit_apply(index);
        }
    }

    fn get_progress(&mut self, follower: ReplicaId) -> &mut Progress {
        self.raft.mut_prs().get_mut(follower.0.into()).expect("follower is a member")
    }

    fn step(&mut self, message: Message) {
        let previous_commit = self.raft.raft_log.committed;
        self.raft.step(message).expect("raft-rs refuses only proposals, which are never stepped");
        self.move_entries_to_tail();
        if self.is_leader() && self.raft.vote == self.raft.id {
            self.snapshot_probes.clear();
            self.raft.vote = HardState::WINNER_VOTE.0.into();
            self.commit_hold.unsafe_first_index = Some(self.get_last_index());
        }
        self.limit_commit(previous_commit);
    }

    fn limit_commit(&mut self, previous_commit: u64) {
        self.withhold_unconfirmed_commit();
        self.withhold_unsafe_commit(previous_commit);
    }
}
