//! The witness's log records, and recovery from them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::stamp::{Observation, Stamp, SyncPosition};
use torpor_proto::{MonotonicTime, NodeId};

use crate::history::History;
use crate::peers::{PeerChanges, Peers};
use crate::{RollbackDetector, RollbackDetectorConfig, StaleReason, WitnessSets};

/// Makes the node forget its stale disk state and its peers' stamps, once an operator has abandoned the
/// history that they refer to. No [`Record`] starts with this byte.
pub const RESET_RECORD: &[u8] = &[0xff];
const RECORD_TAG: u8 = 0xfd;
/// In format 3, precedes a [`Format1Record`] that is followed by the lineages of peers.
const LINEAGE_TAG: u8 = 0xfe;

/// The conclusions that outlast an incarnation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskState {
    /// That of the latest incarnation that was registered.
    pub registered_counter: u64,
    /// Otherwise a restart while the rejecting witness is down would serve.
    pub stale_reason: Option<StaleReason>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Present in a snapshot, which replaces all earlier records.
    pub history: Option<History>,
    pub disk_state: DiskState,
    pub peers: PeerChanges,
    pub lineages: Vec<Observation>,
    /// Every incarnation that this node has registered, and has not seen serve.
    pub registrations: Vec<(NodeId, Stamp)>,
    pub sets: Option<Arc<WitnessSets>>,
}

/// The flag, which says whether the node has served, is not needed any more.
type Format1Record = (Option<History>, bool, Option<StaleReason>, PeerChanges);

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(RECORD_TAG, self))
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((history, _, stale_reason, peers), lineages): (Format1Record, _) = match bytes {
            [RECORD_TAG, record @ ..] => return codec::decode(record),
            [LINEAGE_TAG, record @ ..] => codec::decode(record)?,
            _ => (codec::decode(bytes)?, Vec::new()),
        };
        let disk_state = DiskState { registered_counter: 0, stale_reason };
        Ok(Self { history, disk_state, peers, lineages, registrations: Vec::new(), sets: None })
    }
}

/// Rebuilds a [`RollbackDetector`] from the log.
#[derive(Debug, Default)]
pub struct Recovery {
    history: Option<History>,
    disk_state: DiskState,
    peers: Peers,
    sets: Arc<WitnessSets>,
    has_records: bool,
}

impl Recovery {
    /// Takes the next record of the log's witness stream.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), DecodeError> {
        if record == RESET_RECORD {
            (self.disk_state.stale_reason, self.peers, self.sets) = Default::default();
            return Ok(());
        }
        let Record { history, disk_state, peers, lineages, registrations, sets } =
            Record::decode(record)?;
        self.history = history.or(self.history.take());
        self.disk_state = DiskState {
            registered_counter: self
                .disk_state
                .registered_counter
                .max(disk_state.registered_counter),
            stale_reason: self.disk_state.stale_reason.or(disk_state.stale_reason),
        };
        self.peers.replay_changes(peers);
        self.peers.replay_lineages(lineages);
        for (node, stamp) in registrations {
            self.peers.get_or_insert(node).register_incarnation(stamp);
        }
        if let Some(sets) = sets.filter(|sets| sets.epoch > self.sets.epoch) {
            self.sets = sets;
        }
        self.has_records = true;
        Ok(())
    }

    /// Returns why an earlier incarnation was found stale, if one was.
    pub fn get_stale_reason(&self) -> Option<StaleReason> {
        self.disk_state.stale_reason
    }

    /// Starts a new incarnation. `log_position` is the synced position of the log as recovered.
    ///
    /// Before it sends any frame, the driver must append the returned record, sync it and call
    /// [`RollbackDetector::handle_log_synced`].
    pub fn finish(
        mut self,
        config: RollbackDetectorConfig,
        log_position: SyncPosition,
        now: MonotonicTime,
    ) -> (RollbackDetector, Vec<u8>) {
        if self.has_records && self.history.is_none() {
            self.disk_state.stale_reason.get_or_insert(StaleReason::MissingHistory);
        }
        let history = History::start(self.history, log_position, config.random_id);
        let witness =
            RollbackDetector::new(config, history, self.disk_state, self.peers, self.sets, now);
        let record = witness.create_snapshot();
        (witness, record)
    }
}
