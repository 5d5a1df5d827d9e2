//! Scans, which merge the rows of the write buffers with those of the database.

use std::cell::Cell;
use std::iter;

use torpor_engine::{CacheMiss, Version};
use torpor_proto::{Key, Timestamp};

use crate::buffer::WriteBuffer;
use crate::cursor::Cursor;
use crate::database::{CacheUse, Family};
use crate::deleted_spans::DeletedSpan;
use crate::error::OrAbort;
use crate::format::{
    Bounds, EngineKey, append_timestamp, decode_row_key, decode_version, get_row_end,
    get_row_prefix,
};
use crate::read_tracker::TrackedRead;
use crate::view::{View, pick_newest};

const MIN_CHUNK_ROWS: usize = 16;
const MAX_CHUNK_ROWS: usize = 1024;
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// A longer scan adds only this much to the block cache.
const MAX_CACHED_BYTES: usize = 512 << 10;
/// A scan without disk I/O gives up after about this many rows of one layer, visible or not.
const MAX_INLINE_ROWS: usize = 256;

/// A row prefix, and the row's newest visible version in one layer.
type LayerRow = (EngineKey, Option<Version>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanMode {
    AllRows,
    /// Can omit deletions.
    LiveRows,
    /// Is `LiveRows` without disk I/O, and with bounded work.
    Cached,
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
        visit: &mut dyn FnMut(Key, Version) -> bool,
    ) -> Result<(), CacheMiss> {
        let cache_use = if self.mode == ScanMode::Cached { CacheUse::Only } else { CacheUse::Fill };
        let mut layers: Vec<Box<dyn Iterator<Item = LayerRow>>> = vec![Box::new(FlushedRows {
            scan: self,
            remaining: bounds.clone(),
            cursor: None,
            next_span: None,
            cache_use,
            row_count: 0,
            byte_count: 0,
        })];
        for buffer in self.view.iterate_buffers() {
            layers.push(Box::new(self.iterate_buffered_rows(buffer, bounds.clone())));
        }
        let mut layers = Vec::from_iter(layers.into_iter().map(Iterator::peekable));
        let (database, mut row_cursor) = (self.view.database, None);
        while !self.has_missed.get() {
            read.iter().for_each(TrackedRead::record_progress);
            let heads = layers.iter_mut().filter_map(|layer| Some(&layer.peek()?.0[..]));
            let Some(row_prefix) = (if self.is_reverse { heads.max() } else { heads.min() }) else {
                break;
            };
            let row_prefix = EngineKey::from_slice(row_prefix);
            let rows =
                layers.iter_mut().filter_map(|layer| layer.next_if(|row| row.0 == row_prefix));
            let mut newest = pick_newest(rows.map(|row| row.1));
            // A buffer can hold an older version of a row whose deletion was skipped.
            if newest.as_ref().is_some_and(|version| version.commit_ts < self.skipped_ts.get())
                && self.view.has_buffered_row(&row_prefix)
            {
                let version_key = append_timestamp(&row_prefix, self.read_ts);
                let flushed =
                    database.find_version(&version_key, cache_use.get_tier(), &mut row_cursor)?;
                newest = pick_newest([newest, flushed]);
            }
            let decode_key = || decode_row_key(&row_prefix).or_abort(database.get_directory());
            if newest.is_some_and(|version| !visit(decode_key(), version)) {
                break;
            }
        }
        if self.has_missed.get() { Err(CacheMiss) } else { Ok(()) }
    }

    /// Lists the visible rows of `buffer`. They are copied in chunks of growing length, so that a short
    /// scan copies few that it does not return, and a long one rarely searches or locks.
    fn iterate_buffered_rows(
        &self,
        buffer: &WriteBuffer,
        mut remaining: Bounds,
    ) -> impl Iterator<Item = LayerRow> {
        let directory = self.view.database.get_directory();
        let mut row_limit = MIN_CHUNK_ROWS;
        let mut has_more = true;
        let read_chunk = move || {
            if has_more && self.mode == ScanMode::Cached && row_limit > MAX_INLINE_ROWS {
                self.has_missed.set(true);
                return None;
            }
            std::mem::take(&mut has_more).then(|| {
                let (mut rows, mut row_count, mut byte_count) = (Vec::new(), 0, 0);
                buffer.take_rows(&mut remaining, self.read_ts, self.is_reverse, |newest| {
                    if let Some((key, version)) = newest {
                        byte_count += version.len();
                        let version = decode_version(key, version).or_abort(directory);
                        rows.push((EngineKey::from_slice(get_row_prefix(key)), Some(version)));
                    }
                    row_count += 1;
                    has_more = row_count >= row_limit || byte_count >= MAX_CHUNK_BYTES;
                    !has_more
                });
                row_limit = (row_limit * 4).min(MAX_CHUNK_ROWS);
                rows
            })
        };
        iter::from_fn(read_chunk).flatten()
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

    fn count_row(&mut self, (row_prefix, version): &LayerRow) {
        let value = version.as_ref().and_then(|version| version.value.as_ref());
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
    type Item = LayerRow;

    fn next(&mut self) -> Option<LayerRow> {
        loop {
            if self.cursor.is_none() {
                self.cursor = self.open_cursor();
            }
            let cursor = self.cursor.as_mut()?;
            let row = cursor.take_row(self.scan.read_ts, self.scan.is_reverse);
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
