//! An operator's requests about one region. Each starts the next step, and reports what remains.

use std::time::Duration;

use torpor_proto::error::abbreviate_key;
use torpor_proto::operator::{OperatorResponse, Progress};
use torpor_proto::region::{RegionAction, RegionCommand};
use torpor_proto::{Error, Key, KeyRange, NodeId};

use super::merges::find_neighbors;
use super::node_requests::find_store;
use super::operations::Operation;
use super::stalls::describe_stalled_moves;
use super::{Context, Scheduler, make_response};
use crate::directory::{DirectoryCommand, ManualMerge, Region, Step};

/// For how long balancing respects an operator's choice of a store.
const MANUAL_COOLDOWN: Duration = Duration::from_secs(10 * 60);

fn make_progress(
    region: Region,
    step_count: usize,
    blocker: Option<String>,
) -> Result<Step, Error> {
    Ok(make_response(OperatorResponse::Progress(Progress {
        remaining_count: step_count as u64,
        blocker,
        region: Some(region.into_descriptor()),
        ..Progress::default()
    })))
}

fn find_region(key: &Key, context: &Context) -> Result<Region, Error> {
    Ok(context.directory.get_created_regions()?.get_region(key))
}

fn check_reported(region: &Region) -> Result<(), Error> {
    if region.record.is_fragment {
        let message = format!("region {} is changing its range; retry", region.record.id);
        return Err(Error::Unavailable(message));
    }
    Ok(())
}

pub(super) fn locate_key(key: &Key, context: &Context) -> Result<Step, Error> {
    let region = find_region(key, context)?;
    check_reported(&region)?;
    make_progress(region, 0, None)
}

/// The first choice for `key` is replicated, since a failover is the usual cause of a repetition.
pub(super) fn choose_merge_boundary(key: &Key, context: &Context) -> Result<Step, Error> {
    let region = find_region(key, context)?;
    check_reported(&region)?;
    let nearest = [region.range.start, region.range.end].into_iter().find(|key| !key.is_empty());
    if let Some(merge) = context.directory.manual_merges.find_merge(key) {
        let inner = nearest.filter(|it| *it > merge.range.start && merge.range.ends_after(it));
        let boundary = inner.unwrap_or_else(|| merge.boundary.clone());
        return Ok(make_response(OperatorResponse::Boundary(boundary)));
    }
    let neighbors = nearest.and_then(|it| find_neighbors(&context.directory.regions, &it));
    let Some([left, right]) = neighbors else {
        return Err(Error::InvalidArgument("the cluster has only one region".into()));
    };
    [&left, &right].into_iter().try_for_each(check_reported)?;
    if right.range.start != key && context.directory.manual_merges.may_have_dropped_merges() {
        return Err(Error::InvalidArgument(format!(
            "no region starts at \"{}\", and the cluster has had too many merges to tell whether this \
             one is a repetition; to merge regions {} and {}, name their boundary \"{}\"",
            abbreviate_key(key),
            left.record.id,
            right.record.id,
            right.range.start.escape_ascii()
        )));
    }
    let range = KeyRange::new(left.range.start, right.range.end);
    let merge = ManualMerge { key: key.clone(), boundary: right.range.start, range };
    Ok(Step::Propose(DirectoryCommand::RecordMerge(merge)))
}

impl Scheduler {
    /// An unfinished change always has a blocker, unless a replica is receiving data.
    fn report_progress(
        &self,
        region: Region,
        step_count: usize,
        context: &Context,
    ) -> Result<Step, Error> {
        let id = region.record.id;
        let step_count =
            step_count.max(self.request_order.may_have_earlier_commands(context).into());
        let blocker = match self.operations.find_operation(id).and_then(Operation::find_transfer) {
            _ if step_count == 0 => None,
            Some(transfer) => describe_stalled_moves(&[transfer], &self.conditions, context),
            None => Some(format!(
                "region {id} has not applied the change; check it with `torpor region`"
            )),
        };
        make_progress(region, step_count, blocker)
    }

    pub(super) fn plan_split(&mut self, key: &Key, context: &mut Context) -> Result<Step, Error> {
        let region = find_region(key, context)?;
        if region.range.start != key {
            if !self.conditions.has_majority_for_split(region.record.get_stores(), context) {
                self.check_majority(&region)?;
            }
            self.start_split(&region, key, context);
            return self.report_progress(region, 1, context);
        }
        if !region.record.is_fixed {
            return Ok(Step::Propose(DirectoryCommand::FixBoundary(key.clone())));
        }
        self.merges.cancel_merge(key);
        let operation = self.operations.find_operation(region.record.id);
        let is_merging = operation.is_some_and(|operation| operation.action.is_none());
        let step_count = usize::from(is_merging || region.record.is_fragment);
        self.report_progress(region, step_count, context)
    }

    pub(super) fn plan_merge(&mut self, key: &Key, context: &mut Context) -> Result<Step, Error> {
        let Some(regions) = find_neighbors(context.directory.get_created_regions()?, key) else {
            return locate_key(key, context);
        };
        let [left_stores, right_stores] = regions.each_ref().map(|it| it.record.get_stores());
        let purpose =
            format!("merge regions {} and {}", regions[0].record.id, regions[1].record.id);
        for store in left_stores.into_iter().chain(right_stores) {
            self.check_store(store, !right_stores.contains(&store), &purpose)?;
        }
        if !self.merges.is_running(key) {
            self.merges.start_merge(&regions, true, context);
            self.is_pass_needed = true;
        }
        let move_count = right_stores.iter().filter(|store| !left_stores.contains(store)).count();
        let [_, right] = regions;
        self.report_progress(right, move_count + 1, context)
    }

    pub(super) fn plan_move(
        &mut self,
        key: &Key,
        to: NodeId,
        context: &mut Context,
    ) -> Result<Step, Error> {
        let (region, zone) = (find_region(key, context)?, &find_store(to, context)?.info.zone);
        let (id, stores) = (region.record.id, region.record.get_stores());
        if stores.contains(&to) {
            self.start_cooldown(id, context.now + MANUAL_COOLDOWN);
            // An operation in progress can be a move away from `to`.
            let step_count = usize::from(!self.operations.is_available(&region));
            return self.report_progress(region, step_count, context);
        }
        let is_in_zone =
            |store: &NodeId| find_store(*store, context).is_ok_and(|it| it.info.zone == *zone);
        let from = stores.into_iter().find(is_in_zone).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "cannot move region {id} to store {to}: the region has no replica in zone {zone:?}, \
                 and a replica stays in its zone"
            ))
        })?;
        self.check_store(to, true, &format!("move region {id}"))?;
        self.start_manual_operation(region, RegionAction::Move { from, to }, context)
    }

    pub(super) fn plan_transfer(
        &mut self,
        key: &Key,
        to: NodeId,
        context: &mut Context,
    ) -> Result<Step, Error> {
        let region = find_region(key, context)?;
        let (id, stores) = (region.record.id, region.record.get_stores());
        if !stores.contains(&to) {
            let [first, second, third] = stores;
            return Err(Error::InvalidArgument(format!(
                "cannot transfer the leadership of region {id} to node {to}: its voters are on \
                 stores {first}, {second} and {third}"
            )));
        }
        self.check_store(to, false, &format!("transfer the leadership of region {id}"))?;
        if stores[0] == to && self.operations.is_available(&region) {
            // At this epoch it only wakes the leader. A hibernated one hands nothing to a slower disk.
            let (epoch, action) = (region.record.epoch, RegionAction::PreferLeader(to));
            for store in stores {
                self.operations
                    .send_once(store, RegionCommand { region: id, epoch, action: action.clone() });
            }
            self.start_cooldown(id, context.now + MANUAL_COOLDOWN);
            return self.report_progress(region, 0, context);
        }
        self.start_manual_operation(region, RegionAction::PreferLeader(to), context)
    }

    /// Waits for an operation that is in progress, which may be this very one.
    fn start_manual_operation(
        &mut self,
        region: Region,
        action: RegionAction,
        context: &mut Context,
    ) -> Result<Step, Error> {
        self.check_majority(&region)?;
        self.start_cooldown(region.record.id, context.now + MANUAL_COOLDOWN);
        self.operations.record_waiting_action(region.record.id, Some(&action));
        if self.operations.is_available(&region) {
            self.operations.start(&region, action, context);
        }
        self.report_progress(region, 1, context)
    }

    fn check_majority(&self, region: &Region) -> Result<(), Error> {
        let stores @ [first, second, third] = region.record.get_stores();
        if !self.conditions.has_live_majority(stores) {
            return Err(Error::InvalidArgument(format!(
                "region {} has no majority: fewer than 2 of its stores {first}, {second} and {third} are up",
                region.record.id
            )));
        }
        Ok(())
    }

    fn check_store(&self, store: NodeId, is_receiving: bool, purpose: &str) -> Result<(), Error> {
        let problem = match self.conditions.get(store) {
            condition if !condition.is_up => "is down",
            condition if !condition.is_healthy => "is not healthy",
            condition if condition.is_leaving => "is draining or removed",
            condition if condition.is_full && is_receiving => "has a nearly full disk",
            _ => return Ok(()),
        };
        Err(Error::InvalidArgument(format!("cannot {purpose}: store {store} {problem}")))
    }
}
