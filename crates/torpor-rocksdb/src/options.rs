//! The division of the memory budget, and RocksDB's options. `journal/state-engine.md` has the
//! measurements behind them.

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options,
    SliceTransform,
};
use rustix::process::{Resource, getrlimit};

use crate::database::Family;
use crate::format::{TIMESTAMP_BYTES, get_row_prefix};

const MIB: usize = 1 << 20;
pub const BLOCK_BYTES: usize = 8 << 10;
/// A compaction of level 0 reads four flushed buffers, and a base level of the size of two.
const BUFFERS_PER_COMPACTION: usize = 6;
/// RocksDB's default limit of one compaction's input outside level 0.
const FILES_PER_COMPACTION: usize = 25;

#[derive(Clone, Copy)]
pub struct MemoryBudget {
    /// A write buffer of this size is flushed.
    pub buffer_bytes: usize,
    /// Writes block at this size. Two buffers and one copy in memtables can exist at once.
    pub max_buffer_bytes: usize,
    pub row_cache_bytes: usize,
    /// Includes the indexes and filters of table files.
    pub block_cache_bytes: usize,
    /// The free space that the file system's size allows one compaction to need.
    compaction_limit_bytes: usize,
}

impl MemoryBudget {
    pub fn new(memory_bytes: usize) -> Self {
        let memory_bytes = memory_bytes.max(MIB);
        Self {
            buffer_bytes: memory_bytes / 8,
            max_buffer_bytes: memory_bytes / 32 * 5,
            row_cache_bytes: memory_bytes / 4,
            block_cache_bytes: memory_bytes / 4,
            compaction_limit_bytes: usize::MAX,
        }
    }

    /// A full disk regains space only through compactions, so those shrink with `volume_bytes`. Three of
    /// them fit into the 5% that a store keeps free by default.
    pub fn limit_to_volume(self, volume_bytes: u64) -> Self {
        let compaction_limit_bytes = (volume_bytes as usize / 64).max(12 * MIB);
        let buffer_bytes = self.buffer_bytes.min(compaction_limit_bytes / BUFFERS_PER_COMPACTION);
        Self {
            buffer_bytes,
            max_buffer_bytes: buffer_bytes / 4 * 5,
            compaction_limit_bytes,
            ..self
        }
    }

    /// Returns what all unfinished tables together may keep for their indexes.
    pub fn get_table_index_bytes(self) -> usize {
        (self.block_cache_bytes / 2).max(8 * MIB)
    }

    pub fn get_file_bytes(self) -> u64 {
        let max_file_bytes = self.compaction_limit_bytes / FILES_PER_COMPACTION;
        self.buffer_bytes.clamp(2 * MIB, 64 * MIB).min(max_file_bytes) as u64
    }

    pub fn get_base_level_bytes(self) -> u64 {
        let max_buffer_bytes = self.compaction_limit_bytes / BUFFERS_PER_COMPACTION;
        2 * self.buffer_bytes.max(4 * MIB).min(max_buffer_bytes) as u64
    }

    /// Returns the limit of one compaction's input outside level 0.
    pub fn get_max_compaction_bytes(self) -> u64 {
        FILES_PER_COMPACTION as u64 * self.get_file_bytes()
    }

    /// Returns the free space that one compaction of any level needs, unless level 0 has a backlog.
    pub fn get_compaction_space_bytes(self) -> u64 {
        self.get_max_compaction_bytes().max((BUFFERS_PER_COMPACTION * self.buffer_bytes) as u64)
    }
}

/// Returns how many table files stay open in a process that can open `descriptor_limit` files.
/// Opening a file reads its whole filter and index, so all should stay open.
pub fn compute_max_open_files(descriptor_limit: usize) -> usize {
    (descriptor_limit / 4).min(1 << 20)
}

pub fn build_database_options(budget: MemoryBudget) -> Options {
    let mut options = Options::default()
        .get_options_from_string("avoid_flush_during_shutdown=true")
        .expect("the option string is valid");
    options.set_atomic_flush(true);
    // Only a single writer gets the skip list's fast path for ascending keys.
    options.set_allow_concurrent_memtable_write(false);

    // Hundreds of small stores can share one machine, and an idle one must do nothing.
    // With eight jobs, two flushes of different families could run at once, and end in either order.
    options.set_max_background_jobs((budget.buffer_bytes / (32 * MIB)).clamp(2, 7) as i32);
    // Otherwise a file reaches the disk all at once, and the log's syncs queue behind it.
    options.set_bytes_per_sync(MIB as u64);
    options.set_max_file_opening_threads(1);
    let descriptor_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    options.set_max_open_files(compute_max_open_files(descriptor_limit) as i32);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options
}

pub fn build_family_options(family: Family, budget: MemoryBudget, cache: &Cache) -> Options {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_cache(cache);
    table_options.set_cache_index_and_filter_blocks(true);
    table_options.set_index_block_restart_interval(4);
    table_options.set_block_size(BLOCK_BYTES);
    // A cache miss reads one partition of 4 KiB, whatever the size of the file.
    table_options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table_options.set_partition_filters(true);
    // Level 0 is not pinned as a whole, since a file stays pinned when it moves down without a rewrite.
    table_options.set_pin_top_level_index_and_filter(true);
    let mut options = Options::default();
    options.set_compression_type(DBCompressionType::Lz4);
    // A memtable holds one write buffer, which then becomes one file.
    options.set_write_buffer_size(budget.max_buffer_bytes.max(MIB));
    options.set_arena_block_size((budget.buffer_bytes / 64).clamp(4 << 10, MIB));
    options.set_target_file_size_base(budget.get_file_bytes());
    options.set_max_bytes_for_level_base(budget.get_base_level_bytes());
    if family == Family::Versions {
        // A get seeks within one row, so the filters hold rows and not versions.
        let is_version_key = |key: &[u8]| key.len() > TIMESTAMP_BYTES;
        let extractor = SliceTransform::create("row", get_row_prefix, Some(is_version_key));
        options.set_prefix_extractor(extractor);
        options.set_memtable_prefix_bloom_ratio(0.006);
        table_options.set_bloom_filter(10.0, false);
        table_options.set_whole_key_filtering(false);
    }
    options.set_block_based_table_factory(&table_options);
    options
}
