//! The log thread, which runs a node's [`GroupCommit`].

use std::sync::Arc;
use std::time::Instant;

use torpor_log::{FileDisk, Log, LogError};
use torpor_node::{GroupCommit, LogEvent};

use crate::fatal;
use crate::metrics::Metric;
use crate::node::Node;
use crate::process::Process;

pub struct LogWriter {
    process: Arc<Process>,
    node: Arc<Node>,
    group_commit: GroupCommit<FileDisk>,
}

impl LogWriter {
    pub fn new(process: Arc<Process>, node: Arc<Node>, log: Log<FileDisk>) -> Self {
        Self { process, node, group_commit: GroupCommit::new(log) }
    }

    /// A write or sync that fails, other than for space, stops the process: the kernel may have dropped
    /// the dirty pages, so a retry could succeed without making them durable.
    pub fn run(mut self) {
        loop {
            self.node.log_commands.wait_for_item();
            self.node.start_log_batch(&mut self.group_commit);
            if let Err(error) = self.run_batch() {
                fatal::stop_with_error(error);
            }
        }
    }

    fn run_batch(&mut self) -> Result<(), LogError> {
        let (node, mut sync_start_time) = (&self.node, None);
        while let Some(event) = self.group_commit.poll_event()? {
            match event {
                LogEvent::SegmentStarted => {
                    node.get_core().inspect(|core| core.handle_segment_started());
                }
                LogEvent::SyncStarting => sync_start_time = Some(Instant::now()),
                LogEvent::Synced(sync) => {
                    let duration = sync_start_time.take().map(|time| time.elapsed());
                    let appends = node.advance_stamp(sync);
                    // The batch may have ended with a command that has synced it.
                    let Some(duration) = duration else { continue };
                    node.metrics.add(Metric::LogSyncs, 1);
                    node.metrics.add(Metric::LogSyncMicroseconds, duration.as_micros() as u64);
                    node.metrics.latencies.record_log_sync(duration);
                    if let Some(core) = node.get_core() {
                        core.handle_log_synced(&appends.positions, appends.segment_bytes);
                    }
                }
                LogEvent::SegmentsDeleted => {
                    node.metrics.add(Metric::LogTruncations, 1);
                    node.get_core().inspect(|core| core.handle_segments_deleted());
                }
                LogEvent::RestartDue => {
                    self.process.identity_retired.notify_one();
                    loop {
                        std::thread::park();
                    }
                }
            }
        }
        Ok(())
    }
}
