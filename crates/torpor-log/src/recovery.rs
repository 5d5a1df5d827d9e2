//! Reads a segment, and tells a torn tail from corruption. The crate documentation has the rules.

use std::io;
use std::path::{Path, PathBuf};

use crate::batch::{self, HEADER_BYTES, Header, Location};
use crate::manifest::Segment;
use crate::{Disk, DiskFile, LogError, ReplayError, Stream, SyncPosition};

const READ_AHEAD_BYTES: usize = 256 << 10;

/// Streams one segment. It holds one batch or [`READ_AHEAD_BYTES`] in memory, whichever is larger.
pub(crate) struct SegmentReader<F> {
    pub file: F,
    /// The end of the valid batches read so far.
    pub end: Location,
    pub position: SyncPosition,
    last_batch_bytes: usize,
    path: PathBuf,
    file_length: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl<F: DiskFile> SegmentReader<F> {
    pub fn open(disk: &impl Disk<File = F>, segment: Segment) -> Result<Self, LogError> {
        let name = segment.get_file_name();
        let path = disk.get_path(&name);
        let (file_length, file) = disk
            .open_file(&name)
            .and_then(|file| Ok((file.get_length()?, file)))
            .map_err(|error| LogError::from_io(path.clone(), error))?;
        Ok(Self {
            file,
            end: Location { salt: segment.salt, offset: 0 },
            position: segment.start_position,
            last_batch_bytes: 0,
            path,
            file_length,
            buffer: Vec::new(),
            buffer_offset: 0,
        })
    }

    /// Passes each record to `replay`, up to the first invalid batch.
    pub fn replay_batches(
        &mut self,
        replay: &mut impl FnMut(Stream, &[u8]) -> Result<(), ReplayError>,
    ) -> Result<(), LogError> {
        while let Some(header) = self.read_header(self.end)?
            && let Some(body) = self.read_body(header)?
            && header.is_body_valid(body)
        {
            replay_records(body, replay).map_err(|error| LogError::Replay {
                path: self.path.clone(),
                offset: self.end.offset,
                error,
            })?;
            self.last_batch_bytes = HEADER_BYTES + header.get_body_bytes();
            self.end = self.end.add_bytes(self.last_batch_bytes);
            self.position.0 += 1;
        }
        Ok(())
    }

    /// Fails unless the valid batches of this closed segment end at `expected_length`.
    pub fn check_length(&self, expected_length: u64) -> Result<(), LogError> {
        if self.end.offset == expected_length {
            return Ok(());
        }
        Err(self.create_corruption_error(if self.file_length < expected_length {
            format!("the file has {} bytes, but {expected_length} were synced", self.file_length)
        } else {
            format!("invalid batch in a segment of {expected_length} synced bytes")
        }))
    }

    /// Fails unless an interrupted write explains the bytes after the valid batches.
    pub fn check_tail(&mut self) -> Result<(), LogError> {
        let mut location = self.end.add_bytes(HEADER_BYTES);
        while location.offset < self.file_length {
            if self.read_header(location)?.is_some() {
                return Err(self.create_corruption_error(format!(
                    "invalid batch before offset {}, up to which the file was synced",
                    location.offset
                )));
            }
            location = location.add_bytes(HEADER_BYTES);
        }
        let end = self.end;
        let is_corrupt = match self.read_header(end)? {
            Some(header) if header.is_sync_marker() => false,
            Some(header) => {
                self.read_body(header)?.is_some_and(|body| !header.is_body_torn(body, end))
            }
            None => self.has_flipped_header_bit()?,
        };
        if is_corrupt {
            let reason = "checksum mismatch in a completely written batch";
            return Err(self.create_corruption_error(reason.into()));
        }
        Ok(())
    }

    /// Durably removes everything after the valid batches, so that new ones overwrite only zeros.
    pub fn truncate_tail(&mut self, directory: &Path) -> Result<(), LogError> {
        // After a failed sync, Linux keeps the pages readable but marks them clean. Only writing
        // the last batch again makes the sync below cover it.
        let mut last_batch = vec![0; self.last_batch_bytes];
        let offset = self.end.offset - last_batch.len() as u64;
        let result = self.file.read_bytes(offset, &mut last_batch);
        let rewrite_tail = || -> io::Result<()> {
            self.file.write_bytes(offset, &last_batch)?;
            self.file.set_length(self.end.offset)?;
            self.file.sync()?;
            self.file.write_bytes(self.end.offset, &Header::encode_sync_marker(self.end))
        };
        result
            .and_then(|()| torpor_files::retry_until_space(directory, rewrite_tail))
            .map_err(|error| LogError::Io { path: self.path.clone(), error })
    }

    /// Returns whether the bytes after the valid batches are one header bit away from a valid batch.
    fn has_flipped_header_bit(&mut self) -> Result<bool, LogError> {
        let Some(bytes) = self.read_header_bytes(self.end)? else { return Ok(false) };
        for bit_index in 0..HEADER_BYTES * 8 {
            let mut candidate = bytes;
            candidate[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Some(header) = Header::decode(&candidate, self.end)
                && self.read_body(header)?.is_some_and(|body| header.is_body_valid(body))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_header(&mut self, location: Location) -> Result<Option<Header>, LogError> {
        Ok(self.read_header_bytes(location)?.and_then(|bytes| Header::decode(&bytes, location)))
    }

    fn read_header_bytes(
        &mut self,
        location: Location,
    ) -> Result<Option<[u8; HEADER_BYTES]>, LogError> {
        Ok(self.read_range(location.offset, HEADER_BYTES)?.and_then(<[u8]>::first_chunk).copied())
    }

    /// Reads the body of the batch that follows the valid ones.
    fn read_body(&mut self, header: Header) -> Result<Option<&[u8]>, LogError> {
        self.read_range(self.end.add_bytes(HEADER_BYTES).offset, header.get_body_bytes())
    }

    /// Returns `None` if the file ends within the range.
    fn read_range(&mut self, offset: u64, length: usize) -> Result<Option<&[u8]>, LogError> {
        let end = offset + length as u64;
        if end > self.file_length {
            return Ok(None);
        }
        if offset < self.buffer_offset || end > self.buffer_offset + self.buffer.len() as u64 {
            let read_bytes = length.max(READ_AHEAD_BYTES).min((self.file_length - offset) as usize);
            self.buffer.resize(read_bytes, 0);
            self.buffer_offset = offset;
            self.file
                .read_bytes(offset, &mut self.buffer)
                .map_err(|error| LogError::Io { path: self.path.clone(), error })?;
        }
        Ok(Some(&self.buffer[(offset - self.buffer_offset) as usize..][..length]))
    }

    fn create_corruption_error(&self, reason: String) -> LogError {
        LogError::Corrupt { path: self.path.clone(), offset: self.end.offset, reason }
    }
}

fn replay_records(
    mut body: &[u8],
    replay: &mut impl FnMut(Stream, &[u8]) -> Result<(), ReplayError>,
) -> Result<(), ReplayError> {
    while let Some((stream, record)) = batch::take_record(&mut body)? {
        replay(stream, record)?;
    }
    Ok(())
}
