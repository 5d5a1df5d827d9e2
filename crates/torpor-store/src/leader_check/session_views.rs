//! What one worker keeps for each check session.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::check::{Claim, ClaimResponse, ClaimUpdate, ReplicaQuery};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, RegionId};

use super::lag_detector::LagDetector;
use crate::internal::{Deltas, SessionReport, Watermarks};
use crate::liveness::Liveness;

/// The time for a claim and its claim response. It may show that a follower needs no awake leader to catch up.
const CATCH_UP_DELAY: Duration = Duration::from_millis(500);
const MAX_TRUSTED_SILENCE: Duration = Duration::from_millis(150);
/// The longest that a slow disk delays the transfer of an awake region, which an operator may have requested.
const MAX_SLOW_DISK_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
struct SessionView {
    /// The worker's regions that have a replica on the neighbor.
    shared_regions: BTreeSet<RegionId>,
    /// Hibernated leaders whose follower on the neighbor lacks entries or their claim.
    lagging_regions: BTreeSet<RegionId>,
    lag_detector: LagDetector,
    catch_up_delay: Duration,
    /// The remaining delay of each region that has just won a listed election.
    region_delays: FxHashMap<RegionId, Duration>,
    /// Hibernated leaders whose preferred store is the neighbor.
    displaced_regions: BTreeSet<RegionId>,
    /// How much longer leadership stays away from the neighbor, whatever it says about itself.
    return_delay: Duration,
    is_fit: bool,
    /// For how long the neighbor's log disk has been slow while this store's was not.
    slower_disk_duration: Option<Duration>,
    /// The time since the latest round that examined a message from the neighbor.
    silence: Duration,
    /// The time since the latest round in which the neighbor counted as answering.
    unanswered_duration: Duration,
    /// False until the neighbor has been heard.
    is_open: bool,
    /// The claims of the regions from this one on may not have been sent in this session.
    first_unsent_region: Option<RegionId>,
    watermarks: Watermarks,
    outgoing: Deltas,
}

impl SessionView {
    /// A store that has just been isolated does not suspect anyone yet, and should wake no region.
    fn is_trusted(&self) -> bool {
        self.is_fit
            && self.slower_disk_duration.is_none_or(|it| it >= MAX_SLOW_DISK_DELAY)
            && self.return_delay.max(self.catch_up_delay).is_zero()
            && self.silence <= MAX_TRUSTED_SILENCE
    }
}

#[derive(Default)]
pub(crate) struct SessionViews(BTreeMap<NodeId, SessionView>);

impl SessionViews {
    pub fn add_region(&mut self, descriptor: &RegionDescriptor, local_store: NodeId) {
        for peer in descriptor.list_peers().filter(|peer| peer.store != local_store) {
            self.0.entry(peer.store).or_default().shared_regions.insert(descriptor.id);
        }
    }

    pub fn remove_region(&mut self, descriptor: &RegionDescriptor) {
        for peer in descriptor.list_peers() {
            if let Some(view) = self.0.get_mut(&peer.store) {
                view.shared_regions.remove(&descriptor.id);
            }
        }
    }

    /// Rebuilds the trees with full nodes. Insertion in ascending order leaves them half empty.
    pub fn compact(&mut self) {
        for view in self.0.values_mut() {
            view.shared_regions = mem::take(&mut view.shared_regions).into_iter().collect();
        }
    }

    pub fn list_neighbors(&self) -> Vec<NodeId> {
        let needed = self.0.iter().filter(|(_, view)| !view.shared_regions.is_empty());
        needed.map(|(&neighbor, _)| neighbor).collect()
    }

    pub fn list_shared_regions(&self, neighbor: NodeId) -> Vec<RegionId> {
        self.0
            .get(&neighbor)
            .map_or(Vec::new(), |view| view.shared_regions.iter().copied().collect())
    }

    /// Lists the regions shared with the answering neighbor whose watermark is the lowest.
    pub fn list_slowest_regions(&self, liveness: &Liveness) -> impl Iterator<Item = RegionId> {
        let views = (self.0.iter())
            .filter(|(id, view)| !view.shared_regions.is_empty() && liveness.is_answering(**id));
        let slowest = views.min_by_key(|(_, view)| view.watermarks.received);
        slowest.into_iter().flat_map(|(_, view)| view.shared_regions.iter().copied())
    }

    pub fn get_silence(&self, neighbor: NodeId) -> Duration {
        self.0.get(&neighbor).map_or(Duration::ZERO, |view| view.silence)
    }

    pub fn get_unanswered_duration(&self, neighbor: NodeId) -> Duration {
        self.0.get(&neighbor).map_or(Duration::ZERO, |view| view.unanswered_duration)
    }

    pub fn count_neighbors(&self) -> usize {
        self.0.len()
    }

    pub fn get_watermarks(&self, neighbor: NodeId) -> Watermarks {
        self.0.get(&neighbor).map_or(Watermarks::default(), |view| view.watermarks)
    }

    pub(super) fn set_watermarks(&mut self, neighbor: NodeId, watermarks: Watermarks) {
        let view = self.0.entry(neighbor).or_default();
        (view.watermarks, view.silence) = (watermarks, Duration::ZERO);
    }

    /// A worker without leaders, as after a restart, is synchronized at once.
    pub(super) fn open(&mut self, neighbor: NodeId, has_claims: bool) {
        let view = self.0.entry(neighbor).or_default();
        (view.is_open, view.catch_up_delay) = (true, CATCH_UP_DELAY);
        view.first_unsent_region = view.shared_regions.first().copied().filter(|_| has_claims);
    }

    pub(super) fn close(&mut self, neighbor: NodeId) {
        let Some(view) = self.0.get_mut(&neighbor) else { return };
        (view.is_open, view.first_unsent_region) = (false, None);
        (view.watermarks, view.outgoing) = Default::default();
        if view.shared_regions.is_empty() {
            self.0.remove(&neighbor);
        }
    }

    fn get_outgoing(&mut self, neighbor: NodeId) -> Option<&mut Deltas> {
        self.0.get_mut(&neighbor).filter(|view| view.is_open).map(|view| &mut view.outgoing)
    }

    pub fn send_claim(&mut self, neighbor: NodeId, region: RegionId, claim: Option<Claim>) {
        if let Some(outgoing) = self.get_outgoing(neighbor) {
            outgoing.claims.push(ClaimUpdate { region, claim });
        }
    }

    pub(super) fn send_claim_response(&mut self, neighbor: NodeId, claim_response: ClaimResponse) {
        if let Some(outgoing) = self.get_outgoing(neighbor) {
            outgoing.claim_responses.push(claim_response);
        }
    }

    pub fn send_replica_query(&mut self, neighbor: NodeId, query: ReplicaQuery) {
        if let Some(outgoing) = self.get_outgoing(neighbor) {
            outgoing.replica_queries.push(query);
        }
    }

    /// Returns up to `limit` regions per session whose claims may not have been sent.
    pub(super) fn take_unsent_regions(&mut self, limit: usize) -> Vec<(NodeId, RegionId)> {
        let mut taken = Vec::new();
        for (&neighbor, view) in &mut self.0 {
            let Some(first) = view.first_unsent_region else { continue };
            let mut regions = view.shared_regions.range(first..).copied();
            taken.extend(regions.by_ref().take(limit).map(|region| (neighbor, region)));
            view.first_unsent_region = regions.next();
        }
        taken
    }

    pub(super) fn is_open(&self, neighbor: NodeId) -> bool {
        self.0.get(&neighbor).is_some_and(|view| view.is_open)
    }

    pub fn add_lagging_region(&mut self, neighbor: NodeId, region: RegionId) {
        self.0.entry(neighbor).or_default().lagging_regions.insert(region);
    }

    pub fn remove_lagging_region(&mut self, neighbor: NodeId, region: RegionId) {
        self.0.entry(neighbor).and_modify(|view| _ = view.lagging_regions.remove(&region));
    }

    /// The other regions catch up meanwhile, or a long series of elections would starve them.
    pub fn delay_catch_up(&mut self, neighbor: NodeId, region: RegionId) {
        if let Some(view) = self.0.get_mut(&neighbor) {
            view.region_delays.insert(region, CATCH_UP_DELAY);
            view.return_delay = view.return_delay.max(CATCH_UP_DELAY);
        }
    }

    /// The voter of `region` on `neighbor` is behind, and has made no progress.
    pub fn record_stalled_voter(&mut self, neighbor: NodeId, region: RegionId) {
        self.0.entry(neighbor).or_default().lag_detector.observe_lag(region);
    }

    /// Once a round: lists the neighbors on which a leader of this worker has a lagging voter.
    pub fn take_lagging_stores(&mut self, elapsed: Duration, timeout: Duration) -> Vec<NodeId> {
        let stores = self.0.iter_mut().filter_map(|(&neighbor, view)| {
            // The last region wakes last.
            view.lagging_regions.last().inspect(|region| view.lag_detector.observe_lag(**region));
            let is_lagging = view.lag_detector.is_lagging();
            view.lag_detector.advance_time(elapsed, timeout);
            is_lagging.then_some(neighbor)
        });
        stores.collect()
    }

    /// Returns up to `limit` regions whose lagging follower can be reached again.
    pub fn take_lagging_regions(&mut self, limit: usize) -> Vec<(NodeId, RegionId)> {
        let reachable = self.0.iter_mut().filter(|(_, view)| view.catch_up_delay.is_zero());
        reachable
            .flat_map(|(&neighbor, view)| {
                let is_due = |region: &RegionId| !view.region_delays.contains_key(region);
                view.lagging_regions.extract_if(.., is_due).map(move |region| (neighbor, region))
            })
            .take(limit)
            .collect()
    }

    pub fn add_displaced_region(&mut self, preferred_store: NodeId, region: RegionId) {
        self.0.entry(preferred_store).or_default().displaced_regions.insert(region);
    }

    pub fn list_preferred_stores(&self) -> Vec<NodeId> {
        let preferred = self.0.iter().filter(|(_, view)| !view.displaced_regions.is_empty());
        preferred.map(|(&neighbor, _)| neighbor).collect()
    }

    pub fn advance_time(
        &mut self,
        elapsed: Duration,
        liveness: &Liveness,
        is_fit: impl Fn(NodeId) -> bool,
    ) {
        for (&neighbor, view) in &mut self.0 {
            view.silence += elapsed;
            view.unanswered_duration = match liveness.is_silent(neighbor) {
                true => view.unanswered_duration + elapsed,
                false => Duration::ZERO,
            };
            view.return_delay = view.return_delay.saturating_sub(elapsed);
            let has_slower_disk = !liveness.status.has_slow_disk
                && liveness.find_status(neighbor).is_some_and(|status| status.has_slow_disk);
            view.slower_disk_duration =
                has_slower_disk.then(|| view.slower_disk_duration.unwrap_or_default() + elapsed);
            // A slow store counts as fit while its neighbors lack a link to each other, and only until then.
            // A transfer stalls its region for several rounds and syncs of the successor.
            view.is_fit = is_fit(neighbor)
                && !liveness.is_saturated(neighbor)
                && liveness.find_status(neighbor).is_none_or(|status| status.slowness.is_none());
            view.region_delays.retain(|_, delay| {
                *delay = delay.saturating_sub(elapsed);
                !delay.is_zero()
            });
            view.region_delays.shrink_to(4 * view.region_delays.len());
            view.catch_up_delay =
                match liveness.can_replicate_to(neighbor) && view.first_unsent_region.is_none() {
                    true => view.catch_up_delay.saturating_sub(elapsed),
                    false => CATCH_UP_DELAY,
                };
        }
    }

    /// Has no effect if `store` is not a neighbor.
    pub fn delay_returns(&mut self, store: NodeId, delay: Duration) {
        if let Some(view) = self.0.get_mut(&store) {
            view.return_delay = delay;
        }
    }

    pub fn is_trusted(&self, neighbor: NodeId) -> bool {
        self.0.get(&neighbor).is_some_and(SessionView::is_trusted)
    }

    /// Returns a hibernated region whose preferred store is trusted, and has no slower disk.
    pub fn take_displaced_region(&mut self) -> Option<RegionId> {
        self.0
            .values_mut()
            .filter(|view| view.is_trusted() && view.slower_disk_duration.is_none())
            .find_map(|view| view.displaced_regions.pop_first())
    }

    pub fn take_reports(&mut self) -> Vec<SessionReport> {
        let reports = self.0.iter_mut().filter_map(|(&neighbor, view)| {
            let deltas = mem::take(&mut view.outgoing);
            let has_unsent_claims = view.first_unsent_region.is_some();
            (has_unsent_claims || deltas.len() > 0).then_some(SessionReport {
                neighbor,
                deltas,
                has_unsent_claims,
            })
        });
        reports.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listed_election_delays_the_catch_up_of_no_other_region() {
        let (mut views, neighbor) = (SessionViews::default(), NodeId(5));
        (1..=3).for_each(|region| views.add_lagging_region(neighbor, RegionId(region)));
        views.delay_catch_up(neighbor, RegionId(2));
        assert_eq!(views.take_lagging_regions(10), [1, 3].map(|it| (neighbor, RegionId(it))));
        assert_eq!(views.take_lagging_regions(10), []);
    }
}
