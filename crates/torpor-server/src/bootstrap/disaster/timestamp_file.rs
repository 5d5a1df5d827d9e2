//! A store's durable copy of the newest timestamp that it has received.
//!
//! An idle cluster publishes resolved timestamps without a write. If it then loses every member and
//! restarts every store, only this file and the clocks bound those timestamps.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use torpor_proto::Timestamp;

const FILE_NAME: &str = "timestamp";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Saves the result of `get_timestamp` in `directory` until the process ends.
pub fn save_timestamps(directory: &Path, get_timestamp: impl Fn() -> Timestamp) -> ! {
    let (mut saved_ts, mut has_failed) = (Timestamp::ZERO, false);
    loop {
        std::thread::sleep(SAVE_INTERVAL);
        let timestamp = get_timestamp();
        if timestamp == saved_ts {
            continue;
        }
        match write_timestamp(directory, timestamp, saved_ts == Timestamp::ZERO) {
            Ok(()) => (saved_ts, has_failed) = (timestamp, false),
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
fn write_timestamp(directory: &Path, timestamp: Timestamp, is_first: bool) -> io::Result<()> {
    let file =
        File::options().write(true).create(true).truncate(false).open(directory.join(FILE_NAME))?;
    file.write_all_at(&encode_timestamp(timestamp), 0)?;
    file.sync_data()?;
    if is_first { File::open(directory)?.sync_all() } else { Ok(()) }
}

fn encode_timestamp(timestamp: Timestamp) -> Vec<u8> {
    let bytes = timestamp.0.to_le_bytes();
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

/// Returns a bound on the timestamps that the store has received, unless the file is missing or damaged.
pub(super) fn read_timestamp_bound(directory: &Path) -> Option<Timestamp> {
    let content = fs::read(directory.join(FILE_NAME)).ok()?;
    let timestamp = Timestamp(u64::from_le_bytes(*content.first_chunk()?));
    (content == encode_timestamp(timestamp)).then(|| timestamp.saturating_add(SAVE_INTERVAL))
}
