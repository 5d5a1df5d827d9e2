//! The export of a key range for a snapshot: retry records by bucket and key, then versions by key.
//!
//! The position is the first engine key not yet returned. It does not depend on which layer holds
//! the data, so it stays valid across flushes and restarts. Behind a deletion of the same row, it
//! is `AFTER_DELETION`, that deletion's timestamp, and the engine key.

mod indexed;

use std::cmp::Ordering;
use std::mem;

use bytes::Bytes;
use itertools::Itertools;
use torpor_proto::message::DataChunk;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::txn::{CommittedWrite, RetryKey, RetryRecord};
use torpor_proto::{KeyRange, Timestamp};

use crate::cursor::Cursor;
use crate::database::{CacheUse, Family};
use crate::error::OrAbort;
use crate::first_entries::FirstEntries;
use crate::format::{
    Bounds, EngineKey, RETRY_SPACE, TIMESTAMP_BYTES, VERSION_SPACE, append_timestamp,
    decode_retry_record, decode_user_key, decode_write, encode_retry_key, get_commit_ts,
    get_first_try_ms, get_row_end, get_row_prefix,
};
use crate::pack::{PackReader, get_bucket, get_bucket_end_ms};
use crate::range_safe_points::VersionPoints;
use crate::view::View;

const AFTER_DELETION: u8 = b'd';
/// A chunk is read again if the GC safe point has risen meanwhile. So it ends once it has read this
/// much beyond its size, at the next row or bucket.
const MAX_SKIPPED_BYTES: usize = 2 << 20;
/// The seek in a group of retry records counts as this much, also if it finds none of the range.
const BYTES_PER_GROUP: usize = 256;

/// `None` ends the chunk at the key, which precedes every version of its row.
type KeyedWrite = (EngineKey, Option<CommittedWrite>);

struct Export<'a> {
    view: &'a View<'a>,
    range: &'a KeyRange,
    since: Timestamp,
    until: Timestamp,
    point: GcSafePoint,
    version_points: VersionPoints,
    byte_limit: usize,
    chunk: DataChunk,
    chunk_bytes: usize,
}

impl View<'_> {
    pub fn export_chunk(
        &self,
        range: &KeyRange,
        since: Timestamp,
        until: Timestamp,
        position: &[u8],
        byte_limit: usize,
    ) -> Option<DataChunk> {
        let (point, chunk) = (self.gc_safe_point.get_point(), DataChunk::default());
        let range_safe_points = self.range_safe_points.get_points().restrict_to(range);
        let version_points = VersionPoints::new(point.history_ts, &range_safe_points);
        let mut export = Export {
            view: self,
            range,
            since,
            until,
            point,
            version_points,
            byte_limit,
            chunk,
            chunk_bytes: 0,
        };
        match position {
            [] => export.add_retry_records((get_bucket(point.first_try_ms), &[])),
            [RETRY_SPACE, rest @ ..] if rest.len() > TIMESTAMP_BYTES => {
                export.add_retry_records(get_retry_rank(position));
            }
            [VERSION_SPACE, ..] if is_version_key(position) => {}
            [AFTER_DELETION, rest @ ..] => {
                let (timestamp, position) =
                    rest.split_first_chunk().filter(|it| is_version_key(it.1))?;
                export.add_versions(position, Some(Timestamp(u64::from_be_bytes(*timestamp))));
                return Some(export.chunk);
            }
            _ => return None,
        }
        if export.chunk.next_cursor.is_none() {
            export.add_versions(position, None);
        }
        Some(export.chunk)
    }
}

fn is_version_key(key: &[u8]) -> bool {
    key.first() == Some(&VERSION_SPACE) && decode_user_key(key).is_ok()
}

fn get_retry_rank(key: &[u8]) -> (u64, &[u8]) {
    (get_bucket(get_first_try_ms(key)), key)
}

/// Is [`Engine::compare_retry_keys`](torpor_engine::Engine::compare_retry_keys).
pub fn compare_retry_keys(left: &RetryKey, right: &RetryKey) -> Ordering {
    get_retry_rank(&encode_retry_key(left)).cmp(&get_retry_rank(&encode_retry_key(right)))
}

/// Returns a position that precedes every retry record of `bucket`, and follows all earlier ones.
fn encode_bucket_position(bucket: u64) -> Bytes {
    [&[RETRY_SPACE, 0, 0][..], &get_bucket_end_ms(bucket - 1).to_be_bytes()].concat().into()
}

impl Export<'_> {
    /// Counts an item of `item_bytes` if the chunk has room, and otherwise ends the chunk at `key`.
    fn reserve_item(&mut self, key: &[u8], item_bytes: usize) -> bool {
        if self.chunk_bytes > self.byte_limit {
            self.chunk.next_cursor = Some(Bytes::copy_from_slice(key));
            return false;
        }
        self.chunk_bytes += item_bytes;
        true
    }

    fn add_retry_records(&mut self, start: (u64, &[u8])) {
        let directory = self.view.database.get_directory();
        let bounds = Bounds::from_range(RETRY_SPACE, self.range);
        let mut records = FirstEntries::new(self.byte_limit);
        // Returns `false` for a record beyond the chunk.
        let add_record =
            |records: &mut FirstEntries<(u64, Vec<u8>), _>, key: &[u8], value: &[u8]| {
                let rank = get_retry_rank(key);
                if records.get_ceiling().is_some_and(|(bucket, key)| rank > (*bucket, &key[..])) {
                    return false;
                }
                if rank >= start
                    && get_first_try_ms(key) >= self.point.first_try_ms
                    && let record = decode_retry_record(key, value).or_abort(directory)
                    && record.recorded_ts > self.since
                    && record.recorded_ts <= self.until
                {
                    let record_bytes = size_of::<RetryRecord>() + key.len() + value.len();
                    records.insert_entry((rank.0, key.to_vec()), record, record_bytes);
                }
                true
            };
        let buckets = start.0..=get_bucket(u64::MAX);
        let mut reader = PackReader::new(self.view.database, Family::RetryRecords, buckets);
        let (mut read_bytes, mut previous_bucket, mut end_bucket) = (0, start.0, None);
        while let Some((bucket, _)) = reader.get_group()
            && records.get_ceiling().is_none_or(|ceiling: &(u64, _)| bucket <= ceiling.0)
        {
            if mem::replace(&mut previous_bucket, bucket) < bucket
                && read_bytes > self.get_read_limit()
            {
                end_bucket = Some(bucket);
                break;
            }
            self.view.record_progress();
            read_bytes += BYTES_PER_GROUP;
            let mut bounds = bounds.clone();
            if bucket == start.0 {
                bounds.start = bounds.start.max(start.1.into());
            }
            reader.read_group_while(&bounds, |key, value| {
                self.view.record_progress();
                read_bytes += key.len() + value.len();
                add_record(&mut records, key, value)
            });
        }
        for buffer in self.view.iterate_buffers().rev() {
            for entry in buffer.iterate_entries(&bounds, false).enable_prefetching(0) {
                if end_bucket.is_none_or(|end| get_retry_rank(entry.get_key()).0 < end) {
                    add_record(&mut records, entry.get_key(), entry.get_value());
                }
            }
        }
        for ((_, key), (record, record_bytes)) in records.entries {
            if !self.reserve_item(&key, record_bytes) {
                return;
            }
            self.chunk.retry_records.push(record);
        }
        self.chunk.next_cursor = end_bucket.map(encode_bucket_position);
    }

    fn get_read_limit(&self) -> usize {
        self.byte_limit.saturating_add(MAX_SKIPPED_BYTES)
    }

    /// Returns the row at `position`, if its versions from there on are no longer needed. The point
    /// can have passed an earlier version of the row since the previous chunk.
    fn find_complete_row(&self, position: &[u8]) -> Option<EngineKey> {
        let row_prefix =
            (position.first() == Some(&VERSION_SPACE)).then(|| get_row_prefix(position))?;
        let version_key = append_timestamp(row_prefix, self.version_points.get_point(position));
        let oldest_needed =
            self.view.find_version(&version_key, CacheUse::Bypass, &mut None).ok()??;
        (oldest_needed.commit_ts > get_commit_ts(position)).then(|| row_prefix.into())
    }

    /// `deletion_ts` is that of the last deletion that was exported of the row at `position`.
    fn add_versions(&mut self, position: &[u8], deletion_ts: Option<Timestamp>) {
        let (view, since, until) = (self.view, self.since, self.until);
        let mut complete_row = self.find_complete_row(position).unwrap_or_default();
        let mut last_deletion =
            deletion_ts.map(|it| append_timestamp(get_row_prefix(position), it));
        if let Some(key) = last_deletion.as_ref().filter(|_| complete_row.is_empty()) {
            match view.find_write(key) {
                Some(deletion) => self.chunk.writes.push(deletion),
                // The deletion has been collected, so the older versions are not needed either.
                None => complete_row = get_row_prefix(key).into(),
            }
        }
        let mut bounds = Bounds::from_range(VERSION_SPACE, self.range);
        bounds.start = EngineKey::from_slice(position.clamp(&bounds.start, &bounds.end));
        let flushed_writes: Box<dyn Iterator<Item = KeyedWrite>> = if self.should_use_index(&bounds)
        {
            Box::new(self.iterate_indexed_writes(bounds.clone()))
        } else {
            let (history_ts, limit) =
                (self.point.history_ts, ScanLimit::ReadBytes(self.get_read_limit()));
            Box::new(FlushedWrites::new(view, &bounds, since, until, history_ts, limit))
        };
        let mut layers = vec![flushed_writes];
        for buffer in view.iterate_buffers() {
            let entries =
                buffer.iterate_entries(&bounds, false).inspect(|_| view.record_progress());
            let selected =
                entries.filter(|it| since < it.get_commit_ts() && it.get_commit_ts() <= until);
            layers.push(Box::new(selected.map(|entry| {
                let write = decode_write(entry.get_key(), entry.get_value());
                (entry.get_key().into(), Some(write.or_abort(view.database.get_directory())))
            })));
        }
        let merged = layers.into_iter().kmerge_by(|left, right| left.0 < right.0);
        let mut started_row = EngineKey::new();
        for (key, write) in merged.dedup_by(|left, right| left.0 == right.0) {
            let Some(write) = write else {
                self.chunk.next_cursor = Some(Bytes::copy_from_slice(&key));
                return;
            };
            if *get_row_prefix(&key) == *complete_row {
                continue;
            }
            last_deletion.take_if(|deletion| get_row_prefix(deletion) != get_row_prefix(&key));
            if !self.reserve_item(&key, write.count_bytes()) {
                if let Some(deletion) = last_deletion {
                    let timestamp = get_commit_ts(&deletion).0.to_be_bytes();
                    let position = [&[AFTER_DELETION][..], &timestamp, &key].concat();
                    self.chunk.next_cursor = Some(position.into());
                } else if *get_row_prefix(&key) != *started_row {
                    // A later version of the row can hide this one before the next chunk is read.
                    let position = append_timestamp(get_row_prefix(&key), Timestamp::MAX);
                    self.chunk.next_cursor = Some(Bytes::copy_from_slice(&position));
                }
                return;
            }
            started_row = get_row_prefix(&key).into();
            if write.mutations[0].value().is_none() {
                last_deletion = Some(key.clone());
            }
            if write.commit_ts <= self.version_points.get_point(&key) {
                complete_row = get_row_prefix(&key).into();
            }
            self.chunk.writes.push(write);
        }
    }
}

/// A scan starts no further row once it has used this up.
#[derive(Clone, Copy)]
enum ScanLimit {
    ReadBytes(usize),
    /// The versions that it yields do not count.
    SkippedBytes(usize),
}

struct FlushedWrites<'a> {
    view: &'a View<'a>,
    /// `None` after the end of the chunk.
    cursor: Option<Cursor<'a>>,
    since: Timestamp,
    until: Timestamp,
    history_ts: Timestamp,
    limit: ScanLimit,
    row_prefix: EngineKey,
}

impl<'a> FlushedWrites<'a> {
    fn new(
        view: &'a View<'a>,
        bounds: &Bounds,
        since: Timestamp,
        until: Timestamp,
        history_ts: Timestamp,
        limit: ScanLimit,
    ) -> Self {
        let mut cursor =
            view.database.open_bulk_cursor(Family::Versions, &bounds.start, &bounds.end);
        cursor.iterator.seek_to_first();
        let (cursor, row_prefix) = (Some(cursor), EngineKey::new());
        Self { view, cursor, since, until, history_ts, limit, row_prefix }
    }
}

impl Iterator for FlushedWrites<'_> {
    type Item = KeyedWrite;

    fn next(&mut self) -> Option<KeyedWrite> {
        loop {
            self.view.record_progress();
            let cursor = self.cursor.as_mut()?;
            let (key, version) = cursor.get_entry()?;
            if *get_row_prefix(key) != *self.row_prefix {
                let previous_row = mem::replace(&mut self.row_prefix, get_row_prefix(key).into());
                // The first row can be incomplete, so the scan could not continue at its start.
                if let ScanLimit::ReadBytes(0) | ScanLimit::SkippedBytes(0) = self.limit
                    && !previous_row.is_empty()
                {
                    self.cursor = None;
                    return Some((append_timestamp(&self.row_prefix, Timestamp::MAX), None));
                }
            }
            let commit_ts = get_commit_ts(key);
            let write = (self.since < commit_ts && commit_ts <= self.until)
                .then(|| (key.into(), Some(decode_write(key, version).or_abort(cursor.directory))));
            let read_bytes = if commit_ts > self.until {
                cursor.advance_to(&append_timestamp(&self.row_prefix, self.until))
            } else if commit_ts > self.since.max(self.history_ts) {
                cursor.advance_to(&append_timestamp(&self.row_prefix, Timestamp(commit_ts.0 - 1)))
            } else {
                cursor.advance_to(&get_row_end(&self.row_prefix))
            };
            match &mut self.limit {
                ScanLimit::SkippedBytes(_) if write.is_some() => {}
                ScanLimit::ReadBytes(bytes) | ScanLimit::SkippedBytes(bytes) => {
                    *bytes = bytes.saturating_sub(read_bytes)
                }
            }
            if write.is_some() {
                return write;
            }
        }
    }
}
