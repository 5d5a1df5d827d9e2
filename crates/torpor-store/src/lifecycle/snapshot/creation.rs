//! Starts the pull of a replica that does not exist, once its range is vacant.

use std::collections::BTreeMap;

use torpor_proto::message::RegionBody;
use torpor_proto::{MonotonicTime, RegionId};

use super::Offer;
use crate::Counter;
use crate::region::{HeldData, LogItem};
use crate::worker::Worker;

/// The most offers that one worker keeps until their ranges are vacant.
const MAX_BLOCKED_OFFERS: usize = 256;
/// After this many rounds, an offer that a majority needs displaces an outdated holder of its range.
const URGENT_VACANCY_ROUNDS: u32 = 3;
/// The same for any other offer to a voter, whose leader repeats it meanwhile.
const VACANCY_ROUNDS: u32 = 20;

struct BlockedOffer {
    offer: Offer,
    /// When the region's first offer was blocked.
    blocked_at: MonotonicTime,
    received_at: MonotonicTime,
}

/// The offers that wait for a vacant range.
#[derive(Default)]
pub(crate) struct BlockedOffers(BTreeMap<RegionId, BlockedOffer>);

impl BlockedOffers {
    pub fn contains(&self, region: RegionId) -> bool {
        self.0.contains_key(&region)
    }
}

impl Worker {
    pub(super) fn start_creation(&mut self, offer: Offer) {
        let received_at = self.context.env.now;
        let previous = self.blocked_offers.0.get(&offer.get_region_id());
        let blocked_at = previous.map_or(received_at, |previous| previous.blocked_at);
        self.try_creation(BlockedOffer { offer, blocked_at, received_at });
    }

    /// If the range is not vacant, it tries again in every round.
    fn try_creation(&mut self, blocked: BlockedOffer) {
        let BlockedOffer { offer, blocked_at, received_at } = blocked;
        let (context, descriptor) = (&mut self.context, &offer.state.descriptor);
        let tombstone = self.tombstones.get(&descriptor.id);
        if let Some(tombstone) =
            tombstone.filter(|it| !it.admits(offer.recipient, offer.applied, &offer.state))
        {
            if let Some(body) = offer.explain_refusal(tombstone) {
                context.output.send(offer.source.store, offer.address_reply(body));
            }
            return;
        }
        let is_urgent = offer.is_needed_for_majority(&context.env.liveness);
        // A log-only replica cannot hibernate, so its pull is not deferred.
        let is_deferred = context.env.liveness.disk_state.is_full()
            && !is_urgent
            && !self.replicas.contains_key(&descriptor.id);
        if is_deferred && !offer.is_for_voter() {
            return;
        }
        if context.ranges.coverage.try_add_exclusive(&descriptor.range) {
            if !context.env.engine.has_data(&descriptor.range) {
                // A full store vacates the range too, since no deletion would reach its old rows.
                if is_deferred {
                    context.ranges.coverage.remove(&descriptor.range);
                    let reply = offer.address_reply(RegionBody::CreationDeferred);
                    return context.output.send(offer.source.store, reply);
                }
                self.create_log_only_if_needed(&offer);
                return self.context.pulls.start_pull(offer, None, self.context.env.now);
            }
            // A crash interrupted an earlier pull or deletion.
            context.release_range(&descriptor.range);
        }
        // No replica holds the key at which a split would create this one. Only the pull has to wait.
        if !is_deferred && context.ranges.coverage.is_released(&descriptor.range.start) {
            self.create_log_only_if_needed(&offer);
        }
        let context = &mut self.context;
        context.output.counters.increment(Counter::SnapshotsBlocked);
        self.vacancy_request.add_offer(descriptor.epoch, descriptor.range.clone());
        // The holder's own leader gets some time to update it, which keeps its data.
        let round_count = if is_urgent { URGENT_VACANCY_ROUNDS } else { VACANCY_ROUNDS };
        if offer.is_for_voter()
            && context.env.now - blocked_at >= context.env.get_rounds(round_count)
        {
            let (epoch, range) = (descriptor.epoch, descriptor.range.clone());
            self.vacancy_request.add_urgent_region(descriptor.id, epoch, range);
        }
        if self.blocked_offers.0.len() < MAX_BLOCKED_OFFERS {
            let blocked = BlockedOffer { offer, blocked_at, received_at };
            self.blocked_offers.0.insert(blocked.offer.get_region_id(), blocked);
        }
    }

    /// To the protocol, a retried offer is a delayed message.
    pub(super) fn retry_blocked_offers(&mut self) {
        // By then a source that still runs has repeated its offer.
        let lifetime = 2 * self.context.env.config.tuning.get_response_timeout();
        for (region, blocked) in std::mem::take(&mut self.blocked_offers.0) {
            let is_missing = self.replicas.get(&region).is_none_or(|replica| {
                replica.id == blocked.offer.recipient && replica.find_held_range().is_none()
            });
            if is_missing
                && !self.context.pulls.contains(region)
                && self.context.env.now - blocked.received_at < lifetime
                && self.context.env.liveness.can_replicate_to(blocked.offer.source.store)
            {
                self.try_creation(blocked);
            }
        }
    }

    /// The caller has checked that no local split can create the replica.
    pub(super) fn create_log_only_if_needed(&mut self, offer: &Offer) {
        let (region, data) = (offer.get_region_id(), HeldData::Nothing);
        let tombstone = self.tombstones.get(&region);
        if offer.should_precede_data()
            && !self.replicas.contains_key(&region)
            && tombstone.is_none_or(|it| it.admits(offer.recipient, offer.applied, &offer.state))
        {
            let record = offer.build_record(tombstone);
            self.context.output.counters.increment(Counter::LogOnlyStarts);
            self.context.output.log.items.push(LogItem::LogOnly(Box::new(record.clone()), data));
            self.add_logged_replica(record, Some(offer.source), false);
            self.with_replica(region, |replica, context| replica.mark_log_only(data, context));
        }
    }
}
