//! What a witness remembers of other nodes, and which of their incarnations it has verified.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::stamp::{Incarnation, Observation, Stamp, SyncPosition, WitnessEpoch};
use torpor_proto::{MonotonicTime, NodeId};

use crate::{RETRY_INTERVAL, ZoneId};

#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// The newest serving stamp. Any other start has acknowledged nothing, and remembering one from the wrong
    /// disk would make the right disk look stale.
    remembered: Option<Stamp>,
    /// The value of `remembered` in the log.
    recorded: Option<Stamp>,
    /// The first stamp of the latest incarnation that this node has registered.
    registered: Option<Stamp>,
    /// The peer remembers a stamp that this node has registered without. Its frames can answer lost messages.
    pub is_superseded: bool,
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
    /// While serving, the peer has answered a probe of this node's present incarnation. So `remembered` covers
    /// every certified stamp that an old disk of this node can lack.
    pub has_answered_while_serving: bool,
    /// That of the peer's witness sets, in the incarnation of its latest message.
    epoch: Option<(Incarnation, WitnessEpoch)>,
    pub zone: Option<ZoneId>,
    contact_time: Option<MonotonicTime>,
    next_request_time: MonotonicTime,
    heartbeat_time: Option<MonotonicTime>,
}

impl Peer {
    /// Returns whether the incarnation of `stamp` is verified, and if so remembers the stamp.
    pub fn admit_stamp(&mut self, now: MonotonicTime, stamp: Stamp) -> bool {
        if self.is_superseded || !self.is_verified(stamp.incarnation) {
            return false;
        }
        self.contact_time = Some(now);
        if stamp.is_serving() {
            self.remember_stamp(stamp);
        }
        true
    }

    /// A restart can forget the newest sets, but a delayed message lowers nothing.
    pub fn record_epoch(&mut self, incarnation: Incarnation, epoch: WitnessEpoch) {
        if self.epoch.is_none_or(|old| old.0 != incarnation || old.1 < epoch) {
            self.epoch = Some((incarnation, epoch));
        }
    }

    /// From now on, the frames of every earlier incarnation than that of the verified `stamp` are dropped.
    pub fn register_incarnation(&mut self, stamp: Stamp) {
        if self.registered.is_none_or(|old| old.incarnation.counter < stamp.incarnation.counter) {
            self.registered = Some(stamp);
        }
    }

    /// Returns the registered stamp, until that incarnation or a later one has served.
    fn find_pending_registration(&self) -> Option<Stamp> {
        let served_counter = self.remembered.map(|stamp| stamp.incarnation.counter);
        self.registered.filter(|stamp| Some(stamp.incarnation.counter) > served_counter)
    }

    /// Returns the stamp that every later incarnation must cover.
    fn find_newest_stamp(&self) -> Option<Stamp> {
        self.find_pending_registration().or(self.remembered)
    }

    /// Falls back to `end`, if the peer is held to a stamp that its registration has excluded.
    pub fn replace_excluded_stamp(&mut self, excluded: Stamp, end: Stamp) {
        self.registered.take_if(|stamp| *stamp == excluded);
        if self.remembered == Some(excluded) {
            self.remembered = Some(end);
            self.lineage.retain(|_| end.incarnation == excluded.incarnation);
        }
    }

    /// Returns whether `stamp` is newer than the remembered one.
    fn remember_stamp(&mut self, stamp: Stamp) -> bool {
        let get_order = |stamp: Stamp| (stamp.incarnation.counter, stamp.position);
        if self.remembered.is_some_and(|old| get_order(old) >= get_order(stamp)) {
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

    /// Remembers another witness's `observation` unless it conflicts. Returns whether its stamp is covered.
    pub fn adopt_observation(&mut self, observation: &Observation) -> bool {
        let &Observation { node, stamp, ref ends } = observation;
        if self.find_newest_stamp().is_none_or(|remembered| observation.covers_stamp(remembered)) {
            self.record_ends(stamp.incarnation, ends);
            self.remember_stamp(stamp);
        }
        self.create_observation(node).is_some_and(|own| own.covers_stamp(stamp))
    }

    fn create_observation(&self, node: NodeId) -> Option<Observation> {
        Some(Observation { node, stamp: self.remembered?, ends: self.lineage.clone() })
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
        let Some(remembered) = self.find_newest_stamp() else { return true };
        // The end is compared again each time, since a delayed frame can advance `remembered`.
        remembered.incarnation == incarnation
            || self.successor.is_some_and(|(successor, end)| {
                successor == incarnation && remembered.is_covered_by(end)
            })
    }

    /// Verifies `incarnation` if one of the `ends` of its predecessors covers the remembered stamp.
    pub fn verify_successor(&mut self, incarnation: Incarnation, ends: &[Stamp]) {
        if let Some(remembered) = self.find_newest_stamp()
            && let Some(end) = ends.iter().find(|end| remembered.is_covered_by(**end))
        {
            self.successor = Some((incarnation, *end));
        }
    }

    /// Returns true unless the peer has got a heartbeat within `interval`.
    pub fn try_start_heartbeat(&mut self, now: MonotonicTime, interval: Duration) -> bool {
        let is_due = self.heartbeat_time.is_none_or(|time| now >= time + interval);
        if is_due {
            self.heartbeat_time = Some(now);
        }
        is_due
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

    pub fn find_newest_stamp(&self, node: NodeId) -> Option<Stamp> {
        self.0.get(&node)?.find_newest_stamp()
    }

    pub fn list_pending_registrations(&self) -> Vec<(NodeId, Stamp)> {
        self.0
            .iter()
            .filter_map(|(node, peer)| Some((*node, peer.find_pending_registration()?)))
            .collect()
    }

    pub fn get_contact_time(&self, node: NodeId) -> Option<MonotonicTime> {
        self.0.get(&node)?.contact_time
    }

    pub fn get_epoch(&self, node: NodeId) -> WitnessEpoch {
        self.0.get(&node).and_then(|peer| peer.epoch).map(|it| it.1).unwrap_or_default()
    }

    pub fn find_zone(&self, node: NodeId) -> Option<ZoneId> {
        self.0.get(&node)?.zone
    }

    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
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

    /// Lists the peers that this incarnation has heard, but not within `min_silence`.
    pub fn list_silent_nodes(
        &self,
        now: MonotonicTime,
        min_silence: Duration,
    ) -> impl Iterator<Item = NodeId> {
        let peers = self.0.iter().filter(|(_, peer)| peer.contact_time.is_some());
        peers.filter(move |(_, peer)| peer.is_silent(now, min_silence)).map(|(node, _)| *node)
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
            peer.recorded = Some(stamp);
        }
    }
}
