//! A store's side of a restore: what the reader of the backup may do to this store before its first start.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use std::{io, panic, thread};

use parking_lot::Mutex;
use torpor_engine::{Engine, LoadLimits, RestoreTarget};
use torpor_files::Volume;
use torpor_proto::message::DataSummary;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::restore::{LoadFailure, LoadProgress, RestoreSource};
use torpor_proto::{KeyRange, NodeId};
use torpor_rocksdb::RocksEngine;

use super::disk::measure_file_bytes;
use crate::bootstrap::client::LOG_INTERVAL;
use crate::bootstrap::join::RestoredRegions;
use crate::options::{DiskLimit, StoreOptions};
use crate::process::{Process, StartupPhase};

/// Returns once the target has all its replicas. The caller of [`run_store`](super::run_store) supplies it.
pub type BackupLoader = fn(&RestoreSource, &dyn RestoreTarget);

/// A thread holds one compressed file, and sorts at least a quarter of this.
const THREAD_BYTES: usize = 64 << 20;
/// What a store may use beyond its `--memory` while it moves chunks. Its caches are still empty.
const EXTRA_BYTES: usize = 256 << 20;
/// One thread waits for the bucket or for a sync while another computes.
const THREADS_PER_CORE: usize = 2;
const MAX_RUN_BYTES: usize = 256 << 20;

struct LoadingStore<'a> {
    process: &'a Process,
    store: NodeId,
    engine: &'a RocksEngine,
    disk_limit: DiskLimit,
    limits: LoadLimits,
    /// Those without a record, in key order.
    regions: Vec<RegionDescriptor>,
    ranges: Vec<KeyRange>,
    next_step_id: AtomicU64,
    state: Mutex<LoadState>,
}

#[derive(Default)]
struct LoadState {
    loaded_bytes: u64,
    total_bytes: u64,
    failure_count: u64,
    /// By the ID of each step that is being repeated: its latest failure, and `failure_count` at that one.
    failures: BTreeMap<u64, (LoadFailure, u64)>,
}

impl LoadState {
    fn record_failure(&mut self, step_id: u64, failure: LoadFailure) {
        self.failure_count += 1;
        self.failures.insert(step_id, (failure, self.failure_count));
    }

    /// Reports the latest failure, since a step that waits in a nested step does not fail again.
    fn get_progress(&self) -> LoadProgress {
        let Self { loaded_bytes, total_bytes, ref failures, .. } = *self;
        let (failure, count) =
            failures.values().max_by_key(|it| (!it.0.is_transient, it.1)).cloned().unzip();
        LoadProgress { loaded_bytes, total_bytes, failure, failure_count: count.unwrap_or(0) }
    }
}

/// Blocks until each of `regions`, which are in key order, has a durable replica with its rows from `source`.
pub(super) fn load_replicas(
    process: &Process,
    store: NodeId,
    engine: &RocksEngine,
    options: &StoreOptions,
    (source, mut regions): RestoredRegions,
    load_backup: BackupLoader,
) {
    let mut loaded_ids = BTreeSet::new();
    engine.visit_region_records(&mut |id, _| _ = loaded_ids.insert(id));
    regions.retain(|region| !loaded_ids.contains(&region.id));
    if regions.is_empty() {
        return;
    }
    let (start_time, limits) = (Instant::now(), choose_limits(options, engine));
    let (loaded_count, missing_count) = (loaded_ids.len(), regions.len());
    tracing::info!(source.location, loaded_count, missing_count, ?limits, "loading the backup");
    let target = LoadingStore {
        process,
        store,
        engine,
        disk_limit: options.disk_limit,
        limits,
        ranges: regions.iter().map(|region| region.range.clone()).collect(),
        regions,
        next_step_id: AtomicU64::new(0),
        state: Mutex::default(),
    };
    target.add_progress(0, 0);
    thread::scope(|scope| scope.spawn(|| load_backup(&source, &target)).join())
        .unwrap_or_else(|payload| panic::resume_unwind(payload));
    let byte_count = target.state.lock().loaded_bytes;
    tracing::info!(byte_count, duration = ?start_time.elapsed(), "loaded the backup");
}

fn choose_limits(options: &StoreOptions, engine: &RocksEngine) -> LoadLimits {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let memory_bytes = options.node.memory_bytes + EXTRA_BYTES;
    let thread_count = (THREADS_PER_CORE * core_count).min(memory_bytes / THREAD_BYTES);
    LoadLimits {
        thread_count,
        // A run is copied once, when it is complete.
        run_bytes: (memory_bytes / thread_count / 4).min(MAX_RUN_BYTES),
        table_index_bytes: engine.get_table_index_bytes() / thread_count / 4 * 3,
    }
}

impl LoadingStore<'_> {
    fn update_state(&self, update: impl FnOnce(&mut LoadState)) {
        let mut state = self.state.lock();
        update(&mut state);
        self.process.update_phase(StartupPhase::LoadingBackup(state.get_progress()));
    }
}

impl RestoreTarget for LoadingStore<'_> {
    fn get_engine(&self) -> &dyn Engine {
        self.engine
    }

    fn get_limits(&self) -> LoadLimits {
        self.limits
    }

    fn list_missing_ranges(&self) -> &[KeyRange] {
        &self.ranges
    }

    fn create_replicas(&self, first_index: usize, summaries: &[DataSummary]) {
        let regions = &self.regions[first_index..][..summaries.len()];
        torpor_store::create_restored_replicas(self.engine, self.store, regions, summaries);
        self.engine.flush();
    }

    fn create_temporary_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(self.process.data_directory.get_engine_path())
    }

    fn check_space(&self) -> Result<(), String> {
        let directory = &self.process.data_directory;
        let DiskLimit { full_percent, capacity_bytes } = self.disk_limit;
        let volume = Volume::measure(&directory.get_engine_path())
            .map_err(|error| format!("cannot measure the disk use: {error}"))?;
        let volume_use = (volume.used_bytes, volume.get_total_bytes());
        let capacity_use = capacity_bytes.map(|it| (measure_file_bytes(directory.get_path()), it));
        let is_full = |&(used_bytes, total_bytes): &(u64, u64)| {
            100.0 * used_bytes as f64 >= full_percent * total_bytes as f64
        };
        match capacity_use.into_iter().chain([volume_use]).find(is_full) {
            None => Ok(()),
            Some((used_bytes, total_bytes)) => Err(format!(
                "the disk is full: {used_bytes} of {total_bytes} bytes are used, and the limit is \
                 {full_percent}%; add space, or create the cluster again with more stores"
            )),
        }
    }

    fn add_progress(&self, loaded_bytes: u64, total_bytes: u64) {
        self.update_state(|state| {
            state.loaded_bytes += loaded_bytes;
            state.total_bytes += total_bytes;
        });
    }

    fn repeat_step(&self, step: &mut dyn FnMut() -> Result<(), LoadFailure>) {
        let (mut step_id, start_time) = (None, Instant::now());
        while let Err(failure) = step() {
            tracing::error!(failure.cause, "cannot load the backup; the step will be repeated");
            let step_id = *step_id.get_or_insert_with(|| self.next_step_id.fetch_add(1, Relaxed));
            self.update_state(|state| state.record_failure(step_id, failure));
            thread::sleep(start_time.elapsed().clamp(LOG_INTERVAL / 10, LOG_INTERVAL));
        }
        if let Some(step_id) = step_id {
            self.update_state(|state| _ = state.failures.remove(&step_id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_failure_of_a_nested_step_raises_the_reported_count() {
        let mut state = LoadState::default();
        let counts = [0, 1, 1].map(|step_id| {
            let failure = LoadFailure { is_transient: false, cause: "the disk is full".into() };
            state.record_failure(step_id, failure);
            state.get_progress().failure_count
        });
        assert_eq!(counts, [1, 2, 3]);
    }
}
