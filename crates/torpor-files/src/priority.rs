//! The priority of threads that move data in the background. Linux derives their I/O priority from it too.

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// A thread then gets a third of the usual share of a busy core.
const BACKGROUND_NICENESS: i32 = 5;

/// Lowers the priority of the calling thread, and of the threads that it starts. On a small machine,
/// a flush at full speed would take half the CPU time from the workers for seconds.
pub fn lower_thread_priority() {
    // A thread that another low one has started must not fall further. A failure costs only latency.
    let base_niceness = getpriority_process(Some(getpid())).unwrap_or(0);
    let _ = setpriority_process(None, base_niceness + BACKGROUND_NICENESS);
}
