//! Reads the whole engine at intervals. Otherwise every replica of an idle region could become damaged
//! before anything reads one.

use std::thread;
use std::time::Duration;

use torpor_rocksdb::RocksEngine;

/// A store first catches up.
const FIRST_PASS_DELAY: Duration = Duration::from_secs(600);
const PASS_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// Together at most 4 MiB/s, at which 400 GB take about a day.
const STEP_BYTES: usize = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(250);

/// The body of the scrubber thread.
pub fn run_scrubber(engine: &RocksEngine) {
    torpor_rocksdb::lower_thread_priority();
    thread::sleep(FIRST_PASS_DELAY);
    loop {
        engine.verify_checksums(STEP_BYTES, || thread::sleep(STEP_INTERVAL));
        tracing::info!("the checksums of the engine's data are correct");
        thread::sleep(PASS_INTERVAL);
    }
}
