//! Lowers a region's size in the directory when its history expires. That neither reads nor wakes it.

use std::collections::BTreeSet;

use torpor_proto::placement::RegionStatistics;
use torpor_proto::{RegionId, Timestamp};

use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// A new leader repeats a report that was due this recently, since its predecessor may have failed first.
const REPEATED_REPORT_MS: u64 = 60_000;
const MAX_REPORTS_PER_ROUND: usize = 64;

/// The end of the measured history of each region that has been led here since its measurement.
#[derive(Default)]
pub(crate) struct HistoryEnds(BTreeSet<(Timestamp, RegionId)>);

impl Replica {
    /// For a new leader, and after each change of the measured size.
    pub(crate) fn schedule_size_report(&self, context: &mut Context) {
        let end_ts = self.state.summary.measured.get_history_end_ts();
        let is_recent = || {
            let history_ts = context.env.engine.get_gc_safe_point().history_ts;
            end_ts.physical_ms() + REPEATED_REPORT_MS > history_ts.physical_ms()
        };
        if end_ts > Timestamp::ZERO && self.is_leader() && is_recent() {
            context.regions.history_ends.0.insert((end_ts, self.get_region_id()));
        }
    }
}

impl Worker {
    /// Once a round.
    pub(crate) fn report_expired_history(&mut self) {
        let context = &mut self.context;
        let history_ts = context.env.engine.get_gc_safe_point().history_ts;
        let expired = (context.regions.history_ends.0)
            .extract_if(..=(history_ts, RegionId(u64::MAX)), |_| true);
        for (end_ts, region) in Vec::from_iter(expired.take(MAX_REPORTS_PER_ROUND)) {
            if let Some(replica) = self.replicas.get(&region)
                && replica.is_leader()
                && replica.state.summary.measured.get_history_end_ts() == end_ts
            {
                let size_bytes = replica.state.get_estimated_bytes(history_ts);
                let statistics = RegionStatistics { size_bytes, write_rate: 0, split_key: None };
                replica.send_report(Some(statistics), context);
            }
        }
    }
}
