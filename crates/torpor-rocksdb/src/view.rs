//! Reads that combine the write buffers with the database.

use std::collections::BTreeMap;
use std::sync::Arc;

use torpor_engine::{CacheMiss, HistoryReader, Version};
use torpor_proto::txn::RetryRecord;
use torpor_proto::{KeyRange, RegionId, Timestamp};

use crate::buffer::WriteBuffer;
use crate::cursor::Cursor;
use crate::database::{CacheUse, Database, Family};
use crate::error::OrAbort;
use crate::filter::AtomicGcSafePoint;
use crate::format::{
    Bounds, REGION_SPACE, RETRY_SPACE, VERSION_SPACE, append_timestamp, decode_region_key,
    decode_retry_record, decode_version, encode_version_key, get_first_try_ms,
};
use crate::pack::{PackReader, get_bucket};
use crate::range_safe_points::SharedRangeSafePoints;
use crate::read_tracker::TrackedRead;
use crate::storage::Layers;

/// Holds every write that ended before its creation: a buffer leaves the layers only when all its
/// data is in the database. It can hold a version twice, and a newer layer can hold older versions.
pub struct View<'a> {
    pub layers: Arc<Layers>,
    pub database: &'a Database,
    pub gc_safe_point: &'a AtomicGcSafePoint,
    pub range_safe_points: &'a SharedRangeSafePoints,
    /// Set if the watchdog is to notice when a read through this view hangs.
    pub read: Option<TrackedRead<'a>>,
}

fn pick_newest(versions: impl IntoIterator<Item = Option<Version>>) -> Option<Version> {
    versions.into_iter().flatten().max_by_key(|version| version.commit_ts)
}

impl<'a> View<'a> {
    /// A read of many blocks calls it after each step.
    pub fn record_progress(&self) {
        self.read.iter().for_each(TrackedRead::record_progress);
    }

    pub fn iterate_buffers(&self) -> impl DoubleEndedIterator<Item = &WriteBuffer> {
        self.layers.buffers.iter().map(|buffer| &**buffer)
    }

    fn find_buffered_version(&self, buffer: &WriteBuffer, version_key: &[u8]) -> Option<Version> {
        let entry = buffer.find_version(version_key)?;
        let version = decode_version(entry.get_key(), entry.get_value());
        Some(version.or_abort(self.database.get_directory()))
    }

    /// Returns the first version at or above `version_key`, if it is of the same row.
    pub fn find_version(
        &self,
        version_key: &[u8],
        cache_use: CacheUse,
        cursor: &mut Option<Cursor<'a>>,
    ) -> Result<Option<Version>, CacheMiss> {
        let buffers = self.iterate_buffers();
        let buffered =
            pick_newest(buffers.map(|buffer| self.find_buffered_version(buffer, version_key)));
        if buffered
            .as_ref()
            .is_some_and(|version| version.commit_ts >= self.layers.summary.max_commit_ts)
        {
            return Ok(buffered);
        }
        Ok(pick_newest([buffered, self.database.find_version(version_key, cache_use, cursor)?]))
    }

    /// All keys share one iterator, and bypass the row cache, which has only newest versions.
    pub fn into_history_reader(self, read_ts: Timestamp) -> HistoryReader<'a> {
        let mut cursor = None;
        Box::new(move |key| {
            let version_key = encode_version_key(key, read_ts);
            self.find_version(&version_key, CacheUse::Bypass, &mut cursor)
                .expect("only a cached read can miss")
        })
    }

    pub fn has_buffered_row(&self, row_prefix: &[u8]) -> bool {
        let version_key = append_timestamp(row_prefix, Timestamp::MAX);
        self.iterate_buffers().any(|buffer| buffer.find_version(&version_key).is_some())
    }

    fn decode_record(&self, key: &[u8], value: &[u8]) -> RetryRecord {
        decode_retry_record(key, value).or_abort(self.database.get_directory())
    }

    /// Misses if no buffer has the record and the database may have it.
    pub fn find_buffered_retry_record(&self, key: &[u8]) -> Result<Option<RetryRecord>, CacheMiss> {
        let decode = |value: &[u8]| self.decode_record(key, value);
        match self.iterate_buffers().find_map(|buffer| buffer.find_value(key)).map(decode) {
            None if get_first_try_ms(key) <= self.layers.summary.max_first_try_ms => Err(CacheMiss),
            record => Ok(record),
        }
    }

    pub fn find_retry_record(&self, key: &[u8]) -> Option<RetryRecord> {
        self.find_buffered_retry_record(key).unwrap_or_else(|CacheMiss| {
            let bounds = Bounds { start: key.into(), end: [key, &[0]].concat().into() };
            let (bucket, mut record) = (get_bucket(get_first_try_ms(key)), None);
            let mut reader = PackReader::new(self.database, Family::RetryRecords, bucket..=bucket);
            while reader.get_group().is_some() {
                self.record_progress();
                reader
                    .read_group(&bounds, |_, value| record = Some(self.decode_record(key, value)));
            }
            record
        })
    }

    pub fn has_buffered_data(&self, range: &KeyRange) -> bool {
        let [versions, records] =
            [VERSION_SPACE, RETRY_SPACE].map(|it| Bounds::from_range(it, range));
        self.iterate_buffers()
            .any(|buffer| buffer.has_entry(&versions) || buffer.has_entry(&records))
    }

    pub fn has_flushed_data(&self, range: &KeyRange) -> bool {
        let [versions, records] =
            [VERSION_SPACE, RETRY_SPACE].map(|it| Bounds::from_range(it, range));
        let mut cursor =
            self.database.open_bulk_cursor(Family::Versions, &versions.start, &versions.end);
        cursor.iterator.seek_to_first();
        let mut has_data = cursor.get_entry().is_some();
        let first_bucket = get_bucket(self.gc_safe_point.get_point().first_try_ms);
        let buckets = first_bucket..=get_bucket(u64::MAX);
        let mut reader = PackReader::new(self.database, Family::RetryRecords, buckets);
        while !has_data && reader.get_group().is_some() {
            self.record_progress();
            reader.read_group(&records, |_, _| has_data = true);
        }
        has_data
    }

    pub fn visit_region_records(&self, visit: &mut dyn FnMut(RegionId, &[u8])) {
        let mut cursor =
            self.database.open_cursor(Family::Metadata, &[REGION_SPACE], &[REGION_SPACE + 1]);
        let mut buffered = BTreeMap::new();
        self.iterate_buffers()
            .rev()
            .for_each(|buffer| buffered.append(&mut buffer.copy_region_records()));
        let mut buffered = buffered.into_iter().peekable();
        cursor.iterator.seek_to_first();
        while let Some((key, flushed_record)) = cursor.get_entry() {
            let region = decode_region_key(key);
            while let Some((earlier, record)) = buffered.next_if(|(other, _)| *other < region) {
                visit(earlier, &record);
            }
            if buffered.peek().is_none_or(|(other, _)| *other != region) {
                visit(region, flushed_record);
            }
            cursor.iterator.next();
        }
        buffered.for_each(|(region, record)| visit(region, &record));
    }
}
