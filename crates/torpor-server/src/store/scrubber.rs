//! Runs the engine's [`Scrubber`].

use std::thread;
use std::time::{Duration, SystemTime};

use torpor_rocksdb::{RocksEngine, Scrubber};

/// A store first catches up.
const START_DELAY: Duration = Duration::from_secs(120);
/// All data is read once in this time, whatever its size.
const PERIOD: Duration = Duration::from_secs(24 * 3600);

/// The body of the scrubber thread.
pub fn run_scrubber(engine: &RocksEngine) {
    torpor_files::lower_thread_priority();
    let (mut scrubber, mut delay) = (Scrubber::new(engine, PERIOD), START_DELAY);
    loop {
        thread::sleep(delay);
        let was_in_pass = scrubber.is_in_pass();
        delay = scrubber.run_step(SystemTime::now());
        if was_in_pass && !scrubber.is_in_pass() {
            tracing::info!("the checksums of the engine's data are correct");
        }
    }
}
