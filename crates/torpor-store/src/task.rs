//! Engine reads that may block, which a worker hands to the driver.

use bytes::Bytes;
use torpor_proto::message::{QueryId, RegionBody, RegionMessage};
use torpor_proto::region::Peer;
use torpor_proto::request::{Reply, Response};
use torpor_proto::{Error, KeyRange, NodeId, RegionId, ReplicaId, Timestamp};

use crate::engine::Engine;
use crate::feed::{CatchUp, CatchUpResult};
use crate::io::Token;
use crate::read::Lookup;

#[derive(Debug)]
pub struct Task(pub(crate) Job);

#[derive(Debug)]
pub(crate) enum Job {
    Read { token: Token, lookup: Lookup },
    CatchUp(CatchUp),
    Export(Export),
}

/// Reads one chunk of a snapshot for a follower.
#[derive(Debug)]
pub(crate) struct Export {
    pub region: RegionId,
    pub from: ReplicaId,
    pub to: Peer,
    pub id: QueryId,
    pub range: KeyRange,
    pub since: Timestamp,
    pub cursor: Bytes,
    pub byte_limit: usize,
}

#[derive(Debug)]
pub struct TaskResult(pub(crate) CatchUpResult);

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

impl Task {
    pub fn run(self, engine: &dyn Engine) -> TaskOutput {
        match self.0 {
            Job::Read { token, lookup } => {
                TaskOutput::Reply { token, reply: Ok(Response::Read(lookup.run(engine))) }
            }
            Job::CatchUp(catch_up) => TaskOutput::ToWorker(TaskResult(catch_up.run(engine))),
            Job::Export(export) => export.run(engine),
        }
    }

    /// Refuses a client's read, for a driver whose queue is full. Returns any other task, which must
    /// run: their number is bounded.
    pub fn refuse(self) -> Result<(Token, Reply), Box<Self>> {
        match self.0 {
            Job::Read { token, .. } => {
                Ok((token, Err(Error::Overloaded("the store's read queue is full".into()))))
            }
            _ => Err(Box::new(self)),
        }
    }
}

impl Export {
    fn run(self, engine: &dyn Engine) -> TaskOutput {
        let chunk = engine.export_chunk(&self.range, self.since, &self.cursor, self.byte_limit);
        let body = RegionBody::SnapshotChunk { id: self.id, chunk: chunk.map(Box::new) };
        let message =
            RegionMessage { region: self.region, from: self.from, to: self.to.replica, body };
        TaskOutput::Send { to: self.to.store, message }
    }
}
