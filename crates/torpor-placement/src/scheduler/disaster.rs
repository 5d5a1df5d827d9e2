//! The steps that recover the regions whose majority an operator has declared lost.

use std::time::Duration;

use torpor_proto::disaster::{
    Gap, LostRegions, PLACEMENT_CONTACT_TIMEOUT, RECOVERY_EPOCH_STEP, RecoveryStep,
};
use torpor_proto::operator::{OperatorResponse, Progress};
use torpor_proto::region::{Peer, RegionAction, RegionCommand, RegionDescriptor};
use torpor_proto::{Epoch, Error, Key, NodeId, ReplicaId, Timestamp};

use super::node_requests::find_store;
use super::{Context, Scheduler, make_response};
use crate::directory::{DirectoryCommand, Step, StoreState};

/// Longer than an attempt can stay undecided, so that no transaction whose lock was lost can commit
/// after the end of the gap. The lost stores have also stopped confirming reads by then: the margin
/// covers the interval of their reports, and a slow clock.
const MIN_DOWN_DURATION: Duration =
    PLACEMENT_CONTACT_TIMEOUT.saturating_add(Duration::from_secs(5));
/// The most regions that one request visits, while timestamps wait.
const MAX_VISITED_REGIONS: usize = 4096;

impl Scheduler {
    pub(super) fn plan_recovery(
        &mut self,
        lost: &[NodeId],
        step: &RecoveryStep,
        context: &Context,
    ) -> Result<Step, Error> {
        lost.iter().try_for_each(|store| check_down(*store, context))?;
        let present_stores = Vec::from_iter(
            (context.directory.list_stores())
                .filter(|it| lost.contains(&it.info.id) && it.state != StoreState::Removed)
                .map(|store| store.with_state(StoreState::Removed)),
        );
        match step {
            RecoveryStep::ListRegions(start) => list_lost_regions(lost, start, context),
            RecoveryStep::RemoveStores => {
                for store in lost {
                    match self.choose_successor(*store, *store, context) {
                        Err(error) if !self.has_waiting_successor(*store, context) => {
                            return Err(error);
                        }
                        Err(_) if present_stores.is_empty() => {
                            let message = format!("the successor of store {store} is starting");
                            return Err(Error::Unavailable(message));
                        }
                        _ => {}
                    }
                }
                Ok(match present_stores.is_empty() {
                    true => make_progress(0),
                    false => Step::Propose(DirectoryCommand::PutNodes(present_stores)),
                })
            }
            _ if !present_stores.is_empty() => {
                Err(Error::InvalidArgument("the lost stores have not been removed".into()))
            }
            RecoveryStep::RecordGap(gap) if find_gap(gap.to_ts, context).is_ok() => {
                Ok(make_progress(0))
            }
            RecoveryStep::RecordGap(gap) => {
                Ok(Step::Propose(DirectoryCommand::RecordGap(gap.clone())))
            }
            RecoveryStep::ReplaceVoters { gap_ts, survivors } => {
                let (gap, mut remaining_count) = (find_gap(*gap_ts, context)?, 0);
                for survivor in survivors {
                    remaining_count +=
                        u64::from(self.order_recovery(lost, gap, survivor, context)?);
                }
                Ok(make_progress(remaining_count))
            }
        }
    }

    /// Returns whether the region still waits for this survivor.
    fn order_recovery(
        &mut self,
        lost: &[NodeId],
        gap: &Gap,
        survivor: &RegionDescriptor,
        context: &Context,
    ) -> Result<bool, Error> {
        let region = context.directory.get_created_regions()?.get_region(&survivor.range.start);
        let has_range = region.has_range_of(survivor);
        let mut descriptor = region.into_descriptor();
        let live_voters = descriptor.voters.iter().filter(|voter| !lost.contains(&voter.store));
        let (true, &[kept]) = (has_range, &Vec::from_iter(live_voters.copied())[..]) else {
            return Ok(false);
        };
        let index = gap.spans.partition_point(|span| !span.range.ends_after(&survivor.range.start));
        if !gap.spans.get(index).is_some_and(|span| span.range.contains_range(&survivor.range)) {
            let message = format!("gap {} does not cover region {}", gap.to_ts, survivor.id);
            return Err(Error::InvalidArgument(message));
        }
        let epoch = descriptor.epoch.max(survivor.epoch).0.checked_add(RECOVERY_EPOCH_STEP);
        let epoch = epoch.ok_or_else(|| {
            Error::InvalidArgument(format!("region {} has no epoch left; restore it", survivor.id))
        })?;
        let mut voters = vec![kept];
        for voter in descriptor.voters.iter().filter(|voter| **voter != kept) {
            // Below the IDs of later moves, which start at the epoch plus 3.
            let replica = ReplicaId(epoch + voters.len() as u32);
            let store = self.choose_successor(voter.store, kept.store, context)?;
            voters.push(Peer { replica, store });
        }
        (descriptor.epoch, descriptor.voters) = (Epoch(epoch), voters.into());
        descriptor.replica_move = None;
        let action = RegionAction::Recover { descriptor: Box::new(descriptor), gap_ts: gap.to_ts };
        let command = RegionCommand { region: survivor.id, epoch: survivor.epoch, action };
        self.operations.send_once(kept.store, command);
        Ok(true)
    }

    /// The regions of one survivor share a successor, which adds few neighbors. Balancing follows.
    fn choose_successor(
        &self,
        lost: NodeId,
        survivor: NodeId,
        context: &Context,
    ) -> Result<NodeId, Error> {
        let zone = &find_store(lost, context)?.info.zone;
        let stores = context.directory.list_stores().filter(|store| {
            store.info.zone == *zone && self.conditions.get(store.info.id).can_receive()
        });
        let stores = Vec::from_iter(stores.map(|store| store.info.id));
        stores.get(survivor.0 as usize % stores.len().max(1)).copied().ok_or_else(|| {
            Error::InvalidArgument(format!(
                "no store in zone {zone:?} can take the replicas of store {lost}; add a store to \
                 that zone"
            ))
        })
    }
}

fn make_progress(remaining_count: u64) -> Step {
    make_response(OperatorResponse::Progress(Progress { remaining_count, ..Progress::default() }))
}

fn check_down(store: NodeId, context: &Context) -> Result<(), Error> {
    find_store(store, context)?;
    let silence = context.liveness.get_service_silence(store).unwrap_or(context.now);
    if silence < MIN_DOWN_DURATION {
        return Err(Error::InvalidArgument(format!(
            "store {store} may have been running {} s ago; a lost store must have been down for {} s",
            silence.as_secs(),
            MIN_DOWN_DURATION.as_secs()
        )));
    }
    Ok(())
}

fn find_gap<'a>(gap_ts: Timestamp, context: &Context<'a>) -> Result<&'a Gap, Error> {
    let gap = context.directory.gaps.iter().find(|gap| gap.to_ts == gap_ts);
    gap.ok_or_else(|| Error::InvalidArgument(format!("gap {gap_ts} has not been recorded")))
}

fn list_lost_regions(lost: &[NodeId], start: &Key, context: &Context) -> Result<Step, Error> {
    let mut regions = context.directory.get_created_regions()?.list_regions_from(start);
    let lost_regions = regions.by_ref().take(MAX_VISITED_REGIONS).filter(|region| {
        region.record.get_stores().iter().filter(|store| lost.contains(store)).count() >= 2
    });
    let page = LostRegions {
        regions: lost_regions.map(|region| region.into_descriptor()).collect(),
        next_key: regions.next().map(|region| region.range.start),
    };
    Ok(make_response(OperatorResponse::LostRegions(page)))
}
