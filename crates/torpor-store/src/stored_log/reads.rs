//! Reads stored entries for other replicas, in tasks and at a bounded rate.

use std::collections::{BTreeSet, VecDeque};

use torpor_proto::RegionId;
use torpor_proto::message::RegionBody;
use torpor_raft::{AppliedEntries, ReadRequest};

use super::{LogReadResult, Page, ReadPurpose, StoredLogs};
use crate::Counter;
use crate::task::Job;
use crate::worker::{Environment, Output, Worker};

const MAX_RUNNING_READS: usize = 16;
/// Above the rate at which entries are stored, so that a follower gains on its leader.
const READ_BYTES_PER_ROUND: usize = 8 << 20;

#[derive(Default)]
pub(super) struct ReadQueue {
    waiting: VecDeque<(RegionId, ReadRequest, ReadPurpose)>,
    /// Those with a waiting or running read. Each has at most one.
    regions: BTreeSet<RegionId>,
    used_bytes: usize,
}

impl ReadQueue {
    pub fn start_round(&mut self) {
        self.used_bytes = 0;
    }
}

impl StoredLogs {
    /// Has no effect while another read of the region is pending. Its requester then asks again.
    pub fn request_read(&mut self, region: RegionId, request: ReadRequest, purpose: ReadPurpose) {
        match purpose {
            _ if !self.reads.regions.insert(region) => {}
            ReadPurpose::Append => self.reads.waiting.push_back((region, request, purpose)),
            _ => self.reads.waiting.push_front((region, request, purpose)),
        }
    }

    /// An election waits for a suffix, so the rate limits only appends.
    pub fn start_reads(&mut self, env: &Environment, output: &mut Output) {
        while self.reads.regions.len() - self.reads.waiting.len() < MAX_RUNNING_READS
            && let has_quota = self.reads.used_bytes < READ_BYTES_PER_ROUND
            && let Some((region, request, purpose)) =
                self.reads.waiting.pop_front_if(|it| has_quota || it.2 != ReadPurpose::Append)
        {
            let read = self.create_read(region, request, purpose);
            self.reads.used_bytes += read.pages.iter().map(Page::get_cost).sum::<usize>();
            output.run_task(Job::ReadLog(read), env.now);
        }
    }
}

impl Worker {
    pub(crate) fn handle_log_read(&mut self, result: LogReadResult) {
        let LogReadResult { region, purpose, loaded } = result;
        self.context.output.counters.increment(Counter::LogReads);
        // The replica may have replaced its log since the request.
        let awake = self.replicas.get(&region).and_then(|replica| replica.get_awake());
        let loaded = loaded
            .filter(|it| awake.is_some_and(|awake| awake.group.has_entry(it.get_last_position())));
        if let ReadPurpose::Replay(id) = purpose {
            return self.replay_stored_entries(region, id, loaded);
        }
        self.context.stored_logs.reads.regions.remove(&region);
        self.with_replica(region, |replica, context| match (purpose, loaded) {
            (ReadPurpose::Suffix(candidate), Some(AppliedEntries { base: previous, entries })) => {
                let body = RegionBody::LogSuffix { previous, entries, is_committed: true };
                replica.send_message(candidate, body, &mut context.output);
            }
            (ReadPurpose::Append, loaded) if replica.get_awake().is_some() => replica
                .update_group(context, |it| it.send_loaded_entries(loaded.unwrap_or_default())),
            _ => {}
        });
    }
}
