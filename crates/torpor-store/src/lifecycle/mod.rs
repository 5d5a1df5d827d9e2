//! Creating and removing replicas. Each holds its keys in the [ownership](crate::ownership) table.

mod checkpoint;
mod directory;
mod disaster;
mod log_only;
mod log_only_followers;
mod outdated_holders;
mod snapshot;

use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::placement::RegionStatistics;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::{Peer, RegionDescriptor};
use torpor_proto::{Epoch, KeyRange, RegionId, Timestamp};
use torpor_raft::DurableState;

pub(crate) use self::checkpoint::Checkpoints;
pub(crate) use self::directory::MembershipChecks;
pub(crate) use self::log_only::LogOnly;
pub(crate) use self::log_only_followers::LogOnlyFollowers;
pub(crate) use self::outdated_holders::RangeReleaseRequest;
pub(crate) use self::snapshot::{
    BlockedOffer, BlockedOffers, Export, Exports, Import, ImportBounds, ImportResult,
    LockTransfers, Offer, PendingTable, Pulls, RateLimit, build_lock_chunk, build_offer,
    is_offer_urgent,
};
use crate::Counter;
use crate::internal::LocalMessage;
use crate::ownership::Holder;
use crate::region::{LogItem, RegionRecord, Shape, Tombstone};
use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// A split's child, on its way from the parent's worker to its own.
#[derive(Debug)]
pub(crate) struct Handoff {
    pub parent: RegionId,
    pub record: RegionRecord,
    pub resolved_ts: Timestamp,
    /// True at most once for each child: in the process that proposed the split and still led.
    pub is_leader: bool,
    pub leader: Option<Peer>,
}

impl Context {
    fn index_region(&mut self, descriptor: &RegionDescriptor) {
        self.sessions.add_region(descriptor, self.env.config.store);
        self.elections.voter_sets.add_region(descriptor, &self.env.liveness);
    }

    fn unindex_region(&mut self, descriptor: &RegionDescriptor) {
        self.sessions.remove_region(descriptor);
        self.elections.voter_sets.remove_region(descriptor);
    }

    /// Gives up a replica's hold on `range`. Where it was the last, the data is deleted after a checkpoint.
    pub fn release_range(&mut self, range: &KeyRange) {
        self.ownership.release_range(Holder::Replica, range, self.env.now, &mut self.output);
    }

    fn release_imported_range(&mut self, range: &KeyRange) {
        self.ownership.release_range(Holder::Import, range, self.env.now, &mut self.output);
    }
}

impl Replica {
    fn update_merge_hold(&self, context: &mut Context) {
        let own_range = &self.state.descriptor.range;
        let held_range = self.state.merge.as_ref().and_then(|_| self.find_held_range());
        let source_range = held_range.and_then(|range| range.subtract(own_range).pop());
        context.ownership.set_merge_hold(self.get_region_id(), source_range);
    }

    /// Updates the store's indexes after an entry or a snapshot has changed the region.
    pub(crate) fn handle_new_shape(&mut self, previous: Shape, context: &mut Context) {
        self.update_merge_hold(context);
        let covered_range = self.state.get_covered_range();
        if covered_range != previous.covered_range {
            context.ownership.add_replica(&covered_range);
            context.release_range(&previous.covered_range);
        }
        if self.state.descriptor.epoch == previous.descriptor.epoch {
            return;
        }
        if self.get_claimant().is_some_and(|store| self.state.descriptor.find_peer(store).is_none())
        {
            self.revoke_claim(self.get_term(), context);
        }
        context.output.counters.increment(Counter::EpochChanges);
        context.unindex_region(&previous.descriptor);
        context.index_region(&self.state.descriptor);
        self.reconcile(context);
        self.report_descriptor(context);
        // That entry follows the demotion, so a majority of the voters knows that it is no voter.
        if self.state.descriptor.find_store(self.id).is_none() {
            context.regions.removed.push(self.get_region_id());
        }
    }
}

impl Worker {
    /// The caller holds the replica's covered range.
    pub(crate) fn load_replica(
        &mut self,
        record: RegionRecord,
        log: Option<DurableState>,
        is_leader: bool,
    ) {
        let context = &mut self.context;
        context.index_region(&record.state.descriptor);
        let replica = Replica::load(record, log, is_leader, context);
        replica.update_merge_hold(context);
        if replica.reported_epoch < replica.state.descriptor.epoch {
            // The directory knows each initial descriptor, but not the size of a restored region.
            let statistics = (replica.state.descriptor.epoch == Epoch(1)).then(|| {
                let size_bytes = replica.state.get_estimated_bytes(Timestamp::ZERO);
                RegionStatistics { size_bytes, write_rate: 0, split_key: None }
            });
            replica.send_report(statistics, context);
        }
        let region = replica.get_region_id();
        if self.replicas.insert(region, Box::new(replica)).is_none() {
            let get_start = |region| &self.replicas[&region].state.descriptor.range.start[..];
            self.key_index.insert_region(region, get_start);
        }
    }

    pub(crate) fn load_tombstone(
        &mut self,
        region: RegionId,
        tombstone: Tombstone,
        is_dirty: bool,
    ) {
        self.tombstones.insert(region, tombstone);
        if is_dirty {
            self.context.regions.dirty.insert(region);
        }
    }

    /// Creates a replica whose data the engine holds, and tells `leader` once that is durable.
    fn create_replica(&mut self, record: RegionRecord, leader: Option<Peer>, is_leader: bool) {
        self.context.output.log.items.push(LogItem::Snapshot(Box::new(record.clone())));
        self.add_logged_replica(record, leader, is_leader);
    }

    fn add_logged_replica(&mut self, record: RegionRecord, leader: Option<Peer>, is_leader: bool) {
        let region = record.state.descriptor.id;
        self.context.output.counters.increment(Counter::ReplicasCreated);
        self.tombstones.remove(&region);
        self.load_replica(record, None, false);
        self.with_replica(region, |replica, context| {
            context.regions.dirty.insert(region);
            if is_leader {
                return replica.start_as_leader(context);
            }
            replica.postpone_campaign(
                context.env.config.tuning.election_duration + replica.get_load_allowance(context),
                context,
            );
            if let Some(leader) = leader {
                replica.send_message_after_sync(
                    leader,
                    RegionBody::ReplicaCreated,
                    &mut context.output,
                );
            }
        });
    }

    /// The handoff arrives with a hold on the child's range.
    pub(crate) fn accept_handoff(&mut self, handoff: Handoff) {
        let Handoff { parent, mut record, resolved_ts, is_leader, leader } = handoff;
        let region = record.state.descriptor.id;
        self.drop_superseded_catch_up(&mut record);
        // Only a recovery from a retained copy follows an earlier replica of the region.
        if self.tombstones.get(&region).is_some_and(|it| it.get_replica() < record.replica) {
            self.tombstones.remove(&region);
        }
        if self.replicas.contains_key(&region) || self.tombstones.contains_key(&region) {
            self.with_replica(region, |replica, context| replica.inherit_rows(&record, context));
            self.context.release_range(&record.state.descriptor.range);
        } else {
            self.create_replica(record, leader, is_leader);
            self.with_replica(region, |replica, _| replica.resolved_ts = resolved_ts);
        }
        let message = LocalMessage::HandoffDurable { child: region };
        self.context.output.send_local_after_sync(parent, message);
    }

    /// Removes a replica that is no longer a member of its region, or whose region no longer exists.
    pub(crate) fn remove_replica(&mut self, region: RegionId) {
        if let Some(replica) = self.replicas.get(&region) {
            self.context.output.counters.increment(Counter::ReplicasRemoved);
            self.replace_with_tombstone(region, Tombstone::Removed(replica.id));
        }
    }

    /// Removes a replica whose removal another node has reported. Returns `false` if it must apply a
    /// split first. The directory then reports the removal again.
    pub(crate) fn try_remove_replica(&mut self, region: RegionId) -> bool {
        let (replica, context) = (self.replicas.get_mut(&region), &mut self.context);
        if replica.is_some_and(|it| it.commit_confirmed_splits(Epoch(u32::MAX), context)) {
            context.membership_checks.add(region, context.env.now);
            context.membership_checks.advance_check_time(context.env.now);
            return false;
        }
        self.with_replica(region, |replica, context| replica.retain_keys(None, context));
        self.remove_replica(region);
        true
    }

    /// Takes a replica out of the worker. The caller takes over its hold on its covered range.
    fn unload_replica(&mut self, region: RegionId) -> Option<Box<Replica>> {
        self.context.abandon_pull(region);
        let mut replica = self.replicas.remove(&region)?;
        self.key_index.remove_region(region, &replica.state.descriptor.range.start);
        let context = &mut self.context;
        if replica.is_leader() {
            replica.update_group(context, |group| group.step_down());
        }
        replica.revoke_claim(replica.get_term(), context);
        context.unindex_region(&replica.state.descriptor);
        context.ownership.set_merge_hold(region, None);
        context.elections.timers.cancel(region);
        context.stored_logs.release_log(region, &mut context.output);
        context.regions.awake.remove(&region);
        context.regions.dirty.insert(region);
        // Recovery must write the same data as this process did: a merge's target relies on it.
        let index = replica.get_applied().index;
        context.output.log.items.push(LogItem::Applied { region, index });
        Some(replica)
    }

    fn replace_with_tombstone(&mut self, region: RegionId, tombstone: Tombstone) {
        let Some(replica) = self.unload_replica(region) else { return };
        let context = &mut self.context;
        context.output.log.items.push(LogItem::Tombstone { region, tombstone });
        if let Some(range) = replica.find_held_range() {
            context.release_range(&range);
        }
        self.tombstones.insert(region, tombstone);
    }

    /// Drops a replica that is still a member. A later offer creates it again.
    fn discard_replica(&mut self, region: RegionId, tombstone: Tombstone) {
        self.context.output.counters.increment(Counter::ReplicasDiscarded);
        self.range_release_request.is_needed = true;
        self.replace_with_tombstone(region, tombstone);
    }

    /// A message never creates a replica. The sender is told, and offers a snapshot.
    pub(crate) fn handle_message_without_replica(&mut self, from: Peer, message: RegionMessage) {
        let RegionMessage { region, to, body, .. } = message;
        let is_removed = self.tombstones.get(&region).is_some_and(|it| it.has_removed(to));
        let body = match body {
            RegionBody::Raft(_) if !is_removed => RegionBody::ReplicaMissing,
            // A silent store's request can be from a campaign that has long ended. A live one retries.
            RegionBody::Raft(RaftMessage { body: RaftBody::PreVoteRequest { .. }, .. })
                if !self.context.env.liveness.is_silent(from.store) =>
            {
                RegionBody::CandidateOutdated
            }
            RegionBody::ReadIndexRequest { id, .. } => {
                RegionBody::ReadIndexReply { id, commit: None }
            }
            RegionBody::SnapshotPull(pull) => snapshot::build_refusal(&pull),
            _ => return,
        };
        self.context.output.send(from.store, RegionMessage::new(region, to, from.replica, body));
    }
}
