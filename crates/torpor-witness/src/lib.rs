//! Detects a node that starts with an old or empty disk. It has no I/O and no clock.
//!
//! Such a node has forgotten votes and acknowledged entries. Together with a replica that missed
//! the same writes, it would form a majority that loses them.
//!
//! Each start of a node is an [`Incarnation`]. Every frame carries a [`Stamp`]: the sender's
//! incarnation and synced log position. The receiver is a *witness*, and remembers the newest one.
//! A node's log lists the position at which each of its earlier incarnations ended, and **that list
//! must cover every stamp that the node has issued**. Both sides check this: a node becomes
//! [`Status::Stale`] when a witness shows it a stamp that it does not cover, and a witness drops
//! the frames of a new incarnation until it has shown that it covers the remembered stamp.
//!
//! A starting node first asks its witnesses, which answer even while they are starting. It serves
//! when each has answered or been silent for `leader_timeout`, and a required one has answered:
//!
//! | Node | Witnesses | Required answer |
//! | --- | --- | --- |
//! | Store | Its neighbors, the placement members | Two members, directly or through a relay |
//! | Placement member | The other members, the stores | All other members, or one store |
//!
//! In a cluster without stores, a member that has served before needs only one other member.
//! Of two copies of one disk that start together, a witness answers only the first.
//!
//! # Detection limit
//!
//! A copy of a disk is detected if one answering witness remembers a position synced after the copy
//! was taken. A node syncs a record and sends its stamp to the placement members every second, even
//! when idle, and a witness syncs what it remembers every second. So a copy goes undetected only if
//! it lacks no more than what the node synced in about the last two seconds of its contact with
//! every answering witness. That replica counts as a failed one under the durability promise.
//!
//! A witness that was cut off, or whose own disk is old, had its last contact long ago. If only
//! such witnesses answer, the node serves until it reaches one that knows better. A virtual machine
//! resumed from a memory snapshot starts no new incarnation, and is not detected.
//!
//! # Driving it
//!
//! [`Recovery`] creates the [`Witness`]. The driver then calls [`Witness::handle_message`] for
//! every `NodeMessage::Witness`, [`Witness::admit`] for every other frame,
//! [`Witness::handle_log_synced`] after every sync and [`Witness::flush`] at
//! [`Witness::poll_timeout`], and performs the resulting [`Action`]s. It runs the store or the
//! placement member only while the status is [`Status::Serving`].

mod history;
mod peers;
mod record;
mod startup;
mod witness;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_log::SyncPosition;
use torpor_proto::NodeId;

pub use history::{Incarnation, Stamp};
pub use record::{RESET_RECORD, Recovery};
pub use witness::Witness;

/// The time between two log records, and between two heartbeats.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two requests to a peer that has not answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct WitnessConfig {
    /// A placement member if it is one of `placement_members`, and otherwise a store.
    pub node: NodeId,
    pub placement_members: Vec<NodeId>,
    /// The stores that share a region with this store. A placement member remembers its stores, so
    /// its list may be empty. `node` is ignored.
    pub neighbors: Vec<NodeId>,
    /// Drawn anew at each start, and not derived from anything on the disk.
    pub random_id: u64,
    pub leader_timeout: Duration,
}

impl WitnessConfig {
    fn is_member(&self, node: NodeId) -> bool {
        self.placement_members.contains(&node)
    }

    fn get_other_members(&self) -> impl Iterator<Item = NodeId> {
        self.placement_members.iter().copied().filter(|member| *member != self.node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// The node must not vote, acknowledge or answer yet.
    Starting,
    Serving,
    /// Final, and possible after `Serving`. The driver stops serving at once, and syncs the last
    /// [`Action::AppendLog`], which makes later starts stale too.
    Stale(StaleReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StaleReason {
    #[error(
        "the data directory is an old copy: node {witness} remembers log position {} of \
         incarnation {}, but the directory has it only up to position {}",
        .remembered.position.0, .remembered.incarnation, .end_position.0
    )]
    PositionBehind { witness: NodeId, remembered: Stamp, end_position: SyncPosition },
    #[error(
        "the data directory is an old copy or was emptied: node {witness} remembers incarnation \
         {incarnation}, of which the directory has no record"
    )]
    UnknownIncarnation { witness: NodeId, incarnation: Incarnation },
    #[error("the log has been written to, but has no list of incarnations")]
    MissingHistory,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends `NodeMessage::Witness(payload)`. It may be lost.
    Send { to: NodeId, payload: Bytes },
    /// Appends `record` to the log's witness stream, and syncs it.
    AppendLog { record: Vec<u8> },
}
