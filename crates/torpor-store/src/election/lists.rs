//! Elects hibernated regions in lists for each pair of stores, without waking them.
//!
//! Each item is an ordinary Raft message of its region, between two replicas with equal logs, and is sent
//! after the sync of what it reports. So every execution is one of plain Raft. Anything else is refused,
//! and a replica that wakes becomes an ordinary follower with the same vote and log.
//!
//! The empty entry cannot be skipped. The old leader may hold an unreplicated write with an old timestamp.
//! Without a newer entry on a majority it could win again, and commit that below a resolved timestamp.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use torpor_proto::election::{ElectionItem, ElectionList, ElectionStep};
use torpor_proto::raft::{Entry, LogPosition, WonElection};
use torpor_proto::region::Peer;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, RegionId, Term};
use torpor_raft::{HardState, LogAppend};

use super::held_acceptances::{Acceptance, HeldAcceptances};
use super::timers::TimerKind;
use super::view::Trigger;
use crate::Counter;
use crate::internal::ControlEvent;
use crate::region::LogItem;
use crate::replica::{Activity, Hibernated, Replica, Role};
use crate::worker::{Context, Worker};

/// A hibernated replica's part in the election of its current term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ListPhase {
    #[default]
    Idle,
    Candidate,
    /// It has won and logged the empty entry. It leads only once that is committed, because a hibernated
    /// leader confirms reads and timestamps.
    Elected,
    /// It has logged the empty entry, and must not count it as applied: another leader can replace it.
    Appended,
}

impl ListPhase {
    pub fn has_entry(self) -> bool {
        matches!(self, Self::Elected | Self::Appended)
    }
}

/// Returns whether `later` is the first entry of the term after that of `earlier`, and so is empty. Both must be
/// committed. A disaster recovery also takes one index, but it skips many terms.
fn is_next_election(earlier: LogPosition, later: LogPosition) -> bool {
    later.index == earlier.index.next() && later.term.0 == earlier.term.0 + 1
}

#[derive(Default)]
pub(super) struct Lists {
    outgoing: BTreeMap<(NodeId, ElectionStep), Vec<ElectionItem>>,
    /// Each with its deadline, in ascending order.
    hand_overs: VecDeque<(MonotonicTime, RegionId)>,
    held_acceptances: HeldAcceptances,
}

impl Context {
    pub(crate) fn send_election_lists(&mut self) {
        for ((to, step), items) in mem::take(&mut self.elections.lists.outgoing) {
            let list = ElectionList { step, items };
            let event = ControlEvent::SendElections { to, list };
            match step {
                ElectionStep::RequestPreVote | ElectionStep::GrantPreVote => {
                    self.output.send_to_control(event)
                }
                _ => self.output.send_to_control_after_sync(event),
            }
        }
    }

    fn add_election_item(&mut self, to: NodeId, step: ElectionStep, item: ElectionItem) {
        self.output.counters.increment(Counter::RegionMessages);
        self.elections.lists.outgoing.entry((to, step)).or_default().push(item);
    }
}

impl Worker {
    pub(crate) fn handle_election_list(&mut self, store: NodeId, list: &ElectionList) {
        let is_vote_request =
            matches!(list.step, ElectionStep::RequestPreVote | ElectionStep::RequestVote { .. });
        if list.step == ElectionStep::RequestPreVote {
            let context = &mut self.context;
            context.elections.timers.yield_until =
                context.env.now + context.env.config.tuning.election_duration;
        }
        self.visit_prefetched(
            &list.items,
            |item| item.region,
            |worker, &item| {
                let (context, from) = (&mut worker.context, Peer { replica: item.from, store });
                let mut replica = worker.replicas.get_mut(&item.region).filter(|replica| {
                    replica.id == item.to && replica.state.descriptor.voters.contains(&from)
                });
                if replica
                    .as_ref()
                    .is_some_and(|it| it.is_item_obsolete(store, list.step, item, context))
                {
                    return;
                }
                if list.step == ElectionStep::RequestPreVote
                    && let Some(replica) = &mut replica
                {
                    replica.apply_missed_election(item.last, context);
                    if replica.take_turn_of_outdated_candidate(item.last, context) {
                        return;
                    }
                }
                // A follower can stay awake for a feed's backlog, long after its leader has hibernated.
                if list.step == ElectionStep::HandOver
                    && let Some(follower) = replica.as_mut().filter(|it| !it.is_leader())
                {
                    follower.try_hibernate(context);
                }
                let answer =
                    replica.and_then(|it| it.handle_election_item(from, list.step, item, context));
                if let Some(step) = answer.or(is_vote_request.then_some(ElectionStep::RefuseVote)) {
                    context.add_election_item(
                        store,
                        step,
                        ElectionItem { from: item.to, to: item.from, ..item },
                    );
                }
            },
        );
    }

    pub(crate) fn finish_certified_elections(&mut self, sequence: u64) {
        let held = &mut self.context.elections.lists.held_acceptances;
        for (region, Acceptance { voter, term, .. }) in held.take_certified(sequence) {
            if let Some(replica) = self.replicas.get_mut(&region)
                && (replica.get_term(), replica.get_list_phase()) == (term, ListPhase::Elected)
                && replica.get_claim().is_none()
                && replica.can_use_lists(&self.context)
            {
                replica.lead_hibernated(voter, &mut self.context);
            }
        }
    }

    /// Once a round: a preferred leader that has not taken over gets no leadership for a while.
    pub(crate) fn check_hand_overs(&mut self) {
        let context = &mut self.context;
        let hand_overs = &mut context.elections.lists.hand_overs;
        while let Some((_, region)) =
            hand_overs.pop_front_if(|(deadline, _)| *deadline <= context.env.now)
        {
            if let Some(replica) = self.replicas.get(&region).filter(|it| it.is_leader())
                && let Some(link) = replica.find_preferred_link()
            {
                context.sessions.add_displaced_region(link.peer.store, region);
                context
                    .sessions
                    .delay_returns(link.peer.store, context.env.config.tuning.leader_return_delay);
            }
        }
    }
}

impl Replica {
    fn can_use_lists(&self, context: &Context) -> bool {
        let descriptor = &self.state.descriptor;
        self.get_awake().is_none()
            && descriptor.voters.len() == 3
            && descriptor.replica_move.is_none()
            && !context.pulls.contains(descriptor.id)
            && context.env.vote_floors.admits_candidate(descriptor.id, self.get_applied())
    }

    /// All listed elections from one position have the same term, the next one. Safety rests on that: a
    /// voter compares only its applied position, and would drop its listed entry for a higher term.
    pub(super) fn can_campaign_in_list(&self, context: &Context) -> bool {
        let applied = self.get_applied();
        self.can_use_lists(context)
            && self.get_term() == applied.term
            && self.get_claim().and_then(|claim| claim.get_last_index()) <= Some(applied.index)
    }

    /// Asks both voters, since the checks may not show yet that one is slow.
    pub(super) fn take_turn_in_list(&mut self, context: &mut Context) {
        self.start_list_timer(context);
        context.output.counters.increment(Counter::Campaigns);
        self.broadcast_election_item(ElectionStep::RequestPreVote, context);
    }

    /// Lets a replica that has missed only one election vote in a list. A candidate has applied `last`, and
    /// the first entry of a term is applied only once no old disk can lose it.
    fn apply_missed_election(&mut self, last: LogPosition, context: &mut Context) {
        let hard_state = HardState { term: last.term, vote: None };
        if self.can_use_lists(context)
            && is_next_election(self.get_applied(), last)
            && self.get_hard_state() <= hard_state
        {
            if self.get_term() < last.term {
                self.step_down_for_term(last.term, context);
            }
            self.apply_empty_entries(last, context);
        }
    }

    /// Returns whether this replica campaigns instead of a candidate that has missed only one election. Its
    /// pre-vote brings that one up to date, while a refusal would wake both.
    fn take_turn_of_outdated_candidate(
        &mut self,
        last: LogPosition,
        context: &mut Context,
    ) -> bool {
        let is_taken = is_next_election(last, self.get_applied())
            && self.can_campaign_in_list(context)
            && self.needs_campaign(Trigger::Timeout, context);
        if is_taken && !context.elections.timers.is_required(self.get_region_id()) {
            self.take_turn_in_list(context);
        }
        is_taken
    }

    /// Returns whether this hibernated replica knows only the term of a later election.
    pub(super) fn has_missed_election(&self) -> bool {
        self.get_awake().is_none()
            && self.get_hard_state().vote.is_none()
            && self.get_term() > self.get_applied().term
    }

    /// An ordinary campaign follows. It waits long, since it would wake every region of a late list.
    /// A step also gets the time that the previous one has taken, which shows how busy both stores are.
    fn start_list_timer(&self, context: &mut Context) {
        let timeout = context.env.config.tuning.get_response_timeout();
        let mut deadline = context.env.now + timeout + self.get_load_allowance(context);
        if let Some(previous) =
            context.elections.timers.find_required_deadline(self.get_region_id())
        {
            deadline = deadline + (deadline - previous).min(timeout);
        }
        context.elections.timers.schedule(
            self.get_region_id(),
            deadline,
            TimerKind::Campaigning,
            Trigger::Required,
        );
    }

    fn campaign_in_list(&mut self, voter: Peer, is_transfer: bool, context: &mut Context) {
        let hard_state = HardState { term: Term(self.get_term().0 + 1), vote: Some(self.id) };
        self.enter_list_phase(ListPhase::Candidate, hard_state, context);
        self.start_list_timer(context);
        self.send_election_item(voter, ElectionStep::RequestVote { is_transfer }, context);
    }

    /// Asks the preferred leader to take over. Returns `false` if that needs an awake leader.
    pub(crate) fn hand_over_in_list(&mut self, context: &mut Context) -> bool {
        let link =
            self.find_preferred_link().filter(|link| link.is_accepting && !self.is_behind(link));
        let Some(link) = link.filter(|_| self.can_use_lists(context)) else { return false };
        context.output.counters.increment(Counter::Transfers);
        let deadline = context.env.now + context.env.config.tuning.get_response_timeout();
        context.elections.lists.hand_overs.push_back((deadline, self.get_region_id()));
        self.send_election_item(link.peer, ElectionStep::HandOver, context);
        true
    }

    fn broadcast_election_item(&self, step: ElectionStep, context: &mut Context) {
        for &voter in self.state.descriptor.voters.iter() {
            if context.env.liveness.can_replicate_to(voter.store) {
                self.send_election_item(voter, step, context);
            }
        }
    }

    fn send_election_item(&self, to: Peer, step: ElectionStep, context: &mut Context) {
        let (region, term, last) = (self.get_region_id(), self.get_term(), self.get_applied());
        context.add_election_item(
            to.store,
            step,
            ElectionItem { region, from: self.id, to: to.replica, term, last },
        );
    }

    /// Returns whether `item` was delayed beyond the end of its election. Only a pre-vote can also come
    /// from a live store that has missed the later term.
    fn is_item_obsolete(
        &self,
        from: NodeId,
        step: ElectionStep,
        item: ElectionItem,
        context: &Context,
    ) -> bool {
        let applied = self.get_applied();
        match step {
            ElectionStep::RequestPreVote => {
                item.last.index < applied.index && context.env.liveness.is_silent(from)
            }
            ElectionStep::RequestVote { .. } => item.term <= applied.term,
            _ => false,
        }
    }

    /// Returns the step of the answer, if there is one. `from` is another voter.
    fn handle_election_item(
        &mut self,
        from: Peer,
        step: ElectionStep,
        item: ElectionItem,
        context: &mut Context,
    ) -> Option<ElectionStep> {
        let ElectionItem { term, last, .. } = item;
        if !self.can_use_lists(context) || last != self.get_applied() {
            if step == (ElectionStep::RequestVote { is_transfer: true }) && self.is_leader() {
                // A write has overtaken the hand-over. The successor's term ends this leadership anyway.
                self.update_group(context, |group| group.observe_term(term));
            }
            return None;
        }
        let phase = (term == self.get_term()).then_some(self.get_list_phase());
        let is_campaigning = phase.is_some() && context.elections.timers.is_required(item.region);
        match step {
            ElectionStep::HandOver if phase.is_some() && self.can_campaign_in_list(context) => {
                self.campaign_in_list(from, true, context);
            }
            ElectionStep::RequestPreVote
                if term >= self.get_term() && !self.has_trusted_leader(last, context) =>
            {
                self.yield_to_candidate(from, context);
                return Some(ElectionStep::GrantPreVote);
            }
            // The first voter may have a slow disk, which a pre-vote does not show.
            ElectionStep::GrantPreVote if self.get_list_phase() == ListPhase::Candidate => {
                self.send_election_item(
                    from,
                    ElectionStep::RequestVote { is_transfer: false },
                    context,
                );
            }
            ElectionStep::GrantPreVote
                if is_campaigning
                    && self.can_campaign_in_list(context)
                    && !self.has_trusted_leader(last, context) =>
            {
                self.campaign_in_list(from, false, context);
            }
            ElectionStep::RequestVote { is_transfer }
                if term > self.get_term()
                    && (is_transfer || !self.has_trusted_leader(last, context)) =>
            {
                let hard_state = HardState { term, vote: Some(from.replica) };
                self.vote_hibernated(ListPhase::Idle, hard_state, context);
                return Some(ElectionStep::GrantVote);
            }
            // The other voter has granted its vote, and has until the timeout to accept the entry.
            ElectionStep::RefuseVote if self.is_listed_append_pending(context) => {}
            ElectionStep::RefuseVote
                if is_campaigning
                    && (phase == Some(ListPhase::Candidate)
                        || self.choose_voter(context) == Some(from.store)) =>
            {
                context.elections.timers.require_campaign(self.get_region_id(), context.env.now);
            }
            // The fitter voter has one turn to grant the pre-vote. Its refusal would wait for its disk.
            ElectionStep::RefuseVote
                if is_campaigning
                    && phase == Some(ListPhase::Idle)
                    && !context.elections.timers.has_large_backlog() =>
            {
                let deadline = context.env.now + self.get_turn_duration(context);
                context.elections.timers.require_campaign(item.region, deadline);
            }
            ElectionStep::GrantVote if phase == Some(ListPhase::Candidate) => {
                let hard_state = HardState { term, vote: Some(HardState::WINNER_VOTE) };
                self.enter_list_phase(ListPhase::Elected, hard_state, context);
                // The other voter's refusal may have made the timer due.
                self.start_list_timer(context);
                self.broadcast_election_item(ElectionStep::Append, context);
            }
            ElectionStep::Append
                if self.admit_leader(from, WonElection { term, last: Some(last) }, context)
                    && self.get_awake().is_none() =>
            {
                self.vote_hibernated(ListPhase::Appended, self.get_hard_state(), context);
                return Some(ElectionStep::AcceptAppend);
            }
            ElectionStep::AcceptAppend
                if phase == Some(ListPhase::Elected) && self.get_claim().is_none() =>
            {
                let sequence = context.output.held_replies.request_store_certification(from.store);
                let acceptance = Acceptance { voter: from, term, sequence };
                let held = &mut context.elections.lists.held_acceptances;
                if let Some(voter) = held.add_acceptance(item.region, acceptance) {
                    self.lead_hibernated(voter, context);
                }
            }
            _ => {}
        }
        None
    }

    pub(crate) fn step_down_for_term(&mut self, term: Term, context: &mut Context) {
        self.enter_list_phase(ListPhase::Idle, HardState { term, vote: None }, context);
        self.postpone_campaign(context.env.config.tuning.election_duration, context);
    }

    /// Supports another replica in `hard_state.term`, and gives it time to claim this one.
    pub(crate) fn vote_hibernated(
        &mut self,
        phase: ListPhase,
        hard_state: HardState,
        context: &mut Context,
    ) {
        self.enter_list_phase(phase, hard_state, context);
        self.postpone_campaign(
            context.env.config.tuning.get_response_timeout() + self.get_load_allowance(context),
            context,
        );
    }

    fn enter_list_phase(&mut self, phase: ListPhase, hard_state: HardState, context: &mut Context) {
        if self.is_leader() {
            self.step_down_hibernated(context);
        }
        if self.get_claim().is_some_and(|claim| claim.term < hard_state.term) {
            self.revoke_claim(hard_state.term, context);
        }
        let mut hibernated =
            Hibernated::new(hard_state, self.get_applied(), self.get_empty_entry_count());
        hibernated.list_phase = phase;
        self.activity = Activity::Hibernated(hibernated);
        self.log_list_phase(context);
    }

    pub(crate) fn log_list_phase(&self, context: &mut Context) {
        let commit = self.get_applied().index;
        self.log_empty_entries(
            self.get_hard_state(),
            self.get_list_phase().has_entry().into(),
            commit,
            context,
        );
    }

    /// The region stays dirty, or a checkpoint would truncate the log without its vote or entry.
    fn log_empty_entries(
        &self,
        hard_state: HardState,
        count: u64,
        commit: LogIndex,
        context: &mut Context,
    ) {
        let (region, first_index) = (self.get_region_id(), self.get_applied().index.next());
        let entries = smallvec::smallvec![Entry { term: hard_state.term, data: Default::default() }; count as usize];
        let append = LogAppend { hard_state, commit, first_index, entries };
        context.output.log.items.push(LogItem::Append { region, append });
        context.regions.dirty.insert(region);
    }

    /// Applies the committed entries up to `commit` on a hibernated replica. The caller knows that all
    /// of them are empty, from a leader whose term is `commit.term` and not below this replica's.
    ///
    /// They are logged with that term even if some are older. Only the last one's term is ever compared.
    pub(crate) fn apply_empty_entries(&mut self, commit: LogPosition, context: &mut Context) {
        self.detach(context);
        let hard_state = self.get_hard_state().max(HardState { term: commit.term, vote: None });
        let count = commit.index.0 - self.get_applied().index.0;
        self.log_empty_entries(hard_state, count, commit.index, context);
        let empty_entry_count = self.get_empty_entry_count().saturating_add(count as u8);
        self.activity =
            Activity::Hibernated(Hibernated::new(hard_state, commit, empty_entry_count));
    }

    /// Returns the position of the empty entry that this replica has logged and not applied.
    pub(crate) fn find_listed_entry(&self) -> Option<LogPosition> {
        let index = self.get_applied().index.next();
        self.get_list_phase().has_entry().then(|| LogPosition { index, term: self.get_term() })
    }

    pub(crate) fn get_last_position(&self) -> LogPosition {
        let last = self.get_awake().map(|awake| awake.group.get_last_position());
        last.or_else(|| self.find_listed_entry()).unwrap_or(self.get_applied())
    }

    fn lead_hibernated(&mut self, voter: Peer, context: &mut Context) {
        let commit = self.find_listed_entry().expect("an elected replica has its entry");
        let election_position = self.get_applied();
        self.apply_empty_entries(commit, context);
        self.win_election(election_position, context);
        let Role::Leader { links } = &mut self.role else {
            unreachable!("the replica has just won")
        };
        links
            .iter_mut()
            .filter(|link| link.peer == voter)
            .for_each(|it| it.matched_index = commit.index);
        self.index_followers(context);
        for link in self.get_links() {
            self.announce_claim(link.peer.store, context);
            context.sessions.delay_catch_up(link.peer.store, self.get_region_id());
        }
    }
}
