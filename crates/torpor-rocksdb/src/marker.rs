//! The marker file, which holds the format version, the last flush and the GC safe points.
//!
//! It is outside RocksDB for three reasons. An unknown format is refused before RocksDB modifies any
//! file. RocksDB takes a damaged end of its MANIFEST for a torn write, and then silently opens an
//! older state, which the flush number reveals. And the point becomes durable without a flush.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};
use torpor_files::{replace_file, retry_until_space};
use torpor_proto::codec;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;

use crate::OpenError;

pub const FORMAT_VERSION: u32 = 4;
const FILE_NAME: &str = "TORPOR-ENGINE";

#[derive(Default, Serialize, Deserialize)]
pub struct Marker {
    pub flush_number: u64,
    pub gc_safe_point: GcSafePoint,
    pub range_safe_points: RangeSafePoints,
}

/// Returns `None` if `directory` has no marker.
pub fn read_marker(directory: &Path) -> Result<Option<Marker>, OpenError> {
    let path = directory.join(FILE_NAME);
    let content = match fs::read(&path) {
        Ok(content) => content,
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(source) => return Err(OpenError::Io { path, source }),
    };
    // Every format starts with the version and ends with the checksum.
    let fields = content
        .split_last_chunk()
        .filter(|(body, checksum)| crc32fast::hash(body) == u32::from_be_bytes(**checksum))
        .and_then(|(body, _)| body.split_first_chunk())
        .map(|(version, marker)| (u32::from_be_bytes(*version), marker));
    let marker = match fields {
        Some((FORMAT_VERSION, marker)) => codec::decode(marker),
        Some((version, _)) => return Err(OpenError::UnsupportedFormat { path, version }),
        None => return Err(OpenError::Corrupt { path, cause: "checksum mismatch".into() }),
    };
    marker.map(Some).map_err(|error| OpenError::Corrupt { path, cause: error.to_string() })
}

/// Returns the last complete flush of the engine in `directory`, or `None` if it has no marker.
pub fn read_flush_number(directory: &Path) -> Result<Option<u64>, OpenError> {
    Ok(read_marker(directory)?.map(|marker| marker.flush_number))
}

/// Replaces the marker atomically and durably.
pub fn write_marker(directory: &Path, marker: &Marker) -> Result<(), OpenError> {
    let mut content = FORMAT_VERSION.to_be_bytes().to_vec();
    codec::encode_into(marker, &mut content);
    content.extend(crc32fast::hash(&content).to_be_bytes());
    let path = directory.join(FILE_NAME);
    retry_until_space(directory, || replace_file(&path, &content))
        .map_err(|source| OpenError::Io { path, source })
}
