//! Decides whether a frame from another node reaches this node's core.
//!
//! The witness refuses the frames of a node whose disk may be an old copy. *Fencing* refuses those of a
//! node that a recovery of the placement service has removed, and stops that node once it is told.

use torpor_proto::message::NodeMessage;
use torpor_proto::routed::{Routed, RoutedPayload};
use torpor_proto::{MonotonicTime, NodeId};
use torpor_witness::{RollbackDetector, Stamp, Status};

/// What the driver knows of the cluster's nodes.
pub trait TopologyView {
    fn is_removed(&self, node: NodeId) -> bool;

    /// Returns whether `node` is neither listed nor removed.
    fn is_unknown(&self, node: NodeId) -> bool;

    /// `peer` has sent a witness message, and may be unknown.
    fn record_contact(&mut self, peer: NodeId);

    fn request_refresh(&mut self);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameAdmission {
    /// The driver delivers the messages for which [`PeerAdmission::consumes_message`] is false.
    Admitted,
    /// The driver refuses the frame's requests, and fails the calls that it answers.
    Unverified,
    /// The driver drops the frame. It answers with [`NodeMessage::Fenced`] if `generation` is set.
    SenderFenced { generation: Option<u32> },
    /// The driver drops the frame, so this node completes no majority while it relays the fence.
    ReceiverFenced,
}

pub struct PeerAdmission {
    witness: RollbackDetector,
    /// The generation of the placement service, which changes only with a restart.
    generation: u32,
    /// The generation of the peer that has reported this node's removal.
    fencing_generation: Option<u32>,
    is_core_started: bool,
}

impl PeerAdmission {
    pub fn new(witness: RollbackDetector, generation: u32) -> Self {
        Self { witness, generation, fencing_generation: None, is_core_started: false }
    }

    pub fn get_rollback_detector(&self) -> &RollbackDetector {
        &self.witness
    }

    /// The driver performs the witness's actions after each change, and after [`Self::admit_frame`].
    pub fn get_rollback_detector_mut(&mut self) -> &mut RollbackDetector {
        &mut self.witness
    }

    pub fn handle_core_started(&mut self) {
        self.is_core_started = true;
    }

    /// A peer that serves in `generation` has reported the removal of this node.
    pub fn handle_fence(&mut self, generation: u32) {
        self.fencing_generation.get_or_insert(generation);
    }

    pub fn is_fenced(&self) -> bool {
        self.fencing_generation.is_some()
    }

    pub fn is_serving(&self) -> bool {
        self.is_core_started
            && !self.is_fenced()
            && !matches!(self.witness.get_status(), Status::Stale(_))
    }

    fn is_confirmed(&self) -> bool {
        self.witness.get_status() == Status::Serving
    }

    /// Returns what a fenced node tells the other replaced nodes, which may reach no survivor and still
    /// form majorities.
    pub fn create_fence_relay(&self) -> Option<NodeMessage> {
        let generation = self.fencing_generation.filter(|it| *it > self.generation)?;
        Some(NodeMessage::Superseded { generation })
    }

    /// Returns this node's generation, if `peer` must be told that it was removed. Until this node
    /// serves, the recovery may still need the peer's state.
    pub fn find_fencing_generation(&self, peer: NodeId, view: &impl TopologyView) -> Option<u32> {
        (is_peer_fenced(peer, self.generation, view) && self.is_serving())
            .then_some(self.generation)
    }

    pub fn consumes_message(message: &NodeMessage) -> bool {
        use NodeMessage::{Fenced, Superseded, Witness};
        matches!(message, Witness(_) | Fenced { .. } | Superseded { .. })
    }

    /// Handles the frame's witness messages and fences, and decides about its other messages. A routed
    /// or member message that is forwarded or refused is replaced by one that [`Self::consumes_message`].
    pub fn admit_frame<'a>(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        stamp: Stamp,
        messages: impl IntoIterator<Item = &'a mut NodeMessage>,
        view: &mut impl TopologyView,
    ) -> FrameAdmission {
        if self.is_fenced() {
            return FrameAdmission::ReceiverFenced;
        }
        if is_peer_fenced(from, self.generation, view) {
            let generation = self.find_fencing_generation(from, view);
            return FrameAdmission::SenderFenced { generation };
        }
        let mut fencing_generation = None;
        for message in messages {
            match *message {
                NodeMessage::Witness(ref payload) => {
                    self.handle_witness_message(now, from, stamp, payload, view)
                }
                NodeMessage::Routed(ref mut routed) => {
                    let is_delivered = self.handle_routed_message(now, from, stamp, routed, view);
                    if !is_delivered {
                        *message = NodeMessage::Witness(Default::default());
                    }
                }
                NodeMessage::Member(_) if !self.witness.admits_member_message(from, stamp) => {
                    *message = NodeMessage::Witness(Default::default());
                }
                // Every store that a recovery keeps has restarted before the new generation serves.
                NodeMessage::Superseded { generation } if generation <= self.generation => {}
                NodeMessage::Fenced { generation } | NodeMessage::Superseded { generation } => {
                    fencing_generation.get_or_insert(generation);
                }
                _ => {}
            }
        }
        if !self.witness.admit(now, from, stamp) {
            return FrameAdmission::Unverified;
        }
        self.fencing_generation = fencing_generation;
        if self.is_fenced() { FrameAdmission::ReceiverFenced } else { FrameAdmission::Admitted }
    }

    fn handle_witness_message(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        stamp: Stamp,
        payload: &[u8],
        view: &mut impl TopologyView,
    ) {
        view.record_contact(from);
        let is_serving = self.is_serving() && self.is_confirmed();
        if is_serving && is_outsider_rejection(&self.witness, from, payload, view) {
            view.request_refresh();
        } else if let Err(error) = self.witness.handle_message(now, from, stamp, payload) {
            tracing::warn!(%from, %error, "ignoring a malformed witness message");
        }
    }

    /// Returns whether the core gets the message. Its origin passes the same checks as a frame's sender.
    fn handle_routed_message(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        stamp: Stamp,
        routed: &mut Routed,
        view: &mut impl TopologyView,
    ) -> bool {
        let (generation, is_serving) = (self.generation, self.is_serving() && self.is_confirmed());
        if matches!(routed.payload, RoutedPayload::Witness(_)) {
            view.record_contact(from);
        }
        let is_refused = |witness: &RollbackDetector, origin, payload: &RoutedPayload| match payload
        {
            RoutedPayload::Witness(payload)
                if is_serving && is_outsider_rejection(witness, origin, payload, view) =>
            {
                view.request_refresh();
                true
            }
            _ => is_peer_fenced(origin, generation, view),
        };
        self.witness.handle_routed(now, from, stamp, routed, is_refused).unwrap_or_else(|error| {
            tracing::warn!(%from, %error, "ignoring a malformed routed message");
            false
        })
    }
}

/// Members of an earlier generation could form their old majority, and a lost store could hold a
/// commit that the recovery has rolled back.
fn is_peer_fenced(peer: NodeId, generation: u32, view: &impl TopologyView) -> bool {
    peer.get_generation() < generation && view.is_removed(peer)
}

/// After a rollback of every node, a store that joined later belongs to the abandoned history. One that
/// is only newer than this topology objects again once it is listed.
fn is_outsider_rejection(
    witness: &RollbackDetector,
    origin: NodeId,
    payload: &[u8],
    view: &impl TopologyView,
) -> bool {
    view.is_unknown(origin) && witness.is_rejection(origin, payload)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use torpor_log::SyncPosition;
    use torpor_proto::placement::FromPlacement;
    use torpor_proto::routed::Origin;
    use torpor_witness::{Recovery, RollbackDetectorConfig, ZoneId};

    use super::FrameAdmission::{Admitted, ReceiverFenced, SenderFenced, Unverified};
    use super::*;

    const NOW: MonotonicTime = MonotonicTime(0);
    const REMOVED_PEER: NodeId = NodeId(5);
    const LISTED_PEER: NodeId = NodeId(6);

    struct FixedView;

    impl TopologyView for FixedView {
        fn is_removed(&self, node: NodeId) -> bool {
            node == REMOVED_PEER
        }

        fn is_unknown(&self, _: NodeId) -> bool {
            false
        }

        fn record_contact(&mut self, _: NodeId) {}

        fn request_refresh(&mut self) {}
    }

    pub fn create_witness(node: NodeId) -> RollbackDetector {
        let zone = ZoneId::from_name("a");
        let config = RollbackDetectorConfig {
            node,
            zone,
            placement_members: [1, 2, 3].map(|id| (NodeId(id), zone)).into(),
            voters: [1, 2, 3].map(NodeId),
            neighbors: Vec::new(),
            random_id: 1,
            leader_timeout: Duration::from_secs(1),
        };
        Recovery::default().finish(config, SyncPosition(0), NOW).0
    }

    fn admit_fence(admission: &mut PeerAdmission, from: NodeId) -> FrameAdmission {
        let (stamp, mut fence) =
            (create_witness(from).get_stamp(), NodeMessage::Fenced { generation: 2 });
        admission.admit_frame(NOW, from, stamp, [&mut fence], &mut FixedView)
    }

    #[test]
    fn removed_node_of_an_earlier_generation_is_told_only_by_a_serving_node() {
        let mut admission = PeerAdmission::new(create_witness(NodeId(4)), 1);
        assert_eq!(admit_fence(&mut admission, REMOVED_PEER), SenderFenced { generation: None });
        admission.handle_core_started();
        assert_eq!(admit_fence(&mut admission, REMOVED_PEER), SenderFenced { generation: Some(1) });
        assert!(admission.is_serving());
    }

    #[test]
    fn removed_node_of_an_earlier_generation_reaches_no_core_through_a_relay() {
        for (origin, is_delivered) in [(REMOVED_PEER, false), (NodeId(7), true)] {
            let mut admission = PeerAdmission::new(create_witness(NodeId(4)), 1);
            admission.get_rollback_detector_mut().attest_disk(NOW);
            let origin = Origin::from_frame(origin, create_witness(origin).get_stamp());
            let payload = RoutedPayload::FromPlacement(FromPlacement::Resuming);
            let mut message = Routed::from_relay(LISTED_PEER, origin, payload).into();
            let stamp = create_witness(LISTED_PEER).get_stamp();
            admission.admit_frame(NOW, LISTED_PEER, stamp, [&mut message], &mut FixedView);
            assert_eq!(!PeerAdmission::consumes_message(&message), is_delivered);
        }
    }

    #[test]
    fn member_message_needs_a_registered_sender_and_receiver() {
        for (is_sender_serving, is_receiver_serving) in [(true, true), (true, false), (false, true)]
        {
            let mut admission = PeerAdmission::new(create_witness(NodeId(1)), 0);
            if is_receiver_serving {
                admission.get_rollback_detector_mut().attest_disk(NOW);
            }
            let position = SyncPosition(is_sender_serving.into());
            let stamp = Stamp { position, ..create_witness(NodeId(2)).get_stamp() };
            let mut message = NodeMessage::Member(Default::default());
            admission.admit_frame(NOW, NodeId(2), stamp, [&mut message], &mut FixedView);
            let is_delivered = !PeerAdmission::consumes_message(&message);
            assert_eq!(is_delivered, is_sender_serving && is_receiver_serving);
        }
    }

    #[test]
    fn fence_counts_only_in_a_verified_frame() {
        let mut admission = PeerAdmission::new(create_witness(NodeId(4)), 1);
        let stamp = Stamp { position: SyncPosition(9), ..create_witness(LISTED_PEER).get_stamp() };
        let mut restarted_stamp = stamp;
        restarted_stamp.incarnation.counter += 1;
        let results = [(stamp, 1), (restarted_stamp, 2), (stamp, 1), (stamp, 2)].map(
            |(stamp, generation)| {
                let mut message = NodeMessage::Superseded { generation };
                admission.admit_frame(NOW, LISTED_PEER, stamp, [&mut message], &mut FixedView)
            },
        );
        assert_eq!(results, [Admitted, Unverified, Admitted, ReceiverFenced]);
    }

    #[test]
    fn fenced_node_admits_nothing_and_relays_only_a_later_generation() {
        for (generation, is_relayed) in [(1, false), (2, true)] {
            let mut admission = PeerAdmission::new(create_witness(NodeId(4)), 1);
            admission.handle_core_started();
            admission.handle_fence(generation);
            assert!(!admission.is_serving());
            assert_eq!(admit_fence(&mut admission, LISTED_PEER), ReceiverFenced);
            let expected = is_relayed.then_some(NodeMessage::Superseded { generation });
            assert_eq!(admission.create_fence_relay(), expected);
        }
    }
}
