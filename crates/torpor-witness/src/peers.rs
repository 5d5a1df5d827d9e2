//! What a witness remembers of other nodes, and which of their incarnations it has verified.

use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_log::SyncPosition;
use torpor_proto::{MonotonicTime, NodeId};

use crate::{Incarnation, RETRY_INTERVAL, Stamp};

/// A peer that has sent nothing for this long gets no heartbeats, so a removed one costs nothing.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a start waits for silent witnesses, plus the time until its first heartbeat.
const START_GRANT_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// The newest serving stamp. Its position never decreases, also across incarnations.
    remembered: Option<Stamp>,
    /// The value of `remembered` in the log.
    recorded: Option<Stamp>,
    /// A later incarnation, and where its log says that the remembered incarnation ended.
    successor: Option<(Incarnation, Stamp)>,
    /// The starting incarnation that was answered last, and until when that excludes its copies.
    start_grant: Option<(Incarnation, MonotonicTime)>,
    contact_deadline: MonotonicTime,
    next_request_time: MonotonicTime,
}

impl Peer {
    /// Returns whether the incarnation of `stamp` is verified, and if so remembers the stamp.
    pub fn admit_stamp(&mut self, now: MonotonicTime, stamp: Stamp) -> bool {
        if !self.is_verified(stamp.incarnation) {
            return false;
        }
        self.contact_deadline = now + CONTACT_TIMEOUT;
        if stamp.is_serving() && self.remembered.is_none_or(|old| old.position < stamp.position) {
            self.remembered = Some(stamp);
        }
        true
    }

    /// A peer seen for the first time is verified, since no remembered stamp can contradict it.
    fn is_verified(&self, incarnation: Incarnation) -> bool {
        let Some(remembered) = self.remembered else { return true };
        // The end is compared again each time, since a delayed frame can advance `remembered`.
        remembered.incarnation == incarnation
            || self.successor.is_some_and(|(successor, end)| {
                successor == incarnation && remembered.is_covered_by(end)
            })
    }

    /// Verifies `incarnation` if one of the `ends` of its predecessors covers the remembered stamp.
    pub fn verify_successor(&mut self, incarnation: Incarnation, ends: &[Stamp]) {
        if let Some(remembered) = self.remembered
            && let Some(end) = ends.iter().find(|end| remembered.is_covered_by(**end))
        {
            self.successor = Some((incarnation, *end));
        }
    }

    /// Returns whether the answer to a request with `stamp` may count. Two copies of a current disk
    /// can start at once, and neither is behind. Only one of them then gets a majority of answers.
    pub fn try_grant_start(&mut self, now: MonotonicTime, stamp: Stamp, ends: &[Stamp]) -> bool {
        let is_copy_of = |granted: Incarnation| {
            let mut lineage = ends.iter().chain([&stamp]).map(|stamp| stamp.incarnation);
            granted.counter > stamp.incarnation.counter
                || lineage.any(|own| own.counter == granted.counter && own != granted)
        };
        let is_granted = self.is_verified(stamp.incarnation)
            && !self.start_grant.is_some_and(|(granted, end)| now < end && is_copy_of(granted));
        if is_granted && !stamp.is_serving() {
            self.start_grant = Some((stamp.incarnation, now + START_GRANT_DURATION));
        }
        is_granted
    }

    /// Returns true at most once per [`RETRY_INTERVAL`].
    pub fn try_start_request(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_request_time;
        if is_due {
            self.next_request_time = now + RETRY_INTERVAL;
        }
        is_due
    }
}

/// The changes to the remembered stamps since the previous log record.
#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct PeerChanges {
    stamps: Vec<(NodeId, Stamp)>,
    /// The peers whose incarnation is unchanged. This is the usual case, and a third of the size.
    positions: Vec<(NodeId, SyncPosition)>,
}

#[derive(Debug, Default)]
pub(crate) struct Peers(FxHashMap<NodeId, Peer>);

impl Peers {
    pub fn get_or_insert(&mut self, node: NodeId) -> &mut Peer {
        self.0.entry(node).or_default()
    }

    pub fn get_remembered(&self, node: NodeId) -> Option<Stamp> {
        self.0.get(&node)?.remembered
    }

    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn get_recent_nodes(&self, now: MonotonicTime) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |(_, peer)| now < peer.contact_deadline).map(|(node, _)| *node)
    }

    /// Returns the changes that rebuild every remembered stamp.
    pub fn create_snapshot(&self) -> PeerChanges {
        let stamps = self.0.iter().filter_map(|(node, peer)| Some((*node, peer.remembered?)));
        PeerChanges { stamps: stamps.collect(), positions: Vec::new() }
    }

    pub fn take_changes(&mut self) -> PeerChanges {
        let mut changes = PeerChanges::default();
        for (node, peer) in &mut self.0 {
            let Some(stamp) = peer.remembered else { continue };
            match peer.recorded.replace(stamp) {
                Some(old) if old == stamp => {}
                Some(old) if old.incarnation == stamp.incarnation => {
                    changes.positions.push((*node, stamp.position));
                }
                _ => changes.stamps.push((*node, stamp)),
            }
        }
        changes
    }

    /// Keeps the higher position, so a snapshot and the records around it replay in either order.
    pub fn replay_changes(&mut self, changes: PeerChanges) {
        for (node, stamp) in changes.stamps {
            self.replay_stamp(node, stamp);
        }
        for (node, position) in changes.positions {
            // An unknown peer's stamp was in a deleted segment, and a snapshot follows.
            if let Some(stamp) = self.get_remembered(node) {
                self.replay_stamp(node, Stamp { position, ..stamp });
            }
        }
    }

    fn replay_stamp(&mut self, node: NodeId, stamp: Stamp) {
        let peer = self.get_or_insert(node);
        if peer.remembered.is_none_or(|old| old.position < stamp.position) {
            peer.remembered = Some(stamp);
            peer.recorded = Some(stamp);
        }
    }
}
