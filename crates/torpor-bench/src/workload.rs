//! Workload files. Every omitted field takes the value of the Remora mix.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use torpor_proto::limits::{MAX_READ_KEYS, MAX_VALUE_BYTES};

use crate::value::HEADER_BYTES;

const BUILT_IN_WORKLOADS: [(&str, &str); 2] = [
    ("remora", include_str!("../../../workloads/remora.toml")),
    ("simple", include_str!("../../../workloads/simple.toml")),
];

/// The highest `rate`, in operations per second.
pub const MAX_RATE: f64 = 1e7;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    /// Transactions plus reads per second.
    pub rate: f64,
    pub keys: Keys,
    pub values: Values,
    pub ranges: Ranges,
    pub transactions: Transactions,
    pub reads: Reads,
    pub drift: Option<Drift>,
    pub burst: Option<Burst>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keys {
    pub prefix: String,
    pub padding_bytes: usize,
}

/// Sizes are `min_bytes` plus an exponential variable, truncated at `max_bytes`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Values {
    pub min_bytes: usize,
    pub mean_bytes: usize,
    pub max_bytes: usize,
    pub compression_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ranges {
    /// Defaults to the cluster's region count, and at least 1,000.
    pub count: Option<u32>,
    pub hot_fraction: f64,
    pub min_hot_count: u32,
    /// The hot and the warm ranges together, as a fraction of all ranges.
    pub written_fraction: f64,
    /// The fraction of the hot ranges that hold accounts instead of shipments.
    pub account_fraction: f64,
    pub rows_per_hot_range: u32,
    pub rows_per_warm_range: u32,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Transactions {
    pub weight: f64,
    pub warm_fraction: f64,
    /// Zipf exponents; 0 is uniform.
    pub range_skew: f64,
    pub row_skew: f64,
    pub mix: TransactionMix,
}

/// Relative weights. A kind that the table omits has weight 0.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransactionMix {
    pub put: f64,
    pub append_event: f64,
    pub read_modify_write: f64,
    pub transfer: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reads {
    pub weight: f64,
    /// The Zipf exponent over all hot rows.
    pub skew: f64,
    pub scan_limit: u32,
    pub mix: ReadMix,
}

/// Relative weights. A kind that the table omits has weight 0.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadMix {
    pub hot_get: f64,
    pub uniform_get: f64,
    pub event_scan: f64,
}

/// The hot shipment ranges are a window that advances by `step` ranges every `interval`, through a
/// preloaded pool of `pool_factor` times as many ranges.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drift {
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    pub step: u32,
    pub pool_factor: u32,
}

/// The rate is multiplied by `factor` during the last `duration` of every `period`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    #[serde(with = "humantime_serde")]
    pub period: Duration,
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    pub factor: f64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            rate: 5500.0,
            keys: Keys::default(),
            values: Values::default(),
            ranges: Ranges::default(),
            transactions: Transactions::default(),
            reads: Reads::default(),
            drift: None,
            burst: None,
        }
    }
}

impl Default for Keys {
    fn default() -> Self {
        Self { prefix: "bench/".into(), padding_bytes: 0 }
    }
}

impl Default for Values {
    fn default() -> Self {
        Self { min_bytes: 100, mean_bytes: 256, max_bytes: 1000, compression_ratio: 2.0 }
    }
}

impl Default for Ranges {
    fn default() -> Self {
        Self {
            count: None,
            hot_fraction: 0.0015,
            min_hot_count: 30,
            written_fraction: 0.05,
            account_fraction: 0.1,
            rows_per_hot_range: 1000,
            rows_per_warm_range: 10,
        }
    }
}

impl Default for Transactions {
    fn default() -> Self {
        let mix = TransactionMix {
            put: 0.0,
            append_event: 70.0,
            read_modify_write: 20.0,
            transfer: 10.0,
        };
        Self { weight: 150.0, warm_fraction: 0.02, range_skew: 0.6, row_skew: 0.6, mix }
    }
}

impl Default for Reads {
    fn default() -> Self {
        let mix = ReadMix { hot_get: 80.0, uniform_get: 15.0, event_scan: 5.0 };
        Self { weight: 400.0, skew: 0.99, scan_limit: 10, mix }
    }
}

impl Workload {
    /// Loads the file at `path` or, if there is none, the built-in workload of that name.
    pub fn load(path: &Path) -> Result<Self> {
        let built_in = BUILT_IN_WORKLOADS.iter().find(|(name, _)| path == Path::new(name));
        let text = match built_in {
            Some((_, text)) if !path.is_file() => text.to_string(),
            _ => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read workload file {}", path.display()))?,
        };
        Self::parse(&text).with_context(|| format!("invalid workload file {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate()?;
        Ok(workload)
    }

    pub fn validate(&self) -> Result<()> {
        let Self { keys, values, ranges, transactions, reads, .. } = self;
        check_bounds("rate", self.rate, 0.001, MAX_RATE)?;
        check_bounds("length of keys.prefix", keys.prefix.len(), 1, 1000)?;
        check_bounds("keys.padding_bytes", keys.padding_bytes, 0, 3000)?;
        check_bounds("values.max_bytes", values.max_bytes, HEADER_BYTES, MAX_VALUE_BYTES)?;
        check_bounds("values.min_bytes", values.min_bytes, HEADER_BYTES, values.max_bytes)?;
        check_bounds("values.mean_bytes", values.mean_bytes, values.min_bytes, values.max_bytes)?;
        check_bounds("values.compression_ratio", values.compression_ratio, 1.0, 100.0)?;
        check_bounds("ranges.count", ranges.count.unwrap_or(1), 1, u32::MAX)?;
        check_bounds("ranges.min_hot_count", ranges.min_hot_count, 1, u32::MAX)?;
        check_bounds("ranges.rows_per_hot_range", ranges.rows_per_hot_range, 1, u32::MAX)?;
        check_bounds("ranges.rows_per_warm_range", ranges.rows_per_warm_range, 1, u32::MAX)?;
        check_bounds("ranges.hot_fraction", ranges.hot_fraction, 0.0, 1.0)?;
        check_bounds("ranges.written_fraction", ranges.written_fraction, 0.0, 1.0)?;
        check_bounds("ranges.account_fraction", ranges.account_fraction, 0.0, 0.9)?;
        check_bounds("transactions.warm_fraction", transactions.warm_fraction, 0.0, 1.0)?;
        check_bounds("transactions.range_skew", transactions.range_skew, 0.0, 10.0)?;
        check_bounds("transactions.row_skew", transactions.row_skew, 0.0, 10.0)?;
        check_bounds("reads.skew", reads.skew, 0.0, 10.0)?;
        check_bounds("reads.scan_limit", reads.scan_limit as usize, 1, MAX_READ_KEYS)?;
        check_weights(
            "transactions.weight and reads.weight",
            &[transactions.weight, reads.weight],
        )?;
        check_weights("transactions.mix", &transactions.mix.get_weights())?;
        check_weights("reads.mix", &reads.mix.get_weights())?;
        if let Some(drift) = &self.drift {
            ensure!(!drift.interval.is_zero(), "drift.interval is 0; it must be positive");
            check_bounds("drift.pool_factor", drift.pool_factor, 1, 1000)?;
        }
        if let Some(burst) = &self.burst {
            ensure!(!burst.period.is_zero(), "burst.period is 0; it must be positive");
            check_bounds("burst.duration", burst.duration, Duration::ZERO, burst.period)?;
            check_bounds("burst.factor", burst.factor, 1.0, 1000.0)?;
        }
        Ok(())
    }
}

impl TransactionMix {
    /// Returns the weights in field order.
    pub fn get_weights(&self) -> [f64; 4] {
        [self.put, self.append_event, self.read_modify_write, self.transfer]
    }
}

impl ReadMix {
    /// Returns the weights in field order.
    pub fn get_weights(&self) -> [f64; 3] {
        [self.hot_get, self.uniform_get, self.event_scan]
    }
}

fn check_bounds<T: PartialOrd + std::fmt::Debug>(
    name: &str,
    value: T,
    min: T,
    max: T,
) -> Result<()> {
    ensure!(
        min <= value && value <= max,
        "{name} is {value:?}; it must be from {min:?} to {max:?}"
    );
    Ok(())
}

fn check_weights(name: &str, weights: &[f64]) -> Result<()> {
    for weight in weights {
        check_bounds(&format!("a weight in {name}"), *weight, 0.0, 1e9)?;
    }
    ensure!(weights.iter().sum::<f64>() > 0.0, "every weight in {name} is 0; one must be positive");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remora_file_equals_the_defaults() {
        assert_eq!(Workload::load(Path::new("remora")).unwrap(), Workload::default());
    }

    #[test]
    fn mix_table_replaces_all_default_weights() {
        let workload = Workload::load(Path::new("simple")).unwrap();
        assert_eq!(workload.transactions.mix.get_weights(), [1.0, 0.0, 0.0, 0.0]);
    }

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let text = format!("\u{feff}{}", BUILT_IN_WORKLOADS[0].1.replace('\n', "\r\n"));
        assert_eq!(Workload::parse(&text).unwrap(), Workload::default());
    }

    #[test]
    fn invalid_field_is_named_in_the_error() {
        for (text, expected) in [
            ("sede = 1", "unknown field `sede`"),
            ("[reads]\nmix = { scan = 1 }", "unknown field `scan`"),
            ("rate = nan", "rate is NaN"),
            ("[values]\nmin_bytes = 10", "values.min_bytes is 10"),
            ("[reads]\nmix = {}", "reads.mix"),
            ("[burst]\nperiod = '1s'\nduration = '2s'\nfactor = 2", "burst.duration is 2s"),
        ] {
            let message = Workload::parse(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
