//! Drives the recovery of the regions whose majority an operator has declared lost.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use torpor_proto::disaster::{Gap, GapSpan, RecoveryStep, Survivor};
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::request::{RegionOperation, RegionRequest, Request, Response};
use torpor_proto::{Error, Key, KeyRange, NodeId, RegionId, Timestamp};

use super::Router;
use super::operate::PROGRESS_INTERVAL;
use crate::Network;
use crate::network::expect_response;

const MAX_CONCURRENT_INSPECTIONS: usize = 64;
/// The most regions in one order to the placement service.
const MAX_REGIONS_PER_ORDER: usize = 256;
/// Bounds one entry of the placement service's log. A larger recovery records several gaps.
const MAX_GAP_BYTES: usize = 1 << 20;
/// Lets the directory learn both halves of a split that was in the log of a survivor.
const REPORT_DELAY: Duration = Duration::from_secs(1);

/// A region that has at least two voters on the lost stores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostRegion {
    pub id: RegionId,
    pub range: KeyRange,
    /// The replica to recover from, or the reason why only a restore can replace the region.
    pub survivor: Result<Survivor, String>,
}

/// What a recovery has done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    pub gaps: Vec<Gap>,
    /// The regions that still have no majority.
    pub refused_regions: Vec<LostRegion>,
}

impl<N: Network> Router<N> {
    /// Lists what a recovery from the loss of the `lost` stores may lose. It changes nothing.
    /// `timeout` applies to each request.
    pub async fn plan_recovery(
        &self,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<Vec<LostRegion>, Error> {
        self.refresh_topology(timeout).await?;
        let (mut regions, mut next_key) = (Vec::new(), Some(Key::new()));
        while let Some(start) = next_key {
            let response = self.call_step(lost, RecoveryStep::ListRegions(start), timeout).await?;
            let page = expect_response!(response, OperatorResponse::LostRegions)?;
            next_key = page.next_key;
            let inspections = stream::iter(page.regions)
                .map(|region| self.inspect_survivor(lost, region, timeout))
                .buffered(MAX_CONCURRENT_INSPECTIONS);
            regions.extend(inspections.try_collect::<Vec<_>>().await?);
        }
        Ok(regions)
    }

    /// Removes the `lost` stores, and recovers each of their regions that has a usable survivor. It
    /// changes nothing if there is none. After an error it can be called again.
    pub async fn recover_regions(
        &self,
        lost: &[NodeId],
        timeout: Duration,
    ) -> Result<RecoveryReport, Error> {
        let (mut gaps, mut previous_survivors) = (Vec::new(), Vec::new());
        loop {
            let regions = self.plan_recovery(lost, timeout).await?;
            let (spans, survivors) = select_survivors(&regions);
            if survivors.is_empty() {
                return Ok(RecoveryReport { gaps, refused_regions: regions });
            }
            if survivors == previous_survivors {
                let message =
                    "the directory and the surviving replicas disagree; repeat the recovery";
                return Err(Error::Unavailable(message.into()));
            }
            self.call_step(lost, RecoveryStep::RemoveStores, timeout).await?;
            let gap = Gap { spans, to_ts: self.get_timestamp(timeout).await? };
            self.call_step(lost, RecoveryStep::RecordGap(gap.clone()), timeout).await?;
            for survivors in survivors.chunks(MAX_REGIONS_PER_ORDER) {
                self.replace_voters(lost, gap.to_ts, survivors, timeout).await?;
            }
            gaps.push(gap);
            previous_survivors = survivors;
            self.get_network().sleep_until(self.compute_deadline(REPORT_DELAY)).await;
        }
    }

    /// Returns the parts in `ranges` of every gap that was recorded before this call began.
    pub(crate) async fn list_gaps(
        &self,
        ranges: &[KeyRange],
        timeout: Duration,
    ) -> Result<Vec<Gap>, Error> {
        let response =
            self.call_operator(OperatorRequest::ListGaps(ranges.to_vec()), timeout).await?;
        expect_response!(response, OperatorResponse::Gaps)
    }

    async fn replace_voters(
        &self,
        lost: &[NodeId],
        gap_ts: Timestamp,
        survivors: &[RegionDescriptor],
        timeout: Duration,
    ) -> Result<(), Error> {
        let (network, deadline) = (self.get_network(), self.compute_deadline(timeout));
        loop {
            let step = RecoveryStep::ReplaceVoters { gap_ts, survivors: survivors.to_vec() };
            let response = self.call_step(lost, step, timeout).await?;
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

    async fn inspect_survivor(
        &self,
        lost: &[NodeId],
        known: RegionDescriptor,
        timeout: Duration,
    ) -> Result<LostRegion, Error> {
        let RegionDescriptor { id, range, voters, .. } = known;
        let Some(&voter) = voters.iter().find(|voter| !lost.contains(&voter.store)) else {
            return Ok(LostRegion { id, range, survivor: Err("no replica survives".into()) });
        };
        let (store, operation) = (voter.store, RegionOperation::DescribeSurvivor);
        let request = Request::Region(RegionRequest::new(id, operation));
        let reply = self.get_network().call(store, request, self.compute_deadline(timeout)).await;
        let reply = reply.map_err(|_| {
            Error::Unavailable(format!(
                "store {store}, which holds the last replica of region {id}, does not answer; start \
                 it, or name it as lost"
            ))
        })?;
        let survivor = match reply {
            Err(Error::StaleRoute(_)) => Err(format!("store {store} has no replica of it")),
            reply => match *expect_response!(reply?, Response::Survivor)? {
                it if it.is_merging => Err(format!("the replica on store {store} is in a merge")),
                it if it.descriptor.range != range
                    || it.descriptor.find_peer(store) != Some(voter) =>
                {
                    Err(format!("the replica on store {store} has missed a split, merge or move"))
                }
                survivor => Ok(survivor),
            },
        };
        Ok(LostRegion { id, range, survivor })
    }

    async fn call_step(
        &self,
        lost: &[NodeId],
        step: RecoveryStep,
        timeout: Duration,
    ) -> Result<OperatorResponse, Error> {
        self.call_operator(OperatorRequest::Recover { lost: lost.to_vec(), step }, timeout).await
    }
}

/// Returns the spans and the descriptors of as many survivors as one gap holds.
fn select_survivors(regions: &[LostRegion]) -> (Vec<GapSpan>, Vec<RegionDescriptor>) {
    let mut byte_count = 0;
    let survivors = regions.iter().filter_map(|region| region.survivor.as_ref().ok());
    let selected = survivors.map_while(|Survivor { descriptor, complete_ts, .. }| {
        let span = GapSpan { range: descriptor.range.clone(), from_ts: *complete_ts };
        byte_count += span.range.start.len() + span.range.end.len() + size_of::<Timestamp>();
        (byte_count <= MAX_GAP_BYTES).then(|| (span, descriptor.clone()))
    });
    selected.unzip()
}
