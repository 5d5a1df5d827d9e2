//! An operator's requests: node lists, settings, and changes that are followed to their end.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use torpor_proto::limits::check_key;
use torpor_proto::operator::{
    ClusterSettings, NodeList, OperatorRequest, OperatorResponse, Progress, Setting,
};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Error, Key, NodeId};
use torpor_routing::{Network, PeerCalls, Retry, expect_response};

use super::operator_call::OperatorCall;
use crate::AdminClient;

pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// How long one check of a leadership transfer waits for the voters.
const LEADER_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// A change to the cluster that takes several steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClusterChange {
    /// Moves every replica off a store, and keeps it empty.
    Drain(NodeId),
    UndoDrain(NodeId),
    /// Removes a store for good, and rebuilds its replicas in its zone.
    Remove(NodeId),
    /// Makes the key the start of a region.
    Split(Key),
    /// Merges the key's region with its left neighbor, or the first region with its right one.
    Merge(Key),
    /// Merges the two regions that meet at the key. If there are none, nothing changes.
    RemoveBoundary(Key),
    /// Moves a replica of the key's region within its zone. `from` only guards against a mistake.
    Move {
        key: Key,
        from: Option<NodeId>,
        to: NodeId,
    },
    TransferLeader {
        key: Key,
        to: NodeId,
    },
    /// Activates the highest version that every node supports. The previous release cannot return.
    FinalizeUpgrade,
}

impl<N: Network> AdminClient<'_, N> {
    pub async fn list_nodes(self, timeout: Duration) -> Result<NodeList, Error> {
        let response = self.call_operator(OperatorRequest::ListNodes, timeout).await?;
        expect_response!(response, OperatorResponse::Nodes)
    }

    /// Returns the reasons not to stop `nodes` together. Without any, every Raft group keeps its
    /// majority.
    pub async fn check_stop(
        self,
        nodes: Vec<NodeId>,
        timeout: Duration,
    ) -> Result<Vec<String>, Error> {
        let mut retry = Retry::new(self.router.compute_deadline(timeout));
        let request_ts = self.router.fetch_member_timestamp(&mut retry).await?;
        let request = PlacementRequest::Operate(OperatorRequest::CheckStop { nodes, request_ts });
        loop {
            let response = self.router.call_member(&request, &mut retry).await?;
            match expect_response!(response, PlacementResponse::Operator)? {
                OperatorResponse::Pending => {}
                response => return expect_response!(response, OperatorResponse::StopCheck),
            }
            let message = "the remaining nodes have not confirmed their majorities yet";
            retry.record_error(None, Error::Unavailable(message.into()));
            let wake_time =
                self.router.compute_deadline(PROGRESS_INTERVAL / 2).min(retry.get_deadline());
            self.router.get_network().sleep_until(wake_time).await;
        }
    }

    /// Applies `changes`, of which there may be none, and returns all settings.
    pub async fn update_settings(
        self,
        changes: Vec<Setting>,
        timeout: Duration,
    ) -> Result<ClusterSettings, Error> {
        let request = OperatorRequest::UpdateSettings(changes);
        let response = self.send_operator_command(&request, timeout).await?;
        expect_response!(response, OperatorResponse::Settings)
    }

    /// Starts `change`, and yields its progress until that is complete. `timeout` applies to each
    /// item. A refusal is `InvalidArgument`, with the reason. A change that has begun and cannot continue
    /// gives `OutcomeUnknown`.
    pub fn follow_change(
        self,
        change: ClusterChange,
        timeout: Duration,
    ) -> impl Stream<Item = Result<Progress, Error>> + Send + use<N> {
        enum Step {
            Start(ClusterChange),
            Repeat(OperatorRequest),
            End,
        }
        let advance = move |(mut call, step): (OperatorCall<N>, Step)| async move {
            // The reply to the request itself would not show whether a try with a lost reply has merged.
            let is_boundary_absent = match &step {
                Step::Start(ClusterChange::RemoveBoundary(boundary)) => {
                    call.find_region(boundary.clone()).await?.range.start != boundary
                }
                _ => false,
            };
            let request = match step {
                Step::Start(change) => call.build_request(change).await?,
                Step::Repeat(request) => {
                    call.delay_request(PROGRESS_INTERVAL).await?;
                    request
                }
                Step::End => return Ok(None),
            };
            let mut progress = call.fetch_progress(&request).await?;
            progress.is_boundary_absent = is_boundary_absent && progress.remaining_count == 0;
            let step =
                if progress.remaining_count == 0 { Step::End } else { Step::Repeat(request) };
            Ok(Some((progress, (call, step))))
        };
        futures::stream::try_unfold(
            (OperatorCall::new(self.router, timeout), Step::Start(change)),
            advance,
        )
    }

    /// Returns whether `store` and another voter both say that `store` leads `region`. The directory
    /// knows only the preferred leader.
    async fn is_leader(self, region: &RegionDescriptor, store: NodeId, timeout: Duration) -> bool {
        let deadline = self.router.compute_deadline(timeout.min(LEADER_CHECK_TIMEOUT));
        let fetch_vote = |voter| async move {
            let status = self.router.get_replica_status(region.id, voter, deadline).await;
            status.is_ok_and(|status| status.leader == Some(store))
        };
        if !PeerCalls::new(self.router).contains_node(store) {
            PeerCalls::new(self.router).discover_nodes(deadline).await;
        }
        let others = region.voters.iter().map(|voter| voter.store).filter(|voter| *voter != store);
        let other_votes = FuturesUnordered::from_iter(others.map(fetch_vote));
        fetch_vote(store).await && other_votes.any(std::future::ready).await
    }

    pub(crate) async fn call_operator(
        self,
        request: OperatorRequest,
        timeout: Duration,
    ) -> Result<OperatorResponse, Error> {
        let response =
            self.router.call_placement(PlacementRequest::Operate(request), timeout).await?;
        expect_response!(response, PlacementResponse::Operator)
    }
}

impl<N: Network> OperatorCall<N> {
    /// Returns a request that has the same meaning however often it is repeated.
    async fn build_request(&mut self, change: ClusterChange) -> Result<OperatorRequest, Error> {
        Ok(match change {
            ClusterChange::Drain(store) => OperatorRequest::Drain(store),
            ClusterChange::UndoDrain(store) => OperatorRequest::UndoDrain(store),
            ClusterChange::Remove(store) => OperatorRequest::Remove(store),
            ClusterChange::FinalizeUpgrade => OperatorRequest::FinalizeUpgrade,
            ClusterChange::Split(key) => OperatorRequest::Split(key),
            ClusterChange::Merge(key) => {
                check_key(&key)?;
                let response =
                    self.send_request(&OperatorRequest::ChooseMergeBoundary(key)).await?;
                OperatorRequest::Merge(expect_response!(response, OperatorResponse::Boundary)?)
            }
            ClusterChange::RemoveBoundary(boundary) => OperatorRequest::Merge(boundary),
            ClusterChange::Move { key, from, to } => {
                if let Some(from) = from {
                    let region = self.find_region(key.clone()).await?;
                    check_move(
                        &region,
                        &AdminClient::new(&self.router).list_nodes(self.timeout).await?,
                        from,
                        to,
                    )?;
                }
                OperatorRequest::Move { key, to }
            }
            ClusterChange::TransferLeader { key, to } => {
                OperatorRequest::TransferLeader { key, to }
            }
        })
    }

    /// Asks the placement leader, since another member may not know of the latest change yet.
    async fn find_region(&mut self, key: Key) -> Result<RegionDescriptor, Error> {
        check_key(&key)?;
        let region = self.fetch_progress(&OperatorRequest::Locate(key)).await?.region;
        region.ok_or_else(|| Error::Unavailable("the cluster has no regions".into()))
    }

    async fn fetch_progress(&mut self, request: &OperatorRequest) -> Result<Progress, Error> {
        let response = self.send_request(request).await?;
        let mut progress = expect_response!(response, OperatorResponse::Progress)?;
        if let (OperatorRequest::TransferLeader { to, .. }, Some(region), 0) =
            (request, &progress.region, progress.remaining_count)
            && !AdminClient::new(&self.router).is_leader(region, *to, self.timeout).await
        {
            progress.blocker = Some(format!(
                "store {to} is the preferred leader of region {}, but does not lead it yet; it must \
                 have caught up, reach both other voters, and have been healthy for a few seconds",
                region.id
            ));
            progress.remaining_count = 1;
        }
        Ok(progress)
    }
}

/// Accepts a move that is already complete, so that the request can be repeated.
fn check_move(
    region: &RegionDescriptor,
    nodes: &NodeList,
    from: NodeId,
    to: NodeId,
) -> Result<(), Error> {
    let find_zone = |store| {
        let node = nodes.nodes.iter().find(|node| node.info.id == store);
        node.map(|node| &node.info.zone)
            .ok_or_else(|| Error::InvalidArgument(format!("the cluster has no node {store}")))
    };
    let (from_zone, to_zone) = (find_zone(from)?, find_zone(to)?);
    let reason = if from == to {
        format!("store {from} is both the source and the destination")
    } else if region.find_peer(from).is_none() && region.find_peer(to).is_none() {
        format!("region {} has no replica on store {from}", region.id)
    } else if from_zone != to_zone {
        format!(
            "store {from} is in zone {from_zone} and store {to} in zone {to_zone}, but a region \
             keeps one replica in each zone"
        )
    } else {
        return Ok(());
    };
    Err(Error::InvalidArgument(reason))
}
