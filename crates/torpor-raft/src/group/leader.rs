//! How a leader appends entries, sends them, and handles its followers' answers.

use smallvec::SmallVec;
use torpor_proto::raft::{EntryData, LogPosition};
use torpor_proto::{LogIndex, ReplicaId, Term};

use super::commit::UnconfirmedEntry;
use super::{RaftGroup, Role};
use crate::log::{Log, Selection};
use crate::outbox::{Content, Outbox};
use crate::progress::Progress;
use crate::{AppliedEntries, HardState};

/// Up to this size, sending entries again costs less than asking whether they were lost.
const MAX_UNPROBED_BYTES: usize = 1024;
const MAX_SNAPSHOT_PROBES: usize = 64;

#[derive(Default)]
pub(super) struct Leadership {
    /// In the order of their IDs.
    followers: SmallVec<[Progress; 2]>,
    /// The commit index without the hold.
    pub majority_index: LogIndex,
    pub unconfirmed_entry: Option<Box<UnconfirmedEntry>>,
    /// The end of the log at the election.
    inherited_index: LogIndex,
    /// The unanswered probes of followers that awaited a snapshot, the oldest first.
    snapshot_probes: Vec<(ReplicaId, LogIndex)>,
}

impl Leadership {
    fn find_progress(&mut self, follower: ReplicaId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|progress| progress.get_id() == follower)
    }

    fn get_progress(&mut self, follower: ReplicaId) -> &mut Progress {
        self.find_progress(follower).unwrap_or_else(|| panic!("replica {follower} is no follower"))
    }

    /// Returns whether a rejection at `index` answers a probe that the snapshot's last chunk has overtaken. It does not
    /// show that the entries in flight are lost. After a real loss, the rejection of the next probe counts.
    fn take_overtaken_probe(&mut self, follower: ReplicaId, index: LogIndex) -> bool {
        let probes = self.snapshot_probes.extract_if(.., |probe| *probe == (follower, index));
        probes.count() > 0 && self.find_progress(follower).is_some_and(|it| it.is_replicating())
    }
}

/// The parts of a leader that sending needs.
struct Sender<'a> {
    term: Term,
    log: &'a mut Log,
    outbox: &'a mut Outbox,
    /// The stored entries that the host has just read.
    loaded: Option<&'a AppliedEntries>,
}

impl Sender<'_> {
    /// Sends the next entries, an empty append if there is none, or a snapshot if they are discarded.
    fn send_append(&mut self, progress: &mut Progress) {
        if progress.is_paused() {
            return;
        }
        match self.log.select_entries(progress.get_next_index(), self.loaded) {
            Selection::Discarded if progress.is_active() => {
                progress.await_snapshot(self.log.get_applied().index);
                self.outbox.push(progress.get_id(), self.term, Content::Snapshot);
            }
            selection => _ = self.send_selection(progress, selection),
        }
    }

    /// Sends one append if there are entries for it, and returns whether it did.
    fn send_entries(&mut self, progress: &mut Progress) -> bool {
        if progress.get_next_index() > self.log.get_last_index() || progress.is_paused() {
            return false;
        }
        let selection = self.log.select_entries(progress.get_next_index(), self.loaded);
        self.send_selection(progress, selection)
    }

    fn send_selection(&mut self, progress: &mut Progress, selection: Selection) -> bool {
        let get_previous = || self.log.get_position(LogIndex(progress.get_next_index().0 - 1));
        let (entry_count, content) = match selection {
            Selection::InMemory(entry_count) => {
                (entry_count, Content::Append { previous: get_previous(), entry_count })
            }
            Selection::Loaded(entries) => {
                let (previous, entries) = (get_previous(), entries.into_boxed_slice());
                (entries.len(), Content::DetachedAppend { previous, entries })
            }
            Selection::Delayed | Selection::Discarded => return false,
        };
        progress.record_append(entry_count);
        self.outbox.push(progress.get_id(), self.term, content);
        true
    }

    fn retransmit(&mut self, progress: &mut Progress) {
        progress.start_probing(false);
        progress.mark_active();
        self.send_append(progress);
    }
}

impl RaftGroup {
    fn borrow_leader(&mut self) -> Option<(&mut Leadership, Sender<'_>)> {
        let Self { role: Role::Leader(leadership), hard_state, log, outbox, .. } = self else {
            return None;
        };
        Some((leadership, Sender { term: hard_state.term, log, outbox, loaded: None }))
    }

    pub(super) fn become_leader(&mut self) {
        let (inherited_index, persisted) = (self.get_last_index(), self.log.get_persisted_index());
        assert_eq!(inherited_index, persisted, "a vote request left before the log's sync");
        let members = self.configuration.list_other_members(self.id).into_iter();
        let followers = members.map(|id| Progress::new(id, inherited_index.next())).collect();
        self.role = Role::Leader(Leadership { followers, inherited_index, ..Default::default() });
        self.hard_state.vote = Some(HardState::WINNER_VOTE);
        self.log.push_entry(self.get_term(), EntryData::default());
        self.commit_hold.start_term(self.get_last_index());
        self.broadcast_append();
    }

    /// Makes a new group the leader of its term again. The caller guarantees that this process led
    /// that term, was [idle](Self::is_idle) when it dropped the group, and had these `matched`
    /// indexes. A restarted process may have lost entries that it sent, so it must never call this.
    pub fn restore_leadership(&mut self, matched: impl IntoIterator<Item = (ReplicaId, LogIndex)>) {
        let last_index = self.get_last_index();
        let members = self.configuration.list_other_members(self.id).into_iter();
        let followers = members.map(|id| Progress::new(id, last_index.next())).collect();
        let mut leadership = Leadership { followers, ..Default::default() };
        for (follower, index) in matched {
            *leadership.get_progress(follower) = Progress::restore(follower, index, last_index);
        }
        self.role = Role::Leader(leadership);
        self.advance_commit(None);
    }

    /// On a leader, returns the last index that `replica` has confirmed as durable. Otherwise returns 0.
    pub fn get_matched_index(&self, replica: ReplicaId) -> LogIndex {
        let Role::Leader(leadership) = &self.role else { return LogIndex(0) };
        if replica == self.id {
            return self.log.get_persisted_index();
        }
        let progress = leadership.followers.iter().find(|progress| progress.get_id() == replica);
        progress.map_or(LogIndex(0), Progress::get_matched_index)
    }

    /// Appends an entry on the leader, and returns its index.
    pub fn propose(&mut self, data: EntryData) -> LogIndex {
        assert!(self.is_leader(), "replica {} proposed, and is not the leader", self.id);
        self.log.push_entry(self.get_term(), data);
        self.has_unsent_proposals = true;
        self.get_last_index()
    }

    /// Returns whether this leader's last entry is at `index`, of its own term, durable and uncommitted.
    pub fn can_withdraw_entry(&self, index: LogIndex) -> bool {
        self.is_leader()
            && self.get_last_position() == LogPosition { index, term: self.get_term() }
            && self.log.get_persisted_index() == index
            && self.get_majority_index() < index
    }

    /// Drops that entry and steps down. No other leader has counted this copy, so this equals a crash
    /// before its sync. Until it is overwritten a restart brings it back, like a delayed append.
    pub fn withdraw_entry(&mut self, index: LogIndex) {
        assert!(self.can_withdraw_entry(index), "entry {index} may be committed");
        self.log.truncate_from(index);
        self.step_down();
    }

    pub(super) fn broadcast_append(&mut self) {
        if let Some((leadership, mut sender)) = self.borrow_leader() {
            leadership.followers.iter_mut().for_each(|progress| sender.send_append(progress));
        }
    }

    /// The followers of a new leader learn at once that its inherited entries are committed. Any later commit
    /// travels with the next append, or in the host's notice.
    fn announce_inherited_commit(&mut self) {
        if matches!(&self.role, Role::Leader(it) if it.inherited_index > self.get_applied().index) {
            self.broadcast_append();
        }
    }

    pub(super) fn handle_leader_sync(&mut self) {
        let quorum_index = self.find_quorum_index();
        if quorum_index.is_some() {
            self.announce_inherited_commit();
        }
        self.advance_commit(quorum_index);
    }

    pub(super) fn handle_acceptance(&mut self, from: ReplicaId, term: Term, index: LogIndex) {
        let is_current = self.enter_term(term);
        let Some((leadership, mut sender)) = self.borrow_leader().filter(|_| is_current) else {
            return;
        };
        leadership.snapshot_probes.retain(|probe| probe.0 != from || probe.1 > index);
        let (start_index, last_index) = (sender.log.get_start().index, sender.log.get_last_index());
        // Only a follower whose log has diverged accepts more than the leader has.
        let Some(progress) = leadership.find_progress(from).filter(|_| index <= last_index) else {
            return;
        };
        if (start_index..last_index).contains(&index) && progress.resume_after(index) {
            sender.send_append(progress);
        }
        let was_paused = progress.is_paused();
        if !progress.record_acceptance(index) {
            return;
        }
        let quorum_index = self.find_quorum_index();
        if quorum_index.is_some() {
            self.announce_inherited_commit();
        }
        if let Some((leadership, mut sender)) = self.borrow_leader() {
            let progress = leadership.get_progress(from);
            if was_paused && quorum_index.is_none() {
                sender.send_append(progress);
            }
            while sender.send_entries(progress) {}
        }
        self.advance_commit(quorum_index);
    }

    /// `hint` is the follower's last position that can be in this log.
    pub(super) fn handle_rejection(
        &mut self,
        from: ReplicaId,
        term: Term,
        index: LogIndex,
        hint: LogPosition,
    ) {
        if self.enter_term(term)
            && let Some((leadership, mut sender)) = self.borrow_leader()
            && !leadership.take_overtaken_probe(from, index)
            && let Some(progress) = leadership.find_progress(from)
        {
            let has_term = hint.term > Term(0);
            let possible_match = if has_term { sender.log.find_possible_match(hint) } else { hint };
            if progress.record_rejection(index, possible_match.index) {
                sender.send_append(progress);
            }
        }
    }

    /// On the leader, follows a change of the members. A majority of the new voters may hold more entries.
    pub(super) fn update_followers(&mut self) {
        let (members, last_index) =
            (self.configuration.list_other_members(self.id), self.get_last_index());
        let Role::Leader(Leadership { followers, .. }) = &mut self.role else { return };
        followers.retain(|progress| members.contains(&progress.get_id()));
        for member in members {
            if let Err(offset) = followers.binary_search_by_key(&member, Progress::get_id) {
                followers.insert(offset, Progress::new(member, last_index));
                followers[offset].mark_active();
            }
        }
        let is_voter = self.configuration.has_voter(self.id);
        let quorum_index = self.find_quorum_index().filter(|_| is_voter);
        if quorum_index.is_some() {
            self.broadcast_append();
        } else if let Some((leadership, mut sender)) = self.borrow_leader().filter(|_| is_voter) {
            leadership.followers.iter_mut().for_each(|it| _ = sender.send_entries(it));
        }
        self.advance_commit(quorum_index);
    }

    /// On the leader, assumes that everything in flight to `follower` was lost, and probes it.
    pub fn retransmit(&mut self, follower: ReplicaId) {
        if let Some((leadership, mut sender)) = self.borrow_leader() {
            sender.retransmit(leadership.get_progress(follower));
        }
    }

    /// Is [`Self::retransmit`] for entries that may be slow instead of lost. If they are large, it sends
    /// an empty append behind them, whose answer tells which.
    pub fn retransmit_if_lost(&mut self, follower: ReplicaId) {
        let Some((leadership, mut sender)) = self.borrow_leader() else { return };
        let progress = leadership.get_progress(follower);
        let awaits_snapshot = progress.is_awaiting_snapshot();
        if awaits_snapshot {
            progress.start_probing(true);
        }
        let probe = (follower, LogIndex(progress.get_next_index().0 - 1));
        if sender.log.exceeds_bytes(progress.get_unanswered_index(), MAX_UNPROBED_BYTES) {
            sender.send_selection(progress, Selection::InMemory(0));
        } else {
            sender.retransmit(progress);
            // An empty probe does not pause, and the next proposal would be sent in vain.
            if awaits_snapshot && !progress.is_paused() {
                progress.start_probing(true);
            }
        }
        if awaits_snapshot {
            if leadership.snapshot_probes.len() == MAX_SNAPSHOT_PROBES {
                leadership.snapshot_probes.remove(0);
            }
            leadership.snapshot_probes.push(probe);
        }
    }

    /// On the leader, stops sending to `follower` until it responds or [`Self::retransmit`] runs.
    pub fn pause_replication(&mut self, follower: ReplicaId) {
        if let Role::Leader(leadership) = &mut self.role {
            leadership.get_progress(follower).start_probing(true);
        }
    }

    /// Until the next call, the leader sends about `bytes` of the entries up to `index`.
    pub fn limit_catch_up(&mut self, index: LogIndex, bytes: usize) {
        self.log.limit_catch_up(index, bytes);
    }

    /// On the leader, sends what [`Self::limit_catch_up`] has held back from `follower`.
    pub fn continue_catch_up(&mut self, follower: ReplicaId) {
        if let Some((leadership, mut sender)) = self.borrow_leader() {
            sender.send_append(leadership.get_progress(follower));
        }
    }

    /// Answers the read request: a leader sends `loaded` to the followers that wait for it.
    pub fn send_loaded_entries(&mut self, loaded: AppliedEntries) {
        self.log.clear_read_request();
        let Some((leadership, sender)) = self.borrow_leader() else { return };
        let mut sender = Sender { loaded: Some(&loaded), ..sender };
        if !sender.log.has_stored_entries() {
            return;
        }
        for progress in &mut leadership.followers {
            let mut index = progress.get_next_index();
            let mut is_waiting = index <= sender.log.get_base().index;
            // The last step requests the next entries, also for a follower whose request was replaced.
            while is_waiting {
                sender.send_append(progress);
                is_waiting =
                    progress.get_next_index() > index && !loaded.get_entries_from(index).is_empty();
                index = progress.get_next_index();
            }
        }
    }
}
