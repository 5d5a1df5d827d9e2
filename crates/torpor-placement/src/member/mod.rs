//! One placement member: the state that its parts share, and the order in which they run.

mod gate;
mod images;
mod peers;
mod reads;
mod relays;
mod replication;
mod requests;
mod safe_points;
mod transfer;

use std::collections::BTreeSet;
use std::collections::{BTreeMap, VecDeque};

use torpor_flow::SlownessDetector;
use torpor_proto::elapsed_time::{OutageObserver, TimestampAge};
use torpor_proto::placement::{FromPlacement, GcSafePoint};
use torpor_proto::raft::LogPosition;
use torpor_proto::stamp::WitnessEpoch;
use torpor_proto::version::ClusterVersion;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term, Timestamp};
use torpor_raft::RaftGroup;

use self::images::Images;
use self::reads::Reads;
use self::safe_points::SafePoints;
use self::transfer::TransferBackoff;
use crate::batcher::Batcher;
use crate::clock::{Clock, ClockReading, PeerSamples, RunningTime};
use crate::config::{MemberConfig, to_replica_id};
use crate::counters::{Counter, Counters};
use crate::election::ElectionTimer;
use crate::io::{Action, Input};
use crate::leader::{BOUND_LEAD, Leadership, LogSyncs};
use crate::links::Links;
use crate::log::{LogWriter, Record};
use crate::message::{Body, ForwardedMessage, Outbox};
use crate::pacing::OutputPacer;
use crate::recovery::RecoveredState;
use crate::scheduler::{COMMAND_LIFETIME, CommandPath, Context};
use crate::state::State;
use crate::status::{Liveness, StoreReports};

/// The driver calls [`Self::handle_input`] any number of times, then [`Self::flush`], and then
/// performs [`Self::drain_actions`]. Batching comes from handling many inputs per flush.
pub struct Member {
    config: MemberConfig,
    clock: Clock,
    raft: RaftGroup,
    /// The state at the applied position of `raft`.
    state: State,
    log: LogWriter,
    /// The end of the Raft log at the latest sync.
    synced_index: LogIndex,
    /// That end, until it has been sent to the witnesses.
    uncertified_position: Option<LogPosition>,
    /// When to send the end of the log to the witnesses again, unless the log has grown.
    certification_retry_time: RunningTime,
    /// The leader that waits for the certification of this follower's syncs.
    certification_leader: Option<NodeId>,
    /// The entries up to this one have been dropped from memory.
    discarded_index: LogIndex,
    /// Messages that may be sent once the log is synced up to their sequence.
    unsynced_messages: VecDeque<(u64, NodeId, Body)>,
    images: Images,
    election: ElectionTimer,
    /// A term whose leader this member has refused, and when it ends that term.
    refusal_deadline: Option<(Term, RunningTime)>,
    /// Present exactly while `raft` is the leader.
    leadership: Option<Leadership>,
    batcher: Batcher,
    /// When a follower last passed on an answer of its leader.
    relayed_answer_time: Option<RunningTime>,
    pacer: OutputPacer,
    reads: Reads,
    safe_points: SafePoints,
    peer_samples: PeerSamples,
    outage_observer: OutageObserver,
    links: Links,
    /// Of the latest term that this member has led.
    log_syncs: LogSyncs,
    disk_slowness: SlownessDetector,
    transfer_backoff: TransferBackoff,
    /// When each member is due to get a message.
    presence_deadlines: BTreeMap<NodeId, RunningTime>,
    store_reports: StoreReports,
    /// The stores that have reported since the previous message toward the leader.
    heard_stores: BTreeSet<NodeId>,
    /// For that message too.
    forwarded_messages: Vec<ForwardedMessage>,
    /// Until when the status names each node that has reported its divergence.
    divergence_deadlines: BTreeMap<NodeId, MonotonicTime>,
    /// This process, or a store that has reported to it, has run while a timeline of the log was current.
    /// So the log records every rollback that has preceded it.
    has_seen_live_timeline: bool,
    /// Another member has applied the removal of this one.
    is_removal_reported: bool,
    /// Set once the process is stopping: when a leader next asks a follower to take over.
    hand_over_at: Option<RunningTime>,
    /// Every possible leader has the entry of these witness sets.
    safe_epoch: WitnessEpoch,
    /// The driver has been asked to store this version.
    requested_version: ClusterVersion,
    /// The last flush stopped early to stay short.
    has_unfinished_work: bool,
    outbox: Outbox,
    actions: Vec<Action>,
    counters: Counters,
}

impl Member {
    pub(crate) fn new(
        config: MemberConfig,
        clock: Clock,
        mut recovered: RecoveredState,
        log_bytes: usize,
    ) -> Self {
        recovered.raft.assume_unsynced_win(to_replica_id(config.id));
        let discarded_index = recovered.raft.applied.index;
        let membership = recovered.state.directory.membership;
        let mut member = Self {
            clock,
            raft: RaftGroup::new(
                to_replica_id(config.id),
                membership.to_configuration(),
                recovered.raft,
            ),
            state: recovered.state,
            log: LogWriter::default(),
            synced_index: discarded_index,
            uncertified_position: None,
            certification_retry_time: RunningTime::ZERO,
            certification_leader: None,
            discarded_index,
            unsynced_messages: VecDeque::new(),
            images: Images::new(log_bytes, recovered.image_bytes),
            election: ElectionTimer::new(&config, membership),
            refusal_deadline: None,
            leadership: None,
            batcher: Batcher::new(config.incarnation),
            relayed_answer_time: None,
            pacer: OutputPacer::new(config.tuning.placement_frame_cost),
            reads: Reads::default(),
            safe_points: SafePoints::default(),
            peer_samples: PeerSamples::default(),
            outage_observer: OutageObserver::default(),
            links: Links::default(),
            log_syncs: LogSyncs::default(),
            disk_slowness: SlownessDetector::default(),
            transfer_backoff: TransferBackoff::default(),
            presence_deadlines: Default::default(),
            heard_stores: BTreeSet::new(),
            forwarded_messages: Vec::new(),
            divergence_deadlines: BTreeMap::new(),
            store_reports: StoreReports::default(),
            has_seen_live_timeline: false,
            is_removal_reported: false,
            hand_over_at: None,
            safe_epoch: WitnessEpoch::default(),
            requested_version: config.version.get_stored(),
            has_unfinished_work: true,
            outbox: Outbox::new(),
            actions: Vec::new(),
            counters: Counters::default(),
            config,
        };
        member.peer_samples.voters = membership.get_peer_voters(member.config.id);
        if log_bytes == 0 {
            member.write_record(&Record::Genesis);
        }
        while member.apply_committed_entries() {}
        member
    }

    /// `unix_ms` is the local wall clock, which may step in either direction.
    pub fn handle_input(&mut self, now: MonotonicTime, unix_ms: u64, input: Input) {
        self.clock.advance(now, unix_ms);
        match input {
            Input::FromStore { from, relay, message } => {
                self.handle_store_message(from, relay, message)
            }
            Input::FromMember { from, payload } => self.handle_member_message(from, &payload),
            Input::Request { token, request } => self.handle_request(token, request),
            Input::GetTimestamp { token } => self.handle_timestamp_request(token),
            Input::LogSynced { sequence } => self.handle_log_synced(sequence),
            Input::LogCertified { member, position, epoch } => {
                self.handle_certification(member, position, epoch)
            }
            Input::SetsLogged { member, epoch } => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.witnesses.record_logged_sets(member, epoch);
                }
            }
            Input::RegisterStore(registration) => self.handle_registration(registration),
            Input::Checkpoint => self.start_checkpoint(),
            Input::ConnectionRefused(peer) => {
                self.election.handle_refusal(self.clock.running, peer);
                self.store_reports.handle_refusal(peer);
            }
            Input::HandOver => self.hand_over_at = Some(self.clock.running),
        }
    }

    pub fn flush(&mut self, now: MonotonicTime, unix_ms: u64) {
        self.clock.advance(now, unix_ms);
        if self.pacer.try_start_step(now) {
            self.run_step();
        }
        self.pacer.pace_answers(now, &mut self.actions);
    }

    fn run_step(&mut self) {
        if let Some(peer) = self.raft.take_divergence() {
            self.actions.push(Action::ReportDivergence { peer: NodeId(peer.0) });
        }
        self.check_leadership();
        self.write_raft_log();
        self.apply_committed_entries();
        if self.requested_version.is_behind(self.state.directory.version) {
            self.requested_version = self.requested_version.merge(self.state.directory.version);
            self.actions.push(Action::StoreVersion(self.requested_version));
        }
        let reached_ts = self.state.timestamp_bound.saturating_sub(BOUND_LEAD);
        self.outage_observer.observe_timestamp(self.clock.monotonic, reached_ts);
        self.handle_outage(self.outage_observer.find_outage(self.clock.monotonic));
        self.store_reports
            .observe_nodes(self.clock.running, self.state.directory.get_last_node_id());
        self.batcher.expire_batches(self.clock.running, &mut self.actions, &mut self.counters);
        self.advance_reads();
        self.hand_over_leadership();
        self.transfer_slow_leadership();
        self.send_batches();
        self.run_leader();
        self.safe_points.record_safe_index(self.get_safe_index());
        self.safe_points.advance_points(self.raft.get_applied().index, &self.state);
        self.request_certification();
        self.write_raft_log();
        self.drain_raft_messages();
        self.send_messages();

        self.advance_images();
        self.discard_log_tail();
        let has_garbage = self.state.decisions.collect_garbage();
        let has_unapplied_entries = self.raft.get_applied().index < self.raft.get_commit().index;
        self.has_unfinished_work = has_unapplied_entries || has_garbage;
    }

    pub fn drain_actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    /// Returns when [`Self::flush`] is due, if no input arrives before.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let deadline = match &self.leadership {
            _ if self.has_unfinished_work => RunningTime::ZERO,
            Some(leadership) => leadership.get_deadline(self.raft.get_applied().index),
            None if self.hand_over_at.is_some() => RunningTime::MAX,
            None => self.get_campaign_time(),
        };
        let send_time = self.batcher.find_send_time().unwrap_or(RunningTime::MAX);
        Some(self.pacer.adjust_timeout(self.clock.get_poll_time(deadline.min(send_time))))
    }

    pub fn get_counters(&self) -> &Counters {
        &self.counters
    }

    /// Returns about the leader's time when it proposed the latest applied bound.
    pub fn estimate_current_ts(&self) -> Timestamp {
        self.state.timestamp_bound.saturating_sub(BOUND_LEAD)
    }

    pub fn get_gc_safe_point(&self) -> GcSafePoint {
        self.state.store_gc_safe_point
    }

    pub fn get_term(&self) -> Term {
        self.raft.get_term()
    }

    pub fn is_leader(&self) -> bool {
        self.leadership.is_some()
    }

    /// Returns whether this member has not yet applied the end of its predecessor's replacement.
    pub fn is_joining(&self) -> bool {
        let (id, membership) = (self.config.id, self.state.directory.membership);
        !membership.has_member(id) || membership.replacement.is_some_and(|change| change.to == id)
    }

    /// Returns the value for [`torpor_witness::RollbackDetector::set_voters`]. It can change with each
    /// [`Action::TopologyChanged`].
    pub fn get_voters(&self) -> [NodeId; 3] {
        self.state.directory.membership.get_incoming_voters()
    }

    /// Returns whether another member has replaced this one. Its process should then exit.
    pub fn is_removed(&self) -> bool {
        self.is_removal_reported || self.state.directory.is_member_removed(self.config.id)
    }

    /// Returns the leader that this member knows of. No majority has confirmed it.
    pub fn get_leader(&self) -> Option<NodeId> {
        if self.is_leader() { Some(self.config.id) } else { self.election.get_leader() }
    }

    /// Returns 0 on a follower.
    fn get_safe_index(&self) -> LogIndex {
        self.leadership.as_ref().map_or(LogIndex(0), |it| it.held_outputs.get_safe_index())
    }

    fn is_leader_answering(&self) -> bool {
        let is_answering = |leader| self.links.is_answering(self.clock.running, leader);
        self.is_leader() || self.get_leader().is_some_and(is_answering)
    }

    /// Returns the leader if it answers, or else a voter that does, and so may reach the leader.
    fn find_peer_toward_leader(&self) -> Option<NodeId> {
        let mut peers = self.get_leader().into_iter().chain(self.peer_samples.voters);
        peers.find(|peer| !self.is_leader() && self.links.is_answering(self.clock.running, *peer))
    }

    /// One cut link deposes no leader, so the other follower relays. A store may reach only this member.
    fn send_batches(&mut self) {
        let (now, term, leader) = (self.clock.running, self.get_term(), self.get_leader());
        let is_direct = self.is_leader_answering() && !self.is_leader_late();
        let is_path_working = is_direct
            || self
                .relayed_answer_time
                .is_some_and(|it| now < it + self.config.tuning.election_timeout);
        for (id, request) in self.batcher.take_due_batches(now, (term, leader), is_path_working) {
            self.counters.add(Counter::BatchesSent, 1);
            if !is_direct {
                for voter in self.peer_samples.voters.into_iter().filter(|it| Some(*it) != leader) {
                    self.outbox.push((voter, Body::Batch { id, request: request.clone() }));
                }
            }
            match (&mut self.leadership, leader) {
                (Some(leadership), _) => leadership.add_batch(self.config.id, id, request),
                (None, Some(leader)) => self.outbox.push((leader, Body::Batch { id, request })),
                (None, None) => {}
            }
        }
    }

    fn handle_outage(&mut self, outage: Option<TimestampAge>) {
        if let Some((leadership, outage)) = self.leadership.as_mut().zip(outage) {
            leadership.collector.record_outage(self.clock.monotonic, outage, &self.state);
        }
    }

    fn run_leader(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let (now, raft) = (self.clock.running, &mut self.raft);
        let median_ms = self.peer_samples.get_median_unix_ms(&self.clock);
        let reading = ClockReading { monotonic: self.clock.monotonic, median_ms };
        leadership.has_seen_live_timeline = self.has_seen_live_timeline;
        leadership.held_outputs.advance_safe_index(now, raft, &self.state);
        raft.handle_certified(LogPosition {
            index: leadership.held_outputs.get_safe_index(),
            term: raft.get_term(),
        });
        leadership.update_gate(&self.state);
        let applied_index = raft.get_applied().index;
        leadership.run_batches(raft, &self.state, reading, &self.config, &mut self.counters);
        self.log_syncs.record_progress(now, raft, self.state.directory.membership);
        let mut context = Context {
            now,
            current_ts: leadership.get_current_ts(),
            attempt_expiry_ts: self.state.decisions.get_gc_safe_point(),
            links: &self.links,
            log_syncs: &self.log_syncs,
            directory: &self.state.directory,
            safe_node_id: self.safe_points.get_safe_node_id(&self.state),
            witness_sets: &self.state.witnesses.sets,
            liveness: Liveness::new(
                &self.clock,
                self.config.id,
                &self.store_reports,
                &self.peer_samples,
                &self.log,
                self.hand_over_at.is_some(),
            ),
            config: &self.config,
            counters: &mut self.counters,
        };
        leadership.run_directory(raft, &mut context, self.state.store_gc_safe_point.history_ts);
        leadership.update_commit_hold(raft, &self.state);
        let safe_index = leadership.held_outputs.get_safe_index();
        let sets = leadership.witnesses.advance_change(raft, safe_index, &context);
        self.actions.extend(sets.map(Action::PublishWitnesses));
        let deadline_ts = leadership.get_current_ts().saturating_add(COMMAND_LIFETIME);
        for (path, mut commands) in leadership.scheduler.take_commands() {
            commands.retain(|command| self.state.witnesses.allows_command(command));
            let message = FromPlacement::Commands(commands, deadline_ts);
            leadership.held_outputs.commands.hold_item(applied_index, (path, message));
        }
        let commands = Vec::from_iter(leadership.held_outputs.release_commands());
        let audited_stores = leadership.scheduler.take_audit_requests(now);
        leadership.followers.send_heartbeats(now, &mut self.outbox);
        for (origin, result) in leadership.take_confirmed_answers(applied_index) {
            if origin.member == self.config.id {
                self.batcher.handle_result(
                    now,
                    origin.id,
                    result,
                    &mut self.actions,
                    &mut self.outbox,
                );
            } else {
                self.outbox.push((origin.member, Body::BatchResult { id: origin.id, result }));
            }
        }
        leadership.followers.repair_logs(now, raft, &mut self.outbox);
        for (CommandPath { store, is_relayed }, message) in commands {
            self.send_to_store(store, message, is_relayed);
        }
        for store in audited_stores {
            self.send_to_store(store, FromPlacement::AuditRequest, true);
        }
    }
}
