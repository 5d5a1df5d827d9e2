//! The steps that recover the regions whose majority an operator has declared lost.

use std::time::Duration;

use torpor_proto::disaster::{
    Gap, GapSpan, LostRegions, PLACEMENT_CONTACT_TIMEOUT, RECOVERY_EPOCH_STEP, RecoveryStep,
    RemovedPeers, SurvivingReplica,
};
use torpor_proto::operator::{OperatorResponse, Progress};
use torpor_proto::placement::RegionReport;
use torpor_proto::region::{Peer, RegionAction, RegionCommand, RegionDescriptor};
use torpor_proto::{Epoch, Error, Key, KeyRange, NodeId, RegionId, ReplicaId, Timestamp};

use super::node_requests::find_store;
use super::{Context, Scheduler, make_response};
use crate::directory::{
    DirectoryCommand, NodeRecord, RegionUpdate, Step, StoreState, collect_page,
};

/// Longer than an attempt without a lease can stay undecided, so that no transaction whose lock was lost
/// can commit after the end of the gap. The lost stores have also stopped confirming reads by then: the margin
/// covers the interval of their reports, and a slow clock.
const MIN_DOWN_DURATION: Duration =
    PLACEMENT_CONTACT_TIMEOUT.saturating_add(Duration::from_secs(5));
/// The most regions that one request visits, while timestamps wait.
const MAX_VISITED_REGIONS: u32 = 4096;
/// Above this size of its span boundaries, a list of gaps would delay timestamps, or exceed a reply.
const MAX_LISTED_GAP_BYTES: usize = 4 << 20;

impl Scheduler {
    pub(super) fn plan_recovery(
        &mut self,
        lost: &[NodeId],
        step: &RecoveryStep,
        context: &Context,
    ) -> Result<Step, Error> {
        let lost = &add_stores_in_removal(lost, context)[..];
        lost.iter().try_for_each(|store| check_down(*store, context))?;
        let present_stores = Vec::from_iter(
            (context.directory.list_stores())
                .filter(|it| lost.contains(&it.info.id) && it.state != StoreState::Removed)
                .map(|store| store.with_state(StoreState::Removed)),
        );
        match step {
            RecoveryStep::ListRegions(start) => list_lost_regions(lost, start, context),
            RecoveryStep::ListEarlierGaps => {
                let is_present = |id| present_stores.iter().any(|store| store.info.id == id);
                let is_first_run = lost.iter().copied().all(is_present);
                let gaps = if is_first_run { &[][..] } else { &context.directory.gaps };
                Ok(make_response(OperatorResponse::Gaps(list_gaps(gaps, &[KeyRange::default()]))))
            }
            // Only a lease keeps an attempt that old from expiring.
            RecoveryStep::RemoveStores
                if context.attempt_expiry_ts
                    < context.current_ts.saturating_sub(MIN_DOWN_DURATION) =>
            {
                let message =
                    "a transaction that may have locks on the lost stores is still running";
                Err(Error::Unavailable(message.into()))
            }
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
            RecoveryStep::ReplaceVoters { gap_ts, survivors, removed_peers } => {
                let (gap, lost) = (find_gap(*gap_ts, context)?, list_lost_stores(lost, context));
                let (table, mut remaining_count) = (context.directory.get_created_regions()?, 0);
                for (range, survivor) in survivors {
                    let region = table.get_region(&range.start);
                    let (is_fragment, known) =
                        (region.record.is_fragment, region.into_descriptor());
                    // Copies from before a merge each continue their own part of the region.
                    let part = RegionDescriptor { range: range.clone(), ..known.clone() };
                    if !known.range.contains_range(range)
                        || !is_region_lost(&part, &lost, removed_peers)
                    {
                        continue;
                    }
                    check_coverage(gap, &part)?;
                    if !survivor.is_replaced_by(range) && (is_fragment || known.range != *range) {
                        let has_id = !is_fragment && known.range.start == range.start;
                        return self.record_part(part, has_id);
                    }
                    self.order_recovery(&lost, removed_peers, gap.to_ts, part, survivor, context)?;
                    remaining_count += 1;
                }
                Ok(make_progress(remaining_count))
            }
        }
    }

    /// The directory records the range and the ID of a new region first, so that repeated orders
    /// create a single one. Without `has_id`, the keys had none, or only the lost replicas knew it.
    fn record_part(&mut self, part: RegionDescriptor, has_id: bool) -> Result<Step, Error> {
        let id = if has_id { Some(part.id) } else { self.region_ids.next().map(RegionId) };
        let id =
            id.ok_or_else(|| Error::Unavailable("no region ID has been reserved yet".into()))?;
        let descriptor = RegionDescriptor { id, epoch: Epoch(part.epoch.0 + 1), ..part };
        let update = RegionUpdate { descriptor, size_bytes: None };
        Ok(Step::Propose(DirectoryCommand::UpdateRegions(vec![update])))
    }

    /// Orders `survivor` to continue the keys of the directory's region `known`.
    fn order_recovery(
        &mut self,
        lost: &[NodeId],
        removed_peers: &RemovedPeers,
        gap_ts: Timestamp,
        known: RegionDescriptor,
        survivor: &SurvivingReplica,
        context: &Context,
    ) -> Result<(), Error> {
        let SurvivingReplica { descriptor: source, peer, .. } = survivor;
        let epoch = known.epoch.max(source.epoch).0.checked_add(RECOVERY_EPOCH_STEP);
        let epoch = epoch.ok_or_else(|| {
            Error::InvalidArgument(format!("region {} has no epoch left; restore it", known.id))
        })?;
        let (id, kept) = if survivor.is_replaced_by(&known.range) {
            (source.id, *peer)
        } else {
            // The order commits the survivor's log, which a live majority may still replace.
            let parent =
                context.directory.regions.get_region(&source.range.start).into_descriptor();
            if !survivor.is_retained
                && parent.find_peer(peer.store) == Some(*peer)
                && !is_region_lost(&parent, lost, removed_peers)
            {
                return Ok(());
            }
            (known.id, Peer { replica: ReplicaId(epoch), store: peer.store })
        };
        let mut voters = vec![kept];
        for store in list_other_stores(&known, kept.store, context) {
            // Below the IDs of later moves, which start at the epoch plus 3.
            let replica = ReplicaId(epoch + voters.len() as u32);
            let store = match lost.contains(&store) {
                true => self.choose_successor(store, kept.store, context)?,
                false => store,
            };
            voters.push(Peer { replica, store });
        }
        let (epoch, range, voters) = (Epoch(epoch), known.range, voters.into());
        let descriptor =
            Box::new(RegionDescriptor { id, epoch, range, voters, replica_move: None });
        let action = RegionAction::Recover { descriptor, gap_ts };
        let command = RegionCommand { region: source.id, epoch: source.epoch, action };
        self.operations.send_once(kept.store, command);
        Ok(())
    }

    /// The regions of one survivor share a successor, which adds few neighbors. Balancing follows.
    fn choose_successor(
        &self,
        lost: NodeId,
        survivor: NodeId,
        context: &Context,
    ) -> Result<NodeId, Error> {
        let zone = &find_store(lost, context)?.info.zone;
        let list_stores = || context.directory.list_stores().filter(|it| it.info.zone == *zone);
        let stores = list_stores().map(|store| store.info.id);
        let stores = Vec::from_iter(stores.filter(|it| self.conditions.get(*it).can_receive()));
        if let Some(store) = stores.get(survivor.0 as usize % stores.len().max(1)) {
            return Ok(*store);
        }
        // The load of a recovery can make its successors unhealthy, and a new leader has no reports yet.
        let may_become_healthy = |store: &&NodeRecord| {
            store.state == StoreState::Active
                && !context.liveness.is_down(store.info.id)
                && !self.conditions.get(store.info.id).is_full
        };
        Err(match list_stores().find(may_become_healthy) {
            Some(store) => Error::Unavailable(format!(
                "store {}, which can take the replicas of store {lost}, is not healthy",
                store.info.id
            )),
            None => Error::InvalidArgument(format!(
                "no store in zone {zone:?} can take the replicas of store {lost}; add a store to \
                 that zone"
            )),
        })
    }
}

fn make_progress(remaining_count: u64) -> Step {
    make_response(OperatorResponse::Progress(Progress { remaining_count, ..Progress::default() }))
}

/// Adds each store whose removal has begun, which is down, and which shares a region with one of `named`.
/// Such a store may restart, so unlike a removed one it must be checked and fenced like those.
fn add_stores_in_removal(named: &[NodeId], context: &Context) -> Vec<NodeId> {
    let table = &context.directory.regions;
    let shares_region = |store: &NodeId| {
        let is_shared = |stores: &[NodeId]| {
            stores.contains(store) && stores.iter().any(|it| named.contains(it))
        };
        table.totals.count_regions(|copyset| is_shared(copyset)) > 0
            || table.list_moving_regions().any(|region| {
                is_shared(&Vec::from_iter(region.into_descriptor().list_peers().map(|it| it.store)))
            })
    };
    let stores = context.directory.list_stores().filter(|it| it.state == StoreState::Removing);
    let added = stores
        .map(|store| store.info.id)
        .filter(|store| !named.contains(store) && !context.liveness.is_up(*store))
        .filter(shares_region);
    named.iter().copied().chain(added).collect()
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

pub(super) fn list_gaps(gaps: &[Gap], ranges: &[KeyRange]) -> Vec<Gap> {
    limit_gaps(gaps, ranges, MAX_LISTED_GAP_BYTES)
}

/// Returns the parts of `gaps` in `ranges`. If those exceed `max_bytes`, each gap also gets the keys
/// between its spans, which only widens what its reader treats as lost.
pub fn limit_gaps(gaps: &[Gap], ranges: &[KeyRange], max_bytes: usize) -> Vec<Gap> {
    let gaps = Vec::from_iter(gaps.iter().filter_map(|gap| gap.narrow(ranges)));
    let spans = gaps.iter().flat_map(|gap| &gap.spans);
    let get_size =
        |it: &GapSpan| it.range.start.len() + it.range.end.len() + size_of::<Timestamp>();
    if spans.map(get_size).sum::<usize>() <= max_bytes {
        return gaps;
    }
    let widen_gap = |gap: Gap| {
        let (first, last) = (gap.spans.first()?, gap.spans.last()?);
        let range = KeyRange::new(first.range.start.clone(), last.range.end.clone());
        Gap { spans: vec![GapSpan { range, from_ts: gap.get_from_ts() }], ..gap }.narrow(ranges)
    };
    gaps.into_iter().filter_map(widen_gap).collect()
}

fn find_gap<'a>(gap_ts: Timestamp, context: &Context<'a>) -> Result<&'a Gap, Error> {
    let gap = context.directory.gaps.iter().find(|gap| gap.to_ts == gap_ts);
    gap.ok_or_else(|| Error::InvalidArgument(format!("gap {gap_ts} has not been recorded")))
}

fn check_coverage(gap: &Gap, region: &RegionDescriptor) -> Result<(), Error> {
    let index = gap.spans.partition_point(|span| !span.range.ends_after(&region.range.start));
    if gap.spans.get(index).is_some_and(|span| span.range.contains_range(&region.range)) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!("gap {} does not cover region {}", gap.to_ts, region.id)))
}

/// Lists the stores of the voters, without the one that `kept` is or replaces in its zone.
fn list_other_stores(region: &RegionDescriptor, kept: NodeId, context: &Context) -> Vec<NodeId> {
    let find_zone = |store| context.directory.find_node(store).map(|node| &node.info.zone);
    let mut stores = Vec::from_iter(region.voters.iter().map(|voter| voter.store));
    stores.sort_by_key(|store| (*store != kept, find_zone(*store) != find_zone(kept)));
    stores.split_off(1)
}

/// Adds the stores that an earlier command has removed to `lost`, since they never return either.
fn list_lost_stores(lost: &[NodeId], context: &Context) -> Vec<NodeId> {
    let stores = (context.directory.list_stores())
        .filter(|store| store.state == StoreState::Removed || lost.contains(&store.info.id));
    stores.map(|store| store.info.id).filter(|store| check_down(*store, context).is_ok()).collect()
}

fn is_region_lost(
    region: &RegionDescriptor,
    lost: &[NodeId],
    removed_peers: &RemovedPeers,
) -> bool {
    region
        .has_lost_majority(lost, removed_peers.get(&region.range.start).map_or(&[], Vec::as_slice))
}

/// Returns whether the directory can lack a move of `region`, and the stores that can prove it are up.
/// Without a rebuild of the directory, only a lost store can have left a move unreported.
fn may_have_removed_peers(region: &RegionDescriptor, lost: &[NodeId], context: &Context) -> bool {
    let is_rebuilt = context.directory.get_last_node_id().get_generation() > 0;
    (is_rebuilt || region.list_peers().any(|peer| lost.contains(&peer.store)))
        && region
            .list_peers()
            .all(|it| lost.contains(&it.store) || context.liveness.is_up(it.store))
}

fn list_lost_regions(lost: &[NodeId], start: &Key, context: &Context) -> Result<Step, Error> {
    let lost_stores = list_lost_stores(lost, context);
    let regions = context.directory.get_created_regions()?.list_regions_from(start);
    let descriptors = collect_page(regions, MAX_VISITED_REGIONS);
    let next_key = descriptors.last().map(|it| it.range.end.clone()).filter(|key| !key.is_empty());
    let may_be_lost = |region: &RegionDescriptor| {
        region.has_lost_majority(&lost_stores, &[])
            || may_have_removed_peers(region, &lost_stores, context)
    };
    let page = LostRegions {
        regions: descriptors.into_iter().filter(may_be_lost).collect(),
        next_key,
        lost_stores,
    };
    Ok(make_response(OperatorResponse::LostRegions(page)))
}

impl Context<'_> {
    /// Returns whether the sender of `report` may drop its replica or its retained copy.
    ///
    /// Either may be the last copy while a region of its keys has no live majority. A store that
    /// such a region names counts toward that majority without the data, so its copy awaits a snapshot.
    pub fn is_copy_unneeded(&self, report: &RegionReport) -> bool {
        let table = &self.directory.regions;
        let copy_store =
            report.descriptor.find_store(report.replica).filter(|_| report.is_retained);
        (report.is_retained || table.is_replica_removed(report))
            && table.list_overlapping(&report.descriptor.range).all(|region| {
                let region = region.into_descriptor();
                region.has_majority(|store| self.liveness.is_up(store))
                    && copy_store.is_none_or(|store| region.find_peer(store).is_none())
            })
    }
}
