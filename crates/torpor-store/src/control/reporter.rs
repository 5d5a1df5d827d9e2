//! Delivers the replicas' reports to the directory, until it answers.
//!
//! Batches can overtake each other, which is harmless: the directory keeps the highest epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_flow::LastTry;
use torpor_proto::placement::{BatchId, RegionReport, ToPlacement};
use torpor_proto::{Key, MonotonicTime, NodeId, RegionId};

use super::Output;
use super::placement_client::PlacementClient;
use crate::StoreConfig;
use crate::internal::{ReportAnswer, WorkerEvent};

/// For each queue.
const MAX_REPORTS_IN_FLIGHT: usize = 512;

/// Clients, feeds and splits wait for these reports, so their retries do not back off. Several batches
/// are in flight, so that a split's child does not wait for the answer to its parent's report.
const DESCRIPTOR_POLICY: SendPolicy = SendPolicy {
    max_batch_count: 4,
    min_retry_interval: Duration::from_millis(300),
    max_retry_interval: Duration::from_millis(300),
    is_retry_relayed: true,
};
/// After a bulk load every region of every store reports its size, and a batch waits for seconds.
const STATISTICS_POLICY: SendPolicy = SendPolicy {
    max_batch_count: 1,
    min_retry_interval: Duration::from_secs(1),
    max_retry_interval: Duration::from_secs(8),
    is_retry_relayed: false,
};

struct SendPolicy {
    max_batch_count: usize,
    /// The retry interval of a batch doubles from the first of these to the second.
    min_retry_interval: Duration,
    max_retry_interval: Duration,
    /// A retry also goes through the stores that relay requests for timestamps.
    is_retry_relayed: bool,
}

struct Batch {
    id: BatchId,
    /// A [`ToPlacement::Regions`].
    message: ToPlacement,
    last_try: LastTry<NodeId>,
    retry_at: MonotonicTime,
    retry_interval: Duration,
    is_sent: bool,
}

impl Batch {
    fn get_reports(&self) -> &[RegionReport] {
        let ToPlacement::Regions { reports, .. } = &self.message else {
            unreachable!("batch {:?} holds no reports", self.id)
        };
        reports
    }
}

#[derive(Default)]
struct ReportQueue {
    /// The newest report of each replica and each retained copy.
    reports: BTreeMap<(RegionId, Option<Key>), RegionReport>,
    batches: Vec<Batch>,
}

impl ReportQueue {
    fn add_report(&mut self, mut report: RegionReport) {
        let id = (report.descriptor.id, report.find_retained_start());
        if let Some(older) = self.reports.remove(&id)
            && older.descriptor.epoch == report.descriptor.epoch
        {
            report.statistics = report.statistics.or(older.statistics);
            report.load = report.load.or(older.load);
        }
        self.reports.insert(id, report);
    }

    fn flush(
        &mut self,
        now: MonotonicTime,
        policy: &SendPolicy,
        placement: &mut PlacementClient,
        output: &mut Output,
    ) {
        let capacity = MAX_REPORTS_IN_FLIGHT
            - self.batches.iter().map(|batch| batch.get_reports().len()).sum::<usize>();
        if self.batches.len() < policy.max_batch_count && capacity > 0 && !self.reports.is_empty() {
            let reports = std::iter::from_fn(|| self.reports.pop_first()).take(capacity);
            let reports = reports.map(|(_, report)| report).collect();
            let (id, retry_interval) = (placement.take_batch_id(), policy.min_retry_interval);
            let (message, last_try) = (ToPlacement::Regions { id, reports }, LastTry::default());
            self.batches.push(Batch {
                id,
                message,
                last_try,
                retry_at: now,
                retry_interval,
                is_sent: false,
            });
        }
        for batch in self.batches.iter_mut().filter(|batch| now >= batch.retry_at) {
            let is_relayed = batch.is_sent && policy.is_retry_relayed;
            if placement.send_region_reports(
                now,
                &batch.message,
                &mut batch.last_try,
                is_relayed,
                output,
            ) {
                (batch.retry_at, batch.is_sent) = (now + batch.retry_interval, true);
                batch.retry_interval = (2 * batch.retry_interval).min(policy.max_retry_interval);
            }
        }
    }

    fn remove_batch(&mut self, id: BatchId) -> Option<Batch> {
        self.batches.extract_if(.., |batch| batch.id == id).next()
    }
}

/// No batch mixes the two kinds of reports, so the transport and the members can separate them too.
#[derive(Default)]
pub(super) struct Reporter {
    /// Descriptors, and requests for a split.
    descriptors: ReportQueue,
    statistics: ReportQueue,
}

impl Reporter {
    pub fn add_report(&mut self, report: RegionReport) {
        if report.is_statistics_only() {
            return self.statistics.add_report(report);
        }
        if report.statistics.is_some() {
            // The queued size is older, and would arrive later.
            self.statistics.reports.remove(&(report.descriptor.id, None));
        }
        self.descriptors.add_report(report);
    }

    /// Rounds call this often enough that it needs no timer of its own.
    pub fn flush(
        &mut self,
        now: MonotonicTime,
        placement: &mut PlacementClient,
        output: &mut Output,
    ) {
        self.descriptors.flush(now, &DESCRIPTOR_POLICY, placement, output);
        self.statistics.flush(now, &STATISTICS_POLICY, placement, output);
    }

    pub fn handle_answer(
        &mut self,
        id: BatchId,
        is_removed: Vec<bool>,
        config: &StoreConfig,
        output: &mut Output,
    ) {
        let batch = self.descriptors.remove_batch(id).or_else(|| self.statistics.remove_batch(id));
        let Some(batch) = batch else { return };
        let mut answers = BTreeMap::<usize, Vec<_>>::new();
        for (report, is_removed) in batch.get_reports().iter().zip(is_removed) {
            let (region, epoch) = (report.descriptor.id, report.descriptor.epoch);
            let (replica, retained_start) = (report.replica, report.find_retained_start());
            let answer = ReportAnswer { region, replica, epoch, retained_start, is_removed };
            answers.entry(config.get_worker_index(region)).or_default().push(answer);
        }
        for (worker_index, answers) in answers {
            output.send_to_worker(worker_index, WorkerEvent::ReportAnswers(answers));
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::message::{Lane, NodeMessage};
    use torpor_proto::placement::RegionStatistics;
    use torpor_proto::region::RegionDescriptor;
    use torpor_proto::{Epoch, NodeId, ReplicaId};

    use super::*;
    use crate::io::ControlAction;

    fn create_report(region: u64, statistics: Option<RegionStatistics>) -> RegionReport {
        let descriptor = RegionDescriptor {
            id: RegionId(region),
            epoch: Epoch(1),
            range: Default::default(),
            voters: Default::default(),
            replica_move: None,
        };
        RegionReport {
            descriptor,
            replica: ReplicaId(1),
            statistics,
            load: None,
            is_retained: false,
        }
    }

    fn create_statistics(split_key: Option<Key>) -> Option<RegionStatistics> {
        Some(RegionStatistics { size_bytes: 1 << 20, write_rate: 0, split_key })
    }

    #[test]
    fn unanswered_descriptor_report_also_goes_through_the_relays() {
        let config = StoreConfig::create_for_test();
        let (mut reporter, mut placement) = (Reporter::default(), PlacementClient::new(&config));
        let (member, relay) = (NodeId(1), NodeId(9));
        placement.set_relays([relay].into());
        reporter.add_report(create_report(1, None));
        let mut output = Output::default();
        for time_us in [0, 300_000] {
            reporter.flush(MonotonicTime(time_us), &mut placement, &mut output);
        }
        let receivers = output.actions.iter().filter_map(|action| match action {
            ControlAction::Send { to, .. } => Some(*to),
            _ => None,
        });
        assert_eq!(Vec::from_iter(receivers), [member, relay, member]);
    }

    #[test]
    fn reports_are_not_repeated_at_their_rate_while_no_timestamp_arrives() {
        let config = StoreConfig::create_for_test();
        let (mut reporter, mut placement) = (Reporter::default(), PlacementClient::new(&config));
        (0..5000).for_each(|id| reporter.add_report(create_report(id, None)));
        let mut output = Output::default();
        for time_ms in (0..10_000).step_by(100) {
            reporter.flush(MonotonicTime(1000 * time_ms), &mut placement, &mut output);
        }
        assert_eq!(output.actions.len(), 1);
    }

    #[test]
    fn unanswered_statistics_back_off_and_delay_no_descriptor_or_split() {
        let config = StoreConfig::create_for_test();
        let (mut reporter, mut placement) = (Reporter::default(), PlacementClient::new(&config));
        (0..5000).for_each(|id| reporter.add_report(create_report(id, create_statistics(None))));
        let mut sent_batches = BTreeMap::<Lane, Vec<(u64, usize)>>::new();
        for time_ms in (0..30_000).step_by(100) {
            if time_ms == 29_000 {
                reporter.add_report(create_report(4000, None));
                reporter.add_report(create_report(4001, create_statistics(Some("key".into()))));
            }
            let mut output = Output::default();
            placement.record_working_path(MonotonicTime(1000 * time_ms));
            reporter.flush(MonotonicTime(1000 * time_ms), &mut placement, &mut output);
            for action in output.actions {
                let ControlAction::Send { message: NodeMessage::ToPlacement(message), .. } = action
                else {
                    panic!("the reporter sends only to the placement service")
                };
                let ToPlacement::Regions { reports, .. } = &message else {
                    panic!("unexpected message {message:?}")
                };
                sent_batches.entry(message.get_lane()).or_default().push((time_ms, reports.len()));
            }
        }
        let expected_times_ms = [0, 1000, 3000, 7000, 15_000, 23_000];
        assert_eq!(sent_batches[&Lane::Bulk], expected_times_ms.map(|time_ms| (time_ms, 512)));
        let expected_times_ms = [29_000, 29_300, 29_600, 29_900];
        assert_eq!(sent_batches[&Lane::Interactive], expected_times_ms.map(|time_ms| (time_ms, 2)));
    }
}
