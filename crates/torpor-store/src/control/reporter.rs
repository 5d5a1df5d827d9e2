//! Delivers the replicas' reports to the directory, until it answers.
//!
//! Batches can overtake each other, which is harmless: the directory keeps the highest epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::message::NodeMessage;
use torpor_proto::placement::{BatchId, RegionReport, ToPlacement};
use torpor_proto::{MonotonicTime, RegionId};

use super::Output;
use super::placement_client::PlacementClient;
use crate::StoreConfig;
use crate::internal::{ReportAnswer, WorkerEvent};

const MAX_REPORTS_IN_FLIGHT: usize = 512;
/// More than one, so that a split's child does not wait for the answer to its parent's report.
const MAX_BATCHES_IN_FLIGHT: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

struct Batch {
    id: BatchId,
    reports: Vec<RegionReport>,
    retry_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Reporter {
    /// The newest report of each region, so there are no more than replicas.
    queue: BTreeMap<RegionId, RegionReport>,
    batches: Vec<Batch>,
}

impl Reporter {
    pub fn add_report(&mut self, mut report: RegionReport) {
        if let Some(older) = self.queue.remove(&report.descriptor.id)
            && older.descriptor.epoch == report.descriptor.epoch
        {
            report.statistics = report.statistics.or(older.statistics);
        }
        self.queue.insert(report.descriptor.id, report);
    }

    /// Rounds call this often enough that it needs no timer of its own.
    pub fn flush(
        &mut self,
        now: MonotonicTime,
        placement: &mut PlacementClient,
        output: &mut Output,
    ) {
        let capacity = MAX_REPORTS_IN_FLIGHT
            - self.batches.iter().map(|batch| batch.reports.len()).sum::<usize>();
        if self.batches.len() < MAX_BATCHES_IN_FLIGHT && capacity > 0 && !self.queue.is_empty() {
            let reports = std::iter::from_fn(|| self.queue.pop_first()).take(capacity);
            let reports = reports.map(|(_, report)| report).collect();
            self.batches.push(Batch { id: placement.take_batch_id(), reports, retry_at: now });
        }
        for batch in self.batches.iter_mut().filter(|batch| now >= batch.retry_at) {
            batch.retry_at = now + RETRY_INTERVAL;
            let message = ToPlacement::Regions { id: batch.id, reports: batch.reports.clone() };
            output.send(placement.get_current_member(), NodeMessage::ToPlacement(message));
        }
    }

    pub fn handle_answer(
        &mut self,
        id: BatchId,
        is_removed: Vec<bool>,
        config: &StoreConfig,
        output: &mut Output,
    ) {
        let Some(index) = self.batches.iter().position(|batch| batch.id == id) else { return };
        let batch = self.batches.remove(index);
        let mut answers = BTreeMap::<usize, Vec<_>>::new();
        for (report, is_removed) in batch.reports.into_iter().zip(is_removed) {
            let (region, epoch) = (report.descriptor.id, report.descriptor.epoch);
            let answer = ReportAnswer { region, replica: report.replica, epoch, is_removed };
            answers.entry(config.get_worker_index(region)).or_default().push(answer);
        }
        for (worker_index, answers) in answers {
            output.send_to_worker(worker_index, WorkerEvent::ReportAnswers(answers));
        }
    }
}
