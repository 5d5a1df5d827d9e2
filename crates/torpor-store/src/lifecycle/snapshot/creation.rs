//! Starts the pull of a replica that does not exist, once its range is vacant or has only retained copies.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use torpor_proto::message::RegionBody;
use torpor_proto::{Epoch, KeyRange, MonotonicTime, RegionId, Timestamp};

use super::Offer;
use super::export::{get_collected_ts, get_range_points};
use super::pruning::PrunedRegions;
use crate::Counter;
use crate::ownership::{CopyRequirement, CopyStatus};
use crate::region::{HeldData, LogItem, RegionRecord};
use crate::task::Job;
use crate::worker::{Context, Worker};

/// The most offers that one worker keeps until their ranges are vacant.
const MAX_BLOCKED_OFFERS: usize = 256;
/// After this many rounds, an offer that a majority needs displaces an outdated holder of its range.
const URGENT_RANGE_RELEASE_ROUNDS: u32 = 3;
/// The same for any other offer to a voter, whose leader repeats it meanwhile.
const RANGE_RELEASE_ROUNDS: u32 = 20;
/// No source repeats its offer to a log-only replica, until that asks again after this time.
const LOG_ONLY_OFFER_LIFETIME: Duration = Duration::from_secs(5);

pub(crate) struct BlockedOffer {
    offer: Offer,
    /// When the region's first offer was blocked.
    blocked_at: MonotonicTime,
    received_at: MonotonicTime,
}

impl BlockedOffer {
    pub fn get_range(&self) -> &KeyRange {
        &self.offer.state.descriptor.range
    }
}

impl fmt::Debug for BlockedOffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BlockedOffer({})", self.offer.get_region_id())
    }
}

/// The offers that wait for a vacant range.
#[derive(Default)]
pub(crate) struct BlockedOffers {
    offers: BTreeMap<RegionId, BlockedOffer>,
    /// The regions whose offer holds its range while a task looks for data in it.
    inspected_regions: BTreeSet<RegionId>,
    pub(super) pruned_regions: PrunedRegions,
}

impl BlockedOffers {
    pub fn find_epoch(&self, region: RegionId) -> Option<Epoch> {
        Some(self.offers.get(&region)?.offer.state.descriptor.epoch)
    }

    pub fn contains(&self, region: RegionId) -> bool {
        self.offers.contains_key(&region) || self.inspected_regions.contains(&region)
    }
}

impl Worker {
    pub(super) fn start_creation(&mut self, offer: Offer) {
        let received_at = self.context.env.now;
        let previous = self.blocked_offers.offers.get(&offer.get_region_id());
        let blocked_at = previous.map_or(received_at, |previous| previous.blocked_at);
        self.try_creation(BlockedOffer { offer, blocked_at, received_at });
    }

    /// If the range is not vacant, it tries again in every round.
    fn try_creation(&mut self, blocked: BlockedOffer) {
        let region = blocked.offer.get_region_id();
        if self.blocked_offers.inspected_regions.contains(&region) {
            self.blocked_offers.offers.insert(region, blocked);
        } else if self.admit_creation(&blocked.offer) {
            if !self.context.ownership.try_start_import(blocked.get_range()) {
                return self.try_creation_from_copies(blocked);
            }
            self.blocked_offers.inspected_regions.insert(region);
            self.context.output.run_task(Job::InspectRange(blocked.into()), self.context.env.now);
        }
    }

    /// The retained rows can be the last copy until the pull ends, so they are never given up first.
    fn try_creation_from_copies(&mut self, blocked: BlockedOffer) {
        let (offer, range) = (&blocked.offer, blocked.get_range());
        // The copy that a log-only replica has left can be newer than an offer from before its log.
        let replica = self.replicas.get(&offer.get_region_id());
        if replica.is_some_and(|it| offer.applied.index < it.get_applied().index) {
            return;
        }
        let (point, range_safe_points) = get_range_points(&self.context.env.engine, range);
        let min_complete_ts = offer.get_min_since(get_collected_ts(point, &range_safe_points));
        let (epoch, newest_ts) =
            (offer.state.descriptor.epoch, offer.state.summary.newest_commit_ts);
        let requirement = match newest_ts {
            Timestamp::ZERO => CopyRequirement::for_vacant_range(epoch),
            _ => CopyRequirement { epoch, min_complete_ts },
        };
        if self.is_creation_deferred(offer) {
            return self.try_pruning(blocked, requirement);
        }
        let ownership = &mut self.context.ownership;
        // Where a pull starts, no local split can create the replica: its parent has durably lost the keys.
        match ownership.try_import_over_copies(range, requirement) {
            CopyStatus::Importing(complete_ts) => {
                self.create_log_only_if_needed(offer);
                let (since, now) = (complete_ts.min(newest_ts), self.context.env.now);
                return self.context.pulls.start_pull_over_copies(blocked.offer, since, now);
            }
            CopyStatus::InUse => {}
            CopyStatus::Unusable => {
                if let Some(diverged_ranges) = ownership.try_replace_copies(range, epoch) {
                    self.create_log_only_if_needed(offer);
                    return self.start_replacement(blocked.offer, diverged_ranges);
                }
            }
        }
        self.block_offer(blocked);
    }

    /// The leader repeats its offer until the copies lack the rows that the offered state has deleted.
    fn try_pruning(&mut self, blocked: BlockedOffer, requirement: CopyRequirement) {
        let (offer, range) = (&blocked.offer, blocked.get_range());
        let (regions, newest_ts) =
            (&self.blocked_offers.pruned_regions, offer.state.summary.newest_commit_ts);
        let pruned_ts = regions.find_pruned_ts(offer);
        if pruned_ts >= Some(newest_ts) {
            return self.defer_creation(offer);
        } else if regions.is_retry_pending(offer, self.context.env.now) {
            return;
        }
        let ownership = &mut self.context.ownership;
        let since = match ownership.try_import_over_copies(range, requirement) {
            CopyStatus::Importing(complete_ts) => pruned_ts.max(Some(complete_ts.min(newest_ts))),
            CopyStatus::Unusable
                if ownership.try_replace_copies(range, requirement.epoch).is_some() =>
            {
                pruned_ts.filter(|pruned_ts| *pruned_ts >= requirement.min_complete_ts)
            }
            CopyStatus::Unusable | CopyStatus::InUse => return self.block_offer(blocked),
        };
        self.start_pruning(blocked.offer, since);
    }

    /// The caller holds the range for an import.
    pub(super) fn start_pruning(&mut self, offer: Offer, since: Option<Timestamp>) {
        let is_creation_deferred = self.is_creation_deferred(&offer);
        let Context { ownership, pulls, env, output, .. } = &mut self.context;
        output.counters.increment(Counter::PruningPulls);
        let fence = since.is_none().then(|| ownership.request_fence(env.now, output));
        pulls.start_pruning(offer, since, fence, is_creation_deferred, env.now);
    }

    fn defer_creation(&mut self, offer: &Offer) {
        let reply = offer.address_reply(RegionBody::CreationDeferred);
        self.context.output.send(offer.source.store, reply);
    }

    /// The caller holds the range for an import.
    pub(super) fn start_replacement(&mut self, offer: Offer, diverged_ranges: Vec<KeyRange>) {
        let Context { ownership, pulls, env, output, .. } = &mut self.context;
        output.counters.increment(Counter::ReplacingPulls);
        let fence = ownership.request_fence(env.now, output);
        pulls.start_replacement(offer, diverged_ranges, fence, env.now);
    }

    fn admit_creation(&mut self, offer: &Offer) -> bool {
        let tombstone = self.tombstones.get(&offer.get_region_id());
        if let Some(tombstone) =
            tombstone.filter(|it| !it.admits(offer.recipient, offer.applied, &offer.state))
        {
            if let Some(body) = offer.explain_refusal(tombstone) {
                self.context.output.send(offer.source.store, offer.address_reply(body));
            }
            return false;
        }
        offer.is_for_voter() || !self.is_creation_deferred(offer)
    }

    /// A log-only replica cannot hibernate, so its pull is not deferred.
    pub(super) fn is_creation_deferred(&self, offer: &Offer) -> bool {
        let liveness = &self.context.env.liveness;
        liveness.disk_state.is_full()
            && !offer.is_needed_for_majority(liveness)
            && !self.replicas.contains_key(&offer.get_region_id())
    }

    pub(crate) fn finish_range_inspection(&mut self, blocked: BlockedOffer, has_data: bool) {
        let offer = &blocked.offer;
        self.blocked_offers.inspected_regions.remove(&offer.get_region_id());
        let is_admitted = self.can_retry_offer(&blocked) && self.admit_creation(offer);
        if has_data {
            // A crash interrupted an earlier pull or deletion. A full store vacates the range too,
            // since no deletion would reach its old rows.
            self.context.release_imported_range(blocked.get_range());
            if is_admitted {
                self.block_offer(blocked);
            }
        } else if is_admitted && !self.is_creation_deferred(offer) {
            self.create_log_only_if_needed(offer);
            self.context.pulls.start_pull(blocked.offer, None, self.context.env.now);
        } else {
            let Context { ownership, env, output, .. } = &mut self.context;
            ownership.cancel_import(blocked.get_range(), env.now, output);
            if is_admitted {
                self.defer_creation(offer);
            }
        }
    }

    fn block_offer(&mut self, blocked: BlockedOffer) {
        let BlockedOffer { offer, blocked_at, received_at } = blocked;
        let (context, descriptor) = (&self.context, &offer.state.descriptor);
        let is_urgent = offer.is_needed_for_majority(&context.env.liveness);
        let is_deferred = self.is_creation_deferred(&offer);
        // The two other voters hold the offered state if it has an entry that this store never saw. For
        // a split's first state, this store may hold the second copy until its parent says otherwise.
        let has_other_copies = offer.applied != RegionRecord::INITIAL_POSITION
            || context.ownership.is_deleting(&descriptor.range.start);
        if !is_deferred && has_other_copies {
            self.create_log_only_if_needed(&offer);
        }
        let context = &mut self.context;
        context.output.counters.increment(Counter::SnapshotsBlocked);
        self.range_release_request.is_needed = true;
        // The holder's own leader gets some time to update it, which keeps its data.
        let round_count =
            if is_urgent { URGENT_RANGE_RELEASE_ROUNDS } else { RANGE_RELEASE_ROUNDS };
        if offer.is_for_voter()
            && context.env.now - blocked_at >= context.env.get_rounds(round_count)
        {
            let (epoch, range) = (descriptor.epoch, descriptor.range.clone());
            self.range_release_request.add_urgent_region(descriptor.id, epoch, range);
        }
        if self.blocked_offers.offers.len() < MAX_BLOCKED_OFFERS {
            let blocked = BlockedOffer { offer, blocked_at, received_at };
            self.blocked_offers.offers.insert(blocked.offer.get_region_id(), blocked);
        }
    }

    /// To the protocol, a retried offer is a delayed message.
    pub(super) fn retry_blocked_offers(&mut self) {
        for blocked in std::mem::take(&mut self.blocked_offers.offers).into_values() {
            let lifetime = match self.replicas.contains_key(&blocked.offer.get_region_id()) {
                true => LOG_ONLY_OFFER_LIFETIME,
                // By then a source that still runs has repeated its offer.
                false => 2 * self.context.env.config.tuning.get_response_timeout(),
            };
            if self.context.env.now - blocked.received_at < lifetime
                && self.context.env.liveness.can_replicate_to(blocked.offer.source.store)
                && self.can_retry_offer(&blocked)
            {
                self.try_creation(blocked);
            }
        }
    }

    fn can_retry_offer(&self, BlockedOffer { offer, .. }: &BlockedOffer) -> bool {
        let region = offer.get_region_id();
        let is_missing = self.replicas.get(&region).is_none_or(|replica| {
            replica.id == offer.recipient && replica.find_held_range().is_none()
        });
        is_missing && !self.context.pulls.contains(region)
    }

    /// The local holder of the region's keys has had no part in the commit of its split.
    pub(crate) fn handle_missed_split(&mut self, region: RegionId) {
        let Some(blocked) = self.blocked_offers.offers.remove(&region) else { return };
        if !self.is_creation_deferred(&blocked.offer) {
            self.create_log_only_if_needed(&blocked.offer);
        }
        self.blocked_offers.offers.insert(region, blocked);
    }

    /// The caller has checked that the two other voters hold the offered state.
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
