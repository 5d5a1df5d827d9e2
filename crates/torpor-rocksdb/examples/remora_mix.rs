//! Drives the engine as one store of three does under the Remora mix, checks every read, and prints
//! the CPU time of each kind of call, and its share of one operation of the mix on all three stores.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp, Zipf};
use rustix::time::{ClockId, clock_gettime};
use torpor_engine::{Engine, Version, WriteBatch};
use torpor_proto::txn::{
    CommittedWrite, Mutation, Outcome, RecordedOutcome, RetryKey, RetryRecord, TxnHeader,
};
use torpor_proto::{Key, KeyRange, Timestamp, TxnId, Value};
use torpor_rocksdb::RocksEngine;

/// The allocator of the `torpor` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const THREAD_COUNT: usize = 4;
const RANGE_COUNT: usize = 2_000_000;
const HOT_RANGE_COUNT: usize = 3000;
const ROWS_PER_RANGE: usize = 1000;
/// As with `--preload 2GB`.
const COLD_ROWS_PER_RANGE: usize = 4;
const COLD_ROW_COUNT: usize = RANGE_COUNT * COLD_ROWS_PER_RANGE;
const ROWS_PER_THREAD: usize = HOT_RANGE_COUNT * ROWS_PER_RANGE / THREAD_COUNT;
/// One step is 45 transactions and 40 reads, which is one store's share of the mix.
const TXNS_PER_STEP: usize = 45;
/// Three stores apply each transaction, and 150 of the mix's 550 operations are transactions.
const STORE_TXNS_PER_OPERATION: f64 = 3.0 * 150.0 / 550.0;
const CALL_NAMES: [&str; 6] = ["write", "get_outcome", "validate", "hot_get", "cold_get", "scan"];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 150_000)]
    txn_per_s: usize,
    /// The run takes longer if the engine falls behind `txn_per_s`.
    #[arg(long, default_value_t = 60)]
    duration_s: u64,
    /// The engine's share of `--memory 10GiB`.
    #[arg(long, default_value_t = 6400)]
    memory_mib: usize,
    /// The keys and values written between two calls of `flush`, about those of one checkpoint.
    #[arg(long, default_value_t = 350)]
    flush_mib: usize,
}

#[derive(Clone, Copy, Default)]
struct CallStatistics {
    count: usize,
    cache_miss_count: usize,
    cpu_time: Duration,
    slowest_step: Duration,
}

#[derive(Clone, Copy, Default)]
struct Row {
    commit_ts: Timestamp,
    event_count: u32,
}

/// Owns a quarter of the hot ranges, as a store's worker does.
struct Worker<'a> {
    engine: &'a RocksEngine,
    unflushed_bytes: &'a AtomicUsize,
    index: usize,
    rng: SmallRng,
    rows: Vec<Row>,
    last_ts: Timestamp,
    statistics: [CallStatistics; 6],
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn format_cold_key(index: usize) -> Key {
    let (range_index, row_index) = (index / COLD_ROWS_PER_RANGE, index % COLD_ROWS_PER_RANGE);
    format!("bench/{range_index:010}/cold/{row_index:08x}").into()
}

/// Returns the version, and whether `get_cached` missed.
fn read_newest(engine: &RocksEngine, key: &[u8]) -> (Option<Version>, bool) {
    match engine.get_cached(key, Timestamp::MAX) {
        Ok(version) => (version, false),
        Err(_) => (engine.get(key, Timestamp::MAX), true),
    }
}

impl Worker<'_> {
    fn format_row_key(&self, row_index: usize, suffix: &str) -> Key {
        let hot_index = row_index / ROWS_PER_RANGE * THREAD_COUNT + self.index;
        let range_index = hot_index * 1_299_709 % RANGE_COUNT;
        let shipment = row_index * 387 % ROWS_PER_RANGE;
        format!("bench/{range_index:010}/5e1f0a7c/{shipment:08x}{suffix}").into()
    }

    fn pick_row(&mut self, exponent: f64) -> usize {
        let mut pick = |count| self.rng.sample(Zipf::new(count as f64, exponent).unwrap()) as usize;
        (pick(HOT_RANGE_COUNT / THREAD_COUNT) - 1) * ROWS_PER_RANGE + pick(ROWS_PER_RANGE) - 1
    }

    /// Returns 100 to 1,000 bytes, 256 on average, that compress 2:1.
    fn generate_value(&mut self) -> Value {
        let length = 100.0 + self.rng.sample(Exp::new(1.0 / 156.0_f64).unwrap()).min(900.0);
        let mut half = vec![0; length as usize / 2];
        self.rng.fill(&mut half[..]);
        half.repeat(2).into()
    }

    fn issue_timestamp(&mut self) -> Timestamp {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let earliest = Timestamp::from_physical_ms(now_ms).0 + self.index as u64;
        self.last_ts = Timestamp(earliest.max(self.last_ts.0 + THREAD_COUNT as u64));
        self.last_ts
    }

    fn update_row(&mut self, row_index: usize) -> Key {
        self.rows[row_index].commit_ts = self.last_ts;
        self.format_row_key(row_index, "")
    }

    /// Adds a transaction at the last issued timestamp.
    fn add_txn(&mut self, mut keys: Vec<Key>, batch: &mut WriteBatch) {
        keys.sort();
        keys.dedup();
        let (commit_ts, id) = (self.last_ts, TxnId(self.rng.random()));
        let first_try_ms = commit_ts.physical_ms() - 2;
        let key = RetryKey { anchor_key: keys[0].clone(), id, first_try_ms };
        let outcome = Outcome::Committed(commit_ts);
        batch.retry_records.push(RetryRecord {
            key,
            recorded_ts: commit_ts,
            outcome: RecordedOutcome::new(outcome, Some(Default::default())),
        });
        let header = TxnHeader { id, partition_hash: self.rng.random(), ..TxnHeader::default() };
        let mutations: Vec<_> = keys
            .into_iter()
            .map(|key| Mutation::Put { key, value: self.generate_value() })
            .collect();
        self.unflushed_bytes.fetch_add(mutations.iter().map(Mutation::count_bytes).sum(), Relaxed);
        batch.writes.push(Arc::new(CommittedWrite::new(commit_ts, header, mutations)));
    }

    fn preload(&mut self) {
        let cold_count = COLD_ROW_COUNT / THREAD_COUNT;
        let split_into_txns = |count| (0..count).step_by(100).map(|start| start..start + 100);
        let mut load = |indexes: Range<usize>, get_key: fn(&mut Self, usize) -> Key| {
            self.issue_timestamp();
            let keys = indexes.map(|index| get_key(self, index)).collect();
            let mut batch = WriteBatch::default();
            self.add_txn(keys, &mut batch);
            self.engine.write(batch);
        };
        split_into_txns(ROWS_PER_THREAD).for_each(|indexes| load(indexes, Self::update_row));
        for indexes in split_into_txns(cold_count) {
            load(indexes, |worker, index| {
                format_cold_key(index + worker.index * (COLD_ROW_COUNT / THREAD_COUNT))
            });
        }
    }

    fn generate_batch(&mut self) -> WriteBatch {
        let mut batch = WriteBatch::default();
        for _ in 0..TXNS_PER_STEP {
            self.issue_timestamp();
            let row_index = self.pick_row(0.6);
            let mut keys = vec![self.update_row(row_index)];
            match self.rng.random_range(0..10) {
                0..7 => {
                    self.rows[row_index].event_count += 1;
                    let suffix = format!("/{:08x}0000", self.rows[row_index].event_count);
                    keys.push(self.format_row_key(row_index, &suffix));
                }
                7..9 => {}
                _ => keys
                    .extend([self.pick_row(0.6), self.pick_row(0.6)].map(|i| self.update_row(i))),
            }
            self.add_txn(keys, &mut batch);
        }
        batch
    }

    /// `run` returns its number of cache misses.
    fn measure(&mut self, name: &str, count: usize, run: impl FnOnce(&RocksEngine) -> usize) {
        let (start, start_cpu) = (Instant::now(), read_clock(ClockId::ThreadCPUTime));
        let cache_miss_count = run(self.engine);
        let index = CALL_NAMES.iter().position(|candidate| *candidate == name).unwrap();
        let statistics = &mut self.statistics[index];
        statistics.cpu_time += read_clock(ClockId::ThreadCPUTime) - start_cpu;
        statistics.slowest_step = statistics.slowest_step.max(start.elapsed());
        statistics.count += count;
        statistics.cache_miss_count += cache_miss_count;
    }

    fn measure_row_reads(&mut self, name: &str, count: usize, exponent: f64) {
        let mut pick_read = || {
            let row_index = self.pick_row(exponent);
            (self.format_row_key(row_index, ""), self.rows[row_index].commit_ts)
        };
        let reads: Vec<_> = (0..count).map(|_| pick_read()).collect();
        let keys = Vec::from_iter(reads.iter().map(|(key, _)| &key[..]));
        self.measure(name, count, |engine| {
            let mut is_missing = [true; 32];
            engine.visit_newest_rows(&keys, &mut |index, version| {
                assert_eq!(version.unwrap().commit_ts, reads[index].1);
                is_missing[index] = false;
            });
            let check_read = |(key, expected_ts): &&(Key, Timestamp)| {
                let (version, is_miss) = read_newest(engine, key);
                assert_eq!(version.unwrap().commit_ts, *expected_ts);
                is_miss
            };
            let missing = reads.iter().zip(is_missing).filter(|it| it.1).map(|it| it.0);
            missing.filter(check_read).count()
        });
    }

    fn measure_scan(&mut self) {
        let row_index = self.pick_row(0.99);
        let range = KeyRange::from_prefix(&self.format_row_key(row_index, "/"));
        let expected_count = self.rows[row_index].event_count.min(10);
        self.measure("scan", 1, |engine| {
            let row_count = Cell::new(0);
            let mut visit = |_, _| row_count.replace(row_count.get() + 1) < 9;
            let is_miss = engine.scan_cached(&range, Timestamp::MAX, true, &mut visit).is_err();
            if is_miss {
                row_count.set(0);
                engine.scan_live_rows(&range, Timestamp::MAX, true, &mut visit);
            }
            assert_eq!(row_count.get(), expected_count);
            is_miss.into()
        });
    }

    fn run_step(&mut self) {
        let batch = self.generate_batch();
        let led_records = &batch.retry_records[..TXNS_PER_STEP / 3];
        self.measure("get_outcome", led_records.len(), |engine| {
            assert!(led_records.iter().all(|record| engine.get_outcome(&record.key).is_none()));
            0
        });
        // The store keeps its recent writes for feeds, so the engine does not free them.
        let _recent_writes = batch.writes.clone();
        self.measure("write", TXNS_PER_STEP, |engine| {
            engine.write(batch);
            0
        });
        self.measure_row_reads("validate", 6, 0.6);
        self.measure_row_reads("hot_get", 32, 0.99);
        let keys = [(); 6].map(|()| format_cold_key(self.rng.random_range(0..COLD_ROW_COUNT)));
        self.measure("cold_get", keys.len(), |engine| {
            let reads = keys.iter().map(|key| read_newest(engine, key));
            reads.inspect(|(version, _)| assert!(version.is_some())).filter(|read| read.1).count()
        });
        self.measure_scan();
        self.measure_scan();
    }

    /// Returns the CPU time of this thread, and the elapsed time.
    fn run_mix(&mut self, arguments: &Arguments) -> (Duration, Duration) {
        let interval =
            Duration::from_secs((TXNS_PER_STEP * THREAD_COUNT) as u64) / arguments.txn_per_s as u32;
        let (start, mut scheduled) = (Instant::now(), Duration::ZERO);
        while scheduled.as_secs() < arguments.duration_s {
            self.run_step();
            scheduled += interval;
            thread::sleep(scheduled.saturating_sub(start.elapsed()));
        }
        (read_clock(ClockId::ThreadCPUTime), start.elapsed())
    }
}

/// Runs `run` on every worker while this thread flushes, and then waits for compaction to end.
fn run_phase<T: Send>(
    workers: &mut [Worker],
    flush_bytes: usize,
    run: impl Fn(&mut Worker) -> T + Sync,
) -> Vec<T> {
    let Worker { engine, unflushed_bytes, .. } = workers[0];
    let mut slowest_flush = Duration::ZERO;
    let results = thread::scope(|scope| {
        let threads: Vec<_> =
            workers.iter_mut().map(|worker| scope.spawn(|| run(worker))).collect();
        while !threads.iter().all(|thread| thread.is_finished()) {
            thread::sleep(Duration::from_millis(10));
            if unflushed_bytes.load(Relaxed) >= flush_bytes {
                unflushed_bytes.store(0, Relaxed);
                let start = Instant::now();
                engine.flush();
                slowest_flush = slowest_flush.max(start.elapsed());
            }
        }
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    eprintln!("the slowest flush took {slowest_flush:.1?}");
    engine.flush();
    loop {
        let start_cpu = read_clock(ClockId::ProcessCPUTime);
        thread::sleep(Duration::from_secs(1));
        if read_clock(ClockId::ProcessCPUTime) - start_cpu < Duration::from_millis(5) {
            return results;
        }
    }
}

fn read_process_counter(file_name: &str, label: &str) -> usize {
    let text = fs::read_to_string(format!("/proc/self/{file_name}")).unwrap_or_default();
    let mut words = text.split_whitespace().skip_while(|word| *word != label);
    words.nth(1).map_or(0, |number| number.parse().unwrap())
}

fn print_report(
    workers: &[Worker],
    background_time: Duration,
    written_bytes: usize,
    elapsed: Duration,
) {
    let txn_count: usize = workers.iter().map(|worker| worker.statistics[0].count).sum();
    let divide_us = |time: Duration, count: usize| time.as_secs_f64() * 1e6 / count as f64;
    let operation_count = (txn_count as f64 / STORE_TXNS_PER_OPERATION) as usize;
    let mut total_time = background_time;
    println!("call         µs/call   µs/op  cache misses  slowest step");
    for (index, name) in CALL_NAMES.iter().enumerate() {
        let calls = || workers.iter().map(|worker| worker.statistics[index]);
        let count: usize = calls().map(|call| call.count).sum();
        let cpu_time = calls().map(|call| call.cpu_time).sum();
        total_time += cpu_time;
        println!(
            "{name:12} {:7.2} {:7.2} {:12}% {:10} ms",
            divide_us(cpu_time, count),
            divide_us(cpu_time, operation_count),
            calls().map(|call| call.cache_miss_count).sum::<usize>() * 100 / count,
            calls().map(|call| call.slowest_step.as_millis()).max().unwrap()
        );
    }
    println!("{:20} {:7.2}", "background", divide_us(background_time, operation_count));
    println!(
        "{:.2} µs/op on three stores, {} txn/s, {} bytes/op written, {} MiB peak memory",
        divide_us(total_time, operation_count),
        txn_count * 1000 / elapsed.as_millis() as usize,
        written_bytes / operation_count,
        read_process_counter("status", "VmHWM:") >> 10
    );
}

fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir().unwrap();
    let engine = RocksEngine::open(directory.path(), arguments.memory_mib << 20).unwrap();
    let unflushed_bytes = AtomicUsize::new(0);
    let create_worker = |index| Worker {
        engine: &engine,
        unflushed_bytes: &unflushed_bytes,
        index,
        rng: SmallRng::seed_from_u64(index as u64),
        rows: vec![Row::default(); ROWS_PER_THREAD],
        last_ts: Timestamp::ZERO,
        statistics: Default::default(),
    };
    let mut workers: Vec<_> = (0..THREAD_COUNT).map(create_worker).collect();
    let flush_bytes = arguments.flush_mib << 20;
    run_phase(&mut workers, flush_bytes, |worker| worker.preload());

    let start_cpu = read_clock(ClockId::ProcessCPUTime);
    let start_bytes = read_process_counter("io", "wchar:");
    let worker_times = run_phase(&mut workers, flush_bytes, |worker| worker.run_mix(&arguments));
    let background_time = read_clock(ClockId::ProcessCPUTime)
        - start_cpu
        - worker_times.iter().map(|times| times.0).sum();
    let elapsed = worker_times.iter().map(|times| times.1).max().unwrap();
    let written_bytes = read_process_counter("io", "wchar:") - start_bytes;
    print_report(&workers, background_time, written_bytes, elapsed);
}
