//! The order in which a node writes and syncs its log, advances its stamp and notifies the writers.
//! Every append that arrives during one sync shares the next.

use std::collections::VecDeque;

use torpor_log::{Disk, Log, LogError, SegmentId, Stream, SyncPosition};
use torpor_witness::RollbackDetector;

use crate::QueueItem;

/// The records of one worker, or of the placement member, up to and including `sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppendPosition {
    pub writer_index: usize,
    pub sequence: u64,
}

pub enum LogCommand {
    AppendData {
        position: AppendPosition,
        record: Vec<u8>,
    },
    AppendWitness {
        record: Vec<u8>,
    },
    /// Starts a segment, which takes every append that is not synced yet.
    StartSegment {
        witness_snapshot: Vec<u8>,
    },
    /// Syncs every earlier append, then deletes the segments before the one last started.
    DeleteOldSegments,
    /// Syncs every earlier append, and no later one. The process then restarts.
    Restart,
}

impl QueueItem for LogCommand {}

impl LogCommand {
    pub fn get_record(&self) -> &[u8] {
        match self {
            Self::AppendData { record, .. }
            | Self::AppendWitness { record }
            | Self::StartSegment { witness_snapshot: record } => record,
            Self::DeleteOldSegments | Self::Restart => &[],
        }
    }
}

pub enum LogEvent {
    /// The old segments end exactly at the appends that have been reported as synced.
    SegmentStarted,
    /// The next [`GroupCommit::poll_event`] waits for the disk.
    SyncStarting,
    Synced(CompletedSync),
    SegmentsDeleted,
    /// The driver must start no further batch.
    RestartDue,
}

pub struct CompletedSync {
    position: SyncPosition,
    ends_batch: bool,
    appends: SyncedAppends,
}

pub struct SyncedAppends {
    /// The newest append of each writer that had any.
    pub positions: Vec<AppendPosition>,
    /// The log's growth since the last checkpoint, or 0 during a checkpoint.
    pub segment_bytes: u64,
}

impl CompletedSync {
    /// The stamp moves first, so a frame that acknowledges the returned appends carries their position.
    pub fn advance_stamp(self, witness: &mut RollbackDetector) -> SyncedAppends {
        witness.handle_log_synced(self.position);
        if self.ends_batch {
            witness.handle_batch_synced();
        }
        self.appends
    }
}

enum Step {
    RunCommand(LogCommand),
    AnnounceSync,
    Sync { ends_batch: bool },
}

pub struct GroupCommit<D: Disk> {
    log: Log<D>,
    /// The remainder of the current batch.
    steps: VecDeque<Step>,
    /// The first segment of the running checkpoint.
    checkpoint_segment: Option<SegmentId>,
    unsynced_positions: Vec<AppendPosition>,
}

impl<D: Disk> GroupCommit<D> {
    pub fn new(log: Log<D>) -> Self {
        Self {
            log,
            steps: VecDeque::new(),
            checkpoint_segment: None,
            unsynced_positions: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.steps.is_empty()
    }

    /// The batch ends with the stamps of every frame that `commands` depend on. So `witness` must have
    /// produced no record since the last of them.
    pub fn start_batch(
        &mut self,
        commands: impl IntoIterator<Item = LogCommand>,
        witness: &mut RollbackDetector,
    ) {
        assert!(self.is_idle(), "a log batch starts before the previous one has ended");
        let stamps = witness.take_stamp_record().map(|record| LogCommand::AppendWitness { record });
        for command in commands.into_iter().chain(stamps) {
            match command {
                LogCommand::DeleteOldSegments => {
                    self.steps.extend([Step::AnnounceSync, Step::Sync { ends_batch: false }])
                }
                LogCommand::Restart => self.steps.push_back(Step::AnnounceSync),
                _ => {}
            }
            self.steps.push_back(Step::RunCommand(command));
        }
        self.steps.extend([Step::AnnounceSync, Step::Sync { ends_batch: true }]);
    }

    /// Runs the batch up to its next event. Returns `None` once it has ended.
    pub fn poll_event(&mut self) -> Result<Option<LogEvent>, LogError> {
        while let Some(step) = self.steps.pop_front() {
            let event = match step {
                Step::RunCommand(command) => self.run_command(command)?,
                Step::AnnounceSync => {
                    (self.log.get_pending_bytes() > 0).then_some(LogEvent::SyncStarting)
                }
                Step::Sync { ends_batch } => Some(LogEvent::Synced(self.sync_log(ends_batch)?)),
            };
            if event.is_some() {
                return Ok(event);
            }
        }
        Ok(None)
    }

    /// The first half of the sync after [`LogEvent::SyncStarting`]. The simulator calls it separately,
    /// so that a power loss can tear the batch.
    pub fn write_records(&mut self) -> Result<(), LogError> {
        self.log.write_batch()
    }

    fn run_command(&mut self, command: LogCommand) -> Result<Option<LogEvent>, LogError> {
        Ok(match command {
            LogCommand::AppendData { position, record } => {
                self.log.append(Stream::Data, &record);
                self.unsynced_positions.retain(|other| other.writer_index != position.writer_index);
                self.unsynced_positions.push(position);
                None
            }
            LogCommand::AppendWitness { record } => {
                self.log.append(Stream::Witness, &record);
                None
            }
            LogCommand::StartSegment { witness_snapshot } => {
                self.checkpoint_segment = Some(self.log.start_segment()?);
                self.log.append(Stream::Witness, &witness_snapshot);
                Some(LogEvent::SegmentStarted)
            }
            LogCommand::DeleteOldSegments => {
                let segment =
                    self.checkpoint_segment.take().expect("a checkpoint starts a segment");
                self.log.delete_segments_before(segment)?;
                Some(LogEvent::SegmentsDeleted)
            }
            LogCommand::Restart => {
                self.log.sync()?;
                self.steps.clear();
                Some(LogEvent::RestartDue)
            }
        })
    }

    fn sync_log(&mut self, ends_batch: bool) -> Result<CompletedSync, LogError> {
        let position = self.log.sync()?;
        let segment_bytes = self.checkpoint_segment.map_or(self.log.get_total_bytes(), |_| 0);
        let positions = std::mem::take(&mut self.unsynced_positions);
        Ok(CompletedSync {
            position,
            ends_batch,
            appends: SyncedAppends { positions, segment_bytes },
        })
    }
}

#[cfg(test)]
mod tests {
    use torpor_log::MemoryDisk;
    use torpor_proto::NodeId;

    use super::*;
    use crate::peer_admission::tests::create_witness;

    fn create_append(writer_index: usize, sequence: u64) -> LogCommand {
        let position = AppendPosition { writer_index, sequence };
        LogCommand::AppendData { position, record: vec![sequence as u8] }
    }

    /// Returns the events of `batches`, and the data records that a restart then finds.
    fn run_batches<const N: usize>(batches: [Vec<LogCommand>; N]) -> (String, Vec<u8>) {
        let (disk, mut witness) = (MemoryDisk::default(), create_witness(NodeId(4)));
        let mut commit = GroupCommit::new(Log::open(disk.clone(), |_, _| Ok(())).unwrap());
        let (mut events, mut records) = (Vec::new(), Vec::new());
        for commands in batches {
            commit.start_batch(commands, &mut witness);
            while let Some(event) = commit.poll_event().unwrap() {
                events.push(match event {
                    LogEvent::SyncStarting => "sync".into(),
                    LogEvent::Synced(sync) => {
                        let positions = sync.advance_stamp(&mut witness).positions;
                        format!("{:?}", Vec::from_iter(positions.iter().map(|it| it.sequence)))
                    }
                    LogEvent::SegmentStarted => "started".into(),
                    LogEvent::SegmentsDeleted => "deleted".into(),
                    LogEvent::RestartDue => "restart".into(),
                });
            }
        }
        drop(commit);
        Log::open(disk, |stream, record| {
            records.extend(record.iter().filter(|_| stream == Stream::Data));
            Ok(())
        })
        .unwrap();
        (events.join(" "), records)
    }

    #[test]
    fn one_sync_reports_the_newest_append_of_each_writer() {
        let (events, records) =
            run_batches([vec![create_append(0, 1), create_append(1, 2), create_append(0, 3)]]);
        assert_eq!((&*events, &*records), ("sync [2, 3]", &[1, 2, 3][..]));
    }

    #[test]
    fn deletion_follows_a_sync_and_keeps_every_append_that_was_unsynced_at_the_start() {
        let witness_snapshot = create_witness(NodeId(4)).create_snapshot();
        let (events, records) = run_batches([
            vec![create_append(0, 1)],
            vec![create_append(0, 2), LogCommand::StartSegment { witness_snapshot }],
            vec![create_append(0, 3), LogCommand::DeleteOldSegments, create_append(0, 4)],
        ]);
        assert_eq!(events, "sync [1] started sync [2] sync [3] deleted sync [4]");
        assert_eq!(records, [2, 3, 4]);
    }

    #[test]
    fn restart_acknowledges_nothing_and_drops_later_appends() {
        let (events, records) =
            run_batches([vec![create_append(0, 1), LogCommand::Restart, create_append(0, 2)]]);
        assert_eq!((&*events, &*records), ("sync restart", &[1][..]));
    }
}
