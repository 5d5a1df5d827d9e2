//! The witness's log records, and recovery from them.

use serde::{Deserialize, Serialize};
use torpor_log::SyncPosition;
use torpor_proto::MonotonicTime;
use torpor_proto::codec::{self, DecodeError};

use crate::history::History;
use crate::observation::Observation;
use crate::peers::{PeerChanges, Peers};
use crate::{StaleReason, Witness, WitnessConfig};

/// Makes the node forget its stale verdict and its peers' stamps, once an operator has abandoned the
/// history that they refer to. No [`Record`] starts with this byte.
pub const RESET_RECORD: &[u8] = &[0xff];
/// Precedes a [`Record`] that is followed by the lineages of peers. No `Record` starts with it.
const LINEAGE_TAG: u8 = 0xfe;

/// The conclusions that outlast an incarnation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub has_served: bool,
    /// Otherwise a restart while the objecting witness is down would serve.
    pub stale_reason: Option<StaleReason>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Present in a snapshot, which replaces all earlier records.
    pub history: Option<History>,
    pub verdict: Verdict,
    pub peers: PeerChanges,
}

impl Record {
    pub fn encode_with_lineages(&self, lineages: Vec<Observation>) -> Vec<u8> {
        if lineages.is_empty() {
            codec::encode(self)
        } else {
            codec::encode(&(LINEAGE_TAG, self, lineages))
        }
    }
}

/// Rebuilds a [`Witness`] from the log.
#[derive(Debug, Default)]
pub struct Recovery {
    history: Option<History>,
    verdict: Verdict,
    peers: Peers,
    has_records: bool,
}

impl Recovery {
    /// Takes the next record of the log's witness stream.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), DecodeError> {
        if record == RESET_RECORD {
            (self.verdict.stale_reason, self.peers) = Default::default();
            return Ok(());
        }
        let (Record { history, verdict, peers }, lineages) = match record {
            [LINEAGE_TAG, tagged_record @ ..] => codec::decode(tagged_record)?,
            _ => (codec::decode(record)?, Vec::new()),
        };
        self.history = history.or(self.history.take());
        self.verdict.has_served |= verdict.has_served;
        self.verdict.stale_reason = self.verdict.stale_reason.or(verdict.stale_reason);
        self.peers.replay_changes(peers);
        self.peers.replay_lineages(lineages);
        self.has_records = true;
        Ok(())
    }

    /// Returns why an earlier incarnation was found stale, if one was.
    pub fn get_stale_reason(&self) -> Option<StaleReason> {
        self.verdict.stale_reason
    }

    /// Starts a new incarnation. `log_position` is the synced position of the log as recovered.
    ///
    /// Before it sends any frame, the driver must append the returned record, sync it and call
    /// [`Witness::handle_log_synced`].
    pub fn finish(
        mut self,
        config: WitnessConfig,
        log_position: SyncPosition,
        now: MonotonicTime,
    ) -> (Witness, Vec<u8>) {
        if self.has_records && self.history.is_none() {
            self.verdict.stale_reason.get_or_insert(StaleReason::MissingHistory);
        }
        let history = History::start(self.history, log_position, config.random_id);
        let witness = Witness::new(config, history, self.verdict, self.peers, now);
        let record = witness.create_snapshot();
        (witness, record)
    }
}
