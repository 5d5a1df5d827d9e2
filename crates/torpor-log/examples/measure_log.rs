//! Measures the log on the file system of the temporary directory (`TMPDIR`).
//!
//! `cargo run --release -p torpor-log --example measure_log`

use std::error::Error;
use std::time::{Duration, Instant};

use torpor_log::{FileDisk, Log, Stream};

const RECORD: [u8; 256] = [0x5a; 256];
const MAX_SYNC_COUNT: usize = 2000;
const MAX_RECORD_COUNT: usize = 400_000;

fn main() -> Result<(), Box<dyn Error>> {
    println!("records/sync  append_ns  sync_p50_us  sync_p99_us  sync_mean_us  replay_ns");
    [1, 16, 64, 256, 4096].into_iter().try_for_each(measure_batches)
}

fn measure_batches(records_per_sync: usize) -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir()?;
    let mut log = Log::open(FileDisk::open(&directory)?, |_, _| Ok(()))?;
    let sync_count = MAX_SYNC_COUNT.min(MAX_RECORD_COUNT / records_per_sync);
    let mut append_duration = Duration::ZERO;
    let mut sync_durations = Vec::new();
    for _ in 0..sync_count {
        let start = Instant::now();
        (0..records_per_sync).for_each(|_| log.append(Stream::Data, &RECORD));
        append_duration += start.elapsed();
        let start = Instant::now();
        log.sync()?;
        sync_durations.push(start.elapsed());
    }
    drop(log);
    sync_durations.sort();

    let start = Instant::now();
    let mut record_count = 0;
    Log::open(FileDisk::open(&directory)?, |_, _| {
        record_count += 1;
        Ok(())
    })?;
    println!(
        "{records_per_sync:12} {:10} {:12} {:12} {:13} {:10}",
        append_duration.as_nanos() / record_count,
        sync_durations[sync_count / 2].as_micros(),
        sync_durations[sync_count * 99 / 100].as_micros(),
        sync_durations.iter().sum::<Duration>().as_micros() / sync_count as u128,
        start.elapsed().as_nanos() / record_count,
    );
    Ok(())
}
