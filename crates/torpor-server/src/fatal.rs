//! Stopping the process. Recovery is the only start-up path, so no stop needs cleanup.

use std::fmt::Display;
use std::io::Write;

// `_exit` skips RocksDB's static destructors, which would race with the threads that still run.
pub use signal_hook::low_level::exit as exit_process;

pub fn stop_with_error(error: impl Display) -> ! {
    let _ = writeln!(std::io::stderr(), "error: {error:#}");
    exit_process(1)
}

/// Makes a panic on any thread stop the process: a node that lacks one thread is worse than a
/// stopped one.
pub fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        exit_process(101)
    }));
}
