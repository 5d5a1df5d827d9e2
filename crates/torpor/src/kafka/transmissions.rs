//! What a client does with its unreported batches, which only librdkafka's statistics show.

use std::collections::HashMap;

use rdkafka::statistics::Partition;

pub const STATISTICS_PROPERTY: (&str, &str) = ("statistics.interval.ms", "1000");
/// A partition is stalled after this many reports with a repetition or a wrong broker, and no acknowledgement.
const MAX_STALLED_REPORT_COUNT: u32 = 10;

#[derive(Default)]
pub struct Transmissions {
    partitions: HashMap<i32, PartitionProgress>,
    report_count: u64,
    has_request_in_flight: bool,
}

#[derive(Default)]
struct PartitionProgress {
    acknowledged_id: u64,
    sent_record_count: u64,
    stalled_report_count: u32,
}

impl Transmissions {
    pub fn add_report<'a>(&mut self, partitions: impl Iterator<Item = &'a Partition>) {
        self.report_count += 1;
        self.has_request_in_flight = false;
        for report in partitions {
            self.has_request_in_flight |= report.msgs_inflight > 0;
            let progress = self.partitions.entry(report.partition).or_default();
            let has_wrong_broker = report.leader >= 0 && report.broker != report.leader;
            if report.acked_msgid != progress.acknowledged_id {
                progress.stalled_report_count = 0;
            } else if report.txmsgs > progress.sent_record_count || has_wrong_broker {
                progress.stalled_report_count += 1;
            }
            progress.acknowledged_id = report.acked_msgid;
            progress.sent_record_count = report.txmsgs;
        }
    }

    /// librdkafka can keep sending a partition to its previous leader. A slow request is no stall.
    pub fn has_stalled_partition(&self) -> bool {
        self.partitions.values().any(|it| it.stalled_report_count >= MAX_STALLED_REPORT_COUNT)
    }

    pub fn get_report_count(&self) -> u64 {
        self.report_count
    }

    /// Returns whether no request has been in flight at some time since there were `report_count` reports.
    pub fn is_idle_since(&self, report_count: u64) -> bool {
        // The next report can already have been on its way.
        self.report_count > report_count + 1 && !self.has_request_in_flight
    }
}
