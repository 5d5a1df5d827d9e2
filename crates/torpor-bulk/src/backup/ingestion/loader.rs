//! Runs in a store: reads a backup on several threads, and creates the replicas that the store lacks.
//!
//! A replica's record follows its versions, so the records are the progress. A restart sorts the changes of the
//! other replicas again, and deletes what an interrupted batch has left.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::{panic, thread};

use anyhow::{Context, Result, anyhow, ensure};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use torpor_client::KeyRange;
use torpor_engine::RestoreTarget;
use torpor_proto::message::DataSummary;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::restore::{LoadFailure, RestoreSource};

use super::batches::{Batch, RangeInput, plan_batches};
use super::files::{BackupFiles, ChangeFile, compute_backup_hash};
use super::merge::{Version, VersionFilter, merge_runs};
use super::runs::{Block, Run, RunBuilder, select_blocks};
use super::tables::TableSequence;
use crate::RestoreOptions;
use crate::backup::bucket::TransientFailure;
use crate::backup::restore::RestorePlan;
use crate::backup::storage::Storage;

/// The runtime's threads only receive the files.
const LOADERS_PER_RECEIVER: usize = 4;

struct Loader<'a> {
    source: &'a RestoreSource,
    target: &'a dyn RestoreTarget,
    ranges: &'a [KeyRange],
    runtime: &'a Runtime,
    files: BackupFiles,
}

/// The runs of the changes, in one temporary file.
struct SortedChanges {
    file: File,
    file_bytes: AtomicU64,
    /// Each with its offset in `file`.
    runs: Mutex<Vec<(u64, Vec<Block>)>>,
    /// By the index of the range.
    range_sizes: Vec<AtomicU64>,
}

/// Returns once `target` has all its replicas, and repeats every step that fails. It must not run on a thread
/// of a Tokio runtime.
pub fn load_replicas(source: &RestoreSource, target: &dyn RestoreTarget) {
    let ranges = target.list_missing_ranges();
    let runtime = &repeat_step(target, || {
        let thread_count = target.get_limits().thread_count.div_ceil(LOADERS_PER_RECEIVER);
        let mut builder = Builder::new_multi_thread();
        Ok(builder.worker_threads(thread_count).thread_name("restore").enable_all().build()?)
    });
    let files = repeat_step(target, || runtime.block_on(open_backup(source)));
    let history_ts = source.get_history_ts();
    target.get_engine().raise_gc_safe_point(GcSafePoint { history_ts, first_try_ms: 0 });
    let loader = Loader { source, target, ranges, runtime, files };
    let estimated_bytes = loader.estimate_bytes();
    target.add_progress(0, estimated_bytes);
    let changes = loader.sort_changes();
    let batches = loader.plan_batches(&changes);
    let batch_bytes: u64 = batches.iter().map(|batch| loader.count_batch_bytes(batch)).sum();
    let change_file_bytes = loader.files.change_files.iter().map(ChangeFile::get_file_bytes);
    target.add_progress(
        0,
        (batch_bytes + change_file_bytes.sum::<u64>()).saturating_sub(estimated_bytes),
    );
    loader.run_threads(&batches, |batches| {
        for (_, batch) in batches {
            let summaries = repeat_step(target, || loader.load_batch(batch, &changes));
            wait_for_space(target);
            target.create_replicas(batch.range_indexes.start, &summaries);
            target.add_progress(loader.count_batch_bytes(batch), 0);
        }
    });
}

fn repeat_step<T>(target: &dyn RestoreTarget, mut step: impl FnMut() -> Result<T>) -> T {
    let mut output = None;
    target.repeat_step(&mut || {
        output = Some(step().map_err(|error| LoadFailure {
            is_transient: error.is::<TransientFailure>(),
            cause: format!("{error:#}"),
        })?);
        Ok(())
    });
    output.expect("the step has succeeded")
}

pub(super) fn wait_for_space(target: &dyn RestoreTarget) {
    repeat_step(target, || target.check_space().map_err(|cause| anyhow!(cause)));
}

async fn open_backup(source: &RestoreSource) -> Result<BackupFiles> {
    let at_ts = Some(source.restored_ts);
    let options = RestoreOptions { at_ts, skips_catalog: true, ..RestoreOptions::default() };
    let plan = async {
        RestorePlan::load(
            Storage::open(
                source.location.as_ref(),
                source.encryption_key_file.as_deref().map(Path::new),
            )?,
            &options,
            Some(source.snapshot_ts),
        )
        .await
    }
    .await
    .context("every store must be able to read the backup that `torpor init` has read")?;
    ensure!(
        compute_backup_hash(&plan) == source.backup_hash,
        "{} holds another backup than the one that `torpor init` has read",
        source.location
    );
    BackupFiles::list(&plan).await
}

impl Loader<'_> {
    /// Gives each thread an iterator, and each of `items` with its index to one of them.
    fn run_threads<T: Sync>(
        &self,
        items: &[T],
        run: impl Fn(&mut dyn Iterator<Item = (usize, &T)>) + Sync,
    ) {
        let next_index = AtomicUsize::new(0);
        let take_item = || {
            let index = next_index.fetch_add(1, Relaxed);
            Some((index, items.get(index)?))
        };
        thread::scope(|scope| {
            let spawn_thread = |_| {
                let builder = thread::Builder::new().name("restore".into());
                let thread =
                    builder.spawn_scoped(scope, || run(&mut std::iter::from_fn(take_item)));
                thread.expect("the store can start a thread")
            };
            let thread_count = self.target.get_limits().thread_count.min(items.len());
            for thread in Vec::from_iter((0..thread_count).map(spawn_thread)) {
                thread.join().unwrap_or_else(|payload| panic::resume_unwind(payload));
            }
        });
    }

    /// Counts the files, since the share of the changes that belongs to this store is still unknown.
    fn estimate_bytes(&self) -> u64 {
        let chunk_indexes = self.ranges.iter().flat_map(|range| self.files.find_chunks(range));
        let chunk_sizes = chunk_indexes.dedup().map(|index| self.files.chunks[index].byte_count);
        chunk_sizes.chain(self.files.change_files.iter().map(ChangeFile::get_file_bytes)).sum()
    }

    fn count_batch_bytes(&self, batch: &Batch) -> u64 {
        let chunk_sizes = batch.chunk_indexes.iter().map(|it| self.files.chunks[*it].byte_count);
        batch.change_bytes + chunk_sizes.sum::<u64>()
    }

    fn sort_changes(&self) -> SortedChanges {
        let (target, storage) = (self.target, &self.files.storage);
        let create_file =
            || target.create_temporary_file().context("cannot create a temporary file");
        let changes = SortedChanges {
            file: repeat_step(target, create_file),
            file_bytes: AtomicU64::new(0),
            runs: Mutex::default(),
            range_sizes: self.ranges.iter().map(|_| AtomicU64::new(0)).collect(),
        };
        let run_bytes = target.get_limits().run_bytes;
        self.run_threads(&self.files.change_files, |files| {
            let mut builder = RunBuilder::new(self.ranges, self.source.replay_ts);
            for (file_index, file) in files {
                // A change that is added twice counts once.
                repeat_step(target, || {
                    let frame = self.runtime.block_on(file.read_frame(storage))?;
                    file.visit_changes(storage, frame, file_index, |change| {
                        builder.add_change(&change);
                        if builder.count_bytes() >= run_bytes {
                            changes.write_run(target, builder.take_run());
                        }
                    })
                });
                target.add_progress(file.get_file_bytes(), 0);
            }
            changes.write_run(target, builder.take_run());
        });
        changes
    }

    fn plan_batches(&self, changes: &SortedChanges) -> Vec<Batch> {
        let describe_range = |(index, range): (usize, &KeyRange)| {
            let previous_end = index.checked_sub(1).map(|index| self.ranges[index].end.clone());
            let gap = previous_end.map(|end| KeyRange::new(end, range.start.clone()));
            RangeInput {
                chunk_indexes: self.files.find_chunks(range),
                change_bytes: changes.range_sizes[index].load(Relaxed),
                follows_data: gap
                    .is_some_and(|it| !it.is_empty() && self.target.get_engine().has_data(&it)),
            }
        };
        let inputs = Vec::from_iter(self.ranges.iter().enumerate().map(describe_range));
        let chunk_sizes = Vec::from_iter(self.files.chunks.iter().map(|chunk| chunk.byte_count));
        plan_batches(&inputs, &chunk_sizes, self.target.get_limits().thread_count)
    }

    /// Makes the versions of the batch's ranges durable, and returns the summary of each.
    fn load_batch(&self, batch: &Batch, changes: &SortedChanges) -> Result<Vec<DataSummary>> {
        let (engine, ranges) =
            (self.target.get_engine(), &self.ranges[batch.range_indexes.clone()]);
        let span = KeyRange::new(ranges[0].start.clone(), ranges[ranges.len() - 1].end.clone());
        if engine.has_data(&span) {
            engine.delete_range(&span);
            engine.flush();
        }
        let read_chunk = |&index: &usize| {
            let read_file = || self.files.chunks[index].read(&self.files.storage, Ok);
            let contents = repeat_step(self.target, || self.runtime.block_on(read_file()));
            self.files.decode_chunk(index, contents)
        };
        let snapshot = flatten_results(batch.chunk_indexes.iter().map(read_chunk));
        let runs = Vec::from_iter(changes.runs.lock().iter().map(|(offset, blocks)| {
            (*offset, select_blocks(blocks, &batch.range_indexes).to_vec())
        }));
        let runs = runs.into_iter().map(|(offset, blocks)| changes.read_blocks(offset, blocks));
        let mut filter = VersionFilter::new(self.source, ranges);
        let mut tables = TableSequence::new(self.target, self.source.get_history_ts());
        for version in merge_runs(snapshot, runs) {
            match filter.convert_version(version?)? {
                Some(write) => tables.add_version(write)?,
                None if filter.is_finished() => break,
                None => {}
            }
        }
        tables.finish_table()?;
        Ok(filter.into_summaries())
    }
}

fn flatten_results(
    parts: impl Iterator<Item = Result<impl Iterator<Item = Result<Version>>>>,
) -> impl Iterator<Item = Result<Version>> {
    parts.flatten_ok().map(|version| version?)
}

impl SortedChanges {
    fn write_run(&self, target: &dyn RestoreTarget, Run { contents, blocks, range_sizes }: Run) {
        if blocks.is_empty() {
            return;
        }
        let offset = self.file_bytes.fetch_add(contents.len() as u64, Relaxed);
        wait_for_space(target);
        repeat_step(target, || {
            self.file.write_all_at(&contents, offset).context("cannot write the sorted changes")
        });
        for (range_index, byte_count) in range_sizes {
            self.range_sizes[range_index as usize].fetch_add(byte_count, Relaxed);
        }
        self.runs.lock().push((offset, blocks));
    }

    fn read_blocks(
        &self,
        run_offset: u64,
        blocks: Vec<Block>,
    ) -> impl Iterator<Item = Result<Version>> {
        flatten_results(blocks.into_iter().map(move |block| {
            let mut contents = vec![0; block.offsets.len()];
            self.file
                .read_exact_at(&mut contents, run_offset + u64::from(block.offsets.start))
                .context("cannot read the sorted changes")?;
            block.decode_changes(contents.into())
        }))
    }
}
