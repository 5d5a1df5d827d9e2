//! The global allocator. It also replaces `malloc`, so it serves RocksDB too.
//!
//! Messages are allocated on one thread and freed on another, and a store's memory must shrink
//! after a burst. jemalloc's thread caches and background purging do both.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Makes one thread return unused pages to the kernel, also while the process is idle.
pub fn start_background_purging() {
    let result = tikv_jemalloc_ctl::max_background_threads::write(1)
        .and_then(|()| tikv_jemalloc_ctl::background_thread::write(true));
    if let Err(error) = result {
        tracing::debug!(%error, "jemalloc has no background thread on this platform");
    }
}
