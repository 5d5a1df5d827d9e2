//! The report of the latest round, and the resolved lag that follows from it.

use torpor_proto::placement::{DiskSpace, StoreReport};
use torpor_proto::{MonotonicTime, Timestamp};

/// It measures the lag without a wall clock: from the resolved timestamp to the newest round's
/// timestamp, plus the time since that arrived. So the lag grows while no timestamp arrives, and
/// while no round finishes.
pub(super) struct LatestReport {
    report: StoreReport,
    round_ts: Timestamp,
    round_ts_received_at: MonotonicTime,
    /// The latest round in which every replica had a resolved timestamp, or the store's start.
    resolved_at: MonotonicTime,
    is_catching_up: bool,
    pub disk_space: Option<DiskSpace>,
    pub cpu_percent: Option<u8>,
}

impl LatestReport {
    pub fn new(now: MonotonicTime, is_restart: bool) -> Self {
        let (report, round_ts) = Default::default();
        Self {
            report,
            round_ts,
            round_ts_received_at: now,
            resolved_at: now,
            is_catching_up: is_restart,
            disk_space: None,
            cpu_percent: None,
        }
    }

    pub fn record_round(&mut self, time: MonotonicTime, round_ts: Timestamp, report: StoreReport) {
        self.report = report;
        if round_ts > self.round_ts {
            (self.round_ts, self.round_ts_received_at) = (round_ts, time);
        }
        if report.slowest_replica.is_none_or(|replica| replica.resolved_ts != Timestamp::ZERO) {
            (self.resolved_at, self.is_catching_up) = (time, false);
        }
    }

    pub fn get_report(&self, now: MonotonicTime) -> StoreReport {
        let get_age_ms = |time: MonotonicTime| (now - time).as_millis() as u64;
        let lag_ms = match self.report.slowest_replica.map(|replica| replica.resolved_ts) {
            None => 0,
            Some(Timestamp::ZERO) => get_age_ms(self.resolved_at),
            Some(resolved_ts) => {
                self.round_ts.physical_ms().saturating_sub(resolved_ts.physical_ms())
                    + get_age_ms(self.round_ts_received_at)
            }
        };
        StoreReport {
            resolved_lag_ms: lag_ms,
            is_catching_up: self.is_catching_up,
            disk_space: self.disk_space,
            cpu_percent: self.cpu_percent,
            ..self.report
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::RegionId;
    use torpor_proto::inspection::SlowestReplica;

    use super::*;

    fn create_report(resolved_ms: u64) -> StoreReport {
        let resolved_ts = Timestamp::from_physical_ms(resolved_ms);
        let replica = SlowestReplica { resolved_ts, region: RegionId(1), blocker: None };
        StoreReport { slowest_replica: Some(replica), ..StoreReport::default() }
    }

    #[test]
    fn lag_of_a_restarted_store_is_unknown_until_every_replica_has_a_resolved_timestamp() {
        let (time, round_ts) = (MonotonicTime(0), Timestamp::from_physical_ms(9_000));
        let mut latest = LatestReport::new(time, true);
        for (resolved_ms, expected) in [(0, true), (8_800, false), (0, false)] {
            latest.record_round(time, round_ts, create_report(resolved_ms));
            assert_eq!(latest.get_report(time).is_catching_up, expected);
        }
    }

    #[test]
    fn lag_grows_without_timestamps_and_starts_at_zero_for_a_new_replica() {
        let get_time = |seconds: u64| MonotonicTime(seconds * 1_000_000);
        let round_ts = Timestamp::from_physical_ms(9_000);
        let mut latest = LatestReport::new(get_time(0), false);
        latest.record_round(get_time(100), round_ts, create_report(8_800));
        assert_eq!(latest.get_report(get_time(100)).resolved_lag_ms, 200);
        latest.record_round(get_time(104), round_ts, create_report(8_800));
        assert_eq!(latest.get_report(get_time(105)).resolved_lag_ms, 5_200);
        latest.record_round(get_time(105), round_ts, create_report(0));
        assert_eq!(latest.get_report(get_time(105)).resolved_lag_ms, 1_000);
    }
}
