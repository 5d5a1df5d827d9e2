//! Rebuilds a member from the records of its log.

use bytes::Bytes;
use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, Term, codec};
use torpor_raft::{DurableState, HardState, LogAppend};

use crate::clock::Clock;
use crate::config::{MEMBER_IDS, MemberConfig, Tuning};
use crate::directory::DirectoryCommand;
use crate::log::{FORMAT_VERSION, MIN_FORMAT_VERSION, Record};
use crate::member::Member;
use crate::state::{Command, State};

/// The log position of the empty state, the same on all members.
const GENESIS_POSITION: LogPosition = LogPosition { index: LogIndex(1), term: Term(1) };

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(
        "placement log record has format version {0}; this build reads {MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u8),
    #[error("placement log record is corrupt: {0}")]
    Corrupt(#[from] codec::DecodeError),
    #[error("placement log is incomplete: it lacks a checkpoint, or entries after its last one")]
    Incomplete,
    #[error(
        "founding member IDs are {members:?} and the own ID is {id}; expected 1, 2, 3 and not 0"
    )]
    InvalidMembers { members: [NodeId; 3], id: NodeId },
}

/// A state, and the Raft log that continues it.
pub(crate) struct RecoveredState {
    pub state: State,
    pub raft: DurableState,
    pub image_bytes: usize,
}

impl RecoveredState {
    fn new_genesis() -> Self {
        let hard_state = HardState { term: GENESIS_POSITION.term, vote: None };
        let raft = DurableState::new(hard_state, GENESIS_POSITION);
        Self { state: State::default(), raft, image_bytes: 0 }
    }
}

#[derive(Default)]
struct PartialImage {
    state: State,
    /// `None` for a snapshot, which replaces the Raft log only at its end.
    raft: Option<DurableState>,
    image_bytes: usize,
}

/// A truncated log starts with records whose beginning has been deleted. They are skipped, because
/// the checkpoint that allowed the deletion follows.
#[derive(Default)]
pub struct Recovery {
    /// The newest complete image, with the appends after it.
    complete: Option<RecoveredState>,
    /// An image whose end has not been read. A crash may have interrupted it.
    partial: Option<PartialImage>,
    log_bytes: usize,
}

impl Recovery {
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes the next record of an [`Action::AppendLog`](crate::Action::AppendLog).
    pub fn replay(&mut self, record: &[u8]) -> Result<(), RecoveryError> {
        self.log_bytes += record.len();
        let encoded_record = match record {
            [MIN_FORMAT_VERSION..=FORMAT_VERSION, rest @ ..] => rest,
            [version, ..] => return Err(RecoveryError::UnsupportedVersion(*version)),
            [] => record,
        };
        match codec::decode(encoded_record)? {
            Record::Genesis => self.complete = Some(RecoveredState::new_genesis()),
            Record::Append(append) => self.replay_append(&append),
            Record::CheckpointStart { applied, unapplied } => {
                let mut raft = DurableState::new(unapplied.hard_state, applied);
                raft.replay(unapplied).map_err(|_| RecoveryError::Incomplete)?;
                self.partial = Some(PartialImage { raft: Some(raft), ..Default::default() });
            }
            Record::CheckpointEnd => self.complete_image(None),
            Record::SnapshotStart => self.partial = Some(PartialImage::default()),
            Record::SnapshotEnd { applied, hard_state } => {
                self.complete_image(Some(DurableState::new(hard_state, applied)));
            }
            Record::Chunk(chunk) => {
                if let Some(image) = &mut self.partial {
                    image.state.load_chunk(&chunk)?;
                    image.image_bytes += chunk.len();
                }
            }
        }
        Ok(())
    }

    /// Returns the committed state in the form of [`Member::export_image`], for a member that does
    /// not start.
    pub fn export_image(&mut self) -> Result<Vec<Bytes>, RecoveryError> {
        let Some(RecoveredState { state, raft, .. }) = &mut self.complete else {
            return Ok(Vec::new());
        };
        for (_, entry) in raft.take_committed_entries() {
            if !entry.data.is_empty() {
                state.apply_command(codec::decode(&entry.data)?);
            }
        }
        Ok(state.take_image(Tuning::default().chunk_bytes).encode_chunks().collect())
    }

    /// Returns what [`Member::get_voters`] will return.
    pub fn get_voters(&self) -> [NodeId; 3] {
        let Some(RecoveredState { state, raft, .. }) = &self.complete else { return MEMBER_IDS };
        let membership = state.directory.membership;
        let sample =
            Command::Directory(DirectoryCommand::SetMembership { membership, joined: None });
        // Only the entries that start with its two variant indexes are decoded.
        let prefix = &sample.encode()[..2];
        let committed = raft.entries.iter().take((raft.commit.0 - raft.applied.index.0) as usize);
        let entry = committed.rev().find(|entry| entry.data.starts_with(prefix));
        match entry.map(|entry| codec::decode(&entry.data)) {
            Some(Ok(Command::Directory(DirectoryCommand::SetMembership {
                membership, ..
            }))) => membership,
            _ => membership,
        }
        .get_incoming_voters()
    }

    /// Builds a follower. Every replayed record must be durable.
    pub fn finish(
        self,
        config: MemberConfig,
        now: MonotonicTime,
        unix_ms: u64,
    ) -> Result<Member, RecoveryError> {
        let members = config.members.each_ref().map(|member| member.id);
        if members != MEMBER_IDS || config.id == NodeId(0) {
            return Err(RecoveryError::InvalidMembers { members, id: config.id });
        }
        let recovered = match self.log_bytes {
            0 => RecoveredState::new_genesis(),
            _ => self.complete.ok_or(RecoveryError::Incomplete)?,
        };
        Ok(Member::new(config, Clock::new(now, unix_ms), recovered, self.log_bytes))
    }

    /// Discards a state whose log has a gap. Only a later image can make up for that.
    fn replay_append(&mut self, append: &LogAppend) {
        let has_gap = |raft: &mut DurableState| raft.replay(append.clone()).is_err();
        self.complete.take_if(|recovered| has_gap(&mut recovered.raft));
        self.partial.take_if(|image| image.raft.as_mut().is_some_and(has_gap));
    }

    fn complete_image(&mut self, snapshot_raft: Option<DurableState>) {
        self.complete =
            self.partial.take().and_then(|PartialImage { state, raft, image_bytes }| {
                Some(RecoveredState { state, raft: snapshot_raft.or(raft)?, image_bytes })
            });
    }
}
