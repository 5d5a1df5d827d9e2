//! The figures of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::check::Findings;
use crate::measurements::{INTERVAL, Interval, Measurements};
use crate::socket_writes::SocketWriteRates;

/// The figures of one period: a second of the timeline, or the whole load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub txn_per_s: f64,
    pub reads_per_s: f64,
    pub txn_p50_ms: f64,
    pub txn_p99_ms: f64,
    pub txn_max_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub read_max_ms: f64,
    pub resolved_lag_p50_ms: f64,
    pub resolved_lag_p99_ms: f64,
    pub resolved_lag_max_ms: f64,
    pub local_read_fraction: f64,
    pub served_fraction: f64,
    pub transactions: u64,
    pub reads: u64,
    pub conflicts: u64,
    /// Changed keys that the feed delivered.
    pub feed_events: u64,
    pub errors: u64,
}

impl Figures {
    pub(crate) fn new(interval: &Interval, duration: Duration) -> Self {
        let Interval { transactions, reads, resolved_lag, counts } = interval;
        let (transaction_count, read_count) = (transactions.count_samples(), reads.count_samples());
        let (served_count, error_count) = (transaction_count + read_count, counts.count_errors());
        let get_rate = |count: u64| (count as f64 / duration.as_secs_f64() * 10.0).round() / 10.0;
        let get_fraction =
            |part: u64, whole: u64| if whole == 0 { 1.0 } else { part as f64 / whole as f64 };
        Self {
            txn_per_s: get_rate(transaction_count),
            reads_per_s: get_rate(read_count),
            txn_p50_ms: transactions.get_quantile_ms(0.5),
            txn_p99_ms: transactions.get_quantile_ms(0.99),
            txn_max_ms: transactions.get_quantile_ms(1.0),
            read_p50_ms: reads.get_quantile_ms(0.5),
            read_p99_ms: reads.get_quantile_ms(0.99),
            read_max_ms: reads.get_quantile_ms(1.0),
            resolved_lag_p50_ms: resolved_lag.get_quantile_ms(0.5),
            resolved_lag_p99_ms: resolved_lag.get_quantile_ms(0.99),
            resolved_lag_max_ms: resolved_lag.get_quantile_ms(1.0),
            local_read_fraction: get_fraction(
                counts.local_reads,
                counts.local_reads + counts.remote_reads,
            ),
            served_fraction: get_fraction(served_count, served_count + error_count),
            transactions: transaction_count,
            reads: read_count,
            conflicts: counts.conflicts,
            feed_events: counts.feed_events,
            errors: error_count,
        }
    }
}

/// One line.
impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:6.0} txn/s p99 {:6.1} ms | {:6.0} reads/s p99 {:6.1} ms | lag {:4.0} ms | {} errors",
            self.txn_per_s,
            self.txn_p99_ms,
            self.reads_per_s,
            self.read_p99_ms,
            self.resolved_lag_max_ms,
            self.errors
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct TimelineEntry {
    /// The start of the entry, from the start of the load.
    pub second: u32,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub figures: Figures,
    pub violations: u64,
    pub start_unix_ms: u64,
    pub duration_s: f64,
    /// `None` if the offered rate was never reached, and for a closed loop.
    pub time_to_full_rate_s: Option<u64>,
    pub ranges: u32,
    pub server_cpu_s: Option<f64>,
    pub server_cpu_us_per_op: Option<f64>,
    pub ops_per_server_core_s: Option<f64>,
    pub client_cpu_us_per_op: Option<f64>,
    #[serde(flatten)]
    pub socket_writes: SocketWriteRates,
    pub errors_by_code: BTreeMap<String, u64>,
    pub error_example: Option<String>,
    #[serde(flatten)]
    pub findings: Findings,
    pub timeline: Vec<TimelineEntry>,
}

impl Report {
    pub(crate) fn new(measurements: &Measurements, findings: Findings, range_count: u32) -> Self {
        let Measurements { duration, timeline, .. } = measurements;
        let total = measurements.sum_intervals();
        let figures = Figures::new(&total, *duration);
        let served_count = (figures.transactions + figures.reads) as f64;
        let divide = |dividend: f64, divisor: f64| {
            (divisor > 0.0).then(|| (dividend / divisor * 10.0).round() / 10.0)
        };
        let server_cpu_s = measurements.server_cpu.map(|cpu| cpu.as_secs_f64());
        let timeline = (0..).zip(timeline).map(|(second, interval)| {
            let is_last = second as usize + 1 == timeline.len();
            let length = if is_last { *duration - INTERVAL * second } else { INTERVAL };
            TimelineEntry { second, figures: Figures::new(interval, length) }
        });
        Self {
            figures,
            violations: findings.count_violations(),
            start_unix_ms: measurements.start_unix_ms,
            duration_s: duration.as_secs_f64(),
            time_to_full_rate_s: measurements.find_time_to_full_rate().map(|it| it.as_secs()),
            ranges: range_count,
            server_cpu_s,
            server_cpu_us_per_op: server_cpu_s.and_then(|cpu_s| divide(cpu_s * 1e6, served_count)),
            ops_per_server_core_s: server_cpu_s.and_then(|cpu_s| divide(served_count, cpu_s)),
            client_cpu_us_per_op: divide(measurements.client_cpu.as_secs_f64() * 1e6, served_count),
            socket_writes: measurements.socket_writes.get_rates(*duration),
            errors_by_code: total.counts.errors,
            error_example: total.counts.error_example,
            findings,
            timeline: timeline.collect(),
        }
    }

    /// Fails if a check found a violation or could not be completed.
    pub fn ensure_correct(&self) -> anyhow::Result<()> {
        if let Some(example) = self.findings.violation_examples.first() {
            anyhow::bail!(
                "the checks found {} violations; the first is {example}",
                self.violations
            );
        }
        match self.findings.incomplete_checks.first() {
            Some(cause) => anyhow::bail!("a check could not be completed: {cause}"),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = &self.figures;
        let mut write_line =
            |label: &str, text: fmt::Arguments<'_>| writeln!(formatter, "{label:<14}{text}");
        let format_quantiles = |p50_ms: f64, p99_ms: f64, max_ms: f64| {
            format!("p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, max {max_ms:.1} ms")
        };
        write_line("Load", format_args!("{:.1} s on {} ranges", self.duration_s, self.ranges))?;
        if let Some(seconds) = self.time_to_full_rate_s {
            write_line("Full rate", format_args!("after {seconds} s"))?;
        }
        let latency = format_quantiles(figures.txn_p50_ms, figures.txn_p99_ms, figures.txn_max_ms);
        let (rate, conflicts) = (figures.txn_per_s, figures.conflicts);
        write_line(
            "Transactions",
            format_args!("{rate:.0}/s, {latency}, {conflicts} conflicts retried"),
        )?;
        let latency =
            format_quantiles(figures.read_p50_ms, figures.read_p99_ms, figures.read_max_ms);
        let (rate, percent) = (figures.reads_per_s, figures.local_read_fraction * 100.0);
        write_line(
            "Reads",
            format_args!("{rate:.0}/s, {latency}, {percent:.2}% in the client's zone"),
        )?;
        let lag = format_quantiles(
            figures.resolved_lag_p50_ms,
            figures.resolved_lag_p99_ms,
            figures.resolved_lag_max_ms,
        );
        write_line("Resolved lag", format_args!("{lag}"))?;
        write_line("Feed", format_args!("{} events", figures.feed_events))?;
        if let (Some(cpu_us), Some(rate)) = (self.server_cpu_us_per_op, self.ops_per_server_core_s)
        {
            write_line(
                "Server CPU",
                format_args!("{cpu_us} µs per operation, {rate:.0} operations per core-second"),
            )?;
        }
        if let Some(cpu_us) = self.client_cpu_us_per_op {
            write_line("Client CPU", format_args!("{cpu_us} µs per operation"))?;
        }
        write_line("Socket writes", format_args!("{}", self.socket_writes))?;
        write_line("Errors", format_args!("{}", figures.errors))?;
        if let Some(example) = &self.error_example {
            write_line("", format_args!("{:?}; the first: {example}", self.errors_by_code))?;
        }
        write!(formatter, "{:<14}{}", "Violations", self.violations)?;
        let mut details =
            self.findings.violation_examples.iter().chain(&self.findings.incomplete_checks);
        details.try_for_each(|detail| write!(formatter, "\n{:<14}{detail}", ""))
    }
}
