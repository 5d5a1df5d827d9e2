//! Raw measurements. They merge across threads, seconds and processes without further loss.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::socket_writes::SocketWriteCounts;

/// The length of one entry of the timeline.
pub const INTERVAL: Duration = Duration::from_secs(1);

const FULL_RATE_INTERVAL_COUNT: usize = 5;

/// Durations, rounded up by less than 1%, as (microseconds, count) in ascending order. It is sparse,
/// because every second of a run keeps three.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Distribution(Vec<(u32, u64)>);

impl Distribution {
    pub fn count_samples(&self) -> u64 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    /// Returns 0 if there is no sample.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.count_samples() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        let bucket = self.0.iter().find(|(_, count)| {
            cumulative_count += count;
            cumulative_count >= rank
        });
        bucket.map_or(0.0, |(micros, _)| f64::from(*micros) / 1000.0)
    }

    fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort();
        self.0.dedup_by(|(micros, count), (kept_micros, kept_count)| {
            *kept_count += if micros == kept_micros { *count } else { 0 };
            micros == kept_micros
        });
        self.0.shrink_to_fit();
    }
}

/// Records durations in constant time.
pub struct DistributionRecorder(Histogram<u32>);

impl Default for DistributionRecorder {
    fn default() -> Self {
        Self(Histogram::new_with_max(u32::MAX.into(), 2).expect("the bounds are valid"))
    }
}

impl DistributionRecorder {
    pub fn record(&mut self, duration: Duration) {
        self.0.saturating_record(duration.as_micros().try_into().unwrap_or(u64::MAX));
    }

    fn take_distribution(&mut self) -> Distribution {
        let buckets = self.0.iter_recorded().map(|bucket| {
            let micros = bucket.value_iterated_to().try_into().unwrap_or(u32::MAX);
            (micros, bucket.count_at_value().into())
        });
        let distribution = Distribution(buckets.collect());
        self.0.reset();
        distribution
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// The operations that an open loop offered.
    pub arrivals: u64,
    pub local_reads: u64,
    pub remote_reads: u64,
    /// Attempts that were repeated because of a conflict.
    pub conflicts: u64,
    pub feed_events: u64,
    /// Operations that were not served, by error code.
    pub errors: BTreeMap<String, u64>,
    pub error_example: Option<String>,
}

impl Counts {
    pub fn count_errors(&self) -> u64 {
        self.errors.values().sum()
    }
}

/// What finished in one period. Latencies cover the served operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub transactions: Distribution,
    pub reads: Distribution,
    pub resolved_lag: Distribution,
    pub counts: Counts,
}

impl Interval {
    pub fn merge(&mut self, other: &Self) {
        self.transactions.merge(&other.transactions);
        self.reads.merge(&other.reads);
        self.resolved_lag.merge(&other.resolved_lag);
        let (counts, other) = (&mut self.counts, &other.counts);
        counts.arrivals += other.arrivals;
        counts.local_reads += other.local_reads;
        counts.remote_reads += other.remote_reads;
        counts.conflicts += other.conflicts;
        counts.feed_events += other.feed_events;
        for (code, count) in &other.errors {
            *counts.errors.entry(code.clone()).or_default() += count;
        }
        counts.error_example = counts.error_example.take().or_else(|| other.error_example.clone());
    }
}

/// One thread's part of the current interval.
#[derive(Default)]
pub struct Recorder {
    pub transactions: DistributionRecorder,
    pub reads: DistributionRecorder,
    pub resolved_lag: DistributionRecorder,
    pub counts: Counts,
}

impl Recorder {
    pub fn record_error(&mut self, code: String, error: &dyn std::fmt::Display) {
        *self.counts.errors.entry(code).or_default() += 1;
        self.counts.error_example.get_or_insert_with(|| error.to_string());
    }

    pub fn take_interval(&mut self) -> Interval {
        Interval {
            transactions: self.transactions.take_distribution(),
            reads: self.reads.take_distribution(),
            resolved_lag: self.resolved_lag.take_distribution(),
            counts: std::mem::take(&mut self.counts),
        }
    }
}

/// One period of load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub start_unix_ms: u64,
    /// From the start until the last operation was sent.
    pub duration: Duration,
    /// By `INTERVAL`. The last entry includes the operations that finished after `duration`.
    pub timeline: Vec<Interval>,
    /// Of all server processes. `None` if one did not answer or restarted.
    pub server_cpu: Option<Duration>,
    pub client_cpu: Duration,
    pub socket_writes: SocketWriteCounts,
}

impl Measurements {
    pub fn sum_intervals(&self) -> Interval {
        let mut total = Interval::default();
        self.timeline.iter().for_each(|interval| total.merge(interval));
        total
    }

    /// Returns the start of the first five consecutive intervals at the full rate of an open loop. Such an
    /// interval serves 95% of its arrivals, fails at most 0.1%, and leaves at most a quarter in flight.
    pub fn find_time_to_full_rate(&self) -> Option<Duration> {
        let (mut arrival_sum, mut finished_sum) = (0, 0);
        let at_full_rate = Vec::from_iter(self.timeline.iter().map(|interval| {
            let (arrivals, error_count) =
                (interval.counts.arrivals, interval.counts.count_errors());
            let served_count =
                interval.transactions.count_samples() + interval.reads.count_samples();
            arrival_sum += arrivals;
            finished_sum += served_count + error_count;
            arrivals > 0
                && 100 * served_count >= 95 * arrivals
                && 1000 * error_count <= arrivals
                && arrival_sum <= finished_sum + arrivals / 4
        }));
        let mut windows =
            at_full_rate.windows(at_full_rate.len().clamp(1, FULL_RATE_INTERVAL_COUNT));
        windows.position(|window| !window.contains(&false)).map(|index| INTERVAL * index as u32)
    }

    /// Adds the measurements of a process that ran at the same time against the same cluster.
    pub fn merge(&mut self, other: &Self, is_feed_partitioned: bool) {
        self.duration = self.duration.max(other.duration);
        self.client_cpu += other.client_cpu;
        self.socket_writes.clients.add_counts(other.socket_writes.clients);
        self.timeline.resize_with(self.timeline.len().max(other.timeline.len()), Interval::default);
        for (interval, other_interval) in self.timeline.iter_mut().zip(&other.timeline) {
            let lags = [&interval.resolved_lag, &other_interval.resolved_lag];
            let highest_lag = lags
                [usize::from(lags[1].get_quantile_ms(1.0) > lags[0].get_quantile_ms(1.0))]
            .clone();
            interval.merge(other_interval);
            if is_feed_partitioned {
                // The slowest partition holds back the whole feed.
                interval.resolved_lag = highest_lag;
            } else {
                // Every process's consumer receives the same events.
                interval.counts.feed_events -= other_interval.counts.feed_events;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_rate_begins_once_the_backlog_and_the_errors_have_ended() {
        for (first_counts, expected_s) in [
            (&[][..], Some(0)),
            (&[(100, 0), (1000, 0), (1900, 0)], Some(2)),
            (&[(1000, 0), (990, 10)], Some(2)),
            (&[(0, 0)], None),
        ] {
            let counts = first_counts.iter().chain(&[(1000, 0); 6]);
            let timeline = counts.map(|&(served_count, error_count)| {
                let errors = [("overloaded".into(), error_count)].into();
                let counts = Counts { arrivals: 1000, errors, ..Counts::default() };
                Interval {
                    reads: Distribution(vec![(1, served_count)]),
                    counts,
                    ..Interval::default()
                }
            });
            let measurements = Measurements { timeline: timeline.collect(), ..Default::default() };
            assert_eq!(measurements.find_time_to_full_rate(), expected_s.map(Duration::from_secs));
        }
    }

    #[test]
    fn merged_quantiles_cover_the_samples_of_both_parts() {
        let mut recorder = DistributionRecorder::default();
        let [mut merged, other] = [1..=600, 201..=1000].map(|milliseconds| {
            milliseconds.for_each(|value| recorder.record(Duration::from_millis(value)));
            recorder.take_distribution()
        });
        merged.merge(&other);
        assert_eq!(merged.count_samples(), 1400);
        for (quantile, expected) in [(0.5, 450.0), (0.99, 986.0), (1.0, 1000.0)] {
            let actual = merged.get_quantile_ms(quantile);
            assert!((expected..expected * 1.01).contains(&actual), "{quantile}: {actual}");
        }
    }
}
