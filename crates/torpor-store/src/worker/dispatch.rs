//! Passes each input of a worker to the replica and the module that it concerns.

use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::message::{RegionBody, RegionMessage};
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::{Peer, RegionAction};
use torpor_proto::request::{RegionOperation, Response};
use torpor_proto::{Error, NodeId, RegionId, Timestamp};
use torpor_raft::AppliedEntries;

use super::admission::PendingRequest;
use super::deferred_messages::PeerMessage;
use super::{Context, PrefetchDepth, TimestampRequester, Worker};

use crate::internal::{DecisionAnswer, DecisionRequester, LocalMessage, WorkerEvent};

use crate::lifecycle::{Offer, build_lock_chunk};
use crate::read::{IndexRequester, check_checksum_request};
use crate::region::{LogOnlyFollower, Tombstone};
use crate::replica::Replica;
use crate::task::{Job, JobResult};
use crate::txn::{Proposal, Submission};

impl Worker {
    pub(super) fn start_request(
        &mut self,
        PendingRequest { token, request, deadline, .. }: PendingRequest,
    ) {
        let context = &mut self.context;
        if let RegionOperation::MeasureHistory(timestamps) = request.operation {
            return context.measure_history(token, timestamps);
        }
        let Some(replica) = self.replicas.get_mut(&request.region) else {
            let reply = match (request.operation, self.tombstones.get(&request.region)) {
                (RegionOperation::DescribeSurvivor, Some(&Tombstone::Removed(replica))) => {
                    Ok(Response::RemovedReplica(replica))
                }
                _ => Err(Error::StaleRoute(request.region)),
            };
            return context.output.reply(token, reply);
        };
        let (client, required_grant) = (request.client, request.required_grant);
        let received_at = context.env.now;
        let create_submission = |proposal| Submission {
            token,
            client,
            received_at,
            deadline,
            proposal,
            required_grant,
            prefetched: None,
        };
        match request.operation {
            RegionOperation::Read(read) => context.borrow_reader().start_read(replica, token, read),
            RegionOperation::Checksum(request) => {
                match check_checksum_request(&request, replica, &replica.get_status(context)) {
                    Ok(()) => {
                        let job = Job::Checksum { token, request: *request };
                        context.output.run_task(job, context.env.now)
                    }
                    Err(error) => context.output.reply(token, Err(error)),
                }
            }
            RegionOperation::GetReplicaStatus => {
                let status = replica.get_status(context);
                context.output.reply(token, Ok(Response::Replica(Box::new(status))));
            }
            RegionOperation::DescribeSurvivor => {
                let survivor = replica.describe_survivor(context);
                let response = survivor.map(Box::new).map(Response::Survivor);
                context.output.reply(token, response.ok_or(Error::StaleRoute(request.region)));
            }
            RegionOperation::Commit(txn) => {
                replica.submit(create_submission(Proposal::Commit(txn)), context)
            }
            RegionOperation::Lock(lock) => {
                replica.submit(create_submission(Proposal::Lock(lock)), context)
            }
            RegionOperation::RecordOutcome(request) => {
                replica.submit(create_submission(Proposal::RecordOutcome(request)), context);
            }
            RegionOperation::Reserve(request) => {
                replica.submit(create_submission(Proposal::Reserve(request)), context)
            }
            RegionOperation::FindOutcome { query, confirms_absence } => replica.submit(
                create_submission(Proposal::FindOutcome { query, confirms_absence }),
                context,
            ),
            RegionOperation::Release(owner) => replica.release_reservation(token, owner, context),
            RegionOperation::Resolve { txn, attempt, epoch, commit_ts } => {
                if commit_ts.is_none() {
                    context.aborted_attempts.record_abort(attempt);
                }
                replica.resolve_lock(token, txn, attempt, epoch, commit_ts, context);
            }
            RegionOperation::MeasureHistory(_) => unreachable!("it needs no replica"),
        }
    }

    pub(super) fn handle_message(&mut self, from_store: NodeId, message: RegionMessage) {
        let (region, from) = (message.region, Peer { replica: message.from, store: from_store });
        let context = &mut self.context;
        match self.replicas.get_mut(&region) {
            Some(replica) if replica.id > message.to => return,
            Some(replica) if replica.is_replaced_by_recovery(from.replica) => return,
            // A store gets a new replica of a region only after its old one has been removed.
            Some(replica) if replica.id < message.to => {
                let is_removed = self.try_remove_replica(region);
                if !is_removed {
                    return;
                }
            }
            Some(replica) if message.body.is_snapshot_data() => {
                let is_admitted = replica.admit_message(from, &message, context);
                if !is_admitted {
                    return;
                }
            }
            Some(replica) => {
                return match message.body {
                    _ if !replica.admit_message(from, &message, context) => {}
                    RegionBody::SnapshotPull(pull) => {
                        replica.record_pull(from, &context.env);
                        let Context { env, output, .. } = context;
                        self.exports.serve_pull(replica, from, *pull, env, output)
                    }
                    body => replica.handle_message(from, body, context),
                };
            }
            None => {}
        }
        match message.body {
            RegionBody::SnapshotOffer { .. } if !self.admit_offer_at_tombstone(from, &message) => {}
            RegionBody::SnapshotOffer(ref offer) => {
                let Context { env, output, .. } = &mut self.context;
                if let Some(state) =
                    self.lock_transfers.complete_state(from_store, &message, env.now, output)
                    && let Some(offer) = Offer::from_message(from, message.to, offer, state, env)
                {
                    self.handle_snapshot_offer(offer);
                }
            }
            RegionBody::LockChunk { range_epoch, locks } => {
                let Context { env, output, .. } = &mut self.context;
                if let Some((source, offer)) =
                    self.lock_transfers.handle_chunk((region, range_epoch), &locks, env.now, output)
                {
                    self.handle_message(source, offer);
                }
            }
            RegionBody::SnapshotChunk { id, chunk, gc_safe_point, range_safe_points } => {
                self.handle_snapshot_chunk(region, id, chunk, gc_safe_point, range_safe_points);
            }
            RegionBody::ChunkProbe { id } if self.exports.is_running(from_store, id) => {}
            RegionBody::ChunkProbe { id } => {
                let body = RegionBody::ChunkProbeReply { id };
                let reply = RegionMessage::new(region, message.to, message.from, body);
                self.context.output.send(from_store, reply);
            }
            RegionBody::ChunkProbeReply { id } => {
                self.context.pulls.repeat_lost_request(region, id)
            }
            _ => self.handle_message_without_replica(from, message),
        }
    }

    pub(super) fn handle_control_event(&mut self, event: WorkerEvent) {
        match event {
            WorkerEvent::Round(round, liveness) => self.start_round(round, liveness),
            WorkerEvent::Liveness(liveness) => {
                self.context.set_liveness(liveness);
                self.reconcile_regions();
                self.release_deferred_messages();
            }
            WorkerEvent::Elections { from, list } => {
                self.receive_message(from, PeerMessage::Elections(list))
            }
            WorkerEvent::Timestamps { first, count, retry_window } => {
                self.context.env.retry_window = retry_window;
                self.handle_timestamps(first, count);
            }
            WorkerEvent::Decisions(answers) => self.handle_decisions(answers),
            WorkerEvent::Command(command) => match command.action {
                RegionAction::AnnounceMove => {
                    self.context.pulls.announce_move(command.region, command.epoch)
                }
                RegionAction::Recover { descriptor, gap_ts } => {
                    self.replace_lost_voters(command.region, command.epoch, *descriptor, gap_ts);
                }
                _ => self.with_replica(command.region, |replica, context| {
                    replica.handle_command(*command, context)
                }),
            },
            WorkerEvent::ReportAnswers(answers) => {
                answers.into_iter().for_each(|answer| self.handle_report_answer(answer));
            }
            WorkerEvent::Local { region, message } => self.handle_local_message(region, message),
        }
    }

    fn handle_local_message(&mut self, region: RegionId, message: LocalMessage) {
        match message {
            LocalMessage::Handoff(handoff) => self.accept_handoff(*handoff),
            LocalMessage::HandoffDurable { child } => self.handle_durable_child(child),
            LocalMessage::SplitMissed => self.handle_missed_split(region),
            LocalMessage::MergeQuery(query) => self.handle_merge_query(region, query),
            LocalMessage::SourceFrozen => self.with_replica(region, Replica::query_merge_source),
            LocalMessage::SourceUnfrozen { merge, time } => {
                self.with_replica(region, |replica, _| replica.extend_merge_timeout(merge, time))
            }
            LocalMessage::SourceStatus { merge, status } => {
                self.with_replica(region, |replica, context| {
                    replica.relay_source_status(merge, status, context)
                });
            }
            LocalMessage::MergeAbandoned { merge } => self
                .with_replica(region, |replica, context| {
                    replica.release_merge_source(merge, context)
                }),
            LocalMessage::Absorbed => self.remove_replica(region),
        }
    }

    pub(super) fn handle_job_result(&mut self, result: JobResult) {
        match result {
            JobResult::CatchUp(result) => self.handle_catch_up_result(result),
            JobResult::Import(result) => self.handle_import_result(result),
            JobResult::TableDiscarded => {}
            JobResult::LogRead(result) => self.handle_log_read(result),
            JobResult::Measure(result) => {
                self.with_replica(result.region, |replica, context| {
                    replica.handle_measurement(result, context)
                });
            }
            JobResult::Prefetched(prefetch, Err(error)) => {
                self.context.output.reply(prefetch.submission.token, Err(error))
            }
            JobResult::Prefetched(prefetch, Ok(())) => {
                match self.replicas.get_mut(&prefetch.region) {
                    Some(replica) => replica.finish_prefetch(prefetch, &mut self.context),
                    None => {
                        let error = Error::StaleRoute(prefetch.region);
                        self.context.output.reply(prefetch.submission.token, Err(error))
                    }
                }
            }
            JobResult::RangeInspected { offer, has_data } => {
                self.finish_range_inspection(*offer, has_data)
            }
            JobResult::CounterRead(read, value) => self
                .with_replica(read.region, |replica, context| {
                    replica.finish_counter_read(read, value, context)
                }),
            JobResult::Deadlines(scanned) => self.finish_deadline_scan(scanned),
            JobResult::Deleted(ranges) => {
                self.context.ownership.finish_deletion(&ranges, &mut self.context.output)
            }
        }
    }

    fn handle_timestamps(&mut self, first: Timestamp, count: u32) {
        for offset in 0..count as usize {
            if offset % BATCH_LENGTH == 0 {
                let length = BATCH_LENGTH.min(count as usize - offset);
                let leaders = self.context.output.timestamp_requests.list_leaders(length);
                self.prefetch_replicas(leaders.map(|region| (region, PrefetchDepth::Proposal)));
            }
            let timestamp = Timestamp(first.0 + offset as u64);
            self.context.env.newest_ts = self.context.env.newest_ts.max(timestamp);
            match self.context.output.timestamp_requests.take_oldest() {
                (request_id, TimestampRequester::Leader(region)) => {
                    self.with_replica(region, |replica, context| {
                        replica.handle_commit_timestamp(request_id, timestamp, context);
                    });
                }
                (_, TimestampRequester::Read(id)) => self
                    .context
                    .borrow_reader()
                    .handle_read_timestamp(&self.replicas, id, timestamp),
            }
        }
    }

    fn handle_decisions(&mut self, answers: Vec<DecisionAnswer>) {
        for answers in answers.chunk_by(|left, right| left.requester == right.requester) {
            match answers[0].requester {
                DecisionRequester::Read(id) => {
                    let mut reader = self.context.borrow_reader();
                    for answer in answers {
                        reader.handle_read_decision(
                            &self.replicas,
                            id,
                            answer.attempt,
                            answer.decision,
                        );
                    }
                }
                DecisionRequester::AddOrder(region) => self
                    .with_replica(region, |replica, context| {
                        replica.handle_add_decisions(answers, context)
                    }),
                DecisionRequester::Leader(region) => self
                    .with_replica(region, |replica, context| {
                        replica.handle_lock_decisions(answers, context)
                    }),
            }
        }
    }
}

impl Replica {
    fn handle_message(&mut self, from: Peer, body: RegionBody, context: &mut Context) {
        match body {
            RegionBody::Raft(mut message) => {
                if let RaftBody::AppendAccepted { index } = message.body {
                    let Context { log_only_followers: followers, output, .. } = context;
                    followers.record_plain_acceptance(self, from, (message.term, index), output);
                }
                if self.filter_raft_message(from, &mut message, context) {
                    self.handle_raft_message(from, message, context);
                }
            }
            RegionBody::LogOnlyAcceptance { term, index } => {
                let follower = LogOnlyFollower { replica: from.replica, term, index };
                context.log_only_followers.record_acceptance(self, follower, &mut context.output);
                let message = RaftMessage { term, body: RaftBody::AppendAccepted { index } };
                self.handle_raft_message(from, message, context);
            }
            RegionBody::LogSuffix { previous, entries, is_committed } => {
                let suffix = AppliedEntries { base: previous, entries };
                let last = suffix.get_last_position();
                self.update_group(context, |group| group.extend_log(previous, suffix.entries));
                self.repeat_pre_vote(context);
                if is_committed {
                    self.observe_commit(last, context);
                }
            }
            RegionBody::LockPull { range_epoch, attempts } => {
                let chunk = build_lock_chunk(&self.state, range_epoch, attempts);
                self.send_message(from, chunk, &mut context.output);
            }
            RegionBody::CommitNotice(commit)
            | RegionBody::ReadIndexReply { commit: Some(commit), .. }
                if self.detect_divergence(from, commit, context) => {}
            RegionBody::CommitNotice(commit) => self.handle_commit_notice(commit, context),
            RegionBody::ReadIndexRequest { id, term, scope } => {
                // Only an awake leader brings the follower up to the read index.
                if self.get_links().iter().any(|link| link.peer == from && self.is_behind(link)) {
                    self.wake(context);
                }
                let requester = IndexRequester::Follower(from, id);
                context.borrow_reader().find_read_index(self, requester, (from, term), scope);
            }
            RegionBody::ReadIndexReply { id, commit } => {
                if let Some(commit) = context.borrow_reader().accept_read_index(id, commit) {
                    self.observe_commit(commit, context);
                    context.borrow_reader().wait_for_apply(self, id, commit);
                }
            }
            RegionBody::TermRequest { id } => {
                context.borrow_reader().handle_term_request(self, from, id)
            }
            RegionBody::TermReply { id, term } => {
                context.borrow_reader().handle_term_reply(self, from, id, term)
            }
            RegionBody::ReplicaMissing => {
                if self.state.descriptor.has_voter(from.replica) {
                    self.handle_missing_voter(context);
                }
                // A replica that does not lead offers too: it may need the missing replica's vote.
                let is_needed = self.state.descriptor.can_lead(from.replica)
                    || self.get_links().iter().any(|link| link.peer == from);
                if is_needed && !self.is_log_only() {
                    self.send_offer(from, context);
                }
            }
            RegionBody::CandidateOutdated => self.handle_outdated_candidacy(from, context),
            RegionBody::ReplicaCreated => self.handle_replica_created(from, context),
            RegionBody::CreationDeferred => self.set_creation_deferred(from, true),
            RegionBody::MergeReport { source, source_epoch, status } => {
                self.handle_merge_report(from.replica, (source, source_epoch), status, context);
            }
            RegionBody::ChangeNotice { epoch } => self.handle_change_notice(epoch, context),
            RegionBody::Unfreeze { epoch } => self.unfreeze(epoch, context),
            RegionBody::SnapshotOffer { .. }
            | RegionBody::SnapshotPull(_)
            | RegionBody::SnapshotChunk { .. }
            | RegionBody::ChunkProbe { .. }
            | RegionBody::LockChunk { .. }
            | RegionBody::ChunkProbeReply { .. } => {
                unreachable!("the worker handles snapshots, which can create a replica")
            }
        }
    }
}
