//! Scans, which merge the rows of the write buffers with those of the database.

use std::cell::Cell;
use std::iter;

use smallvec::SmallVec;
use torpor_engine::{CacheMiss, Version};
use torpor_proto::{Key, Timestamp};

use crate::buffer::{Entry, WriteBuffer};
use crate::cursor::{Cursor, Decoder};
use crate::database::{CacheUse, Family};
use crate::deleted_spans::DeletedSpan;
use crate::error::OrAbort;
use crate::format::{
    Bounds, EngineKey, append_timestamp, decode_partition_hash, decode_row_key, decode_version,
    get_row_end, get_row_prefix,
};
use crate::read_tracker::TrackedRead;
use crate::view::View;

/// A longer scan adds only this much to the block cache.
const MAX_CACHED_BYTES: usize = 512 << 10;
/// A scan without disk I/O gives up after about this many rows of one layer, visible or not.
const MAX_INLINE_ROWS: usize = 256;

/// A row prefix, and the row's newest visible version in the database.
type FlushedRow = (EngineKey, Option<ScannedVersion>);

pub struct ScannedVersion {
    pub version: Version,
    /// Zero except in [`ScanMode::Snapshot`].
    pub partition_hash: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanMode {
    /// Adds to the block cache only if the scan is repeated.
    AllRows,
    /// Can omit deletions.
    LiveRows,
    /// Is `LiveRows` with the partition hashes, and caches as `AllRows` does.
    Snapshot,
    /// Is `LiveRows` without disk I/O, and with bounded work.
    Cached,
}

impl ScanMode {
    fn get_decoder(self) -> Decoder<ScannedVersion> {
        match self {
            Self::Snapshot => |key, version| {
                let partition_hash = decode_partition_hash(version)?;
                Ok(ScannedVersion { version: decode_version(key, version)?, partition_hash })
            },
            _ => |key, version| {
                Ok(ScannedVersion { version: decode_version(key, version)?, partition_hash: 0 })
            },
        }
    }
}

pub struct Scan<'a> {
    view: View<'a>,
    read_ts: Timestamp,
    is_reverse: bool,
    mode: ScanMode,
    /// The highest timestamp of the spans that were skipped.
    skipped_ts: Cell<Timestamp>,
    has_missed: Cell<bool>,
}

/// Uses one cursor for each stretch between two deleted spans.
struct FlushedRows<'a> {
    scan: &'a Scan<'a>,
    /// Starts with the keys of `cursor`.
    remaining: Bounds,
    cursor: Option<Cursor<'a>>,
    /// The span at which `cursor` ends.
    next_span: Option<DeletedSpan>,
    cache_use: CacheUse,
    row_count: usize,
    byte_count: usize,
}

impl<'a> Scan<'a> {
    pub fn new(view: View<'a>, read_ts: Timestamp, is_reverse: bool, mode: ScanMode) -> Self {
        let (skipped_ts, has_missed) = Default::default();
        Self { view, read_ts, is_reverse, mode, skipped_ts, has_missed }
    }

    /// Only [`ScanMode::Cached`] can miss. The rows that it has visited may then be wrong.
    pub fn visit_rows(
        &self,
        bounds: Bounds,
        read: Option<TrackedRead>,
        visit: &mut dyn FnMut(Key, ScannedVersion) -> bool,
    ) -> Result<(), CacheMiss> {
        let repeated_scans = &self.view.database.repeated_scans;
        let may_be_bulk = matches!(self.mode, ScanMode::AllRows | ScanMode::Snapshot);
        let cache_use = match self.mode {
            ScanMode::Cached => CacheUse::Only,
            _ if may_be_bulk && !repeated_scans.is_repeated(&bounds) => CacheUse::Bypass,
            _ => CacheUse::Fill,
        };
        let mut flushed_rows = FlushedRows {
            scan: self,
            remaining: bounds.clone(),
            cursor: None,
            next_span: None,
            cache_use,
            row_count: 0,
            byte_count: 0,
        };
        let result = self.merge_rows(&mut flushed_rows, &bounds, read, visit);
        if may_be_bulk {
            let byte_count = flushed_rows.byte_count;
            repeated_scans.record_scan(&bounds, byte_count, byte_count <= MAX_CACHED_BYTES);
        }
        result
    }

    fn merge_rows(
        &self,
        flushed_rows: &mut FlushedRows,
        bounds: &Bounds,
        read: Option<TrackedRead>,
        visit: &mut dyn FnMut(Key, ScannedVersion) -> bool,
    ) -> Result<(), CacheMiss> {
        let (cache_use, mut flushed_rows) = (flushed_rows.cache_use, flushed_rows.peekable());
        let iterate_rows = |buffer| self.iterate_buffered_rows(buffer, bounds).peekable();
        let mut buffers =
            SmallVec::<[_; 2]>::from_iter(self.view.iterate_buffers().map(iterate_rows));
        let (database, mut row_cursor) = (self.view.database, None);
        loop {
            read.iter().for_each(TrackedRead::record_progress);
            let flushed_head = flushed_rows.peek().map(|row| &row.0[..]);
            if self.has_missed.get() {
                return Err(CacheMiss);
            }
            let heads =
                buffers.iter_mut().filter_map(|rows| Some(get_row_prefix(rows.peek()?.get_key())));
            let heads = heads.chain(flushed_head);
            let Some(row_prefix) = (if self.is_reverse { heads.max() } else { heads.min() }) else {
                break;
            };
            let row_prefix = EngineKey::from_slice(row_prefix);
            let mut newest = flushed_rows.next_if(|row| row.0 == row_prefix).and_then(|row| row.1);
            for rows in &mut buffers {
                if let Some(entry) = rows.next_if(|it| *get_row_prefix(it.get_key()) == *row_prefix)
                    && newest
                        .as_ref()
                        .is_none_or(|it| it.version.commit_ts <= entry.get_commit_ts())
                {
                    let version = self.mode.get_decoder()(entry.get_key(), entry.get_value());
                    newest = Some(version.or_abort(database.get_directory()));
                }
            }
            // A buffer can hold an older version of a row whose deletion was skipped.
            if let Some(ScannedVersion { version, .. }) = &newest
                && version.commit_ts < self.skipped_ts.get()
                && self.view.has_buffered_row(&row_prefix)
                && let version_key = append_timestamp(&row_prefix, self.read_ts)
                && let Some(flushed) =
                    database.find_version(&version_key, cache_use, &mut row_cursor)?
                && flushed.commit_ts > version.commit_ts
            {
                newest = Some(ScannedVersion { version: flushed, partition_hash: 0 });
            }
            let decode_key = || decode_row_key(&row_prefix).or_abort(database.get_directory());
            if newest.is_some_and(|version| !visit(decode_key(), version)) {
                break;
            }
        }
        if self.has_missed.get() { Err(CacheMiss) } else { Ok(()) }
    }

    /// Yields the newest visible version of each row of `buffer`.
    fn iterate_buffered_rows<'b>(
        &'b self,
        buffer: &'b WriteBuffer,
        bounds: &Bounds,
    ) -> impl Iterator<Item = Entry<'b>> + use<'a, 'b> {
        let entries = buffer.iterate_entries(bounds, self.is_reverse);
        let (mut entries, mut row_count) = (entries.enable_prefetching(usize::MAX), 0);
        let take_row = move || {
            row_count += 1;
            if self.mode == ScanMode::Cached && row_count > MAX_INLINE_ROWS {
                self.has_missed.set(true);
                return None;
            }
            entries.take_row(self.read_ts)
        };
        iter::from_fn(take_row).flatten()
    }
}

impl<'a> FlushedRows<'a> {
    /// Returns `None` at the end of the scan.
    fn open_cursor(&mut self) -> Option<Cursor<'a>> {
        let Scan { view, read_ts, is_reverse, mode, skipped_ts, .. } = self.scan;
        loop {
            let mut bounds = self.remaining.clone();
            if bounds.start >= bounds.end {
                return None;
            }
            if *mode != ScanMode::AllRows {
                self.next_span = view.database.deleted_spans.find_span(&bounds, *is_reverse);
            }
            if let Some(span) = &mut self.next_span {
                let is_skipped = span.deleted_ts <= *read_ts;
                if is_skipped {
                    skipped_ts.set(skipped_ts.get().max(span.deleted_ts));
                }
                // The cursor ends before a skipped span, and behind any other.
                let end = span.bounds.get_first_bound(*is_reverse == is_skipped).clone();
                *bounds.get_first_bound(!is_reverse) =
                    end.clamp(bounds.start.clone(), bounds.end.clone());
            }
            if bounds.start < bounds.end {
                let mut cursor = view.database.create_cursor(
                    Family::Versions,
                    &bounds.start,
                    &bounds.end,
                    self.cache_use,
                );
                cursor.seek_to_start(*is_reverse);
                return Some(cursor);
            }
            self.pass_span()?;
        }
    }

    fn pass_span(&mut self) -> Option<()> {
        let (mut span, is_reverse) = (self.next_span.take()?, self.scan.is_reverse);
        self.remaining
            .get_first_bound(is_reverse)
            .clone_from(span.bounds.get_first_bound(!is_reverse));
        self.cursor = None;
        Some(())
    }

    fn count_row(&mut self, (row_prefix, version): &FlushedRow) {
        let value = version.as_ref().and_then(|it| it.version.value.as_ref());
        self.row_count += 1;
        self.byte_count += row_prefix.len() + value.map_or(0, |value| value.len());
        match self.cache_use {
            CacheUse::Only if self.row_count > MAX_INLINE_ROWS => self.scan.has_missed.set(true),
            CacheUse::Fill if self.byte_count > MAX_CACHED_BYTES => {
                let is_reverse = self.scan.is_reverse;
                *self.remaining.get_first_bound(is_reverse) =
                    if is_reverse { row_prefix.clone() } else { get_row_end(row_prefix) };
                (self.cursor, self.cache_use) = (None, CacheUse::Bypass);
            }
            _ => {}
        }
    }
}

impl Iterator for FlushedRows<'_> {
    type Item = FlushedRow;

    fn next(&mut self) -> Option<FlushedRow> {
        loop {
            if self.cursor.is_none() {
                self.cursor = self.open_cursor();
            }
            let cursor = self.cursor.as_mut()?;
            let row = cursor.take_row(
                self.scan.read_ts,
                self.scan.is_reverse,
                self.scan.mode.get_decoder(),
            );
            if cursor.has_missed() {
                self.scan.has_missed.set(true);
                return None;
            }
            if let Some(row) = row {
                self.count_row(&row);
                return Some(row);
            }
            self.pass_span()?;
        }
    }
}
