//! Keeps a node that starts with an old or empty disk from losing data. It has no I/O and no clock.
//!
//! Such a node has forgotten votes and acknowledged entries. Together with a replica that missed
//! the same writes, it would form a majority that loses them. At most one zone has old disks at a time.
//!
//! Each start of a node is an [`Incarnation`]. Every frame carries a [`Stamp`]: the sender's
//! incarnation and synced log position. The receiver is a *witness*, and remembers the newest one. A
//! node's log lists the position at which each of its earlier incarnations ended: its *lineage*. A witness
//! drops the frames of a new incarnation until that lineage covers the remembered stamp.
//!
//! **Once a stamp is certified, no incarnation that lacks it has served or will serve.** A leader shows
//! an entry only once every voter has it, or the stamps of a majority that has it are certified.
//!
//! # Certification and registration
//!
//! A starting node first *probes* its witnesses, which changes nothing, and becomes [`Status::Stale`] if
//! one objects. It then *registers* its incarnation, which is final. Every registration shares a witness
//! with every certification, and that witness refuses whichever of the two conflicts with the earlier one.
//!
//! | Node | A stamp is certified by | An incarnation is registered by |
//! | --- | --- | --- |
//! | Store | The placement log ([`StampRegistry`]), and another store | That log, or every other store |
//! | Member | A member of another zone, and a quorum of the [`WitnessSets`] | All such members, or a quorum of those sets and the answer of one such member |
//!
//! A witness in the node's own zone may have been restored together with it. So it counts for a store only
//! while it serves, and for a member only once it has also heard that member serve since its own start.
//!
//! Removed stores and replaced members may still answer. A set of stores is retired only once it or every voter has
//! logged that. A voter is replaced only once it has logged that, or the other voters' stamps are certified. So the
//! one member's answer counts only if neither its own log nor the starting member's shows its replacement.
//!
//! A member that only its stores confirm is *provisional*: it answers requests like a member without peers. Its
//! stamps supersede nobody, and no message of the placement log is delivered to it or from it.
//!
//! # Superseded peers
//!
//! A disk that lacks only uncertified stamps can register. Nothing beyond it was acknowledged, but a peer of
//! the same role that saw such a stamp may hold entries that the other replicas replace under the same term.
//! Once that disk has served, the peer stops with [`StaleReason::Superseded`].
//! Each log batch includes [`RollbackDetector::take_stamp_record`], so a
//! node that has logged an entry has also logged the stamp of the frame that brought it. A node announces a
//! new lineage on its connections, and in the handshake of later ones. So the proof precedes every frame of a
//! replica that has continued with the old disk.
//!
//! # Driving it
//!
//! [`Recovery`] creates the [`RollbackDetector`]. The driver then calls [`RollbackDetector::handle_message`] for
//! every `NodeMessage::Witness`, [`RollbackDetector::handle_routed`] for every `NodeMessage::Routed`,
//! [`RollbackDetector::admit`] for every other frame,
//! [`RollbackDetector::handle_log_synced`] after every sync, and [`RollbackDetector::flush`] at [`RollbackDetector::poll_timeout`], and
//! performs the resulting [`Action`]s. It runs the store or the placement member only while
//! [`RollbackDetector::can_run_core`].

mod history;
mod message;
mod peers;
mod record;
mod registry;
#[cfg(test)]
mod schema;
mod startup;
mod witness;
mod witness_sets;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
pub use message::has_lineages;
use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;
use torpor_proto::message::NodeMessage;
use torpor_proto::raft::LogPosition;
use torpor_proto::stamp::{CertificationRequest, Observation, SyncPosition, WitnessEpoch};
pub use torpor_proto::stamp::{Incarnation, Stamp};

pub use record::{RESET_RECORD, Recovery};
pub use registry::StampRegistry;
pub use witness::RollbackDetector;
pub use witness_sets::{WitnessSet, WitnessSets};

/// The time between two log records, and between two heartbeats.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two requests to a peer that has not answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After this time without a certification, its requests also go through relays.
const DIRECT_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

/// The checksum of a zone's name. Two zones with one checksum would only confirm each other less often.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ZoneId(u32);

impl ZoneId {
    pub fn from_name(name: &str) -> Self {
        Self(crc32fast::hash(name.as_bytes()))
    }
}

#[derive(Clone, Debug)]
pub struct RollbackDetectorConfig {
    /// A placement member if it is one of `placement_members`, and otherwise a store.
    pub node: NodeId,
    pub zone: ZoneId,
    pub placement_members: BTreeMap<NodeId, ZoneId>,
    /// The voters by the committed entries of this member's log, with a successor from the joint phase on.
    /// A store ignores them.
    pub voters: [NodeId; 3],
    /// The stores that share a region with this store. `node` is ignored.
    pub neighbors: Vec<NodeId>,
    /// Drawn anew at each start, and not derived from anything on the disk.
    pub random_id: u64,
    pub leader_timeout: Duration,
}

impl RollbackDetectorConfig {
    fn is_member(&self, node: NodeId) -> bool {
        self.placement_members.contains_key(&node)
    }

    fn get_other_members(&self) -> impl Iterator<Item = NodeId> {
        self.placement_members.keys().copied().filter(|member| *member != self.node)
    }

    /// A successor has a higher ID than every earlier member.
    fn is_replaced(&self, member: NodeId) -> bool {
        !self.voters.contains(&member) && self.voters.iter().any(|voter| *voter > member)
    }

    /// Excludes a learner, which may be blank or canceled. The topology lists it after its predecessor.
    fn is_voter(&self, member: NodeId) -> bool {
        let Some(zone) = self.placement_members.get(&member) else { return false };
        let is_first = self.placement_members.range(..member).all(|it| it.1 != zone);
        self.voters.contains(&member) || (is_first && !self.is_replaced(member))
    }

    fn get_last_member(&self) -> NodeId {
        self.placement_members.keys().next_back().copied().unwrap_or_default()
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
        "this node has committed entries that node {peer} may lack, as if another node had served \
         from an old disk, so the data of this node may have diverged from that of its peers"
    )]
    Diverged { peer: NodeId },
    #[error(
        "this node has served from an old disk, without log records that node {witness} saw it \
         sync, so the data of its peers may have diverged"
    )]
    ServedFromOldDisk { witness: NodeId },
    /// This node's own disk is current. Within the fault model, no acknowledged write depends on it.
    #[error(
        "node {peer} has registered an old disk, without log records that this node saw it sync, \
         so the data of this node may have diverged from that of its peers"
    )]
    Superseded { peer: NodeId },
}

impl StaleReason {
    /// Returns whether this node's data can differ from that of a replica at the same log position.
    pub fn is_divergence(self) -> bool {
        matches!(
            self,
            Self::Diverged { .. } | Self::ServedFromOldDisk { .. } | Self::Superseded { .. }
        )
    }
}

/// A starting store's request that the placement log register it.
#[derive(Clone, Debug)]
pub struct StoreRegistration {
    pub store: NodeId,
    pub incarnation: Incarnation,
    /// The first stamp of `incarnation`, and the stamps that the store remembers of its neighbors.
    pub observations: Vec<Observation>,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// The message may be lost.
    Send { to: NodeId, message: NodeMessage },
    /// Sends `NodeMessage::Witness(payload)` on each lane that is in use with `to`, ahead of that lane's later frames.
    Announce { to: NodeId, payload: Bytes },
    /// Answers [`RollbackDetector::request_certification`].
    PositionsWitnessed { writer_index: usize, sequence: u64 },
    /// Answers [`RollbackDetector::certify_member_log`] of `member`, at the placement leader.
    MemberWitnessed { member: NodeId, position: LogPosition, epoch: WitnessEpoch },
    /// During a change of the witness sets: `member` has synced those of `epoch`, and names them to a starting member.
    SetsLogged { member: NodeId, epoch: WitnessEpoch },
    /// Joins the store's next batch for the placement service. [`RollbackDetector::handle_certified_stamps`]
    /// takes the result, if there is one.
    CertifyStamps(CertificationRequest),
    /// Goes to this placement member. [`RollbackDetector::handle_registered_store`] takes the result, if there is one.
    RegisterStore(StoreRegistration),
    /// Restarts the process. Its leaders count acknowledgements that can never be certified, because their sender
    /// has registered a disk without them. That disk may never serve, so this store need not be superseded.
    /// Or it is a provisional member that another member cannot confirm, and must wait like any starting one.
    Restart,
    /// Appends `record` to the log's witness stream, and syncs it.
    AppendLog { record: Vec<u8> },
}
