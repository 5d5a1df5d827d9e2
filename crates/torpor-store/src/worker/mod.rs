//! A worker owns a share of the store's replicas, and dispatches its inputs to them.

mod context;
mod log_writer;
mod round;

use std::mem;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::region::Peer;
use torpor_proto::request::{RegionOperation, RegionRequest, Response};
use torpor_proto::{Error, MonotonicTime, NodeId, RegionId, Timestamp};
use torpor_raft::DurableState;

pub(crate) use self::context::{Context, Ticket, TicketHolder};
use self::round::MemoryUse;
use crate::election::Liveness;
use crate::engine::Engine;
use crate::internal::{Asker, DecisionAnswer, WorkerEvent};
use crate::io::{Token, WorkerAction, WorkerInput};
use crate::region::RegionRecord;
use crate::replica::Replica;
use crate::txn::Proposal;
use crate::{Counter, Counters, StoreConfig};

pub(crate) type Replicas = FxHashMap<RegionId, Box<Replica>>;

pub struct Worker {
    pub(crate) replicas: Replicas,
    pub(crate) context: Context,
    memory_use: MemoryUse,
}

impl Worker {
    pub(crate) fn new(
        config: StoreConfig,
        worker_index: usize,
        engine: Arc<dyn Engine>,
        liveness: Arc<Liveness>,
        now: MonotonicTime,
    ) -> Self {
        let context = Context::new(config, worker_index, engine, liveness, now);
        Self { replicas: Replicas::default(), context, memory_use: MemoryUse::default() }
    }

    pub(crate) fn load_replica(
        &mut self,
        peer: Peer,
        record: RegionRecord,
        log: Option<DurableState>,
        is_leader: bool,
    ) {
        self.context.sessions.add_region(&record.state.descriptor, peer.store);
        let replica = Replica::load(peer.replica, record, log, is_leader, &mut self.context);
        self.replicas.insert(replica.get_region_id(), Box::new(replica));
    }

    pub fn get_counters(&self) -> &Counters {
        &self.context.counters
    }

    pub fn handle_input(&mut self, now: MonotonicTime, input: WorkerInput) {
        self.context.now = now;
        match input {
            WorkerInput::Request { token, request } => self.handle_request(token, request),
            WorkerInput::Message { from, message } => self.handle_message(from, message),
            WorkerInput::PollFeed { token, poll } => {
                self.context.pending_request_count += 1;
                self.handle_feed_poll(token, *poll);
            }
            WorkerInput::FromControl(message) => match message.0 {
                WorkerEvent::Round(round) => self.run_round(round),
                WorkerEvent::Timestamps { first, count } => self.handle_timestamps(first, count),
                WorkerEvent::Decisions(answers) => self.handle_decisions(answers),
            },
            WorkerInput::LogSynced { sequence } => self.handle_log_synced(sequence),
            WorkerInput::TaskFinished(result) => self.handle_catch_up_result(result.0),
            WorkerInput::Checkpoint => self.start_checkpoint(),
        }
    }

    /// Runs the due timers, and turns everything since the previous flush into actions.
    pub fn flush(&mut self, now: MonotonicTime) {
        self.context.now = now;
        let max_campaigns = self.context.config.tuning.max_campaigns;
        while let Some(region) = self.context.campaigns.take_due(now, max_campaigns) {
            self.with_replica(region, Replica::handle_campaign_timeout);
        }
        while let Some(region) = self.context.pulls.take_startable() {
            self.with_replica(region, Replica::start_pull);
        }
        self.advance_replicas();
        self.run_indexed_reads();
        self.context.log.flush(self.context.running_time, &mut self.context.actions);
        self.context.flush_control_requests();
    }

    pub fn drain_actions(&mut self) -> impl Iterator<Item = WorkerAction> {
        self.context.actions.drain(..)
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.context.campaigns.poll_timeout(self.context.config.tuning.max_campaigns)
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
        let mut regions = mem::take(&mut self.context.touched_regions);
        for region in regions.drain(..) {
            self.with_replica(region, Replica::advance);
        }
        assert!(self.context.touched_regions.is_empty(), "advancing a replica touched another");
        self.context.touched_regions = regions;
        self.context.flush_engine_batch();
    }

    fn handle_request(&mut self, token: Token, request: RegionRequest) {
        let context = &mut self.context;
        context.pending_request_count += 1;
        let Some(replica) = self.replicas.get_mut(&request.region) else {
            return context.reply(token, Err(Error::StaleRoute(request.region)));
        };
        // Resolving a lock frees capacity, so it is never refused.
        if context.pending_request_count > context.config.tuning.max_pending_requests
            && !matches!(request.operation, RegionOperation::Resolve { .. })
        {
            context.counters.increment(Counter::Overloads);
            let message = format!("store {} has too many pending requests", context.config.store);
            return context.reply(token, Err(Error::Overloaded(message)));
        }
        match request.operation {
            RegionOperation::Read(read) => replica.start_read(token, read, context),
            RegionOperation::GetReplicaStatus => {
                let status = replica.get_status(context);
                context.reply(token, Ok(Response::Replica(Box::new(status))));
            }
            RegionOperation::Commit(txn) => replica.submit(token, Proposal::Commit(txn), context),
            RegionOperation::Lock(lock) => replica.submit(token, Proposal::Lock(lock), context),
            RegionOperation::RecordOutcome { key, outcome } => {
                replica.submit(token, Proposal::RecordOutcome { key, outcome }, context);
            }
            RegionOperation::Resolve { attempt, commit_ts } => {
                replica.resolve_lock(token, attempt, commit_ts, context);
            }
        }
    }

    fn handle_message(&mut self, from_store: NodeId, message: RegionMessage) {
        let context = &mut self.context;
        let Some(replica) = self.replicas.get_mut(&message.region) else { return };
        let from = Peer { replica: message.from, store: from_store };
        if message.to != replica.id || !replica.state.descriptor.voters.contains(&from) {
            return;
        }
        match message.body {
            RegionBody::Raft(message) => replica.handle_raft_message(from, message, context),
            RegionBody::CommitNotice(commit) => replica.observe_commit(commit, context),
            RegionBody::ReadIndexRequest { id, term, scope } => {
                replica.handle_read_index_request(from, id, term, scope, context);
            }
            RegionBody::ReadIndexReply { id, commit } => {
                replica.handle_read_index_reply(id, commit, context);
            }
            RegionBody::TermRequest { id } => replica.handle_term_request(from, id, context),
            RegionBody::TermReply { id, term } => replica.handle_term_reply(id, term, context),
            RegionBody::SnapshotOffer { term, applied, state } => {
                replica.handle_snapshot_offer(from, term, applied, &state, context);
            }
            RegionBody::SnapshotPull { id, applied_index, since, cursor } => {
                replica.handle_snapshot_pull(from, id, applied_index, since, cursor, context);
            }
            RegionBody::SnapshotChunk { id, chunk } => {
                replica.handle_snapshot_chunk(id, chunk, context);
            }
        }
    }

    fn handle_timestamps(&mut self, first: Timestamp, count: u32) {
        for timestamp in (first.0..first.0 + u64::from(count)).map(Timestamp) {
            self.context.newest_ts = self.context.newest_ts.max(timestamp);
            match self.context.tickets.take_oldest() {
                (ticket, TicketHolder::Leader(region)) => {
                    self.with_replica(region, |replica, context| {
                        replica.handle_commit_timestamp(ticket, timestamp, context);
                    });
                }
                (_, TicketHolder::Read(id)) => self.handle_read_timestamp(id, timestamp),
            }
        }
    }

    fn handle_decisions(&mut self, answers: Vec<DecisionAnswer>) {
        for DecisionAnswer { asker, attempt, decision } in answers {
            match (asker, decision) {
                (Asker::Read(id), _) => self.handle_read_decision(id, attempt, decision),
                (Asker::Leader(region), Some(decision)) => {
                    self.with_replica(region, |replica, context| {
                        replica.handle_lock_decision(attempt, decision, context);
                    });
                }
                // The leader asks again in a later round.
                (Asker::Leader(_), None) => {}
            }
        }
    }

    fn handle_log_synced(&mut self, sequence: u64) {
        while let Some(after_sync) = self.context.log.take_synced(sequence) {
            for (region, position) in after_sync.persisted {
                self.with_replica(region, |replica, context| {
                    replica.handle_persisted(position, context);
                });
            }
            for (to, message) in after_sync.messages {
                self.context.send(to, message);
            }
            if let Some(records) = after_sync.checkpoint {
                self.context.engine_batch.region_records = records;
                self.context.flush_engine_batch();
                self.context.actions.push(WorkerAction::CheckpointReady);
            }
        }
    }

    /// Makes the log segments before the current one unnecessary. Its cost follows the number of
    /// replicas that have been awake since the previous checkpoint.
    fn start_checkpoint(&mut self) {
        self.advance_replicas();
        let context = &mut self.context;
        let regions = mem::replace(&mut context.dirty_regions, context.awake_regions.clone());
        let replicas = regions.into_iter().filter_map(|region| self.replicas.get(&region));
        let records = replicas.map(|replica| replica.write_checkpoint(context)).collect();
        context.log.after_sync.checkpoint = Some(records);
    }
}
