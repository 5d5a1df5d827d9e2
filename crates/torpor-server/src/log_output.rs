//! A node's standard error. Its reader may stop reading, so no thread that serves may write to it.

use std::io::{self, Write};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::Duration;

/// Of each kind.
pub(crate) const MAX_QUEUED_LINES: usize = 8192;
pub const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUED_LINE_COUNTS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static QUEUE: LazyLock<mpsc::Sender<Entry>> = LazyLock::new(|| {
    let (sender, entries) = mpsc::channel();
    let writer = thread::Builder::new().name("log-output".into());
    // Without the thread the queue fills, as if nothing read it.
    _ = writer.spawn(move || entries.into_iter().for_each(write_entry));
    sender
});

/// Each `write` queues one line for a thread of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LogWriter {
    /// Drops the lines above the limit.
    Ordinary,
    /// Drops no line. Its users keep the limit, by refusing their calls.
    Audit,
}

enum Entry {
    Line(LogWriter, Vec<u8>),
    /// Dropping it tells that the earlier lines have been written.
    Flush(mpsc::Sender<()>),
}

impl LogWriter {
    pub(crate) fn count_queued_lines(self) -> usize {
        QUEUED_LINE_COUNTS[self as usize].load(SeqCst)
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if *self == Self::Audit || self.count_queued_lines() < MAX_QUEUED_LINES {
            QUEUED_LINE_COUNTS[*self as usize].fetch_add(1, SeqCst);
            _ = QUEUE.send(Entry::Line(*self, line.into()));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_entry(entry: Entry) {
    match entry {
        Entry::Line(kind, line) => {
            // A full disk can get space again.
            while io::stderr().write_all(&line).is_err() && kind == LogWriter::Audit {
                thread::sleep(FLUSH_TIMEOUT);
            }
            QUEUED_LINE_COUNTS[kind as usize].fetch_sub(1, SeqCst);
        }
        Entry::Flush(sender) => drop(sender),
    }
}

/// Writes the queued lines before the process ends, for at most `FLUSH_TIMEOUT`.
pub fn finish_log_output() {
    let (sender, receiver) = mpsc::channel();
    _ = QUEUE.send(Entry::Flush(sender));
    _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
