//! Decides which regions split, merge, move or change their leader. It lives for one term.
//!
//! Nothing here is replicated, and safety does not depend on it: a command applies only in the epoch
//! that it names, and the result is learned from the directory. A *pass* plans against a [`View`] of
//! the totals of each copyset. It runs only after an event, and visits only regions that it may change.

mod audits;
mod balance;
mod capacity;
mod conditions;
mod disaster;
mod evacuation;
mod homes;
mod hot_regions;
mod leaders;
mod load_balance;
mod majority;
mod merges;
mod node_requests;
mod operations;
mod pass;
mod pass_timer;
mod region_requests;
mod request_order;
mod retirement;
mod stalls;
mod stop_check;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::audit::ReplicaAudit;
use torpor_proto::operator::{OperatorRequest, OperatorResponse, RequestTime};
use torpor_proto::placement::{PlacementResponse, RegionReport};
use torpor_proto::region::{RegionAction, RegionCommand};
use torpor_proto::{Error, Key, NodeId, RegionId, Timestamp};

use self::audits::Audits;
use self::balance::Imbalances;
use self::conditions::StoreConditions;
pub use self::disaster::limit_gaps;
use self::homes::Homes;
use self::hot_regions::HotRegions;
use self::majority::RemovalRequest;
pub(crate) use self::majority::find_replica_defect;
use self::merges::Merges;
pub(crate) use self::node_requests::apply_settings;
pub(crate) use self::operations::CommandPath;
use self::operations::Operations;
use self::pass::Pass;
use self::pass_timer::PassTimer;
use self::request_order::ChangeIdentity;
use self::request_order::RequestOrder;
use self::view::View;
use crate::clock::RunningTime;
use crate::config::{MemberConfig, SchedulerTuning};
use crate::counters::Counters;
use crate::directory::{Copyset, Directory, DirectoryCommand, PageId, Region, Step, StoreState};
use crate::leader::LogSyncs;
use crate::links::Links;
use crate::status::Liveness;

/// How often the stores' conditions and the timers of the operations in progress are checked.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between two passes, so that a pass serves many events.
const PASS_INTERVAL: Duration = Duration::from_millis(50);
/// The same after a pass that has used its whole budget.
const CONTINUATION_INTERVAL: Duration = Duration::from_millis(5);
/// When to try again what could not be started, or has been dropped.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// With this many size updates in a `RETRY_INTERVAL`, the stores' byte totals are out of date.
const MIN_SIZE_BURST_LENGTH: usize = 1000;
/// A store ignores a command that the network has delayed for longer.
pub(crate) const COMMAND_LIFETIME: Duration = Duration::from_secs(1);
const REGION_ID_BLOCK: u64 = 1024;

/// What the scheduler reads during one flush.
pub(crate) struct Context<'a> {
    pub now: RunningTime,
    /// The cluster's time. No issued timestamp is above it.
    pub current_ts: Timestamp,
    /// No attempt with a lower `begin_ts` can commit any more.
    pub attempt_expiry_ts: Timestamp,
    /// It reflects every entry of earlier terms.
    pub directory: &'a Directory,
    pub witness_sets: &'a torpor_witness::WitnessSets,
    pub liveness: Liveness<'a>,
    pub links: &'a Links,
    pub log_syncs: &'a LogSyncs,
    /// No old disk can lose the join of a node up to this one.
    pub safe_node_id: NodeId,
    pub config: &'a MemberConfig,
    pub counters: &'a mut Counters,
}

impl<'a> Context<'a> {
    fn get_tuning(&self) -> &'a SchedulerTuning {
        &self.config.tuning.scheduling
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    conditions: StoreConditions,
    operations: Operations,
    merges: Merges,
    hot_regions: HotRegions,
    homes: Homes,
    replica_imbalances: Imbalances,
    leader_imbalances: Imbalances,
    /// Balancing leaves these regions alone until then.
    cooldowns: FxHashMap<RegionId, RunningTime>,
    /// A store keeps a replica or a leadership that it has received for its load until then.
    load_cooldowns: FxHashMap<(RegionId, NodeId), RunningTime>,
    /// Where the next search in each copyset starts.
    cursors: FxHashMap<Copyset, PageId>,
    /// The stores for which no balancing step was found since the last retry.
    stalled_stores: BTreeSet<NodeId>,
    /// IDs that a committed entry has reserved for this term, and that no command has named.
    region_ids: Range<u64>,
    is_reserving_ids: bool,
    /// A store whose removal is complete once no region names it.
    emptied_store: Option<NodeId>,
    /// When a new store last asked to replace each of these stores.
    replacement_requests: FxHashMap<NodeId, RunningTime>,
    removal_requests: FxHashMap<NodeId, RemovalRequest>,
    audits: Audits,
    request_order: RequestOrder,
    /// Something has happened that the last pass did not see.
    is_pass_needed: bool,
    /// The last pass left something undone that no event may bring up again.
    is_retry_needed: bool,
    /// The size updates since the last retry.
    size_update_count: usize,
    /// The previous `RETRY_INTERVAL` had a burst of size updates, so balancing ignores bytes.
    are_sizes_arriving: bool,
    next_tick_at: RunningTime,
    next_load_plan_at: RunningTime,
    pass_timer: PassTimer,
    next_retry_at: RunningTime,
}

impl Scheduler {
    pub fn get_deadline(&self) -> RunningTime {
        self.pass_timer.get_deadline(self.is_pass_needed)
    }

    pub fn add_size_updates(&mut self, update_count: usize) {
        self.size_update_count += update_count;
    }

    pub fn take_commands(&mut self) -> BTreeMap<CommandPath, Vec<RegionCommand>> {
        self.operations.take_commands()
    }

    /// Returns the stores to ask for an audit.
    pub fn take_audit_requests(&mut self, now: RunningTime) -> Vec<NodeId> {
        self.audits.take_due_requests(now)
    }

    pub fn handle_audit(&mut self, store: NodeId, audit: ReplicaAudit, directory: &Directory) {
        self.audits.record_audit(store, audit, directory);
    }

    /// Only the first call counts. No earlier term has issued a timestamp above `last_issued_ts`.
    pub fn start_term(&mut self, last_issued_ts: Timestamp) {
        self.request_order.start_term(last_issued_ts);
    }

    /// The caller has applied every command that this returned before, and proposes this one.
    pub fn take_directory_command(&mut self, context: &Context) -> Option<DirectoryCommand> {
        let directory = context.directory;
        let next_id = directory.last_region_id.0 + 1;
        if mem::take(&mut self.is_reserving_ids) {
            // Only this leader has reserved since its first block, so its blocks are adjacent.
            let start = if self.region_ids.is_empty() {
                next_id - REGION_ID_BLOCK
            } else {
                self.region_ids.start
            };
            self.region_ids = start..next_id;
        }
        if directory.count_regions() > 0
            && self.region_ids.end - self.region_ids.start < REGION_ID_BLOCK / 2
        {
            self.is_reserving_ids = true;
            let last_id = RegionId(directory.last_region_id.0 + REGION_ID_BLOCK);
            return Some(DirectoryCommand::ReserveRegionIds(last_id));
        }
        let store = directory.find_node(self.emptied_store.take()?)?;
        // The pass has not seen a move that no operation has adopted.
        (self.get_evacuation_progress(store, context).remaining_count == 0)
            .then(|| DirectoryCommand::PutNodes(vec![store.with_state(StoreState::Removed)]))
    }

    /// The directory reflects `report`. `is_split` says that it has shown a new split.
    pub fn handle_report(&mut self, report: &RegionReport, is_split: bool, context: &mut Context) {
        let descriptor = &report.descriptor;
        let region = context.directory.regions.get_region(&descriptor.range.start);
        self.is_pass_needed = true;
        self.operations.handle_region_change(descriptor.id, context);
        if !region.has_range_of(descriptor) {
            return;
        }
        self.operations.adopt_move(&region, &self.conditions, context);
        self.operations.record_learner_report(report, context.now);
        if is_split {
            self.hot_regions.remove_region(descriptor.id);
            self.start_cooldown(descriptor.id, context.now + context.get_tuning().settle_delay);
        }
        self.hot_regions.handle_report(&region, report, context.now);
        let is_hot = self.hot_regions.has_many_writes(descriptor.id);
        self.merges.watch_boundaries(&region, is_split || is_hot, context);
        if let Some(key) = report.statistics.as_ref().and_then(|it| it.split_key.as_ref()) {
            self.start_split(&region, key, context);
        }
    }

    pub fn run_due_work(&mut self, context: &mut Context) {
        let now = context.now;
        if context.directory.count_regions() == 0 {
            // A needed pass would keep the deadline in the past.
            self.is_retry_needed |= mem::take(&mut self.is_pass_needed);
            return;
        }
        if now >= self.next_tick_at {
            self.next_tick_at = now + TICK_INTERVAL;
            self.run_tick(context);
        }
        self.pass_timer.measure_pass(now);
        if self.is_pass_needed && self.pass_timer.is_due(now) {
            let is_complete = Pass::new(self, context).run_planners();
            self.is_pass_needed = !is_complete;
            let interval = if is_complete { PASS_INTERVAL } else { CONTINUATION_INTERVAL };
            self.pass_timer.record_pass(now, interval);
        }
    }

    /// Every directory entry that this leader has proposed is applied.
    pub fn plan_request(
        &mut self,
        request: &OperatorRequest,
        time: Option<RequestTime>,
        context: &mut Context,
    ) -> Result<Step, Error> {
        let change = time.map(|time| ChangeIdentity::new(request, time.issued_ts));
        let mut missing_record = None;
        if let Some(time) = time {
            missing_record = request_order::check_request(request, time.issued_ts, context)
                .inspect_err(|error| self.request_order.record_refusal(change, error))?;
            if self.request_order.is_expired(request, time, context) {
                return Ok(make_response(OperatorResponse::Expired));
            }
        }
        if let Some(error) = change.as_ref().and_then(|it| self.request_order.find_refusal(it)) {
            return Err(self.request_order.convert_late_refusal(change, error));
        }
        self.is_pass_needed |= self.conditions.refresh(context);
        let result = self.dispatch_request(request, time, context);
        if let (Ok(step), Some(change)) = (&result, change)
            && (request.is_region_change() || matches!(step, Step::Propose(_)))
        {
            self.request_order.record_start(change);
        }
        if let (Ok(Step::Respond(_)), Some(record)) = (&result, missing_record) {
            return Ok(Step::Propose(DirectoryCommand::RecordRequest(record)));
        }
        match result {
            Err(Error::InvalidArgument(reason)) if self.is_awaiting_reports(context) => {
                Err(Error::Unavailable(format!("{reason}, but not every store has reported yet")))
            }
            result => result.map_err(|error| {
                self.request_order.record_refusal(change, &error);
                self.request_order.convert_late_refusal(change, error)
            }),
        }
    }

    /// A store counts as down until its first report, so a refusal may be premature.
    fn is_awaiting_reports(&self, context: &Context) -> bool {
        let mut stores = context.directory.list_stores();
        stores.any(|it| it.state != StoreState::Removed && context.liveness.is_unknown(it.info.id))
    }

    fn dispatch_request(
        &mut self,
        request: &OperatorRequest,
        time: Option<RequestTime>,
        context: &mut Context,
    ) -> Result<Step, Error> {
        match request {
            OperatorRequest::ListNodes => Ok(self.list_nodes(context)),
            OperatorRequest::FinalizeUpgrade => crate::upgrade::plan_finalization(time, context),
            OperatorRequest::Drain(store) => self.plan_drain(*store, context),
            OperatorRequest::UndoDrain(store) => node_requests::plan_undo_drain(*store, context),
            OperatorRequest::CheckRetirement(node) => Ok(self.check_retirement(*node, context)),
            OperatorRequest::CheckStop { nodes, request_ts } => {
                self.check_stop(nodes, *request_ts, context)
            }
            OperatorRequest::ChooseMergeBoundary(key) => {
                region_requests::choose_merge_boundary(key, context)
            }
            OperatorRequest::Remove(store) => self.plan_removal(*store, context),
            OperatorRequest::Split(key) => self.plan_split(key, context),
            OperatorRequest::Merge(key) => self.plan_merge(key, context),
            OperatorRequest::Move { key, to } => self.plan_move(key, *to, context),
            OperatorRequest::TransferLeader { key, to } => self.plan_transfer(key, *to, context),
            OperatorRequest::Locate(key) => region_requests::locate_key(key, context),
            OperatorRequest::Recover { lost, step } => self.plan_recovery(lost, step, context),
            OperatorRequest::ListGaps(ranges) => {
                let gaps = disaster::list_gaps(&context.directory.gaps, ranges);
                Ok(make_response(OperatorResponse::Gaps(gaps)))
            }
            OperatorRequest::UpdateSettings(changes) => {
                self.is_pass_needed |= !changes.is_empty();
                node_requests::plan_settings(changes, context)
            }
        }
    }

    fn run_tick(&mut self, context: &mut Context) {
        let now = context.now;
        self.is_pass_needed |= self.conditions.refresh(context);
        for region in self.operations.check_timers(&self.conditions, context) {
            self.start_cooldown(region, now + context.get_tuning().settle_delay);
            self.is_pass_needed = true;
        }
        self.merges.scan_directory(context);
        self.is_pass_needed |= self.merges.has_due_work(context);
        if now >= self.next_retry_at {
            self.next_retry_at = now + RETRY_INTERVAL;
            self.cooldowns.retain(|_, end| now < *end);
            self.load_cooldowns.retain(|_, end| now < *end);
            self.hot_regions.remove_expired(now);
            self.operations.stall_history.remove_expired(context);
            self.homes.remove_cold_regions(&self.hot_regions);
            self.stalled_stores.clear();
            self.is_pass_needed |= self.are_sizes_arriving;
            self.are_sizes_arriving =
                mem::take(&mut self.size_update_count) >= MIN_SIZE_BURST_LENGTH;
            self.is_pass_needed |= mem::take(&mut self.is_retry_needed);
            for region in context.directory.regions.list_moving_regions() {
                self.operations.adopt_move(&region, &self.conditions, context);
            }
        }
    }

    /// A split that cannot start now is dropped, since its requester asks again.
    fn start_split(&mut self, region: &Region, key: &Key, context: &mut Context) {
        self.operations.record_waiting_action(region.record.id, None);
        if *key > region.range.start
            && region.range.ends_after(key)
            && self.operations.is_available(region)
            // Splits have room of their own, so that a large repair delays none.
            && self.operations.count_operations() < 2 * context.get_tuning().max_operations
            && let Some(child) = self.region_ids.next().map(RegionId)
        {
            self.operations.start(region, RegionAction::Split { key: key.clone(), child }, context);
        }
    }

    fn start_cooldown(&mut self, region: RegionId, end: RunningTime) {
        let current_end = self.cooldowns.entry(region).or_default();
        *current_end = end.max(*current_end);
    }

    /// Returns whether balancing may change `region`.
    fn is_settled(&self, region: &Region) -> bool {
        self.operations.is_available(region) && !self.cooldowns.contains_key(&region.record.id)
    }

    fn build_view(&self, context: &Context) -> View {
        View::new(context.directory, &self.conditions, &self.operations, &self.hot_regions)
    }
}

fn make_response(response: OperatorResponse) -> Step {
    Step::Respond(PlacementResponse::Operator(response))
}
