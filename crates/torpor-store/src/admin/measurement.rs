//! The task that measures a region, and finds a key at which it can split.

use bytes::Bytes;
use torpor_engine::Engine;
use torpor_proto::measured_size::MeasuredSize;
use torpor_proto::message::DataSummary;
use torpor_proto::txn::Mutation;
use torpor_proto::{Epoch, Key, KeyRange, RegionId, Timestamp};

use super::deleted_rows::{DeletedRows, measure_deleted_rows};
use super::history_expiry::get_collected_ts;
use crate::region::Measurement;

/// What a deleted key is assumed to have freed, to decide whether to measure. It is high, so that a
/// region of large rows is measured when it is emptied. Only a region that goes idle pays for that.
/// Rows that were larger still are counted as history.
pub(super) const ASSUMED_ROW_BYTES: u64 = 16 << 10;
const CHUNK_BYTES: usize = 1 << 20;

/// Scans a region's retained versions.
#[derive(Debug)]
pub(crate) struct MeasureJob {
    pub(super) region: RegionId,
    pub(super) epoch: Epoch,
    pub(super) range: KeyRange,
    pub(super) summary: DataSummary,
    pub(super) sample_bytes: u64,
    /// If set, it looks up the rows that were deleted from here on instead, while they are retained.
    pub(super) first_delete_ts: Option<Timestamp>,
    /// The estimate may already lack those rows, so the lookup only decides whether to scan.
    pub(super) is_inherited: bool,
}

#[derive(Debug)]
pub(crate) struct MeasureResult {
    pub region: RegionId,
    pub(super) epoch: Epoch,
    /// `None` if the estimate needs no correction.
    pub(super) measurement: Option<Measurement>,
    pub(super) split_key: Option<Key>,
}

/// Returns the shortest key above `left` and not above `right`, so that keys with a common prefix
/// stay together.
pub(super) fn get_separator<'a>(left: &[u8], right: &'a [u8]) -> &'a [u8] {
    let common_length = left.iter().zip(right).take_while(|(a, b)| a == b).count();
    &right[..=common_length]
}

/// `separators` ascend, each with the weight before it. Returns the shortest of those that divide
/// `total_weight` about evenly, or else the one that comes closest.
pub(super) fn choose_separator(separators: &[(u64, Key)], total_weight: u64) -> Option<Key> {
    let rank = |(weight, key): &&(u64, Key)| {
        let distance = weight.abs_diff(total_weight / 2);
        (distance.max(total_weight / 8), key.len(), distance)
    };
    separators.iter().min_by_key(rank).map(|(_, key)| key.clone())
}

/// Adds up versions that arrive by key, and then newest first.
#[derive(Default)]
struct SizeCounter {
    sample_bytes: u64,
    live_bytes: u64,
    history_bytes: u64,
    /// The highest timestamp at which a version became history.
    history_end_ts: Timestamp,
    previous_version: Option<(Key, Timestamp)>,
    /// The shortest separator in each stretch of `sample_bytes`, with the bytes before it.
    separators: Vec<(u64, Key)>,
}

impl SizeCounter {
    /// `history_ts` is the GC safe point of the version's key.
    fn add_version(&mut self, mutation: &Mutation, commit_ts: Timestamp, history_ts: Timestamp) {
        let (key, value) = (mutation.key(), mutation.value());
        let mut end_ts = value.is_none().then_some(commit_ts);
        match self.previous_version.replace((key.clone(), commit_ts)) {
            Some((previous_key, newer_ts)) if previous_key == key => end_ts = Some(newer_ts),
            Some((previous_key, _)) => self.add_separator(get_separator(&previous_key, key)),
            None => {}
        }
        let version_bytes = (key.len() + value.map_or(0, |value| value.len())) as u64;
        match end_ts {
            None => self.live_bytes += version_bytes,
            Some(end_ts) if end_ts > history_ts => {
                self.history_bytes += version_bytes;
                self.history_end_ts = self.history_end_ts.max(end_ts);
            }
            Some(_) => {}
        }
    }

    fn add_separator(&mut self, separator: &[u8]) {
        let (offset, sample_bytes) = (self.live_bytes + self.history_bytes, self.sample_bytes);
        let is_in_stretch = |last: &(u64, Key)| last.0 / sample_bytes == offset / sample_bytes;
        self.separators.pop_if(|last| is_in_stretch(last) && separator.len() < last.1.len());
        if !self.separators.last().is_some_and(is_in_stretch) {
            self.separators.push((offset, Key::copy_from_slice(separator)));
        }
    }
}

impl MeasureJob {
    pub fn run(self, engine: &dyn Engine) -> MeasureResult {
        let deleted_rows = self.first_delete_ts.and_then(|first_ts| {
            let (from_ts, to_ts) = (first_ts.previous(), self.summary.newest_delete_ts);
            measure_deleted_rows(engine, &self.range, from_ts, to_ts)
        });
        let (measurement, split_key) = match deleted_rows {
            Some(rows) if self.is_inherited && rows.are_large() => self.scan_versions(engine),
            Some(rows) => (self.count_large_rows(rows, engine), None),
            None => self.scan_versions(engine),
        };
        MeasureResult { region: self.region, epoch: self.epoch, measurement, split_key }
    }

    fn count_large_rows(&self, rows: DeletedRows, engine: &dyn Engine) -> Option<Measurement> {
        let DataSummary { measured, newest_commit_ts, .. } = self.summary;
        let live_bytes = measured.get_live_bytes();
        let history_bytes =
            measured.get_history_bytes(get_collected_ts(engine, &self.range)) + rows.byte_count;
        rows.are_large().then(|| Measurement {
            measured: MeasuredSize::new(
                live_bytes.saturating_sub(rows.byte_count),
                history_bytes,
                newest_commit_ts,
            ),
            written_bytes: rows.byte_count.saturating_sub(live_bytes),
            deleted_key_count: rows.key_count,
        })
    }

    /// Counts what a move would transfer. Also returns a key at which the region can split.
    fn scan_versions(&self, engine: &dyn Engine) -> (Option<Measurement>, Option<Key>) {
        let history_ts = engine.get_gc_safe_point().history_ts;
        let range_safe_points = engine.get_range_safe_points_above(history_ts).unwrap_or_default();
        let mut counter = SizeCounter { sample_bytes: self.sample_bytes, ..SizeCounter::default() };
        let mut position = Some(Bytes::new());
        while let Some(cursor) = position {
            let chunk = engine
                .export_chunk(&self.range, Timestamp::ZERO, Timestamp::MAX, &cursor, CHUNK_BYTES)
                .expect("the engine accepts its own cursor");
            for write in &chunk.writes {
                for mutation in &write.mutations {
                    let point_ts = history_ts.max(range_safe_points.get_key_ts(mutation.key()));
                    counter.add_version(mutation, write.commit_ts, point_ts);
                }
            }
            position = chunk.next_cursor;
        }
        let SizeCounter { live_bytes, history_bytes, history_end_ts, separators, .. } = counter;
        let measurement = Measurement {
            measured: MeasuredSize::new(live_bytes, history_bytes, history_end_ts),
            written_bytes: self.summary.written_bytes.into(),
            deleted_key_count: self.summary.deleted_key_count.into(),
        };
        (Some(measurement), choose_separator(&separators, live_bytes + history_bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_proto::placement::GcSafePoint;
    use torpor_proto::txn::CommittedWrite;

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
            is_inherited: false,
        };
        let result = job.run(&engine);
        assert_eq!(result.measurement.unwrap().measured.get_live_bytes(), 700 * 121);
        assert_eq!(result.split_key.unwrap(), "shipment/005");
    }

    #[test]
    fn retained_history_counts_toward_the_size_and_the_split_key() {
        let engine = MemoryEngine::new();
        let get_ts = |second: u64| Timestamp::from_physical_ms(1000 * second);
        // Ten rows of 100 bytes, of which the last two have 21 versions.
        for second in 1..=21 {
            let create_put =
                |byte| Mutation::Put { key: vec![byte].into(), value: vec![0; 99].into() };
            let mutations =
                (if second == 1 { b'a' } else { b'i' }..=b'j').map(create_put).collect();
            let write = CommittedWrite::new(get_ts(second), Default::default(), mutations);
            engine.write(WriteBatch { writes: vec![Arc::new(write)], ..WriteBatch::default() });
        }
        for (point_second, history_bytes, split_key) in
            [(0, 4000, "j"), (19, 400, "h"), (21, 0, "f")]
        {
            let history_ts = get_ts(point_second);
            engine.raise_gc_safe_point(GcSafePoint { history_ts, first_try_ms: 0 });
            let (region, epoch, range, summary) = Default::default();
            let job = MeasureJob {
                region,
                epoch,
                range,
                summary,
                sample_bytes: 1,
                first_delete_ts: None,
                is_inherited: false,
            };
            let result = job.run(&engine);
            let expected = MeasuredSize::new(1000, history_bytes, get_ts(21));
            assert_eq!(result.measurement.unwrap().measured, expected);
            assert_eq!(result.split_key.unwrap(), split_key);
        }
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
                measured: MeasuredSize::new(5 * ROW_BYTES, 0, Timestamp::ZERO),
                ..DataSummary::default()
            };
            let (region, epoch, range) = (RegionId(1), Epoch(1), KeyRange::default());
            let first_delete_ts = Some(Timestamp(first_delete_ts));
            let job = MeasureJob {
                region,
                epoch,
                range,
                summary,
                sample_bytes: 1,
                first_delete_ts,
                is_inherited: false,
            };
            job.run(&engine).measurement.map(|measurement| measurement.measured.get_live_bytes())
        };
        assert_eq!([2, 3].map(measure_from), [Some(4 * ROW_BYTES - 10), None]);
        engine.raise_gc_safe_point(GcSafePoint { history_ts: Timestamp(2), first_try_ms: 0 });
        assert_eq!(measure_from(2), Some(ROW_BYTES));
    }
}
