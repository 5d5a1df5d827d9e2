//! Lowers a region's size in the directory when its history expires. That neither reads nor wakes it.

use std::collections::BTreeSet;

use torpor_engine::HistoryBounds;
use torpor_proto::placement::RegionStatistics;
use torpor_proto::{KeyRange, RegionId, Timestamp};

use crate::replica::Replica;
use crate::worker::{Context, Worker};

/// A new leader repeats a report that was due this recently, since its predecessor may have failed first.
const REPEATED_REPORT_MS: u64 = 60_000;
const MAX_REPORTS_PER_ROUND: usize = 64;

/// The end of the measured history of each region that has been led here since its measurement.
#[derive(Default)]
pub(crate) struct HistoryEnds {
    ends: BTreeSet<(Timestamp, RegionId)>,
    /// The next round continues here.
    cursor: (Timestamp, RegionId),
}

/// Returns the timestamp up to which the history of every key in `range` is collected.
pub(super) fn get_collected_ts(
    engine: &(impl HistoryBounds + ?Sized),
    range: &KeyRange,
) -> Timestamp {
    let (point, range_points) = engine.get_history_bounds(Timestamp::ZERO);
    point.history_ts.max(range_points.map_or(Timestamp::ZERO, |it| it.get_min_range_ts(range)))
}

impl Replica {
    /// For a new leader, and after each change of the measured size.
    pub(crate) fn schedule_size_report(&self, context: &mut Context) {
        let end_ts = self.state.summary.measured.get_history_end_ts();
        let is_recent = || {
            let history_ts = get_collected_ts(&context.env.engine, &self.state.descriptor.range);
            end_ts.physical_ms() + REPEATED_REPORT_MS > history_ts.physical_ms()
        };
        if end_ts > Timestamp::ZERO && self.is_leader() && is_recent() {
            context.regions.history_ends.ends.insert((end_ts, self.get_region_id()));
        }
    }
}

impl Worker {
    /// Once a round. A named feed can hold one region's history while that of later ones expires, so the
    /// rounds take turns over all histories that end below the highest safe point of any key.
    pub(crate) fn report_expired_history(&mut self) {
        let context = &mut self.context;
        let (point, range_points) = context.env.engine.get_history_bounds(Timestamp::ZERO);
        let max_ts = point.history_ts.max(range_points.unwrap_or_default().get_max_ts());
        let HistoryEnds { ends, cursor } = &mut context.regions.history_ends;
        let candidates = ends.range(*cursor..).take_while(|(end_ts, _)| *end_ts <= max_ts);
        let mut candidates = Vec::from_iter(candidates.copied().take(MAX_REPORTS_PER_ROUND + 1));
        *cursor = match candidates.len() > MAX_REPORTS_PER_ROUND {
            true => candidates.remove(MAX_REPORTS_PER_ROUND),
            false => Default::default(),
        };
        for (end_ts, region) in candidates {
            if let Some(replica) = self.replicas.get(&region)
                && replica.is_leader()
                && replica.state.summary.measured.get_history_end_ts() == end_ts
            {
                if get_collected_ts(&context.env.engine, &replica.state.descriptor.range) < end_ts {
                    continue;
                }
                let size_bytes = replica.get_retained_bytes(context);
                let statistics = RegionStatistics { size_bytes, write_rate: 0, split_key: None };
                replica.send_report(Some(statistics), context);
            }
            context.regions.history_ends.ends.remove(&(end_ts, region));
        }
    }
}
