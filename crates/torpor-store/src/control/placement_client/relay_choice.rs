//! Chooses the store of this zone through which batches go, and the time between two frames.
//!
//! The N stores of a large zone form about √N groups by their IDs, and the first store of a group is its
//! relay. Only a batch's first try passes a relay. If another path answers first, the store uses no relay
//! until one has answered a probe in time. So a relay's failure costs one retry, however many have failed.

use std::time::Duration;

use torpor_proto::placement::{BatchId, compute_frame_interval};
use torpor_proto::{MonotonicTime, NodeId};

use super::batch::PathProbe;
use crate::StoreConfig;

/// The time between two probes while the store has no relay.
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// The same while it uses the relay of another group.
const RETURN_INTERVAL: Duration = Duration::from_secs(1);
/// Only the few stores that lack a relay in a large zone reach it.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct RelayChoice {
    /// That of this store's group comes first. It is empty at a relay, and in a small zone.
    relays: Vec<NodeId>,
    current: Option<NodeId>,
    probe: Option<PathProbe>,
    /// Differs within a group, so that the stores of a failed relay spread over the others.
    candidate_index: usize,
    direct_interval: Duration,
    relayed_interval: Duration,
}

impl RelayChoice {
    /// `stores` are those of this store's zone, in ascending order.
    pub fn set_zone_stores(&mut self, stores: &[NodeId], config: &StoreConfig) {
        let store_index = stores.binary_search(&config.store).unwrap_or_default();
        let group_size = match stores.len() {
            count if count <= config.tuning.max_direct_stores => 1,
            count => (count - 1).isqrt() + 1,
        };
        let mut relays = Vec::from_iter(stores.iter().copied().step_by(group_size));
        let is_relay = store_index.is_multiple_of(group_size);
        let compute_interval = |sender_count| {
            compute_frame_interval(config.tuning.placement_frame_cost, sender_count)
                .min(MAX_FRAME_INTERVAL)
        };
        self.direct_interval = compute_interval(if is_relay { relays.len() } else { stores.len() });
        self.relayed_interval = compute_interval(group_size);
        relays.rotate_left(store_index / group_size);
        relays.retain(|_| !is_relay);
        if relays != self.relays {
            self.current.take_if(|current| !relays.contains(current));
            (self.relays, self.probe, self.candidate_index) = (relays, None, store_index);
        }
    }

    pub fn find_relay(&self) -> Option<NodeId> {
        self.current
    }

    /// Returns whether the zone is large, and this store is not one of its relays.
    pub fn has_relays(&self) -> bool {
        !self.relays.is_empty()
    }

    pub fn get_frame_interval(&self) -> Duration {
        if self.current.is_some() { self.relayed_interval } else { self.direct_interval }
    }

    /// Returns the relays that also get the batch `id`, if a probe is due.
    pub fn start_probe(&mut self, now: MonotonicTime, id: BatchId) -> [Option<NodeId>; 2] {
        let interval = if self.current.is_some() { RETURN_INTERVAL } else { SEARCH_INTERVAL };
        let Some((&group_relay, others)) = self.relays.split_first() else { return [None; 2] };
        if self.current == Some(group_relay)
            || self.probe.as_ref().is_some_and(|it| now - it.sent_at < interval)
        {
            return [None; 2];
        }
        self.probe = Some(PathProbe::new(id, now));
        self.candidate_index += 1;
        let index =
            self.candidate_index.checked_rem(others.len()).filter(|_| self.current.is_none());
        [Some(group_relay), index.map(|index| others[index])]
    }

    /// `from` is the member or the relay that has sent the frame with the answer to the batch `id`.
    /// Returns whether the current relay was abandoned.
    pub fn handle_answer(
        &mut self,
        now: MonotonicTime,
        from: NodeId,
        id: BatchId,
        is_first: bool,
    ) -> bool {
        let is_timely_probe = self.probe.as_mut().is_some_and(|it| it.record_answer(now, id));
        match (self.relays.iter().position(|relay| *relay == from), self.current) {
            (Some(0), _) | (Some(_), None) if is_timely_probe => self.current = Some(from),
            (_, Some(current)) if is_first && from != current => {
                self.abandon_relay();
                return true;
            }
            _ => {}
        }
        false
    }

    pub fn abandon_relay(&mut self) {
        (self.current, self.probe) = (None, None);
    }
}
