//! The writer: group commit, new segments and truncation.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use torpor_files::{is_space_error, retry_until_space};

use crate::batch::{BatchBuilder, HEADER_BYTES, Header, Location, MAX_BATCH_BYTES};
use crate::manifest::{ClosedSegment, Manifest, Segment};
use crate::recovery::SegmentReader;
use crate::{Disk, DiskFile, LogError, ReplayError, SegmentId, Stream, SyncPosition};

/// A sync that changes no file metadata is cheaper, so the file grows in steps, filled with zeros.
/// A step is this many times the current batch: an idle node reserves a few KiB, and a busy one
/// grows the file once in this many syncs. `journal/write-ahead-log.md` has the measurements.
const PREWRITTEN_BATCH_COUNT: usize = 64;
/// Bounds the delay that one step adds to its sync.
const MAX_PREWRITE_BYTES: usize = 256 << 10;
/// Larger batches need larger steps, which gain little on average and delay their sync by over 8 ms.
const MAX_PREWRITTEN_BATCH_BYTES: usize = 32 << 10;
const PAGE_BYTES: u64 = 4 << 10;
/// A batch of this size leaves the page cache after its sync, so that the next one reuses its pages.
/// In a virtual machine, a page that the host has not mapped costs several times its copy.
const MIN_EVICTED_BATCH_BYTES: u64 = 1 << 20;

/// A write-ahead log. After any error, every further operation fails: the content of the file is
/// unknown, and a repeated sync can report success for data that the kernel has discarded. A sync
/// that finds no space is no error: the log writes its bytes again, until a sync succeeds.
pub struct Log<D: Disk> {
    disk: D,
    manifest: Manifest,
    /// The active segment.
    file: D::File,
    /// The end of the last written batch.
    end: Location,
    /// From `end` up to this offset, the file holds only the sync marker and zeros.
    prewritten_offset: u64,
    pending: BatchBuilder,
    /// At most one batch is unsynced. Recovery depends on that.
    has_unsynced_batch: bool,
    /// That batch, and the zeros that were written with it.
    written: BatchBuilder,
    written_zeros: Range<u64>,
    synced_position: SyncPosition,
    is_poisoned: bool,
}

/// Passes each record to `replay`, and returns the reader of the active segment.
fn read_segments<D: Disk>(
    disk: &D,
    manifest: &Manifest,
    replay: &mut impl FnMut(Stream, &[u8]) -> Result<(), ReplayError>,
) -> Result<SegmentReader<D::File>, LogError> {
    for closed in &manifest.closed {
        let mut reader = SegmentReader::open(disk, closed.segment)?;
        reader.replay_batches(replay)?;
        reader.check_length(closed.length)?;
    }
    let mut reader = SegmentReader::open(disk, manifest.active)?;
    reader.replay_batches(replay)?;
    Ok(reader)
}

impl<D: Disk> Log<D> {
    /// Recovers the log on `disk`, or creates one, and passes each record to `replay` in order.
    ///
    /// On success, every replayed record is durable. On failure, discard what was replayed.
    pub fn open(
        disk: D,
        mut replay: impl FnMut(Stream, &[u8]) -> Result<(), ReplayError>,
    ) -> Result<Self, LogError> {
        let manifest = Manifest::load_or_create(&disk)?;
        manifest.check_later_segments(&disk)?;
        let mut reader = read_segments(&disk, &manifest, &mut replay)?;
        reader.check_tail()?;
        // The previous process may have stopped between renaming the manifest and syncing that.
        retry_until_space(&disk.get_path(""), || disk.sync_directory())
            .map_err(|error| LogError::Io { path: disk.get_path(""), error })?;
        reader.truncate_tail(&disk.get_path(""))?;
        manifest.remove_obsolete_files(&disk)?;
        Ok(Self {
            disk,
            manifest,
            file: reader.file,
            end: reader.end,
            prewritten_offset: 0,
            pending: BatchBuilder::new(),
            has_unsynced_batch: false,
            written: BatchBuilder::new(),
            written_zeros: 0..0,
            synced_position: reader.position,
            is_poisoned: false,
        })
    }

    /// Reads the written records of `stream` again, and passes each to `visit` in order.
    pub fn read_records<E: Into<ReplayError>>(
        &self,
        stream: Stream,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), LogError> {
        let mut replay = |owner, record: &[u8]| {
            if owner == stream { visit(record).map_err(Into::into) } else { Ok(()) }
        };
        read_segments(&self.disk, &self.manifest, &mut replay)?.check_length(self.end.offset)
    }

    /// Adds a record to the next batch, in memory. A batch is recovered whole or not at all, and
    /// must stay below 1 GiB.
    pub fn append(&mut self, stream: Stream, record: &[u8]) {
        self.pending.append(stream, record);
    }

    /// Makes every appended record durable.
    pub fn sync(&mut self) -> Result<SyncPosition, LogError> {
        let start_offset = self.end.offset;
        self.write_batch()?;
        self.run_operation(Self::sync_written_batch)?;
        if let batch_bytes @ MIN_EVICTED_BATCH_BYTES.. = self.end.offset - start_offset {
            self.file.evict_cached_bytes(start_offset, batch_bytes);
        }
        Ok(self.synced_position)
    }

    /// Writes the appended records without syncing them. [`Log::sync`] includes this step. The
    /// simulator calls it separately, to crash between the two.
    pub fn write_batch(&mut self) -> Result<(), LogError> {
        self.run_operation(|log| {
            let batch_bytes = log.get_pending_bytes();
            if batch_bytes == 0 {
                return Ok(());
            }
            if batch_bytes >= MAX_BATCH_BYTES {
                let (path, max_bytes) = (log.get_active_path(), MAX_BATCH_BYTES - 1);
                return Err(LogError::BatchTooLarge { path, batch_bytes, max_bytes });
            }
            log.sync_written_batch()?;
            log.write_pending_records().map_err(|error| log.create_io_error(error))
        })
    }

    /// Starts a new segment, which takes every record that has not been written yet.
    pub fn start_segment(&mut self) -> Result<SegmentId, LogError> {
        self.run_operation(|log| {
            log.sync_written_batch()?;
            let id = SegmentId(log.manifest.active.id.0 + 1);
            let (segment, file) = Segment::create(&log.disk, id, log.synced_position)?;
            let previous = std::mem::replace(&mut log.manifest.active, segment);
            log.manifest.closed.push(ClosedSegment { segment: previous, length: log.end.offset });
            log.manifest.save(&log.disk)?;
            log.file = file;
            log.end = Location { salt: segment.salt, offset: 0 };
            log.prewritten_offset = 0;
            Ok(id)
        })
    }

    /// Atomically deletes the segments before `first_kept`. It syncs first, since the appended
    /// records may be the ones that replace them.
    pub fn delete_segments_before(&mut self, first_kept: SegmentId) -> Result<(), LogError> {
        self.sync()?;
        self.run_operation(|log| {
            log.manifest.closed.retain(|closed| closed.segment.id >= first_kept);
            log.manifest.save(&log.disk)?;
            log.manifest.remove_obsolete_files(&log.disk)
        })
    }

    /// Returns the size of the records that are appended but not written.
    pub fn get_pending_bytes(&self) -> usize {
        self.pending.get_record_bytes()
    }

    /// Returns the bytes written since the last [`Log::start_segment`], also by earlier processes.
    pub fn get_segment_bytes(&self) -> u64 {
        self.end.offset
    }

    /// Returns the size of all segments. A crash in a checkpoint leaves more than one.
    pub fn get_total_bytes(&self) -> u64 {
        self.manifest.closed.iter().map(|closed| closed.length).sum::<u64>() + self.end.offset
    }

    pub fn get_synced_position(&self) -> SyncPosition {
        self.synced_position
    }

    /// Runs `operation` unless an earlier one failed.
    fn run_operation<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, LogError>,
    ) -> Result<T, LogError> {
        if self.is_poisoned {
            return Err(LogError::Poisoned { path: self.get_active_path() });
        }
        operation(self).inspect_err(|_| self.is_poisoned = true)
    }

    fn write_pending_records(&mut self) -> io::Result<()> {
        let batch_bytes = self.pending.finish(self.end).len();
        std::mem::swap(&mut self.pending, &mut self.written);
        let start_offset = self.end.offset;
        self.end = self.end.add_bytes(batch_bytes);
        // Stale blocks behind a valid header would look like corruption. Without one, they are a torn write.
        let is_header_deferred =
            self.disk.exposes_stale_blocks() && self.end.offset > self.prewritten_offset;
        (self.has_unsynced_batch, self.written_zeros) = (true, 0..0);
        let is_exhausted = self.end.add_bytes(HEADER_BYTES).offset > self.prewritten_offset;
        if is_exhausted && batch_bytes <= MAX_PREWRITTEN_BATCH_BYTES {
            let step_bytes = (batch_bytes * PREWRITTEN_BATCH_COUNT).min(MAX_PREWRITE_BYTES);
            let offset = self.end.add_bytes(step_bytes).offset.next_multiple_of(PAGE_BYTES);
            (self.written_zeros, self.prewritten_offset) = (self.end.offset..offset, offset);
        }
        if !is_header_deferred {
            return self.write_batch_from(0);
        }
        self.write_batch_from(HEADER_BYTES)?;
        self.file.sync().or_else(|error| self.repeat_batch_from(HEADER_BYTES, error))?;
        self.file.write_bytes(start_offset, &self.written.get_bytes()[..HEADER_BYTES])
    }

    /// Writes the unsynced batch without its first `skipped_bytes`, and its zeros.
    fn write_batch_from(&self, skipped_bytes: usize) -> io::Result<()> {
        let bytes = &self.written.get_bytes()[skipped_bytes..];
        self.file.write_bytes(self.end.offset - bytes.len() as u64, bytes)?;
        match self.written_zeros {
            Range { start, end } if start < end => {
                self.file.write_bytes(start, &vec![0; (end - start) as usize])
            }
            _ => Ok(()),
        }
    }

    /// After `sync_error`, the kernel has dropped the pages or marked them clean. So each further sync
    /// follows a write of all of them, from the copy in memory.
    fn repeat_batch_from(&self, skipped_bytes: usize, sync_error: io::Error) -> io::Result<()> {
        if !is_space_error(&sync_error) {
            return Err(sync_error);
        }
        retry_until_space(&self.disk.get_path(""), || {
            self.write_batch_from(skipped_bytes)?;
            self.file.sync()
        })
    }

    fn sync_written_batch(&mut self) -> Result<(), LogError> {
        if !self.has_unsynced_batch {
            return Ok(());
        }
        // The marker is written after the sync, so its presence proves that the sync completed.
        let marker = Header::encode_sync_marker(self.end);
        self.file
            .sync()
            .or_else(|error| self.repeat_batch_from(0, error))
            .and_then(|()| self.file.write_bytes(self.end.offset, &marker))
            .map_err(|error| self.create_io_error(error))?;
        self.has_unsynced_batch = false;
        self.written.clear();
        // The next batch reuses the buffer.
        if self.get_pending_bytes() == 0 {
            std::mem::swap(&mut self.pending, &mut self.written);
        }
        self.synced_position.0 += 1;
        Ok(())
    }

    fn get_active_path(&self) -> PathBuf {
        self.disk.get_path(&self.manifest.active.get_file_name())
    }

    fn create_io_error(&self, error: io::Error) -> LogError {
        LogError::Io { path: self.get_active_path(), error }
    }
}
