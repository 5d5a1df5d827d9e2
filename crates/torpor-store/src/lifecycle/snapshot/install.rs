//! Imports each chunk, and gives the replica the offered state after the last.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_engine::WriteBatch;
use torpor_proto::message::{DataChunk, QueryId, RegionBody};
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{LogIndex, RegionId, Timestamp};
use torpor_raft::{AppliedEntries, RaftGroup, ReadRequest};

use super::export::get_collected_ts;
use super::pull::{Pull, Replay};
use super::transfer_check::TransferCheck;
use super::{Import, ImportResult, MAX_VOTER_CHUNK_BYTES, Offer};
use crate::feed::RecentWrites;
use crate::region::{HeldData, LogItem, RegionState, Shape};
use crate::replica::{Replica, get_configuration};
use crate::stored_log::ReadPurpose;
use crate::task::Job;
use crate::worker::{Context, Worker};
use crate::{Counter, WorkerAction};

/// A creation whose chunks a full disk has refused for this long prunes its range, and then starts again.
const REFUSED_CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

impl Worker {
    pub(crate) fn handle_snapshot_chunk(
        &mut self,
        region: RegionId,
        id: QueryId,
        chunk: Option<Box<DataChunk>>,
        gc_safe_point: GcSafePoint,
        range_safe_points: Option<RangeSafePoints>,
    ) {
        if chunk.is_none() && self.context.pulls.handle_local_refusal(region, id) {
            return;
        }
        let Some(Pull { offer, .. }) = self.context.pulls.finish_request(region, id) else {
            return;
        };
        let chunk = chunk.filter(|chunk| chunk.is_valid_for(offer.get_range()));
        let Some(chunk) = chunk else { return self.context.abandon_pull(region) };
        if self.restart_unusable_pull(region, get_collected_ts(gc_safe_point, &range_safe_points)) {
            return;
        }
        let Context { pulls, ownership, env, output, .. } = &mut self.context;
        let Pull { offer, replacement, pruning, check, .. } =
            pulls.find_pull(region).expect("the pull was just found");
        // A recovery has continued the copy, so no version of it is stale.
        if (replacement.is_some() || pruning.is_some()) && ownership.has_replica(offer.get_range())
        {
            return self.context.abandon_pull(region);
        }
        let (replacement, pruning) = (replacement.clone(), pruning.clone());
        let (mut complete_ts, check) = (offer.state.get_complete_ts(), check.clone());
        // The GC safe point has passed an idle region's last commit, and rises during a slow transfer.
        if self.import_bounds.raise_bound(region, &chunk, output) <= complete_ts {
            complete_ts = Timestamp::MAX;
        }
        let (permit, table) = (pulls.start_import(region, id), pulls.select_table(region, env));
        let import = Import {
            region,
            id,
            chunk,
            gc_safe_point,
            range_safe_points,
            complete_ts,
            permit,
            table,
            replacement,
            pruning,
            check,
        };
        if import.is_ingestion() {
            output.counters.increment(Counter::TableIngestions);
        }
        output.run_task(Job::Import(import), env.now);
    }

    /// Returns whether the region's pull has ended, because it cannot use a chunk that lacks the deletions at or
    /// below `collected_ts`, or has no space for one.
    fn restart_unusable_pull(&mut self, region: RegionId, collected_ts: Timestamp) -> bool {
        let Context { pulls, env, .. } = &self.context;
        let pull = pulls.find_pull(region).expect("the pull was just found");
        // The sender may have collected a deletion, and this replica may hold the deleted version.
        let may_lack_deletion =
            pull.since.is_some_and(|since| pull.offer.may_lack_deletion(since, collected_ts));
        let is_deferred = self.is_creation_deferred(&pull.offer);
        let is_stalled = env.liveness.disk_state.is_full()
            && pull.refused_at.is_some_and(|time| env.now - time >= REFUSED_CHUNK_TIMEOUT);
        // The deleted rows beyond the cursor can hold the space that the chunk needs.
        let needs_pruning = (is_deferred && pull.replacement.is_some())
            || (is_stalled && pull.is_creation && pull.has_local_rows());
        if !may_lack_deletion && !needs_pruning {
            return false;
        }
        let Pull { offer, is_creation, pruning, .. } =
            self.context.pulls.remove_pull(region).expect("the pull was just found");
        if !is_creation {
            self.discard_outdated_replica(&offer);
        } else if pruning.is_some() && !is_deferred {
            // Only a new offer finds out where the copies have diverged.
            self.context.release_imported_range(offer.get_range());
        } else if needs_pruning || is_deferred {
            self.start_pruning(offer, None);
        } else {
            self.start_replacement(offer, Vec::new());
        }
        true
    }

    /// Imports the versions of `loaded`, which are the stored entries after a log-only replica's offer.
    pub(crate) fn replay_stored_entries(
        &mut self,
        region: RegionId,
        id: QueryId,
        loaded: Option<AppliedEntries>,
    ) {
        let Context { pulls, env, output, .. } = &mut self.context;
        let Some(pull) = pulls.find_replaying_pull(region, id) else { return };
        let loaded =
            loaded.unwrap_or(AppliedEntries { base: pull.offer.applied, entries: Vec::new() });
        let (mut state, mut batch) = (pull.offer.state.clone(), WriteBatch::default());
        for (index, entry) in (loaded.base.index.0 + 1..).zip(&loaded.entries) {
            // A log-only replica has accepted no change of its range.
            state.apply_entry(LogIndex(index), &entry.data).move_to_batch(&mut batch);
            batch.decode_commits();
        }
        let writes = batch.writes.into_iter().map(Arc::unwrap_or_clone).collect();
        let chunk = Box::new(DataChunk {
            writes,
            retry_records: batch.retry_records,
            ..Default::default()
        });
        pull.replay = Some(Replay::Importing(loaded.get_last_position(), Box::new(state)));
        output.counters.increment(Counter::LogReplays);
        self.import_bounds.raise_bound(region, &chunk, output);
        let import = Import {
            region,
            id,
            chunk,
            gc_safe_point: GcSafePoint::default(),
            range_safe_points: None,
            // The log has every later deletion.
            complete_ts: Timestamp::MAX,
            permit: pulls.start_import(region, id),
            table: None,
            replacement: None,
            pruning: None,
            check: TransferCheck::default(),
        };
        output.run_task(Job::Import(import), env.now);
    }

    pub(crate) fn handle_import_result(&mut self, mut result: ImportResult) {
        let context = &mut self.context;
        if let Some(cause) = result.mismatch.take() {
            context.reject_transfer(result.region, result.id, cause);
        }
        let finished_pull = context.pulls.finish_import(result, &context.env, &mut context.output);
        let Some(pull) = finished_pull else { return };
        if let Some(pruning) = &pull.pruning {
            self.blocked_offers.pruned_regions.record_pull(&pull.offer, pruning, context.env.now);
            return context.release_imported_range(pull.offer.get_range());
        }
        let (region, applied) = (pull.offer.get_region_id(), pull.offer.applied);
        let log_only = self.replicas.get(&region).filter(|it| it.is_log_only());
        if let Some(awake) = log_only.and_then(|replica| replica.get_awake())
            && applied.index < awake.group.get_tail_base().index
            && awake.group.has_entry(applied)
        {
            let id = context.output.take_query_id();
            let request = ReadRequest {
                first_index: applied.index.next(),
                byte_limit: MAX_VOTER_CHUNK_BYTES,
            };
            let read = context.stored_logs.create_read(region, request, ReadPurpose::Replay(id));
            context.output.run_task_after_sync(Job::ReadLog(read), context.env.now);
            return context.pulls.start_replay(pull, id);
        }
        let Pull { offer, is_creation, .. } = pull;
        match self.replicas.get_mut(&region) {
            Some(replica) if replica.is_log_only() => {
                replica.add_pulled_data(&offer, context);
                if is_creation {
                    context.release_imported_range(offer.get_range());
                }
            }
            _ if is_creation => {
                context.ownership.add_replica(&offer.state.get_covered_range());
                context.release_imported_range(offer.get_range());
                let record = offer.build_record(self.tombstones.get(&region));
                self.create_replica(record, Some(offer.source), false);
            }
            Some(replica) if offer.is_within(replica) => replica.install_snapshot(offer, context),
            _ => {}
        }
    }
}

impl Context {
    /// Abandons the pull of import `id`, so that the next offer repeats it. The range of a pull that was
    /// abandoned earlier may have been deleted.
    fn reject_transfer(&mut self, region: RegionId, id: QueryId, cause: String) {
        if self.pulls.find_pull(region).is_some_and(|pull| pull.import == Some(id)) {
            self.output.counters.increment(Counter::TransferMismatches);
            self.output.actions.push(WorkerAction::ReportTransferMismatch { region, cause });
            self.abandon_pull(region);
        }
    }
}

impl Replica {
    /// Returns the previous shape.
    fn replace_state(&mut self, state: RegionState, context: &mut Context) -> Shape {
        self.retain_keys(Some(&state.descriptor.range), context);
        context.stored_logs.release_log(self.get_region_id(), &mut context.output);
        let awake = self.wake(context);
        awake.empty_entry_count = 0;
        awake.recent_writes = RecentWrites::new(state.summary.newest_commit_ts);
        awake.last_active_at = context.env.now;
        mem::replace(&mut self.state, state).get_shape()
    }

    /// Raft acknowledges the snapshot only after the log write, which follows those of the data.
    pub(super) fn install_snapshot(&mut self, offer: Offer, context: &mut Context) {
        let Offer { source, leader_term: Some(term), applied, state, .. } = offer else { return };
        let (region, index) = (self.get_region_id(), self.get_applied().index);
        let configuration = get_configuration(&state.descriptor);
        let install = |group: &mut RaftGroup| {
            group.install_snapshot(source.replica, term, applied, configuration)
        };
        if !self.update_group(context, install) {
            return;
        }
        context.output.counters.increment(Counter::Snapshots);
        let previous = self.replace_state(state, context);
        context.output.log.items.push(LogItem::Applied { region, index });
        context.output.log.items.push(LogItem::Snapshot(Box::new(self.get_record())));
        context.output.log.after_sync.persisted.push((region, applied));
        self.handle_new_shape(previous, context);
    }

    /// Takes the state of `offer`, and keeps the entries after it. `held_data` is `None` if the engine
    /// has all of that state's data.
    pub(super) fn rebase_on_offer(
        &mut self,
        offer: &Offer,
        held_data: Option<HeldData>,
        context: &mut Context,
    ) {
        let (region, index) = (self.get_region_id(), self.get_applied().index);
        let (previous_range, leader) = (self.find_held_range(), self.find_leader());
        self.update_group(context, |group| {
            group.observe_term(offer.leader_term.unwrap_or(offer.applied.term));
            group.rebase_log(offer.applied, get_configuration(&offer.state.descriptor));
        });
        let descriptor = self.replace_state(offer.state.clone(), context).descriptor;
        let record = Box::new(self.get_record());
        context.output.log.items.push(LogItem::Applied { region, index });
        if let Some(data) = held_data {
            context.output.counters.increment(Counter::LogOnlyStarts);
            context.output.log.items.push(LogItem::LogOnly(record, data));
            self.mark_log_only(data, context);
        } else {
            context.output.counters.increment(Counter::Snapshots);
            context.output.log.items.push(LogItem::Snapshot(record));
            self.wake(context).log_only = None;
        }
        self.log_unapplied_entries(context);
        self.replace_hold(previous_range, context);
        let covered_range = self.state.get_covered_range();
        self.handle_new_shape(Shape { descriptor, covered_range }, context);
        let peer = leader.filter(|_| held_data.is_none()).unwrap_or(offer.source);
        self.send_message_after_sync(peer, RegionBody::ReplicaCreated, &mut context.output);
        self.reconcile(context);
    }

    /// On a log-only replica, after the last chunk. The pull may have begun before the log's base.
    fn add_pulled_data(&mut self, offer: &Offer, context: &mut Context) {
        if offer.applied.index >= self.get_applied().index {
            self.rebase_on_offer(offer, None, context);
        } else if offer.state.descriptor.range == self.state.descriptor.range {
            self.set_held_data(HeldData::Through(offer.state.get_complete_ts()), context);
            self.request_offers(false, context);
        }
    }
}
