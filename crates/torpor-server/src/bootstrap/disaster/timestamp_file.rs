//! A store's durable copy of the newest timestamp that it has received.
//!
//! An idle cluster publishes resolved timestamps without a write. If it then loses every member and
//! restarts every store, only this file and the clocks bound those timestamps. The file also shows how
//! recent the disk is, if it is a copy.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use torpor_proto::Timestamp;

use crate::process::Process;

const FILE_NAME: &str = "timestamp";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SavedTimestamps {
    newest_ts: Timestamp,
    /// Follows `newest_ts` only once the process has saved the timelines. Until then they can lack a
    /// rollback, after which the timestamps say nothing about the history that they describe.
    pub reached_ts: Timestamp,
}

impl SavedTimestamps {
    /// Returns a bound on the timestamps that the store has received.
    pub fn get_bound(self) -> Timestamp {
        self.newest_ts.saturating_add(SAVE_INTERVAL)
    }

    fn encode(self) -> Vec<u8> {
        let bytes = [self.newest_ts, self.reached_ts].map(|it| it.0.to_le_bytes()).concat();
        [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
    }

    /// A file of release 0.2.0 has one timestamp for both.
    fn decode(content: &[u8]) -> Option<Self> {
        let (bytes, checksum) = content.split_last_chunk()?;
        let [newest_ts, reached_ts] = [bytes.first_chunk()?, bytes.last_chunk()?]
            .map(|it| Timestamp(u64::from_le_bytes(*it)));
        (crc32fast::hash(bytes).to_le_bytes() == *checksum)
            .then_some(Self { newest_ts, reached_ts })
    }
}

/// Saves the result of `get_timestamp` until the process ends.
pub fn save_timestamps(process: &Process, get_timestamp: impl Fn() -> Timestamp) -> ! {
    let directory = process.data_directory.get_path();
    let (mut saved_ts, mut has_failed) = (Timestamp::ZERO, false);
    let mut reached_ts = read_timestamps(process).reached_ts;
    loop {
        std::thread::sleep(SAVE_INTERVAL);
        let newest_ts = get_timestamp();
        if newest_ts == saved_ts {
            continue;
        }
        if process.recovery_state.has_saved_timelines.load(Ordering::SeqCst) {
            reached_ts = newest_ts;
        }
        let content = SavedTimestamps { newest_ts, reached_ts }.encode();
        match overwrite_file(directory, &content, saved_ts == Timestamp::ZERO) {
            Ok(()) => (saved_ts, has_failed) = (newest_ts, false),
            Err(_) if has_failed => {}
            // The file of any other store is as good, so this store keeps serving.
            Err(error) => {
                tracing::warn!("cannot write {}: {error}", directory.join(FILE_NAME).display());
                has_failed = true;
            }
        }
    }
}

/// Overwrites a part of one sector, which is atomic and needs no free space.
fn overwrite_file(directory: &Path, content: &[u8], is_first: bool) -> io::Result<()> {
    let file =
        File::options().write(true).create(true).truncate(false).open(directory.join(FILE_NAME))?;
    file.write_all_at(content, 0)?;
    file.sync_data()?;
    if is_first { File::open(directory)?.sync_all() } else { Ok(()) }
}

/// A missing or damaged file gives zeros.
pub(super) fn read_timestamps(process: &Process) -> SavedTimestamps {
    let content = fs::read(process.data_directory.get_path().join(FILE_NAME));
    content.ok().and_then(|it| SavedTimestamps::decode(&it)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_formats_are_read_and_a_truncated_file_is_not() {
        let saved = SavedTimestamps { newest_ts: Timestamp(9), reached_ts: Timestamp(7) };
        assert_eq!(SavedTimestamps::decode(&saved.encode()), Some(saved));
        assert_eq!(SavedTimestamps::decode(&saved.encode()[..12]), None);
        let bytes = 9u64.to_le_bytes();
        let old_content = [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat();
        let expected = SavedTimestamps { reached_ts: Timestamp(9), ..saved };
        assert_eq!(SavedTimestamps::decode(&old_content), Some(expected));
    }
}
