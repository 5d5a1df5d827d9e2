//! The scrubber's pace and position.

use std::time::SystemTime;

use torpor_proto::KeyRange;
use torpor_rocksdb::Scrubber;

use super::*;

const PERIOD: Duration = Duration::from_secs(2);

fn get_gauge(engine: &RocksEngine, name: &str) -> u64 {
    engine.collect_gauges().iter().find(|gauge| gauge.0 == name).unwrap().2
}

fn create_engine(directory: &Path, size_mib: u64) -> RocksEngine {
    let engine = RocksEngine::open(directory, MEMORY_BYTES).unwrap();
    write_rows(&engine, 0..size_mib << 10, 1, Some(1 << 10));
    flush_and_wait(&engine);
    engine
}

/// Returns the delay after each step.
fn finish_pass(scrubber: &mut Scrubber, now: SystemTime) -> Vec<Duration> {
    let mut delays = vec![scrubber.run_step(now)];
    while scrubber.is_in_pass() {
        delays.push(scrubber.run_step(now));
    }
    delays
}

#[test]
fn pass_reads_everything_within_the_period_at_any_size() {
    for size_mib in [3, 30] {
        let directory = tempfile::tempdir().unwrap();
        let engine = create_engine(directory.path(), size_mib);
        let delays = finish_pass(&mut Scrubber::new(&engine, PERIOD), SystemTime::now());
        assert!(delays.iter().sum::<Duration>() < PERIOD, "{delays:?}");
        assert!(get_gauge(&engine, "engine_scrubbed_bytes") >= size_mib << 20);
    }
}

#[test]
fn pass_accepts_an_ingested_table() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (source, range) = (create_engine(directories[0].path(), 1), KeyRange::default());
    let chunk =
        source.export_chunk(&range, Timestamp::ZERO, Timestamp::MAX, &Default::default(), 8 << 20);
    let engine = RocksEngine::open(directories[1].path(), MEMORY_BYTES).unwrap();
    let mut table = engine.create_table();
    assert!(table.add_chunk(chunk.unwrap()) && table.ingest(&engine).is_some());
    finish_pass(&mut Scrubber::new(&engine, PERIOD), SystemTime::now());
    assert!(get_gauge(&engine, "engine_scrubbed_bytes") >= 1 << 20);
}

#[test]
fn restart_continues_the_pass_and_keeps_the_period() {
    const LONG_PERIOD: Duration = Duration::from_secs(3600);
    let (directory, start) = (tempfile::tempdir().unwrap(), SystemTime::now());
    let get_time = |minute: u64| start + Duration::from_secs(60 * minute);
    let engine = create_engine(directory.path(), 8);
    let mut scrubber = Scrubber::new(&engine, LONG_PERIOD);
    let step_count = finish_pass(&mut scrubber, start).len();
    for minute in 60..65 {
        scrubber.run_step(get_time(minute));
    }
    drop((scrubber, engine));

    let engine = RocksEngine::open(directory.path(), MEMORY_BYTES).unwrap();
    let delays = finish_pass(&mut Scrubber::new(&engine, LONG_PERIOD), get_time(70));
    assert_eq!(delays.len(), step_count - 5);
    assert_eq!(Scrubber::new(&engine, LONG_PERIOD).run_step(get_time(90)), LONG_PERIOD / 2);
}
