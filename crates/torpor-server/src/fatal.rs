//! Stopping the process. Recovery is the only start-up path, so no stop needs cleanup.

use std::fmt::Display;
use std::io::Write;
use std::thread;

// `_exit` skips RocksDB's static destructors, which would race with the threads that still run.
use signal_hook::low_level::exit;

use crate::log_output::{FLUSH_TIMEOUT, finish_log_output};

/// The systemd unit restarts no node that exits with this status.
const REMOVAL_EXIT_STATUS: i32 = 78;

pub fn exit_process(status: i32) -> ! {
    exit_after_report(status, || {})
}

pub fn stop_with_error(error: impl Display) -> ! {
    exit_after_report(1, || _ = writeln!(std::io::stderr(), "error: {error:#}"))
}

pub fn stop_after_removal(reason: impl Display) -> ! {
    exit_after_report(REMOVAL_EXIT_STATUS, || _ = writeln!(std::io::stderr(), "error: {reason}"))
}

/// Writes the queued log lines, and makes the process exit soon even if standard error is blocked.
pub fn schedule_exit(status: i32) {
    let _ = thread::Builder::new().spawn(move || {
        thread::sleep(2 * FLUSH_TIMEOUT);
        exit(status)
    });
    finish_log_output();
}

fn exit_after_report(status: i32, print_report: impl FnOnce()) -> ! {
    schedule_exit(status);
    print_report();
    exit(status)
}

/// Makes a panic on any thread stop the process: a node that lacks one thread is worse than a
/// stopped one.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| exit_after_report(101, || print_panic(panic))));
}
