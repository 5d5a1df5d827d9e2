//! Replicates what is new in the stores' region reports, and answers them once that is applied.

use rustc_hash::FxHashSet;
use torpor_proto::LogIndex;
use torpor_proto::placement::{RegionReport, is_statistics_batch};
use torpor_raft::RaftGroup;

use super::{Answer, JobQueue, Origin};
use crate::counters::Counter;
use crate::directory::{Directory, DirectoryCommand, RegionUpdate};
use crate::message::BatchResult;
use crate::scheduler::{Context, Scheduler};
use crate::state::Command;

/// The work of one round, in reports that change nothing.
const ROUND_BUDGET: usize = 512;
const UPDATE_COST: usize = 2;
/// The first change in a page of initial regions indexes all of them.
const PAGE_EXPANSION_COST: usize = 64;
const MAX_ROUND_BYTES: usize = 256 << 10;

struct ReportBatch {
    reports: Vec<RegionReport>,
    /// The answers to a prefix of `reports`.
    is_removed: Vec<bool>,
}

/// A round takes reports from the front of one queue and has at most one entry in flight. So the
/// second and third report of a descriptor find it in their round or in the table.
#[derive(Default)]
pub(super) struct ReportPipeline {
    /// Descriptor reports, and statistics reports. Rounds alternate between them, so a backlog of
    /// one kind delays the other by one round.
    queues: [JobQueue<ReportBatch>; 2],
    /// The queue of the latest round.
    queue_index: usize,
    /// For each report of the running round, whether it shows a split that the table lacked.
    round: Vec<bool>,
    round_index: LogIndex,
}

impl ReportPipeline {
    pub fn add_batch(&mut self, origin: Origin, reports: Vec<RegionReport>) {
        let queue = &mut self.queues[usize::from(is_statistics_batch(&reports))];
        queue.push_job(origin, ReportBatch { reports, is_removed: Vec::new() });
    }

    pub fn can_run(&self, applied_index: LogIndex) -> bool {
        self.queues.iter().any(|queue| !queue.0.is_empty()) && applied_index >= self.round_index
    }

    pub fn run_round(
        &mut self,
        raft: &mut RaftGroup,
        scheduler: &mut Scheduler,
        context: &mut Context,
        answers: &mut Vec<Answer>,
    ) {
        if !self.can_run(raft.get_applied().index) {
            return;
        }
        if context.directory.get_created_regions().is_err() {
            return self.queues.iter_mut().for_each(|queue| queue.0.clear());
        }
        if self.round.is_empty() {
            if !self.queues[1 - self.queue_index].0.is_empty() {
                self.queue_index = 1 - self.queue_index;
            }
            let updates = self.start_round(context.directory);
            scheduler.add_size_updates(updates.iter().filter(|it| it.size_bytes.is_some()).count());
            context.counters.add(Counter::RegionReports, self.round.len() as u64);
            context.counters.add(Counter::RegionUpdates, updates.len() as u64);
            if !updates.is_empty() {
                let command = Command::Directory(DirectoryCommand::UpdateRegions(updates));
                self.round_index = raft.propose(command.encode());
                return;
            }
        }
        let queue = &mut self.queues[self.queue_index].0;
        let mut split_flags = self.round.drain(..);
        while let Some((origin, batch)) = queue.front_mut() {
            for (report, is_split) in
                batch.reports[batch.is_removed.len()..].iter().zip(&mut split_flags)
            {
                batch.is_removed.push(context.is_copy_unneeded(report));
                if !report.is_retained {
                    scheduler.handle_report(report, is_split, context);
                }
            }
            if batch.is_removed.len() < batch.reports.len() {
                break;
            }
            let is_removed = std::mem::take(&mut batch.is_removed);
            answers.push((*origin, BatchResult::Regions { is_removed }));
            queue.pop_front();
        }
    }

    fn start_round(&mut self, directory: &Directory) -> Vec<RegionUpdate> {
        let table = &directory.regions;
        let (mut updates, mut descriptors) = (Vec::new(), FxHashSet::default());
        let (mut cost, mut byte_count) = (0, 0);
        let queue = &self.queues[self.queue_index].0;
        for report in queue.iter().flat_map(|(_, it)| &it.reports[it.is_removed.len()..]) {
            if cost >= ROUND_BUDGET || byte_count >= MAX_ROUND_BYTES {
                break;
            }
            cost += 1;
            let descriptor = &report.descriptor;
            let is_first =
                !report.is_retained && descriptors.insert((descriptor.id, descriptor.epoch));
            let may_be_news = (is_first || report.statistics.is_some())
                && descriptor.list_peers().all(|peer| directory.find_node(peer.store).is_some());
            let Some(update) = may_be_news.then(|| table.plan_update(report)).flatten() else {
                self.round.push(false);
                continue;
            };
            let known = table.get_region(&descriptor.range.start);
            let is_cut =
                known.range != descriptor.range && known.range.contains_range(&descriptor.range);
            self.round.push(is_cut || known.record.is_fragment);
            let is_expanding = table.is_in_initial_page(&descriptor.range.start);
            cost += if is_expanding { PAGE_EXPANSION_COST } else { UPDATE_COST };
            byte_count += report.count_bytes();
            updates.push(update);
        }
        updates
    }
}
