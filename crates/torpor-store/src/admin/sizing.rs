//! Finding the regions that should split, and keeping the directory's sizes current.
//!
//! Only an awake leader does this, from what was written since its last measurement. So no idle
//! region is ever visited, and a scan is paid for by a proportional amount of writes.

use std::time::Duration;

use torpor_proto::placement::RegionStatistics;
use torpor_proto::{Key, LogIndex, MonotonicTime, Timestamp};

use super::history_expiry::get_collected_ts;
use super::measurement::{
    ASSUMED_ROW_BYTES, MeasureJob, MeasureResult, choose_separator, get_separator,
};
use crate::Counter;
use crate::region::{Command, RegionState};
use crate::replica::Replica;
use crate::task::Job;
use crate::worker::Context;

/// The interval over which the write rate is taken.
const RATE_WINDOW: Duration = Duration::from_secs(5);
/// A lower write rate is not worth a report.
const MIN_REPORTED_RATE: u32 = 50;
/// How long a leader that has asked for a split waits before it measures again.
const SPLIT_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SAMPLES: usize = 512;

pub(super) struct Sizing {
    is_measuring: bool,
    /// Set while a split is requested.
    next_measurement_at: Option<MonotonicTime>,
    /// Of the size with expired history, whose end has its own report.
    reported_size_class: u32,
    window_start: (MonotonicTime, LogIndex),
    /// The oldest deletion that this leader has applied since its latest measurement began.
    first_delete_ts: Option<Timestamp>,
    /// Some deletions precede `first_delete_ts`, and may or may not have been looked up.
    has_inherited_deletions: bool,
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
            reported_size_class: get_size_class(state.get_estimated_bytes(Timestamp::ZERO)),
            window_start: (now, applied_index),
            first_delete_ts: None,
            has_inherited_deletions: false,
        }
    }

    pub fn is_idle(&self) -> bool {
        !self.is_measuring && self.next_measurement_at.is_none()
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

    pub(super) fn request_inherited_lookup(&mut self) {
        self.record_deletion(self.get_inherited_delete_ts());
        if let Some(sizing) = self.get_sizing() {
            sizing.has_inherited_deletions = true;
        }
    }

    /// A measurement's entry restarts the hibernation delay, so it does not wait for that delay too.
    fn is_going_idle(&self, context: &Context) -> bool {
        let delay = context.env.config.tuning.hibernation_delay / 4;
        self.get_awake().is_some_and(|awake| context.env.now - awake.last_active_at >= delay)
    }

    pub(super) fn get_retained_bytes(&self, context: &Context) -> u64 {
        let mut history_ts = context.env.engine.get_gc_safe_point().history_ts;
        // Most regions have no such history, and so take no lock for the range safe points.
        if self.state.summary.measured.get_history_bytes(history_ts) > 0 {
            history_ts = get_collected_ts(&context.env.engine, &self.state.descriptor.range);
        }
        self.state.get_estimated_bytes(history_ts)
    }

    pub(super) fn is_size_significant(&self, context: &Context) -> bool {
        self.get_retained_bytes(context) > context.env.config.tuning.split_bytes / 64
    }

    /// A region that goes idle may have become small enough to merge.
    fn needs_accurate_size(&self, context: &Context) -> bool {
        self.is_size_significant(context) && self.is_going_idle(context)
    }

    fn needs_measurement(&self, context: &Context) -> bool {
        let (summary, tuning) = (&self.state.summary, &context.env.config.tuning);
        let estimated_bytes = self.get_retained_bytes(context);
        let changed_bytes = u64::from(summary.written_bytes)
            + ASSUMED_ROW_BYTES * u64::from(summary.deleted_key_count);
        let (live_bytes, measured_bytes) =
            (summary.measured.get_live_bytes(), estimated_bytes - u64::from(summary.written_bytes));
        // One row's history can exceed `split_bytes` many times.
        let may_be_too_large = estimated_bytes > tuning.split_bytes
            && u64::from(summary.written_bytes) > tuning.split_bytes.max(measured_bytes) / 8;
        // History weighs less, since unmeasured writes still count after it has expired.
        let is_estimate_poor = changed_bytes > live_bytes / 4 + (measured_bytes - live_bytes) / 16;
        may_be_too_large || (is_estimate_poor && self.needs_accurate_size(context))
    }

    /// Once a round, on an awake leader.
    pub(super) fn check_size(&mut self, context: &mut Context) {
        let needs_measurement = self.needs_measurement(context);
        let needs_accurate_size = self.needs_accurate_size(context);
        let size_bytes = self.get_retained_bytes(context);
        let size_class = get_size_class(self.state.get_estimated_bytes(Timestamp::ZERO));
        let applied_index = self.get_applied().index;
        let is_going_idle = self.is_past_hibernation_delay(context);
        let Some(sizing) = self.get_sizing() else { return };
        sizing.next_measurement_at.take_if(|time| !needs_measurement || context.env.now >= *time);
        let needs_lookup = needs_accurate_size && sizing.first_delete_ts.is_some();
        let should_measure = (needs_measurement || needs_lookup) && sizing.is_idle();
        let first_delete_ts = sizing.first_delete_ts.take_if(|_| should_measure);
        let is_inherited = should_measure && std::mem::take(&mut sizing.has_inherited_deletions);
        sizing.is_measuring |= should_measure;
        let (started_at, start_index) = sizing.window_start;
        let elapsed = context.env.now - started_at;
        if elapsed >= RATE_WINDOW || is_going_idle {
            let entry_count = (applied_index.0 - start_index.0) as f64;
            let write_rate = (entry_count / elapsed.max(RATE_WINDOW).as_secs_f64()) as u32;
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
                is_inherited,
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
        let separators = Vec::from_iter((0..).zip(separators));
        choose_separator(&separators, separators.len() as u64)
    }

    pub(crate) fn handle_measurement(&mut self, result: MeasureResult, context: &mut Context) {
        let MeasureResult { epoch, measurement, split_key, .. } = result;
        let is_current =
            self.state.has_range_of(epoch) && !self.state.is_frozen() && self.can_append();
        let is_going_idle = self.is_going_idle(context);
        let written_bytes = u64::from(self.state.summary.written_bytes);
        let Some(sizing) = self.get_sizing() else { return };
        sizing.is_measuring = false;
        let Some(measurement) = measurement else { return };
        if !is_current {
            // A transfer or a change may fail, and leave this leader with the same deletions.
            return self.inherit_deletions(context);
        }
        let size_bytes = measurement.measured.get_live_bytes()
            + measurement.measured.get_history_bytes(Timestamp::ZERO);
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
