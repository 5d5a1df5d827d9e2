//! The store that loads a backup, as the reader of that backup sees it.

use std::fs::File;
use std::io;

use torpor_proto::KeyRange;
use torpor_proto::message::DataSummary;
use torpor_proto::restore::LoadFailure;

use crate::Engine;

#[derive(Clone, Copy, Debug)]
pub struct LoadLimits {
    pub thread_count: usize,
    /// Each thread sorts this many bytes of changes at once.
    pub run_bytes: usize,
    /// What each thread's table may keep in memory for its indexes.
    pub table_index_bytes: usize,
}

/// Its methods are called from several threads, and can block.
pub trait RestoreTarget: Sync {
    fn get_engine(&self) -> &dyn Engine;

    fn get_limits(&self) -> LoadLimits;

    /// Returns the ranges of the initial replicas that have no record yet. They are ascending and disjoint.
    fn list_missing_ranges(&self) -> &[KeyRange];

    /// Durably records the replicas of consecutive missing ranges, whose versions are durable.
    fn create_replicas(&self, first_index: usize, summaries: &[DataSummary]);

    /// Returns a file without a name, on the store's disk.
    fn create_temporary_file(&self) -> io::Result<File>;

    /// Fails with the cause if the disk counts as full.
    fn check_space(&self) -> Result<(), String>;

    fn add_progress(&self, loaded_bytes: u64, total_bytes: u64);

    /// Repeats `step` until it succeeds, and meanwhile publishes its failure.
    fn repeat_step(&self, step: &mut dyn FnMut() -> Result<(), LoadFailure>);
}
