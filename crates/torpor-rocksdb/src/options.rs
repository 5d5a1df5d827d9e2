//! RocksDB's options, derived from the memory budget.

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options};

const MIB: usize = 1 << 20;
const MEMTABLE_COUNT: usize = 3;

/// Gives up to half of `memory_bytes` to memtables, and the rest to the block cache, which also
/// holds the indexes and filters.
pub fn build_options(memory_bytes: usize) -> Options {
    let memory_bytes = memory_bytes.max(MIB);
    let memtable_bytes = (memory_bytes / 2 / MEMTABLE_COUNT).min(256 * MIB);
    let mut table_options = BlockBasedOptions::default();
    table_options
        .set_block_cache(&Cache::new_lru_cache(memory_bytes - MEMTABLE_COUNT * memtable_bytes));
    table_options.set_cache_index_and_filter_blocks(true);
    table_options.set_bloom_filter(10.0, false);

    let mut options = Options::default()
        .get_options_from_string("avoid_flush_during_shutdown=true")
        .expect("the option string is valid");
    options.set_block_based_table_factory(&table_options);
    options.set_atomic_flush(true);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_write_buffer_size(memtable_bytes);
    options.set_max_write_buffer_number(MEMTABLE_COUNT as i32);
    options.set_target_file_size_base(memtable_bytes.clamp(2 * MIB, 64 * MIB) as u64);
    options.set_max_bytes_for_level_base(4 * memtable_bytes.max(2 * MIB) as u64);

    // Hundreds of small stores can share one machine, and an idle one must do nothing.
    options.set_max_background_jobs((memory_bytes / (256 * MIB)).clamp(2, 8) as i32);
    options.set_max_file_opening_threads(1);
    options.set_max_open_files(4096);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options
}
