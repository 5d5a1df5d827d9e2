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

/// Makes jemalloc ask for transparent huge pages. [`allow_huge_pages`] decides whether it gets them.
// SAFETY: jemalloc defines this symbol weakly, as a pointer to a string that ends with a zero byte.
#[allow(unsafe_code)]
#[unsafe(export_name = "malloc_conf")]
static CONFIGURATION: &u8 = &b"thp:always,metadata_thp:auto\0"[0];

/// Huge pages avoid most TLB misses in a large cache, but cost each thread several megabytes.
pub fn allow_huge_pages(is_allowed: bool) {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!(%error, "cannot control transparent huge pages");
    }
}
