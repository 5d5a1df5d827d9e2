//! Appends the stores' certifications and registrations to the log, and answers them once they are applied.

use std::collections::VecDeque;

use torpor_proto::LogIndex;
use torpor_proto::stamp::{CertificationResult, Observation};
use torpor_raft::RaftGroup;

use super::{Answer, JobQueue, Origin};
use crate::message::BatchResult;
use crate::state::{Command, State};

const MAX_UNANSWERED_BATCHES: usize = 256;

#[derive(Default)]
pub(super) struct StampPipeline {
    queue: JobQueue<Vec<Observation>>,
    unanswered: VecDeque<(LogIndex, Origin, Vec<Observation>)>,
}

impl StampPipeline {
    pub fn add_batch(&mut self, origin: Origin, stamps: Vec<Observation>) {
        self.queue.push_job(origin, stamps);
    }

    pub fn run_batches(&mut self, raft: &mut RaftGroup, state: &State, answers: &mut Vec<Answer>) {
        let (applied_index, witness_epoch) = (raft.get_applied().index, state.witnesses.sets.epoch);
        while let Some((_, origin, stamps)) =
            self.unanswered.pop_front_if(|it| it.0 <= applied_index)
        {
            let refusals = state.stamps.list_refusals(&stamps);
            answers.push((
                origin,
                BatchResult::Stamps(CertificationResult { refusals, witness_epoch }),
            ));
        }
        if !self.queue.0.is_empty() && self.unanswered.len() < MAX_UNANSWERED_BATCHES {
            let stamps = self.queue.0.iter().flat_map(|(_, stamps)| stamps).cloned().collect();
            let index = raft.propose(Command::CertifyStamps(stamps).encode());
            self.unanswered
                .extend(self.queue.0.drain(..).map(|(origin, stamps)| (index, origin, stamps)));
        }
    }
}
