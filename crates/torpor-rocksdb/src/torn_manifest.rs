//! Cuts off a last MANIFEST record that a crash has left with stale blocks, which RocksDB would refuse.
//!
//! It may be a damaged synced record instead, but that loses nothing in silence. Without a flush's
//! record, the engine ends before its marker's flush number, and is refused. Without a compaction's,
//! the inputs still exist, or RocksDB reports them as missing.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::damage::BLOCK_BYTES;

/// A checksum of 4 bytes, a length of 2 and a type.
const HEADER_BYTES: usize = 7;

pub fn cut_torn_record(path: &Path) -> io::Result<()> {
    let content = fs::read(path)?;
    let mut end = 0;
    while let Some(next) = find_record_end(&content, end) {
        end = next;
    }
    if end == content.len()
        || (end..content.len()).any(|it| find_record_end(&content, it).is_some())
    {
        return Ok(());
    }
    File::options().write(true).open(path)?.set_len(end as u64)
}

/// Returns `None` unless a valid record starts at `offset`, or after the block's padding there.
fn find_record_end(content: &[u8], mut offset: usize) -> Option<usize> {
    if BLOCK_BYTES - offset % BLOCK_BYTES < HEADER_BYTES {
        offset = offset.next_multiple_of(BLOCK_BYTES);
    }
    let (checksum, rest) = content.get(offset..)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let length = usize::from(u16::from_le_bytes(*length));
    // This is RocksDB's `crc32c::Mask`.
    let actual = crc32c::crc32c(rest.get(..=length)?).rotate_right(15).wrapping_add(0xa282_ead8);
    (actual == u32::from_le_bytes(*checksum)).then_some(offset + HEADER_BYTES + length)
}

#[cfg(test)]
mod tests {
    use torpor_engine::Engine;

    use super::*;
    use crate::RocksEngine;
    use crate::damage::find_manifest_path;

    /// Returns whether an engine with one flush opens after `edit` has changed its MANIFEST.
    fn can_open(should_cut: bool, edit: impl FnOnce(&mut Vec<u8>)) -> bool {
        let directory = tempfile::tempdir().unwrap();
        RocksEngine::open(directory.path(), 8 << 20).unwrap().flush();
        let path = find_manifest_path(directory.path()).unwrap();
        let mut content = fs::read(&path).unwrap();
        edit(&mut content);
        fs::write(&path, content).unwrap();
        if should_cut {
            cut_torn_record(&path).unwrap();
        }
        RocksEngine::open(directory.path(), 8 << 20).is_ok()
    }

    #[test]
    fn stale_tail_is_cut_off_and_a_damaged_flush_is_refused() {
        let append_stale_bytes = |content: &mut Vec<u8>| content.extend([1; 1000]);
        assert!(!can_open(false, append_stale_bytes) && can_open(true, append_stale_bytes));
        assert!(!can_open(true, |content| content
            .iter_mut()
            .rev()
            .take(100)
            .for_each(|it| *it = 1)));
        assert!(!can_open(true, |content| content[HEADER_BYTES] ^= 1));
    }
}
