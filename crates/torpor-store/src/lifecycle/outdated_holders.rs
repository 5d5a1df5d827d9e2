//! Takes keys away from a replica that has missed a change, when another region's snapshot waits for them.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_proto::check::Probation;
use torpor_proto::inspection::KeySearch;
use torpor_proto::raft::LogPosition;
use torpor_proto::{Epoch, Key, KeyRange, LogIndex, RegionId};

use crate::Counter;
use crate::internal::LocalMessage;
use crate::region::{AdminCommand, HeldData, RetainedCopy, Tombstone};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// The most ranges that one round clears. Each costs a pass over the replicas in doubt.
const MAX_URGENT_RANGES: usize = 16;

/// From the workers with blocked snapshots to all workers, by way of the next round.
#[derive(Clone, Debug, Default)]
pub(crate) struct RangeReleaseRequest {
    pub is_needed: bool,
    /// The blocked regions that no longer wait for the holder of their range.
    urgent_regions: Vec<(RegionId, Epoch, KeyRange)>,
}

impl RangeReleaseRequest {
    pub fn add_urgent_region(&mut self, region: RegionId, epoch: Epoch, range: KeyRange) {
        self.urgent_regions.push((region, epoch, range));
    }

    pub fn merge(&mut self, other: Self) {
        self.is_needed |= other.is_needed;
        self.urgent_regions.extend(other.urgent_regions);
        self.urgent_regions.truncate(MAX_URGENT_RANGES);
    }
}

impl Replica {
    /// Precedes the loss of this replica's keys. Those in `superseded` are known to have another copy.
    pub(super) fn retain_keys(&self, superseded: Option<&KeyRange>, context: &mut Context) {
        self.retain_keys_in_epoch(superseded, self.state.descriptor.epoch, context);
    }

    /// The same for a replica that an offer of its own epoch may create again. Only a later epoch takes over
    /// a copy, in release 0.3.0 too, so this one counts as of the previous epoch.
    pub(super) fn retain_keys_for_rebuild(&self, context: &mut Context) {
        let epoch = Epoch(self.state.descriptor.epoch.0.saturating_sub(1));
        self.retain_keys_in_epoch(None, epoch, context);
    }

    fn retain_keys_in_epoch(
        &self,
        superseded: Option<&KeyRange>,
        epoch: Epoch,
        context: &mut Context,
    ) {
        let range = &self.state.descriptor.range;
        let parts = superseded.map_or_else(|| vec![range.clone()], |other| range.subtract(other));
        for part in parts {
            let Some(survivor) = self.describe_survivor(context) else { return };
            let index =
                self.get_awake().map_or(self.get_applied().index, |it| it.group.get_last_index());
            let mut copy = RetainedCopy {
                replica: self.id,
                state: self.state.clone(),
                log_end: LogPosition { index, term: self.get_term() },
                complete_ts: survivor.complete_ts,
            };
            copy.state.descriptor.epoch = epoch;
            context.output.counters.increment(Counter::RangesRetained);
            context.ownership.add_retained_copy(
                copy.narrow(part),
                context.env.now,
                &mut context.output,
            );
        }
    }

    /// An election or a snapshot in progress will update the replica without dropping its data.
    fn may_catch_up(&self, context: &Context) -> bool {
        let idle_duration = self.get_awake().map(|awake| context.env.now - awake.last_active_at);
        context.pulls.contains(self.get_region_id())
            || idle_duration
                .is_some_and(|idle| idle < context.env.config.tuning.get_response_timeout())
    }

    pub(crate) fn find_unapplied_change(&self) -> Option<LogPosition> {
        let append = self.get_awake()?.group.get_unapplied_append();
        let mut entries = (append.first_index.0..).map(LogIndex).zip(append.entries);
        let (index, entry) =
            entries.find(|(_, entry)| AdminCommand::from_entry(entry).is_some())?;
        Some(LogPosition { index, term: entry.term })
    }

    /// Returns what remains of a replica without a confirmed split, some of whose keys another region owns
    /// in `owner_epoch`.
    fn build_outdated_tombstone(&self, owner_epoch: Epoch) -> Tombstone {
        let (replica, hard_state, epoch) =
            (self.id, self.get_hard_state(), self.state.descriptor.epoch);
        // In the next epoch, a split or a merge has ended this one, so no change of the peers has.
        let may_have_ended_epoch = |change| match change {
            AdminCommand::SetPeers { .. } => owner_epoch.0 != epoch.0 + 1,
            change => matches!(change, AdminCommand::CommitMerge(_) | AdminCommand::Unfreeze),
        };
        let group = self.get_awake().map(|awake| &awake.group).filter(|group| {
            let entries = group.get_unapplied_append().entries;
            entries.iter().filter_map(AdminCommand::from_entry).any(may_have_ended_epoch)
        });
        match group {
            // Only one other voter may have that entry, so this one must never vote without it.
            Some(group) => {
                Tombstone::Discarded { replica, hard_state, floor: group.get_last_position() }
            }
            None => Tombstone::Outdated { replica, hard_state, epoch },
        }
    }

    /// This log holds the committed entry that ends `epoch`. So its first unapplied change, which is
    /// that entry or an earlier one, is committed.
    pub(crate) fn handle_change_notice(&mut self, epoch: Epoch, context: &mut Context) {
        if self.state.descriptor.epoch == epoch
            && let Some(change) = self.find_unapplied_change()
        {
            self.handle_commit_notice(change, context);
        }
    }
}

impl Worker {
    /// Once a round.
    pub(crate) fn check_retained_copies(&mut self) {
        let Context { ownership, regions, env, output, .. } = &mut self.context;
        // A recovered region holds its keys before it is durable.
        if regions.pending_children.is_empty() {
            ownership.check_retained_copies(env.now, output);
        }
    }

    pub(crate) fn handle_range_release_request(&mut self, request: &RangeReleaseRequest) {
        if !request.is_needed {
            return;
        }
        self.context.abandon_silent_pulls(Duration::ZERO);
        let mut candidates = None;
        for (region, epoch, range) in &request.urgent_regions {
            self.check_missed_split(*region, *epoch, &range.start);
            let candidates =
                candidates.get_or_insert_with(|| self.list_regions_without_working_leader());
            for holder in self.list_outdated_holders(candidates, *region, *epoch, range) {
                self.evict_holder(holder, *epoch);
            }
        }
        self.context.ownership.advance_deletion_time(self.context.env.now);
        self.context.membership_checks.advance_check_time(self.context.env.now);
    }

    /// Has the holder of `key` apply the split that creates `region`, or say that it has missed that.
    fn check_missed_split(&mut self, region: RegionId, epoch: Epoch, key: &Key) {
        for descriptor in self.locate_keys(&KeySearch::Indexed(vec![key.clone()])) {
            self.with_replica(descriptor.id, |holder, context| {
                // The keys of a merge's source can pass to the target, and leave in that log.
                if descriptor.id != region
                    && descriptor.epoch < epoch
                    && holder.find_held_range().is_some()
                    && !holder.state.is_frozen()
                    && !holder.commit_confirmed_splits(epoch, context)
                {
                    context.output.send_local_after_sync(region, LocalMessage::SplitMissed);
                }
            });
        }
    }

    fn evict_holder(&mut self, holder: RegionId, owner_epoch: Epoch) {
        let replica = self.replicas.get_mut(&holder).expect("the holder was just listed");
        let context = &mut self.context;
        if replica.commit_confirmed_splits(owner_epoch, context) {
            return;
        }
        replica.retain_keys(None, context);
        if replica.is_log_only() {
            context.output.counters.increment(Counter::ReplicasDiscarded);
            return replica.set_held_data(HeldData::Nothing, context);
        }
        let tombstone = replica.build_outdated_tombstone(owner_epoch);
        self.discard_replica(holder, tombstone);
    }

    /// Lists the replicas in doubt, and those that wait for the entries of a leader whose store has stalled.
    fn list_regions_without_working_leader(&self) -> BTreeSet<RegionId> {
        let Context { membership_checks, sessions, env, .. } = &self.context;
        let find_replica = |region| self.replicas.get(&region);
        let in_doubt = membership_checks
            .list_regions_from(RegionId::default())
            .filter_map(find_replica)
            .filter(|it| it.needs_membership_check(&self.context));
        let stalled_stores = env
            .liveness
            .neighbors
            .keys()
            .filter(|it| env.liveness.find_probation(**it) == Some(Probation::AfterStall));
        let waiting = stalled_stores.flat_map(|&store| {
            sessions.list_shared_regions(store).into_iter().filter_map(find_replica).filter(
                move |replica| {
                    let claim = replica.get_claim().filter(|claim| claim.store == store);
                    claim.and_then(|it| it.get_commit_index()) > Some(replica.get_applied().index)
                },
            )
        });
        in_doubt.chain(waiting).map(|replica| replica.get_region_id()).collect()
    }

    /// Lists the `candidates` that still hold a part of `range`, and have missed the change that took it away.
    ///
    /// Another region owns those keys in a later epoch. Either a merge has absorbed the holder, and the
    /// local target keeps its rows. Or a split has committed. Unless the holder has its confirmation, two
    /// other voters committed it, and both have everything before it. So dropping the holder leaves every
    /// acknowledged write on a majority.
    fn list_outdated_holders(
        &self,
        candidates: &BTreeSet<RegionId>,
        region: RegionId,
        epoch: Epoch,
        range: &KeyRange,
    ) -> Vec<RegionId> {
        let is_outdated = |holder: &RegionId| {
            self.replicas.get(holder).is_some_and(|replica| {
                let descriptor = &replica.state.descriptor;
                descriptor.id != region
                    && descriptor.epoch < epoch
                    && descriptor.range.intersect(range).is_some()
                    && replica.find_held_range().is_some()
                    && !replica.may_catch_up(&self.context)
            })
        };
        candidates.iter().copied().filter(is_outdated).collect()
    }
}
