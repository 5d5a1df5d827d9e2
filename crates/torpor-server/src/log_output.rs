//! A node's standard error. Its reader may stop reading, so no thread that serves may write to it.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

/// Further lines are dropped.
const MAX_QUEUED_LINES: usize = 8192;
pub const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Dropping it writes the queued lines.
static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Returns a writer that queues each line for a thread of its own.
pub fn start_log_output() -> NonBlocking {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = builder.lossy(true).thread_name("log-output").finish(io::stderr());
    *WRITER_GUARD.lock() = Some(guard);
    writer
}

/// Writes the queued lines before the process ends, for at most `FLUSH_TIMEOUT`.
pub fn finish_log_output() {
    let (guard, (sender, receiver)) = (WRITER_GUARD.lock().take(), mpsc::channel::<()>());
    // The guard prints a notice if it times out, which can block too.
    let _ = thread::Builder::new().spawn(move || drop((guard, sender)));
    let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
