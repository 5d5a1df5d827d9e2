//! Engine work that may block, which a worker hands to the driver.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::checksum::ChecksumRequest;
use torpor_proto::feed::SubscriptionId;
use torpor_proto::message::RegionMessage;
use torpor_proto::read::ReadTarget;
use torpor_proto::request::{ClientId, Reply, Response};
use torpor_proto::{Error, KeyRange, MonotonicTime, NodeId, Timestamp};

use crate::admin::{MeasureJob, MeasureResult};
use crate::feed::{CatchUp, CatchUpResult, count_history_bytes};
use crate::io::Token;
use crate::lifecycle::{BlockedOffer, Export, Import, ImportResult, PendingTable};
use crate::read::{Lookup, compute_checksum};
use crate::stored_log::{LogRead, LogReadResult};
use crate::txn::{CounterRead, CounterValue, DeadlineScan, Prefetch, ScannedDeadlines};
use crate::worker::AdmittedWork;
use torpor_engine::Engine;

/// A read that has waited this long for a thread is refused. Its cost may be far above the estimate.
const MAX_THREAD_WAIT: Duration = Duration::from_secs(1);

pub struct Task {
    pub(crate) job: Job,
    pub(crate) work: Option<AdmittedWork>,
    pub(crate) created_at: MonotonicTime,
    /// While it exists, no data that the task may read or write is deleted.
    pub(crate) _guard: Arc<()>,
    /// Its drop shows the worker that a timed disk read has ended.
    pub(crate) timing_guard: Option<Arc<()>>,
}

#[derive(strum::IntoStaticStr)]
pub(crate) enum Job {
    Read {
        token: Token,
        lookup: Lookup,
    },
    MeasureHistory {
        token: Token,
        timestamps: Vec<Timestamp>,
    },
    Checksum {
        token: Token,
        request: ChecksumRequest,
    },
    CatchUp(CatchUp),
    Export(Export),
    Import(Import),
    Measure(MeasureJob),
    ReadLog(LogRead),
    /// Removes the file of an abandoned pull.
    DiscardTable(PendingTable),
    Prefetch(Prefetch),
    ScanDeadlines(DeadlineScan),
    ReadCounter(CounterRead),
    /// Looks for data in the range of an offer. The worker holds the range until it gets the result.
    InspectRange(Box<BlockedOffer>),
    /// Deletes the ranges durably. The worker holds them until it gets the result.
    Delete(Vec<KeyRange>),
}

#[derive(Debug)]
pub struct TaskResult(pub(crate) Box<JobResult>);

#[derive(Debug)]
pub(crate) enum JobResult {
    CatchUp(CatchUpResult),
    Import(ImportResult),
    Measure(MeasureResult),
    LogRead(LogReadResult),
    TableDiscarded,
    Prefetched(Prefetch, Result<(), Error>),
    RangeInspected { offer: Box<BlockedOffer>, has_data: bool },
    CounterRead(CounterRead, CounterValue),
    Deadlines(ScannedDeadlines),
    Deleted(Vec<KeyRange>),
}

#[derive(Debug)]
pub enum TaskOutput {
    Reply {
        token: Token,
        reply: Reply,
    },
    Send {
        to: NodeId,
        message: RegionMessage,
    },
    /// For the worker that emitted the task, as [`WorkerInput::TaskFinished`](crate::WorkerInput).
    ToWorker(TaskResult),
}

impl fmt::Debug for Task {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Task({})", <&str>::from(&self.job))
    }
}

impl Job {
    /// Returns the request that the job answers.
    pub fn get_token(&self) -> Option<Token> {
        match self {
            Self::Read { token, .. }
            | Self::MeasureHistory { token, .. }
            | Self::Checksum { token, .. } => Some(*token),
            _ => None,
        }
    }
}

impl Task {
    pub fn run(self, engine: &dyn Engine, now: MonotonicTime) -> TaskOutput {
        if let Some((token, work)) = self.job.get_token().zip(self.work.as_ref())
            && now >= work.deadline.min(self.created_at + MAX_THREAD_WAIT)
        {
            let error = Error::Overloaded(
                "the store's read threads are busy; lower the request rate".into(),
            );
            return TaskOutput::Reply { token, reply: Err(error) };
        }

        let result = match self.job {
            Job::Read { token, lookup } => {
                let (result, skipped_count) = lookup.run(engine);
                let reply = result.map(Response::Read);
                if let Some(work) = &self.work {
                    work.record_reply(&reply, skipped_count);
                }
                return TaskOutput::Reply { token, reply };
            }
            Job::MeasureHistory { token, timestamps } => {
                let response = Response::HistoryBytes(count_history_bytes(engine, &timestamps));
                return TaskOutput::Reply { token, reply: Ok(response) };
            }
            Job::Checksum { token, request } => {
                let reply =
                    compute_checksum(engine, &request).map(Box::new).map(Response::Checksum);
                return TaskOutput::Reply { token, reply };
            }
            Job::Export(export) => return export.run(engine),
            Job::CatchUp(catch_up) => JobResult::CatchUp(catch_up.run(engine)),
            Job::Import(import) => JobResult::Import(import.run(engine)),
            Job::DiscardTable(table) => {
                drop(table);
                JobResult::TableDiscarded
            }
            Job::ReadLog(read) => JobResult::LogRead(read.run(engine)),
            Job::Measure(job) => JobResult::Measure(job.run(engine)),
            Job::Prefetch(mut prefetch) => {
                let result = prefetch.run(engine);
                JobResult::Prefetched(prefetch, result)
            }
            Job::InspectRange(offer) => {
                JobResult::RangeInspected { has_data: engine.has_data(offer.get_range()), offer }
            }
            Job::ScanDeadlines(scan) => JobResult::Deadlines(scan.run(engine)),
            Job::ReadCounter(read) => {
                let value = read.run(engine);
                JobResult::CounterRead(read, value)
            }
            Job::Delete(ranges) => {
                ranges.iter().for_each(|range| engine.delete_range(range));
                engine.flush();
                JobResult::Deleted(ranges)
            }
        };
        TaskOutput::ToWorker(TaskResult(Box::new(result)))
    }

    /// Returns the request that the task answers. The driver may refuse that instead of running the task.
    pub fn get_token(&self) -> Option<Token> {
        self.job.get_token()
    }

    /// Returns the sender of the request that the task answers.
    pub fn get_client(&self) -> Option<ClientId> {
        self.work.as_ref().map(|work| work.client)
    }

    /// Returns whether a client can be waiting for the task. The others can take long, and should not hold
    /// up these.
    pub fn is_client_read(&self) -> bool {
        matches!(
            self.job,
            Job::Read { .. }
                | Job::Prefetch(_)
                | Job::MeasureHistory { .. }
                | Job::InspectRange(_)
                | Job::ReadCounter(_)
        )
    }

    /// Returns whether the task reads keys that the worker could not take from the engine's caches.
    pub fn is_cache_miss(&self) -> bool {
        match &self.job {
            Job::Read { lookup, .. } => matches!(lookup.target, ReadTarget::Keys(_)),
            Job::InspectRange(_) | Job::ReadCounter(_) => true,
            job => matches!(job, Job::Prefetch(prefetch) if prefetch.is_small()),
        }
    }

    /// Returns whether only a slow disk can make the task last long.
    pub(crate) fn is_small_cache_miss(&self) -> bool {
        match &self.job {
            Job::Read { lookup, .. } => lookup.has_few_keys(),
            _ => self.is_cache_miss(),
        }
    }

    /// Returns the subscription whose frame waits for the task, unless its feed is live.
    pub fn find_replay_subscription(&self) -> Option<SubscriptionId> {
        let Job::CatchUp(job) = &self.job else { return None };
        Some(job.subscription).filter(|_| !job.is_live)
    }

    /// Returns whether the task completes the frame of a feed that is not behind.
    pub fn is_live_feed_read(&self) -> bool {
        matches!(&self.job, Job::CatchUp(job) if job.is_live)
    }

    /// Returns whether the task writes a snapshot's chunk, which can wait for a whole engine flush.
    pub fn is_import(&self) -> bool {
        matches!(self.job, Job::Import(_))
    }

    /// Returns whether the task deletes ranges, ingests a table or ends a replacement. No replay repeats that,
    /// so the records that follow the task's result are invalid for an earlier copy of the engine.
    pub fn bypasses_log(&self) -> bool {
        matches!(self.job, Job::Delete(_))
            || matches!(&self.job, Job::Import(import) if import.bypasses_log())
    }
}
