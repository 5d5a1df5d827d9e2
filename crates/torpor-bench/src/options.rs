//! The settings of one process of a run.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::load::Load;
use crate::measurements::INTERVAL;
use crate::workload::Workload;

const MIN_DEFAULT_RANGE_COUNT: u64 = 1000;
const MAX_THREAD_COUNT: usize = 1024;
const MAX_CLIENT_COUNT: usize = 10_000;
const DEFAULT_RATE_PER_THREAD: f64 = 25_000.0;

#[derive(Clone, Debug)]
pub struct RunOptions {
    pub workload: Workload,
    /// The size of the bulk preload, which is spread over all ranges.
    pub preload_bytes: u64,
    /// An earlier run has written the same bulk preload.
    pub is_preload_reused: bool,
    pub thread_count: usize,
    /// Rounded up, so that every thread and every zone has equally many clients.
    pub client_count: usize,
    pub timeout: Duration,
    /// Random if `None`.
    pub run_id: Option<String>,
    pub process_index: u16,
    pub process_count: u16,
    /// How often each of several processes shows that it runs, and looks for the failure of another.
    pub heartbeat_interval: Duration,
    /// Each process follows only its partition of the keys, and writes only the shipments there.
    pub is_feed_partitioned: bool,
    /// The clients connect only when a period of load starts, so they have no connection and no route.
    pub is_cold_start: bool,
}

impl RunOptions {
    /// Returns the options of a single process, with enough threads for the workload's rate.
    pub fn new(workload: Workload) -> Self {
        Self {
            thread_count: choose_thread_count(Some(Load::Open { rate: workload.rate })),
            workload,
            preload_bytes: 0,
            is_preload_reused: false,
            client_count: 0,
            timeout: Duration::from_secs(10),
            run_id: None,
            process_index: 0,
            process_count: 1,
            heartbeat_interval: INTERVAL,
            is_feed_partitioned: false,
            is_cold_start: false,
        }
    }

    pub fn validate(&self) -> Result<()> {
        let Self { thread_count, client_count, process_index, process_count, .. } = self;
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(thread_count),
            "--threads is {thread_count}; it must be from 1 to {MAX_THREAD_COUNT}"
        );
        ensure!(
            *client_count <= MAX_CLIENT_COUNT,
            "--clients is {client_count}, above the limit of {MAX_CLIENT_COUNT}"
        );
        ensure!(
            process_index < process_count,
            "--process-index is {process_index}; it must be below --processes, which is {process_count}"
        );
        ensure!(
            *process_count == 1 || self.run_id.is_some(),
            "--processes is {process_count}, which requires --run-id"
        );
        self.workload.validate()
    }

    pub(crate) fn get_range_count(&self, region_count: u64) -> u32 {
        let default_count =
            region_count.max(MIN_DEFAULT_RANGE_COUNT).try_into().unwrap_or(u32::MAX);
        self.workload.ranges.count.unwrap_or(default_count)
    }

    /// Returns the process's index and the process count.
    pub(crate) fn get_process_position(&self) -> (usize, usize) {
        (self.process_index.into(), self.process_count.into())
    }

    /// Returns the zone index of each client of thread `thread_index`. Fewer clients make larger
    /// batches, so a thread has only one if the zones divide the threads evenly.
    pub(crate) fn list_client_zones(&self, thread_index: usize, zone_count: usize) -> Vec<usize> {
        let min_count = self.client_count.div_ceil(self.thread_count).max(1);
        let is_even = |count: &usize| (count * self.thread_count).is_multiple_of(zone_count);
        let count = (min_count..).find(is_even).expect("a multiple of zone_count is even");
        (0..count).map(|index| (thread_index * count + index) % zone_count).collect()
    }

    pub(crate) fn create_run_tag(&self) -> u32 {
        match &self.run_id {
            Some(run_id) => crc32fast::hash(run_id.as_bytes()),
            None => RandomState::new().hash_one(()) as u32,
        }
    }
}

/// Returns the default number of load threads for `load`, or for a load that is not known yet.
pub fn choose_thread_count(load: Option<Load>) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    match load {
        Some(Load::Open { rate }) => {
            ((rate / DEFAULT_RATE_PER_THREAD).ceil() as usize).clamp(1, core_count.div_ceil(2))
        }
        Some(Load::Closed { concurrency }) => {
            concurrency.div_ceil(64).clamp(1, core_count.div_ceil(4))
        }
        None => core_count.div_ceil(4),
    }
}
