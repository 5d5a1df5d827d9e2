//! The marker file, which holds the format version and the position of the last flush.
//!
//! It is outside RocksDB for two reasons. An unknown format is refused before RocksDB modifies any
//! file. And RocksDB takes a damaged end of its MANIFEST for a torn write, and then silently opens
//! an older state, which the position reveals.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use bytes::Buf;

use crate::OpenError;

pub const FORMAT_VERSION: u32 = 2;
const FILE_NAME: &str = "TORPOR-ENGINE";

/// Returns the position of the last flush, or `None` if `directory` has no marker.
pub fn read_marker(directory: &Path) -> Result<Option<u64>, OpenError> {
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
        .and_then(|(mut body, _)| Some((body.try_get_u32().ok()?, body.try_get_u64().ok())));
    match fields {
        Some((FORMAT_VERSION, Some(flushed_position))) => Ok(Some(flushed_position)),
        Some((version, _)) if version != FORMAT_VERSION => {
            Err(OpenError::UnsupportedFormat { path, version })
        }
        _ => Err(OpenError::Corrupt { path, cause: "checksum mismatch".into() }),
    }
}

/// Replaces the marker atomically and durably.
pub fn write_marker(directory: &Path, flushed_position: u64) -> Result<(), OpenError> {
    let mut content = [&FORMAT_VERSION.to_be_bytes()[..], &flushed_position.to_be_bytes()].concat();
    content.extend(crc32fast::hash(&content).to_be_bytes());
    let path = directory.join(FILE_NAME);
    replace_file(directory, &path, &content).map_err(|source| OpenError::Io { path, source })
}

fn replace_file(directory: &Path, path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(directory)?.sync_all()
}
