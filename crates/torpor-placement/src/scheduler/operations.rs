//! The operations in progress: at most one for each region, repeated until the directory shows a result.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::placement::RegionReport;
use torpor_proto::region::{MovePhase, RegionAction, RegionCommand, ReplicaMove};
use torpor_proto::{NodeId, RegionId};

use super::conditions::StoreConditions;
use super::stalls::{STALL_TIMEOUT, StallHistory, Transfer};
use super::{COMMAND_LIFETIME, Context};
use crate::clock::RunningTime;
use crate::counters::Counter;
use crate::directory::Region;

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// An operation that has not changed its region's epoch after this long is dropped.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// After this long no store runs a command any more. One whose timestamps are a second old does not lead.
pub(super) const COMMAND_EXPIRY_DELAY: Duration =
    COMMAND_LIFETIME.saturating_add(Duration::from_secs(1));
/// A move is canceled when this leader has found its learner down for this long.
const LEARNER_DOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The most regions whose timed-out moves are remembered.
const MAX_SLOW_REGIONS: usize = 4096;
const MAX_TIMEOUT_DOUBLINGS: u32 = 10;

pub(super) struct Operation {
    /// As the directory has it.
    pub region: Region,
    /// A move keeps its action through all its phases. `None` for the source of a merge.
    pub action: Option<RegionAction>,
    started_at: RunningTime,
    /// Multiplies the timeouts of a move.
    timeout_factor: u32,
    /// When a move last advanced, or was not waiting for its learner.
    advanced_at: RunningTime,
    /// When a move started, or its learner last reported.
    reported_at: RunningTime,
    pub is_stalled: bool,
    /// A split or an operator's request has found the region occupied by this operation.
    is_awaited: bool,
    resend_at: RunningTime,
    is_canceled: bool,
}

impl Operation {
    /// Returns the voters that the region will have, the preferred leader first.
    pub fn get_final_stores(&self) -> [NodeId; 3] {
        let stores = self.region.record.get_stores();
        match &self.action {
            Some(action) if !self.is_canceled => apply_action(stores, action),
            _ => stores,
        }
    }

    /// Returns the command to repeat. A region's leader continues a move by itself.
    fn get_command(&self) -> Option<RegionCommand> {
        let record = &self.region.record;
        let action = match record.replica_move.as_ref().map(|change| change.phase) {
            None => self.action.clone()?,
            Some(MovePhase::Learning) if self.is_canceled => RegionAction::CancelMove,
            Some(_) => return None,
        };
        Some(RegionCommand { region: record.id, epoch: record.epoch, action })
    }

    /// Returns `None` unless this is a move.
    pub fn find_transfer(&self) -> Option<Transfer> {
        let Some(RegionAction::Move { to, .. }) = self.action else { return None };
        let voters = self.region.record.get_stores();
        Some(Transfer { voters, target: to, reported_at: self.reported_at })
    }

    fn find_learning_move(&self) -> Option<&ReplicaMove> {
        self.region.record.replica_move.as_deref().filter(|it| it.phase == MovePhase::Learning)
    }

    fn check_progress(&mut self, conditions: &StoreConditions, context: &Context) {
        let transfer = self.find_learning_move().and(self.find_transfer());
        if transfer.is_none_or(|transfer| transfer.is_advancing(conditions, context)) {
            self.advanced_at = context.now;
        }
        self.is_stalled = context.now >= self.advanced_at + STALL_TIMEOUT;
    }

    /// Returns why to cancel this move now.
    fn find_cancel_cause(
        &self,
        conditions: &StoreConditions,
        context: &Context,
    ) -> Option<CancelCause> {
        let (change, transfer) = self.find_learning_move().zip(self.find_transfer())?;
        let (now, learner) = (context.now, conditions.get(transfer.target));
        if learner.is_leaving
            || learner.is_full
            || conditions.get_down_duration(transfer.target, now) >= LEARNER_DOWN_TIMEOUT
        {
            return Some(CancelCause::UnusableTarget);
        }
        // Returns whether the replica on `store` must move, and has a target that this move has not tried.
        let has_other_target = |store: NodeId| {
            conditions.get(store).is_leaving
                && conditions.list_repair_targets(store, context).any(|it| it != transfer.target)
        };
        let mut failed_voters =
            transfer.voters.into_iter().filter(|it| !conditions.get(*it).is_working);
        let is_repair =
            |store| conditions.get(store).is_leaving && !conditions.get(store).is_working;
        if !is_repair(change.from.store)
            && now >= self.started_at + STALL_TIMEOUT
            && failed_voters.any(has_other_target)
        {
            return Some(CancelCause::WaitingRepair);
        }
        let stall_factor =
            if transfer.is_disconnected(conditions) { 1 } else { self.timeout_factor };
        let delays_other_work = now >= self.advanced_at + STALL_TIMEOUT * stall_factor
            && match is_repair(change.from.store) {
                true => has_other_target(change.from.store),
                false => self.is_awaited || transfer.voters.into_iter().any(has_other_target),
            };
        // The next move would begin the transfer again, so one that advances has no deadline.
        let deadline = self.started_at + context.get_tuning().move_timeout * self.timeout_factor;
        (delays_other_work || (now >= deadline && self.advanced_at < now))
            .then_some(CancelCause::Timeout)
    }
}

#[derive(PartialEq, Eq)]
enum CancelCause {
    UnusableTarget,
    /// The region has two copies, and this move adds none.
    WaitingRepair,
    Timeout,
}

/// Returns the stores of the voters after `action`, the preferred leader first.
pub(super) fn apply_action(mut stores: [NodeId; 3], action: &RegionAction) -> [NodeId; 3] {
    match *action {
        RegionAction::Move { from, to } => stores.map(|it| if it == from { to } else { it }),
        RegionAction::PreferLeader(leader) => {
            let index = stores.iter().position(|store| *store == leader);
            stores.swap(0, index.unwrap_or(0));
            stores
        }
        _ => stores,
    }
}

/// The store that a command is for, and whether the other members pass it on too.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CommandPath {
    pub store: NodeId,
    pub is_relayed: bool,
}

#[derive(Default)]
pub(super) struct Operations {
    operations: BTreeMap<RegionId, Operation>,
    outbox: BTreeMap<CommandPath, Vec<RegionCommand>>,
    /// How often each region's moves have timed out. Each time doubles the timeout of its next move,
    /// or a region whose snapshot takes longer would be moved and canceled forever.
    move_timeout_counts: BTreeMap<RegionId, u32>,
    pub stall_history: StallHistory,
}

impl Operations {
    pub fn count_operations(&self) -> usize {
        self.operations.len()
    }

    pub fn list_operations(&self) -> impl Iterator<Item = &Operation> {
        self.operations.values()
    }

    pub fn find_operation(&self, region: RegionId) -> Option<&Operation> {
        self.operations.get(&region)
    }

    /// Returns whether an operation can start on `region`.
    pub fn is_available(&self, region: &Region) -> bool {
        let record = &region.record;
        !record.is_fragment
            && record.replica_move.is_none()
            && !self.operations.contains_key(&record.id)
    }

    /// Records that `action`, or else a split, waits for the operation of `region`.
    pub fn record_waiting_action(&mut self, region: RegionId, action: Option<&RegionAction>) {
        if let Some(operation) = self.operations.get_mut(&region) {
            operation.is_awaited |= operation.action.as_ref() != action;
        }
    }

    pub fn take_commands(&mut self) -> BTreeMap<CommandPath, Vec<RegionCommand>> {
        std::mem::take(&mut self.outbox)
    }

    /// Sends a command that belongs to no operation.
    pub fn send_once(&mut self, store: NodeId, command: RegionCommand) {
        self.outbox.entry(CommandPath { store, is_relayed: true }).or_default().push(command);
    }

    /// Lets the learner at `to` copy from the outgoing replica. If this command is lost, it copies from the leader.
    pub fn announce_move(&mut self, region: &Region, to: NodeId) {
        let (region, epoch) = (region.record.id, region.record.epoch);
        let commands = self.outbox.entry(CommandPath { store: to, is_relayed: false }).or_default();
        commands.push(RegionCommand { region, epoch, action: RegionAction::AnnounceMove });
    }

    /// `region` is available. So is the source of a merge.
    pub fn start(&mut self, region: &Region, action: RegionAction, context: &mut Context) {
        let counter = match &action {
            RegionAction::Split { .. } => Counter::SplitsOrdered,
            RegionAction::Merge { source } => {
                self.insert(
                    context.directory.regions.get_region(&source.range.start),
                    None,
                    context,
                );
                Counter::MergesOrdered
            }
            RegionAction::Move { .. } => Counter::MovesOrdered,
            RegionAction::PreferLeader(_) => Counter::LeaderChangesOrdered,
            RegionAction::CancelMove | RegionAction::AnnounceMove => {
                unreachable!("it is a part of a move's operation")
            }
            RegionAction::Recover { .. } => unreachable!("its requester repeats a recovery"),
        };
        context.counters.add(counter, 1);
        self.insert(region.clone(), Some(action), context);
    }

    /// Takes on a move that an earlier leader ordered, or whose operation was dropped.
    pub fn adopt_move(&mut self, region: &Region, conditions: &StoreConditions, context: &Context) {
        let record = &region.record;
        if let Some(change) = &record.replica_move
            && !record.is_fragment
            && !self.operations.contains_key(&record.id)
            && conditions.has_live_majority(record.get_stores())
        {
            let action = RegionAction::Move { from: change.from.store, to: change.to.store };
            self.insert(region.clone(), Some(action), context);
        }
    }

    pub fn record_learner_report(&mut self, report: &RegionReport, now: RunningTime) {
        if let Some(operation) = self.operations.get_mut(&report.descriptor.id)
            && operation.find_learning_move().is_some_and(|it| it.to.replica == report.replica)
        {
            operation.reported_at = now;
        }
    }

    /// Ends the operation of region `id` if its epoch is over, unless a move has only advanced.
    pub fn handle_region_change(&mut self, id: RegionId, context: &Context) {
        let Some(operation) = self.operations.get_mut(&id) else { return };
        let region = context.directory.regions.get_region(&operation.region.range.start);
        let record = &region.record;
        if let Some(Transfer { target, .. }) = operation.find_transfer()
            && record.get_stores().contains(&target)
        {
            self.stall_history.record_promotion(target);
        }
        let is_same_move = record.replica_move.as_ref().is_some_and(|change| {
            operation.action
                == Some(RegionAction::Move { from: change.from.store, to: change.to.store })
        });
        let is_same_region = record.id == id && !record.is_fragment;
        if is_same_region && (record.epoch == operation.region.record.epoch || is_same_move) {
            // A learner that is promoted before the cancellation arrives completes its move.
            operation.is_canceled &= record.epoch == operation.region.record.epoch;
            operation.region = region;
        } else {
            self.remove(id);
        }
    }

    /// Repeats commands, and returns the regions whose operation has failed.
    pub fn check_timers(
        &mut self,
        conditions: &StoreConditions,
        context: &mut Context,
    ) -> Vec<RegionId> {
        let now = context.now;
        self.stall_history.record_rebuilt_stores(conditions, context);
        let due = self.operations.iter().filter(|(_, operation)| now >= operation.resend_at);
        let mut failed_regions = Vec::new();
        for id in Vec::from_iter(due.map(|(id, _)| *id)) {
            self.handle_region_change(id, context);
            let Some(operation) = self.operations.get_mut(&id) else { continue };
            let record = &operation.region.record;
            let has_majority = match operation.action {
                Some(RegionAction::Split { .. }) => {
                    conditions.has_majority_for_split(record.get_stores(), context)
                }
                _ => conditions.has_live_majority(record.get_stores()),
            };
            if !has_majority
                || (record.replica_move.is_none() && now >= operation.started_at + START_TIMEOUT)
            {
                context.counters.add(Counter::OperationsExpired, 1);
                failed_regions.push(id);
                self.remove(id);
                continue;
            }
            operation.check_progress(conditions, context);
            if let Some(transfer) = operation.find_transfer().filter(|_| operation.is_stalled) {
                self.stall_history.record_stall(transfer, conditions, now);
            }
            if !operation.is_canceled
                && let Some(cause) = operation.find_cancel_cause(conditions, context)
            {
                context.counters.add(Counter::MovesCanceled, 1);
                failed_regions.push(id);
                operation.is_canceled = true;
                if cause == CancelCause::Timeout {
                    self.record_move_timeout(id);
                }
            }
            self.send_command(id, context);
        }
        failed_regions
    }

    fn record_move_timeout(&mut self, id: RegionId) {
        if self.move_timeout_counts.len() >= MAX_SLOW_REGIONS {
            self.move_timeout_counts.pop_first();
        }
        let count = self.move_timeout_counts.entry(id).or_default();
        *count = (*count + 1).min(MAX_TIMEOUT_DOUBLINGS);
    }

    fn insert(&mut self, region: Region, action: Option<RegionAction>, context: &Context) {
        let (id, now) = (region.record.id, context.now);
        let timeout_count = self.move_timeout_counts.get(&id).copied().unwrap_or(0);
        let operation = Operation {
            region,
            action,
            started_at: now,
            timeout_factor: 1 << timeout_count,
            advanced_at: now,
            reported_at: now,
            is_stalled: false,
            is_awaited: false,
            resend_at: now,
            is_canceled: false,
        };
        assert!(self.operations.insert(id, operation).is_none(), "region {id} has two operations");
        self.send_command(id, context);
    }

    /// The two operations of a merge end together. Its rollback changes only the source's epoch.
    fn remove(&mut self, id: RegionId) {
        match self.operations.remove(&id).map(|operation| operation.action) {
            Some(Some(RegionAction::Merge { source })) => _ = self.operations.remove(&source.id),
            Some(None) => self.operations.retain(|_, operation| {
                !matches!(&operation.action, Some(RegionAction::Merge { source }) if source.id == id)
            }),
            _ => {}
        }
    }

    fn send_command(&mut self, id: RegionId, context: &Context) {
        let operation = self.operations.get_mut(&id).expect("the region has an operation");
        operation.resend_at = context.now + RESEND_INTERVAL;
        // An operation outlives its commands, so a region without one keeps its state.
        if operation.region.record.replica_move.is_none()
            && context.now + COMMAND_EXPIRY_DELAY > operation.started_at + START_TIMEOUT
        {
            return;
        }
        let Some(command) = operation.get_command() else { return };
        // The first try may have been lost on a cut link.
        let is_relayed = context.now > operation.started_at;
        let stores = operation.region.record.get_stores();
        for store in stores.into_iter().filter(|store| context.liveness.is_up(*store)) {
            self.outbox.entry(CommandPath { store, is_relayed }).or_default().push(command.clone());
        }
    }
}
