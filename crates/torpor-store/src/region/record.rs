//! What a store writes to its log and to its engine about regions.

use serde::{Deserialize, Serialize};
use torpor_proto::message::DataChunk;
use torpor_proto::raft::LogPosition;
use torpor_proto::{LogIndex, RegionId};
use torpor_raft::{HardState, LogAppend};

use super::RegionState;

/// A replica as of one applied entry. The engine holds all data up to that entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RegionRecord {
    pub hard_state: HardState,
    pub applied: LogPosition,
    pub state: RegionState,
}

/// One record of the store's log is a list of these.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogItem {
    Append {
        region: RegionId,
        append: LogAppend,
    },
    /// The replica has applied its log up to `index`. It precedes an item that relies on the data of
    /// those entries, since the commit index is otherwise written only with later entries.
    Applied {
        region: RegionId,
        index: LogIndex,
    },
    /// A snapshot replaced the replica's state and log. Its data is in earlier `Import` items.
    Snapshot(Box<RegionRecord>),
    Import(Box<DataChunk>),
}
