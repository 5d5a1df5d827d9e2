//! What a witness remembers of other nodes, and which of their incarnations it has verified.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_log::SyncPosition;
use torpor_proto::{MonotonicTime, NodeId};

use crate::observation::Observation;
use crate::{Incarnation, RETRY_INTERVAL, Stamp};

/// Longer than a start waits for silent witnesses, plus the time until its first heartbeat.
const START_GRANT_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// The newest serving stamp. Its position never decreases, also across incarnations.
    remembered: Option<Stamp>,
    /// The value of `remembered` in the log.
    recorded: Option<Stamp>,
    /// `remembered` comes from the log, so this node may have seen a later stamp before its restart.
    is_replayed: bool,
    /// Where the predecessors of the remembered incarnation ended.
    lineage: Vec<Stamp>,
    is_lineage_changed: bool,
    needs_announcement: bool,
    /// When the lineage was announced. It is zero for one from the log.
    announcement_time: MonotonicTime,
    /// The lineage of an incarnation that has not served yet.
    announced_lineage: Option<(Incarnation, Vec<Stamp>)>,
    /// A later incarnation, and where its log says that the remembered incarnation ended.
    successor: Option<(Incarnation, Stamp)>,
    /// The starting incarnation that was answered last, and until when that excludes its copies.
    start_grant: Option<(Incarnation, MonotonicTime)>,
    contact_time: Option<MonotonicTime>,
    next_request_time: MonotonicTime,
}

impl Peer {
    /// Returns whether the incarnation of `stamp` is verified, and if so remembers the stamp.
    pub fn admit_stamp(&mut self, now: MonotonicTime, stamp: Stamp) -> bool {
        if !self.is_verified(stamp.incarnation) {
            return false;
        }
        self.contact_time = Some(now);
        self.is_replayed &= !stamp.is_serving();
        self.remember_stamp(stamp);
        true
    }

    /// Returns whether `stamp` is newer than the remembered one.
    fn remember_stamp(&mut self, stamp: Stamp) -> bool {
        if !stamp.is_serving() || self.remembered.is_some_and(|old| old.position >= stamp.position)
        {
            return false;
        }
        if self.remembered.replace(stamp).is_none_or(|old| old.incarnation != stamp.incarnation) {
            self.lineage.clear();
            if let Some((incarnation, ends)) = self.announced_lineage.take() {
                self.record_ends(incarnation, &ends);
            }
        }
        true
    }

    /// Notes where the predecessors of `incarnation` ended. An answer names only one of them, so the
    /// longest list is kept.
    pub fn record_ends(&mut self, incarnation: Incarnation, ends: &[Stamp]) {
        if self.remembered.is_some_and(|stamp| stamp.incarnation == incarnation) {
            if ends.len() > self.lineage.len() {
                (self.lineage, self.is_lineage_changed) = (ends.to_vec(), true);
                self.needs_announcement = true;
            }
            return;
        }
        let announced = self.announced_lineage.as_ref().filter(|it| it.0 == incarnation);
        if ends.len() > announced.map_or(0, |(_, lineage)| lineage.len()) {
            self.announced_lineage = Some((incarnation, ends.to_vec()));
        }
    }

    /// Remembers another witness's `observation`, and returns whether it was news. The peer did issue
    /// that stamp, so its current disk covers it.
    pub fn adopt_observation(&mut self, observation: Observation) -> bool {
        let Observation { node, stamp, ref ends } = observation;
        // Otherwise a witness that an old disk has misled could erase the proof against that disk.
        let is_same_history = self.create_observation(node).is_none_or(|own| {
            (own.stamp.incarnation == stamp.incarnation || !ends.is_empty())
                && !own.contradicts_stamp(stamp)
                && !observation.contradicts_stamp(own.stamp)
        });
        is_same_history && {
            self.record_ends(stamp.incarnation, ends);
            self.remember_stamp(stamp)
        }
    }

    fn create_observation(&self, node: NodeId) -> Option<Observation> {
        Some(Observation { node, stamp: self.remembered?, ends: self.lineage.clone() })
    }

    /// Returns whether a later incarnation, starting or serving, has a log that lacks `stamp`.
    pub fn is_stamp_fenced(&self, stamp: Stamp) -> bool {
        let announced_ends = self.announced_lineage.iter().flat_map(|(_, ends)| ends);
        self.remembered.is_none_or(|remembered| !stamp.is_covered_by(remembered))
            && (self.lineage.iter().chain(announced_ends))
                .any(|end| end.incarnation == stamp.incarnation && !stamp.is_covered_by(*end))
    }

    /// Returns true once for each new lineage.
    pub fn try_start_announcement(&mut self, now: MonotonicTime) -> bool {
        if self.needs_announcement {
            self.announcement_time = now;
        }
        std::mem::take(&mut self.needs_announcement)
    }

    fn is_silent(&self, now: MonotonicTime, duration: Duration) -> bool {
        self.contact_time.is_none_or(|time| now >= time + duration)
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

    pub fn get_contact_time(&self, node: NodeId) -> Option<MonotonicTime> {
        self.0.get(&node)?.contact_time
    }

    pub fn has_recorded_stamp(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.recorded.is_some())
    }

    pub fn may_have_forgotten_stamps(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.is_replayed)
    }

    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn count_nodes(&self) -> usize {
        self.0.len()
    }

    pub fn get_recent_nodes(
        &self,
        now: MonotonicTime,
        max_silence: Duration,
    ) -> impl Iterator<Item = NodeId> {
        let peers = self.0.iter().filter(move |(_, peer)| !peer.is_silent(now, max_silence));
        peers.map(|(node, _)| *node)
    }

    pub fn find_observation(&self, node: NodeId) -> Option<Observation> {
        self.0.get(&node)?.create_observation(node)
    }

    pub fn get_observations(
        &self,
        now: MonotonicTime,
        min_silence: Duration,
    ) -> impl Iterator<Item = Observation> {
        let peers = self.0.iter().filter(move |(_, peer)| peer.is_silent(now, min_silence));
        peers.filter_map(|(node, peer)| peer.create_observation(*node))
    }

    /// Returns the newest first.
    pub fn list_lineages(&self) -> impl Iterator<Item = Observation> {
        let mut peers = Vec::from_iter(self.0.iter().filter(|(_, peer)| !peer.lineage.is_empty()));
        peers.sort_unstable_by_key(|(node, peer)| (Reverse(peer.announcement_time), **node));
        peers.into_iter().filter_map(|(node, peer)| peer.create_observation(*node))
    }

    pub fn take_changed_lineages(&mut self) -> Vec<Observation> {
        let changes = self.0.iter_mut().filter_map(|(node, peer)| {
            std::mem::take(&mut peer.is_lineage_changed).then(|| peer.create_observation(*node))?
        });
        changes.collect()
    }

    pub fn replay_lineages(&mut self, lineages: Vec<Observation>) {
        for Observation { node, stamp, ends } in lineages {
            let peer = self.get_or_insert(node);
            peer.record_ends(stamp.incarnation, &ends);
            (peer.is_lineage_changed, peer.needs_announcement) = (false, false);
        }
    }

    /// Returns the changes that rebuild every remembered stamp.
    pub fn create_snapshot(&self) -> PeerChanges {
        let stamps = self.0.iter().filter_map(|(node, peer)| Some((*node, peer.remembered?)));
        PeerChanges { stamps: stamps.collect(), positions: Vec::new() }
    }

    pub fn has_changes(&self) -> bool {
        self.0.values().any(|peer| peer.remembered != peer.recorded)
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
        if peer.remember_stamp(stamp) {
            (peer.recorded, peer.is_replayed) = (Some(stamp), true);
        }
    }
}
