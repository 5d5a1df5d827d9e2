//! Everything that a member keeps while it leads one term.

mod attempt_leases;
mod collection;
mod decisions;
mod directory;
mod feeds;
mod followers;
mod gate;
mod held_outputs;
mod log_syncs;
mod physical_time;
mod reports;
mod snapshot;
mod stamps;
mod timestamps;

use std::collections::VecDeque;

use torpor_proto::placement::{BatchId, PlacementResponse};
use torpor_proto::timeline::{HistoryPosition, TimelineStatus};
use torpor_proto::{LogIndex, NodeId, Timestamp, codec};
use torpor_raft::RaftGroup;

use self::collection::Collector;
use self::decisions::DecisionPipeline;
use self::feeds::FeedPipeline;
use self::followers::Followers;
pub(crate) use self::followers::MAX_PROMPT_ROUND_TRIP;
use self::gate::Gate;
use self::held_outputs::HeldOutputs;
pub(crate) use self::log_syncs::LogSyncs;
use self::reports::ReportPipeline;
pub(crate) use self::snapshot::SNAPSHOT_TIMEOUT;
use self::stamps::StampPipeline;
pub(crate) use self::timestamps::BOUND_LEAD;
use self::timestamps::TimestampAllocator;
use crate::clock::{ClockReading, RunningTime};
use crate::config::MemberConfig;
use crate::counters::{Counter, Counters};
use crate::directory::DirectoryRequest;
use crate::message::{BatchRequest, BatchResult};
use crate::scheduler::Scheduler;
use crate::state::{Command, State};
use crate::witnesses::WitnessPlanner;

const MAX_QUEUED_JOBS: usize = 64;
/// Each request of a feed's consumer is a job. Their entries stay well below `MAX_UNAPPLIED_ENTRIES`.
const MAX_QUEUED_CONSUMER_JOBS: usize = 2048;
/// The bound is not renewed while this many entries are uncommitted, as when two disks hang.
const MAX_UNAPPLIED_ENTRIES: u64 = 4096;

/// Where a batch came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub member: NodeId,
    pub id: BatchId,
    /// The first heartbeat that was sent after the batch arrived.
    required_sequence: u64,
}

pub(crate) type Answer = (Origin, BatchResult);

struct JobQueue<Job, const CAPACITY: usize = MAX_QUEUED_JOBS>(VecDeque<(Origin, Job)>);

impl<Job, const CAPACITY: usize> Default for JobQueue<Job, CAPACITY> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Job, const CAPACITY: usize> JobQueue<Job, CAPACITY> {
    /// Drops a batch that is already queued or does not fit. Its member sends it again.
    fn push_job(&mut self, origin: Origin, job: Job) {
        let is_duplicate = (self.0.iter())
            .any(|(queued, _)| (queued.member, queued.id) == (origin.member, origin.id));
        if !is_duplicate && self.0.len() < CAPACITY {
            self.0.push_back((origin, job));
        }
    }
}

pub(crate) struct Leadership {
    pub followers: Followers,
    pub scheduler: Scheduler,
    pub held_outputs: HeldOutputs,
    pub gate: Gate,
    pub witnesses: WitnessPlanner,
    /// The term's first timeline follows no [`Restart`](torpor_proto::timeline::Restart).
    pub has_seen_live_timeline: bool,
    /// The entry that opened this term. Nothing is answered before it is applied, because only then
    /// does the state reflect all earlier terms.
    first_index: LogIndex,
    allocator: Option<TimestampAllocator>,
    timestamp_queue: JobQueue<u32>,
    history_queue: JobQueue<HistoryPosition, MAX_QUEUED_CONSUMER_JOBS>,
    /// Each request with the bound that it waits for, once that is known.
    bound_queue: JobQueue<Option<Timestamp>>,
    /// The lowest of those requests' timestamps that has not been proposed.
    held_ts: Timestamp,
    decisions: DecisionPipeline,
    stamps: StampPipeline,
    reports: ReportPipeline,
    feeds: FeedPipeline,
    pub collector: Collector,
    /// Each request with the number of its split keys that are known to be staged.
    directory_queue: JobQueue<(DirectoryRequest, usize)>,
    /// The latest directory entry. One is in flight at a time, so each applies to the state that it
    /// was validated against, and little data is ever ahead of a renewal of the timestamp bound.
    directory_index: LogIndex,
    /// No later entry of the log changes the membership.
    membership_index: LogIndex,
    /// The first entry that announces the commit of a replacement's current phase.
    phase_confirmation: Option<LogIndex>,
    /// The results of this flush that depend on the applied state.
    answers: Vec<Answer>,
    /// Results that wait only for the confirmation of the term.
    safe_answers: Vec<Answer>,
}

impl Leadership {
    /// `raft` has just won its election.
    pub fn new(now: RunningTime, id: NodeId, raft: &RaftGroup, state: &State) -> Self {
        let membership = state.directory.membership;
        Self {
            followers: Followers::new(now, id, raft.get_term(), membership),
            scheduler: Scheduler::default(),
            held_outputs: HeldOutputs::default(),
            gate: Gate::new(id, raft, membership),
            witnesses: WitnessPlanner::new(raft, state),
            has_seen_live_timeline: false,
            first_index: raft.get_last_index(),
            allocator: None,
            timestamp_queue: JobQueue::default(),
            history_queue: JobQueue::default(),
            bound_queue: JobQueue::default(),
            held_ts: Timestamp::MAX,
            decisions: DecisionPipeline::default(),
            stamps: StampPipeline::default(),
            reports: ReportPipeline::default(),
            feeds: FeedPipeline::default(),
            collector: Collector::default(),
            directory_queue: JobQueue::default(),
            directory_index: LogIndex::default(),
            membership_index: directory::find_unapplied_membership_index(raft),
            phase_confirmation: None,
            answers: Vec::new(),
            safe_answers: Vec::new(),
        }
    }

    /// No old disk can repeat the election once an entry of the term is safe. Before the regions exist,
    /// there is nothing to lose, and no store to certify a vote.
    pub fn update_gate(&mut self, state: &State) {
        if self.held_outputs.get_safe_index() >= self.first_index
            || state.directory.count_regions() == 0
        {
            self.gate.mark_election_final();
        }
    }

    /// Returns whether each member must have its syncs certified.
    pub fn needs_certification(&self) -> bool {
        self.held_outputs.needs_certification() || self.witnesses.needs_certification()
    }

    pub fn add_batch(&mut self, member: NodeId, id: BatchId, request: BatchRequest) {
        let required_sequence = self.followers.request_confirmation(member);
        let origin = Origin { member, id, required_sequence };
        match request {
            BatchRequest::Timestamps { count } => self.timestamp_queue.push_job(origin, count),
            BatchRequest::Decisions(batch) => self.decisions.queue.push_job(origin, batch),
            BatchRequest::Directory(request) => self.directory_queue.push_job(origin, (request, 0)),
            BatchRequest::Stamps(stamps) => self.stamps.add_batch(origin, stamps),
            BatchRequest::Regions(reports) => self.reports.add_batch(origin, reports),
            BatchRequest::Feed(request) => self.feeds.add_request(origin, request),
            BatchRequest::CheckHistory(position) => self.history_queue.push_job(origin, position),
            BatchRequest::RaiseBound(held_ts) => {
                self.held_ts = self.held_ts.min(held_ts);
                self.bound_queue.push_job(origin, None);
            }
        }
    }

    /// Runs the queued timestamp and decision batches as far as the applied state allows.
    pub fn run_batches(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        reading: ClockReading,
        config: &MemberConfig,
        counters: &mut Counters,
    ) {
        let applied_index = raft.get_applied().index;
        let bound = self.held_outputs.get_safe_bound();
        let allocator = self.allocator.get_or_insert_with(|| {
            let inherited_bound = find_inherited_bound(raft, state);
            self.scheduler.start_term(inherited_bound);
            let mut allocator = TimestampAllocator::new(inherited_bound, reading);
            allocator.update(reading, bound);
            let is_restart = !self.has_seen_live_timeline || state.timelines.restarts.is_empty();
            propose_first_bound(raft, &mut allocator, config.seed, is_restart);
            let is_cluster_start = inherited_bound == Timestamp::ZERO;
            self.collector.propose_tick(reading.monotonic, raft, &allocator, is_cluster_start);
            allocator
        });
        if applied_index < self.first_index {
            return;
        }
        allocator.update(reading, bound);
        let retry_window = state.directory.settings.retry_window;
        while let Some(&(origin, count)) = self.timestamp_queue.0.front()
            && let Some(first) = allocator.allocate_timestamps(count.into())
        {
            self.timestamp_queue.0.pop_front();
            self.safe_answers.push((origin, BatchResult::Timestamps { first, retry_window }));
            counters.add(Counter::TimestampsIssued, count.into());
        }
        let can_propose = raft.get_last_index().0 - applied_index.0 < MAX_UNAPPLIED_ENTRIES;
        if can_propose && let Some(timeline) = allocator.take_timeline(config.seed) {
            raft.propose(Command::StartStrictTimeline(timeline).encode());
        }
        if can_propose && self.held_ts != Timestamp::MAX {
            raft.propose(Command::HoldDigest(self.held_ts).encode());
            self.held_ts = Timestamp::MAX;
        }
        let next_bound = allocator.get_proposed_bound().next();
        let awaited_bounds =
            self.bound_queue.0.iter_mut().map(|job| *job.1.get_or_insert(next_bound));
        let min_bound = awaited_bounds.max().unwrap_or_default();
        let renewal = can_propose.then(|| allocator.take_renewal(min_bound)).flatten();
        if let Some(timestamp_bound) = renewal {
            let current_ts = allocator.get_current_ts();
            let point = current_ts.saturating_sub(config.tuning.decision_retention);
            let gc_safe_point = self.decisions.leases.limit_gc_safe_point(point, current_ts);
            raft.propose(Command::Advance { timestamp_bound, gc_safe_point }.encode());
        }
        if can_propose {
            let (now, interval) = (reading.monotonic, config.tuning.collection_interval);
            self.collector.propose_due_entries(
                now,
                raft,
                state,
                allocator,
                renewal.is_some(),
                interval,
            );
        }
        // Answering first makes space for further batches, and answering again serves their queries.
        self.decisions.answer_batches(applied_index, &state.decisions, &mut self.answers);
        self.decisions.propose_decisions(raft, &state.decisions, allocator, retry_window, counters);
        self.decisions.answer_batches(applied_index, &state.decisions, &mut self.answers);
        self.stamps.run_batches(raft, state, &mut self.answers);
        let last_issued = allocator.get_last_issued();
        // Otherwise the entry of the current timeline has not been applied.
        if last_issued <= bound {
            self.feeds.run_requests(raft, state, last_issued, &mut self.answers);
            self.answer_history_requests(state, last_issued);
        }
    }

    fn answer_history_requests(&mut self, state: &State, last_issued: Timestamp) {
        let get_status =
            || state.timelines.get_status(state.store_gc_safe_point.history_ts, last_issued);
        let checks = self.history_queue.0.drain(..).map(|(origin, position)| {
            let result = state.timelines.check_position(position, last_issued);
            (
                origin,
                result.map(|unproven_restart| TimelineStatus { unproven_restart, ..get_status() }),
            )
        });
        let safe_bound = self.held_outputs.get_safe_bound();
        let bounds = std::iter::from_fn(|| {
            let bound_ts = self.bound_queue.0.front()?.1.filter(|bound| *bound <= safe_bound)?;
            let (origin, _) = self.bound_queue.0.pop_front()?;
            Some((origin, Ok(TimelineStatus { bound_ts, ..get_status() })))
        });
        self.answers.extend(checks.chain(bounds).map(|(origin, result)| {
            (origin, BatchResult::Directory(result.map(PlacementResponse::Timeline)))
        }));
    }

    /// Returns the cluster's time, or zero before the first call of [`Self::run_batches`].
    pub fn get_current_ts(&self) -> Timestamp {
        self.allocator.as_ref().map_or(Timestamp::ZERO, TimestampAllocator::get_current_ts)
    }

    pub fn take_confirmed_answers(
        &mut self,
        applied_index: LogIndex,
    ) -> impl Iterator<Item = Answer> {
        for answer in self.answers.drain(..) {
            self.held_outputs.answers.hold_item(applied_index, answer);
        }
        self.safe_answers.extend(self.held_outputs.release_answers());
        let followers = &self.followers;
        self.safe_answers.extract_if(.., |(origin, _)| {
            followers.is_confirmed(origin.member, origin.required_sequence)
        })
    }
}

/// Returns the bound after every entry of a new leader's log, which holds all committed ones.
fn find_inherited_bound(raft: &RaftGroup, state: &State) -> Timestamp {
    let entries = raft.get_unapplied_append().entries;
    let bounds = entries.iter().filter(|entry| !entry.data.is_empty()).filter_map(|entry| {
        let command: Command = codec::decode(&entry.data).expect("a log entry holds a command");
        command.find_timestamp_bound()
    });
    bounds.fold(state.timestamp_bound, Timestamp::max)
}

/// These entries commit together with the term's first one, so the first timestamp needs no further
/// round trip. No timestamp is issued before both are applied.
fn propose_first_bound(
    raft: &mut RaftGroup,
    allocator: &mut TimestampAllocator,
    seed: u64,
    is_restart: bool,
) {
    let timeline = allocator.take_timeline(seed).map(match is_restart {
        true => Command::StartTimelineAfterRestart,
        false => Command::StartStrictTimeline,
    });
    let advance = allocator.take_renewal(Timestamp::ZERO).map(|timestamp_bound| Command::Advance {
        timestamp_bound,
        gc_safe_point: Timestamp::ZERO,
    });
    for command in timeline.into_iter().chain(advance) {
        raft.propose(command.encode());
    }
}
