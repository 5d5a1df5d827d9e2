//! A worker owns a share of the store's replicas.

mod admission;
mod audit;
mod context;
mod deferred_messages;
mod description;
mod dispatch;
mod environment;
mod gets;
mod held_appends;
mod held_replies;
mod inspection;
mod key_index;
mod leader_wait;
mod link_batches;
mod log_writer;
mod output;
mod prefetch;
mod region_costs;
mod round;
mod round_progress;
mod speed_meter;

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::inspection::KeySearch;
use torpor_proto::message::RegionMessage;
use torpor_proto::region::{RegionDescriptor, ReplicaStatus};
use torpor_proto::{Error, MonotonicTime, RegionId, Timestamp};

use self::admission::PendingRequest;
pub(crate) use self::admission::{AdmittedWork, GetWork};
pub(crate) use self::context::Context;
use self::deferred_messages::{DeferredMessages, PeerMessage};
pub(crate) use self::environment::Environment;
pub use self::gets::ReceivedGet;
use self::held_appends::HeldAppends;
use self::inspection::SlowestSearch;
use self::key_index::KeyIndex;
use self::leader_wait::{LeaderWaits, MAX_LEADER_WAIT};
use self::link_batches::BatchDecoder;
pub(crate) use self::output::{Output, TimestampRequestId, TimestampRequester};
pub use self::prefetch::PrefetchDepth;
use self::region_costs::RegionCosts;
use self::round::{MemoryUse, RunningRound};
use crate::io::{WorkerAction, WorkerInput};
use crate::lifecycle::{
    BlockedOffers, Checkpoints, Exports, ImportBounds, LockTransfers, RangeReleaseRequest,
};
use crate::region::Tombstone;
use crate::replica::Replica;
use crate::{Counter, Counters};

/// Replicas can overlap, as a merge's target and source do, so a key need not be in the nearest one.
const EXAMINED_REPLICAS_PER_KEY: usize = 4;

pub(crate) type Replicas = FxHashMap<RegionId, Box<Replica>>;

pub struct Worker {
    pub(crate) replicas: Replicas,
    pub(crate) key_index: KeyIndex,
    pub(crate) tombstones: FxHashMap<RegionId, Tombstone>,
    pub(crate) context: Context,
    pub(crate) exports: Exports,
    pub(crate) blocked_offers: BlockedOffers,
    pub(crate) import_bounds: ImportBounds,
    pub(crate) lock_transfers: LockTransfers,
    /// Since the previous round.
    pub(crate) range_release_request: RangeReleaseRequest,
    pub(crate) checkpoints: Checkpoints,
    deferred_messages: DeferredMessages,
    /// Empty between inputs.
    decoded_messages: Vec<RegionMessage>,
    held_appends: HeldAppends,
    leader_waits: LeaderWaits,
    region_costs: RegionCosts,
    memory_use: MemoryUse,
    running_round: Option<Box<RunningRound>>,
    slowest_search: SlowestSearch,
}

impl Worker {
    pub(crate) fn new(context: Context) -> Self {
        Self {
            replicas: Replicas::default(),
            key_index: KeyIndex::default(),
            tombstones: FxHashMap::default(),
            context,
            exports: Exports::default(),
            blocked_offers: BlockedOffers::default(),
            import_bounds: ImportBounds::default(),
            lock_transfers: LockTransfers::default(),
            range_release_request: RangeReleaseRequest::default(),
            checkpoints: Checkpoints::default(),
            deferred_messages: DeferredMessages::new(),
            decoded_messages: Vec::new(),
            held_appends: HeldAppends::default(),
            leader_waits: LeaderWaits::default(),
            region_costs: RegionCosts::default(),
            memory_use: MemoryUse::default(),
            running_round: None,
            slowest_search: SlowestSearch::default(),
        }
    }

    /// Lists the applied descriptor of every replica, at a cost that follows their number.
    pub fn list_descriptors(&self) -> impl Iterator<Item = &RegionDescriptor> {
        self.replicas.values().map(|replica| &replica.state.descriptor)
    }

    /// Returns the descriptors of the replicas that hold the keys of `search`.
    pub fn locate_keys(&self, search: &KeySearch) -> Vec<RegionDescriptor> {
        let keys = match search {
            KeySearch::Indexed(keys) => keys,
            KeySearch::Exhaustive(key) => {
                let descriptors = self.list_descriptors();
                return descriptors.filter(|it| it.range.contains(key)).cloned().collect();
            }
        };
        let get_descriptor = |region| &self.replicas[&region].state.descriptor;
        let get_start = |region| &get_descriptor(region).range.start[..];
        let regions = keys.iter().flat_map(|key| {
            (self.key_index.list_preceding_regions(key, get_start).take(EXAMINED_REPLICAS_PER_KEY))
                .filter(|region| get_descriptor(*region).range.contains(key))
        });
        BTreeSet::from_iter(regions).into_iter().map(get_descriptor).cloned().collect()
    }

    /// Lists every replica that has its data, with a timestamp up to which it holds every version.
    pub fn list_complete_replicas(&self) -> impl Iterator<Item = (&RegionDescriptor, Timestamp)> {
        let replicas = self.replicas.values().filter(|replica| !replica.is_log_only());
        replicas.map(|replica| (&replica.state.descriptor, replica.state.get_complete_ts()))
    }

    pub fn get_counters(&self) -> &Counters {
        &self.context.output.counters
    }

    /// Returns the descriptor and the status of this worker's replica of `region`, if it has one.
    pub fn inspect_replica(&self, region: RegionId) -> Option<(RegionDescriptor, ReplicaStatus)> {
        let replica = self.replicas.get(&region)?;
        Some((replica.state.descriptor.clone(), replica.get_status(&self.context)))
    }

    pub fn handle_input(&mut self, now: MonotonicTime, input: WorkerInput) {
        self.context.env.now = now;
        match input {
            WorkerInput::Request { token, request }
                if request.has_alternative && self.context.env.liveness.should_redirect_reads() =>
            {
                self.context.output.counters.increment(Counter::ReadsRedirected);
                self.context
                    .output
                    .reply(token, Err(Error::SlowStore(self.context.env.config.store)))
            }
            WorkerInput::Request { token, request } => {
                let deadline = now + Duration::from_millis(request.timeout_ms.into());
                // The caller keeps time for another replica.
                let leader_deadline = now + MAX_LEADER_WAIT.min((deadline - now) / 2);
                let pending = PendingRequest { token, request, deadline, leader_deadline };
                if let Some(pending) = self.wait_for_leader(pending) {
                    self.admit_request(pending);
                }
            }
            WorkerInput::SetFeedThreadSaturation(is_saturated) => {
                self.context.feeds.is_thread_saturated = is_saturated
            }
            WorkerInput::SetBacklog(has_backlog) => {
                self.context.output.admission.has_backlog = has_backlog
            }
            WorkerInput::RecordBatch(duration) => {
                self.context.output.admission.window_scale.record_batch(duration)
            }
            WorkerInput::Message { from, message } => {
                self.receive_message(from, PeerMessage::Region(message))
            }
            WorkerInput::Batch { from, batch } => {
                let Context { env, output, .. } = &self.context;
                let interval = env.config.get_worker_interval(output.worker_index);
                let mut decoder = BatchDecoder::new(interval, batch.decode_messages());
                let mut messages = std::mem::take(&mut self.decoded_messages);
                while decoder.decode_group(&mut messages) {
                    self.prefetch_replicas(
                        messages.iter().map(|it| (it.region, PrefetchDepth::from_message(it))),
                    );
                    for message in messages.drain(..) {
                        self.receive_message(from, PeerMessage::Region(message));
                    }
                }
                self.decoded_messages = messages;
                if decoder.is_malformed() {
                    self.context.output.counters.increment(Counter::MalformedBatches);
                }
            }
            WorkerInput::PollFeed { token, poll } => self.handle_feed_poll(token, *poll),
            WorkerInput::FromControl(message) => self.handle_control_event(message.0),
            WorkerInput::LogSynced { sequence } => self.handle_log_synced(sequence),
            WorkerInput::PositionsWitnessed { sequence } => {
                self.finish_certified_elections(sequence);
                while let Some(region) =
                    self.context.output.held_replies.take_certified_merge(sequence)
                {
                    self.with_replica(region, |replica, context| {
                        replica.commit_certified_merge(sequence, context)
                    });
                }
                let output = &mut self.context.output;
                self.context.log_only_followers.forget_certified_followers(sequence, output);
                for (region, position) in
                    output.held_replies.release_witnessed(now, sequence, &mut output.actions)
                {
                    self.with_replica(region, |replica, context| {
                        replica.handle_certified(position, context)
                    });
                }
            }
            WorkerInput::PauseExpiry(is_paused) => self.context.expiries.set_paused(is_paused),
            WorkerInput::TaskFinished(result) => self.handle_job_result(*result.0),
            WorkerInput::Checkpoint { truncated_sequence } => {
                self.start_checkpoint(truncated_sequence)
            }
            WorkerInput::CheckpointFinished => self.finish_checkpoint(),
            WorkerInput::DeleteUnownedData(range) => {
                self.context.ownership.release_vacant_parts(&range, now, &mut self.context.output)
            }
        }
    }

    /// Runs the due timers, and turns everything since the previous flush into actions.
    pub fn flush(&mut self, now: MonotonicTime) {
        self.context.env.now = now;
        self.release_held_appends();
        self.run_round_slice();
        if !self.is_restoring_claims() {
            self.run_election_timers();
        }
        self.run_reservation_timers();
        self.run_expiry_step();
        self.advance_replicas();
        self.context.borrow_reader().run_indexed_reads(&self.replicas);
        self.end_leader_waits();
        self.start_waiting_requests();
        self.advance_replicas();
        self.context.borrow_reader().run_indexed_reads(&self.replicas);
        self.serve_deferred_polls();
        self.context.pulls.request_chunks(&self.context.env, &mut self.context.output);
        self.context.stored_logs.start_reads(&self.context.env, &mut self.context.output);
        self.advance_checkpoint();
        self.context.output.held_replies.flush(now, &mut self.context.output.actions);
        self.context.send_election_lists();
        self.context.output.flush(now, self.context.env.running_time);
        self.context.output.admission.batch_permits.clear();
        self.context.feeds.expired_writes.drop_some();
    }

    fn run_reservation_timers(&mut self) {
        while let Some(&(expiry, region)) = self.context.reservation_timers.first()
            && expiry <= self.context.env.now
        {
            self.context.reservation_timers.pop_first();
            self.with_replica(region, |replica, context| replica.expire_reservations(context));
        }
    }

    pub fn drain_actions(&mut self) -> impl Iterator<Item = WorkerAction> {
        self.context.reads.mark_requests_sent();
        self.context.output.close_batches();
        self.context.output.actions.drain(..)
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let context = &self.context;
        let campaign_time =
            context.elections.timers.poll_timeout(context.env.config.tuning.max_campaigns);
        campaign_time
            .into_iter()
            .chain(context.output.admission.poll_timeout(context.env.now))
            .chain(context.output.held_replies.poll_timeout())
            .chain(self.running_round.as_ref().map(|_| context.env.now))
            .chain(context.feeds.has_deferred_polls().then_some(context.env.now))
            .chain(context.reservation_timers.first().map(|(expiry, _)| *expiry))
            .chain(context.expiries.poll_timeout())
            .chain(self.leader_waits.poll_timeout())
            .chain(self.held_appends.poll_timeout(context.env.now))
            .min()
    }

    pub(crate) fn with_replica(
        &mut self,
        region: RegionId,
        action: impl FnOnce(&mut Replica, &mut Context),
    ) {
        if let Some(replica) = self.replicas.get_mut(&region) {
            action(replica, &mut self.context);
        }
    }

    /// Writes, sends and applies the output of every touched Raft group. When it returns, the engine
    /// holds everything that is applied, which reads and validation rely on.
    fn advance_replicas(&mut self) {
        while let Some(region) = self.context.regions.touched.pop() {
            self.with_replica(region, Replica::advance);
            while let Some(region) = self.context.regions.removed.pop() {
                self.remove_replica(region);
            }
        }
        self.context.output.flush_engine_batch(&self.context.env.engine);
    }

    fn handle_log_synced(&mut self, sequence: u64) {
        self.context.ownership.handle_log_synced(sequence);
        self.context.output.speed_meter.record_sync(self.context.env.now, sequence);
        while let Some(mut after_sync) = self.context.output.log.take_synced(sequence) {
            self.visit_prefetched(
                &after_sync.persisted,
                |(region, _)| *region,
                |worker, &(region, position)| {
                    worker.with_replica(region, |replica, context| {
                        replica.handle_persisted(position, context);
                    });
                },
            );
            self.context.output.close_batches();
            self.context.output.actions.append(&mut after_sync.actions);
            if let Some(records) = after_sync.checkpoint {
                self.handle_synced_records(records);
            }
        }
    }
}
