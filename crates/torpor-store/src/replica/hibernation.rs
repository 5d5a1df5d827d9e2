//! Dropping an idle replica's Raft group, and building it again.

use thin_vec::ThinVec;
use torpor_proto::raft::Entry;
use torpor_proto::{LogIndex, NodeId, Timestamp};
use torpor_raft::{DurableState, RaftGroup};

use super::{Activity, Awake, FollowerLink, Hibernated, Replica, Role, get_configuration};
use crate::Counter;
use crate::feed::RecentWrites;
use crate::leader_check::Barriers;
use crate::region::{Command, LogItem, RegionRecord};
use crate::txn::Pipeline;
use crate::worker::Context;

impl Replica {
    /// Builds a replica at the store's start. It is hibernated unless it has locks, a merge, or entries
    /// that are not known to be committed.
    pub fn load(
        record: RegionRecord,
        log: Option<DurableState>,
        is_initial_leader: bool,
        context: &mut Context,
    ) -> Self {
        let RegionRecord { replica: id, hard_state, applied, state, reported_epoch } = record;
        let mut replica = Self {
            id,
            state,
            resolved_ts: Timestamp::ZERO,
            reported_epoch,
            role: Role::Follower { claim: None },
            activity: Activity::Hibernated(Hibernated::new(hard_state, applied, 0)),
        };
        if is_initial_leader {
            replica.take_leader_role(applied.index, context);
        }
        if log.is_some() {
            context.regions.dirty.insert(replica.get_region_id());
        }
        let log = log.unwrap_or(DurableState::new(hard_state, applied));
        replica.activity = Activity::Hibernated(Hibernated::new(log.hard_state, log.applied, 0));
        let state = &replica.state;
        if !log.entries.is_empty() || !state.locks.is_empty() || state.merge.is_some() {
            replica.build_group(log, context);
        }
        replica
    }

    pub fn take_leader_role(&mut self, matched_index: LogIndex, context: &mut Context) {
        let followers = self.state.descriptor.list_peers().filter(|peer| peer.replica != self.id);
        let links = followers.map(|peer| FollowerLink::new(peer, matched_index));
        self.role = Role::Leader { links: links.collect() };
        context.regions.leader_count += 1;
        self.schedule_size_report(context);
        self.inherit_deletions(context);
        context.expiries.add_leader(&self.state);
    }

    /// Makes a split's new child the leader of its first term, in which there is no other.
    pub fn start_as_leader(&mut self, context: &mut Context) {
        let applied = self.get_applied();
        let state = DurableState::new(self.get_hard_state(), applied);
        self.take_leader_role(LogIndex(0), context);
        if let Role::Leader { links } = &mut self.role {
            links.iter_mut().for_each(|link| link.is_first_probe_due = true);
        }
        self.build_group(state, context);
        self.query_inherited_locks(context);
        context.output.needs_extra_round = true;
    }

    /// Returns the awake state, after building it if necessary.
    pub fn wake(&mut self, context: &mut Context) -> &mut Awake {
        if let Activity::Hibernated(hibernated) = self.activity {
            context.output.counters.increment(Counter::Wakeups);
            self.detach(context);
            let hard_state = hibernated.get_hard_state();
            let mut state = DurableState::new(hard_state, hibernated.applied);
            if hibernated.list_phase.has_entry() {
                state.entries.push(Entry { term: hard_state.term, data: Default::default() });
            }
            self.build_group(state, context);
        }
        match &mut self.activity {
            Activity::Awake(awake) => awake,
            Activity::Hibernated { .. } => unreachable!("the group was just built"),
        }
    }

    fn build_group(&mut self, state: DurableState, context: &mut Context) {
        let applied_index = state.applied.index;
        let mut group = RaftGroup::new(self.id, get_configuration(&self.state.descriptor), state);
        group.hold_commits(Command::is_irreplaceable);
        let mut empty_prefix = (applied_index, self.get_empty_entry_count());
        match context.stored_logs.find_log(self.get_region_id()) {
            Some(log) if log.get_end() == group.get_tail_base() => {
                group.set_stored_terms(log.list_term_ends());
                empty_prefix = (log.get_start().index, log.get_empty_entry_count());
            }
            _ => context.stored_logs.release_log(self.get_region_id(), &mut context.output),
        }
        let (mut barriers, mut pipeline) = (Barriers::default(), None);
        if let Role::Leader { links } = &mut self.role {
            // Leadership is held only in memory, so this process led the term when it hibernated.
            group.restore_leadership(
                links.iter().map(|link| (link.peer.replica, link.matched_index)),
            );
            for link in links {
                let is_current =
                    std::mem::take(&mut link.is_current) || link.matched_index >= applied_index;
                link.retransmit_at = (!is_current).then_some(context.env.now);
            }
            barriers = Barriers::for_woken_leader(context.env.round_ts, applied_index);
            pipeline = Some(Box::new(Pipeline::new(&self.state, applied_index, context.env.now)));
        }
        self.activity = Activity::Awake(Box::new(Awake {
            group,
            is_touched: false,
            last_active_at: context.env.now,
            log_sequence: 0,
            previous_round_applied_index: applied_index,
            commit_progress: (applied_index, context.env.running_time),
            uncommitted_rounds: Default::default(),
            deferred_transfer: None,
            catch_up: None,
            held_offer: None,
            rejecting_voters: ThinVec::new(),
            empty_entry_count: self.get_empty_entry_count(),
            empty_prefix,
            barriers,
            recent_writes: RecentWrites::new(self.state.summary.newest_commit_ts),
            apply_waiters: Vec::new(),
            deferred_reads: ThinVec::new(),
            is_awaiting_safe_term: false,
            pipeline,
            unknown_peer: None,
            log_only: None,
            next_merge_relay_at: Default::default(),
        }));
        context.regions.awake.insert(self.get_region_id());
        context.regions.dirty.insert(self.get_region_id());
    }

    /// A leader runs it last in a round, so its standing claim is the one that hibernation implies.
    pub fn try_hibernate(&mut self, context: &mut Context) {
        if self.is_past_hibernation_delay(context) && self.is_quiescent(context) {
            context.output.counters.increment(Counter::Hibernations);
            // Otherwise a restart would not know that the last entry is committed, and after an
            // election the replica would have to pull that entry's data again.
            let (region, index) = (self.get_region_id(), self.get_applied().index);
            context.output.log.items.push(LogItem::Applied { region, index });
            self.hibernate(context);
        }
    }

    pub fn is_past_hibernation_delay(&self, context: &Context) -> bool {
        let delay = context.env.config.tuning.hibernation_delay;
        self.get_awake().is_some_and(|awake| context.env.now - awake.last_active_at >= delay)
    }

    fn is_quiescent(&self, context: &Context) -> bool {
        let Some(awake) = self.get_awake() else { return true };
        // A follower that is down does not keep its leader awake.
        let is_follower_settled = |link: &FollowerLink| {
            (link.is_accepting && link.matched_index == awake.group.get_last_index())
                || !context.env.liveness.can_replicate_to(link.peer.store)
                || link.is_creation_deferred
        };
        let has_log_only_follower =
            context.log_only_followers.find_recorded_follower(self.get_region_id()).is_some();
        awake.group.is_idle()
            && awake.group.is_term_safe()
            // Only an awake leader requests and handles the certification that opens the gate.
            && !self.has_gated_follower()
            // A hibernated candidate would forget its candidacy, and ignore the votes.
            && !context.elections.timers.contains(self.get_region_id())
            && !awake.is_touched
            && awake.log_only.is_none()
            && !(has_log_only_follower && awake.group.has_applied_entries())
            && self.state.locks.is_empty()
            && awake.apply_waiters.is_empty()
            && self.state.merge.is_none()
            && !(self.is_leader() && self.state.descriptor.replica_move.is_some())
            && awake.pipeline.as_ref().map_or(!self.is_leader(), |pipeline| pipeline.is_idle())
            && self.get_links().iter().all(is_follower_settled)
    }

    /// Lists the stores whose follower needs an awake leader, for entries or for a claim that it has ignored.
    pub fn list_lagging_stores(&self) -> impl Iterator<Item = NodeId> {
        let links = self.get_links().iter().filter(|link| !link.is_creation_deferred);
        links.filter(|link| self.is_behind(link) || !link.is_accepting).map(|link| link.peer.store)
    }

    /// Lists a hibernated leader under the neighbors that may give it work.
    pub fn index_followers(&self, context: &mut Context) {
        let region = self.get_region_id();
        for store in self.list_lagging_stores() {
            context.sessions.add_lagging_region(store, region);
        }
        if self.has_deferred_follower() {
            context.regions.deferred_creations.insert(region);
        }
        if let Some(link) = self.find_preferred_link() {
            context.sessions.add_displaced_region(link.peer.store, region);
        }
    }

    fn hibernate(&mut self, context: &mut Context) {
        let (region, applied) = (self.get_region_id(), self.get_applied());
        self.index_followers(context);
        let log_end = context.stored_logs.find_log(region).map(|log| log.get_end());
        if log_end != Some(applied) || !self.get_links().iter().any(|link| self.is_behind(link)) {
            context.stored_logs.release_log(region, &mut context.output);
        }
        self.state.locks = ThinVec::new();
        self.activity = Activity::Hibernated(Hibernated::new(
            self.get_hard_state(),
            applied,
            self.get_empty_entry_count(),
        ));
        context.regions.awake.remove(&region);
    }

    /// Logs the unapplied entries again, and returns the record that replaces all older log records.
    pub fn log_unapplied_entries(&self, context: &mut Context) -> RegionRecord {
        let region = self.get_region_id();
        let append = self.get_awake().map(|awake| awake.group.get_unapplied_append());
        if let Some(append) = append.filter(|append| !append.entries.is_empty()) {
            context.output.log.items.push(LogItem::Append { region, append });
        }
        if self.get_list_phase().has_entry() {
            self.log_list_phase(context);
        }
        self.get_record()
    }

    pub fn get_record(&self) -> RegionRecord {
        let (hard_state, applied) = (self.get_hard_state(), self.get_applied());
        RegionRecord {
            replica: self.id,
            hard_state,
            applied,
            state: self.state.clone(),
            reported_epoch: self.reported_epoch,
        }
    }
}
