//! Tells the control while the engine is stalled.
//!
//! No worker waits for the engine's disk, and until the write buffer is exhausted the store only refuses
//! writes. So the log's syncs and the workers' rounds do not show such a stall.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use torpor_engine::{Engine, FlushBacklog};
use torpor_files::is_space_error;
use torpor_proto::Timestamp;
use torpor_proto::check::Health;
use torpor_rocksdb::RocksEngine;
use torpor_store::ControlInput;

use super::Store;
use super::disk::measure_file_bytes;

/// Time is counted in ticks, so that a pause of the process counts as one.
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The sync of a whole table file takes far longer than that of the log, also on a healthy disk.
const FLUSH_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// One step of a read, which a healthy disk serves in milliseconds.
const READ_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_FILE: &str = "PROBE";

/// A thread that repeats a check, which may block for ever.
struct Probe {
    ticks_since_success: Arc<AtomicU32>,
    timeout: Duration,
}

impl Probe {
    fn spawn(
        timeout: Duration,
        mut check: impl FnMut() -> bool + Send + 'static,
    ) -> io::Result<Self> {
        let ticks_since_success = Arc::<AtomicU32>::default();
        let tick_count = ticks_since_success.clone();
        thread::Builder::new().name("engine-probe".into()).spawn(move || {
            loop {
                if check() {
                    tick_count.store(0, Relaxed);
                }
                thread::sleep(TICK_INTERVAL);
            }
        })?;
        Ok(Self { ticks_since_success, timeout })
    }

    /// Returns whether the check is overdue.
    fn count_tick(&self) -> bool {
        TICK_INTERVAL * self.ticks_since_success.fetch_add(1, Relaxed) > self.timeout
    }
}

/// An error, such as that of a full disk, is an answer too. The engine reports its own errors.
fn sync_probe_file(directory: &Path) -> io::Result<()> {
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(directory.join(PROBE_FILE))?;
    file.write_all(b"\n")?;
    file.sync_data()
}

impl Store {
    pub fn start_engine_watchdog(self: Arc<Self>, engine: Arc<RocksEngine>) -> io::Result<()> {
        let directory = &self.process.data_directory;
        let (engine_path, mut previous_progress) = (directory.get_engine_path(), (0, 0));
        let probed_engine = engine.clone();
        // It also covers a stall of some files only, or of the compactions that a flush waits for.
        let is_flush_progressing = move || {
            probed_engine.get_flush_backlog() == FlushBacklog::Small || {
                let progress =
                    (probed_engine.count_applied_batches(), measure_file_bytes(&engine_path));
                // While a flush waits for space, RocksDB's own log grows.
                std::mem::replace(&mut previous_progress, progress) != progress
                    && !probed_engine.get_space_use().is_waiting_for_space
            }
        };
        let mut probes = vec![Probe::spawn(FLUSH_STALL_TIMEOUT, is_flush_progressing)?];
        let engine_path = directory.get_engine_path();
        if engine_path.metadata()?.dev() != directory.get_log_path().metadata()?.dev() {
            self.run_control([ControlInput::SetEngineSyncedTs(Timestamp::ZERO)]);
            let store = self.clone();
            probes.push(Probe::spawn(self.config.tuning.get_stall_timeout(), move || {
                let timestamp = store.control.get_newest_timestamp();
                if sync_probe_file(&engine_path).err().is_none_or(|it| is_space_error(&it)) {
                    store.run_control([ControlInput::SetEngineSyncedTs(timestamp)]);
                }
                true
            })?);
        }
        let probed_engine = engine.clone();
        let read_probe =
            Probe::spawn(READ_STALL_TIMEOUT, move || probed_engine.check_read_progress())?;
        self.process.peer_runtime.clone().spawn(self.watch_probes(engine, probes, read_probe));
        Ok(())
    }

    async fn watch_probes(
        self: Arc<Self>,
        engine: Arc<RocksEngine>,
        write_probes: Vec<Probe>,
        read_probe: Probe,
    ) {
        let mut previous_health = Health::Healthy;
        loop {
            tokio::time::sleep(TICK_INTERVAL).await;
            let is_overdue = write_probes.iter().filter(|probe| probe.count_tick()).count() > 0;
            // With a small backlog the store admits every write, so it can lead too.
            let is_flush_stalled = is_overdue && engine.get_flush_backlog() != FlushBacklog::Small;
            let are_reads_stalled = read_probe.count_tick();
            self.task_pools.are_reads_stalled.store(are_reads_stalled, Relaxed);
            // A majority may need this store, so it follows for as long as it can apply entries.
            let health = if is_flush_stalled && engine.is_buffer_exhausted() {
                Health::DiskStalled
            } else if is_flush_stalled || are_reads_stalled {
                Health::EngineStalled
            } else {
                Health::Healthy
            };
            if std::mem::replace(&mut previous_health, health) != health {
                self.run_control([ControlInput::SetEngineHealth(health)]);
                match health {
                    Health::Healthy => tracing::info!("the engine's disk answers again"),
                    _ => tracing::warn!(
                        are_reads_stalled,
                        can_follow = health.can_follow(),
                        "the engine's disk has stalled"
                    ),
                }
            }
        }
    }
}
