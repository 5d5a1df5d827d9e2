//! Everything that a member keeps while it leads one term.

mod decisions;
mod followers;
mod snapshot;
mod timestamps;

use std::collections::VecDeque;

use torpor_proto::placement::BatchId;
use torpor_proto::{LogIndex, NodeId};
use torpor_raft::RaftGroup;

use self::decisions::DecisionPipeline;
use self::followers::Followers;
pub(crate) use self::snapshot::SNAPSHOT_TIMEOUT;
use self::timestamps::TimestampAllocator;
use crate::clock::RunningTime;
use crate::config::MemberConfig;
use crate::counters::{Counter, Counters};
use crate::directory::{DirectoryRequest, Step};
use crate::message::{BatchRequest, BatchResult};
use crate::state::{Command, State};

const MAX_QUEUED_JOBS: usize = 64;
/// The bound is not renewed while this many entries are uncommitted, as when two disks hang.
const MAX_UNAPPLIED_ENTRIES: u64 = 4096;

/// Where a batch came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub member: NodeId,
    pub id: BatchId,
    /// The heartbeat that confirms the term as of the batch. Zero for a follower's batch, whose
    /// message is itself the confirmation.
    required_sequence: u64,
}

pub(crate) type Answer = (Origin, BatchResult);

struct JobQueue<Job>(VecDeque<(Origin, Job)>);

impl<Job> Default for JobQueue<Job> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Job> JobQueue<Job> {
    /// Drops a batch that is already queued or does not fit. Its member sends it again.
    fn push_job(&mut self, origin: Origin, job: Job) {
        let is_duplicate = (self.0.iter())
            .any(|(queued, _)| (queued.member, queued.id) == (origin.member, origin.id));
        if !is_duplicate && self.0.len() < MAX_QUEUED_JOBS {
            self.0.push_back((origin, job));
        }
    }
}

pub(crate) struct Leadership {
    pub followers: Followers,
    id: NodeId,
    /// The entry that opened this term. Nothing is answered before it is applied, because only then
    /// does the state reflect all earlier terms.
    first_index: LogIndex,
    allocator: Option<TimestampAllocator>,
    timestamp_queue: JobQueue<u32>,
    decisions: DecisionPipeline,
    /// Each request with the number of its split keys that are known to be staged.
    directory_queue: JobQueue<(DirectoryRequest, usize)>,
    /// The latest directory entry. One is in flight at a time, so each applies to the state that it
    /// was validated against, and little data is ever ahead of a renewal of the timestamp bound.
    directory_index: LogIndex,
    /// Results that wait for the confirmation of the term.
    answers: Vec<Answer>,
}

impl Leadership {
    /// `raft` has just won its election.
    pub fn new(now: RunningTime, id: NodeId, raft: &RaftGroup) -> Self {
        Self {
            followers: Followers::new(now, id, raft.get_term()),
            id,
            first_index: raft.get_last_index(),
            allocator: None,
            timestamp_queue: JobQueue::default(),
            decisions: DecisionPipeline::default(),
            directory_queue: JobQueue::default(),
            directory_index: LogIndex::default(),
            answers: Vec::new(),
        }
    }

    pub fn add_batch(&mut self, member: NodeId, id: BatchId, request: BatchRequest) {
        let required_sequence =
            if member == self.id { self.followers.request_confirmation() } else { 0 };
        let origin = Origin { member, id, required_sequence };
        match request {
            BatchRequest::Timestamps { count } => self.timestamp_queue.push_job(origin, count),
            BatchRequest::Decisions(batch) => self.decisions.queue.push_job(origin, batch),
            BatchRequest::Directory(request) => self.directory_queue.push_job(origin, (request, 0)),
        }
    }

    /// Runs the queued batches as far as the applied state allows.
    pub fn run_batches(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        physical_ms: u64,
        config: &MemberConfig,
        counters: &mut Counters,
    ) {
        let applied_index = raft.get_applied().index;
        if applied_index < self.first_index {
            return;
        }
        let bound = state.timestamp_bound;
        let allocator = self.allocator.get_or_insert_with(|| TimestampAllocator::new(bound));
        allocator.update(physical_ms, bound);
        while let Some(&(origin, count)) = self.timestamp_queue.0.front()
            && let Some(first) = allocator.allocate_timestamps(count.into())
        {
            self.timestamp_queue.0.pop_front();
            self.answers.push((origin, BatchResult::Timestamps { first }));
            counters.add(Counter::TimestampsIssued, count.into());
        }
        if raft.get_last_index().0 - applied_index.0 < MAX_UNAPPLIED_ENTRIES
            && let Some(timestamp_bound) = allocator.take_renewal()
        {
            let collection_point =
                allocator.get_last_issued().saturating_sub(config.tuning.decision_retention);
            raft.propose(Command::Advance { timestamp_bound, collection_point }.encode());
        }
        // Answering first makes space for further batches, and answering again serves their queries.
        self.decisions.answer_batches(applied_index, &state.decisions, &mut self.answers);
        self.decisions.propose_decisions(raft, &state.decisions, allocator, counters);
        self.decisions.answer_batches(applied_index, &state.decisions, &mut self.answers);
        self.run_directory_requests(raft, state, config);
    }

    pub fn take_confirmed_answers(&mut self) -> impl Iterator<Item = Answer> {
        let followers = &self.followers;
        self.answers.extract_if(.., |(origin, _)| followers.is_confirmed(origin.required_sequence))
    }

    fn run_directory_requests(
        &mut self,
        raft: &mut RaftGroup,
        state: &State,
        config: &MemberConfig,
    ) {
        while raft.get_applied().index >= self.directory_index
            && let Some((origin, (request, matched_key_count))) = self.directory_queue.0.front_mut()
        {
            let result = match state.directory.plan_request(request, matched_key_count, config) {
                Ok(Step::Propose(command)) => {
                    self.directory_index = raft.propose(Command::Directory(command).encode());
                    return;
                }
                Ok(Step::Respond(response)) => Ok(response),
                Err(error) => Err(error),
            };
            self.answers.push((*origin, BatchResult::Directory(result)));
            self.directory_queue.0.pop_front();
            // The followers answer directory reads from their own state.
            self.followers.request_broadcast();
        }
    }
}
