//! Finding the regions that should split, and keeping the directory's sizes current.
//!
//! Only an awake leader does this, from what was written since its last measurement. So no idle
//! region is ever visited, and a scan is paid for by a proportional amount of writes.

use std::time::Duration;

use torpor_proto::message::DataSummary;
use torpor_proto::placement::RegionStatistics;
use torpor_proto::{Epoch, Key, KeyRange, LogIndex, MonotonicTime, RegionId, Timestamp};

use crate::Counter;
use crate::engine::Engine;
use crate::region::{Command, Measurement, RegionState};
use crate::replica::Replica;
use crate::task::Job;
use crate::worker::Context;

/// The interval over which the write rate is taken.
const RATE_WINDOW: Duration = Duration::from_secs(5);
/// A lower write rate is not worth a report.
const MIN_REPORTED_RATE: u32 = 50;
/// How long a leader that has asked for a split waits before it measures again.
const SPLIT_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// What a deleted key is assumed to have freed, to decide whether to measure. It is high, so that a
/// region of large rows is measured when it is emptied. Only a region that goes idle pays for that.
const ASSUMED_ROW_BYTES: u64 = 16 << 10;
const MAX_SAMPLES: usize = 512;

pub(super) struct Sizing {
    is_measuring: bool,
    /// Set while a split is requested.
    next_measurement_at: Option<MonotonicTime>,
    reported_size_class: u32,
    window_start: (MonotonicTime, LogIndex),
}

/// Sizes within about an eighth of each other, or below 64 KiB, share a class.
fn get_size_class(size_bytes: u64) -> u32 {
    let units = size_bytes >> 16;
    let shift = units.checked_ilog2().unwrap_or(0).saturating_sub(3);
    8 * shift + (units >> shift) as u32
}

impl Sizing {
    pub fn new(state: &RegionState, applied_index: LogIndex, now: MonotonicTime) -> Self {
        Self {
            is_measuring: false,
            next_measurement_at: None,
            reported_size_class: get_size_class(state.get_estimated_bytes()),
            window_start: (now, applied_index),
        }
    }

    pub fn is_idle(&self) -> bool {
        !self.is_measuring && self.next_measurement_at.is_none()
    }
}

/// Scans a region's newest versions.
#[derive(Debug)]
pub(crate) struct MeasureJob {
    region: RegionId,
    epoch: Epoch,
    range: KeyRange,
    summary: DataSummary,
    sample_bytes: u64,
}

#[derive(Debug)]
pub(crate) struct MeasureResult {
    pub region: RegionId,
    epoch: Epoch,
    measurement: Measurement,
    split_key: Option<Key>,
}

/// Returns the shortest key above `left` and not above `right`, so that keys with a common prefix
/// stay together.
fn get_separator<'a>(left: &[u8], right: &'a [u8]) -> &'a [u8] {
    let common_length = left.iter().zip(right).take_while(|(a, b)| a == b).count();
    &right[..=common_length]
}

/// Returns the shortest of the middle separators, which divide the region into equal weights.
fn choose_separator(separators: &[Key]) -> Option<Key> {
    let (count, middle) = (separators.len(), separators.len() / 2);
    let candidates = separators.iter().enumerate().take(count * 5 / 8 + 1).skip(count * 3 / 8);
    let best = candidates.min_by_key(|(index, key)| (key.len(), index.abs_diff(middle)));
    best.map(|(_, key)| key.clone())
}

impl MeasureJob {
    pub fn run(self, engine: &dyn Engine) -> MeasureResult {
        let (mut measured_bytes, mut previous_key) = (0, None::<Key>);
        // The shortest separator in each stretch of `sample_bytes`.
        let mut separators: Vec<(u64, Key)> = Vec::new();
        engine.scan(&self.range, Timestamp::MAX, false, &mut |key, version| {
            let Some(value) = version.value else { return true };
            if let Some(previous_key) = &previous_key {
                let stretch = measured_bytes / self.sample_bytes;
                let separator = get_separator(previous_key, &key);
                separators.pop_if(|last| last.0 == stretch && separator.len() < last.1.len());
                if separators.last().is_none_or(|last| last.0 != stretch) {
                    separators.push((stretch, Key::copy_from_slice(separator)));
                }
            }
            measured_bytes += (key.len() + value.len()) as u64;
            previous_key = Some(key);
            true
        });
        let separators: Vec<_> = separators.into_iter().map(|(_, key)| key).collect();
        let DataSummary { written_bytes, deleted_key_count, .. } = self.summary;
        MeasureResult {
            region: self.region,
            epoch: self.epoch,
            measurement: Measurement { measured_bytes, written_bytes, deleted_key_count },
            split_key: choose_separator(&separators),
        }
    }
}

impl Replica {
    fn get_sizing(&mut self) -> Option<&mut Sizing> {
        Some(&mut self.get_administration()?.sizing)
    }

    /// A measurement's entry restarts the hibernation delay, so it does not wait for that delay too.
    fn is_going_idle(&self, context: &Context) -> bool {
        let delay = context.env.config.tuning.hibernation_delay / 4;
        self.get_awake().is_some_and(|awake| context.env.now - awake.last_active_at >= delay)
    }

    fn needs_measurement(&self, context: &Context) -> bool {
        let (summary, tuning) = (&self.state.summary, &context.env.config.tuning);
        let estimated_bytes = self.state.get_estimated_bytes();
        let changed_bytes = summary.written_bytes + ASSUMED_ROW_BYTES * summary.deleted_key_count;
        let may_be_too_large =
            estimated_bytes > tuning.split_bytes && summary.written_bytes > tuning.split_bytes / 8;
        // A region that goes idle may have become small enough to merge.
        let is_going_idle = self.is_going_idle(context);
        let is_estimate_poor =
            estimated_bytes > tuning.split_bytes / 64 && 4 * changed_bytes > summary.measured_bytes;
        may_be_too_large || (is_going_idle && is_estimate_poor)
    }

    /// Once a round, on an awake leader.
    pub(super) fn check_size(&mut self, context: &mut Context) {
        let needs_measurement = self.needs_measurement(context);
        let size_bytes = self.state.get_estimated_bytes();
        let applied_index = self.get_applied().index;
        let is_going_idle = self.is_past_hibernation_delay(context);
        let Some(sizing) = self.get_sizing() else { return };
        sizing.next_measurement_at.take_if(|time| !needs_measurement || context.env.now >= *time);
        let should_measure = needs_measurement && sizing.is_idle();
        sizing.is_measuring |= should_measure;
        let (started_at, start_index) = sizing.window_start;
        let elapsed = context.env.now - started_at;
        if elapsed >= RATE_WINDOW || is_going_idle {
            let entry_count = (applied_index.0 - start_index.0) as f64;
            let write_rate = (entry_count / elapsed.max(RATE_WINDOW).as_secs_f64()) as u32;
            let size_class = get_size_class(size_bytes);
            sizing.window_start = (context.env.now, applied_index);
            if std::mem::replace(&mut sizing.reported_size_class, size_class) != size_class
                || write_rate >= MIN_REPORTED_RATE.min(context.env.config.tuning.split_write_rate)
            {
                let is_too_busy = write_rate > context.env.config.tuning.split_write_rate;
                let split_key = if is_too_busy { self.find_load_split_key() } else { None };
                self.send_report(
                    Some(RegionStatistics { size_bytes, write_rate, split_key }),
                    context,
                );
            }
        }
        if should_measure {
            context.output.counters.increment(Counter::Measurements);
            let job = MeasureJob {
                region: self.get_region_id(),
                epoch: self.state.descriptor.epoch,
                range: self.state.descriptor.range.clone(),
                summary: self.state.summary,
                sample_bytes: (context.env.config.tuning.split_bytes / MAX_SAMPLES as u64).max(1),
            };
            context.output.run_task(Job::Measure(job), context.env.now);
        }
    }

    /// Returns a key that divides the recent writes about evenly. One hot key has none.
    fn find_load_split_key(&self) -> Option<Key> {
        let mut keys = self.get_awake()?.recent_writes.sample_keys(MAX_SAMPLES);
        keys.sort_unstable();
        let middle_keys = &keys[keys.len() / 4..keys.len() * 3 / 4];
        let pairs = middle_keys.windows(2).filter(|pair| pair[0] != pair[1]);
        let separators = pairs.map(|pair| Key::copy_from_slice(get_separator(pair[0], pair[1])));
        choose_separator(&separators.collect::<Vec<_>>())
    }

    pub(crate) fn handle_measurement(&mut self, result: MeasureResult, context: &mut Context) {
        let MeasureResult { epoch, measurement, split_key, .. } = result;
        let is_current =
            self.state.has_range_of(epoch) && !self.state.is_frozen() && self.can_append();
        let is_going_idle = self.is_going_idle(context);
        let Some(sizing) = self.get_sizing() else { return };
        sizing.is_measuring = false;
        if !is_current {
            return;
        }
        let size_bytes = measurement.measured_bytes;
        // Without a `Measure` entry the region stays due, so a request that is lost is repeated.
        if size_bytes > context.env.config.tuning.split_bytes && split_key.is_some() {
            sizing.next_measurement_at = Some(context.env.now + SPLIT_REQUEST_TIMEOUT);
            self.send_report(
                Some(RegionStatistics { size_bytes, write_rate: 0, split_key }),
                context,
            );
        } else {
            // The next leader takes the size as reported, so the report cannot wait for hibernation.
            let size_class = get_size_class(size_bytes);
            if is_going_idle
                && std::mem::replace(&mut sizing.reported_size_class, size_class) != size_class
            {
                let statistics = RegionStatistics { size_bytes, write_rate: 0, split_key: None };
                self.send_report(Some(statistics), context);
            }
            self.append_command(&Command::Measure(measurement), context);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;
    use crate::engine::{MemoryEngine, WriteBatch};

    #[test]
    fn split_key_keeps_a_common_prefix_together() {
        let make_put = |index: u32| {
            let key = format!("shipment/{:03}/event/{:02}", index / 70, index % 70);
            Mutation::Put { key: key.into(), value: vec![0; 100].into() }
        };
        let mutations = (0..700).map(make_put).collect();
        let write = CommittedWrite::new(Timestamp(1), Default::default(), mutations);
        let engine = MemoryEngine::new();
        engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
        let (region, epoch, summary) = (RegionId(1), Epoch(1), DataSummary::default());
        let job =
            MeasureJob { region, epoch, range: KeyRange::default(), summary, sample_bytes: 1000 };
        let result = job.run(&engine);
        assert_eq!(result.measurement.measured_bytes, 700 * 121);
        assert_eq!(result.split_key.unwrap(), "shipment/005");
    }
}
