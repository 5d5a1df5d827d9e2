//! The division of the memory budget, and RocksDB's options. `journal/state-engine.md` has the
//! measurements behind them.

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options, SliceTransform};
use rustix::process::{Resource, getrlimit};

use crate::database::Family;
use crate::format::{TIMESTAMP_BYTES, get_row_prefix};

const MIB: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct MemoryBudget {
    /// A write buffer of this size is flushed.
    pub buffer_bytes: usize,
    /// Writes block at this size. Two buffers and one copy in memtables can exist at once.
    pub max_buffer_bytes: usize,
    pub row_cache_bytes: usize,
    /// Includes the indexes and filters of table files.
    pub block_cache_bytes: usize,
}

impl MemoryBudget {
    pub fn new(memory_bytes: usize) -> Self {
        let memory_bytes = memory_bytes.max(MIB);
        Self {
            buffer_bytes: memory_bytes / 8,
            max_buffer_bytes: memory_bytes / 32 * 5,
            row_cache_bytes: memory_bytes / 4,
            block_cache_bytes: memory_bytes / 4,
        }
    }

    fn get_file_bytes(self) -> u64 {
        self.buffer_bytes.clamp(2 * MIB, 64 * MIB) as u64
    }

    /// Returns RocksDB's default limit of one compaction's input outside level 0.
    pub fn get_max_compaction_bytes(self) -> u64 {
        25 * self.get_file_bytes()
    }
}

/// Returns how many table files stay open in a process that can open `descriptor_limit` files.
pub fn compute_max_open_files(descriptor_limit: usize) -> usize {
    (descriptor_limit / 4).min(4096)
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
    table_options.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table_options.set_index_block_restart_interval(16);
    let mut options = Options::default();
    options.set_compression_type(DBCompressionType::Lz4);
    // A memtable holds one write buffer, which then becomes one file.
    options.set_write_buffer_size(budget.max_buffer_bytes.max(MIB));
    options.set_arena_block_size((budget.buffer_bytes / 64).clamp(4 << 10, MIB));
    options.set_target_file_size_base(budget.get_file_bytes());
    options.set_max_bytes_for_level_base(2 * budget.buffer_bytes.max(4 * MIB) as u64);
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
