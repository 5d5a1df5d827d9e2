//! Finding the regions that should split, and keeping the directory's sizes current.
//!
//! Only an awake leader does this, from what was written since its last measurement. So no idle
//! region is ever visited, and a scan is paid for by a proportional amount of writes.

use std::time::Duration;

use torpor_proto::message::DataSummary;
use torpor_proto::placement::RegionStatistics;
use torpor_proto::{Epoch, Key, KeyRange, LogIndex, MonotonicTime, RegionId, Timestamp};

use super::deleted_rows::{DeletedRows, measure_deleted_rows};
use crate::Counter;
use crate::region::{Command, Measurement, RegionState};
use crate::replica::Replica;
use crate::task::Job;
use crate::worker::Context;
use torpor_engine::Engine;

/// The interval over which the write rate is taken.
const RATE_WINDOW: Duration = Duration::from_secs(5);
/// A lower write rate is not worth a report.
const MIN_REPORTED_RATE: u32 = 50;
/// How long a leader that has asked for a split waits before it measures again.
const SPLIT_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// What a deleted key is assumed to have freed, to decide whether to measure. It is high, so that a
/// region of large rows is measured when it is emptied. Only a region that goes idle pays for that.
/// Rows that were larger still are subtracted from its size.
const ASSUMED_ROW_BYTES: u64 = 16 << 10;
const MAX_SAMPLES: usize = 512;

pub(super) struct Sizing {
    is_measuring: bool,
    /// Set while a split is requested.
    next_measurement_at: Option<MonotonicTime>,
    reported_size_class: u32,
    window_start: (MonotonicTime, LogIndex),
    /// The oldest deletion that this leader has applied since its latest measurement began.
    first_delete_ts: Option<Timestamp>,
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
            first_delete_ts: None,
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
    /// If set, it looks up the rows that were deleted from here on instead, while they are retained.
    first_delete_ts: Option<Timestamp>,
}

#[derive(Debug)]
pub(crate) struct MeasureResult {
    pub region: RegionId,
    epoch: Epoch,
    /// `None` if the estimate needs no correction.
    measurement: Option<Measurement>,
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
        let deleted_rows = self.first_delete_ts.and_then(|first_ts| {
            let (from_ts, to_ts) = (first_ts.previous(), self.summary.newest_delete_ts);
            measure_deleted_rows(engine, &self.range, from_ts, to_ts)
        });
        let (measurement, split_key) = match deleted_rows {
            Some(rows) => (self.subtract_large_rows(rows), None),
            None => self.scan_rows(engine),
        };
        MeasureResult { region: self.region, epoch: self.epoch, measurement, split_key }
    }

    fn subtract_large_rows(&self, rows: DeletedRows) -> Option<Measurement> {
        (rows.byte_count > ASSUMED_ROW_BYTES * rows.key_count).then(|| Measurement {
            measured_bytes: self.summary.measured_bytes.saturating_sub(rows.byte_count),
            written_bytes: rows.byte_count.saturating_sub(self.summary.measured_bytes),
            deleted_key_count: rows.key_count,
        })
    }

    /// Also returns a key at which the region can split.
    fn scan_rows(&self, engine: &dyn Engine) -> (Option<Measurement>, Option<Key>) {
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
        let measurement = Measurement { measured_bytes, written_bytes, deleted_key_count };
        (Some(measurement), choose_separator(&separators))
    }
}

impl Replica {
    fn get_sizing(&mut self) -> Option<&mut Sizing> {
        Some(&mut self.get_administration()?.sizing)
    }

    pub(crate) fn record_deletion(&mut self, commit_ts: Timestamp) {
        if let Some(sizing) = self.get_sizing() {
            sizing.first_delete_ts =
                Some(commit_ts.min(sizing.first_delete_ts.unwrap_or(commit_ts)));
        }
    }

    /// A measurement's entry restarts the hibernation delay, so it does not wait for that delay too.
    fn is_going_idle(&self, context: &Context) -> bool {
        let delay = context.env.config.tuning.hibernation_delay / 4;
        self.get_awake().is_some_and(|awake| context.env.now - awake.last_active_at >= delay)
    }

    /// A region that goes idle may have become small enough to merge.
    fn needs_accurate_size(&self, context: &Context) -> bool {
        self.state.get_estimated_bytes() > context.env.config.tuning.split_bytes / 64
            && self.is_going_idle(context)
    }

    fn needs_measurement(&self, context: &Context) -> bool {
        let (summary, tuning) = (&self.state.summary, &context.env.config.tuning);
        let estimated_bytes = self.state.get_estimated_bytes();
        let changed_bytes = summary.written_bytes + ASSUMED_ROW_BYTES * summary.deleted_key_count;
        let may_be_too_large =
            estimated_bytes > tuning.split_bytes && summary.written_bytes > tuning.split_bytes / 8;
        let is_estimate_poor = 4 * changed_bytes > summary.measured_bytes;
        may_be_too_large || (is_estimate_poor && self.needs_accurate_size(context))
    }

    /// Once a round, on an awake leader.
    pub(super) fn check_size(&mut self, context: &mut Context) {
        let needs_measurement = self.needs_measurement(context);
        let needs_accurate_size = self.needs_accurate_size(context);
        let size_bytes = self.state.get_estimated_bytes();
        let applied_index = self.get_applied().index;
        let is_going_idle = self.is_past_hibernation_delay(context);
        let Some(sizing) = self.get_sizing() else { return };
        sizing.next_measurement_at.take_if(|time| !needs_measurement || context.env.now >= *time);
        let needs_lookup = needs_accurate_size && sizing.first_delete_ts.is_some();
        let should_measure = (needs_measurement || needs_lookup) && sizing.is_idle();
        let first_delete_ts = sizing.first_delete_ts.take_if(|_| should_measure);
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
                first_delete_ts: first_delete_ts.filter(|_| !needs_measurement),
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
        let written_bytes = self.state.summary.written_bytes;
        let Some(sizing) = self.get_sizing() else { return };
        sizing.is_measuring = false;
        let Some(measurement) = measurement.filter(|_| is_current) else { return };
        let size_bytes = measurement.measured_bytes;
        // Without a `Measure` entry the region stays due, so a request that is lost is repeated.
        if size_bytes > context.env.config.tuning.split_bytes && split_key.is_some() {
            sizing.next_measurement_at = Some(context.env.now + SPLIT_REQUEST_TIMEOUT);
            self.send_report(
                Some(RegionStatistics { size_bytes, write_rate: 0, split_key }),
                context,
            );
        } else {
            let size_bytes = size_bytes + written_bytes.saturating_sub(measurement.written_bytes);
            // The next leader takes the size as reported, so the report cannot wait for hibernation.
            // An unchanged size is reported too, since a split may have halved the directory's.
            if is_going_idle {
                sizing.reported_size_class = get_size_class(size_bytes);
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

    use torpor_proto::placement::CollectionPoint;
    use torpor_proto::txn::{CommittedWrite, Mutation};

    use super::*;
    use torpor_engine::{MemoryEngine, WriteBatch};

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
        let job = MeasureJob {
            region,
            epoch,
            range: KeyRange::default(),
            summary,
            sample_bytes: 1000,
            first_delete_ts: None,
        };
        let result = job.run(&engine);
        assert_eq!(result.measurement.unwrap().measured_bytes, 700 * 121);
        assert_eq!(result.split_key.unwrap(), "shipment/005");
    }

    #[test]
    fn large_deleted_rows_are_subtracted_or_else_the_region_is_scanned() {
        const ROW_BYTES: u64 = 100_000;
        let engine = MemoryEngine::new();
        let create_put = |key: &'static str, row_bytes| Mutation::Put {
            key: key.into(),
            value: vec![0; row_bytes as usize - 1].into(),
        };
        let puts =
            vec![create_put("a", ROW_BYTES), create_put("b", ROW_BYTES), create_put("c", 10)];
        let deletions = ["a", "c"].map(|key| vec![Mutation::Delete { key: key.into() }]);
        for (commit_ts, mutations) in (1..).zip([puts].into_iter().chain(deletions)) {
            let write = CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations);
            engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
        }
        let measure_from = |first_delete_ts| {
            let summary = DataSummary {
                newest_delete_ts: Timestamp(3),
                measured_bytes: 5 * ROW_BYTES,
                ..DataSummary::default()
            };
            let (region, epoch, range) = (RegionId(1), Epoch(1), KeyRange::default());
            let first_delete_ts = Some(Timestamp(first_delete_ts));
            let job =
                MeasureJob { region, epoch, range, summary, sample_bytes: 1, first_delete_ts };
            job.run(&engine).measurement.map(|measurement| measurement.measured_bytes)
        };
        assert_eq!([2, 3].map(measure_from), [Some(4 * ROW_BYTES - 10), None]);
        engine
            .raise_collection_point(CollectionPoint { history_ts: Timestamp(2), first_try_ms: 0 });
        assert_eq!(measure_from(2), Some(ROW_BYTES));
    }
}
