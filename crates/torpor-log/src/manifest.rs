//! The list of a log's segments. Without it, the loss of the first or the last one is invisible.
//!
//! The file is `magic version:u32 payload checksum:u32`. Every format version keeps that envelope,
//! so a newer version can be told from a flipped bit. The version also covers the segments.

use std::io;

use serde::{Deserialize, Serialize};
use torpor_proto::codec;

use crate::{Disk, DiskFile, LogError, SegmentId, SyncPosition};

pub const FILE_NAME: &str = "MANIFEST";
const TEMPORARY_FILE_NAME: &str = "MANIFEST.tmp";
pub const SEGMENT_SUFFIX: &str = ".wal";
const MAGIC: &[u8] = b"TORPORLG";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub id: SegmentId,
    pub salt: u32,
    /// The position of the log when the segment was created.
    pub start_position: SyncPosition,
}

impl Segment {
    pub fn get_file_name(&self) -> String {
        format!("{:012}{SEGMENT_SUFFIX}", self.id.0)
    }

    /// Durably creates an empty segment file.
    pub fn create<D: Disk>(
        disk: &D,
        id: SegmentId,
        start_position: SyncPosition,
    ) -> Result<(Self, D::File), LogError> {
        let segment = Self { id, salt: disk.generate_salt(), start_position };
        let name = segment.get_file_name();
        let create_file = || {
            let file = disk.create_file(&name)?;
            file.sync()?;
            disk.sync_directory()?;
            Ok((segment, file))
        };
        torpor_files::retry_until_space(&disk.get_path(""), create_file)
            .map_err(|error| LogError::Io { path: disk.get_path(&name), error })
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClosedSegment {
    pub segment: Segment,
    /// The end of the last batch.
    pub length: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The oldest first.
    pub closed: Vec<ClosedSegment>,
    pub active: Segment,
}

impl Manifest {
    /// Reads the manifest, or creates an empty log if the disk has none.
    pub fn load_or_create(disk: &impl Disk) -> Result<Self, LogError> {
        let path = disk.get_path(FILE_NAME);
        let bytes = match read_file(disk, FILE_NAME) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Self::create(disk),
            Err(error) => return Err(LogError::Io { path, error }),
        };
        match decode_envelope(&bytes) {
            Some((FORMAT_VERSION, payload)) => codec::decode(payload)
                .map_err(|error| LogError::Corrupt { path, offset: 0, reason: error.to_string() }),
            Some((version, _)) => Err(LogError::UnsupportedVersion {
                path,
                version,
                supported_version: FORMAT_VERSION,
            }),
            None => Err(LogError::Corrupt { path, offset: 0, reason: "checksum mismatch".into() }),
        }
    }

    fn create(disk: &impl Disk) -> Result<Self, LogError> {
        // An interrupted creation leaves at most an empty segment.
        for name in list_segment_files(disk)? {
            if has_data(disk, &name)? {
                return Err(LogError::Missing { path: disk.get_path(FILE_NAME) });
            }
        }
        let (active, _) = Segment::create(disk, SegmentId(1), SyncPosition(0))?;
        let manifest = Self { closed: Vec::new(), active };
        manifest.save(disk)?;
        Ok(manifest)
    }

    /// Atomically and durably replaces the manifest file.
    pub fn save(&self, disk: &impl Disk) -> Result<(), LogError> {
        let mut bytes = [MAGIC, &FORMAT_VERSION.to_le_bytes()].concat();
        codec::encode_into(self, &mut bytes);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let replace_file = || {
            let file = disk.create_file(TEMPORARY_FILE_NAME)?;
            file.write_bytes(0, &bytes)?;
            file.sync()?;
            disk.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
            disk.sync_directory()
        };
        torpor_files::retry_until_space(&disk.get_path(""), replace_file)
            .map_err(|error| LogError::Io { path: disk.get_path(FILE_NAME), error })
    }

    /// Removes the segment files before the first listed one. The manifest must be durable. The
    /// removal need not be, since recovery repeats it.
    pub fn remove_obsolete_files(&self, disk: &impl Disk) -> Result<(), LogError> {
        let first_segment = self.closed.first().map_or(self.active, |closed| closed.segment);
        for name in list_segment_files(disk)? {
            if parse_segment_id(&name) < Some(first_segment.id) {
                disk.remove_file(&name)
                    .map_err(|error| LogError::Io { path: disk.get_path(&name), error })?;
            }
        }
        Ok(())
    }

    /// Fails if a segment after the active one has data, which means that the manifest is older
    /// than the segments. An interrupted [`Segment::create`] leaves only an empty file.
    pub fn check_later_segments(&self, disk: &impl Disk) -> Result<(), LogError> {
        for name in list_segment_files(disk)? {
            if parse_segment_id(&name) > Some(self.active.id) && has_data(disk, &name)? {
                let reason = format!("segment {name} has data, but is not listed");
                return Err(LogError::Corrupt {
                    path: disk.get_path(FILE_NAME),
                    offset: 0,
                    reason,
                });
            }
        }
        Ok(())
    }
}

/// Returns the format version and the payload.
fn decode_envelope(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (version, payload) = content.strip_prefix(MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), payload))
}

fn read_file(disk: &impl Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_bytes(0, &mut bytes)?;
    Ok(bytes)
}

fn has_data(disk: &impl Disk, name: &str) -> Result<bool, LogError> {
    let length = disk.open_file(name).and_then(|file| file.get_length());
    Ok(length.map_err(|error| LogError::from_io(disk.get_path(name), error))? > 0)
}

fn parse_segment_id(name: &str) -> Option<SegmentId> {
    name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok().map(SegmentId)
}

fn list_segment_files(disk: &impl Disk) -> Result<Vec<String>, LogError> {
    let mut names =
        disk.list_files().map_err(|error| LogError::Io { path: disk.get_path(""), error })?;
    names.retain(|name| parse_segment_id(name).is_some());
    Ok(names)
}
