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
//! | Store | Its neighbors, the placement members | Two members, or every store |
//! | Placement member | The other members, the stores | All other members, or nearly all stores of two zones |
//!
//! Either set includes a node that saw the last acknowledgement: all nodes of the same role include
//! its receiver, and a majority of the other role includes one that got its report. Requests and
//! reports are relayed over any number of nodes. A node whose files were copied, or a member's
//! successor, counts for no such set until it serves, except as one of "all other members".
//! In a cluster without stores, a member that has served before needs only one other member.
//! Of two copies of one disk that start together, a witness answers only the first.
//!
//! # What the witnesses know
//!
//! A copy of a disk is detected if one answering witness remembers a position synced after the copy
//! was taken. So positions are spread to those whose answer is required:
//!
//! - A store reports each sync to the members before it acknowledges anything in it, and they log
//!   that. It does not wait for them. Without two confirmations, it searches for relays. A member
//!   reports to some stores.
//! - A leader holds the commit of a write that a voter lacks, until two members have synced the
//!   positions of the others: [`Witness::request_certification`].
//! - The placement leader holds what depends on an entry that a member lacks, until stores of two
//!   zones have synced the positions of the others: [`Witness::certify_member_log`].
//! - Each node tells the members the last stamps of its silent peers.
//! - A starting member inherits the stamps of those that answer it.
//!
//! An old disk goes undetected if the reports of all that it lacks were lost in a crash, or if every
//! witness that got them is silent or has an old disk too. A virtual machine resumed from a memory
//! snapshot starts no new incarnation, and is not detected.
//!
//! # Divergence
//!
//! A witness also remembers the *lineage* of a serving incarnation: the ends of its predecessors. A
//! lineage that does not cover a stamp proves that an old disk has served. A node of the same role
//! that remembers such a stamp may hold committed entries that its peers have replaced, and stops
//! with [`StaleReason::Diverged`]. Each log batch includes [`Witness::take_stamp_record`], so a node
//! that has logged a commit has also logged the stamp of the frame that told it. A node
//! announces a new lineage on its connections, and in the greeting of later ones. So the proof
//! precedes every frame of a replica that has continued with the old disk.
//!
//! # Driving it
//!
//! [`Recovery`] creates the [`Witness`]. The driver then calls [`Witness::handle_message`] for
//! every `NodeMessage::Witness`, [`Witness::admit`] for every other frame,
//! [`Witness::handle_log_synced`] and [`Witness::report_position`] after every sync, and
//! [`Witness::flush`] at [`Witness::poll_timeout`], and performs the resulting [`Action`]s. It runs
//! the store or the placement member only while the status is [`Status::Serving`].

mod history;
mod message;
mod observation;
mod peers;
mod record;
mod reporter;
mod startup;
mod witness;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_log::SyncPosition;
use torpor_proto::NodeId;
use torpor_proto::raft::LogPosition;

pub use history::{Incarnation, Stamp};
pub use record::{RESET_RECORD, Recovery};
pub use witness::Witness;

/// The time between two log records, and between two heartbeats.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two requests to a peer that has not answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// During a replacement, a fourth member is listed.
const MEMBER_COUNT: usize = 3;
const MEMBER_MAJORITY: usize = 2;

/// Returns how many of a zone's `store_count` stores can be silent, if that zone confirms a member.
fn count_tolerated_stores(store_count: usize) -> usize {
    (store_count / 8).min(4)
}

/// Returns how many of a zone's `store_count` stores certify a member's position. That is more than the
/// member tolerates at its start, also if its disk then lists two further stores in the zone.
pub fn count_certifying_stores(store_count: usize) -> usize {
    count_tolerated_stores(store_count + 2) + 1
}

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
    /// The node has found that its files were copied since it last served.
    pub is_log_copied: bool,
}

impl WitnessConfig {
    fn is_member(&self, node: NodeId) -> bool {
        self.placement_members.contains(&node)
    }

    fn get_other_members(&self) -> impl Iterator<Item = NodeId> {
        self.placement_members.iter().copied().filter(|member| *member != self.node)
    }

    /// A successor, which has the highest ID, counts only once its predecessor has left. Two of four
    /// members would have none in common with the other two.
    fn is_member_majority<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> bool {
        let count_older = |node| self.placement_members.iter().filter(|it| *it < node).count();
        let is_counted =
            |node| self.placement_members.contains(node) && count_older(node) < MEMBER_COUNT;
        nodes.into_iter().filter(|node| is_counted(node)).count() >= MEMBER_MAJORITY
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
    /// This node's own disk is current, and may hold the only copy of acknowledged writes.
    #[error(
        "node {peer} has served from an old disk, without log records that this node saw it sync, \
         so the data of this node may have diverged from that of its peers"
    )]
    Diverged { peer: NodeId },
    #[error(
        "this node has served from an old disk, without log records that node {witness} saw it \
         sync, so the data of its peers may have diverged"
    )]
    ServedFromOldDisk { witness: NodeId },
}

impl StaleReason {
    /// Returns whether the cluster may have two histories, between which an operator must choose.
    pub fn is_divergence(self) -> bool {
        matches!(self, Self::Diverged { .. } | Self::ServedFromOldDisk { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends `NodeMessage::Witness(payload)`. It may be lost.
    Send { to: NodeId, payload: Bytes },
    /// Is `Send` on each lane that is in use with `to`, ahead of that lane's later frames.
    Announce { to: NodeId, payload: Bytes },
    /// Answers [`Witness::request_certification`].
    PositionsWitnessed { writer_index: usize, sequence: u64 },
    /// Answers [`Witness::certify_member_log`] of `member`, at the placement leader.
    MemberWitnessed { member: NodeId, position: LogPosition },
    /// Appends `record` to the log's witness stream, and syncs it.
    AppendLog { record: Vec<u8> },
}
