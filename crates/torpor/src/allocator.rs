//! The global allocator. It also replaces `malloc`, so it serves RocksDB too.
//!
//! Messages are allocated on one thread and freed on another, and a store's memory must shrink
//! after a burst. jemalloc's thread caches and background purging do both.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use tikv_jemalloc_ctl::{Access, AsName};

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

/// Returns the unused pages of the arenas of [`restart_with_small_footprint`] to the kernel at once.
pub fn purge_unused_pages() {
    for name in [&b"arena.0.dirty_decay_ms\0"[..], b"arena.1.dirty_decay_ms\0"] {
        // Setting a decay time of 0 purges.
        if let Ok(decay_ms @ 1..) = Access::<isize>::read(name.name()) {
            _ = name.name().write(0_isize).and_then(|()| name.name().write(decay_ms));
        }
    }
}

/// Replaces this process with one whose allocator uses transparent huge pages, unless it is that one.
///
/// Huge pages avoid most TLB misses in a large cache. But they cost each thread several megabytes,
/// and tens of milliseconds at the start, so only long-running, busy processes should use them.
///
/// A fault on a huge page stalls its thread for up to 8 ms on a virtual machine. So freed pages stay
/// resident for two minutes, in few arenas, where the next write buffer or batch reuses them.
pub fn restart_with_huge_pages() {
    restart_with_configuration(
        "thp:always,metadata_thp:auto,dirty_decay_ms:120000,oversize_threshold:0,narenas:8",
    );
}

/// Replaces this process with one whose allocator holds little unused memory, unless it is that one.
///
/// By default freed pages stay resident for 10 s, and each thread has its own arena. On a busy store
/// that is over 100 MB, which a small memory budget cannot spare. The buffers of a large write stay as long
/// as others, since returning each at once costs more in page faults than in copies. Only those above
/// 20 MiB are returned at once.
pub fn restart_with_small_footprint() {
    restart_with_configuration(
        "dirty_decay_ms:500,narenas:2,tcache_max:4096,oversize_threshold:20971520",
    );
}

/// jemalloc reads its configuration before `main`, from the environment.
fn restart_with_configuration(configuration: &str) {
    const VARIABLE: &str = "MALLOC_CONF";
    let mut arguments = env::args_os();
    if let (None, Ok(binary), Some(name)) =
        (env::var_os(VARIABLE), env::current_exe(), arguments.next())
    {
        let mut command = Command::new(binary);
        let error = command.arg0(name).args(arguments).env(VARIABLE, configuration).exec();
        tracing::debug!(%error, "continuing with the allocator's defaults");
    }
}
