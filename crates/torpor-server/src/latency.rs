//! The latency histograms and the counts of failed requests. A success takes no lock.

use std::time::Duration;

use prometheus::core::{Collector, Metric};
use prometheus::local::LocalHistogram;
use prometheus::proto::MetricFamily;
use prometheus::{Histogram, HistogramOpts, HistogramVec, IntCounterVec, Opts};
use strum::IntoEnumIterator;
use torpor_proto::request::{RegionOperation, Reply, Response};
use torpor_proto::txn::Outcome;

/// The upper bounds of the buckets, in seconds. They include the goals of 10 and 25 ms.
pub const BUCKET_BOUNDS: [f64; 16] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5,
    5.0, 10.0,
];

#[derive(Clone, Copy, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum RequestKind {
    /// A get, or one page of a scan, in one region.
    Read,
    /// A transaction within one region.
    Commit,
    /// A transaction that this store coordinates.
    CrossRegionCommit,
}

impl RequestKind {
    pub fn from_operation(operation: &RegionOperation) -> Option<Self> {
        match operation {
            RegionOperation::Read(_) => Some(Self::Read),
            RegionOperation::Commit(_) => Some(Self::Commit),
            _ => None,
        }
    }
}

pub struct Latencies {
    request_family: HistogramVec,
    requests: Vec<Histogram>,
    failures: IntCounterVec,
    log_syncs: Histogram,
}

/// The latencies of one thread. Threads that update a histogram for each request contend for its memory.
pub struct LatencyBatch(Vec<LocalHistogram>);

impl LatencyBatch {
    #[inline]
    pub fn record_success(&self, kind: RequestKind, duration: Duration) {
        self.0[kind as usize].observe(duration.as_secs_f64());
    }

    pub fn flush(&self) {
        self.0.iter().for_each(LocalHistogram::flush);
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let create_options =
            |name, help| HistogramOpts::new(name, help).buckets(BUCKET_BOUNDS.into());
        let help = "Time from a successful request's arrival at the store to its reply.";
        let options = create_options("torpor_request_duration_seconds", help);
        let request_family = HistogramVec::new(options, &["kind"]).expect("the names are valid");
        let requests = RequestKind::iter()
            .map(|kind| request_family.with_label_values(&[<&str>::from(kind)]))
            .collect();
        let help = "Time to write and sync one batch of the write-ahead log.";
        let options = create_options("torpor_log_sync_duration_seconds", help);
        let log_syncs = Histogram::with_opts(options).expect("the name is valid");
        let help = "Tries that were refused, failed, or committed nothing.";
        let options = Opts::new("torpor_request_failures_total", help);
        let failures = IntCounterVec::new(options, &["code"]).expect("the names are valid");
        // A series that starts above zero would hide its first increase from `rate`.
        for code in ["unavailable", "overloaded", "outcome_unknown", "disk_full", "conflict"] {
            failures.with_label_values(&[code]);
        }
        Self { request_family, requests, failures, log_syncs }
    }
}

impl Latencies {
    pub fn record_request(&self, kind: RequestKind, duration: Duration, reply: &Reply) {
        self.classify_reply(reply, || self.requests[kind as usize].observe(duration.as_secs_f64()));
    }

    pub fn create_batch(&self) -> LatencyBatch {
        LatencyBatch(self.requests.iter().map(Histogram::local).collect())
    }

    /// Is [`Self::record_request`], but a success is visible only after [`LatencyBatch::flush`].
    pub fn record_in_batch(
        &self,
        batch: &LatencyBatch,
        kind: RequestKind,
        duration: Duration,
        reply: &Reply,
    ) {
        self.classify_reply(reply, || batch.record_success(kind, duration));
    }

    /// Only a success enters the histogram: fast refusals would pass for throughput and low latency.
    fn classify_reply(&self, reply: &Reply, record_success: impl FnOnce()) {
        match reply {
            Err(error) => self.record_failure(&error.get_code().to_string()),
            Ok(Response::Outcome(Outcome::Conflict)) => self.record_failure("conflict"),
            Ok(Response::Outcome(Outcome::ConditionFailed { .. } | Outcome::AddFailed { .. })) => {
                self.record_failure("condition_failed")
            }
            Ok(_) => record_success(),
        }
    }

    pub fn record_failure(&self, code: &str) {
        self.failures.with_label_values(&[code]).inc();
    }

    pub fn count_failures(&self) -> u64 {
        let families = self.failures.collect();
        let series = families.iter().flat_map(|family| family.get_metric());
        series.map(|metric| metric.get_counter().get_value() as u64).sum()
    }

    pub fn record_log_sync(&self, duration: Duration) {
        self.log_syncs.observe(duration.as_secs_f64());
    }

    pub fn collect_families(&self) -> Vec<MetricFamily> {
        [self.request_family.collect(), self.failures.collect(), self.log_syncs.collect()].concat()
    }

    /// Returns for each [`RequestKind`] the cumulative count of each bucket, and then the total.
    pub fn count_requests(&self) -> Vec<Vec<u64>> {
        let count_buckets = |histogram: &Histogram| {
            let metric = histogram.metric();
            let histogram = metric.get_histogram();
            let counts = histogram.get_bucket().iter().map(|bucket| bucket.cumulative_count());
            counts.chain([histogram.get_sample_count()]).collect()
        };
        self.requests.iter().map(count_buckets).collect()
    }
}

/// Interpolates within a bucket, like Prometheus. `counts` is a row of [`Latencies::count_requests`].
pub fn estimate_quantile(counts: &[u64], fraction: f64) -> Option<f64> {
    let rank = *counts.last().filter(|total| **total > 0)? as f64 * fraction;
    let index = counts.iter().position(|count| *count as f64 >= rank)?;
    let Some(upper_bound) = BUCKET_BOUNDS.get(index) else { return BUCKET_BOUNDS.last().copied() };
    let (lower_bound, lower_count) =
        index.checked_sub(1).map_or((0.0, 0), |below| (BUCKET_BOUNDS[below], counts[below]));
    let position = (rank - lower_count as f64) / (counts[index] - lower_count) as f64;
    Some(lower_bound + (upper_bound - lower_bound) * position)
}

#[cfg(test)]
mod tests {
    use torpor_proto::{Error, RegionId, Timestamp};

    use super::*;

    const COMMITTED: Reply = Ok(Response::Outcome(Outcome::Committed(Timestamp(1))));

    #[test]
    fn refusals_and_conflicts_are_not_throughput() {
        let latencies = Latencies::default();
        let replies = [
            COMMITTED,
            Err(Error::NotLeader { region: RegionId(1), leader: None }),
            Ok(Response::Outcome(Outcome::Conflict)),
            Ok(Response::Outcome(Outcome::ConditionFailed { condition_index: 0, actual: None })),
        ];
        for reply in &replies {
            latencies.record_request(RequestKind::Commit, Duration::ZERO, reply);
        }
        assert_eq!(latencies.count_requests()[RequestKind::Commit as usize].last(), Some(&1));
        assert_eq!(latencies.count_failures(), 3);
    }

    #[test]
    fn quantiles_are_interpolated_and_capped() {
        let latencies = Latencies::default();
        for duration_ms in [7, 7, 7, 60_000] {
            latencies.record_request(
                RequestKind::Commit,
                Duration::from_millis(duration_ms),
                &COMMITTED,
            );
        }
        let counts = latencies.count_requests();
        assert_eq!(estimate_quantile(&counts[RequestKind::Read as usize], 0.5), None);
        assert_eq!(estimate_quantile(&counts[RequestKind::Commit as usize], 0.75), Some(0.01));
        assert_eq!(estimate_quantile(&counts[RequestKind::Commit as usize], 0.99), Some(10.0));
    }
}
