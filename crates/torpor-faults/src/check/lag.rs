//! Measures each key's resolved lag at the monitors, against the recorder's clock.
//!
//! The lag peaks just before an advance, so it is measured there. After an exemption, it counts
//! from the end of the exemption.

use std::collections::HashMap;
use std::time::Duration;

use super::{Checker, Report};
use crate::frontier::KeyFrontier;
use crate::history::{Event, FeedEvent, Record, Timestamp};
use crate::record::MONITOR_PREFIX;

struct Monitor<'a> {
    frontier: KeyFrontier<'a>,
    key_resolved_ts: Vec<Timestamp>,
}

pub fn check_lag(
    records: &[Record],
    keys: &[String],
    limit: Option<Duration>,
    report: &mut Report,
) {
    let mut monitors: HashMap<&str, Monitor> = HashMap::new();
    // `u64::MAX` while the key is exempt.
    let mut exemption_ends_us = vec![records[0].time_us; keys.len()];
    let mut fault = "no recorded fault";
    for Record { time_us, event } in records {
        // Each sample is a monitor, a key index and the resolved timestamp that it had until now.
        let mut samples: Vec<(&str, usize, Timestamp)> = Vec::new();
        match event {
            Event::Feed { consumer, event } if consumer.starts_with(MONITOR_PREFIX) => {
                let monitor = monitors.entry(consumer).or_insert_with(|| Monitor {
                    frontier: KeyFrontier::new(keys),
                    key_resolved_ts: vec![Timestamp::ZERO; keys.len()],
                });
                let mut updates = monitor.frontier.apply_event(event);
                if let FeedEvent::Resolved(ts) = event {
                    updates.extend((0..keys.len()).map(|index| (index, *ts)));
                }
                for (index, ts) in updates {
                    let resolved_ts = &mut monitor.key_resolved_ts[index];
                    samples.push((consumer, index, *resolved_ts));
                    *resolved_ts = ts.max(*resolved_ts);
                }
            }
            Event::Fault(_) | Event::LagExemptionBegin { .. } | Event::End { .. } => {
                for (name, monitor) in &monitors {
                    let timestamps = monitor.key_resolved_ts.iter().enumerate();
                    samples.extend(timestamps.map(|(index, ts)| (*name, index, *ts)));
                }
            }
            _ => {}
        }
        let lags = samples.into_iter().map(|(name, index, ts)| {
            let since_us = exemption_ends_us[index].max(ts.physical_ms() * 1000);
            (Duration::from_micros(time_us.saturating_sub(since_us)), name, &keys[index])
        });
        if let Some((lag, name, key)) = lags.max() {
            let max_lag = report.max_lags.entry(fault.into()).or_default();
            *max_lag = lag.max(*max_lag);
            if limit.is_some_and(|limit| lag > limit) {
                let message =
                    format!("{key} lags by {lag:?} at {name}, at {time_us} us, in {fault}");
                report.add_violation(Checker::Lag, message);
            }
        }
        match event {
            Event::Fault(name) => fault = name,
            Event::LagExemptionBegin { keys: exempt_keys } => {
                let indexes = exempt_keys.iter().filter_map(|key| keys.binary_search(key).ok());
                indexes.for_each(|index| exemption_ends_us[index] = u64::MAX);
            }
            Event::LagExemptionEnd => {
                exemption_ends_us.iter_mut().for_each(|end_us| *end_us = (*end_us).min(*time_us));
            }
            _ => {}
        }
    }
}
