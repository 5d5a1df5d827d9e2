//! The division of the memory budget, and RocksDB's options.

use rocksdb::{
    BlockBasedOptions, Cache, DBCompactionStyle, DBCompressionType, LogLevel, Options,
    SliceTransform, UniversalCompactOptions,
};

use crate::database::Family;
use crate::format::{TIMESTAMP_BYTES, get_row_prefix};

const MIB: usize = 1 << 20;

pub fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[derive(Clone, Copy)]
pub struct MemoryBudget {
    /// A write buffer of this size is flushed. While that is not yet possible it can grow by half,
    /// so the two buffers take at most three times this.
    pub buffer_bytes: usize,
    pub row_cache_bytes: usize,
    /// Includes the indexes and filters of table files.
    block_cache_bytes: usize,
}

impl MemoryBudget {
    pub fn new(memory_bytes: usize) -> Self {
        let eighth = memory_bytes.max(MIB) / 8;
        Self {
            buffer_bytes: eighth * knob("BUF", 100) / 100,
            row_cache_bytes: eighth * knob("ROW", 200) / 100,
            block_cache_bytes: eighth * knob("BC", 200) / 100,
        }
    }

    pub fn create_block_cache(&self) -> Cache {
        if knob("HCC", 1) == 1 {
            Cache::new_hyper_clock_cache(self.block_cache_bytes, 0)
        } else {
            Cache::new_lru_cache(self.block_cache_bytes)
        }
    }
}

pub fn build_database_options(budget: MemoryBudget) -> Options {
    let mut options = Options::default()
        .get_options_from_string("avoid_flush_during_shutdown=true")
        .expect("the option string is valid");
    options.set_atomic_flush(true);
    options.set_allow_concurrent_memtable_write(false);

    // Hundreds of small stores can share one machine, and an idle one must do nothing.
    options.set_max_background_jobs((budget.buffer_bytes / (32 * MIB)).clamp(2, 8) as i32);
    options.set_max_file_opening_threads(1);
    options.set_max_open_files(4096);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(if knob("LOG", 0) == 1 { LogLevel::Info } else { LogLevel::Warn });
    options.set_keep_log_file_num(2);
    options
}

pub fn build_family_options(family: Family, budget: MemoryBudget, cache: &Cache) -> Options {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_cache(cache);
    table_options.set_cache_index_and_filter_blocks(true);
    let mut options = Options::default();
    options.set_compression_type(if knob("LZ4", 1) == 1 {
        DBCompressionType::Lz4
    } else {
        DBCompressionType::None
    });
    // A memtable holds one write buffer, and is flushed explicitly.
    options.set_write_buffer_size(4 * budget.buffer_bytes.max(64 * MIB));
    options.set_arena_block_size((budget.buffer_bytes / 64).clamp(4 << 10, MIB));
    options.set_target_file_size_base(budget.buffer_bytes.clamp(2 * MIB, 64 * MIB) as u64);
    if family == Family::Versions {
        table_options.set_block_size(knob("BLOCK", 4096));
        table_options.set_index_block_restart_interval(knob("RESTART", 1) as i32);
        if knob("PIN", 0) == 1 {
            table_options.set_pin_l0_filter_and_index_blocks_in_cache(true);
        }
        if knob("PIN", 0) == 2 {
            table_options.set_cache_index_and_filter_blocks(false);
        }
        if knob("MB", 0) == 1 {
            options.set_memtable_prefix_bloom_ratio(0.002);
        }
        table_options.set_bloom_filter(10.0, false);
        table_options.set_whole_key_filtering(false);
        let is_version_key = |key: &[u8]| key.len() > TIMESTAMP_BYTES;
        let extractor = SliceTransform::create("row", get_row_prefix, Some(is_version_key));
        options.set_prefix_extractor(extractor);
        if knob("TIER", 8) > 0 {
            options = set_tiered_compaction(options);
        } else {
            options.set_max_bytes_for_level_base(1 << 30);
        }
    }
    options.set_block_based_table_factory(&table_options);
    options
}

fn set_tiered_compaction(mut options: Options) -> Options {
    let width = knob("TIER", 8) as i32;
    let mut tiered = UniversalCompactOptions::default();
    tiered.set_min_merge_width(width);
    tiered.set_size_ratio(knob("RATIO", 20) as i32);
    tiered.set_max_size_amplification_percent(100_000);
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_universal_compaction_options(&tiered);
    options.set_num_levels(40);
    options.set_level_zero_file_num_compaction_trigger(width);
    options.set_level_zero_slowdown_writes_trigger(48);
    options.set_level_zero_stop_writes_trigger(64);
    options.get_options_from_string("compaction_options_universal={max_read_amp=24}").unwrap()
}
