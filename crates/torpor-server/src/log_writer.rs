//! The log thread. Every append that arrives during one sync shares the next.

use std::sync::Arc;
use std::time::Instant;

use torpor_log::{FileDisk, Log, LogError, SegmentId, Stream};

use crate::batching::BatchKind;
use crate::fatal;
use crate::inbox::QueueItem;
use crate::metrics::Metric;
use crate::node::Node;
use crate::process::Process;

/// The records of one worker, or of the placement member, up to and including `sequence`.
#[derive(Clone, Copy)]
pub struct AppendPosition {
    pub writer_index: usize,
    pub sequence: u64,
}

pub enum LogCommand {
    /// The core learns of the sync through [`Core::handle_log_synced`](crate::node::Core).
    AppendData {
        position: AppendPosition,
        record: Vec<u8>,
    },
    AppendWitness {
        record: Vec<u8>,
    },
    /// Starts a segment, which takes every later append.
    StartSegment,
    /// Syncs every earlier append, then deletes the segments before the one last started.
    DeleteOldSegments,
    /// Syncs every earlier append, and no later one. The process then restarts.
    Restart,
}

impl QueueItem for LogCommand {}

pub struct LogWriter {
    process: Arc<Process>,
    node: Arc<Node>,
    log: Log<FileDisk>,
    newest_segment: Option<SegmentId>,
    /// The newest unsynced append of each writer.
    unsynced_positions: Vec<AppendPosition>,
}

impl LogWriter {
    pub fn new(process: Arc<Process>, node: Arc<Node>, log: Log<FileDisk>) -> Self {
        Self { process, node, log, newest_segment: None, unsynced_positions: Vec::new() }
    }

    /// A write or sync that fails, other than for space, stops the process: the kernel may have dropped
    /// the dirty pages, so a retry could succeed without making them durable.
    pub fn run(mut self) {
        let mut commands = Vec::new();
        loop {
            self.node.log_commands.wait_for_item(None);
            self.node.take_log_commands(&mut commands);
            let start_time = Instant::now();
            let result = commands.drain(..).try_for_each(|command| self.run_command(command));
            if let Err(error) = result.and_then(|()| self.sync_log(true)) {
                fatal::stop_with_error(error);
            }
            self.node.transport.batch_intervals.wait_for_next_batch(BatchKind::LogSync, start_time);
        }
    }

    fn run_command(&mut self, command: LogCommand) -> Result<(), LogError> {
        match command {
            LogCommand::AppendData { position, record } => {
                self.append_record(Stream::Data, &record);
                self.unsynced_positions.retain(|other| other.writer_index != position.writer_index);
                self.unsynced_positions.push(position);
            }
            LogCommand::AppendWitness { record } => self.append_record(Stream::Witness, &record),
            LogCommand::StartSegment => {
                self.newest_segment = Some(self.log.start_segment()?);
                self.node.get_core().inspect(|core| core.handle_segment_started());
            }
            LogCommand::DeleteOldSegments => {
                self.sync_log(false)?;
                let segment = self.newest_segment.take().expect("a checkpoint starts a segment");
                self.log.delete_segments_before(segment)?;
                self.node.metrics.add(Metric::LogTruncations, 1);
                self.node.get_core().inspect(|core| core.handle_segments_deleted());
            }
            LogCommand::Restart => {
                self.log.sync()?;
                self.process.identity_retired.notify_one();
                loop {
                    std::thread::park();
                }
            }
        }
        Ok(())
    }

    fn append_record(&mut self, stream: Stream, record: &[u8]) {
        self.log.append(stream, record);
        self.node.metrics.add(Metric::LogRecordBytes, record.len() as u64);
    }

    fn sync_log(&mut self, ends_batch: bool) -> Result<(), LogError> {
        if self.log.get_pending_bytes() == 0 && self.unsynced_positions.is_empty() {
            // The batch may have ended with a command that has synced it.
            self.node.advance_stamp(self.log.get_synced_position(), ends_batch);
            return Ok(());
        }
        let start = Instant::now();
        let synced_position = self.log.sync()?;
        self.node.metrics.add(Metric::LogSyncs, 1);
        let duration = start.elapsed();
        self.node.metrics.add(Metric::LogSyncMicroseconds, duration.as_micros() as u64);
        self.node.metrics.latencies.record_log_sync(duration);
        // The stamp moves first, so a frame that acknowledges these records carries their position.
        self.node.advance_stamp(synced_position, ends_batch);
        if let Some(core) = self.node.get_core() {
            let is_checkpointing = self.newest_segment.is_some();
            let segment_bytes = if is_checkpointing { 0 } else { self.log.get_total_bytes() };
            core.handle_log_synced(&self.unsynced_positions, segment_bytes);
        }
        self.unsynced_positions.clear();
        Ok(())
    }
}
