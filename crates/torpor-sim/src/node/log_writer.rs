//! The thread that runs a node's [`GroupCommit`], and its queue.

use torpor_log::{Log, MemoryDisk};
use torpor_node::{GroupCommit, LogCommand, LogEvent};
use torpor_witness::RollbackDetector;

use crate::digest::Digest;

const DISK_NEVER_FAILS: &str = "the simulated disk returns no errors";

pub(super) struct LogWriter {
    group_commit: GroupCommit<MemoryDisk>,
    commands: Vec<LogCommand>,
    queued_bytes: usize,
    is_segment_requested: bool,
    is_restart_due: bool,
}

impl LogWriter {
    pub fn new(log: Log<MemoryDisk>) -> Self {
        Self {
            group_commit: GroupCommit::new(log),
            commands: Vec::new(),
            queued_bytes: 0,
            is_segment_requested: false,
            is_restart_due: false,
        }
    }

    pub fn push_command(&mut self, command: LogCommand) {
        self.queued_bytes += command.get_record().len();
        self.commands.push(command);
    }

    pub fn request_segment(&mut self) {
        self.is_segment_requested = true;
    }

    /// The records of all of the witness's actions must be queued, since the snapshot replaces them.
    pub fn queue_requested_segment(&mut self, witness: &RollbackDetector) {
        if std::mem::take(&mut self.is_segment_requested) {
            let witness_snapshot = witness.create_snapshot();
            self.push_command(LogCommand::StartSegment { witness_snapshot });
        }
    }

    /// Requires [`Self::is_batch_ready`].
    pub fn start_batch(&mut self, witness: &mut RollbackDetector, digest: Option<&mut Digest>) {
        if let Some(digest) = digest {
            self.commands.iter().for_each(|command| digest.add_log_record(command.get_record()));
        }
        self.queued_bytes = 0;
        self.group_commit.start_batch(self.commands.drain(..), witness);
    }

    /// After [`LogEvent::SyncStarting`] the records are written, so a power loss can tear them.
    pub fn poll_event(&mut self) -> Option<LogEvent> {
        let event = self.group_commit.poll_event().expect(DISK_NEVER_FAILS)?;
        match event {
            LogEvent::SyncStarting => self.group_commit.write_records().expect(DISK_NEVER_FAILS),
            LogEvent::RestartDue => self.is_restart_due = true,
            _ => {}
        }
        Some(event)
    }

    /// Returns whether there is a next batch, and the disk is free.
    pub fn is_batch_ready(&self) -> bool {
        self.group_commit.is_idle() && !self.commands.is_empty() && !self.is_restart_due
    }

    pub fn is_idle(&self) -> bool {
        self.group_commit.is_idle() && !self.is_batch_ready()
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.queued_bytes
    }
}
