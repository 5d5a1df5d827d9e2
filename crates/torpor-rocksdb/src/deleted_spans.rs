//! The key ranges in which every flushed row is deleted, so that a scan can skip them.
//!
//! A few deletions of each flush are *seeds*. Between flushes, the rows on both sides of a seed are read
//! up to the next live ones. The spans are only in memory: a start takes its seeds from the index of
//! the deletions.
//!
//! Invariant: the newest flushed version of each row in a span, at any timestamp from the span's on, is a
//! deletion or absent. So a span is cut before a put within it reaches the database, and spans change
//! only while flushes are paused.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use parking_lot::{Mutex, RwLock};
use torpor_proto::{KeyRange, Timestamp};

use crate::buffer::WriteBuffer;
use crate::database::{Database, Family};
use crate::format::{
    Bounds, EngineKey, VERSION_SPACE, decode_version, get_deleted_version_key, get_row_end,
    get_row_prefix, is_deletion,
};

const DELETIONS_PER_SEED: u64 = 64;
/// Skipping a span costs a new cursor, which takes as long as stepping over about half as many rows.
const MIN_SPAN_ROWS: usize = 128;
/// A flush waits for at most two of these.
const WALK_DURATION: Duration = Duration::from_millis(5);
const INDEX_ENTRIES_PER_STEP: usize = 16 << 10;
/// The limit of the spans is one for this much of a write buffer.
const BUFFER_BYTES_PER_SPAN: usize = 16 << 10;
const MIN_SPAN_LIMIT: usize = 64;
const MAX_SPAN_LIMIT: usize = 16 << 10;
/// The rows between more puts than this in one span are searched again only behind the seeds among them.
const MAX_SEPARATE_PUTS: usize = 64;

#[derive(Clone)]
pub struct DeletedSpan {
    /// Never divides a row.
    pub bounds: Bounds,
    /// At least the commit timestamp of each row's deletion.
    pub deleted_ts: Timestamp,
}

pub struct DeletedSpans {
    /// Disjoint, by their start.
    spans: RwLock<BTreeMap<EngineKey, DeletedSpan>>,
    span_limit: usize,
    seeds: Mutex<Seeds>,
}

struct Seeds {
    /// Positions between rows.
    positions: BTreeSet<EngineKey>,
    /// The rest of the index of the deletions, which is read once.
    index_position: Option<Vec<u8>>,
}

/// The deleted rows on one side of a position.
struct Walk {
    /// The far side of the last one.
    end: EngineKey,
    row_count: usize,
    deleted_ts: Timestamp,
    is_timed_out: bool,
    /// The span that follows the last row.
    next_span: Option<DeletedSpan>,
}

fn is_seed(version_key: &[u8]) -> bool {
    FixedState::default().hash_one(version_key).is_multiple_of(DELETIONS_PER_SEED)
}

impl DeletedSpans {
    pub fn new(buffer_bytes: usize) -> Self {
        Self {
            spans: RwLock::default(),
            span_limit: (buffer_bytes / BUFFER_BYTES_PER_SPAN)
                .clamp(MIN_SPAN_LIMIT, MAX_SPAN_LIMIT),
            seeds: Mutex::new(Seeds {
                positions: BTreeSet::new(),
                index_position: Some(Vec::new()),
            }),
        }
    }

    /// Returns the first or the last span that overlaps `bounds`.
    pub fn find_span(&self, bounds: &Bounds, is_reverse: bool) -> Option<DeletedSpan> {
        let spans = self.spans.read();
        let is_overlapping = |span: &&DeletedSpan| span.bounds.overlaps(bounds);
        let list_spans = |range| spans.range::<EngineKey, _>(range).map(|(_, span)| span);
        let span = match is_reverse {
            true => list_spans((Unbounded, Excluded(&bounds.end))).next_back(),
            false => (list_spans((Unbounded, Included(&bounds.start))).next_back())
                .filter(is_overlapping)
                .or_else(|| list_spans((Excluded(&bounds.start), Unbounded)).next()),
        };
        span.filter(is_overlapping).cloned()
    }

    /// Must precede the arrival of puts in `bounds`, which divide no row.
    pub fn remove_range(&self, bounds: &Bounds) {
        while let Some(span) = self.find_span(bounds, false) {
            let mut spans = self.spans.write();
            spans.remove(&span.bounds.start);
            let parts =
                [(span.bounds.start, bounds.start.clone()), (bounds.end.clone(), span.bounds.end)];
            for (start, end) in parts.into_iter().filter(|(start, end)| start < end) {
                spans.insert(start.clone(), DeletedSpan { bounds: Bounds { start, end }, ..span });
            }
        }
    }

    pub fn record_deletion(&self, version_key: &[u8]) {
        if is_seed(version_key) {
            self.seeds.lock().positions.insert(get_row_prefix(version_key).into());
        }
    }

    /// Must precede the flush of `buffer`.
    pub fn prepare_flush(&self, buffer: &WriteBuffer) {
        let all_bounds = Vec::from_iter(self.spans.read().values().map(|span| span.bounds.clone()));
        for span_bounds in all_bounds {
            let (mut put_bounds, mut put_count) = (None::<Bounds>, 0);
            for entry in buffer.iterate_entries(&span_bounds, false).enable_prefetching(1) {
                if !is_deletion(entry.get_value()) {
                    let key = entry.get_key();
                    let (row_prefix, end) = (get_row_prefix(key), get_row_end(get_row_prefix(key)));
                    put_count += 1;
                    if put_count <= MAX_SEPARATE_PUTS || is_seed(key) {
                        self.seeds.lock().positions.insert(end.clone());
                    }
                    let start = put_bounds.take().map_or_else(|| row_prefix.into(), |it| it.start);
                    put_bounds = Some(Bounds { start, end });
                }
            }
            put_bounds.inspect(|bounds| self.remove_range(bounds));
        }
    }

    /// Searches around one seed, while flushes are paused. Returns whether there was any work.
    pub fn run_step(&self, database: &Database) -> bool {
        let Some(position) = self.seeds.lock().positions.pop_first() else {
            return self.read_index_seeds(database);
        };
        let walks = [true, false].map(|is_reverse| self.walk_rows(database, &position, is_reverse));
        let row_count: usize = walks.iter().map(|walk| walk.row_count).sum();
        if row_count < MIN_SPAN_ROWS
            && walks.iter().all(|walk| !walk.is_timed_out && walk.next_span.is_none())
        {
            return true;
        }
        let unfinished_ends = walks.iter().filter(|it| it.is_timed_out).map(|it| it.end.clone());
        self.seeds.lock().positions.extend(unfinished_ends);
        let [left, right] = walks;
        let mut bounds = Bounds { start: left.end, end: right.end };
        let mut deleted_ts = left.deleted_ts.max(right.deleted_ts);
        let mut spans = self.spans.write();
        for neighbor in left.next_span.into_iter().chain(right.next_span) {
            spans.remove(&neighbor.bounds.start);
            bounds.start = bounds.start.min(neighbor.bounds.start);
            bounds.end = bounds.end.max(neighbor.bounds.end);
            deleted_ts = deleted_ts.max(neighbor.deleted_ts);
        }
        spans.insert(bounds.start.clone(), DeletedSpan { bounds, deleted_ts });
        if spans.len() > self.span_limit {
            // The oldest deletions are collected first.
            let mut ranks =
                Vec::from_iter(spans.iter().map(|(key, it)| (it.deleted_ts, key.clone())));
            let (oldest, ..) = ranks.select_nth_unstable(self.span_limit / 8);
            oldest.iter().for_each(|(_, start)| drop(spans.remove(start)));
        }
        true
    }

    fn walk_rows(&self, database: &Database, position: &EngineKey, is_reverse: bool) -> Walk {
        let mut bounds = Bounds::from_range(VERSION_SPACE, &KeyRange::default());
        bounds.get_first_bound(is_reverse).clone_from(position);
        let next_span = self.find_span(&bounds, is_reverse);
        if let Some(mut span) = next_span.clone() {
            bounds.get_first_bound(!is_reverse).clone_from(span.bounds.get_first_bound(is_reverse));
        }
        let (end, deleted_ts) = (position.clone(), Timestamp::ZERO);
        let mut walk = Walk { end, row_count: 0, deleted_ts, is_timed_out: false, next_span };
        if bounds.start >= bounds.end {
            return walk;
        }
        let mut cursor = database.open_bulk_cursor(Family::Versions, &bounds.start, &bounds.end);
        cursor.seek_to_start(is_reverse);
        let deadline = Instant::now() + WALK_DURATION;
        while let Some((row_prefix, Some(version))) =
            cursor.take_row(Timestamp::MAX, is_reverse, decode_version)
        {
            walk.is_timed_out =
                version.value.is_none() && walk.row_count > 0 && Instant::now() > deadline;
            if version.value.is_some() || walk.is_timed_out {
                return Walk { next_span: None, ..walk };
            }
            walk.end = if is_reverse { row_prefix } else { get_row_end(&row_prefix) };
            walk.row_count += 1;
            walk.deleted_ts = walk.deleted_ts.max(version.commit_ts);
        }
        walk
    }

    /// Returns `false` once the whole index has been read.
    fn read_index_seeds(&self, database: &Database) -> bool {
        let Some(start) = self.seeds.lock().index_position.take() else { return false };
        let mut cursor = database.open_bulk_cursor(Family::Deletions, &start, &[u8::MAX]);
        cursor.iterator.seek_to_first();
        for _ in 0..INDEX_ENTRIES_PER_STEP {
            let Some((key, _)) = cursor.get_entry() else { break };
            self.record_deletion(get_deleted_version_key(key));
            cursor.iterator.next();
        }
        self.seeds.lock().index_position = cursor.get_entry().map(|(key, _)| key.to_vec());
        true
    }
}
