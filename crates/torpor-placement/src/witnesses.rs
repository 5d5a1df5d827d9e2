//! Keeps the members' witness sets equal to the stores that run, so that a failed store counts in no quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_proto::region::{RegionAction, RegionCommand};
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::{LogIndex, NodeId, codec};
use torpor_raft::RaftGroup;
use torpor_witness::{WitnessSet, WitnessSets, ZoneId};

use crate::clock::RunningTime;
use crate::directory::{NodeRecord, StoreState};
use crate::scheduler::Context;
use crate::state::{Command, State};

/// Each check visits every store.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// After an outage, the stores of a zone report one by one. The first must not become its only witness.
const REMOVAL_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WitnessChange {
    /// Their entry was safe when this one was proposed.
    previous: Arc<WitnessSets>,
    pub sets: Arc<WitnessSets>,
}

impl WitnessChange {
    /// Includes the entries that are not applied.
    pub fn find_latest(raft: &RaftGroup, state: &State) -> Self {
        let entries = raft.get_unapplied_append().entries;
        let unapplied_change =
            entries.iter().rev().find_map(|entry| match codec::decode(&entry.data) {
                Ok(Command::ChangeWitnesses(change)) => Some(change),
                _ => None,
            });
        unapplied_change.unwrap_or_else(|| state.witnesses.clone())
    }

    /// No old disk can lose the join of a node up to the result.
    pub fn get_safe_node_id(&self) -> NodeId {
        self.previous.last_node
    }

    /// A store gets replicas only once stores of two zones know of it. Otherwise an old disk could be
    /// registered by every store that it knows of, but not by the one that has seen its last stamp.
    pub fn allows_command(&self, command: &RegionCommand) -> bool {
        match command.action {
            RegionAction::Move { to, .. } => Some(to) <= self.sets.current.find_last_store(),
            _ => true,
        }
    }
}

/// The leader's part, for one term.
pub(crate) struct WitnessPlanner {
    /// The latest in the leader's log, which ends it by `change_index`.
    change: WitnessChange,
    change_index: LogIndex,
    published_epoch: WitnessEpoch,
    certified_epoch: WitnessEpoch,
    /// The newest epoch that each other member has logged.
    logged_epochs: BTreeMap<NodeId, WitnessEpoch>,
    check_time: RunningTime,
    /// When each failed witness leaves the set. Its delay began when another store of its zone ran.
    removal_times: BTreeMap<NodeId, RunningTime>,
}

impl WitnessPlanner {
    /// `raft` has just won its election.
    pub fn new(raft: &RaftGroup, state: &State) -> Self {
        Self {
            change: WitnessChange::find_latest(raft, state),
            change_index: raft.get_last_index(),
            published_epoch: WitnessEpoch::default(),
            certified_epoch: WitnessEpoch::default(),
            logged_epochs: BTreeMap::new(),
            check_time: RunningTime::ZERO,
            removal_times: BTreeMap::new(),
        }
    }

    /// Returns whether a certification in `epoch` counts. A member may already have started on the answers
    /// of the latest sets, which share a quorum only with those before them.
    pub fn accept_certification(&mut self, epoch: WitnessEpoch) -> bool {
        if epoch > self.certified_epoch {
            (self.certified_epoch, self.check_time) = (epoch, RunningTime::ZERO);
        }
        epoch >= self.change.previous.epoch
    }

    pub fn record_logged_sets(&mut self, member: NodeId, epoch: WitnessEpoch) {
        let logged_epoch = self.logged_epochs.entry(member).or_default();
        *logged_epoch = epoch.max(*logged_epoch);
    }

    fn is_change_logged_by_every_member(&self, context: &Context) -> bool {
        let membership = context.directory.membership;
        // A learner is included, since its answer counts as soon as its predecessor has left.
        let is_successor = |member| membership.replacement.is_some_and(|it| it.to == member);
        let mut others = (membership.list_members()).filter(|it| {
            *it != context.config.id && (membership.can_lead(*it) || is_successor(*it))
        });
        others.all(|member| self.logged_epochs.get(&member) >= Some(&self.change.sets.epoch))
    }

    /// Returns whether the replaced set has yet to learn of a change, even if every member has its entry.
    pub fn needs_certification(&self) -> bool {
        self.change.sets.incoming.is_some() && self.certified_epoch < self.change.sets.epoch
    }

    /// Proposes the next change if one is due. Returns the sets that the witnesses may now learn of.
    pub fn advance_change(
        &mut self,
        raft: &mut RaftGroup,
        safe_index: LogIndex,
        context: &Context,
    ) -> Option<Arc<WitnessSets>> {
        // Nothing can certify the entry of the first sets.
        let is_first = self.change.previous.epoch == WitnessEpoch::default();
        let is_safe =
            self.change_index <= if is_first { raft.get_majority_index() } else { safe_index };
        let sets = if is_safe { &self.change.sets } else { &self.change.previous }.clone();
        if is_safe
            && self.change_index <= raft.get_applied().index
            && context.now >= self.check_time
        {
            self.check_time = context.now + CHECK_INTERVAL;
            if let Some(next_sets) = self.plan_sets(context) {
                self.change = WitnessChange { previous: sets.clone(), sets: next_sets.into() };
                self.change_index =
                    raft.propose(Command::ChangeWitnesses(self.change.clone()).encode());
            }
        }
        (std::mem::replace(&mut self.published_epoch, sets.epoch) < sets.epoch).then_some(sets)
    }

    /// Returns the set to change to, in which a failed witness stays for `REMOVAL_DELAY`, and then until
    /// another witness of its zone has reported.
    fn choose_target(&mut self, context: &Context) -> WitnessSet {
        let sets = &self.change.sets;
        let previous = sets.incoming.as_ref().unwrap_or(&sets.current);
        let running = choose_witnesses(previous, context);
        let mut target = running.clone();
        let previous_times = std::mem::take(&mut self.removal_times);
        for record in context.directory.list_stores().filter(|it| it.state == StoreState::Active) {
            let store = record.info.id;
            if previous.contains_store(store) && !target.contains_store(store) {
                let time =
                    previous_times.get(&store).copied().unwrap_or(context.now + REMOVAL_DELAY);
                self.removal_times.insert(store, time);
                // A store that has failed meanwhile still counts as up, and must not be left alone.
                let has_reported_since = |other: &NodeRecord| {
                    let silence = context.liveness.get_silence(other.info.id);
                    other.info.zone == record.info.zone
                        && running.contains_store(other.info.id)
                        && silence.is_some_and(|silence| time + silence <= context.now)
                };
                if !context.directory.list_stores().any(has_reported_since) {
                    target.insert_store(store, ZoneId::from_name(&record.info.zone));
                }
            }
        }
        target
    }

    fn plan_sets(&mut self, context: &Context) -> Option<WitnessSets> {
        let target = self.choose_target(context);
        let (directory, sets) = (context.directory, &*self.change.sets);
        directory.get_created_regions().ok()?;
        let records = directory.list_stores().filter(|record| record.state != StoreState::Removed);
        let mut next = WitnessSets {
            stores: records.map(|record| record.info.id).collect(),
            last_node: directory.get_last_node_id(),
            ..sets.clone()
        };
        // A set of removed stores cannot learn of its replacement, and may still answer a start.
        let is_removed = !sets.current.can_certify(|store| next.stores.contains(&store));
        let is_change_known = !self.needs_certification()
            || (is_removed && self.is_change_logged_by_every_member(context));
        if sets.current.find_last_store().is_none() {
            (next.current, next.incoming) = (target, None);
        } else if let Some(incoming) = next.incoming.take().filter(|_| is_change_known) {
            next.current = incoming;
        } else if target != sets.current {
            next.incoming = Some(target);
        }
        let generation = context.config.id.get_generation();
        let epoch = WitnessEpoch { generation, number: sets.epoch.number + 1 };
        (next != *sets).then_some(WitnessSets { epoch, ..next })
    }
}

/// Returns the active stores that run and can sync. A zone without any keeps its witnesses, which may return.
fn choose_witnesses(previous: &WitnessSet, context: &Context) -> WitnessSet {
    let Context { directory, liveness, .. } = *context;
    let select_stores = |is_selected: &dyn Fn(&NodeRecord) -> bool| {
        let records =
            directory.list_stores().filter(|it| it.state != StoreState::Removed && is_selected(it));
        WitnessSet::from_iter(records.map(|it| (it.info.id, ZoneId::from_name(&it.info.zone))))
    };
    let was_witness = |record: &NodeRecord| previous.contains_store(record.info.id);
    let mut witnesses = select_stores(&|record| {
        let store = record.info.id;
        let can_sync = liveness.get_latest_report(store).is_some_and(|it| it.health.can_follow());
        let is_running = (liveness.is_up(store) && can_sync)
            || (liveness.is_unknown(store) && was_witness(record));
        record.state == StoreState::Active && (is_running || previous.find_last_store().is_none())
    });
    witnesses.fill_zones(select_stores(&was_witness));
    witnesses.fill_zones(select_stores(&|_| true));
    witnesses
}
