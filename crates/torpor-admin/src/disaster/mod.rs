//! Drives the recovery of the regions whose majority an operator has declared lost.

mod survivors;

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use torpor_proto::disaster::{Gap, GapSpan, RecoveryStep, RemovedPeers, SurvivingReplica};
use torpor_proto::operator::{NodeState, OperatorRequest, OperatorResponse, Progress};
use torpor_proto::region::Peer;
use torpor_proto::{Error, Key, KeyRange, NodeId, RegionId, Timestamp};
use torpor_routing::{Network, expect_response};

use super::operate::PROGRESS_INTERVAL;
use crate::{AdminClient, ClusterChange};

/// The most regions in one order to the placement service.
const MAX_REGIONS_PER_ORDER: usize = 256;
/// Bounds one entry of the placement service's log. A larger recovery records several gaps.
const MAX_GAP_BYTES: usize = 1 << 20;

/// A region that has no majority without the lost stores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostRegion {
    pub id: RegionId,
    pub range: KeyRange,
    /// The replica to recover from, or the reason why only a restore can replace the region.
    pub survivor: Result<SurvivingReplica, String>,
    /// The peers that the directory lists, but that their stores have removed.
    pub removed_peers: Vec<Peer>,
}

/// What a recovery has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    /// In a repeated recovery, these begin with every gap that was recorded before.
    pub gaps: Vec<Gap>,
    /// The regions that still have no majority.
    pub refused_regions: Vec<LostRegion>,
}

impl<N: Network> AdminClient<'_, N> {
    /// Lists the gaps that an earlier recovery from the loss of the `lost` stores can have recorded.
    pub async fn list_earlier_gaps(
        self,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<Vec<Gap>, Error> {
        let response = self.call_step(lost, RecoveryStep::ListEarlierGaps, timeout).await?;
        expect_response!(response, OperatorResponse::Gaps)
    }

    /// Lists the stores that a recovery counts as lost in addition to `lost`: each is down, and its
    /// removal has not moved all of its replicas.
    pub async fn list_added_lost_stores(
        self,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<Vec<NodeId>, Error> {
        let response = self.call_step(lost, RecoveryStep::ListRegions(Key::new()), timeout).await?;
        let mut stores = expect_response!(response, OperatorResponse::LostRegions)?.lost_stores;
        // `list_nodes` omits a store whose removal is complete.
        let nodes = self.list_nodes(timeout).await?.nodes;
        stores.retain(|id| !lost.contains(id) && nodes.iter().any(|node| node.info.id == *id));
        Ok(stores)
    }

    /// Removes the `lost` stores, and recovers each of their regions that has a usable survivor. It
    /// changes nothing if it must refuse them all. After an error it can be called again.
    pub async fn recover_regions(
        self,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<RecoveryReport, Error> {
        let mut has_begun = false;
        let result = self.run_recovery_steps(lost, timeout, &mut has_begun).await;
        result.map_err(|error| if has_begun { error.convert_late_refusal() } else { error })
    }

    /// Sets `has_begun` once a store is removed.
    async fn run_recovery_steps(
        self,
        lost: &[NodeId],
        timeout: Duration,
        has_begun: &mut bool,
    ) -> Result<RecoveryReport, Error> {
        let mut gaps = self.list_earlier_gaps(lost, timeout).await?;
        let mut previous_survivors = Vec::new();
        loop {
            let regions = self.plan_recovery(lost, timeout).await?;
            let (spans, survivors) = select_survivors(&regions);
            if regions.is_empty() {
                self.remove_remaining_stores(lost, timeout, has_begun).await?;
            }
            if survivors.is_empty() {
                return Ok(RecoveryReport { gaps, refused_regions: regions });
            }
            if survivors == previous_survivors {
                let message =
                    "the directory and the surviving replicas disagree; repeat the recovery";
                return Err(Error::Unavailable(message.into()));
            }
            self.call_step(lost, RecoveryStep::RemoveStores, timeout).await?;
            *has_begun = true;
            let gap = Gap { spans, to_ts: self.router.get_timestamp(timeout).await? };
            self.call_step(lost, RecoveryStep::RecordGap(gap.clone()), timeout).await?;
            let phases =
                survivors.chunk_by(|a, b| is_replica_replaced(a) == is_replica_replaced(b));
            for survivors in phases.flat_map(|phase| phase.chunks(MAX_REGIONS_PER_ORDER)) {
                let removed_peers = select_removed_peers(&regions, survivors);
                self.replace_voters(lost, gap.to_ts, survivors, removed_peers, timeout).await?;
            }
            gaps.push(gap);
            previous_survivors = survivors;
        }
    }

    /// Gives `Gap` if a recovery since `start_ts` may have changed the snapshot of `range` at `read_ts`.
    /// A gap is recorded before its regions serve, so this covers every read that has completed.
    pub async fn check_snapshot(
        self,
        range: KeyRange,
        read_ts: Timestamp,
        start_ts: Timestamp,
        timeout: Duration,
    ) -> Result<(), Error> {
        let gaps = self.router.list_gaps(&[range], timeout).await?;
        match gaps.iter().find(|gap| gap.get_from_ts() < read_ts && start_ts < gap.to_ts) {
            None => Ok(()),
            Some(gap) => Err(Error::Gap(format!(
                "a disaster recovery with gap {} may have changed the snapshot at {read_ts} while it \
                 was read",
                gap.to_ts
            ))),
        }
    }

    /// No region needs a recovery, so the stores leave by the ordinary rule, which loses nothing.
    async fn remove_remaining_stores(
        self,
        lost: &[NodeId],
        timeout: Duration,
        has_begun: &mut bool,
    ) -> Result<(), Error> {
        for node in self.list_nodes(timeout).await?.nodes {
            if lost.contains(&node.info.id) && node.state != NodeState::Removed {
                self.remove_store(node.info.id, timeout).await?;
                *has_begun = true;
            }
        }
        Ok(())
    }

    /// Fails once the removal has been blocked for `timeout`.
    async fn remove_store(self, store: NodeId, timeout: Duration) -> Result<(), Error> {
        let mut updates = pin!(self.follow_change(ClusterChange::Remove(store), timeout));
        let (mut min_remaining_count, mut deadline) =
            (u64::MAX, self.router.compute_deadline(timeout));
        while let Some(Progress { remaining_count, blocker, .. }) = updates.try_next().await? {
            match blocker.filter(|_| remaining_count >= min_remaining_count) {
                None => deadline = self.router.compute_deadline(timeout),
                Some(blocker) if self.router.get_network().now() >= deadline => {
                    let message =
                        format!("the removal of store {store} is not complete: {blocker}");
                    return Err(Error::Unavailable(message));
                }
                Some(_) => {}
            }
            min_remaining_count = min_remaining_count.min(remaining_count);
        }
        Ok(())
    }

    async fn replace_voters(
        self,
        lost: &[NodeId],
        gap_ts: Timestamp,
        survivors: &[(KeyRange, SurvivingReplica)],
        removed_peers: RemovedPeers,
        timeout: Duration,
    ) -> Result<(), Error> {
        let (network, deadline) =
            (self.router.get_network(), self.router.compute_deadline(timeout));
        let step =
            RecoveryStep::ReplaceVoters { gap_ts, survivors: survivors.to_vec(), removed_peers };
        loop {
            let response = self.call_step(lost, step.clone(), timeout).await?;
            match expect_response!(response, OperatorResponse::Progress)?.remaining_count {
                0 => return Ok(()),
                count if network.now() >= deadline => {
                    return Err(Error::Unavailable(format!(
                        "{count} regions have not recovered within {timeout:?}; repeat the recovery"
                    )));
                }
                _ => network.sleep_until(network.now() + PROGRESS_INTERVAL).await,
            }
        }
    }

    async fn call_step(
        self,
        lost: &[NodeId],
        step: RecoveryStep,
        timeout: Duration,
    ) -> Result<OperatorResponse, Error> {
        self.send_operator_command(&OperatorRequest::Recover { lost: lost.to_vec(), step }, timeout)
            .await
    }
}

fn is_replica_replaced((range, survivor): &(KeyRange, SurvivingReplica)) -> bool {
    survivor.is_replaced_by(range)
}

/// `regions` are in key order.
fn select_removed_peers(
    regions: &[LostRegion],
    survivors: &[(KeyRange, SurvivingReplica)],
) -> RemovedPeers {
    let keys = survivors.iter().flat_map(|(range, it)| [&range.start, &it.descriptor.range.start]);
    let entries = keys.filter_map(|key| {
        let index = regions.binary_search_by_key(&key, |region| &region.range.start).ok()?;
        Some((key.clone(), regions[index].removed_peers.clone()))
    });
    entries.filter(|(_, peers)| !peers.is_empty()).collect()
}

/// Returns the spans and the survivors of as many regions as one gap holds. Those that replace their
/// survivor come last, since other regions can need its data.
fn select_survivors(regions: &[LostRegion]) -> (Vec<GapSpan>, Vec<(KeyRange, SurvivingReplica)>) {
    let mut survivors = Vec::from_iter(
        regions.iter().filter_map(|it| Some((it.range.clone(), it.survivor.clone().ok()?))),
    );
    survivors.sort_by_key(is_replica_replaced);
    let mut byte_count = 0;
    survivors.retain(|(range, _)| {
        byte_count += range.start.len() + range.end.len() + size_of::<Timestamp>();
        byte_count <= MAX_GAP_BYTES
    });
    let mut spans = Vec::from_iter(
        survivors
            .iter()
            .map(|(range, it)| GapSpan { range: range.clone(), from_ts: it.complete_ts }),
    );
    spans.sort_by(|left, right| left.range.start.cmp(&right.range.start));
    (spans, survivors)
}
