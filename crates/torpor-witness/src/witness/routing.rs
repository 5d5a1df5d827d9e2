//! Forwards routed messages, and checks the origin of those that have arrived.

use torpor_proto::codec::DecodeError;
use torpor_proto::routed::{Routed, RoutedPayload};
use torpor_proto::{MonotonicTime, NodeId};

use super::RollbackDetector;
use crate::{Action, Stamp, Status};

impl RollbackDetector {
    /// Handles `routed` from a frame of `from` with `stamp`, in any status. Returns whether the store or the
    /// placement member gets it. At the destination, `is_refused` takes the origin and the payload.
    ///
    /// RollbackDetector messages verify their own origin, and a starting node depends on them. Any other payload
    /// needs a verified sender at every hop.
    pub fn handle_routed(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        stamp: Stamp,
        routed: &mut Routed,
        is_refused: impl FnOnce(&Self, NodeId, &RoutedPayload) -> bool,
    ) -> Result<bool, DecodeError> {
        let is_hop_admitted = match (&routed.payload, self.get_status()) {
            (_, Status::Stale(_)) => false,
            (RoutedPayload::Witness(_), _) => true,
            (_, status) => status == Status::Serving && self.admit(now, from, stamp),
        };
        if !is_hop_admitted {
            return Ok(false);
        }
        if let Some(to) = routed.take_next_hop(self.config.node, from, stamp) {
            self.actions.push(Action::Send { to, message: routed.clone().into() });
            return Ok(false);
        }
        let origin = routed.origin.as_ref().expect("the first hop sets the origin");
        match &routed.payload {
            payload if is_refused(self, origin.node, payload) => Ok(false),
            RoutedPayload::Witness(payload) => {
                self.handle_payload(now, origin.clone(), payload).map(|()| false)
            }
            _ => Ok(self.admit_origin(now, origin)),
        }
    }
}
